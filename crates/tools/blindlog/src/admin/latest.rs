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

/// Has the nodes that `blindlog fetch` would save, at our addresses for those that we know. It
/// changes no file, and needs a quorum.
pub async fn latest(ours: &Cluster, patience: Duration) -> Result<Cluster> {
    let committed = admin::fetch(ours, patience).await?;
    let mut new = ClusterFile::new(&committed.text, ours.path().to_owned())?;
    keep_replacements(ours, &committed, &mut new)?;
    keep_addresses(ours, new)
}

/// A committed address is served only from the node's next start, and may not be our way to it.
fn keep_addresses(ours: &Cluster, mut new: ClusterFile) -> Result<Cluster> {
    let theirs = new.parse()?;
    for node in theirs.nodes() {
        let known = ours.node(&node.name).filter(|it| it.generation == node.generation);
        let Some(known) = known else { continue };
        let entry = new.entry("node", &node.name)?;
        file::set(entry, "address", known.address.as_str());
        if let Some(client) = &known.client {
            file::set(entry, "client", client.as_str());
        }
    }
    // Ours are out of date if another node has one of them now.
    Ok(new.parse().unwrap_or(theirs))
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

#[cfg(test)]
mod tests {
    use config::DevCluster;
    use paxos::{ClusterId, Sharing};

    use super::*;

    /// UJ3
    #[test]
    fn only_a_node_that_we_do_not_know_is_called_at_its_committed_address() {
        let at = |base_port| {
            let dev =
                DevCluster { id: ClusterId(1), base_port, sharing: Sharing::Ssms, wan: false };
            ClusterFile::new(&dev.to_toml(), "cluster.toml".into()).unwrap()
        };
        let (ours, mut committed) = (at(1000).parse().unwrap(), at(2000));
        file::set(committed.entry("node", "acceptor-7").unwrap(), "generation", 1);
        let theirs = committed.parse().unwrap();
        for node in keep_addresses(&ours, committed).unwrap().nodes() {
            let source = if node.name == "acceptor-7" { &theirs } else { &ours };
            let expected = source.node(&node.name).unwrap();
            assert_eq!((&node.address, &node.client), (&expected.address, &expected.client));
        }
    }
}
