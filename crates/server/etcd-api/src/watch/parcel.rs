//! A [`Parcel`] is a page on its way to a client. Part of a response cannot be taken back, so a call
//! that stalls would keep its pages' room from other calls.
//!
//! Instead its parcels are emptied, and each is read again once the client takes more. Only the very
//! same bytes will do. If the history no longer gives them, the call is reset.

use std::sync::{Arc, Weak};

use bytes::{Buf, Bytes};
use etcd_proto::{WatchCreateRequest, WatchResponse};
use parking_lot::Mutex;
use paxos::ShardId;
use records::watch::EncodedPage;
use tokio::sync::Notify;
use xxhash_rust::xxh3::Xxh3Default;

use super::revision;
use super::source::{Page, Source};
use crate::connection::Connection;
use crate::grpc::{self, Outgoing};
use crate::pool::Grant;

/// A response is cut into fragments of about this size, for a watch that asks for that.
const FRAGMENT_BYTES: usize = 2 << 20;

pub struct Parcel {
    shard: ShardId,
    /// As it was when the page was read.
    watch: WatchCreateRequest,
    rest: WatchResponse,
    events: usize,
    responses: usize,
    contents: Mutex<Contents>,
}

enum Contents {
    /// Each holds the page's room.
    Responses(Vec<Bytes>),
    Emptied {
        hash: u128,
    },
}

/// Those of one call.
#[derive(Default)]
pub struct Parcels(Mutex<Vec<Weak<Parcel>>>);

impl Parcels {
    /// A long page is never emptied, since it would have to wait for a lane again.
    pub fn pack(&self, shard: ShardId, page: Page) -> Arc<Parcel> {
        let Page { response, watch, room, is_long } = page;
        let (rest, events) = (response.rest.clone(), response.event_count());
        let made = into_responses(response, &watch, room);
        let (responses, contents) = (made.len(), Mutex::new(Contents::Responses(made)));
        let parcel = Arc::new(Parcel { shard, watch, rest, events, responses, contents });
        let mut all = self.0.lock();
        if all.len() == all.capacity() {
            all.retain(|it| it.strong_count() > 0);
        }
        all.extend((!is_long).then(|| Arc::downgrade(&parcel)));
        parcel
    }

    pub fn empty(&self) {
        for parcel in self.0.lock().iter().filter_map(Weak::upgrade) {
            let mut contents = parcel.contents.lock();
            if let Contents::Responses(responses) = &*contents {
                *contents = Contents::Emptied { hash: hash(responses) };
            }
        }
    }
}

impl Parcel {
    /// `None` if the call is over. It holds no response while it waits for the client.
    pub async fn send(
        &self,
        connection: &Connection,
        to: &mut Outgoing,
        call_room: &Arc<Grant>,
        may_stall: impl Fn() -> bool,
        progress: &Notify,
    ) -> Option<()> {
        for number in 0..self.responses {
            let mut unsent = None;
            while unsent != Some(0) {
                let capacity = to.await_capacity(unsent.unwrap_or(1), &may_stall).await?;
                let in_hand = self.response(number);
                let was_emptied = in_hand.is_err();
                let response = match in_hand {
                    Ok(response) => Some(response),
                    Err(hash) => {
                        // The calls that have room need the connection's window to give that back.
                        to.release_capacity();
                        self.read_again(number, hash, connection).await
                    }
                };
                let Some(mut response) = response else {
                    to.reset();
                    return None;
                };
                if let Some(unsent) = unsent {
                    response.advance(response.len() - unsent);
                    let part = response.split_to(capacity.min(unsent));
                    // This one may have to wait for the window, and must not keep the page meanwhile.
                    let part = if was_emptied { Bytes::copy_from_slice(&part) } else { part };
                    to.send_part(grpc::holding(part, call_room.clone()))?;
                } else {
                    to.open_message(&connection.api.header(self.shard), &mut response)?;
                }
                unsent = Some(response.len());
                progress.notify_one();
            }
        }
        Some(())
    }

    /// Or else the hash of those that were given up.
    fn response(&self, number: usize) -> Result<Bytes, u128> {
        match &*self.contents.lock() {
            Contents::Responses(responses) => Ok(responses[number].clone()),
            Contents::Emptied { hash } => Err(*hash),
        }
    }

    async fn read_again(
        &self,
        number: usize,
        wanted: u128,
        connection: &Connection,
    ) -> Option<Bytes> {
        let Connection { api, quota, .. } = connection;
        let room = vec![quota.page_of_backlog().await];
        let source = Source { api, shard: self.shard, client: quota.client };
        let mut page = source.page(&self.watch, quota, room).await.ok()?;
        // Where a page ends depends on what other watches have read.
        while page.response.event_count() < self.events {
            let start_revision = revision(&page.response.rest) + 1;
            let is_further =
                (page.watch.start_revision + 1..=revision(&self.rest)).contains(&start_revision);
            if page.response.rest.canceled || !is_further {
                return None;
            }
            let watch = WatchCreateRequest { start_revision, ..self.watch.clone() };
            let next = source.page(&watch, quota, page.room).await.ok()?;
            page.response.append(next.response);
            page = Page { response: page.response, ..next };
        }
        // There may be more by now.
        page.response.truncate(self.events);
        page.response.rest = self.rest.clone();
        page.shrink_room();
        let responses = into_responses(page.response, &self.watch, page.room);
        let response = responses.get(number).filter(|_| hash(&responses) == wanted)?.clone();
        *self.contents.lock() = Contents::Responses(responses);
        Some(response)
    }
}

fn into_responses(page: EncodedPage, watch: &WatchCreateRequest, room: Vec<Grant>) -> Vec<Bytes> {
    let responses = page.into_responses(if watch.fragment { FRAGMENT_BYTES } else { usize::MAX });
    let room = Arc::new(room);
    responses.into_iter().map(|it| grpc::holding(it, room.clone())).collect()
}

fn hash(responses: &[Bytes]) -> u128 {
    let mut hasher = Xxh3Default::new();
    responses.iter().for_each(|it| hasher.update(it));
    hasher.digest128()
}
