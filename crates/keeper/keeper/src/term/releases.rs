//! [`Releases`] tells each acceptor which values live, so that it can drop the others' fragments and
//! report any that it lacks. The store's [`Releaser`] decides what is due.

use std::collections::BTreeMap;
use std::time::Duration;

use paxos::{AcceptorId, Address, Leader, Round, Session};
use store::gc::Releaser;

use super::context::Context;

/// When nothing dies, all is said again after this many times `stall`, in case some was lost,
const REPEAT_STALLS: u32 = 8;
/// and this many heartbeats for each statement that it takes.
const REPEAT_HEARTBEATS: u32 = 10;

#[derive(Default)]
pub(super) struct Releases {
    each: BTreeMap<AcceptorId, Listener>,
    due_at: Duration,
}

struct Listener {
    /// An acceptor forgets what it was told when it restarts.
    session: Session,
    releaser: Releaser,
    /// Statements are not acknowledged, so the next few wait for this round to come back instead.
    round: Round,
    told_at: Duration,
    statements_in_lap: u32,
}

impl Releases {
    pub fn poll(&mut self, leader: &mut Leader, cx: &mut Context) {
        let timing = cx.settings.timing();
        if cx.now < self.due_at {
            return;
        }
        self.due_at = cx.now + timing.heartbeat / 5;
        let (snapshot, is_urgent) = (cx.log.reader().snapshot(), leader.is_low_on_space());
        // An older list would name values that an earlier leader has released. An acceptor that
        // heard of that has vouched for the commit in its promise.
        let as_of_min = leader.recovered_end().min(leader.committed());
        cx.log.reader().release_soon(if is_urgent { snapshot.applied() } else { as_of_min });
        let Some(live) = snapshot.live().filter(|live| live.as_of() >= as_of_min) else { return };

        let garbage_bytes_max =
            live.garbage_bytes_max() / cx.settings.dealer.batch_to_share_ratio();
        for id in cx.settings.quorums.positions() {
            let Some(view) = leader.acceptor(id).filter(|view| view.has_opening) else { continue };
            let listener =
                self.each.entry(id).or_insert_with(|| Listener::new(view.session, cx.now));
            if listener.session != view.session {
                *listener = Listener::new(view.session, cx.now);
            }
            let pause = timing.stall * REPEAT_STALLS
                + timing.heartbeat * REPEAT_HEARTBEATS * listener.statements_in_lap;
            if cx.now - listener.told_at > pause {
                listener.releaser.repeat();
            }
            if view.answered < listener.round {
                continue;
            }
            for statement in listener.releaser.next_few(live, is_urgent, timing.heartbeat) {
                let is_first = statement.0.start == Address::default();
                listener.statements_in_lap =
                    if is_first { 1 } else { listener.statements_in_lap + 1 };
                (listener.round, listener.told_at) = (leader.next_round(), cx.now);
                leader.send_release(id, live.as_of(), statement, garbage_bytes_max);
            }
        }
    }
}

impl Listener {
    fn new(session: Session, now: Duration) -> Self {
        let (releaser, round) = Default::default();
        Self { session, releaser, round, told_at: now, statements_in_lap: 0 }
    }
}
