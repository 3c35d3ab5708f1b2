//! An acceptor with its real storage: the requests that it is sent, and the folder it starts from.

use std::sync::Arc;
use std::time::Duration;

use acceptor::Storage;
use paxos::messages::{Accept, Backfill, Confirm, Prepare, Release};
use paxos::{Acceptor, AcceptorId, Ballot, Incarnation, Reply, Request, Round, Session, Slot};
use paxos::{Address, Addresses, Chain, HardState, Opening, Watermarks};
use segments::{Disk, MemoryDisk};

use crate::fixture::{self, contents, dealer, disk_with_log, entry, log_on, right_checksums, sign};
use crate::{Target, encode, join, split};

const NUMBER: AcceptorId = AcceptorId(3);

/// Whatever it was told, it must be able to start again from what it wrote.
pub const REQUESTS: Target = Target {
    name: "requests",
    seeds: || [script(), script_with_values()].map(|it| join(it.into_iter().map(encode))).into(),
    feed: |input| {
        let disk = Arc::new(MemoryDisk::new());
        let mut node = Node::start(disk.clone(), NUMBER).unwrap();
        let mut well_formed = true;
        for piece in split(input) {
            match wire::decode(piece) {
                Ok(request) => well_formed &= !matches!(node.ask(request), Some(Reply::Lost(_))),
                Err(_) => well_formed = false,
            }
        }
        let again = Node::start(disk, NUMBER).unwrap();
        // A start takes in the watermarks that lie beside the last share.
        let (found, left) = (again.rules.hard_state(), node.rules.hard_state());
        assert!(found.watermarks.unverified().cover(left.watermarks.unverified()));
        let (watermarks, span) = (left.watermarks, found.span());
        assert_eq!((&HardState { watermarks, ..found.clone() }, span), (left, left.span()));
        well_formed
    },
};

/// The input is what the hard state file's checksum covers, and then each entry of the log.
pub const FOLDER: Target = Target {
    name: "acceptor-folder",
    seeds: || {
        let disk = Arc::new(MemoryDisk::new());
        let mut node = Node::start(disk.clone(), NUMBER).unwrap();
        script().into_iter().take(3).for_each(|request| drop(node.ask(request)));
        let hard_state = contents(&*disk, "ledger.a");
        let length = u32::from_le_bytes(hard_state[4..8].try_into().unwrap()) as usize;
        vec![join([hard_state[8..8 + length].to_vec()].into_iter().chain(log_on(disk)))]
    },
    feed: |input| {
        let pieces = split(input);
        let (hard_state, disk) = (&pieces[0], disk_with_log(&pieces[1..]));
        let head = [crc32fast::hash(hard_state), hard_state.len() as u32].map(u32::to_le_bytes);
        let checked = [head.as_flattened(), hard_state].concat();
        for (name, content) in [("ledger.a", checked), ("ledger.b", hard_state.to_vec())] {
            disk.open_to_write(name).unwrap();
            disk.edit(name, |bytes| *bytes = content);
        }
        let Ok(mut node) = Node::start(disk, NUMBER) else { return false };
        let held = node.storage.share_reader().fetch(Slot(0)..Slot(u64::MAX)).unwrap();
        [script(), script_with_values()].concat().into_iter().for_each(|it| drop(node.ask(it)));
        !held.shares.is_empty()
    },
};

pub struct Node {
    pub rules: Acceptor,
    storage: Storage,
    pub now: Duration,
}

impl Node {
    pub fn start(disk: Arc<MemoryDisk>, number: AcceptorId) -> acceptor::Result<Self> {
        let options = acceptor::Options {
            segment_bytes: 1024,
            value_file_bytes: 256,
            reserve_bytes: 1,
            quota_bytes: None,
        };
        let (seat, now) = (fixture::seat(number), Duration::ZERO);
        let (storage, hard_state, watermarks) = Storage::open(disk, seat, options)?;
        Ok(Self {
            rules: Acceptor::new(seat, Incarnation(1), hard_state, watermarks, now),
            storage,
            now,
        })
    }

    pub fn ask(&mut self, mut request: Request) -> Option<Reply> {
        if let Request::Accept(_, Accept { shares, .. }) | Request::Repair(_, shares) = &mut request
        {
            right_checksums(shares);
        }
        self.rules.set_disk_health(self.storage.share_reader().health());
        let effect = self.rules.handle(request, self.now);
        let reply = self.storage.carry_out([((), effect)]).unwrap().pop();
        while self.storage.collector().step().unwrap() {}
        reply.map(|((), reply)| reply)
    }
}

/// The session of the leader whose ballot and dealing are both `term`.
pub fn session(term: u64) -> Session {
    Session { ballot: Ballot { number: term, nonce: term }, incarnation: Incarnation(1) }
}

pub fn prepare(term: u64) -> Request {
    Request::Prepare(Prepare { ballot: sign(session(term).ballot), attempt: 0 })
}

/// Proposes `slots`. All before them are committed, and were dealt in the first term.
pub fn accept(to: AcceptorId, term: u64, slots: std::ops::Range<u64>) -> Accept {
    let dealing = |slot: u64| if slot < slots.start { 1 } else { term };
    let entry = |slot: u64| entry(slot, dealing(slot), slot.checked_sub(1).map_or(0, dealing), b"");
    let mut recovered = Chain::default();
    (0..slots.start).filter(|_| term > 1).for_each(|slot| recovered.push(&entry(slot).tag));
    Accept {
        opening: Some(Box::new(sign(Opening {
            ballot: session(term).ballot,
            membership: fixture::founders(),
            recovered,
            ..Opening::default()
        }))),
        watermarks: sign(watermarks(term, slots.start, 0)),
        first: Slot(slots.start),
        shares: slots.clone().map(|slot| dealer().deal_one(&entry(slot), to)).collect(),
    }
}

pub fn watermarks(term: u64, committed: u64, trim: u64) -> Watermarks {
    let (ballot, committed, trim) = (session(term).ballot, Slot(committed), Slot(trim));
    Watermarks { ballot, committed, trim, ..Watermarks::default() }
}

fn script() -> Vec<Request> {
    let committed = sign(watermarks(1, 2, 0));
    let confirm = Confirm { round: Round(1), watermarks: committed, healthy: true, admitted: true };
    let later = Accept { watermarks: sign(watermarks(2, 3, 1)), ..accept(NUMBER, 2, 3..5) };
    vec![
        prepare(1),
        Request::Accept(session(1), accept(NUMBER, 1, 0..2)),
        Request::Accept(session(1), accept(NUMBER, 1, 2..4)),
        Request::Confirm(session(1), confirm),
        Request::probe(Default::default()),
        prepare(2),
        Request::Fetch(session(2), Slot(0)..Slot(4), u32::MAX, true),
        Request::Accept(session(2), later.clone()),
        Request::Repair(session(2), later.shares),
    ]
}

/// It takes two slots, skips three, is backfilled, and hears that half the values have died.
fn script_with_values() -> Vec<Request> {
    let fragments = |slots: std::ops::Range<u64>| {
        let values =
            Vec::from_iter(slots.flat_map(|slot| [0, 1].map(|it| fixture::value(slot, it))));
        dealer().deal_values(&values, &[NUMBER]).remove(0)
    };
    let with_values = |slots| {
        let mut accept = accept(NUMBER, 1, slots);
        accept
            .shares
            .iter_mut()
            .for_each(|it| it.fragments = fragments(it.tag.slot.0..it.tag.slot.0 + 1));
        accept
    };
    let (session, watermarks) = (session(1), sign(watermarks(1, 6, 5)));
    let backfill = |first, end| {
        let (slots, fragments) = (Slot(first)..Slot(end), fragments(first..end));
        Request::Backfill(session, Backfill { watermarks, slots, number: NUMBER, fragments })
    };
    let live = Addresses::from_iter((0..6).map(Slot).map(Address::first_of));
    let (as_of, range) = (Slot(6), Address::all_of(Slot(0)..Slot(6)));
    let release =
        Release { watermarks, as_of, range, live: vec![live.clone()], garbage_bytes_max: 0 };
    vec![
        prepare(1),
        Request::Accept(session, with_values(0..2)),
        Request::Accept(session, Accept { watermarks, ..with_values(5..7) }),
        backfill(2, 3),
        backfill(3, 5),
        Request::Release(session, release),
        Request::Repair(session, with_values(6..7).shares),
        Request::FetchFragments(session, live),
        prepare(2),
        Request::Fetch(self::session(2), Slot(0)..Slot(7), u32::MAX, true),
    ]
}
