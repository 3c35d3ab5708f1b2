//! A node's [`Setting`] is what the cluster's configuration says of its cold storage.

use config::Place;
use net::Identity;

/// A file takes at most this part of `hot_bytes`, since a few are being written or moved at any time.
const FILE_DIVISOR: u64 = 8;

pub struct Setting {
    pub place: Option<Place>,
    /// For one shard.
    hot_bytes: u64,
}

impl Setting {
    pub fn of(identity: &Identity) -> Self {
        let mut setting = Self { place: None, hot_bytes: u64::MAX };
        setting.follow(identity);
        setting
    }

    /// Takes what is committed, or else in the file. It stays as it is if that is for another
    /// generation of the node, which may be at another company.
    pub fn follow(&mut self, identity: &Identity) {
        let (view, own) = (identity.view(), identity.node());
        let cluster = view.committed_or_file();
        if let Some(node) = cluster.node(&own.name).filter(|it| it.generation == own.generation) {
            self.place = node.cold_storage.clone().filter(|_| config::is_upgraded(view.protocol()));
            self.hot_bytes = cluster.tuning_of(node).hot_bytes();
        }
    }

    /// The most that a file of values should take.
    pub fn file_bytes_max(&self) -> u64 {
        if self.place.is_some() { self.hot_bytes / FILE_DIVISOR } else { u64::MAX }
    }

    /// For a disk on which values could take `usable_bytes`. That may be less than `hot_bytes`, and
    /// room must be kept for what is on its way.
    pub fn hot_bytes(&self, usable_bytes: u64) -> u64 {
        self.hot_bytes.min(usable_bytes / 4 * 3)
    }
}
