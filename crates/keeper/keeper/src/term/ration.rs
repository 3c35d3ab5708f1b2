//! The [`Ration`] keeps the leader from sending more than the disks have [`Room`] for.
//!
//! What it knows of their room is a heartbeat or two old. So it spends only a part in each
//! heartbeat, and slows down smoothly as they fill. With the default reserve that part is over
//! 200 MB until puts are refused, for all shards together.

use std::time::Duration;

use paxos::{Leader, Room};

use super::context::Context;

const ROOM_DIVISOR: u64 = 4;

#[derive(Default)]
pub(super) struct Ration {
    renewed_at: Duration,
    /// The log's count of committed bytes at that time.
    committed_bytes: u64,
}

impl Ration {
    /// In bytes of batches, on this keeper and on the best quorum of acceptors.
    pub fn room(leader: &Leader, cx: &Context) -> Room {
        let (shares, ratio) = (leader.room(), cx.settings.dealer.batch_to_share_ratio());
        let batches = Room { bytes: shares.bytes.saturating_mul(ratio), ..shares };
        batches.and(cx.log.reader().usage().room)
    }

    /// How much more may be proposed just now.
    pub fn bytes_left(&mut self, room: Room, cx: &Context) -> usize {
        if cx.now - self.renewed_at >= cx.settings.timing().heartbeat {
            (self.renewed_at, self.committed_bytes) = (cx.now, cx.log.committed_bytes());
        }
        let committed = cx.log.committed_bytes() - self.committed_bytes;
        let spent = committed + cx.log.uncommitted_bytes() as u64;
        room.bytes.div_ceil(ROOM_DIVISOR * cx.settings.store.shards).saturating_sub(spent) as usize
    }
}
