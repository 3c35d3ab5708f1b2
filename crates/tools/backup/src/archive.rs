//! An [`Archive`] is a backup's place together with its key. It seals and opens objects, and
//! names one that is missing, changed or out of place.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Error, Result, ensure};
use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::{GetOptions, ObjectStore, ObjectStoreExt};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::chain::{ENTRIES, HEAD};
use crate::key::{Flaw, Key};
use crate::pack::PACKS;
use crate::{Place, Refusal, Say};

/// Two of the longest keys for each of 500 packs, which is 4 GB in a second.
const ENTRY_BYTES_MAX: u64 = 32 << 20;
/// A zero byte for each field that an object of release 0.2.0 lacks, or more.
const ABSENT_FIELDS: [u8; 16] = [0; 16];

#[derive(Clone)]
pub struct Archive {
    pub(crate) store: Arc<dyn ObjectStore>,
    pub(crate) place: Arc<Place>,
    key: Arc<Key>,
}

impl Archive {
    /// Of a backup that exists.
    pub async fn open(place: Place, key_file: &Path) -> Result<Self> {
        let key = Key::read(key_file)?;
        let key = key.with_context(|| format!("there is no key file {}", key_file.display()))?;
        let store = crate::place::connect(&place)?;
        ensure!(!is_unused(&*store, &place).await?, "{place} holds no backup");
        Ok(Self::new(store, place, key))
    }

    /// Makes a key if there is neither a key file nor a backup.
    pub async fn open_or_begin(place: Place, key_file: &Path, say: Say) -> Result<Self> {
        let (key, file) = (Key::read(key_file)?, key_file.display());
        crate::place::prepare(&place, key_file)?;
        let store = crate::place::connect(&place)?;
        if let Some(key) = key {
            return Ok(Self::new(store, place, key));
        }
        ensure!(
            is_unused(&*store, &place).await?,
            "there is no key file {file}, and {place} holds a backup; give its key, or choose \
             another place"
        );
        let key = match Key::create(key_file) {
            Ok(key) => key,
            // A backup to another place may have made it just now.
            Err(error) => return Ok(Self::new(store, place, Key::read(key_file)?.ok_or(error)?)),
        };
        say(format!(
            "Made the key {file}. Put a copy in escrow now: nothing can be restored without it."
        ));
        Ok(Self::new(store, place, key))
    }

    pub(crate) fn new(store: Arc<dyn ObjectStore>, place: Place, key: Key) -> Self {
        Self { store, place: Arc::new(place), key: Arc::new(key) }
    }

    pub(crate) fn key(&self) -> &Key {
        &self.key
    }

    pub(crate) async fn is_unused(&self) -> Result<bool> {
        is_unused(&*self.store, &self.place).await
    }

    pub(crate) async fn put(&self, name: &str, sealed: Vec<u8>) -> Result<()> {
        let put = self.store.put(&name.into(), sealed.into()).await;
        put.map(drop).with_context(|| format!("cannot write to {}", self.place))
    }

    /// A part of an object that must have `size` bytes.
    pub(crate) async fn get_part(&self, name: &str, part: Range<u64>, size: u64) -> Result<Bytes> {
        let (path, options) = (name.into(), GetOptions::new().with_range(Some(part)));
        let error = match self.store.get_opts(&path, options).await {
            Ok(found) if found.meta.size != size => return Err(self.blame(Refusal::Damaged, name)),
            Ok(found) => return found.bytes().await.with_context(|| self.cannot_read(name)),
            Err(error) => error,
        };
        self.check_size(name, size).await?;
        Err(Error::new(error).context(self.cannot_read(name)))
    }

    pub(crate) async fn check_size(&self, name: &str, size: u64) -> Result<()> {
        match self.store.head(&name.into()).await {
            Err(object_store::Error::NotFound { .. }) => Err(self.blame(Refusal::Missing, name)),
            Ok(found) if found.size != size => Err(self.blame(Refusal::Damaged, name)),
            found => found.map(drop).with_context(|| self.cannot_read(name)),
        }
    }

    pub(crate) fn unseal(&self, name: &str, sealed: Bytes) -> Result<Bytes> {
        self.key.open(name, sealed).map_err(|flaw| self.blame(flaw, name))
    }

    pub(crate) fn decode<T: DeserializeOwned>(&self, name: &str, opened: &[u8]) -> Result<T> {
        postcard::from_bytes(opened).map_err(|_| self.blame(Refusal::Damaged, name))
    }

    pub(crate) fn blame(&self, flaw: Flaw, name: &str) -> Error {
        flaw(format!("{}/{name}", self.place)).into()
    }

    /// Fields that were added to the end of `T` after the object was written read as zero or empty.
    pub(crate) async fn get<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        let sealed = match self.store.get(&name.into()).await {
            Ok(found) if found.meta.size > ENTRY_BYTES_MAX => {
                return Err(self.blame(Refusal::Damaged, name));
            }
            Ok(found) => found.bytes().await,
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            Err(error) => Err(error),
        };
        let opened = self.unseal(name, sealed.with_context(|| self.cannot_read(name))?)?;
        self.decode(name, &[&opened[..], &ABSENT_FIELDS].concat()).map(Some)
    }

    pub(crate) fn encode(&self, name: &str, contents: &impl Serialize) -> Result<Vec<u8>> {
        let mut sealed = Vec::new();
        self.key.seal(name, [&postcard::to_stdvec(contents)?[..]], &mut sealed);
        ensure!(
            sealed.len() as u64 <= ENTRY_BYTES_MAX,
            "{name} would be too large to be read again"
        );
        Ok(sealed)
    }

    pub(crate) fn cannot_read(&self, name: &str) -> String {
        format!("cannot read {}/{name}", self.place)
    }
}

/// Whether an object is missing or changed, and not just out of reach.
pub fn is_damage(error: &Error) -> bool {
    matches!(error.downcast_ref(), Some(Refusal::Missing(_) | Refusal::Damaged(_)))
}

/// The number that is the name of an entry, or of a folder of entries or packs.
pub fn number_of(path: &object_store::path::Path) -> Option<u64> {
    path.filename()?.parse().ok()
}

async fn is_unused(store: &dyn ObjectStore, place: &Place) -> Result<bool> {
    let is_used = async {
        match store.head(&HEAD.into()).await {
            Err(object_store::Error::NotFound { .. }) => {
                anyhow::Ok(has_any(store, ENTRIES).await? || has_any(store, PACKS).await?)
            }
            head => Ok(head.map(|_| true)?),
        }
    };
    Ok(!is_used.await.with_context(|| format!("cannot read {place}"))?)
}

pub async fn has_any(store: &dyn ObjectStore, folder: &str) -> Result<bool> {
    Ok(store.list(Some(&folder.into())).try_next().await?.is_some())
}
