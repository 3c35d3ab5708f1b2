//! The [`Model`] is the record store as its clients imagine it: one map, on one machine.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use etcd_proto::compare::{CompareTarget, TargetUnion};
use etcd_proto::{CompactionRequest, Compare, DeleteRangeRequest, DeleteRangeResponse, KeyValue};
use etcd_proto::{PutRequest, PutResponse, RangeRequest, RangeResponse, RequestOp, ResponseHeader};
use etcd_proto::{TxnRequest, TxnResponse, request_op, response_op};
use prost::Message;
use rand::SeedableRng;
use rand::rngs::StdRng;
use records::{Budget, Failure, Rejection, Request, ResponseLimit, Sealing};
use store::{Pass, Snapshot};

use super::load::LoadStep;
use super::look_alikes::look_alike;

/// Every key and value begins with this. It is too long to turn up in ciphertext by chance.
const SECRET: &[u8] = b"diagnosis";

/// These begin the commands that are not for the record store.
pub const CONFIGURE: &[u8] = b"\xffconfigure";
pub const REDEAL: &[u8] = b"\xffredeal";

#[derive(Clone, Debug)]
pub enum Operation {
    Put {
        key: u8,
        bytes: usize,
    },
    Swap {
        key: u8,
        bytes: usize,
        if_revision: i64,
    },
    Delete {
        keys: Range<u8>,
    },
    Compact {
        revision: i64,
    },
    Configure {
        version: usize,
    },
    Redeal(Pass),
    #[cfg_attr(not(test), allow(dead_code))]
    Load(LoadStep),
}

#[derive(Clone)]
pub struct Model {
    revision: i64,
    /// Shared, since the history keeps the model as it was after every write.
    records: BTreeMap<u8, Arc<Record>>,
    /// Each takes effect the first time that it is committed.
    load_steps: Vec<LoadStep>,
}

#[derive(Clone, Copy)]
struct Record {
    created: i64,
    modified: i64,
    version: i64,
    /// The number of the write, and the size that it chose.
    value: (usize, usize),
}

pub fn shows_a_record(bytes: &[u8]) -> bool {
    memchr::memmem::find(bytes, SECRET).is_some()
}

impl Operation {
    /// No two writes have the same `number`, and so no two values or keys are the same.
    /// Each `attempt` at it is sealed under keys of its own.
    pub fn command(&self, number: usize, attempt: usize, sealing: Sealing) -> Bytes {
        let put = |key, bytes| PutRequest {
            key: key_bytes(key),
            value: value_bytes((number, bytes)),
            ..Default::default()
        };
        let request = match *self {
            Self::Configure { version } => {
                return [CONFIGURE, &(version as u64).to_be_bytes()].concat().into();
            }
            Self::Redeal(pass) => {
                return [REDEAL, &[u8::from(pass == Pass::Values)]].concat().into();
            }
            Self::Load(step) => return step.command(),
            Self::Put { key, bytes } => Request::Put(put(key, bytes)),
            Self::Swap { key, bytes, if_revision } => Request::Txn(TxnRequest {
                compare: vec![Compare {
                    key: key_bytes(key),
                    target: CompareTarget::Mod.into(),
                    target_union: Some(TargetUnion::ModRevision(if_revision)),
                    ..Default::default()
                }],
                // If the read has to wait for the disk, the put must be undone.
                success: Vec::from(
                    [
                        request_op::Request::RequestPut(put(key, bytes)),
                        request_op::Request::RequestRange(RangeRequest {
                            key: key_bytes(key ^ 1),
                            ..Default::default()
                        }),
                    ]
                    .map(|request| RequestOp { request: Some(request) }),
                ),
                failure: Vec::new(),
            }),
            Self::Delete { ref keys } => Request::DeleteRange(DeleteRangeRequest {
                key: key_bytes(keys.start),
                range_end: key_bytes(keys.end),
                prev_kv: true,
            }),
            Self::Compact { revision } => Request::Compact(CompactionRequest { revision }),
        };
        let (mut command, mut rng) = (Vec::new(), StdRng::seed_from_u64(attempt as u64));
        request.seal_within(ResponseLimit::Full, sealing, &mut rng, &mut command);
        command.into()
    }
}

impl Model {
    pub fn new() -> Self {
        Self { revision: 1, records: BTreeMap::new(), load_steps: Vec::new() }
    }

    pub fn revision(&self) -> i64 {
        self.revision
    }

    pub fn revision_of(&self, key: u8) -> i64 {
        self.records.get(&key).map_or(0, |record| record.modified)
    }

    pub fn has_taken(&self, step: &LoadStep) -> bool {
        self.load_steps.contains(step)
    }

    fn is_loading(&self) -> bool {
        self.load_steps.last().is_some_and(|&last| last != LoadStep::Finish)
    }

    fn take(&mut self, step: LoadStep) {
        self.load_steps.push(step);
        match step {
            LoadStep::Row { key, numbers: [.., 0], .. } => _ = self.records.remove(&key),
            LoadStep::Row { key, bytes, numbers: [created, modified, version] } => {
                let value = (modified as usize, bytes);
                self.records.insert(key, Arc::new(Record { created, modified, version, value }));
            }
            LoadStep::Advance(revision) => self.revision = revision,
            LoadStep::Begin | LoadStep::Finish => {}
        }
    }

    /// Applies `operation`, to which the real store answered `reply`.
    pub fn check_reply(&mut self, operation: &Operation, number: usize, reply: Bytes) {
        let outcome = records::decode_reply(reply);
        let reply = outcome.clone().and_then(Result::ok).unwrap_or_default();
        let is_at = |header: Option<ResponseHeader>, at| header.is_some_and(|it| it.revision == at);
        let is_right = match *operation {
            Operation::Load(step) if self.has_taken(&step) => true,
            Operation::Load(step) => {
                self.take(step);
                matches!(outcome, Some(Ok(_)))
            }
            Operation::Configure { .. } | Operation::Redeal(_) => true,
            _ if self.is_loading() => outcome == Some(Err(Rejection::Loading)),
            Operation::Put { key, bytes } => {
                self.put(key, (number, bytes));
                PutResponse::decode(reply).is_ok_and(|it| is_at(it.header, self.revision))
            }
            Operation::Swap { key, bytes, if_revision } => {
                let succeeds = self.revision_of(key) == if_revision;
                if succeeds {
                    self.put(key, (number, bytes));
                }
                let expected = succeeds.then(|| Vec::from_iter(self.key_value(key ^ 1)));
                TxnResponse::decode(reply).is_ok_and(|mut it| {
                    let read = match it.responses.pop().and_then(|last| last.response) {
                        Some(response_op::Response::ResponseRange(range)) => Some(range.kvs),
                        _ => None,
                    };
                    it.succeeded == succeeds && is_at(it.header, self.revision) && read == expected
                })
            }
            Operation::Delete { ref keys } => {
                let expected = Vec::from_iter(keys.clone().filter_map(|key| self.key_value(key)));
                let deleted = keys.clone().filter_map(|key| self.records.remove(&key)).count();
                self.revision += i64::from(deleted > 0);
                DeleteRangeResponse::decode(reply).is_ok_and(|it| {
                    it.deleted == deleted as i64
                        && is_at(it.header, self.revision)
                        && it.prev_kvs == expected
                })
            }
            // Whether it is rejected depends on the leader's clock. It changes no present record.
            Operation::Compact { .. } => true,
        };
        assert!(is_right, "P4: write {number} got a wrong answer");
    }

    /// Reads every record, as a client would.
    pub fn check_records(&self, snapshot: &Snapshot) -> store::Result<()> {
        let everything = Bytes::from_static(&[0]);
        let all =
            RangeRequest { key: everything.clone(), range_end: everything, ..Default::default() };
        let budget = Budget { keys: usize::MAX, response_bytes: usize::MAX };
        let all = Request::Range(all);
        let read = match records::read(&snapshot.in_memory(), &all, budget) {
            Err(Failure::Fault(store::Error::WouldBlock)) => records::read(snapshot, &all, budget),
            read => read,
        };
        let response = match read {
            Err(Failure::Rejected(Rejection::Loading)) if self.is_loading() => return Ok(()),
            Ok(_) if self.is_loading() => panic!("P4: a half-filled store answered a read"),
            Ok(response) => RangeResponse::decode(response).expect("a response decodes"),
            Err(Failure::Fault(fault)) => return Err(fault),
            Err(Failure::Rejected(rejection)) => panic!("P4: a read was rejected: {rejection}"),
        };
        let is_known = |it: &KeyValue| self.records.keys().any(|&key| key_bytes(key) == it.key);
        let expected = self.records.keys().filter_map(|&key| self.key_value(key));
        if !expected.eq(response.kvs.iter().cloned()) {
            assert!(response.kvs.iter().all(is_known), "P4: a deleted record is back");
            panic!("P1: a record does not read back as it was written");
        }
        let revision = response.header.map(|header| header.revision);
        assert!(revision == Some(self.revision), "P4: the revision is wrong");
        Ok(())
    }

    fn key_value(&self, key: u8) -> Option<KeyValue> {
        self.records.get(&key).map(|record| KeyValue {
            key: key_bytes(key),
            create_revision: record.created,
            mod_revision: record.modified,
            version: record.version,
            value: value_bytes(record.value),
            ..Default::default()
        })
    }

    fn put(&mut self, key: u8, value: (usize, usize)) {
        self.revision += 1;
        let unborn = Record { created: self.revision, modified: 0, version: 0, value };
        let old = self.records.get(&key).map_or(unborn, |record| **record);
        let new = Record { modified: self.revision, version: old.version + 1, value, ..old };
        self.records.insert(key, Arc::new(new));
    }
}

pub(super) fn key_bytes(key: u8) -> Bytes {
    [SECRET, &[b'a' + key]].concat().into()
}

pub(super) fn value_bytes((number, bytes): (usize, usize)) -> Bytes {
    let mut value = [SECRET, &number.to_le_bytes()].concat();
    let end = value.len() + bytes;
    if number.is_multiple_of(4) {
        value.extend(look_alike(number / 4, value.len()).iter().take(bytes));
    }
    value.resize(end, number as u8);
    value.into()
}
