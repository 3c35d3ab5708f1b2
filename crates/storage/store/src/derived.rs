//! [`Derived`] is what a state machine works out from the committed rows on every keeper, beside the
//! log, such as counts. It is saved with each checkpoint, and so is as safe from rot as the index.

use std::any::Any;
use std::sync::Arc;

use bytes::Bytes;

use crate::{Options, Reader, Result, Snapshot};

/// Makes one from what [`Derived::save`] returned for the checkpoint that the store opens at. That
/// is empty if nothing was saved.
pub type Derive = fn(&Options, &[u8]) -> Arc<dyn Derived>;

/// A key, and the head of its new row unless it was deleted.
pub type Head<'a> = (&'a [u8], Option<&'a [u8]>);

/// All snapshots of an open store share one, which may be ahead of any of them.
pub trait Derived: Any + Send + Sync {
    /// Gets each batch's writes in the order of their keys, before any snapshot shows them. That
    /// includes the old rows that cleaning moves. It runs on the applier, and must not wait.
    fn follow(&self, writes: &mut dyn Iterator<Item = Head<'_>>);

    /// Its state as of `checkpoint`, which has all rows. No [`Self::work`] has run since that was taken.
    fn save(&self, checkpoint: &Snapshot) -> Result<Bytes>;

    fn has_work(&self) -> bool;

    /// Some tens of milliseconds' worth, on the maintainer, in a store that has all rows. It is also
    /// called several times a second when there is none.
    fn work(&self, store: &Reader) -> Result<()>;
}

impl Reader {
    /// Shows every batch that [`Derived::follow`] has been given so far.
    pub fn followed_snapshot(&self) -> Snapshot {
        let _turn = self.shared.turn.lock();
        self.snapshot()
    }
}
