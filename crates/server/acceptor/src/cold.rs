//! [`Cold`] tells one shard's [`ColdStorage`] what the acceptor is set to, and how it stands.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use buckets::{ColdStorage, OFF_PAUSE, Orders, Owner, PAUSE, Setting};
use net::Identity;
use parking_lot::Mutex;
use paxos::{Acceptor, ShardId};
use segments::Disk;

use crate::{Result, ShareReader};

pub type SharedStatus = Arc<Mutex<Option<buckets::Status>>>;

pub struct Cold {
    storage: ColdStorage,
    identity: Identity,
    share_reader: ShareReader,
    setting: Setting,
    pub status: SharedStatus,
}

/// The most that a file of fragments should take.
pub fn file_bytes_max(identity: &Identity) -> u64 {
    Setting::of(identity).file_bytes_max()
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
        let owner = Owner::of(&identity, shard);
        let storage = ColdStorage::new(share_reader.fragments.clone(), disk, owner)?;
        let (setting, status) = (Setting::of(&identity), Arc::default());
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
        self.setting.follow(&self.identity);
        let share_reader = &self.share_reader;
        let usable_bytes = share_reader.fragments.local_bytes() + share_reader.spare_bytes();
        let orders = Orders {
            place: self.setting.place.clone().filter(|_| !is_retired),
            hot_bytes: self.setting.hot_bytes(usable_bytes),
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
