//! Keeps the connections spread over the endpoints that answer.
//!
//! Each connection has a home. It moves when its home dies or freezes, and returns when its home
//! answers again. One that its server asks to make way is replaced at once. Requests already sent
//! stay where they are, to be answered or to time out.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use super::call::Connection;
use super::endpoint::Endpoint;
use super::etcd;
use crate::Args;

const PROBE_INTERVAL: Duration = Duration::from_millis(100);
const FIRST_CONTACT_TIMEOUT: Duration = Duration::from_secs(5);

type Seat = Option<Arc<Connection>>;

pub struct Pool {
    seats: Vec<watch::Receiver<Seat>>,
    endpoints: Arc<Endpoints>,
}

struct Endpoints {
    all: Vec<Endpoint>,
    alive: watch::Sender<Vec<bool>>,
    keepalive: Duration,
    connected: Notify,
}

impl Pool {
    /// Its tasks last as long as the runtime.
    pub async fn open(all: Vec<Endpoint>, args: &Args) -> anyhow::Result<Self> {
        let alive = watch::Sender::new(first_contact(&all).await?);
        let endpoints =
            Arc::new(Endpoints { all, alive, keepalive: args.keepalive, connected: Notify::new() });
        for index in 0..endpoints.all.len() {
            tokio::spawn(Arc::clone(&endpoints).keep_probing(index));
        }
        let seats = (0..args.connections.get()).map(|number| {
            let (seat, occupant) = watch::channel(None);
            tokio::spawn(Arc::clone(&endpoints).keep_connected(number, seat));
            occupant
        });
        let pool = Self { seats: seats.collect(), endpoints };

        let all_connected = async {
            for mut seat in pool.seats.iter().cloned() {
                _ = seat.wait_for(Option::is_some).await;
            }
        };
        timeout(args.timeout + FIRST_CONTACT_TIMEOUT, all_connected)
            .await
            .context("could not open all the connections; is `ulimit -n` high enough?")?;
        Ok(pool)
    }

    /// Takes the connections in turn. The others share the turns of one that is not ready.
    pub async fn connection(&self, turn: u64) -> Arc<Connection> {
        let (turn, count) = (turn as usize, self.seats.len());
        if let Some(connection) = &*self.seats[turn % count].borrow() {
            return Arc::clone(connection);
        }
        loop {
            let connected = self.endpoints.connected.notified();
            let ready = Vec::from_iter(self.seats.iter().filter_map(|seat| seat.borrow().clone()));
            if let Some(index) = (turn / count + turn % count).checked_rem(ready.len()) {
                return Arc::clone(&ready[index]);
            }
            connected.await;
        }
    }
}

/// Tells which endpoints answer, and why the others do not. A wrong certificate shows here.
async fn first_contact(endpoints: &[Endpoint]) -> anyhow::Result<Vec<bool>> {
    let mut alive = Vec::new();
    for endpoint in endpoints {
        let contact = async { anyhow::Ok(etcd::probe(&endpoint.dial().await?.0).await?) };
        let result = timeout(FIRST_CONTACT_TIMEOUT, contact).await.context("no answer").flatten();
        if let Err(error) = &result {
            eprintln!("cannot reach {}: {error:#}", endpoint.address);
        }
        alive.push(result.is_ok());
    }
    if !alive.contains(&true) {
        bail!("no endpoint answers");
    }
    Ok(alive)
}

impl Endpoints {
    async fn keep_probing(self: Arc<Self>, index: usize) {
        loop {
            if let Ok(Ok((connection, task))) =
                timeout(self.keepalive, self.all[index].dial()).await
            {
                while let Ok(Ok(())) = timeout(self.keepalive, etcd::probe(&connection)).await {
                    self.mark(index, true);
                    sleep(PROBE_INTERVAL).await;
                }
                task.abort();
            }
            self.mark(index, false);
            sleep(PROBE_INTERVAL).await;
        }
    }

    async fn keep_connected(self: Arc<Self>, number: usize, seat: watch::Sender<Seat>) {
        let mut alive = self.alive.subscribe();
        loop {
            let place = place_of(number, &alive.borrow_and_update());
            let session = async {
                let Some(index) = place else { return std::future::pending().await };
                match self.all[index].dial().await {
                    Ok((connection, task)) => {
                        let mut is_spent = connection.is_spent.subscribe();
                        let connection = Connection { sends_again: true, ..connection };
                        seat.send_replace(Some(Arc::new(connection)));
                        self.connected.notify_waiters();
                        tokio::select! {
                            _ = task => {}
                            _ = is_spent.wait_for(|&is| is) => {}
                        }
                        seat.send_replace(None);
                    }
                    Err(_) => {
                        self.mark(index, false);
                        sleep(PROBE_INTERVAL).await;
                    }
                }
            };
            tokio::select! {
                () = session => {}
                _ = alive.wait_for(|alive| place_of(number, alive) != place) => {}
            }
            // On the way home, the old connection serves until the new one is up.
            if place.is_some_and(|index| !alive.borrow()[index]) {
                seat.send_replace(None);
            }
        }
    }

    fn mark(&self, index: usize, is_alive: bool) {
        if !is_alive {
            self.all[index].deaths.send_replace(());
        }
        self.alive.send_if_modified(|all| std::mem::replace(&mut all[index], is_alive) != is_alive);
    }
}

/// The endpoint for connection `number`: its home, or an even share of those that are alive.
fn place_of(number: usize, alive: &[bool]) -> Option<usize> {
    let home = number % alive.len();
    if alive[home] {
        return Some(home);
    }
    let others = (0..alive.len()).filter(|&index| alive[index]);
    others.cycle().nth(number / alive.len())
}
