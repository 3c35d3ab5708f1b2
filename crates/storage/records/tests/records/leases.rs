//! Leases by a fake clock: when they end, whoever leads, and what a copy in another shard does.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use etcd_proto::PutRequest;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use records::leases::{Actor, Call, Reply};
use records::{Rejection, Request};

use crate::rig::*;

const SECOND: Duration = Duration::from_secs(1);
const TURN: Duration = Duration::from_millis(200);

fn command(call: Call) -> Bytes {
    let mut command = Vec::new();
    call.encode(&mut command);
    command.into()
}

fn grant(id: i64, ttl: i64) -> Call {
    Call::Grant { id, ttl, owner: "ward".into() }
}

fn renew(id: i64, name: &str) -> Call {
    Call::Renew { ids: vec![id], by: Actor::Client(name.into()) }
}

fn leased(key: impl ToString, lease: i64) -> Request {
    Request::Put(PutRequest { key: bytes(key), lease, ..Default::default() })
}

impl Rig {
    fn call(&mut self, call: Call) -> Result<Reply, Rejection> {
        let outcome = self.execute(vec![command(call)]).remove(0);
        self.commit();
        Reply::decode(&outcome?)
    }

    fn idle_for(&mut self, time: Duration) {
        self.since_last_run = Some(TURN);
        for _ in 0..time.div_duration_f64(TURN) as u32 {
            self.execute(Vec::new());
            self.commit();
        }
        self.since_last_run = None;
    }

    fn has(&self, key: impl ToString) -> bool {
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
fn only_its_owner_or_an_administrator_renews_or_revokes_it() {
    let mut rig = Rig::new(FOREVER);
    rig.call(grant(1, 60)).unwrap();
    let revoke = |by| Call::Revoke { id: 1, by };
    for call in [renew(1, "other"), revoke(Actor::Client("other".into()))] {
        assert_eq!(rig.call(call).err(), Some(Rejection::LeaseOfAnother));
    }
    rig.call(revoke(Actor::Administrator)).unwrap();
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
    let options = store::Options::new(paxos::ClusterId(1), paxos::ShardId(1), &Default::default());
    let mut rig = Rig::in_folder(tempfile::tempdir().unwrap(), FOREVER, options);
    let tell = |rig: &mut Rig, left_ms| drop(rig.call(Call::Copy { id: 1, left_ms }).unwrap());
    let in_doubt = |rig: &Rig| records::leases::in_doubt(&rig.reader.snapshot(), 9).unwrap();
    assert_eq!(rig.write(leased("a", 1)), Err(Rejection::LeaseNotCopied(1)));
    for _ in 0..2 {
        tell(&mut rig, Some(1000));
        rig.write(leased("a", 1)).unwrap();
        // Word of an earlier lease with the same id.
        tell(&mut rig, None);
        assert!(rig.has("a") && in_doubt(&rig).is_empty());
        rig.idle_for(10 * SECOND);
        assert!(rig.has("a") && in_doubt(&rig) == [1]);
        assert_eq!(rig.write(leased("b", 1)), Err(Rejection::LeaseNotCopied(1)));
    }
    tell(&mut rig, None);
    assert!(!rig.has("a") && in_doubt(&rig).is_empty());
}
