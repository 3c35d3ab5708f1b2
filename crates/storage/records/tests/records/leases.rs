//! Leases by a fake clock: when they end, whoever leads, and what a copy in another shard does.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use etcd_proto::load_request::Step;
use etcd_proto::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use records::leases::{Actor, Call, Reply, Task};
use records::{Rejection, Request, RequestId};

use crate::rig::*;

const SECOND: Duration = Duration::from_secs(1);
const TURN: Duration = Duration::from_millis(200);

fn command(call: Call) -> Bytes {
    let mut command = Vec::new();
    call.encode(&mut command);
    command.into()
}

pub fn grant(id: i64, ttl: i64) -> Call {
    Call::Grant { id, ttl, owner: "ward".into(), takes_any_id: false, is_upgraded_everywhere: true }
}

pub fn revoke(id: i64, name: &str) -> Call {
    Call::Revoke { id, by: Actor::Client(name.into()), revoker: bytes(name) }
}

pub fn renew(id: i64, name: &str) -> Call {
    Call::Renew { ids: vec![id], by: Actor::Client(name.into()) }
}

pub fn leased(key: impl ToString, lease: i64) -> Request {
    Request::Put(PutRequest { key: bytes(key), lease, ..Default::default() })
}

impl Rig {
    pub fn of_shard(shard: u16) -> Self {
        let options =
            store::Options::new(paxos::ClusterId(1), paxos::ShardId(shard), &Default::default());
        Self::in_folder(tempfile::tempdir().unwrap(), FOREVER, options)
    }

    pub fn tasks(&self) -> Vec<Task> {
        records::leases::tasks(&self.reader.snapshot(), 0, usize::MAX).unwrap()
    }

    /// Of its first task. It is private, and so is read from the task's encoding.
    fn ticket(&self) -> u64 {
        let task = postcard::to_stdvec(&self.tasks()[0]).unwrap();
        let (_id, _grant, ticket): (i64, u64, u64) = postcard::from_bytes(&task).unwrap();
        ticket
    }

    /// Each key gets lease 1.
    fn load(keys: impl Iterator<Item = String>, leases: Vec<LeaseGrantRequest>) -> Self {
        let record = |key| {
            let (key, lease) = (bytes(key), 1);
            let kv = KeyValue {
                key,
                create_revision: 2,
                mod_revision: 2,
                version: 1,
                lease,
                ..Default::default()
            };
            Step::Records(LoadRows {
                rows: vec![LoadRow { kv: Some(kv), place: 0 }],
                ..Default::default()
            })
        };
        let first = [Step::Begin(Default::default()), Step::Leases(LoadLeases { leases })];
        let last = [Step::Advance(2), Step::Finish(Default::default())];
        let mut rig = Self::new(FOREVER);
        for step in first.into_iter().chain(keys.map(record)).chain(last) {
            let mut command = Vec::new();
            records::load_command(
                &LoadRequest { shard: 0, run: 1, step: Some(step) },
                &mut command,
            );
            rig.execute(vec![command.into()]).remove(0).unwrap();
            rig.commit();
        }
        rig
    }

    pub fn call(&mut self, call: Call) -> Result<Reply, Rejection> {
        let outcome = self.execute(vec![command(call)]).remove(0);
        self.commit();
        Reply::decode(&outcome?)
    }

    pub fn idle_for(&mut self, time: Duration) {
        self.since_last_run = Some(TURN);
        for _ in 0..time.div_duration_f64(TURN) as u32 {
            self.execute(Vec::new());
            self.commit();
        }
        self.since_last_run = None;
    }

    pub fn has(&self, key: impl ToString) -> bool {
        self.value_at(&key.to_string(), 0).unwrap().is_some()
    }
}

#[test]
fn no_lease_ends_early_whatever_clocks_stalls_and_leaders_do() {
    for seed in 0..10 {
        let (mut rig, mut dice) = (Rig::new(FOREVER), StdRng::seed_from_u64(seed));
        let (mut now, mut promised, mut expired) = (Duration::ZERO, BTreeMap::new(), 0);
        // A keeper may stall between reading its clock and taking in a request.
        let mut unseen = Duration::ZERO;
        for _ in 0..1500 {
            let gap = Duration::from_millis([1, 50, 200, 200, 900][dice.random_range(0..5)]);
            let stall = if dice.random_ratio(1, 4) { SECOND / 4 } else { Duration::ZERO };
            rig.since_last_run = Some(gap + std::mem::replace(&mut unseen, stall));
            now += gap + stall;
            rig.now = rig.now + SECOND * dice.random_range(0..7200) - SECOND * 3600;
            let (id, ttl) = [(-1, 2), (i64::MAX, 3), (7, 5)][dice.random_range(0..3)];
            let commands = match dice.random_range(0..8) {
                0 => vec![command(grant(id, ttl)), leased(id, id).encode()],
                1 => vec![command(renew(id, "ward"))],
                _ => Vec::new(),
            };
            let outcomes = rig.execute(commands);
            if dice.random_ratio(1, 60) {
                rig.lead_again();
                continue;
            }
            rig.commit();
            if outcomes
                .first()
                .into_iter()
                .flatten()
                .any(|it| Reply::decode(it).unwrap().leases.len() == 1)
            {
                promised.insert(id, now + SECOND * ttl as u32);
            }
            for (id, until) in promised.extract_if(.., |id, _| !rig.has(id)) {
                assert!(until <= now, "seed {seed}: {id} ended {:?} early", until - now);
                expired += 1;
            }
        }
        assert!(expired > 20, "seed {seed}: {expired}");
        rig.idle_for(10 * SECOND);
        rig.write(compact(rig.revision())).unwrap_or_default();
        rig.settle();
        assert_eq!(rig.rows(), 1);
    }
}

#[test]
fn a_renewal_counts_from_its_arrival_though_the_clock_was_read_before_a_stall() {
    let mut rig = Rig::new(FOREVER);
    rig.call(grant(1, 3)).unwrap();
    rig.write(leased("a", 1)).unwrap();
    rig.idle_for(3 * SECOND);
    rig.call(renew(1, "ward")).unwrap();
    // This time had passed before the renewal was sent.
    rig.since_last_run = Some(10 * SECOND);
    rig.execute(Vec::new());
    rig.idle_for(3 * SECOND);
    assert!(rig.has("a"));
    rig.idle_for(TURN);
    assert!(!rig.has("a"));
}

#[test]
fn a_long_lease_ends_though_leaders_change_and_an_outage_does_not_count() {
    let mut rig = Rig::new(FOREVER);
    rig.call(grant(1, 60)).unwrap();
    rig.write_all([leased("b", 1), leased("a", 1), leased("freed", 1), put("freed", "")]);
    let before = rig.revision();
    for term in 0..9 {
        assert!(rig.has("a") || term > 6, "{term}");
        rig.begin_term(FOREVER);
        rig.since_last_run = Some(3600 * SECOND);
        rig.execute(Vec::new());
        rig.idle_for(10 * SECOND);
    }
    assert_eq!(
        (["a", "b", "freed"].map(|it| rig.has(it)), rig.revision()),
        ([false, false, true], before + 1)
    );
    assert_eq!(rig.write(leased("a", 1)), Err(Rejection::LeaseNotFound));
}

#[test]
fn a_keeper_that_leads_again_goes_on_from_the_log_and_not_from_its_memory() {
    let mut rig = Rig::new(FOREVER);
    rig.call(grant(1, 10)).unwrap();
    rig.write(leased("a", 1)).unwrap();
    // It is cut off, and nothing that it does commits.
    rig.since_last_run = Some(TURN);
    (0..100).for_each(|_| drop(rig.execute(Vec::new())));
    rig.lead_again();
    rig.idle_for(5 * SECOND);
    assert!(rig.has("a"));
}

#[test]
fn no_lease_ages_while_renewals_wait_for_cleaning() {
    let mut rig = Rig::new(FOREVER);
    rig.call(grant(1, 3)).unwrap();
    rig.write(leased("a", 1)).unwrap();
    for holds_clients in [true, false] {
        rig.holds_clients = holds_clients;
        rig.idle_for(10 * SECOND);
        assert_eq!(rig.has("a"), holds_clients);
    }
}

#[test]
fn only_its_owner_or_an_administrator_renews_or_revokes_it() {
    let mut rig = Rig::new(FOREVER);
    rig.call(grant(1, 60)).unwrap();
    for call in [renew(1, "other"), revoke(1, "other")] {
        assert_eq!(rig.call(call).err(), Some(Rejection::LeaseOfAnother));
    }
    rig.call(Call::Revoke { id: 1, by: Actor::Administrator, revoker: bytes("admin") }).unwrap();
    assert_eq!(rig.rows(), 0);
}

#[test]
fn a_lease_takes_no_more_keys_than_one_revision_can_delete() {
    let mut rig = Rig::new(FOREVER);
    (1..=600).for_each(|id| drop(rig.call(grant(id, 2)).unwrap()));
    for id in [1, 2] {
        let refused =
            (0..1000).find_map(|n| rig.write(leased(format!("{id}{n:030000}"), id)).err());
        assert_eq!(refused, Some(Rejection::LeaseFull));
    }
    let before = rig.revision();
    rig.idle_for(6 * SECOND);
    assert_eq!((rig.revision(), rig.call(Call::List).unwrap().leases.len()), (before + 2, 0));
}

#[test]
fn a_copy_ends_only_when_its_time_is_up_and_the_home_says_so() {
    let mut rig = Rig::of_shard(1);
    let tell = |rig: &mut Rig, left_ms, ticket| {
        rig.call(Call::Copy { id: 1, left_ms, grant: 8, ticket }).unwrap();
    };
    let in_doubt = |rig: &Rig| Vec::from_iter(rig.tasks().iter().map(|it| it.id));
    assert_eq!(rig.write(leased("a", 1)), Err(Rejection::LeaseNotCopied(1)));
    rig.call(Call::Ask { id: 1 }).unwrap();
    for _ in 0..2 {
        let ticket = rig.ticket();
        tell(&mut rig, Some(1000), ticket);
        rig.write(leased("a", 1)).unwrap();
        // Word of an earlier lease with the same id.
        tell(&mut rig, None, ticket);
        assert!(rig.has("a") && in_doubt(&rig).is_empty());
        rig.idle_for(10 * SECOND);
        assert!(rig.has("a") && in_doubt(&rig) == [1]);
        assert_eq!(rig.write(leased("b", 1)), Err(Rejection::LeaseNotCopied(1)));
    }
    let ticket = rig.ticket();
    tell(&mut rig, None, ticket);
    assert!(!rig.has("a") && in_doubt(&rig).is_empty());
}

/// Protocol 12 stored no tickets.
#[test]
fn a_copy_that_was_in_doubt_before_the_upgrade_believes_only_the_first_answer() {
    for left_ms in [None, Some(60_000)] {
        let mut rig = Rig::of_shard(1);
        rig.plant_old(include_str!("protocol-12/copy-in-doubt.txt"));
        assert_eq!(rig.ticket(), 0);
        let tell = |left_ms| Call::Copy { id: 1, left_ms, grant: 0, ticket: 0 };
        rig.call(tell(left_ms)).unwrap();
        assert_eq!([rig.has("early"), rig.write(leased("a", 1)).is_ok()], [left_ms.is_some(); 2]);
        rig.call(Call::Doubt { id: 1, revoker: Bytes::new() }).unwrap();
        rig.call(tell(Some(60_000))).unwrap();
        assert_eq!(rig.write(leased("b", 1)), Err(Rejection::LeaseNotCopied(1)));
    }
}

#[test]
fn a_grant_and_a_revoke_with_request_ids_are_applied_once() {
    let mut rig = Rig::new(FOREVER);
    let once = |rig: &mut Rig, id: &[u8], call: Call| {
        let mut command = Vec::new();
        RequestId::of_call(("ward", Default::default()), id, id).unwrap().encode(&mut command);
        call.encode(&mut command);
        let reply = rig.execute(vec![command.into()]).remove(0).unwrap();
        rig.commit();
        Reply::decode(&reply).unwrap()
    };
    assert_eq!([1, 2].map(|id| once(&mut rig, b"grant", grant(id, 60)).leases[0].id), [1, 1]);
    rig.write(leased("a", 1)).unwrap();
    assert_eq!(once(&mut rig, b"revoke", revoke(1, "ward")).keys, ["a"]);
    rig.call(grant(1, 60)).unwrap();
    rig.write(leased("b", 1)).unwrap();
    // No key's name is kept with the id.
    assert!(once(&mut rig, b"revoke", revoke(1, "ward")).keys.is_empty() && rig.has("b"));
}

#[test]
fn a_lease_that_only_the_rows_of_a_load_name_does_not_exist() {
    let mut rig = Rig::load(["a".into()].into_iter(), Vec::new());
    for call in [Call::List, Call::Inspect { id: 1, with_keys: false }, renew(1, "ward")] {
        assert!(rig.call(call).unwrap().leases.is_empty());
    }
    assert_eq!(rig.write(leased("b", 1)), Err(Rejection::LeaseNotFound));
    rig.call(grant(1, 60)).unwrap();
    assert!(!rig.has("a"));
}

#[test]
fn a_load_brings_a_lease_of_any_size_and_it_ends_in_pieces() {
    let keys = (0..1000).map(|n| format!("{n:030000}"));
    let mut rig = Rig::load(keys.clone(), vec![LeaseGrantRequest { id: 1, ttl: 2 }]);
    assert_eq!(rig.write(leased("more", 1)), Err(Rejection::LeaseFull));
    rig.idle_for(6 * SECOND);
    rig.do_tasks();
    assert!(keys.clone().all(|it| !rig.has(it)));
    rig.call(grant(1, 60)).unwrap();
}

#[test]
fn a_lease_that_does_not_fit_on_the_disks_holds_up_no_other() {
    let mut rig = Rig::new(FOREVER);
    let keys = (0..100).map(|n| format!("{n:030000}"));
    (1..=3).for_each(|id| drop(rig.call(grant(id, 2)).unwrap()));
    rig.write_all(keys.clone().map(|it| leased(it, 2)).chain([leased("a", 1), leased("b", 3)]));
    rig.room.bytes = 2 << 20;
    rig.idle_for(6 * SECOND);
    assert!(!rig.has("a") && !rig.has("b") && rig.call(Call::List).unwrap().leases.is_empty());
    assert_eq!(rig.write(leased("c", 2)), Err(Rejection::LeaseNotFound));
    assert_eq!(rig.call(grant(2, 60)).err(), Some(Rejection::Deleting));
    rig.do_tasks();
    assert!(keys.clone().all(|it| !rig.has(it)));
}

#[test]
fn a_copy_from_before_the_upgrade_leaves_no_key_to_a_later_lease() {
    let mut rig = Rig::of_shard(1);
    let tell = |rig: &mut Rig, grant| {
        let ticket = rig.ticket();
        rig.call(Call::Copy { id: 1, left_ms: Some(60_000), grant, ticket }).unwrap();
        rig.write(leased(grant, 1)).unwrap();
    };
    rig.call(Call::Ask { id: 1 }).unwrap();
    tell(&mut rig, 0);
    rig.call(Call::Doubt { id: 1, revoker: Bytes::new() }).unwrap();
    tell(&mut rig, 9);
    assert!(!rig.has(0) && rig.has(9));
}

/// AP2. The copy is of a lease that 0.2.0 ended without it.
#[test]
fn a_copy_that_was_left_behind_before_the_upgrade_gives_no_key_to_a_later_lease() {
    for is_upgraded_everywhere in [true, false] {
        let (mut home, mut rig) = (Rig::new(FOREVER), Rig::of_shard(1));
        rig.plant_old(include_str!("protocol-12/copy.txt"));

        let (owner, takes_any_id) = ("ward".into(), false);
        let later = Call::Grant { id: 1, ttl: 60, owner, takes_any_id, is_upgraded_everywhere };
        home.call(later).unwrap();
        assert_eq!(rig.write(leased("late", 1)), Err(Rejection::LeaseNotCopied(1)));
        rig.call(Call::Ask { id: 1 }).unwrap();
        let ticket = rig.ticket();
        let grant = home.call(Call::Share { id: 1, with: paxos::ShardId(1) }).unwrap().grant;
        rig.call(Call::Copy { id: 1, left_ms: Some(60_000), grant, ticket }).unwrap();
        rig.write(leased("late", 1)).unwrap();
        // Otherwise the early key may have been put after that grant.
        assert_eq!(rig.has("early"), !is_upgraded_everywhere);
    }
}
