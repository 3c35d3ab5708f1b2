//! Deletes the generations that a stored entry has given up.

use std::{fs, io};

use anyhow::{Context, Result};
use futures_util::future::ready;
use futures_util::{StreamExt, TryStreamExt};
use object_store::path::Path;
use tokio::task::spawn_blocking;

use crate::archive::number_of;
use crate::chain::{ENTRIES, ENTRIES_PER_FOLDER};
use crate::pack::PACKS;
use crate::{Archive, Place};

/// Deletes all that is older than the entry `oldest`, also packs that a killed run left unlisted.
pub async fn prune(archive: &Archive, oldest: u64) -> Result<()> {
    let pruned = async {
        delete(archive, PACKS, oldest, |_| true).await?;
        let is_old = move |path: &Path| number_of(path).is_some_and(|number| number < oldest);
        delete(archive, ENTRIES, oldest.div_ceil(ENTRIES_PER_FOLDER), is_old).await?;
        let Place::Folder(root) = Place::clone(&archive.place) else { return Ok(()) };
        anyhow::Ok(spawn_blocking(move || delete_half_written(&root, oldest)).await??)
    };
    pruned.await.with_context(|| format!("cannot prune {}", archive.place))
}

/// The library writes `NAME#1` and renames it, and neither lists nor deletes such a file.
fn delete_half_written(root: &std::path::Path, oldest: u64) -> io::Result<()> {
    let numbered_below = |folder: &std::path::Path, below: u64| {
        let children = match fs::read_dir(folder) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            children => children?.collect::<io::Result<_>>()?,
        };
        let number =
            |it: &fs::DirEntry| it.file_name().to_str()?.split('#').next()?.parse::<u64>().ok();
        let old = children.iter().filter(|it| number(it).is_some_and(|number| number < below));
        io::Result::Ok(Vec::from_iter(old.map(fs::DirEntry::path)))
    };
    numbered_below(&root.join(PACKS), oldest)?.iter().try_for_each(fs::remove_dir_all)?;
    for folder in numbered_below(&root.join(ENTRIES), oldest.div_ceil(ENTRIES_PER_FOLDER))? {
        numbered_below(&folder, oldest)?.iter().try_for_each(fs::remove_file)?;
    }
    Ok(())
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
