//! [`Throughput`] estimates what a leader's link is getting through. It errs high: an equal standby
//! that was tested at too low a rate would pass.

use std::time::Duration;

use paxos::Leader;

use super::gauges::Rate;
use super::limits::Limits;
use crate::log::{Log, weight};
use crate::messages::{MESSAGE_BYTES, fill};
use crate::peers::Peers;
use crate::settings::Settings;

/// Votes come for about this much at a time, so a slow link may seem to carry nothing for a second.
const UNSEEN_BYTES_MAX: u64 = 1 << 20;

#[derive(Default)]
pub(super) struct Throughput {
    /// What each acceptor, and then each keeper, had last taken. Catching up counts too.
    taken: Vec<Option<u64>>,
    total: u64,
    rate: Rate,
    /// The entry that may be crossing fastest, all but its last byte, and since when.
    largest: (u64, Duration),
    bytes_per_second: u64,
}

impl Throughput {
    /// `commit_delay` is how long the oldest uncommitted entry has waited.
    pub fn sample(
        &mut self,
        (leader, log, peers): (&Leader, &Log, &Peers),
        settings: &Settings,
        commit_delay: Duration,
        now: Duration,
    ) {
        let limits = Limits::new(settings);
        let acceptors = settings.quorums.acceptor_ids();
        let acceptors = acceptors.map(|id| Some(leader.acceptor(id)?.acknowledged_bytes));
        let standbys = settings.keeper_ids().filter(|&id| id != settings.id);
        let standbys = standbys.map(|id| Some(peers.last_heartbeat(id)?.0.committed_bytes));
        let taken = Vec::from_iter(acceptors.chain(standbys));
        let gains = taken.iter().zip(&self.taken).filter_map(|(&is, &was)| is?.checked_sub(was?));
        self.total += gains.sum::<u64>();
        self.taken = taken;
        self.rate.add(self.total, limits.lasting, now);

        let speed = |(bytes, since): (u64, Duration)| {
            (bytes as f64 / (now - since).max(limits.test).as_secs_f64()) as u64
        };
        let next = || log.uncommitted().map(weight);
        let next = (
            next().take(fill(next(), MESSAGE_BYTES)).max().unwrap_or(0) as u64,
            now - commit_delay,
        );
        if speed(next) > speed(self.largest) {
            self.largest = next;
        }

        let ratio = settings.dealer.batch_to_share_ratio();
        let standbys = settings.bootstrap.membership().places().count() as u64 - 1;
        let shares_per_entry = settings.quorums.acceptors() as u64 + standbys * ratio;
        let unseen = UNSEEN_BYTES_MAX.min((log.tail_bytes() - log.backlog_bytes()) as u64) / ratio;
        let taken = self.rate.bytes_per_second(unseen * shares_per_entry) / shares_per_entry;
        self.bytes_per_second = taken.max(speed(self.largest) / ratio);
    }

    /// As if it were all live load, and counting one acceptor's shares.
    pub fn bytes_per_second(&self) -> u64 {
        self.bytes_per_second
    }

    pub fn largest_entry_bytes(&self) -> u64 {
        self.largest.0
    }
}
