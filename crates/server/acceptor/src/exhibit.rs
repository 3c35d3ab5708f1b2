//! Takes the bytes of an acceptor's file apart, as a curious provider would: whether or not the
//! acceptor still has a use for them.

use std::path::Path;

use bytes::Bytes;
use paxos::acceptor::Seat;
use paxos::{Fragment, HardState};
use segments::PieceKind;

use crate::contents::fragment_options;
use crate::entry::Entry;
use crate::{Result, hard_state_file};

pub enum Exhibit {
    HardState(Seat, Box<HardState>),
    /// `synced` is how far the log had been flushed when this was written.
    Share {
        entry: Box<Entry>,
        synced: u64,
    },
    Fragment(Fragment),
    /// The headers of entries and fragments, and offset tables.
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
    let mut exhibits = Vec::new();
    for piece in segments::carve(&file) {
        let bytes = file.slice(piece.place);
        let length = bytes.len();
        match piece.kind {
            PieceKind::Header | PieceKind::Table => exhibits.push((length, Exhibit::Framing)),
            PieceKind::Entry { number, synced } => {
                let entry = Entry::decode(number, bytes.clone()).map(Box::new);
                let share = entry.map(|entry| Exhibit::Share { entry, synced });
                exhibits.push((length, share.unwrap_or(Exhibit::Other(bytes))));
            }
            // A recycled file may have held both kinds.
            PieceKind::Other => exhibits.extend(fragment_exhibits(&bytes)),
        }
    }
    Ok(exhibits)
}

/// Whether the file of this name, which begins with `start`, holds the fragments of `seat`.
pub fn holds_fragments_of(seat: Seat, name: &str, start: &[u8]) -> bool {
    values::is_owned_by(fragment_options(seat, 0).owner, name, start)
}

/// Whether an acceptor gives files such names.
pub fn is_own_file(path: &Path) -> bool {
    hard_state_file::NAMES.iter().any(|name| path.ends_with(name))
        || [buckets::BINDING_EXTENSION, values::cold::EXTENSION]
            .iter()
            .any(|it| path.to_string_lossy().ends_with(it))
        || path.ends_with(values::cold::PROBE)
        || path.ends_with(net::DIRECTORY_FILE)
        || path.ends_with(segments::BALLAST_FILE)
        || path
            .extension()
            .is_some_and(|it| it == "segment" || it == "values" || it == "journal" || it == "spare")
}

fn fragment_exhibits(bytes: &Bytes) -> impl Iterator<Item = (usize, Exhibit)> {
    values::carve(bytes).into_iter().map(|piece| {
        let body = bytes.slice(piece.place);
        let length = body.len();
        let exhibit = match piece.kind {
            values::PieceKind::Framing => Exhibit::Framing,
            values::PieceKind::Payload(address) => Exhibit::Fragment(Fragment::new(address, body)),
            values::PieceKind::Other => Exhibit::Other(body),
        };
        (length, exhibit)
    })
}
