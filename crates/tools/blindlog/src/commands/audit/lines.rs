//! [`Lines`] prints events as JSON in the order of their times, with a line for each key or range.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, HashMap};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{BufWriter, Stdout, Write, stdout};
use std::net::IpAddr;

use anyhow::Result;
use backup::Time;
use config::KeyId;
use rustix::io::Errno;
use serde::Serialize;
use trail::{Action, Event, Keys, Outcome, Page, Tally, Touch, Who};

/// So many lines wait to be sorted, in some 150 MB. A page that is later than that stays out of order.
const SORTED_MAX: usize = 500_000;

pub struct Lines {
    waiting: BinaryHeap<Reverse<Waiting>>,
    keepers: Vec<Calls>,
    count: u64,
    /// The highest rank of each [origin](Page::origin_and_rank).
    pages: HashMap<u128, u32>,
    out: BufWriter<Stdout>,
}

/// One keeper's latest witnessed calls. Its own events can come after any number of the others'.
struct Calls {
    keeper: String,
    /// The best that is known of each, by its time and serial. With it is a hash of that event's
    /// lines, since both may know the same.
    best: BTreeMap<(u64, u16), (Knowledge, u64)>,
}

/// Lines go by time, and then in the order they were read. A witnessed call has the time at which it
/// began, so it follows the others of that millisecond.
/// Each ends with the origin and rank of its page.
type Waiting = (u64, Option<Twin>, u64, String, (u128, u32));

/// Whether a write was saved, and at which revision.
type Knowledge = (bool, i64);

/// A write whose keeper got no answer is recorded both by that keeper and by the leader. Only the
/// event that knows more is shown.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Twin {
    keeper: usize,
    serial: u16,
    knowledge: Knowledge,
}

#[derive(Serialize)]
struct Line<'a> {
    time: String,
    client: Option<&'a str>,
    certificate: Option<KeyId>,
    user: Option<Cow<'a, str>>,
    address: Option<IpAddr>,
    keeper: &'a str,
    method: &'a str,
    action: Option<Action>,
    #[serde(flatten)]
    keys: Option<Named<'a>>,
    outcome: Outcome,
    #[serde(skip_serializing_if = "Option::is_none")]
    revision: Option<i64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    count: Option<u64>,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Named<'a> {
    One { key: Cow<'a, str> },
    Prefix { prefix: Cow<'a, str> },
    Range { from: Cow<'a, str>, before: Option<Cow<'a, str>> },
    Cut { from: Cow<'a, str>, through: Cow<'a, str> },
}

impl Lines {
    pub fn new() -> Self {
        Self {
            waiting: BinaryHeap::new(),
            keepers: Vec::new(),
            count: 0,
            pages: HashMap::new(),
            out: BufWriter::new(stdout()),
        }
    }

    /// Returns the latest time among them.
    pub fn add(&mut self, pages: &[Page]) -> Result<u64> {
        let mut latest_ms = 0;
        for page in pages {
            let (origin, rank) = page.origin_and_rank();
            if self.pages.get(&origin).is_some_and(|&highest| highest >= rank) {
                continue;
            }
            self.pages.insert(origin, rank);
            for (who, events) in &page.sheets {
                for event in Event::all(events) {
                    let event = event?;
                    let (time_ms, touches) = (event.ending.time_ms, &event.call.touches);
                    latest_ms = latest_ms.max(time_ms);
                    let touches =
                        touches.iter().map(Some).chain(touches.is_empty().then_some(None));
                    let lines =
                        touches.map(|it| serde_json::to_string(&Line::new(page, who, &event, it)));
                    let lines = lines.collect::<Result<Vec<_>, _>>()?;
                    let twin = self.twin_of(page, &event);
                    if twin.is_some_and(|it| !self.note(time_ms, it, &lines)) {
                        continue;
                    }
                    for line in lines {
                        self.count += 1;
                        self.waiting.push(Reverse((
                            time_ms,
                            twin,
                            self.count,
                            line,
                            (origin, rank),
                        )));
                    }
                }
            }
        }
        self.print_down_to(SORTED_MAX).map(|()| latest_ms)
    }

    pub fn finish(mut self) -> Result<()> {
        self.print_down_to(0)?;
        Ok(self.out.flush()?)
    }

    /// Prints all that waits. If stdout is a file, its disk then has that.
    pub fn sync(&mut self) -> Result<()> {
        self.print_down_to(0)?;
        self.out.flush()?;
        // A page that is stored twice follows its first copy closely.
        if self.pages.len() > SORTED_MAX {
            self.pages.clear();
        }
        match rustix::fs::fsync(self.out.get_ref()) {
            // A pipe, a socket or a terminal.
            Err(Errno::INVAL | Errno::ROFS) => Ok(()),
            outcome => Ok(outcome?),
        }
    }

    fn print_down_to(&mut self, left: usize) -> Result<()> {
        while self.waiting.len() > left
            && let Some(Reverse((time_ms, twin, _, line, (origin, rank)))) = self.waiting.pop()
        {
            let is_outdone = |it: Twin| {
                self.keepers[it.keeper]
                    .best
                    .get(&(time_ms, it.serial))
                    .is_some_and(|best| best.0 > it.knowledge)
            };
            // A twin is added only once, so it must stay even if its page is outranked.
            if !twin.map_or_else(|| self.pages[&origin] > rank, is_outdone) {
                writeln!(self.out, "{line}")?;
            }
        }
        for Calls { best, .. } in &mut self.keepers {
            while best.len() > SORTED_MAX {
                best.pop_first();
            }
        }
        Ok(())
    }

    fn twin_of(&mut self, page: &Page, Event { ending, .. }: &Event) -> Option<Twin> {
        let Tally::Serial(serial) = ending.tally else { return None };
        let keeper =
            self.keepers.iter().position(|it| it.keeper == page.keeper).unwrap_or_else(|| {
                self.keepers.push(Calls { keeper: page.keeper.clone(), best: BTreeMap::new() });
                self.keepers.len() - 1
            });
        let knowledge =
            (matches!(ending.outcome, Outcome::Ok | Outcome::CompareFailed), ending.revision);
        Some(Twin { keeper, serial, knowledge })
    }

    /// Returns false if its twin has just these lines.
    fn note(&mut self, time_ms: u64, twin: Twin, lines: &[String]) -> bool {
        let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(lines);
        let best = self.keepers[twin.keeper].best.entry((time_ms, twin.serial)).or_default();
        let known = (twin.knowledge, hash);
        std::mem::replace(best, known.max(*best)) != known
    }
}

impl<'a> Line<'a> {
    fn new(page: &'a Page, who: &'a Who, event: &Event<'a>, touch: Option<&Touch<'a>>) -> Self {
        let (Event { call, ending }, is_client) = (event, !who.client.is_empty());
        let keys = touch.map(|it| match (it.keys, ending.last_key) {
            (Keys::One(key), _) => Named::One { key: text(key) },
            (Keys::Prefix(from) | Keys::Range(from, _), Some(last)) => {
                Named::Cut { from: text(from), through: text(last) }
            }
            (Keys::Prefix(prefix), None) => Named::Prefix { prefix: text(prefix) },
            (Keys::Range(from, end), None) => {
                Named::Range { from: text(from), before: end.map(text) }
            }
        });
        Self {
            time: Time(ending.time_ms).to_string(),
            client: is_client.then_some(&who.client),
            certificate: is_client.then_some(KeyId(who.key_id)),
            user: (!call.user.is_empty()).then(|| text(call.user)),
            address: call.address,
            keeper: &page.keeper,
            method: call.method,
            action: touch.map(|it| it.action),
            keys,
            outcome: ending.outcome,
            revision: Some(ending.revision).filter(|&it| it > 0),
            count: ending.tally.count(),
        }
    }
}

/// JSON has no place for bytes that are not UTF-8, so those are escaped as in `\xff`.
fn text(bytes: &[u8]) -> Cow<'_, str> {
    str::from_utf8(bytes).map_or_else(|_| bytes.escape_ascii().to_string().into(), Cow::from)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// TN1
    #[test]
    fn a_paused_keepers_call_is_remembered_however_busy_the_others_are() {
        let mut lines = Lines::new();
        let calls = |name: &str| Calls { keeper: name.into(), best: BTreeMap::new() };
        lines.keepers = vec![calls("paused"), calls("busy")];
        let saved = |keeper| Twin { keeper, serial: 0, knowledge: (true, 7) };
        assert!(lines.note(0, saved(0), &[]));
        for time_ms in 1..=SORTED_MAX as u64 + 1 {
            lines.note(time_ms, saved(1), &[]);
        }
        lines.print_down_to(SORTED_MAX).unwrap();
        assert_eq!(lines.keepers[1].best.len(), SORTED_MAX);
        assert!(!lines.note(0, saved(0), &[]), "its twin would be printed too");
    }
}
