//! A [`Search`] goes through a file that has no table, and holds only a window of it at a time.

use std::ops::Range;

use crate::{Disk, File, Unreadable, read_around_bad_sectors};

const WINDOW_BYTES: usize = 16 << 20;

pub struct Search<'a> {
    disk: &'a dyn Disk,
    file: &'a dyn File,
    /// Offsets have 32 bits, so nothing lies beyond those.
    length: usize,
    window_bytes: usize,
    window_at: usize,
    window: Vec<u8>,
}

impl<'a> Search<'a> {
    pub fn of(disk: &'a dyn Disk, file: &'a dyn File) -> Result<Self, Unreadable> {
        let length = file.length()?.min(u32::MAX.into()) as usize;
        Ok(Self {
            disk,
            file,
            length,
            window_bytes: WINDOW_BYTES,
            window_at: 0,
            window: Vec::new(),
        })
    }

    pub fn length(&self) -> usize {
        self.length
    }

    /// The first header at or after `from` that begins with `magic`, and that `parse` takes. That
    /// is given its offset and its `header_bytes`.
    pub fn find<T>(
        &mut self,
        mut from: usize,
        magic: &[u8],
        header_bytes: usize,
        mut parse: impl FnMut(usize, &[u8]) -> Option<T>,
    ) -> Result<Option<T>, Unreadable> {
        while let Some(rest) = self.bytes_from(from, header_bytes)? {
            let found = memchr::memchr_iter(magic[0], rest).find_map(|at| {
                let header = rest.get(at..at + header_bytes).filter(|it| it.starts_with(magic))?;
                parse(from + at, header)
            });
            if found.is_some() {
                return Ok(found);
            }
            from += rest.len() - (header_bytes - 1);
        }
        Ok(None)
    }

    /// Whether the file has all of `place`, and its CRC-32 is `checksum`.
    pub fn sums_to(&mut self, mut place: Range<usize>, checksum: u32) -> Result<bool, Unreadable> {
        let mut hasher = crc32fast::Hasher::new();
        while !place.is_empty() {
            let Some(rest) = self.bytes_from(place.start, 1)? else { return Ok(false) };
            let part = &rest[..rest.len().min(place.len())];
            hasher.update(part);
            place.start += part.len();
        }
        Ok(hasher.finalize() == checksum)
    }

    /// The rest of a window that has at least `least_bytes` from `at` on, unless the file has not.
    fn bytes_from(&mut self, at: usize, least_bytes: usize) -> Result<Option<&[u8]>, Unreadable> {
        if at + least_bytes > self.length {
            return Ok(None);
        }
        if at < self.window_at || at + least_bytes > self.window_at + self.window.len() {
            let end = self.length.min(at + self.window_bytes);
            self.window = read_around_bad_sectors(self.disk, self.file, at as u64..end as u64)?;
            self.window_at = at;
        }
        Ok(Some(&self.window[at - self.window_at..]).filter(|rest| rest.len() >= least_bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RealDisk;

    #[test]
    fn the_size_of_the_window_changes_no_result() {
        let bytes = Vec::from_iter((0..300_u32).map(|at| (at * at / 7 % 3) as u8));
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("file"), &bytes).unwrap();
        let disk = RealDisk::open_read_only(folder.path()).unwrap();
        let file = disk.open("file").unwrap();
        let magic = &bytes[295..297];
        for window_bytes in (5..40).chain([300, 301]) {
            let mut search = Search { window_bytes, ..Search::of(&disk, &*file).unwrap() };
            for from in 0..=bytes.len() {
                let expected = (from..=295).find(|&at| bytes[at..].starts_with(magic));
                let found = search.find(from, magic, 5, |at, it| Some((at, it.to_vec()))).unwrap();
                assert_eq!(found, expected.map(|at| (at, bytes[at..at + 5].to_vec())));

                let place = from..from + 50;
                let checksum = crc32fast::hash(&bytes[from..place.end.min(bytes.len())]);
                assert_eq!(search.sums_to(place.clone(), checksum).unwrap(), from <= 250);
                assert!(!search.sums_to(place, !checksum).unwrap());
            }
        }
    }
}
