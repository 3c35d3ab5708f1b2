//! A [`Payload`] is a row's body as it is stored: a small one in the clear, and a value sealed.

use bytes::Bytes;
use dealing::{Sealed, ValueKey};

use crate::{Error, Result};

/// Lacks `Debug` on purpose.
#[derive(Clone)]
pub enum Payload {
    /// A transaction seals it if it is large.
    Plain(Bytes),
    /// A transaction takes it as it is, so it must [claim](Sealed::claims) this key and the store's
    /// [sealer](crate::Options::sealer).
    Sealed(ValueKey, Sealed),
}

pub type Visit<'a> = &'a mut dyn FnMut(Payload) -> Result<()>;

impl Payload {
    /// Of the body itself.
    pub fn len(&self) -> usize {
        match self {
            Self::Plain(bytes) => bytes.len(),
            Self::Sealed(_, sealed) => sealed.len(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn open(&self) -> Result<Bytes> {
        match self {
            Self::Plain(bytes) => Ok(bytes.clone()),
            Self::Sealed(key, sealed) => sealed.open(key).map(Bytes::from).ok_or_else(unopenable),
        }
    }

    /// Opens it straight into `out`, where it needs [room](Self::scratch_bytes) for its padding too.
    pub fn append_to(&self, out: &mut Vec<u8>) -> Result<()> {
        match self {
            Self::Plain(bytes) => out.extend_from_slice(bytes),
            Self::Sealed(key, sealed) => sealed.open_into(key, out).ok_or_else(unopenable)?,
        }
        Ok(())
    }

    /// A buffer with this much to spare need not grow when bodies of `bytes` in all are appended.
    pub fn scratch_bytes(bytes: usize) -> usize {
        (bytes / 16).min(64 << 10) + 16
    }
}

impl From<Bytes> for Payload {
    fn from(bytes: Bytes) -> Self {
        Self::Plain(bytes)
    }
}

fn unopenable() -> Error {
    Error::damaged("a value does not open under its key")
}
