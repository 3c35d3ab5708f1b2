//! [`Sightings`] are the latest certificates that clients have shown this keeper since it started.
//!
//! Only they tell an old folder of a renewal that was issued while no keeper could record it.

use std::collections::HashMap;

use config::KeyId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::cert_identity::{Bearer, CertIdentity};

/// Of one client's certificates, the greatest is the latest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sighting {
    pub series: u64,
    issued: (i64, u64),
    pub key: KeyId,
}

/// By client. Only an authority can add a name.
#[derive(Default)]
pub struct Sightings(Mutex<HashMap<String, Sighting>>);

impl Sighting {
    pub fn of(cert: &CertIdentity) -> Self {
        Self { series: cert.series, issued: cert.issued, key: cert.key }
    }
}

impl Sightings {
    pub fn note(&self, cert: &CertIdentity) {
        let Bearer::Client { name } = &cert.bearer else { return };
        let (mut all, seen) = (self.0.lock(), Sighting::of(cert));
        let latest = all.entry(name.clone()).or_insert(seen);
        *latest = seen.max(*latest);
    }

    pub fn of(&self, client: &str) -> Option<Sighting> {
        self.0.lock().get(client).copied()
    }
}
