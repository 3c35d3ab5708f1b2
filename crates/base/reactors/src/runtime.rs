//! Builds runtimes whose pool for blocking work always has a thread.
//!
//! If the kernel refuses another thread, tokio's `spawn_blocking` queues the work for those that the
//! pool has. But it panics if the pool has none, and idle ones end.

use std::io;
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};

/// An idle thread ends after so long.
const KEEP_ALIVE: Duration = Duration::from_secs(60);
const NUDGE_INTERVAL: Duration = Duration::from_secs(20);

pub fn build_runtime(builder: &mut Builder) -> io::Result<Runtime> {
    let runtime = builder.enable_all().thread_keep_alive(KEEP_ALIVE).build()?;
    runtime.spawn_blocking(|| ());
    runtime.spawn(async {
        loop {
            tokio::time::sleep(NUDGE_INTERVAL).await;
            tokio::task::spawn_blocking(|| ());
        }
    });
    Ok(runtime)
}
