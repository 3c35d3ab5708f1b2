//! A [`Bookmark`] is the file that says how far a load has come, so that it can be resumed.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct Bookmark {
    #[serde(skip)]
    path: PathBuf,
    /// Which load it is of.
    load: String,
    /// So many of the first requests have all been acknowledged.
    pub done: u64,
}

impl Bookmark {
    /// Makes the file if there is none.
    pub fn open(path: &Path, load: String) -> Result<Self> {
        let shown = path.display();
        let done = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => 0,
            read => {
                let text = read.with_context(|| format!("cannot read {shown}"))?;
                let found: Self = serde_json::from_slice(&text)
                    .with_context(|| format!("{shown} was not written by --resume"))?;
                ensure!(found.load == load, "{shown} is of another load: {}", found.load);
                found.done
            }
        };
        let mut bookmark = Self { path: path.to_owned(), load, done };
        bookmark.save(done).map(|()| bookmark)
    }

    pub fn save(&mut self, done: u64) -> Result<()> {
        self.done = done;
        Ok(net::pki::write_whole(&self.path, &(serde_json::to_string(self)? + "\n"), 0o644)?)
    }
}
