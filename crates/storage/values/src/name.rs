//! A file's [`Name`] says which slots it is good for. Frames of later slots have been truncated.

use std::fmt;

use paxos::Slot;
use segments::{Error, Result, Salt};

use crate::format::FileId;

const EXTENSION: &str = ".values";
const VERSION: &str = "v3";
/// It has the same frames and table, but a keeper's payloads are not sealed.
const OLD_VERSION: &str = "v2";

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Name {
    pub first: Slot,
    pub end: End,
    /// Rises with each new file, and may come round again after a restart.
    pub serial: u64,
    pub salt: Salt,
    /// Whether it is of [`OLD_VERSION`].
    pub is_old: bool,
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

/// Fails if this is the name of a file of values in another format.
pub fn check_name(name: &str) -> Result<()> {
    let is_foreign = name.ends_with(EXTENSION) && !is_value_file(name);
    if is_foreign { Err(Error::Foreign { name: name.into() }) } else { Ok(()) }
}

impl Name {
    pub fn parse(text: &str) -> Option<Self> {
        let mut parts = text.split('.');
        let (slots, serial, salt) = (parts.next()?, parts.next()?, Salt::from_hex(parts.next()?)?);
        let (first, end) = slots.split_once('-')?;
        let slot = |text: &str| text.parse().ok().map(Slot).filter(|&slot| slot <= Slot::LIMIT);
        let end = match end {
            "open" => End::Open,
            "partial" => End::Partial,
            end => End::At(slot(end)?),
        };
        let serial = serial.parse().ok().filter(|&serial| serial < 1 << 62)?;
        Some(Self { first: slot(first)?, end, serial, salt, is_old: parts.next()? == OLD_VERSION })
            .filter(|name| name.to_string() == text)
    }

    pub fn id(&self, owner: u64) -> FileId {
        FileId { owner, serial: self.serial, salt: self.salt }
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
        let version = if self.is_old { OLD_VERSION } else { VERSION };
        write!(f, ".{}.{}.{version}{EXTENSION}", self.serial, self.salt.to_hex())
    }
}
