//! How large the values are.

use std::str::FromStr;

use anyhow::{anyhow, ensure};
use bytesize::ByteSize;
use rand::{Rng, RngExt};
use rand_distr::StandardNormal;

use crate::record::VALUE_BYTES_MIN;

/// Past etcd's limit of 1.5 MiB, so that refusals can be measured too.
const VALUE_BYTES_MAX: usize = 2 << 20;

/// The median of the resources in patients that Synthea generated.
const FHIR_MEDIAN_BYTES: f64 = 836.0;
/// Assumed, not fitted. It makes the mean 1.5 KB, and puts one value in a hundred above 10 KB.
const FHIR_SIGMA: f64 = 1.1;
const FHIR_BYTES_MAX: usize = 64 << 10;

#[derive(Clone, Copy)]
pub enum ValueSize {
    /// Each doubling is equally likely.
    Range { min: usize, max: usize },
    /// Log-normal, like FHIR resources: mostly small, with a long tail.
    Fhir,
}

impl ValueSize {
    pub fn draw(self, rng: &mut impl Rng) -> usize {
        match self {
            Self::Range { min, max } => {
                (min as f64 * (max as f64 / min as f64).powf(rng.random())).round() as usize
            }
            Self::Fhir => {
                let factor = (FHIR_SIGMA * rng.sample::<f64, _>(StandardNormal)).exp();
                ((FHIR_MEDIAN_BYTES * factor) as usize).clamp(VALUE_BYTES_MIN, FHIR_BYTES_MAX)
            }
        }
    }

    pub fn bytes_mean(self) -> usize {
        match self {
            Self::Range { min, max } if min == max => min,
            Self::Range { min, max } => {
                ((max - min) as f64 / (max as f64 / min as f64).ln()) as usize
            }
            Self::Fhir => (FHIR_MEDIAN_BYTES * (FHIR_SIGMA * FHIR_SIGMA / 2.0).exp()) as usize,
        }
    }

    pub fn bytes_max(self) -> usize {
        match self {
            Self::Range { max, .. } => max,
            Self::Fhir => FHIR_BYTES_MAX,
        }
    }
}

impl FromStr for ValueSize {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        if text == "fhir" {
            return Ok(Self::Fhir);
        }
        let parse = |size: &str| size.parse::<ByteSize>().map_err(|error| anyhow!(error));
        let (min, max) = text.split_once("..").unwrap_or((text, text));
        let (min, max) = (parse(min)?.0 as usize, parse(max)?.0 as usize);
        ensure!(
            [VALUE_BYTES_MIN, min, max, VALUE_BYTES_MAX].is_sorted(),
            "sizes run from 16 bytes to 2 MiB, the smaller first"
        );
        Ok(Self::Range { min, max })
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    #[test]
    fn the_stated_mean_is_that_of_the_sizes_drawn() {
        let mut rng = SmallRng::seed_from_u64(1);
        for text in ["200", "16..1MiB", "fhir"] {
            let size: ValueSize = text.parse().unwrap();
            let mean = (0..100_000).map(|_| size.draw(&mut rng)).sum::<usize>() / 100_000;
            assert!(mean.abs_diff(size.bytes_mean()) <= mean / 50, "{text}: {mean}");
        }
    }
}
