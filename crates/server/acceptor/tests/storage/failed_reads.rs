//! Reads that fail, for a moment or for good. VA3, VA4, VA5 and VA6.

use std::sync::Arc;

use acceptor::Options;
use paxos::Slot;
use segments::Disk;

use crate::fragment_faults::{END, filled, scrub, value_files};
use crate::history::History;
use crate::node::{Node, OPTIONS, SEAT};

/// How many reads in a row fail.
const BURSTS: [u64; 5] = [1, 2, 4, 9, u32::MAX as u64];

fn assert_whole(history: &History, case: &str) {
    let shares = history.node.shares().into_iter().map(|it| it.tag);
    let dealt = history.leader.shares[history.leader.trim.0 as usize..].iter().map(|it| it.tag);
    assert!(shares.eq(dealt), "{case}: a share is gone");
    let held = history.held();
    let is_whole = history.live(Slot(0)..END).iter().all(|it| held.contains(it));
    assert!(is_whole, "{case}: a fragment is gone");
}

fn clean(history: &mut History) {
    scrub(history);
    history.release().unwrap();
    history.collect().unwrap();
    while history.node.storage.purge().unwrap() {}
}

#[test]
fn a_start_loses_nothing_whichever_of_its_reads_fail() {
    // Files that are large enough for a journal.
    let options = Options { segment_bytes: 4000, value_file_bytes: 4000, ..OPTIONS };
    let mut history = History::new(options);
    history.deal(END.0 as usize);
    for end in 1..=END.0 {
        history.send(end as usize).unwrap();
    }
    assert!(history.disk.list().unwrap().iter().any(|(name, _)| segments::is_journal(name)));
    let restarted = Arc::new(history.disk.fork());
    Node::start_with(&restarted, SEAT, options).unwrap();

    for found in [history.disk.fork(), history.disk.fork_synced(), restarted.fork()] {
        let counted = Arc::new(found.fork());
        Node::start_with(&counted, SEAT, options).unwrap();
        for (first, burst) in (0..counted.reads()).flat_map(|first| BURSTS.map(|it| (first, it))) {
            let disk = Arc::new(found.fork());
            disk.fail_reads(first..first + burst);
            _ = Node::start_with(&disk, SEAT, options);
            disk.fail_reads(0..0);
            history.node = Node::start_with(&disk, SEAT, options).unwrap();
            assert_whole(&history, &format!("{burst} reads from {first}"));
        }
    }
}

/// TG1.
#[test]
fn a_device_that_serves_nothing_is_not_asked_again_until_it_does() {
    let history = filled();
    let reader = history.node.storage.share_reader();
    let span = reader.span();
    history.disk.fail_reads(0..u64::MAX);
    assert!(reader.fetch(span.start..span.start + 1).unwrap().shares.is_empty());
    assert!(!reader.can_read());
    assert!(!reader.can_read(), "it forgot the fault");
    history.disk.fail_reads(0..0);
    assert!(reader.can_read());
}

#[test]
fn the_scrub_and_cleaning_lose_nothing_whichever_of_their_reads_fail() {
    let with_garbage = || {
        let mut history = filled();
        history.kill(|address| address.index > 0);
        history
    };
    let mut counted = with_garbage();
    let reads_before = counted.disk.reads();
    clean(&mut counted);
    for first in 0..counted.disk.reads() - reads_before {
        for burst in BURSTS {
            let (mut history, case) = (with_garbage(), format!("{burst} reads from {first}"));
            history.disk.fail_reads(first..first + burst);
            clean(&mut history);
            history.disk.fail_reads(0..0);
            clean(&mut history);
            assert_whole(&history, &case);
            history.node = Node::start(&history.disk);
            assert_whole(&history, &case);
        }
    }
}

#[test]
fn a_bad_sector_in_any_file_is_repaired_unaided() {
    for (name, bytes) in filled().disk.list().unwrap() {
        for at in (0..bytes as usize).step_by(37) {
            let mut history = filled();
            history.disk.break_sector(&name, at);
            history.node = Node::start(&history.disk);
            history.node.shares();
            clean(&mut history);
            history.catch_up();
            clean(&mut history);
            assert_whole(&history, &format!("byte {at} of {name}"));
            assert_eq!(history.node.damaged(), [0; 0], "byte {at} of {name}");
        }
    }
}

#[test]
fn files_that_cannot_be_read_go_once_their_values_are_dead() {
    let mut history = filled();
    history.disk.fail_reads(0..u64::MAX);
    history.leader.committed = END;
    history.kill(|_| true);
    clean(&mut history);
    assert_eq!(value_files(&history.disk), []);
}
