//! What keepers say to each other about shards that they do not share.

use std::collections::BTreeMap;

use bytes::Bytes;
use membership::Directory;
use paxos::ShardId;
use serde::{Deserialize, Serialize};

use keeper::Refusal;

#[derive(Serialize, Deserialize)]
pub enum Call {
    /// With the version of the configuration that the caller has. From protocol 14 on, the
    /// caller is also sent the standings whenever they change.
    Poll(Option<u64>),
    Request {
        id: u64,
        kind: Kind,
        shard: ShardId,
        #[serde(skip)]
        body: Bytes,
    },
    /// Nobody waits for the answer to this question any more.
    Cancel(u64),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Kind {
    Write,
    Question,
    /// A read of nothing, for the version that comes with its outcome.
    Confirm,
    /// Whether the shard answers at the keeper that is called, which need not be a member of it.
    Probe,
    /// From a keeper that is stopping, about no shard. It is answered once the keeper that is called
    /// has no write under way there, and will send none.
    Farewell,
}

#[derive(Serialize, Deserialize)]
pub enum Return {
    Standings(Standings),
    /// For a caller whose configuration is out of date, in case we cannot reach it ourselves.
    Directory(Directory),
    Outcome(u64, Outcome),
}

#[derive(Serialize, Deserialize)]
pub enum Outcome {
    Done {
        /// The version that the keeper had afterwards. It is no older than the reply.
        configuration: Option<u64>,
        #[serde(skip)]
        reply: Bytes,
    },
    Refused(Refusal),
    NotHere,
}

pub type Standings = BTreeMap<ShardId, Standing>;

/// How a keeper stands in one shard. The greater, the better to call.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Standing {
    CatchingUp,
    /// A standby that the configuration no longer wants.
    Leaving,
    /// A standby on a machine that is impaired, in this shard or another. It is given no lead.
    Impaired,
    Standby,
    Leader {
        ballot: u64,
    },
}

impl wire::Message for Call {
    fn visit_bulk(&mut self, visit: &mut dyn FnMut(&mut Bytes)) {
        if let Self::Request { body, .. } = self {
            visit(body);
        }
    }
}

impl wire::Message for Return {
    fn visit_bulk(&mut self, visit: &mut dyn FnMut(&mut Bytes)) {
        if let Self::Outcome(_, Outcome::Done { reply, .. }) = self {
            visit(reply);
        }
    }
}
