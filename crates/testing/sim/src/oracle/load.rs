//! The steps of a load, as the [`Model`](super::model::Model) knows them.

use bytes::Bytes;
use etcd_proto::load_request::Step;
use etcd_proto::{KeyValue, LoadBegin, LoadRequest, LoadRow, LoadRows};

use super::model::{key_bytes, value_bytes};

#[derive(Clone, Copy, Debug, PartialEq)]
#[cfg_attr(not(test), allow(dead_code))]
pub enum LoadStep {
    Begin,
    /// The numbers are its two revisions and its version.
    Row {
        key: u8,
        bytes: usize,
        numbers: [i64; 3],
    },
    Advance(i64),
    Finish,
}

impl LoadStep {
    /// Rows up to this revision are records, and later ones are changes.
    pub const BASE: i64 = 10;

    pub fn command(self) -> Bytes {
        let step = match self {
            Self::Begin => Step::Begin(LoadBegin::default()),
            Self::Row { key, bytes, numbers: [create_revision, mod_revision, version] } => {
                let value = (version > 0).then(|| value_bytes((mod_revision as usize, bytes)));
                let (key, value) = (key_bytes(key), value.unwrap_or_default());
                let kv = Some(KeyValue {
                    key,
                    create_revision,
                    mod_revision,
                    version,
                    value,
                    ..Default::default()
                });
                let rows = LoadRows { rows: vec![LoadRow { kv, place: 0 }], branches: Vec::new() };
                if mod_revision <= Self::BASE { Step::Records(rows) } else { Step::Changes(rows) }
            }
            Self::Advance(revision) => Step::Advance(revision),
            Self::Finish => Step::Finish(true),
        };
        let mut command = Vec::new();
        records::load_command(&LoadRequest { shard: 0, run: 1, step: Some(step) }, &mut command);
        command.into()
    }
}
