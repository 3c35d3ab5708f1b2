//! Object storage: a folder or an S3 bucket, for backups and for a node's [`ColdStorage`].
//!
//! [`values::cold`] has the rules for what is moved, and when a copy may go. This crate gives it a
//! real bucket, a clock, and the node's settings. It knows no role, and can read no value.

mod binding;
mod cold_storage;
mod object_bucket;
mod setting;

use std::sync::Arc;

use anyhow::{Result, ensure};
use config::Place;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, RetryConfig};

pub use binding::Binding;
pub use cold_storage::{ColdStorage, OFF_PAUSE, Orders, PAUSE, delete_objects};
pub use object_bucket::{ObjectBucket, Owner};
pub use setting::Setting;
pub use values::cold::{BINDING_EXTENSION, Status};

/// For one try. Objects go many at a time, so on a slow link each takes long.
const REQUEST_TIMEOUT: &str = "5min";

/// Makes no request. Credentials and the endpoint come from the environment.
pub fn connect(place: &Place, retry: RetryConfig) -> Result<Arc<dyn ObjectStore>> {
    match place {
        Place::Folder(folder) => {
            ensure!(folder.is_dir(), "{place} is not a folder");
            let store = LocalFileSystem::new_with_prefix(folder)?;
            Ok(Arc::new(store.with_fsync(true).with_automatic_cleanup(true)))
        }
        Place::S3 { bucket, prefix } => {
            let builder = AmazonS3Builder::from_env();
            // Without them the library would ask the machine's cloud, and take minutes to fail.
            ensure!(
                builder.get_config_value(&AmazonS3ConfigKey::AccessKeyId).is_some(),
                "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY for {place}, with AWS_REGION \
                 or AWS_ENDPOINT_URL"
            );
            let store = builder
                .with_bucket_name(bucket)
                // Only if the endpoint asks for it. Requests are signed.
                .with_allow_http(true)
                .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), REQUEST_TIMEOUT)
                .with_retry(retry)
                .build()?;
            Ok(Arc::new(PrefixStore::new(store, object_store::path::Path::parse(prefix)?)))
        }
    }
}
