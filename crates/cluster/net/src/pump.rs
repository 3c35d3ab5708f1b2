//! A [`Pump`] moves one link's bytes. In each turn on its thread it reads and delivers what has
//! come, and then encrypts and sends what is due. A message meets no task, channel or timer of its own.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use membership::View;
use parking_lot::Mutex;
use reactors::{Job, Seat};
use tokio::sync::mpsc::UnboundedSender;

use crate::allowance::{DELIVERY_TIME, FrameRoom, PAUSE_MIN, TURN};
use crate::frame::{Frame, Partial};
use crate::growth::Notice;
use crate::link::{End, Stream};
use crate::outbox::Opened;
use crate::renewal::is_renewal;
use crate::session::Session;
use crate::stripes::Stripes;
use crate::upkeep::Upkeep;
use crate::width::STREAMS_MAX;
use crate::{Error, Result, lives};

/// How soon a frame that waits for a new stream, or for the disk, is looked at again.
const HELD_PAUSE: Duration = Duration::from_millis(2);
/// Decrypting, the length and the body. Most turns have no more, and need not read the clock.
const STEPS_OF_A_MESSAGE: u32 = 3;
/// For a pump that has stopped, and is about to leave its thread.
const NO_HURRY: Duration = Duration::from_secs(60);

pub type Deliver = Box<dyn FnMut(Bytes) -> Result<()> + Send>;

/// To the link's task.
pub enum Report {
    Failed(Error),
    /// The peer has named a life, and this node has none. The pump reads on once it has.
    FirstLife(u64),
}

pub struct Pump {
    seat: Arc<Seat>,
    /// Gone once the link has ended.
    state: Mutex<Option<State>>,
}

/// Stops the pump when it is dropped, and waits for a turn that is under way.
pub struct Running(Arc<Pump>);

struct State {
    session: Arc<Session>,
    seat: Arc<Seat>,
    stripes: Stripes,
    upkeep: Upkeep,
    deliver: Deliver,
    reporter: UnboundedSender<Report>,
    incoming: Partial,
    room: Option<FrameRoom>,
    /// A frame that cannot be dealt with yet. Nothing behind it is read.
    held: Option<Bytes>,
    paused_until: Option<Instant>,
    /// See [`Sender::read_later`](crate::Sender::read_later). A rest lasts until the next turn.
    is_resting: bool,
    /// The last view in which the peer was found to be a member.
    checked: Option<Arc<View>>,
    owes_life: bool,
    has_reported_life: bool,
}

impl Pump {
    pub fn start(
        session: &Arc<Session>,
        outbox: &Opened,
        streams: Vec<Stream>,
        deliver: Deliver,
        reporter: UnboundedSender<Report>,
    ) -> Result<Running> {
        let seat = session.identity.seat_for_link()?;
        let running = Running(Arc::new(Self { seat: seat.clone(), state: Mutex::new(None) }));
        *running.0.state.lock() = Some(State {
            session: session.clone(),
            upkeep: Upkeep::new(streams.len(), Instant::now()),
            stripes: Stripes::new(streams, &seat)?,
            seat: seat.clone(),
            deliver,
            reporter,
            incoming: Partial::default(),
            room: None,
            held: None,
            is_resting: false,
            paused_until: None,
            checked: None,
            owes_life: session.end == End::Caller,
            has_reported_life: false,
        });
        outbox.attach(running.0.clone());
        seat.start(running.0.clone());
        Ok(running)
    }

    pub fn seat(&self) -> &Seat {
        &self.seat
    }

    /// Writes on the calling thread, unless the pump is having its turn.
    pub fn write_now(&self) {
        let is_done = self.state.try_lock().is_some_and(|mut state| {
            or_stop(&mut state, |it| it.write(Instant::now())).flatten().is_none()
        });
        if !is_done {
            self.seat.wake();
        }
    }
}

impl Job for Pump {
    fn turn(&self, now: Instant) -> Instant {
        or_stop(&mut self.state.lock(), |it| it.turn(now)).unwrap_or_else(|| now + NO_HURRY)
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.0.seat.leave();
        let state = self.0.state.lock().take();
        drop(state);
    }
}

fn or_stop<T>(state: &mut Option<State>, step: impl FnOnce(&mut State) -> Result<T>) -> Option<T> {
    let stepped = step(state.as_mut()?);
    stepped.map_err(|error| state.take().map(|it| it.reporter.send(Report::Failed(error)))).ok()
}

impl State {
    fn turn(&mut self, now: Instant) -> Result<Instant> {
        if self.is_resting {
            self.stripes.assume_input();
        }
        let read_at = self.read_if_allowed(now)?;
        let rested_at = self.session.outbox.take_rest().map(|patience| now + patience);
        if std::mem::replace(&mut self.is_resting, rested_at.is_some()) != self.is_resting {
            self.stripes.set_resting(self.is_resting)?;
        }
        let upkeep_at = self.upkeep.poll(&self.session, &mut self.stripes, now)?;
        let write_at = self.write(now)?;
        Ok([read_at, rested_at, write_at].into_iter().flatten().fold(upkeep_at, Instant::min))
    }

    /// Returns when to go on, unless the socket will say so.
    fn read_if_allowed(&mut self, now: Instant) -> Result<Option<Instant>> {
        self.paused_until.take_if(|until| *until <= now);
        if self.paused_until.is_some() || self.held.is_none() && !self.stripes.has_input() {
            return Ok(self.paused_until);
        }
        let session = self.session.clone();
        let pause = match session.outbox.allowance() {
            Some(it) => it.spend(now, || self.read(now)).unwrap_or_else(|debt| Ok(Some(debt))),
            None => self.read(now),
        };
        self.paused_until = pause?.map(|pause| now + pause);
        Ok(self.paused_until)
    }

    /// Returns how long to pause, unless it has read all that there is.
    fn read(&mut self, began: Instant) -> Result<Option<Duration>> {
        if let Some(frame) = self.held.take() {
            self.held = self.take_frame(frame)?;
        }
        let mut steps = 0;
        while self.held.is_none() && self.stripes.has_input() {
            steps += 1;
            if steps > STEPS_OF_A_MESSAGE && began.elapsed() > TURN {
                return Ok(Some(Duration::ZERO));
            }
            if let Some((allowance, length)) =
                self.session.outbox.allowance().zip(self.incoming.length())
                && self.room.is_none()
            {
                let Some(room) = allowance.room_for(length) else { return Ok(Some(PAUSE_MIN)) };
                self.room = Some(room);
            }
            let has_read_socket = self.stripes.read(|bytes| {
                self.upkeep.note_heard();
                self.incoming.extend(bytes, Frame::BYTES_MAX)
            })?;
            if has_read_socket || self.checked.is_none() {
                self.check_peer()?;
            }
            if let Some(frame) = self.incoming.finish() {
                (self.room, self.held) = (None, self.take_frame(frame)?);
            }
        }
        Ok(self.held.as_ref().map(|_| HELD_PAUSE))
    }

    /// Nothing that arrives after this node has reported a revocation may count, however late the
    /// link's task is told.
    fn check_peer(&mut self) -> Result<()> {
        let view = self.session.identity.view();
        if self.checked.as_ref().is_none_or(|checked| !Arc::ptr_eq(checked, &view)) {
            self.session.check(self.checked.insert(view))?;
        }
        Ok(())
    }

    /// Gives the frame back if it must wait.
    fn take_frame(&mut self, frame: Bytes) -> Result<Option<Bytes>> {
        let Session { identity, end, outbox, growth, .. } = &*self.session;
        if is_renewal(&frame) {
            self.session.take_renewal(&frame);
        } else if let Some(notice) = Notice::parse(&frame) {
            match notice {
                Notice::Want(count) => _ = growth.want(count.min(STREAMS_MAX.into()) as u8),
                Notice::Use(count) => self.stripes.read_next_from(count as usize)?,
                Notice::Add(number) => {
                    let Some(stream) = growth.take(number) else { return Ok(Some(frame)) };
                    self.session.admit(&stream)?;
                    self.stripes.append(stream, &self.seat)?;
                    if *end == End::Listener {
                        growth.say(notice);
                    }
                }
            }
        } else if *end == End::Listener
            && let Some(life) = lives::life_named_by(&frame)
        {
            let view = identity.view();
            if view.life().is_none() {
                if !std::mem::replace(&mut self.has_reported_life, true) {
                    _ = self.reporter.send(Report::FirstLife(life));
                }
                return Ok(Some(frame));
            }
            lives::check(&view, Some(life))?;
        } else if !frame.is_empty() {
            outbox.allowance().inspect(|it| it.charge(DELIVERY_TIME));
            (self.deliver)(frame)?;
        }
        Ok(None)
    }

    /// Returns when to go on, unless a sender or a socket will say so. It writes no more than a
    /// stripe, so that other links have their turns.
    fn write(&mut self, now: Instant) -> Result<Option<Instant>> {
        self.stripes.flush()?;
        let mut next = Some(now);
        if self.stripes.outgoing.is_empty() {
            next = self.take_outgoing(now)?;
        }
        if self.stripes.outgoing.is_empty() {
            return Ok(next);
        }
        if !self.stripes.write()? {
            return self.session.outbox.check().map(|()| None);
        }
        self.upkeep.note_sent(now);
        Ok(if self.stripes.outgoing.is_empty() { next } else { Some(now) })
    }

    /// Returns when there will be more to take.
    fn take_outgoing(&mut self, now: Instant) -> Result<Option<Instant>> {
        let (Session { identity, outbox, growth, .. }, stripes) =
            (&*self.session, &mut self.stripes);
        if let Some(notice) = growth.next_notice() {
            stripes.outgoing.push_back(notice.frame());
            if let Notice::Use(count) = notice {
                stripes.write_next_to(count as usize);
            }
            return Ok(Some(now));
        }
        let next = outbox.take_due(now, &mut stripes.outgoing)?;
        // Looked up after the frames are taken, so that none that was sent in a life precedes it.
        if self.owes_life
            && !stripes.outgoing.is_empty()
            && let Some(life) = identity.view().life()
        {
            stripes.outgoing.push_front(lives::frame_naming(life));
            self.owes_life = false;
        }
        Ok(next)
    }
}
