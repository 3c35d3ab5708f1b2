//! A real keeper among seven real acceptors. It is elected, rebuilds a log that two earlier
//! leaders disagreed about, and commits a write, while one peer says whatever the input does.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use keeper::messages::{Feed, Follow, Heartbeat, Lead, Message, Outcome, ReadIndex, Write};
use keeper::{Bootstrap, Input, Keeper, Output, RequestId, Settings};
use paxos::{AcceptorId, Ballot, DealingId, KeeperId, Reply, Request, ShardId, Slot};
use rand::SeedableRng;
use rand::rngs::StdRng;
use records::{Records, Retention};
use segments::MemoryDisk;
use store::Folder;
use store::index::MemoryIndex;

use crate::acceptors::{Node, accept, prepare, session};
use crate::fixture::{self, CLUSTER, entry, right_checksums};
use crate::{Target, encode, join, split, stores};

/// The first to be asked, so that it is among the first to answer.
pub const HOSTILE: AcceptorId = AcceptorId(1);

pub const STEPS: usize = 24;
const STEP: Duration = Duration::from_millis(100);
/// More polls than a step needs. A hostile peer can keep a keeper busy, but only by talking.
const POLLS_MAX: usize = 50;

/// Each piece of the input takes the place of one reply of the hostile acceptor.
pub const REPLIES: Target = Target {
    name: "replies",
    seeds: || {
        let mut replies = Vec::new();
        Scene::new().play(|reply| {
            replies.push(encode(reply.clone()));
            Some(reply)
        });
        vec![join(replies)]
    },
    feed: |input| {
        let (mut pieces, mut scene) = (split(input).into_iter(), Scene::new());
        scene.play(|_| {
            let mut reply = wire::decode(pieces.next()?).ok()?;
            if let Reply::Fetched(_, fetched) = &mut reply {
                right_checksums(&mut fetched.shares);
            }
            Some(reply)
        });
        scene.wrote
    },
};

/// Each piece of the input comes from another keeper, one at each step.
pub const KEEPER_MESSAGES: Target = Target {
    name: "keeper-messages",
    seeds: || {
        let mut scene = Scene::new();
        scene.play(Some);
        let ballot = scene.ballot;
        let lead = Some(Lead { ballot: session(2).ballot, serving: true, closing: false });
        let (request_id, committed) = (RequestId(1), Slot(1));
        let script = [
            Message::Heartbeat(Box::new(Heartbeat {
                holds_on: true,
                lacks_space: false,
                vitals: Default::default(),
                lead,
                committed,
                eligible: true,
                current: true,
                ..Heartbeat::default()
            })),
            Message::Feed(Feed {
                subscription: 1,
                trim: Slot(0),
                entries: vec![entry(0, 1, 0, b"")],
            }),
            Message::ReadIndex(ReadIndex { ask: 1, committed, previous: Some(DealingId(1)) }),
            Message::Outcomes(vec![(request_id, Outcome::Done("done".into()))]),
            Message::Follow(Follow { subscription: 1, received: Slot(0), applied: Slot(0) }),
            Message::AskReadIndex { ask: 1 },
            Message::TakeOver(Ballot::default()),
        ];
        let submit =
            Message::Submit { ballot, writes: vec![Write { request_id, command: command() }] };
        let script = script.into_iter().cycle().take(STEPS - 6).chain([submit]);
        vec![join(script.map(encode))]
    },
    feed: |input| {
        let mut scene = Scene::new();
        scene.mail = split(input).into_iter().filter_map(|it| wire::decode(it).ok()).collect();
        scene.play(Some);
        scene.wrote
    },
};

pub struct Scene {
    pub acceptors: Vec<Node>,
    /// Whether the write was acknowledged.
    pub wrote: bool,
    /// The last that the keeper campaigned with.
    pub ballot: Ballot,
    pub mail: VecDeque<Message>,
    keeper: Keeper,
    settings: Settings,
    folder: Folder,
    now: Duration,
}

impl Scene {
    pub fn new() -> Self {
        let settings = Settings {
            id: KeeperId(0),
            name: fixture::founders().keeper(KeeperId(0)).unwrap().name.clone(),
            bootstrap: Bootstrap::Founders(fixture::founders()),
            cluster: CLUSTER.id,
            shard: ShardId(0),
            is_only_shard: false,
            inherited_slots: Slot(0),
            quorums: CLUSTER.quorums(),
            dealer: Arc::new(fixture::dealer()),
            signing_key: Arc::new(fixture::KEY),
            machine: Arc::new(Records::new(Retention::from(&CLUSTER.tuning))),
            tuning: CLUSTER.tuning.clone(),
            store: store::Options { log_bytes_floor: 1 << 20, ..fixture::store_options() },
        };
        let (disk, index) = (Arc::new(MemoryDisk::new()), Arc::new(MemoryIndex::new()));
        let folder = Folder::new(disk, index, settings.store.clone());
        let (rng, now) = (StdRng::seed_from_u64(0), Duration::ZERO);
        Self {
            acceptors: settings.quorums.acceptor_ids().map(acceptor_with_a_past).collect(),
            keeper: Keeper::new(settings.clone(), folder.open().unwrap(), rng, now),
            wrote: false,
            ballot: Ballot::default(),
            mail: VecDeque::new(),
            settings,
            folder,
            now,
        }
    }

    /// `hostile` is given each honest reply of the hostile acceptor, and says what arrives instead.
    pub fn play(&mut self, mut hostile: impl FnMut(Reply) -> Option<Reply>) {
        for step in 0..STEPS {
            self.now += STEP;
            if step % 8 == 0 {
                self.keeper.handle(Input::Write(RequestId(step as u64 + 1), command()), self.now);
                self.keeper.handle(Input::Read(RequestId(step as u64 + 2)), self.now);
            }
            if let Some(message) = self.mail.pop_front() {
                self.keeper.handle(Input::FromKeeper(KeeperId(1), message), self.now);
            }
            for _ in 0..POLLS_MAX {
                let outputs = self.keeper.poll(self.now, SystemTime::UNIX_EPOCH);
                if outputs.is_empty() {
                    break;
                }
                self.carry_out(outputs, &mut hostile);
            }
            self.keeper.status(self.now);
        }
    }

    fn carry_out(&mut self, outputs: Vec<Output>, mut hostile: impl FnMut(Reply) -> Option<Reply>) {
        for output in outputs {
            match output {
                Output::ToAcceptor(member, request) => {
                    let id = self.settings.bootstrap.membership().position_of(member).unwrap();
                    if let Request::Prepare(prepare) = request {
                        self.ballot = *prepare.ballot.unverified();
                    }
                    let acceptor = &mut self.acceptors[id.index()];
                    acceptor.now = self.now;
                    let reply = acceptor.ask(request);
                    let reply = if id == HOSTILE { reply.and_then(&mut hostile) } else { reply };
                    if let Some(reply) = reply {
                        self.keeper.handle(Input::FromAcceptor(member, reply), self.now);
                    }
                }
                Output::Run(job) => self.keeper.handle(Input::Done(job.run()), self.now),
                Output::Wrote(_, result) => self.wrote |= result.is_ok(),
                Output::StartOver(slot) => {
                    let (store, rng) = (self.folder.start_over(slot), StdRng::seed_from_u64(1));
                    let Ok(store) = store else { return };
                    self.keeper = Keeper::new(self.settings.clone(), store, rng, self.now);
                    return;
                }
                Output::Membership(_)
                | Output::Established(_)
                | Output::ToKeeper(..)
                | Output::MayRead(..)
                | Output::Stop(_) => {}
            }
        }
    }
}

/// Slots 0 and 1 are committed. The first leader got 2 and 3 to three acceptors, and the second
/// got another slot 2 to the other four.
fn acceptor_with_a_past(id: AcceptorId) -> Node {
    let mut node = Node::start(Arc::new(MemoryDisk::new()), id).unwrap();
    let (term, slots) = if id.0 <= 4 { (2, 2..3) } else { (1, 2..4) };
    node.ask(prepare(1));
    node.ask(Request::Accept(session(1), accept(id, 1, 0..2)));
    node.ask(prepare(term));
    node.ask(Request::Accept(session(term), accept(id, term, slots)));
    node
}

fn command() -> Bytes {
    stores::put("patient/7").encode()
}
