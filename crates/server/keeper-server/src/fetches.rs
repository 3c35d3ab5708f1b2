//! [`Fetches`] let one read wait for the values that its keeper lacks. It takes no thread meanwhile.

use std::future::poll_fn;
use std::time::Duration;

use keeper::Refusal;
use store::{Snapshot, Wanted};
use tokio::time::{Instant, timeout};

use crate::Handle;
use crate::mailbox::Mail;

/// If no value has come for this long, the read is tried again. One that has died may never come.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// Keeps what has come for a read, until that ends.
#[derive(Default)]
pub struct Fetches {
    held: Wanted,
    /// When the read first lacked a value, or last got one.
    progress_at: Option<Instant>,
}

impl Fetches {
    /// For a read that has failed with [`store::Error::Missing`]. Returns true once it is worth trying
    /// again, on a new snapshot, and false if nothing has come for a whole `request_timeout`.
    pub async fn wait(&mut self, wanted: Wanted, keeper: &Handle) -> bool {
        _ = keeper.0.mailbox.send(Mail::Wake);
        let progress_at = self.progress_at.get_or_insert_with(Instant::now);
        let (mut arrived, mut is_here) = (0, false);
        while !is_here {
            is_here = timeout(RETRY_INTERVAL, poll_fn(|cx| wanted.poll(cx))).await.is_ok();
            if std::mem::replace(&mut arrived, wanted.values().count()) == arrived {
                break;
            }
            *progress_at = Instant::now();
        }
        self.held.add(wanted);
        progress_at.elapsed() < keeper.0.identity.view().latest().tuning.request_timeout
    }
}

impl Handle {
    /// Gives `read` a snapshot as from [`Handle::read`], and again once the values that it found
    /// missing have been fetched.
    pub async fn read_with<T>(
        &self,
        mut read: impl FnMut(&Snapshot) -> store::Result<T>,
    ) -> Result<store::Result<T>, Refusal> {
        let mut fetches = Fetches::default();
        loop {
            let outcome = read(&self.read().await?);
            let Err(store::Error::Missing(wanted)) = outcome else { return Ok(outcome) };
            if !fetches.wait(wanted, self).await {
                return Err(Refusal::TimedOut);
            }
        }
    }
}
