//! A [`NewStore`] is the first keeper's store of one shard, while it is filled from the remains.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use bytes::Bytes;
use config::Cluster;
use dealing::{Entry, Rekeying, Sealer, Seed, ValueRef};
use indicatif::ProgressBar;
use paxos::{Address, DealingId, ShardId, Slot, Tag};
use rand::SeedableRng;
use rand::rngs::StdRng;
use records::{Records, Retention};
use store::{Executor, Folder, Options, Proposal, Reader, Store, Work};

use super::fragments::FragmentPass;

/// How much is applied between two syncs.
const UNWRITTEN_BYTES_MAX: u64 = 32 << 20;
/// How many bytes of values are rebuilt at a time, and how many commands are executed.
const STEP_BYTES: usize = 8 << 20;
const STEP_COMMANDS: usize = 1024;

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
        let (reader, mut from) = (self.reader().clone(), Address::default());
        let progress = ProgressBar::new(reader.usage().live_bytes);
        loop {
            let missing = reader.missing(from, store::SEARCHED_VALUES_MAX);
            let Some(last) = missing.last() else { break };
            from = last.next();
            let mut found = store::ValueSearch::new(missing).run(&reader.snapshot())?.into_iter();
            while found.len() > 0 {
                let mut bytes = 0;
                let step = std::iter::from_fn(|| {
                    let value = (bytes < STEP_BYTES).then(|| found.next())??;
                    bytes += value.len as usize + paxos::Fragment::OVERHEAD_BYTES;
                    Some(ValueRef { key: rekeying.switch(value.address, &value.key), ..value })
                });
                let wanted = Vec::from_iter(step);
                let mut values = fragments.rebuild(&wanted);
                for value in &mut values {
                    let old = &wanted[wanted.partition_point(|it| it.address < value.address)].key;
                    let opened = value.body.open(old).expect("it was rebuilt under this key");
                    let new = rekeying.switch(value.address, old);
                    value.body = sealer(self.cluster).seal(&new, &opened);
                }
                reader.supply(values);
                self.store.settle()?;
                progress.inc(bytes as u64);
            }
        }
        progress.finish_and_clear();
        Ok(())
    }

    /// Executes `commands` as a leader would that keeps so much history.
    pub fn execute(
        &mut self,
        mut commands: impl Iterator<Item = Result<Bytes>>,
        retention: Retention,
    ) -> Result<()> {
        let records = Records::new(retention).with_branches(false);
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
                costly: 0..usize::MAX,
                ids: Vec::new(),
                bytes_max: STEP_BYTES,
                chunk: None,
                now: SystemTime::now(),
                since_last_run: None,
                low_on_space: false,
                drops_history: false,
                standby_low_on_space: false,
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
