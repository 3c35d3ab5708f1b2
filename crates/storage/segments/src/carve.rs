//! [`carve`] accounts for every byte of a file, for an auditor. Unlike recovery it does not ask
//! what belongs to the log, so it also finds what a truncation or a recycled file left behind.

use std::ops::Range;

use crate::frame::{HEADER_BYTES, Header};
use crate::journal;
use crate::table::Table;

pub struct Piece {
    pub place: Range<usize>,
    pub kind: PieceKind,
}

pub enum PieceKind {
    /// The header of the entry that follows. In a journal, it includes that of their record.
    Header,
    /// All entries below `synced` were durable when this one was written.
    Entry { number: u64, synced: u64 },
    /// Where each entry starts.
    Table,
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
    let (mut at, mut next_number) = (0, 0);
    // A file full of headers that each claim the rest of it would otherwise take quadratic time.
    let mut patience_bytes = 8 * file.len();
    while let Some((start, header)) = Header::next_intact(file, at, &mut patience_bytes) {
        let record_bytes = journal::header_bytes_ending(&file[at..start]).unwrap_or(0);
        (at, next_number) = (start + header.frame_bytes(), header.number.wrapping_add(1));
        add(start - record_bytes, PieceKind::Other);
        add(start + HEADER_BYTES, PieceKind::Header);
        add(at, PieceKind::Entry { number: header.number, synced: header.synced });
    }
    add(file.len() - Table::bytes_ending(&file[at..], next_number).unwrap_or(0), PieceKind::Other);
    add(file.len(), PieceKind::Table);
    pieces
}
