//! The keeper's end.

use std::sync::Arc;

use keeper::Input;
use membership::{Configuration, Proposal};
use net::CertIdentity;
use paxos::ShardId;
use serde_json::{Value, json};

use super::{Error, Request};
use crate::host::{CONFIGURATION_SHARD, Host};
use crate::machine::{self, Change};

pub(crate) async fn answer(host: Host, caller: CertIdentity, request: Value) -> Value {
    match serde_json::from_value(request) {
        Ok(Request::Fetch) => json!(fetch(&host, &caller).await),
        Ok(Request::LastHeard) => json!(last_heard(&host, &caller)),
        Ok(Request::Propose(proposal)) => json!(propose(&host, &caller, proposal).await),
        Ok(Request::DeclareLost { shard, acceptors }) => {
            json!(declare_lost(&host, &caller, shard, &acceptors).map_err(Error::Rejected))
        }
        Err(_) => json!(Err::<(), _>(Error::Rejected("the request is malformed".into()))),
    }
}

async fn fetch(host: &Host, caller: &CertIdentity) -> Result<Arc<Configuration>, Error> {
    host.confirm_configuration().await.map_err(unavailable)?;
    last_heard(host, caller)
}

fn last_heard(host: &Host, caller: &CertIdentity) -> Result<Arc<Configuration>, Error> {
    let view = host.identity().view();
    let (Some(committed), Some(configuration)) =
        (view.committed(), view.directory().configuration())
    else {
        return Err(unavailable("the first configuration is not committed yet"));
    };
    caller.administrator(committed).map_err(|error| Error::Rejected(error.to_string()))?;
    Ok(configuration.clone())
}

async fn propose(
    host: &Host,
    caller: &CertIdentity,
    proposal: Proposal,
) -> Result<Configuration, Error> {
    loop {
        let checked_under = fetch(host, caller).await?.version;
        let memberships = host.identity().view().directory().memberships();
        let command = machine::change(checked_under, &Change(proposal.clone(), memberships));
        if let Ok(reply) = host.submit(CONFIGURATION_SHARD, command).await.map_err(unavailable)? {
            return machine::verdict(&reply).map_err(Error::Refused);
        }
    }
}

/// It is for a shard without a leader, so the caller's rights cannot be confirmed first.
fn declare_lost(
    host: &Host,
    caller: &CertIdentity,
    shard: ShardId,
    names: &[String],
) -> Result<(), String> {
    let view = host.identity().view();
    caller.administrator(view.committed_or_file()).map_err(|error| error.to_string())?;
    let keeper = host.shards().remove(&shard);
    let keeper = keeper.ok_or_else(|| format!("this keeper is no member of shard {shard}"))?;
    let status = keeper.status();
    let id_of = |name: &String| {
        let member = status.membership.acceptors.iter().find(|member| member.name == *name);
        member
            .map(|it| it.id)
            .ok_or_else(|| format!("{name:?} is not an acceptor of shard {shard}"))
    };
    let mut lost = names.iter().map(id_of).collect::<Result<Vec<_>, _>>()?;
    lost.sort();
    lost.dedup();
    let budget = view.file().quorums().losses_tolerated();
    if lost.len() > budget {
        return Err(format!("at most {budget} acceptors can be declared lost"));
    }
    keeper.deliver(Input::DeclareLost(lost));
    Ok(())
}

fn unavailable(cause: impl ToString) -> Error {
    Error::Unavailable(cause.to_string())
}
