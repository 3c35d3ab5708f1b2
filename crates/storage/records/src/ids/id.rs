//! A [`RequestId`] is what the leader needs to know of a write's id. The keeper that takes the
//! write works it out, and puts it in front of the command.

use aws_lc_rs::digest::{Context, SHA256};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use store::ClientId;
use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Rejection, Request};

pub const ID_BYTES_MAX: usize = 64;

/// Opens a command that has an id.
const WITH_ID: u8 = b'i';

/// The year 2100. Random digits in the shape of a UUID seldom show an earlier time.
const PLAUSIBLE_BEFORE_MS: u64 = 4_102_444_800_000;

/// Of a client's name and its id. No client can find one of its own ids that has another's digest.
pub(super) type Digest = [u8; 16];

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RequestId {
    pub(super) digest: Digest,
    /// Tells this request from another with the same id.
    pub(super) request_hash: [u8; 8],
    /// Keys the hashes that are stored, and is not stored itself. Without the id, a hash cannot
    /// confirm a guess at a key or a value.
    pub(super) seed: [u8; 8],
    /// Since 1970, if it is a UUIDv7.
    pub(super) made_at_ms: Option<u64>,
    pub(super) client: u64,
    pub(super) kind: Kind,
    pub(super) returns_records: bool,
}

/// Its numbers go into the stored hashes.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Kind {
    Put = 1,
    DeleteRange = 2,
    Txn = 3,
    Other = 4,
}

impl Kind {
    fn of(request: &Request) -> Self {
        match request {
            Request::Put(_) => Self::Put,
            Request::DeleteRange(_) => Self::DeleteRange,
            Request::Txn(_) => Self::Txn,
            Request::Compact(_) | Request::Range(_) => Self::Other,
        }
    }
}

impl RequestId {
    /// `message` is `request` as the client sent it.
    pub fn new(
        client: (&str, ClientId),
        id: &[u8],
        request: &Request,
        message: &[u8],
    ) -> Result<Self, Rejection> {
        Ok(Self::of_kind(Kind::of(request), client, id, message)?.answered_by(request))
    }

    /// For a call of another service than KV. `call` must tell it from any other, by its method too.
    pub fn of_call(client: (&str, ClientId), id: &[u8], call: &[u8]) -> Result<Self, Rejection> {
        Self::of_kind(Kind::Other, client, id, call)
    }

    /// For one of a call's several commands. All but the first have no time, since the call may have
    /// waited for days.
    pub fn of_step(self, step: u64) -> Self {
        let digest = (u128::from_le_bytes(self.digest) ^ u128::from(step)).to_le_bytes();
        Self { digest, made_at_ms: self.made_at_ms.filter(|_| step == 0), ..self }
    }

    /// Gets [`Rejection::IdReused`] if an answer is kept under this id.
    pub fn as_probe(self) -> Self {
        Self { request_hash: self.request_hash.map(|it| !it), ..self }
    }

    /// For a command that is this request.
    pub fn answered_by(self, request: &Request) -> Self {
        Self { kind: Kind::of(request), returns_records: request.response_bytes_max() > 0, ..self }
    }

    fn of_kind(
        kind: Kind,
        (name, client): (&str, ClientId),
        id: &[u8],
        message: &[u8],
    ) -> Result<Self, Rejection> {
        if !(1..=ID_BYTES_MAX).contains(&id.len()) {
            return Err(Rejection::InvalidId);
        }
        let mut hasher = Context::new(&SHA256);
        [&[id.len() as u8], id, name.as_bytes()].iter().for_each(|part| hasher.update(part));
        let hash = hasher.finish();
        let (&digest, rest) = hash.as_ref().split_first_chunk().expect("it has 32 bytes");
        let &seed = rest.first_chunk().expect("16 are left");
        let request_hash = xxh3_64_with_seed(message, u64::from_le_bytes(seed) ^ kind as u64);
        Ok(Self {
            digest,
            request_hash: request_hash.to_le_bytes(),
            seed,
            made_at_ms: made_at_ms(id),
            client: client.0,
            kind,
            returns_records: false,
        })
    }

    /// Goes in front of a command, and of its [guard](crate::guard).
    pub fn encode(&self, to: &mut Vec<u8>) {
        let mut buffer = [0; 64];
        to.extend_from_slice(postcard::to_slice(&(WITH_ID, self), &mut buffer).expect("it fits"));
    }

    /// Leaves the rest of the command.
    pub(crate) fn take(command: &mut Bytes) -> Result<Option<Self>, Rejection> {
        let Some(encoded) = command.strip_prefix(&[WITH_ID]) else { return Ok(None) };
        let (id, rest) = postcard::take_from_bytes(encoded).map_err(|_| Rejection::Malformed)?;
        bytes::Buf::advance(command, command.len() - rest.len());
        Ok(Some(id))
    }

    pub(super) fn hash(&self, key: &[u8]) -> [u8; 8] {
        xxh3_64_with_seed(key, u64::from_le_bytes(self.seed)).to_le_bytes()
    }
}

/// Bare hex digits have no time. They are most often random, and some would pass for ids from ahead.
fn made_at_ms(id: &[u8]) -> Option<u64> {
    let uuid = Uuid::try_parse_ascii(id).ok().filter(|_| id.contains(&b'-'))?;
    let is_timed = uuid.get_version_num() == 7 && uuid.get_variant() == uuid::Variant::RFC4122;
    let time = (uuid.as_u128() >> 80) as u64;
    (is_timed && time < PLAUSIBLE_BEFORE_MS).then_some(time)
}
