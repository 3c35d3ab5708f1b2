//! The [`Questions`] that this keeper is answering for others. Each is dropped once nobody waits for it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::messages::Return;

/// How often a long question looks whether its link is still there.
const LINK_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// By the asking keeper's name, and its id for the call.
#[derive(Clone, Default)]
pub struct Questions(Arc<Mutex<HashMap<Key, oneshot::Sender<()>>>>);

type Key = (Arc<str>, u64);

pub struct OpenQuestion {
    questions: Questions,
    key: Key,
    cancelled: oneshot::Receiver<()>,
}

impl Questions {
    pub fn open(&self, key: Key) -> OpenQuestion {
        let (cancel, cancelled) = oneshot::channel();
        // A keeper that has restarted uses its ids again.
        self.0.lock().insert(key.clone(), cancel);
        OpenQuestion { questions: self.clone(), key, cancelled }
    }

    pub fn cancel(&self, key: &Key) {
        if let Some(cancel) = self.0.lock().remove(key) {
            _ = cancel.send(());
        }
    }
}

impl OpenQuestion {
    pub async fn until_unwanted(mut self, back: &net::Sender<Return>) {
        let broken = async {
            while back.is_connected() {
                tokio::time::sleep(LINK_CHECK_INTERVAL).await;
            }
        };
        tokio::select! {
            Ok(()) = &mut self.cancelled => {}
            () = broken => {}
        }
    }
}

impl Drop for OpenQuestion {
    fn drop(&mut self) {
        self.cancelled.close();
        let mut questions = self.questions.0.lock();
        if questions.get(&self.key).is_some_and(oneshot::Sender::is_closed) {
            questions.remove(&self.key);
        }
    }
}
