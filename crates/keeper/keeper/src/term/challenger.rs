//! The [`Challenger`] challenges each acceptor for random stored shares, and for its fragments of random
//! live values and of the newest, so that a provider that discards data is found before the data is needed.
//!
//! A dealing is for life, so the leader can deal the share again and compare. Fewer than a
//! threshold of acceptors cannot work out a share that they have not kept.
//!
//! The three kinds are challenged apart, so that sound answers of one do not make up for another. A
//! large archive would otherwise hide for long that nothing new is being stored.

use std::time::Duration;

use paxos::messages::{Fetched, Fragments};
use paxos::{AcceptorId, Address, Fragment, Leader, Quorums, Session, Share, Slot};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::context::Context;
use crate::job::{Finding, Lane, Pick, TermResult};
use crate::status::Offence;

/// Providers charge for what leaves them. This is 1.4 GB a day of each kind from each acceptor.
const BYTES_PER_SECOND: f64 = 16_384.0;

/// The leader reads each right answer from its disk. For seven acceptors and values of 8 KiB that is
/// a tenth of a disk of 1 MB/s. While writes are refused, challenges are so many times rarer.
const OVERLOAD_SLOWDOWN: u32 = 8;

/// A missing share adds this much suspicion, and a sound one takes away 1. So one that rotted is
/// forgiven, and an acceptor that lacks more than one share in a hundred is named in the end.
const SUSPICION_PER_MISS: u32 = 100;
const SUSPICION_MAX: u32 = 5 * SUSPICION_PER_MISS;

/// How often one challenge is repeated before the acceptor is named for ignoring it.
const REPEATS_MAX: u32 = 15;

pub(super) struct Challenger {
    shares: Vec<Challenge>,
    /// By [`Pick`].
    values: [Vec<Challenge>; 2],
}

#[derive(Default)]
struct Challenge {
    state: State,
    due_at: Duration,
    /// The slots below this had been sent to it when it was last asked.
    sent_before: Slot,
    /// The value that it was last asked for. As the newest, none is asked for twice: one that
    /// rotted would then count again and again.
    last_asked: Option<Address>,
    suspicion: u32,
    /// Challenges sent since the last answer.
    unanswered: u32,
    /// It has said that the value lies in cold storage that is away. It is asked again until it has it.
    is_put_off: bool,
}

#[derive(Default)]
enum State {
    #[default]
    Idle,
    /// The same slot is asked for until it is answered, so that silence is no way out.
    Asked(Session, Slot),
    /// The same for a value, with the right answer. It has a session once it has been asked for.
    Expecting(Option<Session>, Fragment),
    /// A job works out the right answer.
    Dealing,
}

impl Challenger {
    pub fn new(quorums: Quorums) -> Self {
        let challenges = || quorums.positions().map(|_| Challenge::default()).collect();
        Self { shares: challenges(), values: [challenges(), challenges()] }
    }

    pub fn poll(&mut self, leader: &mut Leader, cx: &mut Context) {
        self.challenge_shares(leader, cx);
        self.challenge_values(Pick::Random, leader, cx);
        self.challenge_values(Pick::Newest, leader, cx);
        for id in cx.settings.quorums.positions() {
            if self.challenges_of(id).any(|challenge| challenge.unanswered > REPEATS_MAX + 1) {
                cx.liars.accuse(id, Offence::IgnoredChallenges);
            } else if self.challenges_of(id).any(|challenge| challenge.is_put_off) {
                cx.liars.accuse(id, Offence::ColdStorageAway);
            } else {
                cx.liars.excuse(id);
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
        let (challenge, slot) = (&mut self.shares[from.index()], fetched.slots.start);
        let is_awaited =
            matches!(challenge.state, State::Asked(to, at) if (to, at) == (session, slot));
        if !is_awaited {
            return;
        } else if slot < leader.chain().start() {
            challenge.record(from, Finding::Trimmed, cx);
            // An empty answer has cost nothing and shown nothing, so it earns no pause.
            if fetched.shares.is_empty() {
                challenge.due_at = cx.now + cx.settings.timing().heartbeat * 2;
            }
            return;
        }
        let Some((member, number)) = leader.membership().holder(from) else { return };
        challenge.state = State::Dealing;
        let (dealer, excerpt) = (cx.settings.dealer.clone(), cx.log.entry(slot));
        let share = fetched.shares.into_iter().next();
        cx.run(Lane::Any, session.ballot, move || {
            let dealt = excerpt
                .load()?
                .first()
                .filter(|it| dealer.can_deal(it))
                .map(|entry| dealer.deal_one(entry, number));
            Ok(TermResult::Challenged(member, compare(share, dealt)))
        });
    }

    pub fn finish(&mut self, id: AcceptorId, finding: Finding, cx: &mut Context) {
        self.shares[id.index()].record(id, finding, cx);
    }

    pub fn finish_choosing(
        &mut self,
        id: AcceptorId,
        pick: Pick,
        expected: Option<Fragment>,
        cx: &Context,
    ) {
        let challenge = &mut self.values[pick as usize][id.index()];
        match expected {
            _ if !matches!(challenge.state, State::Dealing) => {}
            Some(expected) => challenge.state = State::Expecting(None, expected),
            None => {
                (challenge.state, challenge.due_at) =
                    (State::Idle, cx.now + cx.settings.timing().silence)
            }
        }
    }

    /// Returns whether they answer a challenge, or only say that a bucket is away.
    pub fn handle_fragments(
        &mut self,
        from: AcceptorId,
        session: Session,
        answer: &Fragments,
        cx: &mut Context,
    ) -> bool {
        if answer.is_away() {
            // Both kinds may be waiting for one value.
            for challenge in self.challenges_of(from) {
                if matches!(&challenge.state, State::Expecting(asked, it) if (*asked, it.address) == (Some(session), answer.range.start))
                {
                    (challenge.unanswered, challenge.is_put_off) = (0, true);
                }
            }
            return true;
        }
        self.values
            .iter_mut()
            .any(|challenges| challenges[from.index()].judge(from, session, answer, cx))
    }

    /// Another acceptor has this position now.
    pub fn forget(&mut self, id: AcceptorId) {
        self.challenges_of(id).for_each(|challenge| *challenge = Challenge::default());
    }

    fn challenges_of(&mut self, id: AcceptorId) -> impl Iterator<Item = &mut Challenge> {
        self.values
            .iter_mut()
            .chain([&mut self.shares])
            .map(move |challenges| &mut challenges[id.index()])
    }

    fn challenge_shares(&mut self, leader: &mut Leader, cx: &mut Context) {
        for (id, challenge) in cx.settings.quorums.positions().zip(&mut self.shares) {
            let Some(view) = leader.acceptor(id) else { continue };
            let stored = leader.chain().start()..view.matched.min(leader.committed());
            let slot = match challenge.state {
                // Otherwise it must answer even for a slot that is gone, and a late answer will do.
                State::Asked(_, slot) if slot < stored.start && view.lacks(slot) => {
                    challenge.state = State::Idle;
                    continue;
                }
                // Only now that it has been asked does it admit that the share is gone.
                State::Asked(_, slot) if view.lacks(slot) => {
                    challenge.record(id, Finding::Missing, cx);
                    continue;
                }
                _ if challenge.due_at > cx.now => continue,
                // The answer comes after the writes before it, however slow its disk is.
                State::Asked(..) if view.matched < challenge.sent_before => continue,
                // A large answer that is on its way holds up all that the acceptor says after it.
                State::Asked(..) if view.heard_at < challenge.due_at => continue,
                State::Asked(_, slot) => slot,
                State::Idle if !stored.is_empty() => {
                    Slot(cx.rng.random_range(stored.start.0..stored.end.0))
                }
                State::Idle | State::Expecting(..) | State::Dealing => continue,
            };
            challenge.sent_before = view.next.unwrap_or_default();
            // It stays due until one is sent, so reporting damage at that moment is no way out.
            if let Some(session) = leader.challenge(id, slot) {
                challenge.note_asked(State::Asked(session, slot), cx);
            }
        }
    }

    fn challenge_values(&mut self, pick: Pick, leader: &mut Leader, cx: &mut Context) {
        for (id, challenge) in cx.settings.quorums.positions().zip(&mut self.values[pick as usize])
        {
            let Some(view) = leader.acceptor(id) else { continue };
            let (session, expected) = match &challenge.state {
                State::Expecting(session, expected) => (*session, expected.clone()),
                State::Idle if challenge.due_at <= cx.now => {
                    challenge.choose_value(id, pick, leader, cx);
                    continue;
                }
                _ => continue,
            };
            let (address, sent) = (expected.address, view.next.unwrap_or_default());
            let lacks = view.lacks(address.slot) || view.gap.contains(&address.slot);
            let is_stored = address.slot < view.matched && !lacks;
            // Once asked, it must answer even for a value that is gone: silence is no way out.
            let is_gone = is_released(address, cx);
            if session.is_none() && is_gone {
                (challenge.state, challenge.due_at) =
                    (State::Idle, cx.now + cx.settings.timing().heartbeat * 4);
            } else if session.is_none() && !is_stored {
                // It stays due, and then another is, so reporting damage now and then is no way out.
                if cx.now > challenge.due_at + cx.settings.timing().silence {
                    (challenge.state, challenge.due_at) = (State::Idle, cx.now);
                }
            } else if lacks && !is_gone {
                challenge.record(id, Finding::Missing, cx);
            } else if (is_stored || is_gone)
                && challenge.due_at <= cx.now
                && (session.is_none()
                    || view.matched >= challenge.sent_before && view.heard_at >= challenge.due_at)
            {
                let session = leader.fetch_fragments(id, [address].into_iter().collect());
                (challenge.sent_before, challenge.last_asked) = (sent, Some(address));
                challenge.note_asked(State::Expecting(session, expected), cx);
            }
        }
    }
}

impl Challenge {
    fn choose_value(&mut self, id: AcceptorId, pick: Pick, leader: &Leader, cx: &mut Context) {
        let reader = cx.log.reader().clone();
        // An older list would name values that an earlier leader has released.
        let live =
            reader.snapshot().live().filter(|it| it.as_of() >= leader.recovered_end()).cloned();
        let after = match pick {
            Pick::Random => None,
            Pick::Newest => self.last_asked,
        };
        let Some(live) = live.filter(|it| it.newest() > after) else {
            return self.due_at = cx.now + cx.settings.timing().silence;
        };
        self.state = State::Dealing;
        let (member, number) = leader.membership().holder(id).expect("it has a session");
        let (dealer, mut rng) = (cx.settings.dealer.clone(), StdRng::from_rng(cx.rng));
        cx.run(Lane::Any, leader.ballot(), move || {
            let address = match pick {
                Pick::Random => live.choose(&mut rng),
                Pick::Newest => live.newest(),
            };
            let (values, _) = reader.values(address.as_slice(), usize::MAX)?;
            Ok(TermResult::Challenge(
                member,
                pick,
                dealer.deal_values(&values, &[number]).remove(0).pop(),
            ))
        });
    }

    /// Returns whether `answer` is to this challenge.
    fn judge(
        &mut self,
        id: AcceptorId,
        session: Session,
        answer: &Fragments,
        cx: &mut Context,
    ) -> bool {
        let State::Expecting(asked, expected) = &self.state else { return false };
        if (*asked, expected.address) != (Some(session), answer.range.start) {
            return false;
        }
        let finding = match answer.fragments.first().filter(|it| it.address == expected.address) {
            Some(returned) if returned == expected => Finding::Sound { bytes: expected.body.len() },
            Some(_) => Finding::Forged,
            None if is_released(expected.address, cx) => Finding::Trimmed,
            None => Finding::Missing,
        };
        self.record(id, finding, cx);
        true
    }

    fn note_asked(&mut self, state: State, cx: &Context) {
        self.due_at = cx.now + cx.settings.timing().silence;
        (self.state, self.unanswered) = (state, self.unanswered + 1);
    }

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
        if self.suspicion >= SUSPICION_MAX {
            cx.liars.accuse(id, Offence::MissingShares);
        }
        if cx.is_overloaded() {
            pause *= OVERLOAD_SLOWDOWN;
        }
        // A suspicion is settled quickly, one way or the other.
        if self.suspicion > 0 && !cx.liars.contains(id) {
            pause = timing.heartbeat * 2;
        }
        (self.state, self.due_at, self.unanswered) = (State::Idle, cx.now + pause, 0);
        self.is_put_off = false;
    }
}

/// Whether an acceptor may have been told that it can drop this value, or backfilled without it.
fn is_released(address: Address, cx: &Context) -> bool {
    let snapshot = cx.log.reader().snapshot();
    address.slot < snapshot.dealt_from()
        || snapshot.live().is_none_or(|live| !live.contains(address))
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
