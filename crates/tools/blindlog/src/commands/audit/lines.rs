//! [`Lines`] prints events as JSON in the order of their times, with a line for each key or range.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashSet};
use std::io::{BufWriter, Stdout, Write, stdout};
use std::net::IpAddr;

use anyhow::Result;
use backup::Time;
use config::KeyId;
use serde::Serialize;
use trail::{Action, Event, Keys, Outcome, Page, Touch, Who};

/// So many lines wait to be sorted, in some 150 MB. A page that is later than that stays out of order.
const SORTED_MAX: usize = 500_000;

pub struct Lines {
    /// By time, and then in the order they were read.
    waiting: BinaryHeap<Reverse<(u64, u64, String)>>,
    count: u64,
    pages: HashSet<u128>,
    out: BufWriter<Stdout>,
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
            count: 0,
            pages: HashSet::new(),
            out: BufWriter::new(stdout()),
        }
    }

    /// Returns the latest time among them.
    pub fn add(&mut self, pages: &[Page]) -> Result<u64> {
        let mut latest_ms = 0;
        for page in pages.iter().filter(|page| self.pages.insert(page.id)) {
            for (who, events) in &page.sheets {
                for event in Event::all(events) {
                    let event = event?;
                    let (time_ms, touches) = (event.ending.time_ms, &event.call.touches);
                    latest_ms = latest_ms.max(time_ms);
                    for touch in touches.iter().map(Some).chain(touches.is_empty().then_some(None))
                    {
                        let line = serde_json::to_string(&Line::new(page, who, &event, touch))?;
                        self.count += 1;
                        self.waiting.push(Reverse((time_ms, self.count, line)));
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

    fn print_down_to(&mut self, left: usize) -> Result<()> {
        while self.waiting.len() > left
            && let Some(Reverse((.., line))) = self.waiting.pop()
        {
            writeln!(self.out, "{line}")?;
        }
        Ok(())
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
            count: ending.records,
        }
    }
}

/// JSON has no place for bytes that are not UTF-8, so those are escaped as in `\xff`.
fn text(bytes: &[u8]) -> Cow<'_, str> {
    str::from_utf8(bytes).map_or_else(|_| bytes.escape_ascii().to_string().into(), Cow::from)
}
