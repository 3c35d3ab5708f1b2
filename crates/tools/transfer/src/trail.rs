//! Reads the audit trail of [one shard](Source::of_shard).

use anyhow::Result;
use etcd_proto::TrailRequest;
use etcd_proto::trail_client::TrailClient;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use trail::{Found, Query, Search};

use crate::Source;

/// Stretches of pages are searched side by side, at all the shard's keepers.
const STRETCHES_AT_ONCE: u64 = 6;
const STRETCH_PAGES_MAX: u64 = 4096;

impl Source {
    /// Asks one keeper, once.
    pub async fn flush_trail(&self) -> Result<()> {
        let flush = async |channel| TrailClient::new(channel).flush(TrailRequest::default()).await;
        self.endpoints.call_once(flush).await.map(drop)
    }

    /// Goes through all that is kept now, in order, and past any page that is broken.
    pub fn search_trail(&self, query: &Query) -> impl Stream<Item = Result<Found>> {
        async_stream::try_stream! {
            let opening = self.search_pages(query, 0..0).await?;
            let (first, end) = (opening.next, opening.kept.end);
            yield opening;
            let length = (end - first).div_ceil(STRETCHES_AT_ONCE).clamp(1, STRETCH_PAGES_MAX);
            let begin = async |start: u64| {
                let end = end.min(start + length);
                anyhow::Ok((self.search_pages(query, start..end).await?, end))
            };
            let starts = stream::iter((first..end).step_by(length as usize));
            let mut stretches = starts.map(&begin).buffered(STRETCHES_AT_ONCE as usize);
            while let Some((mut found, end)) = stretches.try_next().await? {
                while let next = found.next + u64::from(found.is_broken) && next < end {
                    yield found;
                    found = self.search_pages(query, next..end).await?;
                }
                yield found;
            }
        }
    }

    /// It may get through only some of them.
    pub async fn search_pages(&self, query: &Query, pages: std::ops::Range<u64>) -> Result<Found> {
        let search = postcard::to_stdvec(&Search { query: query.clone(), pages })?.into();
        let request = TrailRequest { shard: self.shard_number(), search };
        let call = async |channel| {
            TrailClient::new(channel)
                .max_decoding_message_size(usize::MAX)
                .search(request.clone())
                .await
        };
        Ok(postcard::from_bytes(&self.endpoints.call(call).await?.into_inner().found)?)
    }
}
