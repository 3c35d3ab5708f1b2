//! [`Noise`] measures how much some bytes look like random ones. That proves no secrecy, but
//! would show records that had been stored unsealed.

use std::collections::HashSet;
use std::hash::{BuildHasher, Hash};

/// Random bytes have such a run of text about once in 10^20.
pub const TEXT_RUN_SUSPECT: usize = 48;

/// Random bytes give 255, give or take 23; and twice that if a purge has just copied them all.
const CHI_SQUARE_SUSPECT: f64 = 1000.0;

pub struct Noise {
    counts: [u64; 256],
    pub longest_text_run: usize,
}

impl Default for Noise {
    fn default() -> Self {
        Self { counts: [0; 256], longest_text_run: 0 }
    }
}

/// The journal and compaction leave copies, which would pass for bias.
#[derive(Default)]
pub struct Seen(HashSet<u64>);

impl Seen {
    /// Among more than this, copies are too few to matter.
    const REMEMBERED_MAX: usize = 1 << 20;

    pub fn is_copy(&mut self, item: &impl Hash) -> bool {
        self.0.len() < Self::REMEMBERED_MAX && !self.0.insert(self.0.hasher().hash_one(item))
    }
}

impl Noise {
    pub fn add(&mut self, bytes: &[u8]) {
        bytes.iter().for_each(|&byte| self.counts[usize::from(byte)] += 1);
        self.longest_text_run = self.longest_text_run.max(longest_text_run(bytes));
    }

    pub fn bytes(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// In bits a byte.
    pub fn entropy(&self) -> f64 {
        let bytes = self.bytes() as f64;
        let parts = self.counts.iter().filter(|&&count| count > 0).map(|&it| it as f64 / bytes);
        parts.map(|part| -part * part.log2()).sum()
    }

    /// The bias of [`Noise::entropy`] on a finite sample, to first order.
    pub fn entropy_if_random(&self) -> f64 {
        let bytes = self.bytes() as f64;
        (8.0 - 255.0 / (2.0 * bytes * std::f64::consts::LN_2)).max(bytes.log2().min(7.0))
    }

    pub fn chi_square(&self) -> f64 {
        let expected = self.bytes() as f64 / 256.0;
        self.counts.iter().map(|&count| (count as f64 - expected).powi(2) / expected).sum()
    }

    pub fn longest_text_run_if_random(&self) -> f64 {
        (self.bytes() as f64).log(256.0 / 95.0)
    }

    pub fn is_suspect(&self) -> bool {
        self.chi_square() > CHI_SQUARE_SUSPECT || self.longest_text_run >= TEXT_RUN_SUSPECT
    }
}

/// Of printable ASCII.
pub fn longest_text_run(bytes: &[u8]) -> usize {
    let (mut run, mut longest) = (0, 0);
    for byte in bytes {
        run = (run + 1) * usize::from((b' '..=b'~').contains(byte));
        longest = longest.max(run);
    }
    longest
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_little_text_or_bias_stands_out_from_noise() {
        let is_suspect_with = |planted: &[u8]| {
            let mut bytes = vec![0; 1 << 20];
            StdRng::seed_from_u64(1).fill_bytes(&mut bytes);
            bytes[..planted.len()].copy_from_slice(planted);
            let mut noise = Noise::default();
            noise.add(&bytes);
            noise.is_suspect()
        };
        assert!(!is_suspect_with(b""));
        assert!(is_suspect_with(br#"{"resourceType": "AllergyIntolerance", "id": "7"}"#));
        assert!(is_suspect_with(&[0; 4096]));
    }
}
