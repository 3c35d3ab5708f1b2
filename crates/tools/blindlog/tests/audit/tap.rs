//! A [`Tap`] is what any provider could do with its acceptor's key: answer at the acceptor's
//! address, end TLS there, and keep a copy of everything.
//!
//! ```text
//! keeper ── the cluster's TLS ──▶ tap ── the provider's own TLS ──▶ an unmodified acceptor
//! ```

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use config::{Cluster, Node};
use membership::Directory;
use parking_lot::Mutex;
use paxos::{AcceptorId, Fragment, Piece, Reply, Request, Share, Tag};
use serde_json::Value;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedRwLockWriteGuard, RwLock, mpsc};
use tokio_rustls::TlsAcceptor;

use crate::tls::{self, read_frame, write_frame};

pub struct Tap {
    /// The provider's own configuration and authority, under which the acceptor runs.
    pub inside: Cluster,
    outside: Cluster,
    recording: Mutex<Recording>,
    forging: AtomicBool,
    clinging: AtomicBool,
    /// Fetched shares leave only while nobody holds this for writing.
    gate: Arc<RwLock<()>>,
}

/// All that one machine was ever sent.
#[derive(Clone)]
pub struct Recording {
    pub name: String,
    pub zone: String,
    pub number: AcceptorId,
    /// The first frame of each connection.
    pub hellos: Vec<Bytes>,
    /// What the frames that hold nothing but a life have named.
    pub lives: Vec<u64>,
    /// The other frames on links for the directory, but for the empty ones, which are pings.
    pub directories: Vec<Bytes>,
    /// The same on all other links.
    pub messages: Vec<Bytes>,
    /// For each message, the hello of the connection that it came on.
    pub came_after: Vec<Bytes>,
}

/// One sending of a fragment.
pub struct Sent {
    pub fragment: Fragment,
    pub number: AcceptorId,
    /// The share that it came with, unless it was backfilled.
    pub with: Option<Tag>,
}

impl Tap {
    pub async fn open(outside: &Cluster, node: &Node, inside: Cluster) -> Arc<Self> {
        let recording = Mutex::new(Recording {
            name: node.name.clone(),
            zone: node.zone.clone(),
            number: node.share.unwrap(),
            hellos: Vec::new(),
            lives: Vec::new(),
            directories: Vec::new(),
            messages: Vec::new(),
            came_after: Vec::new(),
        });
        let tap = Arc::new(Self {
            inside,
            outside: outside.clone(),
            recording,
            forging: false.into(),
            clinging: false.into(),
            gate: Arc::default(),
        });
        let port = TcpListener::bind(&node.address).await.unwrap();
        let (tls, listening) = (tls::answer_as(outside, &node.name), tap.clone());
        tokio::spawn(async move {
            loop {
                let (socket, _) = port.accept().await.unwrap();
                tokio::spawn(listening.clone().relay(socket, tls.clone()));
            }
        });
        tap
    }

    pub fn name(&self) -> String {
        self.recording.lock().name.clone()
    }

    pub fn recording(&self) -> Recording {
        self.recording.lock().clone()
    }

    /// From now on, every share and fragment on its way back is changed, and given a valid checksum.
    pub fn forge_shares(&self) {
        self.forging.store(true, Relaxed);
    }

    /// From now on, the acceptor is not told that it has been replaced, and stays ready to vote.
    pub fn ignore_retirement(&self) {
        self.clinging.store(true, Relaxed);
    }

    /// Delays shares and fragments on their way back, and no other reply, until the result is dropped.
    pub fn hold_back_shares(&self) -> OwnedRwLockWriteGuard<()> {
        futures_util::FutureExt::now_or_never(self.gate.clone().write_owned()).unwrap()
    }

    async fn relay(self: Arc<Self>, socket: TcpStream, tls: TlsAcceptor) -> io::Result<Infallible> {
        socket.set_nodelay(true)?;
        let mut outer = tls.accept(socket).await?;
        let hello = read_frame(&mut outer).await?;
        self.recording.lock().hellos.push(hello.clone());

        let (name, caller) = (self.name(), tls::caller(&self.outside, outer.get_ref().1));
        let address = self.inside.node(&name).unwrap().listen_address();
        let mut inner = tls::call_as(&self.inside, caller, address).await?;
        write_frame(&mut inner, &hello).await?;
        write_frame(&mut outer, &read_frame(&mut inner).await?).await?;

        let (from_keeper, mut to_keeper) = tokio::io::split(outer);
        let (from_acceptor, to_acceptor) = tokio::io::split(inner);
        let (replies, mut ready) = mpsc::unbounded_channel();
        let answer = async {
            loop {
                let frame: Bytes = ready.recv().await.unwrap();
                write_frame(&mut to_keeper, &frame).await?;
            }
        };
        tokio::select! {
            ended = self.record(&hello, from_keeper, to_acceptor) => ended,
            ended = self.meddle(from_acceptor, &replies) => ended,
            ended = answer => ended,
        }
    }

    async fn record(
        &self,
        hello: &Bytes,
        mut from_keeper: impl AsyncRead + Unpin,
        mut to_acceptor: impl AsyncWrite + Unpin,
    ) -> io::Result<Infallible> {
        let is_directory = purpose(hello)["link"]["topic"] == "directory";
        loop {
            let frame = read_frame(&mut from_keeper).await?;
            if let Some(life) = net::life_named_by(&frame) {
                self.recording.lock().lives.push(life);
            } else if !frame.is_empty() {
                let mut recording = self.recording.lock();
                if is_directory {
                    recording.directories.push(frame.clone());
                } else {
                    recording.messages.push(frame.clone());
                    recording.came_after.push(hello.clone());
                }
            }
            let is_news =
                is_directory || matches!(wire::decode(frame.clone()), Ok(Request::Retire(_)));
            let is_dropped = is_news && self.clinging.load(Relaxed);
            write_frame(&mut to_acceptor, if is_dropped { &[] } else { &frame }).await?;
        }
    }

    async fn meddle(
        &self,
        mut from_acceptor: impl AsyncRead + Unpin,
        replies: &mpsc::UnboundedSender<Bytes>,
    ) -> io::Result<Infallible> {
        loop {
            let frame = read_frame(&mut from_acceptor).await?;
            let Ok(mut reply @ (Reply::Fetched(..) | Reply::Fragments(..))) =
                wire::decode(frame.clone())
            else {
                _ = replies.send(frame);
                continue;
            };
            match &mut reply {
                _ if !self.forging.load(Relaxed) => {}
                Reply::Fetched(_, fetched) => fetched.shares.iter_mut().for_each(forge),
                Reply::Fragments(_, fetched) => {
                    fetched.fragments.iter_mut().for_each(forge_fragment)
                }
                _ => {}
            }
            let (gate, replies) = (self.gate.clone(), replies.clone());
            tokio::spawn(async move {
                drop(gate.read().await);
                replies.send(wire::encode(reply).concat().into())
            });
        }
    }
}

impl Recording {
    pub fn requests(&self) -> impl Iterator<Item = Request> {
        self.messages.iter().filter_map(|frame| wire::decode(frame.clone()).ok())
    }

    pub fn directories(&self) -> impl Iterator<Item = Directory> {
        self.directories.iter().filter_map(|frame| wire::decode(frame.clone()).ok())
    }

    /// Without their fragments, of which those that have been released may be left out.
    pub fn shares(&self) -> impl Iterator<Item = Share> {
        self.messages.iter().flat_map(shares_in).map(|it| Share { fragments: Vec::new(), ..it })
    }

    /// With the share number that each was sent under.
    pub fn pieces(&self) -> impl Iterator<Item = (AcceptorId, Piece)> {
        self.requests().flat_map(|request| match request {
            Request::Spread(number, pieces) => pieces.into_iter().map(|it| (number, it)).collect(),
            _ => Vec::new(),
        })
    }

    /// Those that have an address. One that is only named has the body of its piece, if that came.
    pub fn fragments(&self) -> impl Iterator<Item = Sent> {
        let pieces: HashMap<_, _> = self.pieces().map(|(_, it)| (it.handle, it.body)).collect();
        let lists = self.messages.iter().flat_map(|message| {
            let mut lists = Vec::from_iter(
                shares_in(message).into_iter().map(|it| (it.fragments, it.number, Some(it.tag))),
            );
            if let Ok(Request::Backfill(_, it)) = wire::decode(message.clone()) {
                lists.push((it.fragments, it.number, None));
            }
            lists
        });
        let sent = lists.flat_map(|(fragments, number, with)| {
            fragments.into_iter().map(move |fragment| Sent { fragment, number, with })
        });
        sent.filter_map(move |mut sent| {
            if let Some(handle) =
                sent.fragment.handle.take().filter(|_| sent.fragment.body.is_empty())
            {
                sent.fragment.body = pieces.get(&handle)?.clone();
            }
            Some(sent)
        })
    }

    /// With an address or without.
    pub fn fragment_bodies(&self) -> impl Iterator<Item = Bytes> {
        self.fragments().map(|it| it.fragment.body).chain(self.pieces().map(|(_, it)| it.body))
    }
}

pub fn shares_in(message: &Bytes) -> Vec<Share> {
    match wire::decode(message.clone()) {
        Ok(Request::Accept(_, accept)) => accept.shares,
        Ok(Request::Repair(_, shares)) => shares,
        _ => Vec::new(),
    }
}

pub fn purpose(hello: &[u8]) -> Value {
    serde_json::from_slice::<Value>(hello).unwrap()["purpose"].take()
}

pub fn with_purpose(hello: &[u8], purpose: Value) -> Bytes {
    let mut hello: Value = serde_json::from_slice(hello).unwrap();
    hello["purpose"] = purpose;
    hello.to_string().into()
}

/// A `cluster.toml` that has the acceptor `name` listen at `address`, behind its tap.
pub fn behind_a_tap(text: &str, name: &str, address: &str) -> String {
    let mut file: toml_edit::DocumentMut = text.parse().unwrap();
    let mut nodes = file["node"].as_array_of_tables_mut().unwrap().iter_mut();
    nodes.find(|node| node["name"].as_str() == Some(name)).unwrap()["listen"] =
        toml_edit::value(address);
    drop(nodes);
    file.to_string()
}

/// By turns in the sealed batch, in the share of the seed, and in the length.
pub fn forge(share: &mut Share) {
    let mut body = share.body.to_vec();
    match share.tag.slot.0 % 3 {
        0 => body[0] ^= 1,
        1 => *body.last_mut().unwrap() ^= 1,
        _ => body.push(0),
    }
    let mut fragments = std::mem::take(&mut share.fragments);
    fragments.iter_mut().for_each(forge_fragment);
    *share = Share { fragments, ..Share::new(share.tag, share.number, body.into()) };
}

fn forge_fragment(fragment: &mut Fragment) {
    fragment.body = [&[!fragment.body[0]], &fragment.body[1..]].concat().into();
}
