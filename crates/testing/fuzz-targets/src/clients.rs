//! What a keeper reads of a client's call before that is a request.

use bytes::Bytes;
use etcd_api::decoders::{Fields, JsonMethod, count_operations, inflate, inflated_length};
use etcd_proto::TxnRequest;
use etcd_proto::request_op::Request::RequestTxn;
use http::{HeaderMap, HeaderName, HeaderValue};
use prost::Message;

use crate::{Target, join, split};

/// gRPC's, before each message.
const PREFIX_BYTES: usize = 5;
const TXN: &str = r#"{"compare":[{"key":"YQ==","target":"MOD","result":1,"mod_revision":"7"}],
    "success":[{"request_put":{"key":"YQ","value":"-_8=","lease":5,"prevKv":true}},
    {"requestTxn":{"failure":[{"request_delete_range":{"key":"YQ==","range_end":null}}]}}],
    "failure":[{"request_range":{"key":"YQ==","limit":"9","sort_order":"DESCEND"}}]}"#;

/// The input is a path and a body. A request must come out as whole gRPC messages.
pub const JSON: Target = Target {
    name: "json",
    seeds: || {
        let calls = [
            ("/v3/kv/txn", TXN),
            ("/v3/watch", r#"{"create_request":{"key":"YQ==","filters":["NOPUT",1]}} {}"#),
            ("/v3beta/lease/keepalive", "\u{feff}{\"ID\":\"-1\"}\r\n"),
            ("/v3/election/proclaim", r#"{"leader":{"key":"YQ==","rev":2},"other":[1.5e3]}"#),
        ];
        calls.map(|(path, body)| join([path.into(), body.into()])).into()
    },
    feed: |input| {
        let [path, body] = &split(input)[..] else { return false };
        let Some(method) = JsonMethod::at(&String::from_utf8_lossy(path)) else { return false };
        _ = method.response(body.clone());
        let Ok(messages) = method.requests(body) else { return false };
        let mut rest = &messages[..];
        while let Some(([0, length @ ..], after)) = rest.split_first_chunk::<PREFIX_BYTES>() {
            rest = &after[u32::from_be_bytes(*length) as usize..];
        }
        assert!(rest.is_empty() && !messages.is_empty());
        true
    },
};

pub const GZIP: Target = Target {
    name: "gzip",
    seeds: || vec![b"\x1f\x8b\x08\0\0\0\0\0\0\x03\x4b\x04\0\x43\xbe\xb7\xe8\x01\0\0\0".into()],
    feed: |input| inflated_length(input, 1 << 20).and_then(|it| inflate(input, it)).is_ok(),
};

/// The count by which a transaction is charged for memory must not be too low.
pub const OPERATIONS: Target = Target {
    name: "operations",
    seeds: || {
        let framed = JsonMethod::at("/v3/kv/txn").unwrap().requests(TXN.as_bytes()).unwrap();
        vec![framed[PREFIX_BYTES..].into()]
    },
    feed: |input| {
        let counted = count_operations(input);
        TxnRequest::decode(input).map(|txn| assert!(operations_of(&txn) <= counted)).is_ok()
    },
};

/// The input is a header's name, its value, another name, and so on.
pub const METADATA: Target = Target {
    name: "metadata",
    seeds: || {
        let fields = [
            ["blindlog-request-id", "01a27f3c-5d10-7b2e-8c41-9f2c41d07be3"],
            ["blindlog-shard", "3"],
            ["blindlog-user", "dr.okafor"],
            ["grpc-timeout", "12000m"],
            ["user-agent", "grpc-node-js/1.9"],
        ];
        vec![join(fields.as_flattened().iter().map(|&it| it.into()))]
    },
    feed: |input| {
        let field = |[name, value]: &[Bytes; 2]| {
            HeaderName::from_bytes(name).ok().zip(HeaderValue::from_bytes(value).ok())
        };
        let headers = HeaderMap::from_iter(split(input).as_chunks().0.iter().filter_map(field));
        let (client, put) = (("clinic", Default::default()), crate::stores::put("a"));
        Fields::of(&headers)
            .metadata()
            .request_ids(client, &put, b"")
            .is_ok_and(|it| !it.is_empty())
    },
};

fn operations_of(txn: &TxnRequest) -> usize {
    let each = txn.success.iter().chain(&txn.failure).map(|it| match &it.request {
        Some(RequestTxn(inner)) => 1 + operations_of(inner),
        _ => 1,
    });
    txn.compare.len() + each.sum::<usize>()
}
