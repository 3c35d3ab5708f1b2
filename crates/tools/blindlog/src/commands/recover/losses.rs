//! [`Losses`] are the versions whose headers were salvaged, and whose values were not.
//!
//! A keeper serves only while it has every value, so they must go. History goes without asking,
//! since clients must expect compaction. A present record is deleted only if the operator says so: to
//! a client it will look as if it had been deleted on purpose.

use std::fs::OpenOptions;
use std::io::{BufWriter, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use etcd_proto::DeleteRangeRequest;
use records::{LostVersion, Request};
use trail::Ledger;

use super::new_store::{ALL_HISTORY, NewStore};
use crate::output::counted;

pub const LIST_FILE: &str = "lost-records.txt";

#[derive(Clone, Copy, Default)]
pub struct Losses {
    pub records: usize,
    old_versions: usize,
    trail_rows: usize,
}

impl Losses {
    /// Adds each lost record to the file `list`. Keys are secret, so none is printed.
    pub fn list(store: &NewStore, list: &Path) -> Result<Self> {
        let mut losses = Self::default();
        if store.reader().is_whole() {
            return Ok(losses);
        }
        let (snapshot, mut file) = (store.reader().snapshot(), None);
        losses.trail_rows = Ledger::give_up_lost(&snapshot)?.len();
        for lost in records::lost_versions(&snapshot) {
            let LostVersion { key, revision, is_current } = lost?;
            if !is_current {
                losses.old_versions += 1;
                continue;
            }
            losses.records += 1;
            let open = || OpenOptions::new().create(true).append(true).mode(0o600).open(list);
            let file = match &mut file {
                Some(file) => file,
                None => file.insert(BufWriter::new(open()?)),
            };
            writeln!(file, "{revision}\t{}", key.escape_ascii())?;
        }
        if let Some(file) = file {
            file.into_inner()?.sync_all()?;
        }
        Ok(losses)
    }

    /// Deletes the lost records, each in a revision of its own, and compacts all history.
    pub fn remove_from(self, store: &mut NewStore) -> Result<()> {
        if self.trail_rows > 0 {
            let commands = Ledger::give_up_lost(&store.reader().snapshot())?;
            store.execute(commands.into_iter().map(Ok), ALL_HISTORY)?;
        }
        if self.records + self.old_versions == 0 {
            return Ok(());
        }
        let snapshot = store.reader().snapshot();
        let lost = records::lost_versions(&snapshot)
            .filter(|it| it.as_ref().map_or(true, |it| it.is_current));
        let delete = |key| Request::DeleteRange(DeleteRangeRequest { key, ..Default::default() });
        let no_history = records::Retention { age: Duration::ZERO, bytes: 0, grows: false };
        store.execute(lost.map(|lost| Ok(delete(lost?.key).encode())), no_history)?;
        ensure!(store.reader().is_whole(), "some values are lost that belong to no record");
        Ok(())
    }

    /// `revision` is the last that was salvaged.
    pub fn describe(self, revision: i64) -> Vec<String> {
        let mut lines = Vec::new();
        if self.records > 0 {
            lines.push(format!(
                "VALUES ARE MISSING for {}, which {LIST_FILE} lists. The new cluster has DELETED them, in revisions {} to {}.",
                counted(self.records, "record"),
                revision + 1,
                revision + self.records as i64,
            ));
        }
        if self.old_versions > 0 {
            let versions = counted(self.old_versions, "overwritten or deleted version");
            lines.push(format!("The values of {versions} are gone."));
        }
        if !lines.is_empty() {
            lines.push(
                "So all history is compacted, and earlier revisions cannot be read or watched."
                    .into(),
            );
        }
        if self.trail_rows > 0 {
            lines.push(
                "Part of the audit trail is gone. `blindlog audit --verify` names its pages."
                    .into(),
            );
        }
        lines
    }
}
