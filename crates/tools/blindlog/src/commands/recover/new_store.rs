//! A [`NewStore`] is the first keeper's store of one shard, while it is filled from the remains.

use std::sync::Arc;
use std::sync::mpsc::sync_channel;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use bytes::Bytes;
use config::Cluster;
use dealing::{Entry, Rekeying, Sealer, Seed, Value, ValueRef};
use indicatif::ProgressBar;
use paxos::{Address, DealingId, ShardId, Slot, Tag};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rayon::prelude::*;
use records::{Records, Retention};
use store::{Executor, Folder, Options, Proposal, Reader, Store, ValueSearch, Work};

use super::fragments::FragmentPass;

/// How much is applied between two syncs.
const UNWRITTEN_BYTES_MAX: u64 = 32 << 20;
/// How many bytes of values are rebuilt at a time.
const REBUILT_BYTES: usize = 48 << 20;
/// How much is executed at a time.
const STEP_BYTES: usize = 8 << 20;
const STEP_COMMANDS: usize = 1024;

pub const ALL_HISTORY: Retention = Retention { age: Duration::MAX, bytes: u64::MAX, grows: false };

pub struct NewStore<'a> {
    cluster: &'a Cluster,
    shard: ShardId,
    folder: &'a Folder,
    store: Store,
    dealing: DealingId,
}

pub fn options(cluster: &Cluster, shard: ShardId) -> Options {
    Options { sealer: sealer(cluster), ..Options::new(cluster.id, shard, &cluster.tuning) }
}

fn sealer(cluster: &Cluster) -> Sealer {
    Sealer::new(cluster.sharing, cluster.quorums())
}

impl<'a> NewStore<'a> {
    pub fn start_at(
        start: Slot,
        cluster: &'a Cluster,
        shard: ShardId,
        folder: &'a Folder,
    ) -> Result<Self> {
        let (store, dealing) = (folder.start_over(start)?, DealingId(rand::random()));
        Ok(Self { cluster, shard, folder, store, dealing })
    }

    /// Goes on from where [`finish`](Self::finish) left it.
    pub fn reopen(
        dealing: DealingId,
        cluster: &'a Cluster,
        shard: ShardId,
        folder: &'a Folder,
    ) -> Result<Self> {
        let mut store = Self { cluster, shard, folder, store: folder.open()?, dealing };
        store.settle()?;
        Ok(store)
    }

    pub fn dealing(&self) -> DealingId {
        self.dealing
    }

    pub fn reader(&self) -> &Reader {
        &self.store.reader
    }

    /// Takes the lost cluster's next entry. `rekeying` must stay the same for one folder, which keeps
    /// its values when it starts over.
    pub fn inherit(&mut self, mut entry: Entry, rekeying: &Rekeying) -> Result<()> {
        store::rekey_values(&mut entry, rekeying, sealer(self.cluster))?;
        self.append(Proposal { batch: entry.batch, values: entry.values })
    }

    /// Gets every live value that `fragments` can rebuild. The others stay missing.
    pub fn fetch_values(
        &mut self,
        fragments: &mut FragmentPass,
        rekeying: &Rekeying,
    ) -> Result<()> {
        self.settle()?;
        let (reader, sealer) = (&self.reader().clone(), sealer(self.cluster));
        let progress = ProgressBar::new(reader.missing_count() as u64);
        // Three stages work side by side. Each ends when the one before or after it has.
        let ((to_rebuild, searches), (to_write, steps)) = (sync_channel(0), sync_channel(1));
        std::thread::scope(|scope| {
            let searcher = scope.spawn(move || {
                let mut from = Address::default();
                while !reader.missing(from, 1).is_empty() {
                    let found = ValueSearch::new(from).run(reader)?;
                    from = if to_rebuild.send(found.values).is_ok() { found.end } else { break };
                }
                Ok(())
            });
            scope.spawn(move || {
                searches.into_iter().try_for_each(|found| {
                    let mut rest = &found[..];
                    while !rest.is_empty() {
                        let step = rest.split_off(..step_length(rest)).expect("it is a prefix");
                        to_write.send(rebuild_anew(step, fragments, rekeying, sealer)).ok()?;
                    }
                    Some(())
                })
            });
            for values in steps {
                progress.inc(values.len() as u64);
                reader.supply(values);
                self.store.settle()?;
            }
            progress.finish_and_clear();
            searcher.join().expect("it does not panic")
        })
    }

    /// Executes `commands` as a leader would that keeps so much history.
    pub fn execute(
        &mut self,
        mut commands: impl Iterator<Item = Result<Bytes>>,
        retention: Retention,
    ) -> Result<()> {
        let keep_all = || trail::Retention { age: Duration::MAX, bytes: u64::MAX, grows: false };
        let records = Records::new(retention)
            .with_branches(false)
            .with_trail(trail::Ledger::following(keep_all));
        let options = options(self.cluster, self.shard);
        let rng = StdRng::from_rng(&mut rand::rng());
        let mut executor = Executor::new(self.reader().clone(), Arc::new(records), options, rng);
        let mut queue = Vec::new();
        loop {
            for command in commands.by_ref().take(STEP_COMMANDS - queue.len()) {
                queue.push(command?);
            }
            let executed = executor.run(Work {
                committed: self.reader().snapshot(),
                commands: queue.clone(),
                must_not_wait: Vec::new(),
                resent: Vec::new(),
                costly: 0..usize::MAX,
                ids: Vec::new(),
                bytes_max: STEP_BYTES,
                chunk: None,
                now: SystemTime::now(),
                since_last_run: None,
                low_on_space: false,
                history_due_bytes: 0,
                standby_low_on_space: false,
                is_acceptor_cramped: false,
                holds_clients: false,
                room: Default::default(),
            })?;
            if executed.is_empty() {
                drop(executor);
                return self.settle();
            }
            for batch in executed {
                queue.drain(..batch.replies.len());
                self.append(batch.proposal)?;
            }
        }
    }

    /// Clients may hold revisions of the lost cluster that are later than the last `salvaged`.
    pub fn leave_old_revisions(&mut self, salvaged: i64) -> Result<()> {
        // A large delete that is under way ends first.
        self.execute(std::iter::empty(), ALL_HISTORY)?;
        let revision = transfer::unused_revision(records::revision(&self.reader().snapshot())?);
        self.execute(std::iter::once(Ok(records::leap_over(salvaged + 1..revision))), ALL_HISTORY)
    }

    /// Opens the folder again as its keeper will, and fails unless it is whole. Returns its end.
    pub fn finish(mut self) -> Result<Slot> {
        self.settle()?;
        let end = self.reader().applied();
        self.store = self.folder.open()?;
        self.settle()?;
        let reader = self.reader();
        ensure!(
            reader.is_whole() && reader.applied() == end,
            "the new keeper's folder does not read back whole"
        );
        Ok(end)
    }

    fn append(&mut self, Proposal { batch, values }: Proposal) -> Result<()> {
        let (cluster, slot, dealing) = (self.cluster.id, self.reader().applied(), self.dealing);
        let tag = Tag { cluster, shard: self.shard, slot, dealing, previous: dealing };
        let seed = Seed::random(&mut rand::rng()).under(self.cluster.site_key_check);
        self.store.applier.apply(vec![Entry { tag, seed, batch, values }])?;
        while self.reader().usage().unwritten_bytes > UNWRITTEN_BYTES_MAX {
            self.store.settle()?;
        }
        Ok(())
    }

    /// The tick has the maintainer do what it otherwise puts off: follow the headers to their end,
    /// and record how far the values are committed.
    fn settle(&mut self) -> Result<()> {
        self.store.settle()?;
        self.store.maintainer.tick(Duration::from_secs(1));
        Ok(self.store.settle()?)
    }
}

/// How many of `values` to rebuild at a time.
fn step_length(values: &[ValueRef]) -> usize {
    let mut bytes = 0;
    let fits = |value: &&ValueRef| {
        let had_room = bytes < REBUILT_BYTES;
        bytes += value.len as usize + paxos::Fragment::OVERHEAD_BYTES;
        had_room
    };
    values.iter().take_while(fits).count()
}

/// `wanted` have their new keys. Each is rebuilt under its old one, and sealed again.
fn rebuild_anew(
    wanted: &[ValueRef],
    fragments: &mut FragmentPass,
    rekeying: &Rekeying,
    sealer: Sealer,
) -> Vec<Value> {
    let with_old_key =
        |it: &ValueRef| ValueRef { key: rekeying.switch(it.address, &it.key), ..*it };
    let old: Vec<_> = wanted.par_iter().map(with_old_key).collect();
    let mut values = fragments.rebuild(&old);
    values.par_iter_mut().for_each(|value| {
        let at = wanted.partition_point(|it| it.address < value.address);
        let opened = value.body.open(&old[at].key).expect("it was rebuilt under this key");
        value.body = sealer.seal(&wanted[at].key, &opened);
    });
    values
}
