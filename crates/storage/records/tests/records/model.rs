//! Random requests get the same answers from the record store and from a model that keeps a whole
//! map for each revision, while history is swept and the log is cleaned underneath. That the
//! answers are also etcd's is checked against etcd itself, in `verify/compat`.

use std::collections::BTreeMap;

use bytes::Bytes;
use config::Tuning;
use etcd_proto::compare::{CompareTarget, TargetUnion};
use etcd_proto::range_request::{SortOrder, SortTarget};
use etcd_proto::request_op::Request as Operation;
use etcd_proto::response_op::Response;
use etcd_proto::*;
use prost::Message;
use rand::prelude::*;
use records::{Rejection, Request};

use crate::rig::*;

type Map = BTreeMap<Bytes, KeyValue>;

pub struct Model {
    /// By revision.
    past: Vec<Map>,
    compacted: i64,
    /// With the running request's changes.
    map: Map,
    is_changed: bool,
}

impl Model {
    pub fn new() -> Self {
        Self { past: vec![Map::new(); 2], compacted: -1, map: Map::new(), is_changed: false }
    }

    pub fn revision(&self) -> i64 {
        self.past.len() as i64 - 1
    }

    fn header(&self) -> Option<ResponseHeader> {
        let revision = self.revision() + i64::from(self.is_changed);
        Some(ResponseHeader { revision, ..Default::default() })
    }

    pub fn answer(&mut self, request: &Request) -> Outcome {
        (self.map, self.is_changed) = (self.past.last().unwrap().clone(), false);
        let response = match request {
            Request::Range(range) => self.range(range)?.encode_to_vec(),
            Request::Put(put) => self.put(put).encode_to_vec(),
            Request::DeleteRange(delete) => self.delete(delete).encode_to_vec(),
            Request::Txn(txn) => self.txn(txn)?.encode_to_vec(),
            Request::Compact(compact) => self.compact(compact.revision)?.encode_to_vec(),
        };
        if self.is_changed {
            self.past.push(self.map.clone());
        }
        Ok(response.into())
    }

    fn at(&self, revision: i64) -> Result<&Map, Rejection> {
        match revision {
            0 => Ok(&self.map),
            _ if revision < self.compacted => Err(Rejection::Compacted),
            _ => self.past.get(revision as usize).ok_or(Rejection::FutureRevision),
        }
    }

    fn range(&self, range: &RangeRequest) -> Result<RangeResponse, Rejection> {
        let mut kvs = select(self.at(range.revision)?, &range.key, &range.range_end);
        let count = kvs.len() as i64;
        kvs.retain(|kv| kv.mod_revision >= range.min_mod_revision);
        kvs.sort_by(|a, b| {
            let (a, b) = if range.sort_order() == SortOrder::Descend { (b, a) } else { (a, b) };
            match range.sort_target() {
                SortTarget::Key => a.key.cmp(&b.key),
                SortTarget::Version => a.version.cmp(&b.version),
                SortTarget::Create => a.create_revision.cmp(&b.create_revision),
                SortTarget::Mod => a.mod_revision.cmp(&b.mod_revision),
                SortTarget::Value => a.value.cmp(&b.value),
            }
        });
        kvs.truncate(if range.count_only { 0 } else { usize::MAX });
        let more = range.limit > 0 && kvs.drain(kvs.len().min(range.limit as usize)..).len() > 0;
        Ok(RangeResponse { header: self.header(), kvs, more, count })
    }

    fn put(&mut self, put: &PutRequest) -> PutResponse {
        let (prev_kv, mod_revision) = (self.map.get(&put.key).cloned(), self.revision() + 1);
        let (create_revision, version) =
            prev_kv.as_ref().map_or((mod_revision, 1), |kv| (kv.create_revision, kv.version + 1));
        let (key, value) = (put.key.clone(), put.value.clone());
        self.map.insert(
            key.clone(),
            KeyValue { key, create_revision, mod_revision, version, value, ..Default::default() },
        );
        self.is_changed = true;
        PutResponse { header: self.header(), prev_kv }
    }

    fn delete(&mut self, delete: &DeleteRangeRequest) -> DeleteRangeResponse {
        let prev_kvs = select(&self.map, &delete.key, &delete.range_end);
        prev_kvs.iter().for_each(|kv| drop(self.map.remove(&kv.key)));
        self.is_changed |= !prev_kvs.is_empty();
        DeleteRangeResponse { header: self.header(), deleted: prev_kvs.len() as i64, prev_kvs }
    }

    fn txn(&mut self, txn: &TxnRequest) -> Result<TxnResponse, Rejection> {
        let succeeded = txn.compare.iter().all(|compare| {
            let version = self.map.get(&compare.key).map_or(0, |kv| kv.version);
            compare.target_union == Some(TargetUnion::Version(version))
        });
        let mut responses = Vec::new();
        for operation in if succeeded { &txn.success } else { &txn.failure } {
            let response = match operation.request.as_ref().unwrap() {
                Operation::RequestRange(range) => Response::ResponseRange(self.range(range)?),
                Operation::RequestPut(put) => Response::ResponsePut(self.put(put)),
                Operation::RequestDeleteRange(delete) => {
                    Response::ResponseDeleteRange(self.delete(delete))
                }
                Operation::RequestTxn(_) => unreachable!("none is generated"),
            };
            responses.push(ResponseOp { response: Some(response) });
        }
        Ok(TxnResponse { header: self.header(), succeeded, responses })
    }

    fn compact(&mut self, revision: i64) -> Result<CompactionResponse, Rejection> {
        if revision <= self.compacted {
            return Err(Rejection::Compacted);
        }
        self.at(revision)?;
        self.compacted = revision;
        Ok(CompactionResponse { header: self.header() })
    }
}

fn select(map: &Map, key: &Bytes, end: &Bytes) -> Vec<KeyValue> {
    let is_within = |kv: &&KeyValue| match &end[..] {
        [] => kv.key == key,
        [0] => kv.key >= key,
        _ => kv.key >= key && kv.key < end,
    };
    map.values().filter(is_within).cloned().collect()
}

struct Generator {
    rng: StdRng,
    revision: i64,
}

impl Generator {
    /// Low keys are hot, and so have long histories.
    fn key(&mut self) -> Bytes {
        let keys = self.rng.random_range(1..=40);
        bytes(format!("{:02}", self.rng.random_range(0..keys)))
    }

    fn range_end(&mut self, chance: f64) -> Bytes {
        match (self.rng.random_bool(chance), self.rng.random_bool(0.2)) {
            (false, _) => Bytes::new(),
            (true, true) => bytes("\0"),
            (true, false) => self.key(),
        }
    }

    fn past_revision(&mut self) -> i64 {
        (self.revision + 3 - self.rng.random_range(0..800)).max(1)
    }

    fn range(&mut self) -> Request {
        Request::Range(RangeRequest {
            key: self.key(),
            range_end: self.range_end(0.7),
            limit: self.rng.random_range(0..6),
            revision: if self.rng.random() { self.past_revision() } else { 0 },
            min_mod_revision: if self.rng.random_bool(0.2) { self.past_revision() } else { 0 },
            sort_order: self.rng.random_range(1..3),
            sort_target: self.rng.random_range(0..5),
            ..Default::default()
        })
    }

    fn operation(&mut self) -> Request {
        match self.rng.random_range(0..10) {
            0 => self.range(),
            1 => {
                let (key, range_end) = (self.key(), self.range_end(0.1));
                Request::DeleteRange(DeleteRangeRequest { key, range_end, prev_kv: true })
            }
            _ => {
                let value = vec![self.rng.random(); self.rng.random_range(0..600)].into();
                Request::Put(PutRequest {
                    key: self.key(),
                    value,
                    prev_kv: true,
                    ..Default::default()
                })
            }
        }
    }

    /// A branch may write one key several times: more than validation lets through.
    fn command(&mut self) -> Request {
        match self.rng.random_range(0..100) {
            0 => compact(self.past_revision()),
            1..30 => Request::Txn(TxnRequest {
                compare: vec![Compare {
                    key: self.key(),
                    target: CompareTarget::Version.into(),
                    target_union: Some(TargetUnion::Version(self.rng.random_range(0..3))),
                    ..Default::default()
                }],
                success: (0..5).map(|_| operation(self.operation())).collect(),
                failure: (0..3).map(|_| operation(self.operation())).collect(),
            }),
            _ => self.operation(),
        }
    }
}

#[test]
fn answers_match_the_model_while_history_is_swept_and_the_log_is_cleaned() {
    for seed in 0..3 {
        let tuning = Tuning { segment_bytes: 64 << 10, log_bytes_floor: 1, ..Tuning::default() };
        let (mut rig, mut model) = (Rig::tuned(FOREVER, tuning), Model::new());
        let mut random = Generator { rng: StdRng::seed_from_u64(seed), revision: 1 };
        for round in 0..800 {
            let commands: Vec<_> = (0..round % 12).map(|_| random.command()).collect();
            let outcomes = rig.execute(commands.iter().map(Request::encode).collect());
            let expected: Vec<_> = commands.iter().map(|command| model.answer(command)).collect();
            assert_eq!(outcomes, expected, "seed {seed}, round {round}");
            random.revision = model.revision();
            if random.rng.random_bool(0.4) {
                rig.commit();
                for read in (0..10).map(|_| random.range()) {
                    assert_eq!(rig.read(&read, UNLIMITED), model.answer(&read), "seed {seed}");
                }
            }
            if round % 20 == 0 {
                rig.save();
            }
        }
        assert!(rig.reader.chain().start().0 > 0, "the log was never trimmed");

        rig.write(compact(model.revision())).unwrap();
        rig.settle();
        assert_eq!(rig.rows(), 1 + 2 * model.past.last().unwrap().len(), "seed {seed}");
    }
}
