//! [`Contents`] is what a folder holds, once its ledger and its log are made to agree.

use std::sync::Arc;

use paxos::acceptor::Seat;
use paxos::{Ledger, Slot, Tag};
use segments::{Disk, Reader};

use crate::entry::Entry;
use crate::ledger_file::Copies;
use crate::{Error, Result, Shelf};

pub struct Contents {
    pub seat: Seat,
    pub ledger: Ledger,
    /// The ledger's dealings below this slot are known to be committed.
    pub committed: Slot,
    /// Reads the shares.
    pub shelf: Shelf,
}

impl Contents {
    /// Reads a folder as its acceptor would on starting, and changes nothing.
    pub fn read(disk: Arc<dyn Disk>) -> Result<Self> {
        let (seat, ledger) = Copies::read(&*disk)?.newest().cloned().ok_or(Error::NoLedger)?;
        Self::reconcile(seat, ledger, Reader::open(disk)?)
    }

    /// The ledger is written before the first share of each run and not after, so a crash can
    /// leave it ahead of the log, and it is usually far behind.
    pub(crate) fn reconcile(seat: Seat, mut ledger: Ledger, log: Reader) -> Result<Self> {
        let last = last_entry(&log, ledger.chain().start())?.filter(|it| seat.owns(&it.share));

        // Up to its own end, the ledger vouches even for shares that no longer read back.
        let vouched_end = ledger.chain().end().min(Slot(log.span().end));
        let vouched = vouched_end.0.checked_sub(1).map(Slot).and_then(|slot| {
            Some(Tag { slot, dealing: ledger.chain().dealing(slot)?, ..Tag::default() })
        });
        let beyond = last.as_ref().map(|it| it.share.tag).filter(|tag| tag.slot >= vouched_end);
        ledger.fit_to_log(beyond.or(vouched).as_ref());

        let chain = ledger.chain();
        let last = last.filter(|it| chain.dealing(it.share.tag.slot) == Some(it.share.tag.dealing));
        let committed = last.map_or(chain.start(), |entry| entry.committed);
        let committed = committed.clamp(chain.start(), chain.end());
        Ok(Self { seat, committed, shelf: Shelf::new(seat, chain.clone(), log), ledger })
    }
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
