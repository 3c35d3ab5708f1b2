//! The threads that send requests. Each has a runtime and connections of its own, so a request is
//! made, sent, answered and checked on one thread, with no lock contended and nobody else woken.

use tokio::runtime::{Builder, Handle, Runtime};

pub struct Lanes(Vec<Runtime>);

impl Lanes {
    pub fn start(count: usize) -> std::io::Result<Self> {
        let lane = |_| {
            Builder::new_multi_thread().worker_threads(1).thread_name("lane").enable_all().build()
        };
        (0..count).map(lane).collect::<Result<_, _>>().map(Self)
    }

    /// The lane that owns connection `number`.
    pub fn of(&self, number: usize) -> &Handle {
        self.0[number % self.0.len()].handle()
    }
}
