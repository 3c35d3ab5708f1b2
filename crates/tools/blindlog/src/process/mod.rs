//! What a command needs of the operating system: threads, files, signals and a log.

mod allocator;
mod log_queue;
pub mod logging;
pub mod open_files;
pub mod signals;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Runs `work` with no more than `threads_max` worker threads, nor more than there are cores.
pub fn run_on(
    threads_max: usize,
    work: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let threads = std::thread::available_parallelism()?.get().min(threads_max);
    let runtime = reactors::build_runtime(
        tokio::runtime::Builder::new_multi_thread().worker_threads(threads).thread_name("jobs"),
    )?;
    let outcome = runtime.block_on(work);
    // A thread stuck on a failed disk, or on a name lookup, must not keep the process alive.
    runtime.shutdown_background();
    outcome
}

/// The usual soft limit of 1024 is too few for hundreds of clients and a log's many files.
pub fn allow_many_open_files() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!("cannot raise the limit on open files: {error}");
    }
}
