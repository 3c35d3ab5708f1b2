//! [`Waits`] let whoever watches a job tell a slow bucket from a disk that has hung.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

thread_local! {
    static CURRENT: RefCell<Option<Waits>> = const { RefCell::new(None) };
}

/// Rises when a wait for a bucket begins, and again when it ends.
#[derive(Clone, Default)]
pub struct Waits(Arc<AtomicU64>);

impl Waits {
    /// Counts the waits of this thread while it does `work`.
    pub fn during<T>(&self, work: impl FnOnce() -> T) -> T {
        let outer = CURRENT.replace(Some(self.clone()));
        let result = work();
        CURRENT.set(outer);
        result
    }

    /// How many have ended. None during one.
    pub fn ended(&self) -> Option<u64> {
        Some(self.0.load(Relaxed)).filter(|it| it.is_multiple_of(2)).map(|it| it / 2)
    }
}

impl PartialEq for Waits {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

/// Counts all of `wait` as one.
pub(crate) fn count<T>(wait: impl FnOnce() -> T) -> T {
    let waits = CURRENT.take();
    let step = || waits.iter().for_each(|it| _ = it.0.fetch_add(1, Relaxed));
    step();
    let result = wait();
    step();
    CURRENT.set(waits);
    result
}
