//! Speaks the protocol by hand, as an attacker would, with none of the crate's own checks.

use std::io;
use std::sync::Arc;

use net::pki;
use rcgen::{CertificateParams, Issuer, KeyPair, SanType};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, RootCertStore, ServerConfig, SupportedProtocolVersion};
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::fixture::Fixture;

/// In every node's certificate of release 0.1.0. To [`connect`], it means any node at all.
pub const ANY_NODE: &str = "node.blindlog.invalid";
pub const STATUS: &str =
    r#"{"version":14,"cluster":7,"charter":"ssms.3-of-7.quorums-5-5.shards-1","purpose":"status"}"#;
pub const LINK: &str = r#"{"version":14,"cluster":7,"charter":"ssms.3-of-7.quorums-5-5.shards-1","purpose":{"link":{"link":5,"index":0,"count":1,"topic":{"shard":0}}}}"#;

pub type Stream = tokio_rustls::TlsStream<TcpStream>;

pub fn frame(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_le_bytes(), body].concat()
}

pub async fn connect(
    fixture: &Fixture,
    holder: &str,
    address: &str,
    host: &str,
    version: &'static SupportedProtocolVersion,
) -> io::Result<Stream> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(credentials(fixture, "ca").0);
    let (chain, key) = credentials(fixture, holder);
    let builder = ClientConfig::builder_with_provider(default_provider().into());
    let builder = builder.with_protocol_versions(&[version]).unwrap();
    let algorithms = default_provider().signature_verification_algorithms;
    let builder = match host {
        ANY_NODE => {
            builder.dangerous().with_custom_certificate_verifier(Arc::new(net::NodeVerifier {
                roots: roots.into(),
                algorithms,
            }))
        }
        _ => builder.with_root_certificates(roots),
    };
    let config = builder.with_client_auth_cert(chain, key);
    let connector = TlsConnector::from(Arc::new(config.unwrap()));
    let tcp = TcpStream::connect(address).await?;
    Ok(connector.connect(host.to_owned().try_into().unwrap(), tcp).await?.into())
}

/// Says `hello` to the node `target`, and returns its answer or its reason for refusing.
pub async fn call(
    fixture: &Fixture,
    holder: &str,
    target: &str,
    hello: &str,
) -> Result<(Stream, Value), String> {
    let exchange = async {
        let address = &fixture.node(target).address;
        let mut stream =
            connect(fixture, holder, address, ANY_NODE, &rustls::version::TLS13).await?;
        stream.write_all(&frame(hello.as_bytes())).await?;
        io::Result::Ok((read_frame(&mut stream).await?, stream))
    };
    let (answer, stream) = exchange.await.map_err(|error| error.to_string())?;
    let answer: Result<Value, String> = serde_json::from_slice(&answer).unwrap();
    Ok((stream, answer?))
}

/// Welcomes one caller as the node `name`, unless it hangs up without a word.
pub async fn answer(fixture: &Fixture, name: &str) -> Option<Stream> {
    let (chain, key) = credentials(fixture, name);
    let config = ServerConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(chain, key);
    let port = TcpListener::bind(&fixture.node(name).address).await.unwrap();
    let (tcp, _) = port.accept().await.unwrap();
    let mut stream = TlsAcceptor::from(Arc::new(config.unwrap())).accept(tcp).await.ok()?.into();
    read_frame(&mut stream).await.ok()?;
    stream.write_all(&frame(br#"{"Ok":null}"#)).await.unwrap();
    Some(stream)
}

pub async fn write_then_await_close(stream: &mut Stream, bytes: &[u8]) {
    stream.write_all(bytes).await.unwrap();
    let _ = stream.read_to_end(&mut Vec::new()).await;
}

/// Gives an acceptor a certificate that TLS accepts for any use, so only its identity can stop it.
pub fn issue_acceptor_that_may_call(fixture: &Fixture, name: &str) {
    let (chain, key) = credentials(fixture, "ca");
    let authority = Issuer::from_ca_cert_der(&chain[0], KeyPair::try_from(&key).unwrap()).unwrap();
    let mut params = CertificateParams::new([ANY_NODE.to_owned()]).unwrap();
    let cert = format!("blindlog://{}/acceptor/{name}/0", fixture.cluster.id);
    params.subject_alt_names.push(SanType::URI(cert.try_into().unwrap()));
    let key = KeyPair::generate().unwrap();
    let certificate = params.signed_by(&key, &authority).unwrap();
    std::fs::write(pki::certificate_path(&fixture.cluster, name), certificate.pem()).unwrap();
    std::fs::write(pki::key_path(&fixture.cluster, name), key.serialize_pem()).unwrap();
}

pub async fn read_frame(stream: &mut Stream) -> io::Result<Vec<u8>> {
    let mut body = vec![0; stream.read_u32_le().await? as usize];
    stream.read_exact(&mut body).await?;
    Ok(body)
}

fn credentials(
    fixture: &Fixture,
    holder: &str,
) -> (Vec<CertificateDer<'static>>, PrivateKeyDer<'static>) {
    let certificate =
        CertificateDer::from_pem_file(pki::certificate_path(&fixture.cluster, holder));
    let key = PrivateKeyDer::from_pem_file(pki::key_path(&fixture.cluster, holder));
    (vec![certificate.unwrap()], key.unwrap())
}
