//! `etcd grpc-proxy` forwards no metadata but `token`, which is for etcd's passwords. So ours may
//! also come in there, as in a URL's query: `blindlog-request-id=...&blindlog-shard=1`.

use http::{HeaderName, HeaderValue, Request};

const NAMES: [&str; 3] = ["blindlog-request-id", "blindlog-shard", "blindlog-user"];

/// Gives `call` the metadata that it has only in its token.
pub fn unpack<Body>(call: &mut Request<Body>) {
    let Some(token) = call.headers().get("token").cloned() else { return };
    // The proxy shares a watch among all who ask for its range, whatever their tokens.
    if call.uri().path() == "/etcdserverpb.Watch/Watch" {
        return;
    }
    for (name, value) in form_urlencoded::parse(token.as_bytes()) {
        if let Some(name) = NAMES.into_iter().find(|it| *it == name) {
            let value = HeaderValue::try_from(value.replace(char::is_control, "?"))
                .expect("it has no control characters");
            call.headers_mut().entry(HeaderName::from_static(name)).or_insert(value);
        }
    }
}
