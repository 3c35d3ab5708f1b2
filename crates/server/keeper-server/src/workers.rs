//! The threads that run a keeper's jobs. Each lane has its own, named for `top -H` to show which
//! stage is the busiest; the other jobs share tokio's pool.

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, mpsc};

use crate::mailbox::Mail;
use keeper::{Done, Input, Job, Lane, RUNS_MAX};

pub(crate) struct Workers {
    lanes: HashMap<Lane, Vec<Worker>>,
    pool: tokio::runtime::Handle,
    mailbox: mpsc::Sender<Mail>,
}

struct Worker {
    jobs: mpsc::Sender<Job>,
    unfinished: Arc<AtomicUsize>,
}

impl Workers {
    pub fn start(shard: u16, mailbox: mpsc::Sender<Mail>) -> std::io::Result<Self> {
        let mut lanes = HashMap::<_, Vec<_>>::new();
        let single = [Lane::Applier, Lane::Flusher, Lane::Maintainer, Lane::Compactor];
        for lane in [Lane::Executor; RUNS_MAX].into_iter().chain(single) {
            lanes.entry(lane).or_default().push(Worker::start(shard, lane, mailbox.clone())?);
        }
        Ok(Self { lanes, pool: tokio::runtime::Handle::current(), mailbox })
    }

    pub fn run(&self, job: Job) {
        let workers = self.lanes.get(&job.lane).into_iter().flatten();
        // The first of those that are free, so that a light load stays in one core's cache.
        if let Some(worker) = workers.min_by_key(|it| it.unfinished.load(Relaxed)) {
            worker.unfinished.fetch_add(1, Relaxed);
            worker.jobs.send(job).expect("a lane's thread outlives its sender");
        } else {
            let mailbox = self.mailbox.clone();
            self.pool.spawn_blocking(move || report(job.run(), &mailbox));
        }
    }
}

impl Worker {
    fn start(shard: u16, lane: Lane, mailbox: mpsc::Sender<Mail>) -> std::io::Result<Self> {
        let ((jobs, queue), unfinished) = (mpsc::channel::<Job>(), Arc::default());
        let worker = Self { jobs, unfinished: Arc::clone(&unfinished) };
        let name = format!("{lane:?}").to_lowercase();
        // Only a part of the executor's jobs is in order, and it times that itself.
        let busy = (lane != Lane::Executor).then(|| meters::Busy::new(shard, &name));
        resources::threads::spawn(&name, move || {
            for job in queue {
                let done = match &busy {
                    Some(busy) => busy.during(|| job.run()),
                    None => job.run(),
                };
                unfinished.fetch_sub(1, Relaxed);
                report(done, &mailbox);
            }
        })?;
        Ok(worker)
    }
}

fn report(done: Done, mailbox: &mpsc::Sender<Mail>) {
    // Nobody wants the result if the keeper has stopped.
    _ = mailbox.send(Mail::Input(Input::Done(done)));
}
