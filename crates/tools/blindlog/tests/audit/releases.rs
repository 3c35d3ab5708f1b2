//! A provider learns of deaths only in batches, whatever it does to be told sooner.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use anyhow::{Result, ensure};
use paxos::messages::{Backfill, Release};
use paxos::{Address, Addresses, Request, Sharing};

use crate::checks::{self, Evidence};
use crate::leaks::{any_session, send_request};
use crate::stage::{Stage, eventually};
use crate::tap::{Recording, shares_in};
use crate::{new_key, text, values};

/// Half of the stage's `segment_bytes`.
const BATCH_BYTES: usize = 64 << 10;
const RECORD_BYTES: usize = 4096;

/// One record is overwritten again and again, so each write kills one value. There is room for all
/// the headers, so that no pass ends, and the leader stays.
#[test]
fn deaths_are_told_in_batches_even_to_a_provider_that_asks_in_between() {
    let roomy =
        |text: String| text.replace("log_bytes_floor = \"512KiB\"", "log_bytes_floor = \"1GiB\"");
    let stage = Stage::start_edited(Sharing::Ssms, false, roomy);
    let ballot = stage.leader().1.ballot;
    let overwrite =
        |times| (0..times).for_each(|_| stage.put("patient/chart", &text(RECORD_BYTES)));
    for _ in 0..3 {
        overwrite(7);
        // A new session is told all that has been released.
        stage.kill("acceptor-5");
        stage.serve("acceptor-5");
        stage.await_everyone();

        overwrite(6);
        // An empty disk is sent every value that is not. These push the slots out of the leader's
        // memory, from which it would send even those that are.
        (0..5).for_each(|_| stage.put(&new_key(), &text(60_000)));
        stage.kill("acceptor-7");
        fs::remove_dir_all(stage.tap("acceptor-7").inside.data_dir("acceptor-7")).unwrap();
        stage.serve("acceptor-7");
        stage.await_everyone();

        overwrite(6);
        let last = stage.tap("acceptor-4").recording().fragments().last().unwrap().fragment;
        // It may not be on the disk yet. And a file's last block is written again from memory.
        eventually("the fragment to be repaired", || {
            let sent = stage.tap("acceptor-4").recording();
            let is_repaired = sent.fragments().filter(|it| it.fragment == last).count() > 1;
            if !is_repaired {
                stage.flip_bit("acceptor-4", &last.body[200..232]);
            }
            is_repaired
        });
    }
    let mut evidence = Evidence::gather(&stage, String::new());
    eventually("every release to arrive", || {
        evidence = Evidence::gather(&stage, String::new());
        evidence.recordings.iter().all(|it| {
            let deaths = Deaths::told_to(it);
            deaths.released().len() >= 2 * BATCH_BYTES / RECORD_BYTES
        })
    });
    assert_eq!(stage.leader().1.ballot, ballot, "a change of leader ends a batch early");
    drop(stage);
    deaths_come_in_batches(&evidence).unwrap();
    values::CHECKS
        .iter()
        .chain([&(checks::no_secret_appears as _)])
        .for_each(|check| check(&evidence).unwrap());
    assert!(evidence.recordings.iter().any(|it| !Deaths::told_to(it).omitted.is_empty()));
    each_leak_is_caught(&evidence);
}

/// What one machine can conclude, from its messages alone.
#[derive(Default)]
struct Deaths {
    /// By the slot as of which they were released.
    batches: BTreeMap<paxos::Slot, BTreeSet<Address>>,
    /// Values that it was sent once, and that were left out when their slot was sent again.
    omitted: BTreeSet<Address>,
}

impl Deaths {
    fn told_to(machine: &Recording) -> Self {
        let (mut deaths, mut seen) = (Self::default(), BTreeSet::new());
        for (message, request) in machine.messages.iter().zip(machine.requests()) {
            let shares = shares_in(message).into_iter();
            let mut sent =
                Vec::from_iter(shares.map(|it| (it.tag.slot..it.tag.slot + 1, it.fragments)));
            match request {
                Request::Backfill(_, Backfill { slots, fragments, .. }) => {
                    sent.push((slots, fragments))
                }
                Request::Release(_, Release { as_of, range, live, .. }) => {
                    let live = BTreeSet::from_iter(live.iter().flat_map(Addresses::iter));
                    let dead = seen.range(range).filter(|it| !live.contains(it));
                    deaths.batches.entry(as_of).or_default().extend(dead);
                }
                _ => {}
            }
            for (slots, fragments) in sent {
                let present = BTreeSet::from_iter(fragments.iter().map(|it| it.address));
                deaths
                    .omitted
                    .extend(seen.range(Address::all_of(slots)).filter(|it| !present.contains(it)));
                seen.extend(present);
            }
        }
        deaths
    }

    fn released(&self) -> BTreeSet<Address> {
        self.batches.values().flatten().copied().collect()
    }
}

/// All machines pool what they were told, since a provider has two.
fn deaths_come_in_batches(evidence: &Evidence) -> Result<()> {
    let mut cuts = BTreeMap::<_, BTreeSet<Address>>::new();
    let told = Vec::from_iter(evidence.recordings.iter().map(Deaths::told_to));
    for (as_of, dead) in told.iter().flat_map(|it| &it.batches) {
        cuts.entry(*as_of).or_default().extend(dead);
    }
    let mut released = BTreeSet::new();
    for (as_of, dead) in cuts {
        let count = dead.difference(&released).count();
        ensure!(
            count == 0 || count * RECORD_BYTES >= BATCH_BYTES,
            "{count} deaths were told by slot {as_of}"
        );
        released.extend(dead);
    }
    for (machine, deaths) in evidence.recordings.iter().zip(&told) {
        ensure!(
            deaths.omitted.is_subset(&released),
            "{} saw a death before its release",
            machine.name
        );
    }
    Ok(())
}

fn each_leak_is_caught(clean: &Evidence) {
    let machine = &clean.recordings[0];
    let mut last_share =
        machine.messages.iter().flat_map(shares_in).rfind(|it| !it.fragments.is_empty()).unwrap();
    let victim = last_share.fragments.pop().unwrap().address;
    let releases = machine
        .requests()
        .filter_map(|it| if let Request::Release(_, it) = it { Some(it) } else { None });
    let release = Release {
        as_of: victim.slot + 1000,
        range: victim..victim.next(),
        live: Vec::new(),
        ..releases.last().unwrap()
    };
    for (leak, request) in [
        ("a death that was released by itself", Request::Release(any_session(), release)),
        ("a death that a repair gave away", Request::Repair(any_session(), vec![last_share])),
    ] {
        let mut evidence = clean.clone();
        send_request(&mut evidence, 0, request);
        assert!(deaths_come_in_batches(&evidence).is_err(), "the audit missed {leak}");
    }
}
