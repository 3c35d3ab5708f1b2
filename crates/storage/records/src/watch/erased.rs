//! [`Erased`] is what erasures have taken from the changes that a watch is yet to be told of.

use etcd_proto::event::EventType;
use etcd_proto::{Erasure, Event, KeyValue, WatchCreateRequest};
use store::{Error, View};

use super::{Change, is_backup, is_in_range};
use crate::erasure;

/// Why a watch is cancelled as if it had been compacted, although older revisions can still be read.
pub const MISSED_ERASURE: &str =
    "blindlog: records in this range have been erased, along with the news of their deletion";

/// The last revision from which an erasure has taken a change. A watch must skip none up to there.
pub fn erased_up_to(view: &impl View) -> Result<i64, Error> {
    Ok(erasure::Queue::load(view)?.newest)
}

pub struct Erased(Vec<Erasure>);

impl Erased {
    pub fn of(view: &impl View, watch: &WatchCreateRequest) -> Result<Self, Error> {
        erasure::reaching(view, watch.start_revision).map(Self)
    }

    /// The log's last batches still have it.
    pub fn covers(&self, change: &Change) -> bool {
        self.0
            .iter()
            .any(|it| change.stamp.revision <= it.newest && change.key.starts_with(&it.prefix))
    }

    /// Such a watch must be served from the history. The log's last batches may have deletes that the
    /// sweep took before the erasure, and [`Self::barrier`] knows nothing of those.
    pub fn concerns(&self, watch: &WatchCreateRequest) -> bool {
        self.meeting(watch).next().is_some()
    }

    /// The first revision that `watch` must not pass: its client may hold a record whose delete is gone.
    pub fn barrier(&self, watch: &WatchCreateRequest) -> Option<i64> {
        let was_seen = |it: &&Erasure| it.revision == 0 || it.oldest < watch.start_revision;
        self.meeting(watch).filter(was_seen).map(|it| it.newest).min()
    }

    /// A backup reads the erasures themselves.
    fn meeting(&self, watch: &WatchCreateRequest) -> impl Iterator<Item = &Erasure> {
        self.0.iter().filter(|it| {
            (watch.key.starts_with(&it.prefix) || is_in_range(&it.prefix, watch))
                && !is_backup(watch)
        })
    }

    /// A backup wants proof that it has missed no revision. So for each of these that may have been
    /// emptied, it is told that the empty key was deleted.
    pub fn stand_ins(
        &self,
        watch: &WatchCreateRequest,
        revisions: std::ops::Range<i64>,
    ) -> impl Iterator<Item = Event> + use<> {
        let newest = self.0.iter().map(|it| it.newest).max().filter(|_| is_backup(watch));
        revisions.take_while(move |&revision| Some(revision) <= newest).map(|mod_revision| Event {
            r#type: EventType::Delete.into(),
            kv: Some(KeyValue { mod_revision, ..Default::default() }),
            prev_kv: None,
        })
    }
}
