//! A connection that speaks HTTP/1, and so can only be for the gateway.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{Stream, StreamExt};
use http::header::{CONNECTION, HeaderValue};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, StreamBody};
use hyper::body::{Frame, Incoming};
use hyper_util::rt::{TokioIo, TokioTimer};
use reactors::Place;

use super::Gateway;
use crate::key_life::KeyLife;
use crate::rights::Caller;
use crate::session::Tls;
use crate::{Api, keepalive, not_grpc};

pub async fn serve(
    api: Arc<Api>,
    place: Place,
    mut tls: Tls,
    caller: Caller,
) -> anyhow::Result<()> {
    net::notice_vanishing(&tls.get_ref().0)?;
    let gateway = Gateway::open(api.clone(), place, caller).await;
    let key_life = KeyLife::of(tls.get_ref().1);
    let service =
        hyper::service::service_fn(|request| respond(gateway.clone(), key_life.clone(), request));
    let http = hyper::server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(keepalive::VANISHED)
        .max_buf_size(crate::quota::CALL_WINDOW_BYTES)
        .serve_connection(TokioIo::new(&mut tls), service);
    let serving = async {
        let mut http = pin!(http);
        tokio::select! {
            ended = &mut http => return ended,
            () = api.until_closing() => http.as_mut().graceful_shutdown(),
        }
        http.await
    };
    let caller = &gateway.connection.caller;
    tokio::select! {
        ended = serving => ended?,
        () = api.closing.until_over() => return Ok(()),
        () = api.gate.until_shut_out(caller) => {
            net::reset_on_close(&tls.get_ref().0)?;
            anyhow::bail!("its certificate no longer counts")
        }
        error = api.host.identity().distrusts(&caller.proof) => return Err(error.into()),
    }
    Ok(not_grpc::drain_connection(tls, u64::MAX).await?)
}

async fn respond(
    gateway: Arc<Gateway>,
    key_life: Option<Arc<KeyLife>>,
    request: http::Request<Incoming>,
) -> Result<http::Response<UnsyncBoxBody<Bytes, Infallible>>, Infallible> {
    let (head, body) = request.into_parts();
    let mut body = body.into_data_stream().fuse();
    let mut answer = gateway.answer(head, &mut body).await;
    // The library will close the connection, and would not say so.
    if !body.is_done() {
        answer.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    Ok(counted(answer, key_life)
        .map(|body| StreamBody::new(body.map(Frame::data).map(Ok)).boxed_unsync()))
}

/// An answer that finds the key near its end asks the client to open another connection.
fn counted(
    mut answer: http::Response<impl Stream<Item = Bytes>>,
    key_life: Option<Arc<KeyLife>>,
) -> http::Response<impl Stream<Item = Bytes>> {
    if let Some(life) = &key_life {
        life.note_flush();
        if life.is_ending() {
            answer.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
    }
    let count = move |piece: &Bytes| {
        if let Some(life) = &key_life {
            life.note_bytes(piece.len());
            life.note_flush();
        }
    };
    answer.map(|body| body.inspect(count))
}

#[cfg(test)]
mod tests {
    use futures_util::{FutureExt, stream};

    use super::*;

    #[test]
    fn a_connection_is_closed_before_its_key_has_sealed_too_many_answers() {
        let (life, piece) = (Arc::<KeyLife>::default(), Bytes::from(vec![0; 1 << 20]));
        let is_last = |_: &usize| {
            let answer = http::Response::new(stream::iter([piece.clone()]));
            let (head, body) = counted(answer, Some(life.clone())).into_parts();
            body.count().now_or_never();
            head.headers.contains_key(CONNECTION)
        };
        // Each answer takes 64 full records.
        assert!((0..(1 << 24) / 64).find(is_last).is_some_and(|answers| answers > 1000));
    }
}
