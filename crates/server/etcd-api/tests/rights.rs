//! Rights change at one point in the log, whatever the keeper that is asked has heard.

#[allow(dead_code)]
#[path = "../../keeper-server/tests/cluster/rig.rs"]
mod rig;

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::{fs, thread};

use keeper_server::shard_key::ShardMap;
use net::pki;
use records::{Records, Retention};
use rig::{Rig, eventually};

const DENIED: &str = "permission denied";

/// A cluster in which "ward" may read and write, and "lab" has a certificate and no rights.
fn start() -> Rig {
    let mut rig = Rig::start(1, |runtime, file, name| {
        let (map, retention) = (ShardMap::load(&file).unwrap(), Retention::from(&file.tuning));
        let host = keeper_server::start(file, name, move |_| Records::new(retention));
        let host = runtime.block_on(host).unwrap();
        runtime.spawn(etcd_api::serve(
            host.clone(),
            map,
            Default::default(),
            std::future::pending(),
        ));
        host
    });
    let clients = "[[client]]\nname = 'ward'\nread = ['a']\nwrite = ['a']\n\
                   [[client]]\nname = 'lab'\n[[client]]";
    rig.commit(&[("[[client]]", clients)]);
    for name in ["ward", "lab"] {
        pki::Authority::load(&rig.file).unwrap().issue(&rig.file, name, pki::LIFETIME).unwrap();
    }
    assert_eq!(ask(&rig, "keeper-a1", "ward", "put a old"), "OK\n");
    rig
}

fn give_wards_rights_to_lab(rig: &mut Rig) {
    rig.commit(&[("'ward'", "'both'"), ("'lab'", "'ward'"), ("'both'", "'lab'")]);
}

fn etcdctl(rig: &Rig, keeper: &str, client: &str, words: &str) -> Child {
    let address = rig.file.node(keeper).unwrap().client.as_ref().unwrap();
    let mut command = Command::new("etcdctl");
    command.current_dir(rig.file.pki_dir()).arg(format!("--endpoints=https://{address}"));
    command.arg(format!("--cert={client}.pem")).arg(format!("--key={client}-key.pem"));
    command.arg("--cacert=ca.pem").args(words.split(' '));
    command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

/// Asks until it is served or denied. A watch that is served never ends, so its first line counts.
fn ask(rig: &Rig, keeper: &str, client: &str, words: &str) -> String {
    let mut answer = String::new();
    eventually(|| {
        let mut call = etcdctl(rig, keeper, client, words);
        BufReader::new(call.stdout.take().unwrap()).read_line(&mut answer).unwrap();
        if !answer.is_empty() {
            call.kill().unwrap();
        }
        let complaint = String::from_utf8(call.wait_with_output().unwrap().stderr).unwrap();
        answer += if complaint.contains(DENIED) { DENIED } else { "" };
        !answer.is_empty()
    });
    answer
}

/// Ward's watch on "a", once it has been told of the old value, and the lines that it prints next.
fn open_watch(rig: &Rig, keeper: &str) -> (Child, impl Iterator<Item = String> + use<>) {
    let mut opened = None;
    // On a busy machine, etcdctl may give up before it has connected.
    eventually(|| {
        let mut watch = etcdctl(rig, keeper, "ward", "watch a --rev=1");
        let mut lines = BufReader::new(watch.stdout.take().unwrap()).lines().map(Result::unwrap);
        match lines.any(|line| line == "old") {
            true => opened = Some((watch, lines)),
            false => drop(watch.wait()),
        }
        opened.is_some()
    });
    opened.unwrap()
}

#[test]
fn a_keeper_that_is_restored_alone_goes_by_the_new_rights_from_its_first_request() {
    let mut rig = start();
    let (old_file, node) = (rig.file.clone(), rig.node("keeper-b1").file.clone());
    eventually(|| net::load_view(&node, "keeper-b1").unwrap().directory().version() == Some(1));
    let backup = fs::read(node.data_dir("keeper-b1").join(net::DIRECTORY_FILE)).unwrap();
    give_wards_rights_to_lab(&mut rig);
    rig.lose(&["keeper-a1", "keeper-a2", "keeper-b1"]);

    // These arrive while it waits to be elected, when it still has the old rights.
    rig.boot_with(&old_file, "keeper-b1", |data| {
        fs::write(data.join(net::DIRECTORY_FILE), backup).unwrap();
    });
    let rig = &rig;
    let answers = thread::scope(|scope| {
        let calls = [
            ("ward", "get a"),
            ("ward", "put a new"),
            ("ward", "watch a --rev=1"),
            ("lab", "get a --print-value-only"),
        ];
        let calls =
            calls.map(|(who, words)| scope.spawn(move || ask(rig, "keeper-b1", who, words)));
        calls.map(|call| call.join().unwrap())
    });
    assert_eq!(answers, [DENIED, DENIED, DENIED, "old\n"]);
    assert_eq!(ask(rig, "keeper-b1", "lab", "get a --print-value-only"), "old\n");
}

#[test]
fn an_open_watch_is_sent_no_event_from_after_the_change() {
    let mut rig = start();
    // As when the first put is done, but answered too late, and so is asked for again.
    assert_eq!(ask(&rig, "keeper-a1", "ward", "put a old"), "OK\n");
    // It is no member of the shard, so it forwards everything.
    rig.add_keeper_a3(&[]);
    let keepers = ["keeper-a1", "keeper-a2", "keeper-b1", "keeper-a3"];
    let watches = keepers.map(|keeper| {
        assert_eq!(ask(&rig, keeper, "ward", "get a"), "a\n");
        open_watch(&rig, keeper)
    });

    give_wards_rights_to_lab(&mut rig);
    assert_eq!(ask(&rig, "keeper-a3", "lab", "put a new"), "OK\n");
    for (keeper, (mut watch, mut lines)) in keepers.into_iter().zip(watches) {
        let next = lines.find(|line| !["PUT", "a", "old"].contains(&line.as_str()));
        watch.kill().unwrap();
        watch.wait().unwrap();
        assert_eq!(next, None, "at {keeper}");
    }
}

#[test]
fn an_open_watch_ends_with_its_right_though_nothing_is_written() {
    let mut rig = start();
    let (mut watch, _lines) = open_watch(&rig, "keeper-b1");
    give_wards_rights_to_lab(&mut rig);
    eventually(|| watch.try_wait().unwrap().is_some());
}
