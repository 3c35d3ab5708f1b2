//! A request to a bucket takes tens of milliseconds however small it is, so several go side by side.

use resources::threads;

use super::waits;

/// One stream carries 50 to 100 MB/s.
pub(crate) const REQUESTS_AT_ONCE: usize = 8;

/// The results are in the order of `items`. A single request takes no further thread.
pub(crate) fn side_by_side<T: Sync, R: Send>(
    items: &[T],
    request: impl Fn(&T) -> R + Sync,
) -> Vec<R> {
    let in_turn = |part: &[T]| Vec::from_iter(part.iter().map(&request));
    let mut parts = items.chunks(items.len().div_ceil(REQUESTS_AT_ONCE).max(1));
    let Some(own) = parts.next() else { return Vec::new() };
    waits::count(|| {
        std::thread::scope(|scope| {
            let start = |part| threads::try_spawn(scope, move || in_turn(part));
            let (helpers, mut results) = (Vec::from_iter(parts.map(start)), in_turn(own));
            results.extend(helpers.into_iter().flat_map(|started| match started {
                Ok(thread) => thread.join().expect("it does not panic"),
                Err(refused) => refused(),
            }));
            results
        })
    })
}
