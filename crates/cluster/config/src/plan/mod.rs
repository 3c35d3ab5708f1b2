//! A [`Plan`] says in words what a cluster survives and what it costs.

mod cost;
mod needs;

use std::fmt::{self, Formatter};
use std::time::Duration;

use itertools::Itertools;

use cost::Cost;
pub use cost::span;
pub use needs::Load;

use crate::{Cluster, Node, Role, Spelling, Zone, rules};

const NAMES_SHOWN: usize = 6;
/// Many small providers make more coalitions than anyone would read, or wait for.
const COALITIONS_SHOWN: usize = 8;
const COALITIONS_TRIED: usize = 100_000;

/// The report of `blindlog plan`. Display it.
pub struct Plan<'a> {
    cluster: &'a Cluster,
    load: Load,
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
            let names = match nodes.clone().count() {
                ..=NAMES_SHOWN => nodes.map(|node| &node.name).join(", "),
                _ => {
                    let roles = nodes.map(|node| node.role.to_string()).sorted().rev();
                    roles
                        .dedup_with_count()
                        .map(|(count, role)| format!("{count} {role}s"))
                        .join(", ")
                }
            };
            writeln!(f, "  {:width$}  {trust:9}  {names}", zone.name)?;
        }
        let shards = self.cluster.shards();
        if shards.len() > 1 {
            writeln!(
                f,
                "  Keys are spread over {} shards. Each is a log with {} keepers and {} acceptors of these.",
                shards.len(),
                shards[0].keepers.len(),
                shards[0].acceptors.len()
            )?;
        }
        for host in self.cluster.nodes().iter().map(Node::host).duplicates() {
            writeln!(f, "  Several nodes are at {host}. This plan believes their `machine` keys.")?;
        }
        Ok(())
    }

    fn cold_storage(&self, f: &mut Formatter) -> fmt::Result {
        let nodes = self.cluster.nodes().iter();
        let cold = nodes.filter_map(|node| Some((node, node.cold_storage.as_ref()?))).collect_vec();
        if cold.is_empty() {
            return Ok(());
        }
        writeln!(f, "\nCold storage")?;
        for (node, place) in cold {
            let shards = self.cluster.tenants_of(node) as u64;
            let hot = bytesize::ByteSize(self.cluster.tuning_of(node).hot_bytes() * shards);
            let company = node.cold_storage_company.as_ref().map(|it| format!(", at {it}"));
            let (name, company) = (&node.name, company.unwrap_or_default());
            writeln!(
                f,
                "  {name} keeps {hot} of values on its disk, and the rest in {place}{company}."
            )?;
        }
        writeln!(f, "  For these nodes, the sizes of disks below are of disk and bucket together.")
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
        writeln!(f, "  It keeps running with any {crashes} of its machines down.")?;
        writeln!(
            f,
            "  Acknowledged writes outlive all keepers' disks and {losses} of the acceptors'."
        )?;
        if self.cluster.shards().len() > 1 {
            writeln!(f, "  Those counts are per shard, and one that waits holds up no other.")?;
        }
        let zones = self.cluster.zones();
        for provider in zones.iter().map(Zone::provider).unique() {
            let own = zones
                .iter()
                .filter(|zone| zone.is_run_by(provider, Spelling::Canonical))
                .collect_vec();
            for zone in own.iter().filter(|_| own.len() > 1) {
                writeln!(f, "  Without {} {}.", zone.name, self.outcome_without(&[zone]))?;
            }
            let names = own.iter().map(|zone| &zone.name).join(" and ");
            writeln!(f, "  Without {names} {}.", self.outcome_without(&own))?;
        }
        let sites = zones.iter().filter(|zone| zone.trusted).collect_vec();
        if sites.len() > 1 {
            writeln!(f, "  Without all trusted zones {}.", self.outcome_without(&sites))?;
        }
        Ok(())
    }

    fn outcome_without(&self, lost: &[&Zone]) -> String {
        let (quorums, shards) = (self.cluster.quorums(), self.cluster.shards());
        let is_lost = |node: &&Node| lost.iter().any(|zone| zone.name == node.zone);
        let gone = |shard, role| {
            self.cluster.members(shard).filter(is_lost).filter(|node| node.role == role).count()
        };
        let stopped = shards.iter().filter(|shard| {
            gone(shard, Role::Acceptor) > quorums.crashes_tolerated()
                || gone(shard, Role::Keeper) == shard.keepers.len()
        });
        let extent = match stopped.count() {
            0 => return "it keeps running".into(),
            count if count == shards.len() => String::new(),
            count => format!(" in {count} of {} shards", shards.len()),
        };
        let most = shards.iter().map(|shard| gone(shard, Role::Acceptor)).max().unwrap_or(0);
        let reason = if most > quorums.losses_tolerated() {
            "too few acceptors are left, and if their disks are gone, writes may be too"
        } else if most > quorums.crashes_tolerated() {
            "too few acceptors are left"
        } else {
            "no keeper is left, but new ones can rebuild every record"
        };
        format!("it WAITS{extent}: {reason}")
    }

    fn secrecy(&self, f: &mut Formatter) -> fmt::Result {
        let threshold = self.cluster.quorums().threshold();
        let providers = rules::shares_seen_by_untrusted(
            self.cluster.zones(),
            self.cluster.nodes(),
            Spelling::Canonical,
        );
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
        for zone in self.cluster.keepers().map(|keeper| &keeper.zone).unique() {
            let floors = self.cluster.shards().iter().filter_map(|shard| {
                let leader = self
                    .cluster
                    .members(shard)
                    .find(|it| it.role == Role::Keeper && it.zone == *zone)?;
                let acceptors = self.cluster.members(shard).filter(|it| it.role == Role::Acceptor);
                let trips = acceptors.map(|to| self.cluster.round_trip(leader, to)).sorted();
                Some(trips.collect::<Option<Vec<Duration>>>().map(|trips| {
                    let (confirm, accept) = (quorums.confirm(), quorums.accept());
                    (trips[accept - 1], trips[confirm - 1], trips[accept - 1 + crashes])
                }))
            });
            // The slowest shard's. A zone whose keepers are in no shard leads nothing.
            let Some(slowest) = floors.max_by_key(|floor| (floor.is_none(), *floor)) else {
                continue;
            };
            write!(f, "  Led from {zone}: ")?;
            let Some((write, read, worst)) = slowest else {
                writeln!(f, "unknown until [wan] gives its round trip to each acceptor's zone.")?;
                continue;
            };
            writeln!(
                f,
                "reads {read:?}, writes {write:?}, or {worst:?} with the nearest {crashes} down."
            )?;
        }
        Ok(())
    }
}

impl fmt::Display for Plan<'_> {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        self.layout(f)?;
        self.cold_storage(f)?;
        self.quorums(f)?;
        self.failures(f)?;
        self.secrecy(f)?;
        self.latency(f)?;
        Cost::new(self.cluster, self.load).fmt(f)
    }
}
