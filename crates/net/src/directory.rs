//! The configuration as it stands now: which certificates count, and where their holders are.

use std::sync::Arc;
use std::time::Duration;

use config::{Cluster, Role};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::{Error, Result, pki};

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

    pub fn subscribe(&self) -> watch::Receiver<Arc<Cluster>> {
        self.0.clone()
    }

    /// Stores `text` as the cluster's file, if it is a later edition and one that may follow.
    pub fn adopt(&self, text: &str) -> Result<()> {
        static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
        let _turn = ONE_AT_A_TIME.lock();
        let now = self.now();
        let path = now.path().canonicalize().map_err(|error| Error::file(now.path(), error))?;
        let new = Cluster::parse(text, &path).map_err(|error| Error::Layout(error.to_string()))?;
        // The file may be ahead of what has been noticed so far.
        let stored = Cluster::load(&path).ok().filter(|stored| now.may_become(stored).is_ok());
        let latest = stored.as_ref().unwrap_or(&now);
        latest.may_become(&new).map_err(|error| Error::Layout(error.to_string()))?;
        if new.edition > latest.edition {
            pki::write_whole(&path, text, 0o644)
        } else if [Role::Keeper, Role::Acceptor].iter().any(|&role| latest.text_for(role) == text) {
            Ok(())
        } else {
            Err(Error::Layout(format!(
                "it has another edition {}; `blindlog fetch` gets it",
                new.edition
            )))
        }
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
                Ok(new) => match old.may_become(&new) {
                    Ok(()) => drop(publisher.send_replace(Arc::new(new))),
                    Err(error) => tracing::warn!("ignoring {}: {error}", path.display()),
                },
                Err(error) => tracing::warn!("keeping the configuration as it was: {error}"),
            }
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}
