//! Gives each acceptor its share number. With shards, several in one place may have the same.

use std::cmp::Reverse;

use super::{Description, QUORUMS};
use crate::SHARDS_MAX;

/// For each place, the numbers of its acceptors.
pub fn assign(description: &Description) -> Result<Vec<Vec<usize>>, String> {
    if description.shards.is_some_and(|shards| shards.get() > SHARDS_MAX) {
        return Err(format!("too many `shards`; use at most {SHARDS_MAX}"));
    }
    let places = Vec::from_iter(description.places());
    let hosts = |place: usize| places[place].0.acceptors.len();
    let (all_hosts, needed) = ((0..places.len()).map(hosts).sum(), usize::from(QUORUMS.acceptors));
    if needed > all_hosts || needed < all_hosts && description.shards.is_none() {
        return Err(format!(
            "{all_hosts} hosts are listed under `acceptors`; list {needed}, or more and set `shards`"
        ));
    }

    // A number at a time, to the place whose hosts would otherwise be least used. A company gets
    // one too many only if nobody else can take it, and then the rules name the offender.
    let mut counts = vec![0; places.len()];
    for _ in 0..needed {
        let next = (0..places.len()).filter(|&it| counts[it] < hosts(it)).min_by_key(|&it| {
            let (place, is_trusted) = places[it];
            let kin =
                places.iter().zip(&counts).filter(|(it, _)| it.0.company() == place.company());
            let is_full =
                kin.map(|(_, count)| count).sum::<usize>() + 1 >= QUORUMS.threshold.into();
            let hosts_per_number = (hosts(it) << 16) / (counts[it] + 1);
            (counts[it] > 0, is_full, is_full && !is_trusted, Reverse(hosts_per_number))
        });
        counts[next.expect("there are enough hosts")] += 1;
    }
    if (0..places.len()).any(|it| counts[it] == 0 && hosts(it) > 0) {
        return Err(format!(
            "there are {needed} shares; list acceptors in at most that many places"
        ));
    }

    let numbers = (0..places.len()).map(|it| {
        let first = 1 + counts[..it].iter().sum::<usize>();
        (first..first + counts[it]).cycle().take(hosts(it)).collect()
    });
    Ok(numbers.collect())
}
