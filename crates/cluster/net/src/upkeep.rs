//! What a link does four times a second: it counts silence, reads TCP's figures, and chooses its
//! width and its congestion control.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use crate::congestion::Chooser;
use crate::frame::Frame;
use crate::growth::Notice;
use crate::link::End;
use crate::session::Session;
use crate::stripes::Stripes;
use crate::width::Width;
use crate::{Error, Result};

const PING_INTERVAL: Duration = Duration::from_millis(250);
/// Counted rather than timed, so that a process that was itself frozen does not blame its peers.
/// TCP sends a lost packet again after about 0.2, 0.6, 1.4 and 3 s, or later on a link that was
/// congested. Giving up after 1.5 s leaves time to reconnect within 2 s of the network's recovery.
const SILENT_INTERVALS_MAX: u32 = 6;
/// A link that sent something this lately needs no ping.
const RECENTLY: Duration = Duration::from_millis(60);
/// Upkeep falls on multiples of this, so that many links share a wake-up.
const GRID: Duration = Duration::from_millis(25);

static GRID_START: LazyLock<Instant> = LazyLock::new(Instant::now);

pub struct Upkeep {
    width: Width,
    chooser: Chooser,
    in_use: usize,
    silent_intervals: u32,
    sent_at: Instant,
    sampled_at: Instant,
    due_at: Instant,
}

impl Upkeep {
    pub fn new(streams: usize, now: Instant) -> Self {
        Self {
            width: Width::default(),
            chooser: Chooser::default(),
            in_use: streams,
            silent_intervals: 0,
            sent_at: now,
            sampled_at: now,
            due_at: next_after(now),
        }
    }

    pub fn note_heard(&mut self) {
        self.silent_intervals = 0;
    }

    pub fn note_sent(&mut self, now: Instant) {
        self.sent_at = now;
    }

    /// Returns when it is next due. What it has to say waits for the caller to write it.
    pub fn poll(
        &mut self,
        session: &Session,
        stripes: &mut Stripes,
        now: Instant,
    ) -> Result<Instant> {
        if now < self.due_at {
            return Ok(self.due_at);
        }
        if self.silent_intervals >= SILENT_INTERVALS_MAX {
            return Err(Error::Silent);
        }
        self.silent_intervals += 1;
        let elapsed = now - std::mem::replace(&mut self.sampled_at, now);
        let mut flows = stripes.sample();
        flows.iter().for_each(|flow| session.outbox.count(flow.segments));
        flows.truncate(self.in_use);
        if let Some(algorithm) = self.chooser.observe(&flows, elapsed) {
            stripes.sockets().for_each(|socket| _ = algorithm.apply(socket));
        }
        let needed = self.width.observe(&flows, elapsed);
        self.resize(session, stripes.sockets().len(), needed);
        if now.saturating_duration_since(self.sent_at) > RECENTLY {
            session.outbox.push(Ok(Frame::ping()));
        }
        self.due_at = next_after(now);
        Ok(self.due_at)
    }

    fn resize(&mut self, Session { growth, identity, end, .. }: &Session, open: usize, needed: u8) {
        if growth.want(needed) && *end == End::Listener {
            growth.say(Notice::Want(needed.into()));
        }
        let wanted = needed.max(growth.streams_min(&identity.view()));
        growth.want(wanted);
        let count = open.min(wanted.into());
        if std::mem::replace(&mut self.in_use, count) != count {
            growth.say(Notice::Use(count as u32));
        }
    }
}

fn next_after(now: Instant) -> Instant {
    let excess = now.saturating_duration_since(*GRID_START).as_nanos() % GRID.as_nanos();
    now + PING_INTERVAL - Duration::from_nanos(excess as u64)
}
