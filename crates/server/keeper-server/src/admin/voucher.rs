//! A [`Voucher`] shows that a caller has the cluster's signing key.
//!
//! A keeper without a quorum cannot tell an outage from being cut off while rights were taken away.
//! So it then serves only a caller with this key, which no change of rights can withdraw.

use config::{Cluster, KeyId};
use dealing::VerifyingKey;
use net::pki;
use paxos::{Sign, Verify};
use serde::{Deserialize, Serialize};

use crate::signing_key;

const LABEL: &str = "blindlog administrator";

/// A signature over the key of the caller's certificate, so it is of no use with any other.
#[derive(Serialize, Deserialize)]
pub(super) struct Voucher(Vec<u8>);

impl Voucher {
    /// `None` unless the signing key is in the folder of `file`.
    pub fn make(file: &Cluster) -> Option<Self> {
        let own = pki::Summary::of_holder(file, pki::CLIENT).ok()?.key;
        Some(Self(signing_key::load(file).ok()?.sign(&statement(file, own)).into()))
    }

    pub fn is_for(&self, caller: KeyId, cluster: &Cluster) -> bool {
        match (cluster.public_key(), self.0[..].try_into()) {
            (Ok(key), Ok(it)) => VerifyingKey(key.0).verify(&statement(cluster, caller), it),
            _ => false,
        }
    }
}

fn statement(cluster: &Cluster, caller: KeyId) -> Vec<u8> {
    postcard::to_stdvec(&(LABEL, cluster.id, caller.0)).expect("a Vec has room")
}
