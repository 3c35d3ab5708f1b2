//! A [`HugePage`] is memory that the device sees as one piece.
//!
//! A direct write from ordinary memory reaches the device as a list of its 4 KiB pages, and a
//! virtual disk then takes half as much a second. See `journal/pages.md`.

use std::io;
use std::ops::{Deref, DerefMut};

use memmap2::{Advice, MmapMut};

/// Also enough to run a disk at full speed.
const BYTES: usize = 2 << 20;

/// Twice the size, so that an aligned page lies somewhere inside. The rest is never touched.
pub struct HugePage(MmapMut);

impl HugePage {
    pub fn new() -> io::Result<Self> {
        let mut page = Self(MmapMut::map_anon(2 * BYTES)?);
        // Only advice: without huge pages, writing is slower and no less safe.
        _ = page.0.advise(Advice::HugePage);
        // Finding the page can take many milliseconds, which no write should wait for.
        page[0] = 0;
        Ok(page)
    }
}

impl Deref for HugePage {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0[self.0.as_ptr().align_offset(BYTES)..][..BYTES]
    }
}

impl DerefMut for HugePage {
    fn deref_mut(&mut self) -> &mut [u8] {
        let start = self.0.as_ptr().align_offset(BYTES);
        &mut self.0[start..start + BYTES]
    }
}
