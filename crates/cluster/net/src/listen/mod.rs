//! The answering end: a node's port, and the services that it routes links to.

mod server;

use std::sync::Arc;

use membership::Directory;
use serde_json::Value;
use tokio::sync::watch;
use tokio::task::JoinSet;
use wire::Message;

use crate::cert_identity::CertIdentity;
use crate::pump::Deliver;
use crate::{Error, Identity, Port, Result, Sender, Topic};
use server::{Route, Routes, Server};

/// Dropping it closes the port and every connection.
#[must_use = "the port closes when this is dropped"]
pub struct Listener {
    routes: Arc<Routes>,
    _directory: Service,
    _port: Port,
    _task: JoinSet<()>,
}

/// Dropping it ends the links that it serves, and refuses new ones.
#[must_use = "the service ends when this is dropped"]
pub struct Service {
    routes: Arc<Routes>,
    topic: Topic,
    _alive: watch::Sender<()>,
}

/// Answers at the node's address, and takes in the directories that keepers send. `status` gives a
/// JSON object, and must not block.
pub async fn listen(
    identity: &Identity,
    status: impl Fn() -> Value + Send + Sync + 'static,
) -> Result<Listener> {
    let address = identity.node.listen_address();
    let (routes, told) = (Arc::<Routes>::default(), identity.clone());
    let learn = move |_: &Arc<str>, heard: Directory, _: &Sender<Directory>| told.learn(&heard);
    let _directory = Service::new(&routes, Topic::Directory, learn, |_| {});
    let server = Server::new(identity.clone(), Box::new(status), routes.clone());
    let (port, task) = Arc::new(server)
        .open(address)
        .await
        .map_err(|problem| Error::Bind { address: address.to_owned(), problem })?;
    Ok(Listener { routes, _directory, _port: port, _task: task })
}

impl Listener {
    /// Gives keepers' messages about `topic` to `on_message`, with the keeper's name and a sender
    /// that replies on the same link. As for [`dial`](crate::dial), it must neither block nor spawn.
    pub fn serve<In: Message + 'static, Out: Message + 'static>(
        &self,
        topic: Topic,
        on_message: impl Fn(&Arc<str>, In, &Sender<Out>) + Send + Sync + 'static,
    ) -> Service {
        self.serve_until_hangup(topic, on_message, |_| {})
    }

    /// Also gives `on_hangup` the name of a keeper whose end has closed or reset its link.
    pub fn serve_until_hangup<In: Message + 'static, Out: Message + 'static>(
        &self,
        topic: Topic,
        on_message: impl Fn(&Arc<str>, In, &Sender<Out>) + Send + Sync + 'static,
        on_hangup: impl Fn(&str) + Send + Sync + 'static,
    ) -> Service {
        Service::new(&self.routes, topic, on_message, on_hangup)
    }

    /// Tells `on_demand` of each topic that a keeper calls about in vain. It will call again.
    pub fn on_demand(&self, on_demand: impl Fn(Topic) + Send + Sync + 'static) {
        _ = self.routes.on_demand.set(Box::new(on_demand));
    }

    /// Gives each [`request`](crate::request) to `handler`, which must check the caller's rights.
    /// Only the first call counts, and until then requests are refused.
    pub fn serve_requests<F: Future<Output = Value> + Send + 'static>(
        &self,
        handler: impl Fn(CertIdentity, Value) -> F + Send + Sync + 'static,
    ) {
        _ = self.routes.on_request.set(Box::new(move |cert, it| Box::pin(handler(cert, it))));
    }
}

impl Service {
    fn new<In: Message + 'static, Out: Message + 'static>(
        routes: &Arc<Routes>,
        topic: Topic,
        on_message: impl Fn(&Arc<str>, In, &Sender<Out>) + Send + Sync + 'static,
        on_hangup: impl Fn(&str) + Send + Sync + 'static,
    ) -> Self {
        let on_message = Arc::new(on_message);
        let open = Arc::new(move |keeper: Arc<str>, outbox| -> Deliver {
            let (on_message, replies) = (on_message.clone(), Sender::new(outbox, JoinSet::new()));
            Box::new(move |frame| {
                on_message(&keeper, wire::decode(frame)?, &replies);
                Ok(())
            })
        });
        let (_alive, alive) = watch::channel(());
        routes.by_topic.lock().insert(topic, Route { open, on_hangup: Arc::new(on_hangup), alive });
        Self { routes: routes.clone(), topic, _alive }
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        self.routes.by_topic.lock().remove(&self.topic);
    }
}
