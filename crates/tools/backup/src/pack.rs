//! A [`Pack`] is one object with a few megabytes of one shard's rows: a sealed index, and then the
//! values, sealed apart from it. So finding one patient's records reads about 1% of the bytes.

use anyhow::Result;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use transfer::KeyValue;

use crate::entry::{Id, Moment};
use crate::key::SEAL_BYTES;
use crate::selection::Fingerprint;
use crate::{Archive, Refusal, Time};

pub const PACKS: &str = "packs";

/// What an entry says of a pack.
#[derive(Clone, Serialize, Deserialize)]
pub struct Pack {
    pub generation: u64,
    /// Random, so only one pack was ever sealed under its name.
    id: Id,
    pub shard: usize,
    pub contents: Contents,
    index_bytes: u64,
    pub bytes: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Contents {
    /// Whole revisions, in order.
    Changes { last: Moment },
    /// A stretch of keys, found by the scan that began in the entry `scan`.
    Records { scan: u64, first: Bytes, last: Bytes },
    /// These pages of the audit trail, each a row whose revision is its number. The first is `dated`.
    Trail { first: u64, last: u64, dated: Time },
    /// One row, whose value is `cluster.toml`.
    Configuration(Fingerprint),
}

/// A record or a change. A pack's index is a list of these.
#[derive(Clone, Serialize, Deserialize)]
pub struct Row {
    pub(crate) key: Bytes,
    /// Unless it is empty, a large delete takes all keys from `key` to this, as in etcd.
    pub(crate) range_end: Bytes,
    create_revision: i64,
    pub(crate) mod_revision: i64,
    /// Zero for a delete.
    pub(crate) version: i64,
    pub(crate) lease: i64,
    /// Zero if the lease had ended by the time the row was stored.
    pub(crate) lease_ttl: i64,
    /// A change was written before this time.
    pub(crate) dated: Time,
    /// `None` if an earlier pack of the generation has the value.
    value_bytes: Option<u32>,
    #[serde(skip)]
    value: Bytes,
}

impl Row {
    pub(crate) fn new(row: KeyValue, dated: Time) -> Self {
        let KeyValue {
            key, create_revision, mod_revision, version, value, lease, range_end, ..
        } = row;
        let value_bytes = Some(value.len() as u32);
        Self {
            key,
            range_end,
            create_revision,
            mod_revision,
            version,
            lease,
            lease_ttl: 0,
            dated,
            value_bytes,
            value,
        }
    }

    pub(crate) fn record(record: KeyValue) -> Self {
        Self::new(record, Time::default())
    }

    pub(crate) fn without_value(record: KeyValue) -> Self {
        Self { value_bytes: None, value: Bytes::new(), ..Self::record(record) }
    }

    pub(crate) fn has_value(&self) -> bool {
        self.value_bytes.is_some()
    }

    pub(crate) fn record_bytes(&self) -> u64 {
        self.key.len() as u64 + u64::from(self.value_bytes.unwrap_or(0))
    }

    /// About what it takes in memory.
    pub(crate) fn bytes(&self) -> usize {
        size_of::<Self>() + self.key.len() + self.value.len()
    }
}

impl Pack {
    pub fn name(&self) -> String {
        format!("{}/{:032x}", Self::folder(self.generation), u128::from_be_bytes(self.id))
    }

    pub fn folder(generation: u64) -> String {
        format!("{PACKS}/{generation:012}")
    }

    pub async fn write(
        archive: Archive,
        (generation, shard): (u64, usize),
        contents: Contents,
        rows: Vec<Row>,
    ) -> Result<Self> {
        let id = rand::random();
        let mut pack = Self { generation, id, shard, contents, index_bytes: 0, bytes: 0 };
        let (name, index) = (pack.name(), postcard::to_stdvec(&rows)?);
        let value_bytes = rows.iter().map(|row| row.value.len()).sum::<usize>();
        let mut sealed = Vec::with_capacity(index.len() + value_bytes + 2 * SEAL_BYTES);
        archive.key().seal(&name, [&index[..]], &mut sealed);
        pack.index_bytes = sealed.len() as u64;
        archive.key().seal(&values_name(&name), rows.iter().map(|it| &it.value[..]), &mut sealed);
        pack.bytes = sealed.len() as u64;
        drop(rows);
        archive.put(&name, sealed).await?;
        Ok(pack)
    }

    /// The rows, without their values.
    pub async fn read_index(&self, archive: &Archive) -> Result<Vec<Row>> {
        let name = self.name();
        let sealed = archive.get_part(&name, 0..self.index_bytes, self.bytes).await?;
        archive.decode(&name, &archive.unseal(&name, sealed)?)
    }

    pub async fn read(&self, archive: &Archive) -> Result<Vec<KeyValue>> {
        let index = self.read_index(archive).await?;
        let all = vec![true; index.len()];
        self.read_values(archive, index, all).await
    }

    /// The rows of its `index` that are `chosen`, with their values.
    pub async fn read_values(
        &self,
        archive: &Archive,
        index: Vec<Row>,
        chosen: Vec<bool>,
    ) -> Result<Vec<KeyValue>> {
        let name = self.name();
        let sealed = archive.get_part(&name, self.index_bytes..self.bytes, self.bytes).await?;
        let values = archive.key().open(&values_name(&name), sealed);
        let (mut values, mut records) = (values.map_err(|it| archive.blame(it, &name))?, vec![]);
        for (row, is_chosen) in index.into_iter().zip(chosen) {
            let Row {
                key,
                create_revision,
                mod_revision,
                version,
                lease,
                lease_ttl,
                value_bytes,
                ..
            } = row;
            let length = value_bytes.unwrap_or(0) as usize;
            if length > values.len() {
                return Err(archive.blame(Refusal::Damaged, &name));
            }
            let (value, rest) = (values.split_to(length), KeyValue::default());
            if is_chosen {
                records.push(KeyValue {
                    key,
                    create_revision,
                    mod_revision,
                    version,
                    value,
                    lease,
                    lease_ttl,
                    ..rest
                });
            }
        }
        Ok(records)
    }
}

fn values_name(name: &str) -> String {
    format!("{name} values")
}
