//! The stamp of a data folder names its format, and is raised before the node acts on an upgrade.
//!
//! A node learns of `blindlog upgrade` from its own view, or from a keeper that calls it under the new
//! protocol. Either waits for the stamp, so the release before refuses every folder that it could misread.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use config::{Cluster, Role};
use membership::View;
use parking_lot::Mutex;

use crate::{Error, Result};

/// Those that this release opens, oldest first. One is added whenever anything that a node stores
/// changes: segments, hard state and shares, a keeper's entries, batches and rows, or its index, by
/// a new release of that library too. v8 is a8e91248's, v9 695f1ae6's and v10 0d697c23's.
pub const FORMATS: [&str; 4] = ["v8", "v9", "v10", "v11"];
pub const EXTENSION: &str = ".stamp";

/// That of a running node.
pub(crate) struct Stamp {
    folder: PathBuf,
    cluster: Arc<Cluster>,
    role: Role,
    is_raised: Mutex<bool>,
}

impl Stamp {
    /// The folder must have the stamp that `view` calls for.
    pub fn new(view: &View, name: &str, role: Role) -> Self {
        let (cluster, is_raised) =
            (view.file().clone(), config::is_upgraded(view.protocol()).into());
        Self { folder: cluster.data_dir(name), cluster, role, is_raised }
    }

    /// Returns once the node may write what belongs to `protocol`. It waits for the disk only once.
    pub fn cover(&self, protocol: u32) -> Result<()> {
        let mut is_raised = self.is_raised.lock();
        if !*is_raised && config::is_upgraded(protocol) {
            let Self { folder, cluster, role, .. } = self;
            let raised = folders::create(folder, folders::PRIVATE)
                .and_then(|()| raise(folder, cluster, *role, protocol));
            raised.map_err(|error| Error::file(folder, error))?;
            *is_raised = true;
        }
        Ok(())
    }
}

/// The format that a node writes while `protocol` is in force, and those before it.
pub fn written_under(protocol: u32) -> (&'static str, &'static [&'static str]) {
    let place = FORMATS.len() - if config::is_upgraded(protocol) { 1 } else { 2 };
    (FORMATS[place], &FORMATS[..place])
}

pub fn name(format: &str, cluster: &Cluster, role: Role) -> String {
    format!("{format}.{role}.{}{EXTENSION}", cluster.charter())
}

/// From then on, a release that lacks `protocol` refuses the folder. No format is ever lowered.
pub fn raise(folder: &Path, cluster: &Cluster, role: Role, protocol: u32) -> io::Result<()> {
    let (format, before) = written_under(protocol);
    let stamp = |format| folder.join(name(format, cluster, role));
    for earlier in before {
        if folders::exists(&stamp(earlier))? {
            fs::rename(stamp(earlier), stamp(format))?;
            tracing::info!("the data folder goes from format {earlier} to {format}");
        }
    }
    // Also without a rename: the last start may have been killed between the two.
    folders::sync(folder)
}
