//! A [`Conversion`] has the compactor rewrite files however little that frees: those of version 2,
//! whose payloads the owner may now store in another form, and those that are being purged. It is an
//! ordinary compaction of one file, and survives a crash like one.

use std::borrow::Cow;
use std::io;
use std::sync::Arc;

use crate::Values;
use crate::file::ValueFile;

/// Gives a payload in its present form. It is shown every payload that is copied, old or not.
pub type Convert = Box<dyn Fn(&[u8]) -> io::Result<Cow<[u8]>> + Send>;

pub(crate) struct Conversion {
    /// Files are begun while this is above zero.
    credit_bytes: i64,
    /// An old file is made only from another, so this stays true.
    is_done: bool,
    /// Without it files are only purged, and keep their form.
    pub may_lengthen: bool,
    had_last_turn: bool,
    /// Their dead values must leave the disk. Any compaction of them will do.
    pub purged: Vec<Arc<ValueFile>>,
}

impl Values {
    /// Of the files of version 2.
    pub fn old_bytes(&self) -> u64 {
        let bytes = |file: &Arc<ValueFile>| {
            let state = file.state.read();
            state.name.filter(|name| name.is_old).map(|_| state.bytes)
        };
        self.0.closed().iter().filter_map(bytes).sum()
    }
}

impl Conversion {
    pub fn new() -> Self {
        Self {
            credit_bytes: 0,
            is_done: false,
            may_lengthen: true,
            had_last_turn: false,
            purged: Vec::new(),
        }
    }

    pub fn is_purging(&self) -> bool {
        self.purged.iter().any(|file| file.state.read().name.is_some())
    }

    /// Returns whether a file is due.
    pub fn earn(&mut self, bytes: u64) -> bool {
        self.credit_bytes = self.credit_bytes.min(0).saturating_add_unsigned(bytes);
        self.is_due()
    }

    /// The position of the next file to rewrite, among those with at most `live_bytes_max`.
    pub fn choose(&mut self, files: &[Arc<ValueFile>], live_bytes_max: u64) -> Option<usize> {
        let is_purging = self.is_purging();
        let live_bytes_if_due = |file: &Arc<ValueFile>| {
            let is_purged = self.purged.iter().any(|it| Arc::ptr_eq(it, file));
            let state = file.state.read();
            state.name.filter(|it| if is_purging { is_purged } else { it.is_old })?;
            (!state.is_pinned()).then_some(state.live_bytes)
        };
        let mut due = files
            .iter()
            .enumerate()
            .filter_map(|(at, it)| Some((at, live_bytes_if_due(it)?)))
            .peekable();
        self.is_done |= !is_purging && due.peek().is_none();
        let (position, bytes) = due.find(|&(_, bytes)| bytes <= live_bytes_max)?;
        self.credit_bytes -= bytes as i64;
        Some(position)
    }

    /// It takes turns with compactions that are due, so that a lasting load cannot put it off.
    pub fn takes_turn(&mut self, is_compaction_due: bool) -> bool {
        self.had_last_turn = self.is_due() && !(is_compaction_due && self.had_last_turn);
        self.had_last_turn
    }

    fn is_due(&self) -> bool {
        (!self.is_done && self.may_lengthen || self.is_purging()) && self.credit_bytes > 0
    }
}
