//! A fifth holder's watermarks may be followed by ones that commit more and secure less, as in a new
//! session. No script can order the messages so.

use std::time::Duration;

use bytes::Bytes;
use model::{Machine, founders, signer};
use paxos::acceptor::Write;
use paxos::messages::{Accept, Backfill, Prepare, Release};
use paxos::{AcceptorId, Address, Ballot, Incarnation, Opening, Quorums, Reply, Request, Secured};
use paxos::{Session, Share, Signed, Slot, Tag, Watermarks};

const NOW: Duration = Duration::ZERO;
const NUMBER: AcceptorId = AcceptorId(5);
const BALLOT: Ballot = Ballot { number: 1, nonce: 1 };
const SESSION: Session = Session { ballot: BALLOT, incarnation: Incarnation(1) };

#[test]
fn nothing_takes_back_what_it_has_stored() {
    let later = watermarks(2, 1, 2, false);
    let trim = Accept { opening: None, watermarks: later, first: Slot(4), shares: Vec::new() };
    let release = Release {
        watermarks: later,
        as_of: Slot(2),
        range: Address::all_of(Slot(0)..Slot(2)),
        live: Vec::new(),
        garbage_bytes_max: 0,
    };
    for request in [Request::Accept(SESSION, trim), Request::Release(SESSION, release)] {
        let mut machine = fifth_holder();
        machine.handle(request, NOW);
        machine.restart(machine.disk().clone(), NOW);
        assert_eq!(machine.acceptor().watermarks().unverified().secured.firm_end, Slot(3));
    }
}

#[test]
fn it_takes_no_backfill_without_its_commit_point() {
    let is_taken = |watermarks| {
        let (slots, fragments) = (Slot(0)..Slot(0), Vec::new());
        let backfill = Backfill { watermarks, slots, number: NUMBER, fragments };
        let (writes, _) = fifth_holder().handle(Request::Backfill(SESSION, backfill), NOW);
        writes.iter().any(|it| matches!(it, Write::Backfill { .. }))
    };
    let offers = [watermarks(2, 0, 2, false), watermarks(2, 0, 5, true), watermarks(2, 0, 4, true)];
    assert_eq!(offers.map(is_taken), [false, false, true]);
}

/// It has four shares. Beside the last lies the word that the first three are secured.
fn fifth_holder() -> Machine {
    let mut machine = Machine::new(NUMBER);
    machine.handle(Request::Prepare(Prepare { ballot: signer().sign(BALLOT), attempt: 0 }), NOW);
    let opening = Opening { ballot: BALLOT, ..founders(Quorums::new(7, 3, 5, 5).unwrap()) };
    let share = |slot| {
        let previous = opening.previous(slot).unwrap_or_default();
        let tag = Tag { slot, dealing: BALLOT.dealing(), previous, ..Tag::default() };
        Share::new(tag, NUMBER, Bytes::new())
    };
    for (slots, watermarks) in
        [(0..3, watermarks(0, 0, 0, false)), (3..4, watermarks(0, 0, 3, true))]
    {
        let (first, shares) = (Slot(slots.start), slots.map(Slot).map(share).collect());
        let opening = Some(Box::new(signer().sign(opening.clone())));
        let accept = Request::Accept(SESSION, Accept { opening, watermarks, first, shares });
        assert!(matches!(machine.handle(accept, NOW).1, Some(Reply::Accepted { .. })));
    }
    machine
}

fn watermarks(
    committed: u64,
    trim: u64,
    secured: u64,
    counts_receiver: bool,
) -> Signed<Watermarks> {
    signer().sign(Watermarks {
        ballot: BALLOT,
        committed: Slot(committed),
        trim: Slot(trim),
        secured: Secured::firmly(Slot(secured)),
        counts_receiver,
        ..Watermarks::default()
    })
}
