//! Withdraws trust from keys and from authorities, unless a running node still depends on them.
//!
//! An acceptor that lies can claim to depend on them for ever. So it can hold up only the
//! revocation of its own keys, and as many as the cluster can do without hold up no authority's end.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use config::{Cluster, Role, Shard};
use net::pki::{self, Summary};

use super::list;
use crate::admin::bundle;
use crate::admin::file::ClusterFile;
use crate::admin::publisher::{Publisher, Reach};
use crate::commands::apply;
use crate::output::{counted, say};

const STOP_OR_UPDATE: &str = "copy the pki/ of its bundle to it, or stop it, and try again";

pub async fn keys(cluster: &Cluster, holders: &[&str], spare_latest: bool) -> Result<()> {
    ensure!(!holders.is_empty(), "name the clients or nodes whose certificates to revoke");
    let publisher = Publisher::begin(cluster.path(), Reach::Any).await?;
    let in_use = list::in_use(cluster).await;
    let own = Summary::of_holder(cluster, pki::CLIENT).ok().map(|own| own.key);
    let (mut doomed, mut spared) = (Vec::new(), BTreeSet::new());
    for &holder in holders {
        ensure!(
            spare_latest || cluster.node(holder).is_none(),
            "{holder} is a node. After renewing its certificate, add --earlier. If its machine is \
             lost or not to be trusted, use `blindlog replace`"
        );
        let latest = spare_latest.then(|| Summary::of_holder(cluster, holder)).transpose()?;
        for key in pki::issued_keys(cluster, holder)? {
            if cluster.revoked_keys.contains(&key)
                || latest.as_ref().is_some_and(|it| it.key == key)
            {
                continue;
            }
            ensure!(
                Some(key) != own,
                "that would lock this folder out; issue anew, then --earlier"
            );
            let is_in_use =
                in_use.get(holder).is_some_and(|it| it.as_ref().is_none_or(|it| it.key == key));
            if is_in_use && is_acceptor(cluster, holder) {
                spared.insert(holder);
                continue;
            }
            ensure!(!is_in_use, "{holder} may still use an earlier certificate; {STOP_OR_UPDATE}");
            doomed.push(key);
        }
    }

    let mut file = ClusterFile::read(cluster.path())?;
    file.revoke(&doomed)?;
    say(format!("Revoking {}.", counted(doomed.len(), "key")));
    apply::apply(publisher, file).await?;
    ensure!(
        spared.is_empty(),
        "{} may still use an earlier certificate, which was not revoked; {STOP_OR_UPDATE}. If it \
         will not change, use `blindlog replace`",
        Vec::from_iter(spared).join(", ")
    );
    Ok(())
}

pub async fn authorities(cluster: &Cluster) -> Result<()> {
    let (in_use, authority) = (list::in_use(cluster).await, pki::issuing_authority(cluster)?);
    let mut laggards = Vec::new();
    for holder in pki::holders(cluster) {
        let is_earlier = |certificate: &Summary| certificate.authority != authority;
        let latest = Summary::of_holder(cluster, holder).ok();
        ensure!(
            !latest.is_some_and(|it| is_earlier(&it) && !cluster.revoked_keys.contains(&it.key)),
            "{holder} has no certificate from the new authority; run `blindlog cert issue` first"
        );
        if in_use.get(holder).is_some_and(|it| it.as_ref().is_none_or(is_earlier)) {
            laggards.push(holder);
        }
    }
    let complaint =
        format!("{} may still use a certificate from an earlier authority", laggards.join(", "));
    let can_do_without = |shard: &Shard| {
        let is_laggard = |name: &&String| laggards.contains(&name.as_str());
        let seats = || shard.acceptors.iter();
        let lost = seats().filter(|name| is_laggard(name) || !in_use.contains_key(name.as_str()));
        seats().filter(is_laggard).count() == 0
            || lost.count() <= cluster.quorums().crashes_tolerated()
    };
    ensure!(
        laggards.iter().all(|name| is_acceptor(cluster, name))
            && cluster.shards().iter().all(can_do_without),
        "{complaint}; {STOP_OR_UPDATE}"
    );
    pki::retire_earlier_authorities(cluster)?;
    bundle::refresh(cluster)?;
    say("pki/ca.pem now trusts one authority. Copy it to every node and client.");
    if !laggards.is_empty() {
        say(format!(
            "But {complaint}, and will be shut out once keepers have that file. The cluster can \
             do without, with less to spare. First copy each its bundle's pki/, or replace it."
        ));
    }
    Ok(())
}

fn is_acceptor(cluster: &Cluster, name: &str) -> bool {
    cluster.node(name).is_some_and(|node| node.role == Role::Acceptor)
}
