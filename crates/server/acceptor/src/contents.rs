//! [`Contents`] is what a folder holds, once its hard state and its log are made to agree.

use std::sync::Arc;

use paxos::acceptor::Seat;
use paxos::{HardState, Signed, Slot, Tag, Watermarks};
use segments::{Disk, Reader};
use values::Values;

use crate::entry::Entry;
use crate::hard_state_file::Copies;
use crate::{Error, Result, ShareReader};

pub struct Contents {
    pub seat: Seat,
    pub hard_state: HardState,
    /// The latest in the folder. Their commit point holds for the slots of the hard state.
    pub watermarks: Signed<Watermarks>,
    /// Reads the shares.
    pub share_reader: ShareReader,
}

impl Contents {
    /// Reads a folder as its acceptor would on starting, and changes nothing.
    pub fn read(disk: Arc<dyn Disk>) -> Result<Self> {
        let (seat, hard_state) = read_hard_state(&*disk)?;
        let fragments = read_fragments(disk.clone(), seat)?;
        Self::reconcile(seat, hard_state, Reader::open(disk)?, fragments)
    }

    /// The hard state is written before the first share of each term and not after, so a crash can
    /// leave it ahead of the log, and it is usually far behind.
    pub(crate) fn reconcile(
        seat: Seat,
        mut hard_state: HardState,
        log: Reader,
        fragments: Values,
    ) -> Result<Self> {
        let last = last_entry(&log, hard_state.span().start)?.filter(|it| seat.owns(&it.share));

        // Up to its own end, the hard state vouches even for shares that no longer read back.
        let vouched_end = hard_state.stored_span().end.min(Slot(log.span().end));
        let vouched = vouched_end.0.checked_sub(1).map(Slot).and_then(|slot| {
            Some(Tag { slot, dealing: hard_state.stored_chain().dealing(slot)?, ..Tag::default() })
        });
        let beyond = last.as_ref().map(|it| it.share.tag).filter(|tag| tag.slot >= vouched_end);
        hard_state.fit_to_log(beyond.or(vouched).as_ref());

        let last = last.filter(|it| hard_state.expects(&it.share.tag)).map(|it| it.watermarks);
        let saved = hard_state.watermarks;
        let watermarks =
            last.filter(|it| it.unverified().cover(saved.unverified())).unwrap_or(saved);
        // From now on the hard state vouches for the last share even if that rots, and so for what
        // lay beside it. A later trim point would move its span, which only the acceptor's rules may.
        if watermarks.unverified().trim <= hard_state.span().start {
            hard_state.take(watermarks);
        }
        let share_reader = ShareReader::new(seat, hard_state.stored_chain(), log, fragments);
        Ok(Self { seat, hard_state, watermarks, share_reader })
    }
}

pub(crate) fn fragment_options(seat: Seat, file_bytes: u64) -> values::Options {
    let owner = seat.cluster.0 ^ (u64::from(seat.shard.0) << 8 | u64::from(seat.number.0));
    values::Options { file_bytes, owner }
}

/// As it was last written, and so not yet made to agree with the log.
pub fn read_hard_state(disk: &dyn Disk) -> Result<(Seat, HardState)> {
    Copies::read(disk)?.newest().cloned().ok_or(Error::NoHardState)
}

/// Those that were written for `seat`. Changes nothing.
pub fn read_fragments(disk: Arc<dyn Disk>, seat: Seat) -> Result<Values> {
    Ok(Values::open_read_only(disk, fragment_options(seat, 0))?)
}

/// The last intact entry at or above `start`.
pub(crate) fn last_entry(log: &Reader, start: Slot) -> Result<Option<Entry>> {
    let span = log.span();
    let mut gaps = log.gaps();
    let mut end = span.end;
    while end > span.start.max(start.0) {
        if let Some(gap) = gaps.pop_if(|gap| gap.end >= end) {
            end = gap.start;
            continue;
        }
        end -= 1;
        match log.read(end).map(|payload| Entry::decode(end, payload)) {
            Ok(Some(entry)) => return Ok(Some(entry)),
            Ok(None) | Err(segments::Error::Damaged { .. }) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(None)
}
