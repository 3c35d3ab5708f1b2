//! The nodes that the cluster has now. A folder's file may be older, or have edits that are not
//! applied, so whatever a command says of every node must go by [`latest`].

use std::time::Duration;

use anyhow::Result;
use config::Cluster;
use keeper_server::admin;
use membership::Configuration;

use crate::admin::file::{self, ClusterFile, FORMER_GENERATION};

/// As long as any other call waits for a leader.
pub const LEADER_PATIENCE: Duration = Duration::from_secs(120);

/// Has the nodes that `blindlog fetch` would save, and changes no file. It needs a quorum.
pub async fn latest(ours: &Cluster, patience: Duration) -> Result<Cluster> {
    let committed = admin::fetch(ours, patience).await?;
    let mut new = ClusterFile::new(&committed.text, ours.path().to_owned())?;
    keep_replacements(ours, &committed, &mut new)?;
    new.parse()
}

/// After `replace --old-is-dead`, only our file says where the new keepers are, and declares their
/// site if that is new too. This copies them into `new`, and returns their names.
pub fn keep_replacements<'a>(
    ours: &'a Cluster,
    committed: &Configuration,
    new: &mut ClusterFile,
) -> Result<Vec<&'a str>> {
    let mut old = ClusterFile::new(ours.text(), ours.path().to_owned())?;
    let (theirs, mut kept) = (new.parse()?, Vec::new());
    for keeper in ours.keepers().filter(|it| it.generation >= committed.next_generation(&it.name)) {
        if let Some(former) = theirs.node(&keeper.name)
            && !theirs.has_abandoned(&keeper.name, keeper.generation)
        {
            new.remember_keeper(&keeper.name, committed.version)?;
            let entry = new.entry("node", &keeper.name)?;
            entry.clear();
            entry.extend(old.entry("node", &keeper.name)?.clone());
            file::set(entry, FORMER_GENERATION, i64::from(former.generation));
            if new.entry("zone", &keeper.zone).is_err() {
                new.append("zone", old.entry("zone", &keeper.zone)?)?;
            }
            kept.push(keeper.name.as_str());
        }
    }
    Ok(kept)
}
