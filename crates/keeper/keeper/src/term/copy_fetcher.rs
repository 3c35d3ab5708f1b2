//! The [`CopyFetcher`] recovers slots from keepers' copies, where the acceptors name the dealing.
//!
//! A copy is used exactly like an entry that was rebuilt from shares: it is the same bytes, and
//! commits only when it has been voted for again.

use std::collections::BTreeMap;
use std::time::Duration;

use paxos::{KeeperId, Leader, Slot};

use super::context::Context;
use crate::messages::{Ask, Message};

/// In heartbeats. Shares from a distant acceptor, or a parcel from a keeper, take less than this.
const PATIENCE: u32 = 4;

#[derive(Default)]
pub(super) struct CopyFetcher {
    wait: Option<Wait>,
    /// Those that are unanswered. A keeper sends no second parcel while its first is on its way.
    asks: BTreeMap<KeeperId, Ask>,
}

struct Wait {
    slot: Slot,
    since: Duration,
    has_asked: bool,
}

impl CopyFetcher {
    /// Extends the chain with the copies that are at hand. Returns whether there were any.
    pub fn adopt(&self, leader: &mut Leader, cx: &mut Context) -> bool {
        let before = leader.chain().end();
        while let slot = leader.chain().end()
            && let Some(entry) =
                leader.candidate(slot).and_then(|dealing| cx.copies.find(slot, dealing, cx.log))
            && leader.chain().is_continued_by(&entry.tag)
            && (slot < leader.committed_before() || store::has_all_values(&entry))
        {
            leader.extend(&entry.tag);
            cx.log.overwrite(entry);
        }
        leader.chain().end() > before
    }

    /// Asks the other keepers for the next slot: at once if the acceptors cannot supply it, and
    /// otherwise if they are taking long.
    pub fn ask(&mut self, is_stuck: bool, leader: &Leader, cx: &mut Context) {
        let slot = leader.chain().end();
        self.wait.take_if(|wait| wait.slot != slot);
        let wait = self.wait.get_or_insert(Wait { slot, since: cx.now, has_asked: false });
        let is_overdue = cx.now - wait.since >= cx.settings.timing().heartbeat * PATIENCE;
        if (is_overdue || is_stuck && !wait.has_asked)
            && let Some(dealing) = leader.candidate(slot)
        {
            (wait.since, wait.has_asked) = (cx.now, true);
            for id in cx.settings.keeper_ids().filter(|&id| id != cx.settings.id) {
                let ask = *self.asks.entry(id).or_insert(cx.now);
                cx.out.send(id, Message::Fetch(ask, slot, dealing));
            }
        }
    }

    pub fn handle_fetched(&mut self, from: KeeperId, ask: Ask) {
        self.asks.retain(|&id, open| (id, *open) != (from, ask));
    }
}
