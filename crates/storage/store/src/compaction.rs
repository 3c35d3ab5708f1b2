//! A [`Compaction`] is the copying that the [`Maintainer`](crate::Maintainer) lends to another
//! thread. At the peak it is half of the maintainer's work.

use std::sync::Arc;

use crate::Result;
use crate::reader::Shared;

pub struct Compaction {
    pub(crate) shared: Arc<Shared>,
    pub(crate) copier: values::Copier,
}

impl Compaction {
    pub fn has_work(&self) -> bool {
        self.copier.has_work()
    }

    /// Takes one short step.
    pub fn work(&mut self) -> Result<()> {
        let _working = self.shared.maintenance.read();
        self.shared.check()?;
        self.shared.watch(self.copier.step().map_err(Into::into))
    }
}
