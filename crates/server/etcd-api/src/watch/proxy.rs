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
use tokio::time::{Instant, sleep};

use crate::Api;
use crate::remote::{Question, TELLING_INTERVAL};

/// The proxy goes on from the next revision, which must not overflow.
const AHEAD_OF_ALL: i64 = i64::MAX - 2;
/// Outlasts a failover of its probe.
const KNOWN_FOR: Duration = Duration::from_mins(1);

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
}

/// Whether this is the watch by which the proxy notices a lost leader. Nothing else in its calls
/// differs from those of Go's client.
pub fn is_its_probe(watch: &WatchCreateRequest) -> bool {
    watch.key == "__lostleader" && watch.start_revision == AHEAD_OF_ALL
}

/// It asks for the same, whatever its clients want. Other programs may use its certificate too.
pub fn may_have_sent(watch: &WatchCreateRequest) -> bool {
    watch.prev_kv && watch.progress_notify && watch.filters.is_empty() && !watch.fragment
}

/// What to send for a refusal or a cancellation. Those that etcd would make too stay as they are.
pub fn in_place_of(last: WatchResponse) -> Vec<WatchResponse> {
    if last.cancel_reason.is_empty() {
        return vec![last];
    }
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
