//! Short histories, right and wrong, and what the checker makes of each.

use super::*;

const A: Key = Key { patient: 1, record: 0 };
const B: Key = Key { patient: 1, record: 1 };
const PUT_A: Operation = Operation::Put { key: A, bytes: 16 };
const PUT_B: Operation = Operation::Put { key: B, bytes: 16 };
const PUT_BOTH: Operation = Operation::Txn { first: A, count: 2, bytes: 16 };
const EARLIER_RUN: OperationId = u64::MAX;

fn swap(expected: Revision) -> Operation {
    Operation::Swap { key: A, expected, bytes: 16 }
}

fn done(revision: Revision) -> Outcome {
    Ok(Answer { shard: 0, revision, changed: true, seen: Vec::new(), seen_bytes: 0 })
}

fn saw(key: Key, revision: Revision, value: Option<(Revision, OperationId)>) -> Outcome {
    let version = value.map(|(written_at, writer)| Version { written_at, writer });
    Ok(Answer { shard: 0, revision, changed: false, seen: vec![(key, version)], seen_bytes: 0 })
}

fn refused() -> Outcome {
    Err(Failure::Refused("no leader".into()))
}

fn unknown() -> Outcome {
    Err(Failure::Unknown("timed out".into()))
}

impl Checker {
    fn call(&mut self, operation: Operation, outcome: Outcome) -> OperationId {
        let id = self.begin(operation);
        self.end(id, &outcome);
        id
    }

    fn read(&mut self, key: Key, revision: Revision, value: Option<(Revision, OperationId)>) {
        self.call(Operation::Get(key), saw(key, revision, value));
    }
}

#[track_caller]
fn passes(history: impl FnOnce(&mut Checker)) {
    let mut checker = Checker::default();
    history(&mut checker);
    assert_eq!(checker.finish().first, [""; 0]);
}

#[track_caller]
fn fails(reason: &str, history: impl FnOnce(&mut Checker)) {
    let mut checker = Checker::default();
    history(&mut checker);
    let found = checker.finish().first;
    assert!(found.len() == 1 && found[0].contains(reason), "{found:?}");
}

#[test]
fn a_read_may_miss_only_a_write_that_it_overlaps() {
    passes(|c| {
        let old = c.call(PUT_A, done(2));
        let read = c.begin(Operation::Get(A));
        c.call(PUT_A, done(3));
        c.end(read, &saw(A, 2, Some((2, old))));
    });
    fails("though 3 was reached", |c| {
        let old = c.call(PUT_A, done(2));
        c.call(PUT_A, done(3));
        c.read(A, 2, Some((2, old)));
    });
    fails("was replaced at 3", |c| {
        let old = c.call(PUT_A, done(2));
        c.call(PUT_A, done(3));
        c.read(A, 3, Some((2, old)));
    });
}

#[test]
fn a_read_is_never_older_than_an_earlier_read() {
    fails("though 3 was reached", |c| {
        let old = c.call(PUT_A, done(2));
        let new = c.begin(PUT_A);
        c.read(A, 3, Some((3, new)));
        c.read(A, 2, Some((2, old)));
    });
}

#[test]
fn revisions_are_unique_and_rise_within_a_shard() {
    fails("two writes were given revision 2", |c| {
        let slow = c.begin(PUT_A);
        c.call(PUT_B, done(2));
        c.end(slow, &done(2));
    });
    fails("though 5 was reached", |c| {
        c.call(PUT_A, done(5));
        c.call(PUT_B, done(4));
    });
    passes(|c| {
        c.call(PUT_A, done(5));
        c.call(PUT_B, done(4).map(|answer| Answer { shard: 1, ..answer }));
    });
}

#[test]
fn only_a_delete_makes_a_value_disappear() {
    fails("nobody deleted it", |c| {
        c.call(PUT_A, done(2));
        c.read(A, 3, None);
    });
    passes(|c| {
        c.call(PUT_A, done(2));
        let delete = c.begin(Operation::Delete(A));
        c.read(A, 3, None);
        c.read(A, 4, None);
        c.end(delete, &done(3));
    });
    fails("revision 4 was gone at 5", |c| {
        c.call(PUT_A, done(2));
        c.call(Operation::Delete(A), unknown());
        c.read(A, 3, None);
        c.call(PUT_A, done(4));
        c.read(A, 5, None);
    });
}

#[test]
fn a_deleted_value_stays_deleted() {
    fails("was replaced at 3", |c| {
        let old = c.call(PUT_A, done(2));
        c.call(Operation::Delete(A), done(3));
        c.read(A, 4, Some((2, old)));
    });
}

#[test]
fn a_refused_write_never_appears() {
    fails("a write that was refused", |c| {
        let write = c.call(PUT_A, refused());
        c.read(A, 2, Some((2, write)));
    });
    fails("its answer says otherwise", |c| {
        let write = c.begin(PUT_A);
        c.read(A, 2, Some((2, write)));
        c.end(write, &refused());
    });
}

#[test]
fn a_write_of_unknown_outcome_may_happen_late_but_once_and_whole() {
    passes(|c| {
        let late = c.call(PUT_A, unknown());
        c.call(PUT_A, done(2));
        c.read(A, 3, Some((3, late)));
    });
    fails("done at another time", |c| {
        let twice = c.call(PUT_A, unknown());
        c.read(A, 2, Some((2, twice)));
        c.read(A, 3, Some((3, twice)));
    });
    fails("was replaced at 3", |c| {
        let old = c.call(PUT_B, done(2));
        let half = c.call(PUT_BOTH, unknown());
        c.read(A, 3, Some((3, half)));
        c.read(B, 3, Some((2, old)));
    });
    passes(|c| {
        let early = c.call(PUT_BOTH, unknown());
        c.call(Operation::Delete(B), done(3));
        (4..8).for_each(|revision| c.read(B, revision, None));
        c.read(A, 8, Some((2, early)));
    });
}

#[test]
fn one_of_two_competing_swaps_wins() {
    for (first, second) in [(3, 4), (4, 3)] {
        let reason = if first < second { "was replaced at 3" } else { "disagree" };
        fails(reason, |c| {
            c.call(PUT_A, done(2));
            let rival = c.begin(swap(2));
            c.call(swap(2), done(first));
            c.end(rival, &done(second));
        });
    }
    fails("nobody deleted it", |c| {
        c.call(swap(0), done(2));
        c.call(swap(0), done(9));
    });
    passes(|c| {
        c.call(PUT_A, done(2));
        let winner = c.begin(swap(2));
        c.call(swap(2), saw(A, 3, Some((3, winner))));
        c.end(winner, &done(3));
    });
}

#[test]
fn an_earlier_run_leaves_each_key_one_value() {
    passes(|c| {
        let read = c.begin(Operation::Get(A));
        c.call(PUT_A, done(9));
        c.end(read, &saw(A, 8, Some((2, EARLIER_RUN))));
    });
    fails("revision 2 is from a write", |c| {
        c.read(A, 8, Some((2, EARLIER_RUN)));
        c.read(A, 8, Some((2, EARLIER_RUN - 1)));
    });
    fails("revision 10 is from a write", |c| {
        c.call(PUT_A, done(9));
        c.read(A, 10, Some((10, EARLIER_RUN)));
    });
}

#[test]
fn a_new_kind_of_wrong_answer_is_shown_however_late_it_comes() {
    let mut checker = Checker::default();
    (0..100).for_each(|revision| checker.record(Wrong::RevisionReused(revision)));
    (0..100).for_each(|revision| checker.record(Wrong::Disowned(revision)));
    assert_eq!(checker.finish().first[FINDINGS_KEPT..], [Wrong::Disowned(0).to_string()]);
}
