//! A [`Revoker`] is stored with a lease that is being revoked, so that whichever keeper deletes its
//! keys can tell the audit trail who asked for that.

use std::net::IpAddr;

use bytes::Bytes;
use keeper_server::Host;
use serde::{Deserialize, Serialize};
use trail::{Action, Call, Who};

use crate::audit::User;
use crate::rights::Caller;

#[derive(Serialize, Deserialize)]
pub struct Revoker {
    who: Who,
    address: Option<IpAddr>,
    user: Vec<u8>,
}

impl Revoker {
    pub fn encode(caller: &Caller, user: &User) -> Bytes {
        let (cert, call) = (&caller.proof.cert, user.call("", caller.address, None));
        let who = Who { client: cert.bearer.name().to_owned(), key_id: cert.key.0 };
        let revoker = Self { who, address: call.address, user: call.user.to_vec() };
        postcard::to_stdvec(&revoker).expect("a Vec has room").into()
    }

    /// `None` for a lease that has expired.
    pub fn decode(encoded: &[u8]) -> Option<Self> {
        postcard::from_bytes(encoded).ok()
    }

    pub fn audit(&self, host: &Host, deleted: &[Bytes]) {
        let (book, Self { address, user, .. }) = (host.recorder().book(self.who.clone()), self);
        super::audit_keys(Action::Delete, deleted, |touches| {
            book.begin(&Call { method: "LeaseRevoke", address: *address, user, touches })
        });
    }
}
