//! The [`Place`] that holds a backup: a folder, or a prefix in an S3 bucket.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, RetryConfig};

/// For one request with all its tries. A backup that follows then starts over by itself.
const RETRY_TIME: Duration = Duration::from_secs(30);
/// For one try. Packs go many at a time, so on a slow link each takes long.
const REQUEST_TIMEOUT: &str = "5min";

#[derive(Clone)]
pub enum Place {
    Folder(PathBuf),
    S3 { bucket: String, prefix: String },
}

#[derive(Debug, thiserror::Error)]
#[error("cannot create {0}")]
pub struct NoFolder(String);

impl Place {
    pub(crate) fn connect(&self) -> Result<Arc<dyn ObjectStore>> {
        match self {
            Self::Folder(folder) => {
                ensure!(folder.is_dir(), "{self} is not a folder");
                let store = LocalFileSystem::new_with_prefix(folder)?;
                Ok(Arc::new(store.with_fsync(true).with_automatic_cleanup(true)))
            }
            Self::S3 { bucket, prefix } => {
                let builder = AmazonS3Builder::from_env();
                // Without them the library would ask the machine's cloud, and take minutes to fail.
                ensure!(
                    builder.get_config_value(&AmazonS3ConfigKey::AccessKeyId).is_some(),
                    "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY for {self}, with AWS_REGION \
                     or AWS_ENDPOINT_URL"
                );
                let store = builder
                    .with_bucket_name(bucket)
                    // Only if the endpoint asks for it. Contents are sealed, and requests signed.
                    .with_allow_http(true)
                    .with_config(
                        AmazonS3ConfigKey::Client(ClientConfigKey::Timeout),
                        REQUEST_TIMEOUT,
                    )
                    .with_retry(RetryConfig { retry_timeout: RETRY_TIME, ..Default::default() })
                    .build()?;
                Ok(Arc::new(PrefixStore::new(store, object_store::path::Path::parse(prefix)?)))
            }
        }
    }

    /// Makes the folder if need be, and refuses a key file that would travel with it.
    pub(crate) fn prepare(&self, key_file: &Path) -> Result<()> {
        let Self::Folder(folder) = self else { return Ok(()) };
        folders::create(folder, folders::ORDINARY).with_context(|| NoFolder(self.to_string()))?;
        let key_file = std::path::absolute(key_file)?;
        let real = key_file.ancestors().find_map(|it| it.canonicalize().ok()).unwrap_or_default();
        ensure!(
            !real.starts_with(folder.canonicalize()?),
            "the key file is inside {self}, so whoever holds the backup could read it; keep it elsewhere"
        );
        Ok(())
    }
}

impl std::str::FromStr for Place {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let Some((scheme, rest)) = text.split_once("://") else {
            let folder = PathBuf::from_iter(Path::new(text).components());
            return if text.is_empty() { Err("it is empty") } else { Ok(Self::Folder(folder)) };
        };
        let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        if !scheme.eq_ignore_ascii_case("s3") || bucket.is_empty() {
            return Err("give a folder, or s3://BUCKET/PREFIX");
        }
        Ok(Self::S3 { bucket: bucket.to_owned(), prefix: prefix.trim_matches('/').to_owned() })
    }
}

impl std::fmt::Display for Place {
    fn fmt(&self, to: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Self::Folder(folder) => folder.display().fmt(to),
            Self::S3 { bucket, prefix } if prefix.is_empty() => write!(to, "s3://{bucket}"),
            Self::S3 { bucket, prefix } => write!(to, "s3://{bucket}/{prefix}"),
        }
    }
}
