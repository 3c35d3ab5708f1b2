//! Puts each call into the audit [trail]: [`calls`] says what is recorded of it, and the [`Scribe`]
//! takes that to the log, while the [`spool`] keeps it through a crash. A write takes its own event along, and [`queue`] makes pages of those.

mod calls;
mod queue;
mod scribe;
mod spool;

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use etcd_proto::{TrailRequest, TrailResponse};
use futures_util::future::{join, join_all};
use keeper_server::Command;
use paxos::ShardId;
use prost::Message;
use records::Rejection;
use tonic::Status;
use trail::{Action, Ending, Keys, Outcome, Purpose, Search};

use crate::answer::Answer;
use crate::connection::Connection;
use crate::errors;
use crate::rights::Need;
pub use calls::{User, ending, ending_of_kv, unless_failed};
pub use queue::try_to_fold_all;
pub use scribe::{Flushes, Scribe};
pub use spool::Spool;

const FLUSH_PATIENCE: Duration = Duration::from_secs(5);
const CROWDED_PAUSE: Duration = Duration::from_millis(20);

impl Connection {
    /// Holds up a client whose calls come faster than the log takes their events.
    pub async fn await_room_in_trail(&self) {
        while self.api.host.recorder().is_crowded_by(&self.book) {
            Box::pin(tokio::time::sleep(CROWDED_PAUSE)).await;
        }
    }

    /// Comes before the answer to a call that has `waited` so long, so that a crash does not drop its event.
    /// An event that `is_in_log` needs no place in the file.
    pub async fn await_mark_in_trail(&self, waited: Duration, is_in_log: bool) {
        if self.book.is_used() {
            self.api.flushes.mark_start(waited).await;
            if !is_in_log {
                self.api.flushes.spool.await_with_turn(self.book.last_note()).await;
            }
            self.api.flushes.flush_if_leaving().await;
        }
    }

    pub async fn flush_trail(&self, request: TrailRequest) -> Result<Answer, Status> {
        let need = if request.is_leaving { Need::Administration } else { Need::Audit };
        self.api.gate.check(&self.caller, need).await?;
        let host = &self.api.host;
        let folds = join_all(host.shards().into_keys().map(|shard| queue::fold_all(host, shard)));
        let flush = async {
            self.api.flushes.flush().await;
            if request.is_leaving {
                self.api.flushes.prepare_to_leave().await;
            }
        };
        match tokio::time::timeout(FLUSH_PATIENCE, join(flush, folds)).await {
            Ok(_) => Ok(Answer::of(&TrailResponse::default())),
            Err(_) => {
                Err(Status::failed_precondition("blindlog: the log has no room or no leader"))
            }
        }
    }

    /// A search that shows anything is recorded itself. Copying is recorded once for each connection,
    /// or a backup would follow its own calls for ever.
    pub async fn search_trail(&self, request: TrailRequest, user: &User) -> Result<Answer, Status> {
        let Self { api, caller, quota, .. } = self;
        let shard = api.administer_with(Need::Audit, request.shard, caller, quota).await?;
        let search: Search = postcard::from_bytes(&request.search)
            .or(Err(errors::rejected(Rejection::Malformed)))?;
        if search.query.purpose == Purpose::Copy {
            self.api.flushes.copies.note();
        }
        let sealed_end = self.seal_trail(shard.shard, &search).await?;
        let (book, user, address) = (self.book.clone(), user.clone(), self.caller.address);
        let has_copied = self.has_copied_trail.clone();
        let read = shard.read(move |view| {
            let mut found = search.run(view)?;
            found.kept.end = sealed_end.map_or(found.kept.end, |it| it.max(found.next));
            if !found.pages.is_empty()
                || !found.copies.is_empty() && !has_copied.swap(true, Relaxed)
            {
                // The one event stands for every later copy too, whatever that asks for.
                let prefix = if found.copies.is_empty() { &search.query.prefix[..] } else { &[] };
                let touch = trail::Touch::new(Action::Administer, Keys::under(prefix));
                book.begin(&user.call("Search", address, [touch])).end(Ending::of(Outcome::Ok));
            }
            let found = postcard::to_stdvec(&found).expect("a Vec has room").into();
            Ok(TrailResponse { header: None, found }.encode_to_vec())
        });
        read.await
    }

    /// A check of the whole trail opens with a search of no pages, and goes up to the end that it is
    /// told then. That is the end of a page which vouches for every chain, and so gives the seal.
    async fn seal_trail(&self, shard: ShardId, search: &Search) -> Result<Option<u64>, Status> {
        let opens = search.query.purpose == Purpose::Verify && search.pages.is_empty();
        if !opens {
            return Ok(None);
        }
        let command = Command::new(self.quota.client, u64::MAX, |to| to.push(trail::SEAL));
        let end =
            scribe::execute(&self.api.host, shard, &command).await.map_err(errors::refused)?;
        Ok(end.first_chunk().map(|&it| u64::from_be_bytes(it)))
    }
}
