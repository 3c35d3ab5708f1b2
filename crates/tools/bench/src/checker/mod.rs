//! Judges every answer against all the others, as they arrive.
//!
//! Revisions put the store's history in one order, so there is nothing to search. Each answer
//! claims that some keys held some values during some revisions. The answers are linearizable if
//! the revisions respect real time (`clock`) and the claims about each key agree (`history`).
//!
//! Memory grows with the keys touched and the writes of unknown outcome, not with the run's length.

mod clock;
mod history;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::mem::{Discriminant, discriminant};

use crate::operation::{Answer, Failure, Operation, Outcome, Revision, Version};
use crate::record::{Key, OperationId, RECORDS_PER_PATIENT, patient_at, position_of};
use clock::Clock;
use history::History;

/// Wrong answers beyond these are only counted, since most would be echoes of the first. The first
/// of each kind is always kept: a lost write is judged late, and may come after many others.
const FINDINGS_KEPT: usize = 20;

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Wrong {
    #[error("answered at revision {answered}, though {floor} was reached before it was asked")]
    Stale { answered: Revision, floor: Revision },
    #[error("two writes were given revision {0}")]
    RevisionReused(Revision),
    #[error("{0}: {1}")]
    Contradiction(Key, history::Contradiction),
    #[error("a write took effect at revision {0}, but its answer says otherwise")]
    Disowned(Revision),
    #[error("{0} was loaded, and is missing")]
    Missing(Key),
    #[error("{loaded} records were loaded, and {found} were counted")]
    Miscounted { found: u64, loaded: u64 },
    #[error("{0}: its watcher never heard of revision {1}")]
    EventMissing(Key, Revision),
    #[error("{0}: its watcher heard of revision {1} twice, or though it was not written")]
    EventInvented(Key, Revision),
    #[error("{0}")]
    Garbled(String),
}

#[derive(Default)]
pub struct Findings {
    pub count: u64,
    pub first: Vec<String>,
    kinds: HashSet<(Discriminant<Wrong>, Option<Discriminant<history::Contradiction>>)>,
}

/// Must hear of each operation before it is sent, and of each outcome after it came.
pub struct Checker {
    first_id: OperationId,
    next_id: OperationId,
    open: BTreeMap<OperationId, Open>,
    /// Writes whose outcome was never told and whose values nobody has seen yet.
    in_doubt: HashMap<OperationId, Operation>,
    clocks: HashMap<u64, Clock>,
    /// By position, so that a scan can be held to all that lie in its range.
    patients: BTreeMap<u64, Box<[History; RECORDS_PER_PATIENT as usize]>>,
    findings: Findings,
}

struct Open {
    operation: Operation,
    /// Known early if a read saw the write before its own answer came.
    took_effect_at: Option<Revision>,
}

impl Default for Checker {
    fn default() -> Self {
        let first_id = rand::random::<u64>() >> 1;
        Self {
            first_id,
            next_id: first_id,
            open: BTreeMap::new(),
            in_doubt: HashMap::new(),
            clocks: HashMap::new(),
            patients: BTreeMap::new(),
            findings: Findings::default(),
        }
    }
}

impl Checker {
    /// The id that `begin` gives next. Ids are consecutive.
    pub fn next_id(&self) -> OperationId {
        self.next_id
    }

    /// Whether `begin` gave out this id.
    pub fn has_begun(&self, id: OperationId) -> bool {
        (self.first_id..self.next_id).contains(&id)
    }

    pub fn begin(&mut self, operation: Operation) -> OperationId {
        let id = self.next_id;
        self.next_id += 1;
        self.open.insert(id, Open { operation, took_effect_at: None });
        id
    }

    pub fn end(&mut self, id: OperationId, outcome: &Outcome) {
        let verdict = match outcome {
            Ok(answer) => self.judge(id, answer),
            Err(Failure::Refused(_) | Failure::NotBegun(_)) => self.had_no_effect(id),
            Err(Failure::Unknown(_)) => {
                self.doubt(id);
                Ok(())
            }
            Err(Failure::Garbled(why)) => {
                self.doubt(id);
                Err(Wrong::Garbled(why.clone()))
            }
        };
        self.open.remove(&id);
        if let Err(wrong) = verdict {
            self.record(wrong);
        }
    }

    pub fn record(&mut self, wrong: Wrong) {
        self.findings.count += 1;
        let contradiction = match &wrong {
            Wrong::Contradiction(_, it) => Some(discriminant(it)),
            _ => None,
        };
        let is_new_kind = self.findings.kinds.insert((discriminant(&wrong), contradiction));
        if is_new_kind || self.findings.first.len() < FINDINGS_KEPT {
            self.findings.first.push(wrong.to_string());
        }
    }

    pub fn wrong_answers(&self) -> u64 {
        self.findings.count
    }

    /// Every patient whom some answer or some write of unknown outcome was about.
    pub fn patients(&self) -> Vec<u64> {
        self.patients.keys().copied().map(patient_at).collect()
    }

    /// Makes the judgements that had to wait for operations still open.
    pub fn finish(mut self) -> Findings {
        for (position, histories) in std::mem::take(&mut self.patients) {
            for (key, mut history) in Key::all_of(patient_at(position)).zip(*histories) {
                if let Err(contradiction) = history.settle(Revision::MAX) {
                    self.record(Wrong::Contradiction(key, contradiction));
                }
            }
        }
        self.findings
    }

    fn judge(&mut self, id: OperationId, answer: &Answer) -> Result<(), Wrong> {
        let Answer { shard, revision, changed, .. } = *answer;
        let clock = self.clocks.entry(shard).or_default();
        clock.forget_before(*self.open.keys().next().expect("this operation is open"));
        clock.reach(revision, self.next_id);

        if changed {
            match self.open[&id].took_effect_at {
                None => self.take_effect(id, shard, revision)?,
                Some(seen_at) if seen_at == revision => {}
                Some(seen_at) => return Err(Wrong::Disowned(seen_at)),
            }
        } else {
            clock.check_read(id, revision)?;
            self.had_no_effect(id)?;
        }

        let as_of = revision.saturating_sub(changed.into());
        answer.seen.iter().try_for_each(|&(key, version)| match version {
            None => self.claim(shard, key, |history| history.absent(as_of)),
            Some(version) => self.sight(shard, key, version, as_of),
        })?;
        self.passed_over(self.open[&id].operation, answer)
            .into_iter()
            .try_for_each(|key| self.claim(shard, key, |history| history.absent(as_of)))
    }

    /// The keys of known patients that a scan went past without returning them.
    fn passed_over(&self, operation: Operation, answer: &Answer) -> Vec<Key> {
        let Operation::Scan { from, to, limit } = operation else { return Vec::new() };
        let end = answer.seen.get(limit as usize - 1).map_or((to, 0), |(last, _)| last.place());
        let mut returned = answer.seen.iter().map(|(key, _)| key).peekable();
        (self.patients.range(from..to))
            .flat_map(|(&position, _)| Key::all_of(patient_at(position)))
            .take_while(|key| key.place() < end)
            .filter(|key| returned.next_if_eq(&key).is_none())
            .collect()
    }

    fn sight(
        &mut self,
        shard: u64,
        key: Key,
        version: Version,
        as_of: Revision,
    ) -> Result<(), Wrong> {
        let Version { written_at, writer } = version;
        if !self.has_begun(writer) {
            return self.claim(shard, key, |history| history.inherited(version, as_of));
        }
        self.take_effect(writer, shard, written_at)?;
        self.claim(shard, key, |history| history.held(written_at, Some(writer), as_of))
    }

    /// Enters all that follows from a write having happened, unless its fate is known already.
    fn take_effect(
        &mut self,
        id: OperationId,
        shard: u64,
        revision: Revision,
    ) -> Result<(), Wrong> {
        let operation = match self.open.get_mut(&id) {
            Some(Open { operation, took_effect_at: fate @ None }) => {
                *fate = Some(revision);
                Some(*operation)
            }
            _ => self.in_doubt.remove(&id),
        };
        let Some(operation) = operation else { return Ok(()) };

        self.clocks.entry(shard).or_default().check_write(id, revision)?;
        for key in operation.puts() {
            self.claim(shard, key, |history| history.written(revision, id))?;
        }
        for key in operation.deletes() {
            self.claim(shard, key, |history| history.deleted(revision))?;
        }
        match operation {
            Operation::Swap { key, expected: 0, .. } => {
                self.claim(shard, key, |history| history.absent(revision - 1))
            }
            Operation::Swap { key, expected, .. } => {
                self.claim(shard, key, |history| history.held(expected, None, revision - 1))
            }
            _ => Ok(()),
        }
    }

    fn had_no_effect(&self, id: OperationId) -> Result<(), Wrong> {
        self.open[&id].took_effect_at.map_or(Ok(()), |seen_at| Err(Wrong::Disowned(seen_at)))
    }

    fn doubt(&mut self, id: OperationId) {
        let Open { operation, took_effect_at: None } = self.open[&id] else { return };
        for key in operation.deletes() {
            self.history(key).allow_a_delete();
        }
        if let Some(key) = operation.puts().next() {
            // So that a read-back visits the patient.
            self.history(key);
            self.in_doubt.insert(id, operation);
        }
    }

    fn claim(
        &mut self,
        shard: u64,
        key: Key,
        claim: impl FnOnce(&mut History) -> Result<(), history::Contradiction>,
    ) -> Result<(), Wrong> {
        let horizon = self.clocks[&shard].horizon();
        let history = self.history(key);
        claim(history)
            .and_then(|()| history.settle(horizon))
            .map_err(|contradiction| Wrong::Contradiction(key, contradiction))
    }

    fn history(&mut self, key: Key) -> &mut History {
        &mut self.patients.entry(position_of(key.patient)).or_default()[usize::from(key.record)]
    }
}
