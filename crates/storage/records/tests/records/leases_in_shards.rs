//! The real steps of leases between three shards. A seed delays, repeats and drops each command and
//! each reply, and kills the calls that sent them, while clients use two ids over and over.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_channel::oneshot;
use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;
use parking_lot::Mutex;
use paxos::ShardId;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use records::Rejection;
use records::leases::steps::{self, Shards, Stop};
use records::leases::{Call, HOME, Reply};

use crate::leases::{grant, leased, renew, revoke};
use crate::rig::*;

const SHARDS: u16 = 3;

type Answer = oneshot::Sender<Result<Reply, Rejection>>;

/// The commands that have been sent, and have not arrived.
#[derive(Default)]
struct Network(Mutex<Vec<(ShardId, Call, Option<Answer>)>>);

impl Shards for Network {
    type Silence = oneshot::Canceled;

    async fn call(&self, shard: ShardId, call: Call) -> Result<Reply, Stop<Self::Silence>> {
        let (answer, reply) = oneshot::channel();
        self.0.lock().push((shard, call, Some(answer)));
        reply.await.map_err(Stop::Unanswered)?.map_err(Stop::Rejected)
    }

    fn others(&self) -> Vec<ShardId> {
        (1..SHARDS).map(ShardId).collect()
    }
}

impl Rig {
    /// As the home's leader does, if no other shard has a copy.
    pub fn do_tasks(&mut self) {
        let network = Network::default();
        for task in self.tasks() {
            let mut settle = steps::settle(&network, HOME, &task).boxed_local();
            while (&mut settle).now_or_never().map(Result::unwrap).is_none() {
                for (shard, call, answer) in network.0.lock().drain(..) {
                    let reply = if shard == HOME { self.call(call) } else { Ok(Reply::default()) };
                    answer.map(|it| it.send(reply).is_ok());
                }
            }
        }
    }
}

/// A lease is known here by the turn in which it was granted, and a key by the one in which it was put.
struct World<'a> {
    dice: StdRng,
    rigs: Vec<Rig>,
    network: &'a Network,
    /// An acknowledged revoke gives its lease.
    calls: Vec<LocalBoxFuture<'a, Option<u32>>>,
    living: BTreeMap<i64, u32>,
    /// With its shard and its lease.
    keys: Vec<(u32, usize, u32)>,
    deleted: usize,
}

impl World<'_> {
    fn act(&mut self, turn: u32) {
        let (id, shard) =
            (self.dice.random_range(1..3), ShardId(self.dice.random_range(0..SHARDS)));
        let (network, at) = (self.network, usize::from(shard.0));
        match self.dice.random_range(0..40) {
            0..3 if self.rigs[0].call(grant(id, 2 + 600 * i64::from(turn % 2))).is_ok() => {
                self.living.insert(id, turn);
            }
            3 => drop(self.rigs[0].call(renew(id, "ward")).unwrap()),
            4 => {
                let Ok(reply) = self.rigs[0].call(revoke(id, "ward")) else { return };
                let lease = self.living[&id];
                let finish = async move { steps::finish_revoke(network, &reply).await };
                self.calls.push(finish.map(move |it| it.ok().map(|_| lease)).boxed_local());
            }
            5..11 => match self.rigs[at].write(leased(turn, id)) {
                Ok(_) => {
                    let lease = self.living.get(&id).expect("a put succeeded under an ended lease");
                    self.keys.push((turn, at, *lease));
                }
                Err(Rejection::LeaseNotCopied(_)) => {
                    self.calls.push(steps::copy(network, shard, id).map(|_| None).boxed_local());
                }
                Err(rejection) => assert_eq!(rejection, Rejection::LeaseNotFound),
            },
            11..13 => self.rigs[at].idle_for(Duration::from_secs(1)),
            13..15 => self.settle(shard),
            15 if !self.calls.is_empty() => {
                drop(self.calls.remove(self.dice.random_range(0..self.calls.len())));
            }
            _ => self.deliver(),
        }
    }

    /// Most often the newest, so that others come very late.
    fn deliver(&mut self) {
        let mut sent = self.network.0.lock();
        let Some(last) = sent.len().checked_sub(1) else { return };
        let at = if self.dice.random_ratio(2, 3) { last } else { self.dice.random_range(0..=last) };
        let (shard, call, answer) = sent.remove(at);
        if self.dice.random_ratio(1, 2) {
            sent.insert(0, (shard, call.clone(), None));
        }
        if self.dice.random_ratio(19, 20) {
            let reply = self.rigs[usize::from(shard.0)].call(call);
            answer.filter(|_| self.dice.random_ratio(19, 20)).map(|it| it.send(reply).is_ok());
        }
    }

    /// As the shard's leader does.
    fn settle(&mut self, shard: ShardId) {
        let network = self.network;
        for task in self.rigs[usize::from(shard.0)].tasks() {
            let settle = async move { steps::settle(network, shard, &task).await };
            self.calls.push(settle.map(|_| None).boxed_local());
        }
    }

    fn check(&mut self) {
        let mut revoked = Vec::new();
        self.calls.retain_mut(|it| it.now_or_never().map(|lease| revoked.extend(lease)).is_none());
        let listed = self.rigs[0].call(Call::List).unwrap().leases;
        self.living.retain(|id, _| listed.iter().any(|it| it.id == *id));
        self.keys.retain(|(key, at, lease)| {
            let (is_there, lives) =
                (self.rigs[*at].has(key), self.living.values().any(|it| it == lease));
            assert!(is_there || !lives, "a living lease lost a key");
            assert!(!is_there || !revoked.contains(lease), "an acknowledged revoke left a key");
            self.deleted += usize::from(!is_there);
            is_there
        });
    }
}

#[test]
fn keys_go_with_their_own_lease_whatever_becomes_of_each_step() {
    for seed in 0..12 {
        println!("seed {seed}");
        let network = Network::default();
        let mut world = World {
            dice: StdRng::seed_from_u64(seed),
            rigs: (0..SHARDS).map(Rig::of_shard).collect(),
            network: &network,
            calls: Vec::new(),
            living: BTreeMap::new(),
            keys: Vec::new(),
            deleted: 0,
        };
        for turn in 1..=3000 {
            world.act(turn);
            world.check();
            // Every caller dies. With no time passing, the leaders must finish from what is stored.
            if turn % 100 == 0 {
                world.calls.clear();
                while world.rigs.iter().any(|it| !it.tasks().is_empty()) {
                    if world.calls.is_empty() {
                        (0..SHARDS).for_each(|it| world.settle(ShardId(it)));
                    }
                    world.deliver();
                    world.check();
                }
                let lives = |lease| world.living.values().any(|it| it == lease);
                assert!(world.keys.iter().all(|it| lives(&it.2)), "a key outlived its lease");
            }
        }
        assert!(world.deleted > 50, "only {} keys were deleted", world.deleted);
    }
}
