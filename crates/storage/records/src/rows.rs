//! How records and their history lie in the store's ordered map.
//!
//! | row key     | head         | body      |
//! |-------------|--------------|-----------|
//! | `a`, `A`, `o`, `O`, `w`, and more | the audit [trail] | |
//! | `b` + partition |          |           |
//! | `c`         | [`Counters`] |           |
//! | `e`, and more | [erasures](crate::erasure) | |
//! | `d`, and more | [large deletes](crate::deletion) | |
//! | `h`         | the most bytes that present records have taken, for the [sweep](crate::sweep) | |
//! | `i`, `j`, and more | [request ids](crate::ids) | |
//! | `J`         | [the revisions that `recover` left out](crate::salvage) | |
//! | `k` + key   | [`Latest`]   |           |
//! | `l`         | the state of [a load](crate::load) | |
//! | `n`         | [how far the backup reaches](crate::backup_note) | |
//! | `s`         | the shard key |          |
//! | `t`         | [`Clock`](crate::clock::Clock) | |
//! | `v` + stamp | [`Version`]  | the value |
//! | `x`, and more | [leases](crate::leases) | |
//!
//! Writing or reading a present record takes point lookups only, and a range walks small heads,
//! one for each key however long its history. Versions lie in the order they were written, so
//! history is dropped by one forward sweep that reads no value.

use bytes::{Buf, Bytes};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use store::{Error, Footprint, Head, Payload, Row, Snapshot, Transaction, View};

use crate::{Failure, Rejection, erasure};

/// Keys live in the index, which cannot hold long ones.
pub const KEY_BYTES_MAX: usize = 32 << 10;

/// About what a version takes in the log besides its key and value.
pub const VERSION_BYTES: usize = 48;

pub const COUNTERS: &[u8] = b"c";
pub const PEAK: &[u8] = b"h";
pub const CLOCK: &[u8] = b"t";
const LATEST: u8 = b'k';
const VERSION: u8 = b'v';

/// Every eighth version of a key reaches one level higher in its [`Trail`].
const LEVEL_BITS: u32 = 3;

/// Holds most keys and heads without allocating.
pub type Buffer = SmallVec<[u8; BUFFER_BYTES]>;
const BUFFER_BYTES: usize = 128;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Counters {
    pub revision: i64,
    /// Revisions below this cannot be read.
    pub compacted: i64,
    /// All that the versions below this one made obsolete is deleted.
    pub swept: Stamp,
    /// What sweeping to the end would free.
    pub history_bytes: u64,
    /// Whether [a load](crate::load) keeps clients out.
    #[serde(skip)]
    pub is_loading: bool,
    /// Whether [a large delete](crate::deletion) is under way.
    #[serde(skip)]
    pub is_deleting: bool,
}

/// Names a version: its revision, and its place among that revision's changes.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    pub revision: i64,
    pub change: u32,
}

/// What etcd tells about a record besides its key, value and revision.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Facts {
    pub create_revision: i64,
    pub version: i64,
    pub value_bytes: u32,
    /// Unless it is zero, it is stored at the end of the head.
    #[serde(skip)]
    pub lease: i64,
}

/// A key's newest version. It outlasts a delete for as long as the history before that does.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Latest {
    /// `None` once deleted.
    pub facts: Option<Facts>,
    /// Puts and deletes of this key so far.
    pub writes: u64,
    pub trail: Trail,
    /// Of the newest version's row, so that deleting that takes no lookup.
    pub newest: Footprint,
    /// Of this row as it was loaded.
    #[serde(skip)]
    loaded: Footprint,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Version {
    pub key: Bytes,
    /// `None` marks a delete.
    pub facts: Option<Facts>,
    pub earlier: Trail,
    /// Of the version before, if that held a value. The sweep deletes it on passing this one.
    pub replaced: Footprint,
    /// Since 1970, by the leader's clock.
    /// By the [`Clock`](crate::clock::Clock).
    pub written_at_seconds: u64,
}

/// The back links of a skip list through one key's versions: level `n` names the last version
/// whose count of writes is a multiple of `8^n`. Finding any one of a million versions takes under
/// 50 lookups, and adding one takes none.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Trail(SmallVec<[Stamp; 4]>);

/// A key's value as of some revision, not yet read from the disk.
#[derive(Clone, Copy, Default)]
pub struct Record {
    pub stamp: Stamp,
    pub facts: Facts,
}

/// What a write to the map says about the keys that there are.
pub enum Write<'a> {
    /// The revision after the batch.
    Revision(i64),
    /// In its place, if a load is under way after the batch. Its versions come in any order.
    Loading,
    /// It may be an old one, which cleaning has moved.
    Version {
        stamp: Stamp,
        key: &'a [u8],
        effect: Effect,
    },
    /// The last trace of a deleted key is gone.
    Forgotten(&'a [u8]),
    Erasure(Box<erasure::News>),
}

#[derive(Clone, Copy, PartialEq)]
pub enum Effect {
    /// Creates a key that has no row.
    Insert,
    /// Creates a key whose delete is still in the history.
    Recreate,
    Overwrite,
    Delete,
}

impl<'a> Write<'a> {
    /// It runs on the applier, so it decodes only the first fields of a head.
    pub fn of((row_key, head): Head<'a>) -> Option<Self> {
        match (row_key.split_first()?, head) {
            ((&LATEST, key), None) => Some(Self::Forgotten(key)),
            ((&erasure::ERASE, _), _) => {
                Some(Self::Erasure(erasure::News::of((row_key, head))?.into()))
            }
            ((&VERSION, _), Some(head)) => {
                let (key, facts, links): (_, Option<Facts>, usize) =
                    postcard::from_bytes(head).ok()?;
                let effect = match (facts.map(|facts| facts.version), links) {
                    (None, _) => Effect::Delete,
                    (Some(1), 0) => Effect::Insert,
                    (Some(1), _) => Effect::Recreate,
                    _ => Effect::Overwrite,
                };
                Some(Self::Version { stamp: Stamp::from_row_key(row_key)?, key, effect })
            }
            (_, Some(head)) if row_key == COUNTERS => {
                let Counters { revision, is_loading, .. } = Counters::from_head(head).ok()?;
                Some(if is_loading { Self::Loading } else { Self::Revision(revision) })
            }
            _ => None,
        }
    }
}

impl Effect {
    /// What it adds to the number of records.
    pub fn gain(self) -> i64 {
        match self {
            Self::Insert | Self::Recreate => 1,
            Self::Overwrite => 0,
            Self::Delete => -1,
        }
    }
}

impl Counters {
    pub const FIRST: Self = Self {
        revision: 1,
        compacted: -1,
        swept: Stamp { revision: 0, change: 0 },
        history_bytes: 0,
        is_loading: false,
        is_deleting: false,
    };
    /// The row ends with a byte of these flags, if any is set.
    const LOADING: u8 = 1;
    const DELETING: u8 = 2;

    /// Every answer to a client begins with this.
    pub fn for_client(view: &impl View) -> Result<Self, Failure> {
        let counters = Self::load(view)?;
        if counters.is_loading { Err(Rejection::Loading.into()) } else { Ok(counters) }
    }

    pub fn load(view: &impl View) -> Result<Self, Error> {
        Self::decode(view.get(COUNTERS)?)
    }

    pub fn before_batch(tx: &Transaction) -> Result<Self, Error> {
        Self::decode(tx.under_open(COUNTERS)?)
    }

    pub fn save(&self, tx: &mut Transaction) {
        let mut head = encode(self);
        let flags =
            u8::from(self.is_loading) * Self::LOADING + u8::from(self.is_deleting) * Self::DELETING;
        if flags != 0 {
            head.push(flags);
        }
        tx.put(COUNTERS, &head, Bytes::new());
    }

    pub fn from_head(head: &[u8]) -> Result<Self, Error> {
        let (counters, rest) = take(head)?;
        let has = |flag| rest.first().is_some_and(|flags| flags & flag != 0u8);
        Ok(Self { is_loading: has(Self::LOADING), is_deleting: has(Self::DELETING), ..counters })
    }

    fn decode(row: Option<Row>) -> Result<Self, Error> {
        row.map_or(Ok(Self::FIRST), |row| Self::from_head(row.head()))
    }
}

impl Stamp {
    pub fn next(self) -> Self {
        Self { change: self.change + 1, ..self }
    }

    fn row_key(self) -> [u8; 13] {
        let mut row_key = [VERSION; 13];
        row_key[1..9].copy_from_slice(&self.revision.to_be_bytes());
        row_key[9..].copy_from_slice(&self.change.to_be_bytes());
        row_key
    }

    /// `None` if the row is no version's.
    pub fn from_row_key(row_key: &[u8]) -> Option<Self> {
        let mut row_key = row_key.strip_prefix(&[VERSION])?;
        Some(Self { revision: row_key.try_get_i64().ok()?, change: row_key.try_get_u32().ok()? })
    }
}

impl Trail {
    pub fn newest(&self) -> Option<Stamp> {
        self.0.first().copied()
    }

    /// The longest jump back that still lands after `revision`.
    fn furthest_after(&self, revision: i64) -> Option<Stamp> {
        self.0.iter().copied().rfind(|stamp| stamp.revision > revision)
    }
}

impl Latest {
    pub fn load(view: &impl View, key: &[u8]) -> Result<Option<Self>, Error> {
        if key.len() > KEY_BYTES_MAX {
            return Ok(None);
        }
        let row_key = latest_key(key);
        view.get(&row_key)?.map(|row| Self::decode(&row_key, &row)).transpose()
    }

    pub fn prefetch<'a>(
        tx: &mut Transaction,
        keys: impl Iterator<Item = &'a Bytes>,
    ) -> Result<(), Error> {
        let row_keys: Vec<_> = keys.map(|key| latest_key(key)).collect();
        tx.prefetch(&row_keys.iter().map(|row_key| &row_key[..]).collect::<Vec<_>>())
    }

    pub fn prefetch_range(tx: &mut Transaction, key: &[u8], range_end: &[u8]) -> Result<(), Error> {
        let (start, end) = latest_range(key, open_end(range_end));
        if start < end { tx.prefetch_range(&start, &end) } else { Ok(()) }
    }

    /// In the order of their keys. `range_end` is as in etcd: empty for `key` alone, and a zero
    /// byte for no end.
    pub fn scan<'a, V: View>(
        view: &'a V,
        key: &Bytes,
        range_end: &[u8],
    ) -> impl Iterator<Item = Result<(Bytes, Self), Error>> + use<'a, V> {
        let (one, many) = match range_end {
            [] => (Self::load(view, key).transpose(), None),
            end => (None, Some(Self::between(view, key, open_end(end)))),
        };
        let one = one.map(|latest| Ok((key.clone(), latest?)));
        one.into_iter().chain(many.into_iter().flatten())
    }

    /// From `from` up to but not including `to`, in the order of their keys.
    pub fn between<'a, V: View>(
        view: &'a V,
        from: &[u8],
        to: Option<&[u8]>,
    ) -> impl Iterator<Item = Result<(Bytes, Self), Error>> + use<'a, V> {
        let (start, end) = latest_range(from, to);
        let rows = (start < end).then(|| view.scan(&start, Some(&end)));
        rows.into_iter().flatten().map(|found| {
            let (row_key, row) = found?;
            Ok((row_key.slice(1..), Self::decode(&row_key, &row)?))
        })
    }

    /// [`Snapshot::part_ends`], in the keys of records.
    pub fn part_ends(
        snapshot: &Snapshot,
        from: &[u8],
        to: Option<&[u8]>,
        count: usize,
    ) -> Vec<Bytes> {
        let (start, end) = latest_range(from, to);
        snapshot.part_ends(&start, Some(&end), count).iter().map(|it| it.slice(1..)).collect()
    }

    /// The revision of the key's first change after `revision`. Every version after that must
    /// still be there.
    pub fn first_change_after(self, view: &impl View, revision: i64) -> Result<Option<i64>, Error> {
        let (mut trail, mut first) = (self.trail, None);
        while let Some(later) = trail.furthest_after(revision) {
            first = Some(later.revision);
            trail = Version::links(view, later)?;
        }
        Ok(first)
    }

    /// Writes the key's next version. Returns what that adds to [`Counters::history_bytes`].
    pub fn append(
        mut self,
        tx: &mut Transaction,
        key: Bytes,
        stamp: Stamp,
        facts: Option<Facts>,
        value: Payload,
        written_at_seconds: u64,
    ) -> u64 {
        let replaced = self.facts.map_or(Footprint::default(), |_| self.newest);
        let earlier = self.advance(stamp, facts);
        let version = Version { key, facts, earlier, replaced, written_at_seconds };
        self.newest = version.save(tx, stamp, value);
        tx.replace(
            &latest_key(&version.key),
            self.loaded,
            &with_lease(encode(&self), facts),
            Bytes::new(),
        );
        version.obsoleted_bytes()
    }

    pub fn delete(&self, tx: &mut Transaction, key: &[u8]) {
        tx.remove(&latest_key(key), self.loaded);
    }

    /// Makes `stamp` the newest version, and returns the links that it must keep.
    pub fn advance(&mut self, stamp: Stamp, facts: Option<Facts>) -> Trail {
        self.facts = facts;
        self.writes += 1;
        let levels = 1 + (self.writes.trailing_zeros() / LEVEL_BITS) as usize;
        let links = &mut self.trail.0;
        let earlier = links.iter().copied().take(levels).collect();
        links.resize(links.len().max(levels), stamp);
        links[..levels].fill(stamp);
        Trail(earlier)
    }

    pub fn record(&self) -> Option<Record> {
        Some(Record { stamp: self.trail.newest()?, facts: self.facts? })
    }

    /// `revision` must not be compacted. Then every version after it is still there, and so is
    /// the last one up to it, unless that is a delete.
    pub fn record_at(&self, view: &impl View, revision: i64) -> Result<Option<Record>, Error> {
        let version = self.version_at(view, revision)?;
        Ok(version.and_then(|(stamp, facts)| Some(Record { stamp, facts: facts? })))
    }

    /// Like [`Self::record_at`], without lookups if the key has only been overwritten since.
    pub fn exists_at(&self, view: &impl View, revision: i64) -> Result<bool, Error> {
        Ok(self.facts.is_some_and(|facts| facts.create_revision <= revision)
            || self.record_at(view, revision)?.is_some())
    }

    /// The last put or delete up to `revision`, unless that is a delete which has been swept.
    pub fn version_at(
        &self,
        view: &impl View,
        revision: i64,
    ) -> Result<Option<(Stamp, Option<Facts>)>, Error> {
        let Some(later) = self.trail.furthest_after(revision) else {
            return Ok(self.trail.newest().map(|stamp| (stamp, self.facts)));
        };
        let was_never_deleted = |facts: Facts| facts.version.cast_unsigned() == self.writes;
        if self.facts.is_some_and(|it| it.create_revision > revision && was_never_deleted(it)) {
            return Ok(None);
        }
        let mut trail = Version::links(view, later)?;
        while let Some(later) = trail.furthest_after(revision) {
            trail = Version::links(view, later)?;
        }
        let Some(stamp) = trail.newest() else { return Ok(None) };
        Ok(Version::load(view, stamp)?.map(|version| (stamp, version.facts)))
    }

    fn decode(row_key: &[u8], row: &Row) -> Result<Self, Error> {
        let (latest, rest) = take::<Self>(row.head())?;
        Ok(Self { loaded: row.footprint(row_key), facts: leased(latest.facts, rest), ..latest })
    }
}

impl Version {
    pub fn load(view: &impl View, stamp: Stamp) -> Result<Option<Self>, Error> {
        view.get(&stamp.row_key())?.map(|row| Self::from_head(row.head())).transpose()
    }

    pub fn links(view: &impl View, stamp: Stamp) -> Result<Trail, Error> {
        let trail = Self::load(view, stamp)?.map(|version| version.earlier);
        // A link that does not lead back could be followed for ever.
        trail
            .filter(|trail| trail.0.iter().all(|&earlier| earlier < stamp))
            .ok_or_else(inconsistent)
    }

    pub fn from_head(head: &[u8]) -> Result<Self, Error> {
        let (version, rest) = take::<Self>(head)?;
        Ok(Self { facts: leased(version.facts, rest), ..version })
    }

    /// In the order they were written.
    pub fn scan(
        view: &impl View,
        from: Stamp,
    ) -> impl Iterator<Item = Result<(Stamp, Footprint, Self), Error>> {
        view.scan(&from.row_key(), Some(&[VERSION + 1])).map(|found| {
            let (row_key, row) = found?;
            let stamp = Stamp::from_row_key(&row_key).ok_or_else(inconsistent)?;
            Ok((stamp, row.footprint(&row_key), Self::from_head(row.head())?))
        })
    }

    /// What it adds to the number of records.
    pub fn gain(&self) -> i64 {
        self.facts.map_or(-1, |facts| i64::from(facts.version == 1))
    }

    /// `stamp` must be new.
    pub fn save(&self, tx: &mut Transaction, stamp: Stamp, value: Payload) -> Footprint {
        tx.replace_with(
            &stamp.row_key(),
            Footprint::default(),
            &with_lease(encode(self), self.facts),
            value,
        )
    }

    pub fn delete(tx: &mut Transaction, stamp: Stamp, footprint: Footprint) {
        tx.remove(&stamp.row_key(), footprint);
    }

    /// Deletes it, if it is there.
    pub fn take(tx: &mut Transaction, stamp: Stamp) -> Result<Option<Self>, Error> {
        let Some(row) = tx.get(&stamp.row_key())? else { return Ok(None) };
        Self::delete(tx, stamp, row.footprint(&stamp.row_key()));
        decode(&row).map(Some)
    }

    /// This version's part of [`Counters::history_bytes`].
    pub fn obsoleted_bytes(&self) -> u64 {
        let tombstone = if self.facts.is_none() { 2 * (VERSION_BYTES + self.key.len()) } else { 0 };
        (self.replaced.bytes() + tombstone) as u64
    }
}

impl Record {
    /// `None` if that version is a delete, or gone.
    pub fn load(view: &impl View, stamp: Stamp) -> Result<Option<Self>, Error> {
        let facts = Version::load(view, stamp)?.and_then(|version| version.facts);
        Ok(facts.map(|facts| Self { stamp, facts }))
    }

    pub fn value(&self, view: &impl View) -> Result<Bytes, Error> {
        view.body(&self.row(view)?)
    }

    /// Like `value` for each, but those on the disk are read side by side, and `visit` opens them.
    pub fn visit_values(
        view: &impl View,
        records: &[Self],
        visit: store::Visit,
    ) -> Result<(), Error> {
        let rows = records.iter().map(|it| it.row(view)).collect::<Result<Vec<_>, _>>()?;
        view.visit_payloads(&rows, visit)
    }

    fn row(&self, view: &impl View) -> Result<Row, Error> {
        view.get(&self.stamp.row_key())?.ok_or_else(inconsistent)
    }
}

/// etcd spells "no end" as a zero byte.
pub fn open_end(range_end: &[u8]) -> Option<&[u8]> {
    (range_end != [0]).then_some(range_end)
}

/// The least key after `key`.
pub fn successor(key: &[u8]) -> Bytes {
    [key, &[0]].concat().into()
}

/// A bound longer than any key is cut short, which leaves it between the same two keys.
pub fn latest_range(from: &[u8], to: Option<&[u8]>) -> (Buffer, Buffer) {
    (latest_key(from), to.map_or(Buffer::from_slice(&[LATEST + 1]), latest_key))
}

fn latest_key(key: &[u8]) -> Buffer {
    let mut row_key = Buffer::from_slice(&[LATEST]);
    row_key.extend_from_slice(&key[..key.len().min(KEY_BYTES_MAX + 1)]);
    row_key
}

pub fn encode(head: &impl Serialize) -> Buffer {
    let mut bytes = [0; BUFFER_BYTES];
    match postcard::to_slice(head, &mut bytes).map(|used| used.len()) {
        Ok(len) => Buffer::from_buf_and_len(bytes, len),
        Err(_) => postcard::to_stdvec(head).expect("a Vec has room").into(),
    }
}

pub fn decode<T: DeserializeOwned>(row: &Row) -> Result<T, Error> {
    postcard::from_bytes(row.head()).map_err(|_| inconsistent())
}

pub fn take<T: DeserializeOwned>(head: &[u8]) -> Result<(T, &[u8]), Error> {
    postcard::take_from_bytes(head).map_err(|_| inconsistent())
}

fn with_lease(mut head: Buffer, facts: Option<Facts>) -> Buffer {
    if let Some(facts) = facts.filter(|it| it.lease != 0) {
        head.extend_from_slice(&facts.lease.to_be_bytes());
    }
    head
}

/// `rest` is what follows the other fields of a head.
fn leased(facts: Option<Facts>, rest: &[u8]) -> Option<Facts> {
    let lease = rest.first_chunk().copied().map_or(0, i64::from_be_bytes);
    Some(Facts { lease, ..facts? })
}

pub fn inconsistent() -> Error {
    Error::damaged("a row of the record store is missing or malformed")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// If this fails, raise the format of the store's batches and that of the data folder.
    #[test]
    fn rows_are_spelled_as_those_already_on_disks() {
        let stamp = Stamp { revision: 1, change: 2 };
        let facts = Some(Facts { create_revision: 3, version: 4, value_bytes: 5, lease: 0 });
        let trail = Trail([stamp].into_iter().collect());
        let counters = Counters {
            revision: 6,
            compacted: 7,
            swept: stamp,
            history_bytes: 8,
            ..Counters::FIRST
        };
        let latest = Latest { facts, writes: 9, trail: trail.clone(), ..Latest::default() };
        let (key, replaced) = (Bytes::from("a"), Footprint::default());
        let version = Version { key, facts, earlier: trail, replaced, written_at_seconds: 10 };

        assert_eq!(encode(&counters)[..], [12, 14, 2, 2, 8]);
        assert_eq!(latest_key(b"a")[..], *b"ka");
        assert_eq!(encode(&latest)[..], [1, 6, 8, 5, 9, 1, 2, 2, 0, 0]);
        assert_eq!(stamp.row_key(), *b"v\0\0\0\0\0\0\0\x01\0\0\0\x02");
        assert_eq!(encode(&version)[..], [1, b'a', 1, 6, 8, 5, 1, 2, 2, 0, 0, 10]);
        let facts = leased(facts, &[0, 0, 0, 0, 0, 0, 0, 11]);
        assert_eq!(with_lease(Buffer::new(), facts)[..], 11i64.to_be_bytes());
    }
}
