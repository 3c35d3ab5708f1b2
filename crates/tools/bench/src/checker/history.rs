//! What one key is known to have held at which revisions. Spans never overlap: a claim that would
//! make two of them do so contradicts an earlier answer.

use smallvec::SmallVec;

use crate::operation::{Revision, Version};
use crate::record::OperationId;

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Contradiction {
    #[error("two answers disagree on what it held at revision {0}")]
    Disagreement(Revision),
    #[error(
        "its value of revision {written_at} was replaced at {replaced_at}, and used after that"
    )]
    Outdated { written_at: Revision, replaced_at: Revision },
    #[error("its value of revision {0} is from a write that was refused, or done at another time")]
    NeverWritten(Revision),
    #[error("at revision {as_of} it held a value from revision {written_at}")]
    FromTheFuture { written_at: Revision, as_of: Revision },
    #[error("its value of revision {written_at} was gone at {gone_at}, and nobody deleted it")]
    Lost { written_at: Revision, gone_at: Revision },
}

#[derive(Default)]
pub struct History {
    spans: SmallVec<[Span; 1]>,
    /// Whether spans before the first were judged and dropped.
    shortened: bool,
    /// Deletes of unknown outcome. Each can explain one disappearance.
    deletes_in_doubt: u32,
}

#[derive(Clone, Copy)]
struct Span {
    first: Revision,
    last: Revision,
    content: Content,
}

#[derive(Clone, Copy, PartialEq)]
enum Content {
    Value(OperationId),
    /// By an acknowledged delete.
    Deleted,
    /// Merely seen to be.
    Absent,
}

impl History {
    pub fn written(&mut self, at: Revision, writer: OperationId) -> Result<(), Contradiction> {
        self.insert(at, Content::Value(writer))
    }

    pub fn deleted(&mut self, at: Revision) -> Result<(), Contradiction> {
        self.insert(at, Content::Deleted)
    }

    pub fn absent(&mut self, at: Revision) -> Result<(), Contradiction> {
        self.insert(at, Content::Absent)
    }

    pub fn allow_a_delete(&mut self) {
        self.deletes_in_doubt += 1;
    }

    /// A value from an earlier run, which can only be where this history starts.
    pub fn inherited(&mut self, version: Version, as_of: Revision) -> Result<(), Contradiction> {
        if self.spans.first().is_none_or(|oldest| version.written_at < oldest.first) {
            self.written(version.written_at, version.writer)?;
        }
        self.held(version.written_at, Some(version.writer), as_of)
    }

    /// A value that is already known was still there at `as_of`. A compare tells no writer.
    pub fn held(
        &mut self,
        written_at: Revision,
        writer: Option<OperationId>,
        as_of: Revision,
    ) -> Result<(), Contradiction> {
        if written_at > as_of {
            return Err(Contradiction::FromTheFuture { written_at, as_of });
        }
        if self.has_dropped(as_of) {
            return Ok(());
        }
        let newest = self.count_until(as_of).checked_sub(1);
        let Some(span) = newest.map(|index| &mut self.spans[index]) else {
            return Err(Contradiction::NeverWritten(written_at));
        };
        if span.first > written_at {
            return Err(Contradiction::Outdated { written_at, replaced_at: span.first });
        }
        match span.content {
            Content::Value(known)
                if span.first == written_at && writer.unwrap_or(known) == known =>
            {
                span.last = span.last.max(as_of);
                Ok(())
            }
            _ => Err(Contradiction::NeverWritten(written_at)),
        }
    }

    /// Judges and drops what lies before `horizon`, which no answer still to come can explain.
    pub fn settle(&mut self, horizon: Revision) -> Result<(), Contradiction> {
        let settled = self.count_until(horizon).saturating_sub(1);
        // Dropping moves the rest, which on a hot key during a stall is many thousand spans.
        if settled == 0 || settled < self.spans.len() / 2 {
            return Ok(());
        }
        let mut verdict = Ok(());
        for [before, after] in self.spans[..=settled].array_windows() {
            if let (Content::Value(_), Content::Absent) = (before.content, after.content) {
                match self.deletes_in_doubt.checked_sub(1) {
                    Some(left) => self.deletes_in_doubt = left,
                    None => {
                        let (written_at, gone_at) = (before.first, after.first);
                        verdict = Err(Contradiction::Lost { written_at, gone_at });
                    }
                }
            }
        }
        self.spans.drain(..settled);
        self.shortened = true;
        verdict
    }

    fn insert(&mut self, at: Revision, content: Content) -> Result<(), Contradiction> {
        if self.has_dropped(at) {
            return Ok(());
        }
        let index = self.count_until(at);
        match self.spans[..index].last_mut().filter(|span| span.last >= at) {
            None => self.spans.insert(index, Span { first: at, last: at, content }),
            Some(span) => match (span.content, content) {
                (Content::Absent, Content::Deleted) => span.content = content,
                (Content::Absent | Content::Deleted, Content::Absent) => {}
                _ => return Err(Contradiction::Disagreement(at)),
            },
        }
        Ok(())
    }

    /// Only a write of unknown outcome, seen long after, makes claims about so early a revision.
    fn has_dropped(&self, revision: Revision) -> bool {
        self.shortened && revision < self.spans[0].first
    }

    /// How many spans begin at or before `revision`.
    fn count_until(&self, revision: Revision) -> usize {
        self.spans.partition_point(|span| span.first <= revision)
    }
}
