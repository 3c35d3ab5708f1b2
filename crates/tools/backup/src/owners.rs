//! Clusters may share a key, and a provider could then put one's backup in the place of another's.
//! So a file beside the key has a line for each backup: the cluster's id, and the place.

use std::fs::{self, OpenOptions};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use paxos::ClusterId;

use crate::Place;

pub struct Owners {
    file: PathBuf,
    place: String,
}

impl Owners {
    pub fn of(place: &Place, key_file: &Path) -> Result<Self> {
        let place = match place {
            Place::Folder(folder) => format!("{:?}", std::path::absolute(folder)?),
            Place::S3 { .. } => format!("{:?}", place.to_string()),
        };
        Ok(Self { file: key_file.with_added_extension("places"), place })
    }

    pub fn add(&self, cluster: ClusterId) -> Result<()> {
        if self.read()?.contains(&cluster.to_string()) {
            return Ok(());
        }
        let append = || {
            let mut file = OpenOptions::new().create(true).append(true).open(&self.file)?;
            file.write_all(format!("{cluster} {}\n", self.place).as_bytes())?;
            file.sync_all()
        };
        append().with_context(|| format!("cannot write {}", self.file.display()))
    }

    /// A place that the file does not name may hold any cluster's.
    pub fn check(&self, found: ClusterId) -> Result<()> {
        let owners = self.read()?;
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

    fn read(&self) -> Result<Vec<String>> {
        let text = match fs::read_to_string(&self.file) {
            Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
            text => text.with_context(|| format!("cannot read {}", self.file.display()))?,
        };
        let lines = text.lines().filter_map(|it| it.trim().split_once(' '));
        Ok(lines.filter(|it| it.1 == self.place).map(|it| it.0.to_owned()).collect())
    }
}
