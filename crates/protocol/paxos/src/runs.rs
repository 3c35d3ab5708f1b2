//! [`Runs`] gives every slot of a contiguous span a value that rarely changes.

use serde::{Deserialize, Serialize};

use crate::Slot;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Runs<T> {
    /// The first slot of each run, ascending. Neighbours differ in value.
    runs: Vec<(Slot, T)>,
    end: Slot,
}

impl<T: Copy + PartialEq> Runs<T> {
    pub fn empty_at(slot: Slot) -> Self {
        Self { runs: Vec::new(), end: slot }
    }

    pub fn start(&self) -> Slot {
        self.runs.first().map_or(self.end, |&(first, _)| first)
    }

    pub fn end(&self) -> Slot {
        self.end
    }

    pub fn get(&self, slot: Slot) -> Option<T> {
        let begun = self.runs.partition_point(|&(first, _)| first <= slot);
        (begun > 0 && slot < self.end).then(|| self.runs[begun - 1].1)
    }

    /// How many runs have `slot` or a later one.
    pub fn count_from(&self, slot: Slot) -> usize {
        let begun = self.runs.partition_point(|&(first, _)| first <= slot);
        if slot < self.end { self.runs.len() - begun.saturating_sub(1) } else { 0 }
    }

    pub fn last(&self) -> Option<T> {
        self.runs.last().map(|&(_, value)| value)
    }

    /// Each run's end and value, the newest first.
    pub fn ends(&self) -> impl Iterator<Item = (Slot, T)> {
        self.runs
            .iter()
            .rev()
            .scan(self.end, |end, &(first, value)| Some((std::mem::replace(end, first), value)))
    }

    /// Gives `value` to the slots from the present end up to `end`.
    pub fn extend(&mut self, end: Slot, value: T) {
        assert!(end > self.end);
        if self.last() != Some(value) {
            self.runs.push((self.end, value));
        }
        self.end = end;
    }

    /// Drops `from` and all slots after it.
    pub fn truncate(&mut self, from: Slot) {
        self.end = from.clamp(self.start(), self.end);
        self.runs.retain(|&(first, _)| first < self.end);
    }

    /// Drops the slots below `to`, which may lie past the end.
    pub fn trim(&mut self, to: Slot) {
        if to >= self.end {
            *self = Self::empty_at(to);
        } else if let Some(value) = self.get(to) {
            self.runs.retain(|&(first, _)| first > to);
            self.runs.insert(0, (to, value));
        }
    }

    /// False only for a value that was decoded from bad bytes.
    pub fn is_well_formed(&self) -> bool {
        let firsts = self.runs.iter().map(|&(first, _)| first);
        firsts.chain([self.end]).is_sorted_by(|a, b| a < b) && self.end.0 < u64::MAX / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One letter a slot, and a dot for each that was trimmed.
    fn runs(text: &str) -> Runs<char> {
        let mut runs = Runs::empty_at(Slot(text.matches('.').count() as u64));
        text.chars().filter(|&it| it != '.').for_each(|it| runs.extend(runs.end() + 1, it));
        runs
    }

    fn changed(text: &str, change: impl Fn(&mut Runs<char>)) -> Runs<char> {
        let mut runs = runs(text);
        change(&mut runs);
        runs
    }

    #[test]
    fn equal_neighbours_are_one_run() {
        let runs = runs(".aabccc");
        assert_eq!(
            runs.ends().collect::<Vec<_>>(),
            [(Slot(7), 'c'), (Slot(4), 'b'), (Slot(3), 'a')]
        );
        let values: String = (0..8).map(|slot| runs.get(Slot(slot)).unwrap_or('.')).collect();
        assert_eq!(values, ".aabccc.");
    }

    #[test]
    fn truncating_stays_within_the_span() {
        assert_eq!(changed("..aab", |it| it.truncate(Slot(4))), runs("..aa"));
        assert_eq!(changed("..aab", |it| it.truncate(Slot(0))), runs(".."));
        assert_eq!(changed("..aab", |it| it.truncate(Slot(9))), runs("..aab"));
    }

    #[test]
    fn trimming_never_goes_back_and_may_pass_the_end() {
        assert_eq!(changed("..aab", |it| it.trim(Slot(3))), runs("...ab"));
        assert_eq!(changed("..aab", |it| it.trim(Slot(1))), runs("..aab"));
        assert_eq!(changed("..aab", |it| it.trim(Slot(7))), runs("......."));
    }

    #[test]
    fn runs_out_of_order_are_malformed() {
        assert!(runs(".aab").is_well_formed());
        assert!(!changed(".aab", |it| it.runs.reverse()).is_well_formed());
        assert!(!changed(".aab", |it| it.end = Slot(3)).is_well_formed());
        assert!(!changed(".aab", |it| it.end = Slot(u64::MAX)).is_well_formed());
    }
}
