//! The threads that run a keeper's jobs. Each lane has its own, named for `top -H` to show which
//! stage is the busiest; the other jobs share tokio's pool.

use std::collections::HashMap;
use std::sync::mpsc;

use crate::mailbox::Mail;
use keeper::{Input, Job, Lane};

pub(crate) struct Workers {
    lanes: HashMap<Lane, mpsc::Sender<Job>>,
    pool: tokio::runtime::Handle,
    mailbox: mpsc::Sender<Mail>,
}

impl Workers {
    pub fn start(shard: u16, mailbox: mpsc::Sender<Mail>) -> std::io::Result<Self> {
        let mut lanes = HashMap::new();
        for lane in [Lane::Executor, Lane::Applier, Lane::Flusher, Lane::Maintainer] {
            let ((sender, jobs), mailbox) = (mpsc::channel(), mailbox.clone());
            let name = format!("{lane:?}").to_lowercase();
            let busy = meters::Busy::new(shard, &name);
            let work = move || jobs.iter().for_each(|job| busy.during(|| finish(job, &mailbox)));
            std::thread::Builder::new().name(name).spawn(work)?;
            lanes.insert(lane, sender);
        }
        Ok(Self { lanes, pool: tokio::runtime::Handle::current(), mailbox })
    }

    pub fn run(&self, job: Job) {
        if let Some(lane) = self.lanes.get(&job.lane) {
            lane.send(job).expect("a lane's thread outlives its sender");
        } else {
            let mailbox = self.mailbox.clone();
            self.pool.spawn_blocking(move || finish(job, &mailbox));
        }
    }
}

fn finish(job: Job, mailbox: &mpsc::Sender<Mail>) {
    // Nobody wants the result if the keeper has stopped.
    _ = mailbox.send(Mail::Input(Input::Done(job.run())));
}
