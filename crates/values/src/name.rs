//! A file's [`Name`] says which slots it is good for. Frames of later slots have been truncated.

use std::fmt;

use paxos::Slot;

const EXTENSION: &str = ".values";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Name {
    pub first: Slot,
    pub end: End,
    /// Rises with each new file, and is part of every checksum in it.
    pub serial: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum End {
    At(Slot),
    Open,
    /// Nothing in it counts yet.
    Partial,
}

pub fn is_value_file(name: &str) -> bool {
    Name::parse(name).is_some()
}

impl Name {
    pub fn parse(text: &str) -> Option<Self> {
        let (slots, serial) = text.strip_suffix(EXTENSION)?.split_once('.')?;
        let (first, end) = slots.split_once('-')?;
        let slot = |text: &str| text.parse().ok().map(Slot).filter(|&slot| slot <= Slot::LIMIT);
        let end = match end {
            "open" => End::Open,
            "partial" => End::Partial,
            end => End::At(slot(end)?),
        };
        let serial = serial.parse().ok().filter(|&serial| serial < 1 << 62)?;
        Some(Self { first: slot(first)?, end, serial }).filter(|name| name.to_string() == text)
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016}-", self.first.0)?;
        match self.end {
            End::At(end) => write!(f, "{:016}", end.0)?,
            End::Open => f.write_str("open")?,
            End::Partial => f.write_str("partial")?,
        }
        write!(f, ".{}{EXTENSION}", self.serial)
    }
}
