//! The rules that a layout must keep.

mod buckets;
mod slips;
mod tables;
mod violation;

use std::collections::BTreeMap;

use itertools::Itertools;
use paxos::{AcceptorId, Quorums};

use crate::layout::{Layout, QuorumSizes};
use crate::{Node, Role, Spelling, TxnLimits, Zone};
pub use violation::Violation;

/// A keeper that is called about every shard has links to all the others.
const KEEPERS_MAX: usize = 1024;
/// As many as a `KeeperId` can tell apart. Before protocol 14, the whole pool may have no more.
const SHARD_KEEPERS_MAX: usize = 256;

/// Each shard has threads, files and connections of its own on every node that holds it.
pub const SHARDS_MAX: usize = 1024;

/// A node's certificate is filed under its name, beside these.
const RESERVED_NAMES: [&str; 2] = ["ca", "client"];

/// Reports all that is wrong at once, so that a file can be fixed in one pass. A file of an earlier
/// format need keep only the rules of its time. What else it breaks comes with the quorums.
pub fn check(
    layout: &Layout,
    file: &toml::Table,
    is_earlier: bool,
) -> Result<(Quorums, Vec<Violation>), Vec<Violation>> {
    let QuorumSizes { acceptors, threshold, prepare, accept } = layout.quorums;
    let quorums = Quorums::new(acceptors.into(), threshold.into(), prepare.into(), accept.into())
        .map_err(|error| vec![Violation::Arithmetic(error)])?;
    let mut found = violations(layout, quorums, Spelling::Canonical);
    slips::find(layout, file, &mut found);
    let is_excused = || is_earlier && violations(layout, quorums, Spelling::AsWritten).is_empty();
    if found.is_empty() || is_excused() { Ok((quorums, found)) } else { Err(found) }
}

fn violations(layout: &Layout, quorums: Quorums, spelling: Spelling) -> Vec<Violation> {
    let mut found = Vec::new();
    names_are_distinct(layout, spelling, &mut found);
    zones_are_declared(layout, &mut found);
    keys_fit_roles(layout, &mut found);
    shares_are_one_to_n(layout, &mut found);
    providers_are_blind(layout, spelling, &mut found);
    buckets::belong_to_their_nodes(layout, &mut found);
    keepers_are_trusted_and_enough(layout, quorums, &mut found);
    machines_are_apart(layout, spelling, &mut found);
    clients_are_distinct_and_one_administers(layout, &mut found);
    transactions_fit_in_a_slot(layout, &mut found);
    if layout.spread.is_some() && layout.partition_depth.is_some() {
        found.push(Violation::SpreadAndDepth);
    }
    new_settings_wait_for_the_upgrade(layout, &mut found);
    tables::shards_are_complete(layout, quorums, &mut found);
    found
}

fn new_settings_wait_for_the_upgrade(layout: &Layout, found: &mut Vec<Violation>) {
    let keys = [
        ("confirm_reads", layout.tuning.confirm_reads.is_some()),
        ("stale_reads", layout.clients.iter().any(|it| it.stale_reads.is_some())),
        ("stale_reads_age", layout.tuning.stale_reads_age.is_some()),
        ("former_stale_reads", layout.former_stale_reads.is_some()),
        ("slow_request", layout.tuning.slow_request.is_some()),
        ("audit", layout.clients.iter().any(|it| it.audit.is_some())),
    ];
    let set = keys.into_iter().filter(|it| it.1 && !crate::is_upgraded(layout.protocol));
    found.extend(set.map(|(key, _)| Violation::NeedsUpgrade(key)));
}

fn names_are_distinct(layout: &Layout, spelling: Spelling, found: &mut Vec<Violation>) {
    let Layout { zones, nodes, wan, .. } = layout;
    // Keepers that listen elsewhere may share what clients dial: it is a load balancer's.
    let clients = |is_own: bool| {
        let keepers = nodes.iter().filter(move |node| node.client_listen.is_none() == is_own);
        keepers.flat_map(|node| &node.client).map(|address| spelling.address(address))
    };
    let addresses = nodes.iter().map(|node| spelling.address(&node.address));
    let addresses = addresses.chain(clients(true)).chain(clients(false).unique());
    let links = wan.links.iter().map(|link| {
        let [one, other] = &link.between;
        format!("{} and {}", one.min(other), one.max(other))
    });
    found.extend(duplicates("the zone name", zones.iter().map(|zone| &zone.name)));
    found.extend(duplicates("the node name", nodes.iter().map(|node| &node.name)));
    found.extend(duplicates("the address", addresses));
    // Nodes may have the same number only if the file says which of them each shard uses.
    if layout.shards.is_empty() {
        found.extend(duplicates("the share number", nodes.iter().filter_map(|node| node.share)));
    }
    found.extend(duplicates("the link between", links));
    for node in nodes {
        if RESERVED_NAMES.contains(&node.name.as_str()) || node.name.ends_with("-key") {
            found.push(Violation::ReservedName(node.name.clone()));
        }
    }
}

fn zones_are_declared(layout: &Layout, found: &mut Vec<Violation>) {
    let of_nodes = layout.nodes.iter().map(|node| (node.name.as_str(), &node.zone));
    let of_links = layout.wan.links.iter().flat_map(|link| &link.between);
    for (user, zone) in of_nodes.chain(of_links.map(|zone| ("[wan]", zone))) {
        if !layout.zones.iter().any(|declared| declared.name == *zone) {
            found.push(Violation::UnknownZone { user: user.into(), zone: zone.clone() });
        }
    }
}

fn keys_fit_roles(layout: &Layout, found: &mut Vec<Violation>) {
    for node in &layout.nodes {
        for (key, is_set, owner) in [
            ("client", node.client.is_some(), Role::Keeper),
            ("share", node.share.is_some(), Role::Acceptor),
        ] {
            let (node, role) = (node.name.clone(), node.role);
            match (is_set, role == owner) {
                (false, true) => found.push(Violation::MissingKey { node, role, key }),
                (true, false) => found.push(Violation::StrayKey { node, role, key }),
                _ => {}
            }
        }
    }
}

fn shares_are_one_to_n(layout: &Layout, found: &mut Vec<Violation>) {
    let acceptors = layout.quorums.acceptors;
    let held = layout.nodes.iter().filter_map(|node| Some((&node.name, node.share?)));
    for (user, share) in held {
        if !(1..=acceptors).contains(&share.0) {
            found.push(Violation::NoSuchShare { user: user.clone(), share, acceptors });
        }
    }
    for share in (1..=acceptors).map(AcceptorId) {
        if !layout.nodes.iter().any(|node| node.share == Some(share)) {
            found.push(Violation::ShareUnheld(share));
        }
    }
}

/// A zone has one provider, so this covers each untrusted zone too.
fn providers_are_blind(layout: &Layout, spelling: Spelling, found: &mut Vec<Violation>) {
    let threshold = layout.quorums.threshold;
    for (provider, seen) in shares_seen_by_untrusted(&layout.zones, &layout.nodes, spelling) {
        if layout.zones.iter().any(|zone| zone.trusted && zone.is_run_by(provider, spelling)) {
            found.push(Violation::MixedTrust { provider: provider.into() });
        }
        if seen.len() >= threshold.into() {
            let shares = seen.iter().map(|(share, at)| format!("share {share} ({at})")).collect();
            found.push(Violation::ProviderCanRead { provider: provider.into(), shares, threshold });
        }
    }
}

/// For each untrusted provider, as its first zone spells it, every share number that it holds, and where.
pub fn shares_seen_by_untrusted<'a>(
    zones: &'a [Zone],
    nodes: &[Node],
    spelling: Spelling,
) -> BTreeMap<&'a str, BTreeMap<AcceptorId, String>> {
    let mut providers = BTreeMap::<&str, BTreeMap<_, _>>::new();
    for zone in zones.iter().filter(|zone| !zone.trusted) {
        let known = providers.keys().copied().find(|it| zone.is_run_by(it, spelling));
        let seen = providers.entry(known.unwrap_or(zone.provider())).or_default();
        for node in nodes.iter().filter(|node| node.zone == zone.name) {
            seen.extend(node.share.map(|share| (share, format!("{} in {}", node.name, zone.name))));
        }
    }
    providers
}

fn keepers_are_trusted_and_enough(layout: &Layout, quorums: Quorums, found: &mut Vec<Violation>) {
    let keepers: Vec<_> = layout.nodes.iter().filter(|node| node.role == Role::Keeper).collect();
    for keeper in &keepers {
        if layout.zones.iter().any(|zone| zone.name == keeper.zone && !zone.trusted) {
            let (keeper, zone) = (keeper.name.clone(), keeper.zone.clone());
            found.push(Violation::KeeperUntrusted { keeper, zone });
        }
    }
    let crashes = quorums.crashes_tolerated();
    if keepers.len() <= crashes {
        let keepers = keepers.iter().map(|keeper| keeper.name.clone()).collect();
        found.push(Violation::TooFewKeepers { keepers, crashes });
    } else if keepers.len() > KEEPERS_MAX {
        found.push(Violation::TooManyKeepers(keepers.len()));
    } else if keepers.len() > SHARD_KEEPERS_MAX && !crate::is_upgraded(layout.protocol) {
        found.push(Violation::TooManyKeepersBeforeUpgrade(keepers.len()));
    }
    let in_one = layout.shards.iter().map(|it| it.keepers.len()).max().unwrap_or(keepers.len());
    if in_one > SHARD_KEEPERS_MAX {
        found.push(Violation::TooManyKeepersInAShard(in_one));
    }
}

/// Failures are budgeted by node. Were the leader's machine also an acceptor's, losing "the
/// leader and two acceptors" would take three of a write's five shares.
fn machines_are_apart(layout: &Layout, spelling: Spelling, found: &mut Vec<Violation>) {
    let mut machines = BTreeMap::<_, Vec<_>>::new();
    for node in &layout.nodes {
        machines.entry(spelling.host(node.machine())).or_default().push(node.name.clone());
    }
    for (machine, nodes) in machines.into_iter().filter(|(_, nodes)| nodes.len() > 1) {
        found.push(Violation::SharedMachine { machine, nodes });
    }
}

fn clients_are_distinct_and_one_administers(layout: &Layout, found: &mut Vec<Violation>) {
    let names = layout.clients.iter().map(|client| &client.name);
    found.extend(duplicates("the client name", names.clone()));
    for name in names {
        let is_a_nodes = layout.nodes.iter().any(|node| node.name == *name);
        if is_a_nodes || name == "ca" || name.ends_with("-key") {
            found.push(Violation::ReservedName(name.clone()));
        }
    }
    if !layout.clients.iter().any(|client| client.admin) {
        found.push(Violation::NoAdministrator);
    }
}

fn transactions_fit_in_a_slot(layout: &Layout, found: &mut Vec<Violation>) {
    let TxnLimits { operations, bytes } = layout.tuning.txn_limits();
    if operations > TxnLimits::MAX.operations || bytes > TxnLimits::MAX.bytes {
        found.push(Violation::TxnLimits);
    }
}

fn duplicates(what: &'static str, values: impl Iterator<Item: ToString>) -> Vec<Violation> {
    let repeated = values.map(|value| value.to_string()).duplicates().sorted();
    repeated.map(|value| Violation::Duplicate { what, value }).collect()
}
