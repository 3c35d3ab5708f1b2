//! A [`Deletion`] is a lone DeleteRange with too many keys for one slot.
//!
//! Its command only stores the range and counts the records. Housekeeping then deletes a piece with
//! each batch, at a revision of its own, whoever leads. Until the last piece, every request that
//! touches the range is told to wait. So no present state shows a part of it, and other keys go on.
//! No past state does either: the range stays stored while its revisions are in the history, and a
//! read at one of them is refused if it would lack what the pieces had deleted by then.
//!
//! Full disks can stop the pieces for good, so the leader then [marks](mark_stalled) the deletion. To
//! reads, the range of a marked one is empty at every revision after its beginning, and they do not
//! wait. None was answered from such a revision before, so each revision keeps one answer.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use bytes::Bytes;
use etcd_proto::{DeleteRangeRequest, DeleteRangeResponse, KeyValue, RangeRequest};
use prost::Message;
use serde::{Deserialize, Serialize};
use store::{Error, Row, Transaction, View};

use crate::counts::Counter;
use crate::response::header;
use crate::rows::{self, Counters, KEY_BYTES_MAX, Latest, inconsistent, open_end, successor};
use crate::write::Writing;
use crate::{Failure, Rejection, Request, prefix_end, rejection};

/// Opens the command, and the keys of its rows.
pub(crate) const DELETION: u8 = b'd';
const ROW: &[u8] = b"d";
const ENDS: &[u8] = b"de";
/// Followed by the revisions before and after a finished deletion.
const FINISHED: &[u8] = b"df";
/// For tries with request ids. So many deletions take longer than an id is kept.
const ENDS_KEPT: usize = 1024;

/// Up to so many are deleted at one revision, unless their keys are long.
pub(crate) const KEYS_AT_ONCE: usize = 250_000;

/// The work that counting the range may take, after the try at one revision has spent the command's.
const COUNTING_KEYS: usize = 256 << 10;

/// A piece takes about 2 ms, and fits on a nearly full disk as one record's delete does.
const PIECE_KEYS: usize = 1024;
const PIECE_KEY_BYTES: usize = KEY_BYTES_MAX;

#[derive(Serialize, Deserialize)]
pub(crate) struct Deletion {
    /// The last revision before it began.
    pub revision: i64,
    pub start: Bytes,
    /// As in etcd, a zero byte stands for no end.
    pub end: Bytes,
    /// The keys before this one are deleted.
    pub next: Bytes,
    /// A byte after the other fields says so.
    #[serde(skip)]
    has_stalled: bool,
}

/// The revisions before and after each of the last deletions.
#[derive(Default, Serialize, Deserialize)]
struct Ends(VecDeque<(i64, i64)>);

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
    if let Some((_, end)) = Ends::load(tx)?.0.into_iter().find(|it| it.0 == revision) {
        Ok(rejection::accept(&DeleteRangeResponse { header: header(end), ..begun }))
    } else if Counters::load(tx)?.is_deleting {
        Err(Rejection::Deleting.into())
    } else {
        Err(Rejection::AnswerGone { revision, succeeded: true }.into())
    }
}

pub(crate) fn begin(delete: &DeleteRangeRequest, tx: &mut Transaction) -> Result<Bytes, Failure> {
    tx.meter().extend(COUNTING_KEYS);
    let counters = Counters::load(tx)?;
    if counters.is_deleting {
        return Err(Rejection::Deleting.into());
    }
    // A bound that is longer than any key stays between the same two keys.
    let [start, end] =
        [&delete.key, &delete.range_end].map(|it| it.slice(..it.len().min(KEY_BYTES_MAX + 1)));
    let counter = Counter::new(tx, &counters, counters.revision);
    let deleted = counter.count(start.clone(), open_end(&end))?;
    // It would take no revision, and so could not be told from the next one.
    if deleted == 0 {
        let header = header(counters.revision);
        return Ok(rejection::accept(&DeleteRangeResponse { header, ..Default::default() }));
    }
    let revision = counters.revision;
    Deletion { revision, next: start.clone(), start, end, has_stalled: false }.save(tx);
    Counters { is_deleting: true, ..counters }.save(tx);
    let header = header(-counters.revision);
    Ok(rejection::accept(&DeleteRangeResponse { header, deleted, prev_kvs: Vec::new() }))
}

/// Deletes the next piece.
pub(crate) fn advance(writing: &mut Writing) -> Result<(), Failure> {
    delete_piece(writing, PIECE_KEYS)
}

/// Reads have shown the records at the revision before the deletion, so the mark needs a later one.
/// Deleting one record makes it.
pub(crate) fn mark_stalled(writing: &mut Writing) -> Result<(), Failure> {
    let deletion = Deletion::under_way(writing.tx)?;
    if deletion.revision == writing.counters.revision {
        delete_piece(writing, 1)?;
    } else if !deletion.has_stalled {
        Deletion { has_stalled: true, ..deletion }.save(writing.tx);
    }
    Ok(())
}

fn delete_piece(writing: &mut Writing, records_max: usize) -> Result<(), Failure> {
    let deletion = Deletion::under_way(writing.tx)?;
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
    piece.retain(|(_, latest)| latest.facts.is_some());
    next = piece.drain(records_max.min(piece.len())..).next().map(|(key, _)| key).or(next);
    if let Some(from) = next.take_if(|_| piece.is_empty()) {
        let counter = Counter::new(writing.tx, &writing.counters, writing.counters.revision);
        next = counter.skip_empty(from, open_end(&deletion.end))?;
    }
    for (key, latest) in piece {
        writing.delete(key, latest)?;
    }
    writing.counters.is_deleting = next.is_some();
    match next {
        Some(next) => Deletion { next, ..deletion }.save(writing.tx),
        None => {
            let mut ends = Ends::load(writing.tx)?;
            ends.0.push_front((deletion.revision, writing.counters.revision));
            let unswept = ends.0.partition_point(|it| it.1 >= writing.counters.swept.revision);
            ends.0.truncate(ENDS_KEPT.max(unswept));
            if writing.counters.swept.revision < writing.counters.revision {
                let finished = Deletion { next: Bytes::new(), ..deletion }.encode();
                writing.tx.put(&finished_key(ends.0[0]), &finished, Bytes::new());
            }
            writing.tx.put(ENDS, &rows::encode(&ends), Bytes::new());
            writing.tx.delete(ROW);
        }
    }
    Ok(())
}

/// Refuses a range that would show a part of a deletion, or returns the stalled one to leave out.
pub(crate) fn check_read(
    view: &impl View,
    counters: &Counters,
    range: &RangeRequest,
) -> Result<Option<Deletion>, Failure> {
    let hides = |it: &Deletion| it.has_stalled && !range.follows_pieces;
    if counters.is_deleting
        && let deletion = Deletion::under_way(view)?
        && !(1..=deletion.revision).contains(&range.revision)
        && deletion.touches(&range.key, &range.range_end)
    {
        return if hides(&deletion) { Ok(Some(deletion)) } else { Err(Rejection::Deleting.into()) };
    }
    if !(1..counters.revision).contains(&range.revision) {
        return Ok(None);
    }
    let is_within = |&(before, last): &(i64, i64)| (before + 1..last).contains(&range.revision);
    let Some((before, last)) = Ends::load(view)?.0.into_iter().find(is_within) else {
        return Ok(None);
    };
    let deletion = Deletion::load(view, &finished_key((before, last)))?;
    if !deletion.touches(&range.key, &range.range_end) {
        return Ok(None);
    }
    if hides(&deletion) {
        return Ok(Some(deletion));
    }
    // Pieces go in the order of the keys, so none had passed a record that was still there.
    let counter = Counter::new(view, counters, range.revision);
    let is_intact = range.key >= deletion.start
        && counter.count(deletion.start, Some(&successor(&range.key)))? > 0;
    if is_intact { Ok(None) } else { Err(Rejection::WithinDelete { before, last }.into()) }
}

/// Each deletion whose pieces come at `revision` or later, as one change at the first revision that
/// could have a piece. A backup that has it never restores a part of the range. None if one is forgotten.
pub(crate) fn whole_ranges(
    view: &impl View,
    counters: &Counters,
    revision: i64,
) -> Result<Option<Vec<KeyValue>>, Error> {
    let finished = Ends::load(view)?.0.into_iter().rev().filter(|it| it.0 + 1 >= revision);
    let mut changes = Vec::new();
    for key in finished.map(finished_key).chain(counters.is_deleting.then(|| ROW.to_vec())) {
        let Some(row) = view.get(&key)? else { return Ok(None) };
        let Deletion { revision: before, start: key, end: range_end, .. } = rows::decode(&row)?;
        changes.push(KeyValue { key, range_end, mod_revision: before + 1, ..Default::default() });
    }
    changes.retain(|it| it.mod_revision >= revision);
    Ok(Some(changes))
}

/// Drops the ranges of the deletions that ended in these revisions, which the sweep has reached.
pub(crate) fn forget(tx: &mut Transaction, swept: RangeInclusive<i64>) -> Result<(), Error> {
    for ends in Ends::load(tx)?.0.into_iter().filter(|it| swept.contains(&it.1)) {
        tx.delete(&finished_key(ends));
    }
    Ok(())
}

/// Takes the names of erased keys out of the bounds that were stored up to `revision`. A range only
/// grows within the prefix, where nothing of that time is left. False while one under way has such a name.
pub(crate) fn blur_bounds(
    tx: &mut Transaction,
    prefix: &Bytes,
    revision: i64,
) -> Result<bool, Error> {
    let is_name = |bound: &Bytes| bound.len() > prefix.len() && bound.starts_with(prefix);
    let has_name = |it: &Deletion| {
        it.revision < revision && [&it.start, &it.next, &it.end].into_iter().any(is_name)
    };
    if Counters::load(tx)?.is_deleting && has_name(&Deletion::under_way(tx)?) {
        return Ok(false);
    }
    for found in Vec::from_iter(tx.scan(FINISHED, Some(&prefix_end(FINISHED)))) {
        let (row_key, row) = found?;
        let deletion = Deletion::decode(&row)?;
        if has_name(&deletion) {
            let start = if is_name(&deletion.start) { prefix.clone() } else { deletion.start };
            let end = if is_name(&deletion.end) { prefix_end(prefix) } else { deletion.end };
            tx.put(&row_key, &Deletion { start, end, ..deletion }.encode(), Bytes::new());
        }
    }
    Ok(true)
}

/// Leaves out the keys that a deletion under way is yet to reach.
pub(crate) fn hide_doomed(view: &impl View, keys: &mut Vec<Bytes>) -> Result<(), Error> {
    if Counters::load(view)?.is_deleting {
        let deletion = Deletion::under_way(view)?;
        keys.retain(|key| !deletion.touches(key, &[]));
    }
    Ok(())
}

fn finished_key((before, last): (i64, i64)) -> Vec<u8> {
    [FINISHED, &before.to_be_bytes(), &last.to_be_bytes()].concat()
}

impl Ends {
    fn load(view: &impl View) -> Result<Self, Error> {
        view.get(ENDS)?.map_or(Ok(Self::default()), |row| rows::decode(&row))
    }
}

impl Deletion {
    pub fn under_way(view: &impl View) -> Result<Self, Error> {
        Self::load(view, ROW)
    }

    fn load(view: &impl View, key: &[u8]) -> Result<Self, Error> {
        Self::decode(&view.get(key)?.ok_or_else(inconsistent)?)
    }

    fn decode(row: &Row) -> Result<Self, Error> {
        let (deletion, rest) = rows::take(row.head())?;
        Ok(Self { has_stalled: !rest.is_empty(), ..deletion })
    }

    fn encode(&self) -> rows::Buffer {
        let mut head = rows::encode(self);
        head.extend(self.has_stalled.then_some(1));
        head
    }

    fn save(&self, tx: &mut Transaction) {
        tx.put(ROW, &self.encode(), Bytes::new());
    }

    /// `end` is as in a request.
    fn touches(&self, key: &[u8], end: &[u8]) -> bool {
        let reaches_start = match end {
            [] => key >= &self.start[..],
            end => open_end(end).is_none_or(|end| end > &self.start[..]),
        };
        reaches_start && open_end(&self.end).is_none_or(|end| key < end)
    }
}

impl Request {
    pub(crate) fn check_deletion(
        &self,
        view: &impl View,
        counters: &Counters,
    ) -> Result<(), Failure> {
        if counters.is_deleting {
            let deletion = Deletion::under_way(view)?;
            let is_past =
                matches!(self, Self::Range(it) if (1..=deletion.revision).contains(&it.revision));
            if !is_past && self.spans().iter().any(|span| deletion.touches(span.key, span.end)) {
                return Err(Rejection::Deleting.into());
            }
        }
        Ok(())
    }
}
