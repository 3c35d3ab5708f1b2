//! etcd's JSON gateway, with `/health` and `/version`.
//!
//! It turns each request into a gRPC call, and makes that through a [pipe] in the caller's name. So
//! rights, limits and answers are those of gRPC, and nothing here reads a record's meaning.

pub mod http1;
pub mod http2;
pub mod methods;
mod pipe;
mod spelling;

use std::sync::Arc;

use bytes::Bytes;
use futures_util::stream::{self, BoxStream};
use futures_util::{Stream, StreamExt, TryStreamExt};
use http::header::{CONTENT_LENGTH, CONTENT_TYPE, ORIGIN};
use http::request::Parts;
use http::{HeaderMap, HeaderName, Response, StatusCode};
use serde_json::{Value, json};
use tokio::time::{Instant, timeout, timeout_at};
use tonic::{Code, Status};

use crate::cluster::ETCD_RELEASE;
use crate::grpc::{MESSAGE_BYTES_MAX, STALL_TIMEOUT, holding};
use crate::not_grpc::{self, Fault};
use crate::pool::Grant;
use crate::quota::SMALL_BYTES_MAX;
use methods::Method;
pub use pipe::Gateway;

type Answer = Response<BoxStream<'static, Bytes>>;

enum Route {
    Version,
    Health,
    Liveness,
    Call(&'static Method),
}

impl Route {
    fn of(verb: &http::Method, path: &str, headers: &HeaderMap) -> Option<Self> {
        let is_grpc = headers
            .get(CONTENT_TYPE)
            .is_some_and(|it| it.as_bytes().starts_with(b"application/grpc"));
        match (verb.as_str(), path) {
            _ if is_grpc => None,
            ("GET", "/version") => Some(Self::Version),
            ("GET", "/health" | "/readyz") => Some(Self::Health),
            ("GET", "/livez") => Some(Self::Liveness),
            ("POST", _) => Method::at(path).map(Self::Call),
            _ => None,
        }
    }
}

pub fn serves<Body>(call: &http::Request<Body>) -> bool {
    Route::of(call.method(), call.uri().path(), call.headers()).is_some()
}

impl Gateway {
    async fn answer<E>(
        self: Arc<Self>,
        head: Parts,
        body: impl Stream<Item = Result<Bytes, E>>,
    ) -> Answer {
        let answering = async {
            let (json, _room) = self.read(body).await?;
            Ok(match Route::of(&head.method, head.uri.path(), &head.headers) {
                None => {
                    let (status, text) = Fault::of_http1(&head).explain();
                    whole(status, not_grpc::TEXT, text.into())
                }
                // Any page could make a browser that holds a certificate send it.
                Some(_) if head.headers.contains_key(ORIGIN) => {
                    return Err(Status::permission_denied(
                        "blindlog: web pages may not call this port",
                    ));
                }
                Some(Route::Version) => {
                    let (minor, _) = ETCD_RELEASE.rsplit_once('.').expect("it has three parts");
                    object(
                        StatusCode::OK,
                        json!({ "etcdserver": ETCD_RELEASE, "etcdcluster": format!("{minor}.0") }),
                    )
                }
                Some(Route::Liveness) => whole(StatusCode::OK, not_grpc::TEXT, "ok\n".into()),
                Some(Route::Health) => self.health().await,
                Some(Route::Call(method)) => self.translate(method, &head.headers, json).await?,
            })
        };
        answering.await.unwrap_or_else(|status: Status| {
            let (text, code) = (status.message(), status.code());
            object(
                http_status(code),
                json!({ "error": text, "code": code as i32, "message": text }),
            )
        })
    }

    async fn read<E>(
        &self,
        body: impl Stream<Item = Result<Bytes, E>>,
    ) -> Result<(Bytes, Grant), Status> {
        let (quota, cut_short) = (&self.connection.quota, || {
            Status::invalid_argument("blindlog: the request was cut short")
        });
        let (mut body, mut json, mut room) =
            (std::pin::pin!(body.map_err(|_| cut_short())), Vec::new(), quota.unread(0)?);
        while let Some(piece) =
            timeout(STALL_TIMEOUT, body.try_next()).await.map_err(|_| cut_short())??
        {
            // Base64 adds a third, and names and spaces some more.
            if json.len() + piece.len()
                > 2 * self.connection.api.txn_limits().bytes.max(MESSAGE_BYTES_MAX)
            {
                return Err(methods::too_large());
            }
            // The text, and the message that is made of it.
            drop(quota.unread(2 * piece.len())?);
            room.overdraw(2 * piece.len());
            json.extend_from_slice(&piece);
        }
        Ok((json.into(), room))
    }

    async fn translate(
        self: &Arc<Self>,
        method: &'static Method,
        headers: &HeaderMap,
        json: Bytes,
    ) -> Result<Answer, Status> {
        let deadline = crate::grpc::deadline(headers);
        let requests = self.convert(json, |json| method.requests(&json)).await?;
        let gateway = self.clone();
        let to_json = move |(message, mut room): (Bytes, Grant)| {
            let gateway = gateway.clone();
            async move {
                let json = gateway.convert(message, |it| method.response(it)).await?;
                let lacking = room.shrink_to(json.len());
                room.overdraw(lacking);
                Ok(holding(json, room))
            }
        };
        let (head, responses) =
            within(deadline, self.call(method, metadata(headers), requests)).await??;
        let responses = all_within(deadline, responses.and_then(to_json).boxed()).fuse().boxed();
        if !method.is_stream {
            let json = only(responses).await?;
            let mut answer = whole(StatusCode::OK, "application/json", json);
            answer.headers_mut().extend(metadata(&head));
            return Ok(answer);
        }
        // As in etcd, a stream that fails before its first line has that error's status.
        let (first, rest) = responses.into_future().await;
        let failure = first.as_ref().and_then(|it| it.as_ref().err());
        let status = failure.map_or(StatusCode::OK, |it| http_status(it.code()));
        let lines = stream::iter(first).chain(rest).map(|line| {
            line.unwrap_or_else(|status| {
                let (text, code) = (status.message(), status.code() as i32);
                format!(
                    "{}\n",
                    json!({ "error": { "code": code, "grpc_code": code, "message": text } })
                )
                .into()
            })
        });
        Ok(Response::builder()
            .status(status)
            .header(CONTENT_TYPE, "application/json")
            .body(lines.boxed())
            .expect("the headers are constant"))
    }

    /// A large one would hold up the other clients of this thread.
    async fn convert(
        &self,
        from: Bytes,
        convert: impl FnOnce(Bytes) -> Result<Bytes, Status> + Send + 'static,
    ) -> Result<Bytes, Status> {
        if from.len() <= SMALL_BYTES_MAX {
            return convert(from);
        }
        self.connection.api.large_calls.clone().run(async { convert(from) }).await
    }

    /// As in etcd, it takes a leader and no alarm.
    async fn health(&self) -> Answer {
        let alarms = async {
            let method = Method::at("/v3/maintenance/alarm").expect("it is listed");
            let (_, responses) =
                self.call(method, HeaderMap::new(), methods::EMPTY_MESSAGE).await?;
            let (message, _) = only(responses).await?;
            crate::grpc::decode::<etcd_proto::AlarmResponse>(message)
        };
        let reason = match alarms.await {
            Ok(found) if found.alarms.is_empty() => {
                return object(StatusCode::OK, json!({ "health": "true", "reason": "" }));
            }
            Ok(_) => "ALARM NOSPACE".to_owned(),
            Err(status) => status.message().to_owned(),
        };
        object(StatusCode::SERVICE_UNAVAILABLE, json!({ "health": "false", "reason": reason }))
    }
}

async fn only<T>(responses: impl Stream<Item = Result<T, Status>>) -> Result<T, Status> {
    responses.try_collect::<Vec<_>>().await?.pop().ok_or_else(crate::errors::unknown_outcome)
}

/// A client of gRPC gives up its call by itself. For one of JSON the gateway does, as etcd's does.
async fn within<T>(deadline: Option<Instant>, step: impl Future<Output = T>) -> Result<T, Status> {
    let Some(deadline) = deadline else { return Ok(step.await) };
    let too_late = || Status::deadline_exceeded("context deadline exceeded");
    // A timer never stops a step that is ready, and a busy stream's always are.
    if Instant::now() >= deadline {
        return Err(too_late());
    }
    timeout_at(deadline, step).await.map_err(|_| too_late())
}

fn all_within(
    deadline: Option<Instant>,
    responses: BoxStream<'static, Result<Bytes, Status>>,
) -> impl Stream<Item = Result<Bytes, Status>> {
    stream::try_unfold(responses, move |mut rest| async move {
        Ok(within(deadline, rest.try_next()).await??.map(|next| (next, rest)))
    })
}

/// Ours, with or without the prefix that etcd's gateway wants.
fn metadata(headers: &HeaderMap) -> HeaderMap {
    let ours = headers.iter().filter_map(|(name, value)| {
        let name = name.as_str().trim_start_matches("grpc-metadata-");
        let name = HeaderName::try_from(name).ok().filter(|_| name.starts_with("blindlog-"))?;
        Some((name, value.clone()))
    });
    ours.collect()
}

fn object(status: StatusCode, json: Value) -> Answer {
    whole(status, "application/json", json.to_string().into())
}

fn whole(status: StatusCode, kind: &'static str, body: Bytes) -> Answer {
    let head = Response::builder()
        .status(status)
        .header(CONTENT_TYPE, kind)
        .header(CONTENT_LENGTH, body.len());
    head.body(stream::iter([body]).boxed()).expect("the headers are constant")
}

/// As `google.rpc.Code` documents them.
fn http_status(code: Code) -> StatusCode {
    match code {
        Code::InvalidArgument | Code::FailedPrecondition | Code::OutOfRange => {
            StatusCode::BAD_REQUEST
        }
        Code::PermissionDenied => StatusCode::FORBIDDEN,
        Code::NotFound => StatusCode::NOT_FOUND,
        Code::AlreadyExists | Code::Aborted => StatusCode::CONFLICT,
        Code::ResourceExhausted => StatusCode::TOO_MANY_REQUESTS,
        Code::Unimplemented => StatusCode::NOT_IMPLEMENTED,
        Code::DeadlineExceeded => StatusCode::GATEWAY_TIMEOUT,
        Code::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        _ => StatusCode::INTERNAL_SERVER_ERROR,
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_stream_that_always_has_a_response_ready_ends_at_its_deadline() {
        let (patience, busy) = (Duration::from_secs(1), stream::repeat(Ok(Bytes::new())).boxed());
        let mut responses = all_within(Some(Instant::now() + patience), busy).boxed();
        assert!(responses.try_next().await.is_ok());
        tokio::time::advance(patience).await;
        let last = responses.try_next().await;
        assert_eq!(last.map_err(|it| it.code()), Err(Code::DeadlineExceeded));
    }
}
