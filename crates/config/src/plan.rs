//! A [`Plan`] says in words what a cluster survives and what it costs.

use std::fmt::{self, Formatter};
use std::time::Duration;

use bytesize::ByteSize;
use itertools::Itertools;
use paxos::Sharing;

use crate::{Cluster, Node, Role, Zone, rules};

/// Many small providers make more coalitions than anyone would read, or wait for.
const COALITIONS_SHOWN: usize = 8;
const COALITIONS_TRIED: usize = 100_000;

/// The report of `blindlog plan`. Display it.
pub struct Plan<'a> {
    cluster: &'a Cluster,
    load: Load,
}

#[derive(Clone, Copy, Debug)]
pub struct Load {
    pub writes_per_second: u64,
    pub record_bytes: u64,
    /// The size of all current records together.
    pub live_bytes: u64,
}

/// Larkspur's peak.
impl Default for Load {
    fn default() -> Self {
        Self { writes_per_second: 40_000, record_bytes: 8192, live_bytes: 2_000_000_000_000 }
    }
}

impl<'a> Plan<'a> {
    pub fn new(cluster: &'a Cluster, load: Load) -> Self {
        Self { cluster, load }
    }

    fn layout(&self, f: &mut Formatter) -> fmt::Result {
        writeln!(f, "Layout")?;
        let zones = self.cluster.zones();
        let width = zones.iter().map(|zone| zone.name.len()).max().unwrap_or(0);
        for zone in zones {
            let trust = if zone.trusted { "trusted" } else { "untrusted" };
            let nodes = self.cluster.nodes().iter().filter(|node| node.zone == zone.name);
            let names = nodes.map(|node| &node.name).join(", ");
            writeln!(f, "  {:width$}  {trust:9}  {names}", zone.name)?;
        }
        for host in self.cluster.nodes().iter().map(Node::host).duplicates() {
            writeln!(f, "  Several nodes are at {host}. This plan believes their `machine` keys.")?;
        }
        Ok(())
    }

    fn quorums(&self, f: &mut Formatter) -> fmt::Result {
        let quorums = self.cluster.quorums();
        let (n, t) = (quorums.acceptors(), quorums.threshold());
        let (prepare, accept, confirm) = (quorums.prepare(), quorums.accept(), quorums.confirm());
        writeln!(f, "\nQuorums")?;
        writeln!(
            f,
            "  Of {n} acceptors, {accept} commit a write, {prepare} elect a leader, \
             and {confirm} confirm a read."
        )?;
        let overlap = prepare + accept - n;
        writeln!(f, "  A new leader hears at least {overlap} shares of each write; {t} rebuild it.")
    }

    fn failures(&self, f: &mut Formatter) -> fmt::Result {
        let quorums = self.cluster.quorums();
        let (crashes, losses) = (quorums.crashes_tolerated(), quorums.losses_tolerated());
        writeln!(f, "\nFailures")?;
        writeln!(f, "  The log keeps running with any {crashes} of its machines down.")?;
        writeln!(
            f,
            "  Acknowledged writes outlive all keepers' disks and {losses} of the acceptors'."
        )?;
        let zones = self.cluster.zones();
        for provider in zones.iter().map(Zone::provider).unique() {
            let own = zones.iter().filter(|zone| zone.provider() == provider).collect_vec();
            for zone in own.iter().filter(|_| own.len() > 1) {
                writeln!(f, "  Without {} {}.", zone.name, self.outcome_without(&[zone]))?;
            }
            let names = own.iter().map(|zone| &zone.name).join(" and ");
            writeln!(f, "  Without {names} {}.", self.outcome_without(&own))?;
        }
        Ok(())
    }

    fn outcome_without(&self, lost: &[&Zone]) -> &'static str {
        let left = self.cluster.nodes().iter().filter(|n| lost.iter().all(|z| z.name != n.zone));
        let (keepers, acceptors): (Vec<_>, Vec<_>) = left.partition(|n| n.role == Role::Keeper);
        let quorums = self.cluster.quorums();
        if quorums.acceptors() - acceptors.len() > quorums.crashes_tolerated() {
            "it WAITS: too few acceptors are left"
        } else if keepers.is_empty() {
            "it WAITS: no keeper is left"
        } else {
            "it keeps running"
        }
    }

    fn secrecy(&self, f: &mut Formatter) -> fmt::Result {
        let threshold = self.cluster.quorums().threshold();
        let providers = rules::shares_seen_by_untrusted(self.cluster.zones(), self.cluster.nodes());
        writeln!(f, "\nSecrecy")?;
        if self.cluster.site_key_check.is_some() {
            writeln!(
                f,
                "  Without the site key, not even all acceptors together can read anything."
            )?;
            writeln!(
                f,
                "  If every copy of that key is lost, so are the records. If it leaks, the rest holds:"
            )?;
        }
        writeln!(
            f,
            "  Any keeper can read records, and so can any {threshold} acceptors together."
        )?;
        for (provider, seen) in providers.iter().filter(|(_, seen)| !seen.is_empty()) {
            let numbers = seen.keys().join(", ");
            writeln!(f, "  {provider} has seen {} of the shares: {numbers}.", seen.len())?;
        }
        if providers.values().flat_map(|seen| seen.keys()).unique().count() < threshold {
            return writeln!(f, "  Even all untrusted providers together can read nothing.");
        }
        // Former shares can overlap, which only makes coalitions weaker: this bound is safe.
        let counts = providers.values().map(|seen| seen.len()).sorted().rev().collect_vec();
        let fewest = (1..).find(|&size| counts[..size].iter().sum::<usize>() >= threshold);
        let fewest = fewest.expect("all of them together are enough");
        writeln!(f, "  At least {fewest} untrusted providers would have to collude, such as:")?;
        let coalitions =
            (fewest..=providers.len()).flat_map(|size| providers.iter().combinations(size));
        let able = coalitions.take(COALITIONS_TRIED).filter(|coalition| {
            coalition.iter().flat_map(|(_, seen)| seen.keys()).unique().count() >= threshold
        });
        for coalition in able.min_set_by_key(Vec::len).iter().take(COALITIONS_SHOWN) {
            writeln!(f, "    {}", coalition.iter().map(|(provider, _)| provider).join(" + "))?;
        }
        Ok(())
    }

    fn latency(&self, f: &mut Formatter) -> fmt::Result {
        let quorums = self.cluster.quorums();
        let crashes = quorums.crashes_tolerated();
        writeln!(f, "\nLatency floor")?;
        for leader in self.cluster.keepers().unique_by(|keeper| &keeper.zone) {
            write!(f, "  Led from {}: ", leader.zone)?;
            let members = self.cluster.members(&self.cluster.shards()[0]);
            let acceptors = members.filter(|node| node.role == Role::Acceptor);
            let trips = acceptors.map(|to| self.cluster.round_trip(leader, to));
            let Some(mut trips) = trips.collect::<Option<Vec<Duration>>>() else {
                writeln!(f, "unknown until [wan] gives its round trip to each acceptor's zone.")?;
                continue;
            };
            trips.sort();
            let (read, write) = (trips[quorums.confirm() - 1], trips[quorums.accept() - 1]);
            let worst = trips[quorums.accept() - 1 + crashes];
            writeln!(
                f,
                "reads {read:?}, writes {write:?}, or {worst:?} with the nearest {crashes} down."
            )?;
        }
        Ok(())
    }

    fn cost(&self, f: &mut Formatter) -> fmt::Result {
        let Load { writes_per_second, record_bytes, live_bytes } = self.load;
        let (sharing, quorums) = (self.cluster.sharing, self.cluster.quorums());
        let share = match sharing {
            Sharing::Shamir => 1.0,
            Sharing::Ssms => 1.0 / quorums.threshold() as f64,
        };
        let rate = writes_per_second as f64 * record_bytes as f64;
        // By default, cleaning lets a log grow to twice its live records.
        let disk = 2.0 * live_bytes as f64;
        let (record, live) = (size(record_bytes as f64), size(live_bytes as f64));
        writeln!(
            f,
            "\nCost of {writes_per_second} writes/s of {record}, \
             with {live} of live records, by {sharing}"
        )?;
        writeln!(
            f,
            "  The leader sends the acceptors {}.",
            flow(rate * share * quorums.acceptors() as f64)
        )?;
        writeln!(
            f,
            "  An acceptor receives {}, and needs {} of disk.",
            flow(rate * share),
            size(disk * share)
        )?;
        writeln!(f, "  A standby receives {}. A keeper needs {} of disk.", flow(rate), size(disk))?;
        writeln!(f, "  Cleaning can double the traffic. Keys, headers and the index come on top.")
    }
}

impl fmt::Display for Plan<'_> {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        self.layout(f)?;
        self.quorums(f)?;
        self.failures(f)?;
        self.secrecy(f)?;
        self.latency(f)?;
        self.cost(f)
    }
}

fn size(bytes: f64) -> impl fmt::Display {
    ByteSize(bytes as u64).display().si()
}

fn flow(bytes_per_second: f64) -> String {
    format!("{}/s ({:.2} Gbit/s)", size(bytes_per_second), bytes_per_second * 8.0 / 1e9)
}
