//! A node's certificate and trusted authorities as they stand now. It follows the files in `pki/`.
//!
//! New files count for new connections. Old connections stay, unless the other end's authority is
//! no longer trusted.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use config::{Cluster, Node};
use membership::View;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::{ClientConfig, ServerConfig};
use tokio::sync::watch;

use crate::cert_identity::{Bearer, CertIdentity};
use crate::tls::Credentials;
use crate::view::SharedView;
use crate::{Error, Result, pki};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const REMINDER_INTERVAL: Duration = Duration::from_secs(6 * 3600);

#[derive(Clone)]
pub struct Keyring(watch::Receiver<Arc<Keys>>);

pub struct Keys {
    pub credentials: Credentials,
    pub dialing: Arc<ClientConfig>,
    pub peer_port: Arc<ServerConfig>,
    pub client_port: Arc<ServerConfig>,
}

/// What the other end of a connection has shown that it holds the key of.
#[derive(Clone)]
pub struct Proof {
    pub cert: CertIdentity,
    chain: Vec<CertificateDer<'static>>,
    shown_at: UnixTime,
    expires: SystemTime,
}

impl Keyring {
    /// Watches the files of `node`, from a thread that ends with the last clone.
    pub fn follow(view: &SharedView, node: &Node) -> Result<Self> {
        let files = read_files(view.now().file(), &node.name);
        let (publisher, receiver) = watch::channel(Arc::new(Keys::load(&view.now(), node)?));
        let (view, node) = (view.clone(), node.clone());
        resources::threads::spawn("keyring", move || poll(&publisher, &view, &node, files))?;
        Ok(Self(receiver))
    }

    pub fn now(&self) -> Arc<Keys> {
        self.0.borrow().clone()
    }

    /// Calls `check` now and at each change, and returns once it fails.
    pub async fn until_broken(&self, mut check: impl FnMut(&Credentials) -> Result<()>) -> Error {
        let mut receiver = self.0.clone();
        loop {
            let keys = receiver.borrow_and_update().clone();
            if let Err(error) = check(&keys.credentials) {
                return error;
            }
            receiver.changed().await.expect("the thread outlives every receiver");
        }
    }
}

impl Keys {
    /// A replaced process that shares a folder with its successor must not become it.
    fn load(view: &View, node: &Node) -> Result<Self> {
        let credentials = Credentials::load(view.file(), &node.name)?;
        let (cert, path) = (&credentials.cert, pki::certificate_path(view.file(), &node.name));
        cert.check_standing_in(view)
            .and_then(|()| cert.bearer.expect(&Bearer::of(node)))
            .map_err(|error| Error::file(&path, error))?;
        Ok(Self {
            dialing: credentials.for_dialing()?,
            peer_port: credentials.for_peer_port()?,
            client_port: credentials.for_client_port()?,
            credentials,
        })
    }
}

impl Proof {
    pub fn of_peer(connection: &rustls::CommonState) -> Result<Self> {
        Self::of(connection.peer_certificates().unwrap_or_default())
    }

    pub(crate) fn of(chain: &[CertificateDer<'static>]) -> Result<Self> {
        let cert = CertIdentity::read(chain.first().ok_or(Error::NoIdentity)?)?;
        let shown_at = UnixTime::now();
        Ok(Self { cert, chain: chain.to_vec(), shown_at, expires: expiry(chain, shown_at)? })
    }

    /// `None` once it has expired.
    pub fn time_left(&self) -> Option<Duration> {
        self.expires.duration_since(SystemTime::now()).ok()
    }

    /// Checks that an authority which `own` trusts vouches for it. It may have expired since.
    pub(crate) fn check(&self, own: &Credentials) -> Result<()> {
        own.verify(&self.chain, self.shown_at)
    }
}

/// When the first certificate of a verified chain expires. An intermediate that had expired before
/// it was shown was not needed.
fn expiry(chain: &[CertificateDer], shown_at: UnixTime) -> Result<SystemTime> {
    let last_second = |it| -> Result<u64> {
        let seconds = pki::parse(it)?.validity().not_after.timestamp();
        Ok(u64::try_from(seconds).unwrap_or(0))
    };
    let others = chain[1..].iter().filter_map(|it| last_second(it).ok());
    let last =
        others.filter(|&it| it >= shown_at.as_secs()).fold(last_second(&chain[0])?, u64::min);
    Ok(SystemTime::UNIX_EPOCH + Duration::from_secs(last + 1))
}

type Files = [Option<Vec<u8>>; 3];

fn read_files(cluster: &Cluster, name: &str) -> Files {
    pki::files_of(cluster, name).map(|path| std::fs::read(path).ok())
}

/// Files that are refused are tried again and again, since they may be valid a moment later.
fn poll(publisher: &watch::Sender<Arc<Keys>>, view: &SharedView, node: &Node, mut loaded: Files) {
    let (name, mut remind_at, mut refused) = (&node.name, Instant::now(), None);
    while !publisher.is_closed() {
        let files = read_files(view.now().file(), name);
        if files != loaded {
            match reload(publisher, &view.now(), node) {
                Ok(()) => (loaded, refused) = (files, None),
                Err(_) if refused.as_ref() == Some(&files) => {}
                Err(error) => {
                    tracing::warn!("keeping the certificates as they were: {error}");
                    refused = Some(files);
                }
            }
        }
        let summary = publisher.borrow().credentials.summary.clone();
        if summary.expires_soon() && Instant::now() >= remind_at {
            remind_at = Instant::now() + REMINDER_INTERVAL;
            let date = summary.expiry_date();
            tracing::warn!("the certificate of {name} expires on {date}; see `blindlog cert`");
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn reload(publisher: &watch::Sender<Arc<Keys>>, view: &View, node: &Node) -> Result<()> {
    let keys = Keys::load(view, node)?;
    let pki::Summary { key, trusts, .. } = &keys.credentials.summary;
    tracing::info!(%key, authorities = trusts.len(), "reloaded the certificates");
    publisher.send_replace(Arc::new(keys));
    Ok(())
}
