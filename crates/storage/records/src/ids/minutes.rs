//! The minutes in which forgotten UUIDv7s were made.
//!
//! The ledger's few [`Forgotten`] spans must cover the gaps between those too, and one gap may hold
//! the true time. So these rows are asked before an id is refused.
//!
//! | row key      | head                                                       |
//! |--------------|------------------------------------------------------------|
//! | `j`          | the spans as they were when the first minute was noted     |
//! | `j` + a day  | a bit for each of its minutes                              |
//!
//! They stay for good, at 70 KB for a year of ids. No id is dated after 2100, which bounds them.

use bytes::Bytes;
use store::{Error, Transaction};

use super::times::{Forgotten, Span};
use crate::rows::inconsistent;

const EARLIER: &[u8] = b"j";
const MINUTE_MS: u64 = 60_000;
const DAY_MINUTES: u64 = 24 * 60;

type Day = [u8; DAY_MINUTES as usize / 8];

/// Whether an id of that time, which the ledger's spans cover, may have been forgotten.
pub fn contain(tx: &Transaction, time_ms: u64) -> Result<bool, Error> {
    let Some(row) = tx.get_uncharged(EARLIER)? else { return Ok(true) };
    let earlier: Forgotten = postcard::from_bytes(row.head()).map_err(|_| inconsistent())?;
    let (key, byte, bit) = place(time_ms / MINUTE_MS);
    Ok(earlier.contains(time_ms) || load(tx, &key)?[byte] & bit != 0)
}

/// Call it before `made` joins `so_far`.
pub fn note(tx: &mut Transaction, made: Span, so_far: &Forgotten) -> Result<(), Error> {
    if tx.get_uncharged(EARLIER)?.is_none() {
        let head = postcard::to_extend(so_far, Vec::new()).expect("a Vec has room");
        tx.put(EARLIER, &head, Bytes::new());
    }
    for (key, byte, bit) in (made.from / MINUTE_MS..=made.to / MINUTE_MS).map(place) {
        let mut day = load(tx, &key)?;
        if day[byte] & bit == 0 {
            day[byte] |= bit;
            tx.put(&key, &day, Bytes::new());
        }
    }
    Ok(())
}

fn load(tx: &Transaction, key: &[u8]) -> Result<Day, Error> {
    let row = tx.get_uncharged(key)?;
    row.map_or(Ok([0; _]), |it| it.head().try_into().map_err(|_| inconsistent()))
}

/// A minute's row, and its byte and bit there.
fn place(minute: u64) -> ([u8; 9], usize, u8) {
    let mut key = [EARLIER[0]; 9];
    key[1..].copy_from_slice(&(minute / DAY_MINUTES).to_be_bytes());
    (key, (minute % DAY_MINUTES / 8) as usize, 1 << (minute % 8))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// If this fails, the minutes that earlier releases stored are misread.
    #[test]
    fn minutes_lie_where_they_are_on_disks() {
        assert_eq!(place(2 * DAY_MINUTES + 27), (*b"j\0\0\0\0\0\0\0\x02", 3, 0b1000));
    }
}
