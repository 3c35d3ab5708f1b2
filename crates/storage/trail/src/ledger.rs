//! How pages lie in a shard's ordered map. The [`Ledger`] adds them, and keeps them within their age and size.
//!
//! | row key      | head       | body       |
//! |--------------|------------|------------|
//! | `a`          | [`Extent`] |            |
//! | `a` + number | [`Head`]   | the page   |
//! | `A` + number |            | its filter |
//!
//! Each head has the digests of its page and of the head before it, so the last vouches for them all.
//! A large page with one client's calls is that client's, whose name follows its head. When the trail is
//! too large, the client with the largest [`Account`] has its oldest page emptied. The head stays
//! in the chain. If more than that belongs to no client, the oldest page of all is dropped.
//! Pages age by the time for which leaders have served, so no wrong clock shortens their life.

use std::time::Duration;

use bytes::Bytes;
use config::{Cluster, Tuning};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use store::{Error, Footprint, Lack, Result, Row, Snapshot, Transaction, View};

use crate::account::Account;
use crate::encode;
use crate::page::{Digest, Label, digest_of, owner_of};

/// Opens the command, and the key of a page's row.
pub const APPEND: u8 = b'a';
pub const FILTER: u8 = b'A';
/// Opens another command.
pub const GIVE_UP: u8 = b'A';
pub const EXTENT: &[u8] = &[APPEND];

/// A value is dealt afresh only by `redeal`. So the small pages of a small trail stay in their headers,
/// or a cluster whose records are all small or new would need that for the trail's sake.
const INLINE_PAGE_BYTES_MAX: usize = 32 << 10;
const INLINE_TRAIL_BYTES_MAX: u64 = 16 << 20;
const DROPPED_AT_ONCE: usize = 256;
/// An idle shard saves its time so often in one `audit_age`.
const AGEING_STEPS: u32 = 64;

/// The digest of a page's head.
pub type Link = Digest;

#[derive(Clone, Copy, Debug)]
pub struct Retention {
    pub age: Duration,
    pub bytes: u64,
    /// Whether it may take a quarter of the live bytes instead, once that is more.
    pub grows: bool,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Extent {
    /// The numbers of the pages that are kept.
    pub first: u64,
    pub end: u64,
    pub bytes: u64,
    /// These three are the last page's.
    pub link: Link,
    pub newest_ms: u64,
    served_ms: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Head {
    pub previous: Link,
    pub label: Label,
    /// No event up to this page is dated later.
    pub newest_ms: u64,
    served_ms: u64,
}

pub struct Ledger {
    retention: Box<dyn Fn() -> Retention + Send + Sync>,
    is_upgraded: Box<dyn Fn() -> bool + Send + Sync>,
    leading: Mutex<Option<Leading>>,
}

struct Leading {
    tenure: u64,
    /// The shard's time and the tenure's, at one moment.
    began: (u64, Duration),
    /// When, in the tenure, it next looks for pages to drop.
    due: Duration,
}

impl Retention {
    fn of(tuning: &Tuning, floor: u64) -> Self {
        let grows = tuning.audit_bytes.is_none();
        Self { age: tuning.audit_age, bytes: tuning.audit_bytes.unwrap_or(floor), grows }
    }

    /// Keeps all that either keeps.
    pub fn or(self, other: Self) -> Self {
        let grows = self.grows || other.grows;
        Self { grows, bytes: self.bytes.max(other.bytes), age: self.age.max(other.age) }
    }
}

impl From<&Cluster> for Retention {
    fn from(cluster: &Cluster) -> Self {
        Self::of(&cluster.tuning, cluster.audit_bytes_floor())
    }
}

impl Default for Ledger {
    fn default() -> Self {
        let tuning = Tuning::default();
        Self::following(move || Retention::of(&tuning, tuning.log_bytes_floor / 8))
    }
}

impl Ledger {
    pub fn following(retention: impl Fn() -> Retention + Send + Sync + 'static) -> Self {
        Self {
            retention: Box::new(retention),
            is_upgraded: Box::new(|| true),
            leading: Mutex::default(),
        }
    }

    /// While `is_upgraded` says no, no page gets an owner.
    pub fn with_upgrade(self, is_upgraded: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        Self { is_upgraded: Box::new(is_upgraded), ..self }
    }

    /// `command` comes from [`Page::command`](crate::Page::command). Returns false if it does not.
    pub fn append(&self, command: &Bytes, tx: &mut Transaction) -> Result<bool> {
        let Ok(((_, label, filter), page @ [_, ..])) =
            postcard::take_from_bytes::<(u8, Label, &[u8])>(command)
        else {
            return Ok(false);
        };
        if tx.low_on_space() || tx.is_held() {
            return Err(Error::Refused(Lack::Space));
        }
        let mut extent = Extent::of(tx.get_uncharged(EXTENT)?)?;
        extent.served_ms = self.served_ms(&extent, tx);
        extent.newest_ms = extent.newest_ms.max(*label.times_ms.end());
        let Extent { end, link: previous, newest_ms, served_ms, .. } = extent;
        let mut head = encode(&Head { previous, label, newest_ms, served_ms });
        if let Some(owner) = owner_of(page).filter(|_| (self.is_upgraded)()) {
            head.extend(owner.as_bytes());
            Account::add_page(tx, owner.as_bytes(), end, (page.len() + filter.len()) as u64)?;
        }
        for (kind, head, body) in [(APPEND, &head[..], page), (FILTER, &[], filter)] {
            if !body.is_empty() {
                let (key, body) = (row_key(kind, end), command.slice_ref(body));
                let is_small =
                    body.len() <= INLINE_PAGE_BYTES_MAX && extent.bytes <= INLINE_TRAIL_BYTES_MAX;
                let footprint = match is_small {
                    true => tx.insert_inline(&key, head, body),
                    false => tx.replace(&key, Footprint::default(), head, body),
                };
                extent.bytes += footprint.bytes() as u64;
            }
        }
        Extent { end: end + 1, link: digest_of(&head), ..extent }.save(tx);
        if tx.fits() { Ok(true) } else { Err(Error::Refused(Lack::Space)) }
    }

    /// The commands that empty the rows whose values a salvaged store lacks. Searches then report those.
    pub fn give_up_lost(snapshot: &Snapshot) -> Result<Vec<Bytes>> {
        let mut commands = Vec::new();
        for found in
            [APPEND, FILTER].into_iter().flat_map(|it| snapshot.scan(&[it], Some(&[it + 1])))
        {
            let (key, row) = found?;
            if snapshot.is_missing(row.footprint(&key)) {
                commands.push([&[GIVE_UP][..], &key].concat().into());
            }
        }
        Ok(commands)
    }

    pub fn give_up(command: &[u8], tx: &mut Transaction) -> Result<()> {
        let key = &command[1..];
        let (extent, Some(row)) = (Extent::of(tx.get(EXTENT)?)?, tx.get(key)?) else {
            return Ok(());
        };
        let old = row.footprint(key);
        let freed = old.bytes() - tx.replace(key, old, row.head(), Bytes::new()).bytes();
        Extent { bytes: extent.bytes - freed as u64, ..extent }.save(tx);
        Ok(())
    }

    /// What the trail takes, and the time of its oldest page.
    pub fn reach(view: &impl View) -> Result<(u64, Option<u64>)> {
        let extent = Extent::of(view.get(EXTENT)?)?;
        let oldest =
            view.get(&row_key(APPEND, extent.first))?.map(|row| decode::<Head>(Some(&row)));
        Ok((extent.bytes, oldest.transpose()?.map(|it| *it.label.times_ms.end())))
    }

    /// Drops some of the pages that are due. With most batches it reads nothing.
    pub fn housekeep(&self, tx: &mut Transaction) -> Result<()> {
        let Some(tenure) = tx.tenure() else { return Ok(()) };
        let rests = |it: &Leading| it.tenure == tenure.number && tenure.served < it.due;
        if self.leading.lock().as_ref().is_some_and(rests) {
            return Ok(());
        }
        let (mut extent, retention) = (Extent::of(tx.get_uncharged(EXTENT)?)?, (self.retention)());
        let (before, served_ms) = (extent, self.served_ms(&extent, tx));
        let age = |since_ms: u64| Duration::from_millis(served_ms.saturating_sub(since_ms));
        let bytes_max = retention.bytes.max(if retention.grows { tx.live_bytes() / 4 } else { 0 });
        let mut sizes = if extent.bytes > bytes_max { Account::sizes(tx)? } else { [].into() };
        let mut steps = 0;
        while extent.first < extent.end && steps < DROPPED_AT_ONCE {
            let row = tx.get_uncharged(&row_key(APPEND, extent.first))?;
            let (head, owner) = row.as_ref().and_then(Head::of).ok_or_else(malformed)?;
            let is_old = age(head.served_ms) > retention.age;
            if extent.bytes <= bytes_max && !is_old {
                break;
            }
            steps += 1;
            let is_emptied = Account::of(tx, owner)?.emptied_before > extent.first;
            let unowned = extent.bytes.saturating_sub(sizes.values().sum());
            // Among accounts of about one size, the oldest page goes first.
            let alike = sizes.get(owner).map_or(0, |own| own + own / 4);
            let largest =
                sizes.iter().max_by_key(|it| it.1).filter(|it| *it.1 > unowned.max(alike));
            let loser = match largest.filter(|_| !is_old && !is_emptied) {
                Some((name, _)) => {
                    let number = Account::take_page(tx, name)?;
                    extent.remove(tx, number, true)?;
                    name.clone()
                }
                None => {
                    if !owner.is_empty() {
                        Account::forget_page(tx, owner, extent.first)?;
                    }
                    extent.remove(tx, extent.first, false)?;
                    extent.first += 1;
                    Bytes::copy_from_slice(owner)
                }
            };
            sizes.insert(loser.clone(), Account::of(tx, &loser)?.bytes);
        }
        // Without that, each new leader of an idle shard would begin to count again.
        let is_time_unsaved =
            age(before.served_ms) > (retention.age / AGEING_STEPS).max(Duration::from_hours(1));
        if steps > 0 || is_time_unsaved && extent.first < extent.end {
            Extent { served_ms, ..extent }.save(tx);
        }
        if steps < DROPPED_AT_ONCE {
            let due = tenure.served + Duration::from_secs(1);
            self.leading.lock().iter_mut().for_each(|it| it.due = due);
        }
        Ok(())
    }

    fn served_ms(&self, extent: &Extent, tx: &Transaction) -> u64 {
        let Some(tenure) = tx.tenure() else { return extent.served_ms };
        let mut leading = self.leading.lock();
        leading.take_if(|it| it.tenure != tenure.number);
        let began = (extent.served_ms, tenure.served);
        let (began_ms, served) = leading
            .get_or_insert(Leading { tenure: tenure.number, began, due: Duration::ZERO })
            .began;
        began_ms + (tenure.served - served).as_millis() as u64
    }
}

impl Head {
    /// With the name of the page's owner, or an empty one.
    pub fn of(row: &Row) -> Option<(Self, &[u8])> {
        postcard::take_from_bytes(row.head()).ok()
    }
}

impl Extent {
    pub fn of(row: Option<Row>) -> Result<Self> {
        if row.is_some() { decode(row.as_ref()) } else { Ok(Self::default()) }
    }

    /// Removes a page's filter, and its events or the whole of it.
    fn remove(&mut self, tx: &mut Transaction, number: u64, keeps_head: bool) -> Result<()> {
        for kind in [APPEND, FILTER] {
            let key = row_key(kind, number);
            let Some(row) = tx.get_uncharged(&key)? else { continue };
            let old = row.footprint(&key);
            self.bytes = self.bytes.saturating_sub(old.bytes() as u64);
            match keeps_head && kind == APPEND {
                true => {
                    self.bytes += tx.replace(&key, old, row.head(), Bytes::new()).bytes() as u64
                }
                false => tx.remove(&key, old),
            }
        }
        Ok(())
    }

    fn save(&self, tx: &mut Transaction) {
        tx.put(EXTENT, &encode(self), Bytes::new());
    }
}

pub fn row_key(kind: u8, number: u64) -> Vec<u8> {
    [&[kind][..], &number.to_be_bytes()].concat()
}

pub fn decode<T: DeserializeOwned>(row: Option<&Row>) -> Result<T> {
    let decoded = row.and_then(|row| postcard::from_bytes(row.head()).ok());
    decoded.ok_or_else(malformed)
}

fn malformed() -> Error {
    Error::damaged("a row of the audit trail is missing or malformed")
}
