//! [`RecentValues`] knows the values that were lately spread, and who was sent each.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dealing::{Entry, Sealed};
use paxos::spread::Stash;
use paxos::{AcceptorId, AcceptorSet, Fragment, Handle, KeeperId, Piece, Rank, Request, Slot};
use wire::Message as _;

use crate::messages::{Audience, MESSAGE_BYTES, Message, Receiver, Write, fill};
use crate::outbox::Outbox;
use crate::settings::Settings;

pub(crate) struct RecentValues {
    stash: Stash<Known>,
    /// Each keeper has been sent the slots below this before, so it is now sent them whole.
    named_to: BTreeMap<KeeperId, Slot>,
}

struct Known {
    /// Not parsed until that is needed, since the keeper's thread would wait for the memory.
    sealed: Bytes,
    audience: Arc<Audience>,
    /// A liar must not have one value dealt over and over.
    supplied: Option<Box<AcceptorSet>>,
}

impl RecentValues {
    pub fn new(Settings { tuning, .. }: &Settings) -> Self {
        // Only the newer half is named, and that should cover a value until it commits.
        let bytes_max = tuning.queue_bytes.saturating_add(tuning.window_bytes).saturating_mul(2);
        Self { stash: Stash::new(bytes_max, tuning.election_timeout), named_to: BTreeMap::new() }
    }

    /// Another keeper has submitted `writes`. Returns about how many bytes it sends acceptors in our place.
    pub fn note_submit(
        &mut self,
        writes: &[Write],
        audience: Audience,
        settings: &Settings,
        now: Duration,
    ) -> u64 {
        let pieces = pieces_of(writes, settings);
        let bytes = pieces.iter().map(|it| it.body.len()).sum::<usize>() * audience.acceptors.len();
        self.note(pieces, audience, now);
        bytes as u64 / settings.dealer.batch_to_share_ratio()
    }

    pub fn note(&mut self, pieces: Vec<Piece>, audience: Audience, now: Duration) {
        let bytes = pieces.iter().map(|it| it.body.len() + Fragment::OVERHEAD_BYTES).sum();
        let audience = Arc::new(audience);
        let known = |sealed| Known { sealed, audience: audience.clone(), supplied: None };
        self.stash.add(pieces.into_iter().map(|it| (it.handle, known(it.body))), bytes, now);
    }

    pub fn expire(&mut self, now: Duration) {
        self.stash.expire(now);
    }

    /// For each value of `entry`, its handle and the acceptors of `rank` that were sent their fragments.
    pub fn spread_of(
        &self,
        entry: &Entry,
        rank: Rank,
        now: Duration,
    ) -> Vec<(Handle, AcceptorSet)> {
        let spread = |value: &dealing::Value| {
            let (handle, audience) = self.audience_of(&value.body, now)?;
            Some((handle, audience.acceptors)).filter(|_| audience.rank == rank)
        };
        entry.values.iter().map(|it| spread(it).unwrap_or_default()).collect()
    }

    /// Leaves out of `message` the values that `to` was sent, and names them instead.
    pub fn name(&mut self, to: KeeperId, message: &mut Message, now: Duration) {
        let Some((entries, handles)) = message.entries_mut() else { return };
        let mut named_to = self.named_to.get(&to).copied().unwrap_or_default();
        for entry in entries {
            if entry.tag.slot < named_to || self.stash.is_empty() {
                continue;
            }
            named_to = entry.tag.slot + 1;
            for value in Arc::make_mut(&mut entry.values) {
                if let Some((handle, audience)) = self.audience_of(&value.body, now)
                    && audience.keepers.contains(&to)
                {
                    value.body = Sealed::default();
                    handles.push(handle);
                }
            }
        }
        self.named_to.insert(to, named_to);
    }

    /// Undoes [`name`](Self::name) as far as it can, and returns what is still missing.
    pub fn fill(&mut self, message: &mut Message) -> Vec<Handle> {
        let Some((entries, handles)) = message.entries_mut().filter(|it| !it.1.is_empty()) else {
            return Vec::new();
        };
        let values = entries.iter_mut().flat_map(|it| Arc::make_mut(&mut it.values));
        let gaps = values.filter(|it| it.body.as_bytes().is_empty());
        for (gap, handle) in gaps.zip(std::mem::take(handles)) {
            match self.stash.get_mut(handle) {
                Some(known) => gap.visit_bulk(&mut |it| it.clone_from(&known.sealed)),
                None => handles.push(handle),
            }
        }
        handles.clone()
    }

    pub fn supply_keeper(&mut self, to: KeeperId, handles: Vec<Handle>, out: &mut Outbox) {
        let values = self.claim(Receiver::Keeper(to), handles, |_| true, out);
        let mut pieces = Vec::from_iter(values.iter().map(piece));
        while !pieces.is_empty() {
            let count = fill(pieces.iter().map(|it| it.body.len()), MESSAGE_BYTES);
            out.send(to, Message::Spread(Audience::of(to).into(), pieces.drain(..count).collect()));
        }
    }

    /// `to` holds that share number under `rank`. Returns whether it has been sent all that it lacks.
    pub fn supply_acceptor(
        &mut self,
        (to, rank): (AcceptorId, Rank),
        handles: Vec<Handle>,
        settings: &Settings,
        out: &mut Outbox,
    ) -> bool {
        let is_owed = |Known { audience, supplied, .. }: &mut Known| {
            let supplied = &mut **supplied.get_or_insert_default();
            let is_owed =
                audience.rank == rank && audience.acceptors.without(*supplied).contains(to);
            supplied.insert(to);
            is_owed
        };
        let lacked = handles.len();
        let values = self.claim(Receiver::Acceptor(to), handles, is_owed, out);
        // This is the keeper's thread. So much takes it a millisecond, and no Accept names much more.
        let bytes: usize = values.iter().map(|it| it.as_bytes().len()).sum();
        let is_complete = values.len() == lacked && bytes <= 4 * MESSAGE_BYTES;
        if is_complete && lacked > 0 {
            out.request(
                to,
                Request::Spread(to, settings.dealer.deal_pieces(&values, &[to]).remove(0)),
            );
        }
        is_complete
    }

    fn audience_of(&self, value: &Sealed, now: Duration) -> Option<(Handle, &Audience)> {
        let handle = Some(value).filter(|_| !self.stash.is_empty())?.handle();
        Some((handle, &self.stash.get_fresh(handle, now)?.audience))
    }

    /// Finds the values that did not reach `receiver`, and tells the keepers that took them.
    fn claim(
        &mut self,
        receiver: Receiver,
        handles: Vec<Handle>,
        is_owed: impl Fn(&mut Known) -> bool,
        out: &mut Outbox,
    ) -> Vec<Sealed> {
        let (mut values, mut origins) = (Vec::new(), BTreeMap::new());
        for handle in handles {
            if let Some(known) = self.stash.get_mut(handle)
                && is_owed(known)
            {
                values.extend(Sealed::parse(known.sealed.clone()));
                *origins.entry(known.audience.origin).or_default() += known.sealed.len() as u64;
            }
        }
        meters::SUPPLIED_PIECES.inc_by(values.len() as u64);
        origins.into_iter().for_each(|(to, bytes)| out.send(to, Message::Late(receiver, bytes)));
        values
    }
}

/// The values of a write that is resent will be sealed afresh, and do not count.
pub(super) fn pieces_of(writes: &[Write], settings: &Settings) -> Vec<Piece> {
    let mut pieces = Vec::with_capacity(writes.len());
    for write in writes.iter().filter(|it| !it.is_resent) {
        settings.machine.visit_values(&write.command, &mut |it| pieces.push(piece(&it)));
    }
    pieces
}

fn piece(value: &Sealed) -> Piece {
    Piece { handle: value.handle(), body: value.as_bytes().clone() }
}
