//! A contiguous, checksummed [`Log`] of numbered entries, in a folder of segment files.
//!
//! Acceptors keep shares in it and keepers keep batches; it understands neither. It trusts the
//! [`Disk`] to keep what a successful sync covered *most* of the time, and checks every read.
//!
//! No entry in the log is ever changed. After a sync of the tail, the next write starts on a fresh block,
//! so a torn write can only reach entries that the journal has too (see [`Log::commit`]). A file's name
//! says which entries it is good for:
//!
//! ```text
//! 0000-0600.1.SALT.v2.segment    entry | entry | padding | entry | ... | offset table
//! 0217-0218.3.SALT.v2.segment    a second copy of entry 217, written by `repair`
//! 0600-open.2.SALT.v2.segment    the tail: the only file that grows, and the only one read on opening
//! SALT.v1.journal                copies of what the tail and a [`Companion`] got since their last sync
//! ```
//!
//! Every header and table carries a MAC under its file's random [`Salt`]. A log that has a [`Keyring`]
//! writes `v3` segments, whose payloads are encrypted.
//!
//! # Recovery
//!
//! | What happened | How it shows | What the log does |
//! |---|---|---|
//! | The tail or its companion lost what the journal has | Their bytes differ from a record's | Writes those blocks again, before all else |
//! | Torn record in the journal | A MAC or a checksum fails | Neither file gets its bytes |
//! | The last record is whole, but not the values that were synced beside it | Their checksum fails | The same |
//! | A record of a file that has since been sealed, truncated or deleted | No file has that name | Passes over it |
//! | Damaged or missing journal | Nothing, unless the power failed too | Then as for damage in the tail |
//! | Torn tail | A bad entry, and no later one says that it had been synced | Ends before it |
//! | Flipped bit among the entries of the very last sync | The same: the two cannot be told apart | Ends before it |
//! | Flipped bit earlier in the tail | A bad entry, but a later one says that it had been synced | That entry alone is [`Error::Damaged`] |
//! | Flipped bit in an old segment | A checksum fails | That entry alone is damaged |
//! | Bad sector | One block fails every read, while the rest of its file reads | As for flipped bits there |
//! | Any other failed read | [`Error::Unreadable`] or [`Found::Unreadable`] | Keeps the bytes. It does not open if it needs them for that |
//! | Damaged entry header | Its MAC fails | The table, or a search, finds the next; that entry alone is damaged |
//! | Damaged or absent offset table | Its MAC fails | Rebuilds it from the entries' headers |
//! | Missing first segment | The span starts later than the caller expects | Damaged, after [`Log::expect_from`] |
//! | Missing middle segment | A gap between names | Its entries are damaged; see [`Reader::gaps`] |
//! | Missing last segment | No tail | Ends earlier, like an old copy of the folder |
//! | An entry whose key is not in the keyring | It does not decrypt | That entry is damaged |
//! | Segment of another format version | Its name | [`Error::Foreign`]; changes nothing |
//! | Another file's contents under a segment's name | No entry has its number and place | Its entries are damaged |
//! | A recycled file's old entries, beyond the new | Their MACs are for another file | Ends before them |
//! | A payload that looks like an entry, laid bare by recycling or a torn write | Its author did not know the salt | Passes over it |
//! | Two copies of the folder, mixed | Two files with one serial number | [`Error::Mixed`]; changes nothing |
//! | Any other file | Its name | Leaves it alone |
//! | Crash during a truncation | Names reach past the start of the tail | Finishes it |
//! | Crash during a trim | Trimmed entries are back, perhaps with gaps | The caller keeps the trim point, and trims again |
//! | Failed sync or write | An error | Refuses all changes from then on: a retry would prove nothing |
//! | Full disk | [`Error::Full`] | The same; but opening, reading, trimming and truncating need no space |
//!
//! [`Log::repair`] replaces whatever is damaged.

mod account;
mod ballast;
mod bookmark;
mod carve;
mod catalog;
mod disk;
mod encrypted;
mod frame;
mod inodes;
mod join;
mod journal;
mod keyring;
mod log;
mod name;
mod reader;
mod reclaimer;
mod recover;
mod salt;
mod scrub_pace;
mod seal;
mod search;
mod table;
mod unreadable;
mod writer;

use std::io;
use std::ops::Range;

pub use account::{Account, Claim, Limits};
pub use ballast::{BALLAST_FILE, Ballast};
pub use bookmark::{Bookmark, Unscrubbed};
pub use carve::{Piece, PieceKind, carve};
#[cfg(feature = "sim")]
pub use disk::MemoryDisk;
pub use disk::{Disk, File, RealDisk, WriteBuffer, as_file};
pub use journal::{Companion, as_replayed, is_journal, replay};
pub use keyring::{Cipher, CipherId, KeyBytes, Keyring};
pub use log::{Log, Options};
pub use name::{check_name, is_encrypted};
pub use reader::{Found, Reader};
pub use reclaimer::Reclaimer;
pub use salt::{MAC_BYTES, Salt, without_salt};
pub use scrub_pace::ScrubPace;
pub use search::Search;
pub use unreadable::{
    Unreadable, check_readable, is_device_fault, probe, read_around_bad_sectors, retry_read,
};
pub use writer::FileWriter;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the entry has been trimmed")]
    Trimmed,
    #[error("the entry lies past the end of the log")]
    PastEnd,
    #[error("entries {entries:?} of the log are damaged or missing")]
    Damaged { entries: Range<u64> },
    #[error("{} is not in the format that this version of blindlog reads", without_salt(name))]
    Foreign { name: String },
    #[error("{} and {} cannot belong to one log: was a copy restored on top of another?", without_salt(&names[0]), without_salt(&names[1]))]
    Mixed { names: [String; 2] },
    #[error(transparent)]
    Unreadable(#[from] Unreadable),
    #[error("the disk is full")]
    Full,
    #[error("an earlier write or sync failed, so the log takes no more changes")]
    Stopped,
    #[error("the disk failed: {0}")]
    Io(io::Error),
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::Full,
            _ => Self::Io(error),
        }
    }
}
