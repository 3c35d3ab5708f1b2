//! Estimates how fast a shard's trail grows, from the pages that it has.

use store::{Result, View};

use crate::ledger::{APPEND, EXTENT, Extent, FILTER, Head, row_key};

/// A day has both the busy hours and the quiet ones.
const WINDOW_MS: u64 = 24 * 3600 * 1000;
/// The first few calls of a new cluster say little about its rate.
const WINDOW_MS_MIN: u64 = 60 * 1000;
const SAMPLES: u64 = 256;

/// The mean over the last day, or over as much of that as the trail has. It reads only the index.
pub fn bytes_per_second(view: &impl View, now_ms: u64) -> Result<f64> {
    let extent = Extent::of(view.get(EXTENT)?)?;
    let first = extent.first_since(view, extent.first, now_ms.saturating_sub(WINDOW_MS))?;
    let (pages, mut began_ms) = (extent.end - first, now_ms);
    let (samples, mut sampled, mut bytes) = (pages.min(SAMPLES), 0, 0);
    for number in (0..samples).map(|it| first + it * pages / samples) {
        let keys = [APPEND, FILTER].map(|kind| row_key(kind, number));
        let Some(page) = view.get(&keys[0])? else { continue };
        began_ms = began_ms.min(Head::of(&page).map_or(now_ms, |it| it.0.newest_ms));
        bytes += page.footprint(&keys[0]).bytes();
        bytes += view.get(&keys[1])?.map_or(0, |it| it.footprint(&keys[1]).bytes());
        sampled += 1;
    }
    let window_ms = if first > extent.first { WINDOW_MS } else { now_ms - began_ms };
    let total_bytes = bytes as f64 * pages as f64 / f64::from(sampled.max(1));
    Ok(1000.0 * total_bytes / window_ms.max(WINDOW_MS_MIN) as f64)
}
