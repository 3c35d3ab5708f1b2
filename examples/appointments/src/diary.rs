//! A state machine that books appointments. It reads the clock and draws random ids, which would
//! make replicas disagree if each ran it. Here only the leader does, and the log carries the rows.

use std::time::{Duration, UNIX_EPOCH};

use bytes::{Buf, Bytes};
use store::{Error, Lack, Result, StateMachine, Transaction, View};

const APPOINTMENT_SECONDS: u64 = 15 * 60;

/// The head of this row is when the last appointment ends.
const BOOKED_UNTIL: &[u8] = b"until";
/// Then the patient's name. The body of such a row describes the booking.
const BOOKING: &[u8] = b"booking/";
const AFTER_BOOKINGS: &[u8] = b"booking0";

/// A command is a patient's name, and its reply is that patient's booking.
pub struct Diary;

impl StateMachine for Diary {
    fn execute(&self, patient: Bytes, tx: &mut Transaction) -> Result<Bytes> {
        // Asking again books nothing more, so a client that got no answer can safely retry.
        let key = [BOOKING, &patient].concat();
        if let Some(booking) = tx.get(&key)? {
            return tx.body(&booking);
        }
        if tx.low_on_space() || tx.is_held() {
            return Err(Error::Refused(Lack::Space));
        }

        let now = tx.now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        let start = tx.get(BOOKED_UNTIL)?.map_or(0, |until| until.head().get_u64()).max(now);
        let booking = Bytes::from(format!(
            "{} {} {:016x}",
            String::from_utf8_lossy(&patient),
            humantime::format_rfc3339(UNIX_EPOCH + Duration::from_secs(start)),
            rand::random::<u64>(),
        ));
        tx.put(BOOKED_UNTIL, &(start + APPOINTMENT_SECONDS).to_be_bytes(), Bytes::new());
        tx.put(&key, &[], booking.clone());
        Ok(booking)
    }
}

/// Every booking, in the order of the patients' names.
pub fn bookings(view: &impl View) -> Result<Vec<Bytes>> {
    view.scan(BOOKING, Some(AFTER_BOOKINGS)).map(|found| view.body(&found?.1)).collect()
}
