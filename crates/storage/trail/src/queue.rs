//! The [`Queue`] holds the [statements](Statement) of saved writes, in the shard that has saved them.
//! A keeper makes pages of them, which takes too long for the executor, and one command puts those
//! in their place.
//!
//! | row key      | head        | body                      |
//! |--------------|-------------|---------------------------|
//! | `w`          | [`Queue`]   |                           |
//! | `w` + number | [`SHARED`]  | some statements of a slot |
//! | `w` + number |             | a large one               |
//!
//! Release 0.3.0 kept a slot's statements in the head, and then the body is empty.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use store::{Result, Row, Transaction, View};

use crate::ledger::{decode, malformed, row_key};
use crate::{Ledger, Page, Recorder, Sheet, Statement, encode};

/// Opens the command, and the keys of all rows.
pub const FOLD: u8 = b'w';
pub const QUEUE: &[u8] = &[FOLD];

/// The head of a row that further statements may join. Heads are in the index, and bodies are not.
const SHARED: &[u8] = &[0];
const SHARED_BYTES_MAX: usize = 8 << 10;
/// A larger statement has a row of its own.
const SMALL_BYTES: usize = 1 << 10;
/// A page of small statements could be larger than they are, unless they have so many rows or kilobytes.
const SHRINKING_ROWS: u64 = 256;
/// One command takes rows until it has either of these.
const FOLDED_ROWS: usize = 4096;
const FOLDED_BYTES: usize = 2 << 20;

/// The numbers of its rows.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Queue {
    pub first: u64,
    pub end: u64,
}

#[derive(Serialize, Deserialize)]
struct Fold<'a> {
    rows: Range<u64>,
    #[serde(borrow)]
    pages: Vec<&'a [u8]>,
}

impl Queue {
    pub fn of(view: &impl View) -> Result<Self> {
        Self::in_row(view.get(QUEUE)?)
    }

    /// `statement` is an encoded [`Statement`].
    pub fn add(tx: &mut Transaction, statement: &[u8]) -> Result<()> {
        let (queue, is_small) =
            (Self::in_row(tx.get_uncharged(QUEUE)?)?, statement.len() <= SMALL_BYTES);
        let has_room =
            |it: &Row| it.head() == SHARED && it.body_len() + statement.len() <= SHARED_BYTES_MAX;
        let last = row_key(FOLD, queue.end.saturating_sub(1));
        if !(is_small && tx.extend_inline(&last, statement, has_room)) {
            let (head, body) = (if is_small { SHARED } else { &[] }, statement.to_vec());
            tx.insert_inline(&row_key(FOLD, queue.end), head, body.into());
            Self { end: queue.end + 1, ..queue }.save(tx);
        }
        Ok(())
    }

    /// Whether pages would take less room than its rows. While the disks are low, only that counts.
    pub fn would_shrink(self, view: &impl View) -> Result<bool> {
        let mut count = 0;
        for found in view.scan(&row_key(FOLD, self.first), Some(&row_key(FOLD, self.end))) {
            let (_, row) = found?;
            count += (row.body_len() / SMALL_BYTES).max(1) as u64;
            if row.head().is_empty() || count >= SHRINKING_ROWS {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The command that turns the first rows into pages. `new_id` gives each page's.
    pub fn fold_command(self, view: &impl View, new_id: impl Fn() -> u128) -> Result<Vec<u8>> {
        let (end, keepers) = self.first_sheets(view)?;
        let mut pages = Vec::new();
        for (keeper, sheets) in keepers {
            for sheets in Page::lay_out(sheets) {
                Page::command(&keeper, new_id(), &sheets, pages.push_mut(Vec::new()));
            }
        }
        let pages = pages.iter().map(Vec::as_slice).collect();
        Ok(encode(&(FOLD, Fold { rows: self.first..end, pages })))
    }

    /// Where the first rows end, and each keeper's events in them.
    pub(crate) fn first_sheets(
        self,
        view: &impl View,
    ) -> Result<(u64, BTreeMap<String, Vec<Sheet>>)> {
        let (mut keepers, mut end, mut bytes) = (BTreeMap::<_, Recorder>::new(), self.first, 0);
        let rows = view.scan(&row_key(FOLD, self.first), Some(&row_key(FOLD, self.end)));
        for found in rows.take(FOLDED_ROWS) {
            let (_, row) = found?;
            let body = view.body(&row)?;
            let mut rest = if body.is_empty() { row.head() } else { &body };
            (end, bytes) = (end + 1, bytes + rest.len());
            while !rest.is_empty() {
                let statement: Statement;
                (statement, rest) = postcard::take_from_bytes(rest).map_err(|_| malformed())?;
                keepers.entry(statement.keeper.to_owned()).or_default().record(&statement);
            }
            if bytes >= FOLDED_BYTES {
                break;
            }
        }
        Ok((end, keepers.into_iter().map(|(keeper, it)| (keeper, it.take(0))).collect()))
    }

    /// It changes nothing if another keeper has been quicker. Returns false if it is malformed.
    /// It is taken while the disks are low, or the events of deletes could outweigh what those free.
    pub fn fold(command: &Bytes, ledger: &Ledger, tx: &mut Transaction) -> Result<bool> {
        let Ok(Fold { rows, pages }) = postcard::from_bytes(&command[1..]) else {
            return Ok(false);
        };
        if tx.is_held() {
            return Err(store::Error::Refused(store::Lack::Space));
        }
        let queue = Self::in_row(tx.get_uncharged(QUEUE)?)?;
        if rows.start != queue.first || rows.is_empty() || rows.end > queue.end {
            return Ok(true);
        }
        Self { first: rows.end, ..queue }.save(tx);
        rows.for_each(|number| tx.delete(&row_key(FOLD, number)));
        for page in pages {
            if !ledger.append_even_if_low(&command.slice_ref(page), 0, tx)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn in_row(row: Option<Row>) -> Result<Self> {
        if row.is_some() { decode(row.as_ref()) } else { Ok(Self::default()) }
    }

    fn save(self, tx: &mut Transaction) {
        tx.put(QUEUE, &encode(&self), Bytes::new());
    }
}
