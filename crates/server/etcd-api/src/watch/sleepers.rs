//! [`Sleepers`] are the watches that have seen everything, filed so that a change costs a few
//! lookups however many there are.
//!
//! Each is filed under its *stem*, the prefix that all keys of its range share. A changed key is
//! looked up once for each length that some stem has, and those are few: watches are mostly on
//! keys of the same shape.
//!
//! That is slow if the changes far outnumber the sleepers, and a client can make it slow, with many
//! lengths or with many ranges of one stem. Then each sleeper is looked up among the changed keys instead.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use etcd_proto::WatchCreateRequest;
use records::watch::{Change, Run};
use tokio::sync::oneshot;

/// Going by stems may take this many steps for each sleeper, as looking it up would.
const STEPS_EACH: usize = 16;
/// Hashing or comparing so many bytes of a key is one more step.
const STEP_BYTES: usize = 64;

#[derive(Default)]
pub struct Sleepers {
    by_stem_length: BTreeMap<usize, HashMap<Bytes, HashMap<u64, Sleeper>>>,
    last_number: u64,
    count: usize,
}

struct Sleeper {
    watch: WatchCreateRequest,
    /// Is sent a revision up to which nothing concerned the watch.
    alarm: oneshot::Sender<i64>,
}

/// Where a sleeper is filed.
pub struct Bed {
    stem: Bytes,
    number: u64,
}

impl Sleepers {
    pub fn is_empty(&self) -> bool {
        self.by_stem_length.is_empty()
    }

    pub fn add(&mut self, watch: WatchCreateRequest) -> (Bed, oneshot::Receiver<i64>) {
        self.last_number += 1;
        self.count += 1;
        let bed = Bed { stem: stem(&watch), number: self.last_number };
        let (alarm, woken) = oneshot::channel();
        let stems = self.by_stem_length.entry(bed.stem.len()).or_default();
        stems.entry(bed.stem.clone()).or_default().insert(bed.number, Sleeper { watch, alarm });
        (bed, woken)
    }

    /// Wakes one, unless that has been done already.
    pub fn wake(&mut self, bed: &Bed, quiet_until: i64) {
        let Some(stems) = self.by_stem_length.get_mut(&bed.stem.len()) else { return };
        let Some(sleepers) = stems.get_mut(&bed.stem) else { return };
        if let Some(sleeper) = sleepers.remove(&bed.number) {
            self.count -= 1;
            _ = sleeper.alarm.send(quiet_until);
        }
        if sleepers.is_empty() {
            stems.remove(&bed.stem);
        }
        if stems.is_empty() {
            self.by_stem_length.remove(&bed.stem.len());
        }
    }

    pub fn wake_concerned(&mut self, run: &Run, quiet_until: i64) {
        let mut steps_left = STEPS_EACH * self.count;
        for change in run.changes() {
            let Some(beds) = self.concerned_by(change, &mut steps_left) else {
                return self.wake_concerned_by_any(run, quiet_until);
            };
            beds.iter().for_each(|bed| self.wake(bed, quiet_until));
        }
    }

    fn wake_concerned_by_any(&mut self, run: &Run, quiet_until: i64) {
        let mut beds = Vec::new();
        for (stem, sleepers) in self.by_stem_length.values().flatten() {
            let concerned = sleepers.iter().filter(|(_, sleeper)| run.may_concern(&sleeper.watch));
            beds.extend(concerned.map(|(&number, _)| Bed { stem: stem.clone(), number }));
        }
        beds.iter().for_each(|bed| self.wake(bed, quiet_until));
    }

    /// `None` if it runs out of steps.
    fn concerned_by(&self, change: &Change, steps_left: &mut usize) -> Option<Vec<Bed>> {
        let mut beds = Vec::new();
        *steps_left = steps_left.checked_sub(1)?;
        for (&length, stems) in self.by_stem_length.range(..=change.key.len()) {
            *steps_left = steps_left.checked_sub(1 + length / STEP_BYTES)?;
            let Some((stem, sleepers)) = stems.get_key_value(&change.key[..length]) else {
                continue;
            };
            *steps_left =
                steps_left.checked_sub(sleepers.len() * (1 + change.key.len() / STEP_BYTES))?;
            let concerned = sleepers.iter().filter(|(_, sleeper)| change.concerns(&sleeper.watch));
            beds.extend(concerned.map(|(&number, _)| Bed { stem: stem.clone(), number }));
        }
        Some(beds)
    }

    pub fn wake_all(self, quiet_until: i64) {
        let stems = self.by_stem_length.into_values();
        for sleeper in stems.flat_map(HashMap::into_values).flat_map(HashMap::into_values) {
            _ = sleeper.alarm.send(quiet_until);
        }
    }
}

fn stem(WatchCreateRequest { key, range_end, .. }: &WatchCreateRequest) -> Bytes {
    match &range_end[..] {
        [] => key.clone(),
        [0] => Bytes::new(),
        end => {
            let shared = key.iter().zip(end).take_while(|(ours, theirs)| ours == theirs).count();
            // The end of a prefix's range is the prefix with its last byte raised by one.
            let is_prefix =
                key.get(shared).is_some_and(|&last| last < u8::MAX && end[shared..] == [last + 1]);
            key.slice(..shared + usize::from(is_prefix))
        }
    }
}
