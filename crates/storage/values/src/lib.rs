//! Large byte strings by [`Address`](paxos::Address), in files that each node compacts by itself.
//!
//! Keepers keep values here and acceptors keep fragments; it understands neither. What lies at an
//! address never changes, unless it is truncated first, so any intact copy will do.
//!
//! ```text
//! 0000-0600.7.SALT.v3.values      frame | frame | ... | table     survivors of a compaction
//! 0600-0900.2.SALT.v3.values      frame | frame | padding | frame | ... | table
//! 0900-open.8.SALT.v3.values      an `Appender` is adding to it
//! 0600-partial.9.SALT.v3.values   the `Compactor` is writing it
//! ```
//!
//! Each file holds ascending addresses, and its name gives their slots. So opening reads no closed
//! file, and memory holds only a bit for each value, and an address and a checksum for each block of a table.
//! Files overlap after a repair or a crash, or where a compaction took a part of one, until they are merged.
//!
//! Which values are dead is never stored. The owner says it again and again, with
//! [`Compactor::release`], and learns from the answer which live ones are missing.
//!
//! Closed files may be moved to [`cold`] storage.
//!
//! # Recovery
//!
//! | What happened | How it shows | What is done |
//! |---|---|---|
//! | Torn or flipped frame | Its MAC or checksum fails | It counts as absent; see [`Values::take_damaged`] |
//! | A frame or a table cannot be read | [`segments::Unreadable`] | Its values count as absent, but reads still try them. The file stays until they are dead, replaced or read |
//! | Damaged or absent table | A MAC fails | It is rebuilt from the frames |
//! | Missing file | Nothing, until the next release | That names the live values that were in it |
//! | Crash while appending | An open file | It is cut and closed after its last intact frame |
//! | Crash while compacting | A partial file, or two copies | The first is deleted; a release drops the older copy |
//! | Crash while truncating | Some files reach too far | The owner truncates again |
//! | A recycled or foreign file's frames | Their MACs are for another file | They count as absent |
//! | A payload that looks like a frame or a table | Its author did not know the [salt](segments::Salt) | It is passed over |
//! | A file of version 2 | Its name | It is read as it is; see [`Compactor::converting`] |
//! | A file of any other format version | Its name | [`Error::Foreign`]; changes nothing |

mod appender;
mod carve;
mod catalog;
mod choice;
pub mod cold;
mod compactor;
mod conversion;
mod copier;
mod fences;
mod file;
mod format;
mod load;
mod name;
mod reader;

pub use appender::Appender;
pub use carve::{Piece, PieceKind, carve, is_owned_by};
pub use catalog::{Options, Values};
pub use compactor::Compactor;
pub use conversion::Convert;
pub use copier::Copier;
pub use name::{check_name, is_value_file};
pub use reader::Page;
pub use segments::{Error, Result};
