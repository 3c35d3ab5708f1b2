//! The part of etcd's v3 gRPC API that blindlog speaks: messages, and stubs for both ends.
//!
//! Keys and values are `Bytes`, so decoding them from `Bytes` copies nothing. No message
//! implements `Debug`, so none can end up in a log by accident.

tonic::include_proto!("etcdserverpb");

#[allow(clippy::all, reason = "it is generated")]
mod json {
    use super::*;

    include!(concat!(env!("OUT_DIR"), "/etcdserverpb.serde.rs"));
}
