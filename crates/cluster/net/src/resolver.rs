//! Turns "host:port" into addresses, however slowly or seldom name servers answer.
//!
//! Only the first caller of a name waits, and the look-up outlives that call. Later callers get
//! what is known at once, while it is looked up again. A look-up that fails takes nothing away.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::watch;

/// The least time between two look-ups of a name. Only a call begins one.
const REFRESH_INTERVAL: Duration = Duration::from_millis(500);

static NAMES: Mutex<BTreeMap<String, Name>> = Mutex::new(BTreeMap::new());

/// One "host:port".
#[derive(Clone, Default)]
pub struct Name(watch::Sender<Known>);

#[derive(Default)]
struct Known {
    /// In the order in which to try them.
    addresses: Vec<SocketAddr>,
    failure: Option<String>,
    is_asking: bool,
    answered_at: Option<Instant>,
}

impl Name {
    /// Begins a look-up, if one is due.
    pub fn of(address: &str) -> Self {
        let name = NAMES.lock().entry(address.to_owned()).or_default().clone();
        match address.parse() {
            Ok(literal) => name.0.send_modify(|known| known.note(Ok(vec![literal]))),
            Err(_) => {
                let address = address.to_owned();
                name.refresh(move || Ok(address.to_socket_addrs()?.collect()));
            }
        }
        name
    }

    /// At least one.
    pub async fn addresses(&self) -> io::Result<Vec<SocketAddr>> {
        let mut known = self.0.subscribe();
        let known = known.wait_for(|it| it.answered_at.is_some()).await.expect("we are a sender");
        match &known.failure {
            _ if !known.addresses.is_empty() => Ok(known.addresses.clone()),
            failure => Err(io::Error::other(failure.as_deref().unwrap_or("it has no address"))),
        }
    }

    /// The right node has answered at `address`, so that is tried first from now on.
    pub fn prefer(&self, address: SocketAddr) {
        self.0.send_modify(|known| known.addresses.sort_by_key(|&it| it != address));
    }

    fn refresh(&self, look_up: impl FnOnce() -> io::Result<Vec<SocketAddr>> + Send + 'static) {
        let is_due = self.0.send_if_modified(|known| {
            known.answered_at.is_none_or(|at| at.elapsed() >= REFRESH_INTERVAL)
                && !std::mem::replace(&mut known.is_asking, true)
        });
        if is_due {
            let own = self.clone();
            let ask = move || {
                let found = look_up();
                own.0.send_modify(|known| known.note(found));
            };
            // Not on a runtime's pool, which may end before the name does.
            if let Err(error) = std::thread::Builder::new().name("look-up".into()).spawn(ask) {
                self.0.send_modify(|known| known.note(Err(error)));
            }
        }
    }
}

impl Known {
    fn note(&mut self, found: io::Result<Vec<SocketAddr>>) {
        (self.is_asking, self.answered_at) = (false, Some(Instant::now()));
        match found {
            Ok(found) => {
                self.addresses.retain(|it| found.contains(it));
                for address in found {
                    if !self.addresses.contains(&address) {
                        self.addresses.push(address);
                    }
                }
            }
            Err(error) => self.failure = Some(error.to_string()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures_util::FutureExt;

    use super::*;

    /// Begins a look-up, which ends with what it is sent.
    async fn ask(name: &Name) -> mpsc::Sender<io::Result<Vec<SocketAddr>>> {
        name.0.subscribe().wait_for(|it| !it.is_asking).await.unwrap();
        tokio::time::sleep(REFRESH_INTERVAL).await;
        let (answer, answered) = mpsc::channel();
        name.refresh(move || answered.recv().unwrap_or(Ok(Vec::new())));
        answer
    }

    #[tokio::test]
    async fn a_slow_or_failed_look_up_holds_up_only_the_first_caller() {
        let [one, two, three] = [1, 2, 3].map(|port| SocketAddr::from(([192, 0, 2, 1], port)));
        let name = Name::default();
        let known = || name.addresses().now_or_never().map(Result::ok);
        let answer = ask(&name).await;
        assert_eq!(known(), None);
        name.refresh(|| panic!("one is under way"));
        answer.send(Ok(vec![one, two])).unwrap();
        assert_eq!(name.addresses().await.unwrap(), [one, two]);

        name.prefer(two);
        let answer = ask(&name).await;
        assert_eq!(known(), Some(Some(vec![two, one])));
        answer.send(Err(io::Error::other("no answer"))).unwrap();
        let answer = ask(&name).await;
        assert_eq!(known(), Some(Some(vec![two, one])));
        answer.send(Ok(vec![three, two])).unwrap();
        let _answer = ask(&name).await;
        assert_eq!(known(), Some(Some(vec![two, three])));
    }
}
