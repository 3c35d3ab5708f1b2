//! Bookings outlive the leader that made up their ids and times.

use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::{Duration, Instant};

use config::{Cluster, DevCluster};
use paxos::{ClusterId, Sharing};
use tokio::runtime::Runtime;

/// Only so that a hang fails.
const PATIENCE: Duration = Duration::from_secs(120);

/// A process, which gets SIGKILL when this is dropped.
struct Keeper {
    process: Child,
    answers: BufReader<ChildStdout>,
}

/// Writes a configuration, and runs its acceptors until the runtime is dropped.
fn start_acceptors(folder: &Path, base_port: u16, tuning: &str) -> (Cluster, Runtime) {
    let path = folder.join("cluster.toml");
    let (id, sharing) = (ClusterId(rand::random()), Sharing::Ssms);
    let config = DevCluster { id, base_port, sharing, wan: false }.to_toml() + tuning;
    let (public, founders) =
        keeper_server::signing_key::create(&Cluster::parse(&config, &path).unwrap()).unwrap();
    let keys = format!("public_key = \"{public}\"\nfounders = \"{founders}\"\n");
    std::fs::write(&path, keys + &config).unwrap();
    let cluster = Cluster::load(&path).unwrap();
    net::pki::create(&cluster).unwrap();

    let runtime = Runtime::new().unwrap();
    for node in cluster.nodes().iter().filter(|node| node.share.is_some()) {
        let (cluster, name) = (cluster.clone(), node.name.clone());
        runtime.spawn(async move {
            panic!("{}", acceptor::start(cluster, &name).await.unwrap().stopped().await)
        });
    }
    (cluster, runtime)
}

#[test]
fn bookings_keep_their_ids_and_times_when_leaders_die() {
    let folder = tempfile::tempdir().unwrap();
    let (cluster, _acceptors) = start_acceptors(folder.path(), 22500, "");
    let names: Vec<_> = cluster.keepers().map(|node| node.name.as_str()).collect();
    let mut keepers: Vec<_> = names.iter().map(|name| Keeper::start(&cluster, name)).collect();

    // Each keeper in turn leads, books, and is killed.
    let mut booked = Vec::new();
    for patients in [["ada", "bo"], ["cy", "di"], ["ed", "flo"]] {
        booked.extend(patients.map(|patient| keepers[0].ask(&format!("book {patient}"))));
        for keeper in &mut keepers {
            assert_eq!(keeper.ask("list"), booked.join(", "));
            assert_eq!(keeper.ask("book ada"), booked[0]);
        }
        let leader = eventually(|| keepers.iter_mut().position(|it| it.ask("role") == "Leader"));
        keepers.remove(leader);
    }
    let times: Vec<_> = booked.iter().map(|booking| booking.split(' ').nth(1).unwrap()).collect();
    assert!(times.is_sorted_by(|a, b| a < b), "a new leader booked a time twice");

    // Now the bookings exist only as the acceptors' shares.
    std::fs::remove_dir_all(cluster.data_dir(names[0])).unwrap();
    assert_eq!(Keeper::start(&cluster, names[0]).ask("list"), booked.join(", "));
}

#[test]
fn a_full_store_refuses_bookings_and_still_lists_them() {
    let folder = tempfile::tempdir().unwrap();
    let (cluster, _acceptors) = start_acceptors(folder.path(), 22540, "quota_bytes = \"64KiB\"\n");
    let mut keeper = Keeper::start(&cluster, &cluster.keepers().next().unwrap().name);
    let first = keeper.ask("book ada");
    let mut answers = (0..5000).map(|patient| keeper.ask_once(&format!("book {patient:0200}")));
    assert!(answers.any(|answer| answer.contains("full")), "the quota stopped no booking");
    assert!(keeper.ask("list").contains(&first));
}

#[test]
fn a_cluster_of_several_shards_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("cluster.toml");
    let dev = DevCluster { id: ClusterId(7), base_port: 22580, sharing: Sharing::Ssms, wan: false };
    std::fs::write(&path, config::with_shards(&dev.to_toml(), 2).unwrap()).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_appointments"));
    let complaint = command.arg(path).arg("keeper-a1").output().unwrap().stderr;
    let complaint = String::from_utf8(complaint).unwrap();
    assert!(complaint.contains("needs a cluster of one shard"), "{complaint}");
}

impl Keeper {
    fn start(cluster: &Cluster, name: &str) -> Self {
        let mut command = Command::new(env!("CARGO_BIN_EXE_appointments"));
        command.arg(cluster.path()).arg(name).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut process = command.spawn().unwrap();
        Self { answers: BufReader::new(process.stdout.take().unwrap()), process }
    }

    /// Asks until it is not refused.
    fn ask(&mut self, request: &str) -> String {
        eventually(|| Some(self.ask_once(request)).filter(|answer| !answer.starts_with("error")))
    }

    fn ask_once(&mut self, request: &str) -> String {
        writeln!(self.process.stdin.as_ref().unwrap(), "{request}").unwrap();
        (&mut self.answers).lines().next().expect("the keeper ended").unwrap()
    }
}

impl Drop for Keeper {
    fn drop(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
    }
}

fn eventually<T>(mut attempt: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(outcome) = attempt() {
            return outcome;
        }
        assert!(start.elapsed() < PATIENCE, "the cluster never recovered");
        std::thread::sleep(Duration::from_millis(50));
    }
}
