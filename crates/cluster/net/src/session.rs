//! What a link's task and its pump share: who is at the other end, and the proofs of that.

use std::sync::Arc;

use bytes::Bytes;
use membership::View;
use parking_lot::Mutex;

use crate::growth::Growth;
use crate::keyring::Proof;
use crate::link::{End, Stream};
use crate::outbox::Outbox;
use crate::renewal::Challenge;
use crate::tls::Credentials;
use crate::{Identity, Result};

pub struct Session {
    pub identity: Identity,
    pub end: End,
    pub outbox: Arc<Outbox>,
    pub growth: Arc<Growth>,
    pub challenge: Challenge,
    /// One for each stream: the peer may have renewed its certificate between two of them.
    proofs: Mutex<Vec<Proof>>,
}

impl Session {
    pub fn new(
        identity: &Identity,
        end: End,
        outbox: &Arc<Outbox>,
        growth: &Arc<Growth>,
        streams: &[Stream],
    ) -> Self {
        growth.want(streams.len() as u8);
        Self {
            identity: identity.clone(),
            end,
            outbox: outbox.clone(),
            growth: growth.clone(),
            challenge: Challenge::of(streams).expect("their handshakes are over"),
            proofs: Mutex::new(streams.iter().map(proof_of).collect()),
        }
    }

    /// For a stream that joins. Its certificate may have been withdrawn while it waited.
    pub fn admit(&self, stream: &Stream) -> Result<()> {
        self.proofs.lock().push(proof_of(stream));
        self.check(&self.identity.view())?;
        self.check_trust(&self.identity.keyring.now().credentials)
    }

    /// One that fails changes nothing: the link lasts as long as the earlier certificate does.
    pub fn take_renewal(&self, frame: &Bytes) {
        if let Ok(proof) = self.challenge.check(frame, &self.identity.keyring.now().credentials)
            && self.proofs.lock().iter().all(|old| old.cert.bearer == proof.cert.bearer)
            && proof.cert.check_node(&self.identity.view()).is_ok()
        {
            *self.proofs.lock() = vec![proof];
        }
    }

    pub fn check_trust(&self, own: &Credentials) -> Result<()> {
        self.proofs.lock().iter().try_for_each(|proof| proof.check(own))
    }

    pub fn check(&self, view: &View) -> Result<()> {
        self.proofs.lock().iter().try_for_each(|proof| proof.cert.check_node(view))
    }
}

fn proof_of(stream: &Stream) -> Proof {
    Proof::of_peer(stream.get_ref().1).expect("its certificate has been checked")
}
