//! [`RequestIds`] checks the tries of writes that have ids: one takes effect, and the others get
//! its answer or are told why not.
//!
//! The ids are UUIDv7s, so a write must not take effect twice even after its id is forgotten.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use records::{IdLimits, Rejection, Request, RequestId};
use store::ClientId;

use crate::hosts::WALL_CLOCK_AT_FIRST;

/// Short enough that the longer runs forget ids. Half of it outlasts what a fast or jumping
/// monotonic clock can take away.
pub const ID_LIMITS: IdLimits =
    IdLimits { kept_for: Duration::from_secs(12), bytes: u64::MAX, spare_bytes: 0 };

/// By the number of each write's first try.
#[derive(Default)]
pub struct RequestIds(BTreeMap<usize, Write>);

struct Write {
    id: RequestId,
    /// Of the try that took effect.
    reply: Option<Bytes>,
}

impl RequestIds {
    /// Puts the write's id in front of `command`. Its first try makes the id.
    pub fn with_id(&mut self, first: usize, command: Bytes, now: Duration) -> Vec<u8> {
        let write = self.0.entry(first).or_insert_with(|| {
            let made_ms = (WALL_CLOCK_AT_FIRST + now).as_millis();
            let id = format!("{:08x}-{:04x}-7000-8000-{first:012x}", made_ms >> 16, made_ms as u16);
            let request = Request::decode(command.clone()).expect("it is for the record store");
            let id = RequestId::new(("clinic", ClientId(0)), id.as_bytes(), &request, &command);
            Write { id: id.expect("it is short"), reply: None }
        });
        let mut with_id = Vec::new();
        write.id.encode(&mut with_id);
        with_id.extend_from_slice(&command);
        with_id
    }

    /// The write that began so many before the last, going round.
    pub fn earlier(&self, steps: usize) -> Option<usize> {
        self.0.keys().rev().nth(steps.checked_rem(self.0.len())?).copied()
    }

    /// Takes each try that commits, in the log's order. Returns whether this one took effect.
    pub fn check(&mut self, first: usize, reply: &Bytes) -> bool {
        let write = self.0.get_mut(&first).expect("it has begun");
        match (records::decode_reply(reply.clone()).expect("it is a reply"), &write.reply) {
            (Err(Rejection::IdTooOld), _) => tracing::info!("a write's id was too old"),
            (Err(Rejection::AnswerGone { .. }), Some(_)) => {
                tracing::info!("a write's first answer had been compacted")
            }
            (_, Some(first_reply)) => {
                assert!(
                    reply == first_reply,
                    "P4: write {first} took effect twice, despite its id: {first_reply:?}, then {reply:?}"
                );
                tracing::info!("a write with an id got its first answer again");
            }
            (_, None) => return write.reply.replace(reply.clone()).is_none(),
        }
        false
    }
}
