//! History is kept as long as it is promised, and no longer.

use std::cell::Cell;
use std::time::Duration;

use bytes::Bytes;
use etcd_proto::{RangeRequest, RangeResponse};
use prost::Message;
use records::{History, Rejection, Request, Retention};
use store::{Row, Scan, Snapshot, Uptime, View};

use crate::rig::*;

#[test]
fn history_expires_by_age_and_an_idle_store_writes_nothing() {
    let hour = Duration::from_secs(3600);
    let mut rig = Rig::new(Retention { age: hour, ..FOREVER });
    rig.write_all([put("k", "first")]);
    (rig.now, rig.since_last_run) = (rig.now + 10 * hour, Some(10 * hour));
    rig.write_all([put("k", "second")]);

    (rig.now, rig.since_last_run) = (rig.now + hour, Some(hour));
    rig.settle();
    assert_eq!(rig.value_at("k", 2), Ok(Some("first".into())));

    rig.now += Duration::from_secs(1);
    rig.settle();
    assert_eq!(rig.value_at("k", 2), Err(Rejection::Compacted));
    assert_eq!(rig.value_at("k", 3), Ok(Some("second".into())));

    let logged_bytes = rig.logged_bytes;
    rig.now += 100 * hour;
    rig.settle();
    assert_eq!((rig.logged_bytes, rig.rows()), (logged_bytes, 3));
}

/// The versions that are read ahead for a sweep outlive the term that began it.
#[test]
fn a_sweep_that_is_lost_with_its_term_is_done_again_in_full() {
    for lost_runs in 1..5 {
        let mut rig = Rig::new(FOREVER);
        for round in 0..80 {
            rig.write_all((0..100).map(|key| put(key, bytes(round))));
        }
        rig.write_all([compact(rig.revision())]);
        (0..lost_runs).for_each(|_| drop(rig.execute(Vec::new())));
        rig.lead_again();
        rig.settle();
        assert_eq!(rig.rows(), 1 + 2 * 100);
    }
}

const MINUTE: Duration = Duration::from_secs(60);

fn wait_minutes(rig: &mut Rig, minutes: usize) {
    for _ in 0..minutes {
        rig.now += MINUTE;
        rig.settle();
    }
}

#[test]
fn history_expires_on_time_after_the_clock_was_ahead() {
    for ahead in [10 * MINUTE, 500_000 * MINUTE] {
        let mut rig = Rig::new(Retention { age: 60 * MINUTE, ..FOREVER });
        rig.now += ahead;
        rig.write_all([put("other", "dated ahead")]);
        rig.now -= ahead;
        rig.write_all([put("k", "secret"), delete("k", "")]);

        wait_minutes(&mut rig, 60);
        assert_eq!(rig.value_at("k", 3), Ok(Some("secret".into())));
        wait_minutes(&mut rig, 1);
        assert_eq!(rig.value_at("k", 3), Err(Rejection::Compacted));

        let logged_bytes = rig.logged_bytes;
        wait_minutes(&mut rig, 100);
        assert_eq!((rig.logged_bytes, rig.rows()), (logged_bytes, 3));
    }
}

/// Deletes a record while the clock is ahead, and puts the clock right.
fn rig_after_a_setback(ahead: u32) -> Rig {
    let mut rig = Rig::new(Retention { age: 60 * MINUTE, ..FOREVER });
    rig.now += ahead * MINUTE;
    rig.write_all([put("k", "secret"), delete("k", "")]);
    rig.now -= ahead * MINUTE;
    rig.write_all([put("other", "dated right")]);
    rig
}

#[test]
fn time_without_a_leader_counts_after_the_clock_was_ahead() {
    for (ahead, outage) in
        [(10, 30u32), (10, 61), (50, 50), (100, 61), (500_000, 30), (500_000, 900)]
    {
        let mut rig = rig_after_a_setback(ahead);
        rig.now += outage * MINUTE;
        rig.since_last_run = Some(outage * MINUTE);
        rig.settle();
        rig.since_last_run = Some(MINUTE);
        if outage < 60 {
            wait_minutes(&mut rig, 60 - outage as usize);
            assert_eq!(rig.value_at("k", 2), Ok(Some("secret".into())));
        }
        wait_minutes(&mut rig, 1);
        assert_eq!(rig.value_at("k", 2), Err(Rejection::Compacted), "{ahead}, {outage}");
    }
}

#[test]
fn old_dates_move_with_a_clock_that_is_set_and_not_with_an_outage() {
    let mut rig = Rig::new(Retention { age: 60 * MINUTE, ..FOREVER });
    rig.write_all([put("k", "first"), put("k", "second")]);
    let (start, since) = (rig.now, rig.history().since.unwrap());
    // A fall, an outage, the clock put right unseen, and the clock set forward in plain sight.
    let steps = [
        (-9000, None, -9000),
        (-8970, None, -9000),
        (30, None, 0),
        (530, Some(Duration::ZERO), 500),
    ];
    for (minutes, since_last_run, moved_minutes) in steps {
        rig.now = start - 9000 * MINUTE + (9000 + minutes) as u32 * MINUTE;
        rig.since_last_run = since_last_run;
        rig.settle();
        assert_eq!(rig.history().since, since.checked_add_signed(60 * moved_minutes), "{minutes}");
    }
}

/// TO7.
#[test]
fn old_dates_stay_while_a_full_disk_holds_up_the_housekeeping() {
    let mut rig = Rig::new(Retention { age: 60 * MINUTE, ..FOREVER });
    rig.write_all([put("k", "first"), put("k", "second")]);
    let since = rig.history().since;
    rig.since_last_run = Some(MINUTE);
    for room_bytes in [0, u64::MAX] {
        rig.room.bytes = room_bytes;
        wait_minutes(&mut rig, 10);
    }
    assert_eq!(rig.history().since, since);
}

/// K106.
#[test]
fn starts_with_the_clocks_ahead_cost_no_history() {
    for (ahead, is_put_right) in [(10, false), (500_000, false), (500_000, true)] {
        let mut rig = Rig::new(Retention { age: 60 * MINUTE, ..FOREVER });
        rig.write_all([put("k", "first"), put("k", "second")]);
        let since = rig.history().since;
        for _ in 0..3 {
            rig.now += ahead * MINUTE;
            rig.write_all([put("other", "")]);
            wait_minutes(&mut rig, 5);
        }
        assert_eq!(rig.history().since, since, "the leaps may have been outages");
        if is_put_right {
            rig.now -= 3 * ahead * MINUTE;
            rig.settle();
        }
        assert_history_lasts_an_hour(&mut rig, 15);
    }
}

fn set_uptime(boot: u128, minutes: u32) {
    UPTIME.set(Some(Uptime { boot, since_boot: minutes * MINUTE }));
}

/// All keepers are down for longer than the age, and the next leader runs on the machine `boot`.
fn assert_an_outage_counts(boot: u128) {
    for (ahead, outage) in [(0, 65), (10, 65), (65, 65), (100, 65), (500_000, 65), (500_000, 900)] {
        set_uptime(1, 7);
        let mut rig = rig_after_a_setback(ahead);
        rig.now += outage * MINUTE;
        set_uptime(boot, 7 + outage);
        rig.settle();
        assert_eq!(rig.value_at("k", 2), Err(Rejection::Compacted), "the outage did not count");
    }
}

/// OP11.
#[test]
fn an_outage_counts_on_the_machine_that_led() {
    assert_an_outage_counts(1);
}

/// TZ5. Both clocks are read in whole seconds.
#[test]
fn an_outage_counts_in_full_though_the_uptime_is_rounded_down() {
    set_uptime(1, 7);
    let mut rig = Rig::new(Retention { age: 60 * MINUTE, ..FOREVER });
    rig.write_all([put("k", "secret"), delete("k", "")]);
    rig.now += 61 * MINUTE + Duration::from_secs(1);
    set_uptime(1, 7 + 61);
    rig.settle();
    assert_eq!(rig.value_at("k", 2), Err(Rejection::Compacted));
}

/// Open bug OP11.
#[test]
#[should_panic(expected = "the outage did not count")]
fn an_outage_counts_after_a_reboot_or_on_another_machine() {
    assert_an_outage_counts(2);
}

#[test]
fn no_uptime_lets_a_clock_that_is_ahead_cost_history() {
    // The same machine after 20 minutes, and one that has been up for long.
    for (boot, uptime) in [(1, 27), (2, 900_000)] {
        for (behind, ahead) in [(0, 10), (0, 500_000), (500_000, 0), (100, 100)] {
            set_uptime(1, 7);
            let mut rig = Rig::new(Retention { age: 60 * MINUTE, ..FOREVER });
            let right = rig.now;
            rig.write_all([put("k", "first")]);
            rig.now -= behind * MINUTE;
            rig.write_all([put("k", "second")]);
            rig.now = right + (20 + ahead) * MINUTE;
            set_uptime(boot, uptime);
            rig.settle();
            rig.since_last_run = Some(MINUTE);
            wait_minutes(&mut rig, 40);
            assert_eq!(rig.value_at("k", 2), Ok(Some("first".into())), "{boot} {behind} {ahead}");
        }
    }
}

/// These are also the readings of a clock that fell behind, and made up for it during a restart.
#[test]
fn an_outage_that_no_keeper_saw_delays_expiry_by_no_more_than_its_length() {
    for (ahead, outage) in
        [(10, 30u32), (10, 61), (50, 50), (100, 61), (500_000, 30), (500_000, 900)]
    {
        let mut rig = rig_after_a_setback(ahead);
        rig.now += outage * MINUTE;
        rig.settle();
        wait_minutes(&mut rig, 60);
        assert_eq!(rig.value_at("k", 2), Ok(Some("secret".into())), "{ahead}, {outage}");
        wait_minutes(&mut rig, 1);
        assert_eq!(rig.value_at("k", 2), Err(Rejection::Compacted), "{ahead}, {outage}");
    }
}

#[test]
fn a_clock_that_falls_back_and_is_put_right_costs_no_history() {
    let mut rig = Rig::new(Retention { age: 60 * MINUTE, ..FOREVER });
    rig.write_all([put("k", "first"), put("k", "second")]);
    rig.now -= 500_000 * MINUTE;
    wait_minutes(&mut rig, 5);
    rig.now += 500_000 * MINUTE;
    wait_minutes(&mut rig, 55);
    assert_eq!(rig.value_at("k", 2), Ok(Some("first".into())));
    wait_minutes(&mut rig, 1);
    assert_eq!(rig.value_at("k", 2), Err(Rejection::Compacted));
}

/// The record was overwritten this many minutes ago. It must last the hour, and not much longer.
fn assert_history_lasts_an_hour(rig: &mut Rig, minutes_gone: usize) {
    rig.since_last_run = Some(MINUTE);
    wait_minutes(rig, 60 - minutes_gone);
    assert_eq!(rig.value_at("k", 2), Ok(Some("first".into())));
    wait_minutes(rig, 1);
    assert_eq!(rig.value_at("k", 2), Err(Rejection::Compacted));
}

#[test]
fn leaders_whose_clocks_differ_cost_no_history() {
    // After a restart of all keepers, none knows how long ago the last run was.
    for since_last_run in [None, Some(Duration::ZERO)] {
        for (skew, is_idle) in [(3, false), (3, true), (35, false), (35, true), (100, false)] {
            let mut rig = Rig::new(Retention { age: 60 * MINUTE, ..FOREVER });
            rig.write_all([put("k", "first"), put("k", "second")]);
            for _ in 0..25 {
                for now in [rig.now - skew * MINUTE, rig.now] {
                    (rig.now, rig.since_last_run) = (now, since_last_run);
                    rig.write_all((!is_idle).then(|| put("other", "")));
                    rig.settle();
                }
                rig.since_last_run = Some(MINUTE);
                wait_minutes(&mut rig, 1);
            }
            assert_history_lasts_an_hour(&mut rig, 25);
        }
    }
}

#[test]
fn a_clock_that_is_put_right_in_steps_costs_no_history() {
    let seen = Some(Duration::ZERO);
    for (between, since_last_run) in [(10, None), (300_000, None), (10, seen), (499_000, seen)] {
        let mut rig = Rig::new(Retention { age: 60 * MINUTE, ..FOREVER });
        rig.write_all([put("k", "first"), put("k", "second")]);
        let right = rig.now;
        for behind in [500_000, between, 0] {
            (rig.now, rig.since_last_run) = (right - behind * MINUTE, since_last_run);
            rig.write_all([put("other", "")]);
        }
        assert_history_lasts_an_hour(&mut rig, 0);
    }
}

#[test]
fn what_is_written_while_the_clock_is_behind_keeps_its_history() {
    for since_last_run in [None, Some(Duration::ZERO)] {
        for (behind, minutes_behind) in [(10, 1), (120, 1), (120, 200), (500_000, 200)] {
            let mut rig = Rig::new(Retention { age: 60 * MINUTE, ..FOREVER });
            rig.write_all([put("k", "older")]);
            rig.now -= behind * MINUTE;
            rig.settle();
            for _ in 0..minutes_behind {
                wait_minutes(&mut rig, 1);
                rig.write_all([put("k", "first")]);
            }
            let revision = rig.revision();
            rig.write_all([put("k", "second")]);
            (rig.now, rig.since_last_run) = (rig.now + behind * MINUTE, since_last_run);
            rig.settle();

            rig.since_last_run = Some(MINUTE);
            wait_minutes(&mut rig, 60);
            assert_eq!(rig.value_at("k", revision), Ok(Some("first".into())), "{behind}");
            wait_minutes(&mut rig, 1);
            assert_eq!(rig.value_at("k", revision), Err(Rejection::Compacted), "{behind}");
        }
    }
}

#[test]
fn a_clock_that_is_set_forward_costs_no_history() {
    for ahead in [10, 500_000] {
        let mut rig = Rig::new(Retention { age: 60 * MINUTE, ..FOREVER });
        rig.write_all([put("k", "first"), put("k", "second")]);
        (rig.now, rig.since_last_run) = (rig.now + ahead * MINUTE, Some(Duration::ZERO));
        rig.write_all([put("other", "")]);
        assert_history_lasts_an_hour(&mut rig, 0);
    }
}

#[test]
fn history_stays_at_its_size_under_full_batches() {
    // More than one batch, since the newest is never swept.
    let mut rig = Rig::new(Retention { bytes: 500_000, ..FOREVER });
    rig.write_all((0..4000).map(|n| put(n % 50, vec![0; 59])));
    for _ in 0..20 {
        rig.write_all((0..4000).map(|n| put(n % 50, vec![0; 59])));
        let versions = rig.rows() - 1 - 2 * 50;
        assert!((4900..=5100).contains(&versions), "{versions} past versions of 100 bytes");
    }
    assert_eq!(rig.value_at("7", rig.revision() - 5100), Err(Rejection::Compacted));
    assert!(rig.value_at("7", rig.revision() - 4900).unwrap().is_some());
}

#[test]
fn by_default_history_may_take_a_quarter_of_the_live_bytes_and_at_least_4_gib() {
    let default = Retention::from(&config::Tuning::default());
    assert_eq!(default.bytes, 4 << 30);
    let given = config::Tuning { history_bytes: Some(50_000), ..Default::default() };
    let scaled = Retention { bytes: 50_000, ..default };
    // 3 MB of records, so a quarter of all is 1 MB.
    for (retention, expected) in [(scaled, 950_000..1_150_000), ((&given).into(), 40_000..60_000)] {
        let mut rig = Rig::new(retention);
        (0..12).for_each(|_| rig.write_all((0..300).map(|n| put(n, vec![0; 10_000]))));
        rig.settle();
        let bytes = rig.history().bytes;
        assert!(expected.contains(&bytes), "{bytes}");
    }
}

/// K107.
#[test]
fn by_default_a_delete_of_everything_can_be_undone_and_history_stays_bounded() {
    let retention = Retention { bytes: 50_000, ..Retention::from(&config::Tuning::default()) };
    let mut rig = Rig::new(retention);
    let fill = |rig: &mut Rig| rig.write_all((0..300).map(|n| put(n, vec![0; 10_000])));
    (0..3).for_each(|_| fill(&mut rig));
    let before = rig.revision();
    rig.write(delete("0", "a")).unwrap();
    rig.begin_term(retention);
    rig.settle();
    assert!((0..300).all(|n| matches!(rig.value_at(&n.to_string(), before), Ok(Some(_)))));
    for _ in 0..6 {
        fill(&mut rig);
        rig.write(delete("0", "a")).unwrap();
        rig.settle();
        assert!(rig.reader.usage().live_bytes < 4_200_000);
    }
}

/// K107.
#[test]
fn so_can_a_delete_of_records_that_are_little_more_than_their_keys() {
    let retention = Retention { bytes: 50_000, ..Retention::from(&config::Tuning::default()) };
    let mut rig = Rig::new(retention);
    let key = |number: usize| format!("{number:0100}");
    for first in (0..3000).step_by(100) {
        rig.write_all((first..first + 100).map(|n| put(key(n), "v")));
    }
    rig.settle();
    let (before, peak_bytes) = (rig.revision(), rig.reader.usage().live_bytes);
    rig.write(delete("0", "a")).unwrap();
    rig.settle();
    assert!(matches!(rig.value_at(&key(0), before), Ok(Some(_))));
    for _ in 0..200 {
        rig.write_all((0..100).map(|n| put(key(n), "v")));
    }
    rig.settle();
    assert!(rig.reader.usage().live_bytes < peak_bytes * 5 / 2);
}

#[test]
fn history_says_which_revision_is_the_oldest_and_since_when() {
    let mut rig = Rig::new(FOREVER);
    assert_eq!((rig.history().oldest_revision, rig.history().since), (1, None));
    rig.write_all([put("a", "1")]);
    let first = rig.history().since.unwrap();
    rig.now += 10 * MINUTE;
    rig.write_all([put("a", "2"), put("a", "3")]);
    assert_eq!(rig.history().since, Some(first));
    rig.write(compact(2)).unwrap();
    rig.settle();
    let History { oldest_revision, revision, since, .. } = rig.history();
    assert_eq!((oldest_revision, revision, since), (2, 4, Some(first + 600)));
    assert_eq!(rig.value_at("a", 2).unwrap().unwrap(), "1");
}

#[test]
fn history_smaller_than_a_batch_is_that_one_batch() {
    let mut rig = Rig::new(Retention { bytes: 100_000, ..FOREVER });
    for _ in 0..20 {
        rig.write_all((0..4000).map(|n| put(n % 50, vec![0; 59])));
        let versions = rig.rows() - 1 - 2 * 50;
        assert!((900..=4100).contains(&versions), "{versions} past versions of 100 bytes");
    }
    assert_eq!(rig.value_at("7", rig.revision() - 4100), Err(Rejection::Compacted));
}

#[test]
fn inserts_alone_leave_no_history_to_drop() {
    let mut rig = Rig::new(Retention { bytes: 1, ..FOREVER });
    rig.write_all((0..100).map(|n| put(n, "value")));
    rig.settle();
    assert_eq!(rig.value_at("0", 1), Ok(None));
}

#[test]
fn a_full_disk_refuses_puts_and_is_freed_by_deletes() {
    let mut rig = Rig::new(FOREVER);
    rig.write_all([put("a", "old"), put("a", "new"), put("b", "kept")]);
    rig.low_on_space = true;
    assert_eq!(rig.write(put("c", "")), Err(Rejection::NoSpace));
    assert_eq!(rig.write(txn([delete("b", ""), put("c", "")])), Err(Rejection::NoSpace));
    rig.write_all([delete("a", "")]);
    rig.settle();
    assert_eq!(rig.value_at("b", 0), Ok(Some("kept".into())));
    assert_eq!(rig.rows(), 3);
}

#[test]
fn a_critical_disk_with_nothing_to_clean_takes_deletes() {
    let mut rig = Rig::new(FOREVER);
    rig.write_all([put("a", "kept")]);
    (rig.low_on_space, rig.room.is_critical) = (true, true);
    rig.settle();
    rig.write_all([delete("a", "")]);
    assert_eq!(rig.value_at("a", 0), Ok(None));
}

/// The sweep has so much to do that one pass follows another. The client tries only now and then.
#[test]
fn on_a_critical_disk_deletes_are_slowed_but_get_through_in_every_pass() {
    let tuning = config::Tuning { segment_bytes: 64 << 10, ..Default::default() };
    let mut rig = Rig::tuned(FOREVER, tuning);
    let key = |number: usize| format!("{number:05}");
    for first in (0..40_000).step_by(100) {
        rig.write_all((first..first + 100).map(|n| put(key(n), "value")));
        if first < 20_000 {
            rig.write_all([delete(key(first), &key(first + 100))]);
        }
    }
    rig.save();
    let log_bytes = rig.logged_bytes;
    (rig.low_on_space, rig.room.is_critical) = (true, true);

    let (mut next, mut refusals, mut let_in_at) = (20_000, 0, log_bytes);
    while next < 20_006 {
        for _ in 0..10 {
            rig.now += Duration::from_millis(10);
            rig.write_all([]);
        }
        if rig.offer(delete(key(next), "")) {
            (next, let_in_at) = (next + 1, rig.logged_bytes);
        } else {
            refusals += 1;
        }
        assert!(rig.logged_bytes - let_in_at < log_bytes * 5 / 4, "{next} waits for a second pass");
        assert!(refusals < 1000, "cleaning has stopped");
    }
    assert!(refusals > 0, "nothing was left to the pass");
}

/// Counts lookups and scanned rows.
pub struct Counting(pub Snapshot, pub Cell<usize>);

impl View for Counting {
    fn get(&self, key: &[u8]) -> store::Result<Option<Row>> {
        self.1.update(|lookups| lookups + 1);
        self.0.get(key)
    }

    fn scan(&self, from: &[u8], to: Option<&[u8]>) -> Scan<'_> {
        Box::new(self.0.scan(from, to).inspect(|_| self.1.update(|lookups| lookups + 1)))
    }

    fn bodies(&self, rows: &[Row]) -> store::Result<Vec<Bytes>> {
        self.0.bodies(rows)
    }
}

#[test]
fn any_version_of_a_hot_key_is_a_few_lookups_away() {
    let mut rig = Rig::new(FOREVER);
    rig.write_all((2..40_000).map(|revision| put("hot", bytes(revision))));
    let view = Counting(rig.reader.snapshot(), Cell::new(0));
    for revision in 2..40_000 {
        let range = RangeRequest { key: bytes("hot"), revision, ..Default::default() };
        let response = records::read(&view, &Request::Range(range), UNLIMITED).unwrap();
        assert_eq!(RangeResponse::decode(response).unwrap().kvs[0].value, bytes(revision));
        let lookups = view.1.take();
        assert!(lookups <= 50, "{lookups} lookups for revision {revision}");
    }
}
