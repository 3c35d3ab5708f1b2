//! A [`Search`] goes through some pages of one shard, checks their chain, and returns the events that match.

use std::ops::Range;

use bytes::Bytes;
use miniz_oxide::inflate::decompress_to_vec_with_limit;
use serde::{Deserialize, Serialize};
use store::{Result, Row, View};

use crate::account::Account;
use crate::filter::may_match;
use crate::ledger::{APPEND, EXTENT, Extent, FILTER, Head, Link, row_key};
use crate::page::{Digest, Label, digest_of};
use crate::{Action, Call, Ending, Event, Keys, Page, Touch, Who, encode};

/// The method of the event that stands for a client's emptied pages, at the time of the last.
pub const DISCARDED: &str = "Discarded";

/// One search ends once it has got past any of these.
const FOUND_BYTES: usize = 1 << 20;
const READ_BYTES: usize = 64 << 20;
const PAGES_MAX: u64 = 1 << 16;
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
    /// The numbers of all pages that the shard keeps, and the time of the oldest.
    pub kept: Range<u64>,
    pub oldest_ms: u64,
    /// Where to go on, and the link of the page before that, if that was looked at.
    pub next: u64,
    pub link: Option<Link>,
    /// Whether the page at `next` is missing, or it or the one before is not what was stored.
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
    found: Found,
    found_bytes: usize,
    read_bytes: usize,
}

impl Search {
    /// It passes over the pages that are gone, or older than the query, even if it is given no others.
    pub fn run(&self, view: &impl View) -> Result<Found> {
        let (query, extent) = (&self.query, Extent::of(view.get(EXTENT)?)?);
        let head = |number| {
            Ok::<_, store::Error>(view.get(&row_key(APPEND, number))?.as_ref().and_then(head_of))
        };
        let (mut next, mut late) = (self.pages.start.clamp(extent.first, extent.end), extent.end);
        while next < late && query.since_ms > 0 {
            let middle = u64::midpoint(next, late);
            match head(middle)?.is_some_and(|it| it.newest_ms < query.since_ms) {
                true => next = middle + 1,
                false => late = middle,
            }
        }
        let before = (next > extent.first).then(|| view.get(&row_key(APPEND, next - 1)));
        let found = Found {
            kept: extent.first..extent.end,
            oldest_ms: head(extent.first)?.map_or(extent.newest_ms, |it| *it.label.times_ms.end()),
            next,
            link: before.transpose()?.flatten().map(|row| digest_of(row.head())),
            ..Found::default()
        };
        let mut walk = Walk { view, query, found, found_bytes: 0, read_bytes: 0 };
        let end = self.pages.end.clamp(next, extent.end.min(next + PAGES_MAX));
        let mut rows = view.scan(&row_key(APPEND, next), Some(&row_key(APPEND, end)));
        while walk.found.next < end
            && walk.found_bytes < FOUND_BYTES
            && walk.read_bytes < READ_BYTES
        {
            let number = walk.found.next;
            let row = rows.next().transpose()?.filter(|it| it.0 == row_key(APPEND, number));
            let link = row.map(|(_, row)| walk.visit(&row)).transpose()?.flatten();
            if link.is_none_or(|link| number + 1 == extent.end && link != extent.link) {
                let time_ms = extent.newest_ms;
                let lost = Label { times_ms: 0..=time_ms, page: Digest::default(), filter: None };
                walk.found.copies.retain(|it| it.number < number);
                walk.copy(&lost, &[], b"has another digest");
                return Ok(Found { is_broken: true, ..walk.found });
            }
            (walk.found.next, walk.found.link) = (number + 1, link);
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
    /// Returns the page's link, unless something is wrong with it.
    fn visit(&mut self, row: &Row) -> Result<Option<Link>> {
        let follows = |(head, _): &(Head, _)| self.found.link.is_none_or(|it| it == head.previous);
        let Some((Head { label, .. }, owner)) = Head::of(row).filter(follows) else {
            return Ok(None);
        };
        let (query, link) = (self.query, Some(digest_of(row.head())));
        if !owner.is_empty()
            && let Some(later) =
                Account::of(self.view, owner)?.emptied_before.checked_sub(self.found.next + 1)
        {
            if later == 0 {
                self.note_discarded(owner, &label);
            }
            return Ok(link);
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
        Ok(if query.purpose == Purpose::Events { self.sift(&page).and(link) } else { link })
    }

    /// Those calls may have had any key, user or earlier time.
    fn note_discarded(&mut self, owner: &[u8], last: &Label) {
        let who = Who { client: String::from_utf8_lossy(owner).into(), key_id: 0 };
        let touches = [Touch::new(Action::Administer, Keys::under(&[]))].into_iter().collect();
        let event = encode(&Event {
            call: Call { method: DISCARDED, touches, ..Call::default() },
            ending: Ending { time_ms: *last.times_ms.end(), ..Ending::default() },
        });
        let id = u128::from_le_bytes(*last.page.first_chunk().expect("it has 32 bytes"));
        let (label, filter, page) = Page::compose("", id, &[(&who, &event)]);
        self.copy(&label, &filter, &page);
        let is_wanted = self.query.client.as_ref().is_none_or(|it| *it == who.client);
        if is_wanted && self.query.purpose != Purpose::Copy {
            self.found.pages.push(Page {
                keeper: String::new(),
                id,
                sheets: vec![(who, event.into())],
            });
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
        let (query, mut page) = (self.query, postcard::from_bytes::<Page>(page).ok()?);
        for (who, deflated) in std::mem::take(&mut page.sheets) {
            if query.client.as_ref().is_some_and(|it| *it != who.client) {
                continue;
            }
            let mut matching = Vec::new();
            for event in Event::all(&decompress_to_vec_with_limit(&deflated, SHEET_BYTES_MAX).ok()?)
            {
                if let Some(event) = query.narrow(event.ok()?) {
                    matching = postcard::to_extend(&event, matching).ok()?;
                }
            }
            self.found_bytes += matching.len();
            page.sheets.extend((!matching.is_empty()).then(|| (who, matching.into())));
        }
        self.found.pages.extend((!page.sheets.is_empty()).then_some(page));
        Some(())
    }
}

impl Query {
    /// Of all pages.
    pub fn to(purpose: Purpose) -> Self {
        Self { purpose, ..Self::default() }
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

fn head_of(row: &Row) -> Option<Head> {
    Some(Head::of(row)?.0)
}
