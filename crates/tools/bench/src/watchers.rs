//! Watchers of single patients, which must hear once of each acknowledged put, and of no other.
//!
//! An event and its put's answer come in either order, so each waits here for the other.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Context;
use tokio::sync::watch::Receiver;
use tokio::task::JoinSet;

use crate::Args;
use crate::checker::{Checker, Wrong};
use crate::client::{Client, Connection, Watch};
use crate::operation::{Failure, Operation, Outcome, Revision};
use crate::record::{Key, OperationId};
use crate::report::Watches;

pub struct Watchers(BTreeMap<u64, (Connection, Arc<Mutex<Watcher>>)>);

#[derive(Default)]
struct Watcher {
    /// For each put, its acknowledgements less its events, unless that is zero.
    owed: HashMap<(u8, Revision, OperationId), i32>,
    /// Writes of unknown outcome, which may have events.
    in_doubt: HashSet<OperationId>,
    events: u64,
    /// Of its last event.
    reached: Revision,
    failure: Option<Failure>,
    /// Whether its endpoint has been taken for dead, or cannot read. The watch may then stay silent.
    was_cut_off: bool,
}

impl Watchers {
    pub async fn start(args: &Args, client: &Arc<Client>) -> anyhow::Result<Self> {
        let mut starting = JoinSet::new();
        for number in 0..args.watchers {
            let patient = (2 * number + 1) * args.patients() / (2 * args.watchers);
            let client = Arc::clone(client);
            starting.spawn(async move { (patient, client.watch(number, patient).await) });
        }
        let mut watchers = BTreeMap::new();
        for (patient, watch) in starting.join_all().await {
            let (watch, watcher) = (watch.context("cannot create a watch")?, Arc::default());
            let connection = watch.connection.clone();
            tokio::spawn(note_death(connection.deaths.clone(), Arc::clone(&watcher)));
            tokio::spawn(listen(watch, Arc::clone(&watcher)));
            watchers.insert(patient, (connection, watcher));
        }
        Ok(Self(watchers))
    }

    pub fn expect(&self, id: OperationId, operation: Operation, outcome: &Outcome) {
        for key in operation.puts() {
            let Some((_, watcher)) = self.0.get(&key.patient) else { return };
            let mut watcher = watcher.lock().unwrap();
            match outcome {
                Ok(answer) if answer.changed => watcher.owe(key, answer.revision, id, 1),
                Ok(_) | Err(Failure::Refused(_) | Failure::NotBegun(_)) => {}
                Err(_) => drop(watcher.in_doubt.insert(id)),
            }
        }
    }

    /// After the last answer, asks the server of each watch that lags whether it can still read.
    pub async fn note_cuts(&self, client: &Arc<Client>) {
        let mut asking = JoinSet::new();
        for (&patient, seat) in self.0.iter().filter(|it| it.1.1.lock().unwrap().is_owed_events()) {
            let (client, (connection, watcher)) = (Arc::clone(client), seat.clone());
            asking.spawn(async move {
                if !client.is_level(&connection, patient).await {
                    watcher.lock().unwrap().was_cut_off = true;
                }
            });
        }
        asking.join_all().await;
    }

    /// Waits up to `timeout` for the last events, and tells the checker what was wrong.
    pub fn finish(self, timeout: Duration, checker: &mut Checker) -> Watches {
        let deadline = Instant::now() + timeout;
        let mut watches = Watches::default();
        for (patient, (_, watcher)) in self.0 {
            while watcher.lock().unwrap().is_owed_events() && Instant::now() < deadline {
                std::thread::sleep(Duration::from_millis(10));
            }
            let watcher = watcher.lock().unwrap();
            watches.events += watcher.events;
            let is_stalled = watcher.was_cut_off && watcher.is_owed_events();
            watches.broken += u64::from(watcher.failure.is_some() || is_stalled);
            if let Some(Failure::Garbled(why)) = &watcher.failure {
                checker.record(Wrong::Garbled(why.clone()));
            }
            for (&(record, revision, writer), &owed) in &watcher.owed {
                let key = Key { patient, record };
                let may_come = is_stalled && revision > watcher.reached;
                if owed > 0 && watcher.failure.is_none() && !may_come {
                    checker.record(Wrong::EventMissing(key, revision));
                } else if owed < -i32::from(watcher.in_doubt.contains(&writer)) {
                    checker.record(Wrong::EventInvented(key, revision));
                }
            }
        }
        watches
    }
}

impl Watcher {
    fn owe(&mut self, key: Key, revision: Revision, writer: OperationId, more: i32) {
        let put = (key.record, revision, writer);
        let owed = self.owed.remove(&put).unwrap_or(0) + more;
        if owed != 0 {
            self.owed.insert(put, owed);
        }
    }

    fn is_owed_events(&self) -> bool {
        self.failure.is_none() && self.owed.values().any(|&owed| owed > 0)
    }
}

async fn note_death(mut deaths: Receiver<()>, watcher: Arc<Mutex<Watcher>>) {
    if deaths.changed().await.is_ok() {
        watcher.lock().unwrap().was_cut_off = true;
    }
}

async fn listen(mut watch: Watch, watcher: Arc<Mutex<Watcher>>) {
    loop {
        let puts = watch.next().await;
        let mut watcher = watcher.lock().unwrap();
        match puts {
            Ok(puts) => {
                for (key, version) in puts {
                    watcher.events += 1;
                    watcher.reached = version.written_at;
                    watcher.owe(key, version.written_at, version.writer, -1);
                }
            }
            Err(failure) => return watcher.failure = Some(failure),
        }
    }
}
