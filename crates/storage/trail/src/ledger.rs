//! How pages lie in a shard's ordered map. The [`Ledger`] adds them, and keeps them within their age and size.
//!
//! | row key      | head       | body       |
//! |--------------|------------|------------|
//! | `a`          | [`Extent`] |            |
//! | `a` + number | [`Head`]   | the page   |
//! | `A` + number |            | its filter |
//!
//! Each head has the digests of its page and of the head before it in its chain, so the last vouches
//! for them all. Pages from before the upgrade form one chain. Each later one has an [`Owner`], with a
//! chain and an [`Account`] of its own. A page of [`Sealed`] vouches for all those chains at once.
//! Pages age by the time for which leaders have served, so no wrong clock shortens their life.

use std::time::Duration;

use bytes::Bytes;
use config::{Cluster, Tuning};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use store::{Error, Footprint, Lack, Result, Row, Snapshot, Transaction, View};

use crate::account::{Account, Owner};
use crate::encode;
use crate::page::{Digest, Label, digest_of};
use crate::room::Shrinking;

/// Opens the command, and the key of a page's row.
pub const APPEND: u8 = b'a';
pub const FILTER: u8 = b'A';
/// Opens another command.
pub const GIVE_UP: u8 = b'A';
/// Opens a third.
pub const SEAL: u8 = b'o';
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
    /// The numbers of the pages that are kept lie between these.
    pub first: u64,
    pub end: u64,
    pub bytes: u64,
    /// Of the last page without an owner.
    pub link: Link,
    /// These two are the last page's.
    pub newest_ms: u64,
    served_ms: u64,
    /// It follows the rest, once a page has an owner.
    #[serde(skip)]
    pub chains: Chains,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Chains {
    /// The number of the first page that had an owner.
    begun_at: Option<u64>,
    /// The run of the restore whose pages count, or zero.
    load: u64,
    /// Whether some of another run may be left.
    pub has_strays: bool,
}

/// Follows the head of a page that has an owner.
#[derive(Serialize, Deserialize)]
pub struct Owned {
    pub owner: Owner,
    /// The number of the page before it in its chain.
    pub previous: Option<u64>,
}

/// The number and the link of each chain's newest page.
pub type Sealed = Vec<(Owner, (u64, Link))>;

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

    /// What the trail may take in a shard with so many live bytes.
    pub fn room(&self, live_bytes: u64) -> u64 {
        self.bytes.max(if self.grows { live_bytes / 4 } else { 0 })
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
        Self { retention: Box::new(retention), leading: Mutex::default() }
    }

    /// `command` comes from [`Page::command`](crate::Page::command). Returns false if it does not.
    /// `load` is the run of the restore that brings it, or zero. An earlier run's pages then go.
    pub fn append(&self, command: &Bytes, load: u64, tx: &mut Transaction) -> Result<bool> {
        if tx.low_on_space() {
            return Err(Error::Refused(Lack::Space));
        }
        self.append_even_if_low(command, load, tx)
    }

    pub(crate) fn append_even_if_low(
        &self,
        command: &Bytes,
        load: u64,
        tx: &mut Transaction,
    ) -> Result<bool> {
        let Ok(((_, label, filter), page @ [_, ..])) =
            postcard::take_from_bytes::<(u8, Label, &[u8])>(command)
        else {
            return Ok(false);
        };
        let mut extent = Extent::of(tx.get_uncharged(EXTENT)?)?;
        extent.chains.begun_at.get_or_insert(extent.end);
        if load != 0 {
            self.count_load(&mut extent, load);
        }
        let bodies = [page, filter].map(|it| command.slice_ref(it));
        self.add(extent, label, Owner::of(page, load), bodies, tx).map(|()| true)
    }

    /// Has the pages go that a restore has brought.
    pub fn clear_load(&self, tx: &mut Transaction) -> Result<()> {
        let mut extent = Extent::of(tx.get_uncharged(EXTENT)?)?;
        if extent.chains.load != 0 {
            self.count_load(&mut extent, 0);
            extent.save(tx);
        }
        Ok(())
    }

    /// Returns a number of pages such that the last vouches for all, and adds one to that end if
    /// needed. It leaves out those of a restore that `is_loading`, since they may yet be cleared.
    pub fn seal(&self, is_loading: bool, tx: &mut Transaction) -> Result<u64> {
        let extent = Extent::of(tx.get_uncharged(EXTENT)?)?;
        let counts = |it: &Owner| !(extent.is_stray(it) || is_loading && it.load() != 0);
        let accounts = Account::all(tx)?.into_iter().filter(|it| counts(&it.0));
        let sealed: Sealed = accounts.filter_map(|(owner, it)| Some((owner, it.last?))).collect();
        match sealed.iter().max_by_key(|it| it.1.0) {
            None => Ok(extent.unowned_end()),
            Some((Owner::Seals, (number, _))) if number + 1 == extent.end => Ok(extent.end),
            Some(_) => {
                let mut sealed = sealed;
                let unowned = extent.unowned_end().checked_sub(1);
                sealed.extend(unowned.map(|number| (Owner::Seals, (number, extent.link))));
                let (page, times_ms) = (encode(&sealed), extent.newest_ms..=extent.newest_ms);
                let label = Label { times_ms, page: digest_of(&page), filter: None };
                self.add(extent, label, Owner::Seals, [page.into(), Bytes::new()], tx)?;
                Ok(extent.end + 1)
            }
        }
    }

    fn add(
        &self,
        mut extent: Extent,
        label: Label,
        owner: Owner,
        [page, filter]: [Bytes; 2],
        tx: &mut Transaction,
    ) -> Result<()> {
        if tx.is_held() {
            return Err(Error::Refused(Lack::Space));
        }
        extent.served_ms = self.served_ms(&extent, tx);
        extent.newest_ms = extent.newest_ms.max(*label.times_ms.end());
        let Extent { end, link, newest_ms, served_ms, .. } = extent;
        let mut account = Account::in_row(tx.get_uncharged(&owner.key())?)?;
        let previous = account.last.map_or(link, |it| it.1);
        let mut head = encode(&Head { previous, label, newest_ms, served_ms });
        head.extend(encode(&Owned { owner: owner.clone(), previous: account.last.map(|it| it.0) }));
        let mut bytes = 0;
        for (kind, head, body) in [(APPEND, &head[..], page), (FILTER, &[], filter)] {
            if !body.is_empty() {
                let key = row_key(kind, end);
                let is_small =
                    body.len() <= INLINE_PAGE_BYTES_MAX && extent.bytes <= INLINE_TRAIL_BYTES_MAX;
                let footprint = match is_small {
                    true => tx.insert_inline(&key, head, body),
                    false => tx.replace(&key, Footprint::default(), head, body),
                };
                bytes += footprint.bytes() as u64;
            }
        }
        bytes = account.add_page(tx, &owner, (end, digest_of(&head)), bytes);
        account.save(tx, &owner);
        Extent { end: end + 1, bytes: extent.bytes + bytes, ..extent }.save(tx);
        if tx.fits() { Ok(()) } else { Err(Error::Refused(Lack::Space)) }
    }

    fn count_load(&self, extent: &mut Extent, load: u64) {
        if ![0, load].contains(&std::mem::replace(&mut extent.chains.load, load)) {
            extent.chains.has_strays = true;
            self.leading.lock().iter_mut().for_each(|it| it.due = Duration::ZERO);
        }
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
        let (before, retention) = (Extent::of(tx.get_uncharged(EXTENT)?)?, (self.retention)());
        let served_ms = self.served_ms(&before, tx);
        let age = |since_ms: u64| Duration::from_millis(served_ms.saturating_sub(since_ms));
        let bytes_max = retention.room(tx.live_bytes());
        let (mut trail, mut steps) = (Shrinking::new(tx, before), 0);
        while trail.extent.first < trail.extent.end && steps < DROPPED_AT_ONCE {
            let row = trail.tx.get_uncharged(&row_key(APPEND, trail.extent.first))?;
            let (head, owned) = row.as_ref().and_then(Head::of).ok_or_else(malformed)?;
            let owner = owned.map(|it| it.owner);
            if trail.extent.chains.has_strays {
                trail.drop_stray()?;
            } else if age(head.served_ms) > retention.age {
                trail.drop_first(owner)?;
            } else if trail.extent.bytes > bytes_max {
                trail.make_room(owner)?;
            } else {
                break;
            }
            steps += 1;
        }
        let extent = trail.extent;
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
    pub fn of(row: &Row) -> Option<(Self, Option<Owned>)> {
        match postcard::take_from_bytes(row.head()).ok()? {
            (head, []) => Some((head, None)),
            (head, owned) => Some((head, Some(postcard::from_bytes(owned).ok()?))),
        }
    }
}

impl Extent {
    pub fn of(row: Option<Row>) -> Result<Self> {
        let Some(row) = row else { return Ok(Self::default()) };
        let extent = postcard::take_from_bytes(row.head()).and_then(|taken| match taken {
            (extent, []) => Ok(extent),
            (extent, chains) => Ok(Self { chains: postcard::from_bytes(chains)?, ..extent }),
        });
        extent.map_err(|_| malformed())
    }

    /// The head of the first page that is kept from `number` on.
    pub fn head_from(&self, view: &impl View, number: u64) -> Result<Option<Head>> {
        let mut rows = view.scan(&row_key(APPEND, number), Some(&row_key(APPEND, self.end)));
        Ok(rows.next().transpose()?.and_then(|it| Some(Head::of(&it.1)?.0)))
    }

    /// The first number, from `number` on, whose page is kept and may have an event of `since_ms` or later.
    pub fn first_since(&self, view: &impl View, number: u64, since_ms: u64) -> Result<u64> {
        let (mut next, mut late) = (number.clamp(self.first, self.end), self.end);
        while next < late && since_ms > 0 {
            let middle = u64::midpoint(next, late);
            match self.head_from(view, middle)?.is_some_and(|it| it.newest_ms < since_ms) {
                true => next = middle + 1,
                false => late = middle,
            }
        }
        Ok(next)
    }

    /// The pages before this have no owner, and lie side by side.
    pub fn unowned_end(&self) -> u64 {
        self.chains.begun_at.unwrap_or(self.end)
    }

    /// Whether its pages are only waiting to be dropped.
    pub fn is_stray(&self, owner: &Owner) -> bool {
        ![0, self.chains.load].contains(&owner.load())
    }

    fn save(&self, tx: &mut Transaction) {
        let chains = self.chains.begun_at.map(|_| encode(&self.chains)).unwrap_or_default();
        tx.put(EXTENT, &[encode(self), chains].concat(), Bytes::new());
    }
}

pub fn row_key(kind: u8, number: u64) -> Vec<u8> {
    [&[kind][..], &number.to_be_bytes()].concat()
}

pub fn decode<T: DeserializeOwned>(row: Option<&Row>) -> Result<T> {
    let decoded = row.and_then(|row| postcard::from_bytes(row.head()).ok());
    decoded.ok_or_else(malformed)
}

pub fn malformed() -> Error {
    Error::damaged("a row of the audit trail is missing or malformed")
}
