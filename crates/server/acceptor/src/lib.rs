//! An acceptor: it keeps one share of each slot and one fragment of each live value, and can read none.
//!
//! The rules are in [`paxos::acceptor`]. [`Storage`] carries out what they decide, on any
//! [`segments::Disk`], and [`start`] puts both behind a port. Nothing here links the code that
//! rebuilds records.
//!
//! No reply leaves before the writes that it depends on are synced. The disk is not trusted
//! beyond that: a share is handed out only if it is intact, ours, and the one that the hard state
//! names. Any other is reported as damaged, for the leader to deal again.

mod cold;
mod collector;
mod contents;
mod damage_notes;
mod entry;
mod exhibit;
mod hard_state_file;
mod server;
mod share_reader;
mod spreaders;
mod status;
mod storage;
mod workers;

use std::io;

use paxos::acceptor::Seat;

pub use collector::Collector;
pub use contents::{Contents, read_fragments, read_hard_state};
pub use entry::Entry;
pub use exhibit::{Exhibit, exhibits, holds_fragments_of, is_own_file};
pub use server::{Running, start};
pub use share_reader::ShareReader;
pub use status::{State, Status};
pub use storage::{Options, Storage};

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the folder holds {}, but this node keeps {}", describe(found), describe(expected))]
    WrongSeat { found: Seat, expected: Seat },
    #[error("the hard state has format version {0}, which this version of blindlog does not read")]
    Version(u32),
    #[error(
        "the hard state is intact, but another build of blindlog encoded it. Nothing was changed; \
         run the build that wrote it"
    )]
    Encoding,
    #[error("the folder holds no readable hard state")]
    NoHardState,
    #[error(transparent)]
    Disk(#[from] segments::Error),
}

impl Error {
    /// Nothing is harmed then, and the folder can be opened again.
    pub fn is_disk_full(&self) -> bool {
        matches!(self, Self::Disk(segments::Error::Full))
    }

    /// A read failed only because it needed cold storage, and that is away.
    pub fn is_bucket_away(&self) -> bool {
        matches!(self, Self::Disk(it) if values::cold::is_away(it))
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        Self::Disk(error.into())
    }
}

fn describe(Seat { cluster, shard, number }: &Seat) -> String {
    format!("share {number} of shard {shard} of cluster {cluster}")
}
