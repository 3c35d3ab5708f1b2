//! A keeper's state: the log, and the ordered map that replaying its committed part yields.
//!
//! ```text
//! commands -> Executor -> batches -> Appender -> Flusher -> segments
//!                ^                      |
//!                |                   (Paxos)
//!                |                      v
//!                +- Reader, Snapshot <- Applier -> Maintainer -> index, trimming
//! ```
//!
//! Only the leader runs a [`StateMachine`]. Its [`Executor`] turns what that writes into batches
//! of rows, so every other keeper needs nothing but an [`Applier`]. A small body lies inside its
//! batch. A large one is a *value*: it lies sealed in files of its own, and the batch and the
//! index hold its address and its key. The [`Index`] says where each is. [`gc`] frees the space of both kinds.
//! On the disk, batches and the index are encrypted under a [`Keyring`].
//!
//! The log may end in entries that are not committed yet. They are written like any other, and can
//! be truncated; no reader, checkpoint or trim rests on them.
//!
//! The store trusts the entries that it is given. It does not trust its disk: damage there yields
//! an [`Error`], never a wrong answer, and the keeper then starts over from the others. Apart from
//! the real index, nothing here has a thread or a clock.

mod appender;
mod applier;
mod batch;
mod bodies;
mod cache;
mod cold_files;
mod cold_rows;
mod commit_file;
mod compaction;
mod demand;
mod derived;
mod draft;
mod entries;
mod error;
mod executor;
mod flusher;
mod folder;
pub mod gc;
mod in_flight;
pub mod index;
mod maintainer;
mod memtable;
mod merge;
mod meter;
mod options;
mod parts;
mod pass_budget;
mod payload;
mod pipeline;
mod prefetched;
mod reader;
mod receipts;
mod record;
mod replay;
mod row;
mod scrubber;
mod snapshot;
mod space;
mod sparse;
mod tenure;
mod totals;
mod transaction;
mod uptime;
mod v8;
mod value_files;
mod value_format;
mod value_search;
mod warmer;
mod write_set;

use bytes::Bytes;

pub use appender::Appender;
pub use applier::Applier;
pub use batch::{KEY_BYTES_MAX, receipts};
pub use batch::{
    Written, created_values, has_all_values, references, rekey_values, trim_point, writes,
};
pub use cache::{Cache, EXPIRY_INTERVAL};
pub use cold_files::ColdFiles;
pub use compaction::Compaction;
pub use demand::{Demand, Wanted};
pub use derived::{Derive, Derived, Head};
pub use draft::Proposal;
pub use error::{Error, Result};
pub use executor::{COMMAND_BYTES_MAX, Executed, Executor, Lack, Reply, Standing, TooLarge, Work};
pub use flusher::Flusher;
pub use folder::{Folder, Store};
pub use index::Index;
pub use maintainer::Maintainer;
pub use meter::{KEY_WORK, Meter, Metered, Progress};
pub use options::Options;
pub use parts::{PARTS_PER_STEP, side_by_side};
pub use payload::{Payload, Visit};
pub use pipeline::{Pipeline, Ran, RunJob};
pub use reader::{Reader, Usage};
pub use receipts::{CommandId, Receipt};
pub use row::{Footprint, Row};
pub use segments::{Account, Keyring, retry_read};
pub use snapshot::{InMemory, Snapshot};
pub use space::{IndexSize, room_to_join_bytes};
pub use tenure::Tenure;
pub use totals::{Pass, PassProgress};
pub use transaction::Transaction;
pub use uptime::Uptime;
pub use value_search::{FoundValues, ValueSearch};
pub use values::cold::{Status as ColdStatus, Waits as BucketWaits};
pub use warmer::Warmer;

/// Stands for a client's name, by which time and memory are shared. Keepers' own commands have the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u64);

/// Code that reads and writes the map. It runs only on the leader, and only what it writes is
/// replicated, so it is free to use clocks and randomness.
pub trait StateMachine: Send + Sync + 'static {
    /// Runs one command after all earlier ones, committed or not, and returns its reply.
    /// An error means a fault of this keeper; a command that is rejected gets a reply.
    /// One that writes or returns more than [`COMMAND_BYTES_MAX`] is undone, but only afterwards.
    ///
    /// It must pass on [`Error::WouldBlock`] and [`Error::Missing`] like any other error. The command
    /// is then undone, and run again, by the [`Warmer`] too. So it must change nothing but `tx`.
    /// After [`Error::Refused`] it is undone too, and takes no slot. Only the state machine knows
    /// which commands free room, so it must refuse the others while the disks are
    /// [low](Transaction::low_on_space), and all writes while they are [held](Transaction::is_held).
    ///
    /// It may turn [`Error::TooMuchWork`] and [`Error::Unfinished`] into replies. If it passes them
    /// on, the command is undone as [`TooLarge`].
    fn execute(&self, command: Bytes, tx: &mut Transaction) -> Result<Bytes>;

    /// Whose share of the queues and of the executor's time `command` takes.
    fn client_of(&self, _command: &[u8]) -> ClientId {
        ClientId::default()
    }

    /// Commands of one client take turns by this number.
    fn connection_of(&self, _command: &[u8]) -> u32 {
        0
    }

    /// Shows the sealed values that `command` is likely to store, so that they can be sent ahead.
    fn visit_values(&self, _command: &Bytes, _visit: &mut dyn FnMut(dealing::Sealed)) {}

    /// Is shown commands before they are executed, to [prefetch](Transaction::prefetch) what they
    /// will read. It is called beside `execute`, with a transaction that lacks the latest writes.
    fn prepare(&self, _commands: &[Bytes], _tx: &mut Transaction) -> Result<()> {
        Ok(())
    }

    /// A bounded piece of background work, offered with every batch and several times a second
    /// when idle.
    fn housekeep(&self, _tx: &mut Transaction) -> Result<()> {
        Ok(())
    }

    /// Is offered instead while the disks have no room for that. It may write only the few rows that
    /// reads need in order to go on.
    fn stand_still(&self, _tx: &mut Transaction) -> Result<()> {
        Ok(())
    }

    /// Is shown the committed rows on every keeper, as they change, so that what it derives from
    /// them is ready when that keeper comes to lead. No answer may rest on its being called.
    fn follow(&self, _committed: &Snapshot) -> Result<()> {
        Ok(())
    }

    /// Whether commands would wait if this keeper led now. While it says so, [`Self::follow`] is called
    /// even if no row changes. It must not wait.
    fn is_loading(&self) -> bool {
        false
    }

    /// How many of the live bytes are only history, which earns the log no room.
    fn history_bytes(&self, _tx: &Transaction) -> Result<u64> {
        Ok(0)
    }

    /// For [`Options::derive`].
    fn derive(&self) -> Option<Derive> {
        None
    }
}

/// One state of the ordered map.
pub trait View {
    fn get(&self, key: &[u8]) -> Result<Option<Row>>;

    /// The rows from `from` up to but not including `to`, in the order of their keys.
    fn scan(&self, from: &[u8], to: Option<&[u8]>) -> Scan<'_>;

    /// For [`Metered`]. It charges for what the caller cannot see, such as deleted rows.
    fn scan_metered<'a>(&'a self, from: &[u8], to: Option<&[u8]>, _: &'a Meter) -> Scan<'a> {
        self.scan(from, to)
    }

    /// The bodies of rows that this view returned. Those on the disk are read side by side.
    fn bodies(&self, rows: &[Row]) -> Result<Vec<Bytes>>;

    /// The same bodies in turn, for a caller that [opens](Payload::append_to) each where it needs it.
    /// `visit` may fail only if one does not open.
    fn visit_payloads(&self, rows: &[Row], visit: Visit) -> Result<()> {
        self.bodies(rows)?.into_iter().map(Payload::Plain).try_for_each(visit)
    }

    fn body(&self, row: &Row) -> Result<Bytes> {
        Ok(self.bodies(std::slice::from_ref(row))?.remove(0))
    }

    /// It covers committed rows only, and may have gone on beyond this view.
    fn derived(&self) -> Option<&dyn Derived> {
        None
    }

    /// Counts work other than reading rows, if the view has a [`Meter`].
    fn charge(&self, _work: u64) -> Result<()> {
        Ok(())
    }
}

/// What a read does if memory does not have what it needs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Wait {
    ForDisk,
    /// It fails with [`Error::WouldBlock`].
    Never,
    /// The same, but the disk is asked for the block of the index that was missing.
    Later,
}

/// Keys and their rows. Ends after the first error.
pub type Scan<'a> = Box<dyn Iterator<Item = Result<(Bytes, Row)>> + 'a>;
