//! The [`Forfeit`] says how much of the oldest history a shortage of space costs.
//!
//! History frees its room only once cleaning has been over it, and nobody knows just how much. So it
//! goes in steps. Each takes what the disks lack, and a margin. The next is taken only if the
//! shortage outlasts the cleaning, and has twice the margin, so that few passes are needed.

use store::Standing;

/// The first margin is this part of the history. It lets puts go on for a while after the pass.
const MARGIN_DIVISOR: u64 = 8;

/// For one spell of a shortage.
#[derive(Default)]
pub(super) struct Forfeit {
    steps: u32,
    /// Of all steps together.
    due_bytes: u64,
    /// Whether the sweep has dropped that much.
    is_dropped: bool,
}

impl Forfeit {
    pub fn due_bytes(&self) -> u64 {
        self.due_bytes
    }

    pub fn is_begun(&self) -> bool {
        self.steps > 0
    }

    pub fn is_dropped(&self) -> bool {
        self.is_dropped
    }

    /// Returns whether the last step has been dropped just now.
    pub fn follow(&mut self, standing: &Standing) -> bool {
        let is_done = self.is_begun() && standing.dropped_history_bytes >= self.due_bytes;
        is_done && !std::mem::replace(&mut self.is_dropped, true)
    }

    /// Every shard on the disks sees the same shortfall, so at first it takes only its `own_part`.
    pub fn take_step(&mut self, short_bytes: u64, own_part: f64, standing: &Standing) {
        let part = if self.is_begun() { 1.0 } else { own_part };
        let divisor = MARGIN_DIVISOR.unbounded_shr(self.steps).max(1);
        let bytes = ((short_bytes as f64 * part) as u64)
            .saturating_add(standing.history_bytes / divisor)
            .max(1);
        tracing::warn!("low on space: dropping up to {bytes} bytes of the oldest history");
        let dropped_bytes = if self.is_begun() { standing.dropped_history_bytes } else { 0 };
        self.due_bytes = dropped_bytes.saturating_add(bytes);
        (self.steps, self.is_dropped) = (self.steps.saturating_add(1), false);
    }
}
