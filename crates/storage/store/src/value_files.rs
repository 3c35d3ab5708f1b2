//! [`ValueFiles`] are where a keeper's values lie, [sealed](dealing::Sealed).
//!
//! They outlast the log and the index when the store starts over. So they carry a [`Mark`] of
//! their own, which says how much of them is committed. It is the name of an empty file.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use dealing::{Entry, Value, ValueRef};
use parking_lot::Mutex;
use paxos::{Address, Slot};
use segments::Disk;
use values::cold::{self, FolderId};
use values::{Appender, Compactor, Page, Values};

use crate::gc::Live;
use crate::value_format::ValueFormat;
use crate::{Error, Options, Result, Wanted, created_values};

const COMPLETE: &str = ".values-complete";
const INCOMPLETE: &str = ".values-incomplete";

/// Bounds memory. Whatever is left out is found again.
const REPORTED_MAX: usize = 1 << 16;

pub(crate) struct ValueFiles {
    pub files: Values,
    disk: Arc<dyn Disk>,
    format: ValueFormat,
    /// None until there is a file for it.
    mark: Mutex<Option<Mark>>,
    /// Values that were looked for in vain.
    not_found: Mutex<Vec<Address>>,
    /// The bucket has lost objects, and no release has looked for their values yet.
    pub has_lost_objects: AtomicBool,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Mark {
    /// The values of the slots below this are those that were committed.
    pub end: Slot,
    /// Whether they include all that lived once those slots were applied.
    pub is_complete: bool,
}

impl Mark {
    pub fn is_behind(self, next: Self) -> bool {
        self.end <= next.end && self != next
    }

    fn name(self) -> String {
        format!("{:016}{}", self.end.0, if self.is_complete { COMPLETE } else { INCOMPLETE })
    }

    fn parse(name: &str) -> Option<Self> {
        let end = Slot(name.split_once('.')?.0.parse().ok()?);
        Some(Self { end, is_complete: name.ends_with(COMPLETE) }).filter(|it| it.name() == name)
    }
}

impl ValueFiles {
    pub fn open(disk: Arc<dyn Disk>, options: &Options) -> Result<Self> {
        let files = Values::open(disk.clone(), options.value_files())?.omitting_away();
        let mut marks =
            Vec::from_iter(disk.list()?.iter().filter_map(|(name, _)| Mark::parse(name)));
        // There are several only if one folder was copied over another.
        marks.sort_by_key(|mark| (mark.end, mark.is_complete));
        marks.iter().skip(1).try_for_each(|mark| disk.remove(&mark.name()))?;
        let mark = Mutex::new(marks.first().copied());
        let format = ValueFormat {
            sealer: options.sealer,
            keyring: options.keyring.clone(),
            disk: disk.clone(),
        };
        let (not_found, has_lost_objects) = Default::default();
        Ok(Self { files, disk, format, mark, not_found, has_lost_objects })
    }

    pub fn compactor(&self) -> Compactor {
        let format = self.format.clone();
        self.files.compactor().converting(Box::new(move |payload| format.convert(payload)))
    }

    /// Durably appends `values`.
    pub fn write<'a>(
        &self,
        values: impl Iterator<Item = &'a Value>,
        to: &mut Appender,
    ) -> Result<()> {
        self.append(values, to)?;
        Ok(to.sync()?)
    }

    pub fn append<'a>(
        &self,
        values: impl Iterator<Item = &'a Value>,
        to: &mut Appender,
    ) -> Result<()> {
        let mut encoded = Vec::new();
        for Value { address, body } in values {
            encoded.push((*address, self.format.encode(body.as_bytes()[..].into())?));
        }
        Ok(to.append_all(encoded.iter().map(|(address, payload)| (*address, &payload[..])))?)
    }

    pub fn mark(&self) -> Mark {
        self.mark.lock().unwrap_or(Mark { end: Slot(0), is_complete: true })
    }

    pub fn advance_mark(&self, next: Mark) -> Result<()> {
        if self.mark().is_behind(next) { self.set_mark(next) } else { Ok(()) }
    }

    /// The log is about to be erased, and with it all that could vouch for the others. The next
    /// one begins at `start`.
    pub fn keep_only_committed(&self, start: Slot) -> Result<()> {
        // They are of no use if the keyring has been lost, and their keys with it.
        let from = Address::first_of(self.files.first_local_slot().unwrap_or_default());
        let first = self.files.read(from..Address::END, |_| true, 1)?.values;
        let is_readable = first.into_iter().all(|(_, it)| self.format.decode(it).is_some());
        let end = if is_readable { self.mark().end } else { Slot(0) };
        self.files.truncate(end)?;
        if self.mark().end.max(start) > Slot(0) {
            self.set_mark(Mark { end: end.max(start), is_complete: false })?;
        }
        Ok(())
    }

    /// Durably makes way for other values in `from` and the slots after it.
    pub fn truncate(&self, from: Slot, appender: &mut Appender) -> Result<()> {
        if self.mark().end > from {
            self.set_mark(Mark { end: from, is_complete: false })?;
        }
        if self.files.end() > from {
            appender.close()?;
            self.files.truncate(from)?;
        }
        Ok(())
    }

    /// Gives `entry` the values that the files have in its slot, and returns whether those are all.
    /// If any is of another dealing, the files are truncated from there.
    pub fn verify(&self, entry: &mut Entry) -> Result<bool> {
        let (slot, created) = (entry.tag.slot, created_values(entry)?);
        let (found, _) = self.read(Address::all_of(slot..slot + 1), |_| true, usize::MAX)?;
        if !found.iter().all(|value| is_among(value, &created)) {
            self.truncate(slot, &mut self.files.appender())?;
            return Ok(created.is_empty());
        }
        entry.values = Arc::new(found);
        Ok(entry.values.len() == created.len())
    }

    /// Those of the ascending `addresses` that are on the disk, and the addresses that lie in the
    /// bucket. Opening a value shows whether it is the right one.
    pub fn get_local(&self, mut addresses: Vec<Address>) -> Result<(Vec<Value>, Vec<Address>)> {
        addresses.dedup();
        let mut cold = Vec::new();
        let found = self.files.get_local(&addresses, &mut cold)?;
        Ok((self.decode(found)?, cold))
    }

    /// Those of the ascending `wanted` that are here under their keys. It may wait for the bucket.
    pub fn find(&self, wanted: &[ValueRef]) -> Result<Vec<Value>> {
        let addresses = wanted.iter().map(|it| it.address).filter(|it| it.slot < Slot::LIMIT);
        let mut found = self.decode(self.files.get_all(&Vec::from_iter(addresses))?)?;
        found.retain(|value| is_among(value, wanted));
        Ok(found)
    }

    /// Adds the ascending `wanted` to the entries that create them, as far as they are here.
    pub fn attach(&self, wanted: &[ValueRef], entries: &mut [Entry]) -> Result<()> {
        let addresses = Vec::from_iter(wanted.iter().map(|value| value.address));
        let (found, _) = self.read_listed(&addresses, usize::MAX)?;
        _ = self.check_found(addresses.into_iter(), &found);
        if let Some(stranger) = found.iter().find(|value| !is_among(value, wanted)) {
            return Err(self.disown(stranger.address));
        }
        for own in found.chunk_by(|a, b| a.address.slot == b.address.slot) {
            let entry = &mut entries[(own[0].address.slot - entries[0].tag.slot) as usize];
            let values = Arc::make_mut(&mut entry.values);
            values.extend_from_slice(own);
            values.sort_by_key(|value| value.address);
        }
        Ok(())
    }

    /// See [`Values::read`].
    pub fn read(
        &self,
        range: Range<Address>,
        wanted: impl FnMut(Address) -> bool,
        bytes_max: usize,
    ) -> Result<(Vec<Value>, Address)> {
        self.decode_page(self.files.read(range, wanted, bytes_max)?)
    }

    pub fn read_listed(
        &self,
        addresses: &[Address],
        bytes_max: usize,
    ) -> Result<(Vec<Value>, Address)> {
        self.decode_page(self.files.read_listed(addresses, bytes_max)?)
    }

    /// See [`Values::scrub`]. It also checks the keys, and returns where to go on from.
    pub fn scrub(&self, from: Address, bytes_max: usize, live: &Live) -> Result<Address> {
        let (found, end) = self.decode_page(self.files.scrub(from, bytes_max)?)?;
        self.check_keys(&found, live).map(|()| end)
    }

    /// Fails if `live` lists one of the `found` values with another key.
    pub fn check_keys(&self, found: &[Value], live: &Live) -> Result<()> {
        let mut live = live.fingerprints();
        let is_stranger = |value: &&Value| live.contains(value.address) && !live.vouches_for(value);
        found.iter().find(is_stranger).map_or(Ok(()), |it| Err(self.disown(it.address)))
    }

    /// Fails, and has the others fetched, unless all of the ascending `expected` were `found`.
    pub fn check_found(
        &self,
        expected: impl Iterator<Item = Address>,
        found: &[Value],
    ) -> Result<()> {
        let mut found = found.iter().peekable();
        let absent =
            Vec::from_iter(expected.filter(|&it| found.next_if(|v| v.address == it).is_none()));
        let result =
            if absent.is_empty() { Ok(()) } else { Err(Error::Missing(Wanted::default())) };
        self.report(absent);
        result
    }

    /// The values below `end` that have failed to read since the last call. Some may be dead. Later
    /// ones are kept for later, since their slots may never be committed.
    pub fn take_not_found(&self, end: Slot) -> Vec<Address> {
        let mut addresses =
            [std::mem::take(&mut *self.not_found.lock()), self.files.take_damaged()].concat();
        addresses.sort_unstable();
        addresses.dedup();
        self.report(addresses.split_off(addresses.partition_point(|it| it.slot < end)));
        addresses
    }

    fn decode_page(&self, page: Page) -> Result<(Vec<Value>, Address)> {
        Ok((self.decode(page.values)?, page.end))
    }

    /// One whose key is lost counts as present in the files, so no fetch would replace it.
    fn decode(&self, payloads: Vec<(Address, Bytes)>) -> Result<Vec<Value>> {
        let value = |(address, payload)| {
            let body = self.format.decode(payload).ok_or_else(|| self.disown(address))?;
            Ok(Value { address, body })
        };
        payloads.into_iter().map(value).collect()
    }

    pub fn report(&self, addresses: impl IntoIterator<Item = Address>) {
        let mut not_found = self.not_found.lock();
        let room = REPORTED_MAX - not_found.len();
        not_found.extend(addresses.into_iter().take(room));
    }

    /// The files hold another log's value, so starting over must not keep it.
    pub fn disown(&self, address: Address) -> Error {
        let lowered =
            self.set_mark(Mark { end: self.mark().end.min(address.slot), is_complete: false });
        lowered.err().unwrap_or_else(|| Error::damaged(format!("value {address} is another log's")))
    }

    fn set_mark(&self, new: Mark) -> Result<()> {
        let mut mark = self.mark.lock();
        if *mark != Some(new) {
            if mark.is_none_or(|old| self.disk.rename(&old.name(), &new.name()).is_err()) {
                self.disk.open_to_write(&new.name())?;
            }
            self.disk.sync_names()?;
            *mark = Some(new);
        }
        Ok(())
    }
}

/// Whether a file of this name stays when the store starts over.
pub(crate) fn is_own(name: &str) -> bool {
    let is_cold = cold::is_stub(name) || FolderId::of_binding(name).is_some();
    values::is_value_file(name) || is_cold || Mark::parse(name).is_some()
}

/// `references` are ascending.
fn is_among(value: &Value, references: &[ValueRef]) -> bool {
    let position = references.binary_search_by_key(&value.address, |it| it.address);
    position.is_ok_and(|at| Some(references[at].key.fingerprint()) == value.body.fingerprint())
}
