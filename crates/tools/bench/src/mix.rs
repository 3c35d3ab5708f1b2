//! The shares that the kinds of operation have in the load, written like `overwrite=2,read=1`.

use std::str::FromStr;

use anyhow::{Context, anyhow};
use clap::ValueEnum;
use rand::Rng;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Kind {
    Overwrite,
    Insert,
    Cas,
    Txn,
    Replace,
    Delete,
    Read,
    Recent,
    Cold,
    Patient,
    Scan,
}

#[derive(Clone)]
pub struct Mix {
    kinds: Vec<Kind>,
    weights: WeightedIndex<u32>,
}

impl Mix {
    pub fn has(&self, kind: Kind) -> bool {
        self.kinds.contains(&kind)
    }

    pub fn draw(&self, rng: &mut impl Rng) -> Kind {
        self.kinds[self.weights.sample(rng)]
    }
}

impl FromStr for Mix {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (mut kinds, mut weights) = (Vec::new(), Vec::<u32>::new());
        for part in text.split(',') {
            let (name, weight) = part.split_once('=').unwrap_or((part, "1"));
            kinds.push(
                Kind::from_str(name, true)
                    .map_err(|_| anyhow!("`{name}` is no kind of operation; --help lists them"))?,
            );
            weights.push(weight.parse().with_context(|| format!("`{weight}` is not a weight"))?);
        }
        let weights =
            WeightedIndex::new(weights).context("the weights must add up to 1 or more")?;
        Ok(Self { kinds, weights })
    }
}
