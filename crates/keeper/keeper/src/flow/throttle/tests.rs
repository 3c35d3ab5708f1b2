//! The throttle in a model cluster: a write is a slot and a byte, and the quorum and the laggard each
//! store so many a millisecond.

use std::collections::VecDeque;

use paxos::Slot;

use super::*;

const MS: Duration = Duration::from_millis(1);
const CAPACITY: u64 = 10;
const WINDOW: usize = 1000;
const QUEUE_MAX: usize = 4000;

struct Model {
    clients: Clients,
    /// How long a commit takes after the first second. Until then it takes 20 ms.
    round_trip: Duration,
    slots_behind: u64,
    seconds: u32,
    is_overloaded: bool,
}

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
    throttled: Duration,
    /// After the node had caught up.
    throttled_needlessly: Duration,
    refused: usize,
}

const SATURATED: Model = Model {
    clients: Clients::Waiting(800),
    round_trip: Duration::from_millis(20),
    slots_behind: 100_000,
    seconds: 60,
    is_overloaded: false,
};

#[test]
fn a_node_no_faster_than_the_quorum_catches_up_with_a_saturated_cluster() {
    for clients in [Clients::Waiting(800), Clients::Arriving(20)] {
        let outcome = Model { clients, ..SATURATED }.run(|_| CAPACITY);
        assert!(outcome.caught_up_after.is_some_and(|it| it < 35_000 * MS), "{outcome:?}");
        assert!(outcome.throttled < 30_000 * MS, "{outcome:?}");
        assert!(outcome.throttled_needlessly <= MS, "{outcome:?}");
    }
}

#[test]
fn an_overloaded_cluster_gives_up_less_than_a_tenth() {
    let clients = Clients::Arriving(20);
    let model = Model { clients, is_overloaded: true, slots_behind: 20_000, ..SATURATED };
    let outcome = model.run(|_| CAPACITY);
    assert!(outcome.caught_up_after.is_some() && outcome.throughput > 0.9, "{outcome:?}");
}

#[test]
fn a_node_that_gains_by_itself_or_is_past_helping_slows_nobody() {
    for pace in [0, 4, 15] {
        assert_eq!(SATURATED.run(|_| pace).throttled, Duration::ZERO);
    }
}

#[test]
fn a_cluster_with_headroom_is_never_slowed() {
    for clients in [Clients::Waiting(180), Clients::Arriving(9)] {
        assert_eq!(Model { clients, ..SATURATED }.run(|_| 9).throttled, Duration::ZERO);
    }
}

#[test]
fn a_node_that_wastes_the_help_soon_costs_next_to_nothing() {
    let outcome = Model { seconds: 900, ..SATURATED }.run(|on| if on { 4 } else { CAPACITY });
    assert!(outcome.throttled > Duration::ZERO && outcome.throughput > 0.97, "{outcome:?}");
}

#[test]
fn a_node_that_exploits_the_throttle_for_ever_takes_at_most_a_third() {
    let outcome = Model { slots_behind: 1_000_000, seconds: 900, ..SATURATED }.run(|_| 6);
    assert!((0.66..0.7).contains(&outcome.throughput), "{outcome:?}");
}

/// The quorum has moved further away, which looks like saturation.
#[test]
fn clients_that_do_not_slow_down_are_not_refused_for_a_laggards_sake() {
    let model =
        Model { clients: Clients::Arriving(9), round_trip: 50 * MS, seconds: 900, ..SATURATED };
    let outcome = model.run(|_| 9);
    assert!(outcome.throttled > Duration::ZERO && outcome.throttled < 45_000 * MS, "{outcome:?}");
    assert_eq!(outcome.refused, 0);
}

impl Model {
    /// `pace` is how many slots the laggard stores in a millisecond, given whether the throttle is on.
    fn run(self, pace: impl Fn(bool) -> u64) -> Outcome {
        let mut throttle = CatchUpThrottle::new(3500 * MS, Duration::ZERO);
        let (mut committed, mut laggard) = (Slot(self.slots_behind), Slot(0));
        let (mut queued, mut in_flight) = (0, VecDeque::new());
        let mut outcome = Outcome::default();
        for now in (0..self.seconds * 1000).map(|tick| tick * MS) {
            let round_trip = if now < 1000 * MS { 20 * MS } else { self.round_trip };
            for _ in 0..CAPACITY {
                let stored = in_flight.pop_front_if(|sent| *sent + round_trip <= now);
                committed = committed + u64::from(stored.is_some());
            }
            laggard = committed.min(laggard + pace(throttle.is_on()));
            if laggard == committed {
                outcome.caught_up_after.get_or_insert(now);
            }
            queued += match self.clients {
                // They begin a few at a time, so that the first meet no queue.
                Clients::Waiting(count) => (count - queued - in_flight.len()).min(20),
                Clients::Arriving(count) => count,
            };
            outcome.refused += queued.saturating_sub(QUEUE_MAX);
            queued = queued.min(QUEUE_MAX);

            let behind =
                (laggard < committed).then_some((Node::Acceptor(AcceptorId(7)), laggard.0));
            throttle.observe(
                20 * MS,
                queued + in_flight.len(),
                || behind.into_iter().collect(),
                now,
            );
            outcome.throttled += MS * u32::from(throttle.is_on());
            outcome.throttled_needlessly += MS * u32::from(throttle.is_on() && behind.is_none());
            let turn = throttle.next_turn(queued);
            let writes = queued.min(WINDOW - in_flight.len()).min(turn.writes_max);
            if writes > 0 && turn.at <= now {
                queued -= writes;
                in_flight.extend(std::iter::repeat_n(now, writes));
                throttle.count_run(now, writes, writes, self.is_overloaded);
            }
        }
        let most = u64::from(self.seconds) * 1000 * CAPACITY;
        Outcome { throughput: (committed.0 - self.slots_behind) as f64 / most as f64, ..outcome }
    }
}
