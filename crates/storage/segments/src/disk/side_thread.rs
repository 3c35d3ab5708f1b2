//! A [`SideThread`] waits for the disk beside a writer, unless the disk is quicker than a wake-up.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use super::Job;

/// About what it takes to wake the thread, and to be woken by it. See `journal/the-cost-of-a-slot.md`.
const HAND_OFF_TIME: Duration = Duration::from_micros(60);

pub struct SideThread {
    jobs: mpsc::Sender<Job>,
    /// Whether the last job took less time than handing it over does.
    was_quick: Arc<AtomicBool>,
}

impl SideThread {
    pub fn spawn() -> io::Result<Self> {
        let ((jobs, queue), was_quick) = (mpsc::channel(), Arc::<AtomicBool>::default());
        let own = Self { jobs, was_quick: was_quick.clone() };
        let work = move || queue.into_iter().for_each(|job| run(job, &was_quick));
        resources::threads::spawn("journal", work)?;
        Ok(own)
    }

    pub fn start(&self, job: Job) {
        if self.was_quick.load(Relaxed) {
            run(job, &self.was_quick);
        } else {
            self.jobs.send(job).expect("the thread lives as long as its sender");
        }
    }
}

fn run(job: Job, was_quick: &AtomicBool) {
    let began = Instant::now();
    job();
    was_quick.store(began.elapsed() < HAND_OFF_TIME, Relaxed);
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[test]
    fn a_disk_that_turns_slow_holds_its_writer_only_once() {
        let (side, (tell, told)) = (SideThread::spawn().unwrap(), mpsc::channel());
        side.was_quick.store(true, Relaxed);
        let ran_here = [(); 3].map(|()| {
            let tell = tell.clone();
            side.start(Box::new(move || {
                thread::sleep(HAND_OFF_TIME);
                tell.send(thread::current().id()).unwrap();
            }));
            told.recv().unwrap() == thread::current().id()
        });
        assert_eq!(ran_here, [true, false, false]);
    }
}
