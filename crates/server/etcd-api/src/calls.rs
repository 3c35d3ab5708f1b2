//! A connection's [`Calls`] run inside its own task. So a request is read and sealed in one poll of
//! that task, and all answers that are ready are encoded and written in another.
//!
//! The task has two more parts: the transport, which reads and writes, and the guards, which wait
//! for reasons to close the connection. Each part has its own waker, and is polled only when woken.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::AcqRel};
use std::task::{Context, Poll, Wake, Waker};

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::task::{coop::unconstrained, yield_now};

/// Those that are left when it is dropped become tasks, since they hold room until they end.
pub struct Calls<F: Future<Output = ()> + Send + 'static> {
    agenda: Arc<Agenda>,
    transport: Seat,
    guards: Seat,
    seats: Vec<(Seat, Option<Pin<Box<F>>>)>,
    free_seats: Vec<usize>,
}

#[derive(Clone, Copy)]
enum Part {
    Transport,
    Guards,
    Call(usize),
}

/// The parts that have been woken, oldest first, and the task if it is asleep.
type Agenda = Mutex<(VecDeque<Part>, Option<Waker>)>;

struct Seat {
    bell: Arc<Bell>,
    waker: Waker,
}

struct Bell {
    agenda: Arc<Agenda>,
    part: Part,
    is_on_agenda: AtomicBool,
}

impl<F: Future<Output = ()> + Send + 'static> Calls<F> {
    pub fn new() -> Self {
        let agenda = Arc::default();
        let transport = Seat::new(&agenda, Part::Transport);
        let guards = Seat::new(&agenda, Part::Guards);
        guards.waker.wake_by_ref();
        Self { agenda, transport, guards, seats: Vec::new(), free_seats: Vec::new() }
    }

    pub fn start(&mut self, call: Pin<Box<F>>) {
        let index = self.free_seats.pop().unwrap_or_else(|| {
            self.seats.push((Seat::new(&self.agenda, Part::Call(self.seats.len())), None));
            self.seats.len() - 1
        });
        let (seat, occupant) = &mut self.seats[index];
        *occupant = Some(call);
        seat.waker.wake_by_ref();
    }

    /// Runs the calls until one of the other parts is ready. The transport is polled once at the
    /// start, and from then on behind the calls that were woken before it. So a call has seen all
    /// that was read for it before more is read.
    pub async fn run_until<T>(
        &mut self,
        mut transport: impl FnMut(&mut Context) -> Poll<T>,
        mut guards: impl FnMut(&mut Context) -> Poll<T>,
    ) -> T {
        if let Poll::Ready(output) = transport(&mut Context::from_waker(&self.transport.waker)) {
            return output;
        }
        poll_fn(|task| {
            let mut has_worked = false;
            while let Some(part) = self.next(task, std::mem::replace(&mut has_worked, true)) {
                match part {
                    Part::Call(index) => self.poll_call(index),
                    Part::Guards => {
                        let guards = pin!(unconstrained(poll_fn(&mut guards)));
                        if let Poll::Ready(output) = guards.poll(&mut self.guards.answer()) {
                            self.guards.waker.wake_by_ref();
                            return Poll::Ready(output);
                        }
                    }
                    Part::Transport => {
                        if let Poll::Ready(output) = transport(&mut self.transport.answer()) {
                            return Poll::Ready(output);
                        }
                    }
                }
            }
            Poll::Pending
        })
        .await
    }

    /// After `None`, the task will be woken when it should go on.
    fn next(&self, task: &mut Context, has_worked: bool) -> Option<Part> {
        let (woken, sleeper) = &mut *self.agenda.lock();
        if woken.is_empty() {
            *sleeper = Some(task.waker().clone());
        } else if has_worked && net::is_turn_over() && pin!(yield_now()).poll(task).is_pending() {
            return None;
        }
        woken.pop_front()
    }

    /// The task's budget is left to the transport. Calls are limited by the time that they take.
    fn poll_call(&mut self, index: usize) {
        let (seat, occupant) = &mut self.seats[index];
        let mut context = seat.answer();
        if occupant.as_mut().is_some_and(|it| pin!(unconstrained(it)).poll(&mut context).is_ready())
        {
            *occupant = None;
            self.free_seats.push(index);
        }
    }
}

impl<F: Future<Output = ()> + Send + 'static> Drop for Calls<F> {
    fn drop(&mut self) {
        let Ok(runtime) = Handle::try_current() else { return };
        self.seats.drain(..).filter_map(|(_, call)| call).for_each(|it| drop(runtime.spawn(it)));
    }
}

impl Seat {
    fn new(agenda: &Arc<Agenda>, part: Part) -> Self {
        let bell = Arc::new(Bell { agenda: agenda.clone(), part, is_on_agenda: false.into() });
        Self { waker: bell.clone().into(), bell }
    }

    /// For a part that has been taken off the agenda.
    fn answer(&self) -> Context<'_> {
        self.bell.is_on_agenda.swap(false, AcqRel);
        Context::from_waker(&self.waker)
    }
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_on_agenda.swap(true, AcqRel) {
            let sleeper = {
                let (woken, sleeper) = &mut *self.agenda.lock();
                match self.part {
                    Part::Guards => woken.push_front(self.part),
                    Part::Transport | Part::Call(_) => woken.push_back(self.part),
                }
                sleeper.take()
            };
            sleeper.into_iter().for_each(Waker::wake);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use futures_util::FutureExt;
    use tokio::sync::{mpsc, oneshot};

    use super::*;

    fn never<T>(_: &mut Context) -> Poll<T> {
        Poll::Pending
    }

    async fn pass_on(from: oneshot::Receiver<u32>, to: mpsc::UnboundedSender<u32>) {
        to.send(from.await.unwrap()).unwrap();
    }

    #[tokio::test]
    async fn no_wake_from_another_thread_is_lost_and_seats_are_used_again() {
        let (mut calls, (to, mut passed)) = (Calls::new(), mpsc::unbounded_channel());
        for _ in 0..50 {
            let start = |number| {
                let (answer, from) = oneshot::channel();
                calls.start(Box::pin(pass_on(from, to.clone())));
                (number, answer)
            };
            let answers = Vec::from_iter((0..300).map(start));
            std::thread::spawn(|| answers.into_iter().for_each(|(it, to)| to.send(it).unwrap()));
            let mut sum = 0;
            for _ in 0..300 {
                sum += calls.run_until(|cx| passed.poll_recv(cx), never).await.unwrap();
            }
            assert_eq!((sum, calls.seats.len()), ((0..300).sum(), 300));
        }
    }

    #[tokio::test]
    async fn a_call_outlives_its_connection() {
        let ((answer, from), (to, mut passed)) = (oneshot::channel(), mpsc::unbounded_channel());
        let mut calls = Calls::new();
        calls.start(Box::pin(pass_on(from, to)));
        assert_eq!(calls.run_until(never::<()>, never).now_or_never(), None);
        drop(calls);
        answer.send(7).unwrap();
        assert_eq!(passed.recv().await, Some(7));
    }

    #[tokio::test]
    async fn calls_stop_at_the_end_of_a_turn_and_nothing_is_read_until_all_have_run() {
        let (mut calls, log) = (Calls::new(), Arc::new(Mutex::new(String::new())));
        for log in [log.clone(), log.clone()] {
            calls.start(Box::pin(async move { log.lock().push_str("call ") }));
        }
        let transport = |cx: &mut Context| {
            log.lock().push_str("read ");
            cx.waker().wake_by_ref();
            Poll::<()>::Pending
        };
        let guards = |_: &mut Context| {
            log.lock().push_str("guards ");
            Poll::Pending
        };
        let mut running = pin!(calls.run_until(transport, guards));
        for _ in 0..4 {
            let past = Instant::now() - Duration::from_millis(1);
            net::read_until(past, || running.as_mut().now_or_never());
            log.lock().push_str("| ");
        }
        assert_eq!(*log.lock(), "read guards | call | call | read | ");
    }
}
