//! Where the store is, and how to open a connection to it.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use http::Uri;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio_rustls::TlsConnector;

use super::call::Connection;
use crate::Args;

/// HTTP/2 starts at 64 KiB, which would make a large read wait for round trips.
const WINDOW_BYTES: u32 = 16 << 20;

pub struct Endpoint {
    pub address: String,
    pub deaths: watch::Sender<()>,
    origin: Uri,
    tls: Option<(TlsConnector, ServerName<'static>)>,
}

pub fn from_args(args: &Args) -> anyhow::Result<Vec<Endpoint>> {
    if let Some(path) = &args.config {
        let cluster = config::Cluster::load(path)?;
        let [ca, certificate, key] =
            ["ca.pem", "client.pem", "client-key.pem"].map(|name| cluster.pki_dir().join(name));
        let tls = connector(&ca, Some((&certificate, &key)))?;
        let shard = args.shard.and_then(|it| cluster.shards().get(usize::from(it)));
        let keepers =
            cluster.keepers().filter(|it| shard.is_none_or(|shard| shard.lists(&it.name)));
        let addresses = keepers.filter_map(|keeper| keeper.client.as_deref());
        return addresses.map(|text| Endpoint::parse(text, Some(tls.clone()))).collect();
    }
    let identity = args.cert.as_deref().zip(args.key.as_deref());
    let tls = args.cacert.as_deref().map(|ca| connector(ca, identity)).transpose()?;
    args.endpoints.iter().map(|text| Endpoint::parse(text, tls.clone())).collect()
}

impl Endpoint {
    fn parse(text: &str, tls: Option<TlsConnector>) -> anyhow::Result<Self> {
        let scheme = if tls.is_some() { "https" } else { "http" };
        let (given, address) = text.split_once("://").unwrap_or((scheme, text));
        ensure!(given == scheme, "{text}: use https:// with --cacert, and http:// without");
        let address = address.trim_end_matches('/').to_owned();
        let malformed = || format!("{text}: an endpoint is HOST:PORT");
        let origin: Uri = format!("{scheme}://{address}").parse().with_context(malformed)?;
        let (host, _) = origin.host().zip(origin.port()).with_context(malformed)?;
        let name = ServerName::try_from(host.trim_matches(['[', ']'])).with_context(malformed)?;
        let tls = tls.map(|connector| (connector, name.to_owned()));
        Ok(Self { address, deaths: watch::Sender::new(()), origin, tls })
    }

    /// The task ends when the connection breaks, or once it is dropped and its calls are over.
    pub async fn dial(&self) -> anyhow::Result<(Connection, JoinHandle<()>)> {
        let socket = TcpStream::connect(&self.address).await?;
        socket.set_nodelay(true)?;
        match &self.tls {
            None => self.handshake(socket).await,
            Some((tls, name)) => self.handshake(tls.connect(name.clone(), socket).await?).await,
        }
    }

    async fn handshake(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    ) -> anyhow::Result<(Connection, JoinHandle<()>)> {
        let (sender, mut driver) = h2::client::Builder::new()
            .initial_window_size(WINDOW_BYTES)
            .initial_connection_window_size(WINDOW_BYTES)
            .handshake(stream)
            .await?;
        // Like gRPC, it uses a connection only once the server has spoken.
        let mut pings = driver.ping_pong().expect("taken once");
        tokio::select! {
            biased;
            ended = &mut driver => {
                ended?;
                anyhow::bail!("the server closed the connection");
            }
            pong = pings.ping(h2::Ping::opaque()) => { pong?; }
        }
        // If the connection fails, each call on it is told why.
        let task = tokio::spawn(async { drop(driver.await) });
        let (deaths, is_spent) = (self.deaths.subscribe(), watch::Sender::new(false));
        Ok((
            Connection {
                origin: self.origin.clone(),
                sender,
                deaths,
                is_spent,
                sends_again: false,
            },
            task,
        ))
    }
}

fn connector(ca: &Path, identity: Option<(&Path, &Path)>) -> anyhow::Result<TlsConnector> {
    let mut roots = rustls::RootCertStore::empty();
    for certificate in certificates(ca)? {
        roots.add(certificate).with_context(|| format!("cannot trust {}", ca.display()))?;
    }
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots);
    let mut config = match identity {
        None => builder.with_no_client_auth(),
        Some((certificate, key)) => {
            let key = PrivateKeyDer::from_pem_file(key)
                .with_context(|| format!("cannot read a private key from {}", key.display()))?;
            builder.with_client_auth_cert(certificates(certificate)?, key)?
        }
    };
    config.alpn_protocols = vec![b"h2".to_vec()];
    Ok(Arc::new(config).into())
}

fn certificates(path: &Path) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .with_context(|| format!("cannot read certificates from {}", path.display()))
}
