//! A company's authority may have intermediates, and a chain that is costly to refute is refused.

use std::fs;

use net::{Identity, pki};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, SanType};

use crate::fixture::Fixture;
use crate::raw::ANY_NODE;

/// Issues a node's certificate through intermediates of these names, from the root down.
fn issue_through(fixture: &Fixture, role: &str, name: &str, intermediates: &[&str]) {
    let cluster = &fixture.cluster;
    let root = fs::read_to_string(pki::certificate_path(cluster, "ca")).unwrap();
    let key = KeyPair::from_pem(&fs::read_to_string(pki::key_path(cluster, "ca")).unwrap());
    let mut issuer = Issuer::from_ca_cert_pem(&root, key.unwrap()).unwrap();
    let mut chain = String::new();
    for &subject in intermediates {
        let (mut params, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params.distinguished_name.push(DnType::CommonName, subject);
        chain = params.signed_by(&key, &issuer).unwrap().pem() + &chain;
        issuer = Issuer::new(params, key);
    }
    let mut params = CertificateParams::new([ANY_NODE.to_owned()]).unwrap();
    let bearer = format!("blindlog://{}/{role}/{name}/0", cluster.id);
    params.subject_alt_names.push(SanType::URI(bearer.try_into().unwrap()));
    let key = KeyPair::generate().unwrap();
    chain = params.signed_by(&key, &issuer).unwrap().pem() + &chain;
    fs::write(pki::certificate_path(cluster, name), chain).unwrap();
    fs::write(pki::key_path(cluster, name), key.serialize_pem()).unwrap();
}

#[tokio::test]
async fn both_ends_may_have_intermediates_and_one_may_have_changed_its_key() {
    let fixture = Fixture::new();
    issue_through(&fixture, "keeper", "keeper-a1", &["a", "b", "c", "d", "e", "f"]);
    issue_through(&fixture, "acceptor", "acceptor-3", &["a", "b", "b"]);
    let _echo = fixture.echo("acceptor-3").await;
    _ = fixture.connect("keeper-a1", "acceptor-3").await;
}

#[test]
fn a_chain_beyond_the_bounds_is_refused_with_its_reason() {
    let (fixture, long) = (Fixture::new(), "x".repeat(9000));
    for (intermediates, reason) in [
        (&["a", "b", "c", "d", "e", "f", "g"][..], "more than 6 intermediate"),
        (&["a", "a", "a"], "repeats the names"),
        (&[&long], "larger than 16384 bytes"),
    ] {
        for (role, name) in [("keeper", "keeper-a1"), ("acceptor", "acceptor-3")] {
            issue_through(&fixture, role, name, intermediates);
            let refusal = Identity::load(&fixture.cluster, name).err().unwrap().to_string();
            assert!(refusal.contains(reason), "{refusal}");
        }
    }
}
