//! A server that costs only what the kernel, tokio, rustls and h2 do: the floor for a keeper's
//! `clients` threads. It saves nothing, and answers each put after 25 ms, in a batch every 3 ms.
//!
//!     cargo run --release --example bare -- ADDRESS CERTIFICATE KEY [PAUSE]
//!     blindlog bench --endpoints ADDRESS --cacert AUTHORITY --mix overwrite=1
//!
//! It looks at its sockets at most once in each PAUSE, such as `1ms`.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use bytes::Bytes;
use etcd_proto::{PutResponse, ResponseHeader};
use h2::server::SendResponse;
use http::{HeaderMap, HeaderValue};
use parking_lot::Mutex;
use prost::Message;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::io::BufReader;
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const COMMIT_TIME: Duration = Duration::from_millis(25);
const BATCH_INTERVAL: Duration = Duration::from_millis(3);

static UNANSWERED: Mutex<VecDeque<(Instant, SendResponse<Bytes>)>> = Mutex::new(VecDeque::new());

fn main() -> anyhow::Result<()> {
    let mut args = std::env::args().skip(1);
    let mut next = || args.next().context("usage: bare ADDRESS CERTIFICATE KEY [PAUSE]");
    let (address, certificate, key) = (next()?, next()?, next()?);
    let pause = next().map_or(Ok(Duration::ZERO), |it| humantime::parse_duration(&it))?;
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let chain = vec![CertificateDer::from_pem_file(certificate)?];
    let mut tls = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, PrivateKeyDer::from_pem_file(key)?)?;
    tls.alpn_protocols = vec![b"h2".to_vec()];
    let (tls, woke_at) = (TlsAcceptor::from(Arc::new(tls)), Mutex::new(Instant::now()));
    let wait = move || {
        let mut woke_at = woke_at.lock();
        std::thread::sleep(pause.saturating_sub(woke_at.elapsed()));
        *woke_at = Instant::now();
    };
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_all().on_thread_park(wait).build()?.block_on(async {
        let port = TcpListener::bind(address).await?;
        tokio::spawn(answer_in_batches());
        loop {
            tokio::spawn(serve(tls.clone(), port.accept().await?.0));
        }
    })
}

async fn serve(tls: TlsAcceptor, tcp: TcpStream) -> anyhow::Result<()> {
    tcp.set_nodelay(true)?;
    let tls = tls.accept(BufReader::with_capacity(32 << 10, tcp)).await?;
    let mut http = h2::server::Builder::new();
    let mut http = http.initial_connection_window_size(512 << 20).handshake(tls).await?;
    while let Some((request, responder)) = http.accept().await.transpose()? {
        tokio::spawn(async move {
            let mut body = request.into_body();
            while let Some(Ok(piece)) = body.data().await {
                _ = body.flow_control().release_capacity(piece.len());
            }
            UNANSWERED.lock().push_back((Instant::now() + COMMIT_TIME, responder));
        });
    }
    Ok(())
}

async fn answer_in_batches() {
    let (mut batches, mut revision) = (tokio::time::interval(BATCH_INTERVAL), 1);
    loop {
        let now = batches.tick().await.into_std();
        while let Some((_, responder)) = UNANSWERED.lock().pop_front_if(|(due, _)| *due <= now) {
            revision += 1;
            _ = answer(responder, revision);
        }
    }
}

fn answer(mut responder: SendResponse<Bytes>, revision: i64) -> Result<(), h2::Error> {
    let response = PutResponse {
        header: Some(ResponseHeader { revision, ..Default::default() }),
        prev_kv: None,
    };
    let mut message = vec![0, 0, 0, 0, response.encoded_len() as u8];
    response.encode_raw(&mut message);
    let (mut head, mut trailers) = (http::Response::new(()), HeaderMap::new());
    head.headers_mut().insert("content-type", HeaderValue::from_static("application/grpc"));
    trailers.insert("grpc-status", HeaderValue::from_static("0"));
    let mut stream = responder.send_response(head, false)?;
    stream.send_data(message.into(), false)?;
    stream.send_trailers(trailers)
}
