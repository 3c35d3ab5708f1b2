//! [`SiteKeys`] names the keys that a shard's log is dealt under. It is part of the signed opening,
//! so a keeper learns in phase 1 which it needs, however old its own files are.

use serde::{Deserialize, Serialize};

use crate::ids::{KeyCheck, Slot};

/// Throughout, `None` stands for dealing without a site key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SiteKeys {
    /// New slots are dealt under this.
    pub current: Option<KeyCheck>,
    pub change: Option<KeyChange>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum KeyChange {
    /// The next opening makes this key current. A later leader may miss that opening and yet
    /// recover slots that followed it, so it must need the key already.
    To(Option<KeyCheck>),
    /// Slots below `until` may have been dealt under `former`.
    From { former: Option<KeyCheck>, until: Slot },
}

impl SiteKeys {
    pub fn only(current: Option<KeyCheck>) -> Self {
        Self { current, change: None }
    }

    /// Every slot from the opening's trim point on is dealt under one of these.
    pub fn all(self) -> impl Iterator<Item = Option<KeyCheck>> {
        let other =
            self.change.map(|(KeyChange::To(key) | KeyChange::From { former: key, .. })| key);
        [self.current].into_iter().chain(other)
    }

    /// The one that is current once the change is over.
    pub fn target(self) -> Option<KeyCheck> {
        if let Some(KeyChange::To(next)) = self.change { next } else { self.current }
    }
}
