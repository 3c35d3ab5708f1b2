//! Who this process is, and whom it believes.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use config::{Cluster, Node, Role, Tuning};
use membership::{Directory, View};
use parking_lot::Mutex;
use paxos::MemberId;
use reactors::{Place, Pollers, Reactors, Seat};
use rustls::ServerConfig;
use serde_json::Value;
use tokio::sync::watch;

use crate::allowance::Allowance;
use crate::cert_identity::CertIdentity;
use crate::dismissal::Dismissals;
use crate::keyring::{Keyring, Proof};
use crate::lives::Lives;
use crate::sightings::{Sighting, Sightings};
use crate::view::SharedView;
use crate::{Error, Result, pki};

/// A node's certificate, and its view of the cluster.
#[derive(Clone)]
pub struct Identity {
    pub(crate) node: Node,
    /// See [`View::latest`].
    at_start: Arc<Cluster>,
    pub(crate) view: SharedView,
    pub(crate) keyring: Keyring,
    shared: Arc<Shared>,
}

/// Threads are started when they are first needed.
#[derive(Default)]
struct Shared {
    links: Mutex<Option<Pollers>>,
    calling: OnceLock<Reactors>,
    allowances: Mutex<HashMap<MemberId, Arc<Allowance>>>,
    dismissals: watch::Sender<Dismissals>,
    sightings: Sightings,
    lives: watch::Sender<Lives>,
}

impl Identity {
    /// Fails unless the node's certificate is the one that its file calls for.
    pub fn load(file: &Cluster, name: &str) -> Result<Self> {
        let node = file.node(name).ok_or_else(|| Error::UnknownNode(name.to_owned()))?;
        let view = SharedView::follow(file, name)?;
        let (keyring, at_start) = (Keyring::follow(&view, node)?, view.now().latest().clone());
        Ok(Self { keyring, node: node.clone(), at_start, view, shared: Arc::default() })
    }

    /// Where a new link runs. Links may use as many threads as the first caller's runtime has.
    pub(crate) fn seat_for_link(&self) -> Result<Arc<Seat>> {
        let mut links = self.shared.links.lock();
        let threads = tokio::runtime::Handle::current().metrics().num_workers();
        let pollers = links.take().map_or_else(|| Pollers::start("links", threads), Ok)?;
        Ok(links.insert(pollers).seat())
    }

    /// Where this node's calls shake hands. An acceptor can make it call again and again, and that
    /// must not delay the links that are open.
    pub(crate) fn calling_place(&self) -> Place {
        self.shared.calling.get_or_init(|| start_threads("calling", 1)).next_place()
    }

    /// An acceptor has one for all its links. A keeper is trusted, and has none.
    pub(crate) fn allowance_of(&self, role: Role, member: MemberId) -> Option<Arc<Allowance>> {
        let find = || self.shared.allowances.lock().entry(member).or_default().clone();
        (role == Role::Acceptor).then(find)
    }

    pub(crate) fn lives(&self) -> &watch::Sender<Lives> {
        &self.shared.lives
    }

    pub(crate) fn dismissals(&self) -> &watch::Sender<Dismissals> {
        &self.shared.dismissals
    }

    /// As its own file described it at the start.
    pub fn node(&self) -> &Node {
        &self.node
    }

    pub fn view(&self) -> Arc<View> {
        self.view.now()
    }

    /// The view as it changes.
    pub fn views(&self) -> watch::Receiver<Arc<View>> {
        self.view.subscribe()
    }

    /// See [`View::latest`].
    pub fn cluster(&self) -> Arc<Cluster> {
        self.view().latest().clone()
    }

    /// This node's: what it started with, until a later version is committed. An edit of its file
    /// does not count, since it may never be applied.
    pub fn tuning(&self) -> Tuning {
        self.tuning_in(&self.tuned_by())
    }

    /// This node's by `file`. Unless that is of a later version than the node has heard of, a quota or
    /// reserve that is tighter than the committed one is an edit that was not applied, and does not count.
    pub fn tuning_in(&self, file: &Cluster) -> Tuning {
        let mut tuning = file.tuning_of(file.node(&self.node.name).unwrap_or(&self.node));
        if self.view().committed().is_some_and(|it| it.version >= file.version) {
            let (reserve_bytes, quota_bytes) = self.committed_limits();
            tuning.reserve_bytes = tuning.reserve_bytes.min(reserve_bytes);
            tuning.quota_bytes = tuning.quota_bytes.zip(quota_bytes).map(|(own, it)| own.max(it));
        }
        tuning
    }

    /// That of [`Self::tuning`], once it has heard of the version of the file that it started with.
    pub fn confirmed_reserve_bytes(&self) -> Option<u64> {
        let is_heard = self.view().committed()?.version >= self.at_start.version;
        is_heard.then(|| self.tuning().reserve_bytes)
    }

    /// The file that [`Self::tuning`] comes from.
    pub fn tuned_by(&self) -> Arc<Cluster> {
        let view = self.view();
        let later = view.committed().filter(|it| it.version > self.at_start.version);
        later.unwrap_or(&self.at_start).clone()
    }

    /// This node's reserve and quota as committed. It has neither until it has heard of a commit.
    pub fn committed_limits(&self) -> (u64, Option<u64>) {
        let view = self.view();
        let own = |it: &Arc<Cluster>| it.tuning_of(it.node(&self.node.name).unwrap_or(&self.node));
        view.committed().map(own).map_or((0, None), |it| (it.reserve_bytes, it.quota_bytes))
    }

    /// Adds to the directory. All of `heard` must be committed, or established.
    pub fn learn(&self, heard: &Directory) {
        self.view.learn(heard);
    }

    /// Whether a setting that it reads only at a start has been changed since.
    fn runs_on_old_settings(&self) -> bool {
        let (view, old) = (self.view(), &*self.at_start);
        view.committed().filter(|it| it.version > old.version).is_some_and(|new| {
            let change = config::Change { old, new };
            change.restarts().values().flatten().any(|it| *it == self.node.name)
        })
    }

    /// Adds what every node says of itself: its `release`, `generation` and `certificate`, the
    /// `configuration_version` that it has heard of, whether it `runs_on_old_settings`, its
    /// `open_files_max`, and whether it `lacks_open_files`.
    pub fn add_to_status(&self, mut status: Value) -> Value {
        if let Some(fields) = status.as_object_mut() {
            fields.insert("release".to_owned(), serde_json::json!(crate::Release::own()));
            fields.insert("generation".to_owned(), self.node.generation.into());
            fields.insert("certificate".to_owned(), serde_json::json!(self.certificate()));
            let version = self.view().directory().version();
            fields.insert("configuration_version".to_owned(), version.into());
            fields.insert("runs_on_old_settings".to_owned(), self.runs_on_old_settings().into());
            fields.insert("open_files_max".to_owned(), descriptors::limit().into());
            fields.insert("lacks_open_files".to_owned(), descriptors::are_short().into());
            if self.node().role == config::Role::Acceptor {
                let view = self.view();
                let names = view.latest().keepers().map(|it| &it.name);
                let known = names.map(|name| (name.clone(), view.keeper_generation(name)));
                fields.insert("keeper_generations".to_owned(), Value::from_iter(known));
            }
        }
        status
    }

    /// The certificate that it shows now.
    pub fn certificate(&self) -> pki::Summary {
        self.keyring.now().credentials.summary.clone()
    }

    /// Remembers a caller's certificate, which TLS must have checked.
    pub fn note_sighting(&self, cert: &CertIdentity) {
        if cert.check_standing_in(&self.view()).is_ok() {
            self.shared.sightings.note(cert);
        }
    }

    /// Whose connection one with `cert` is. Those that no longer count are all nobody's, so that a
    /// revoked certificate takes no room from its successor.
    pub fn payer(&self, cert: &CertIdentity) -> Option<String> {
        cert.check_standing_in(&self.view()).is_ok().then(|| cert.bearer.name().to_owned())
    }

    /// The latest certificate that `client` has shown.
    pub fn sighting_of(&self, client: &str) -> Option<Sighting> {
        self.shared.sightings.of(client)
    }

    /// For one connection of gRPC over HTTP/2. Admits clients' certificates, and no node's.
    pub fn client_port_tls(&self) -> Arc<ServerConfig> {
        self.keyring.now().client_port.clone()
    }

    /// Returns once no authority that this node trusts vouches for `proof`.
    pub async fn distrusts(&self, proof: &Proof) -> Error {
        self.keyring.until_broken(|own| proof.check(own)).await
    }
}

fn start_threads(name: &str, count: usize) -> Reactors {
    Reactors::start(name, count, || ()).unwrap_or_else(|error| {
        tracing::warn!("cannot start threads for {name}, which will share the others: {error}");
        Reactors::none()
    })
}
