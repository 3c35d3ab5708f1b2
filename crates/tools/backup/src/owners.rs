//! Clusters may share a key, and a provider could then put one's backup in the place of another's.
//! So a file beside the key has a line for each backup: the cluster's id, and the place.

use std::collections::BTreeSet;
use std::fs::{self, OpenOptions};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use paxos::ClusterId;

use crate::Place;

pub struct Owners {
    file: PathBuf,
    place: Place,
}

impl Owners {
    pub fn of(place: &Place, key_file: &Path) -> Self {
        Self { file: key_file.with_added_extension("places"), place: place.clone() }
    }

    pub fn add(&self, cluster: ClusterId) -> Result<()> {
        let mut lines = String::new();
        for name in BTreeSet::from([self.name()?, self.name_as_given()?]) {
            if !self.read(&name)?.contains(&cluster.to_string()) {
                lines += &format!("{cluster} {name}\n");
            }
        }
        if lines.is_empty() {
            return Ok(());
        }
        let append = || {
            let mut file = OpenOptions::new().create(true).append(true).open(&self.file)?;
            file.write_all(lines.as_bytes())?;
            file.sync_all()
        };
        append().with_context(|| format!("cannot write {}", self.file.display()))
    }

    /// Whether a backup of `cluster` has been written there, so that the place's name is no slip.
    pub fn has_served(&self, cluster: ClusterId) -> bool {
        let mut owners =
            [self.name_as_given(), self.name()].into_iter().flatten().flat_map(|it| self.read(&it));
        owners.any(|it| it.contains(&cluster.to_string()))
    }

    /// A place that the file does not name may hold any cluster's.
    pub fn check(&self, found: ClusterId) -> Result<()> {
        let owners = self.read(&self.name()?)?;
        ensure!(
            owners.is_empty() || owners.contains(&found.to_string()),
            "{} holds a backup of cluster {found}, but {} says that it is the place of {}. If you moved \
             the backup there yourself, delete that line",
            self.place,
            self.file.display(),
            owners.join(" or ")
        );
        Ok(())
    }

    fn read(&self, name: &str) -> Result<Vec<String>> {
        let text = match fs::read_to_string(&self.file) {
            Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
            text => text.with_context(|| format!("cannot read {}", self.file.display()))?,
        };
        let lines = text.lines().filter_map(|it| it.trim().split_once(' '));
        Ok(lines.filter(|it| it.1 == name).map(|it| it.0.to_owned()).collect())
    }

    /// A link cannot be followed while its folder is away.
    fn name_as_given(&self) -> Result<String> {
        match &self.place {
            Place::Folder(folder) => Ok(format!("{:?}", std::path::absolute(folder)?)),
            Place::S3 { .. } => self.name(),
        }
    }

    /// A folder must exist by now.
    fn name(&self) -> Result<String> {
        Ok(match &self.place {
            Place::Folder(folder) => {
                format!("{:?}", folder.canonicalize().with_context(|| self.place.to_string())?)
            }
            Place::S3 { .. } => format!("{:?}", self.place.to_string()),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_is_known_by_any_of_its_paths() {
        let root = tempfile::tempdir().unwrap();
        let path = |name| root.path().join(name);
        fs::create_dir(path("vault")).unwrap();
        std::os::unix::fs::symlink("vault", path("link")).unwrap();
        let owners = |name| Owners::of(&Place::Folder(path(name)), &path("key"));
        owners("vault").add(ClusterId(1)).unwrap();
        for name in ["vault/", "vault/../vault", "link"] {
            owners(name).check(ClusterId(1)).unwrap();
            assert!(owners(name).check(ClusterId(2)).is_err(), "{name}");
        }
    }
}
