//! Makes folders that a power cut cannot take away again.
//!
//! Syncing a file or a folder does not sync its entry in its parent (see fsync(2)). So all that is
//! synced inside a new folder can be lost with it, unless each new entry is synced too.

use std::fs::{self, DirBuilder, DirEntry, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

/// The mode of a folder that holds a node's data, or secrets.
pub const PRIVATE: u32 = 0o700;
/// The mode of any other folder, before the umask.
pub const ORDINARY: u32 = 0o777;

/// Like `create_dir_all`, but syncs the parent of each folder that it makes.
pub fn create(path: &Path, mode: u32) -> io::Result<()> {
    create_all(&std::path::absolute(path)?, mode)?.into_iter().try_for_each(sync)
}

/// Makes the folder's entries durable: those that were made, renamed or removed.
pub fn sync(folder: &Path) -> io::Result<()> {
    descriptors::wait_for(|| File::open(folder))?.sync_all()
}

/// None if the call found no such file or folder. Any other failure says nothing of what is there.
pub fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    use ErrorKind::{IsADirectory, NotADirectory, NotFound};
    match result {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory | IsADirectory) => Ok(None),
        result => result.map(Some),
    }
}

/// Unlike [`Path::exists`], it does not take a failure for an absence.
pub fn exists(path: &Path) -> io::Result<bool> {
    let named = |error: io::Error| io::Error::new(error.kind(), format!("{path:?}: {error}"));
    Ok(if_present(path.metadata()).map_err(named)?.is_some())
}

/// All of the folder's entries, and none if there is no such folder.
pub fn entries(folder: &Path) -> io::Result<Vec<DirEntry>> {
    if_present(descriptors::wait_for(|| fs::read_dir(folder)))?.into_iter().flatten().collect()
}

/// Returns the folders that have a new entry.
fn create_all(path: &Path, mode: u32) -> io::Result<Vec<&Path>> {
    let mut parents = Vec::new();
    for level in path.ancestors() {
        if if_present(level.metadata())?.is_some_and(|it| it.is_dir()) {
            break;
        }
        parents.extend(level.parent());
    }
    // The builder reports a folder that it fails to look at as a file in the way, which is damage.
    if !parents.is_empty() {
        DirBuilder::new().recursive(true).mode(mode).create(path)?;
    }
    Ok(parents)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn the_parent_of_each_new_folder_is_to_be_synced() {
        let root = tempfile::tempdir().unwrap();
        let (root, path) = (root.path(), root.path().join("data/node"));
        assert_eq!(create_all(&path, PRIVATE).unwrap(), [&root.join("data"), root]);
        assert!(create_all(&path, PRIVATE).unwrap().is_empty());
    }

    /// Every call on a link to itself fails.
    #[test]
    fn a_failure_is_no_absence() {
        let root = tempfile::tempdir().unwrap();
        let [absent, failing] = ["absent", "failing"].map(|name| root.path().join(name));
        std::os::unix::fs::symlink(&failing, &failing).unwrap();
        assert!(!exists(&absent).unwrap() && entries(&absent).unwrap().is_empty());
        assert!(exists(&failing).is_err() && entries(&failing).is_err());
    }

    /// UF2
    #[test]
    fn a_folder_that_cannot_be_looked_at_is_no_file_in_the_way() {
        let root = tempfile::tempdir().unwrap();
        let failing = root.path().join("failing");
        std::os::unix::fs::symlink(&failing, &failing).unwrap();
        let error = create(&failing, PRIVATE).unwrap_err();
        assert_eq!(error.kind(), failing.metadata().unwrap_err().kind());
    }

    #[test]
    fn every_new_level_gets_the_mode_and_a_file_in_the_way_is_an_error() {
        let root = tempfile::tempdir().unwrap();
        for _ in 0..2 {
            create(&root.path().join("a/b"), PRIVATE).unwrap();
        }
        for level in ["a", "a/b"] {
            let mode = root.path().join(level).metadata().unwrap().permissions().mode();
            assert_eq!(mode & 0o777, PRIVATE);
        }
        File::create(root.path().join("file")).unwrap();
        assert!(create(&root.path().join("file/c"), PRIVATE).is_err());
    }
}
