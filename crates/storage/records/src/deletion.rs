//! A [`Deletion`] is a lone DeleteRange with too many keys for one slot.
//!
//! Its command only stores the range and counts the records. Housekeeping then deletes a piece with
//! each batch, at a revision of its own, whoever leads. Until the last piece, every request that
//! touches the range is told to wait. So no present state shows a part of it, and other keys go on.

use bytes::Bytes;
use etcd_proto::{DeleteRangeRequest, DeleteRangeResponse, KeyValue};
use prost::Message;
use serde::{Deserialize, Serialize};
use store::{Error, Transaction, View};

use crate::counts::Counter;
use crate::response::header;
use crate::rows::{self, Counters, KEY_BYTES_MAX, Latest, inconsistent, open_end};
use crate::write::Writing;
use crate::{Failure, Rejection, Request, Span, rejection};

/// Opens the command, and the keys of all its rows.
pub(crate) const DELETION: u8 = b'd';
const ROW: &[u8] = b"d";
/// And then the last revision before it began.
const NOTE: &[u8] = b"dn";
const NOTES_END: &[u8] = b"do";
/// Even if they are compacted, for tries with request ids. So many deletions take longer than an id is kept.
const NOTES_KEPT: usize = 1024;

/// Up to so many are deleted at one revision, unless their keys are long.
pub(crate) const KEYS_AT_ONCE: usize = 250_000;

/// A piece takes about 2 ms, and fits on a nearly full disk as one record's delete does.
const PIECE_KEYS: usize = 1024;
const PIECE_KEY_BYTES: usize = KEY_BYTES_MAX;

#[derive(Serialize, Deserialize)]
struct Deletion {
    /// The last revision before it began.
    revision: i64,
    start: Bytes,
    /// As in etcd, a zero byte stands for no end.
    end: Bytes,
    /// The keys before this one are deleted.
    next: Bytes,
}

/// Outlasts a deletion, for its client and for backups.
#[derive(Serialize, Deserialize)]
struct Note {
    /// These three are the [`Deletion`]'s.
    revision: i64,
    start: Bytes,
    end: Bytes,
    /// That of the last piece, once there is one.
    ended: Option<i64>,
}

/// Whether this is the response to a DeleteRange that has only begun. Its header has the revision
/// before that, negated.
pub fn is_unfinished_delete(response: &[u8]) -> bool {
    let longest = DeleteRangeResponse { header: header(-1), deleted: -1, prev_kvs: Vec::new() };
    response.len() <= longest.encoded_len()
        && DeleteRangeResponse::decode(response)
            .is_ok_and(|it| it.header.unwrap_or_default().revision < 0)
}

/// The command that turns such a response into the one for its client, with the revision of the last
/// piece. It is rejected until there is one.
pub fn finish_delete(response: &[u8], to: &mut Vec<u8>) {
    to.push(DELETION);
    to.extend_from_slice(response);
}

pub(crate) fn finish(command: &[u8], tx: &Transaction) -> Result<Bytes, Failure> {
    if tx.is_held() {
        return Err(Error::Refused(store::Lack::Cleaning).into());
    }
    let begun = DeleteRangeResponse::decode(&command[1..]).or(Err(Rejection::Malformed))?;
    let revision = begun.header.unwrap_or_default().revision.saturating_neg();
    match tx.get(&note_key(revision))?.as_ref().map(rows::decode).transpose()? {
        Some(Note { ended: Some(end), .. }) => {
            Ok(rejection::accept(&DeleteRangeResponse { header: header(end), ..begun }))
        }
        Some(_) => Err(Rejection::Deleting.into()),
        None => Err(Rejection::AnswerGone { revision, succeeded: true }.into()),
    }
}

/// Each deletion whose pieces come at `revision` or later, as one change at the first revision that
/// could have a piece. A backup that has this change need never restore a part of the range.
pub(crate) fn whole_ranges(view: &impl View, revision: i64) -> Result<Vec<KeyValue>, Error> {
    let notes = view.scan(&note_key(revision.max(1) - 1), Some(NOTES_END));
    let change = |Note { revision, start, end, .. }| KeyValue {
        key: start,
        range_end: end,
        mod_revision: revision + 1,
        ..Default::default()
    };
    notes.map(|found| rows::decode(&found?.1).map(change)).collect()
}

pub(crate) fn begin(delete: &DeleteRangeRequest, tx: &mut Transaction) -> Result<Bytes, Failure> {
    let counters = Counters::load(tx)?;
    if counters.is_deleting {
        return Err(Rejection::Deleting.into());
    }
    // A bound that is longer than any key stays between the same two keys.
    let [start, end] =
        [&delete.key, &delete.range_end].map(|it| it.slice(..it.len().min(KEY_BYTES_MAX + 1)));
    let counter = Counter::new(tx, &counters, counters.revision);
    let deleted = counter.count(start.clone(), open_end(&end))?;
    let compacted = tx.scan(NOTE, Some(&note_key(counters.compacted.max(1) - 1)));
    let compacted = compacted.map(|found| Ok(found?.0)).collect::<Result<Vec<_>, Error>>()?;
    compacted.iter().rev().skip(NOTES_KEPT).for_each(|key| tx.delete(key));
    let deletion = Deletion { revision: counters.revision, next: start.clone(), start, end };
    deletion.save(tx);
    deletion.note(None, tx);
    Counters { is_deleting: true, ..counters }.save(tx);
    let header = header(-counters.revision);
    Ok(rejection::accept(&DeleteRangeResponse { header, deleted, prev_kvs: Vec::new() }))
}

/// Deletes the next piece.
pub(crate) fn advance(writing: &mut Writing) -> Result<(), Failure> {
    let deletion = Deletion::load(writing.tx)?;
    let (mut piece, mut key_bytes, mut next) = (Vec::new(), 0, None);
    for found in Latest::between(writing.tx, &deletion.next, open_end(&deletion.end)) {
        let (key, latest) = found?;
        key_bytes += key.len();
        if piece.len() == PIECE_KEYS || key_bytes > PIECE_KEY_BYTES {
            next = Some(key);
            break;
        }
        piece.push((key, latest));
    }
    for (key, latest) in piece.into_iter().filter(|(_, latest)| latest.facts.is_some()) {
        writing.delete(key, latest)?;
    }
    writing.counters.is_deleting = next.is_some();
    match next {
        Some(next) => Deletion { next, ..deletion }.save(writing.tx),
        None => {
            deletion.note(Some(writing.counters.revision), writing.tx);
            writing.tx.delete(ROW);
        }
    }
    Ok(())
}

fn note_key(revision: i64) -> Vec<u8> {
    [NOTE, &revision.to_be_bytes()].concat()
}

impl Deletion {
    fn load(view: &impl View) -> Result<Self, Error> {
        rows::decode(&view.get(ROW)?.ok_or_else(inconsistent)?)
    }

    fn save(&self, tx: &mut Transaction) {
        tx.put(ROW, &rows::encode(self), Bytes::new());
    }

    fn note(self, ended: Option<i64>, tx: &mut Transaction) {
        let Self { revision, start, end, .. } = self;
        let note = rows::encode(&Note { revision, start, end, ended });
        tx.put(&note_key(revision), &note, Bytes::new());
    }

    fn touches(&self, span: &Span) -> bool {
        let reaches_start = match span.end {
            [] => *span.key >= self.start,
            end => open_end(end).is_none_or(|end| end > &self.start[..]),
        };
        reaches_start && open_end(&self.end).is_none_or(|end| &span.key[..] < end)
    }
}

impl Request {
    pub(crate) fn check_deletion(
        &self,
        view: &impl View,
        counters: &Counters,
    ) -> Result<(), Failure> {
        if counters.is_deleting {
            let deletion = Deletion::load(view)?;
            let is_past =
                matches!(self, Self::Range(it) if (1..=deletion.revision).contains(&it.revision));
            if !is_past && self.spans().iter().any(|span| deletion.touches(span)) {
                return Err(Rejection::Deleting.into());
            }
        }
        Ok(())
    }
}
