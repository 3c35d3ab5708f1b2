//! Takes the bytes of an acceptor's file apart, as a curious provider would: whether or not the
//! acceptor still has a use for them.

use std::path::Path;

use bytes::Bytes;
use paxos::HardState;
use paxos::acceptor::Seat;
use segments::PieceKind;

use crate::entry::Entry;
use crate::{Result, hard_state_file};

pub enum Exhibit {
    HardState(Seat, Box<HardState>),
    /// `synced` is how far the log had been flushed when this was written.
    Share {
        entry: Entry,
        synced: u64,
    },
    /// Entries' headers and offset tables.
    Framing,
    /// Whatever is none of those, zeros included.
    Other(Bytes),
}

/// Each comes with its length in the file, and the lengths add up to the file's.
pub fn exhibits(file: Bytes) -> Result<Vec<(usize, Exhibit)>> {
    if let Some((length, seat, hard_state)) = hard_state_file::decode(file.clone())? {
        let rest = file.slice(length..);
        return Ok(vec![
            (length, Exhibit::HardState(seat, hard_state.into())),
            (rest.len(), Exhibit::Other(rest)),
        ]);
    }
    let exhibits = segments::carve(&file).into_iter().map(|piece| {
        let bytes = file.slice(piece.place);
        let length = bytes.len();
        let exhibit = match piece.kind {
            PieceKind::Header | PieceKind::Table => Exhibit::Framing,
            PieceKind::Entry { number, synced } => match Entry::decode(number, bytes.clone()) {
                Some(entry) => Exhibit::Share { entry, synced },
                None => Exhibit::Other(bytes),
            },
            PieceKind::Other => Exhibit::Other(bytes),
        };
        (length, exhibit)
    });
    Ok(exhibits.collect())
}

/// Whether an acceptor gives files such names.
pub fn is_own_file(path: &Path) -> bool {
    hard_state_file::NAMES.iter().any(|name| path.ends_with(name))
        || path.ends_with(net::DIRECTORY_FILE)
        || path.extension().is_some_and(|it| it == "segment" || it == "values" || it == "spare")
}
