//! An established connection, the same at both ends. Its [`Pump`] carries the messages. The task
//! here waits for what is rare: a failure, or a change of whom the node trusts.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use rustix::net::sockopt;
use tokio::net::TcpStream;
use tokio::sync::mpsc;

use crate::allowance::TakingTurns;
use crate::frame::Frame;
use crate::growth::Growth;
use crate::outbox::{Opened, Outbox};
use crate::port::Buffered;
use crate::pump::{Deliver, Pump, Report};
use crate::session::Session;
use crate::tls::Credentials;
use crate::{Error, Identity, Result, limit_backoff};

pub type Socket = TakingTurns<Buffered>;
pub type Stream = tokio_rustls::TlsStream<Socket>;

/// From the first packet to the end of the hello.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// The most that one system call reads.
pub const SOCKET_CALL_BYTES: usize = 256 << 10;

/// Pings take only the stream whose turn it is. A firewall must not forget the others.
const KEEPALIVE_AFTER: Duration = Duration::from_secs(20);

pub fn socket(tcp: TcpStream) -> Result<Socket> {
    tune(&tcp)?;
    Ok(TakingTurns(Buffered::new(tcp, SOCKET_CALL_BYTES)))
}

pub fn tune(tcp: &TcpStream) -> io::Result<()> {
    tcp.set_nodelay(true)?;
    notice_vanishing(tcp)
}

/// Has the kernel end a connection whose peer has gone without a word, even an idle one.
pub fn notice_vanishing(tcp: &impl AsFd) -> io::Result<()> {
    limit_backoff(tcp, 3 * KEEPALIVE_AFTER)?;
    sockopt::set_socket_keepalive(tcp, true)?;
    sockopt::set_tcp_keepidle(tcp, KEEPALIVE_AFTER)?;
    Ok(sockopt::set_tcp_keepintvl(tcp, KEEPALIVE_AFTER)?)
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum End {
    /// Always a keeper.
    Caller,
    Listener,
}

pub struct Link<'a> {
    identity: &'a Identity,
    end: End,
    outbox: &'a Arc<Outbox>,
    growth: &'a Arc<Growth>,
    opened: Opened<'a>,
}

impl<'a> Link<'a> {
    /// From here on, what is sent to `outbox` is kept for `peer`, whose identity has been checked.
    pub fn open(
        identity: &'a Identity,
        end: End,
        peer: &str,
        outbox: &'a Arc<Outbox>,
        growth: &'a Arc<Growth>,
    ) -> Self {
        let cluster = identity.cluster();
        let delay = cluster.node(peer).map(|peer| cluster.injected_delay(&identity.node, peer));
        Self { identity, end, outbox, growth, opened: outbox.open(delay.unwrap_or_default()) }
    }

    /// Carries messages both ways until something goes wrong, and returns what did. Nothing is
    /// delivered once this has returned or been dropped.
    pub async fn run(self, streams: Vec<Stream>, deliver: Deliver) -> Error {
        let Self { identity, end, outbox, growth, .. } = self;
        let session = Arc::new(Session::new(identity, end, outbox, growth, &streams));
        let (reporter, mut reports) = mpsc::unbounded_channel();
        let _running = match Pump::start(&session, &self.opened, streams, deliver, reporter) {
            Ok(running) => running,
            Err(error) => return error,
        };
        let hear_pump = async {
            loop {
                match reports.recv().await.expect("it reports why it ends") {
                    Report::Failed(error) => return Err::<(), _>(error),
                    Report::FirstLife(life) => identity.view.take_life(life).await?,
                }
            }
        };
        tokio::select! {
            Err(error) = hear_pump => error,
            error = identity.view.until_broken(|view| session.check(view)) => error,
            error = follow_keyring(&session) => error,
        }
    }
}

/// Shows the peer each new certificate, and returns once the peer's is no longer trusted.
async fn follow_keyring(session: &Session) -> Error {
    let mut shown = session.identity.certificate().key;
    let on_change = |own: &Credentials| {
        if std::mem::replace(&mut shown, own.cert.key) != own.cert.key
            && let Some(renewal @ Ok(_)) = session.challenge.answer(own).map(Frame::new)
        {
            session.outbox.push(renewal);
        }
        session.check_trust(own)
    };
    session.identity.keyring.until_broken(on_change).await
}
