//! A [`Selection`] is the patients that one run works on, so that many machines can share a load.

use std::str::FromStr;

use anyhow::{Context, ensure};
use config::Cluster;
use keeper_server::shard_key::ShardMap;
use paxos::ShardId;

use crate::Args;
use crate::record::Key;

/// Written like `0/4`: every fourth patient, from the first on.
#[derive(Clone, Copy)]
pub struct Part {
    index: u64,
    count: u64,
}

pub struct Selection {
    part: Option<Part>,
    shard: Option<(ShardId, ShardMap)>,
    prefix: String,
}

/// Some of the patients that are numbered up from 0, in order.
pub enum Patients {
    First(u64),
    Listed(Vec<u64>),
}

impl Selection {
    pub fn new(args: &Args) -> anyhow::Result<Self> {
        let shard = args.shard.zip(args.config.as_ref()).map(|(shard, path)| {
            let cluster = Cluster::load(path)?;
            let shards = cluster.shards().len();
            ensure!(usize::from(shard) < shards, "--shard must be less than {shards}");
            anyhow::Ok((ShardId(shard), ShardMap::load(&cluster)?))
        });
        let selection =
            Self { part: args.part, shard: shard.transpose()?, prefix: args.key_prefix()? };
        // Otherwise the search for the next patient would never end.
        ensure!(
            (0..1 << 20).any(|patient| selection.is_in_shard(patient)),
            "no key under {} is in this --shard; leave out --prefix",
            selection.prefix
        );
        Ok(selection)
    }

    pub fn contains(&self, patient: u64) -> bool {
        self.part.is_none_or(|it| patient % it.count == it.index) && self.is_in_shard(patient)
    }

    /// Those among the first `patients`.
    pub fn among(&self, patients: u64) -> Patients {
        match (self.part, &self.shard) {
            (None, None) => Patients::First(patients),
            _ => Patients::Listed((0..patients).filter(|&it| self.contains(it)).collect()),
        }
    }

    /// Tells it from any other selection.
    pub fn describe(&self) -> String {
        let part = self.part.map(|Part { index, count }| format!(", part {index}/{count}"));
        let shard = self.shard.as_ref().map(|(shard, _)| format!(", shard {shard}"));
        [Some(self.prefix.clone()), part, shard].into_iter().flatten().collect()
    }

    fn is_in_shard(&self, patient: u64) -> bool {
        let name = || Key { patient, record: 0 }.name(&self.prefix);
        self.shard.as_ref().is_none_or(|(shard, map)| map.shard_of(&name()) == *shard)
    }
}

impl Patients {
    pub fn count(&self) -> u64 {
        match self {
            Self::First(count) => *count,
            Self::Listed(all) => all.len() as u64,
        }
    }

    pub fn nth(&self, index: u64) -> u64 {
        match self {
            Self::First(_) => index,
            Self::Listed(all) => all[index as usize],
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = u64> {
        (0..self.count()).map(|index| self.nth(index))
    }
}

impl FromStr for Part {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let numbers = text.split_once('/');
        let numbers = numbers.and_then(|(a, b)| a.parse().ok().zip(b.parse::<u16>().ok()));
        let (index, count) = numbers.context("write a part like 0/4, of at most 65535")?;
        ensure!(index < u64::from(count), "parts are numbered from 0, so I must be less than N");
        Ok(Self { index, count: count.into() })
    }
}
