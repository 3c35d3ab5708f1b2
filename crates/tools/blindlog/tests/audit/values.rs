//! What must be true of the fragments that providers recorded, and the leaks that show each check
//! can fail. `releases` has what they are told of deaths.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use anyhow::{Result, ensure};
use bytes::Bytes;
use dealing::{Entry, Value, ValueKey, ValueRef};
use itertools::Itertools;
use paxos::messages::Backfill;
use paxos::{AcceptorId, Address, Fragment, Request, Share, Sharing, Signed, Slot, Tag};

use crate::checks::{Check, Evidence, WORD, no_secret_appears};
use crate::leaks::{any_session, send_request};
use crate::tap::Recording;

pub const CHECKS: [Check; 5] = [
    only_its_own_fragments,
    fragments_look_random,
    sizes_fall_in_classes,
    no_pair_or_provider_has_enough_fragments,
    no_key_seals_two_values,
];

/// GCM's authenticator.
const SEAL_BYTES: usize = 16;
/// Random bytes give 255, and more than this less than once in 10^12.
const CHI_SQUARE_MAX: f64 = 460.0;

/// The fragments that some machines were sent, of any shard and dealing.
pub struct Heap(HashMap<Address, Vec<(AcceptorId, Fragment)>>);

impl Heap {
    pub fn of<'a>(machines: impl IntoIterator<Item = &'a Recording>) -> Self {
        let own = |machine: &'a Recording| machine.fragments().map(|it| (it.number, it.fragment));
        Self(machines.into_iter().flat_map(own).unique().into_group_map_by(|(_, it)| it.address))
    }

    pub fn rebuild(&self, evidence: &Evidence, wanted: &ValueRef) -> Option<Value> {
        let fragments = self.0.get(&wanted.address)?.iter();
        let sources = fragments.map(|(number, it)| (*number, std::slice::from_ref(it)));
        Some(evidence.dealer.rebuild_value(wanted, &sources.collect_vec())?.value)
    }
}

/// None if `entry` holds no batch.
pub fn referred_values(entry: &Entry) -> Vec<ValueRef> {
    store::references(entry).into_iter().flatten().filter_map(|(_, value)| value).collect()
}

/// The values that `entry` comes with.
pub fn opened_values(entry: &Entry) -> Vec<(ValueRef, Vec<u8>)> {
    let open = |it: ValueRef| {
        let opened =
            entry.value(it.address)?.body.open(&it.key).expect("it was rebuilt under this key");
        Some((it, opened))
    };
    referred_values(entry).into_iter().filter_map(open).collect()
}

/// Every value that a header names, as far as all the providers together can tell.
pub fn references(evidence: &Evidence) -> Vec<ValueRef> {
    let entries = evidence.pool_headers(&evidence.recordings);
    let all = entries.iter().flat_map(|(entry, _)| referred_values(entry));
    all.unique_by(|it| (it.address, *it.key.expose())).collect()
}

/// Each is compared with what its number should be dealt, so one that is resent is also the same.
/// Only a slot that never committed may be too thinly spread to tell.
pub fn only_its_own_fragments(evidence: &Evidence) -> Result<()> {
    let (heap, headers) =
        (Heap::of(&evidence.recordings), evidence.pool_headers(&evidence.recordings));
    let rebuilt = references(evidence).into_iter().filter_map(|it| heap.rebuild(evidence, &it));
    let values = rebuilt.into_group_map_by(|value| value.address);
    let created: HashMap<Tag, Vec<ValueRef>> =
        headers.iter().map(|(it, _)| (it.tag, store::created_values(it).unwrap())).collect();
    for machine @ Recording { name, number, .. } in &evidence.recordings {
        for sent in machine.fragments() {
            let (fragment, address) = (&sent.fragment, sent.fragment.address);
            ensure!(sent.number == *number, "{name} got {fragment:?} under another's number");
            let mut candidates = values.get(&address).cloned().unwrap_or_default();
            if let Some(tag) = sent.with {
                let Some(created) = created.get(&tag) else { continue };
                let own = created.iter().find(|it| it.address == address);
                ensure!(own.is_some(), "{name} got {fragment:?}, of no value of its slot");
                candidates.retain(|value| own.is_some_and(|it| value.body.open(&it.key).is_some()));
                if candidates.is_empty() {
                    continue;
                }
            }
            let dealt = evidence.dealer.deal_values(&candidates, &[*number]).remove(0);
            ensure!(dealt.contains(fragment), "{name} got {fragment:?}, which is not its own");
        }
    }
    Ok(())
}

/// The records are letters and digits, some are saved twice, and all are padded with zeros.
pub fn fragments_look_random(evidence: &Evidence) -> Result<()> {
    let all = evidence.recordings.iter().flat_map(Recording::fragment_bodies);
    let bodies = all.unique().collect_vec();
    ensure!(!bodies.is_empty(), "no fragment was recorded");
    let mut words = bodies.iter().flat_map(|body| body.chunks_exact(WORD));
    ensure!(words.all_unique(), "fragments have bytes in common");

    let counts = bodies.iter().flatten().counts();
    let expected = counts.values().sum::<usize>() as f64 / 256.0;
    let count = |byte| counts.get(&byte).copied().unwrap_or(0) as f64;
    let chi_square: f64 = (0..=255).map(|byte| (count(byte) - expected).powi(2) / expected).sum();
    ensure!(chi_square < CHI_SQUARE_MAX, "fragments have a chi-square of {chi_square:.0}");
    Ok(())
}

/// From the definition: below 64 KiB, a class has five significant bits.
pub fn sizes_fall_in_classes(evidence: &Evidence) -> Result<()> {
    let stripes = match evidence.cluster.sharing {
        Sharing::Shamir => 1,
        Sharing::Ssms => evidence.cluster.quorums().threshold(),
    };
    let classes = (16..32usize).cartesian_product(4..12).map(|(bits, shift)| bits << shift);
    let lengths: HashSet<_> = classes.map(|class| class.div_ceil(stripes) + SEAL_BYTES).collect();
    for body in evidence.recordings.iter().flat_map(Recording::fragment_bodies) {
        ensure!(lengths.contains(&body.len()), "a fragment of {} bytes is in no class", body.len());
    }
    Ok(())
}

/// Even if it were given every value's key. A provider pools all the machines that it ever ran.
pub fn no_pair_or_provider_has_enough_fragments(evidence: &Evidence) -> Result<()> {
    let references = references(evidence);
    for machines in evidence.pairs_and_providers() {
        let names = machines.iter().map(|it| format!("{} in {}", it.name, it.zone)).join(", ");
        let heap = Heap::of(machines);
        let opened = references.iter().find(|it| heap.rebuild(evidence, it).is_some());
        ensure!(opened.is_none(), "{names} have three numbers of one value");
    }
    Ok(())
}

/// A value that is dealt afresh gets a new address, so this covers its new key too.
pub fn no_key_seals_two_values(evidence: &Evidence) -> Result<()> {
    let references = references(evidence);
    ensure!(references.iter().map(|it| it.key.expose()).all_unique(), "two values have one key");
    Ok(())
}

pub fn each_leak_is_caught(clean: &Evidence) {
    let entries = clean.pool(&clean.recordings);
    let created = |(entry, _): &(Entry, _)| {
        let mut own =
            opened_values(entry).into_iter().filter(|it| it.0.address.slot == entry.tag.slot);
        let twin = own.find(|(_, it)| it == clean.twin.as_bytes());
        Some((entry.clone(), twin?))
    };
    let (entry, (reference, plain)) = entries.iter().find_map(created).unwrap();
    let (number, value) =
        (clean.recordings[0].number, entry.value(reference.address).unwrap().clone());
    let deal = |value: &Value, number| {
        clean.dealer.deal_values(std::slice::from_ref(value), &[number]).remove(0).remove(0).body
    };
    let (own, other) = (deal(&value, number), deal(&value, AcceptorId(1)));
    let with_end = |end: &[u8]| Bytes::from([&own[..own.len() - end.len()], end].concat());
    let last_byte_changed = with_end(&[!own[own.len() - 1]]);
    let body = clean.dealer.sealer().seal(&ValueKey::random(&mut rand::rng()), &plain);
    let rekeyed = Value { body, ..value };

    let leaks: [(Check, &str, Bytes); 7] = [
        (only_its_own_fragments, "another's fragment", other),
        (only_its_own_fragments, "a second version of a fragment", deal(&rekeyed, number)),
        (no_secret_appears, "15 bytes of a value in a fragment", with_end(&plain[1001..1016])),
        (no_secret_appears, "a value's key in a fragment", with_end(reference.key.expose())),
        (fragments_look_random, "a key stream that is used twice", last_byte_changed),
        (fragments_look_random, "a value under a weak cipher", weakly_sealed(4 << 20)),
        (sizes_fall_in_classes, "a value that is not padded", own.slice(..own.len() - 5)),
    ];
    for (check, leak, body) in leaks {
        let fragment = Fragment::new(value.address, body);
        let share = clean.dealer.deal_one(&entry, number);
        let beside_share = Share { fragments: vec![fragment.clone()], ..share };
        for request in
            [Request::Repair(any_session(), vec![beside_share]), backfill(number, fragment)]
        {
            let mut evidence = clean.clone();
            send_request(&mut evidence, 0, request);
            assert!(check(&evidence).is_err(), "the audit missed {leak}");
        }
    }

    let mut evidence = clean.clone();
    let holds_it = |it: &Recording| it.fragments().any(|it| it.with == Some(entry.tag));
    let zones = clean.recordings.iter().filter(|it| holds_it(it)).map(|it| &it.zone);
    let zone = zones.duplicates().next().unwrap();
    let third = clean.recordings.iter().position(|it| it.zone == *zone).unwrap();
    let fragment = Fragment::new(value.address, deal(&value, AcceptorId(1)));
    send_request(&mut evidence, third, backfill(AcceptorId(1), fragment));
    let missed = no_pair_or_provider_has_enough_fragments(&evidence).is_ok();
    assert!(!missed, "the audit missed an old value that was backfilled under a third number");

    let mut evidence = clean.clone();
    let again = moved_to_another_address(&entry, &reference);
    for share in clean.dealer.deal(&again).into_iter().take(3) {
        send_request(&mut evidence, 0, Request::Repair(any_session(), vec![share]));
    }
    assert!(no_key_seals_two_values(&evidence).is_err(), "the audit missed a key that was kept");
}

fn backfill(number: AcceptorId, fragment: Fragment) -> Request {
    let (watermarks, slots) = (Signed::default(), Slot(0)..Slot::LIMIT);
    Request::Backfill(
        any_session(),
        Backfill { watermarks, slots, number, fragments: vec![fragment] },
    )
}

/// No word repeats, but one bit of each byte is biased.
fn weakly_sealed(length: usize) -> Bytes {
    (0..length).map(|_| rand::random::<u8>() | u8::from(rand::random_ratio(1, 4))).collect()
}

/// A header that names the key of `value` at another address. That is the number before the row's key.
fn moved_to_another_address(entry: &Entry, value: &ValueRef) -> Entry {
    let tag = Tag { slot: Slot(1 << 40), ..entry.tag };
    let edits = (0..entry.batch.len()).map(|at| {
        let mut batch = entry.batch.expose().to_vec();
        batch[at] ^= 1;
        Entry {
            tag,
            batch: dealing::Plaintext::new(batch),
            values: Arc::default(),
            ..entry.clone()
        }
    });
    let is_moved = |it: &ValueRef| it.key == value.key && it.address != value.address;
    edits.into_iter().find(|it| referred_values(it).iter().any(is_moved)).unwrap()
}
