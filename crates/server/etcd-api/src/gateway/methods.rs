//! The gateway's paths, and how each turns JSON into gRPC's messages and back.

use bytes::{BufMut, Bytes};
use etcd_proto::*;
use prost::Message;
use records::Rejection;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tonic::Status;

use super::spelling;
use crate::{errors, grpc};

/// With gRPC's prefix.
pub const EMPTY_MESSAGE: Bytes = Bytes::from_static(&[0; 5]);
/// Objects and their members. One can take 700 bytes once decoded, and an operation has up to ten.
const ITEMS_MAX: usize = 300_000;

pub struct Method {
    paths: &'static [&'static str],
    pub grpc: &'static str,
    pub is_stream: bool,
    encode: fn(&[u8]) -> serde_json::Result<Vec<Vec<u8>>>,
    decode: fn(Bytes, &mut Vec<u8>) -> Result<(), Status>,
}

static METHODS: &[Method] = &[
    unary::<RangeRequest, RangeResponse>(&["kv/range"], "KV/Range"),
    unary::<PutRequest, PutResponse>(&["kv/put"], "KV/Put"),
    unary::<DeleteRangeRequest, DeleteRangeResponse>(&["kv/deleterange"], "KV/DeleteRange"),
    unary::<TxnRequest, TxnResponse>(&["kv/txn"], "KV/Txn"),
    unary::<CompactionRequest, CompactionResponse>(&["kv/compaction"], "KV/Compact"),
    streamed::<WatchRequest, WatchResponse>(&["watch"], "Watch/Watch"),
    unary::<LeaseGrantRequest, LeaseGrantResponse>(&["lease/grant"], "Lease/LeaseGrant"),
    unary::<LeaseRevokeRequest, LeaseRevokeResponse>(
        &["lease/revoke", "kv/lease/revoke"],
        "Lease/LeaseRevoke",
    ),
    streamed::<LeaseKeepAliveRequest, LeaseKeepAliveResponse>(
        &["lease/keepalive"],
        "Lease/LeaseKeepAlive",
    ),
    unary::<LeaseTimeToLiveRequest, LeaseTimeToLiveResponse>(
        &["lease/timetolive", "kv/lease/timetolive"],
        "Lease/LeaseTimeToLive",
    ),
    unary::<LeaseLeasesRequest, LeaseLeasesResponse>(
        &["lease/leases", "kv/lease/leases"],
        "Lease/LeaseLeases",
    ),
    unary::<CampaignRequest, LockResponse>(&["lock/lock"], "v3lockpb.Lock/Lock"),
    unary::<UnlockRequest, CampaignResponse>(&["lock/unlock"], "v3lockpb.Lock/Unlock"),
    unary::<CampaignRequest, CampaignResponse>(
        &["election/campaign"],
        "v3electionpb.Election/Campaign",
    ),
    unary::<ProclaimRequest, CampaignResponse>(
        &["election/proclaim"],
        "v3electionpb.Election/Proclaim",
    ),
    unary::<ProclaimRequest, CampaignResponse>(
        &["election/resign"],
        "v3electionpb.Election/Resign",
    ),
    unary::<LeaderRequest, LeaderResponse>(&["election/leader"], "v3electionpb.Election/Leader"),
    streamed::<LeaderRequest, LeaderResponse>(
        &["election/observe"],
        "v3electionpb.Election/Observe",
    ),
    unary::<MemberListRequest, MemberListResponse>(&["cluster/member/list"], "Cluster/MemberList"),
    unary::<AlarmRequest, AlarmResponse>(&["maintenance/alarm"], "Maintenance/Alarm"),
    unary::<StatusRequest, StatusResponse>(&["maintenance/status"], "Maintenance/Status"),
    unary::<MoveLeaderRequest, MoveLeaderResponse>(
        &["maintenance/transfer-leadership"],
        "Maintenance/MoveLeader",
    ),
];

impl Method {
    pub fn at(path: &str) -> Option<&'static Self> {
        let rest = ["/v3/", "/v3beta/", "/v3alpha/"].iter().find_map(|it| path.strip_prefix(it))?;
        METHODS.iter().find(|it| it.paths.contains(&rest))
    }

    /// The body of the gRPC call.
    pub fn requests(&self, json: &[u8]) -> Result<Bytes, Status> {
        if json.iter().filter(|&&it| matches!(it, b'{' | b'[' | b',')).count() > ITEMS_MAX {
            return Err(too_large());
        }
        let json = json.strip_prefix("\u{feff}".as_bytes()).unwrap_or(json);
        let unreadable = |why: &dyn std::fmt::Display| {
            Status::invalid_argument(format!(
                "blindlog: cannot read the JSON, in which keys and values are base64: {:.300}",
                why.to_string()
            ))
        };
        let messages = (self.encode)(json).map_err(|error| unreadable(&error))?;
        match messages.len() {
            0 => return Ok(EMPTY_MESSAGE),
            2.. if !self.is_stream => return Err(unreadable(&"this path takes one object")),
            _ => {}
        }
        let mut body = Vec::new();
        for message in messages {
            body.put_u8(0);
            body.put_u32(u32::try_from(message.len()).expect("its text was bounded"));
            body.extend(message);
        }
        Ok(body.into())
    }

    /// In a stream, each is a line.
    pub fn response(&self, message: Bytes) -> Result<Bytes, Status> {
        let (before, after) = if self.is_stream { ("{\"result\":", "}\n") } else { ("", "") };
        let mut json = Vec::with_capacity(message.len() * 3 / 2);
        json.extend(before.bytes());
        (self.decode)(message, &mut json)?;
        json.extend(after.bytes());
        Ok(json.into())
    }
}

pub fn too_large() -> Status {
    errors::rejected(Rejection::RequestTooLarge)
}

const fn unary<In: Message + DeserializeOwned, Out: Message + Default + Serialize>(
    paths: &'static [&'static str],
    grpc: &'static str,
) -> Method {
    Method {
        paths,
        grpc,
        is_stream: false,
        encode: |json| {
            let requests = spelling::plainest(json)?.into_iter();
            requests.map(|it| Ok(In::deserialize(it)?.encode_to_vec())).collect()
        },
        decode: |message, json| {
            serde_json::to_writer(json, &grpc::decode::<Out>(message)?)
                .map_err(|it| Status::internal(it.to_string()))
        },
    }
}

const fn streamed<In: Message + DeserializeOwned, Out: Message + Default + Serialize>(
    paths: &'static [&'static str],
    grpc: &'static str,
) -> Method {
    Method { is_stream: true, ..unary::<In, Out>(paths, grpc) }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// RV4
    #[test]
    fn what_etcd_takes_means_the_same_as_its_plainest_spelling() {
        let read = |json: &str| Method::at("/v3/kv/range").unwrap().requests(json.as_bytes()).ok();
        let plain = read(r#"{"key": "YWJjZGVm", "limit": 1000, "revision": 60}"#).unwrap();
        assert_eq!(
            read(r#"{"key": "YWJj\r\nZGVm\n", "limit": 1e3, "revision": 60.0}"#),
            Some(plain)
        );
        assert_eq!(
            read(r#"{"limit": 9007199254740993}"#),
            read(r#"{"limit": "9007199254740993"}"#)
        );
        assert_eq!(read(r#"{"limit": 1.5}"#), None);
    }

    fn read<T: Message + Default>(path: &str, json: &str) -> Result<T, Status> {
        Ok(T::decode(Method::at(path).unwrap().requests(json.as_bytes())?.slice(5..)).unwrap())
    }

    #[test]
    fn a_number_is_read_exactly_or_refused() {
        let id = |number: &str| {
            let json = format!(r#"{{"note": "\\\"1.5\\\\", "other": 0.5, "ID": {number}}}"#);
            read::<LeaseGrantRequest>("/v3/lease/grant", &json).ok().map(|it| it.id)
        };
        let large = (1_810_000_000_000_000..).take(500).chain(((1 << 53) - 500..).take(1000));
        for number in large.chain([i64::MIN, -1, i64::MAX]) {
            for spelling in ["", ".0", ".000E0", "00e-2"].map(|it| format!("{number}{it}")) {
                assert_eq!(id(&spelling), Some(number), "{spelling}");
            }
        }
        for (spelling, number) in [("-0", 0), ("0.0e99999999999", 0), ("0.012e+3", 12)] {
            assert_eq!(id(spelling), Some(number), "{spelling}");
        }
        let inexact = ["1.0000000000000000001", "9007199254740992.5", "1e-400", "1e-99999999999"];
        let too_large = ["9223372036854775808", "-9223372036854775809.0", "1e19", "1e99999999999"];
        let malformed = ["01.0", "1.", "1e", "-", "1.0.0", "1-1", "-.0", r#""6\n0""#];
        for spelling in [&inexact[..], &too_large, &malformed].concat() {
            assert_eq!(id(spelling), None, "{spelling}");
        }
    }

    #[test]
    fn a_field_that_is_given_twice_is_refused() {
        let compare = r#""compare": [{"key": "YQ==", "target": "VERSION", "version": 7}]"#;
        let txn = |fields: &str| read::<TxnRequest>("/v3/kv/txn", &format!("{{{fields}}}"));
        assert_eq!(txn(&format!(r#"{compare}, "failure": null"#)).unwrap().compare.len(), 1);
        for fields in [
            &format!(r#"{compare}, "compare": []"#)[..],
            &format!(r#"{compare}, "compare": null"#),
            &format!(r#"{compare}, "comp\u0061re": []"#),
            r#""compare": [{"version": 1, "mod_revision": 2}]"#,
            r#""success": [{"request_put": {"key": "YQ==", "key": "Yg=="}}]"#,
            r#""success": [{"request_put": {}, "requestPut": {}}]"#,
        ] {
            assert!(txn(fields).err().unwrap().message().contains("duplicate field"), "{fields}");
        }
    }
}
