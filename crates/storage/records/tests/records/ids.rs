//! Writes with request ids: once only, with the first answer, and what happens past each limit.

use std::collections::BTreeMap;
use std::iter::zip;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use etcd_proto::compare::{CompareTarget, TargetUnion};
use etcd_proto::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use records::{IdLimits, Records, Rejection, Request, RequestId, ResponseLimit};
use store::{ClientId, StateMachine, View};

use crate::rig::*;

const MINUTE: Duration = Duration::from_mins(1);
const HOUR: Duration = Duration::from_hours(1);

fn command(client: u64, id: &str, request: &Request, limit: ResponseLimit) -> Bytes {
    let (name, mut command) = (format!("clinic-{client}"), Vec::new());
    let id = RequestId::new((&name, ClientId(client)), id.as_bytes(), request, &request.encode());
    id.unwrap().encode(&mut command);
    request.encode_within(limit, &mut command);
    command.into()
}

fn with_id(id: impl ToString, request: &Request) -> Bytes {
    command(0, &id.to_string(), request, ResponseLimit::Full)
}

/// The same for the same time.
fn uuid_v7(time: SystemTime) -> String {
    let made_ms = time.duration_since(UNIX_EPOCH).unwrap().as_millis();
    format!("{:08x}-{:04x}-7000-8000-000000000000", made_ms >> 16, made_ms as u16)
}

fn put_made_at(time: SystemTime) -> Bytes {
    with_id(uuid_v7(time), &put("a", "1"))
}

fn put_returning(key: &str, value: impl Into<Bytes>) -> Request {
    let (key, value) = (bytes(key), value.into());
    Request::Put(PutRequest { key, value, prev_kv: true, ..Default::default() })
}

fn delete_returning(key: &str, range_end: &str) -> Request {
    let (key, range_end) = (bytes(key), bytes(range_end));
    Request::DeleteRange(DeleteRangeRequest { key, range_end, prev_kv: true })
}

/// Puts `key` if it is absent, and otherwise reads it.
fn create(key: &str) -> Request {
    let target_union = Some(TargetUnion::Version(0));
    let (key, target) = (bytes(key), CompareTarget::Version.into());
    Request::Txn(TxnRequest {
        compare: vec![Compare { key: key.clone(), target, target_union, ..Default::default() }],
        success: vec![operation(put(str::from_utf8(&key).unwrap(), "new"))],
        failure: vec![operation(Request::Range(RangeRequest { key, ..Default::default() }))],
    })
}

impl Rig {
    fn send(&mut self, command: Bytes) -> Outcome {
        let outcome = self.execute(vec![command]).remove(0);
        self.commit();
        outcome
    }

    /// The leader runs all that while.
    fn serve_for(&mut self, time: Duration) {
        self.since_last_run = Some(Duration::from_secs(1));
        for _ in 0..time.as_secs() {
            self.now += Duration::from_secs(1);
            self.execute(Vec::new());
            self.commit();
        }
        self.since_last_run = None;
    }
}

#[test]
fn every_try_gets_the_first_answer_whatever_commits_and_whoever_leads() {
    for seed in 0..8 {
        let (mut rig, mut dice) = (Rig::new(FOREVER), StdRng::seed_from_u64(seed));
        // It executes only the first try of each, and knows nothing of ids.
        let mut twin = Rig::new(FOREVER);
        let mut committed: Vec<(usize, Request, Outcome)> = Vec::new();
        let mut in_flight: Vec<(usize, Request, Outcome)> = Vec::new();
        for round in 0..120 {
            let mut tries = Vec::new();
            for at in 0..dice.random_range(1..80) {
                let key = dice.random_range('a'..='f').to_string();
                let other = Request::Range(RangeRequest { keys_only: at % 2 == 0, ..everything() });
                let request = match dice.random_range(0..6) {
                    0 => put_returning(&key, vec![at as u8; at * at]),
                    1 => delete_returning(&key, "e"),
                    2 => create(&key),
                    3 => txn([put(&key, "1"), txn([other]), put_returning("z", bytes(round))]),
                    _ => put(key, bytes(round)),
                };
                tries.push((round * 100 + at, request));
                let known = committed.iter().chain(&in_flight).map(|it| (it.0, &it.1));
                let known = Vec::from_iter(known.chain(tries.iter().map(|it| (it.0, &it.1))));
                let back = 1 << dice.random_range(0..12);
                let (id, request) =
                    known[known.len() - 1 - dice.random_range(0..back) % known.len()];
                tries.push((id, request.clone()));
            }
            let outcomes = rig.execute(tries.iter().map(|(id, it)| with_id(id, it)).collect());
            assert_eq!(outcomes.len(), tries.len());
            for ((id, request), outcome) in tries.into_iter().zip(outcomes) {
                match committed.iter().chain(&in_flight).find(|it| it.0 == id) {
                    Some((.., first)) => assert_eq!(outcome, *first, "seed {seed}"),
                    None => in_flight.push((id, request, outcome)),
                }
            }
            match dice.random_range(0..8) {
                0 => rig.begin_term(FOREVER),
                1 | 2 => rig.lead_again(),
                3 | 4 => continue,
                follows => {
                    rig.commit();
                    if follows == 5 {
                        rig.follow();
                    }
                    for (id, request, outcome) in in_flight.drain(..) {
                        assert_eq!(twin.write(request.clone()), outcome, "seed {seed}");
                        committed.push((id, request, outcome));
                    }
                }
            }
            in_flight.clear();
        }
        assert_eq!(rig.revision(), twin.revision());
        rig.rows();
    }
}

#[test]
fn an_id_is_one_clients_and_names_one_request() {
    let (mut rig, request) = (Rig::new(FOREVER), put("a", "1"));
    let first = rig.send(with_id("x", &request));
    assert_eq!(rig.send(with_id("x", &put("a", "2"))), Err(Rejection::IdReused));
    assert_eq!(rig.send(with_id("x", &request)), first);
    assert_eq!(rig.revision(), 2);
    assert!(rig.send(command(1, "x", &request, ResponseLimit::Full)).is_ok());
    assert_eq!(rig.revision(), 3);

    // A put and a delete can be the same bytes.
    let encoded = |request: Request| {
        let mut command = Vec::new();
        RequestId::new(("a", ClientId(0)), b"y", &request, b"same").unwrap().encode(&mut command);
        request.encode_within(ResponseLimit::Full, &mut command);
        Bytes::from(command)
    };
    assert!(rig.send(encoded(put("a", "b"))).is_ok());
    assert_eq!(rig.send(encoded(delete("a", "b"))), Err(Rejection::IdReused));

    let is_valid =
        |bytes| RequestId::new(("a", ClientId(0)), &vec![b'x'; bytes], &request, b"").is_ok();
    assert_eq!([0, 1, 64, 65].map(is_valid), [false, true, true, false]);
}

#[test]
fn a_failed_comparison_and_a_rejection_stand_but_a_lack_does_not() {
    let mut rig = Rig::new(FOREVER);
    let touch = PutRequest { key: bytes("b"), ignore_value: true, ..Default::default() };
    let touch = with_id("touch", &Request::Put(touch));
    rig.write(put("a", vec![7; 40 << 10])).unwrap();
    let failed = rig.send(with_id("create", &create("a")));
    assert_eq!(rig.send(touch.clone()), Err(Rejection::KeyNotFound));
    rig.write_all([delete("a", ""), put("b", vec![7; 40 << 10])]);
    assert_eq!(rig.send(with_id("create", &create("a"))), failed);
    assert_eq!(rig.send(touch), Err(Rejection::KeyNotFound));

    let swap = |limit| command(0, "swap", &put_returning("b", "2"), limit);
    assert_eq!(rig.send(swap(ResponseLimit::Tiny)), Err(Rejection::ResponseTooLarge));
    let first = rig.send(swap(ResponseLimit::Full));
    assert!(first.is_ok());
    assert_eq!(rig.send(swap(ResponseLimit::Tiny)), Err(Rejection::ResponseTooLarge));
    rig.low_on_space = true;
    assert_eq!(rig.send(with_id("late", &put("c", "3"))), Err(Rejection::NoSpace));
    let unreturned = rig.send(with_id("delete", &delete("b", "")));
    assert_eq!(rig.send(with_id("delete", &delete("b", ""))), unreturned);
    rig.low_on_space = false;
    assert!(rig.send(with_id("late", &put("c", "3"))).is_ok());
}

#[test]
fn an_answer_shows_no_record_that_a_range_could_not() {
    let mut rig = Rig::new(FOREVER);
    rig.write_all([put("patient-1", "secret"), put("patient-2", "present")]);
    let (erase, read) =
        (with_id(1, &delete_returning("patient-1", "")), with_id(2, &create("patient-2")));
    rig.send(erase.clone()).unwrap();
    let first = rig.send(read.clone());
    // The sweep has not yet had a turn.
    let outcomes = rig.execute(vec![compact(4).encode(), erase.clone(), read.clone()]);
    let gone = Err(Rejection::AnswerGone { revision: 4, succeeded: true });
    assert_eq!(outcomes[1..], [gone.clone(), first]);
    rig.settle();
    assert_eq!(rig.send(erase), gone);
    let snapshot = rig.reader.snapshot();
    for (key, row) in snapshot.scan(&[], None).map(Result::unwrap) {
        let stored = [&key, row.head(), &snapshot.body(&row).unwrap()].concat();
        let stored = String::from_utf8_lossy(&stored);
        assert!(!stored.contains("patient-1") && !stored.contains("secret"));
    }
    rig.write_all([put("patient-2", "changed"), compact(5)]);
    assert_eq!(rig.send(read), Err(Rejection::AnswerGone { revision: 4, succeeded: false }));
}

#[test]
fn the_largest_transaction_gets_its_first_answer_again() {
    let mut rig = Rig::new(FOREVER);
    rig.write(txn((0..10_000).step_by(2).map(|key| put(key, "old")))).unwrap();
    let mut dice = StdRng::seed_from_u64(0);
    let bundle = txn((0..10_000).map(|key| match dice.random_range(0..10) {
        0 => put_returning(&key.to_string(), "new"),
        1..5 => delete(key, ""),
        _ => put(key, "new"),
    }));
    let first = rig.send(with_id("bundle", &bundle));
    assert!(first.is_ok());
    rig.begin_term(FOREVER);
    assert!(rig.send(with_id("bundle", &bundle)) == first);
    assert_eq!(rig.revision(), 3);
}

#[test]
fn an_answer_that_is_too_large_to_keep_is_given_once_and_then_summed_up() {
    let mut rig = Rig::new(FOREVER);
    rig.write_all((0..2000).map(|key| put(format!("a{key}"), "1")));
    rig.write_all((0..5).map(|key| put(format!("b{key}"), vec![7; 1 << 20])));
    for (revision, (from, to)) in (2007..).zip([("a", "b"), ("b", "c")]) {
        let command = with_id(from, &delete_returning(from, to));
        assert!(rig.send(command.clone()).is_ok());
        assert_eq!(rig.send(command), Err(Rejection::AnswerGone { revision, succeeded: true }));
    }
}

#[test]
fn ids_last_for_ten_minutes_of_service_whatever_the_clock_does_and_then_leave_no_rows() {
    let (mut rig, command) = (Rig::new(FOREVER), with_id("x", &put("a", "1")));
    let limits = IdLimits { spare_bytes: 0, ..IdLimits::default() };
    rig.lead_with(Records::new(FOREVER).with_id_limits(limits));
    let early = with_id("early", &put("a", "0"));
    let first = rig.send(early.clone());
    rig.serve_for(10 * MINUTE);
    assert_eq!(rig.send(early), first);
    let first = rig.send(command.clone());
    rig.serve_for(5 * MINUTE);
    // An outage, and then a leader whose clock is a day ahead.
    rig.since_last_run = Some(60 * MINUTE);
    rig.execute(Vec::new());
    rig.now += 24 * 60 * MINUTE;
    rig.serve_for(2 * MINUTE);
    rig.lead_with(Records::new(FOREVER).with_id_limits(limits));
    rig.serve_for(3 * MINUTE);
    assert_eq!(rig.send(command), first);
    // The new leader does not know for how long the last one was idle.
    rig.serve_for(8 * MINUTE);
    assert_eq!(rig.reader.snapshot().scan(b"i", Some(b"j")).count(), 2);
    rig.rows();
}

#[test]
fn a_forgotten_uuid_v7_is_refused_whatever_the_leaders_clock_shows() {
    let mut rig = Rig::new(FOREVER);
    let start = rig.now;
    // Far more gaps than are kept open, in no order.
    let mut made_at = [3, 0, 50, 7, 41, 20, 9, 33, 1, 27].map(|it| start - it * 10 * MINUTE);
    // A client whose clock was never set.
    made_at[3] = UNIX_EPOCH + 2 * HOUR;
    made_at.iter().for_each(|&it| _ = rig.send(put_made_at(it)).unwrap());
    rig.serve_for(12 * MINUTE);
    for made_at in made_at {
        for leaders_clock in [made_at, made_at - HOUR, made_at + HOUR, UNIX_EPOCH] {
            rig.now = leaders_clock;
            assert_eq!(rig.send(put_made_at(made_at)), Err(Rejection::IdTooOld));
        }
    }
    assert_eq!(rig.revision(), 11);
}

#[test]
fn no_uuid_v7_is_applied_twice_however_all_clocks_jump() {
    for seed in 0..4 {
        let (mut rig, mut dice) = (Rig::new(FOREVER), StdRng::seed_from_u64(seed));
        let limits = IdLimits { kept_for: Duration::from_secs(4), ..IdLimits::default() };
        let (start, mut applied, mut refused) = (rig.now, BTreeMap::new(), 0);
        for round in 0..600 {
            if round % 100 == 0 {
                rig.lead_with(Records::new(FOREVER).with_id_limits(limits));
            }
            let mut any_time = || start + Duration::from_secs(dice.random_range(0..round + 1));
            rig.now = any_time();
            let made_at = [any_time(), any_time(), rig.now];
            for (made_at, outcome) in zip(made_at, rig.execute(made_at.map(put_made_at).into())) {
                match outcome {
                    Err(Rejection::IdTooOld) => refused += applied.contains_key(&made_at) as usize,
                    _ => assert_eq!(*applied.entry(made_at).or_insert(outcome.clone()), outcome),
                }
            }
            rig.serve_for(Duration::from_secs(1));
        }
        assert_eq!(rig.revision() as usize, 1 + applied.len());
        assert!(applied.len() > 50 && refused > 50, "{} and {refused}", applied.len());
        rig.rows();
    }
}

#[test]
fn a_client_whose_clock_is_ahead_shuts_nobody_out() {
    let mut rig = Rig::new(FOREVER);
    let (right, ahead) = (put_made_at(rig.now), put_made_at(rig.now + HOUR));
    let first = rig.execute(vec![right.clone(), ahead.clone()]).remove(1);
    assert_eq!(rig.send(put_made_at(rig.now + 184 * 24 * HOUR)), Err(Rejection::IdAhead));
    for minute in 1..=80 {
        rig.serve_for(MINUTE);
        let odd = Duration::from_millis(minute);
        for made_at in [rig.now + odd, rig.now + HOUR - odd, rig.now - 5 * MINUTE - odd * 100] {
            assert!(rig.send(put_made_at(made_at)).is_ok(), "in minute {minute}");
        }
        // Only the ids from ahead wait for their time.
        assert!(minute < 12 || rig.send(right.clone()) == Err(Rejection::IdTooOld));
        assert!(minute > 60 || rig.send(ahead.clone()) == first);
    }
    assert_eq!(rig.send(ahead), Err(Rejection::IdTooOld));
    assert_eq!(rig.revision(), 3 + 3 * 80);
}

#[test]
fn random_hex_digits_are_never_taken_for_a_time() {
    let mut rig = Rig::new(FOREVER);
    let id = uuid_v7(rig.now + 1000 * HOUR).replace('-', "");
    assert!(rig.send(with_id(id, &put("a", "1"))).is_ok());
}

#[test]
fn ids_from_ahead_leave_half_the_room_to_others() {
    let mut rig = Rig::new(FOREVER);
    let limits = IdLimits { bytes: 64 << 10, ..IdLimits::default() };
    rig.lead_with(Records::new(FOREVER).with_id_limits(limits));
    let now = rig.now;
    let mut send_many = |from: SystemTime, count: u64| {
        rig.execute((0..count).map(|it| put_made_at(from + Duration::from_millis(it))).collect())
    };
    let ahead = send_many(now + HOUR, 2000);
    assert!(ahead[..800].iter().all(Result::is_ok));
    assert_eq!(ahead[1999], Err(Rejection::TooManyIds));
    assert!(send_many(now, 600).iter().all(Result::is_ok));
}

#[test]
fn a_leader_whose_clock_is_wrong_shuts_nobody_out_even_if_a_client_shares_it() {
    let mut rig = Rig::new(FOREVER);
    let mut truth = rig.now;
    let year = 365 * 24 * HOUR;
    for (ahead, behind) in [(0, 0), (0, 1), (0, 0), (1, 0), (0, 0)] {
        for _ in 0..25 {
            rig.now = truth + ahead * year - behind * year;
            let made_at = [truth, truth + ahead * year + Duration::from_millis(1)];
            let outcomes = rig.execute(made_at.map(put_made_at).into());
            assert!(matches!(outcomes[..], [Ok(_), Ok(_)]), "{ahead}, {behind}: {outcomes:?}");
            rig.serve_for(MINUTE);
            truth += MINUTE;
        }
    }
    rig.serve_for(12 * MINUTE);
    // What is left are the ids of the year ahead that were not yet due when the clock was set right.
    rig.now += year;
    rig.serve_for(12 * MINUTE);
    assert_eq!(rig.reader.snapshot().scan(b"i", Some(b"j")).count(), 1);
    rig.rows();
}

#[test]
fn a_store_that_is_full_of_ids_refuses_new_ones_first_of_whoever_filled_it() {
    let (mut rig, request) = (Rig::new(FOREVER), put("a", "1"));
    let limits = IdLimits { bytes: 64 << 10, spare_bytes: 1 << 10, ..IdLimits::default() };
    rig.lead_with(Records::new(FOREVER).with_id_limits(limits));
    let mut send = |client, id: usize| {
        rig.send(command(client, &id.to_string(), &request, ResponseLimit::Full))
    };
    let first = send(0, 0);
    let taken = (1..2000).take_while(|&id| send(0, id).is_ok()).count() + 1;
    assert_eq!((send(0, taken), send(0, 0)), (Err(Rejection::TooManyIds), first));
    let others = (1..2000).take_while(|&client| send(client, 0).is_ok()).count();
    assert!((64..1000).contains(&others));
    assert_eq!(rig.revision() as usize, 1 + taken + others);
    assert!(rig.write(request.clone()).is_ok());
    rig.serve_for(12 * MINUTE);
    assert!(rig.send(with_id(taken, &request)).is_ok());
}

#[test]
fn on_a_full_disk_ids_take_little_room_unless_their_writes_free_some() {
    let mut rig = Rig::new(FOREVER);
    rig.write(put("a", "1")).unwrap();
    rig.low_on_space = true;
    let from_ahead = with_id(uuid_v7(rig.now + HOUR), &delete("b", ""));
    assert_eq!(rig.send(from_ahead), Err(Rejection::NoSpace));
    let outcomes = rig.execute((0..10_000).map(|id| with_id(id, &delete("b", ""))).collect());
    assert!(outcomes[..5000].iter().all(Result::is_ok));
    assert_eq!(outcomes[9999], Err(Rejection::NoSpace));
    assert_eq!(rig.send(with_id(0, &delete("b", ""))), outcomes[0]);
    assert!(rig.send(with_id("x", &delete("a", ""))).is_ok());
}

#[test]
fn a_leader_that_has_just_started_executes_no_id_until_it_knows_them_all() {
    let (mut rig, request) = (Rig::new(FOREVER), put("a", "1"));
    for thousand in 0..20 {
        rig.execute((0..1000).map(|id| with_id(thousand * 1000 + id, &request)).collect());
        rig.commit();
    }
    let last = rig.send(with_id(19_999, &request));
    rig.begin_term(FOREVER);
    // No command does the loading, or a run would last for as long as that takes.
    assert_eq!(rig.execute(vec![with_id(19_999, &request); 3]), []);
    assert_eq!(rig.send(with_id(19_999, &request)), last);

    // A standby has followed the log, and has nothing to wait for.
    rig.begin_term(FOREVER);
    (0..2).for_each(|_| rig.follow());
    assert_eq!(rig.send(with_id(19_999, &request)), last);
    assert_eq!(rig.revision(), 20_001);
}

/// TB7
#[test]
fn a_repeated_answer_costs_no_scan_of_the_bundles_that_its_records_came_in() {
    let mut rig = Rig::new(FOREVER);
    for bundle in 0..20 {
        let others = (0..9000).map(|it| put(format!("x{it}"), ""));
        rig.write(txn(others.chain([put(format!("a{bundle}"), "1")]))).unwrap();
    }
    let command = with_id(1, &delete_returning("a", "b"));
    let first = rig.send(command.clone());
    assert!(first.is_ok());
    rig.is_first_try = true;
    assert!(rig.execute(vec![command]) == [first]);
}

/// TB8
#[test]
fn an_answer_is_repeated_though_one_revision_changed_its_record_twice() {
    let mut rig = Rig::new(FOREVER);
    rig.write(put("z", "old")).unwrap();
    let requests = [
        txn([delete("y", "\0"), put("z", "new"), Request::Range(everything())]),
        put_returning("z", "newer"),
        txn([put("z", "brief"), delete_returning("y", "\0")]),
    ];
    for (id, request) in requests.iter().enumerate() {
        let first = rig.send(with_id(id, request));
        assert!(first.is_ok());
        assert_eq!(rig.send(with_id(id, request)), first);
    }
}

/// K112
#[test]
fn an_id_without_a_time_is_kept_until_its_room_is_needed() {
    let (mut rig, command) = (Rig::new(FOREVER), with_id("x", &put("a", "1")));
    let first = rig.execute(vec![command.clone(), put_made_at(rig.now)]).remove(0);
    rig.serve_for(15 * MINUTE);
    assert_eq!(rig.send(command), first);

    let limits = IdLimits { spare_bytes: 8 << 10, ..IdLimits::default() };
    rig.lead_with(Records::new(FOREVER).with_id_limits(limits));
    rig.execute((0..2000).map(|id| with_id(id, &put("a", "1"))).collect());
    rig.serve_for(12 * MINUTE);
    assert!((5..12).contains(&rig.reader.snapshot().scan(b"i", Some(b"j")).count()));
    rig.rows();
}

/// What is open of K112.
#[test]
#[should_panic(expected = "a late retry was applied again")]
fn an_id_without_a_time_is_not_applied_again_once_its_room_was_needed() {
    let (mut rig, command) = (Rig::new(FOREVER), with_id("x", &put("a", "old")));
    let limits = IdLimits { spare_bytes: 8 << 10, ..IdLimits::default() };
    rig.lead_with(Records::new(FOREVER).with_id_limits(limits));
    rig.send(command.clone()).unwrap();
    rig.execute((0..2000).map(|id| with_id(id, &put("a", "new"))).collect());
    rig.serve_for(12 * MINUTE);
    assert_eq!(rig.revision(), 2002);
    let outcome = rig.send(command);
    assert_eq!(rig.revision(), 2002, "a late retry was applied again: {outcome:?}");
}

/// K141
#[test]
fn a_leader_whose_clock_is_days_behind_takes_new_ids() {
    let mut rig = Rig::new(FOREVER);
    let limits = IdLimits { bytes: 640 << 10, ..IdLimits::default() };
    rig.lead_with(Records::new(FOREVER).with_id_limits(limits));
    let truth = rig.now + 10 * 24 * HOUR;
    let ids = (0..2000).map(|it| put_made_at(truth - Duration::from_millis(it)));
    let outcomes = rig.execute(ids.collect());
    assert!(outcomes[..800].iter().all(Result::is_ok));
    // They hold their room for ten days, so they get a tenth of the half.
    assert_eq!(outcomes[1999], Err(Rejection::TooManyIds));
}

/// K141
#[test]
fn a_leader_whose_clock_is_years_behind_takes_new_ids() {
    let (mut rig, behind) = (Rig::new(FOREVER), 1000 * 24 * HOUR);
    let limits = IdLimits { bytes: 64 << 10, ..IdLimits::default() };
    rig.lead_with(
        Records::new(FOREVER).with_id_limits(limits).with_id_clock(move |it| it + behind),
    );
    // Together they are more than there is room for.
    for _ in 0..3 {
        let ids = (0..1000).map(|it| put_made_at(rig.now + behind + Duration::from_millis(it)));
        assert!(rig.execute(ids.collect()).iter().all(Result::is_ok));
        rig.serve_for(12 * MINUTE);
    }
}

/// K142
#[test]
fn stray_ids_of_long_ago_do_not_close_the_gap_that_clocks_have_jumped_over() {
    let mut rig = Rig::new(FOREVER);
    let (truth, year) = (rig.now + 40 * 365 * 24 * HOUR, 365 * 24 * HOUR);
    rig.now = truth;
    rig.execute([30, 20, 10, 0].map(|it| put_made_at(truth - it * year)).into());
    rig.now += year;
    for _ in 0..14 {
        rig.send(put_made_at(rig.now)).unwrap();
        rig.serve_for(MINUTE);
    }
    rig.now = truth + 14 * MINUTE;
    for _ in 0..20 {
        rig.send(put_made_at(rig.now)).unwrap();
        rig.serve_for(MINUTE);
    }
}

/// K142
#[test]
fn clocks_that_all_jump_ahead_again_and_again_shut_nobody_out_once_they_are_right() {
    let mut rig = Rig::new(FOREVER);
    let truth = rig.now;
    let jumps = [0, 1, 10, 100, 1000].map(|days| truth + days * 24 * HOUR);
    for now in jumps {
        rig.now = now;
        rig.send(put_made_at(now)).unwrap();
        rig.serve_for(12 * MINUTE);
    }
    rig.now = truth + HOUR;
    let outcome = rig.send(put_made_at(rig.now));
    assert!(outcome.is_ok(), "a right clock's id was refused: {outcome:?}");
    jumps.iter().for_each(|&it| assert_eq!(rig.send(put_made_at(it)), Err(Rejection::IdTooOld)));
}

#[test]
fn an_id_that_was_forgotten_around_the_upgrade_stays_refused() {
    let mut rig = Rig::new(FOREVER);
    // It has forgotten these two, and noted no minute.
    rig.plant_old(include_str!("protocol-12/forgotten-ids.txt"));
    let mut made_at = vec![rig.now - 3 * MINUTE, rig.now];
    rig.now += 12 * MINUTE;
    made_at.iter().for_each(|&it| assert_eq!(rig.send(put_made_at(it)), Err(Rejection::IdTooOld)));
    for _ in 0..2 {
        rig.begin_term(FOREVER);
        // One page has both, and the minutes between.
        made_at.extend([rig.now - 3 * MINUTE, rig.now]);
        rig.execute(made_at[made_at.len() - 2..].iter().copied().map(put_made_at).collect());
        rig.serve_for(12 * MINUTE);
        assert!(rig.reader.snapshot().get(b"j").unwrap().is_some());
    }
    made_at.iter().for_each(|&it| assert_eq!(rig.send(put_made_at(it)), Err(Rejection::IdTooOld)));
    rig.rows();
}

/// K143
#[test]
fn a_keeper_says_that_it_is_loading_until_no_write_with_an_id_would_wait() {
    let (mut rig, request) = (Rig::new(FOREVER), put("a", "1"));
    for thousand in 0..40 {
        rig.execute((0..1000).map(|id| with_id(thousand * 1000 + id, &request)).collect());
        rig.commit();
    }
    let machine = Records::new(FOREVER);
    let follow = |_: &u32| machine.is_loading() && machine.follow(&rig.reader.snapshot()).is_ok();
    assert_eq!((0..100).take_while(follow).count(), 2);
    rig.lead_with(machine);
    assert!(rig.execute(vec![with_id(40_000, &request)]).len() == 1, "a write with an id waits");
}
