//! What an operator needs to know about a holder's certificate.

use std::time::{Duration, SystemTime};

use config::{Cluster, KeyId};
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};
use x509_parser::certificate::X509Certificate;

use crate::Result;
use crate::cert_identity::{CertIdentity, key_id};
use crate::tls::Credentials;

const NOTICE: Duration = Duration::from_secs(30 * 24 * 3600);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub key: KeyId,
    /// As in [`config::Revocation`].
    pub series: u64,
    /// When it, or a certificate that vouches for it, expires: in seconds since 1970.
    pub expires: u64,
    /// The authority that vouches for it.
    pub authority: KeyId,
    /// Of that authority's name. A node of 0.2.0 does not tell it.
    authority_name: Option<KeyId>,
    /// The authorities that the holder trusts.
    pub trusts: Vec<KeyId>,
}

/// A certificate names its issuer, so the same key under another name is another authority.
#[derive(Clone, Copy)]
pub struct AuthorityId {
    key: KeyId,
    name: KeyId,
}

impl AuthorityId {
    pub(super) fn of(certificate: &CertificateDer) -> Result<Self> {
        let parsed = parse(certificate)?;
        Ok(Self { key: key_id(parsed.public_key().raw), name: key_id(parsed.subject().as_raw()) })
    }
}

impl Summary {
    /// Fails unless the holder's files go together, and its certificate is valid now.
    pub fn of_holder(cluster: &Cluster, holder: &str) -> Result<Self> {
        Ok(Credentials::load(cluster, holder)?.summary)
    }

    /// `path` leads from the holder's certificate to the authority that vouches for it.
    pub(crate) fn of(path: &[CertificateDer], trusted: &[CertificateDer]) -> Result<Self> {
        let id = |certificate| parse(certificate).map(|it| key_id(it.public_key().raw));
        let mut expires = u64::MAX;
        for certificate in path {
            let end = parse(certificate)?.validity().not_after.timestamp();
            expires = expires.min(end.try_into().unwrap_or(0));
        }
        Ok(Self {
            key: id(&path[0])?,
            series: CertIdentity::read(&path[0])?.series,
            expires,
            authority: id(&path[path.len() - 1])?,
            authority_name: Some(AuthorityId::of(&path[path.len() - 1])?.name),
            trusts: trusted.iter().map(id).collect::<Result<_>>()?,
        })
    }

    pub fn is_from(&self, authority: AuthorityId) -> bool {
        self.authority == authority.key && self.authority_name.is_none_or(|it| it == authority.name)
    }

    pub fn is_revoked(&self, cluster: &Cluster, holder: &str) -> bool {
        cluster.is_revoked(&cluster.subject_of(holder), self.series, self.key)
    }

    pub fn expires_soon(&self) -> bool {
        self.expires <= unix_seconds(SystemTime::now() + NOTICE)
    }

    /// Such as "2031-04-17".
    pub fn expiry_date(&self) -> String {
        let time = i64::try_from(self.expires).ok().map(time::OffsetDateTime::from_unix_timestamp);
        time.and_then(|time| time.ok()).map_or("never".into(), |time| time.date().to_string())
    }
}

fn unix_seconds(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs()
}

pub fn parse<'a>(certificate: &'a CertificateDer) -> Result<X509Certificate<'a>> {
    let parsed = x509_parser::parse_x509_certificate(certificate);
    Ok(parsed.map_err(|_| rustls::Error::from(rustls::CertificateError::BadEncoding))?.1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_tells_no_name_is_judged_by_the_key() {
        let (key, name) = (KeyId(1), KeyId(2));
        let said = serde_json::json!({
            "key": KeyId(3), "series": 0, "expires": 0, "authority": key, "trusts": [key]
        });
        let summary = Summary::deserialize(said).unwrap();
        assert!(summary.is_from(AuthorityId { key, name }));
        assert!(!summary.is_from(AuthorityId { key: KeyId(4), name }));
    }
}
