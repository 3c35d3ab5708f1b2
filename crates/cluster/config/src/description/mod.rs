//! The short description that `blindlog init` starts from, and the `cluster.toml` it stands for.

mod numbers;
mod writer;

use std::fs;
use std::num::{NonZeroU16, NonZeroUsize};
use std::path::Path;
use std::time::Duration;

use paxos::{ClusterId, Sharing};
use serde::de::Error as _;
use serde::{Deserialize, Deserializer};
use toml::Spanned;

use crate::clients::Prefix;
use crate::layout::QuorumSizes;
use crate::lines::{Finding, line_at};
use crate::{Cluster, Error, Spelling, Violation, units};

pub const EXAMPLE_DESCRIPTION: &str = include_str!("example.toml");
/// Lines of `[tuning]`.
pub(crate) const LIMITS: &str = include_str!("limits.toml");

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Description {
    // `shamir` shares the whole sealed batch, where `ssms` cuts it into stripes. No gain was
    // measured, and secrecy is computational in both. Off (`ssms`) because its shares are three
    // times as large, and a failover with 50,000 slots in flight took 3.2 s. Choose it only if a
    // policy asks for Shamir's scheme. See journal/share-format.md and journal/failover.md.
    sharing: Option<Sharing>,
    // Gains throughput with more machines: three shards to each ten did 20,000 writes/s on ten and
    // 72,000 on eighty, with a p99 of 70 and 187 ms. Off (one shard) because a transaction or
    // range must then stay in one partition. Set it if one leader's link or one keeper's disk is
    // too small. See journal/shards-on-machines.md.
    shards: Option<NonZeroUsize>,
    spread: Option<crate::Spread>,
    partition_depth: Option<NonZeroUsize>,
    #[serde(default)]
    shared_names: Vec<units::HostName>,
    #[serde(default)]
    ports: Ports,
    #[serde(rename = "site")]
    sites: Vec<Place>,
    #[serde(rename = "provider", default)]
    providers: Vec<Place>,
    #[serde(rename = "client", default)]
    clients: Vec<Application>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, default)]
struct Ports {
    client: NonZeroU16,
    peer: NonZeroU16,
    monitor: NonZeroU16,
}

/// A site or a provider.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Place {
    name: Spanned<Name>,
    company: Option<String>,
    #[serde(default)]
    keepers: Vec<Spanned<Host>>,
    #[serde(default)]
    acceptors: Vec<Spanned<Host>>,
    round_trip: Option<RoundTrip>,
    // Lets a node listen although its machine lacks the address that others dial; there is nothing
    // to measure. Off because the node then listens on every interface. Turn it on behind NAT. No
    // journal entry covers it; see docs/operations.md.
    #[serde(default)]
    nat: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Application {
    name: Spanned<Name>,
    #[serde(default)]
    read: Vec<Prefix>,
    #[serde(default)]
    write: Vec<Prefix>,
    #[serde(default)]
    put: Vec<Prefix>,
    #[serde(default)]
    admin: bool,
}

#[derive(Deserialize)]
struct Name(#[serde(deserialize_with = "units::name")] String);

#[derive(Deserialize)]
struct RoundTrip(#[serde(deserialize_with = "units::delay")] Duration);

struct Host {
    /// An IPv6 address is in brackets.
    name: String,
    peer_port: Option<NonZeroU16>,
}

/// Other sizes are for those who edit `cluster.toml` before its first start.
const QUORUMS: QuorumSizes = QuorumSizes { acceptors: 7, threshold: 3, prepare: 5, accept: 5 };

/// Returns the text of a `cluster.toml` that keeps every rule. Errors name the description's lines.
pub fn lay_out(path: &Path, id: ClusterId) -> Result<String, Error> {
    let source =
        fs::read_to_string(path).map_err(|cause| Error::Unreadable { path: path.into(), cause })?;
    let malformed = |cause| Error::Malformed { path: path.into(), cause: Box::new(cause) };
    let description: Description = toml::from_str(&source).map_err(malformed)?;
    let unnamed = description.providers.iter().filter(|it| it.company.is_none());
    let findings = Vec::from_iter(unnamed.map(|it| Finding {
        violation: Violation::NoCompany(it.name().into()),
        lines: [line_at(&source, it.name.span().start)].into(),
    }));
    if !findings.is_empty() {
        return Err(Error::Refused { path: path.into(), findings });
    }
    let shares =
        numbers::assign(&description).map_err(|it| malformed(toml::de::Error::custom(it)))?;
    let written = writer::write(&description, id, &shares);
    let text = match description.shards {
        Some(count) => crate::with_shards(&written.text, count.get()).map_err(malformed)?,
        None => written.text.clone(),
    };
    let text = text + include_str!("tail.toml") + LIMITS;
    match Cluster::parse(&text, path) {
        Err(Error::Refused { path, mut findings }) => {
            findings.iter_mut().for_each(|it| it.lines = written.origins(&it.lines, &source));
            Err(Error::Refused { path, findings })
        }
        other => other.map(|_| text),
    }
}

impl Description {
    /// Each with whether it is trusted.
    fn places(&self) -> impl Iterator<Item = (&Place, bool)> + Clone {
        let sites = self.sites.iter().map(|site| (site, true));
        sites.chain(self.providers.iter().map(|provider| (provider, false)))
    }
}

impl Place {
    fn name(&self) -> &str {
        &self.name.get_ref().0
    }

    fn company(&self) -> String {
        Spelling::Canonical.company(self.company.as_deref().unwrap_or(self.name()))
    }
}

impl Default for Ports {
    /// The first two are etcd's.
    fn default() -> Self {
        let [client, peer, monitor] = [2379, 2380, 2381].map(|it| it.try_into().expect("not zero"));
        Self { client, peer, monitor }
    }
}

impl<'de> Deserialize<'de> for Host {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let text = String::deserialize(input)?;
        match text.rsplit_once(':') {
            Some((name, port)) if units::host_of(&text).is_some() => {
                Ok(Self { name: name.into(), peer_port: port.parse().ok() })
            }
            _ if units::host_of(&format!("{text}:1")).is_some() => {
                Ok(Self { name: text, peer_port: None })
            }
            _ => Err(D::Error::custom(
                r#"write a host, such as "db1.example.net", "10.0.0.7:2380" or "[2001:db8::7]""#,
            )),
        }
    }
}
