//! The configuration as it stands now: which certificates count, and where their holders are.

use std::sync::Arc;
use std::time::Duration;

use config::Cluster;
use tokio::sync::watch;

use crate::{Error, Result};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub struct Directory(watch::Receiver<Arc<Cluster>>);

impl Directory {
    /// Watches the cluster's file from a thread that ends with the last clone.
    pub fn follow(cluster: &Cluster) -> Self {
        let (publisher, receiver) = watch::channel(Arc::new(cluster.clone()));
        std::thread::spawn(move || poll(&publisher));
        Self(receiver)
    }

    pub fn now(&self) -> Arc<Cluster> {
        self.0.borrow().clone()
    }

    /// Returns once the configuration fails `check`.
    pub async fn until_broken(&self, check: impl Fn(&Cluster) -> Result<()>) -> Error {
        let mut receiver = self.0.clone();
        loop {
            if let Err(error) = check(&receiver.borrow_and_update()) {
                return error;
            }
            receiver.changed().await.expect("the thread outlives every receiver");
        }
    }
}

fn poll(publisher: &watch::Sender<Arc<Cluster>>) {
    let path = publisher.borrow().path().to_owned();
    let mut seen = None;
    while !publisher.is_closed() {
        let text = std::fs::read(&path).ok();
        if text != seen {
            seen = text;
            let old = publisher.borrow().clone();
            match Cluster::load(&path) {
                Ok(new) if may_follow(&old, &new) => drop(publisher.send_replace(Arc::new(new))),
                Ok(_) => tracing::warn!(
                    "ignoring {}: it describes other nodes, or would bring back a revoked one",
                    path.display()
                ),
                Err(error) => tracing::warn!("keeping the configuration as it was: {error}"),
            }
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// A running node can follow replacements, but no change to who is who.
fn may_follow(old: &Cluster, new: &Cluster) -> bool {
    old.id == new.id
        && old.nodes().len() == new.nodes().len()
        && old.nodes().iter().zip(new.nodes()).all(|(old, new)| {
            old.name == new.name && old.share == new.share && old.generation <= new.generation
        })
}
