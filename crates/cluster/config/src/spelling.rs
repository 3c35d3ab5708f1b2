//! One spelling for each host, address and company, so that one cannot pass for several.

use std::net::{IpAddr, Ipv4Addr};

use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

use crate::units;

const LEGAL_FORMS: &str = "ab ag bv co corp corporation gmbh inc kg limited llc ltd plc sa sas";

/// A name that begins with any word of one of these is the same company, whatever follows.
const CLOUDS: [&str; 10] = [
    "amazon aws",
    "google gcp gce",
    "microsoft azure",
    "oracle oci",
    "alibaba aliyun",
    "akamai linode",
    "ovh ovhcloud",
    "hetzner",
    "scaleway",
    "vultr",
];

/// A region, such as "eu-west-1", begins with one of these.
const AREAS: &str = "af ap asia ca eu europe me sa uk us";
const DIRECTIONS: [&str; 5] = ["north", "south", "east", "west", "central"];

/// How names are compared.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Spelling {
    /// What files of format 2 were checked by. They must go on opening.
    AsWritten,
    Canonical,
}

impl Spelling {
    /// Also for the name of a `machine`, which may be a host's.
    pub fn host(self, host: &str) -> String {
        if self == Self::AsWritten {
            return host.to_owned();
        }
        let host = host.trim().trim_matches(['[', ']']).trim_end_matches('.').to_lowercase();
        match host.parse::<IpAddr>().map(|ip| ip.to_canonical()) {
            Ok(ip) if ip.is_unspecified() || ip.is_ipv6() && ip.is_loopback() => {
                Ipv4Addr::LOCALHOST.to_string()
            }
            Ok(ip) => ip.to_string(),
            Err(_) if host == "localhost" => Ipv4Addr::LOCALHOST.to_string(),
            Err(_) => host,
        }
    }

    pub fn address(self, address: &str) -> String {
        let port = address.rsplit_once(':').and_then(|(_, port)| port.parse::<u16>().ok());
        match units::host_of(address).map(|host| self.host(host)).zip(port) {
            _ if self == Self::AsWritten => address.to_owned(),
            Some((host, port)) if host.contains(':') => format!("[{host}]:{port}"),
            Some((host, port)) => format!("{host}:{port}"),
            None => address.to_owned(),
        }
    }

    /// Leaves out case, accents, punctuation, spaces, a region, and a legal form such as "Inc.".
    pub fn company(self, company: &str) -> String {
        if self == Self::AsWritten {
            return company.to_owned();
        }
        let company =
            String::from_iter(company.nfkd().filter(|&it| it != '.' && !is_combining_mark(it)));
        let company = company.to_lowercase();
        let words = company.split(|it: char| !it.is_alphanumeric()).filter(|it| !it.is_empty());
        let mut words = Vec::from_iter(words);
        if matches!(words[..], ["the", _, ..]) {
            words.remove(0);
        }
        let is_region = |pair: &[&str]| {
            lists(AREAS, pair[0]) && DIRECTIONS.iter().any(|it| pair[1].starts_with(it))
        };
        if let Some(after_first) = words.windows(2).skip(1).position(is_region) {
            words.truncate(1 + after_first);
        }
        while matches!(words[..], [_, .., last] if lists(LEGAL_FORMS, last)) {
            words.pop();
        }
        let cloud = CLOUDS.iter().find(|it| words.first().is_some_and(|word| lists(it, word)));
        cloud.map_or_else(|| words.concat(), |&it| it.to_owned())
    }
}

fn lists(words: &str, word: &str) -> bool {
    words.split(' ').any(|it| it == word)
}

/// Resolvers read "10.1", "012.0.0.1" and "0xa000001" as IPv4 addresses, and not all of them alike.
pub fn is_odd_address(host: &str) -> bool {
    let is_number = |label: &str| match label.strip_prefix("0x") {
        Some(digits) => digits.bytes().all(|it| it.is_ascii_hexdigit()),
        None => label.bytes().all(|it| it.is_ascii_digit()),
    };
    host.split('.').all(is_number) && host.parse::<Ipv4Addr>().is_err()
}
