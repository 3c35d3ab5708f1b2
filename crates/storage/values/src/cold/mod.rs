//! Cold storage: closed files may lie in a [`Bucket`], each as one object. The [`Mover`] takes them
//! there and back. All else reads, releases, truncates and compacts them like any other file.
//!
//! ```text
//! on the disk     0600-0900.2.SALT.v3.values.LENGTH.NONCE.cold      the stub: the file's table
//! in the bucket   FOLDER/0600.NONCE.cold                            frame | frame | ... | table
//!                 FOLDER/probe                                      is read to see if the bucket works
//! ```
//!
//! The stubs are the list of objects. Each upload draws a new nonce, so a request that arrives late
//! can never touch a later object.
//!
//! # Recovery
//!
//! | What happened | How it shows | What is done |
//! |---|---|---|
//! | The bucket is away, or none is attached | The probe cannot be read | Reads fail with [`is_away`]. Nothing counts as absent, and no such file is compacted |
//! | An object is lost, short or unreadable | The listing, or a read that fails while the probe's works | Its values count as absent, but reads still try them |
//! | An object has other bytes | A frame's MAC or checksum fails | As for a flipped frame |
//! | A stub is damaged | A MAC fails | The table is rebuilt from the object's frames |
//! | Crash before a stub is durable, or after its removal | An object without a stub | [`Mover::check`] deletes it |
//! | Crash in the middle of a switch | A file and its stub | The file is deleted: it may have been recycled already |

#[cfg(feature = "sim")]
mod faulty;
mod mover;
mod object;
mod parallel;
mod requests;
mod tier;
mod waits;

use std::fmt;
use std::io::{self, ErrorKind};
use std::ops::Range;

use bytes::Bytes;
use segments::{Error, Unreadable};

#[cfg(feature = "sim")]
pub use faulty::FaultyBucket;
pub use mover::{Fault, Mover};
pub use object::{EXTENSION, is_stub};
pub(crate) use object::{Object, Stub};
pub(crate) use parallel::{REQUESTS_AT_ONCE, side_by_side};
pub use requests::{Status, Sweep};
pub use tier::PROBE;
pub(crate) use tier::Tier;
pub use waits::Waits;

/// Of the file that says where a folder's objects lie. The rest of its name is the [`FolderId`].
pub const BINDING_EXTENSION: &str = ".bucket";

/// The part of an object store that belongs to one node's shard. It is trusted no more than a disk.
/// Every call ends in time, if need be with [`ErrorKind::TimedOut`].
pub trait Bucket: Send + Sync {
    /// The object is durable on return. After an error it may exist, or come to.
    fn put(&self, key: &str, bytes: Bytes) -> io::Result<()>;

    /// [`ErrorKind::NotFound`] may also mean that the bucket itself is missing.
    fn get(&self, key: &str, place: Range<u64>) -> io::Result<Bytes>;

    /// The key and length of each object below `prefix/`, or of all. Fails if the bucket is missing.
    fn list(&self, prefix: &str) -> io::Result<Vec<(String, u64)>>;

    /// Succeeds if there is no such object.
    fn delete(&self, key: &str) -> io::Result<()>;
}

/// Tells one data folder's objects from those of the node's other folders, past or coming.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FolderId {
    /// The node's.
    pub generation: u32,
    pub random: u64,
}

impl FolderId {
    /// None unless `name` is a binding's.
    pub fn of_binding(name: &str) -> Option<Self> {
        Self::parse(name.strip_suffix(BINDING_EXTENSION)?)
    }

    pub fn parse(text: &str) -> Option<Self> {
        let (generation, random) = text.split_once('-')?;
        let (generation, random) =
            (generation.parse().ok()?, u64::from_str_radix(random, 16).ok()?);
        Some(Self { generation, random }).filter(|id| id.to_string() == text)
    }
}

impl fmt::Display for FolderId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:016x}", self.generation, self.random)
    }
}

/// Whether a read failed only because the bucket is away, which says nothing about the values.
pub fn is_away(error: &Error) -> bool {
    matches!(error, Error::Unreadable(it) if is_for_bucket(it))
}

pub(crate) fn is_for_bucket(Unreadable(error): &Unreadable) -> bool {
    error.get_ref().is_some_and(|it| it.is::<Away>())
}

pub(crate) fn away() -> Unreadable {
    Unreadable(io::Error::new(ErrorKind::NotConnected, Away))
}

#[derive(Debug, thiserror::Error)]
#[error("its cold storage is away")]
struct Away;
