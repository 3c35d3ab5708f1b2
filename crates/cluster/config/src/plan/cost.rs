//! The links and disks that a [`Load`] needs, machine by machine.

use std::fmt::{self, Formatter};

use bytesize::ByteSize;
use paxos::Sharing;

use crate::{Cluster, Node, Role};

/// What a write with a short key costs besides its record: rows in headers, and a value's key and
/// seals. With 8 KiB records a cloud acceptor was measured to receive 0.346 of each, not a third.
const WRITE_OVERHEAD_BYTES: u64 = 300;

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

pub fn write(cluster: &Cluster, load: Load, f: &mut Formatter) -> fmt::Result {
    let Load { writes_per_second, record_bytes, live_bytes } = load;
    let (sharing, quorums, shards) = (cluster.sharing, cluster.quorums(), cluster.shards());
    let (record, live) = (size(record_bytes as f64), size(live_bytes as f64));
    writeln!(
        f,
        "\nCost of {writes_per_second} writes/s of {record}, with {live} of live records, by {sharing}"
    )?;

    // Of one shard.
    let rate = writes_per_second as f64 * (record_bytes + WRITE_OVERHEAD_BYTES) as f64
        / shards.len() as f64;
    let log = cluster.tuning.log_to_live_ratio * live_bytes as f64 / shards.len() as f64;
    let log = log.max(cluster.tuning.log_bytes_floor as f64);
    let share = match sharing {
        Sharing::Shamir => 1.0,
        Sharing::Ssms => 1.0 / quorums.threshold() as f64,
    };
    let dealt = rate * share * quorums.acceptors() as f64;

    let shards_of = |node: &Node| shards.iter().filter(|it| it.lists(&node.name)).count();
    let most = |role| cluster.nodes().iter().filter(|it| it.role == role).map(shards_of).max();
    let [keeper_shards, acceptor_shards] =
        [Role::Keeper, Role::Acceptor].map(|it| most(it).unwrap_or(0));
    let (held, stored) = (keeper_shards as f64, acceptor_shards as f64 * share);
    if shards.len() == 1 {
        let keepers = shards[0].keepers.len() as f64;
        let (part, alone) = (flow((dealt + rate * (keepers - 1.0)) / keepers), flow(dealt + rate));
        writeln!(f, "  The keepers send the acceptors {}.", flow(dealt))?;
        writeln!(f, "  If clients keep them all equally busy, each sends {part} in all.")?;
        writeln!(f, "  A leader that has every client sends {alone}, and any keeper may lead.")?;
        writeln!(f, "  A standby receives {}. A keeper needs {} of disk.", flow(rate), size(log))?;
    } else {
        let keepers = cluster.keepers().count();
        let leads = shards.len().div_ceil(keepers);
        // Clients call any keeper, which passes nearly all on. A standby may have to relay the feed.
        let forwarded = rate * shards.len() as f64 / keepers as f64;
        let sent = |leads: usize| flow(leads as f64 * dealt + held * rate + forwarded);
        writeln!(
            f,
            "  If keys and clients are spread evenly, the busiest keeper has {keeper_shards} shards:"
        )?;
        writeln!(
            f,
            "    it receives up to {}, and needs {} of disk;",
            flow(held * rate + forwarded),
            size(held * log)
        )?;
        writeln!(f, "    leading {leads} of them, it sends up to {};", sent(leads))?;
        writeln!(f, "    leading all, as failures can make it, up to {}.", sent(keeper_shards))?;
    }
    let acceptor = match shards.len() {
        1 => "An acceptor".to_owned(),
        _ => format!("The busiest acceptor, with {acceptor_shards} shards,"),
    };
    let (received, disk) = (flow(stored * rate), size(stored * log));
    writeln!(f, "  {acceptor} receives {received}, and needs {disk} of disk.")?;
    for zone in cluster.zones().iter().filter(|zone| !zone.trusted) {
        let count: usize =
            cluster.nodes().iter().filter(|it| it.zone == zone.name).map(shards_of).sum();
        writeln!(f, "  The link to {} carries {}.", zone.name, flow(count as f64 * share * rate))?;
    }
    let tuning = &cluster.tuning;
    if record_bytes >= tuning.separate_value_bytes as u64 {
        writeln!(
            f,
            "  Each record is sent once, and padding it adds up to 6%. Only headers are rewritten."
        )?;
    } else {
        let least = size(tuning.separate_value_bytes as f64);
        writeln!(
            f,
            "  Records under {least} are rewritten with their headers, which can double the traffic."
        )?;
    }
    writeln!(f, "  Long keys, history and the index come on top.")?;
    let bytes = live_bytes as f64 / shards.len() as f64;
    let soonest = bytes / tuning.catch_up_bytes_per_second as f64;
    let refill = hours(soonest.max(tuning.repair_time.as_secs_f64()));
    let redeal = hours(bytes / tuning.redeal_pace().bytes_per_second(bytes as u64) as f64);
    writeln!(
        f,
        "  At the tuning's paces, filling an empty node takes at most {refill}, and `redeal` {redeal}."
    )
}

fn hours(seconds: f64) -> String {
    match seconds / 60.0 {
        minutes @ ..90.0 => format!("{:.0} min", minutes.ceil()),
        minutes => format!("{:.1} h", minutes / 60.0),
    }
}

fn size(bytes: f64) -> impl fmt::Display {
    ByteSize(bytes as u64).display().si()
}

fn flow(bytes_per_second: f64) -> String {
    format!("{}/s ({:.2} Gbit/s)", size(bytes_per_second), bytes_per_second * 8.0 / 1e9)
}
