//! Files of fragments that rot, vanish, belong to someone else, or fill the disk.

use acceptor::{Contents, Options};
use paxos::{Address, Reply, Request, Slot};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use segments::{Disk, MemoryDisk};

use crate::history::History;
use crate::node::{Node, OPTIONS, SEAT};

pub const END: Slot = Slot(24);
const COMMITTED: Slot = Slot(20);

/// A node that has taken its slots one at a time. The first half are trimmed, and it was restarted.
pub fn filled() -> History {
    let mut history = History::new(OPTIONS);
    history.deal(END.0 as usize);
    for end in 1..=END.0 {
        (history.leader.committed, history.leader.trim) = (Slot(end).min(COMMITTED), Slot(end / 2));
        history.send(end as usize).unwrap();
    }
    history.node = Node::start(&history.disk);
    history
}

pub fn value_files(disk: &MemoryDisk) -> Vec<(String, u64)> {
    disk.list().unwrap().into_iter().filter(|(name, _)| name.ends_with(".values")).collect()
}

fn value_bytes(disk: &MemoryDisk) -> u64 {
    value_files(disk).iter().map(|(_, bytes)| bytes).sum()
}

pub fn scrub(history: &History) {
    let mut from = Some(Address::default());
    while let Some(address) = from {
        from = history.node.storage.share_reader().scrub_fragments(address, 200).unwrap();
    }
}

/// The node must report just the slots that lack a fragment, and then have all for good.
fn repair(mut history: History) -> usize {
    let (reported, held) = (history.node.damaged(), history.held());
    let all = history.live(Slot(0)..END);
    assert!(held.iter().all(|fragment| all.contains(fragment)));
    let mut lacking =
        Vec::from_iter(all.iter().filter(|it| !held.contains(it)).map(|it| it.address.slot.0));
    lacking.dedup();
    assert_eq!(reported, lacking);

    history.catch_up();
    for _ in 0..2 {
        history.release().unwrap();
        history.collect().unwrap();
        scrub(&history);
        assert_eq!((history.held(), history.node.damaged()), (all.clone(), vec![]));
        history.node = Node::start(&history.disk);
    }
    reported.len()
}

#[test]
fn any_flipped_bit_is_harmless_or_reported_and_repaired() {
    let mut found = 0;
    for (name, bytes) in value_files(&filled().disk) {
        for at in (0..bytes as usize).step_by(11) {
            let mut history = filled();
            history.disk.edit(&name, |bytes| bytes[at] ^= 1);
            history.node = Node::start(&history.disk);
            scrub(&history);
            history.release().unwrap();
            history.collect().unwrap();
            found += repair(history);
        }
    }
    assert!(found > 300, "{found}");
}

#[test]
fn a_file_that_is_deleted_or_cut_short_is_reported_after_a_scrub_and_a_release() {
    let harms: [fn(&MemoryDisk, &str); 3] = [
        |disk, name| disk.remove(name).unwrap(),
        |disk, name| disk.edit(name, Vec::clear),
        |disk, name| disk.edit(name, |bytes| bytes.truncate(100)),
    ];
    for (name, _) in value_files(&filled().disk) {
        for (harm, restarts) in harms.into_iter().flat_map(|it| [(it, true), (it, false)]) {
            let mut history = filled();
            // This opens every file.
            history.check(COMMITTED);
            harm(&history.disk, &name);
            if restarts {
                history.node = Node::start(&history.disk);
            }
            history.leader.committed = END;
            scrub(&history);
            history.release().unwrap();
            history.collect().unwrap();
            assert!(repair(history) > 0, "{name}");
        }
    }
}

/// No release covers these, and they may be needed to recover the slot.
#[test]
fn an_uncommitted_slot_that_has_lost_a_fragment_is_damaged_in_the_first_promise() {
    let mut history = filled();
    history.disk.remove(&value_files(&history.disk).pop().unwrap().0).unwrap();
    history.node = Node::start(&history.disk);
    history.leader.succeed(END.0 as usize);
    let replies = history.node.handle([history.leader.prepare()]).unwrap();
    let [Reply::Promise(promise)] = &replies[..] else { panic!("no promise") };
    assert_eq!(promise.damaged.last().map(|slots| slots.end), Some(END));
}

#[test]
fn a_fragment_that_rots_before_its_compaction_is_reported() {
    let mut history = filled();
    history.disk.edit(&value_files(&history.disk)[0].0, |bytes| bytes[40] ^= 1);
    history.kill(|address| address.index > 0);
    history.release().unwrap();
    history.collect().unwrap();
    assert_eq!(history.node.damaged(), [0]);
    repair(history);
}

#[test]
fn shares_come_with_their_fragments_only_during_recovery() {
    let mut history = filled();
    for is_recovering in [false, true] {
        if is_recovering {
            history.leader.succeed(END.0 as usize);
        }
        let fetch = Request::Fetch(history.leader.session(), Slot(0)..END, u32::MAX, true);
        let replies = history.node.handle([history.leader.prepare(), fetch]).unwrap();
        let Reply::Fetched(_, fetched) = &replies[1] else { panic!("nothing fetched") };
        let mut due = history.leader.shares[history.leader.trim.0 as usize..].to_vec();
        due.iter_mut().filter(|_| !is_recovering).for_each(|share| share.fragments.clear());
        assert_eq!(fetched.shares, due);
    }
}

#[test]
fn without_its_hard_state_a_node_keeps_no_fragment() {
    let mut history = filled();
    ["ledger.a", "ledger.b"].iter().for_each(|name| history.disk.remove(name).unwrap());
    history.node = Node::start(&history.disk);
    assert_eq!(value_files(&history.disk), []);
}

#[test]
fn a_file_that_was_truncated_goes_once_the_rest_of_it_is_dead() {
    let mut history = filled();
    history.leader.succeed(COMMITTED.0 as usize + 1);
    history.leader.committed = COMMITTED + 1;
    // The term's first slot has no values, and brings the truncation.
    history.leader.deal(1);
    history.send(history.leader.shares.len()).unwrap();
    history.kill(|_| true);
    history.release().unwrap();
    // A file that is all dead needs no room to go.
    history.disk.set_capacity(0);
    history.collect().unwrap();
    assert_eq!(value_files(&history.disk), []);
}

#[test]
fn a_release_frees_a_full_disk_though_every_file_has_survivors() {
    const ROOM_BYTES: u64 = 40_000;
    for quota_bytes in [None, Some(ROOM_BYTES)] {
        // An eighth of the reserve stays free, which is room for a compaction.
        let options = Options { quota_bytes, reserve_bytes: 8000, ..OPTIONS };
        let mut history = History::new(options);
        if quota_bytes.is_none() {
            history.disk.set_capacity(ROOM_BYTES + options.reserve_bytes);
        }
        history.deal(400);
        let fill = |history: &mut History| {
            for end in history.node.rules.hard_state().end.0 as usize..400 {
                let accept = history.leader.accept(end..end + 1);
                history.node.handle([history.leader.prepare(), accept]).unwrap();
            }
            assert!(history.node.storage.share_reader().health().full);
            history.node.rules.hard_state().end
        };
        let full_at = fill(&mut history);
        history.node = Node::start_with(&history.disk, SEAT, options).unwrap();

        history.leader.committed = full_at;
        history.kill(|address| address.index > 0);
        let before = value_bytes(&history.disk);
        history.release().unwrap();
        history.collect().unwrap();
        assert!(value_bytes(&history.disk) < before / 2);
        assert!(!history.node.storage.share_reader().health().low_on_space);
        assert!(fill(&mut history).0 > full_at.0 * 5 / 4);
        history.disk.crash(&mut SmallRng::seed_from_u64(0));
        history.node = Node::start_with(&history.disk, SEAT, options).unwrap();
        history
            .check(Contents::read(history.disk.clone()).unwrap().watermarks.unverified().committed);
    }
}

#[test]
fn with_no_byte_free_a_node_starts_takes_a_release_and_drops_the_files_that_are_dead() {
    let mut history = filled();
    history.disk.set_capacity(0);
    history.node = Node::start(&history.disk);
    history.leader.committed = END;
    history.kill(|address| address.slot < Slot(12) || address.index > 0);
    let before = value_bytes(&history.disk);
    history.release().unwrap();
    history.collect().unwrap();
    assert!(value_bytes(&history.disk) < before * 2 / 3);
    assert_eq!(history.held(), history.live(Slot(0)..END));
}

#[test]
fn a_full_disk_turns_a_backfill_away_and_keeps_its_gap() {
    let mut history = History::new(OPTIONS);
    history.deal(10);
    (history.leader.committed, history.leader.trim) = (Slot(10), Slot(9));
    history.send(10).unwrap();
    history.disk.set_capacity(0);
    history.node.handle([]).unwrap();
    let replies = history.backfill(Slot(0)..Slot(9)).unwrap();
    assert!(matches!(&replies[..], [Reply::Accepted { gap, .. }] if *gap == (Slot(0)..Slot(9))));

    history.disk.set_capacity(20_000);
    history.node.handle([]).unwrap();
    history.catch_up();
    assert_eq!(history.held(), history.live(Slot(0)..Slot(10)));
}

#[test]
fn a_failed_sync_of_fragments_yields_no_reply_and_no_share() {
    let mut history = filled();
    history.deal(2);
    history.send(END.0 as usize + 1).unwrap();
    history.disk.fail_next_sync();
    assert!(history.send(END.0 as usize + 2).is_err());
    history.node = Node::start(&history.disk);
    assert_eq!(history.node.rules.hard_state().end, END + 1);
    history.check(COMMITTED);
}

/// Only the writer runs, as if the collector's thread were waiting for a slow disk.
#[test]
fn the_writer_does_not_run_ahead_of_releases_that_are_unread() {
    let mut history = History::new(OPTIONS);
    history.deal(200);
    for end in 1..=200 {
        let accept = history.leader.accept(end - 1..end);
        history.node.handle([history.leader.prepare(), accept]).unwrap();
        history.leader.committed = Slot(end as u64);
        history.kill(|_| true);
        history.release().unwrap();
        let held = value_bytes(&history.disk);
        assert!(held < 12 * OPTIONS.value_file_bytes, "{held} bytes after {end} slots");
    }
}

/// DK2.
#[test]
fn a_low_disk_frees_the_dead_fragments_of_its_open_file() {
    let mut history = History::new(Options {
        value_file_bytes: 1 << 20,
        reserve_bytes: 40_000,
        quota_bytes: Some(1000),
        ..OPTIONS
    });
    history.deal(10);
    history.send(10).unwrap();
    history.leader.committed = Slot(10);
    history.kill(|_| true);
    history.release().unwrap();
    assert!(value_bytes(&history.disk) > 1000);
    (0..2).for_each(|_| history.collect().unwrap());
    assert_eq!(value_bytes(&history.disk), 0);
}
