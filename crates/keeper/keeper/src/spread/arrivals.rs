//! [`Arrivals`] holds other keepers' entries until the values that they name have come.

use std::collections::BTreeMap;
use std::time::Duration;

use paxos::KeeperId;
use paxos::spread::Line;

use super::recent::RecentValues;
use crate::messages::Message;
use crate::outbox::Outbox;
use crate::settings::Settings;

/// By sender, and whether it is the feed: that has a link of its own, and so an order of its own.
#[derive(Default)]
pub(crate) struct Arrivals(BTreeMap<(KeeperId, bool), Line<Message>>);

impl Arrivals {
    /// Every message from another keeper goes through here. Returns those that are whole.
    pub fn handle(
        &mut self,
        (from, message): (KeeperId, Message),
        recent: &mut RecentValues,
        settings: &Settings,
        now: Duration,
        out: &mut Outbox,
    ) -> Vec<(KeeperId, Message)> {
        let mut whole = Vec::new();
        match message {
            Message::Spread(audience, pieces) => recent.note(pieces, *audience, now),
            Message::Append(_) | Message::Feed(_) | Message::Fed { .. } => {
                self.0.entry((from, message.is_bulk())).or_default().push(message, now);
            }
            message => whole.push((from, message)),
        }
        self.0.retain(|&(from, _), line| {
            let ask = |_: &Message, missing| out.send(from, Message::Lacks(missing));
            let ready = line.advance(|it| recent.fill(it), ask, settings.timing(), now);
            whole.extend(ready.into_iter().map(|it| (from, it)));
            !line.is_empty()
        });
        whole
    }
}
