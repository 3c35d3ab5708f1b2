//! Makes a call again while the last one is still under way, so as not to wait for TCP's timers.
//!
//! The kernel sends a lost packet of a new connection again after a second, and then doubles that.
//! A call made just before a partition heals, or a link recovers, would wait so long.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::Poll;
use std::time::Duration;

use descriptors::Use;
use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::net::TcpStream;

/// The delay between attempts that RFC 8305 (Happy Eyeballs) recommends.
const SYN_INTERVAL: Duration = Duration::from_millis(250);

/// Beside the first attempt. A peer that never answers would otherwise tie up some thirty sockets
/// for each stream.
const HEDGES_MAX: usize = 2;

/// The sockets of all hedges in the process.
static SOCKETS: AtomicUsize = AtomicUsize::new(0);

struct Sockets(usize);

/// Begins an attempt every `interval`, and returns the outcome of the first that ends. Only the
/// first and the latest go on. Each takes so many `sockets`.
pub async fn first_of<F: Future>(
    interval: Duration,
    sockets: usize,
    attempt: impl Fn() -> F,
) -> F::Output {
    let (mut attempts, mut held) = (VecDeque::from([Box::pin(attempt())]), Vec::new());
    loop {
        let first_to_end = poll_fn(|cx| {
            let mut polled = attempts.iter_mut().map(|it| it.as_mut().poll(cx));
            polled.find(Poll::is_ready).unwrap_or(Poll::Pending)
        });
        if let Ok(outcome) = tokio::time::timeout(interval, first_to_end).await {
            return outcome;
        }
        held.extend((held.len() < HEDGES_MAX).then(|| Sockets::take(sockets)).flatten());
        if attempts.len() > held.len() && attempts.remove(1).is_none() {
            continue;
        }
        attempts.push_back(Box::pin(attempt()));
    }
}

impl Sockets {
    fn take(count: usize) -> Option<Self> {
        let (before, taken) = (SOCKETS.fetch_add(count, Relaxed), Self(count));
        (before + count <= descriptors::share(Use::Hedges)).then_some(taken)
    }
}

impl Drop for Sockets {
    fn drop(&mut self) {
        SOCKETS.fetch_sub(self.0, Relaxed);
    }
}

/// The caller limits how long this takes.
pub async fn connect(address: SocketAddr) -> io::Result<TcpStream> {
    first_of(SYN_INTERVAL, 1, || TcpStream::connect(address)).await
}

/// Begins each of `attempts` once one has failed, or the one before has had its interval. If all
/// fail, so does this, with the last error. There must be at least one.
pub async fn first_success<T, E>(
    attempts: impl IntoIterator<Item: Future<Output = Result<T, E>>>,
) -> Result<T, E> {
    let (mut waiting, mut begun) = (VecDeque::from_iter(attempts), FuturesUnordered::new());
    loop {
        begun.extend(waiting.pop_front());
        tokio::select! {
            outcome = begun.select_next_some() => {
                if outcome.is_ok() || begun.is_empty() && waiting.is_empty() {
                    return outcome;
                }
            }
            () = tokio::time::sleep(SYN_INTERVAL), if !waiting.is_empty() => {}
        }
    }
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
        let address = listener.local_addr().unwrap();
        let _filler = TcpStream::connect(address).await.unwrap();
        let heal = async {
            tokio::time::sleep(SYN_INTERVAL / 2).await;
            listener.accept().await.unwrap()
        };
        let before_the_kernel_repeats = Duration::from_millis(950);
        let (connected, _) =
            tokio::join!(tokio::time::timeout(before_the_kernel_repeats, connect(address)), heal);
        connected.unwrap().unwrap();
    }
}
