//! An [`EncodedPage`] keeps its events as they are sent. Decoded, each would take 184 bytes more.

use bytes::Bytes;
use etcd_proto::{Event, WatchResponse};
use prost::{Message, decode_length_delimiter};

use crate::Rejection;
use crate::response::EVENTS;

#[derive(Default)]
pub struct EncodedPage {
    /// All but the events.
    pub rest: WatchResponse,
    events: Bytes,
    count: usize,
}

impl EncodedPage {
    /// `page` comes from [`page`](super::page), which puts the events first.
    pub fn split(mut page: Bytes) -> Result<Self, Rejection> {
        let (mut end, mut count) = (0, 0);
        while page.get(end) == Some(&EVENTS) {
            end += first_event_bytes(&page[end..]).ok_or(Rejection::Malformed)?;
            count += 1;
        }
        let events = page.split_to(end);
        let rest = WatchResponse::decode(page).ok().filter(|rest| rest.events.is_empty());
        Ok(Self { rest: rest.ok_or(Rejection::Malformed)?, events, count })
    }

    pub fn without_events(rest: WatchResponse) -> Self {
        Self { rest, ..Self::default() }
    }

    pub fn event_count(&self) -> usize {
        self.count
    }

    /// Goes on with the page that follows it.
    pub fn append(&mut self, next: Self) {
        self.events = [&self.events[..], &next.events].concat().into();
        (self.rest, self.count) = (next.rest, self.count + next.count);
    }

    /// Keeps only the first so many events.
    pub fn truncate(&mut self, count: usize) {
        let mut end = 0;
        self.count = self.count.min(count);
        for _ in 0..self.count {
            end += first_event_bytes(&self.events[end..]).expect("they have been counted");
        }
        self.events.truncate(end);
    }

    /// At least its memory, and what [`PAGE_BYTES`](super::PAGE_BYTES) counts.
    pub fn weight(&self) -> usize {
        self.events.len() + self.count * size_of::<Event>()
    }

    /// One response, or fragments that each have a single event or at most `fragment_bytes` of them.
    pub fn into_responses(mut self, fragment_bytes: usize) -> Vec<Bytes> {
        let mut responses = Vec::new();
        loop {
            let mut end = if self.events.len() <= fragment_bytes { self.events.len() } else { 0 };
            while let Some(bytes) = first_event_bytes(&self.events[end..])
                && (end == 0 || end + bytes <= fragment_bytes)
            {
                end += bytes;
            }
            let events = self.events.split_to(end);
            self.rest.fragment = !self.events.is_empty();
            responses.push([&self.rest.encode_to_vec()[..], &events].concat().into());
            if !self.rest.fragment {
                return responses;
            }
        }
    }
}

/// With its number and length. `None` unless it is all there.
fn first_event_bytes(events: &[u8]) -> Option<usize> {
    let mut after = events.strip_prefix(&[EVENTS])?;
    let bytes = decode_length_delimiter(&mut after).ok()?;
    Some(events.len() - after.get(bytes..)?.len())
}
