//! [`next_site_key_step`] adds, changes or removes a shard's site key, in three openings.
//!
//! ```text
//! old  ->  old, to new  ->  new, from old until slot s  ->  new
//!      every keeper     the opening before          the log is trimmed to s
//!      has the new key  is established
//! ```
//!
//! The last opening carries that trim point. Once it is established, no leader can recover a slot
//! that was dealt under the old key, and so that key may be destroyed.

use std::ops::Range;

use paxos::{KeyChange, KeyCheck, Membership, SiteKeys, Slot};

/// `log` runs from the trim point to the end of what has been proposed. A change that has begun is
/// finished before the next, since slots may already have been dealt under its key.
pub fn next_site_key_step(
    membership: &Membership,
    wanted: Option<KeyCheck>,
    every_keeper_has_it: bool,
    log: Range<Slot>,
) -> Option<Membership> {
    let current = membership.site_keys.current;
    let site_keys = match membership.site_keys.change {
        None if wanted != current && (wanted.is_none() || every_keeper_has_it) => {
            SiteKeys { current, change: Some(KeyChange::To(wanted)) }
        }
        Some(KeyChange::To(next)) => {
            let change = Some(KeyChange::From { former: current, until: log.end });
            SiteKeys { current: next, change }
        }
        Some(KeyChange::From { until, .. }) if until <= log.start => SiteKeys::only(current),
        None | Some(KeyChange::From { .. }) => return None,
    };
    Some(Membership { version: membership.version + 1, site_keys, ..membership.clone() })
}

#[cfg(test)]
mod tests {
    use super::*;

    const OLD: Option<KeyCheck> = Some(KeyCheck(1));
    const NEW: Option<KeyCheck> = Some(KeyCheck(2));

    fn with(current: Option<KeyCheck>, change: Option<KeyChange>) -> Membership {
        Membership { site_keys: SiteKeys { current, change }, ..Membership::default() }
    }

    fn step(
        from: &Membership,
        wanted: Option<KeyCheck>,
        has_it: bool,
        trim: u64,
    ) -> Option<Membership> {
        let next = next_site_key_step(from, wanted, has_it, Slot(trim)..Slot(9))?;
        assert!(from.is_next_to(&next));
        Some(Membership { version: 0, ..next })
    }

    #[test]
    fn a_key_is_needed_before_it_is_used_and_until_its_last_slot_is_trimmed() {
        for (old, new) in [(None, NEW), (OLD, NEW), (OLD, None)] {
            let announced = with(old, Some(KeyChange::To(new)));
            let switched = with(new, Some(KeyChange::From { former: old, until: Slot(9) }));
            assert_eq!(step(&with(old, None), new, true, 0).unwrap(), announced);
            assert_eq!(step(&announced, new, true, 0).unwrap(), switched);
            assert_eq!(step(&switched, new, true, 8), None);
            assert_eq!(step(&switched, new, true, 9).unwrap(), with(new, None));
            assert_eq!(step(&with(new, None), new, true, 9), None);
        }
    }

    #[test]
    fn nothing_changes_until_every_keeper_has_the_key() {
        assert_eq!(step(&with(OLD, None), NEW, false, 0), None);
    }

    #[test]
    fn an_announced_key_is_not_forgotten_when_the_old_is_wanted_again() {
        let next = step(&with(OLD, Some(KeyChange::To(NEW))), OLD, true, 0).unwrap();
        assert!(next.site_keys.all().eq([NEW, OLD]));
    }
}
