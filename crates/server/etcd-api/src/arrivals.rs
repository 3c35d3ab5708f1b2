//! The client port, up to the moment when a caller's name is known and it has been given room.

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::Context;
use descriptors::Use;
use net::{Occupant, Port, PortRules, Room, Visit};
use reactors::Place;
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::{Interval, MissedTickBehavior, interval};
use tokio_rustls::server::TlsStream;

use crate::not_grpc::{self, Fault};
use crate::rights::Caller;
use crate::{Api, session};

/// A handshake can stall as a connection can (see [`crate::keepalive`]), and its client waits for it 20 s.
const RULES: PortRules = PortRules {
    thread: "handshakes",
    share: Use::ClientHandshakes,
    first_byte: Duration::from_millis(1250),
    patience: Duration::from_secs(3),
};
/// TLS asks for 4 KiB at a time, which would be two system calls for each record.
const READ_BUFFER_BYTES: usize = 32 << 10;
/// How much is read of a request that comes without TLS, and so from anyone.
const STRANGER_BYTES_MAX: u64 = 32 << 10;
/// However many descriptors there are, since each takes some 150 KiB even when idle.
const CONNECTIONS_MAX: usize = 8192;
/// The clients' share falls as the index grows, or if the limit is lowered.
const RECOUNT_INTERVAL: Duration = Duration::from_millis(250);

/// Connections by [payer](net::Identity::payer). When there are too many, names share them evenly.
type Connections = Room<Option<String>>;

/// Dropping it closes the port.
pub struct Arrivals {
    api: Arc<Api>,
    _port: Port,
    arrivals: mpsc::UnboundedReceiver<Arrival>,
    connections: Connections,
    recount: Interval,
}

pub struct Arrival {
    tls: TlsStream<net::Socket>,
    caller: Caller,
    occupant: Occupant<Option<String>>,
    /// One round trip, and little else.
    handshake_time: Duration,
}

impl Arrivals {
    pub async fn open(api: Arc<Api>) -> anyhow::Result<Self> {
        let node = api.host.identity().node().clone();
        let address = node.client_listen_address().expect("every keeper has one");
        let ((arrive, arrivals), connections) = (mpsc::unbounded_channel(), Room::default());
        let (room, admitting) = (connections.clone(), api.clone());
        let failure = || format!("cannot listen for clients on {address}");
        let addresses = net::own_addresses(&api.cluster, address).await.with_context(failure)?;
        let port = Port::open(&addresses, RULES, move |tcp, visit| {
            let (api, room, arrive) = (admitting.clone(), room.clone(), arrive.clone());
            async move {
                match admit(&api, &room, tcp, visit).await {
                    Ok(arrival) => _ = arrive.send(arrival),
                    Err(error) => tracing::debug!("a client's handshake failed: {error:#}"),
                }
            }
        });
        let port = port.await.with_context(failure)?;
        let mut recount = interval(RECOUNT_INTERVAL);
        recount.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Ok(Self { api, _port: port, arrivals, connections, recount })
    }

    pub async fn next(&mut self) -> Arrival {
        loop {
            tokio::select! {
                Some(arrival) = self.arrivals.recv() => return arrival,
                _ = self.recount.tick() => {
                    let most = connections_max();
                    self.connections.shrink_to(most);
                    self.api.is_crowded.store(4 * self.connections.occupants() > 3 * most, Relaxed);
                }
            }
        }
    }
}

impl Arrival {
    pub async fn serve(self, api: Arc<Api>, place: Place) -> anyhow::Result<()> {
        tokio::select! {
            ended = session::serve(api, place, self.tls, self.caller, self.handshake_time) => ended,
            () = self.occupant.evicted() => anyhow::bail!("others need its room"),
        }
    }
}

async fn admit(
    api: &Api,
    connections: &Connections,
    tcp: TcpStream,
    visit: Visit,
) -> anyhow::Result<Arrival> {
    tcp.set_nodelay(true)?;
    let mut first_bytes = [0; 16];
    let count = tcp.peek(&mut first_bytes).await?;
    if not_grpc::is_http1(&first_bytes[..count]) {
        Fault::NoTls.answer_http1(tcp, STRANGER_BYTES_MAX).await?;
        anyhow::bail!("it speaks HTTP without TLS");
    }
    let (identity, address) = (api.host.identity(), visit.from);
    let began = Instant::now();
    let tls = net::accept_tls(identity.client_port_tls(), tcp, visit, READ_BUFFER_BYTES).await;
    let handshake_time = began.elapsed();
    let tls = tls.inspect_err(|error| {
        // Other kinds are a broken connection, such as a load balancer's probe.
        if error.kind() == ErrorKind::InvalidData {
            api.gate.log_refusal(None, address, error);
        }
    })?;
    let caller = Caller { proof: net::Proof::of_peer(tls.get_ref().1)?, address };
    let (cert, most) = (&caller.proof.cert, connections_max());
    identity.note_sighting(cert);
    let Some(occupant) = connections.try_enter(identity.payer(cert), most) else {
        let reason = match most {
            CONNECTIONS_MAX => format!("a keeper serves at most {most} connections"),
            _ => format!("the limit on open files has room for only {most} connections"),
        };
        api.gate.log_refusal(Some(cert.bearer.name()), address, &reason);
        anyhow::bail!(reason);
    };
    Ok(Arrival { tls, caller, occupant, handshake_time })
}

fn connections_max() -> usize {
    descriptors::share(Use::Clients).min(CONNECTIONS_MAX)
}
