//! Keys, and values that prove themselves.
//!
//! A value is the id of the write that made it, then noise derived from that id, the key and the
//! length. So any reader, in this run or a later one, can tell a true value from one that is
//! damaged, cut short or another key's, without having stored anything.

use std::fmt;
use std::num::NonZero;

use bytes::Bytes;

pub const RECORDS_PER_PATIENT: u8 = 10;

/// Eight bytes of id, and eight that check it.
pub const VALUE_BYTES_MIN: usize = 16;

/// Names one operation, and so the values that it writes. No two runs share one.
pub type OperationId = u64;

/// A patient's position, and a record's number.
pub type Place = (u64, u8);

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub struct Key {
    pub patient: u64,
    pub record: u8,
}

impl Key {
    /// The `index`th of all keys, counting patient by patient.
    pub fn nth(index: u64) -> Self {
        let per_patient = u64::from(RECORDS_PER_PATIENT);
        Self { patient: index / per_patient, record: (index % per_patient) as u8 }
    }

    /// Undoes `nth`.
    pub fn index(self) -> u64 {
        self.patient * u64::from(RECORDS_PER_PATIENT) + u64::from(self.record)
    }

    pub fn all_of(patient: u64) -> impl Iterator<Item = Self> {
        (0..RECORDS_PER_PATIENT).map(move |record| Self { patient, record })
    }

    /// The same patient's record `steps` further on, wrapping around.
    pub fn sibling(self, steps: u8) -> Self {
        Self { record: (self.record + steps) % RECORDS_PER_PATIENT, ..self }
    }

    pub fn name(self, prefix: &str) -> Bytes {
        format!("{prefix}{:016x}/{}", position_of(self.patient), self.record).into()
    }

    /// The key that has this name, if any has.
    pub fn named(name: &[u8], prefix: &str) -> Option<Self> {
        let rest = str::from_utf8(name).ok()?.strip_prefix(prefix)?;
        let (position, record) = rest.split_once('/')?;
        let patient = patient_at(u64::from_str_radix(position, 16).ok()?);
        let key = Self { patient, record: record.parse().ok()? };
        (key.record < RECORDS_PER_PATIENT && key.name(prefix) == name).then_some(key)
    }

    /// Sorts as the names do.
    pub fn place(self) -> Place {
        (position_of(self.patient), self.record)
    }

    pub fn value(self, writer: OperationId, bytes: usize) -> Bytes {
        let mut value = vec![0; bytes.next_multiple_of(8)];
        let (words, _) = value.as_chunks_mut();
        words[0] = writer.to_le_bytes();
        for (word, noise) in words[1..].iter_mut().zip(self.noise(writer, bytes)) {
            *word = noise;
        }
        value.truncate(bytes);
        value.into()
    }

    /// The operation that made `value` for this key, or `None` if none could have.
    pub fn writer_of(self, value: &[u8]) -> Option<OperationId> {
        if value.len() < VALUE_BYTES_MIN {
            return None;
        }
        let (words, tail) = value.as_chunks();
        let writer = u64::from_le_bytes(words[0]);
        let mut noise = self.noise(writer, value.len());
        let intact = words[1..].iter().zip(&mut noise).all(|(word, noise)| *word == noise);
        (intact && noise.next()?.starts_with(tail)).then_some(writer)
    }

    /// Ours rather than a library's generator, because stored values must outlive any upgrade.
    fn noise(self, writer: OperationId, bytes: usize) -> impl Iterator<Item = [u8; 8]> {
        let inputs = [self.patient, self.record.into(), writer, bytes as u64];
        let mut counter = inputs.into_iter().fold(0, |seed, input| scramble(seed ^ input));
        std::iter::repeat_with(move || {
            counter = counter.wrapping_add(0x9e37_79b9_7f4a_7c15);
            scramble(counter).to_le_bytes()
        })
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "record {} of patient {:016x}", self.record, position_of(self.patient))
    }
}

/// Patients are scattered, so that neither hot nor new ones sit together in the store's index.
pub fn position_of(patient: u64) -> u64 {
    scramble(patient)
}

/// Undoes `scramble`, step by step.
pub fn patient_at(mut position: u64) -> u64 {
    position = (position ^ (position >> 31) ^ (position >> 62)).wrapping_mul(0x3196_42b2_d24d_8ec3);
    position = (position ^ (position >> 27) ^ (position >> 54)).wrapping_mul(0x96de_1b17_3f11_9089);
    position ^ (position >> 30) ^ (position >> 60)
}

/// The output function of SplitMix64. It is one to one.
fn scramble(mut word: u64) -> u64 {
    word = (word ^ (word >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    word = (word ^ (word >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ (word >> 31)
}

/// How many patients it takes to hold `records`.
pub fn patients_for(records: NonZero<u64>) -> u64 {
    records.get().div_ceil(RECORDS_PER_PATIENT.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// verify/traffic has the same example.
    #[test]
    fn the_format_is_fixed() {
        let key = Key::nth(123);
        let value: String = key.value(77, 21).iter().map(|byte| format!("{byte:02x}")).collect();
        assert_eq!(key.name("patient/"), "patient/37be58e8d7213bbc/3");
        assert_eq!(value, "4d00000000000000d6825a731c8342f60adae7ed83");
    }

    #[test]
    fn a_name_leads_back_to_its_key() {
        for key in [0, 7, 123_456, u64::MAX].map(Key::nth) {
            assert_eq!(Key::named(&key.name("a/b/"), "a/b/"), Some(key));
            assert_eq!(Key::named(&key.name("a/b/"), "a/"), None);
        }
    }

    #[test]
    fn any_change_to_a_value_is_noticed() {
        let key = Key::nth(123);
        for bytes in [16, 17, 23, 24, 200] {
            let value = key.value(77, bytes);
            assert_eq!((value.len(), key.writer_of(&value)), (bytes, Some(77)));
            assert_eq!(key.sibling(1).writer_of(&value), None);
            assert_eq!(Key::nth(133).writer_of(&value), None);
            for at in 0..bytes {
                let mut damaged = value.to_vec();
                damaged[at] ^= 1;
                assert_eq!(key.writer_of(&damaged), None);
                assert_eq!(key.writer_of(&value[..at]), None);
            }
        }
    }
}
