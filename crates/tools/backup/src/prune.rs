//! Deletes the generations that a stored entry has given up.

use anyhow::{Context, Result};
use futures_util::future::ready;
use futures_util::{StreamExt, TryStreamExt};
use object_store::path::Path;

use crate::Archive;
use crate::archive::{ENTRIES, ENTRIES_PER_FOLDER, number_of};
use crate::pack::PACKS;

/// Deletes all that is older than the entry `oldest`, also packs that a killed run left unlisted.
pub async fn prune(archive: &Archive, oldest: u64) -> Result<()> {
    let pruned = async {
        delete(archive, PACKS, oldest, |_| true).await?;
        let is_old = move |path: &Path| number_of(path).is_some_and(|number| number < oldest);
        delete(archive, ENTRIES, oldest.div_ceil(ENTRIES_PER_FOLDER), is_old).await
    };
    pruned.await.with_context(|| format!("cannot prune {}", archive.place))
}

/// In those folders of `parent` whose number is less than `below`.
async fn delete(
    Archive { store, .. }: &Archive,
    parent: &str,
    below: u64,
    is_old: impl Fn(&Path) -> bool + Copy + Send + 'static,
) -> Result<()> {
    let folders = store.list_with_delimiter(Some(&parent.into())).await?.common_prefixes;
    for folder in folders {
        if number_of(&folder).is_some_and(|number| number < below) {
            let found = store.list(Some(&folder)).map_ok(|it| it.location);
            let old = found.try_filter(move |path| ready(is_old(path)));
            store.delete_stream(old.boxed()).try_for_each(|_| ready(Ok(()))).await?;
        }
    }
    Ok(())
}
