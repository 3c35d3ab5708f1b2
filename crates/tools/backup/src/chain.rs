//! The chain of entries. The one with the highest number is the newest, and only one writer can
//! create each. The head only shows that the newest were lost, so a late write of it does no harm.

use std::collections::HashSet;
use std::pin::pin;

use anyhow::{Context, Error, Result, bail};
use futures_util::future::{ready, try_join_all};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use object_store::PutMode;
use serde::{Deserialize, Serialize};

use crate::archive::{has_any, is_damage, number_of};
use crate::entry::Id;
use crate::pack::{PACKS, Pack};
use crate::selection::fingerprint;
use crate::{Archive, Entry, Refusal, Time};

pub const HEAD: &str = "head";
pub const ENTRIES: &str = "entries";
pub const ENTRIES_PER_FOLDER: u64 = 10_000;
const ENTRIES_AT_ONCE: usize = 64;

/// Names an entry that has been stored.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Head {
    pub number: u64,
    id: Id,
    /// How many parts of erasures it knew, done or not. Release 0.2.0 did not say.
    pub erasures: Option<usize>,
}

pub struct End {
    /// The newest that is sound.
    pub entry: Entry,
    /// The highest number that is taken.
    pub last: u64,
    pub head: Option<Head>,
    /// To the head, or to a later entry.
    pub damage: Option<Error>,
}

impl Archive {
    pub(crate) async fn newest(&self) -> Result<Entry> {
        let End { entry, damage, .. } = self.end().await?;
        damage.map_or(Ok(entry), Err)
    }

    pub(crate) async fn end(&self) -> Result<End> {
        let (head, mut damage) = match self.get::<Head>(HEAD).await {
            Err(error) if is_damage(&error) => (None, Some(error)),
            // The first writer may have died before its head.
            Ok(None) if has_any(&*self.store, PACKS).await? => {
                (None, Some(self.blame(Refusal::Missing, HEAD)))
            }
            head => (head?, None),
        };
        let Some((entry, last)) = self.last_listed().await? else {
            let lacking = self.entry(head.map_or(0, |it| it.number)).await.err();
            return Err(damage
                .or(lacking)
                .unwrap_or_else(|| self.blame(Refusal::Missing, ENTRIES)));
        };
        let due = last.max(head.map_or(0, |it| it.number));
        if entry.number < due {
            let lacking = self.entry(due).await.err();
            damage =
                damage.or(lacking).or_else(|| Some(self.blame(Refusal::Missing, &entry_name(due))));
        } else if let Some(Head { number, id, .. }) = head.filter(|it| it.number >= entry.oldest())
            && let Some(named) = self.first_sound([number].into_iter()).await?
            && (named.id, named.backup) != (id, entry.backup)
        {
            let name = format!("{} or its head", entry_name(entry.number));
            damage = Some(self.blame(Refusal::Damaged, &name));
        }
        match damage {
            Some(error) if !is_damage(&error) => Err(error),
            damage => Ok(End { entry, last, head, damage }),
        }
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

    /// The first entry from which on `holds` is true, by bisection. If that one is damaged it gives
    /// a later one, and the way back from there names the damage.
    pub(crate) async fn first_with(
        &self,
        newest: &Entry,
        holds: impl Fn(&Entry) -> bool,
    ) -> Result<Entry> {
        let (mut low, mut high) = (newest.oldest(), newest.clone());
        while low < high.number {
            let middle = u64::midpoint(low, high.number);
            match self.first_sound((low..=middle).rev()).await? {
                Some(it) if it.backup != newest.backup => return Err(self.blame_entry(it.number)),
                Some(it) if holds(&it) => high = it,
                _ => low = middle + 1,
            }
        }
        Ok(high)
    }

    /// The latest end of the backup that any entry before `draft` had, and that is not after `date`.
    pub(crate) async fn last_end_before(&self, draft: &Entry, date: Time) -> Result<Time> {
        let later = self.first_with(draft, |it| it.spans.end() > Some(date)).await?;
        let earlier = self.first_sound((draft.oldest()..later.number).rev()).await?;
        Ok(earlier.and_then(|it| it.spans.end()).unwrap_or_default())
    }

    pub(crate) async fn entry(&self, number: u64) -> Result<Entry> {
        let name = entry_name(number);
        match self.get::<Entry>(&name).await? {
            Some(entry) if entry.is_well_formed() => Ok(entry),
            Some(_) => Err(self.blame_entry(number)),
            None => Err(self.blame(Refusal::Missing, &name)),
        }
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

    /// Success means that the place had the entry, the one before it and its packs. A file system
    /// that is unmounted for a moment takes writes in its mount point, and then hides them.
    pub(crate) async fn append(&self, entry: &Entry) -> Result<()> {
        self.check_previous(entry).await?;
        let check = async |pack: &Pack| self.check_size(&pack.name(), pack.bytes).await;
        try_join_all(entry.packs.iter().map(check)).await?;
        // A request that the library sent twice finds its own first try, so only the id tells.
        self.create(entry).await?;
        self.check_previous(entry).await?;
        if self.entry(entry.number).await?.id != entry.id {
            bail!(Refusal::OtherWriter(self.place.to_string()));
        }
        let erasures = Some(entry.erasures + entry.new_erasures.under_way.len());
        let head = Head { number: entry.number, id: entry.id, erasures };
        self.put(HEAD, self.encode(HEAD, &head)?).await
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

    /// Names an object that a restore from `newest` needs, and that is missing or has another size.
    pub(crate) async fn check_presence(&self, newest: &Entry) -> Result<()> {
        self.check_presence_from(newest, newest.first_needed()).await
    }

    /// The same, for all since the generation `first`.
    pub(crate) async fn check_presence_from(&self, newest: &Entry, first: u64) -> Result<()> {
        let mut present = HashSet::new();
        for generation in newest.generations.iter().filter(|it| it.first >= first) {
            let folder = Pack::folder(generation.first);
            let listed = self.store.list(Some(&folder.as_str().into())).try_for_each(|it| {
                present.insert((fingerprint(it.location.as_ref().as_bytes()), it.size));
                ready(Ok(()))
            });
            listed.await.with_context(|| self.cannot_read(&folder))?;
        }
        let mut entries = pin!(self.back_from(newest, first));
        while let Some(entry) = entries.try_next().await? {
            for pack in entry.packs {
                if !present.contains(&(fingerprint(pack.name().as_bytes()), pack.bytes)) {
                    self.check_size(&pack.name(), pack.bytes).await?;
                }
            }
        }
        Ok(())
    }

    /// Tells a writer that misses its entries whether another has taken over, and pruned them.
    pub(crate) async fn check_writer(&self, ours: &Entry) -> Result<()> {
        match self.last_listed().await? {
            Some((last, _)) if last.number > ours.number && last.writer != ours.writer => {
                bail!(Refusal::OtherWriter(self.place.to_string()))
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn blame_entry(&self, number: u64) -> Error {
        self.blame(Refusal::Damaged, &entry_name(number))
    }

    async fn check_previous(&self, entry: &Entry) -> Result<()> {
        let Some(number) = entry.number.checked_sub(1) else { return Ok(()) };
        let error = match self.entry(number).await {
            Ok(previous) if previous.id == entry.previous => return Ok(()),
            Ok(_) => self.blame_entry(number),
            // A new full copy must be able to follow it.
            Err(error) if matches!(error.downcast_ref(), Some(Refusal::Damaged(_))) => {
                return Ok(());
            }
            Err(error) => error,
        };
        self.check_writer(entry).await?;
        Err(error)
    }

    /// The newest entry that is sound, and the highest number.
    async fn last_listed(&self) -> Result<Option<(Entry, u64)>> {
        let list = async |folder: &str| {
            let listed = self.store.list_with_delimiter(Some(&folder.into())).await;
            listed.with_context(|| self.cannot_read(folder))
        };
        let (mut folders, mut last) = (list(ENTRIES).await?.common_prefixes, None);
        folders.sort();
        for folder in folders.iter().rev() {
            let paths = list(folder.as_ref()).await?.objects.into_iter().map(|it| it.location);
            let number = |path| number_of(&path).filter(|&it| entry_name(it) == path.as_ref());
            let mut numbers = Vec::from_iter(paths.filter_map(number));
            numbers.sort_unstable();
            last = last.max(numbers.last().copied());
            if let Some(entry) = self.first_sound(numbers.into_iter().rev()).await? {
                return Ok(Some(entry).zip(last));
            }
        }
        Ok(None)
    }
}

fn entry_name(number: u64) -> String {
    format!("{ENTRIES}/{:08}/{number:012}", number / ENTRIES_PER_FOLDER)
}
