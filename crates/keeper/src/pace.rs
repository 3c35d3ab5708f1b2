//! [`Pace`] lets a node catch up at the live load plus a fixed rate: so it may always gain, and
//! never by taking the whole link or disk from clients.

use std::time::Duration;

use crate::log::Log;
use crate::settings::Settings;

/// How much may be sent at once after a quiet spell.
const BURST_BYTES: u64 = 32 << 20;

#[derive(Default)]
pub(crate) struct Pace {
    spent: u64,
}

/// The bytes that one peer could have been sent since this keeper started.
#[derive(Clone, Copy)]
pub(crate) struct Allowance(u64);

pub(crate) fn allowance(log: &Log, settings: &Settings, now: Duration) -> Allowance {
    let extra = now.as_secs_f64() * settings.tuning.catch_up_bytes_per_second as f64;
    Allowance(log.committed_bytes().saturating_add(extra as u64).saturating_add(BURST_BYTES))
}

impl Pace {
    pub fn permits(&self, allowance: Allowance) -> bool {
        self.spent < allowance.0
    }

    /// What was sent in an emergency, without permission, is not held against the peer for long.
    pub fn spend(&mut self, bytes: usize, allowance: Allowance) {
        self.spent = self.spent.clamp(allowance.0 - BURST_BYTES, allowance.0) + bytes as u64;
    }
}
