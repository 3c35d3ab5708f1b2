//! Neighbouring keepers tell each other the time, so that no one wall clock decides which request ids are
//! from ahead. [`Clocks`] has what this keeper was told.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::Api;
use crate::remote::{Question, TELLING_INTERVAL};

/// A keeper that is restarted keeps its say. One that is gone for good loses it.
const HEARD_FOR: Duration = Duration::from_hours(1);

/// By each other keeper's name: what its clock read, since 1970, and when it said so.
#[derive(Default)]
pub struct Clocks(Mutex<HashMap<String, (Duration, Instant)>>);

impl Clocks {
    /// The middle one of all clocks, with this keeper's `own`. Of two, it is the later: a leader that is
    /// ahead refuses nobody.
    pub fn agreed(&self, own: Duration) -> Duration {
        let now = Instant::now();
        let mut times = vec![own];
        times.extend(self.0.lock().values().filter_map(|&(time, told_at)| {
            time.checked_add(Some(now - told_at).filter(|age| *age < HEARD_FOR)?)
        }));
        times.sort_unstable();
        times[times.len() / 2]
    }

    pub(crate) fn note(&self, keeper: String, time: Duration) {
        self.0.lock().insert(keeper, (time, Instant::now()));
    }
}

impl Api {
    pub(crate) async fn tell_the_time(self: Arc<Self>) {
        let time = || Question::Time {
            keeper: self.host.identity().node().name.clone(),
            since_1970: UNIX_EPOCH.elapsed().unwrap_or_default(),
        };
        loop {
            let shards = self.cluster.shards().iter().map(|it| it.id);
            let near = shards.filter(|&it| !self.host.is_distant(it)).collect();
            tokio::join!(self.tell(near, time), sleep(TELLING_INTERVAL));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// K141
    #[tokio::test(start_paused = true)]
    async fn one_wrong_clock_is_outvoted() {
        let (clocks, year) = (Clocks::default(), Duration::from_hours(365 * 24));
        let truth = 50 * year;
        clocks.note("b".into(), truth - TELLING_INTERVAL);
        tokio::time::advance(TELLING_INTERVAL).await;
        assert_eq!(clocks.agreed(truth - year), truth);
        for (own, other) in [(truth - year, truth), (truth + year, truth), (truth, truth - year)] {
            clocks.note("c".into(), other);
            assert_eq!(clocks.agreed(own), truth);
        }
        tokio::time::advance(HEARD_FOR).await;
        assert_eq!(clocks.agreed(truth), truth);
    }
}
