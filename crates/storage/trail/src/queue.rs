//! The [`Queue`] holds the [statements](Statement) of saved writes, in the shard that has saved them.
//! A keeper makes pages of them, which takes too long for the executor, and one command puts those
//! in their place.
//!
//! | row key      | head                 | body                |
//! |--------------|----------------------|---------------------|
//! | `w`          | [`Queue`]            |                     |
//! | `w` + number | statements of a slot | or else a large one |

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use store::{Footprint, Result, Row, Transaction, View};

use crate::ledger::{decode, malformed, row_key};
use crate::{Ledger, Page, Recorder, Sheet, Statement, encode};

/// Opens the command, and the keys of all rows.
pub const FOLD: u8 = b'w';
pub const QUEUE: &[u8] = &[FOLD];

/// Each statement that is added to a row copies it.
const ROW_BYTES: usize = 1 << 10;
/// A page of fewer small rows could be larger than they are.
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

    pub fn add(tx: &mut Transaction, statement: &Statement) -> Result<()> {
        let (queue, statement) = (Self::in_row(tx.get_uncharged(QUEUE)?)?, statement.encode());
        // A row of an earlier slot may be on its way into a page.
        if queue.end > Self::in_row(tx.under_open(QUEUE)?)?.end {
            let key = row_key(FOLD, queue.end - 1);
            let open = tx.get_uncharged(&key)?.ok_or_else(malformed)?;
            if !open.head().is_empty() && open.head().len() + statement.len() <= ROW_BYTES {
                let head = [open.head(), &statement].concat();
                tx.replace(&key, Footprint::default(), &head, Bytes::new());
                return Ok(());
            }
        }
        let key = row_key(FOLD, queue.end);
        match statement.len() <= ROW_BYTES {
            true => tx.insert_inline(&key, &statement, Bytes::new()),
            false => tx.insert_inline(&key, &[], statement.into()),
        };
        Self { end: queue.end + 1, ..queue }.save(tx);
        Ok(())
    }

    /// Whether pages would take less room than its rows. While the disks are low, only that counts.
    pub fn would_shrink(self, view: &impl View) -> Result<bool> {
        let rows = view.scan(&row_key(FOLD, self.first), Some(&row_key(FOLD, self.end)));
        for found in rows.take(SHRINKING_ROWS as usize) {
            if found?.1.head().is_empty() {
                return Ok(true);
            }
        }
        Ok(self.end - self.first >= SHRINKING_ROWS)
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
