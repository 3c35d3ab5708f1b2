//! A [`Witness`] is a call's event that goes to the leader with the call's command. If the command
//! changes anything, the event joins the [`Queue`] in the same slot, so no crash can part the two.
//!
//! ```text
//! command:  WITNESS | length | the statement | the rest
//! reply:    WITNESS | the rest          if the trail has all that there is to say of the call
//! ```
//!
//! A keeper that gets no such reply records the call as well. Both events have one time and
//! [serial](crate::Tally::Serial), so that only one of them is shown.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

#[cfg(doc)]
use crate::Queue;
use crate::{Action, Call, Ending, Event, Outcome, Who};

const WITNESS: u8 = b'W';

/// The default one adds nothing to a command.
#[derive(Clone, Default)]
pub struct Witness(Option<Arc<Sent>>);

struct Sent {
    statement: Vec<u8>,
    is_in_log: AtomicBool,
}

/// An event, with what its page would say of it.
#[derive(Serialize, Deserialize)]
pub struct Statement<'a> {
    pub keeper: &'a str,
    pub who: Who,
    #[serde(borrow)]
    pub event: Event<'a>,
}

impl Witness {
    pub(crate) fn new(statement: Vec<u8>) -> Self {
        Self(Some(Arc::new(Sent { statement, is_in_log: false.into() })))
    }

    /// Goes in front of all else in a command.
    pub fn encode(&self, to: &mut Vec<u8>) {
        if let Some(sent) = &self.0 {
            // The tag, the length, and room for a request id.
            to.reserve(sent.statement.len() + 64);
            postcard::to_io(&(WITNESS, sent.statement.len()), &mut *to).expect("a Vec has room");
            to.extend_from_slice(&sent.statement);
        }
    }

    /// Returns the reply as it would have been without a witness.
    pub fn open(&self, mut reply: Bytes) -> Bytes {
        if let Some(sent) = self.0.as_ref().filter(|_| reply.first() == Some(&WITNESS)) {
            sent.is_in_log.store(true, Relaxed);
            reply.advance(1);
        }
        reply
    }

    /// Whether a reply has said that the trail has all that there is to say of the call.
    pub fn is_in_log(&self) -> bool {
        self.0.as_ref().is_some_and(|it| it.is_in_log.load(Relaxed))
    }

    /// Returns the encoded [`Statement`], or nothing, and leaves the rest of the command.
    pub fn take(command: &mut Bytes) -> Bytes {
        let Some(Ok((statement, rest))) =
            command.strip_prefix(&[WITNESS]).map(postcard::take_from_bytes::<&[u8]>)
        else {
            return Bytes::new();
        };
        let (statement, rest) = (command.slice_ref(statement), command.slice_ref(rest));
        *command = rest;
        statement
    }

    /// The reply that tells the keeper to leave the call out of its own pages.
    pub fn confirm(reply: &[u8]) -> Bytes {
        [&[WITNESS], reply].concat().into()
    }
}

impl<'a> Statement<'a> {
    pub fn decode(encoded: &'a [u8]) -> Option<Self> {
        postcard::from_bytes(encoded).ok()
    }

    /// The `encoded` one, with another outcome and revision. All before its ending is copied as it is.
    pub fn ended(encoded: &[u8], outcome: Outcome, revision: i64) -> Option<SmallVec<[u8; 256]>> {
        let (_, ending) = postcard::take_from_bytes::<(&[u8], (&[u8], u64), Call)>(encoded).ok()?;
        let before = SmallVec::from_slice(&encoded[..encoded.len() - ending.len()]);
        let ending = Ending { outcome, revision, ..postcard::from_bytes(ending).ok()? };
        postcard::to_extend(&ending, before).ok()
    }

    /// `revoker` is the statement that is stored with a lease, or empty if that has expired.
    pub fn of_revoke(revoker: &'a [u8], deleted: &'a [Bytes]) -> Option<Self> {
        let mut statement = Self::decode(revoker).filter(|_| !deleted.is_empty())?;
        statement.event.call = statement.event.call.touching(Action::Delete, deleted);
        Some(statement)
    }

    pub fn encode(&self) -> Vec<u8> {
        crate::encode(self)
    }
}
