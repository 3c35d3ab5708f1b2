//! A client that has lost its keeper asks for each watch again only once the last is created. If each
//! waited for a confirmed read, a thousand would take 3 s, or 23 s while a keeper is away.
//!
//! So during such a [`Resumption`], `created` is sent at once, to the libraries for which it only
//! repeats the start revision. The watch then makes its own read, side by side with the others,
//! before it sends anything else.

use std::collections::HashMap;
use std::time::Duration;

use etcd_proto::{ResponseHeader, WatchResponse};
use paxos::ShardId;
use tokio::time::Instant;

/// A call is resuming once it has had so many watches, and none from now on.
const CONFIRMED_WATCHES_MIN: usize = 20;
pub const REVISION_AGE_MAX: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Resumption {
    confirmed_watches: usize,
    has_new_watch: bool,
    revisions: HashMap<ShardId, (i64, Instant)>,
}

impl Resumption {
    pub fn note_confirmed(&mut self, shard: ShardId, revision: i64) {
        self.confirmed_watches += 1;
        self.revisions.insert(shard, (revision, Instant::now()));
    }

    /// What to take for the shard's answer to a watch from `start_revision`, if it need not be asked first.
    pub fn stand_in(&mut self, shard: ShardId, start_revision: i64) -> Option<WatchResponse> {
        self.has_new_watch |= start_revision <= 0;
        let &(revision, confirmed_at) = self.revisions.get(&shard)?;
        let header = Some(ResponseHeader { revision, ..Default::default() });
        (self.confirmed_watches >= CONFIRMED_WATCHES_MIN
            && confirmed_at.elapsed() < REVISION_AGE_MAX
            && !self.has_new_watch
            && start_revision <= revision + 1)
            .then(|| WatchResponse { header, ..Default::default() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_watch_of_the_past_that_closely_follows_many_is_created_unasked() {
        let (mut resumption, shard) = (Resumption::default(), ShardId(0));
        for _ in 0..CONFIRMED_WATCHES_MIN {
            assert!(resumption.stand_in(shard, 5).is_none());
            resumption.note_confirmed(shard, 9);
        }
        assert!(resumption.stand_in(ShardId(1), 5).is_none());
        tokio::time::advance(REVISION_AGE_MAX).await;
        assert!(resumption.stand_in(shard, 5).is_none());
        resumption.note_confirmed(shard, 9);
        let told = |start| resumption.stand_in(shard, start).map(|it| it.header.unwrap().revision);
        assert_eq!([1, 11, 10, 0, 1].map(told), [Some(9), None, Some(9), None, None]);
    }
}
