//! [`Pollers`] are threads that each wait on one `epoll`, and give [`Job`]s turns.
//!
//! They are for a few long-lived connections whose messages each find the processor's caches cold.
//! There every function on the way costs a miss, and a runtime's tasks, wakers and timer wheel cost
//! as much as the system calls. Like [`Reactors`](crate::Reactors), they use as few threads as the
//! load needs. See `journal/link-threads.md`.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::io::{self, ErrorKind, Read};
use std::mem::MaybeUninit;
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::epoll::{self, Event, EventData, EventFlags};
use rustix::event::{EventfdFlags, eventfd};
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tokio::sync::oneshot;

use crate::width::{SAMPLE_INTERVAL, Width};

/// An event's data is a slot in its upper half, and the index of a socket in its lower half.
const ALARM: u64 = u64::MAX;
const EVENTS_MAX: usize = 128;

/// All that the process has started.
static STARTED: Mutex<Vec<Weak<Shared>>> = Mutex::new(Vec::new());

thread_local! {
    /// The address of the seat whose job has its turn.
    static RUNNING: Cell<usize> = const { Cell::new(0) };
}

pub trait Job: Send + Sync {
    /// Does a short piece of work without blocking. Returns when it needs its next turn, unless a
    /// socket or a [wake](Seat::wake) brings one sooner. Any turn may be needless.
    fn turn(&self, now: Instant) -> Instant;
}

/// The threads end when this is dropped.
pub struct Pollers(Arc<Shared>);

struct Shared {
    threads: Vec<Thread>,
    width: Width,
    next_seat: AtomicUsize,
    is_stopped: AtomicBool,
}

/// One job's place among the threads.
pub struct Seat {
    shared: Arc<Shared>,
    number: usize,
    /// Its thread and its slot there, until it leaves. Locked before any thread's state.
    home: Mutex<Option<(usize, usize)>>,
}

/// A socket that gives its seat a turn when bytes come, and when a write that found no room would.
pub struct Watched {
    tcp: TcpStream,
    is_readable: AtomicBool,
    is_closing: AtomicBool,
}

struct Thread {
    epoll: OwnedFd,
    /// An eventfd and a timerfd. Each signal is a new edge, so neither is ever read.
    bell: OwnedFd,
    timer: OwnedFd,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    slots: Vec<Option<Entry>>,
    ready: Vec<usize>,
    deadlines: BTreeSet<(Instant, usize)>,
    timer_set_for: Option<Instant>,
    is_asleep: bool,
    askers: Vec<oneshot::Sender<()>>,
}

struct Entry {
    seat: Arc<Seat>,
    job: Option<Arc<dyn Job>>,
    sockets: Vec<Arc<Watched>>,
    is_ready: bool,
    deadline: Option<Instant>,
    /// A turn has begun since it was set. That turn's result replaces it, even with a later one.
    is_deadline_stale: bool,
}

/// Each ends once one thread of the process's pollers has come round.
pub(crate) fn ask_all() -> Vec<oneshot::Receiver<()>> {
    let all = Vec::from_iter(STARTED.lock().iter().filter_map(Weak::upgrade));
    let ask = |thread: &Thread| {
        let (asker, answer) = oneshot::channel();
        thread.state.lock().askers.push(asker);
        thread.ring();
        answer
    };
    let running = all.iter().filter(|it| !it.is_stopped.load(Relaxed));
    running.flat_map(|it| &it.threads).map(ask).collect()
}

impl Pollers {
    pub fn start(name: &str, count: usize) -> io::Result<Self> {
        let own = Self(Arc::new(Shared {
            threads: (0..count).map(|_| Thread::new()).collect::<io::Result<_>>()?,
            width: Width::new(count, Instant::now()),
            next_seat: AtomicUsize::new(0),
            is_stopped: AtomicBool::new(false),
        }));
        for index in 0..count {
            let shared = own.0.clone();
            resources::threads::spawn(name, move || shared.run(index))?;
        }
        let mut started = STARTED.lock();
        started.retain(|it| it.strong_count() > 0);
        started.push(Arc::downgrade(&own.0));
        Ok(own)
    }

    /// It is kept, with its job and its sockets, until [`Seat::leave`].
    pub fn seat(&self) -> Arc<Seat> {
        let number = self.0.next_seat.fetch_add(1, Relaxed);
        let seat = Arc::new(Seat { shared: self.0.clone(), number, home: Mutex::new(None) });
        let (job, sockets, is_ready, deadline, is_deadline_stale) = Default::default();
        let entry =
            Entry { seat: seat.clone(), job, sockets, is_ready, deadline, is_deadline_stale };
        let thread = seat.proper_thread();
        let slot = self.0.threads[thread].state.lock().insert(entry);
        *seat.home.lock() = Some((thread, slot));
        seat
    }
}

impl Drop for Pollers {
    fn drop(&mut self) {
        self.0.is_stopped.store(true, Relaxed);
        self.0.threads.iter().for_each(Thread::ring);
    }
}

impl Seat {
    /// Its first turn follows at once.
    pub fn start(&self, job: Arc<dyn Job>) {
        self.at_home(|_, state, slot| state.entry(slot).job = Some(job));
        self.wake();
    }

    /// `tcp` must not block.
    pub fn watch(&self, tcp: TcpStream) -> io::Result<Arc<Watched>> {
        let socket = Arc::new(Watched { tcp, is_readable: true.into(), is_closing: false.into() });
        let added = self.at_home(|thread, state, slot| {
            let sockets = &mut state.entry(slot).sockets;
            thread.watch(&socket, slot, sockets.len()).map(|()| sockets.push(socket.clone()))
        });
        added.unwrap_or(Err(ErrorKind::NotConnected.into())).map(|()| socket)
    }

    /// From within the job's own turn this does nothing, so that turn must see to the new work.
    pub fn wake(&self) {
        if RUNNING.get() != self.address() {
            let sleeper = self.at_home(|thread, state, slot| {
                state.make_ready(slot);
                std::mem::take(&mut state.is_asleep).then_some(thread)
            });
            // After the locks, which the thread needs as soon as it wakes.
            sleeper.flatten().into_iter().for_each(Thread::ring);
        }
    }

    /// Gives the job a turn at `deadline` or before it, and does not wake its thread until then.
    pub fn wake_by(&self, deadline: Instant) {
        self.at_home(|thread, state, slot| {
            state.advance_deadline(slot, deadline);
            if state.is_asleep {
                thread.set_timer(state);
            }
        });
    }

    /// A turn that has already been picked may still follow.
    pub fn leave(&self) {
        let home = self.home.lock().take();
        drop(home.map(|(thread, slot)| self.shared.threads[thread].remove(slot)));
    }

    fn at_home<'a, T>(&'a self, act: impl FnOnce(&'a Thread, &mut State, usize) -> T) -> Option<T> {
        let home = self.home.lock();
        let (thread, slot) = (*home)?;
        let thread = &self.shared.threads[thread];
        Some(act(thread, &mut thread.state.lock(), slot))
    }

    fn proper_thread(&self) -> usize {
        self.number % self.shared.width.get()
    }

    fn address(&self) -> usize {
        std::ptr::from_ref(self).addr()
    }

    /// Only its present thread calls this, between turns.
    fn move_to(&self, index: usize) {
        let (mut home, threads) = (self.home.lock(), &self.shared.threads);
        let Some((former, slot)) = *home else { return };
        let entry = Entry { is_ready: false, deadline: None, ..threads[former].remove(slot) };
        let mut state = threads[index].state.lock();
        let slot = state.insert(entry);
        for (number, socket) in state.entry(slot).sockets.iter().enumerate() {
            // Without kernel memory for this the socket falls silent, as it may for other reasons.
            _ = threads[index].watch(socket, slot, number);
        }
        *home = Some((index, slot));
        drop((state, home));
        self.wake();
    }
}

impl Watched {
    pub fn tcp(&self) -> &TcpStream {
        &self.tcp
    }

    pub fn is_readable(&self) -> bool {
        self.is_readable.load(Relaxed)
    }

    /// For a socket that has been set not to signal every byte.
    pub fn assume_readable(&self) {
        self.is_readable.store(true, Relaxed);
    }

    /// Only for the job's turn.
    pub fn read(&self, buffer: &mut [u8]) -> io::Result<usize> {
        let result = (&self.tcp).read(buffer);
        // A short read has emptied the socket, but an end that came with those bytes has no edge left.
        let is_drained = match &result {
            Ok(length) => *length < buffer.len() && !self.is_closing.load(Relaxed),
            Err(error) => error.kind() == ErrorKind::WouldBlock,
        };
        self.is_readable.store(!is_drained, Relaxed);
        result
    }

    fn note(&self, flags: EventFlags) {
        let closing = EventFlags::RDHUP | EventFlags::HUP | EventFlags::ERR;
        if flags.intersects(closing) {
            self.is_closing.store(true, Relaxed);
        }
        if flags.intersects(closing | EventFlags::IN) {
            self.is_readable.store(true, Relaxed);
        }
    }
}

impl Shared {
    fn run(&self, index: usize) {
        let (thread, mut turns) = (&self.threads[index], Vec::new());
        let mut events = [MaybeUninit::<Event>::uninit(); EVENTS_MAX];
        let (mut now, mut slept) = (Instant::now(), Duration::ZERO);
        let mut sampled_at = now;
        while !self.is_stopped.load(Relaxed) {
            let events = thread.wait(&mut events);
            let fell_asleep = std::mem::replace(&mut now, Instant::now());
            slept += now - fell_asleep;
            thread.state.lock().pick_turns(events, now, &mut turns);
            for (seat, job) in turns.drain(..) {
                RUNNING.set(seat.address());
                let next = job.turn(now);
                RUNNING.set(0);
                now = Instant::now();
                match seat.proper_thread() {
                    other if other != index => seat.move_to(other),
                    _ if next <= now => seat.wake(),
                    _ => seat.wake_by(next),
                }
            }
            // Time spent waiting for a core counts as work: more threads get more of a crowded machine.
            let elapsed = now - sampled_at;
            if elapsed >= SAMPLE_INTERVAL {
                self.width.observe(index, elapsed.saturating_sub(slept), elapsed, now);
                (sampled_at, slept) = (now, Duration::ZERO);
            }
        }
        thread.state.lock().askers.clear();
    }
}

impl Thread {
    fn new() -> io::Result<Self> {
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let bell = eventfd(0, EventfdFlags::NONBLOCK | EventfdFlags::CLOEXEC)?;
        let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        for alarm in [&bell, &timer] {
            epoll::add(&epoll, alarm, EventData::new_u64(ALARM), EventFlags::IN | EventFlags::ET)?;
        }
        Ok(Self { epoll, bell, timer, state: Mutex::default() })
    }

    /// Only looks, if a job is ready.
    fn wait<'a>(&self, events: &'a mut [MaybeUninit<Event>]) -> &'a [Event] {
        let mut state = self.state.lock();
        state.is_asleep = state.ready.is_empty();
        let timeout = (!state.is_asleep).then(Timespec::default);
        if state.is_asleep {
            self.set_timer(&mut state);
        }
        drop(state);
        match epoll::wait(&self.epoll, events, timeout.as_ref()) {
            Ok((events, _)) => events,
            Err(rustix::io::Errno::INTR) => &[],
            Err(error) => panic!("epoll refused valid arguments: {error}"),
        }
    }

    fn ring(&self) {
        rustix::io::write(&self.bell, &1u64.to_ne_bytes()).expect("the count has 64 bits");
    }

    /// `epoll`'s own timeout has whole milliseconds, and no other thread could bring it forward.
    fn set_timer(&self, state: &mut State) {
        if let Some(&(first, _)) = state.deadlines.first()
            && state.timer_set_for.replace(first) != Some(first)
        {
            let wait = first.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1));
            let it_value = wait.try_into().expect("it fits in an Instant");
            let once = Itimerspec { it_value, it_interval: Timespec::default() };
            rustix::time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)
                .expect("the timer and its setting are valid");
        }
    }

    fn watch(&self, socket: &Watched, slot: usize, index: usize) -> io::Result<()> {
        let flags = EventFlags::IN | EventFlags::OUT | EventFlags::RDHUP | EventFlags::ET;
        let data = EventData::new_u64((slot as u64) << 32 | index as u64);
        Ok(epoll::add(&self.epoll, &socket.tcp, data, flags)?)
    }

    fn remove(&self, slot: usize) -> Entry {
        let mut state = self.state.lock();
        let entry = state.slots[slot].take().expect("a seat's home has its entry");
        entry.deadline.inspect(|&deadline| _ = state.deadlines.remove(&(deadline, slot)));
        state.ready.retain(|&it| it != slot);
        entry.sockets.iter().for_each(|socket| _ = epoll::delete(&self.epoll, &socket.tcp));
        entry
    }
}

impl State {
    fn insert(&mut self, entry: Entry) -> usize {
        let slot = self.slots.iter().position(Option::is_none).unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(entry);
        slot
    }

    fn entry(&mut self, slot: usize) -> &mut Entry {
        self.slots[slot].as_mut().expect("a seat's home has its entry")
    }

    fn make_ready(&mut self, slot: usize) {
        if !std::mem::replace(&mut self.entry(slot).is_ready, true) {
            self.ready.push(slot);
        }
    }

    fn advance_deadline(&mut self, slot: usize, deadline: Instant) {
        let Entry { deadline: current, is_deadline_stale, .. } = self.entry(slot);
        let is_stale = std::mem::take(is_deadline_stale);
        if current.is_none_or(|it| deadline < it || is_stale && deadline != it) {
            current.replace(deadline).inspect(|&it| _ = self.deadlines.remove(&(it, slot)));
            self.deadlines.insert((deadline, slot));
        }
    }

    fn pick_turns(&mut self, events: &[Event], now: Instant, turns: &mut Vec<Turn>) {
        self.is_asleep = false;
        self.askers.clear();
        self.timer_set_for.take_if(|it| *it <= now);
        for &Event { flags, data, .. } in events {
            let (slot, index) = ((data.u64() >> 32) as usize, data.u64() as u32 as usize);
            // An alarm has no slot, and a seat may have left since.
            if let Some(Some(entry)) = self.slots.get(slot) {
                entry.sockets.get(index).inspect(|socket| socket.note(flags));
                self.make_ready(slot);
            }
        }
        while let Some(&(_, slot)) = self.deadlines.first().filter(|(at, _)| *at <= now) {
            self.deadlines.pop_first();
            self.entry(slot).deadline = None;
            self.make_ready(slot);
        }
        for slot in self.ready.drain(..) {
            let entry = self.slots[slot].as_mut().expect("one that leaves is not ready");
            (entry.is_ready, entry.is_deadline_stale) = (false, true);
            turns.extend(entry.job.clone().map(|job| (entry.seat.clone(), job)));
        }
    }
}

type Turn = (Arc<Seat>, Arc<dyn Job>);

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::TcpListener;
    use std::sync::mpsc;
    use std::thread::ThreadId;

    use super::*;

    const NEVER: Duration = Duration::from_secs(3600);

    impl<F: Fn(Instant) -> Instant + Send + Sync> Job for F {
        fn turn(&self, now: Instant) -> Instant {
            self(now)
        }
    }

    #[test]
    fn a_job_moves_with_its_socket_and_sees_an_end_that_came_with_the_last_bytes() {
        let (pollers, port) =
            (Pollers::start("test", 2).unwrap(), TcpListener::bind("127.0.0.1:0"));
        let port = port.unwrap();
        let mut far = TcpStream::connect(port.local_addr().unwrap()).unwrap();
        let near = port.accept().unwrap().0;
        near.set_nonblocking(true).unwrap();
        let [_even, odd] = [(); 2].map(|()| pollers.seat());
        let (socket, (report, reports)) = (odd.watch(near).unwrap(), mpsc::channel());
        let pause = Arc::new(Mutex::new(()));
        let paused = pause.clone();
        odd.start(Arc::new(move |now| {
            while socket.is_readable()
                && let Ok(length) = socket.read(&mut [0; 8])
                && report.send((length, std::thread::current().id())).is_ok()
                && length > 0
            {}
            drop(paused.lock());
            now + NEVER
        }));
        let mut threads = Vec::<ThreadId>::new();
        for step in 0..20 {
            pollers.0.width.set(1 + step / 4 % 2);
            far.write_all(b"ab").unwrap();
            let (length, thread) = reports.recv().unwrap();
            assert_eq!(length, 2);
            threads.push(thread);
        }
        assert!(threads.iter().any(|it| *it != threads[0]), "it never moved");

        let held = pause.lock();
        far.write_all(b"a").unwrap();
        _ = reports.recv_timeout(Duration::from_millis(100));
        far.write_all(b"end").unwrap();
        drop((far, held));
        assert!(reports.iter().any(|(length, _)| length == 0));
    }

    #[tokio::test]
    async fn another_thread_brings_a_deadline_forward_and_a_seat_that_left_has_no_turns() {
        let (pollers, (report, reports)) = (Pollers::start("test", 1).unwrap(), mpsc::channel());
        let seat = pollers.seat();
        seat.start(Arc::new(move |now| report.send(now).map_or(now, |()| now + NEVER)));
        for _ in 0..3 {
            reports.recv().unwrap();
            let deadline = Instant::now() + Duration::from_millis(5);
            seat.wake_by(deadline);
            assert!(reports.recv().unwrap() >= deadline);
            seat.wake();
        }
        reports.recv().unwrap();
        crate::ask_all().await;
        seat.leave();
        seat.wake();
        assert!(reports.recv().is_err());
    }
}
