//! Finds the last round that the tries of a call have begun. Each try that is given up ends a round,
//! and going through them all would come to take longer than a try may.

use futures_util::future::try_join_all;
use records::leases::Call;
use records::{Rejection, RequestId};
use tonic::Status;

use super::Election;

/// Rounds are probed side by side, at 1 to 7 times each of these distances.
const DISTANCES: [u64; 4] = [1, 8, 64, 512];

impl Election {
    /// A round is begun only once all before it are over. `id_of` gives the id of its first step.
    pub(super) async fn last_round(
        &self,
        key: &[u8],
        id_of: impl Fn(u64) -> RequestId,
    ) -> Result<u64, Status> {
        let (courier, mut last) = (self.connection.courier(), 0);
        let shard = courier.api.shard_map.shard_of(key);
        let probe = async |round| {
            let reply =
                courier.call_once(shard, Some(&id_of(round).as_probe()), Call::Probe).await?;
            Ok::<_, Status>(matches!(reply, Err(Rejection::IdReused)).then_some(round))
        };
        loop {
            let rounds =
                DISTANCES.into_iter().flat_map(|it| (1..8).map(move |times| last + times * it));
            let begun = try_join_all(rounds.map(&probe).collect::<Vec<_>>()).await?;
            let found = begun.into_iter().flatten().max().unwrap_or(last);
            if found < last + 8 {
                return Ok(found);
            }
            last = found;
        }
    }
}
