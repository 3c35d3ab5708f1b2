//! Waits for a DeleteRange that is too large for one slot. `records/deletion.rs` has the rules.

use std::time::Duration;

use bytes::Bytes;
use keeper_server::Command;
use paxos::ShardId;
use records::Rejection;
use store::ClientId;
use tonic::Status;

use crate::{Api, errors};

const PAUSE: Duration = Duration::from_millis(100);

impl Api {
    /// Comes before a request is tried again, whose range is being deleted.
    pub async fn pause_for_deletion(&self) -> Result<(), Status> {
        match Box::pin(tokio::time::timeout(PAUSE, self.until_closing())).await {
            Ok(()) => Err(errors::not_begun()),
            Err(_) => Ok(()),
        }
    }

    /// `begun` is the response of a delete that has only begun.
    pub async fn await_deletion(
        &self,
        shard: ShardId,
        client: ClientId,
        begun: Bytes,
    ) -> Result<Bytes, Status> {
        let command = Command::new(client, u64::MAX, |body| records::finish_delete(&begun, body));
        // Any other error would tell the client that nothing was deleted.
        while self.pause_for_deletion().await.is_ok() {
            match self.host.execute(shard, &command).await {
                Ok(Ok(reply)) => match records::decode_reply(reply) {
                    Some(Err(Rejection::Deleting)) => {}
                    Some(outcome) => return outcome.map_err(errors::rejected),
                    None => break,
                },
                Err(keeper::Refusal::Busy) => {}
                _ => break,
            }
        }
        Err(errors::unknown_outcome())
    }
}
