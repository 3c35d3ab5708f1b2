//! [`HeldBytes`] bounds a queue so that no one client can fill it.

use std::collections::BTreeMap;

use store::ClientId;

const PART_BYTES_MIN: usize = 8 << 10;

#[derive(Default)]
pub struct HeldBytes {
    total: usize,
    by_client: BTreeMap<ClientId, usize>,
}

impl HeldBytes {
    pub fn add(&mut self, client: ClientId, bytes: usize) {
        self.total += bytes;
        *self.by_client.entry(client).or_default() += bytes;
    }

    pub fn remove(&mut self, client: ClientId, bytes: usize) {
        self.total -= bytes;
        let held = self.by_client.entry(client).or_default();
        *held -= bytes;
        if *held == 0 {
            self.by_client.remove(&client);
        }
    }

    pub fn total(&self) -> usize {
        self.total
    }

    pub fn of(&self, client: ClientId) -> usize {
        self.by_client.get(&client).copied().unwrap_or(0)
    }

    pub fn is_full_for(&self, client: ClientId, bytes_max: usize) -> bool {
        is_full(self.total, || self.of(client), bytes_max)
    }

    /// For a bound that may have shrunk below what others hold. A client still gets an equal part
    /// of it, unless there are so many that this is less than a record.
    pub fn has_no_part_for(&self, client: ClientId, bytes_max: usize) -> bool {
        self.is_full_for(client, bytes_max)
            && self.of(client) + PART_BYTES_MIN > bytes_max / self.by_client.len().max(1)
    }
}

/// A client may hold as much as is left free of twice `bytes_max`. So one alone gets `bytes_max`,
/// and a second still gets half as much.
pub(crate) fn is_full(total: usize, own: impl FnOnce() -> usize, bytes_max: usize) -> bool {
    total >= bytes_max && total + own() >= bytes_max.saturating_mul(2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bound_that_has_shrunk_keeps_out_only_those_that_filled_it() {
        let mut held = HeldBytes::default();
        held.add(ClientId(1), 20 << 20);
        assert!(held.has_no_part_for(ClientId(1), 128 << 10));
        assert!(!held.has_no_part_for(ClientId(2), 128 << 10));
        (3..300).for_each(|client| held.add(ClientId(client), 8 << 10));
        assert!(held.has_no_part_for(ClientId(2), 128 << 10));
    }

    #[test]
    fn each_client_leaves_room_for_the_next() {
        let mut held = HeldBytes::default();
        let taken = [1, 2, 3].map(ClientId).map(|client| {
            while !held.is_full_for(client, 1000) {
                held.add(client, 10);
            }
            held.by_client[&client]
        });
        assert_eq!(taken, [1000, 500, 250]);
    }
}
