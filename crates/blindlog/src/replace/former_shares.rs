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

use crate::file::{self, ClusterFile};
use crate::output::say;
use crate::survey::Survey;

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
pub fn review(file: &mut ClusterFile, survey: &Survey) -> Result<()> {
    for zone in survey.cluster.zones().iter().filter(|zone| !zone.former_shares.is_empty()) {
        let entry = file.entry("zone", &zone.name)?;
        match (zone.former_until, trim_point(survey)) {
            (Some(until), Some(trim)) if trim >= until => {
                entry.remove("former_shares");
                entry.remove("former_until");
                say(format!("All that {} was sent of its former shares is trimmed.", zone.name));
            }
            (Some(until), trim) => say(format!(
                "The former shares of {} count until every keeper's trim point reaches slot {until}{}.",
                zone.name,
                trim.map_or(String::new(), |trim| format!("; it is at {trim}")),
            )),
            (None, _) => {
                if let Some(bound) = bound_of_slots_sent(survey) {
                    file::set(entry, "former_until", i64::try_from(bound.0)?);
                }
            }
        }
    }
    Ok(())
}

/// No keeper will send a share of any slot below this. Unknown unless all of them answer: a frozen
/// leader would wake with its old log, and start to catch the newcomer up from it.
fn trim_point(survey: &Survey) -> Option<Slot> {
    survey.serving_leader()?;
    survey.of_role(Role::Keeper).map(|seen| Some(seen.keeper.as_ref()?.trim)).min()?
}

/// No replaced machine has been, or will be, sent a slot at or above this. Unknown while a keeper
/// might still be sending to one.
fn bound_of_slots_sent(survey: &Survey) -> Option<Slot> {
    let nodes = survey.cluster.nodes();
    let mut keepers = survey.of_role(Role::Keeper);
    if !keepers.all(|keeper| nodes.iter().all(|node| super::has_revoked(keeper, node))) {
        return None;
    }
    // A window of slack covers what an earlier leader had proposed, and this one never saw.
    let (_, leader) = survey.serving_leader()?;
    Some(leader.committed + leader.in_flight + survey.cluster.tuning.window_slots as u64)
}
