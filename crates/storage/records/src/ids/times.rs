//! The times that UUIDv7s carry: the [`Span`] of a page, and those that are [`Forgotten`].

use serde::{Deserialize, Serialize};

/// Each write copies them.
const SPANS_MAX: usize = 4;

/// In milliseconds since 1970, with both ends.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Span {
    pub from: u64,
    pub to: u64,
}

/// Holds the time of every forgotten id for good, and other times besides.
///
/// The latest time alone would be as safe. But after a leader and a client had both been a year
/// ahead, every id would look old for a year.
#[derive(Default, Serialize, Deserialize)]
pub struct Forgotten(Vec<Span>);

impl Span {
    pub fn at(time_ms: u64) -> Self {
        Self { from: time_ms, to: time_ms }
    }

    pub fn join(self, other: Self) -> Self {
        Self { from: self.from.min(other.from), to: self.to.max(other.to) }
    }
}

impl Forgotten {
    pub fn contains(&self, time_ms: u64) -> bool {
        self.0.iter().any(|span| (span.from..=span.to).contains(&time_ms))
    }

    pub fn latest_ms(&self) -> u64 {
        self.0.iter().map(|span| span.to).max().unwrap_or(0)
    }

    pub fn add(&mut self, span: Span) {
        let spans = &mut self.0;
        spans.insert(spans.partition_point(|it| it.from < span.from), span);
        if spans.len() > SPANS_MAX {
            // If clocks jumped over a gap, the true time has since used up as much of it as the
            // times after it reach. The gap with the least left is given up.
            let latest = spans.iter().map(|it| it.to).max().expect("there are several");
            let left_before = |&at: &usize| {
                let (before, from) = (spans[at - 1], spans[at].from);
                from as i64 - before.to as i64 - (latest - from) as i64
            };
            let at = (1..spans.len()).min_by_key(left_before).expect("there are several");
            spans[at - 1] = spans[at - 1].join(spans[at]);
            spans.remove(at);
        }
    }
}
