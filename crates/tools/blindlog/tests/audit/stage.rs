//! The [`Stage`] is a cluster of real processes, with a tap before each untrusted acceptor.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Child, Command};
use std::sync::Arc;
use std::time::{Duration, Instant};

use config::{Cluster, DevCluster, Role};
use parking_lot::Mutex;
use paxos::{ClusterId, Sharing};
use serde::Deserialize;
use tokio::runtime::Runtime;

use crate::tap::{Tap, behind_a_tap};

pub const KEEPERS: [&str; 3] = ["keeper-a1", "keeper-a2", "keeper-b1"];

/// Names no key that is ever written, so it can only leak from the file.
pub const CLIENT_PREFIX: &str = "oncology/trial-4711/";

/// Only so that a hang fails.
const PATIENCE: Duration = Duration::from_secs(120);
const BASE_PORT: u16 = 23750;

/// A log so small that a few dozen writes carry the trim point all the way round.
const TUNING: &str = r#"[tuning]
history_bytes = "1KiB"
log_bytes_floor = "512KiB"
segment_bytes = "128KiB"
window_slots = 8
scrub_interval = "100ms"
reserve_bytes = "1MiB"
"#;

pub struct Stage {
    pub runtime: Runtime,
    /// Oldest first. Those of replaced machines stay, and go on listening.
    pub taps: Vec<Arc<Tap>>,
    /// Every key and value that was sent, in order.
    pub saved: Mutex<Vec<(String, String)>>,
    processes: Mutex<BTreeMap<String, Process>>,
    /// Acceptors that have been replaced, and that nobody has stopped.
    replaced: Vec<Process>,
    folder: tempfile::TempDir,
}

struct Process(Child);

impl Stage {
    pub fn start(sharing: Sharing, has_site_key: bool) -> Self {
        Self::start_edited(sharing, has_site_key, |text| text)
    }

    /// `edit` is given the `cluster.toml` of the usual ten nodes.
    pub fn start_edited(
        sharing: Sharing,
        has_site_key: bool,
        edit: impl FnOnce(String) -> String,
    ) -> Self {
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let mut stage = Self {
            runtime: runtime.worker_threads(1).enable_all().build().unwrap(),
            taps: Vec::new(),
            saved: Mutex::default(),
            processes: Mutex::default(),
            replaced: Vec::new(),
            folder: tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap(),
        };
        let site_key = stage.folder.path().join("pki/site.key");
        let check = has_site_key.then(|| {
            keeper_server::site_key::create(&site_key, &dealing::SiteKey::random(&mut rand::rng()))
                .unwrap()
        });
        let check = check.map(|it| format!("site_key_check = \"{it}\"\n")).unwrap_or_default();
        let dev = DevCluster { id: ClusterId(7), base_port: BASE_PORT, sharing, wan: false };
        let text = dev.to_toml().replace("127.0.0.1", &private_host().to_string());
        let (layout, _) = text.split_once("[tuning]").unwrap();
        let client = format!(
            "[[client]]\nname = \"study\"  # {CLIENT_PREFIX}\nread = [{CLIENT_PREFIX:?}]\n"
        );
        let mut text = edit([&check, layout, &client, TUNING].concat());
        if text.contains("[[shard]]") {
            let key = dealing::ShardKey::random(&mut rand::rng());
            let check =
                keeper_server::shard_key::create(&site_key.with_file_name("shard.key"), &key, None)
                    .unwrap();
            text.insert_str(0, &format!("shard_key_check = \"{check}\"\n"));
        }
        let unsigned = Cluster::parse(&text, stage.folder.path().join("cluster.toml")).unwrap();
        let (public, founders) = keeper_server::signing_key::create(&unsigned).unwrap();
        text.insert_str(0, &format!("public_key = \"{public}\"\nfounders = \"{founders}\"\n"));
        let cluster = configure(&text, stage.folder.path());
        for node in cluster.nodes() {
            if cluster.zones().iter().any(|zone| zone.name == node.zone && !zone.trusted) {
                stage.install_tap(&node.name);
            }
            stage.serve(&node.name);
        }
        stage.await_everyone();
        stage
    }

    pub fn cluster(&self) -> Cluster {
        Cluster::load(self.folder.path().join("cluster.toml")).unwrap()
    }

    /// That of the machine which is `name` now.
    pub fn tap(&self, name: &str) -> &Tap {
        self.taps.iter().rfind(|tap| tap.name() == name).unwrap()
    }

    pub fn serve(&self, name: &str) {
        self.serve_from(&self.home(name), name);
    }

    /// Copies all that a stopped keeper has: its data, its file and its certificates.
    pub fn back_up(&self, name: &str) -> Cluster {
        let (cluster, copy) = (self.cluster(), self.folder.path().join("backup"));
        fs::create_dir_all(copy.join("data")).unwrap();
        let disk_keys = cluster.path().with_file_name("disk-keys");
        let parts = [cluster.path().into(), cluster.pki_dir(), disk_keys, cluster.data_dir(name)];
        for (part, to) in parts.iter().zip(["", "", "", "data"]) {
            let mut cp = Command::new("cp");
            cp.arg("-a").arg(part).arg(copy.join(to));
            finish(cp).unwrap();
        }
        Cluster::load(copy.join("cluster.toml")).unwrap()
    }

    pub fn serve_from(&self, home: &Cluster, name: &str) {
        let log = File::options().create(true).append(true).open(self.folder.path().join(name));
        let mut command = blindlog(home, &format!("serve --threads 1 --node {name}"));
        let child = command.stderr(log.unwrap()).spawn().unwrap();
        self.processes.lock().insert(name.into(), Process(child));
    }

    pub fn kill(&self, name: &str) {
        self.processes.lock().remove(name);
    }

    /// Moves an acceptor to an empty machine in `zone`. The old one keeps running.
    pub fn replace(&mut self, name: &str, zone: &str) -> Result<(), String> {
        let address = private_address();
        let place =
            format!("--zone {zone} --address {address} --machine machine-{}", self.taps.len());
        self.run(&format!("replace --node {name} {place}"))?;
        self.replaced.extend(self.processes.lock().remove(name));
        self.install_tap(name);
        self.serve(name);
        Ok(())
    }

    /// Spoils `bytes` wherever the node has stored them.
    pub fn flip_bit(&self, name: &str, bytes: &[u8]) {
        let folder = self.home(name).shard_dir(name, Default::default());
        for entry in fs::read_dir(folder).unwrap() {
            let path = entry.unwrap().path();
            // Segments are renamed and trimmed all the while.
            if let (Ok(file), Ok(content)) =
                (File::options().write(true).open(&path), fs::read(&path))
                && let Some(at) = content.windows(bytes.len()).position(|it| it == bytes)
            {
                file.write_all_at(&[bytes[0] ^ 1], at as u64).unwrap();
            }
        }
    }

    pub fn log(&self, name: &str) -> String {
        fs::read_to_string(self.folder.path().join(name)).unwrap()
    }

    pub fn run(&self, words: &str) -> Result<String, String> {
        finish(blindlog(&self.cluster(), words))
    }

    pub fn leader(&self) -> (&'static str, keeper::Status) {
        let mut leader = None;
        eventually("a leader", || {
            let status = self.status();
            leader = KEEPERS.into_iter().zip(status).find(|(_, node)| node["state"] == "leader");
            leader.is_some()
        });
        let (name, node) = leader.unwrap();
        (name, keeper::Status::deserialize(&node["details"]).unwrap())
    }

    pub fn await_everyone(&self) {
        let cluster = self.cluster();
        let is_current = |node: &serde_json::Value| {
            let mut seated = cluster.shards().iter().flat_map(|shard| shard.members());
            let is_idle = node["state"] != "down" && seated.all(|name| node["name"] != name);
            is_idle || node["state"] == "leader" || {
                (node["state"] == "standby" || node["state"] == "voting")
                    && node["slots_behind"] == 0
            }
        };
        eventually("all nodes to be up to date", || self.status().iter().all(is_current));
    }

    /// Tries until it is acknowledged.
    pub fn put(&self, key: &str, value: &str) {
        eventually("a write", || self.etcdctl(net::pki::CLIENT, &["put", key, value]).is_ok());
        self.saved.lock().push((key.into(), value.into()));
    }

    /// Saves `key`, which makes it a secret to search for, and erases a record below it.
    pub fn erase_beside(&self, key: &str, value: &str) {
        self.put(key, value);
        let below = format!("{key}/erased");
        eventually("a write", || self.etcdctl(net::pki::CLIENT, &["put", &below, key]).is_ok());
        self.run(&format!("erase --prefix {key}/ --yes --no-wait")).unwrap();
    }

    pub fn saved_count(&self) -> usize {
        self.saved.lock().len()
    }

    pub fn assert_all_reads_back(&self) {
        let latest: BTreeMap<_, _> = self.saved.lock().iter().cloned().collect();
        let expected: String = latest.iter().map(|(k, v)| format!("{k}\n{v}\n")).collect();
        // Only a serializable range may span shards.
        let consistency = if self.cluster().shards().len() > 1 { "s" } else { "l" };
        eventually("a read", || {
            let read = self
                .etcdctl(net::pki::CLIENT, &["get", "--prefix", "", "--consistency", consistency]);
            read.inspect(|read| assert!(*read == expected, "a wrong answer")).is_ok()
        });
    }

    pub fn etcdctl(&self, holder: &str, words: &[&str]) -> Result<String, String> {
        let cluster = self.cluster();
        let endpoints = cluster.keepers().map(|it| it.client.clone().unwrap());
        let mut command = Command::new("etcdctl");
        command.current_dir(cluster.pki_dir());
        command.arg(format!("--endpoints={}", endpoints.collect::<Vec<_>>().join(",")));
        command.args([format!("--cert={holder}.pem"), format!("--key={holder}-key.pem")]);
        command.args(["--cacert=ca.pem", "--command-timeout=2s"]).args(words);
        finish(command)
    }

    fn status(&self) -> Vec<serde_json::Value> {
        let status: serde_json::Value = self.run("status --json").unwrap().parse().unwrap();
        status["nodes"].as_array().unwrap().clone()
    }

    /// The configuration that the node's process runs under.
    fn home(&self, name: &str) -> Cluster {
        let tap = self.taps.iter().rfind(|tap| tap.name() == name);
        tap.map_or_else(|| self.cluster(), |tap| tap.inside.clone())
    }

    fn install_tap(&mut self, name: &str) {
        let folder = self.folder.path().join(format!("machine-{}", self.taps.len()));
        let outside = self.cluster();
        let text = behind_a_tap(&outside.text_for(Role::Acceptor), name, &private_address());
        let inside = configure(&text, &folder);
        let tap = Tap::open(&outside, outside.node(name).unwrap(), inside);
        self.taps.push(self.runtime.block_on(tap));
    }
}

impl Drop for Stage {
    fn drop(&mut self) {
        if std::thread::panicking() {
            KEEPERS.iter().for_each(|name| eprintln!("== {name}\n{}", self.log(name)));
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < PATIENCE, "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

fn configure(text: &str, folder: &Path) -> Cluster {
    fs::create_dir_all(folder).unwrap();
    fs::write(folder.join("cluster.toml"), text).unwrap();
    let cluster = Cluster::load(folder.join("cluster.toml")).unwrap();
    net::pki::create(&cluster).unwrap();
    cluster
}

pub fn private_address() -> String {
    format!("{}:{BASE_PORT}", private_host())
}

/// One of sixteen million loopback addresses, so that its ports are free.
fn private_host() -> Ipv4Addr {
    Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random())
}

fn blindlog(cluster: &Cluster, words: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_blindlog"));
    command.args(words.split(' ')).arg("--config").arg(cluster.path()).env("RUST_LOG", "info");
    command
}

fn finish(mut command: Command) -> Result<String, String> {
    let output = command.output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}
