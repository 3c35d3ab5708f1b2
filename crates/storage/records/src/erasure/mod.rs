//! Erases the records under a prefix with their history, and leaves all other history as it is.
//!
//! | row key      | head |
//! |--------------|------|
//! | `e`          | the [`Queue`] |
//! | `e` + number | an [`Erasure`], which is kept for good so that no restore undoes it |
//! | `ew`         | where the [`steps`] go on, while there are any |
//!
//! A command only adds an erasure to the queue. Housekeeping carries it out, whoever leads.

pub(crate) mod inherited;
mod steps;

use bytes::Bytes;
use etcd_proto::{EraseRequest, Erasure, ErasuresResponse};
use prost::Message;
use serde::{Deserialize, Serialize};
use store::{Error, Head, Lack, Transaction, View};

use crate::response::header;
use crate::rows::{Counters, decode, encode, inconsistent};
use crate::{Failure, Rejection, rejection};
pub(crate) use steps::housekeep;
pub use trail::prefix_end;

/// Opens the command, and the key of each row.
pub(crate) const ERASE: u8 = b'e';
pub(crate) const QUEUE: &[u8] = &[ERASE];

pub const ERASED_PREFIX_BYTES_MAX: usize = 1024;
/// A command that is sent again finds its first try among so many.
const REMEMBERED_IDS: u64 = 256;
const LISTED_MAX: u64 = 1024;

/// Erasures go through their phases in the order of their numbers.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Queue {
    /// Those below each of these numbers have got so far.
    pub begun: u64,
    deleted: u64,
    done: u64,
    passed: u64,
    /// When the last pass began, by the leader's clock.
    pass_ms: u64,
    /// Rises whenever history changes, which outdates what was worked out from it.
    pub edits: u64,
    /// The last revision that has lost a change.
    pub newest: i64,
}

/// What a write to the map says about erasures.
pub(crate) enum News {
    Queue(Queue),
    Erasure(Erasure),
}

/// The reply holds an [`ErasuresResponse`] with that one erasure.
pub fn erase_command(request: &EraseRequest, to: &mut Vec<u8>) {
    to.push(ERASE);
    request.encode_raw(to);
}

/// Some of those that are done, from the number `from` on.
pub fn list_erasures(view: &impl View, from: u64) -> Result<ErasuresResponse, Error> {
    let Queue { begun, done, .. } = Queue::load(view)?;
    let end = done.min(from.saturating_add(LISTED_MAX));
    let list = |numbers: std::ops::Range<u64>| {
        numbers.map(|number| load(view, number)).collect::<Result<_, _>>()
    };
    Ok(ErasuresResponse {
        header: header(Counters::load(view)?.revision),
        erasures: list(from..end)?,
        more: end < done,
        begun,
        under_way: list(done..begun.min(done + LISTED_MAX))?,
        ..Default::default()
    })
}

pub(crate) fn execute(command: Bytes, tx: &mut Transaction) -> Result<Bytes, Failure> {
    let request = EraseRequest::decode(&command[1..]).or(Err(Rejection::Malformed))?;
    if !(1..=ERASED_PREFIX_BYTES_MAX).contains(&request.prefix.len()) {
        return Err(Rejection::Malformed.into());
    }
    if tx.is_held() {
        return Err(Error::Refused(Lack::Cleaning).into());
    }
    Counters::for_client(tx)?;
    let reply =
        |it| rejection::accept(&ErasuresResponse { erasures: vec![it], ..Default::default() });
    let queue = Queue::load(tx)?;
    for number in queue.begun.saturating_sub(REMEMBERED_IDS)..queue.begun {
        let mut earlier = load(tx, number)?;
        if (earlier.id, &earlier.prefix) == (request.id, &request.prefix) {
            // Release 0.2.0 stored no slot. The present one will do, with a pass that reaches it.
            if number < queue.done && earlier.slot == 0 {
                earlier.slot = tx.slot().0;
                save(&earlier, tx);
                Queue { passed: queue.passed.min(number), ..queue }.save(tx);
            }
            return Ok(reply(earlier));
        }
    }
    let EraseRequest { id, prefix, .. } = request;
    let erasure =
        Erasure { number: queue.begun, id, prefix, oldest: i64::MAX, ..Default::default() };
    save(&erasure, tx);
    Queue { begun: queue.begun + 1, ..queue }.save(tx);
    Ok(reply(erasure))
}

/// A put waits while the steps go through its prefix, or it could add keys faster than they take them.
pub(crate) fn check_put(tx: &Transaction, key: &[u8]) -> Result<(), Failure> {
    let Some(row) = tx.get_uncharged(QUEUE)? else { return Ok(()) };
    let Queue { begun, deleted, done, .. } = decode(&row)?;
    let deleting = (deleted < begun).then(|| load_uncharged(tx, deleted)).transpose()?;
    let forgetting = (done < deleted).then(|| load_uncharged(tx, done)).transpose()?;
    let begun = [deleting.filter(|it| it.time_ms > 0), forgetting.filter(|it| it.newest > 0)];
    match begun.iter().flatten().any(|it| key.starts_with(&it.prefix)) {
        true => Err(Rejection::Deleting.into()),
        false => Ok(()),
    }
}

/// Those that have taken a change of `revision` or of a later one.
pub(crate) fn reaching(view: &impl View, revision: i64) -> Result<Vec<Erasure>, Error> {
    let (queue, mut found) = (Queue::load(view)?, Vec::new());
    for number in (0..queue.deleted).rev().take_while(|_| queue.newest >= revision) {
        let erasure = load(view, number)?;
        if (1..revision).contains(&erasure.revision) {
            break;
        }
        found.extend((erasure.newest >= revision).then_some(erasure));
    }
    Ok(found)
}

impl Queue {
    pub fn load(view: &impl View) -> Result<Self, Error> {
        view.get(QUEUE)?.map_or(Ok(Self::default()), |row| decode(&row))
    }

    pub fn is_busy(&self) -> bool {
        self.done < self.begun
    }

    /// Whether both states of the store have the same records at `revision`, and the same changes after it.
    pub fn agrees_with(&self, other: &Self, revision: i64) -> bool {
        self.edits == other.edits || revision >= self.newest.max(other.newest)
    }

    pub fn or_later(self, other: Self) -> Self {
        std::cmp::max_by_key(self, other, |it| (it.begun, it.edits))
    }

    fn save(&self, tx: &mut Transaction) {
        tx.put(QUEUE, &encode(self), Bytes::new());
    }
}

impl News {
    pub fn of((row_key, head): Head) -> Option<Self> {
        match row_key.strip_prefix(QUEUE)?.len() {
            0 => postcard::from_bytes(head?).ok().map(Self::Queue),
            8 => Erasure::decode(head?).ok().map(Self::Erasure),
            _ => None,
        }
    }
}

fn load(view: &impl View, number: u64) -> Result<Erasure, Error> {
    parse(view.get(&row_key(number))?)
}

fn load_uncharged(tx: &Transaction, number: u64) -> Result<Erasure, Error> {
    parse(tx.get_uncharged(&row_key(number))?)
}

fn parse(row: Option<store::Row>) -> Result<Erasure, Error> {
    row.and_then(|row| Erasure::decode(row.head()).ok()).ok_or_else(inconsistent)
}

fn save(erasure: &Erasure, tx: &mut Transaction) {
    tx.put(&row_key(erasure.number), &erasure.encode_to_vec(), Bytes::new());
}

fn row_key(number: u64) -> Vec<u8> {
    [QUEUE, &number.to_be_bytes()].concat()
}
