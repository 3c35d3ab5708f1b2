//! A real keeper among seven real acceptors. It is elected, rebuilds a log that two earlier
//! leaders disagreed about, and commits a write, while one peer says whatever the input does.

use std::collections::VecDeque;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use dealing::Entry;
use keeper::messages::{
    Feed, Follow, Heartbeat, Lead, Message, Outcome, ReadIndex, Receiver, Write,
};
use keeper::{Bootstrap, Input, Keeper, Output, RequestId, Settings};
use paxos::{AcceptorId, Ballot, DealingId, KeeperId, Reply, Request, ShardId, Slot};
use paxos::{Address, messages::Accept};
use rand::SeedableRng;
use rand::rngs::StdRng;
use records::{Records, Retention};
use segments::MemoryDisk;
use store::Folder;
use store::index::MemoryIndex;

use crate::acceptors::{Node, accept, prepare, session, watermarks};
use crate::fixture::{self, CLUSTER, entry, right_checksums, sign};
use crate::{Target, encode, join, split, stores};

/// The first to be asked, so that it is among the first to answer.
pub const HOSTILE: AcceptorId = AcceptorId(1);

pub const STEPS: usize = 24;
const STEP: Duration = Duration::from_millis(100);
/// More polls than a step needs. A hostile peer can keep a keeper busy, but only by talking.
const POLLS_MAX: usize = 50;

static LOG_WITH_VALUES: LazyLock<Vec<Entry>> = LazyLock::new(stores::entries_with_values);

/// Each piece of the input takes the place of one reply of the hostile acceptor.
pub const REPLIES: Target = Target {
    name: "replies",
    seeds: || vec![Scene::new().honest_replies()],
    feed: |input| Scene::new().play_replies(input),
};

/// The same, where the keeper must rebuild values: some with their slots, and some of trimmed ones.
pub const REPLIES_WITH_VALUES: Target = Target {
    name: "replies-with-values",
    seeds: || vec![Scene::with_values().honest_replies()],
    feed: |input| Scene::with_values().play_replies(input),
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
                lacks_space: false,
                score: paxos::Score {
                    ballot: Some(session(2).ballot),
                    holds_on: true,
                    is_candidate: true,
                    ..Default::default()
                },
                lead,
                committed,
                current: true,
                ..Heartbeat::default()
            })),
            Message::Feed(Feed {
                subscription: 1,
                trim: Slot(0),
                entries: vec![entry(0, 1, 0, b"")],
                handles: Vec::new(),
            }),
            Message::ReadIndex(ReadIndex { ask: 1, committed, previous: Some(DealingId(1)) }),
            Message::Outcomes(ballot, vec![(request_id, Outcome::Done("done".into()))]),
            Message::Follow(Follow {
                subscription: 1,
                received: Slot(0),
                applied: Slot(0),
                room_bytes: u32::MAX,
            }),
            Message::AskReadIndex { ask: 1 },
            Message::TakeOver(Ballot::default()),
        ];
        let submit = Message::Submit {
            ballot,
            writes: vec![Write {
                origin: 1,
                request_id,
                is_resent: true,
                spread_under: None,
                command: command(),
            }],
            audience: Box::default(),
        };
        let value = fixture::value(0, 0).body;
        let piece = paxos::Piece { handle: value.handle(), body: value.as_bytes().clone() };
        let of_values = [
            script[0].clone(),
            Message::Feed(Feed {
                subscription: 1,
                trim: Slot(0),
                entries: vec![entry(0, 1, 0, b"")],
                handles: Vec::new(),
            }),
            Message::AskValues(
                Duration::ZERO,
                u32::MAX,
                (0..4).map(Slot).map(Address::first_of).collect(),
            ),
            Message::Values(
                Duration::ZERO,
                Address::default()..Address::END,
                vec![fixture::value(0, 0)],
            ),
            Message::Fetched(Duration::ZERO, LOG_WITH_VALUES[..2].to_vec()),
            Message::NeedValues(
                Duration::ZERO,
                store::created_values(&LOG_WITH_VALUES[0]).unwrap(),
            ),
            Message::NeededValues(Duration::ZERO, vec![fixture::value(0, 0)]),
            Message::Spread(Box::default(), vec![piece.clone()]),
            Message::Lacks(vec![piece.handle]),
            Message::Late(Receiver::Keeper(KeeperId(2)), 1),
            Message::Delay(Default::default()),
            Message::Watched,
        ];
        let seed = |script: &[Message]| {
            join(script.iter().cycle().take(STEPS - 6).chain([&submit]).cloned().map(encode))
        };
        vec![seed(&script), seed(&of_values)]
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
    steps: usize,
}

impl Scene {
    pub fn new() -> Self {
        Self::among(acceptor_with_a_past, STEPS)
    }

    pub fn with_values() -> Self {
        // It starts over at the trim point, and so is elected twice.
        Self::among(acceptor_with_values, 2 * STEPS)
    }

    fn among(acceptor: fn(AcceptorId) -> Node, steps: usize) -> Self {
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
            is_upgraded: Arc::new(|| true),
            tuning: CLUSTER.tuning.clone(),
            store: store::Options { log_bytes_floor: 1 << 20, ..fixture::store_options() },
        };
        let (disk, index) = (Arc::new(MemoryDisk::new()), Arc::new(MemoryIndex::new()));
        let folder = Folder::new(disk, index, settings.store.clone());
        let (rng, now) = (StdRng::seed_from_u64(0), Duration::ZERO);
        Self {
            acceptors: settings.quorums.acceptor_ids().map(acceptor).collect(),
            keeper: Keeper::new(settings.clone(), folder.open().unwrap(), rng, now),
            wrote: false,
            ballot: Ballot::default(),
            mail: VecDeque::new(),
            settings,
            folder,
            now,
            steps,
        }
    }

    /// `hostile` is given each honest reply of the hostile acceptor, and says what arrives instead.
    pub fn play(&mut self, mut hostile: impl FnMut(Reply) -> Option<Reply>) {
        for step in 0..self.steps {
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

    fn honest_replies(mut self) -> Vec<u8> {
        let mut replies = Vec::new();
        self.play(|reply| {
            replies.push(encode(reply.clone()));
            Some(reply)
        });
        join(replies)
    }

    fn play_replies(mut self, input: &[u8]) -> bool {
        let mut pieces = split(input).into_iter();
        self.play(|_| {
            let mut reply = wire::decode(pieces.next()?).ok()?;
            if let Reply::Fetched(_, fetched) = &mut reply {
                right_checksums(&mut fetched.shares);
            }
            Some(reply)
        });
        self.wrote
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
                    let Ok(store) = self.folder.start_over(slot) else { return };
                    self.keeper.start_over(store, self.now);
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

/// It has taken a whole log, and then its trim point. The last slot with a value is not known to be
/// committed, so its shares are fetched whole.
fn acceptor_with_values(id: AcceptorId) -> Node {
    let (mut node, log) = (Node::start(Arc::new(MemoryDisk::new()), id).unwrap(), &LOG_WITH_VALUES);
    let shares = log.iter().map(|entry| fixture::dealer().deal_one(entry, id)).collect();
    let committed = log.iter().rposition(|it| !it.values.is_empty()).unwrap();
    let trim = log[..committed].iter().rev().find_map(store::trim_point).unwrap();
    let watermarks = sign(watermarks(1, committed as u64, trim.0));
    node.ask(prepare(1));
    node.ask(Request::Accept(session(1), Accept { shares, ..accept(id, 1, 0..0) }));
    node.ask(Request::Accept(session(1), Accept { watermarks, ..accept(id, 1, 0..0) }));
    node
}

fn command() -> Bytes {
    stores::put("patient/7").encode()
}

#[test]
fn the_keeper_asks_for_fragments_with_shares_and_by_themselves() {
    let (mut with_shares, mut alone) = (false, false);
    Scene::with_values().play(|reply| {
        match &reply {
            Reply::Fetched(_, it) => {
                with_shares |= it.shares.iter().any(|it| !it.fragments.is_empty())
            }
            Reply::Fragments(_, it) => alone |= !it.fragments.is_empty(),
            _ => {}
        }
        Some(reply)
    });
    assert!(with_shares && alone);
}
