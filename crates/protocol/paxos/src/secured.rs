//! [`Secured`] says which slots outlive their leader, and so how many votes each needs.
//!
//! The shares of a slot that reached two acceptors neither rebuild it nor rule it out while a third
//! is down: with two denials doubted, it may have had five votes. There are two cures. A *firmly*
//! secured slot can be had from elsewhere. One that is only *locally* secured commits on six votes,
//! so the same count rules it out, unless a fourth is down too. So only leaders of release 0.2.0 secure
//! new slots locally. See `journal/six-votes.md` and `journal/bugs/a-site-and-one-more-acceptor.md`.

use serde::{Deserialize, Serialize};

use crate::ids::Slot;

/// Both ends only rise within a term, so any two of one term are ordered.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(into = "u128", try_from = "u128")]
pub struct Secured {
    /// The slots from `firm_end` to here are on the disks of the leader and of a standby, which may
    /// be lost together, and with one acceptor.
    pub end: Slot,
    /// The slots below this are on the disks of keepers in two zones, or a quorum has their shares.
    pub firm_end: Slot,
}

impl Secured {
    pub const fn firmly(end: Slot) -> Self {
        Self { end, firm_end: end }
    }

    /// Takes the later of each end.
    pub fn merge(&mut self, other: Self) {
        (self.end, self.firm_end) = (self.end.max(other.end), self.firm_end.max(other.firm_end));
    }
}

// One variable-length integer. If all is firm it has the bytes of one `Slot`, so the watermarks that
// earlier releases stored still decode and verify.
impl From<Secured> for u128 {
    fn from(Secured { end, firm_end }: Secured) -> Self {
        Self::from(end - firm_end) << 64 | Self::from(end.0)
    }
}

impl TryFrom<u128> for Secured {
    type Error = &'static str;

    fn try_from(bits: u128) -> Result<Self, Self::Error> {
        let (local_slots, end) = ((bits >> 64) as u64, bits as u64);
        let firm_end = end.checked_sub(local_slots).ok_or("more slots than the log has")?;
        Ok(Self { end: Slot(end), firm_end: Slot(firm_end) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_all_firm_has_the_bytes_of_a_slot() {
        for end in [0, 127, 128, u64::MAX].map(Slot) {
            assert_eq!(postcard::to_stdvec(&Secured::firmly(end)), postcard::to_stdvec(&end));
        }
    }

    #[test]
    fn both_ends_survive_encoding_and_nonsense_is_refused() {
        for (firm_end, end) in [(0, 1), (7, 7), (7, 300), (0, u64::MAX)] {
            let secured = Secured { end: Slot(end), firm_end: Slot(firm_end) };
            assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&secured).unwrap()), Ok(secured));
        }
        assert!(Secured::try_from(2 << 64 | 1).is_err());
    }
}
