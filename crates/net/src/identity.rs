//! Who this process is, and whom it believes.

use std::sync::Arc;

use config::{Cluster, Farewells, Node};
use rustls::ServerConfig;
use tokio::sync::watch;

use crate::badge::Bearer;
use crate::directory::Directory;
use crate::keyring::{Keyring, Proof};
use crate::spread::Offered;
use crate::{Error, Result, pki};

/// A node's certificate, and its view of the configuration. Both follow their files.
#[derive(Clone)]
pub struct Identity {
    pub(crate) node: Node,
    pub(crate) directory: Directory,
    pub(crate) keyring: Keyring,
    pub(crate) offered: Offered,
    pub(crate) farewells: watch::Sender<Farewells>,
}

impl Identity {
    /// Fails unless the node's certificate is one that the configuration admits.
    pub fn load(cluster: &Cluster, name: &str) -> Result<Self> {
        let node = cluster.node(name).ok_or_else(|| Error::UnknownNode(name.to_owned()))?;
        let directory = Directory::follow(cluster);
        let keyring = Keyring::follow(&directory, name)?;
        let (offered, farewells) = Default::default();
        Ok(Self { node: node.clone(), keyring, directory, offered, farewells })
    }

    pub fn node(&self) -> &Node {
        &self.node
    }

    /// The configuration as it changes.
    pub fn layout(&self) -> watch::Receiver<Arc<Cluster>> {
        self.directory.subscribe()
    }

    /// The configuration as it stands now.
    pub fn cluster(&self) -> Arc<Cluster> {
        self.directory.now()
    }

    /// The certificate that it shows now.
    pub fn certificate(&self) -> pki::Summary {
        self.keyring.now().credentials.summary.clone()
    }

    /// For one connection of gRPC over HTTP/2. Admits clients' certificates, and no node's.
    pub fn client_port_tls(&self) -> Arc<ServerConfig> {
        self.keyring.now().client_port.clone()
    }

    /// Returns once no authority that this node trusts vouches for `proof`.
    pub async fn distrusts(&self, proof: &Proof) -> Error {
        self.keyring.until_broken(|own| proof.check(own)).await
    }

    /// Returns once the configuration says that this node has been replaced.
    pub async fn revoked(&self) -> Error {
        let bearer = Bearer::of(&self.node);
        self.directory.until_broken(|cluster| bearer.node(cluster).map(drop)).await
    }
}
