//! Follows a source's changes through its Watch, and proves that none is missing.
//!
//! For a watch that is behind, etcd reads all later history every 100 ms, and then sends only 1,000
//! revisions. But one such pass serves all the watches that are behind. So history is read in waves
//! of watches that start 1,000 revisions apart.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use etcd_proto::watch_client::WatchClient;
use etcd_proto::watch_request::RequestUnion;
use etcd_proto::{WatchCreateRequest, WatchRequest, WatchResponse};
use futures_util::future::try_join_all;
use futures_util::{Stream, StreamExt, stream};
use records::Rejection;
use tokio::time::timeout;
use tonic::{Status, Streaming};

use crate::rows::{batches_ahead, read_ahead};
use crate::source::ZERO;
use crate::{KeyValue, Landmark, Rows, Source, bytes_of};

const SPAN_REVISIONS: i64 = 1000;
const SPAN_BYTES_MAX: usize = 128 << 20;
const WAVE_SPANS_MAX: usize = 64;
const WAVE_BYTES: usize = 512 << 20;
const READ_AHEAD_BYTES: usize = 256 << 20;
const STRETCH_REVISIONS: i64 = 2000;
const STRETCH_BYTES: usize = 20 << 20;
const STRETCHES_AT_ONCE: usize = 6;
/// A watch that has been silent for so long is made again, in case its member has stalled.
const SILENCE_MAX: Duration = Duration::from_secs(60);
/// No source is put back and serves again in less. Watches that were opened closer together saw one history.
const OUTAGE_MIN: Duration = Duration::from_millis(200);

/// Whole revisions, from one response.
pub(crate) struct Batch {
    pub changes: Vec<KeyValue>,
    watch_opened: Opened,
}

/// When it was asked for, and when the answer was seen.
type Opened = (Instant, Instant);

struct Watch<'a> {
    source: &'a Source,
    /// All changes up to this revision have been returned.
    reached: i64,
    /// Where a blindlog is to end it. Such a watch may begin in the future, and needs no checks for etcd.
    last: Option<i64>,
    responses: Option<(Streaming<WatchResponse>, Opened)>,
    /// Whether its first events come from the source's history.
    began_behind: bool,
    /// For [`Source::check_evidence`], each time that it is opened.
    trusted: Option<&'a AtomicI64>,
}

/// Among the changes of [one shard](Source::of_shard), one without a key stands for a revision that an
/// erasure has emptied, and one with a range announces a large delete.
pub fn changes_a_record(change: &KeyValue) -> bool {
    !change.key.is_empty() && change.range_end.is_empty()
}

impl Source {
    /// All changes after a revision, in whole revisions and in order. It ends only by failing, as it
    /// does once the source has [another history](Self::check_history).
    pub fn changes(&self, after: impl Into<Landmark>) -> Rows {
        let (source, landmark) = (self.clone(), after.into());
        let mut revision = landmark.revision();
        let batches = async_stream::try_stream! {
            let mut spans_max = 1;
            while let behind @ SPAN_REVISIONS.. = source.revision().await? - revision {
                let starts = (revision..=revision + behind - SPAN_REVISIONS).step_by(SPAN_REVISIONS as usize);
                // Revisions may be much larger than those of the last wave.
                let bytes_max = SPAN_BYTES_MAX.min(2 * WAVE_BYTES / spans_max);
                let spans = starts.take(spans_max).map(|it| source.span(it, it + SPAN_REVISIONS, bytes_max));
                let wave = try_join_all(spans).await?;
                let bytes = |span: &Vec<Batch>| bytes_of(span.iter().flat_map(|it| &it.changes));
                let span_bytes = wave.iter().map(bytes).max().unwrap_or(1);
                spans_max = match span_bytes {
                    SPAN_BYTES_MAX.. => 1,
                    _ => WAVE_SPANS_MAX.min(WAVE_BYTES / span_bytes),
                };
                for span in wave {
                    // The one before it was cut short.
                    if span[0].changes[0].mod_revision != revision + 1 {
                        break;
                    }
                    let last = &span[span.len() - 1].changes;
                    revision = last[last.len() - 1].mod_revision;
                    yield span;
                }
            }
            let mut watch = Watch::between(&source, revision, i64::MAX);
            loop {
                let batch = watch.next().await?;
                yield vec![batch];
            }
        };
        read_ahead(self.continuing(landmark, batches), READ_AHEAD_BYTES)
    }

    /// Like [`Self::changes`], for [one shard](Self::of_shard). One watch gets 12 MiB for each round
    /// trip to the acceptors, so the next stretches of revisions have their own, even before they exist.
    /// It also fails if it must resume [without evidence](Self::check_evidence).
    pub fn changes_in_stretches(&self, landmark: Landmark, trusted: Arc<AtomicI64>) -> Rows {
        let source = self.clone();
        let starts = (landmark.revision()..).step_by(STRETCH_REVISIONS as usize);
        let mut stretches = starts.map(move |after| {
            let (source, trusted, last) = (source.clone(), trusted.clone(), after + STRETCH_REVISIONS);
            let changes = async_stream::try_stream! {
                let mut watch = Watch { trusted: Some(&trusted), ..Watch::between(&source, after, last) };
                while watch.reached < last {
                    yield watch.next().await?;
                }
            };
            batches_ahead(Box::pin(changes), STRETCH_BYTES)
        });
        let mut begun = VecDeque::from_iter(stretches.by_ref().take(STRETCHES_AT_ONCE - 1));
        let in_turn = stretches.flat_map(move |next| {
            begun.push_back(next);
            begun.pop_front()
        });
        self.continuing(landmark, stream::iter(in_turn).flatten())
    }

    /// Checks the history before the first batch, and wherever an outage may lie between two.
    fn continuing(
        &self,
        mut landmark: Landmark,
        batches: impl Stream<Item = Result<Vec<Batch>>> + Send + 'static,
    ) -> Rows {
        let (source, mut before) = (self.clone(), None::<Opened>);
        Box::pin(async_stream::try_stream! {
            for await batches in batches {
                let mut changes = Vec::new();
                for batch in batches? {
                    let (asked, answered) = batch.watch_opened;
                    let is_apart = |it: Opened| {
                        it != (asked, answered) && answered.max(it.1) - asked.min(it.0) > OUTAGE_MIN
                    };
                    if before.replace(batch.watch_opened).is_none_or(is_apart) {
                        source.check_history(&landmark).await?;
                    }
                    landmark.pass(&batch.changes);
                    changes.extend(batch.changes);
                }
                yield changes;
            }
        })
    }

    /// Returns the first response, and the others. `later` gives the requests that follow `create`.
    pub(crate) async fn watch<Later: Stream<Item = RequestUnion> + Send + 'static>(
        &self,
        create: WatchCreateRequest,
        later: impl Fn() -> Later,
    ) -> Result<(WatchResponse, Streaming<WatchResponse>)> {
        let open = |channel| {
            let requests =
                stream::iter([RequestUnion::CreateRequest(create.clone())]).chain(later());
            let requests = requests.map(|it| WatchRequest { request_union: Some(it) });
            let mut client = WatchClient::new(channel).max_decoding_message_size(usize::MAX);
            async move {
                let mut responses = client.watch(self.request(requests)).await?.into_inner();
                Ok((receive(&mut responses).await?, responses))
            }
        };
        self.endpoints.call(open).await
    }

    /// The changes after one revision and up to another. It ends early once it has `bytes_max`.
    pub(crate) async fn span(&self, after: i64, last: i64, bytes_max: usize) -> Result<Vec<Batch>> {
        let mut watch = Watch::between(self, after, last);
        let (mut span, mut bytes) = (Vec::new(), 0);
        while watch.reached < last && bytes < bytes_max {
            let mut batch = watch.next().await?;
            bytes += bytes_of(&batch.changes);
            batch.changes.retain(|it| it.mod_revision <= last);
            span.push(batch);
        }
        Ok(span)
    }
}

impl AsRef<[KeyValue]> for Batch {
    fn as_ref(&self) -> &[KeyValue] {
        &self.changes
    }
}

impl<'a> Watch<'a> {
    fn between(source: &'a Source, reached: i64, last: i64) -> Self {
        Self {
            source,
            reached,
            last: source.shard.and(Some(last)),
            responses: None,
            began_behind: false,
            trusted: None,
        }
    }

    async fn next(&mut self) -> Result<Batch> {
        let (events, watch_opened) = loop {
            let Some((responses, opened)) = &mut self.responses else {
                self.open().await?;
                continue;
            };
            match timeout(SILENCE_MAX, receive(responses)).await {
                Ok(Ok(response)) if response.events.is_empty() => {}
                Ok(Ok(response)) => break (response.events, *opened),
                Ok(Err(status)) if status.code() == tonic::Code::FailedPrecondition => {
                    anyhow::bail!("{}", status.message())
                }
                Ok(Err(status)) if status.code() == tonic::Code::OutOfRange => {
                    self.source.check_kept(self.reached).await?;
                    self.responses = None;
                }
                // If that was for good, opening it again says so.
                Ok(Err(_)) | Err(_) => self.responses = None,
            }
        };
        // etcd lets a watch start at the compacted revision, and leaves out its deletes.
        if std::mem::take(&mut self.began_behind) && self.last.is_none() {
            self.source.check_kept(self.reached).await?;
        }
        let changes = Vec::from_iter(events.into_iter().map(|event| event.kv.unwrap_or_default()));
        for revision in changes.chunk_by(|a, b| a.mod_revision == b.mod_revision) {
            let (found, due) = (revision[0].mod_revision, self.reached + 1);
            ensure!(found == due, "the source sent revision {found} where {due} was due");
            self.reached = due;
        }
        Ok(Batch { changes, watch_opened })
    }

    async fn open(&mut self) -> Result<()> {
        if self.last.is_none() {
            self.source.check_kept(self.reached).await?;
        }
        let start_revision = self.reached + 1;
        let create = WatchCreateRequest {
            key: ZERO,
            range_end: ZERO,
            start_revision,
            last_revision: self.last.unwrap_or(0),
            ..Default::default()
        };
        let asked = Instant::now();
        let (created, responses) = self.source.watch(create, stream::pending).await?;
        self.began_behind = created.header.is_none_or(|it| it.revision >= start_revision);
        self.responses = Some((responses, (asked, Instant::now())));
        let has_come = created.header.is_some_and(|it| it.revision >= self.reached);
        if let Some(trusted) = self.trusted.filter(|_| has_come) {
            self.source.check_evidence(self.reached, trusted).await?;
        }
        Ok(())
    }
}

pub(crate) async fn receive(
    responses: &mut Streaming<WatchResponse>,
) -> Result<WatchResponse, Status> {
    match responses.message().await? {
        None => Err(Status::unavailable("the watch ended")),
        Some(it)
            if it.compact_revision != 0 && it.cancel_reason != records::watch::MISSED_ERASURE =>
        {
            Err(Status::out_of_range(Rejection::Compacted.to_string()))
        }
        Some(it) if it.canceled && it.cancel_reason.ends_with("too many requests") => {
            Err(Status::unavailable(it.cancel_reason))
        }
        Some(it) if it.canceled => Err(Status::failed_precondition(format!(
            "the source cancelled the watch: {}",
            it.cancel_reason
        ))),
        Some(response) => Ok(response),
    }
}
