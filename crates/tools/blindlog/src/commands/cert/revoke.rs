//! Withdraws trust from certificates and from authorities, unless a running node still depends on them.
//!
//! An acceptor that lies can claim to depend on them for ever. So it can hold up only the
//! revocation of its own keys, and as many as the cluster can do without hold up no authority's end.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use config::{Cluster, Node, Role, Shard};
use keeper_server::admin;
use net::Sighting;
use net::pki::{self, Summary};

use super::list;
use crate::admin::bundle;
use crate::admin::consent::Consent;
use crate::admin::editor::Editor;
use crate::admin::latest::{LEADER_PATIENCE, latest};
use crate::health::census::Census;
use crate::health::survey::Survey;
use crate::output::say;

const STOP_OR_UPDATE: &str = "copy the pki/ of its bundle to it and see that `blindlog cert list` \
                              reaches it, or stop it, and try again";
/// For a node that is slow to answer, or that the keepers have not missed yet.
const SILENCE_PATIENCE: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(300);

/// Revokes by series, and so also what other folders have issued.
pub async fn certificates(
    cluster: &Cluster,
    holders: &[&str],
    spare_latest: bool,
    patience: Duration,
    consent: Consent,
) -> Result<()> {
    ensure!(!holders.is_empty(), "name the clients or nodes whose certificates to revoke");
    let mut editor = Editor::begin(cluster.path(), patience, consent).await?;
    let cluster = &editor.cluster().clone();
    let census = await_answers(cluster, |name| spare_latest && holders.contains(&name)).await;
    let in_use = list::in_use(&census);
    let committed = editor.committed().cluster(cluster.path());
    let (mut file, mut doomed, mut spared) = (editor.draft()?, Vec::new(), BTreeSet::new());
    let mut renewed = Vec::new();
    for &holder in holders {
        let (subject, is_node) = (cluster.subject_of(holder), cluster.node(holder).is_some());
        ensure!(
            spare_latest || !is_node,
            "{holder} is a node. After renewing its certificate, add --earlier. If its machine is \
             lost or not to be trusted, use `blindlog replace`"
        );
        let latest = spare_latest.then(|| Summary::of_holder(cluster, holder)).transpose()?;
        if let Some(latest) = &latest {
            ensure!(
                pki::identity_of(cluster, holder)?.bearer.subject() == subject
                    && !latest.is_revoked(&committed, holder)
                    && latest.series <= committed.series_of(&subject),
                "this folder has no certificate of {holder} that still counts, and so none to spare; \
                 issue anew, and hand out"
            );
            if may_use_another(&census, &in_use, holder, latest) {
                let complaint = format!("{holder} may still use an earlier certificate");
                ensure!(is_acceptor(cluster, holder), "{complaint}; {}", way_out(&census));
                spared.insert(holder);
                continue;
            }
            // It was spared before, so any other that still counts is later.
            if latest.series < committed.series_of(&subject) {
                say(format!(
                    "The certificates of {holder} before this folder's latest were revoked \
                     already. Any that another folder has issued since are left alone."
                ));
                continue;
            }
            renewed.push(holder);
        }
        let except_key = latest.map(|it| it.key);
        file.revoke_subject(&committed, &subject, except_key)?;
        let exception = except_key.map(|key| format!(" but that of the key {key}"));
        doomed.push(format!("every certificate of {holder}{}", exception.unwrap_or_default()));
    }

    if spare_latest {
        check_none_was_issued_since(cluster, &committed, &renewed, patience).await?;
        check_none_is_later(cluster, &committed, holders).await?;
    }
    let own = pki::identity_of(cluster, pki::CLIENT)?;
    ensure!(
        !own.is_revoked(&file.parse()?),
        "nothing was revoked, since that would lock this folder out; issue anew, then --earlier"
    );
    editor.confirm_edits()?;
    doomed.iter().for_each(|it| say(format!("Revoking {it}.")));
    editor.commit(file).await?;
    editor.await_rights().await?;
    ensure!(
        spared.is_empty(),
        "{} may still use an earlier certificate, which was not revoked; {}. If it \
         will not change, use `blindlog replace`",
        Vec::from_iter(spared).join(", "),
        way_out(&census)
    );
    Ok(())
}

/// An old folder would end the newest certificate, and spare the one that was to be ended.
async fn check_none_was_issued_since(
    cluster: &Cluster,
    committed: &Cluster,
    holders: &[&str],
    patience: Duration,
) -> Result<()> {
    let subjects = Vec::from_iter(holders.iter().map(|it| cluster.subject_of(it)));
    let recorded = admin::last_issued(cluster, subjects, patience).await?;
    for (&holder, last) in holders.iter().zip(recorded) {
        let Some(admin::Issued { series, key }) = last else { continue };
        ensure!(
            key == pki::identity_of(cluster, holder)?.key
                || pki::issued_keys(cluster, holder)?.contains(&key)
                || committed.is_revoked(&cluster.subject_of(holder), series, key),
            "nothing was revoked, because another folder has issued the latest certificate of \
             {holder}, of the key {key}. Use that folder, or issue anew here and hand out"
        );
    }
    Ok(())
}

/// A certificate that was issued in an outage is on no record, and is known once it is shown.
async fn check_none_is_later(
    cluster: &Cluster,
    committed: &Cluster,
    holders: &[&str],
) -> Result<()> {
    let names = Vec::from_iter(holders.iter().map(|&it| it.to_owned()));
    for (client, seen) in admin::sightings(cluster, &names).await {
        ensure!(
            seen <= Sighting::of(&pki::identity_of(cluster, &client)?)
                || committed.is_revoked(&client, seen.series, seen.key)
                || pki::issued_keys(cluster, &client)?.contains(&seen.key),
            "nothing was revoked, because {client} has shown a later certificate than this folder \
             has, of the key {}. Use the folder that issued it, or issue anew here and hand out",
            seen.key
        );
    }
    Ok(())
}

pub async fn authorities(file: &Cluster) -> Result<()> {
    bundle::check(file)?;
    // The file comes first: in an outage, or if keepers do not trust us yet, that says what to do.
    let mut complaint = check_can_retire(file).await?;
    let now = latest(file, LEADER_PATIENCE).await.context("cannot tell which nodes there are")?;
    if now.nodes() != file.nodes() {
        complaint = check_can_retire(&now)
            .await
            .context("the cluster has other nodes than this file; run `blindlog fetch`")?;
    }
    pki::retire_earlier_authorities(file)?;
    bundle::refresh(file)?;
    say(
        "pki/ca.pem now trusts one authority. Copy the pki/ of its bundle to every node and client.",
    );
    if let Some(complaint) = complaint {
        say(format!(
            "But {complaint}, and will be shut out once keepers have that file. The cluster can \
             do without, with less to spare. First copy each its bundle's pki/, or replace it."
        ));
    }
    Ok(())
}

/// Returns what is to be said of nodes that would be shut out, if the cluster can do without them.
async fn check_can_retire(cluster: &Cluster) -> Result<Option<String>> {
    let census = await_answers(cluster, |_| true).await;
    let (in_use, authority) = (list::in_use(&census), pki::issuing_authority(cluster)?);
    let is_earlier = |certificate: &Summary| !certificate.is_from(authority);
    for holder in pki::holders(cluster) {
        let latest = Summary::of_holder(cluster, holder).ok();
        ensure!(
            !latest.is_some_and(|it| is_earlier(&it) && !it.is_revoked(cluster, holder)),
            "{holder} has no certificate from the new authority; run `blindlog cert issue` first"
        );
    }
    let (staying, lagging): (Vec<_>, Vec<_>) =
        in_use.iter().partition(|(_, shown)| shown.as_ref().is_some_and(|it| !is_earlier(it)));
    let staying = Vec::from_iter(staying.iter().map(|(node, _)| *node));
    // Those that are down count too, since they may come back with what they had.
    let doubtful = census.answers.iter().map(|it| &it.node).filter(|it| !staying.contains(it));
    let names = Vec::from_iter(doubtful.map(|node| node.name.as_str())).join(", ");
    let complaint = format!("{names} may still use a certificate from an earlier authority");
    let can_do_without = |shard: &Shard| {
        let membership = census.membership(shard.id);
        let positions = staying.iter().filter_map(|it| membership.position_of(it.member().id));
        membership.votes(positions) + cluster.quorums().crashes_tolerated()
            >= cluster.quorums().acceptors()
    };
    ensure!(
        lagging.iter().all(|(node, _)| node.role == Role::Acceptor)
            && cluster.shards().iter().all(can_do_without),
        "{complaint}; {}",
        way_out(&census)
    );
    Ok((!names.is_empty()).then_some(complaint))
}

/// Only a serving leader can tell a node that is stopped from one that is out of our reach.
fn way_out(census: &Census) -> String {
    let is_stalled = |shard: &&Shard| Survey::of(census, shard).serving_leader().is_none();
    match census.cluster.shards().iter().find(is_stalled) {
        Some(shard) if census.answers.iter().any(|it| it.is_silent()) => format!(
            "shard {} is not serving, so nothing shows that a silent node is stopped. Start each \
             with the pki/ of its bundle, or first get the shard serving, which needs no trust to be \
             withdrawn: `blindlog status` says what it waits for. Then try again",
            shard.id
        ),
        _ => STOP_OR_UPDATE.into(),
    }
}

/// A census in which each node that `matters` has answered or is down, if one can be had soon.
async fn await_answers(cluster: &Cluster, matters: impl Fn(&str) -> bool) -> Census<'_> {
    let began = Instant::now();
    loop {
        let census = Census::take(cluster).await;
        let mut silent = census.answers.iter().filter(|it| it.is_silent());
        let is_settled = !silent.any(|it| matters(&it.node.name) && census.may_use(&it.node));
        if is_settled || began.elapsed() > SILENCE_PATIENCE {
            return census;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Whether a node of this name runs, and may depend on another certificate than `latest`.
fn may_use_another(
    census: &Census,
    in_use: &[(&Node, Option<Summary>)],
    name: &str,
    latest: &Summary,
) -> bool {
    // One that is being replaced cannot be given another certificate, and may be needed.
    let is_leaving = census.answers.iter().any(|it| it.node.name == name && !it.is_listed);
    let mut running = in_use.iter().filter(|(node, _)| node.name == name);
    is_leaving || running.any(|(_, shown)| shown.as_ref().is_none_or(|it| it.key != latest.key))
}

fn is_acceptor(cluster: &Cluster, name: &str) -> bool {
    cluster.node(name).is_some_and(|node| node.role == Role::Acceptor)
}
