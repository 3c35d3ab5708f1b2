//! What a disk must hold of the values, and how much more it may.

use std::sync::Arc;

use acceptor::Contents;
use paxos::{Address, Fragment, Slot};
use segments::Disk;

use super::values::{Life, Values};
use crate::scenario::Scenario;

/// More than a frame's header, its cell and a key.
const FRAME_OVERHEAD_BYTES: usize = 84;

impl Values {
    /// The first fragment that an acceptor with these contents vouches for and cannot produce.
    pub fn lacked_by(&self, contents: &Contents) -> Option<Fragment> {
        let Contents { seat, hard_state, share_reader, .. } = contents;
        let chain = hard_state.stored_chain();
        let mut owed = self.owed_of(Slot(0)..chain.start(), seat.number);
        owed.retain(|fragment| !hard_state.gap.contains(&fragment.address.slot));
        for slot in (chain.start().0..chain.end().0).map(Slot) {
            owed.extend(self.owed(slot, chain.dealing(slot)?, seat.number));
        }
        let addresses = Vec::from_iter(owed.iter().map(|fragment| fragment.address));
        // One fetch covers only a prefix of a long list.
        let (mut rest, mut found) = (&addresses[..], Vec::new());
        while !rest.is_empty() {
            let page = share_reader.fetch_fragments(rest).expect("reads work");
            let covered = rest.partition_point(|&address| address < page.range.end);
            assert!(covered > 0, "P5: a fetch of fragments makes no progress");
            rest = &rest[covered..];
            found.extend(page.fragments);
        }
        let mut found = found.into_iter();
        owed.into_iter().find(|fragment| found.next().as_ref() != Some(fragment))
    }

    /// The first fragment, in a slot that the acceptor vouches for, that is of a dealing which lost.
    pub fn stranger_on(&self, disk: Arc<dyn Disk>, contents: &Contents) -> Option<Fragment> {
        let Contents { seat, hard_state, .. } = contents;
        let (chain, files) =
            (hard_state.stored_chain(), acceptor::read_fragments(disk, *seat).expect("reads work"));
        let is_vouched_for = |address: Address| !hard_state.gap.contains(&address.slot);
        let page = files.read(Address::all_of(Slot(0)..chain.end()), is_vouched_for, usize::MAX);
        let mut found = page
            .expect("reads work")
            .values
            .into_iter()
            .map(|(address, body)| Fragment::new(address, body));
        found.find(|it| !self.is_genuine(it, chain.dealing(it.address.slot), seat.number))
    }

    /// Whether a keeper's disk holds every value of the slots below `end` that outlives those below `as_of`.
    pub fn are_kept_by(
        &self,
        disk: Arc<dyn Disk>,
        end: Slot,
        as_of: Slot,
        scenario: &Scenario,
    ) -> bool {
        let files = values::Values::open_read_only(disk, scenario.store.value_files());
        let files = files.expect("reads work");
        self.of(Slot(0)..end).filter(|(_, life)| life.outlives(as_of)).all(|(address, life)| {
            let stored = files.get(address).expect("reads work").unwrap_or_default();
            is_stored_form(&stored, life.body.as_bytes())
        })
    }

    /// Whether the value files on `disk` have been compacted as far as they should. `live_bytes` is
    /// the leader's count of all records, and `stored` what this node keeps of a value.
    pub fn fit_their_bound(
        &self,
        disk: &dyn Disk,
        live_bytes: u64,
        stored: impl Fn(&Life) -> usize,
        scenario: &Scenario,
    ) -> bool {
        let options = &scenario.store;
        let size = |life: &Life| (stored(life) + FRAME_OVERHEAD_BYTES) as u64;
        let live: u64 = self.live().map(|(_, life)| size(life)).sum();
        // Deaths are released in batches, so the latest may still count.
        let mut dead = Vec::from_iter(self.all().map(|it| it.1).filter(|it| it.died.is_some()));
        dead.sort_by_key(|life| std::cmp::Reverse(life.died));
        let mut batch_bytes = (options.value_file_bytes / 2 + live_bytes / 8) as i64;
        let unreleased = dead.into_iter().take_while(|life| {
            let has_room = batch_bytes > 0;
            batch_bytes -= life.body.len() as i64;
            has_room
        });
        let room = (live_bytes as f64 * (options.log_to_live_ratio - 1.0)) as u64;
        let room = room.max(options.log_bytes_floor) + live / 2 + 3 * options.value_file_bytes;

        let files = disk.list().expect("reads work").into_iter();
        let bytes: u64 = files.filter(|it| values::is_value_file(&it.0)).map(|it| it.1).sum();
        bytes <= live + unreleased.map(size).sum::<u64>() + room
    }
}

/// A key that a sealed value has must lie encrypted after it, and not in its place.
fn is_stored_form(stored: &[u8], sealed: &[u8]) -> bool {
    let key = dealing::Sealed::place_of_key(sealed).unwrap_or_default();
    let blanked = [&sealed[..key.start], &vec![0; key.len()], &sealed[key.end..]].concat();
    let rest = stored.strip_prefix(&blanked[..]);
    rest.is_some_and(|it| {
        it.is_empty() == key.is_empty() && store::Keyring::default().reveal(it) == sealed[key]
    })
}
