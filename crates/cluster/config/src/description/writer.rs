//! Writes out a description as `cluster.toml`, and remembers where each table came from.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use itertools::Itertools;
use paxos::{ClusterId, Sharing};
use toml::{Spanned, Value};

use super::{Application, Description, Host, Place, Ports, QUORUMS};
use crate::clients::Prefix;
use crate::layout::QuorumSizes;
use crate::lines::line_at;
use crate::{ADMINISTRATOR, Role};

const ABOUT_ZONES: &str = "
# A zone may fail, or be read, all at once. No untrusted provider may ever get a threshold of share
# numbers. One that has moved away counts until `blindlog redeal` has run.
";
const ABOUT_NODES: &str = "
# Keepers hold the records and serve clients. An acceptor holds one share of each record.
#   address, client        what other nodes, and clients, dial
#   listen, client_listen  where the node listens instead, behind NAT
#   monitor                metrics and health, in plain HTTP for anyone who can reach it
";
const ABOUT_CLIENTS: &str = "
# Who may do what, by the name in a certificate. The prefix \"\" covers every key, and `admin` is
# for status, compaction and changing this file. The one named \"client\" is pki/client.pem, which
# blindlog's own commands use. `blindlog cert issue NAME` makes a new client's certificate.
";

pub struct Written {
    pub text: String,
    /// From the first line of a table to the place in the description that called for it.
    origins: BTreeMap<usize, Option<Range<usize>>>,
}

pub fn write(description: &Description, id: ClusterId, shares: &[Vec<usize>]) -> Written {
    let QuorumSizes { acceptors, threshold, prepare, accept } = QUORUMS;
    let partitions = description.shards.map(|_| {
        let depth = description.partition_depth.map(|depth| {
            format!(
                "# Keys that agree up to this many \"/\" are in one shard.\npartition_depth = {depth}\n"
            )
        });
        let spread = description.spread.clone().or_else(|| depth.is_none().then(Default::default));
        spread.map(|it| it.to_toml()).into_iter().chain(depth).join("")
    });
    let shared_names = (!description.shared_names.is_empty()).then(|| {
        let names = Value::try_from(&description.shared_names).expect("it is TOML");
        format!("# Every keeper's certificate names these too.\nshared_names = {names}\n")
    });
    let head = format!(
        include_str!("head.toml"),
        id = id,
        sharing = description.sharing.unwrap_or(Sharing::Ssms),
        options = partitions.into_iter().chain(shared_names).join(""),
        acceptors = acceptors,
        threshold = threshold,
        prepare = prepare,
        accept = accept,
    );

    let mut file = Written { text: head + ABOUT_ZONES, origins: BTreeMap::new() };
    for (place, is_trusted) in description.places() {
        let mut table = format!("[[zone]]\nname = {:?}\ntrusted = {is_trusted}\n", place.name());
        table.extend(place.company.iter().map(|it| format!("provider = {}\n", Value::from(&**it))));
        file.add(Some(place.name.span()), &table);
    }

    file.text += ABOUT_NODES;
    let keepers =
        description.places().flat_map(|it| it.0.keepers.iter().map(move |host| (it, host)));
    for (number, (place, host)) in (1..).zip(keepers) {
        file.add(Some(host.span()), &node(Role::Keeper, number, place, host, &description.ports));
    }
    let acceptors =
        description.places().flat_map(|it| it.0.acceptors.iter().map(move |host| (it, host)));
    for (number, (place, host), share) in itertools::izip!(1.., acceptors, shares.iter().flatten())
    {
        let table = node(Role::Acceptor, number, place, host, &description.ports);
        file.add(Some(host.span()), &format!("{table}share = {share}\n"));
    }

    file.text += ABOUT_CLIENTS;
    if !description.clients.iter().any(|client| client.name.get_ref().0 == ADMINISTRATOR) {
        let all = [Prefix::Plain(String::new())];
        file.add(None, &client(ADMINISTRATOR, [&all, &all, &[]], true));
    }
    for Application { name, read, write, put, admin } in &description.clients {
        file.add(Some(name.span()), &client(&name.get_ref().0, [read, write, put], *admin));
    }

    let links = links(description);
    if !links.is_empty() {
        file.text += "\n# Round trips between zones, for `blindlog plan`.";
        file.add(None, &format!("[wan]\ninject = false\nlinks = [\n{links}]\n"));
    }
    file.add(None, "");
    file.text.pop();
    file
}

impl Written {
    /// The lines of the description that these lines of the text came from.
    pub fn origins(&self, lines: &BTreeSet<usize>, description: &str) -> BTreeSet<usize> {
        let origin = |line: &usize| self.origins.range(..=line).next_back()?.1.as_ref();
        lines.iter().filter_map(origin).map(|span| line_at(description, span.start)).collect()
    }

    fn add(&mut self, origin: Option<Range<usize>>, table: &str) {
        self.text.push('\n');
        self.origins.insert(line_at(&self.text, self.text.len()), origin);
        self.text += table;
    }
}

fn node(
    role: Role,
    number: usize,
    (place, is_trusted): (&Place, bool),
    host: &Spanned<Host>,
    ports: &Ports,
) -> String {
    let (host, peer) = (&host.get_ref().name, host.get_ref().peer_port.unwrap_or(ports.peer));
    let own = if !place.nat {
        host
    } else if host.starts_with('[') {
        "[::]"
    } else {
        "0.0.0.0"
    };
    let is_keeper = role == Role::Keeper;
    let addresses = [
        ("address", host.as_str(), peer, true),
        ("listen", own, peer, place.nat),
        ("client", host, ports.client, is_keeper),
        ("client_listen", own, ports.client, is_keeper && place.nat),
        // A provider's machine faces the internet.
        ("monitor", if is_trusted { own } else { "127.0.0.1" }, ports.monitor, true),
    ];
    let addresses = addresses.into_iter().filter(|&(.., is_wanted)| is_wanted);
    let addresses = addresses.map(|(key, host, port, _)| format!("{key} = \"{host}:{port}\"\n"));
    format!(
        "[[node]]\nname = \"{role}-{number}\"\nrole = \"{role}\"\nzone = {:?}\n{}",
        place.name(),
        addresses.format("")
    )
}

fn client(name: &str, rights: [&[Prefix]; 3], is_admin: bool) -> String {
    let [read, write, put] = rights.map(|prefixes| Value::try_from(prefixes).expect("it is TOML"));
    let put = if rights[2].is_empty() { String::new() } else { format!("put = {put}\n") };
    let admin = if is_admin { "admin = true\n" } else { "" };
    format!("[[client]]\nname = {name:?}\nread = {read}\nwrite = {write}\n{put}{admin}")
}

/// A place's round trip is from every site. Between two sites, the longer counts.
fn links(description: &Description) -> String {
    let pairs = description.places().tuple_combinations().filter(|((_, is_site), _)| *is_site);
    let links = pairs.filter_map(|((site, _), (other, is_site))| {
        let trip = |place: &Place| place.round_trip.as_ref().map(|trip| trip.0);
        let trip = humantime::format_duration(trip(other).max(trip(site).filter(|_| is_site))?);
        let between = [site.name(), other.name()];
        Some(format!("    {{ between = {between:?}, round_trip = \"{trip}\" }},\n"))
    });
    links.collect()
}
