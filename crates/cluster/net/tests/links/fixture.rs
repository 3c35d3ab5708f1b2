//! A cluster's folder with real certificates, and nodes that only echo.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use bytes::Bytes;
use config::{Cluster, DevCluster, Node};
use net::{Event, Identity, Peer, Sender, Topic};
use paxos::{ClusterId, ShardId, Sharing};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parcel {
    pub number: u64,
    #[serde(skip)]
    pub contents: Bytes,
}

impl wire::Message for Parcel {
    fn visit_bulk(&mut self, visit: &mut dyn FnMut(&mut Bytes)) {
        visit(&mut self.contents);
    }
}

pub fn parcel(number: u64, length: usize) -> Parcel {
    let contents = (0..length).map(|at| ((at as u64 + number) % 251) as u8).collect();
    Parcel { number, contents }
}

pub const TOPIC: Topic = Topic::Shard(ShardId(0));

pub type Events = UnboundedReceiver<Event<Parcel>>;

pub struct Fixture {
    pub cluster: Cluster,
    folder: tempfile::TempDir,
}

impl Fixture {
    pub fn new() -> Self {
        Self::with(|text| text)
    }

    /// `edit` may change the text of the configuration.
    pub fn with(edit: impl FnOnce(String) -> String) -> Self {
        // A loopback address of its own keeps each test clear of all others, in any process.
        static MADE: AtomicU32 = AtomicU32::new(0);
        let unique = (std::process::id() << 6 | MADE.fetch_add(1, Ordering::Relaxed)) % 0xfd_0000;
        let host = Ipv4Addr::from(0x7f01_0000 + unique).to_string();
        let (id, sharing) = (ClusterId(7), Sharing::Ssms);
        let dev = DevCluster { id, base_port: 22000, sharing, wan: false };
        let fixture = Self::from_text(&edit(dev.to_toml().replace("127.0.0.1", &host)));
        net::pki::create(&fixture.cluster).unwrap();
        fixture
    }

    /// Another machine's copy of the folder, with its own idea of the configuration.
    pub fn copy(&self, edit: impl FnOnce(String) -> String) -> Self {
        let copy = Self::from_text(&edit(self.text()));
        std::fs::create_dir(copy.cluster.pki_dir()).unwrap();
        for file in std::fs::read_dir(self.cluster.pki_dir()).unwrap().map(Result::unwrap) {
            if file.path().is_file() {
                std::fs::copy(file.path(), copy.cluster.pki_dir().join(file.file_name())).unwrap();
            }
        }
        copy
    }

    pub fn rewrite(&mut self, edit: impl FnOnce(String) -> String) {
        let path = self.folder.path().join("cluster.toml");
        net::pki::write_whole(&path, &edit(self.text()), 0o644).unwrap();
        self.cluster = Cluster::load(path).unwrap();
    }

    pub fn node(&self, name: &str) -> &Node {
        self.cluster.node(name).unwrap()
    }

    pub fn identity(&self, name: &str) -> Identity {
        Identity::load(&self.cluster, name).unwrap()
    }

    /// Sends every parcel back, and reports who sent which.
    pub async fn echo(&self, name: &str) -> (impl Sized + use<>, UnboundedReceiver<(String, u64)>) {
        Self::echo_as(&self.identity(name)).await
    }

    pub async fn echo_as(
        identity: &Identity,
    ) -> (impl Sized + use<>, UnboundedReceiver<(String, u64)>) {
        let (report, heard) = unbounded_channel();
        let on_message = move |from: &Arc<str>, parcel: Parcel, replies: &Sender<Parcel>| {
            let _ = report.send((from.to_string(), parcel.number));
            replies.send_directly(parcel);
        };
        let status = || serde_json::json!({ "state": "echoing" });
        let listener = net::listen(identity, status).await.unwrap();
        ((listener.serve(TOPIC, on_message), listener), heard)
    }

    pub fn dial(&self, from: &str, to: &str) -> (Sender<Parcel>, Events) {
        self.dial_as(&self.identity(from), to)
    }

    pub fn dial_as(&self, identity: &Identity, to: &str) -> (Sender<Parcel>, Events) {
        let (report, events) = unbounded_channel();
        let on_event = move |event| drop(report.send(event));
        let peer = Peer::new(self.node(to).role, self.node(to).member());
        (net::dial(identity, &peer, TOPIC, on_event), events)
    }

    pub async fn connect(&self, from: &str, to: &str) -> (Sender<Parcel>, Events) {
        let (sender, mut events) = self.dial(from, to);
        assert_eq!(events.recv().await, Some(Event::Connected));
        (sender, events)
    }

    fn text(&self) -> String {
        std::fs::read_to_string(self.cluster.path()).unwrap()
    }

    fn from_text(text: &str) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("cluster.toml");
        std::fs::write(&path, text).unwrap();
        Self { cluster: Cluster::load(path).unwrap(), folder }
    }
}
