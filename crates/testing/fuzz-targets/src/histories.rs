//! Histories that mix leases, erasures, request ids and compaction, or that an import brings.
//! Whatever they are, ranges, counts and leases must agree with each other.

use std::time::Duration;

use bytes::Bytes;
use etcd_proto::load_request::Step;
use etcd_proto::*;
use prost::Message;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use records::leases::{Actor, Call, Reply};
use records::{Budget, Failure, Request, RequestId};

use crate::fixture::store_options;
use crate::stores::{Store, records};
use crate::{Target, join, split};

const BUDGET: Budget = Budget { keys: 100_000, response_bytes: 1 << 18 };
const STEPS_MAX: usize = 48;
const LEASES: u8 = 3;

/// Each three bytes are a command. The first says which, and whether it ends a batch or a term.
pub const FEATURES: Target = Target {
    name: "features",
    seeds: || {
        let random = |seed| StdRng::seed_from_u64(seed).random::<[u8; 3 * STEPS_MAX]>();
        (0..8).map(|seed| random(seed).into()).collect()
    },
    feed: |input| {
        let (mut store, mut batch) = (counting_store(), Vec::new());
        let mut executor = store.executor(records());
        for &[kind, key, number] in input.as_chunks().0.iter().take(STEPS_MAX) {
            batch.push(command(kind % 16, key, number));
            if kind >= 64 {
                store.run(&mut executor, std::mem::take(&mut batch), None).unwrap();
            }
            if kind >= 250 {
                store.parts.settle().unwrap();
                executor = store.executor(records());
            }
        }
        check(store)
    },
};

/// Each piece is a step of an import or a restore.
pub const LOADS: Target = Target {
    name: "loads",
    seeds: || {
        let rows = |mod_revision, version, lease| {
            let (key, value) = ("a/b".into(), "value".into());
            let kv = KeyValue {
                key,
                value,
                create_revision: 2,
                mod_revision,
                version,
                lease,
                ..Default::default()
            };
            LoadRows { rows: vec![LoadRow { kv: Some(kv), place: 0 }], branches: Vec::new() }
        };
        let steps = [
            Step::Begin(LoadBegin { origin: "etcd".into(), previous_run: 0 }),
            Step::Records(rows(2, 1, 1)),
            Step::Advance(3),
            Step::Changes(rows(4, 2, 2)),
            Step::Leases(LoadLeases { leases: vec![LeaseGrantRequest { ttl: 9, id: 2 }] }),
            Step::Advance(4),
            Step::Compact(3),
            Step::Checked(true),
            Step::Finish(true),
        ];
        let request = |step| LoadRequest { shard: 0, run: 1, step: Some(step) }.encode_to_vec();
        vec![join(steps.map(request))]
    },
    feed: |input| {
        let mut store = counting_store();
        for request in split(input).into_iter().flat_map(LoadRequest::decode).take(STEPS_MAX) {
            let mut command = Vec::new();
            records::load_command(&request, &mut command);
            store.execute(records(), command.into()).unwrap();
        }
        check(store)
    },
};

fn counting_store() -> Store {
    let options =
        store::Options { derive: Some(records::derive), counted_rows_max: 2, ..store_options() };
    let mut store = Store::open(Default::default(), Default::default(), options).unwrap();
    store.batch_time = Some(Duration::from_millis(300));
    store
}

fn command(kind: u8, key: u8, number: u8) -> Bytes {
    let (prefix, id) = (Bytes::from(format!("{}/", key % 3)), i64::from(number % LEASES));
    let (key, mut command) = (Bytes::from(format!("{}/{}", key % 3, key % 7)), Vec::new());
    let request = match kind {
        0..=7 => {
            let (value, lease) = (key.clone(), if kind < 3 { id } else { 0 });
            Request::Put(PutRequest { key, value, lease, prev_kv: true, ..Default::default() })
        }
        8 => Request::DeleteRange(DeleteRangeRequest { key, ..Default::default() }),
        9 => {
            Request::DeleteRange(DeleteRangeRequest { key: prefix, range_end: key, prev_kv: true })
        }
        10 => Request::Compact(CompactionRequest { revision: i64::from(number / 8) }),
        _ => {
            let by = Actor::Administrator;
            match kind {
                11 | 12 => Call::Grant {
                    id,
                    ttl: 2,
                    owner: "ada".into(),
                    takes_any_id: false,
                    is_upgraded_everywhere: true,
                }
                .encode(&mut command),
                13 => Call::Renew { ids: vec![id], by }.encode(&mut command),
                14 => Call::Revoke { id, by, revoker: "ada".into() }.encode(&mut command),
                _ => {
                    let request = EraseRequest { id: number.into(), prefix, ..Default::default() };
                    records::erase_command(&request, &mut command)
                }
            }
            return command.into();
        }
    };
    let encoded = request.encode();
    if number >= 128 {
        let id = RequestId::new(("ada", Default::default()), &[number], &request, &encoded);
        id.unwrap().encode(&mut command);
    }
    [&command[..], &encoded].concat().into()
}

/// Returns false if the store is closed to clients.
fn check(mut store: Store) -> bool {
    let snapshot = store.reader.snapshot();
    let range = |revision, limit| {
        let (key, range_end) = ("\0".into(), "\0".into());
        let range = RangeRequest { key, range_end, revision, limit, ..Default::default() };
        match records::read(&snapshot, &Request::Range(range), BUDGET) {
            Ok(response) => Some(RangeResponse::decode(response).unwrap()),
            Err(Failure::Rejected(_)) => None,
            Err(Failure::Fault(fault)) => panic!("{fault}"),
        }
    };
    let Some(present) = range(0, 0) else { return false };
    for revision in (1..=present.header.unwrap().revision).rev().take(STEPS_MAX) {
        let listed = range(revision, 0).map(|it| it.kvs.len() as i64);
        assert_eq!(range(revision, 1).map(|it| it.count), listed);
    }
    let inspect = |id: u8| {
        let mut command = Vec::new();
        Call::Inspect { id: id.into(), with_keys: true }.encode(&mut command);
        command.into()
    };
    let mut executor = store.executor(records());
    let replies = store.run(&mut executor, (1..LEASES).map(inspect).collect(), None).unwrap();
    for (id, reply) in (1..).zip(replies) {
        let reply = Reply::decode(&records::decode_reply(reply).unwrap().unwrap()).unwrap();
        assert!(present.kvs.iter().filter(|it| it.lease == id).map(|it| &it.key).eq(&reply.keys));
    }
    true
}
