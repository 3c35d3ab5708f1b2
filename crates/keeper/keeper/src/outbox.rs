//! What a keeper asks of its driver.

use std::time::Duration;

use bytes::Bytes;
use paxos::{AcceptorId, KeeperId, MemberId, Membership, Opening, Request, Signed, Slot};

use crate::job::{Finished, Job, Lane};
use crate::messages::{Message, Refusal, RequestId};

pub enum Output {
    /// Comes first, and again before any message to a new member: these are the nodes to talk to.
    Membership(Membership),
    /// Every later leader will find this opening. Only now may a node that it leaves out erase
    /// anything.
    Established(Box<Signed<Opening>>),
    ToAcceptor(MemberId, Request),
    ToKeeper(KeeperId, Message),
    Run(Job),
    Wrote(RequestId, Result<Bytes, Refusal>),
    /// On success, any snapshot of the store taken from now on is fresh enough for the read.
    MayRead(RequestId, Result<(), Refusal>),
    /// Always the last. Drop the jobs' results, empty the store, and give the keeper a new one whose
    /// log begins at this slot: see [`Keeper::start_over`](crate::Keeper::start_over).
    StartOver(Slot),
    /// Always the last. The store failed in a way that starting over would not repair.
    Stop(store::Error),
}

pub(crate) struct Outbox {
    id: KeeperId,
    membership: Membership,
    outputs: Vec<Output>,
    /// Messages to this very keeper.
    pub loopback: Vec<Message>,
    pub wake_at: Duration,
}

impl Outbox {
    pub fn new(id: KeeperId, membership: &Membership) -> Self {
        let (membership, loopback) = (membership.clone(), Vec::new());
        let outputs = vec![Output::Membership(membership.clone())];
        Self { id, membership, outputs, loopback, wake_at: Duration::ZERO }
    }

    pub fn set_membership(&mut self, membership: &Membership) {
        self.membership.clone_from(membership);
        self.push(Output::Membership(membership.clone()));
    }

    pub fn request(&mut self, position: AcceptorId, request: Request) {
        if let Some(member) = self.membership.acceptor(position) {
            self.push(Output::ToAcceptor(member.id, request));
        }
    }

    pub fn push(&mut self, output: Output) {
        self.outputs.push(output);
    }

    /// Of all that follows a decision to give up the store, only what concerns clients' writes is kept.
    pub fn take(&mut self) -> Vec<Output> {
        let mut outputs = std::mem::take(&mut self.outputs);
        let is_last = |output: &Output| matches!(output, Output::StartOver(_) | Output::Stop(_));
        if let Some(at) = outputs.iter().position(is_last) {
            let (last, later) = (outputs.remove(at), outputs.split_off(at));
            outputs.extend(later.into_iter().filter(|output| {
                matches!(output, Output::Wrote(..) | Output::ToKeeper(_, Message::Submit { .. }))
            }));
            outputs.push(last);
        }
        outputs
    }

    pub fn send(&mut self, to: KeeperId, message: Message) {
        if to == self.id {
            self.loopback.push(message);
        } else if self.membership.keeper(to).is_some() {
            self.push(Output::ToKeeper(to, message));
        }
    }

    pub fn run(
        &mut self,
        lane: Lane,
        work: impl FnOnce() -> Result<Finished, store::Error> + Send + 'static,
    ) {
        self.push(Output::Run(Job::new(lane, work)));
    }

    /// For a job that is judged by its `progress`, and not by its age.
    pub fn run_long(
        &mut self,
        lane: Lane,
        progress: store::Progress,
        work: impl FnOnce() -> Result<Finished, store::Error> + Send + 'static,
    ) {
        let mut job = Job::new(lane, work);
        job.progress = Some(progress);
        self.push(Output::Run(job));
    }

    /// Whether `at` has come. If not, the keeper will be polled again when it does.
    pub fn is_due(&mut self, at: Duration, now: Duration) -> bool {
        if at > now {
            self.wake_at = self.wake_at.min(at);
        }
        at <= now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A driver that meets a full disk opens the store again, and reads no further output.
    #[test]
    fn a_writer_is_answered_before_the_store_is_given_up() {
        let full = || Output::Stop(std::io::Error::from(std::io::ErrorKind::StorageFull).into());
        let mut out = Outbox::new(KeeperId(0), &Membership::default());
        out.take();
        for output in [full(), Output::Wrote(RequestId(1), Err(Refusal::Busy)), full()] {
            out.push(output);
        }
        assert!(matches!(out.take()[..], [Output::Wrote(..), Output::Stop(_)]));
    }
}
