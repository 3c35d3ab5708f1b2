//! A cluster in this process, on real sockets and disks. Each node has a runtime and a folder of
//! its own, and keeps the file that it was started with.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};
use std::{fs, thread};

use config::{Cluster, DevCluster};
use keeper_server::{Host, admin, signing_key};
use membership::Configuration;
use net::pki;
use paxos::{ClusterId, Sharing};
use tempfile::TempDir;
use tokio::runtime::Runtime;

/// Only so that a hang fails.
pub const PATIENCE: Duration = Duration::from_secs(120);

pub type StartKeeper = fn(&Runtime, Cluster, &str) -> Host;

pub struct Rig {
    /// The administrator's.
    pub file: Cluster,
    /// By name and generation.
    nodes: BTreeMap<(String, u32), Node>,
    pub runtime: Runtime,
    start_keeper: StartKeeper,
    folder: TempDir,
}

pub struct Node {
    pub file: Cluster,
    host: Option<Host>,
    pub runtime: Runtime,
}

impl Rig {
    pub fn start(shards: usize, start_keeper: StartKeeper) -> Self {
        Self::with_more_keepers(0, shards, start_keeper)
    }

    pub fn with_more_keepers(more: usize, shards: usize, start_keeper: StartKeeper) -> Self {
        // A loopback address of its own keeps each test clear of all others, in any process.
        static MADE: AtomicU32 = AtomicU32::new(0);
        let unique = (std::process::id() << 4 | MADE.fetch_add(1, Ordering::Relaxed)) % 0x3f_0000;
        let host = Ipv4Addr::from(0x7f80_0000 + unique).to_string();
        let (id, sharing) = (ClusterId(rand::random()), Sharing::Ssms);
        let mut text = DevCluster { id, base_port: 20500, sharing, wan: false }.to_toml();
        for n in 0..more {
            let (zone, port) = (["site-a", "site-a", "site-b"][n % 3], 20700 + 2 * n);
            text += &format!(
                "\n[[node]]\nname = 'keeper-{n}'\nrole = 'keeper'\nzone = '{zone}'\nmachine = 'm{n}'\n\
                 address = '127.0.0.1:{port}'\nclient = '127.0.0.1:{}'\n",
                port + 1
            );
        }
        let text = config::with_shards(&text.replace("127.0.0.1", &host), shards).unwrap();
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("cluster.toml");
        let (public, founders) =
            signing_key::create(&Cluster::parse(&text, &path).unwrap()).unwrap();
        let text = format!("public_key = \"{public}\"\nfounders = \"{founders}\"\n{text}");
        let file = Cluster::parse(&text, path).unwrap();
        pki::create(&file).unwrap();
        let mut rig = Self {
            file: file.clone(),
            nodes: BTreeMap::new(),
            runtime: runtime(),
            start_keeper,
            folder,
        };
        file.nodes().iter().for_each(|node| rig.boot(&file, &node.name));
        rig
    }

    /// On an empty disk, with a new certificate.
    pub fn boot(&mut self, file: &Cluster, name: &str) {
        self.boot_with(file, name, |_| {});
    }

    /// `restore` may first put something into the data folder.
    pub fn boot_with(&mut self, file: &Cluster, name: &str, restore: impl FnOnce(&Path)) {
        let folder = tempfile::tempdir_in(&self.folder).unwrap().keep();
        fs::write(folder.join("cluster.toml"), file.text_for(file.node(name).unwrap().role))
            .unwrap();
        let file = Cluster::load(folder.join("cluster.toml")).unwrap();
        fs::create_dir(file.pki_dir()).unwrap();
        for name in ["ca.pem", "signing.key"] {
            fs::copy(self.file.pki_dir().join(name), file.pki_dir().join(name)).unwrap();
        }
        pki::Authority::load(&self.file).unwrap().issue(&file, name, pki::LIFETIME).unwrap();
        fs::create_dir_all(file.data_dir(name)).unwrap();
        restore(&file.data_dir(name));

        let (node, runtime) = (file.node(name).unwrap(), runtime());
        let host = if node.share.is_some() {
            let running = runtime.block_on(acceptor::start(file.clone(), name)).unwrap();
            runtime.spawn(async { panic!("{:#}", running.stopped().await) });
            None
        } else {
            Some((self.start_keeper)(&runtime, file.clone(), name))
        };
        self.nodes.insert((name.into(), node.generation), Node { file, host, runtime });
    }

    /// Its latest generation.
    pub fn node(&self, name: &str) -> &Node {
        self.nodes.iter().rfind(|((it, _), _)| it == name).unwrap().1
    }

    /// Cuts every generation off for good.
    pub fn lose(&mut self, names: &[&str]) {
        self.nodes.retain(|(name, _), _| !names.contains(&name.as_str()));
    }

    pub fn propose(&self, text: &str) -> Result<Configuration, admin::Error> {
        self.runtime.block_on(admin::propose(&self.file, text, PATIENCE))
    }

    /// Commits the administrator's file with these substitutions.
    pub fn commit(&mut self, edits: &[(&str, &str)]) {
        self.file = self.propose(&self.edited(edits)).unwrap().cluster(self.file.path());
    }

    pub fn edited(&self, edits: &[(&str, &str)]) -> String {
        edits.iter().fold(self.file.text().to_owned(), |text, (old, new)| {
            assert!(text.contains(old), "{old}");
            text.replace(old, new)
        })
    }

    /// Adds a keeper like keeper-a1, and commits the file with these further substitutions.
    pub fn add_keeper_a3(&mut self, edits: &[(&str, &str)]) {
        let text = self.file.text();
        let node = text.split("[[node]]").find(|table| table.contains("\"keeper-a1\"")).unwrap();
        let added =
            format!("[[node]]{}[[shard]]  # 0", node.replace("a1", "a3").replace(":205", ":206"));
        self.commit(&[&[("[[shard]]  # 0", &*added)], edits].concat());
        self.boot(&self.file.clone(), "keeper-a3");
    }

    /// Until `keeper` has heard that every shard has the members that the file wants.
    pub fn await_moves(&self, keeper: &str) {
        let ids = |it: &paxos::Membership| {
            let acceptors = it.positions().map(|(_, member)| member.id);
            let keepers = it.places().map(|(_, member)| member.id);
            (Vec::from_iter(acceptors), std::collections::BTreeSet::from_iter(keepers))
        };
        eventually(|| {
            let view = self.node(keeper).host().identity().view();
            let has_moved = |id| {
                view.directory().membership(id).map(ids) == Some(ids(&self.file.membership(id)))
            };
            self.file.shards().iter().all(|shard| has_moved(shard.id))
        });
    }
}

impl Drop for Rig {
    /// A thread that still writes would keep the folder from being removed.
    fn drop(&mut self) {
        self.nodes.clear();
        thread::sleep(Duration::from_millis(500));
    }
}

impl Node {
    pub fn host(&self) -> &Host {
        self.host.as_ref().unwrap()
    }
}

pub fn eventually(mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < PATIENCE, "it never came to hold");
        thread::sleep(Duration::from_millis(20));
    }
}

fn runtime() -> Runtime {
    tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap()
}
