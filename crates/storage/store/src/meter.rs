//! A [`Meter`] counts all the work of one request, and ends the request once that is too much.
//!
//! Work is counted in bytes that are looked at. Each step is worth about as many as take as long,
//! and visiting one short key, [`KEY_WORK`], takes a third of a microsecond.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use bytes::Bytes;

use crate::merge::{Change, KeyRange, Layer};
use crate::{Derived, Error, Payload, Result, Row, Scan, View, Wanted};

pub const KEY_WORK: u64 = 1024;
/// For each row that a layer yields, even if it is deleted or a newer layer hides it.
const PASS_WORK: u64 = KEY_WORK / 2;
/// For each row that a scan returns. With the above and 128 bytes of key and head, it is one key.
const RETURN_WORK: u64 = KEY_WORK * 3 / 8;
pub(crate) const LOOKUP_WORK: u64 = 4 * KEY_WORK;
/// Starting a scan searches every layer.
const SEEK_WORK: u64 = 32 * KEY_WORK;

pub struct Meter {
    spent: Cell<u64>,
    /// What `spent` may reach, and the error beyond that.
    limit: Cell<u64>,
    excess: Error,
    /// How much more may be [excused](Self::excuse).
    excusable: Cell<u64>,
    progress: Option<Progress>,
    reported: Cell<u64>,
    /// Some while the request is [gathering](Self::gathering): what each of its reads has lacked.
    lacks: RefCell<Option<Vec<Wanted>>>,
}

/// Lets another thread see that some work is getting on, and call it off.
#[derive(Clone)]
pub struct Progress(Arc<Signals>);

struct Signals {
    step_work: u64,
    steps: AtomicU64,
    is_cancelled: AtomicBool,
}

/// A view whose reads are all charged to a meter.
pub struct Metered<'a, V> {
    pub view: &'a V,
    pub meter: &'a Meter,
}

impl Meter {
    /// Work beyond that of visiting so many keys, or after `progress` is cancelled, fails with
    /// [`Error::TooMuchWork`].
    pub fn new(keys: usize, progress: Option<Progress>) -> Self {
        let (limit, (spent, excusable, reported, lacks)) =
            (work_of(keys).into(), Default::default());
        Self { spent, limit, excess: Error::TooMuchWork, excusable, progress, reported, lacks }
    }

    pub fn charge(&self, work: u64) -> Result<()> {
        self.spent.update(|spent| spent.saturating_add(work));
        if let Some(Progress(signals)) = &self.progress
            && self.spent() - self.reported.get() >= signals.step_work
        {
            if signals.is_cancelled.load(Relaxed) {
                return Err(Error::TooMuchWork);
            }
            self.reported.set(self.spent());
            signals.steps.fetch_add(1, Relaxed);
        }
        if self.spent() > self.limit.get() { Err(self.excess.clone()) } else { Ok(()) }
    }

    /// Takes `work` off what counts against the limit, as far as the request is allowed that.
    pub fn excuse(&self, work: u64) {
        let work = work.min(self.excusable.get());
        self.excusable.update(|left| left - work);
        self.limit.update(|limit| limit.saturating_add(work));
    }

    /// Allows the work of visiting so many more keys, however much has been spent.
    pub fn extend(&self, keys: usize) {
        self.limit.update(|limit| limit.max(self.spent().saturating_add(work_of(keys))));
    }

    pub fn spent(&self) -> u64 {
        self.spent.get()
    }

    /// Lets `request` go on past missing values, so that they are all fetched at once. Those read as
    /// zeros, and its result is then replaced by [`Error::Missing`]. It must have no other effect.
    pub fn gathering<T, E: From<Error>>(
        &self,
        request: impl FnOnce() -> Result<T, E>,
    ) -> Result<T, E> {
        self.begin_gathering();
        let result = request();
        self.end_gathering()?;
        result
    }

    pub(crate) fn begin_gathering(&self) {
        assert!(self.lacks.replace(Some(Vec::new())).is_none(), "it is gathering already");
    }

    pub(crate) fn end_gathering(&self) -> Result<()> {
        let mut lacks = self.lacks.take().into_iter().flatten();
        let Some(mut all) = lacks.next() else { return Ok(()) };
        lacks.for_each(|more| all.add(more));
        Err(Error::Missing(all))
    }

    /// What stands in for the bodies of `rows` after `error`, if anything may.
    pub(crate) fn stand_ins(&self, rows: &[Row], error: Error) -> Result<Vec<Bytes>> {
        match (error, &mut *self.lacks.borrow_mut()) {
            (Error::Missing(wanted), Some(lacks)) => lacks.push(wanted),
            (error, _) => return Err(error),
        }
        let zeros = Bytes::from(vec![0; rows.iter().map(Row::body_len).max().unwrap_or(0)]);
        Ok(rows.iter().map(|row| zeros.slice(..row.body_len())).collect())
    }

    /// From now on, work beyond that of visiting so many keys fails with `excess`.
    pub(crate) fn allow(&mut self, keys: usize, excusable_keys: usize, excess: Error) {
        self.limit.set(self.spent().saturating_add(work_of(keys)));
        self.excusable.set(work_of(excusable_keys));
        self.excess = excess;
    }

    pub(crate) fn charge_lookup(&self, key: &[u8], row: Option<Row>) -> Result<Option<Row>> {
        self.charge(LOOKUP_WORK + bytes_of(key, &row)).map(|()| row)
    }

    pub(crate) fn charge_bodies(&self, rows: &[Row]) -> Result<()> {
        self.charge(rows.iter().map(|row| row.body_len() as u64).sum())
    }

    /// `layers` have just been searched for `range`.
    pub(crate) fn charge_layers<'a>(
        &'a self,
        (from, to): KeyRange,
        layers: Vec<Layer<'a>>,
    ) -> Vec<Layer<'a>> {
        match self.charge(SEEK_WORK + (from.len() + to.map_or(0, <[u8]>::len)) as u64) {
            Ok(()) => layers.into_iter().map(|layer| self.charge_layer(layer)).collect(),
            Err(error) => vec![Box::new(std::iter::once(Err(error)))],
        }
    }

    pub(crate) fn charge_layer<'a>(&'a self, layer: Layer<'a>) -> Layer<'a> {
        Box::new(layer.map(|change| change.and_then(|it| self.charge(pass_work(&it)).map(|()| it))))
    }

    pub(crate) fn charge_returned<'a>(&'a self, rows: Scan<'a>) -> Scan<'a> {
        Box::new(rows.map(|row| row.and_then(|it| self.charge(RETURN_WORK).map(|()| it))))
    }
}

impl Progress {
    /// A step is the work of visiting so many keys.
    pub fn in_steps_of(keys: usize) -> Self {
        let (steps, is_cancelled) = Default::default();
        Self(Arc::new(Signals { step_work: work_of(keys), steps, is_cancelled }))
    }

    pub fn steps(&self) -> u64 {
        self.0.steps.load(Relaxed)
    }

    /// For work that has no [`Meter`].
    pub(crate) fn step(&self) {
        self.0.steps.fetch_add(1, Relaxed);
    }

    /// The work ends within a step.
    pub fn cancel(&self) {
        self.0.is_cancelled.store(true, Relaxed);
    }

    pub(crate) fn is_cancelled(&self) -> bool {
        self.0.is_cancelled.load(Relaxed)
    }
}

impl PartialEq for Progress {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl<V: View> View for Metered<'_, V> {
    fn get(&self, key: &[u8]) -> Result<Option<Row>> {
        self.meter.charge_lookup(key, self.view.get(key)?)
    }

    fn scan(&self, from: &[u8], to: Option<&[u8]>) -> Scan<'_> {
        self.meter.charge_returned(self.view.scan_metered(from, to, self.meter))
    }

    /// The inner meter sees what the caller cannot.
    fn scan_metered<'a>(&'a self, from: &[u8], to: Option<&[u8]>, inner: &'a Meter) -> Scan<'a> {
        self.meter.charge_returned(self.view.scan_metered(from, to, inner))
    }

    fn bodies(&self, rows: &[Row]) -> Result<Vec<Bytes>> {
        self.meter.charge_bodies(rows)?;
        self.view.bodies(rows).or_else(|error| self.meter.stand_ins(rows, error))
    }

    fn visit_payloads(&self, rows: &[Row], visit: crate::Visit) -> Result<()> {
        self.meter.charge_bodies(rows)?;
        self.view.visit_payloads(rows, visit).or_else(|error| {
            self.meter.stand_ins(rows, error)?.into_iter().map(Payload::Plain).try_for_each(visit)
        })
    }

    fn derived(&self) -> Option<&dyn Derived> {
        self.view.derived()
    }

    fn charge(&self, work: u64) -> Result<()> {
        self.meter.charge(work).and_then(|()| self.view.charge(work))
    }
}

pub(crate) fn work_of(keys: usize) -> u64 {
    (keys as u64).saturating_mul(KEY_WORK)
}

pub(crate) fn pass_work((key, row): &Change) -> u64 {
    PASS_WORK + bytes_of(key, row)
}

fn bytes_of(key: &[u8], row: &Option<Row>) -> u64 {
    (key.len() + row.as_ref().map_or(0, |row| row.head().len())) as u64
}
