//! Backups that an untrusted provider may hold, and that restore any moment.
//!
//! A backup is an ordinary client. In each shard it follows the changes and the audit trail, and
//! meanwhile scans the records. All go into sealed *packs*. A chain of numbered *entries* lists the packs, and says
//! how far each shard has come. Only the head and a spare list of the erasures are ever overwritten,
//! and an older state of either does no harm.
//!
//! ```text
//! head
//! erasures
//! entries/00000000/000000000042
//! packs/000000000000/9f2c…
//! ```
//!
//! This is trusted code: it sees keys and values. It trusts the cluster, and nothing that it reads
//! from the backup's place. `docs/backup.md` has the promises.

mod archive;
mod chain;
mod clock;
mod common_moment;
mod configuration;
mod deletions;
mod entry;
mod erasures;
mod follower;
mod key;
mod lineage;
mod notes;
mod owners;
mod pack;
mod place;
mod plan;
mod prefix;
mod prune;
mod restore;
mod selection;
mod setbacks;
#[cfg(test)]
mod tests;
mod time;
mod trail;
mod verify;
mod writer;

pub use archive::Archive;
pub use common_moment::Moved;
pub use config::Place;
pub use entry::{Entry, Spans};
pub use owners::Owners;
pub use pack::Row;
pub use plan::Plan;
pub use prefix::Reversal;
pub use restore::{committed, restore_all};
pub use time::Time;
pub use verify::{Verified, verify};
pub use writer::{Options, back_up, open_for_writing};

use tokio_util::task::AbortOnDropHandle;

/// Tells the operator a line.
pub type Say = fn(String);

/// What is wrong with a backup, as opposed to a failure to reach it.
#[derive(Debug, thiserror::Error)]
enum Refusal {
    #[error("the backup is incomplete: {0} is missing")]
    Missing(String),
    #[error("the backup is damaged: {0} is not what was written there")]
    Damaged(String),
    #[error("{0} was sealed with another key, or is damaged")]
    OtherKey(String),
    #[error("{0} was written by another release of blindlog, or is damaged")]
    OtherFormat(String),
    #[error("another `blindlog backup` is writing to {0}")]
    OtherWriter(String),
    #[error(
        "{0} holds the backup of another cluster, or of this one before it lost its data; choose \
         another place"
    )]
    OtherCluster(String),
}

/// Begins `work` at once on any thread, and ends it if the result is dropped.
fn spawn<T: Send + 'static>(
    work: impl Future<Output = anyhow::Result<T>> + Send + 'static,
) -> impl Future<Output = anyhow::Result<T>> + Send + 'static {
    let task = AbortOnDropHandle::new(tokio::spawn(work));
    async { task.await? }
}
