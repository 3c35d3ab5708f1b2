//! Keeps the file's record of which share numbers each provider has ever been sent.
//!
//! A provider is assumed to keep what it got. A newcomer is caught up with shares of old dealings,
//! so a number that has left counts until every slot it may have been sent has been trimmed:
//!
//! 1. When the share leaves, its number joins the zone's `former_shares`.
//! 2. Once no keeper sends to the old machine, `former_until` bounds the slots that it can hold.
//! 3. Once the trim point reaches that bound, both are removed.
//!
//! The rule itself is `config`'s, which refuses a file that gives a provider a threshold of numbers.

use anyhow::Result;
use config::{Cluster, Node, Role};
use paxos::Slot;
use toml_edit::Array;

use crate::admin::file::{self, ClusterFile};
use crate::health::census::Census;
use crate::health::overview::Overview;
use crate::health::survey::Survey;
use crate::output::say;

/// Step 1, for a node that is leaving its zone.
pub fn record(file: &mut ClusterFile, cluster: &Cluster, leaving: &Node) -> Result<()> {
    let untrusted = cluster.zones().iter().any(|zone| zone.name == leaving.zone && !zone.trusted);
    let Some(share) = leaving.share.filter(|_| untrusted) else { return Ok(()) };
    let share = i64::from(share.0);
    let zone = file.entry("zone", &leaving.zone)?;
    let former = zone.get("former_shares").and_then(|item| item.as_array());
    let others =
        former.into_iter().flatten().filter_map(|n| n.as_integer()).filter(|&n| n != share);
    let former: Array = others.chain([share]).collect();
    file::set(zone, "former_shares", former);
    zone.remove("former_until");
    Ok(())
}

/// Steps 2 and 3, wherever the survey allows them.
pub fn review(file: &mut ClusterFile, census: &Census) -> Result<()> {
    let shards = Overview::of(census).shards;
    for zone in census.cluster.zones().iter().filter(|zone| !zone.former_shares.is_empty()) {
        let entry = file.entry("zone", &zone.name)?;
        let mut bounds = shards.iter().zip(&zone.former_until);
        if zone.former_until.is_empty() {
            let bounds = shards.iter().map(|survey| bound_of_slots_sent(census, survey));
            if let Some(bounds) = bounds.collect::<Option<Vec<_>>>() {
                file::set(entry, "former_until", file::slots(&bounds)?);
            }
        } else if let Some((survey, until)) =
            bounds.find(|&(it, &until)| trim_point(it) < Some(until))
        {
            say(format!(
                "The former shares of {} count until shard {}'s trim point reaches slot {until}{}.",
                zone.name,
                survey.shard.id,
                trim_point(survey).map_or(String::new(), |trim| format!("; it is at {trim}")),
            ));
        } else {
            entry.remove("former_shares");
            entry.remove("former_until");
            say(format!("All that {} was sent of its former shares is trimmed.", zone.name));
        }
    }
    Ok(())
}

/// No keeper will send a share of any slot below this. Unknown unless all of them answer: a frozen
/// leader would wake with its old log, and start to catch the newcomer up from it.
///
/// A quorum of acceptors must have stored it too: a keeper that is restored from an old disk
/// learns it from their promises.
fn trim_point(survey: &Survey) -> Option<Slot> {
    survey.serving_leader()?;
    let keepers =
        survey.of_role(Role::Keeper).map(|seen| Some(seen.keeper.as_ref()?.trim)).min()?;
    let stored = survey.nodes.iter().filter_map(|seen| Some(seen.acceptor.as_ref()?.start));
    let mut stored: Vec<Slot> = stored.collect();
    stored.sort_unstable();
    keepers.min(stored.into_iter().rev().nth(survey.cluster.quorums().accept() - 1))
}

/// No replaced machine has been, or will be, sent a slot at or above this. Unknown while a keeper
/// might still be sending to one.
fn bound_of_slots_sent(census: &Census, survey: &Survey) -> Option<Slot> {
    let nodes = survey.cluster.nodes();
    let mut keepers = census.of_role(Role::Keeper);
    if !keepers.all(|keeper| nodes.iter().all(|node| super::has_revoked(keeper, node))) {
        return None;
    }
    // A window of slack covers what an earlier leader had proposed, and this one never saw.
    let (_, leader) = survey.serving_leader()?;
    Some(leader.committed + leader.in_flight + survey.cluster.tuning.window_slots as u64)
}

#[cfg(test)]
mod tests {
    use config::DevCluster;
    use paxos::{ClusterId, Sharing};
    use serde_json::json;

    use super::*;

    #[test]
    fn a_trim_point_counts_once_a_quorum_of_acceptors_has_stored_it() {
        let dev = DevCluster { id: ClusterId(1), base_port: 1, sharing: Sharing::Ssms, wan: false };
        let cluster = Cluster::parse(&dev.to_toml(), "cluster.toml").unwrap();
        let with_acceptors_at = |starts: &[u64]| {
            let (state, trim) = (keeper::State::Leader, Slot(9));
            let keepers = vec![json!(keeper::Status { state, trim, ..Default::default() }); 3];
            let acceptor = |&at| json!(acceptor::Status { start: Slot(at), ..Default::default() });
            let answers = keepers.into_iter().chain(starts.iter().map(acceptor));
            let answers = answers.map(|said| Ok(json!({ "shards": { "0": said } })));
            let answers = answers.chain(std::iter::repeat_with(|| Err(net::Error::Silent)));
            trim_point(&Overview::of(&Census::of(&cluster, answers.take(10).collect())).shards[0])
        };
        assert_eq!(with_acceptors_at(&[0, 10, 10, 10, 10, 10, 0]), Some(Slot(9)));
        assert_eq!(with_acceptors_at(&[0, 9, 9, 4, 9, 9, 0]), Some(Slot(4)));
        assert_eq!(with_acceptors_at(&[9, 9, 9, 9]), None);
    }
}
