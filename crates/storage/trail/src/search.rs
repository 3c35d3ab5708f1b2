//! A [`Search`] goes through some pages of one shard, checks their chains, and returns the events that match.

use std::collections::HashMap;
use std::ops::Range;

use bytes::Bytes;
use miniz_oxide::inflate::decompress_to_vec_with_limit;
use serde::{Deserialize, Serialize};
use store::{Result, Row, View};

use crate::account::{Account, Accounts, Owner};
use crate::filter::may_match;
use crate::ledger::{
    APPEND, EXTENT, Extent, FILTER, Head, Link, Owned, Sealed, malformed, row_key,
};
use crate::page::{Digest, Label, digest_of};
use crate::{Action, Call, Ending, Event, Keys, Page, Queue, Touch, Who, encode};

/// The method of the event that stands for a client's emptied pages, at a time that none of them passes.
pub const DISCARDED: &str = "Discarded";

/// One search ends once it has got past any of these.
const FOUND_BYTES: usize = 1 << 20;
const READ_BYTES: usize = 64 << 20;
const PAGES_MAX: usize = 1 << 16;
/// More than the event of the largest transaction.
const SHEET_BYTES_MAX: usize = 64 << 20;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Query {
    pub prefix: Vec<u8>,
    pub client: Option<String>,
    pub user: Option<String>,
    pub since_ms: u64,
    pub until_ms: Option<u64>,
    pub purpose: Purpose,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub enum Purpose {
    #[default]
    Events,
    /// Reads and checks every page, and returns only what is [`DISCARDED`].
    Verify,
    /// Returns each page whole, for a backup.
    Copy,
}

#[derive(Serialize, Deserialize)]
pub struct Search {
    pub query: Query,
    pub pages: Range<u64>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Found {
    /// The numbers of all pages that the shard keeps lie in this. And the time of the oldest.
    pub kept: Range<u64>,
    pub oldest_ms: u64,
    /// Where to go on, and the link of the last page that was looked at.
    pub next: u64,
    pub link: Option<Link>,
    /// Whether the page at `next` is missing, or it or one that it vouches for is not what was stored.
    pub is_broken: bool,
    /// With only the events that match, and not deflated.
    pub pages: Vec<Page>,
    pub copies: Vec<Copied>,
}

#[derive(Serialize, Deserialize)]
pub struct Copied {
    pub number: u64,
    pub last_ms: u64,
    /// Adds the page to any trail. If it is broken here, it counts as lost there.
    pub command: Bytes,
}

struct Walk<'a, V> {
    view: &'a V,
    query: &'a Query,
    extent: Extent,
    /// Read when they are first needed.
    accounts: Option<Accounts>,
    /// Of the pages that have been visited.
    links: HashMap<u64, Link>,
    found: Found,
    found_bytes: usize,
    read_bytes: usize,
}

impl Search {
    /// It passes over the pages that are gone, or older than the query, even if it is given no others.
    /// A search for events that is given none returns those that wait in the [`Queue`].
    pub fn run(&self, view: &impl View) -> Result<Found> {
        let (query, extent) = (&self.query, Extent::of(view.get(EXTENT)?)?);
        let rows = |pages: Range<u64>| {
            view.scan(&row_key(APPEND, pages.start), Some(&row_key(APPEND, pages.end)))
        };
        let next = extent.first_since(view, self.pages.start, query.since_ms)?;
        let oldest = extent.head_from(view, extent.first)?;
        let found = Found {
            kept: extent.first..extent.end,
            oldest_ms: oldest.map_or(extent.newest_ms, |it| *it.label.times_ms.end()),
            next,
            ..Found::default()
        };
        let (accounts, links) = Default::default();
        let mut walk =
            Walk { view, query, extent, accounts, links, found, found_bytes: 0, read_bytes: 0 };
        if self.pages.is_empty() && query.purpose == Purpose::Events {
            walk.sift_queue()?;
        }
        let end = self.pages.end.clamp(next, extent.end);
        let mut rows = rows(next..end);
        while walk.found.next < end
            && walk.links.len() < PAGES_MAX
            && walk.found_bytes < FOUND_BYTES
            && walk.read_bytes < READ_BYTES
        {
            let row = rows.next().transpose()?;
            let number = row.as_ref().map_or(Ok(end), |it| number_in(&it.0))?;
            let missing = walk.first_missing(walk.found.next..number)?;
            walk.found.next = missing.unwrap_or(number);
            let link = match row {
                _ if missing.is_some() => None,
                Some((_, row)) => walk.visit(&row)?,
                None => break,
            };
            let Some(link) = link else {
                let time_ms = extent.newest_ms;
                let lost = Label { times_ms: 0..=time_ms, page: Digest::default(), filter: None };
                walk.found.copies.retain(|it| it.number < walk.found.next);
                walk.copy(&lost, &[], b"has another digest");
                return Ok(Found { is_broken: true, link: None, ..walk.found });
            };
            walk.links.insert(number, link);
            walk.found.next = number + 1;
        }
        Ok(walk.found)
    }
}

impl Found {
    /// Past a page that is broken.
    pub fn resume_at(&self) -> u64 {
        self.next + u64::from(self.is_broken)
    }
}

impl<V: View> Walk<'_, V> {
    /// Of `numbers`, which have no rows. One that a later page vouches for is missed by that.
    fn first_missing(&mut self, numbers: Range<u64>) -> Result<Option<u64>> {
        if numbers.is_empty() {
            return Ok(None);
        } else if numbers.start < self.extent.unowned_end() {
            return Ok(Some(numbers.start));
        }
        let accounts = self.accounts.take().map_or_else(|| Account::all(self.view), Ok)?;
        let newest = self.accounts.insert(accounts).values().filter_map(|it| Some(it.last?.0));
        Ok(newest.filter(|it| numbers.contains(it)).min())
    }

    fn account(&self, owner: &Owner) -> Result<Account> {
        match &self.accounts {
            Some(accounts) => Ok(accounts.get(owner).copied().unwrap_or_default()),
            None => Account::in_row(self.view.get(&owner.key())?),
        }
    }

    /// Whether page `number` has that link, or is from before the trail's beginning.
    fn has_link(&self, number: u64, link: Link) -> Result<bool> {
        Ok(number < self.extent.first
            || self.links.get(&number) == Some(&link)
            || match self.view.get(&row_key(APPEND, number))? {
                Some(row) => digest_of(row.head()) == link,
                // Such a page is missed in its own place.
                None => number < self.extent.unowned_end(),
            })
    }

    fn check_seal(&mut self, row: &Row, label: &Label) -> Result<bool> {
        let page = self.body(Some(row), label.page)?;
        let Some(Ok(sealed)) = page.map(|it| postcard::from_bytes::<Sealed>(&it)) else {
            return Ok(false);
        };
        for (owner, (number, link)) in sealed {
            let is_discarded =
                number >= self.extent.unowned_end() && self.account(&owner)?.emptied > Some(number);
            if !is_discarded && !self.has_link(number, link)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns the page's link, unless something is wrong with it.
    fn visit(&mut self, row: &Row) -> Result<Option<Link>> {
        let (query, number, link) = (self.query, self.found.next, Some(digest_of(row.head())));
        let Some((Head { label, previous: previous_link, newest_ms, .. }, owned)) = Head::of(row)
        else {
            return Ok(None);
        };
        let (owner, previous, last, emptied) = match owned {
            Some(Owned { owner, previous }) => {
                let Account { last, emptied, .. } = self.account(&owner)?;
                (Some(owner), previous, last, emptied)
            }
            None => {
                let last = self.extent.unowned_end().checked_sub(1).zip(Some(self.extent.link));
                (None, number.checked_sub(1), last, None)
            }
        };
        if last.is_none_or(|last| last.0 <= number && (last.0, Some(last.1)) != (number, link)) {
            return Ok(None);
        }
        // A seal that has lost its list vouches for nothing.
        self.found.link = link.filter(|_| emptied != Some(number));
        match &owner {
            Some(owner) if self.extent.is_stray(owner) => return Ok(link),
            Some(Owner::Seals) if emptied == Some(number) => return Ok(link),
            Some(owner) if emptied == Some(number) => {
                self.note_discarded(owner.name(), &label, newest_ms);
                return Ok(link);
            }
            _ if !previous.map_or(Ok(true), |it| self.has_link(it, previous_link))? => {
                return Ok(None);
            }
            Some(Owner::Seals) => {
                let is_sound = query.purpose != Purpose::Verify || self.check_seal(row, &label)?;
                return Ok(link.filter(|_| is_sound));
            }
            _ => {}
        }
        let mut may_have = query.covers(*label.times_ms.start(), *label.times_ms.end());
        let mut filter = Bytes::new();
        if let Some(digest) = label.filter.filter(|_| may_have) {
            let row = self.view.get(&row_key(FILTER, self.found.next))?;
            let Some(sound) = self.body(row.as_ref(), digest)? else { return Ok(None) };
            (may_have, filter) = (may_match(&sound, query), sound);
        }
        if !may_have {
            return Ok(link);
        }
        let Some(page) = self.body(Some(row), label.page)? else { return Ok(None) };
        self.copy(&label, &filter, &page);
        let is_shown =
            query.purpose == Purpose::Events || query.purpose == Purpose::Verify && is_mark(&page);
        Ok(if is_shown { self.sift(&page).and(link) } else { link })
    }

    /// On full disks any number can wait there, and for long.
    fn sift_queue(&mut self) -> Result<()> {
        let mut queue = Queue::of(self.view)?;
        while queue.first < queue.end {
            let (end, keepers) = queue.first_sheets(self.view)?;
            if end == std::mem::replace(&mut queue.first, end) {
                return Err(malformed());
            }
            for (keeper, sheets) in keepers {
                let sheets = Vec::from_iter(sheets.iter().map(|it| (it.who(), &it.events[..])));
                let id = u128::from_le_bytes(
                    *digest_of(sheets[0].1).first_chunk().expect("it has 32 bytes"),
                );
                self.sift(&Page::compose(&keeper, id, &sheets).2).expect("it was just composed");
            }
        }
        Ok(())
    }

    /// Those calls may have had any key, user or time up to `time_ms`. That is later than the `last` page's
    /// own if its keeper was slow to store it.
    fn note_discarded(&mut self, client: &str, last: &Label, time_ms: u64) {
        let who = Who { client: client.into(), key_id: 0 };
        let event = discarded(time_ms);
        let id = u128::from_le_bytes(*last.page.first_chunk().expect("it has 32 bytes"));
        let (label, _, page) = Page::compose("", id, &[(&who, &event)]);
        match self.query.purpose {
            // So that no search of a restored trail passes over it.
            Purpose::Copy => {
                let times_ms = 0..=time_ms;
                self.copy(&Label { times_ms, filter: None, ..label }, &[], &page)
            }
            _ => self.sift(&page).expect("it was just composed"),
        }
    }

    fn copy(&mut self, label: &Label, filter: &[u8], page: &[u8]) {
        if self.query.purpose == Purpose::Copy {
            let (number, last_ms) = (self.found.next, *label.times_ms.end());
            let command = Bytes::from(label.command(filter, page));
            self.found_bytes += command.len();
            self.found.copies.push(Copied { number, last_ms, command });
        }
    }

    fn body(&mut self, row: Option<&Row>, digest: Digest) -> Result<Option<Bytes>> {
        let body = row.map(|row| self.view.body(row)).transpose()?;
        self.read_bytes += body.as_ref().map_or(0, Bytes::len);
        Ok(body.filter(|it| !it.is_empty() && digest_of(it) == digest))
    }

    fn sift(&mut self, page: &[u8]) -> Option<()> {
        let page = self.query.sift(page)?;
        self.found_bytes += page.sheets.iter().map(|it| it.1.len()).sum::<usize>();
        self.found.pages.extend((!page.sheets.is_empty()).then_some(page));
        Some(())
    }
}

impl Copied {
    /// The page with only the events that match, as a search would find it. `None` if it is broken.
    pub fn sift(&self, query: &Query) -> Option<Page> {
        query.sift(postcard::take_from_bytes::<(u8, Label, &[u8])>(&self.command).ok()?.1)
    }
}

impl Page {
    /// Stands for calls of any client, up to `time_ms`, that can no longer be had.
    pub fn of_gap(time_ms: u64) -> Self {
        let sheets = vec![(Who::default(), discarded(time_ms).into())];
        Self { keeper: String::new(), id: u128::from(time_ms) << u32::BITS, sheets }
    }
}

impl Query {
    /// Of all pages.
    pub fn to(purpose: Purpose) -> Self {
        Self { purpose, ..Self::default() }
    }

    /// An encoded page with only the events that match, and not deflated.
    fn sift(&self, page: &[u8]) -> Option<Page> {
        let (is_mark, mut page) = (is_mark(page), postcard::from_bytes::<Page>(page).ok()?);
        for (who, deflated) in std::mem::take(&mut page.sheets) {
            let may_be_anyones = is_mark && who.client.is_empty();
            if !may_be_anyones && self.client.as_ref().is_some_and(|it| *it != who.client) {
                continue;
            }
            let mut matching = Vec::new();
            for event in Event::all(&decompress_to_vec_with_limit(&deflated, SHEET_BYTES_MAX).ok()?)
            {
                let event = event.ok()?;
                if let Some(event) = if is_mark { Some(event) } else { self.narrow(event) } {
                    matching = postcard::to_extend(&event, matching).ok()?;
                }
            }
            page.sheets.extend((!matching.is_empty()).then(|| (who, matching.into())));
        }
        Some(page)
    }

    fn covers(&self, first_ms: u64, last_ms: u64) -> bool {
        last_ms >= self.since_ms && self.until_ms.is_none_or(|until| first_ms <= until)
    }

    fn narrow<'a>(&self, mut event: Event<'a>) -> Option<Event<'a>> {
        event.narrow_to(&self.prefix);
        let is_wanted = (self.prefix.is_empty() || !event.call.touches.is_empty())
            && self.user.as_ref().is_none_or(|it| it.as_bytes() == event.call.user)
            && self.covers(event.ending.time_ms, event.ending.time_ms);
        is_wanted.then_some(event)
    }
}

fn discarded(time_ms: u64) -> Vec<u8> {
    let touches = [Touch::new(Action::Administer, Keys::under(&[]))].into_iter().collect();
    encode(&Event {
        call: Call { method: DISCARDED, touches, ..Call::default() },
        ending: Ending { time_ms, ..Ending::default() },
    })
}

/// Whether an encoded page is a [`DISCARDED`] event. Only those name no keeper.
fn is_mark(page: &[u8]) -> bool {
    postcard::from_bytes(page) == Ok("")
}

fn number_in(key: &[u8]) -> Result<u64> {
    Ok(u64::from_be_bytes(key[1..].try_into().map_err(|_| malformed())?))
}
