//! The key that several calls for a lock share, under one lease: who may delete it.

use etcd_proto::compare::{CompareResult, CompareTarget, TargetUnion};
use etcd_proto::*;
use itertools::Itertools;
use records::Request;

use crate::leases::{grant, leased};
use crate::rig::*;

const KEY: &str = "ward/1";
const FIRST_TRY: u64 = 1 << 60;

fn guarded(result: CompareResult, revision: i64, claimant: u64, step: Request) -> Request {
    let compare = Compare {
        key: bytes(KEY),
        result: result.into(),
        target: CompareTarget::Mod.into(),
        target_union: Some(TargetUnion::ModRevision(revision)),
        claimant,
        ..Default::default()
    };
    let (compare, success) = (vec![compare], vec![operation(step)]);
    Request::Txn(TxnRequest { compare, success, failure: Vec::new() })
}

/// As Go's `Mutex` takes a lock.
fn put_if_absent() -> Request {
    guarded(CompareResult::Equal, 0, 0, leased(KEY, 1))
}

impl Rig {
    fn with_lease() -> Self {
        let mut rig = Self::new(FOREVER);
        rig.call(grant(1, 60)).unwrap();
        rig
    }

    /// It first finds the key in its way, if that is there.
    fn enter(&mut self) -> i64 {
        let seen = self.revision();
        for below in [1, seen + 1] {
            if self.revision() == seen {
                self.write(guarded(CompareResult::Less, below, FIRST_TRY, leased(KEY, 1))).unwrap();
            }
        }
        self.revision()
    }

    /// Returns whether the key stays.
    fn leave(&mut self, entry: i64) -> bool {
        self.write(guarded(CompareResult::Equal, entry, FIRST_TRY, delete(KEY, ""))).unwrap();
        self.has(KEY)
    }
}

/// TD1
#[test]
fn the_last_call_to_leave_deletes_the_key_whichever_it_is() {
    let mut rig = Rig::with_lease();
    for order in (0..3).permutations(3) {
        let entries = [(); 3].map(|()| rig.enter());
        let stays = [0, 0, 1, 2].map(|at| rig.leave(entries[order[at]]));
        assert_eq!(stays, [true, true, true, false], "{order:?}");
    }
    rig.rows();
}

#[test]
fn no_call_deletes_a_key_that_a_library_has_made_or_taken_for_its_own() {
    let mut rig = Rig::with_lease();
    let entry = rig.enter();
    rig.write(put_if_absent()).unwrap();
    assert!(rig.leave(entry));

    rig.write_all([delete(KEY, ""), put_if_absent()]);
    let entry = rig.enter();
    assert!(rig.leave(entry));
}

#[test]
fn no_call_deletes_a_key_whose_holder_has_proclaimed() {
    let mut rig = Rig::with_lease();
    let early = rig.enter();
    rig.write(leased(KEY, 1)).unwrap();
    assert!(rig.leave(early));
    let late = rig.enter();
    assert!(rig.leave(late) && rig.leave(early));
}

/// TH9. Nothing here has a request id, as if those were forgotten.
#[test]
fn only_the_try_that_has_taken_the_lead_can_leave_it() {
    let mut rig = Rig::with_lease();
    for taker in [FIRST_TRY, FIRST_TRY + 1] {
        let entry = rig.enter();
        rig.write(guarded(CompareResult::Equal, entry, taker, put_if_absent())).unwrap();
        assert_eq!(rig.leave(entry), taker != FIRST_TRY);
    }
}
