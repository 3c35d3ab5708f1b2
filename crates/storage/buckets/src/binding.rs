//! A [`Binding`] is a folder's own note of where its objects lie. It outlasts the setting that made
//! it, until the last object has come back.
//!
//! The file's name has the folder's id, where rot cannot change it. Its bytes have the place.

use std::io;

use config::Place;
use segments::Disk;
use values::cold::{BINDING_EXTENSION, FolderId};

/// More than any path.
const BYTES_MAX: usize = 8 << 10;

pub struct Binding {
    pub folder: FolderId,
    /// None if the file is damaged.
    pub place: Option<Place>,
}

impl Binding {
    pub fn find(disk: &dyn Disk) -> io::Result<Option<Self>> {
        let id = |(name, _): &(String, u64)| FolderId::of_binding(name);
        let Some(folder) = disk.list()?.iter().find_map(id) else { return Ok(None) };
        let bytes = disk.open(&name(folder))?.read_at(0, BYTES_MAX).unwrap_or_default();
        Ok(Some(Self { folder, place: decode(&bytes) }))
    }

    pub(crate) fn save(disk: &dyn Disk, folder: FolderId, place: &Place) -> io::Result<()> {
        let (text, file) = (place.to_string(), disk.open_to_write(&name(folder))?);
        let mut bytes = crc32fast::hash(text.as_bytes()).to_le_bytes().to_vec();
        // Inverted, so that `inspect` can take any readable text in a folder for a leak.
        bytes.extend(text.bytes().map(|byte| !byte));
        bytes.resize((bytes.len() + 1).next_multiple_of(disk.block_bytes()), 0);
        file.write_at(0, &bytes)?;
        file.sync()?;
        disk.sync_names()
    }

    pub(crate) fn remove(disk: &dyn Disk, folder: FolderId) -> io::Result<()> {
        folders::if_present(disk.remove(&name(folder)))?;
        disk.sync_names()
    }
}

fn name(folder: FolderId) -> String {
    format!("{folder}{BINDING_EXTENSION}")
}

fn decode(bytes: &[u8]) -> Option<Place> {
    let (checksum, rest) = bytes.split_first_chunk()?;
    let text = Vec::from_iter(rest.iter().take_while(|&&byte| byte != 0).map(|byte| !byte));
    let is_intact = crc32fast::hash(&text).to_le_bytes() == *checksum;
    str::from_utf8(&text).ok().filter(|_| is_intact)?.parse().ok()
}
