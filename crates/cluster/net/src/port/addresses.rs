//! Where a node listens, so that those who dial its name reach it.

use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::{Duration, Instant};

use config::{Cluster, Spelling};
use futures_util::future::join_all;
use tokio::net::TcpListener;

use crate::resolver::Name;

/// A new machine's name may be registered only once the machine runs.
const NAME_PATIENCE: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// For a port that asks for certificates, and at which others are to reach `address`.
///
/// Debian and others list a machine's own name as a loopback address, though every other machine
/// knows it by a real one. Unless the whole cluster is on this machine, that means all interfaces.
pub async fn own_addresses(cluster: &Cluster, address: &str) -> io::Result<Vec<SocketAddr>> {
    let found = patiently(address).await?;
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
    let asks_for_loopback = Spelling::Canonical.host(host).parse::<std::net::IpAddr>().is_ok();
    if asks_for_loopback || !are_loopback(&found) || is_on_one_machine(cluster).await {
        return Ok(found);
    }
    let (ip, port) = (found[0].ip(), found[0].port());
    tracing::warn!("{host} is the loopback address {ip} here, so listening on all interfaces");
    Ok(vec![(Ipv6Addr::UNSPECIFIED, port).into(), (Ipv4Addr::UNSPECIFIED, port).into()])
}

/// Listens at those of `addresses` that this machine has: at least one.
pub(super) async fn bind(addresses: &[SocketAddr]) -> io::Result<Vec<TcpListener>> {
    let (mut listeners, mut absent) = (Vec::new(), ErrorKind::AddrNotAvailable.into());
    let mut has_all_interfaces = false;
    for address in addresses {
        match TcpListener::bind(address).await {
            Ok(listener) => {
                has_all_interfaces |= address.ip().is_unspecified();
                listeners.push(listener);
            }
            // As a rule IPv6's wildcard covers IPv4's.
            Err(error) if error.kind() == ErrorKind::AddrInUse && has_all_interfaces => {}
            Err(error) if error.kind() == ErrorKind::AddrInUse => return Err(error),
            Err(error) => absent = error,
        }
    }
    if listeners.is_empty() { Err(absent) } else { Ok(listeners) }
}

async fn patiently(address: &str) -> io::Result<Vec<SocketAddr>> {
    let (began, mut has_complained) = (Instant::now(), false);
    loop {
        match Name::of(address).addresses().await {
            Err(error) if began.elapsed() < NAME_PATIENCE => {
                if !std::mem::replace(&mut has_complained, true) {
                    tracing::warn!("waiting to learn where {address} is: {error}");
                }
                tokio::time::sleep(RETRY_PAUSE).await;
            }
            outcome => return outcome,
        }
    }
}

async fn is_on_one_machine(cluster: &Cluster) -> bool {
    let names = Vec::from_iter(cluster.nodes().iter().map(|node| Name::of(&node.address)));
    let found = join_all(names.iter().map(Name::addresses)).await;
    found.iter().all(|it| it.as_ref().is_ok_and(|it| are_loopback(it)))
}

fn are_loopback(addresses: &[SocketAddr]) -> bool {
    addresses.iter().all(|it| it.ip().is_loopback())
}
