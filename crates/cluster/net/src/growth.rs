//! Adds streams to a link that is in use, without losing or reordering a byte.
//!
//! 1. Either end wants more streams than there are. A listener says so with [`Notice::Want`].
//! 2. The caller opens a connection that names the link and a number, and then sends [`Notice::Add`].
//! 3. The listener appends that stream to its own, and sends the notice back. So does the caller then.
//! 4. Each end says with [`Notice::Use`] how many it writes to from that byte on.
//!
//! Notices travel in the link itself. So both ends list the streams in one order, and nothing is
//! written to a connection until the node at the other end of the first one has taken it as its own.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use config::Role;
use descriptors::Held;
use membership::View;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::frame::Frame;
use crate::link::Stream;
use crate::width::STREAMS_MAX;
use crate::{Error, Result, Topic, streams_of_link};

/// No message begins like this: each begins with a varint, and none is so long.
const MARK: &[u8] = &[0xfd; 10];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Notice {
    Want(u32),
    Add(u32),
    Use(u32),
}

/// One end's state, for the life of one link.
pub struct Growth {
    listener: Role,
    topic: Topic,
    /// The most streams that either end has wanted.
    wanted: watch::Sender<u8>,
    /// Connections that await their notice, by number.
    arrivals: Mutex<BTreeMap<u32, (Stream, Held)>>,
    /// These pass the queue of messages, which is long just when they are needed.
    notices: Mutex<VecDeque<Notice>>,
    descriptors: Mutex<Vec<Held>>,
}

impl Notice {
    pub fn parse(frame: &[u8]) -> Option<Self> {
        let (kind, number) = frame.strip_prefix(MARK)?.split_first()?;
        let make = [Self::Want, Self::Add, Self::Use].get(usize::from(*kind)).copied()?;
        Some(make(u32::from_le_bytes(number.try_into().ok()?)))
    }

    pub fn frame(self) -> Frame {
        let (kind, number) = match self {
            Self::Want(count) => (0, count),
            Self::Add(number) => (1, number),
            Self::Use(count) => (2, count),
        };
        let body = Bytes::from([MARK, &[kind], &number.to_le_bytes()].concat());
        Frame::new(vec![body]).expect("it is short")
    }
}

/// Room for one more stream, if the node has plenty.
pub fn descriptors() -> Result<Held> {
    Held::if_plenty(1).ok_or(Error::FewDescriptors)
}

impl Growth {
    pub fn new(listener: Role, topic: Topic) -> Self {
        let (wanted, arrivals, notices, descriptors) = Default::default();
        Self { listener, topic, wanted, arrivals, notices, descriptors }
    }

    pub fn streams_min(&self, view: &View) -> u8 {
        streams_of_link(view.latest(), self.listener, self.topic)
    }

    /// Returns whether that is more than was wanted before.
    pub fn want(&self, count: u8) -> bool {
        self.wanted.send_if_modified(|wanted| std::mem::replace(wanted, count.max(*wanted)) < count)
    }

    pub async fn wanted_beyond(&self, count: u8) -> u8 {
        *self.wanted.subscribe().wait_for(|&wanted| wanted > count).await.expect("we hold it")
    }

    pub fn arrive(&self, number: u32, stream: Stream, held: Held) {
        let mut arrivals = self.arrivals.lock();
        arrivals.insert(number, (stream, held));
        // A caller that missed the answer to its hello sends no notice.
        if arrivals.len() > STREAMS_MAX.max(*self.wanted.borrow()).into() {
            arrivals.pop_first();
        }
    }

    /// If it never comes, the link falls silent.
    pub fn take(&self, number: u32) -> Option<Stream> {
        let (stream, held) = self.arrivals.lock().remove(&number)?;
        self.descriptors.lock().push(held);
        Some(stream)
    }

    /// It leaves in the link's next turn.
    pub fn say(&self, notice: Notice) {
        self.notices.lock().push_back(notice);
    }

    pub fn next_notice(&self) -> Option<Notice> {
        self.notices.lock().pop_front()
    }
}
