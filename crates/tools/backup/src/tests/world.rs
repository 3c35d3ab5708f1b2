//! A model of a cluster, and a writer that takes its steps in any order and may die at any.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use rand::prelude::*;
use transfer::KeyValue;

use crate::entry::Moment;
use crate::pack::{Contents, Pack, Row};
use crate::prune::prune;
use crate::{Archive, Entry, Time};

pub type Records = BTreeMap<Bytes, KeyValue>;

pub struct World {
    pub archive: Archive,
    pub draft: Entry,
    pub now: Time,
    /// Steps then take 40 ms, and changes are dated as a follower does it, not exactly.
    pub has_real_dates: bool,
    /// Each shard's changes, with their times.
    logs: Vec<Vec<(Time, KeyValue)>>,
    /// The range that each shard is deleting in pieces.
    deleting: Vec<Option<Range<Bytes>>>,
    /// How many pages each shard's audit trail has.
    pub pages: Vec<u64>,
    rng: StdRng,
}

impl World {
    pub async fn new(archive: Archive, seed: u64) -> Self {
        let shards = 1 + seed as usize % 3;
        let (draft, logs) = (Entry::first(7, vec![1; shards]), vec![Vec::new(); shards]);
        let (deleting, pages, rng) =
            (vec![None; shards], vec![0; shards], StdRng::seed_from_u64(seed));
        let mut world = Self {
            archive,
            draft,
            now: Time(1),
            has_real_dates: false,
            logs,
            deleting,
            pages,
            rng,
        };
        world.commit().await;
        world
    }

    pub fn records_at(&self, shard: usize, time: Time) -> Records {
        let mut records = Records::new();
        for (_, it) in self.logs[shard].iter().filter(|it| it.0 <= time) {
            records.insert(it.key.clone(), it.clone());
            if !it.range_end.is_empty() {
                records.retain(|key, _| !(&it.key..&it.range_end).contains(&key));
            }
        }
        records.retain(|_, it| it.version > 0);
        records
    }

    pub fn revision_at(&self, shard: usize, time: Time) -> i64 {
        self.logs[shard].iter().rfind(|it| it.0 <= time).map_or(1, |it| it.1.mod_revision)
    }

    pub async fn step(&mut self) {
        self.now = Time(self.now.0 + if self.has_real_dates { 40 } else { 1 });
        let shard = self.rng.random_range(0..self.logs.len());
        match self.rng.random_range(0..100) {
            0..24 => self.transact(shard),
            24..30 => self.delete_a_piece(shard),
            30..50 => self.follow(shard).await,
            50..72 => self.scan(shard).await,
            72..87 => self.sample(shard).await,
            87..94 => self.commit().await,
            94 => {
                self.draft = self.archive.newest().await.unwrap();
                self.draft.move_on();
            }
            95..98 if !self.has_real_dates || self.rng.random_ratio(1, 8) => {
                self.commit().await;
                let revision = self.moment(shard).revision;
                self.draft.skip_to(shard, revision, revision - self.now.0 as i64 % 4);
                self.commit().await;
            }
            98 if self.draft.is_generation_whole() => {
                self.commit().await;
                self.draft.begin_generation();
                self.commit().await;
            }
            95..98 => {}
            _ => {
                self.draft.forget_before(Time(self.rng.random_range(0..self.now.0)));
                self.commit().await;
                prune(&self.archive, self.draft.oldest()).await.unwrap();
            }
        }
    }

    pub async fn catch_up(&mut self) {
        self.now = self.now.next();
        while !self.draft.has_reached(self.now) {
            for shard in 0..self.logs.len() {
                self.follow(shard).await;
                self.scan(shard).await;
                self.sample(shard).await;
            }
        }
        self.commit().await;
    }

    pub async fn commit(&mut self) {
        self.archive.append(&self.draft).await.unwrap();
        self.draft.move_on();
    }

    fn moment(&self, shard: usize) -> Moment {
        Moment { time: self.now, revision: self.revision_at(shard, self.now) }
    }

    /// Begins a large delete, or goes on with one.
    pub fn delete_a_piece(&mut self, shard: usize) {
        let (mod_revision, log) = (self.moment(shard).revision + 1, &mut self.logs[shard]);
        let delete = |key| KeyValue { key, mod_revision, ..Default::default() };
        let range = self.deleting[shard].take().unwrap_or_else(|| {
            let folder = self.rng.random_range(0..3);
            let [key, end] = ["/", "0"].map(|it| Bytes::from(format!("{folder}{it}")));
            log.push((self.now, KeyValue { range_end: end.clone(), ..delete(key.clone()) }));
            key..end
        });
        let versions = BTreeMap::from_iter(log.iter().map(|(_, it)| (it.key.clone(), it.version)));
        if let Some((key, _)) = versions.range(range.clone()).find(|it| *it.1 > 0) {
            log.push((self.now, delete(key.clone())));
            self.deleting[shard] = Some(range);
        }
    }

    /// It may delete a key that it has just put.
    pub fn transact(&mut self, shard: usize) {
        let mod_revision = self.moment(shard).revision + 1;
        self.pages[shard] += u64::from(mod_revision % 8 == 2);
        let puts = self.rng.random_range(0..4);
        for number in (0..12).sample(&mut self.rng, puts) {
            let key = Bytes::from(format!("{}/{number}/{shard}", number % 3));
            if self.deleting[shard].as_ref().is_some_and(|range| range.contains(&key)) {
                continue;
            }
            let old = self.records_at(shard, self.now).remove(&key);
            let (create_revision, version) =
                old.map_or((mod_revision, 1), |it| (it.create_revision, it.version + 1));
            let value = format!("secret {mod_revision}").repeat(self.rng.random_range(0..3)).into();
            let put = KeyValue {
                key,
                create_revision,
                mod_revision,
                version,
                value,
                ..Default::default()
            };
            self.logs[shard].push((self.now, put));
        }
        let deletes = self.rng.random_range(0..2);
        for key in self.records_at(shard, self.now).into_keys().sample(&mut self.rng, deletes) {
            self.logs[shard].push((self.now, KeyValue { key, mod_revision, ..Default::default() }));
        }
    }

    async fn follow(&mut self, shard: usize) {
        let after = self.draft.shards[shard].revision;
        let wanted = after + 1..=after + self.rng.random_range(1..8);
        let changes = self.logs[shard].iter().filter(|it| wanted.contains(&it.1.mod_revision));
        let date = |written: Time| match self.has_real_dates {
            true => self.now.min(Time((written.0 / 1000 + 1) * 1000)),
            false => written,
        };
        let rows = Vec::from_iter(changes.map(|(time, it)| Row::new(it.clone(), date(*time))));
        if let Some(last) =
            rows.last().map(|it| Moment { time: it.dated, revision: it.mod_revision })
        {
            self.store(shard, Contents::Changes { last }, rows).await;
        }
    }

    async fn sample(&mut self, shard: usize) {
        self.store_trail(shard, self.draft.shards[shard].next_page..self.pages[shard]).await;
        self.draft.reach(shard, self.moment(shard));
    }

    async fn store_trail(&mut self, shard: usize, pages: Range<u64>) {
        let Some(last) = pages.clone().last() else { return };
        let contents = Contents::Trail { first: pages.start, last, dated: Time(pages.start) };
        let page = |number: u64| {
            let (mod_revision, value) = (number as i64, format!("secret {number}").into());
            Row::record(KeyValue { mod_revision, value, ..Default::default() })
        };
        self.store(shard, contents, pages.map(page).collect()).await;
    }

    async fn scan(&mut self, shard: usize) {
        let Some(scan) = self.draft.shards[shard].scan.clone() else { return };
        if !scan.pages.is_empty() {
            let end = self.rng.random_range(scan.pages.clone()) + 1;
            return self.store_trail(shard, scan.pages.start..end).await;
        }
        let found = self.records_at(shard, self.now).split_off(&scan.next).into_values();
        let rows = Vec::from_iter(found.take(self.rng.random_range(1..9)).map(|it| {
            let is_held = it.mod_revision <= scan.held_revision(&it.key);
            if is_held { Row::without_value(it) } else { Row::record(it) }
        }));
        let Some((first, last)) = rows.first().zip(rows.last()) else {
            return self.draft.end_scan(shard, self.moment(shard));
        };
        let (first, last) = (first.key.clone(), last.key.clone());
        self.store(shard, Contents::Records { scan: scan.start.entry, first, last }, rows).await;
    }

    async fn store(&mut self, shard: usize, contents: Contents, rows: Vec<Row>) {
        let home = (self.draft.generation().first, shard);
        self.draft.add(Pack::write(self.archive.clone(), home, contents, rows).await.unwrap());
    }
}
