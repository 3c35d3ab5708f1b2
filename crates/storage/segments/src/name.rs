//! A segment's [`Name`] says which entries it holds, so a listing of the folder describes the log.

use std::fmt;

use crate::frame::Spot;
use crate::{Error, Result, Salt};

const EXTENSION: &str = ".segment";

/// Kept in the name, where a flipped bit cannot pass for another version.
const VERSION: &str = "v2";
const ENCRYPTED_VERSION: &str = "v3";

/// Far beyond any real log, and far enough from overflow.
const NUMBER_MAX: u64 = u64::MAX / 2;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Name {
    pub first: u64,
    /// `None` for the tail. The file may hold later entries, which were truncated or never synced.
    pub end: Option<u64>,
    /// Counts the files of the log, and stays the same when one is renamed.
    pub serial: u64,
    pub salt: Salt,
    pub is_encrypted: bool,
}

/// Fails if this is the name of a segment in another format.
pub fn check_name(name: &str) -> Result<()> {
    Name::parse(name).map(drop)
}

/// Whether this is the name of a segment that opens only with a keyring.
pub fn is_encrypted(name: &str) -> bool {
    matches!(Name::parse(name), Ok(Some(Name { is_encrypted: true, .. })))
}

impl Name {
    /// `None` if the file is no segment at all.
    pub fn parse(text: &str) -> Result<Option<Self>> {
        let Some(stem) = text.strip_suffix(EXTENSION) else { return Ok(None) };
        let number = |digits: &str| digits.parse().ok().filter(|&number| number <= NUMBER_MAX);
        let name = || {
            let (first, rest) = stem.split_once('-')?;
            let mut rest = rest.split('.');
            let end = match rest.next()? {
                "open" => None,
                digits => Some(number(digits)?),
            };
            let (serial, salt) = (number(rest.next()?)?, Salt::from_hex(rest.next()?)?);
            let is_encrypted = rest.next()? == ENCRYPTED_VERSION;
            Some(Self { first: number(first)?, end, serial, salt, is_encrypted })
        };
        match name() {
            Some(name) if name.to_string() == text => Ok(Some(name)),
            _ => Err(Error::Foreign { name: text.into() }),
        }
    }

    pub fn spot(&self, offset: u32) -> Spot {
        Spot { serial: self.serial, salt: self.salt, offset }
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { first, end, serial, salt, is_encrypted } = self;
        let version = if *is_encrypted { ENCRYPTED_VERSION } else { VERSION };
        let rest = format!("{serial}.{}.{version}{EXTENSION}", salt.to_hex());
        match end {
            Some(end) => write!(f, "{first:016}-{end:016}.{rest}"),
            None => write!(f, "{first:016}-open.{rest}"),
        }
    }
}
