//! Starts threads. The kernel refuses one at a container's limit on processes, and that must not end
//! a node: it waits for the thread, or does the work itself.

use std::io;
use std::sync::Arc;
use std::thread::{Builder, JoinHandle, Scope, ScopedJoinHandle, sleep};
use std::time::Duration;

use parking_lot::Mutex;

const RETRY_PAUSE: Duration = Duration::from_millis(100);
const TRIES_PER_WARNING: usize = 100;

/// Waits for as long as the kernel refuses. Pools give their idle threads back.
pub fn spawn<T: Send + 'static>(
    name: &str,
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<JoinHandle<T>> {
    let (work, mut tries) = (Arc::new(Mutex::new(Some(work))), 0);
    loop {
        let work = work.clone();
        match Builder::new().name(name.into()).spawn(move || take(work)()) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                if tries % TRIES_PER_WARNING == 0 {
                    tracing::warn!(
                        "waiting for the thread `{name}`; raise the limit on processes: {error}"
                    );
                }
                tries += 1;
                sleep(RETRY_PAUSE);
            }
            spawned => return spawned,
        }
    }
}

/// Gives `work` back if the kernel refuses.
pub fn try_spawn<'scope, T: Send + 'scope, F: FnOnce() -> T + Send + 'scope>(
    scope: &'scope Scope<'scope, '_>,
    work: F,
) -> Result<ScopedJoinHandle<'scope, T>, F> {
    let work = Arc::new(Mutex::new(Some(work)));
    let theirs = work.clone();
    Builder::new().spawn_scoped(scope, move || take(theirs)()).map_err(|_| take(work))
}

fn take<F>(work: Arc<Mutex<Option<F>>>) -> F {
    work.lock().take().expect("only one thread starts")
}
