//! The audit of fragments that standbys send before their values have a slot, or when they never get one.

use std::collections::{HashMap, HashSet};

use anyhow::{Result, ensure};
use dealing::Value;
use itertools::Itertools;
use paxos::{AcceptorId, Handle, Piece, Request, Sharing};

use crate::checks::{self, Check, Evidence, no_secret_appears};
use crate::leaks::send_request;
use crate::stage::{Stage, eventually};
use crate::tap::Recording;
use crate::values::{self, Heap, fragments_look_random, references, sizes_fall_in_classes};
use crate::{fail_over_while_writing, new_key, swap_shares_between_providers, text};

const CHECKS: [Check; 2] = [only_its_own_pieces, no_provider_is_spread_a_third_number];

#[test]
fn providers_learn_nothing_from_what_standbys_spread() {
    // With batches this small, a lone write is load enough.
    let edit = |text| text + "batch_bytes_max = \"1KiB\"\n";
    let mut stage = Stage::start_edited(Sharing::Ssms, false, edit);
    let twin = text(3000);
    spread_to(&stage, "acceptor-3", &twin);
    fail_over_while_writing(&mut stage);
    swap_shares_between_providers(&mut stage);
    spread_to(&stage, "acceptor-5", &twin);
    stage.await_everyone();
    stage.assert_all_reads_back();

    let evidence = Evidence::gather(&stage, twin);
    drop(stage);
    let all = checks::ALL.iter().chain(&values::CHECKS).chain(&CHECKS);
    all.for_each(|check| check(&evidence).unwrap());
    each_leak_is_caught(&evidence);
}

/// Saves `value` until that machine has twice been spread a fragment of it.
fn spread_to(stage: &Stage, name: &str, value: &str) {
    let pieces = || stage.tap(name).recording().pieces().count();
    let before = pieces();
    eventually("a standby to take two writes", || {
        stage.put(&new_key(), value);
        pieces() >= before + 2
    });
}

/// Every value that all the providers together can rebuild.
fn values_by_handle(evidence: &Evidence) -> HashMap<Handle, Value> {
    let heap = Heap::of(&evidence.recordings);
    let rebuilt = references(evidence).into_iter().filter_map(|it| heap.rebuild(evidence, &it));
    rebuilt.map(|value| (value.body.handle(), value)).collect()
}

fn piece(evidence: &Evidence, value: &Value, number: AcceptorId) -> Piece {
    evidence.dealer.deal_pieces(std::slice::from_ref(&value.body), &[number]).remove(0).remove(0)
}

/// The key of a value that got no slot was never dealt, so its pieces are noise to anyone.
fn only_its_own_pieces(evidence: &Evidence) -> Result<()> {
    let (values, mut compared) = (values_by_handle(evidence), 0);
    for machine @ Recording { name, number, .. } in &evidence.recordings {
        for (label, sent) in machine.pieces() {
            let due = values.get(&sent.handle).map(|it| piece(evidence, it, *number));
            compared += usize::from(due.is_some());
            ensure!(
                label == *number && due.is_none_or(|it| it == sent),
                "{name} got another's piece"
            );
        }
    }
    ensure!(compared > 0, "no value that was spread can be rebuilt");
    Ok(())
}

/// Counting the pieces that no Accept ever named.
fn no_provider_is_spread_a_third_number(evidence: &Evidence) -> Result<()> {
    let values = values_by_handle(evidence);
    let numbers = evidence.cluster.quorums().acceptor_ids().collect_vec();
    let dealt =
        values.values().cartesian_product(numbers).map(|(it, x)| (piece(evidence, it, x), x));
    let origins: HashMap<_, _> = dealt.map(|(it, number)| (it.body, (it.handle, number))).collect();
    for machines in evidence.pairs_and_providers() {
        let bodies = machines.iter().flat_map(|it| it.fragment_bodies());
        let held: HashSet<_> = bodies.filter_map(|body| origins.get(&body)).collect();
        let most = held.iter().counts_by(|(handle, _)| handle).into_values().max();
        ensure!(most < Some(3), "{} has three numbers of one value", machines[0].zone);
    }
    Ok(())
}

fn each_leak_is_caught(clean: &Evidence) {
    let (values, machine) = (values_by_handle(clean), &clean.recordings[0]);
    let value = machine.pieces().find_map(|(_, it)| values.get(&it.handle)).unwrap();
    let (own, other) = (piece(clean, value, machine.number), piece(clean, value, AcceptorId(1)));
    let key = references(clean).remove(0).key;
    let handle = Handle(*key.expose().first_chunk().unwrap());
    let with_body = |body| Piece { body, ..own.clone() };
    let leaks: [(Check, &str, Piece); 5] = [
        (only_its_own_pieces, "another's piece", other.clone()),
        (no_provider_is_spread_a_third_number, "a third number", other),
        (no_secret_appears, "a key in a handle", Piece { handle, ..own.clone() }),
        (sizes_fall_in_classes, "a piece that is not padded", with_body(own.body.slice(5..))),
        (fragments_look_random, "a key stream that is used twice", with_body(own.body.slice(8..))),
    ];
    for (check, leak, piece) in leaks {
        let mut evidence = clean.clone();
        send_request(&mut evidence, 0, Request::Spread(machine.number, vec![piece]));
        assert!(check(&evidence).is_err(), "the audit missed {leak}");
    }
}
