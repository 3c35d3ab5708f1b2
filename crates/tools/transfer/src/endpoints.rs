//! [`Endpoints`] spread calls over the members of a cluster, and try again while those fail.

use std::error::Error;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use config::{Cluster, Shard};
use net::pki;
use parking_lot::Mutex;
use records::Rejection;
use tokio::time::{Instant, sleep, timeout};
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint, Identity};
use tonic::{Code, Status};

/// Many elections' worth.
const PATIENCE: Duration = Duration::from_secs(120);
/// Until something has answered, a failure is more likely a slip in an address or a certificate.
const FIRST_PATIENCE: Duration = Duration::from_secs(8);
const CALL_TIMEOUT: Duration = Duration::from_secs(90);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// etcd hangs up on a client that pings more often than every 5 s.
const PING_INTERVAL: Duration = Duration::from_secs(8);
const PAUSE_MIN: Duration = Duration::from_millis(10);
const PAUSE_MAX: Duration = Duration::from_millis(500);
/// For so long after it failed, a member gets calls only if all have failed.
const AVOIDANCE: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct Tls {
    pub authority: PathBuf,
    /// A certificate and its key.
    pub identity: Option<(PathBuf, PathBuf)>,
}

pub(crate) struct Endpoints {
    members: Vec<Member>,
    turn: AtomicUsize,
    has_answered: AtomicBool,
}

struct Member {
    address: String,
    endpoint: Endpoint,
    channels: Vec<Channel>,
    turn: AtomicUsize,
    avoided_until: Mutex<Instant>,
}

impl Tls {
    /// The administrator's, from the folder of `cluster`.
    pub fn of(cluster: &Cluster) -> Self {
        let certificate = |holder| pki::certificate_path(cluster, holder);
        let identity = Some((certificate(pki::CLIENT), pki::key_path(cluster, pki::CLIENT)));
        Self { authority: certificate(pki::AUTHORITY), identity }
    }

    /// The certificates as they are now, to tell when they change. One that cannot be read is empty.
    pub fn certificates(&self) -> Vec<Vec<u8>> {
        let paths = [&self.authority].into_iter().chain(self.identity.iter().map(|it| &it.0));
        paths.map(|it| std::fs::read(it).unwrap_or_default()).collect()
    }

    fn load(&self) -> Result<ClientTlsConfig> {
        let read = |path: &Path| {
            std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
        };
        let authority = Certificate::from_pem(read(&self.authority)?);
        let config = ClientTlsConfig::new().ca_certificate(authority).timeout(CONNECT_TIMEOUT);
        Ok(match &self.identity {
            Some((cert, key)) => config.identity(Identity::from_pem(read(cert)?, read(key)?)),
            None => config,
        })
    }
}

impl Endpoints {
    /// Each is `HOST:PORT`, with or without a scheme. They are dialled when first needed.
    pub fn new(addresses: &[impl AsRef<str>], tls: Option<&Tls>) -> Result<Self> {
        let tls = tls.map(Tls::load).transpose()?;
        let addresses = addresses.iter().map(|it| it.as_ref().trim()).filter(|it| !it.is_empty());
        let members = addresses.map(|it| Member::new(it, tls.clone()));
        let members = members.collect::<Result<Vec<_>>>()?;
        ensure!(!members.is_empty(), "no endpoint was given");
        Ok(Self::of(members))
    }

    /// Its keepers, as the cluster's administrator.
    pub fn of_shard(cluster: &Cluster, shard: &Shard) -> Result<Self> {
        let keepers = shard.keepers.iter().filter_map(|name| cluster.node(name)?.client.as_ref());
        Self::new(&Vec::from_iter(keepers), Some(&Tls::of(cluster)))
    }

    /// Each member by itself.
    pub fn each(&self) -> impl Iterator<Item = Self> {
        self.members
            .iter()
            .map(|it| Self::of(vec![Member::at(it.address.clone(), it.endpoint.clone())]))
    }

    fn of(members: Vec<Member>) -> Self {
        Self { members, turn: AtomicUsize::new(0), has_answered: AtomicBool::new(false) }
    }

    /// Spreads each member's calls over so many connections.
    pub fn with_connections(mut self, count: usize) -> Self {
        for Member { endpoint, channels, .. } in &mut self.members {
            channels.resize_with(count, || endpoint.connect_lazy());
        }
        self
    }

    /// `call` must be safe to repeat. The error holds its last [`Status`].
    pub async fn call<T, F>(&self, call: impl Fn(Channel) -> F) -> Result<T>
    where
        F: Future<Output = Result<T, Status>>,
    {
        let (began, mut pause, mut tries) = (Instant::now(), PAUSE_MIN, 0);
        loop {
            let member = self.next_member();
            let status = match timeout(CALL_TIMEOUT, call(member.channel())).await {
                Ok(Ok(answer)) => {
                    self.has_answered.store(true, Relaxed);
                    return Ok(answer);
                }
                Ok(Err(status)) => status,
                Err(_) => Status::unavailable("no answer"),
            };
            tries += 1;
            self.has_answered.fetch_or(status.source().is_none(), Relaxed);
            let patience = if self.has_answered.load(Relaxed) { PATIENCE } else { FIRST_PATIENCE };
            if !may_pass(&status) || began.elapsed() > patience && tries > self.members.len() {
                return Err(Failed { address: member.address.clone(), status }.into());
            }
            if status.source().is_some() {
                *member.avoided_until.lock() = Instant::now() + AVOIDANCE;
            }
            sleep(pause).await;
            pause = PAUSE_MAX.min(2 * pause);
        }
    }

    pub async fn call_once<T>(
        &self,
        call: impl AsyncFnOnce(Channel) -> Result<T, Status>,
    ) -> Result<T> {
        let member = self.next_member();
        let failed = |status| Failed { address: member.address.clone(), status };
        Ok(call(member.channel()).await.map_err(failed)?)
    }

    fn next_member(&self) -> &Member {
        let now = Instant::now();
        let sound =
            Vec::from_iter(self.members.iter().filter(|it| *it.avoided_until.lock() <= now));
        let turn = self.turn.fetch_add(1, Relaxed);
        turn.checked_rem(sound.len())
            .map_or(&self.members[turn % self.members.len()], |at| sound[at])
    }
}

impl Member {
    fn new(text: &str, tls: Option<ClientTlsConfig>) -> Result<Self> {
        let scheme = if tls.is_some() { "https" } else { "http" };
        let (given, address) = text.split_once("://").unwrap_or((scheme, text));
        ensure!(given == scheme, "{text}: use https:// with --cacert, and http:// without");
        let address = address.trim_end_matches('/').to_owned();
        let endpoint = Endpoint::from_shared(format!("{scheme}://{address}")).ok();
        let mut endpoint = endpoint
            .filter(|it| it.uri().port().is_some())
            .with_context(|| format!("{text}: an endpoint is HOST:PORT"))?
            .connect_timeout(CONNECT_TIMEOUT)
            .http2_keep_alive_interval(PING_INTERVAL)
            .keep_alive_timeout(PING_INTERVAL)
            .initial_stream_window_size(4 << 20)
            .initial_connection_window_size(256 << 20);
        if let Some(tls) = tls {
            let host =
                endpoint.uri().host().unwrap_or_default().trim_matches(['[', ']']).to_owned();
            endpoint = endpoint
                .tls_config(tls.domain_name(host))
                .context("cannot use the certificates")?;
        }
        Ok(Self::at(address, endpoint))
    }

    fn at(address: String, endpoint: Endpoint) -> Self {
        let avoided_until = Mutex::new(Instant::now());
        let channels = vec![endpoint.connect_lazy()];
        Self { address, endpoint, channels, turn: AtomicUsize::new(0), avoided_until }
    }

    fn channel(&self) -> Channel {
        self.channels[self.turn.fetch_add(1, Relaxed) % self.channels.len()].clone()
    }
}

/// A call that will not be tried again.
#[derive(Debug)]
pub(crate) struct Failed {
    address: String,
    pub status: Status,
}

impl std::fmt::Display for Failed {
    fn fmt(&self, to: &mut std::fmt::Formatter) -> std::fmt::Result {
        match std::iter::successors(self.status.source(), |&it| it.source()).last() {
            Some(cause) => {
                write!(to, "{}: {cause}. Check the address and the certificates", self.address)
            }
            None => write!(to, "{}: {}", self.address, self.status.message()),
        }
    }
}

impl Error for Failed {}

/// Whether a call failed because no member could answer it, and not because it was refused.
pub fn may_recover(error: &anyhow::Error) -> bool {
    error.downcast_ref::<Failed>().is_some_and(|it| may_pass(&it.status))
}

/// A status has a source if the connection failed, and none if the server sent it.
fn may_pass(status: &Status) -> bool {
    status.source().is_some()
        || matches!(status.code(), Code::Unavailable | Code::Cancelled | Code::DeadlineExceeded)
        || status.message() == "etcdserver: too many requests"
        || status.message() == Rejection::Unfinished.to_string()
}
