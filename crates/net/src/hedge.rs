//! Makes a call again while the last one is still under way, so as not to wait for TCP's timers.
//!
//! The kernel sends a lost packet of a new connection again after a second, and then doubles that.
//! A call made just before a partition heals, or a link recovers, would wait so long.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::net::{TcpStream, lookup_host};

/// The delay between attempts that RFC 8305 (Happy Eyeballs) recommends.
const SYN_INTERVAL: Duration = Duration::from_millis(250);

/// Begins an attempt every `interval`, and returns the outcome of the first that ends.
pub async fn first_of<F: Future>(interval: Duration, attempt: impl Fn() -> F) -> F::Output {
    let mut attempts = FuturesUnordered::new();
    loop {
        attempts.push(attempt());
        if let Ok(outcome) = tokio::time::timeout(interval, attempts.next()).await {
            return outcome.expect("one was just pushed");
        }
    }
}

/// The caller limits how long this takes.
pub async fn connect(address: &str) -> io::Result<TcpStream> {
    let addresses: Vec<SocketAddr> = lookup_host(address).await?.collect();
    first_of(SYN_INTERVAL, || TcpStream::connect(&addresses[..])).await
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpSocket;

    use super::*;

    /// A listener whose backlog is full drops SYNs, as a partition does.
    #[tokio::test]
    async fn a_lost_syn_is_not_waited_for() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let listener = socket.listen(0).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let _filler = TcpStream::connect(&address).await.unwrap();
        let heal = async {
            tokio::time::sleep(SYN_INTERVAL / 2).await;
            listener.accept().await.unwrap()
        };
        let before_the_kernel_repeats = Duration::from_millis(950);
        let (connected, _) =
            tokio::join!(tokio::time::timeout(before_the_kernel_repeats, connect(&address)), heal);
        connected.unwrap().unwrap();
    }
}
