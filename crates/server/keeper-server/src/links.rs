//! One shard's [`Links`], which follow its membership.

use std::collections::BTreeMap;
use std::sync::mpsc;

use config::Role;
use keeper::Input;
use keeper::messages::Message;
use net::{Event, Identity, Peer, Topic};
use paxos::{KeeperId, Member, MemberId, Membership, Request, ShardId};

use crate::mailbox::{Mail, ReplyQuota};

pub(crate) struct Links {
    acceptors: BTreeMap<MemberId, (Peer, net::Sender<Request>)>,
    keepers: BTreeMap<KeeperId, KeeperLinks>,
    identity: Identity,
    topic: Topic,
    mailbox: mpsc::Sender<Mail>,
    runtime: tokio::runtime::Handle,
    _service: net::Service,
}

/// Three connections, so that a heartbeat or a client's answer never queues behind megabytes, nor
/// an entry whose shares are waiting behind a catch-up.
struct KeeperLinks {
    name: String,
    peer: Peer,
    urgent: net::Sender<Message>,
    backup: net::Sender<Message>,
    bulk: net::Sender<Message>,
}

impl Links {
    /// It dials nobody until it is given a membership.
    pub fn listen(
        identity: &Identity,
        listener: &net::Listener,
        shard: ShardId,
        mailbox: mpsc::Sender<Mail>,
    ) -> Self {
        let (topic, told) = (Topic::Shard(shard), mailbox.clone());
        let _service = listener.serve::<Message, Message>(topic, move |from, message, _| {
            _ = told.send(Mail::FromKeeper(from.clone(), message));
        });
        let (acceptors, keepers) = Default::default();
        let (identity, runtime) = (identity.clone(), tokio::runtime::Handle::current());
        Self { acceptors, keepers, identity, topic, mailbox, runtime, _service }
    }

    /// Links to those who stay are left open.
    pub fn follow(&mut self, membership: &Membership) {
        let runtime = self.runtime.clone();
        let _context = runtime.enter();
        let mut earlier = std::mem::take(&mut self.acceptors);
        for (_, member) in membership.positions() {
            let kept = earlier.remove(&member.id).inspect(|(peer, _)| peer.update(member));
            let link = kept.unwrap_or_else(|| self.dial_acceptor(member));
            self.acceptors.insert(member.id, link);
        }
        let mut earlier = std::mem::take(&mut self.keepers);
        for (place, member) in membership.places() {
            if member.name != self.identity.node().name {
                let kept = earlier.remove(&place).filter(|links| links.name == member.name);
                let kept = kept.inspect(|links| links.peer.update(member));
                let links = kept.unwrap_or_else(|| self.dial_keeper(place, member));
                self.keepers.insert(place, links);
            }
        }
    }

    /// `None` for a keeper that is no member, as far as we know.
    pub fn place_of(&self, name: &str) -> Option<KeeperId> {
        self.keepers.iter().find(|(_, links)| links.name == name).map(|(&place, _)| place)
    }

    /// What TCP has sent to each acceptor since the last call.
    pub fn take_segments(&self) -> impl Iterator<Item = Input> {
        self.acceptors.iter().filter_map(|(&to, (_, sender))| {
            let net::Segments { sent, resent } = sender.take_segments();
            (sent > 0).then_some(Input::Segments { to, sent, resent })
        })
    }

    pub fn send_to_acceptor(&self, id: MemberId, request: Request) {
        let (_, sender) = &self.acceptors[&id];
        match request {
            Request::Fetch(..) | Request::FetchFragments(..) => sender.send_fetch(request),
            _ => sender.send(request),
        }
    }

    pub fn send_to_keeper(&self, place: KeeperId, message: Message) {
        let links = &self.keepers[&place];
        match message {
            _ if message.is_bulk() => links.bulk.send(message),
            Message::Append(_) | Message::Fetched(..) | Message::Spread(..) => {
                links.backup.send(message)
            }
            _ => links.urgent.send(message),
        }
    }

    fn dial_acceptor(&self, member: &Member) -> (Peer, net::Sender<Request>) {
        let (id, peer) = (member.id, Peer::new(Role::Acceptor, member.clone()));
        let (mailbox, reply_quota) = (self.mailbox.clone(), ReplyQuota::new(id));
        let sender = net::dial(&self.identity, &peer, self.topic, move |event| {
            let mail = match event {
                Event::Message(reply) => reply_quota.admit(reply),
                Event::Connected | Event::Disconnected => {
                    Some(Mail::Input(Input::AcceptorReconnected(id)))
                }
            };
            mail.into_iter().for_each(|mail| _ = mailbox.send(mail));
        });
        (peer, sender)
    }

    fn dial_keeper(&self, to: KeeperId, member: &Member) -> KeeperLinks {
        let peer = Peer::new(Role::Keeper, member.clone());
        // Each keeper speaks on the connections that it dialled, so nothing comes back on these.
        let backup = net::dial(&self.identity, &peer, self.topic, |_: Event<Message>| {});
        let (mailbox, mut is_first) = (self.mailbox.clone(), true);
        let urgent = net::dial(&self.identity, &peer, self.topic, move |event: Event<Message>| {
            if matches!(event, Event::Connected) && !std::mem::take(&mut is_first) {
                _ = mailbox.send(Mail::Input(Input::KeeperReconnected(to)));
            }
        });
        let mailbox = self.mailbox.clone();
        let report = move |is_up| _ = mailbox.send(Mail::Input(Input::KeeperLink { to, is_up }));
        report(false);
        let bulk = net::dial(&self.identity, &peer, self.topic, move |event| match event {
            Event::Connected => report(true),
            Event::Disconnected => report(false),
            Event::<Message>::Message(_) => {}
        });
        KeeperLinks { name: member.name.clone(), urgent, backup, bulk, peer }
    }
}
