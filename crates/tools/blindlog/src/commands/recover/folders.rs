//! A [`NamedFolder`] is one that the operator has brought, with the operator's word on whose it is.
//!
//! A provider may run many machines, and write anything into their folders. So nothing inside a
//! folder can say where it came from.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use config::{Cluster, Role};
use paxos::AcceptorId;

use super::complaints::Complaints;
use super::untrusted_disk::{FailedReads, UntrustedDisk};
use crate::stamp;

/// The share numbers that may lie.
const LIARS_MAX: usize = 2;

pub struct NamedFolder {
    /// Of an acceptor.
    pub name: String,
    pub path: PathBuf,
    pub failed_reads: FailedReads,
}

impl NamedFolder {
    /// From `NAME=FOLDER`, or from a path that ends in the name. Links are not followed.
    pub fn parse(argument: &Path) -> Result<Self> {
        let stated = argument.to_str().and_then(|it| it.split_once('='));
        let failed_reads = FailedReads::default();
        let folder = match stated.filter(|(name, _)| !name.contains('/')) {
            Some((name, path)) => Self { name: name.into(), path: path.into(), failed_reads },
            None => {
                let whole = std::path::absolute(argument)
                    .with_context(|| format!("{} is not a folder", argument.display()))?;
                let name = whole.file_name().unwrap_or_default().to_string_lossy().into();
                Self { name, path: argument.into(), failed_reads }
            }
        };
        ensure!(folder.path.is_dir(), "{} is not a folder", folder.path.display());
        Ok(folder)
    }

    /// Of the first shard that it has.
    fn claimed_number(&self, cluster: &Cluster) -> Option<AcceptorId> {
        cluster.shards().iter().find_map(|shard| {
            let path = config::shard_folder(&self.path, shard.id);
            let disk = UntrustedDisk::open(&path, &self.failed_reads).ok()?;
            Some(acceptor::read_hard_state(&disk).ok()?.0.number)
        })
    }
}

/// The folders that agree with `cluster.toml` about the charter, the public key included.
///
/// That file may be a provider's copy, and as false as its folders. So the others must not be the
/// greater part, nor look like a cluster of their own. Share numbers are counted and not folders,
/// of which a provider may have any number.
pub fn with_our_stamp(
    folders: Vec<NamedFolder>,
    lost: &Cluster,
    complaints: &mut Complaints,
) -> Result<Vec<NamedFolder>> {
    let given = folders.len();
    let (agreeing, others): (Vec<_>, Vec<_>) = folders.into_iter().partition(|folder| {
        stamp::check(&folder.path, lost, Role::Acceptor)
            .map_err(|it| complaints.add(&folder.path, it))
            .is_ok()
    });
    let numbers = |folders: &[NamedFolder]| {
        BTreeSet::from_iter(folders.iter().map(|it| lost.node(&it.name)?.share)).len()
    };
    let claimed = BTreeSet::from_iter(others.iter().filter_map(|it| it.claimed_number(lost)));
    ensure!(
        numbers(&others) < numbers(&agreeing) && claimed.len() <= LIARS_MAX,
        "{} of the {given} folders disagree with {}. Either they or that file are false. If they \
         all came from one provider and the file did not, leave them out",
        others.len(),
        lost.path().display()
    );
    Ok(agreeing)
}
