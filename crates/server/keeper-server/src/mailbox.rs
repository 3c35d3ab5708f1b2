//! The keeper's [`Inbox`], and what keeps it bounded though its channels are not. Clients are bounded
//! by their quotas, and other keepers by their windows. That leaves acceptors, which are not
//! trusted, and the time in which the keeper's thread has no store to work with.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use paxos::{Fragment, MemberId, Reply};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::requests::{self, Request};
use keeper::messages::Message;
use keeper::{Input, Refusal};

/// Other mail waits behind this many for a millisecond or two. An honest acceptor gets here only
/// if the keeper's thread stands still for as many of its syncs.
const REPLIES_MAX: u32 = 2048;
/// Of the kinds that may be of any size. A keeper asks for one at a time.
const LARGE_REPLIES_MAX: u32 = 4;
/// Fragments of up to this size count as a quarter of that, since a keeper asks for nine at a time.
const FRAGMENTS_BYTES_MAX: usize = 4 << 20;
/// A heartbeat's answer that reports more damage than this counts as large.
const DAMAGED_RANGES_MAX: usize = 256;

/// How soon the end of slow work is noticed.
const LOOK_INTERVAL: Duration = Duration::from_millis(5);

pub(crate) struct Inbox {
    pub mail: mpsc::Receiver<Mail>,
    pub requests: requests::Receiver,
}

pub(crate) enum Mail {
    /// Only wakes the thread, because a request has come.
    Wake,
    /// Answered once the keeper may be stopped.
    Retire(oneshot::Sender<()>),
    /// Asks for the store as it is, which may be out of date.
    Look(oneshot::Sender<store::Reader>),
    Input(Input),
    /// Holds its place in a [`ReplyQuota`] until it is taken in.
    Reply {
        from: MemberId,
        reply: Reply,
        _room: OwnedSemaphorePermit,
    },
    /// With the sender's name.
    FromKeeper(Arc<str>, Message),
}

/// The room that one acceptor's replies may take in the mailbox.
pub(crate) struct ReplyQuota {
    owner: MemberId,
    room: Arc<Semaphore>,
}

impl Inbox {
    pub fn open() -> (mpsc::Sender<Mail>, requests::Sender, Self) {
        let (mailbox, mail) = mpsc::channel();
        let woken = mailbox.clone();
        let (sender, requests) = requests::channel(move || _ = woken.send(Mail::Wake));
        (mailbox, sender, Self { mail, requests })
    }
}

impl ReplyQuota {
    pub fn new(owner: MemberId) -> Self {
        Self { owner, room: Arc::new(Semaphore::new(REPLIES_MAX as usize)) }
    }

    /// A reply that does not fit is lost, as any may be.
    pub fn admit(&self, reply: Reply) -> Option<Mail> {
        let is_large = match &reply {
            Reply::Opening(_) | Reply::Promise(_) | Reply::Fetched(..) | Reply::Fragments(..) => {
                true
            }
            Reply::Confirmed(_, confirmed) => confirmed.damaged.len() > DAMAGED_RANGES_MAX,
            Reply::Probed(_)
            | Reply::Accepted { .. }
            | Reply::Outbid { .. }
            | Reply::Lost(_)
            | Reply::Lacks(..) => false,
        };
        let is_page = matches!(&reply, Reply::Fragments(_, it)
            if it.fragments.iter().map(Fragment::weight).sum::<usize>() <= FRAGMENTS_BYTES_MAX);
        let size = if is_large { REPLIES_MAX / LARGE_REPLIES_MAX } else { 1 };
        let size = if is_page { size / 4 } else { size };
        let room = self.room.clone().try_acquire_many_owned(size).ok()?;
        Some(Mail::Reply { from: self.owner, reply, _room: room })
    }
}

/// Waits for the results of `jobs`, drops them, and then does `work` on another thread. Once that has
/// taken `patience`, requests are refused. Peers' messages are lost, as they may always be. Also returns
/// the mail that must wait: orders, news of links, and the outcomes of writes that were sent on before.
pub(crate) fn turn_away_during<T: Send>(
    inbox: &mut Inbox,
    mut jobs: usize,
    patience: Duration,
    work: impl FnOnce() -> T + Send,
) -> (T, Vec<Mail>) {
    let (mut kept, began) = (Vec::new(), Instant::now());
    let mut was_a_result = || {
        if began.elapsed() >= patience {
            inbox.requests.drain().into_iter().for_each(refuse);
        }
        match inbox.mail.recv_timeout(LOOK_INTERVAL) {
            Ok(Mail::Input(Input::Done(_))) => true,
            mail => {
                kept.extend(mail.ok().filter(must_wait));
                false
            }
        }
    };
    while jobs > 0 {
        jobs -= usize::from(was_a_result());
    }
    let result = std::thread::scope(|scope| {
        let worker = match resources::threads::try_spawn(scope, work) {
            Ok(worker) => worker,
            Err(work) => return work(),
        };
        while !worker.is_finished() {
            was_a_result();
        }
        worker.join().expect("a panic aborts the process")
    });
    (result, kept)
}

fn refuse(request: Request) {
    match request {
        Request::Write(_, asker) => asker.answer(Err(Refusal::NoLeader)),
        Request::Read(asker) => asker.answer(Err(Refusal::NoLeader)),
    }
}

fn must_wait(mail: &Mail) -> bool {
    match mail {
        Mail::Retire(_) | Mail::FromKeeper(_, Message::Outcomes(..)) => true,
        Mail::Input(input) => matches!(
            input,
            Input::Learn(_)
                | Input::Dealer(_)
                | Input::KeeperLink { .. }
                | Input::DeclareLost { .. }
                | Input::WithdrawDeclaration
        ),
        Mail::Wake | Mail::Look(_) | Mail::Reply { .. } | Mail::FromKeeper(..) => false,
    }
}

#[cfg(test)]
mod tests {
    use paxos::messages::Fetched;
    use paxos::{Ballot, Incarnation, KeeperId, Session, Slot};
    use tokio::sync::oneshot;

    use super::*;

    #[test]
    fn an_acceptor_that_floods_the_keeper_takes_only_its_own_room() {
        let session = Session { ballot: Ballot::default(), incarnation: Incarnation(1) };
        let fetched = Fetched { slots: Slot(0)..Slot(0), shares: Vec::new() };
        for (reply, most) in [(Reply::Lost(session), 2048), (Reply::Fetched(session, fetched), 4)] {
            let reply_quota = ReplyQuota::new(MemberId(7));
            let mut unread: Vec<_> =
                (0..10_000).filter_map(|_| reply_quota.admit(reply.clone())).collect();
            assert_eq!(unread.len(), most);
            unread.pop();
            assert!(reply_quota.admit(reply).is_some());
        }
    }

    #[test]
    fn while_the_store_is_erased_clients_are_refused_and_nothing_piles_up() {
        let (mailbox, requests, mut inbox) = Inbox::open();
        let reconnected = Mail::Input(Input::AcceptorReconnected(MemberId(1)));
        let linked = Mail::Input(Input::KeeperLink { to: KeeperId(1), is_up: true });
        let erase = || {
            let ((write, written), (read, may_read)) = (reactors::ask(), reactors::ask());
            requests.send(Request::Write("put".into(), write)).unwrap();
            requests.send(Request::Read(read)).unwrap();
            for mail in [reconnected, Mail::Retire(oneshot::channel().0), linked] {
                mailbox.send(mail).unwrap();
            }
            // Once this has given its room back, all mail has been looked at.
            let quota = ReplyQuota::new(MemberId(1));
            mailbox.send(quota.admit(Reply::Probed(Default::default())).unwrap()).unwrap();
            while quota.room.available_permits() < REPLIES_MAX as usize {
                std::thread::yield_now();
            }
            [written.blocking_recv().unwrap().err(), may_read.blocking_recv().unwrap().err()]
        };
        let (refusals, kept) = turn_away_during(&mut inbox, 0, LOOK_INTERVAL, erase);
        assert_eq!(refusals, [Some(Refusal::NoLeader); 2]);
        assert!(
            matches!(kept[..], [Mail::Retire(_), Mail::Input(Input::KeeperLink { .. })])
                && inbox.mail.try_recv().is_err()
        );
    }

    #[test]
    fn a_request_waits_for_a_store_that_is_soon_back() {
        let (_mailbox, requests, mut inbox) = Inbox::open();
        let erase = || {
            requests.send(Request::Write("put".into(), reactors::ask().0)).unwrap();
            std::thread::sleep(LOOK_INTERVAL * 4);
        };
        turn_away_during(&mut inbox, 0, Duration::MAX, erase);
        assert_eq!(inbox.requests.take().len(), 1);
    }
}
