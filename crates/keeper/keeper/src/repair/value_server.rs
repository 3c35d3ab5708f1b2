//! The [`ValueServer`] reads the values that other keepers ask for. Each of those sets its own pace.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use dealing::{Value, ValueRef};
use paxos::{Address, Addresses, KeeperId};
use store::Wanted;

use crate::job::{Finished, Lane};
use crate::log::Log;
use crate::messages::{Ask, MESSAGE_BYTES, Message, fill};
use crate::outbox::Outbox;

/// For each keeper, and each kind of request.
const JOBS_MAX: usize = 4;
/// Several times what a keeper asks for at once.
const REMEMBERED_MAX: usize = 64;

#[derive(Default)]
pub(crate) struct ValueServer {
    /// For refills.
    pages: BTreeMap<KeeperId, Queue<(u32, Addresses)>>,
    /// For clients' requests.
    needs: BTreeMap<KeeperId, Queue<Vec<ValueRef>>>,
    relayed: Vec<Relayed>,
}

#[derive(Default)]
struct Queue<T> {
    waiting: VecDeque<(Ask, T)>,
    jobs: usize,
    /// All that have no answer yet.
    open: Vec<Ask>,
    answered: VecDeque<Ask>,
}

/// An answer that waits for the values that this keeper must fetch itself.
struct Relayed {
    request: (KeeperId, Ask),
    values: Vec<Value>,
    rest: Wanted,
    until: Duration,
}

impl ValueServer {
    pub fn handle_ask(&mut self, from: KeeperId, asked: (Ask, u32, Addresses), out: &mut Outbox) {
        let (ask, bytes_max, addresses) = asked;
        let first = addresses.iter().next().unwrap_or_default();
        if !self.pages.entry(from).or_default().push(ask, (bytes_max, addresses)) {
            out.send(from, Message::Values(ask, first..first, Vec::new()));
        }
    }

    pub fn handle_need(&mut self, from: KeeperId, ask: Ask, need: Vec<ValueRef>, out: &mut Outbox) {
        if !self.needs.entry(from).or_default().push(ask, need) {
            out.send(from, Message::NeededValues(ask, Vec::new()));
        }
    }

    pub fn poll(&mut self, log: &Log, now: Duration, out: &mut Outbox) {
        let is_due = |it: &mut Relayed| now >= it.until || it.rest.is_here();
        for Relayed { request: (to, ask), mut values, rest, .. } in
            self.relayed.extract_if(.., is_due)
        {
            values.extend(rest.values());
            self.needs.entry(to).or_default().note_answer(ask);
            out.send(to, Message::NeededValues(ask, values));
        }
        for (&to, queue) in &mut self.needs {
            while let Some((ask, mut need)) = queue.begin_job() {
                let reader = log.reader().clone();
                out.run(Lane::Any, move || {
                    need.truncate(fill(need.iter().map(|it| it.len as usize), MESSAGE_BYTES));
                    let (values, absent) = reader.find_values(need)?;
                    Ok(Finished::Needed(to, ask, values, absent))
                });
            }
        }
        for (&to, queue) in &mut self.pages {
            while let Some((ask, (bytes_max, addresses))) = queue.begin_job() {
                let reader = log.reader().clone();
                out.run(Lane::Any, move || {
                    let addresses = Vec::from_iter(addresses.iter());
                    let (values, end) =
                        reader.values(&addresses, MESSAGE_BYTES.min(bytes_max as usize))?;
                    let range = addresses.first().copied().unwrap_or(end)..end;
                    Ok(Finished::Values(to, ask, range, values))
                });
            }
        }
    }

    pub fn finish(
        &mut self,
        to: KeeperId,
        ask: Ask,
        (range, values): (Range<Address>, Vec<Value>),
        out: &mut Outbox,
    ) {
        let queue = self.pages.entry(to).or_default();
        queue.jobs -= 1;
        queue.note_answer(ask);
        out.send(to, Message::Values(ask, range, values));
    }

    /// `values` are sent once the `rest` has come, and at the latest at `until`.
    pub fn finish_need(
        &mut self,
        request: (KeeperId, Ask),
        values: Vec<Value>,
        (rest, until): (Wanted, Duration),
    ) {
        self.needs.entry(request.0).or_default().jobs -= 1;
        self.relayed.push(Relayed { request, values, rest, until });
    }
}

impl<T> Queue<T> {
    /// False if it has been answered before.
    fn push(&mut self, ask: Ask, request: T) -> bool {
        let is_open = !self.answered.contains(&ask);
        if is_open && !self.open.contains(&ask) && self.open.len() < REMEMBERED_MAX + JOBS_MAX {
            self.open.push(ask);
            self.waiting.push_back((ask, request));
        }
        is_open
    }

    fn begin_job(&mut self) -> Option<(Ask, T)> {
        let next = self.waiting.pop_front_if(|_| self.jobs < JOBS_MAX)?;
        self.jobs += 1;
        Some(next)
    }

    fn note_answer(&mut self, ask: Ask) {
        self.open.retain(|&it| it != ask);
        self.answered.push_front(ask);
        self.answered.truncate(REMEMBERED_MAX);
    }
}
