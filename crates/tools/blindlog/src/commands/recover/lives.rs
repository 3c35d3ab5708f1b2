//! Leaves out what was signed before the cluster was wiped and began again under the same key.

use std::collections::BTreeSet;

use paxos::Quorums;

use super::complaints::Complaints;
use super::holders::signed_numbers;
use super::source::Source;

/// Keeps the life shown under more share numbers than may lie. Without one, no slot can be rebuilt.
pub fn keep_present(sources: &mut Vec<Source>, quorums: Quorums, complaints: &mut Complaints) {
    let is_genuine = |life| {
        let showing = || sources.iter().filter(|it| it.opening.life() == Some(life));
        // Any number of folders count once for each share number that the life's keepers gave them.
        showing().any(|source| {
            let numbers = signed_numbers(showing(), &source.opening.membership);
            let witnesses = BTreeSet::from_iter(showing().filter_map(|it| numbers.get(&it.name)));
            witnesses.len() > quorums.losses_tolerated()
        })
    };
    let genuine = sources.iter().filter(|it| it.opening.life().is_some_and(is_genuine));
    let Some(life) = genuine.max_by_key(|it| it.opening.rank()).map(|it| it.opening.life) else {
        return;
    };
    sources.retain_mut(|source| {
        source.watermarks.retain(|it| it.life == life);
        let is_other = source.opening.life().is_some_and(|it| it != life);
        if is_other {
            complaints.add(&source.path, "it is left out: it is from before this log began");
        }
        !is_other
    });
}
