//! The rules for cold storage. A bucket holds its node's share, so it is part of that node.

use itertools::Itertools;

use super::Violation;
use crate::layout::Layout;
use crate::{Node, Place, Spelling, Zone, is_upgraded};

/// A shard needs room for a few files.
const HOT_BYTES_MIN: u64 = 1 << 20;

pub fn belong_to_their_nodes(layout: &Layout, found: &mut Vec<Violation>) {
    let nodes = &layout.nodes;
    let keys = [
        ("cold_storage", nodes.iter().any(|it| it.cold_storage.is_some())),
        ("hot_bytes", nodes.iter().any(|it| it.hot_bytes.or(layout.tuning.hot_bytes).is_some())),
        ("pretend_buckets", layout.pretend_buckets),
    ];
    let too_early = keys.into_iter().filter(|(_, is_set)| *is_set && !is_upgraded(layout.protocol));
    found.extend(too_early.map(|(key, _)| Violation::NeedsUpgrade(key)));

    let zone_of = |node: &Node| layout.zones.iter().find(|zone| zone.name == node.zone);
    let zoned = nodes.iter().filter_map(|node| Some((node, zone_of(node)?)));
    let mut refuse = |node: &Node, key, problem| {
        found.push(Violation::ColdStorage { node: node.name.clone(), key, problem });
    };
    for (node, zone) in zoned.clone() {
        if let Some((key, problem)) = problem(node, zone, layout) {
            refuse(node, key, problem);
        }
    }
    let cold = zoned.filter_map(|(node, zone)| Some((node, zone, node.cold_storage.as_ref()?)));
    for ((first, first_zone, first_place), (node, zone, place)) in cold.tuple_combinations() {
        let is_at_one_host = first.host() == node.host();
        let is_shared = match (first_place, place) {
            (Place::S3 { bucket: one, .. }, Place::S3 { bucket: other, .. }) => {
                one.eq_ignore_ascii_case(other) && !(layout.pretend_buckets && is_at_one_host)
            }
            (Place::Folder(one), Place::Folder(other)) => {
                is_at_one_host && (one.starts_with(other) || other.starts_with(one))
            }
            _ => false,
        };
        if is_shared && !runs(first_zone.provider(), zone, layout) {
            let (first, company) = (&first.name, first_zone.provider());
            let problem = format!(
                "has the same cold storage as {first}, which {company} runs, so one company would \
                 hold the shares of two; give each company its own"
            );
            refuse(node, "cold_storage", problem);
        }
    }
}

fn problem(node: &Node, zone: &Zone, layout: &Layout) -> Option<(&'static str, String)> {
    let own = zone.provider();
    let is_cramped =
        node.hot_bytes.or(layout.tuning.hot_bytes).is_some_and(|it| it < HOT_BYTES_MIN);
    Some(match (&node.cold_storage, &node.cold_storage_company) {
        (None, None) => return None,
        (None, Some(_)) => {
            ("cold_storage_company", "has no `cold_storage`; remove `cold_storage_company`".into())
        }
        (Some(Place::S3 { .. }), None) => (
            "cold_storage",
            format!(
                "does not say which company runs its bucket. If that is {own}, as it must be, add \
                 `cold_storage_company = {own:?}`"
            ),
        ),
        (Some(_), Some(company)) if !runs(company, zone, layout) => (
            "cold_storage_company",
            format!(
                "is run by {own} and its cold storage by {company}, which would hold a further \
                 share; use a bucket that {own} runs"
            ),
        ),
        _ if is_cramped => ("hot_bytes", "needs `hot_bytes` of at least \"1MiB\"".into()),
        _ => return None,
    })
}

/// The trusted zones are all the owner's, however they are called.
fn runs(company: &str, zone: &Zone, layout: &Layout) -> bool {
    let mut own = layout.zones.iter().filter(|it| *it == zone || it.trusted && zone.trusted);
    own.any(|it| it.is_run_by(company, Spelling::Canonical))
}
