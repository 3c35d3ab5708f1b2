//! An [`Inflow`] holds the shares that one acceptor has sent back to a recovering leader, within a
//! bound on memory that no answer can get around.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use super::Timing;
use crate::messages::Fetched;
use crate::{PageSize, Share, Slot};

/// Fetching pauses once this much of what the acceptor sent is waiting to be rebuilt.
const BYTES_MAX: usize = 16 << 20;
/// What a share takes besides its body: its tag, both as it came and decoded.
const SHARE_BYTES: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Inflow {
    /// Ascending by slot.
    shares: VecDeque<Share>,
    /// The last slot kept from each reply, and the whole reply's size. Its shares are slices of
    /// one buffer, so any one of them keeps all of it in memory.
    replies: VecDeque<(Slot, usize)>,
    bytes: usize,
    /// The acceptor has sent all it can of the slots below this.
    end: Slot,
    /// The first slot of the fetch that is under way, and when it was asked for.
    asked: Option<(Slot, Duration)>,
    pub page: PageSize,
}

impl Inflow {
    pub fn share(&self, slot: Slot) -> Option<&Share> {
        let index = self.shares.binary_search_by_key(&slot, |share| share.tag.slot).ok()?;
        self.shares.get(index)
    }

    /// Whether the acceptor has sent its share of `slot`, or passed over it.
    pub fn has_answered_for(&self, slot: Slot) -> bool {
        slot < self.end
    }

    pub fn asked_at(&self) -> Option<Duration> {
        self.asked.map(|(_, at)| at)
    }

    /// Lets go of the shares before `wanted`, and returns the slots to ask for now, if any.
    pub fn next_fetch(&mut self, wanted: Range<Slot>, now: Duration) -> Option<Range<Slot>> {
        while self.shares.pop_front_if(|share| share.tag.slot < wanted.start).is_some() {}
        while let Some((_, bytes)) = self.replies.pop_front_if(|(last, _)| *last < wanted.start) {
            self.bytes -= bytes;
        }
        let slots = wanted.start.max(self.end)..wanted.end;
        (self.asked.is_none() && self.bytes < BYTES_MAX && !slots.is_empty()).then(|| {
            self.asked = Some((slots.start, now));
            slots
        })
    }

    /// Sizes the next page by how long this one took, if it is the one that was asked for.
    pub fn time(&mut self, fetched: &Fetched, timing: Timing, now: Duration) {
        if let Some((_, at)) = self.asked.filter(|(first, _)| *first == fetched.slots.start) {
            let bytes = fetched.shares.iter().map(|share| SHARE_BYTES + share.weight()).sum();
            self.page.observe(bytes, now - at, timing);
        }
    }

    /// Keeps the shares that were asked for and are `expected`.
    pub fn receive(&mut self, fetched: Fetched, expected: impl Fn(&Share) -> bool) {
        let Fetched { slots, shares } = fetched;
        if self.asked.take_if(|(first, _)| *first == slots.start).is_none() {
            return;
        }
        let bytes = shares.iter().map(|share| share.weight() + SHARE_BYTES).sum();
        let (mut next, mut last) = (slots.start, None);
        for share in shares {
            if (next..slots.end).contains(&share.tag.slot) && expected(&share) {
                (next, last) = (share.tag.slot + 1, Some(share.tag.slot));
                self.shares.push_back(share);
            }
        }
        if let Some(last) = last {
            self.replies.push_back((last, bytes));
            self.bytes += bytes;
        }
        // An answer that covers nothing would otherwise be asked for again without end.
        self.end = slots.end.max(slots.start + 1);
    }

    #[cfg(feature = "model")]
    pub fn essence(&self) -> impl std::hash::Hash {
        let Self { shares, end, asked, replies: _, bytes: _, page: _ } = self;
        (shares.iter().map(|it| (it.tag, &it.body)).collect::<Vec<_>>(), end, asked)
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::{AcceptorId, Tag};

    /// How many fetches go out while nothing is rebuilt, if each is answered with these bodies.
    fn fetches_until_full(bodies: &[Bytes], expected: impl Fn(&Share) -> bool) -> usize {
        let (mut inflow, mut fetches) = (Inflow::default(), 0);
        while let Some(asked) = inflow.next_fetch(Slot(0)..Slot::LIMIT, Duration::ZERO) {
            let shares = bodies.iter().zip(asked.start.0..).map(|(body, slot)| {
                let tag = Tag { slot: Slot(slot), ..Tag::default() };
                Share { body: body.clone(), ..Share::new(tag, AcceptorId(1), Bytes::new()) }
            });
            let slots = asked.start..asked.start + bodies.len() as u64;
            inflow.receive(Fetched { slots, shares: shares.collect() }, &expected);
            fetches += 1;
            assert!(fetches < 1000, "fetching never pauses");
        }
        fetches
    }

    #[test]
    fn empty_shares_count() {
        assert_eq!(fetches_until_full(&vec![Bytes::new(); 4096], |_| true), 16);
    }

    #[test]
    fn a_share_counts_for_the_whole_reply_that_it_keeps_alive() {
        let bodies = [Bytes::new(), vec![0; 4 << 20].into()];
        assert_eq!(fetches_until_full(&bodies, |share| share.body.is_empty()), 4);
    }
}
