//! [`Cold`] tells one shard's [`ColdStorage`] what the keeper is set to, and how it stands.

use std::convert::Infallible;
use std::fs::DirEntry;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use buckets::{ColdStorage, OFF_PAUSE, Orders, Owner, PAUSE, Setting};
use net::Identity;
use paxos::ShardId;
use segments::RealDisk;
use store::{Folder, Reader};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;

use crate::Handle;

/// It outlasts each keeper and each store of the shard. Two steps must never run at once, since one
/// would take the other's new objects for strays.
pub(crate) struct Cold(Arc<Mutex<State>>);

struct State {
    identity: Identity,
    shard: ShardId,
    setting: Setting,
    /// With the store that it works on.
    storage: Option<(Reader, ColdStorage)>,
}

impl Cold {
    pub fn new(identity: &Identity, shard: ShardId) -> Self {
        let (identity, setting) = (identity.clone(), Setting::of(identity));
        Self(Arc::new(Mutex::new(State { identity, shard, setting, storage: None })))
    }

    pub async fn run(&self, keeper: &Handle) -> Infallible {
        loop {
            let mut pause = PAUSE;
            if let Some(store) = keeper.look().await {
                let mut state = self.0.clone().lock_owned().await;
                state.setting.follow(&keeper.0.identity);
                if state.setting.place.is_none() && !store.cold_files().values().has_bucket() {
                    (state.storage, pause) = (None, OFF_PAUSE);
                } else if spawn_blocking(move || state.step(store)).await.unwrap_or(false) {
                    continue;
                }
            }
            tokio::time::sleep(pause).await;
        }
    }

    /// Once the keeper has ended for good: deletes the objects of the store at `path`, which is `held`
    /// if it has been locked, and then has the rest `erase`d.
    pub async fn erase(
        &self,
        path: &Path,
        held: Option<Folder>,
        erase: fn(&Path) -> io::Result<()>,
    ) -> io::Result<()> {
        let (mut state, path) = (self.0.clone().lock_owned().await, path.to_owned());
        let erased = spawn_blocking(move || {
            state.storage = None;
            let (owner, log) = (Owner::of(&state.identity, state.shard), path.join(Folder::LOG));
            let is_binding = |it: &DirEntry| {
                it.file_name().to_string_lossy().ends_with(buckets::BINDING_EXTENSION)
            };
            let is_bound = folders::entries(&log)?.iter().any(is_binding);
            match held {
                Some(held) => buckets::delete_objects(&*held.disk(), &owner)?,
                None if is_bound => buckets::delete_objects(&RealDisk::open(log)?, &owner)?,
                None => {}
            }
            erase(&path)
        });
        erased.await?
    }
}

impl State {
    /// Returns whether there is more to do at once.
    fn step(&mut self, store: Reader) -> bool {
        self.storage.take_if(|(former, _)| former.fault().is_some());
        let files = store.cold_files();
        let fail = |error| {
            files.fail(error);
            false
        };
        store.fault().is_none() && self.try_step(store).unwrap_or_else(fail)
    }

    fn try_step(&mut self, store: Reader) -> segments::Result<bool> {
        let (store, storage) = match &mut self.storage {
            Some(storage) => storage,
            none => {
                let (files, owner) = (store.cold_files(), Owner::of(&self.identity, self.shard));
                none.insert((store, ColdStorage::new(files.values().clone(), files.disk(), owner)?))
            }
        };
        let (files, room_bytes) = (store.cold_files(), store.ample_bytes());
        let orders = Orders {
            place: self.setting.place.clone(),
            hot_bytes: self.setting.hot_bytes(files.values().local_bytes() + room_bytes),
            committed: files.committed(),
            room_bytes,
            generation: self.identity.node().generation,
            is_whole: store.is_whole(),
        };
        let lost = |_| {
            tracing::warn!("cold storage has lost an object; its values will be fetched again");
            files.note_lost_objects();
        };
        let has_more = storage.step(&orders, Instant::now(), lost)?;
        files.values().set_cold_status(storage.status());
        Ok(has_more)
    }
}
