//! A watch on the puts to one patient's records. Each event's place and bytes are checked here.

use etcd_proto::watch_create_request::FilterType;
use etcd_proto::watch_request::RequestUnion;
use etcd_proto::{WatchCreateRequest, WatchRequest, WatchResponse};

use super::call::{Connection, Responses};
use super::etcd::{patient_range, unasked, version};
use crate::operation::{Failure, Revision, Version};
use crate::record::Key;

const WATCH: &str = "/etcdserverpb.Watch/Watch";

pub struct Watch {
    pub connection: Connection,
    responses: Responses,
    prefix: String,
    patient: u64,
    reached: Revision,
}

impl Watch {
    pub async fn create(
        connection: &Connection,
        prefix: &str,
        patient: u64,
    ) -> Result<Self, Failure> {
        let (key, range_end) = patient_range(patient, prefix);
        let filters = vec![FilterType::Nodelete.into()];
        let create = WatchCreateRequest { key, range_end, filters, ..Default::default() };
        let request = WatchRequest { request_union: Some(RequestUnion::CreateRequest(create)) };
        let responses = connection.stream(WATCH, request).await?;
        let connection = connection.clone();
        let mut watch = Self { connection, responses, prefix: prefix.into(), patient, reached: 0 };
        watch.next().await?;
        Ok(watch)
    }

    /// The puts in the next response.
    pub async fn next(&mut self) -> Result<Vec<(Key, Version)>, Failure> {
        let response: WatchResponse = self.responses.next().await?;
        if response.canceled {
            return Err(Failure::Refused(format!("watch cancelled: {}", response.cancel_reason)));
        }
        let puts = response.events.into_iter().map(|event| {
            let row = event.kv.ok_or_else(unasked)?;
            let key = Key::named(&row.key, &self.prefix)
                .filter(|key| key.patient == self.patient && row.mod_revision >= self.reached)
                .ok_or_else(unasked)?;
            self.reached = row.mod_revision;
            Ok((key, version(key, &row)?))
        });
        puts.collect()
    }
}
