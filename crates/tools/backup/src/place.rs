//! Opens the [`Place`] that holds a backup.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use config::Place;
use object_store::{ObjectStore, RetryConfig};

/// For one request with all its tries. A backup that follows then starts over by itself.
const RETRY_TIME: Duration = Duration::from_secs(30);

#[derive(Debug, thiserror::Error)]
#[error("cannot create {0}")]
pub struct NoFolder(String);

pub(crate) fn connect(place: &Place) -> Result<Arc<dyn ObjectStore>> {
    buckets::connect(place, RetryConfig { retry_timeout: RETRY_TIME, ..Default::default() })
}

/// Makes the folder if need be, and refuses a key file that would travel with it.
pub(crate) fn prepare(place: &Place, key_file: &Path) -> Result<()> {
    let Place::Folder(folder) = place else { return Ok(()) };
    folders::create(folder, folders::ORDINARY).with_context(|| NoFolder(place.to_string()))?;
    let key_file = std::path::absolute(key_file)?;
    let real = key_file.ancestors().find_map(|it| it.canonicalize().ok()).unwrap_or_default();
    ensure!(
        !real.starts_with(folder.canonicalize()?),
        "the key file is inside {place}, so whoever holds the backup could read it; keep it elsewhere"
    );
    Ok(())
}
