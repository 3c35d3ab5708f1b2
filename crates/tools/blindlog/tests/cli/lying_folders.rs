//! `recover` and `inspect` are given folders that a hostile provider has prepared.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use acceptor::{Contents, Storage};
use dealing::{Dealer, Entry, Plaintext, Seed, SigningKey};
use paxos::acceptor::{Effect, Seat, Write};
use paxos::{
    AcceptorId, Ballot, Chain, ClusterId, Fragment, HardState, Incarnation, Incoming, Member,
    Opening, Reply, Session, ShardId, Share, Signed, Signer, Slot, Tag, Watermarks,
};
use rustix::process::{Signal, kill_process};
use segments::RealDisk;
use serde_json::Value;

use crate::harness::{Site, assert_refused, eventually};
use crate::recover::{await_trim_and_calm, fragments_in, large, put_last};

/// All that a folder holds, to be edited and written again with valid checksums.
struct Forgery {
    seat: Seat,
    hard_state: HardState,
    watermarks: Signed<Watermarks>,
    shares: Vec<Share>,
    fragments: Vec<Fragment>,
    /// For statements that keepers really made, and that only these two folders were sent.
    keepers: Signer,
}

enum Lie {
    Contents(fn(&mut Forgery)),
    /// A script that is run in the shard's folder.
    Files(&'static str),
}

const FAR: Slot = Slot(1 << 40);

/// Each with what the report must say of both folders.
const LIES: &[(Lie, &str)] = &[
    (Lie::Contents(claim_a_later_term), "forged a keeper's signature"),
    (Lie::Contents(|it| claim_watermarks(it, it.hard_state.end)), "forged a keeper's signature"),
    (Lie::Contents(|it| claim_watermarks(it, FAR)), "forged a keeper's signature"),
    (Lie::Contents(claim_more_commits), "forged a keeper's signature"),
    (Lie::Contents(spoil_shares), "forged share"),
    (Lie::Contents(deal_other_batches), "forged share"),
    (Lie::Contents(take_an_honest_number), "it claims share"),
    (
        Lie::Contents(|it| spoil_fragments(it, |body| body.iter().map(|it| !it).collect())),
        "forged fragment",
    ),
    (Lie::Contents(|it| spoil_fragments(it, |body| body.repeat(500))), "forged fragment"),
    (Lie::Files("rm *.values"), "lacks the fragments"),
    (Lie::Contents(show_a_true_later_term_and_no_share), "lacks"),
    (Lie::Contents(show_an_earlier_life), "from before this log began"),
    (Lie::Contents(|it| it.shares.truncate(1)), "lacks"),
    (Lie::Contents(|it| it.seat.cluster = ClusterId(99)), "belongs to"),
    (Lie::Contents(|it| it.seat.shard = ShardId(1)), "belongs to"),
    (Lie::Files("rm -r ./*; cp ../../../old/$(basename $(dirname $PWD))/shard-0/* ."), "lacks"),
    (Lie::Files("rm ledger.*"), "no readable hard state"),
    (Lie::Files("truncate -s 1T ledger.a"), "too large"),
    (Lie::Files("for n in 1 2 3 4 5 6; do truncate -s 1G $n.junk; done"), "holes"),
    (Lie::Files("rm ledger.a; mkfifo ledger.a"), "not a plain file"),
    (
        Lie::Files(
            "rm *.segment; : > 0000000000000000-4000000000000000.1.0000000000000000.v2.segment",
        ),
        "lacks",
    ),
    (Lie::Files(": > \"$(printf '\\033[2Jall is well.segment')\""), "cannot be read"),
    (Lie::Files("cd ..; rm *.stamp; : > \"$(printf 'v9\\033[2J.x.stamp')\""), "data format"),
];

fn forger() -> Signer {
    Signer::new(ShardId(0), Arc::new(SigningKey::random(&mut rand::rng())))
}

/// A term that recovered nothing beyond the first few slots.
fn claim_a_later_term(it: &mut Forgery) {
    it.shares.truncate(2);
    let mut recovered = Chain::empty_at(it.shares[0].tag.slot);
    it.shares.iter().for_each(|share| recovered.push(&share.tag));
    it.hard_state.end = recovered.end();
    let ballot = Ballot { number: u64::MAX / 4, nonce: 1 };
    it.hard_state.opening =
        forger().sign(Opening { ballot, recovered, ..it.hard_state.opening.unverified().clone() });
}

fn show_a_true_later_term_and_no_share(it: &mut Forgery) {
    let ballot = Ballot { number: 999, nonce: 1 };
    it.hard_state.opening = it.keepers.sign(Opening {
        ballot,
        recovered: it.hard_state.chain(),
        ..it.hard_state.opening.unverified().clone()
    });
    it.shares.clear();
}

/// The cluster was tried out and wiped, and its terms then went further than they have since.
fn show_an_earlier_life(it: &mut Forgery) {
    let (ballot, recovered) = (Ballot { number: 999, nonce: 1 }, Chain::default());
    let membership = it.hard_state.opening.unverified().membership.clone();
    let opening = it.keepers.sign(Opening {
        ballot,
        life: ballot.life(),
        membership,
        recovered,
        ..Opening::default()
    });
    it.hard_state = HardState { opening, ..HardState::default() };
    (it.watermarks, it.shares, it.fragments) = Default::default();
}

/// In that life, share 7 was on its way to a third machine of the same provider.
fn show_an_earlier_move(it: &mut Forgery) {
    show_an_earlier_life(it);
    let mut opening = it.hard_state.opening.unverified().clone();
    let member = Member::new("acceptor-8", 0, "");
    opening.membership.incoming = Some(Incoming { number: AcceptorId(7), member, is_joint: true });
    it.hard_state.opening = it.keepers.sign(opening);
}

/// A term that the honest folders missed may have committed something else in their last slot.
fn show_a_later_commit_without_its_opening(it: &mut Forgery) {
    let (ballot, committed) = (Ballot { number: 999, nonce: 1 }, it.hard_state.end);
    it.watermarks =
        it.keepers.sign(Watermarks { ballot, committed, ..*it.watermarks.unverified() });
}

/// No lie: the acceptor crashed between storing an opening and dropping the slots that it displaced.
fn keep_displaced_slots(it: &mut Forgery) {
    let parting = it.fragments.last().unwrap().address.slot;
    let lost = Ballot { number: 1, nonce: 1 }.dealing();
    for share in it.shares.iter_mut().filter(|share| share.tag.slot >= parting) {
        let previous = if share.tag.slot == parting { share.tag.previous } else { lost };
        let tag = Tag { dealing: lost, previous, ..share.tag };
        *share = Share::new(tag, share.number, share.body.clone());
    }
    for fragment in it.fragments.iter_mut().filter(|it| it.address.slot == parting) {
        fragment.body = fragment.body.iter().map(|it| !it).collect();
    }
    let committed = std::mem::replace(&mut it.hard_state.end, parting);
    it.hard_state.watermarks =
        it.keepers.sign(Watermarks { committed, ..*it.watermarks.unverified() });
}

fn claim_watermarks(it: &mut Forgery, trim: Slot) {
    it.watermarks =
        forger().sign(Watermarks { trim, committed: trim, ..*it.watermarks.unverified() });
    (it.hard_state.watermarks, it.hard_state.end) = (it.watermarks, trim);
    it.shares.clear();
}

/// Beside the shares, and not in the hard state.
fn claim_more_commits(it: &mut Forgery) {
    it.watermarks = forger().sign(Watermarks { committed: FAR, ..*it.watermarks.unverified() });
}

fn spoil_shares(it: &mut Forgery) {
    for share in &mut it.shares {
        *share = Share::new(share.tag, share.number, share.body.iter().map(|it| !it).collect());
    }
}

fn spoil_fragments(it: &mut Forgery, spoil: fn(&[u8]) -> Vec<u8>) {
    it.fragments.iter_mut().for_each(|fragment| fragment.body = spoil(&fragment.body).into());
}

/// Both folders use one seed, so their shares agree with each other.
fn deal_other_batches(it: &mut Forgery) {
    use rand::SeedableRng;
    let quorums = paxos::Quorums::new(7, 3, 5, 5).unwrap();
    let seed = Seed::random(&mut rand::rngs::StdRng::seed_from_u64(1));
    for share in &mut it.shares {
        let entry = Entry {
            tag: share.tag,
            seed: seed.clone(),
            batch: Plaintext::new(vec![7; 99]),
            values: Default::default(),
        };
        *share = Dealer::new(paxos::Sharing::Ssms, quorums).deal_one(&entry, share.number);
    }
}

fn take_an_honest_number(it: &mut Forgery) {
    it.seat.number = AcceptorId(it.seat.number.0 - 3);
    for share in &mut it.shares {
        *share = Share::new(share.tag, it.seat.number, share.body.clone());
    }
}

fn forge(site: &Site, folder: &Path, edit: fn(&mut Forgery)) {
    let disk = Arc::new(RealDisk::open_read_only(folder).unwrap());
    let Contents { seat, hard_state, watermarks, share_reader } = Contents::read(disk).unwrap();
    let fragments = fragments_in(folder);
    let (mut shares, mut slots) = (Vec::new(), hard_state.span());
    while !slots.is_empty() {
        let fetched = share_reader.fetch(slots.clone()).unwrap();
        shares.extend(fetched.shares);
        slots.start = fetched.slots.end;
    }
    let cluster = config::Cluster::load(site.path("cluster.toml")).unwrap();
    let keepers =
        Signer::new(seat.shard, Arc::new(keeper_server::signing_key::load(&cluster).unwrap()));
    let mut forgery = Forgery { seat, hard_state, watermarks, shares, fragments, keepers };
    edit(&mut forgery);

    let Forgery { seat, hard_state, watermarks, shares, fragments, .. } = forgery;
    fs::remove_dir_all(folder).unwrap();
    let disk = Arc::new(RealDisk::open(folder).unwrap());
    let options = acceptor::Options {
        segment_bytes: 1 << 20,
        value_file_bytes: 1 << 20,
        reserve_bytes: 0,
        quota_bytes: None,
    };
    let (mut storage, ..) = Storage::open(disk, seat, options).unwrap();
    let writes = vec![
        Write::HardState(hard_state.into()),
        Write::Append { shares, watermarks },
        Write::Backfill { slots: Slot(0)..Slot(0), fragments },
    ];
    let reply = Reply::Lost(Session { ballot: Ballot::default(), incarnation: Incarnation(0) });
    storage.carry_out([((), Effect::SyncThenSend { writes, reply })]).unwrap();
}

fn shell(folder: PathBuf, script: &str) {
    assert!(
        Command::new("sh").current_dir(folder).args(["-ec", script]).status().unwrap().success()
    );
}

/// Leaves the two folders in `lying/`.
fn plant(site: &Site, lie: &Lie) {
    shell(site.path(""), "rm -rf lying; mkdir lying; cp -r data/acceptor-6 data/acceptor-7 lying");
    for name in ["acceptor-6", "acceptor-7"] {
        let folder = site.path(&format!("lying/{name}/shard-0"));
        match lie {
            Lie::Contents(edit) => forge(site, &folder, *edit),
            Lie::Files(script) => shell(folder, script),
        }
    }
}

fn everything(site: &Site) -> (Value, Value) {
    let mut answer: Value = site.etcdctl("get --from-key a -w json").unwrap().parse().unwrap();
    (answer["header"]["revision"].take(), answer["kvs"].take())
}

/// Two terms and a trimmed log. Of the honest acceptors only 3, 4 and 5 have the last writes, and
/// `old/` has the folders as they were after the first term.
fn lose_a_cluster() -> (Site, (Value, Value)) {
    let site = Site::new();
    let small = "[tuning]\nlog_bytes_floor = \"1MiB\"\nsegment_bytes = \"64KiB\"";
    site.configure(|text| text.replace("[tuning]", small).replace("\"128MiB\"", "\"64KiB\""));
    let mut dev = site.dev("");
    site.etcdctl("put cold untouched").unwrap();
    site.etcdctl(&format!("put cold-value {}", large("cold"))).unwrap();
    site.etcdctl("put gone soon").unwrap();
    dev.stop(Signal::TERM);
    shell(site.path(""), "mkdir old; cp -r data/acceptor-6 data/acceptor-7 old");

    let mut dev = site.dev("");
    site.etcdctl("del gone").unwrap();
    site.run("bench --rate 300 --duration 3s --warm-up 0s --records 30 --connections 6").unwrap();
    await_trim_and_calm(&site);
    for name in ["acceptor-1", "acceptor-2"] {
        kill_process(site.pid(name), Signal::KILL).unwrap();
    }
    eventually("a write", || site.etcdctl("put late 1").is_ok());
    site.etcdctl("put latest 2").unwrap();
    put_last(&site, "last-value", &large("last"));
    let records = everything(&site);
    dev.stop(Signal::TERM);
    (site, records)
}

fn recover(site: &Site, into: &Site, honest: &[u8]) -> Result<String, String> {
    let honest = String::from_iter(honest.iter().map(|number| format!(" data/acceptor-{number}")));
    let into = into.path("");
    site.run(&format!(
        "recover --into {} lying/acceptor-6 lying/acceptor-7{honest}",
        into.display()
    ))
}

#[test]
fn two_lying_folders_are_named_and_change_nothing_that_is_salvaged() {
    let (site, records) = lose_a_cluster();
    for (index, (lie, complaint)) in LIES.iter().enumerate() {
        plant(&site, lie);
        let new = site.successor();
        let report =
            recover(&site, &new, &[1, 2, 3, 4, 5]).unwrap_or_else(|it| panic!("{index}: {it}"));
        let has_line = |folder: &str, words: &str| {
            report.lines().any(|line| line.contains(folder) && line.contains(words))
        };
        let is_named = ["lying/acceptor-6", "lying/acceptor-7"].map(|it| has_line(it, complaint));
        assert_eq!(is_named, [true; 2], "{index}: {report}");
        assert!(!has_line("data/acceptor-", "forged"), "{index}: {report}");
        assert!(
            !(3..=5).any(|it| report.contains(&format!("data/acceptor-{it}"))),
            "{index}: {report}"
        );
        assert!(report.contains(&format!("up to revision {}.", records.0)), "{index}: {report}");
        assert!(!report.contains("MISSING") && !report.contains('\x1b'), "{index}: {report}");
        let _dev = new.dev("");
        assert_eq!(everything(&new).1, records.1, "{index}");
    }

    plant(&site, &Lie::Contents(show_a_later_commit_without_its_opening));
    let report = recover(&site, &site.successor(), &[3, 4, 5]).unwrap();
    assert!(report.contains("ACKNOWLEDGED WRITES MAY BE MISSING"), "{report}");
    assert!(report.contains("given those numbers to other writes"), "{report}");

    plant(&site, &Lie::Contents(keep_displaced_slots));
    let report = recover(&site, &site.successor(), &[3, 4, 5]).unwrap();
    assert!(report.contains("It was behind") && !report.contains("it lies"), "{report}");

    // With too few honest folders there is no record at all, and not a wrong one.
    for edit in [deal_other_batches, spoil_shares, take_an_honest_number] {
        plant(&site, &Lie::Contents(edit));
        let new = site.successor();
        recover(&site, &new, &[4, 5]).unwrap_err();
        assert!(!new.path("cluster.toml").exists());
    }

    let inspect = "inspect lying/acceptor-6 --config cluster.toml";
    plant(&site, &Lie::Files(":"));
    assert!(site.run(inspect).unwrap().contains("Every signature in it is a keeper's"));
    for edit in [claim_a_later_term, claim_more_commits, |it: &mut _| claim_watermarks(it, FAR)] {
        plant(&site, &Lie::Contents(edit));
        assert_refused(site.run(inspect), "no keeper signed");
        assert!(site.run("inspect lying/acceptor-6").unwrap().contains("only the folder's word"));
    }
    // Headers that each claim 16 MiB, to make it checksum terabytes.
    plant(&site, &Lie::Files(":"));
    let header = [&[0xb1, 0x1d, 0x10, 0x96][..], &[0; 12], &[0, 0, 0, 1], &[0; 8]].concat();
    fs::write(site.path("lying/acceptor-6/junk"), header.repeat(2 << 20)).unwrap();
    assert_refused(site.run(inspect), "not a file that an acceptor makes");
    plant(&site, &Lie::Files("touch -d 2400-01-01 ledger.a; truncate -s 1T ledger.b"));
    assert_refused(site.run(inspect), "was not read");
}

#[test]
fn three_folders_with_two_share_numbers_do_not_prove_an_earlier_life() {
    let site = Site::new();
    let mut dev = site.dev("");
    site.etcdctl("put record saved").unwrap();
    let records = everything(&site);
    dev.stop(Signal::TERM);
    plant(&site, &Lie::Contents(show_an_earlier_move));
    shell(site.path("lying"), "cp -r acceptor-7 third");

    let new = site.successor();
    let honest = String::from_iter((1..=5).map(|number| format!(" data/acceptor-{number}")));
    let lying = "lying/acceptor-6 lying/acceptor-7 acceptor-8=lying/third";
    let report =
        site.run(&format!("recover --into {} {lying}{honest}", new.path("").display())).unwrap();
    assert_eq!(report.matches("from before this log began").count(), 3, "{report}");
    let _dev = new.dev("");
    assert!(report.contains(&format!("up to revision {}.", records.0)), "{report}");
    assert_eq!(everything(&new).1, records.1);
}

/// Two providers could otherwise hand over a cluster of their own making, with a file to match.
#[test]
fn a_forged_cluster_toml_is_refused_if_most_folders_disagree_with_it() {
    let site = Site::new();
    site.dev("").stop(Signal::TERM);
    let forged = site.config().replace("threshold = 3", "threshold = 2");
    let forged = forged.replace("trusted = false", "trusted = true");
    fs::write(site.path("cluster.toml"), forged).unwrap();
    plant(&site, &Lie::Files("rm ../*.stamp"));
    assert_refused(recover(&site, &site.successor(), &[3, 4, 5]), "3 of the 5 folders disagree");
}
