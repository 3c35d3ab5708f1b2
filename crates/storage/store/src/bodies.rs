//! [`Bodies`] finds what committed rows hold: in the log's tail, in the cache, on the disk, or among
//! the values that were fetched for requests. Values are sealed in all four, and are opened on the reader's thread.

use std::borrow::Cow;
use std::ops::Range;

use bytes::Bytes;

use crate::cache::BodyCache;
use crate::entries::Entries;
use crate::record::PREFIX_BYTES;
use crate::row::Place;
use crate::{Demand, Error, Result, Visit, Wait};

/// A read of more than this, which no single record is, is a scan. It leaves no trace in the cache.
const CACHED_READ_BYTES_MAX: u64 = 2 << 20;

/// Reading this much more takes about as long as asking a solid-state disk again.
const SKIPPED_BYTES_MAX: usize = 16 << 10;

/// About as many as a solid-state disk serves at once.
const READS_AT_ONCE: usize = 32;

#[derive(Clone, Copy)]
pub(crate) struct Bodies<'a> {
    pub entries: &'a Entries,
    pub cache: &'a BodyCache,
    pub demand: &'a Demand,
}

/// Bodies to fetch from the disk, each with its position in the answer.
type Cold = (Place, usize);

impl Bodies<'_> {
    /// `places` must all be applied.
    pub fn read(self, places: &[Place], wait: Wait) -> Result<Vec<Bytes>> {
        self.open(places, wait, is_worth_caching(places))
    }

    /// See [`View::visit_payloads`](crate::View::visit_payloads).
    pub fn visit(self, places: &[Place], wait: Wait, visit: Visit) -> Result<()> {
        self.visit_each(places, wait, is_worth_caching(places), visit)
    }

    /// For a body that is not likely to be read again.
    pub fn read_once(self, place: Place) -> Result<Bytes> {
        Ok(self.open(&[place], Wait::ForDisk, false)?.remove(0))
    }

    /// The same places, each with its value's key. Only rows of format v8 take any reading.
    pub fn with_keys(
        self,
        places: &[Place],
        wait: Wait,
        should_cache: bool,
    ) -> Result<Cow<'_, [Place]>> {
        let absent = Vec::from_iter(places.iter().filter_map(Place::of_absent_key));
        if absent.is_empty() {
            return Ok(places.into());
        }
        let (keys, mut places) = (self.gather(&absent, wait, should_cache)?, places.to_vec());
        for (place, key) in places.iter_mut().filter(|it| it.of_absent_key().is_some()).zip(keys) {
            place.key = key.first_chunk().copied();
        }
        Ok(places.into())
    }

    fn open(self, places: &[Place], wait: Wait, should_cache: bool) -> Result<Vec<Bytes>> {
        let mut bodies = Vec::with_capacity(places.len());
        self.visit_each(places, wait, should_cache, &mut |it| {
            it.open().map(|body| bodies.push(body))
        })?;
        Ok(bodies)
    }

    fn visit_each(
        self,
        places: &[Place],
        wait: Wait,
        should_cache: bool,
        visit: Visit,
    ) -> Result<()> {
        let places = self.with_keys(places, wait, should_cache)?;
        for (place, stored) in places.iter().zip(self.gather(&places, wait, should_cache)?) {
            if place.payload(stored).is_none_or(|payload| visit(payload).is_err()) {
                return Err(self
                    .entries
                    .values
                    .disown(place.value.expect("only a value is opened")));
            }
        }
        Ok(())
    }

    /// The bodies as they are stored.
    fn gather(self, places: &[Place], wait: Wait, should_cache: bool) -> Result<Vec<Bytes>> {
        let (mut bodies, mut cold, mut recent) = (Vec::with_capacity(places.len()), Vec::new(), 0);
        let look_up = if should_cache { BodyCache::get } else { BodyCache::peek };
        for place in places {
            let body = self.entries.recent_body(place).inspect(|_| recent += 1);
            match body.or_else(|| look_up(self.cache, place)) {
                Some(body) => bodies.push(body),
                None if wait != Wait::ForDisk => return Err(Error::WouldBlock),
                None => {
                    cold.push((*place, bodies.len()));
                    bodies.push(Bytes::new());
                }
            }
        }
        meters::BODY_READS.count(recent, places.len() - recent - cold.len(), cold.len());

        cold.sort_unstable_by_key(|(place, _)| (place.value, place.slot, place.offset));
        let (small, values) = cold.split_at(cold.partition_point(|it| it.0.value.is_none()));
        self.read_small(small, &mut bodies)?;
        self.read_values(values, &mut bodies)?;
        for (place, position) in cold.iter().filter(|_| should_cache) {
            self.cache.insert(place, &bodies[*position]);
        }
        Ok(bodies)
    }

    /// Neighbours in a batch take one read, and the reads go side by side.
    fn read_small(self, cold: &[Cold], bodies: &mut [Bytes]) -> Result<()> {
        let are_close = |(a, _): &Cold, (b, _): &Cold| {
            a.slot == b.slot && b.span().start <= a.span().end + SKIPPED_BYTES_MAX
        };
        let span_of = |run: &[Cold]| -> (u64, Range<usize>) {
            let (first, last) = (run[0].0, run[run.len() - 1].0);
            (first.slot.0, first.span().start..last.span().end)
        };
        let log = &self.entries.log;
        for runs in Vec::from_iter(cold.chunk_by(are_close)).chunks(READS_AT_ONCE) {
            for (slot, span) in runs[1..].iter().map(|run| span_of(run)) {
                log.announce_part(slot, PREFIX_BYTES + span.start, span.len());
            }
            for run in runs {
                let (slot, span) = span_of(run);
                let bytes = log.read_part(slot, PREFIX_BYTES + span.start, span.len())?;
                for (place, position) in *run {
                    let own = place.span();
                    let body = bytes.slice(own.start - span.start..own.end - span.start);
                    if crc32fast::hash(&body) != place.check {
                        let what = format!("a row of slot {slot} fails its checksum");
                        return Err(Error::damaged(what));
                    }
                    bodies[*position] = body;
                }
            }
        }
        Ok(())
    }

    fn read_values(self, cold: &[Cold], bodies: &mut [Bytes]) -> Result<()> {
        if cold.is_empty() {
            return Ok(());
        }
        // Until a slot is synced, the files may hold the values of a dealing that lost.
        let synced = self.entries.synced();
        let addresses = cold.iter().filter_map(|(place, _)| place.value);
        let written = addresses.clone().filter(|address| address.slot < synced);
        let (found, in_bucket) = self.entries.values.get_local(written.collect())?;
        let (mut absent, mut unfetched) = (Vec::new(), Vec::new());
        for ((place, position), address) in cold.iter().zip(addresses) {
            let stored = found.binary_search_by_key(&address, |it| it.address).ok();
            match stored.map(|at| found[at].clone()).or_else(|| self.demand.get(address)) {
                Some(value) => bodies[*position] = value.body.as_bytes().clone(),
                None if in_bucket.binary_search(&address).is_ok() => unfetched.push(place),
                None => absent.push(place),
            }
        }
        if absent.is_empty() && unfetched.is_empty() {
            return Ok(());
        }
        self.entries.values.report(absent.iter().filter_map(|place| place.value));
        let mut wanted = self.demand.want(absent.into_iter().filter_map(Place::value_ref));
        wanted.add(self.demand.want_cold(unfetched.into_iter().filter_map(Place::value_ref)));
        Err(Error::Missing(wanted))
    }
}

fn is_worth_caching(places: &[Place]) -> bool {
    places.iter().map(|place| u64::from(place.len)).sum::<u64>() <= CACHED_READ_BYTES_MAX
}
