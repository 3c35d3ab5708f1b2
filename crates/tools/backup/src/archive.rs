//! An [`Archive`] is a backup's place together with its key. It stores the chain of entries, and
//! names the object at fault if one is missing, changed or out of place.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Error, Result, ensure};
use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use object_store::{GetOptions, ObjectStore, ObjectStoreExt, PutMode};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::entry::Id;
use crate::key::{Flaw, Key};
use crate::pack::PACKS;
use crate::{Entry, Place, Refusal, Say};

const HEAD: &str = "head";
pub const ENTRIES: &str = "entries";
pub const ENTRIES_PER_FOLDER: u64 = 10_000;
/// Two of the longest keys for each of 500 packs, which is 4 GB in a second.
const ENTRY_BYTES_MAX: u64 = 32 << 20;
const ENTRIES_AT_ONCE: usize = 64;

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
        let store = place.connect()?;
        ensure!(!is_unused(&*store, &place).await?, "{place} holds no backup");
        Ok(Self::new(store, place, key))
    }

    /// Makes a key if there is neither a key file nor a backup.
    pub async fn open_or_begin(place: Place, key_file: &Path, say: Say) -> Result<Self> {
        let (key, file) = (Key::read(key_file)?, key_file.display());
        place.prepare(key_file)?;
        let store = place.connect()?;
        if let Some(key) = key {
            return Ok(Self::new(store, place, key));
        }
        ensure!(
            is_unused(&*store, &place).await?,
            "there is no key file {file}, and {place} holds a backup; give its key, or choose \
             another place"
        );
        let key = Key::create(key_file)?;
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

    /// The entry that the head names, or a later one: a writer may have died between the two.
    pub(crate) async fn newest(&self) -> Result<Entry> {
        let (number, id) = match self.get::<(u64, Id)>(HEAD).await? {
            Some((number, id)) => (number, Some(id)),
            None if self.entry_numbers().await? == [0] && !has_any(&*self.store, PACKS).await? => {
                (0, None)
            }
            None => return Err(self.blame(Refusal::Missing, HEAD)),
        };
        let mut newest = self.entry(number).await?;
        if id.is_some_and(|id| id != newest.id) {
            return Err(
                self.blame(Refusal::Damaged, &format!("{} or its head", entry_name(number)))
            );
        }
        while let Some(next) = self.get::<Entry>(&entry_name(newest.number + 1)).await? {
            if next.previous != newest.id {
                return Err(self.blame(Refusal::Damaged, &entry_name(next.number)));
            }
            newest = next;
        }
        Ok(newest)
    }

    /// For a backup whose end is damaged, and whose earlier times may be whole.
    pub(crate) async fn newest_sound(&self) -> Result<Option<Entry>> {
        self.first_sound(self.entry_numbers().await?.into_iter().rev()).await
    }

    /// The first of these entries that is neither missing nor damaged.
    pub(crate) async fn first_sound(
        &self,
        numbers: impl Iterator<Item = u64>,
    ) -> Result<Option<Entry>> {
        for number in numbers {
            match self.entry(number).await {
                Err(error) if is_damage(&error) => {}
                entry => return entry.map(Some),
            }
        }
        Ok(None)
    }

    pub(crate) async fn entry(&self, number: u64) -> Result<Entry> {
        let name = entry_name(number);
        self.get(&name).await?.ok_or_else(|| self.blame(Refusal::Missing, &name))
    }

    /// `last`, and the entries before it down to the number `oldest`. It goes on after an error.
    pub(crate) fn back_from(&self, last: &Entry, oldest: u64) -> impl Stream<Item = Result<Entry>> {
        let entries = stream::iter((oldest..=last.number).rev()).map(|number| self.entry(number));
        let mut due = Some(last.id);
        entries.buffered(ENTRIES_AT_ONCE).map(move |entry| {
            let (id, entry) = (due.take(), entry?);
            if id.is_some_and(|id| id != entry.id) {
                return Err(self.blame_entry(entry.number));
            }
            due = Some(entry.previous);
            Ok(entry)
        })
    }

    /// Only one writer can create each number, so two never mix their work.
    pub(crate) async fn append(&self, entry: &Entry) -> Result<()> {
        // A request that the library sent twice finds its own first try.
        if !self.create(entry).await? && self.entry(entry.number).await?.id != entry.id {
            return Err(Refusal::OtherWriter(self.place.to_string()).into());
        }
        self.put(HEAD, self.encode(HEAD, &(entry.number, entry.id))?).await
    }

    /// False if there is an entry with its number.
    pub(crate) async fn create(&self, entry: &Entry) -> Result<bool> {
        let name = entry_name(entry.number);
        let (path, sealed) = (name.as_str().into(), self.encode(&name, entry)?);
        match self.store.put_opts(&path, sealed.into(), PutMode::Create.into()).await {
            Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
            put => put.map(|_| true).with_context(|| format!("cannot write to {}", self.place)),
        }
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
        Err(match self.store.head(&path).await {
            Err(object_store::Error::NotFound { .. }) => self.blame(Refusal::Missing, name),
            Ok(found) if found.size != size => self.blame(Refusal::Damaged, name),
            _ => Error::new(error).context(self.cannot_read(name)),
        })
    }

    pub(crate) fn decode<T: DeserializeOwned>(&self, name: &str, sealed: Bytes) -> Result<T> {
        let opened = self.key.open(name, sealed).map_err(|flaw| self.blame(flaw, name))?;
        postcard::from_bytes(&opened).map_err(|_| self.blame(Refusal::Damaged, name))
    }

    pub(crate) fn blame(&self, flaw: Flaw, name: &str) -> Error {
        flaw(format!("{}/{name}", self.place)).into()
    }

    pub(crate) fn blame_entry(&self, number: u64) -> Error {
        self.blame(Refusal::Damaged, &entry_name(number))
    }

    /// In order.
    async fn entry_numbers(&self) -> Result<Vec<u64>> {
        let found = self.store.list(Some(&ENTRIES.into())).map_ok(|it| number_of(&it.location));
        let mut numbers =
            Vec::from_iter(found.try_collect::<Vec<_>>().await?.into_iter().flatten());
        numbers.sort_unstable();
        Ok(numbers)
    }

    pub(crate) async fn get<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        let sealed = match self.store.get(&name.into()).await {
            Ok(found) if found.meta.size > ENTRY_BYTES_MAX => {
                return Err(self.blame(Refusal::Damaged, name));
            }
            Ok(found) => found.bytes().await,
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            Err(error) => Err(error),
        };
        self.decode(name, sealed.with_context(|| self.cannot_read(name))?).map(Some)
    }

    pub(crate) fn encode(&self, name: &str, contents: &impl Serialize) -> Result<Vec<u8>> {
        let mut sealed = Vec::new();
        self.key.seal(name, [&postcard::to_stdvec(contents)?[..]], &mut sealed);
        Ok(sealed)
    }

    fn cannot_read(&self, name: &str) -> String {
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

fn entry_name(number: u64) -> String {
    format!("{ENTRIES}/{:08}/{number:012}", number / ENTRIES_PER_FOLDER)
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

async fn has_any(store: &dyn ObjectStore, folder: &str) -> Result<bool> {
    Ok(store.list(Some(&folder.into())).try_next().await?.is_some())
}
