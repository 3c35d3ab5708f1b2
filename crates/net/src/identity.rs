//! Who this process is, and whom it believes.

use std::sync::Arc;

use config::{Cluster, Node};
use rustls::{ClientConfig, ServerConfig};

use crate::badge::Badge;
use crate::directory::Directory;
use crate::tls::Credentials;
use crate::{Error, Result, pki};

/// A node's certificate, and its view of the configuration, which follows the file.
#[derive(Clone)]
pub struct Identity {
    pub(crate) node: Node,
    pub(crate) directory: Directory,
    pub(crate) dialing: Arc<ClientConfig>,
    pub(crate) peer_port: Arc<ServerConfig>,
    client_port: Arc<ServerConfig>,
}

impl Identity {
    /// Fails unless the node's certificate is the one that the configuration admits.
    pub fn load(cluster: &Cluster, name: &str) -> Result<Self> {
        let node = cluster.node(name).ok_or_else(|| Error::UnknownNode(name.to_owned()))?;
        let credentials = Credentials::load(cluster, name)?;
        let path = pki::certificate_path(cluster, name);
        credentials.badge.expect(cluster, name).map_err(|error| Error::file(&path, error))?;
        Ok(Self {
            node: node.clone(),
            directory: Directory::follow(cluster),
            dialing: credentials.for_dialing()?,
            peer_port: credentials.for_peer_port()?,
            client_port: credentials.for_client_port()?,
        })
    }

    /// For gRPC over HTTP/2. Admits clients' certificates, and no node's.
    pub fn client_port_tls(&self) -> Arc<ServerConfig> {
        self.client_port.clone()
    }

    /// Returns once the configuration says that this node has been replaced.
    pub async fn revoked(&self) -> Error {
        let badge = Badge::of(&self.node);
        self.directory.until_broken(|cluster| badge.holder(cluster).map(drop)).await
    }
}
