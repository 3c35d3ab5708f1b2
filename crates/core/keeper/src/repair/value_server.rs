//! The [`ValueServer`] reads the values that other keepers ask for. Each of those sets its own pace.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use dealing::Value;
use paxos::{Address, Addresses, KeeperId};

use crate::job::{Finished, Lane};
use crate::log::Log;
use crate::messages::{Ask, MESSAGE_BYTES, Message};
use crate::outbox::Outbox;

/// For each keeper.
const JOBS_MAX: usize = 4;
/// Several times what a keeper asks for at once.
const REMEMBERED_MAX: usize = 64;

#[derive(Default)]
pub(crate) struct ValueServer(BTreeMap<KeeperId, Client>);

#[derive(Default)]
struct Client {
    waiting: VecDeque<(Ask, u32, Addresses)>,
    loading: Vec<Ask>,
    answered: VecDeque<Ask>,
}

impl ValueServer {
    pub fn handle_ask(&mut self, from: KeeperId, asked: (Ask, u32, Addresses), out: &mut Outbox) {
        let (client, ask) = (self.0.entry(from).or_default(), asked.0);
        if client.answered.contains(&ask) {
            let first = asked.2.iter().next().unwrap_or_default();
            out.send(from, Message::Values(ask, first..first, Vec::new()));
        } else if !client.loading.contains(&ask)
            && client.waiting.iter().all(|it| it.0 != ask)
            && client.waiting.len() < REMEMBERED_MAX
        {
            client.waiting.push_back(asked);
        }
    }

    pub fn poll(&mut self, log: &Log, out: &mut Outbox) {
        for (&to, client) in &mut self.0 {
            while client.loading.len() < JOBS_MAX
                && let Some((ask, bytes_max, addresses)) = client.waiting.pop_front()
            {
                client.loading.push(ask);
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
        let client = self.0.entry(to).or_default();
        client.loading.retain(|&it| it != ask);
        client.answered.push_front(ask);
        client.answered.truncate(REMEMBERED_MAX);
        out.send(to, Message::Values(ask, range, values));
    }
}
