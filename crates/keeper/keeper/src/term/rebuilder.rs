//! The [`Rebuilder`] turns fetched shares back into entries, on several cores and in slot order.

use std::sync::Arc;

use dealing::{Dealer, Rebuilt};
use paxos::{Leader, Share, Slot};

use super::context::Context;
use crate::job::{Lane, Run, TermResult};

/// Slots to take on at a time. Their bytes are bounded by what recovery may have fetched.
pub(super) const SLOTS_MAX: usize = 4096;
/// A core rebuilds about 40,000 slots of 8 KB a second (see `journal/failover.md`).
const JOBS_MAX: usize = 4;

#[derive(Default)]
pub(super) struct Rebuilder {
    /// One for each job, in slot order. None while it runs.
    parts: Vec<Option<Run>>,
    bytes: usize,
}

impl Rebuilder {
    pub fn is_busy(&self) -> bool {
        !self.parts.is_empty()
    }

    /// Of all the entries that it has rebuilt.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// `slots` holds the shares of consecutive slots.
    pub fn begin(&mut self, mut slots: Vec<Vec<Share>>, leader: &Leader, cx: &mut Context) {
        // The first shares are tried first, and each forgery among them costs another try.
        for shares in &mut slots {
            shares.sort_by_key(|share| cx.liars.contains(share.number));
        }
        let (ballot, committed) = (leader.ballot(), leader.committed_before());
        let dealer = cx.settings.dealer.accepting(leader.membership().site_keys);
        let dealer = dealer.expect("a keeper leads only with every key of its log");
        let slots_each = slots.len().div_ceil(JOBS_MAX);
        let mut slots = slots.into_iter();
        while slots.len() > 0 {
            let (part, dealer) = (self.parts.len(), dealer.clone());
            let own = slots.by_ref().take(slots_each).collect();
            self.parts.push(None);
            cx.run(Lane::Any, ballot, move || {
                Ok(TermResult::Rebuilt(part, rebuild(&dealer, own, committed)?))
            });
        }
    }

    /// Once the last job has finished, returns all that rebuilt before the first failure.
    pub fn finish(&mut self, part: usize, run: Run) -> Option<Run> {
        self.parts[part] = Some(run);
        if self.parts.iter().any(Option::is_none) {
            return None;
        }
        let mut whole = Run::default();
        for Run { slots, failed } in self.parts.drain(..).flatten() {
            if whole.failed.is_empty() {
                whole.slots.extend(slots);
                whole.failed = failed;
            }
        }
        self.bytes += whole.slots.iter().map(|it| it.entry.weight()).sum::<usize>();
        Some(whole)
    }
}

/// A slot below `committed` may lack values: they have been released, or can be fetched later. Any
/// other is proposed again, so it must have all of them.
fn rebuild(dealer: &Dealer, slots: Vec<Vec<Share>>, committed: Slot) -> store::Result<Run> {
    let mut rebuilt = Vec::with_capacity(slots.len());
    for shares in slots {
        let slot = shares[0].tag.slot;
        let error = match dealer.rebuild(&shares) {
            Ok(mut it) => {
                rebuild_values(dealer, &mut it, &shares)?;
                if slot < committed || store::has_all_values(&it.entry) {
                    rebuilt.push(it);
                    continue;
                }
                "a value has too few sound fragments".into()
            }
            Err(error) => error.to_string(),
        };
        tracing::warn!(%slot, error, "the shares fetched so far do not rebuild");
        return Ok(Run { slots: rebuilt, failed: shares });
    }
    Ok(Run { slots: rebuilt, failed: Vec::new() })
}

fn rebuild_values(dealer: &Dealer, rebuilt: &mut Rebuilt, shares: &[Share]) -> store::Result<()> {
    let sources = Vec::from_iter(shares.iter().map(|share| (share.number, &share.fragments[..])));
    for wanted in store::created_values(&rebuilt.entry)? {
        if let Some(it) = dealer.rebuild_value(&wanted, &sources) {
            Arc::make_mut(&mut rebuilt.entry.values).push(it.value);
            rebuilt.forged.extend(it.forged);
        }
    }
    Ok(())
}
