//! What a call's gRPC [`Metadata`] says about how it is to be served.

use http::{HeaderMap, HeaderValue};
use records::{Rejection, Request, RequestId};
use store::ClientId;
use tokio::time::Instant;

use crate::grpc;
use crate::watch::Library;

const REQUEST_ID: &str = "blindlog-request-id";

pub struct Metadata {
    pub library: Library,
    pub deadline: Option<Instant>,
    /// An error if the call has several that differ.
    id: Result<Option<HeaderValue>, Rejection>,
}

/// What a write brings besides its request.
#[derive(Clone, Copy)]
pub struct Terms<'a> {
    pub deadline: Option<Instant>,
    pub id: Option<&'a RequestId>,
}

impl Metadata {
    pub fn of(headers: &HeaderMap) -> Self {
        let mut ids = headers.get_all(REQUEST_ID).iter();
        let first = ids.next();
        let id =
            if ids.all(|id| Some(id) == first) { Ok(first) } else { Err(Rejection::InvalidId) };
        let (library, deadline) = (Library::of(headers), grpc::deadline(headers));
        Self { library, deadline, id: id.map(|id| id.cloned()) }
    }

    /// For a write. `message` is `request` as it came.
    pub fn request_id(
        &self,
        client: (&str, ClientId),
        request: &Request,
        message: &[u8],
    ) -> Result<Option<RequestId>, Rejection> {
        let id = self.id.as_ref().map_err(|&rejection| rejection)?;
        id.as_ref().map(|id| RequestId::new(client, id.as_bytes(), request, message)).transpose()
    }
}
