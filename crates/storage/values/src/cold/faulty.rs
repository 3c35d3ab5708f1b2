//! A [`FaultyBucket`] lies in memory. It is cut off at any request, loses objects or returns wrong ones.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};

use super::Bucket;

#[derive(Default)]
pub struct FaultyBucket(Mutex<Contents>);

#[derive(Default)]
pub struct Contents {
    pub objects: BTreeMap<String, Bytes>,
    /// All later ones fail, with this.
    requests_left: Option<(u32, ErrorKind)>,
    /// The puts and deletes that have failed. They may yet arrive.
    late: Vec<(String, Option<Bytes>)>,
    /// So many puts or reads of values are garbled.
    pub wrong_puts: u32,
    pub wrong_gets: u32,
    pub gets: u32,
}

impl Contents {
    fn admit(&mut self) -> io::Result<()> {
        match &mut self.requests_left {
            Some((0, kind)) => return Err((*kind).into()),
            Some((left, _)) => *left -= 1,
            None => {}
        }
        Ok(())
    }

    fn change(&mut self, key: &str, bytes: Option<Bytes>) -> io::Result<()> {
        self.admit().inspect_err(|_| self.late.push((key.into(), bytes.clone())))?;
        match bytes {
            Some(bytes) => self.objects.insert(key.into(), bytes),
            None => self.objects.remove(key),
        };
        Ok(())
    }
}

fn garble(times: &mut u32, key: &str, bytes: Bytes) -> Bytes {
    if *times == 0 || !key.ends_with(".cold") {
        return bytes;
    }
    *times -= 1;
    bytes.iter().map(|byte| !byte).collect()
}

impl Bucket for FaultyBucket {
    fn put(&self, key: &str, bytes: Bytes) -> io::Result<()> {
        let mut it = self.0.lock();
        let bytes = garble(&mut it.wrong_puts, key, bytes);
        it.change(key, Some(bytes))
    }

    fn get(&self, key: &str, place: Range<u64>) -> io::Result<Bytes> {
        let mut it = self.0.lock();
        it.gets += 1;
        it.admit()?;
        let object = it.objects.get(key).ok_or(ErrorKind::NotFound)?;
        let [start, end] = [place.start, place.end].map(|at| object.len().min(at as usize));
        let bytes = object.slice(start..end);
        Ok(garble(&mut it.wrong_gets, key, bytes))
    }

    fn list(&self, prefix: &str) -> io::Result<Vec<(String, u64)>> {
        let mut it = self.0.lock();
        it.admit()?;
        let below = |key: &str| prefix.is_empty() || key.starts_with(&format!("{prefix}/"));
        let objects = it.objects.iter().filter(|(key, _)| below(key));
        Ok(objects.map(|(key, bytes)| (key.clone(), bytes.len() as u64)).collect())
    }

    fn delete(&self, key: &str) -> io::Result<()> {
        self.0.lock().change(key, None)
    }
}

impl FaultyBucket {
    pub fn contents(&self) -> MutexGuard<'_, Contents> {
        self.0.lock()
    }

    pub fn cut_off_after(&self, requests: u32, kind: ErrorKind) {
        self.0.lock().requests_left = Some((requests, kind));
    }

    pub fn come_back(&self) {
        self.0.lock().requests_left = None;
    }

    pub fn deliver_late_requests(&self) {
        let mut it = self.0.lock();
        for (key, bytes) in std::mem::take(&mut it.late) {
            it.change(&key, bytes).unwrap();
        }
    }

    pub fn keys(&self) -> Vec<String> {
        self.0.lock().objects.keys().filter(|key| key.ends_with(".cold")).cloned().collect()
    }
}
