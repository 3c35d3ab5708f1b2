//! An [`Observer`] is one Observe. It tells who leads, and then each new leader and each proclamation.

use std::future::pending;

use bytes::Bytes;
use etcd_proto::{KeyValue, LeaderRequest, LeaderResponse, WatchResponse};
use h2::RecvStream;
use keeper::Refusal;
use prost::Message;
use tonic::Status;

use super::{Election, candidates, with_header};
use crate::answer::SHORT_READ;
use crate::errors;
use crate::grpc::{self, Outgoing, Responder, decode};

struct Observer<'a> {
    election: &'a Election,
    name: Bytes,
    /// Who led at `revision`, up to which all has been told.
    leader: Option<KeyValue>,
    revision: i64,
}

impl Election {
    pub async fn observe(self, call: http::Request<RecvStream>, to: Responder) {
        let Some(mut outgoing) = Outgoing::begin(to, &self.connection.tables) else { return };
        if let Err(status) = self.tell_leaders(call, &mut outgoing).await {
            outgoing.end(status);
        }
    }

    async fn tell_leaders(
        &self,
        call: http::Request<RecvStream>,
        to: &mut Outgoing,
    ) -> Result<(), Status> {
        let (api, quota) = (&self.connection.api, &self.connection.quota);
        let (message, _memory) = self.connection.receive(call, grpc::MESSAGE_BYTES_MAX).await?;
        let LeaderRequest { name } = decode(message)?;
        let found = self.first_look(&name).await?;
        let (leader, revision) = (found.record(0).cloned(), found.revision);
        let mut news = Vec::from_iter(leader.clone().map(|it| (it, revision)));
        let (prefix, _) = candidates(&name);
        let mut observer = Observer { election: self, name, leader, revision };
        loop {
            let bytes = news.iter().map(|it| it.0.encoded_len()).sum();
            let room = std::sync::Arc::new(quota.pages.take(bytes).await?);
            for (kv, revision) in news {
                let header = api.header(api.shard_map.shard_of(&kv.key));
                let response = LeaderResponse { header: None, kv: Some(kv) }.encode_to_vec();
                let response = grpc::holding(with_header(revision, response), room.clone());
                let Some(()) = to.send(&header, response, || false).await else { return Ok(()) };
            }
            drop(room);
            news = tokio::select! {
                news = observer.next_news() => news?,
                () = self.until_cut_off(&prefix) => return Err(errors::refused(Refusal::NoLeader)),
                () = to.abandoned() => return Ok(()),
            };
        }
    }
}

impl Observer<'_> {
    /// Each leader's record with the revision from which it led. There may be none.
    async fn next_news(&mut self) -> Result<Vec<(KeyValue, i64)>, Status> {
        let (election, mut news) = (self.election, Vec::new());
        election.wait(candidates(&self.name), self.revision).await?;
        let page = election.persist(|| self.next_page(), pending()).await?;
        // This also checks the rights to the page.
        let present = election.persist(|| election.leader(&self.name, 0), pending()).await?;
        let mut is_lost = page.canceled;
        for change in page.events.into_iter().filter_map(|it| it.kv) {
            let revision = change.mod_revision;
            let leader = match &self.leader {
                Some(leader) if leader.key != change.key => continue,
                Some(_) if change.version > 0 => Some(change),
                _ => match election
                    .persist(|| election.leader(&self.name, revision), pending())
                    .await
                {
                    Ok(found) => found.record(0).cloned(),
                    Err(error) if error.code() == tonic::Code::OutOfRange => {
                        is_lost = true;
                        break;
                    }
                    Err(error) => return Err(error),
                },
            };
            news.extend(self.advance(leader, revision));
        }
        match is_lost {
            true => news.extend(self.advance(present.record(0).cloned(), present.revision)),
            false => self.revision = self.revision.max(page.header.unwrap_or_default().revision),
        }
        Ok(news)
    }

    fn advance(&mut self, leader: Option<KeyValue>, revision: i64) -> Option<(KeyValue, i64)> {
        let version = |it: &KeyValue| (it.key.clone(), it.mod_revision);
        let is_new = leader.as_ref().map(version) != self.leader.as_ref().map(version);
        (self.leader, self.revision) = (leader, revision);
        self.leader.clone().filter(|_| is_new).map(|it| (it, revision))
    }

    async fn next_page(&self) -> Result<WatchResponse, Status> {
        let quota = &self.election.connection.quota;
        let (source, watch) = self.election.watch(candidates(&self.name), self.revision);
        let room = vec![quota.pages.wait(SHORT_READ.response_bytes).await];
        let page = source.page(&watch, quota, room).await?.response;
        decode(page.into_responses(usize::MAX).pop().ok_or_else(errors::unknown_outcome)?)
    }
}
