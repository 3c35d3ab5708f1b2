//! A connection's [`Calls`] run inside its own task. So a request is read and sealed in one poll of
//! that task, and all answers that are ready are encoded and written in another.
//!
//! The task has two more parts: the transport, which reads and writes, and the guards, which wait
//! for reasons to close the connection. Each has its own waker, and is polled only when woken.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker, ready};

use async_task::Runnable;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::task::{coop::unconstrained, yield_now};

/// Those that are left when it is dropped go on by themselves, since they hold room until they end.
pub struct Calls {
    agenda: Arc<Agenda>,
    transport: Waker,
    guards: Waker,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Part {
    Transport,
    Guards,
}

/// As a waker it is the transport's.
pub struct Agenda(Mutex<Woken>);

struct GuardsWaker(Arc<Agenda>);

#[derive(Default)]
struct Woken {
    transport: bool,
    guards: bool,
    /// Ahead of `calls`. As a rule there is only one, and the queue's memory need not be fetched.
    first_call: Option<Runnable>,
    calls: VecDeque<Runnable>,
    /// The task, while it has nothing to do.
    sleeper: Option<Waker>,
    /// Where calls run once the task has ended.
    successor: Option<Handle>,
}

impl Calls {
    pub fn new() -> Self {
        let woken = Woken { transport: true, guards: true, ..Woken::default() };
        let agenda = Arc::new(Agenda(Mutex::new(woken)));
        let guards = Arc::new(GuardsWaker(agenda.clone())).into();
        Self { transport: agenda.clone().into(), guards, agenda }
    }

    pub fn start(&self, call: impl Future<Output = ()> + Send + 'static) {
        self.agenda.start(call);
    }

    pub fn agenda(&self) -> Arc<Agenda> {
        self.agenda.clone()
    }

    pub fn context_of(&self, part: Part) -> Context<'_> {
        Context::from_waker(match part {
            Part::Transport => &self.transport,
            Part::Guards => &self.guards,
        })
    }

    /// Runs calls until another part is to be polled. The guards come first. The transport comes
    /// last, so that every call has seen what was read for it before more is read.
    pub fn poll_next(&self, task: &mut Context) -> Poll<Part> {
        loop {
            let mut woken = self.agenda.0.lock();
            if std::mem::take(&mut woken.guards) {
                return Poll::Ready(Part::Guards);
            }
            if !woken.transport && woken.first_call.is_none() {
                woken.sleeper = Some(task.waker().clone());
                return Poll::Pending;
            }
            if net::is_turn_over() {
                ready!(pin!(yield_now()).poll(task));
            }
            let Some(call) = woken.take_call() else {
                woken.transport = false;
                return Poll::Ready(Part::Transport);
            };
            drop(woken);
            call.run();
        }
    }
}

impl Drop for Calls {
    fn drop(&mut self) {
        let mut woken = self.agenda.0.lock();
        woken.successor = Handle::try_current().ok();
        let calls = Vec::from_iter(std::iter::from_fn(|| woken.take_call()));
        drop(woken);
        calls.into_iter().for_each(|call| self.agenda.add(call));
    }
}

impl Agenda {
    /// The task's budget is left to the transport. Calls are limited by the time that they take.
    pub fn start(self: &Arc<Self>, call: impl Future<Output = ()> + Send + 'static) {
        let agenda = self.clone();
        let (call, handle) = async_task::spawn(unconstrained(call), move |it| agenda.add(it));
        handle.detach();
        self.add(call);
    }

    /// Whether the transport or a call waits for the thread.
    pub fn has_work(&self) -> bool {
        let woken = self.0.lock();
        woken.transport || woken.first_call.is_some()
    }

    fn add(&self, call: Runnable) {
        let mut woken = self.0.lock();
        if let Some(runtime) = woken.successor.clone() {
            drop(woken);
            return drop(runtime.spawn(async { call.run() }));
        }
        match woken.first_call {
            None => woken.first_call = Some(call),
            Some(_) => woken.calls.push_back(call),
        }
        rouse(woken);
    }
}

impl Woken {
    fn take_call(&mut self) -> Option<Runnable> {
        std::mem::replace(&mut self.first_call, self.calls.pop_front())
    }
}

impl Wake for Agenda {
    fn wake(self: Arc<Self>) {
        let mut woken = self.0.lock();
        woken.transport = true;
        rouse(woken);
    }
}

impl Wake for GuardsWaker {
    fn wake(self: Arc<Self>) {
        let mut woken = self.0.0.lock();
        woken.guards = true;
        rouse(woken);
    }
}

fn rouse(mut woken: parking_lot::MutexGuard<Woken>) {
    let sleeper = woken.sleeper.take();
    drop(woken);
    sleeper.into_iter().for_each(Waker::wake);
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::time::{Duration, Instant};

    use tokio::sync::{mpsc, oneshot};

    use super::*;

    fn next(calls: &Calls) -> Poll<Part> {
        calls.poll_next(&mut Context::from_waker(Waker::noop()))
    }

    /// Starts a call that passes its answer on.
    fn start(calls: &Calls, to: &mpsc::UnboundedSender<u32>) -> oneshot::Sender<u32> {
        let ((answer, answered), to) = (oneshot::channel(), to.clone());
        calls.start(async move { to.send(answered.await.unwrap()).unwrap() });
        answer
    }

    #[tokio::test]
    async fn no_wake_from_another_thread_is_lost() {
        let (calls, (to, mut passed)) = (Calls::new(), mpsc::unbounded_channel());
        let answers = Vec::from_iter((0..20_000).map(|number| (number, start(&calls, &to))));
        while next(&calls).is_ready() {}
        std::thread::spawn(|| answers.into_iter().for_each(|(it, to)| to.send(it).unwrap()));
        tokio::spawn(poll_fn(move |task| calls.poll_next(task).map(|it| panic!("{it:?} woke"))));
        for number in 0..20_000 {
            assert_eq!(passed.recv().await, Some(number));
        }
    }

    #[tokio::test]
    async fn calls_outlive_their_connection_whether_woken_or_not() {
        let (calls, (to, mut passed)) = (Calls::new(), mpsc::unbounded_channel());
        let (early, late) = (start(&calls, &to), start(&calls, &to));
        while next(&calls).is_ready() {}
        early.send(1).unwrap();
        drop((calls, to));
        late.send(2).unwrap();
        for expected in [Some(1), Some(2), None] {
            assert_eq!(passed.recv().await, expected);
        }
    }

    #[test]
    fn only_guards_run_after_the_turn_and_nothing_is_read_until_all_calls_have_run() {
        let (calls, (to, passed)) = (Calls::new(), mpsc::unbounded_channel());
        (0..3).for_each(|number| start(&calls, &to).send(number).unwrap());
        let step = || (next(&calls), passed.len());
        let late = net::read_until(Instant::now() - Duration::from_millis(1), || [step(), step()]);
        assert_eq!(late, [(Poll::Ready(Part::Guards), 0), (Poll::Pending, 0)]);
        assert_eq!([step(), step()], [(Poll::Ready(Part::Transport), 3), (Poll::Pending, 3)]);
    }
}
