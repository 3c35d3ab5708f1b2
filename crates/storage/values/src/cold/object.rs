//! An [`Object`] is a file that lies in the bucket. With its stub it reads like one on the disk.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use segments::{File, Unreadable};

use super::Tier;
use crate::name::{End, Name};

/// Of stubs and of objects.
pub const EXTENSION: &str = ".cold";

/// It is deleted from the bucket only after the last of these has been dropped.
pub(crate) struct Object {
    /// In the bucket.
    pub name: String,
    pub stub: Stub,
    /// The stub has so many of its last bytes.
    pub stub_bytes: u64,
    tier: Arc<Tier>,
}

/// What a stub's name adds to its file's.
#[derive(Clone, Copy)]
pub(crate) struct Stub {
    /// The object's.
    pub length: u64,
    pub nonce: u64,
}

struct ColdFile {
    object: Arc<Object>,
    stub: Arc<dyn File>,
}

/// Whether a file of this name stands for one that lies in a bucket.
pub fn is_stub(name: &str) -> bool {
    Stub::parse(name).is_some()
}

impl Stub {
    pub fn parse(text: &str) -> Option<(Name, Self)> {
        let (rest, nonce) = text.strip_suffix(EXTENSION)?.rsplit_once('.')?;
        let (name, length) = rest.rsplit_once('.')?;
        let name = Name::parse(name).filter(|it| matches!(it.end, End::At(_)))?;
        let length = length.parse::<u32>().ok()?.into();
        let stub = Self { length, nonce: nonce.parse().ok()? };
        (stub.name_for(name) == text).then_some((name, stub))
    }

    pub fn name_for(self, file: Name) -> String {
        format!("{file}.{}.{}{EXTENSION}", self.length, self.nonce)
    }

    /// A truncation does not change it, and it does not show the salt.
    pub fn object_name(self, file: Name) -> String {
        format!("{:016}.{}{EXTENSION}", file.first.0, self.nonce)
    }
}

impl Object {
    pub fn new(file: Name, stub: Stub, stub_bytes: u64, tier: &Arc<Tier>) -> Arc<Self> {
        let (name, stub_bytes) = (stub.object_name(file), stub_bytes.min(stub.length));
        Arc::new(Self { name, stub, stub_bytes, tier: tier.clone() })
    }

    pub fn is_away(&self) -> bool {
        self.tier.is_away()
    }

    /// What it spares the disk.
    pub fn cold_bytes(&self) -> u64 {
        self.stub.length - self.stub_bytes
    }

    pub fn with_stub(self: &Arc<Self>, stub: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(ColdFile { object: self.clone(), stub })
    }

    fn place(&self, offset: u64, length: usize) -> Option<Range<u64>> {
        Some(offset..self.stub.length.min(offset + length as u64)).filter(|it| !it.is_empty())
    }
}

impl Drop for Object {
    fn drop(&mut self) {
        self.tier.forget(&self.name);
    }
}

impl File for ColdFile {
    fn length(&self) -> io::Result<u64> {
        Ok(self.object.stub.length)
    }

    fn read_at(&self, offset: u64, length: usize) -> Result<Vec<u8>, Unreadable> {
        let in_stub = offset.checked_sub(self.object.cold_bytes());
        let local = in_stub.and_then(|offset| self.stub.read_at(offset, length).ok());
        local.map_or_else(|| self.read_from_device(offset, length), Ok)
    }

    fn read_into(&self, offset: u64, to: &mut [u8]) -> Result<usize, Unreadable> {
        let Object { name, stub, tier, .. } = &*self.object;
        let Some(place) = self.object.place(offset, to.len()) else { return Ok(0) };
        let bytes = tier.read_ahead(name, place, stub.length)?;
        to[..bytes.len()].copy_from_slice(&bytes);
        Ok(bytes.len())
    }

    /// Never from the stub, so that a scrub sees what the bucket holds.
    fn read_from_device(&self, offset: u64, length: usize) -> Result<Vec<u8>, Unreadable> {
        let Some(place) = self.object.place(offset, length) else { return Ok(Vec::new()) };
        Ok(self.object.tier.read(&self.object.name, place)?.into())
    }

    fn has_sectors(&self) -> bool {
        false
    }

    fn uncache(&self, _: u64, _: usize) {}

    fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
        Err(ErrorKind::ReadOnlyFilesystem.into())
    }

    fn shorten(&self, _: u64) -> io::Result<()> {
        Err(ErrorKind::ReadOnlyFilesystem.into())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}
