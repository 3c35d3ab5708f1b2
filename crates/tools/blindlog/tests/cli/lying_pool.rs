//! `recover` is given all the folders of a pool, in which one provider has more than two machines.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use acceptor::{Contents, Storage};
use dealing::{Dealer, Entry, Plaintext, Seed};
use paxos::acceptor::{Effect, Seat, Write};
use paxos::{
    AcceptorId, Ballot, DealingId, HardState, Incarnation, Quorums, Reply, Session, Share, Sharing,
    Signed, Tag, Watermarks,
};
use rustix::process::Signal;
use segments::RealDisk;

use crate::harness::{Site, assert_refused, eventually};

/// All that one folder holds of one shard, less its fragments.
struct Holding {
    seat: Seat,
    hard_state: HardState,
    watermarks: Signed<Watermarks>,
    shares: Vec<Share>,
}

fn dealer() -> Dealer {
    Dealer::new(Sharing::Ssms, Quorums::new(7, 3, 5, 5).unwrap())
}

fn read(folder: &Path) -> Holding {
    let disk = Arc::new(RealDisk::open_read_only(folder).unwrap());
    let Contents { seat, hard_state, watermarks, share_reader } = Contents::read(disk).unwrap();
    let shares = share_reader.fetch(hard_state.span()).unwrap().shares;
    Holding { seat, hard_state, watermarks, shares }
}

fn write(folder: &Path, Holding { seat, hard_state, watermarks, shares }: Holding) {
    _ = fs::remove_dir_all(folder);
    let options = acceptor::Options {
        segment_bytes: 1 << 20,
        value_file_bytes: 1 << 20,
        reserve_bytes: 0,
        quota_bytes: None,
    };
    let (mut storage, ..) =
        Storage::open(Arc::new(RealDisk::open(folder).unwrap()), seat, options).unwrap();
    let writes = vec![Write::HardState(hard_state.into()), Write::Append { shares, watermarks }];
    let reply = Reply::Lost(Session { ballot: Ballot::default(), incarnation: Incarnation(0) });
    storage.carry_out([((), Effect::SyncThenSend { writes, reply })]).unwrap();
}

/// The provider gets it from a cluster of its own, and needs no secret of the hospital's.
fn batch_that_puts(key: &str, value: &str) -> Plaintext {
    let own = Site::new();
    let mut dev = own.dev("");
    (0..9).for_each(|_| drop(own.etcdctl(&format!("put {key} draft")).unwrap()));
    own.etcdctl(&format!("put {key} {value}")).unwrap();
    dev.stop(Signal::TERM);
    let held = (1..=7).map(|number| read(&own.path(&format!("data/acceptor-{number}/shard-0"))));
    let shares = Vec::from_iter(held.flat_map(|it| it.shares));
    let batches = shares.iter().map(|share| {
        let same = Vec::from_iter(shares.iter().filter(|it| it.tag == share.tag).cloned());
        dealer().rebuild(&same).map(|it| it.entry.batch)
    });
    let has_value = |it: &Plaintext| memchr::memmem::find(it.expose(), value.as_bytes()).is_some();
    batches.flatten().find(has_value).unwrap()
}

/// Deals `batch` in the slot after the shard's last, to three of the provider's machines. The third
/// claims a share number that it never had.
fn append(site: &Site, shard: u8, machines: [&str; 4], batch: &Plaintext) {
    let folder = |name: &str| site.path(&format!("data/{name}/shard-{shard}"));
    let is_member = |name: &&str| folder(name).exists() && !read(&folder(name)).shares.is_empty();
    let (members, others): (Vec<_>, Vec<_>) = machines.into_iter().partition(is_member);
    let [first, second] = [members[0], members[1]].map(|name| read(&folder(name)));
    let last = first.shares.last().unwrap().tag;
    let tag = Tag { slot: last.slot + 1, previous: last.dealing, ..last };
    let (seed, values) = (Seed::random(&mut rand::rng()), Default::default());
    let entry = Entry { tag, seed, batch: batch.clone(), values };

    let number = AcceptorId(7);
    let filler =
        |it: &Share| Share::new(Tag { dealing: DealingId(0), ..it.tag }, number, "".into());
    let third = Holding {
        seat: Seat { number, ..first.seat },
        hard_state: first.hard_state.clone(),
        watermarks: first.watermarks,
        shares: first.shares.iter().map(filler).collect(),
    };
    for (name, mut holding) in [(members[0], first), (members[1], second), (others[0], third)] {
        holding.shares.push(dealer().deal_one(&entry, holding.seat.number));
        write(&site.path(&format!("lying/{name}/shard-{shard}")), holding);
    }
}

#[test]
fn one_provider_with_four_machines_forges_no_record() {
    let site = Site::new();
    let mut dev = site.dev("--shards 2");
    let mut config = site.config();
    for share in [3, 4] {
        let (name, port) = (format!("acceptor-{share}x"), site.base_port + 30 + share);
        config += &format!(
            "\n[[node]]\nname = '{name}'\nmachine = '{name}'\naddress = '127.0.0.1:{port}'\n\
             role = 'acceptor'\nzone = 'provider-a'\nshare = {share}\n"
        );
    }
    fs::write(site.path("cluster.toml"), config).unwrap();
    site.run("apply").unwrap();
    site.run("cert issue").unwrap();
    let newcomers = ["acceptor-3x", "acceptor-4x"].map(|name| site.serve(name));
    site.run("rebalance").unwrap();
    site.etcdctl("put patient/7 allergic-to-penicillin").unwrap();
    site.flush_trail();
    std::thread::sleep(std::time::Duration::from_secs(1));
    site.signal(&["keeper-a1", "keeper-a2", "keeper-b1"], Signal::KILL);
    dev.stop(Signal::TERM);
    drop(newcomers);

    let machines = ["acceptor-3", "acceptor-4", "acceptor-3x", "acceptor-4x"];
    let mut copy = Command::new("cp");
    assert!(
        copy.arg("-r").args(["data", "lying"].map(|it| site.path(it))).status().unwrap().success()
    );
    let batch = batch_that_puts("patient/7", "no-known-allergies");
    (0..2).for_each(|shard| append(&site, shard, machines, &batch));

    let honest = [1, 2, 5, 6, 7].map(|number| format!("data/acceptor-{number}")).join(" ");
    let (lying, new) = (machines.map(|it| format!("lying/{it}")).join(" "), site.successor());
    let into = new.path("");
    let report = site.run(&format!("recover --into {} {honest} {lying}", into.display())).unwrap();
    let _dev = new.dev("");
    let record = new.etcdctl("get patient/7").unwrap();
    assert_eq!(record, "patient/7\nallergic-to-penicillin\n", "{report}");
    assert_eq!(report.matches("was no member of this shard").count(), 2, "{report}");

    let recover = |folders: &str| {
        site.run(&format!("recover --into {} {folders}", site.successor().path("").display()))
    };
    assert_refused(recover(&lying), "it takes 3 acceptors' folders");

    // Its folders are two share numbers in the vote on `cluster.toml` too.
    for name in machines {
        fs::write(site.path(&format!("lying/{name}/v0.other.stamp")), "").unwrap();
        (0..2)
            .for_each(|it| _ = fs::remove_dir_all(site.path(&format!("lying/{name}/shard-{it}"))));
    }
    recover(&format!("data/acceptor-1 data/acceptor-2 data/acceptor-5 {lying}")).unwrap();
}

#[test]
fn a_folder_counts_as_the_acceptor_that_the_operator_names_and_the_keepers_signed_for() {
    let site = Site::new();
    let mut dev = site.dev("");
    site.signal(&["acceptor-1", "acceptor-2"], Signal::KILL);
    eventually("a write", || site.etcdctl("put patient/7 penicillin").is_ok());
    dev.stop(Signal::TERM);
    fs::rename(site.path("data/acceptor-7"), site.path("copy")).unwrap();
    let recover = |third: &str| {
        let (new, two) = (site.successor(), "data/acceptor-3 data/acceptor-5/");
        site.run(&format!("recover --into {} {two} {third}", new.path("").display()))
    };
    assert_refused(recover("copy"), "Give it as NAME=FOLDER");
    assert_refused(recover("keeper-a1=copy"), "is of no known acceptor");
    assert_refused(recover("acceptor-6=copy"), "it claims share 7, and acceptor-6 had share 6");
    assert!(recover("acceptor-7=copy").unwrap().contains("Salvaged every write"));

    // The provider's copy of the file gives one of its machines another number.
    let swapped = site.config().replace("share = 7", "share = 0").replace("share = 6", "share = 7");
    fs::write(site.path("cluster.toml"), swapped.replace("share = 0", "share = 6")).unwrap();
    assert_refused(recover("acceptor-6=copy"), "the keepers gave acceptor-6 share 6");
}
