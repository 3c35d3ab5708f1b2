//! An exhaustive check of [stale reads](paxos::stale): one keeper that is cut off, falls behind, loses
//! its store or restarts from an old disk, while writes, erasures and changes of rights commit.
//!
//! It drives the real rule. That a confirmed read sees every acknowledged write is checked by
//! [`Check`](crate::Check) and [`witnesses`](crate::witnesses), and assumed here.

use std::time::Duration;

use paxos::stale::{Freshness, Probe, Readers, Verdict, has_applied, is_accepted};
use stateright::{Model, Property};

const TICK: Duration = Duration::from_secs(1);
const AGE_MAX: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub struct Outage {
    pub slots: usize,
    pub ticks: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    now: Duration,
    /// Each slot with the time of its commit, and the configuration from then on.
    log: Vec<(Duration, Readers)>,
    /// The slots before this are covered by an erasure or a change of rights that has reported success.
    reported: usize,
    applied: usize,
    store: u32,
    /// The latest version that the keeper has heard of, as a length of the log.
    heard: usize,
    freshness: Freshness,
    /// When it began, and the log's length then.
    probe: Option<(Duration, usize)>,
    /// When a leader last answered a probe.
    answered_at: Option<Duration>,
    has_caught_up: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Tick,
    Commit { has_readers: bool, keeper_answers: bool },
    Report { keeper_answers: bool },
    Apply,
    BeginProbe,
    AnswerProbe,
    FailProbe,
    StartOver,
    Restart { applied: usize },
}

impl State {
    fn readers(&self, length: usize) -> Readers {
        self.log[..length].last().map_or_else(Readers::default, |it| it.1)
    }

    fn is_at_keeper(&self, keeper_answers: bool) -> bool {
        has_applied(keeper_answers.then_some(self.applied), self.log.len())
    }

    /// The age that a stale answer states, if one is given now.
    fn answer(&self, has_right: bool, is_serializable: bool) -> Option<Duration> {
        match self.freshness.judge(self.store, self.now, AGE_MAX) {
            Verdict::Stale(age) if is_accepted(has_right, is_serializable) => Some(age),
            _ => None,
        }
    }

    fn holds_for_answer(&self, rule: impl Fn(Duration) -> bool) -> bool {
        self.answer(self.readers(self.heard).present, true).is_none_or(rule)
    }

    fn end_probe(&mut self, probe: Probe) -> Option<()> {
        let (began, _) = self.probe.take()?;
        self.freshness.note(probe, began, self.now, TICK);
        Some(())
    }
}

impl Model for Outage {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Tick, Apply, BeginProbe, AnswerProbe, FailProbe, StartOver]);
        steps.extend((0..=state.applied).map(|applied| Restart { applied }));
        for keeper_answers in [false, true] {
            steps.push(Report { keeper_answers });
            steps.extend([false, true].map(|has_readers| Commit { has_readers, keeper_answers }));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let (mut it, end) = (state.clone(), state.log.len());
        match step {
            Step::Tick if it.now < self.ticks * TICK => it.now += TICK,
            Step::Commit { has_readers, keeper_answers } if end < self.slots => {
                let readers = it.readers(end).next(has_readers, it.is_at_keeper(keeper_answers));
                it.log.push((it.now, readers));
            }
            Step::Report { keeper_answers }
                if !it.readers(end).may_exist() || it.is_at_keeper(keeper_answers) =>
            {
                it.reported = end
            }
            Step::Apply if it.applied < end => {
                it.applied += 1;
                it.heard = it.heard.max(it.applied);
                if !it.readers(it.heard).present {
                    (it.freshness, it.probe) = Default::default();
                }
            }
            Step::BeginProbe if it.probe.is_none() && it.readers(it.heard).present => {
                it.probe = Some((it.now, end))
            }
            Step::AnswerProbe => {
                let is_caught_up = it.applied >= it.probe?.1;
                let caught_up = Probe::CaughtUp { store: it.store };
                it.end_probe(if is_caught_up { caught_up } else { Probe::Forwarded })?;
                it.answered_at = Some(it.now);
                it.has_caught_up |= is_caught_up;
            }
            Step::FailProbe => it.end_probe(Probe::Failed)?,
            // A probe that spans this names the earlier store, and so counts for nothing.
            Step::StartOver if it.store == 0 => (it.applied, it.store, it.probe) = (0, 1, None),
            Step::Restart { applied } => {
                let State { now, log, reported, .. } = it;
                it = State { now, log, reported, applied, heard: applied, ..State::default() };
            }
            _ => return None,
        }
        Some(it)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::sometimes("a stale answer is given", |_, it: &State| {
                !it.holds_for_answer(|_| it.applied == it.log.len())
            }),
            Property::always("nobody else gets one", |_, it: &State| {
                it.answer(false, true).or(it.answer(true, false)).is_none()
            }),
            Property::always("it has every write that is older than it says", |_, it: &State| {
                let oldest = it.log.get(it.applied).map(|slot| it.now - slot.0);
                it.holds_for_answer(|age| oldest <= Some(age))
            }),
            Property::always("it is within the bound", |_, it: &State| {
                it.holds_for_answer(|age| age <= AGE_MAX)
            }),
            Property::always("its keeper has caught up since its start", |_, it: &State| {
                it.holds_for_answer(|_| it.has_caught_up)
            }),
            Property::always("no leader has answered lately", |_, it: &State| {
                it.holds_for_answer(|_| it.answered_at.is_none_or(|at| at + TICK <= it.now))
            }),
            Property::always("it heeds each command that has reported success", |_, it: &State| {
                it.holds_for_answer(|_| it.applied >= it.reported)
            }),
        ]
    }
}
