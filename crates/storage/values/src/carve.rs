//! [`carve`] accounts for every byte of a file, for an auditor. It needs neither the file's name nor
//! its owner, so it also finds the frames that a recycled file has kept.

use std::ops::Range;

use paxos::Address;

use crate::format::{self, Cell, HEADER_BYTES, TRAILER_BYTES};
use crate::name::Name;

pub struct Piece {
    pub place: Range<usize>,
    pub kind: PieceKind,
}

pub enum PieceKind {
    /// A frame's header, or a table that lists the frames before it and nothing else.
    Framing,
    Payload(Address),
    /// Padding, damage, or part of something that has since been written over.
    Other,
}

/// The pieces follow one another without a gap, and some may be empty.
pub fn carve(file: &[u8]) -> Vec<Piece> {
    let mut pieces: Vec<Piece> = Vec::new();
    let mut add = |end: usize, kind| {
        let start = pieces.last().map_or(0, |last| last.place.end);
        pieces.push(Piece { place: start..end, kind });
    };
    let cells = format::scan_unsalted(file);
    for Cell { address, offset, len } in &cells {
        let start = *offset as usize;
        add(start, PieceKind::Other);
        add(start + HEADER_BYTES, PieceKind::Framing);
        add(start + HEADER_BYTES + *len as usize, PieceKind::Payload(*address));
    }
    if let Some(table) = format::table_of(file, &cells) {
        add(table.start, PieceKind::Other);
        add(table.end, PieceKind::Framing);
        add(file.len() - TRAILER_BYTES, PieceKind::Other);
        add(file.len(), PieceKind::Framing);
    }
    add(file.len(), PieceKind::Other);
    pieces
}

/// Whether the file of this name, which begins with `start`, was written under `owner`.
pub fn is_owned_by(owner: u64, name: &str, start: &[u8]) -> bool {
    Name::parse(name).is_some_and(|it| format::parse_header(start, 0, it.id(owner)).is_some())
}
