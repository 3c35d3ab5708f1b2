//! [`Deletions`] tells a restore which absent keys clients have put and deleted since it began.
//!
//! A comparison finds such a delete only while the shard's history has it. So the restore watches
//! for them, and asks the history only about the revisions that it has not heard of yet.

use std::collections::HashSet;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::StreamExt;
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;
use transfer::{Source, is_compacted};

use crate::selection::{Fingerprint, fingerprint};

const BEGINNINGS_MAX: usize = 100;
/// A watch that works is heard of much sooner.
const BEGINNING_TIME: Duration = Duration::from_secs(5);

/// Of one shard, under one prefix.
pub struct Deletions {
    source: Source,
    heard: watch::Receiver<Heard>,
    _watching: AbortOnDropHandle<()>,
}

struct Heard {
    keys: HashSet<Fingerprint>,
    revision: i64,
}

impl Deletions {
    /// A Compact may overtake the watch before it is made. It then begins at a later revision.
    pub async fn from_now(source: Source, prefix: Bytes) -> Result<Self> {
        for _ in 1..BEGINNINGS_MAX {
            let mut begun = Self::begin(source.clone(), prefix.clone()).await?;
            let has_ended =
                matches!(timeout(BEGINNING_TIME, begun.heard.changed()).await, Ok(Err(_)));
            if !has_ended {
                return Ok(begun);
            }
        }
        Self::begin(source, prefix).await
    }

    async fn begin(source: Source, prefix: Bytes) -> Result<Self> {
        let revision = source.revision().await?;
        let deletes = source.clone().deletes_under(prefix, revision);
        let (news, heard) = watch::channel(Heard { keys: HashSet::new(), revision });
        let watching = tokio::spawn(async move {
            let mut deletes = pin!(deletes);
            while let Some(Ok((keys, revision))) = deletes.next().await {
                news.send_modify(|it| {
                    it.keys.extend(keys.iter().map(|key| fingerprint(key)));
                    it.revision = revision;
                });
            }
        });
        Ok(Self { source, heard, _watching: AbortOnDropHandle::new(watching) })
    }

    /// The revision up to which none of `keys` has been deleted, or `None` if one has.
    pub fn spare<'a>(&self, mut keys: impl Iterator<Item = &'a Bytes>) -> Option<i64> {
        let heard = self.heard.borrow();
        keys.all(|key| !heard.keys.contains(&fingerprint(key))).then_some(heard.revision)
    }

    /// If the history no longer reaches back to `revision`, it catches up and returns true.
    pub async fn catch_up_if_compacted(&self, revision: i64) -> Result<bool> {
        match self.source.check_kept(revision).await {
            Err(error) if is_compacted(&error) => {}
            kept => return kept.map(|()| false),
        }
        let present = self.source.revision().await?;
        self.heard.clone().wait_for(|it| it.revision >= present).await.ok().context(
            "the cluster has dropped history that may show a client's delete under the prefix. The \
             restore is unfinished; run it again",
        )?;
        Ok(true)
    }
}
