//! A call's [`Head`] is what its path and headers ask for. They are read once, when it arrives.

use bytes::Bytes;
use records::Request::{Compact, DeleteRange, Put, Range, Txn};
use tonic::Status;

use crate::elections::ElectionMethod;
use crate::grpc::decode;
use crate::leases::LeaseMethod;
use crate::metadata::{Fields, Metadata};
use crate::not_grpc::Fault;
use crate::{errors, gateway, token};

/// Room for a large token. As HTTP/2 counts them, with 32 bytes for each field.
const METADATA_BYTES_MAX: usize = 32 << 10;
/// However short, each takes memory before the call has been charged for any.
const METADATA_FIELDS_MAX: usize = 512;

pub struct Head {
    pub route: Route,
    pub metadata: Metadata,
    /// As HTTP/2 counts them.
    pub bytes: usize,
    /// See [`Fault::reads_status`].
    pub reads_status: bool,
}

pub enum Route {
    /// One request and one response.
    Unary(Method),
    RangeStream,
    Observe,
    Watch,
    LeaseKeepAlive,
    Gateway,
    Health {
        is_watch: bool,
    },
    /// It is gRPC, for a method that is not served.
    Unsupported(Status),
    NotGrpc(Fault, Option<Status>),
}

#[derive(Clone, Copy)]
pub enum Method {
    Kv(KvMethod),
    Cluster(Question),
    Election(ElectionMethod),
}

#[derive(Clone, Copy, PartialEq)]
pub enum KvMethod {
    Range,
    Put,
    DeleteRange,
    Txn,
    Compact,
}

/// The audit trail has these names.
#[derive(Clone, Copy, Debug)]
pub enum Question {
    MemberList,
    Alarm,
    Status,
    MoveLeader,
    Load,
    Lease(LeaseMethod),
    Erase,
    Erasures,
    Flush,
    Search,
}

impl Head {
    /// Fails if the call is refused for its metadata.
    pub fn of<Body>(call: &mut http::Request<Body>) -> Result<Self, Status> {
        let mut fields = Fields::of(call.headers());
        if fields.has_token {
            token::unpack(call);
            fields = Fields::of(call.headers());
        }
        fields.check_user()?;
        let (path, host) = (call.uri().path_and_query(), call.uri().authority());
        let bytes = fields.bytes
            + path.map_or(0, |it| it.as_str().len())
            + host.map_or(0, |it| it.as_str().len());
        let count = call.headers().len();
        if bytes > METADATA_BYTES_MAX || count > METADATA_FIELDS_MAX {
            return Err(Status::invalid_argument(format!(
                "blindlog: the call's metadata has {bytes} bytes in {count} fields, and may have \
                 {METADATA_BYTES_MAX} in {METADATA_FIELDS_MAX}"
            )));
        }
        let reads_status = Fault::reads_status(call);
        let route = Route::of(call, reads_status);
        Ok(Self { route, metadata: fields.metadata(), bytes, reads_status })
    }
}

impl Route {
    fn of<Body>(call: &http::Request<Body>, reads_status: bool) -> Self {
        let (fault, route) = (Fault::of(call), Self::at(call.uri().path()));
        match (fault, route) {
            (None, route @ Self::Unary(_)) => route,
            _ if gateway::serves(call) => Self::Gateway,
            (fault, Self::Unsupported(status)) if !reads_status => {
                Self::NotGrpc(fault.unwrap_or(Fault::Path), Some(status))
            }
            (Some(fault), _) => Self::NotGrpc(fault, None),
            (None, Self::RangeStream | Self::Observe) if !reads_status => {
                Self::NotGrpc(Fault::Path, Some(errors::unsupported(call.uri().path())))
            }
            (None, route) => route,
        }
    }

    fn at(path: &str) -> Self {
        use Method::{Cluster, Election, Kv};
        Self::Unary(match path.strip_prefix("/etcdserverpb.").unwrap_or(path) {
            "KV/Range" => Kv(KvMethod::Range),
            "KV/Put" => Kv(KvMethod::Put),
            "KV/DeleteRange" => Kv(KvMethod::DeleteRange),
            "KV/Txn" => Kv(KvMethod::Txn),
            "KV/Compact" => Kv(KvMethod::Compact),
            "Cluster/MemberList" => Cluster(Question::MemberList),
            "Maintenance/Alarm" => Cluster(Question::Alarm),
            "Maintenance/Status" => Cluster(Question::Status),
            "Lease/LeaseGrant" => Cluster(Question::Lease(LeaseMethod::Grant)),
            "Lease/LeaseRevoke" => Cluster(Question::Lease(LeaseMethod::Revoke)),
            "Lease/LeaseTimeToLive" => Cluster(Question::Lease(LeaseMethod::TimeToLive)),
            "Lease/LeaseLeases" => Cluster(Question::Lease(LeaseMethod::Leases)),
            "Eraser/Erase" => Cluster(Question::Erase),
            "Eraser/List" => Cluster(Question::Erasures),
            "Maintenance/MoveLeader" => Cluster(Question::MoveLeader),
            "/v3lockpb.Lock/Lock" => Election(ElectionMethod::Lock),
            "/v3lockpb.Lock/Unlock" => Election(ElectionMethod::Unlock),
            "/v3electionpb.Election/Campaign" => Election(ElectionMethod::Campaign),
            "/v3electionpb.Election/Proclaim" => Election(ElectionMethod::Proclaim),
            "/v3electionpb.Election/Leader" => Election(ElectionMethod::Leader),
            "/v3electionpb.Election/Resign" => Election(ElectionMethod::Resign),
            "Trail/Flush" => Cluster(Question::Flush),
            "Trail/Search" => Cluster(Question::Search),
            "Loader/Load" => Cluster(Question::Load),
            "KV/RangeStream" => return Self::RangeStream,
            "Watch/Watch" => return Self::Watch,
            "Lease/LeaseKeepAlive" => return Self::LeaseKeepAlive,
            "/v3electionpb.Election/Observe" => return Self::Observe,
            "/grpc.health.v1.Health/Check" => return Self::Health { is_watch: false },
            "/grpc.health.v1.Health/Watch" => return Self::Health { is_watch: true },
            _ => return Self::Unsupported(errors::unsupported(path)),
        })
    }

    /// For metrics. A client chooses the path, so that must never become a label itself.
    pub fn label(&self) -> &'static str {
        match self {
            Self::Unary(Method::Kv(KvMethod::Range)) => "range",
            Self::Unary(Method::Kv(KvMethod::Put)) => "put",
            Self::Unary(Method::Kv(KvMethod::DeleteRange)) => "delete",
            Self::Unary(Method::Kv(KvMethod::Txn)) => "txn",
            Self::Unary(Method::Kv(KvMethod::Compact)) => "compact",
            Self::RangeStream => "range_stream",
            _ => "other",
        }
    }
}

impl KvMethod {
    pub fn decode(self, message: Bytes) -> Result<records::Request, Status> {
        match self {
            Self::Range => decode(message).map(Range),
            Self::Put => decode(message).map(Put),
            Self::DeleteRange => decode(message).map(DeleteRange),
            Self::Txn => decode(message).map(Txn),
            Self::Compact => decode(message).map(Compact),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GRPC: [(&str, &str); 2] = [("content-type", "application/grpc"), ("te", "trailers")];

    fn head(path: &str, fields: &[(&str, &str)]) -> Result<Head, Status> {
        let call = fields.iter().fold(http::Request::post(path), |it, &(a, b)| it.header(a, b));
        Head::of(&mut call.body(()).unwrap())
    }

    #[test]
    fn a_caller_that_reads_no_status_is_told_of_an_unknown_method_by_http() {
        let route = |path, fields| head(path, fields).unwrap().route;
        assert_eq!(route("/etcdserverpb.KV/Put", &GRPC[..1]).label(), "put");
        assert!(matches!(route("/a/b", &GRPC), Route::Unsupported(_)));
        assert!(matches!(route("/a/b", &GRPC[..1]), Route::NotGrpc(Fault::Path, Some(_))));
        assert!(matches!(route("/v3/kv/put", &[]), Route::Gateway));
        let untyped = route("/etcdserverpb.KV/Put", &GRPC[1..]);
        assert!(matches!(untyped, Route::NotGrpc(Fault::ContentType, None)));
    }

    #[test]
    fn a_user_may_be_repeated_but_not_contradicted_or_too_long_even_in_a_token() {
        let is_taken = |fields: &[_]| head("/etcdserverpb.KV/Put", fields).is_ok();
        let (ann, bob) = (("blindlog-user", "ann"), ("blindlog-user", "bob"));
        let long = format!("blindlog-user={}", "a".repeat(257));
        assert!(is_taken(&[ann, ann]) && is_taken(&[ann, ("token", &long)]));
        assert!(!is_taken(&[ann, ann, bob]) && !is_taken(&[("token", &long)]));
    }
}
