//! Reading [`Values`]: one, a list, or all in a range. Frames that lie together are read together.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use paxos::Address;
use segments::{File, Result, Unreadable};

use crate::Values;
use crate::catalog::IfAway;
use crate::cold;
use crate::file::{Located, ValueFile, or_no_copies};

/// Reading this much more takes about as long as asking a solid-state disk again.
const SKIPPED_BYTES_MAX: u64 = 16 << 10;

/// For one thread that must get through much on a busy disk, where every read waits its turn.
const BULK_SKIPPED_BYTES_MAX: u64 = 512 << 10;

/// The same for a bucket.
const COLD_SKIPPED_BYTES_MAX: u64 = 1 << 20;

/// One reader asks the disk for about this much at once, so that others' reads get in between.
const VALUES_AT_ONCE: usize = 64;
const BYTES_AT_ONCE: u64 = 1 << 20;

/// What a file counts for in a scrub, even if all its values are dead: the block that it takes.
const SCRUBBED_FILE_BYTES_MIN: u64 = 4096;

/// Bounds memory. The next scrub or release finds whatever is left out.
const DAMAGED_MAX: usize = 1 << 16;

/// Reads so many bytes at an offset.
type Read = fn(&dyn File, u64, usize) -> Result<Vec<u8>, Unreadable>;

/// The values that were found, of those asked for below `end`.
pub struct Page {
    /// Ascending.
    pub values: Vec<(Address, Bytes)>,
    pub end: Address,
}

impl Values {
    pub fn get(&self, address: Address) -> Result<Option<Bytes>> {
        let copies = self.locate(address..address.next())?;
        Ok(self.read_copies(&copies, 0)?.pop().map(|(_, payload)| payload))
    }

    /// Those of the ascending `addresses` that are here. They may lie anywhere: neighbours take one
    /// read, and the reads go side by side.
    pub fn get_all(&self, addresses: &[Address]) -> Result<Vec<(Address, Bytes)>> {
        self.get_all_but(addresses, |_| false)
    }

    /// The same, but it never waits for a bucket. It adds to `cold` the addresses that have a copy there.
    pub fn get_local(
        &self,
        addresses: &[Address],
        cold: &mut Vec<Address>,
    ) -> Result<Vec<(Address, Bytes)>> {
        self.get_all_but(addresses, |copy| {
            cold.extend(copy.source.is_cold.then_some(copy.cell.address));
            copy.source.is_cold
        })
    }

    /// Whether the value lies in the bucket, and not on the disk. It reads no frame.
    pub fn is_cold(&self, address: Address) -> Result<bool> {
        let copies = self.locate(address..address.next())?;
        Ok(!copies.is_empty() && copies.iter().all(|it| it.source.is_cold))
    }

    fn get_all_but(
        &self,
        addresses: &[Address],
        mut is_skipped: impl FnMut(&Located) -> bool,
    ) -> Result<Vec<(Address, Bytes)>> {
        let mut values = Vec::with_capacity(addresses.len());
        for addresses in addresses.chunks(VALUES_AT_ONCE) {
            let mut copies = Vec::with_capacity(addresses.len());
            for near in addresses.chunk_by(|a, b| b.slot <= a.slot + 1) {
                let located = self.locate(near[0]..near[near.len() - 1].next())?.into_iter();
                let asked = located.filter(|it| near.binary_search(&it.cell.address).is_ok());
                copies.extend(asked.filter(|it| !is_skipped(it)));
            }
            let mut rest = &copies[..];
            while !rest.is_empty() {
                let now = rest.split_off(..count_within(rest, BYTES_AT_ONCE)).expect("a prefix");
                for run in runs(now, SKIPPED_BYTES_MAX).skip(1) {
                    let place = place_of(run);
                    run[0].source.handle.announce(place.start, (place.end - place.start) as usize);
                }
                values.extend(self.read_copies(now, SKIPPED_BYTES_MAX)?);
            }
        }
        values.dedup_by_key(|(address, _)| *address);
        Ok(values)
    }

    /// Has the disk begin on a value that will soon be wanted.
    pub fn announce(&self, address: Address) {
        for Located { cell, source, .. } in self.locate(address..address.next()).iter().flatten() {
            source
                .handle
                .announce(cell.frame().start, (cell.frame().end - cell.frame().start) as usize);
        }
    }

    /// The values in `range` that are `wanted`, which is asked in ascending order. It stops between
    /// two slots, once it has `bytes_max`.
    pub fn read(
        &self,
        range: Range<Address>,
        mut wanted: impl FnMut(Address) -> bool,
        bytes_max: usize,
    ) -> Result<Page> {
        let (mut chosen, mut bytes, mut end) = (Vec::<Located>::new(), 0, range.start);
        while end < range.end.min(Address::END) && bytes < bytes_max as u64 {
            let start = end;
            end = range.end.min(Address::first_of(self.0.next_start(start.slot)));
            for copy in self.locate(start..end)? {
                let address = copy.cell.address;
                let is_new_slot =
                    chosen.last().is_some_and(|it| it.cell.address.slot < address.slot);
                if is_new_slot && bytes >= bytes_max as u64 {
                    end = Address::first_of(address.slot);
                    break;
                } else if wanted(address) {
                    bytes += copy.cell.stored_bytes();
                    chosen.push(copy);
                }
            }
        }
        Ok(Page { values: self.read_copies(&chosen, SKIPPED_BYTES_MAX)?, end })
    }

    /// Like [`Values::read`], for a list of ascending addresses.
    pub fn read_listed(&self, addresses: &[Address], bytes_max: usize) -> Result<Page> {
        let (chosen, end) = self.locate_listed(addresses, bytes_max as u64)?;
        Ok(Page { values: self.read_copies(&chosen, SKIPPED_BYTES_MAX)?, end })
    }

    /// Those of the ascending `addresses` that need a new copy: none is known, or the newest could
    /// not be read. It reads no frame.
    pub fn absent(&self, addresses: &[Address]) -> Result<Vec<Address>> {
        let (mut present, _) = self.locate_listed(addresses, u64::MAX)?;
        present.dedup_by_key(|it| it.cell.address);
        present.retain(|it| !it.is_unreadable);
        let is_absent =
            |it: &&Address| present.binary_search_by_key(*it, |it| it.cell.address).is_err();
        Ok(addresses.iter().filter(is_absent).copied().collect())
    }

    /// Reads about `bytes_max` back from the device, to find rot. The page ends where to go on from.
    pub fn scrub(&self, from: Address, bytes_max: usize) -> Result<Page> {
        let (mut values, mut next, mut bytes_left) = (Vec::new(), from, bytes_max as u64);
        // Files may be small, and a step for each would fall behind the pace.
        while next < Address::END && bytes_left > 0 {
            let (page, bytes) = self.scrub_to_next_file(next, bytes_left)?;
            values.extend(page.values);
            next = page.end;
            bytes_left = bytes_left.saturating_sub(bytes.max(SCRUBBED_FILE_BYTES_MIN));
        }
        Ok(Page { values, end: next })
    }

    /// Also returns how much it has read.
    fn scrub_to_next_file(&self, from: Address, bytes_max: u64) -> Result<(Page, u64)> {
        let end = Address::first_of(self.0.next_start(from.slot));
        // A file that someone has deleted would go on reading back for as long as it was open.
        for file in self.0.overlapping(from..end) {
            self.0.folder.handles.lock().pop(&file.id);
        }
        let copies = self.locate(from..end)?;
        let (now, later) = copies.split_at(count_within(&copies, bytes_max));
        let values = self.read_once(now);
        let next = later.first().map_or(end, |copy| copy.cell.address.max(from.next()));
        Ok((Page { values, end: next }, now.iter().map(|copy| copy.cell.stored_bytes()).sum()))
    }

    /// Every copy in `range`: ascending, and for each address the newest first.
    pub(crate) fn locate(&self, range: Range<Address>) -> Result<Vec<Located>> {
        let mut copies = self.fold_files(&range, Vec::new(), |copies, file| {
            let found = or_no_copies(file.locate(range.clone(), &self.0.folder))?;
            Ok(found.map(|found| copies.extend(found)))
        })?;
        copies.sort_by_key(|copy| copy.cell.address);
        Ok(copies)
    }

    /// Visits the files that may hold an address in `range`, the newest first. `visit` returns None
    /// for one that has been deleted. It begins again whenever a compaction may have moved values:
    /// they leave a file only once their new one is in the catalog.
    pub(crate) fn fold_files<T: Clone>(
        &self,
        range: &Range<Address>,
        start: T,
        visit: impl Fn(&mut T, &Arc<ValueFile>) -> Result<Option<()>>,
    ) -> Result<T> {
        'again: loop {
            let (mut sum, donations) = (start.clone(), self.0.donations.load(Ordering::SeqCst));
            for file in self.0.overlapping(range.clone()) {
                if visit(&mut sum, &file)?.is_none() {
                    self.0.update(&file);
                    continue 'again;
                }
            }
            if self.0.donations.load(Ordering::SeqCst) == donations {
                return Ok(sum);
            }
        }
    }

    /// Of each value that has a sound copy, marks the older ones as dead. The newest may be a damaged
    /// one: a repair goes to a file that may be older, and a restart forgets what was damaged.
    pub(crate) fn drop_older_copies(&self, mut addresses: Vec<Address>) -> Result<()> {
        addresses.sort_unstable();
        for addresses in addresses.chunks(VALUES_AT_ONCE) {
            let (copies, _) = self.locate_listed(addresses, u64::MAX)?;
            let each = || copies.chunk_by(|a, b| a.cell.address == b.cell.address);
            let sound = self.read_once(&Vec::from_iter(each().map(|own| own[0].clone())));
            let is_sound = |it: &Located| sound.iter().any(|(found, _)| *found == it.cell.address);
            let replaced = each().filter(|own| is_sound(&own[0])).flat_map(|own| &own[1..]);
            replaced.for_each(Located::mark_dead);
        }
        Ok(())
    }

    /// From the device, and without pushing out of the cache what clients read. It leaves out what lies
    /// in a bucket that is away.
    pub(crate) fn read_once(&self, copies: &[Located]) -> Vec<(Address, Bytes)> {
        self.read_copies_by(
            |file, at, length| file.read_from_device(at, length),
            copies,
            BULK_SKIPPED_BYTES_MAX,
        )
        .0
    }

    fn locate_listed(
        &self,
        addresses: &[Address],
        bytes_max: u64,
    ) -> Result<(Vec<Located>, Address)> {
        let (mut chosen, mut bytes, mut rest) = (Vec::new(), 0, addresses);
        while let Some(&first) = rest.first() {
            let next_start = self.0.next_start(first.slot);
            let near = rest.split_off(..rest.partition_point(|it| it.slot < next_start).max(1));
            let near = near.expect("no more than there are");
            for copy in self.locate(first..near[near.len() - 1].next())? {
                if near.binary_search(&copy.cell.address).is_err() {
                    continue;
                } else if bytes >= bytes_max
                    && chosen.last().is_some_and(|it: &Located| it.cell.address < copy.cell.address)
                {
                    return Ok((chosen, copy.cell.address));
                }
                bytes += copy.cell.stored_bytes();
                chosen.push(copy);
            }
        }
        Ok((chosen, addresses.last().map_or(Address::default(), |last| last.next())))
    }

    /// Fails if a value may lie only in a bucket that is away: an answer without it would deny it.
    fn read_copies(
        &self,
        copies: &[Located],
        skipped_bytes_max: u64,
    ) -> Result<Vec<(Address, Bytes)>> {
        let read: Read = |file, at, length| file.read_at(at, length);
        let (values, away) = self.read_copies_by(read, copies, skipped_bytes_max);
        let is_found = |it: &Address| values.binary_search_by_key(it, |(found, _)| *found).is_ok();
        let may_answer = self.1 == IfAway::Omit || away.iter().all(is_found);
        if may_answer { Ok(values) } else { Err(cold::away().into()) }
    }

    /// The first intact copy of each address. The others that are not intact are marked. Also returns
    /// the addresses of the copies whose bucket is away.
    fn read_copies_by(
        &self,
        read: Read,
        copies: &[Located],
        skipped_bytes_max: u64,
    ) -> (Vec<(Address, Bytes)>, Vec<Address>) {
        let mut values = Vec::<(Address, Bytes)>::with_capacity(copies.len());
        let mut away = Vec::new();
        let mut from_bucket = read_cold_runs(read, copies, skipped_bytes_max).into_iter();
        for run in runs(copies, skipped_bytes_max) {
            let (place, source) = (place_of(run), &run[0].source);
            let read = |place: Range<u64>| {
                read(&*source.handle, place.start, (place.end - place.start) as usize)
                    .map(Bytes::from)
            };
            let together = match source.is_cold {
                true => from_bucket.next().expect("each was read").map(Bytes::from),
                false => read(place.clone()),
            };
            for copy @ Located { cell, .. } in run {
                let payload_at = |at: u64, bytes: &Bytes| {
                    let payload = cell.payload(bytes.get(at as usize..)?, source.file.id)?;
                    Some(bytes.slice_ref(payload))
                };
                let at = cell.frame().start - place.start;
                let payload = match together.as_ref().ok().and_then(|it| payload_at(at, it)) {
                    // An object fails as a whole.
                    None if source.is_cold
                        && let Err(error) = &together =>
                    {
                        Err(if cold::is_for_bucket(error) {
                            cold::away()
                        } else {
                            Unreadable(error.0.kind().into())
                        })
                    }
                    // One bad sector fails the whole read.
                    None => read(cell.frame()).map(|frame| payload_at(0, &frame)),
                    intact => Ok(intact),
                };
                if payload.as_ref().is_err_and(cold::is_for_bucket) {
                    away.push(cell.address);
                    continue;
                }
                copy.mark_unreadable(payload.is_err());
                let is_found = values.last().is_some_and(|(last, _)| *last == cell.address);
                match payload {
                    Ok(None) => {
                        copy.mark_dead();
                        self.report(copy);
                    }
                    _ if is_found => {}
                    Ok(Some(payload)) => values.push((cell.address, payload)),
                    Err(Unreadable(_)) => self.report(copy),
                }
            }
        }
        (values, away)
    }

    fn report(&self, copy: &Located) {
        let mut damaged = self.0.damaged.lock();
        if damaged.len() < DAMAGED_MAX {
            damaged.push(copy.cell.address);
        }
    }
}

/// Reads those of the runs that lie in the bucket, side by side.
fn read_cold_runs(
    read: Read,
    copies: &[Located],
    skipped_bytes_max: u64,
) -> Vec<Result<Vec<u8>, Unreadable>> {
    if !copies.iter().any(|it| it.source.is_cold) {
        return Vec::new();
    }
    let cold = Vec::from_iter(runs(copies, skipped_bytes_max).filter(|it| it[0].source.is_cold));
    cold::side_by_side(&cold, |run| {
        let place = place_of(run);
        read(&*run[0].source.handle, place.start, (place.end - place.start) as usize)
    })
}

/// How many of `copies` it takes to reach `bytes_max`.
fn count_within(copies: &[Located], bytes_max: u64) -> usize {
    let mut bytes = 0;
    let within = copies.iter().take_while(|copy| {
        bytes += copy.cell.stored_bytes();
        bytes - copy.cell.stored_bytes() < bytes_max
    });
    within.count()
}

/// Splits `copies` into those that one read each can reach.
pub(crate) fn runs(copies: &[Located], skipped_bytes_max: u64) -> impl Iterator<Item = &[Located]> {
    copies.chunk_by(move |a, b| {
        let skipped = b.cell.frame().start.checked_sub(a.cell.frame().end);
        let skipped_bytes_max =
            if a.source.is_cold { COLD_SKIPPED_BYTES_MAX } else { skipped_bytes_max };
        Arc::ptr_eq(&a.source, &b.source) && skipped.is_some_and(|it| it <= skipped_bytes_max)
    })
}

/// `run` lies in one file, in order.
pub(crate) fn place_of(run: &[Located]) -> Range<u64> {
    run[0].cell.frame().start..run[run.len() - 1].cell.frame().end
}
