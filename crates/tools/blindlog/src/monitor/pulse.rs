//! A [`Pulse`] tells whether the node's threads and its disk still answer.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use net::Identity;
use parking_lot::Mutex;

const INTERVAL: Duration = Duration::from_secs(1);
/// Far beyond any pause of a machine that is merely busy. The others have long taken over by then.
const PATIENCE: Duration = Duration::from_secs(10);

/// When every thread last answered.
pub struct Pulse(Arc<Mutex<Instant>>);

impl Pulse {
    /// `ask_own` returns once the threads that only this role has have answered.
    pub fn start<F: Future + Send>(ask_own: impl Fn() -> F + Send + 'static) -> Self {
        let own = Self(Arc::new(Mutex::new(Instant::now())));
        let answered_at = own.0.clone();
        tokio::spawn(async move {
            loop {
                reactors::ask_all().await;
                ask_own().await;
                *answered_at.lock() = Instant::now();
                tokio::time::sleep(INTERVAL).await;
            }
        });
        own
    }

    /// Why the node cannot work. It takes no lock that a thread which is stuck could hold.
    pub fn fault(&self, identity: &Identity) -> Option<String> {
        let wait = self.0.lock().elapsed().max(meters::longest_disk_call());
        let expiry = SystemTime::UNIX_EPOCH + Duration::from_secs(identity.certificate().expires);
        if wait > PATIENCE {
            Some(format!(
                "its disk, or one of its threads, has been stuck for {} s",
                wait.as_secs()
            ))
        } else {
            (expiry < SystemTime::now()).then(|| "its certificate has expired".into())
        }
    }
}

/// Returns once each shard's thread has answered, and its jobs get on.
pub async fn ask_keeper(host: keeper_server::Host) {
    for keeper in host.shards().into_values() {
        while keeper.look().await.is_some() && keeper.status().is_hung {
            tokio::time::sleep(INTERVAL / 10).await;
        }
    }
}
