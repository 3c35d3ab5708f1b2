//! Decides whose shares count, and under which number.
//!
//! Any three shares can be made to rebuild into a forgery, so one provider's folders must never
//! count as three numbers. The operator says which acceptor a folder came from, and the openings,
//! which keepers signed, say which number that acceptor had. `cluster.toml` may be a provider's
//! copy, and is only compared with them.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use config::Cluster;
use paxos::{AcceptorId, Membership};

use super::complaints::Complaints;
use super::remains::NO_SHARES;
use super::source::Source;

/// Drops the sources that claim another's number, and disregards the shares of those that had none
/// in this shard. The latest opening comes first in `sources`.
pub fn admit(
    sources: &mut Vec<Source>,
    cluster: &Cluster,
    complaints: &mut Complaints,
) -> Result<()> {
    let Some(latest) = sources.first().map(|it| it.opening.membership.clone()) else {
        return Ok(());
    };
    let numbers = signed_numbers(sources.iter(), &latest);
    for (name, &number) in &numbers {
        ensure!(
            cluster.node(name).is_none_or(|node| node.share == Some(number)),
            "{} is false: the keepers gave {name} share {number}, and it says otherwise",
            cluster.path().display()
        );
    }
    for mut source in std::mem::take(sources) {
        let Source { name, path, seat, .. } = &source;
        let is_listed = cluster.node(name).is_some_and(|node| node.share.is_some());
        match numbers.get(name) {
            Some(&number) if number == seat.number => {}
            Some(number) => {
                let claimed = seat.number;
                let lie = format!("it claims share {claimed}, and {name} had share {number}");
                complaints.add(path, format!("it lies, or is not {name}'s: {lie}"));
                continue;
            }
            None if !source.has_shares => {
                complaints.add(path, NO_SHARES);
                source.disregard_shares();
            }
            None if is_listed => {
                complaints.add(path, format!("it is left out: {name} was no member of this shard"));
                source.disregard_shares();
            }
            None => bail!(
                "{} is of no known acceptor: none is called {name:?}. Give it as NAME=FOLDER, with \
                 the name of the acceptor that it was copied from, or leave it out",
                path.display()
            ),
        }
        sources.push(source);
    }
    check_for_former_holders(sources, &latest)
}

/// By name. Once the log is clean of a former holder, its provider may be given another number, so
/// openings from before that do not count.
pub fn signed_numbers<'a>(
    sources: impl Iterator<Item = &'a Source>,
    latest: &Membership,
) -> BTreeMap<String, AcceptorId> {
    let memberships = sources.map(|source| &source.opening.membership);
    let holders = memberships.filter(|it| it.clean_since == latest.clean_since).flat_map(|it| {
        it.positions().filter_map(|(at, member)| Some((member.name.clone(), it.share_number(at)?)))
    });
    holders.collect()
}

/// A replaced acceptor has the name of its successor, and only the operator can tell them apart.
fn check_for_former_holders(sources: &[Source], latest: &Membership) -> Result<()> {
    for (_, member) in latest.positions().filter(|(_, it)| it.generation > 0) {
        let name = &member.name;
        let present = latest.positions().filter(|(_, it)| it.name == *name).count();
        let given = sources.iter().filter(|it| it.has_shares && it.name == *name).count();
        ensure!(
            given <= present || latest.clean_since == 0,
            "{given} folders are given as {name}'s, which has been replaced. The provider of a \
             former {name} may have two other shares by now. Give only the folder of the last one"
        );
    }
    Ok(())
}
