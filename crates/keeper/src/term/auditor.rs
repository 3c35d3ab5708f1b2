//! The [`Auditor`] challenges each acceptor for random stored shares, so that a provider that
//! discards data is found before the data is needed.
//!
//! A dealing is for life, so the leader can deal the share again and compare. Fewer than a
//! threshold of acceptors cannot work out a share that they have not kept.

use std::time::Duration;

use paxos::messages::Fetched;
use paxos::{AcceptorId, Leader, Quorums, Session, Share, Slot};
use rand::RngExt;

use super::context::Context;
use crate::job::{Finding, Lane, TermResult};
use crate::status::Offence;

/// Providers charge for what leaves them. This is 1.4 GB a day from each acceptor.
const BYTES_PER_SECOND: f64 = 16_384.0;

/// A missing share adds this much suspicion, and a sound one takes away 1. So one that rotted is
/// forgiven, and an acceptor that lacks more than one share in a hundred is named in the end.
const SUSPICION_PER_MISS: u32 = 100;
const SUSPICION_MAX: u32 = 5 * SUSPICION_PER_MISS;

/// How often one challenge is repeated before the acceptor is named for ignoring it.
const REPEATS_MAX: u32 = 15;

pub(super) struct Auditor {
    audits: Vec<Audit>,
}

#[derive(Default)]
struct Audit {
    state: State,
    due_at: Duration,
    /// The slots below this had been sent to it when it was last asked.
    sent_before: Slot,
    suspicion: u32,
    /// Challenges sent since the last answer.
    unanswered: u32,
}

#[derive(Default)]
enum State {
    #[default]
    Idle,
    /// The same slot is asked for until it is answered, so that silence is no way out.
    Asked(Session, Slot),
    Comparing,
}

impl Auditor {
    pub fn new(quorums: Quorums) -> Self {
        Self { audits: quorums.positions().map(|_| Audit::default()).collect() }
    }

    pub fn poll(&mut self, leader: &mut Leader, cx: &mut Context) {
        for (id, audit) in cx.settings.quorums.positions().zip(&mut self.audits) {
            let Some(view) = leader.acceptor(id) else { continue };
            let stored = leader.chain().start()..view.matched.min(leader.committed());
            let slot = match audit.state {
                State::Asked(_, slot) if slot < stored.start => {
                    audit.state = State::Idle;
                    continue;
                }
                // Only now that it has been asked does it admit that the share is gone.
                State::Asked(_, slot) if view.lacks(slot) => {
                    audit.record(id, Finding::Missing, cx);
                    continue;
                }
                _ if audit.due_at > cx.now => continue,
                // The answer comes after the writes before it, however slow its disk is.
                State::Asked(..) if view.matched < audit.sent_before => continue,
                State::Asked(_, slot) => slot,
                State::Idle if !stored.is_empty() => {
                    Slot(cx.rng.random_range(stored.start.0..stored.end.0))
                }
                State::Idle | State::Comparing => continue,
            };
            audit.sent_before = view.next.unwrap_or_default();
            // It stays due until one is sent, so reporting damage at that moment is no way out.
            if let Some(session) = leader.challenge(id, slot) {
                audit.due_at = cx.now + cx.settings.timing().silence;
                if audit.unanswered > REPEATS_MAX {
                    cx.liars.accuse(id, Offence::IgnoredChallenges);
                }
                (audit.state, audit.unanswered) =
                    (State::Asked(session, slot), audit.unanswered + 1);
            }
        }
    }

    pub fn handle_fetched(
        &mut self,
        from: AcceptorId,
        session: Session,
        fetched: Fetched,
        leader: &Leader,
        cx: &mut Context,
    ) {
        let (audit, slot) = (&mut self.audits[from.index()], fetched.slots.start);
        let is_awaited = matches!(audit.state, State::Asked(to, at) if (to, at) == (session, slot));
        if !is_awaited || slot < leader.chain().start() {
            return;
        }
        let Some((member, number)) = leader.membership().holder(from) else { return };
        audit.state = State::Comparing;
        let (dealer, excerpt) = (cx.settings.dealer.clone(), cx.log.entry(slot));
        let share = fetched.shares.into_iter().next();
        cx.run(Lane::Any, session.ballot, move || {
            let dealt = excerpt.load()?.first().map(|entry| dealer.deal_one(entry, number));
            Ok(TermResult::Audited(member, compare(share, dealt)))
        });
    }

    pub fn finish(&mut self, id: AcceptorId, finding: Finding, cx: &mut Context) {
        self.audits[id.index()].record(id, finding, cx);
    }

    /// Another acceptor has this position now.
    pub fn forget(&mut self, id: AcceptorId) {
        self.audits[id.index()] = Audit::default();
    }
}

impl Audit {
    fn record(&mut self, id: AcceptorId, finding: Finding, cx: &mut Context) {
        let timing = cx.settings.timing();
        let mut pause = timing.silence;
        match finding {
            Finding::Sound { bytes } => {
                self.suspicion = self.suspicion.saturating_sub(1);
                pause = pause.max(Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND));
            }
            Finding::Missing => self.suspicion = self.suspicion.saturating_add(SUSPICION_PER_MISS),
            Finding::Forged => cx.liars.accuse(id, Offence::ForgedShare),
            Finding::Trimmed => {}
        }
        cx.liars.excuse(id);
        if self.suspicion >= SUSPICION_MAX {
            cx.liars.accuse(id, Offence::MissingShares);
        }
        // A suspicion is settled quickly, one way or the other.
        if self.suspicion > 0 && !cx.liars.contains(id) {
            pause = timing.heartbeat * 2;
        }
        (self.state, self.due_at, self.unanswered) = (State::Idle, cx.now + pause, 0);
    }
}

fn compare(returned: Option<Share>, dealt: Option<Share>) -> Finding {
    let header = |share: Share| Share { fragments: Vec::new(), ..share };
    match (returned.map(header), dealt.map(header)) {
        (_, None) => Finding::Trimmed,
        (Some(returned), Some(dealt)) if returned == dealt => {
            Finding::Sound { bytes: dealt.body.len() }
        }
        (Some(returned), Some(dealt))
            if (returned.tag, returned.number) == (dealt.tag, dealt.number)
                && returned.is_intact() =>
        {
            Finding::Forged
        }
        _ => Finding::Missing,
    }
}
