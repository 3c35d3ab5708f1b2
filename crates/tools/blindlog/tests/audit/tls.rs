//! TLS and framing by hand, with whatever key one holds and none of `net`'s scruples.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use config::Cluster;
use net::pki;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::client::TlsStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

pub fn answer_as(cluster: &Cluster, holder: &str) -> TlsAcceptor {
    let builder = ServerConfig::builder_with_provider(default_provider().into());
    let callers = WebPkiClientVerifier::builder_with_provider(
        roots(cluster).into(),
        default_provider().into(),
    );
    let builder = builder.with_safe_default_protocol_versions().unwrap();
    let builder = builder.with_client_cert_verifier(callers.build().unwrap());
    let config = builder.with_single_cert(chain(cluster, holder), key(cluster, holder));
    Arc::new(config.unwrap()).into()
}

pub async fn call_as(
    cluster: &Cluster,
    holder: &str,
    address: &str,
) -> io::Result<TlsStream<TcpStream>> {
    let builder = ClientConfig::builder_with_provider(default_provider().into());
    let builder = builder.with_safe_default_protocol_versions().unwrap();
    let algorithms = default_provider().signature_verification_algorithms;
    let any_node = net::NodeVerifier { roots: roots(cluster).into(), algorithms };
    let builder = builder.dangerous().with_custom_certificate_verifier(Arc::new(any_node));
    let config = builder.with_client_auth_cert(chain(cluster, holder), key(cluster, holder));
    let socket = TcpStream::connect(address).await?;
    socket.set_nodelay(true)?;
    let host = "any.invalid".try_into().unwrap();
    TlsConnector::from(Arc::new(config.unwrap())).connect(host, socket).await
}

pub async fn read_frame(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Bytes> {
    let mut body = vec![0; stream.read_u32_le().await? as usize];
    stream.read_exact(&mut body).await?;
    Ok(body.into())
}

pub async fn write_frame(stream: &mut (impl AsyncWrite + Unpin), body: &[u8]) -> io::Result<()> {
    stream.write_all(&[&(body.len() as u32).to_le_bytes(), body].concat()).await?;
    stream.flush().await
}

/// Who has called: a keeper, or else the administrator.
pub fn caller<'a>(cluster: &'a Cluster, session: &rustls::ServerConnection) -> &'a str {
    let mut keepers = cluster.keepers().map(|keeper| keeper.name.as_str());
    let shown = session.peer_certificates().unwrap();
    keepers.find(|name| chain(cluster, name) == shown).unwrap_or(pki::CLIENT)
}

fn roots(cluster: &Cluster) -> RootCertStore {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(chain(cluster, pki::AUTHORITY));
    roots
}

fn chain(cluster: &Cluster, holder: &str) -> Vec<CertificateDer<'static>> {
    vec![CertificateDer::from_pem_file(pki::certificate_path(cluster, holder)).unwrap()]
}

fn key(cluster: &Cluster, holder: &str) -> PrivateKeyDer<'static> {
    PrivateKeyDer::from_pem_file(pki::key_path(cluster, holder)).unwrap()
}
