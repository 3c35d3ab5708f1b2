//! What a reactor's tasks have for another thread, and its answers, cross in batches.
//!
//! Each wake of another thread is a system call, and each part of a task that another thread
//! touches must come back from that thread's cache. Outside a reactor, nothing is held back.

use std::cell::{OnceCell, RefCell};
use std::sync::Arc;
use std::task::Waker;
use std::thread::Thread;
use std::time::{Duration, Instant};

use tokio::runtime::Handle;
use tokio::sync::oneshot;

/// If the tasks that were ready took less, those that they have woken get a turn too.
const SHORT_ROUND: Duration = Duration::from_micros(250);

thread_local! {
    static HOME: OnceCell<Arc<Home>> = const { OnceCell::new() };
    static OWED_WAKES: RefCell<Vec<Waker>> = const { RefCell::new(Vec::new()) };
}

struct Home {
    runtime: Handle,
    thread: Thread,
}

/// A task that waits for one answer.
pub struct Asker<T> {
    answer: oneshot::Sender<T>,
    home: Option<Arc<Home>>,
}

/// Answers that leave when it is dropped, with one wake for each reactor.
pub struct Answers<T: Send + 'static>(Vec<(Arc<Home>, Batch<T>)>);

type Batch<T> = Vec<(Asker<T>, T)>;

/// Makes the calling thread a reactor.
pub(crate) fn settle(runtime: Handle) {
    HOME.with(|home| _ = home.set(Arc::new(Home { runtime, thread: std::thread::current() })));
}

/// Wakes `waker` once, after the other tasks that are ready on this thread have had a turn.
pub fn wake_soon(waker: &Waker) {
    if HOME.with(|home| home.get().is_none()) {
        return waker.wake_by_ref();
    }
    OWED_WAKES.with_borrow_mut(|owed| {
        if owed.is_empty() {
            let began = Instant::now();
            tokio::spawn(async move {
                if began.elapsed() < SHORT_ROUND {
                    tokio::task::yield_now().await;
                }
                OWED_WAKES.take().into_iter().for_each(Waker::wake);
            });
        }
        if !owed.iter().any(|it| it.will_wake(waker)) {
            owed.push(waker.clone());
        }
    });
}

pub fn ask<T>() -> (Asker<T>, oneshot::Receiver<T>) {
    let (answer, answered) = oneshot::channel();
    (Asker { answer, home: HOME.with(|home| home.get().cloned()) }, answered)
}

impl<T> Asker<T> {
    /// An answer to a task that has given up is dropped.
    pub fn answer(self, answer: T) {
        _ = self.answer.send(answer);
    }
}

impl<T: Send + 'static> Answers<T> {
    pub fn push(&mut self, asker: Asker<T>, answer: T) {
        let Some(home) = &asker.home else { return asker.answer(answer) };
        match self.0.iter_mut().find(|(it, _)| Arc::ptr_eq(it, home)) {
            Some((_, batch)) => batch.push((asker, answer)),
            None => self.0.push((home.clone(), vec![(asker, answer)])),
        }
    }
}

impl<T: Send + 'static> Default for Answers<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: Send + 'static> Drop for Answers<T> {
    fn drop(&mut self) {
        for (home, batch) in self.0.drain(..) {
            home.runtime.spawn(async { batch.into_iter().for_each(|(to, it)| to.answer(it)) });
            home.thread.unpark();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
    use std::task::Wake;

    use tokio::sync::mpsc;

    use super::*;
    use crate::Reactors;

    #[tokio::test]
    async fn tasks_that_are_ready_together_share_one_wake_which_follows_them_all() {
        struct Count(AtomicUsize, mpsc::UnboundedSender<usize>);
        impl Wake for Count {
            fn wake(self: Arc<Self>) {
                self.1.send(self.0.load(SeqCst)).unwrap();
            }
        }
        let (place, (woken, mut wakes)) =
            (Reactors::start("test", 1, || ()).unwrap().next_place(), mpsc::unbounded_channel());
        place.own_thread().spawn(async {
            for count in vec![Arc::new(Count(0.into(), woken))].into_iter().cycle().take(200) {
                tokio::spawn(async {
                    count.0.fetch_add(1, SeqCst);
                    wake_soon(&count.into());
                });
            }
        });
        assert_eq!([wakes.recv().await, wakes.recv().await], [Some(200), None]);
    }

    #[tokio::test]
    async fn answers_reach_their_own_askers_and_end_a_pause() {
        static PAUSES: AtomicBool = AtomicBool::new(false);
        let pause = || _ = PAUSES.swap(false, SeqCst).then(std::thread::park);
        let place = Reactors::start("test", 1, pause).unwrap().next_place();
        let ((askers, asked), (outsider, outside)) = (oneshot::channel(), ask());
        let inside = place.own_thread().spawn(async {
            let ((first, one), (second, two)) = (ask(), ask());
            PAUSES.store(true, SeqCst);
            _ = askers.send([first, outsider, second]);
            [one.await, two.await]
        });
        let mut answers = Answers::default();
        asked.await.unwrap().into_iter().zip(1..).for_each(|(asker, it)| answers.push(asker, it));
        drop(answers);
        assert_eq!((inside.await.unwrap(), outside.await), ([Ok(1), Ok(3)], Ok(2)));
    }
}
