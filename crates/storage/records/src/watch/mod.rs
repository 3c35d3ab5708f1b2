//! What changed in a range of keys since some revision, as etcd's watch events.
//!
//! Every change is a version, and versions lie in the order they were written, so writes do
//! nothing more for the sake of watchers. One that keeps up is served from [`Recent`], which is
//! filled from the log's end. One that is further behind is served from the store's [`History`].
//! Both hold changes in [`Run`]s, which all watches share.

mod encoded;
mod erased;
mod history;
mod recent;
mod run;

use std::borrow::Borrow;

use bytes::Bytes;
use etcd_proto::event::EventType;
use etcd_proto::watch_create_request::FilterType;
use etcd_proto::{Event, KeyValue, WatchCreateRequest, WatchResponse};
use paxos::Slot;
use prost::Message;
use store::{Error, Meter, Metered, Payload, View};

use crate::clock::Clock;
use crate::response::{self, EVENTS, header, key_value};
use crate::rows::{Counters, Facts, Latest, Record, Stamp, Version};
use crate::{Budget, Failure, check_range, deletion};
pub use encoded::EncodedPage;
use erased::Erased;
pub use erased::{MISSED_ERASURE, erased_up_to};
pub use history::History;
pub use recent::Recent;
pub use run::Run;

/// A full page ends with the first revision that takes it past either of these.
pub const PAGE_BYTES: usize = 1 << 20;
const PAGE_CHANGES: usize = 4096;
/// In a range of no more keys, asking each when it next changed beats passing over all changes.
const FEW_KEYS: usize = 256;
/// Unless it takes as much work as visiting this many, because of long histories or deleted rows.
const ASKING_KEYS_MAX: usize = 64 << 10;

/// A put or a delete of one key.
#[derive(Clone)]
pub struct Change {
    pub key: Bytes,
    stamp: Stamp,
    /// `None` for a delete.
    facts: Option<Facts>,
    previous: Option<Stamp>,
    date_seconds: u64,
    /// `None` if it is still to be read. It is opened only for a watch that it concerns.
    value: Option<Payload>,
}

impl Change {
    fn new(stamp: Stamp, version: Version, value: Option<Payload>) -> Self {
        Self {
            previous: version.earlier.newest(),
            date_seconds: version.written_at_seconds,
            key: version.key,
            stamp,
            facts: version.facts,
            value,
        }
    }

    /// Whether `watch` is yet to be told of it.
    pub fn concerns(&self, watch: &WatchCreateRequest) -> bool {
        is_in_range(&self.key, watch)
            && self.stamp.revision >= watch.start_revision
            && !watch.filters.contains(&self.hidden_by().into())
    }

    fn hidden_by(&self) -> FilterType {
        if self.facts.is_some() { FilterType::Noput } else { FilterType::Nodelete }
    }

    /// Its memory in a [`Run`], without its value.
    fn weight(&self) -> usize {
        size_of::<Self>() + size_of::<u32>() + self.key.len()
    }

    fn event(&self, view: &impl View, with_previous: bool) -> Result<Event, Error> {
        let Self { key, stamp, .. } = self;
        let (kind, kv) = match self.facts.map(|facts| Record { stamp: *stamp, facts }) {
            Some(record) => {
                let value =
                    self.value.as_ref().map_or_else(|| record.value(view), Payload::open)?;
                (EventType::Put, key_value(key.clone(), &record, value))
            }
            None => (
                EventType::Delete,
                KeyValue { key: key.clone(), mod_revision: stamp.revision, ..Default::default() },
            ),
        };
        let mut prev_kv = None;
        let creates = kv.create_revision == stamp.revision;
        let mut previous = self.previous.filter(|_| with_previous && !creates);
        // A transaction may put a key and then delete it. Both replace what was there before it.
        while let Some(twin) = previous.filter(|previous| previous.revision == stamp.revision) {
            previous = Version::links(view, twin)?.newest();
        }
        if let Some(previous) = previous
            && let Some(record) = Record::load(view, previous)?
        {
            prev_kv = Some(key_value(key.clone(), &record, record.value(view)?));
        }
        Ok(Event { r#type: kind.into(), kv: Some(kv), prev_kv })
    }
}

/// What the watches of one store share, for a page from one view of it.
#[derive(Clone, Copy)]
pub struct Shared<'a> {
    /// From [`Recent::since`]. The view must be no older.
    pub recent: Option<&'a Recent>,
    /// Without it, a page that needs the history fails with [`Error::WouldBlock`].
    pub history: Option<&'a History>,
    /// The first slot that the view does not show.
    pub applied: Slot,
}

fn is_in_range(key: &[u8], watch: &WatchCreateRequest) -> bool {
    match &watch.range_end[..] {
        [] => key == watch.key,
        [0] => key >= &watch.key[..],
        end => key >= &watch.key[..] && key < end,
    }
}

/// The revision after which [`Recent`] can follow the log from `view` on.
pub fn revision(view: &impl View) -> Result<i64, Failure> {
    Ok(Counters::for_client(view)?.revision)
}

fn is_backup(watch: &WatchCreateRequest) -> bool {
    watch.last_revision > 0
}

fn last_revision(watch: &WatchCreateRequest) -> i64 {
    if watch.last_revision > 0 { watch.last_revision } else { i64::MAX }
}

fn check_branches(view: &impl View, watch: &WatchCreateRequest) -> Result<(), Failure> {
    if watch.names_shard { Ok(()) } else { check_range(view, &watch.key, &watch.range_end) }
}

/// The revision of `view` in a header, or a cancellation if `watch` starts before its history.
pub fn begin(view: &impl View, watch: &WatchCreateRequest) -> Result<WatchResponse, Failure> {
    check_branches(view, watch)?;
    let counters = Counters::for_client(view)?;
    let first = if watch.start_revision == 0 { 0 } else { first_revision(view, &counters, watch)? };
    Ok(if watch.start_revision < first {
        compacted(&counters, first)
    } else {
        WatchResponse { header: header(counters.revision), ..Default::default() }
    })
}

/// The first events from the watch's start revision on, as an encoded [`WatchResponse`] for
/// [`EncodedPage::split`]. They are all there are up to the revision in the header. If some are no
/// longer known, the page is a cancellation instead. If it has a `compact_revision` without being
/// one, an erasure lies ahead, and the watch must ask for every page up to its cancellation there.
///
/// The page ends at the latest with the first revision that takes it past `page_bytes`.
pub fn page(
    view: &impl View,
    shared: Shared,
    watch: &WatchCreateRequest,
    page_bytes: usize,
    mut budget: Budget,
) -> Result<Bytes, Failure> {
    let mut encoded = Vec::new();
    let rest = visit_page(view, shared, watch, page_bytes, &mut |event| {
        budget.respond(response::field_bytes(event.encoded_len()))?;
        response::append(&mut encoded, EVENTS, &event);
        Ok(())
    })?;
    rest.encode_raw(&mut encoded);
    // Its room is judged by its length.
    encoded.shrink_to_fit();
    Ok(encoded.into())
}

/// Returns the page without its events.
fn visit_page(
    view: &impl View,
    Shared { recent, history, applied }: Shared,
    watch: &WatchCreateRequest,
    page_bytes: usize,
    visit: &mut dyn FnMut(Event) -> Result<(), Failure>,
) -> Result<WatchResponse, Failure> {
    check_branches(view, watch)?;
    let counters = Counters::for_client(view)?;
    if watch.start_revision > last_revision(watch) {
        let header = header(last_revision(watch));
        return Ok(WatchResponse { header, canceled: true, ..Default::default() });
    }
    let erased = Erased::of(view, watch)?;
    if erased.barrier(watch) == Some(watch.start_revision) {
        let cancel_reason = MISSED_ERASURE.to_owned();
        return Ok(WatchResponse {
            cancel_reason,
            ..compacted(&counters, watch.start_revision + 1)
        });
    }
    let ranges = match is_backup(watch) {
        true => deletion::whole_ranges(view, &counters, watch.start_revision)?,
        false => Some(Vec::new()),
    };
    let Some(mut ranges) = ranges.map(|it| it.into_iter().peekable()) else {
        return Ok(compacted(&counters, counters.compacted));
    };
    let visit = &mut |event: Event| {
        let (revision, date) =
            event.kv.as_ref().map_or((0, 0), |it| (it.mod_revision, it.written_before));
        while let Some(mut range) = ranges.next_if(|it| it.mod_revision <= revision) {
            // Without a date, it would count from the change before it, however long ago that was.
            range.written_before = if date > 0 { date } else { next_date(view, revision)? };
            if is_in_range(&range.key, watch) {
                visit(Event { r#type: EventType::Delete.into(), kv: Some(range), prev_kv: None })?;
            }
        }
        visit(event)
    };
    let page = Page { view, watch, erased, compacted: counters.compacted, page_bytes, visit };
    if let Some(recent) = recent.filter(|_| !page.erased.concerns(watch)) {
        return page.fill(recent.changes(watch).map(Ok), recent.revision());
    }
    let history = history.ok_or(Error::WouldBlock)?;
    let first = first_revision(view, &counters, watch)?;
    if watch.start_revision < first {
        return Ok(compacted(&counters, first));
    }
    let meter = &Meter::new(ASKING_KEYS_MAX, None);
    let revision = match first_concern(&Metered { view, meter }, watch) {
        Err(Error::TooMuchWork) => watch.start_revision,
        first => first?.unwrap_or(counters.revision + 1),
    };
    let history = history::Reader { history, view, applied, revision: counters.revision };
    let (mut changes, last) = history.changes(watch, revision)?;
    let first = page.read_ahead(&mut changes)?;
    page.fill(first.into_iter().map(Ok).chain(changes), last)
}

/// The second before which the first change from `revision` on was written. A stand-in has none itself.
fn next_date(view: &impl View, revision: i64) -> Result<u64, Error> {
    let next = Version::scan(view, Stamp { revision, change: 0 }).next().transpose()?;
    let reading_at = Clock::readings(view)?;
    Ok(next.map_or(0, |(.., version)| reading_at(version.written_at_seconds) + 1))
}

/// As [`PAGE_BYTES`] counts it.
fn event_bytes(event: &Event) -> usize {
    size_of::<Event>() + event.encoded_len()
}

struct Page<'a, V> {
    view: &'a V,
    watch: &'a WatchCreateRequest,
    erased: Erased,
    compacted: i64,
    page_bytes: usize,
    visit: &'a mut dyn FnMut(Event) -> Result<(), Failure>,
}

impl<V: View> Page<'_, V> {
    /// Takes about a page of `changes`, and reads their values side by side, and not one by one.
    fn read_ahead(
        &self,
        changes: impl Iterator<Item = Result<Change, Error>>,
    ) -> Result<Vec<Change>, Error> {
        let (mut taken, mut places, mut records) = (Vec::new(), Vec::new(), Vec::new());
        let (mut changes, mut bytes) = (changes.take(PAGE_CHANGES), 0);
        while bytes < self.page_bytes
            && let Some(change) = changes.next().transpose()?
        {
            let record = change.facts.map(|facts| Record { stamp: change.stamp, facts });
            bytes += change.key.len();
            if let Some(record) = record.filter(|_| !self.erased.covers(&change)) {
                let values = 1 + usize::from(self.watch.prev_kv);
                bytes += size_of::<Event>() + values * record.facts.value_bytes as usize;
                places.push(taken.len());
                records.push(record);
            }
            taken.push(change);
        }
        let mut places = places.into_iter();
        Record::visit_values(self.view, &records, &mut |value| {
            taken[places.next().expect("one value for each record")].value = Some(value);
            Ok(())
        })?;
        Ok(taken)
    }

    /// `changes` are all that concern the watch, up to revision `last`.
    fn fill(
        self,
        changes: impl Iterator<Item = Result<impl Borrow<Change>, Error>>,
        mut last: i64,
    ) -> Result<WatchResponse, Failure> {
        let mut bytes = 0;
        let barrier = self.erased.barrier(self.watch);
        let end = barrier.map_or(last_revision(self.watch), |it| it - 1);
        let mut next = self.watch.start_revision;
        let reading_at = self.watch.names_shard.then(|| Clock::readings(self.view)).transpose()?;
        for (passed, change) in changes.enumerate() {
            let change = change?;
            let change = change.borrow();
            let revision = change.stamp.revision;
            if revision > end {
                break;
            }
            if revision >= next && (bytes >= self.page_bytes || passed >= PAGE_CHANGES) {
                last = revision - 1;
                break;
            }
            if self.erased.covers(change) {
                continue;
            }
            self.erased.stand_ins(self.watch, next..revision).try_for_each(&mut *self.visit)?;
            next = revision + 1;
            // As in etcd, the previous value is left out once its revision is compacted.
            let mut event =
                change.event(self.view, self.watch.prev_kv && revision > self.compacted)?;
            if let Some((kv, reading_at)) = event.kv.as_mut().zip(reading_at.as_ref()) {
                kv.written_before = reading_at(change.date_seconds) + 1;
            }
            bytes += event_bytes(&event);
            (self.visit)(event)?;
        }
        let last = last.min(end);
        self.erased.stand_ins(self.watch, next..last + 1).try_for_each(self.visit)?;
        let compact_revision = barrier.unwrap_or(0);
        Ok(WatchResponse { header: header(last), compact_revision, ..Default::default() })
    }
}

/// The first revision from which `watch` may start. That is the compacted one, unless the sweep
/// has taken a delete from it: etcd 3.4 would then leave a gap.
fn first_revision(
    view: &impl View,
    counters: &Counters,
    watch: &WatchCreateRequest,
) -> Result<i64, Error> {
    let Counters { compacted, swept, .. } = *counters;
    if let Some(leap) =
        crate::salvage::leaps(view, counters)?.pop().filter(|it| it.end >= compacted)
    {
        // That revision has no change, and a backup must be shown each one that it asks for.
        return Ok(leap.end + i64::from(is_backup(watch)));
    }
    if watch.start_revision > compacted || swept.revision < compacted {
        return Ok(compacted);
    }
    let mut kept = 0;
    for found in Version::scan(view, Stamp { change: 0, ..swept }).take(swept.change as usize) {
        kept += u32::from(found?.0 < swept);
    }
    Ok(compacted + i64::from(kept < swept.change))
}

/// A revision before which nothing concerns `watch`, or `None` if nothing does at all.
fn first_concern(view: &impl View, watch: &WatchCreateRequest) -> Result<Option<i64>, Error> {
    let keys = Latest::scan(view, &watch.key, &watch.range_end).take(FEW_KEYS + 1);
    let keys: Vec<_> = keys.collect::<Result<_, _>>()?;
    if keys.len() > FEW_KEYS {
        return Ok(Some(watch.start_revision));
    }
    let firsts = keys
        .into_iter()
        .map(|(_, latest)| latest.first_change_after(view, watch.start_revision - 1));
    itertools::process_results(firsts, |firsts| firsts.flatten().min())
}

fn compacted(counters: &Counters, first: i64) -> WatchResponse {
    WatchResponse {
        header: header(counters.revision),
        canceled: true,
        compact_revision: first,
        ..Default::default()
    }
}
