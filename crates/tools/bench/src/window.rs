//! A [`Window`] limits how many of a sweep's requests are at the store.
//!
//! Each prompt answer widens it by one, and each slow answer or failure narrows it by one. So many
//! loaders together keep the store busy, and do not queue up more than it can answer in time.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Semaphore;

const WIDTH_MIN: usize = 4;

pub struct Window {
    places: Semaphore,
    width: Mutex<usize>,
    width_max: usize,
    prompt: Duration,
}

impl Window {
    pub fn new(width_max: usize, prompt: Duration) -> Self {
        Self { places: Semaphore::new(WIDTH_MIN), width: Mutex::new(WIDTH_MIN), width_max, prompt }
    }

    pub async fn pass<T, E>(&self, request: impl Future<Output = Result<T, E>>) -> Result<T, E> {
        let place = self.places.acquire().await.expect("it is never closed");
        let began = Instant::now();
        let outcome = request.await;
        let (is_prompt, mut width) =
            (outcome.is_ok() && began.elapsed() < self.prompt, self.width.lock());
        if is_prompt && *width < self.width_max {
            *width += 1;
            self.places.add_permits(1);
        } else if !is_prompt && *width > WIDTH_MIN {
            *width -= 1;
            place.forget();
        }
        outcome
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use super::*;

    #[tokio::test]
    async fn answers_widen_it_and_failures_narrow_it_within_its_bounds() {
        let window = Window::new(50, Duration::MAX);
        for (outcome, count, width) in [(Ok(()), 100, 50), (Err(()), 10, 40), (Err(()), 99, 4)] {
            for _ in 0..count {
                assert_eq!(window.pass(ready(outcome)).await, outcome);
            }
            assert_eq!(window.places.available_permits(), width);
        }
    }
}
