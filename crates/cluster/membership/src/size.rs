//! Bounds a configuration, so that an administrator can always fetch it and propose the next.
//!
//! A full one takes no more rights or comments. It has a reserve for what cannot wait: revoking,
//! replacing and moving.

use std::collections::BTreeMap;

use config::Cluster;
use serde::Serialize;

use crate::configuration::Configuration;
use crate::refusal::Refusal;

/// Sizes are of JSON, in which a configuration travels to and from an administrator.
const FULL_BYTES: usize = 1 << 20;
/// With the reserve, which holds some 1,500 replacements, or the revocation of 5,000 more names.
pub const BYTES_MAX: usize = 3 << 19;
/// What one of the edits in [`urgent_edits`] may take of the reserve, comment and history included.
const EDIT_BYTES: usize = 2 << 10;
/// A line of `revoked_keys` or `[revocations]`.
const REVOCATION_BYTES: usize = 192;

impl Configuration {
    /// For the file from which a cluster would take its first configuration. One that a cluster
    /// has committed may reach into the reserve.
    pub fn check_size_of_first(file: &Cluster) -> Result<(), Refusal> {
        let is_new = file.version == 0 && file.revocations.is_empty();
        within(Self::first(file).bytes(), if is_new { FULL_BYTES } else { BYTES_MAX })
    }

    /// For a text that may be too large even to be proposed.
    pub fn check_size_of_text(text: &str) -> Result<(), Refusal> {
        within(json_bytes(&text), BYTES_MAX)
    }

    /// `old` is this configuration's file, and `new` that of `next`.
    pub(crate) fn check_growth(
        &self,
        next: &Self,
        old: &Cluster,
        new: &Cluster,
    ) -> Result<(), Refusal> {
        let allowed = self.bytes()
            + revocations(old, new) * REVOCATION_BYTES
            + urgent_edits(old, new) * EDIT_BYTES;
        within(next.bytes(), allowed.clamp(FULL_BYTES, BYTES_MAX))
    }

    /// Leaves out the digits of the version, and other numbers whose length no edit decides.
    fn bytes(&self) -> usize {
        json_bytes(&(&self.text, &self.names, &self.history)) - json_bytes(&self.version)
    }
}

fn revocations(old: &Cluster, new: &Cluster) -> usize {
    let subjects =
        new.revocations.iter().filter(|&(name, it)| old.revocations.get(name) != Some(it));
    subjects.count() + new.revoked_keys.difference(&old.revoked_keys).count()
}

/// Counts the nodes and shards that are new or changed, a new site key, and a call for a new dealing.
fn urgent_edits(old: &Cluster, new: &Cluster) -> usize {
    let before = BTreeMap::from_iter(old.nodes().iter().map(|node| (&node.name, node)));
    let nodes = new.nodes().iter().filter(|node| before.get(&node.name) != Some(node));
    let shards = new.shards().iter().zip(old.shards()).filter(|(new, old)| new != old);
    let others = [new.site_key_check != old.site_key_check, new.redeals != old.redeals];
    nodes.count() + shards.count() + others.into_iter().filter(|&is| is).count()
}

fn within(bytes: usize, bytes_max: usize) -> Result<(), Refusal> {
    if bytes <= bytes_max { Ok(()) } else { Err(Refusal::TooLarge { bytes, bytes_max }) }
}

fn json_bytes(value: &impl Serialize) -> usize {
    serde_json::to_vec(value).expect("all keys are strings").len()
}
