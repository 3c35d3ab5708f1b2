//! Answers for `etcd grpc-proxy`, which shares each watch among its clients.
//!
//! It passes on only the cancellations that have a `compact_revision`, and no refusal. It also keeps a
//! cancelled watch while any of those clients does, and joins later watches of that range to it, unless
//! its last header is ahead of theirs.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use etcd_proto::{ResponseHeader, WatchCreateRequest, WatchResponse};
use parking_lot::Mutex;
use records::leases::HOME;
use store::ClientId;
use tokio::time::{Instant, sleep, timeout};

use super::creates;
use crate::Api;
use crate::connection::Connection;
use crate::grpc::Requests;
use crate::remote::{Question, TELLING_INTERVAL};

/// The proxy goes on from the next revision, which must not overflow.
const AHEAD_OF_ALL: i64 = i64::MAX - 2;
/// Outlasts a failover of its probe.
const KNOWN_FOR: Duration = Duration::from_mins(1);
const LOOKING_INTERVAL: Duration = Duration::from_millis(100);

/// The keys of the certificates that proxies use, and when each was last heard of.
#[derive(Default)]
pub struct Proxies(Mutex<HashMap<u64, Instant>>);

impl Proxies {
    pub fn has(&self, key: u64) -> bool {
        self.age(key) < KNOWN_FOR
    }

    pub fn note(&self, key: u64) {
        let mut heard_at = self.0.lock();
        heard_at.retain(|_, at| at.elapsed() < KNOWN_FOR);
        heard_at.insert(key, Instant::now());
    }

    fn age(&self, key: u64) -> Duration {
        self.0.lock().get(&key).map_or(Duration::MAX, Instant::elapsed)
    }
}

impl Api {
    /// For as long as a probe is open. The proxy may send its other watches to any keeper.
    pub(super) fn make_proxy_known(self: Arc<Self>, key: u64) -> impl Future<Output = ()> {
        let renew = move || {
            if self.proxies.age(key) >= TELLING_INTERVAL {
                self.proxies.note(key);
                tokio::spawn(self.tell_all(move || Question::Proxy { key }));
            }
        };
        renew();
        async move {
            loop {
                sleep(TELLING_INTERVAL).await;
                renew();
            }
        }
    }

    async fn another_knows(&self, key: u64, client: ClientId) -> bool {
        let asking =
            timeout(TELLING_INTERVAL / 4, self.ask(HOME, client, Question::IsProxy { key }));
        matches!(asking.await, Ok(Ok(Ok(answer))) if answer[..] == [1])
    }
}

impl Connection {
    /// For a call that is denied. A proxy that was away for long, or while the keepers restarted, is
    /// known again only by its probe, which is denied too.
    pub(super) async fn is_call_of_proxy(&self, requests: &mut Requests) -> bool {
        if self.api.proxies.has(self.caller.proof.cert.key.0) {
            return true;
        }
        _ = timeout(TELLING_INTERVAL, requests.check_first()).await;
        requests.any_waits(usize::MAX, |it| creates(it, is_its_probe)).await
            || requests.any_waits(usize::MAX, |it| creates(it, may_have_sent)).await
                && self.has_key_of_proxy(TELLING_INTERVAL).await
    }

    /// For a rare answer that would go wrong behind a proxy. One that has just started sends its probe
    /// beside its clients' calls, so that may come for so long after this connection's first.
    pub async fn has_key_of_proxy(&self, patience: Duration) -> bool {
        let (api, key) = (&self.api, self.caller.proof.cert.key.0);
        loop {
            let age = self.first_call_at().elapsed();
            // A keeper without a seat is told of no proxy, and one that has just started not yet.
            let must_ask = age < TELLING_INTERVAL || api.host.shards().is_empty();
            if api.proxies.has(key) || must_ask && api.another_knows(key, self.quota.client).await {
                return true;
            }
            if age >= patience {
                return false;
            }
            sleep(LOOKING_INTERVAL).await;
        }
    }
}

/// Whether this is the watch by which the proxy notices a lost leader. Nothing else in its calls
/// differs from those of other Go programs. Its `--namespace` goes before the key.
pub fn is_its_probe(watch: &WatchCreateRequest) -> bool {
    watch.key.ends_with(b"__lostleader") && watch.start_revision == AHEAD_OF_ALL
}

/// It asks for the same, whatever its clients want. Other programs may use its certificate too.
pub fn may_have_sent(watch: &WatchCreateRequest) -> bool {
    watch.prev_kv && watch.progress_notify && watch.filters.is_empty() && !watch.fragment
}

/// Only a cancellation that was asked for suits it as it is.
pub fn needs_another_form(last: &WatchResponse) -> bool {
    !last.cancel_reason.is_empty() || last.compact_revision != 0
}

/// What to send for a refusal or a cancellation.
pub fn in_place_of(last: WatchResponse) -> Vec<WatchResponse> {
    // Far above the ids of watches that were made.
    let watch_id = if last.created { rand::random_range(1 << 52..1 << 62) } else { last.watch_id };
    let created = WatchResponse { watch_id, created: true, ..Default::default() };
    let created = last.created.then_some(created);
    let cancelled = WatchResponse {
        header: Some(ResponseHeader { revision: AHEAD_OF_ALL, ..Default::default() }),
        watch_id,
        created: false,
        compact_revision: last.compact_revision.max(1),
        ..last
    };
    created.into_iter().chain([cancelled]).collect()
}
