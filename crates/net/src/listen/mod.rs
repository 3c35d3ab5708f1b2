//! The answering end: a node's port, and the services that it routes links to.

mod server;

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use config::Seat;
use parking_lot::Mutex;
use paxos::{KeeperId, ShardId};
use serde_json::Value;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::JoinSet;
use wire::Message;

use crate::outbox::Outbox;
use crate::{Declaration, Error, Identity, Result, Sender};
use server::Server;

/// Dropping it closes the port and every connection.
#[must_use = "the port closes when this is dropped"]
pub struct Listener {
    routes: Routes,
    on_declaration: OnDeclaration,
    _task: JoinSet<()>,
}

/// Dropping it ends the links that it serves, and refuses new ones.
#[must_use = "the service ends when this is dropped"]
pub struct Service {
    routes: Routes,
    shard: Option<ShardId>,
    _alive: watch::Sender<()>,
}

type Routes = Arc<Mutex<HashMap<Option<ShardId>, Route>>>;

#[derive(Clone)]
struct Route {
    /// Makes the reader of a new link, given the caller's seat and the way back.
    open: Arc<dyn Fn(Option<Seat>, Arc<Outbox>) -> Reader + Send + Sync>,
    alive: watch::Receiver<()>,
}

/// Says why, if it refuses.
type OnDeclaration = Arc<OnceLock<Box<dyn Fn(Declaration) -> Result<(), String> + Send + Sync>>>;

type Reader = Box<dyn FnMut(Bytes) -> Result<()> + Send>;

/// Answers at the node's address. Administrators get `status`, a JSON object, which must not block.
pub async fn listen(
    identity: &Identity,
    status: impl Fn() -> Value + Send + Sync + 'static,
) -> Result<Listener> {
    let address = identity.node.listen_address();
    let port = TcpListener::bind(address)
        .await
        .map_err(|problem| Error::Bind { address: address.to_owned(), problem })?;
    let routes = Routes::default();
    let on_declaration = OnDeclaration::default();
    let server =
        Server::new(identity.clone(), Box::new(status), routes.clone(), on_declaration.clone());
    let mut task = JoinSet::new();
    task.spawn(Arc::new(server).accept(port));
    Ok(Listener { routes, on_declaration, _task: task })
}

impl Listener {
    /// Gives the messages of `shard`'s keepers to `on_message`, which must not block, with a
    /// sender that replies on the same link.
    pub fn serve<In: Message + 'static, Out: Message + 'static>(
        &self,
        shard: ShardId,
        on_message: impl Fn(KeeperId, In, &Sender<Out>) + Send + Sync + 'static,
    ) -> Service {
        self.route(Some(shard), move |seat, message, replies| match seat {
            Some(Seat::Keeper(from)) => on_message(from, message, replies),
            _ => unreachable!("only a shard's keepers are admitted to it"),
        })
    }

    /// The same for links to [`Peer::Keeper`](crate::Peer::Keeper), which any keeper may open.
    pub fn serve_calls<In: Message + 'static, Out: Message + 'static>(
        &self,
        on_message: impl Fn(In, &Sender<Out>) + Send + Sync + 'static,
    ) -> Service {
        self.route(None, move |_, message, replies| on_message(message, replies))
    }

    /// Gives administrators' declarations to `handler`, which must not block. Only the first call
    /// counts, and until then they are refused.
    pub fn serve_declarations(
        &self,
        handler: impl Fn(Declaration) -> Result<(), String> + Send + Sync + 'static,
    ) {
        _ = self.on_declaration.set(Box::new(handler));
    }

    fn route<In: Message + 'static, Out: Message + 'static>(
        &self,
        shard: Option<ShardId>,
        on_message: impl Fn(Option<Seat>, In, &Sender<Out>) + Send + Sync + 'static,
    ) -> Service {
        let on_message = Arc::new(on_message);
        let open = Arc::new(move |seat, outbox| -> Reader {
            let (on_message, replies) = (on_message.clone(), Sender::new(outbox, JoinSet::new()));
            Box::new(move |frame| {
                on_message(seat, wire::decode(frame)?, &replies);
                Ok(())
            })
        });
        let (_alive, alive) = watch::channel(());
        self.routes.lock().insert(shard, Route { open, alive });
        Service { routes: self.routes.clone(), shard, _alive }
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        self.routes.lock().remove(&self.shard);
    }
}
