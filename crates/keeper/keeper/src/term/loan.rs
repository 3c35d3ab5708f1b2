//! A [`Loan`] lets a leader backfill an acceptor with values that its own disk has no room for.
//!
//! It has them fetched into memory as for a read, a few pages ahead of the backfill. Their keys are
//! in the index, which a search goes through once for a long stretch of the gap.

use std::ops::Range;
use std::time::Duration;

use paxos::{AcceptorId, Address, Ballot, Slot};
use store::{FoundValues, ValueSearch, Wanted};

use super::context::Context;
use crate::job::{Lane, ReplicatorResult, Searched, TermResult};

#[derive(Default)]
pub(super) struct Loan {
    /// Between two of its steps.
    search: Option<ValueSearch>,
    is_searching: bool,
    /// No search begins before then, since a missing value that has died is never found.
    search_at: Duration,
    found: Option<FoundValues>,
    held: Wanted,
    /// The first missing value when `held` was made, and when it is made again in any case.
    held_for: (Address, Duration),
}

impl Loan {
    /// `unsent` is what is left of the gap of the acceptor `to`. About `bytes_max` of it are held.
    pub fn poll(
        &mut self,
        (to, unsent): (AcceptorId, Option<Range<Slot>>),
        bytes_max: usize,
        ballot: Ballot,
        cx: &mut Context,
    ) {
        let reader = cx.log.reader();
        let first = unsent.filter(|_| reader.lacks_room_for_values()).and_then(|slots| {
            let range = Address::all_of(slots);
            reader.missing(range.start, 1).pop().filter(|it| range.contains(it))
        });
        let Some(first) = first else {
            let Self { is_searching, search_at, .. } = *self;
            return *self = Self { is_searching, search_at, ..Self::default() };
        };
        // A search can end in the middle of a slot.
        let known = self.found.as_ref().and_then(|FoundValues { values, end }| {
            let at = values.binary_search_by_key(&first, |it| it.address).ok()?;
            reader.missing(*end, 1).iter().all(|it| it.slot > first.slot).then(|| &values[at..])
        });
        if let Some(values) =
            known.filter(|_| first != self.held_for.0 || cx.now >= self.held_for.1)
        {
            let mut bytes = 0;
            let slots =
                values.chunk_by(|a, b| a.address.slot == b.address.slot).take_while(|own| {
                    let has_room = bytes < bytes_max;
                    bytes += own.iter().map(|it| it.len as usize).sum::<usize>();
                    has_room
                });
            let mut is_missing = reader.missing_filter();
            let missing = slots.flatten().filter(|it| is_missing(it.address));
            self.held = reader.demand().want(missing.cloned());
            self.held_for = (first, cx.now + cx.settings.timing().silence);
        }
        if self.is_searching {
            return;
        }
        let is_due = known.is_none() && cx.now >= self.search_at;
        let next = self.search.take().or_else(|| is_due.then(|| ValueSearch::new(first)));
        let Some(mut search) = next else { return };
        (self.is_searching, self.search_at) = (true, cx.now + cx.settings.timing().stall);
        let reader = reader.clone();
        cx.run(Lane::Any, ballot, move || {
            let searched = search.step(&reader)?.map_or(Searched::Partly(search), Searched::Wholly);
            Ok(TermResult::Replicator(ReplicatorResult::Searched(to, searched)))
        });
    }

    pub fn finish(&mut self, searched: Searched) {
        self.is_searching = false;
        match searched {
            Searched::Partly(search) => self.search = Some(search),
            Searched::Wholly(found) => self.found = Some(found),
        }
    }
}
