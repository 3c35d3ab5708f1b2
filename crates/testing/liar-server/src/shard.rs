//! One shard's liar, in front of a real acceptor's rules and storage, all on one thread.

use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use acceptor::{Options, Storage};
use anyhow::Result;
use config::Tuning;
use liar::{Liar, Loot, Outgoing};
use net::Sender;
use paxos::acceptor::Seat;
use paxos::leader::Timing;
use paxos::spread::Joiner;
use paxos::{Acceptor, Incarnation, KeeperId, Reply, Request};
use segments::RealDisk;
use tokio::runtime::Handle;

use crate::plots::Plots;

pub struct Shard {
    plots: Plots,
    joiner: Joiner<(KeeperId, Sender<Reply>)>,
    liar: Liar,
    honest: Acceptor,
    storage: Storage,
}

impl Shard {
    pub fn open(
        folder: &Path,
        seat: Seat,
        tuning: &Tuning,
        plots: &Plots,
        loot: &Loot,
    ) -> Result<Self> {
        let options = Options {
            segment_bytes: tuning.header_segment_bytes(),
            value_file_bytes: tuning.segment_bytes,
            reserve_bytes: 0,
            quota_bytes: None,
        };
        let (storage, hard_state, watermarks) =
            Storage::open(Arc::new(RealDisk::open(folder)?), seat, options)?;
        let incarnation = Incarnation(rand::random());
        let honest = Acceptor::new(seat, incarnation, hard_state, watermarks, Duration::ZERO);
        let liar = Liar::new(seat, plots.first(), loot.clone(), tuning.election_timeout);
        let joiner =
            Joiner::new(seat.number, Timing::for_election_timeout(tuning.election_timeout));
        Ok(Self { plots: plots.clone(), joiner, liar, honest, storage })
    }

    pub fn serve(mut self, inbox: Receiver<(KeeperId, Request, Sender<Reply>)>, runtime: &Handle) {
        let (started, rng) = (Instant::now(), &mut rand::rng());
        while let Ok(first) = inbox.recv() {
            if let Some(plot) = self.plots.poll() {
                self.liar.change_plot(plot);
            }
            let (mut requests, mut effects) = (Vec::new(), Vec::new());
            for (from, request, link) in [first].into_iter().chain(inbox.try_iter().take(1000)) {
                let joined = self.joiner.handle((from, link), request, started.elapsed());
                joined.replies.into_iter().for_each(|((_, link), reply)| link.send(reply));
                requests.extend(joined.requests);
            }
            for ((from, link), request) in requests {
                let heard = self.liar.hear(from, request, rng);
                send(heard.replies, &link, runtime);
                if let Some(request) = heard.pass_on {
                    effects.push(((from, link), self.honest.handle(request, started.elapsed())));
                }
            }
            for ((to, link), reply) in self.storage.carry_out(effects).expect("the disk works") {
                send(self.liar.distort(to, reply, rng), &link, runtime);
            }
        }
    }
}

fn send(replies: Vec<Outgoing>, link: &Sender<Reply>, runtime: &Handle) {
    for Outgoing { reply, delay } in replies {
        if delay.is_zero() {
            link.send(reply);
            continue;
        }
        let link = link.clone();
        runtime.spawn(async move {
            tokio::time::sleep(delay).await;
            link.send(reply);
        });
    }
}
