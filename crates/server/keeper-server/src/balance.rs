//! Spreads the leaders of shards evenly over the keepers that are up, and again when that changes.
//!
//! Nobody is in charge. Each keeper sees who leads what, and gives one of its own shards away if
//! that is a step toward a keeper with at least two fewer. Nothing here bears on safety.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::convert::Infallible;
use std::time::{Duration, Instant};

use paxos::ShardId;

use crate::Host;
use crate::calls::{Standing, Standings, standings_of};

/// Longer than a leader transfer takes to be seen, and uneven, so that keepers seldom act at once.
const PAUSE_MILLISECONDS: std::ops::Range<u64> = 300..900;

/// For this long no keeper must have come, gone or given up a shard. A leader transfer holds writes until
/// all who seem alive have spoken, and one that is on its way out never will.
const CALM: Duration = Duration::from_secs(2);

pub(crate) async fn keep_balanced(host: &Host) -> Infallible {
    let own = &host.identity().node().name;
    let (mut present, mut changed_at) = (Vec::new(), Instant::now());
    loop {
        tokio::time::sleep(Duration::from_millis(rand::random_range(PAUSE_MILLISECONDS))).await;
        let mut keepers = host.forwarder().steady_keepers();
        keepers.insert(own.clone(), standings_of(host));
        let now =
            Vec::from_iter(keepers.iter().map(|(name, standings)| (name.clone(), standings.len())));
        if now != present {
            (present, changed_at) = (now, Instant::now());
        }
        if changed_at.elapsed() > CALM
            && let Some((shard, heir)) = next_transfer(&keepers, own)
            && let Some(keeper) = host.keeper_for_others(shard)
            && let Some(id) = keeper.status().membership.place_of(heir)
        {
            tracing::info!(%shard, "transferring leadership to {heir}, to even out the leaders");
            keeper.transfer_leadership(Some(id));
        }
    }
}

/// The first step of a shortest chain of leader transfers that ends at a keeper with two fewer. Those in
/// between find the rest of it for themselves.
fn next_transfer<'a>(
    keepers: &'a BTreeMap<String, Standings>,
    own: &'a str,
) -> Option<(ShardId, &'a str)> {
    let led = |name: &str| {
        let is_led = |(_, it): &(_, &Standing)| matches!(it, Standing::Leader { .. });
        Vec::from_iter(keepers[name].iter().filter(is_led).map(|(&shard, _)| shard))
    };
    let (mut reached, mut queue) = (BTreeSet::from([own]), VecDeque::from([(own, None)]));
    while let Some((name, first_step)) = queue.pop_front() {
        if led(name).len() + 2 <= led(own).len() {
            return first_step;
        }
        for shard in led(name) {
            for (heir, standings) in keepers {
                if standings.get(&shard) == Some(&Standing::Standby) && reached.insert(heir) {
                    queue.push_back((heir, first_step.or(Some((shard, heir)))));
                }
            }
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each shard is its keepers' initials, the leader first. Returns how many each leads in the end.
    fn settle(shards: &[&str]) -> Vec<usize> {
        let mut keepers = BTreeMap::<String, Standings>::new();
        for (shard, names) in (0..).map(ShardId).zip(shards) {
            for (place, name) in names.chars().enumerate() {
                let standing =
                    if place == 0 { Standing::Leader { ballot: 1 } } else { Standing::Standby };
                keepers.entry(name.into()).or_default().insert(shard, standing);
            }
        }
        for name in Vec::from_iter(keepers.keys().cloned()).iter().cycle().take(100) {
            if let Some((shard, heir)) =
                next_transfer(&keepers, name).map(|(s, h)| (s, h.to_owned()))
            {
                let led = keepers.get_mut(name).unwrap().insert(shard, Standing::Standby);
                keepers.get_mut(&heir).unwrap().insert(shard, led.unwrap());
            }
        }
        assert!(keepers.keys().all(|name| next_transfer(&keepers, name).is_none()));
        keepers
            .values()
            .map(|it| it.values().filter(|&&it| it != Standing::Standby).count())
            .collect()
    }

    #[test]
    fn leaders_even_out_and_then_stay_put() {
        assert_eq!(settle(&["abc"; 6]), [2, 2, 2]);
        assert_eq!(settle(&["abc"]), [1, 0, 0]);
        assert_eq!(settle(&["bca", "bca", "abc", "cab"]), [1, 2, 1]);
    }

    #[test]
    fn a_lead_travels_to_a_keeper_that_shares_no_shard_with_the_busy_one() {
        assert_eq!(settle(&["ab", "ab", "bc", "cd"]), [1, 1, 1, 1]);
    }
}
