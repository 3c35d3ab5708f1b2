//! [`Cold`] tells one shard's [`ColdStorage`] what the acceptor is set to, and how it stands.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use buckets::{ColdStorage, Orders, Owner};
use config::Place;
use net::Identity;
use parking_lot::Mutex;
use paxos::{Acceptor, ShardId};
use segments::Disk;

use crate::{Result, ShareReader};

/// How long its thread rests when it has nothing to do: with cold storage, and without.
const PAUSE: Duration = Duration::from_millis(50);
const OFF_PAUSE: Duration = Duration::from_secs(1);

/// A file takes at most this part of `hot_bytes`, since a few are being written or moved at any time.
const FILE_DIVISOR: u64 = 8;

pub type SharedStatus = Arc<Mutex<Option<buckets::Status>>>;

pub struct Cold {
    storage: ColdStorage,
    identity: Identity,
    share_reader: ShareReader,
    /// As last set for this generation of the node. Its successor may be at another company.
    setting: (Option<Place>, u64),
    pub status: SharedStatus,
}

/// The most that a file of fragments should take.
pub fn file_bytes_max(identity: &Identity) -> u64 {
    match setting(identity) {
        Some((Some(_), hot_bytes)) => hot_bytes / FILE_DIVISOR,
        _ => u64::MAX,
    }
}

impl Cold {
    /// If the folder has cold files, it checks them against the bucket before the acceptor votes.
    /// A bucket that is away is checked once it is back: no vote depends on it.
    pub fn open(
        identity: Identity,
        shard: ShardId,
        share_reader: ShareReader,
        disk: Arc<dyn Disk>,
    ) -> Result<Self> {
        let owner =
            Owner { cluster: identity.cluster().id, node: identity.node().name.clone(), shard };
        let storage = ColdStorage::new(share_reader.fragments.clone(), disk, owner)?;
        let (setting, status) = ((None, u64::MAX), Arc::default());
        let mut cold = Self { storage, identity, share_reader, setting, status };
        if cold.share_reader.fragments.has_cold_files() {
            cold.step(false, false)?;
        }
        Ok(cold)
    }

    pub fn run(mut self, rules: &Mutex<Acceptor>, stopped: Receiver<()>) -> Result<()> {
        let (own, mut pause) = (self.identity.node().member().id, Duration::ZERO);
        while stopped.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
            let (is_voter, is_retired) = {
                let rules = rules.lock();
                let (hard_state, is_proven) = (rules.hard_state(), rules.is_proven());
                let opening = hard_state.opening.unverified();
                let is_listed = opening.membership.position_of(own).is_some();
                let is_settled = opening.membership.incoming.is_none() && hard_state.gap.is_empty();
                (is_proven && is_listed && is_settled, !is_listed && *opening != Default::default())
            };
            let is_whole = is_voter && self.share_reader.damaged_slots() == 0;
            pause = match self.step(is_whole, is_retired)? {
                true => Duration::ZERO,
                false if self.status.lock().is_some() => PAUSE,
                false => OFF_PAUSE,
            };
        }
        Ok(())
    }

    fn step(&mut self, is_whole: bool, is_retired: bool) -> Result<bool> {
        if let Some(setting) = setting(&self.identity) {
            self.setting = setting;
        }
        let ((place, hot_bytes), share_reader) = (self.setting.clone(), &self.share_reader);
        let usable_bytes = share_reader.fragments.local_bytes() + share_reader.spare_bytes();
        let orders = Orders {
            place: place.filter(|_| !is_retired),
            // The disk may be smaller than that, and must keep room for what is on its way.
            hot_bytes: hot_bytes.min(usable_bytes / 4 * 3),
            committed: share_reader.committed(),
            room_bytes: share_reader.spare_bytes(),
            generation: self.identity.node().generation,
            is_whole,
        };
        let lost = |slots: std::ops::Range<_>| {
            tracing::warn!(
                "cold storage has lost an object; the leader will send its values again"
            );
            share_reader.note_incomplete([slots]);
        };
        let has_more = self.storage.step(&orders, Instant::now(), lost)?;
        *self.status.lock() = self.storage.status();
        Ok(has_more)
    }
}

/// What is committed, or else in the file. None if that is for another generation of the node.
fn setting(identity: &Identity) -> Option<(Option<Place>, u64)> {
    let (view, own) = (identity.view(), identity.node());
    let cluster = view.committed_or_file();
    let node = cluster.node(&own.name).filter(|it| it.generation == own.generation)?;
    let place = node.cold_storage.clone().filter(|_| config::is_upgraded(view.protocol()));
    Some((place, cluster.tuning_of(node).hot_bytes()))
}
