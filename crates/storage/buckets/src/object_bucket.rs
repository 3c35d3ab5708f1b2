//! An [`ObjectBucket`] is one node's part of a [`Place`], for threads that may wait for it.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use config::Place;
use futures_util::TryStreamExt;
use object_store::path::Path;
use object_store::{GetOptions, ObjectStore, ObjectStoreExt, RetryConfig};
use parking_lot::Mutex;
use paxos::{ClusterId, ShardId};
use tokio::runtime::Runtime;
use values::cold::{Bucket, FolderId};

/// A bucket that sends nothing for this long is away. A compaction waits so long, and writers for it.
const READ_SILENCE: Duration = Duration::from_secs(3);

/// For a page of a listing, or a change. Only the mover waits for those.
const SILENCE: Duration = Duration::from_secs(20);

/// An upload gets more time, at this rate.
const UPLOAD_BYTES_PER_SECOND_MIN: u64 = 256 << 10;

/// Services ask that a request be repeated after an error of theirs, such as S3's 503.
const RETRIES_MAX: usize = 2;

/// Apart from the node's own threads, whose messages must not wait behind an upload.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    reactors::build_runtime(builder.worker_threads(2).thread_name("bucket"))
        .expect("threads can start")
});

/// Whose objects these are. Any number of owners may have one place.
#[derive(Clone)]
pub struct Owner {
    pub cluster: ClusterId,
    pub node: String,
    pub shard: ShardId,
}

impl Owner {
    pub fn of(identity: &net::Identity, shard: ShardId) -> Self {
        Self { cluster: identity.cluster().id, node: identity.node().name.clone(), shard }
    }
}

pub struct ObjectBucket {
    place: Place,
    prefix: String,
    read_silence: Duration,
    /// None until the place could be opened.
    store: Mutex<Option<Arc<dyn ObjectStore>>>,
}

impl ObjectBucket {
    pub fn new(place: Place, Owner { cluster, node, shard }: &Owner) -> Self {
        Self {
            place,
            prefix: format!("{cluster}/{node}/shard-{shard}"),
            read_silence: READ_SILENCE,
            store: Mutex::default(),
        }
    }

    /// For a reader that no commit waits for.
    pub fn patient(self) -> Self {
        Self { read_silence: SILENCE, ..self }
    }

    /// In a folder, the library writes `NAME#1` and renames it, and neither lists nor deletes such a
    /// file. Those data folders that are `idle` must be putting nothing.
    pub(crate) fn delete_half_written(&self, is_idle: impl Fn(FolderId) -> bool) -> io::Result<()> {
        let Some(folder) = self.folder() else { return Ok(()) };
        for own in folders::entries(&folder)? {
            if FolderId::parse(&own.file_name().to_string_lossy()).is_some_and(&is_idle) {
                let mut files = folders::entries(&own.path())?;
                files.retain(|it| it.file_name().to_string_lossy().contains('#'));
                files.iter().try_for_each(|it| std::fs::remove_file(it.path()))?;
            }
        }
        Ok(())
    }

    fn folder(&self) -> Option<PathBuf> {
        let Place::Folder(root) = &self.place else { return None };
        Some(root.join(&self.prefix))
    }

    fn store(&self) -> io::Result<Arc<dyn ObjectStore>> {
        // The library would take a folder that has gone for an empty one, and make it again.
        if let Place::Folder(root) = &self.place {
            let found = RUNTIME.block_on(within(self.read_silence, tokio::fs::metadata(root)));
            let gone = || io::Error::other(format!("{} is not a folder", self.place));
            folders::if_present(found)?.ok_or_else(gone)?;
        }
        let mut store = self.store.lock();
        if store.is_none() {
            let retry = RetryConfig { max_retries: RETRIES_MAX, ..Default::default() };
            *store = Some(crate::connect(&self.place, retry).map_err(io::Error::other)?);
        }
        Ok(store.clone().expect("it is connected"))
    }

    fn path(&self, key: &str) -> Path {
        Path::from(format!("{}/{key}", self.prefix))
    }
}

impl Bucket for ObjectBucket {
    fn put(&self, key: &str, bytes: Bytes) -> io::Result<()> {
        let (store, path) = (self.store()?, self.path(key));
        let time = SILENCE + Duration::from_secs(bytes.len() as u64 / UPLOAD_BYTES_PER_SECOND_MIN);
        // In one request: a crash would leave the parts of a multipart upload, which no listing shows.
        RUNTIME.block_on(within(time, store.put(&path, bytes.into()))).map(drop)
    }

    fn get(&self, key: &str, place: Range<u64>) -> io::Result<Bytes> {
        let (store, path) = (self.store()?, self.path(key));
        let length = (place.end - place.start) as usize;
        let options = GetOptions { range: Some(place.into()), ..GetOptions::default() };
        RUNTIME.block_on(async {
            let body = within(self.read_silence, store.get_opts(&path, options)).await?;
            if self.folder().is_some() {
                // Its stream would read 8 KiB at a time.
                return within(SILENCE, body.bytes()).await;
            }
            let (mut chunks, mut bytes) = (body.into_stream(), Vec::with_capacity(length));
            while bytes.len() <= length
                && let Some(chunk) = within(self.read_silence, chunks.try_next()).await?
            {
                bytes.extend_from_slice(&chunk);
            }
            Ok(bytes.into())
        })
    }

    fn list(&self, prefix: &str) -> io::Result<Vec<(String, u64)>> {
        let (store, root) = (self.store()?, format!("{}/", self.path("")));
        RUNTIME.block_on(async {
            let (mut objects, mut found) = (store.list(Some(&self.path(prefix))), Vec::new());
            while let Some(object) = within(SILENCE, objects.try_next()).await? {
                let key = object.location.as_ref().strip_prefix(&root);
                found.extend(key.map(|key| (key.to_owned(), object.size)));
            }
            Ok(found)
        })
    }

    fn delete(&self, key: &str) -> io::Result<()> {
        let (store, path) = (self.store()?, self.path(key));
        folders::if_present(RUNTIME.block_on(within(SILENCE, store.delete(&path)))).map(drop)
    }
}

async fn within<T, E: Into<io::Error>>(
    time: Duration,
    request: impl Future<Output = Result<T, E>>,
) -> io::Result<T> {
    let silent = |_| io::Error::new(ErrorKind::TimedOut, format!("no answer within {time:?}"));
    tokio::time::timeout(time, request).await.map_err(silent)?.map_err(Into::into)
}
