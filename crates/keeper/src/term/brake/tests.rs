//! The brake in a model cluster: a write is a slot, and the quorum and the laggard each store so
//! many a millisecond.

use std::collections::VecDeque;

use super::*;

const MS: Duration = Duration::from_millis(1);
const ROUND_TRIP: Duration = Duration::from_millis(20);
const CAPACITY: u64 = 10;
const WINDOW: usize = 1000;
const QUEUE_MAX: usize = 4000;

enum Clients {
    /// Each sends its next write when the last is answered.
    Waiting(usize),
    /// So many writes arrive each millisecond, come what may.
    Arriving(usize),
}

#[derive(Debug, Default)]
struct Outcome {
    caught_up_after: Option<Duration>,
    /// What was committed, as a part of what the quorum can store.
    throughput: f64,
    braked: Duration,
}

/// `pace` is how many slots the laggard stores in a millisecond, given whether the brake is on.
fn run(clients: Clients, behind: u64, seconds: u32, pace: impl Fn(bool) -> u64) -> Outcome {
    let mut brake = Brake::new(3500 * MS, Duration::ZERO);
    let (mut committed, mut laggard) = (Slot(behind), Slot(0));
    let (mut queued, mut in_flight) = (0, VecDeque::new());
    let mut outcome = Outcome::default();
    for now in (0..seconds * 1000).map(|tick| tick * MS) {
        for _ in 0..CAPACITY {
            let stored = in_flight.pop_front_if(|sent| *sent + ROUND_TRIP <= now);
            committed = committed + u64::from(stored.is_some());
        }
        laggard = committed.min(laggard + pace(brake.is_on()));
        if laggard == committed {
            outcome.caught_up_after.get_or_insert(now);
        }
        queued += match clients {
            // They begin one by one, so that the first meets no queue.
            Clients::Waiting(count) => {
                count.min(1 + 20 * now.as_millis() as usize) - queued - in_flight.len()
            }
            Clients::Arriving(count) => count,
        };
        queued = queued.min(QUEUE_MAX);

        let gauges =
            Gauges { committed, writes_held: queued + in_flight.len(), writes_queued: queued };
        let behind = (laggard < committed).then_some((Node::Acceptor(AcceptorId(7)), laggard));
        brake.observe(gauges, || behind.into_iter().collect(), now);
        outcome.braked += MS * u32::from(brake.is_on());
        let turn = brake.next_turn();
        let writes = queued.min(WINDOW - in_flight.len()).min(turn.writes_max);
        if writes > 0 && turn.at <= now {
            queued -= writes;
            in_flight.extend(std::iter::repeat_n(now, writes));
            brake.count_run(now, committed + in_flight.len() as u64, writes, writes * 8192);
        }
    }
    let most = u64::from(seconds) * 1000 * CAPACITY;
    Outcome { throughput: (committed.0 - behind) as f64 / most as f64, ..outcome }
}

#[test]
fn a_node_no_faster_than_the_quorum_catches_up_with_a_saturated_cluster() {
    for clients in [Clients::Waiting(800), Clients::Arriving(20)] {
        let outcome = run(clients, 100_000, 60, |_| CAPACITY);
        assert!(outcome.caught_up_after.is_some_and(|it| it < 35_000 * MS), "{outcome:?}");
        assert!(outcome.braked < 30_000 * MS, "{outcome:?}");
    }
}

#[test]
fn a_node_that_gains_by_itself_or_is_past_helping_slows_nobody() {
    for pace in [0, 4, 15] {
        assert_eq!(run(Clients::Waiting(800), 100_000, 60, |_| pace).braked, Duration::ZERO);
    }
}

#[test]
fn a_cluster_with_headroom_is_never_slowed() {
    for clients in [Clients::Waiting(180), Clients::Arriving(9)] {
        assert_eq!(run(clients, 100_000, 60, |_| 9).braked, Duration::ZERO);
    }
}

#[test]
fn a_node_that_wastes_the_help_soon_costs_next_to_nothing() {
    let outcome = run(Clients::Waiting(800), 100_000, 900, |on| if on { 4 } else { CAPACITY });
    assert!(outcome.braked > Duration::ZERO && outcome.throughput > 0.97, "{outcome:?}");
}

#[test]
fn a_node_that_exploits_the_brake_for_ever_takes_at_most_a_third() {
    let outcome = run(Clients::Waiting(800), 1_000_000, 900, |_| 6);
    assert!((0.66..0.7).contains(&outcome.throughput), "{outcome:?}");
}

#[test]
fn it_lets_go_before_clients_that_do_not_slow_down_are_refused() {
    let mut brake = Brake::new(3500 * MS, Duration::ZERO);
    let observe = |brake: &mut Brake, slot, writes_queued, now| {
        let gauges = Gauges { committed: Slot(slot + 500), writes_held: 100, writes_queued };
        brake.observe(gauges, || [(Node::Standby(KeeperId(1)), Slot(slot))].into(), now * MS);
        brake.count_run(now * MS, Slot(0), 1000, 1000);
    };
    for (slot, now) in [(0, 0), (0, 1), (1000, 3500), (2000, 7000)] {
        observe(&mut brake, slot, 0, now);
    }
    observe(&mut brake, 2001, 200, 7001);
    assert!(brake.is_on());
    observe(&mut brake, 2002, 201, 7002);
    assert!(!brake.is_on());
}
