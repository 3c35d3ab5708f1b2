//! The keeper's end.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keeper::Input;
use membership::{Configuration, Proposal};
use net::{CertIdentity, Sighting};
use paxos::ShardId;
use serde_json::{Value, json};
use tokio::time::timeout;
use trail::{Call, Ending, Outcome};

use super::{Error, Issued, Request, Voucher};
use crate::host::{CONFIGURATION_SHARD, Host};
use crate::machine::{self, Change};

/// `blindlog status` takes a node that is silent for a second to be down.
const CONFIRM_PATIENCE: Duration = Duration::from_millis(600);
/// `blindlog declare-lost` renews it every 0.3 s, plus two calls of three round trips each.
const DECLARATION_VALIDITY: Duration = Duration::from_secs(3);
/// A subject is part of a key in the store, and those are bounded.
const SUBJECT_BYTES_MAX: usize = 1024;

pub(crate) async fn answer(host: Host, caller: CertIdentity, request: Value) -> Value {
    host.identity().note_sighting(&caller);
    let (book, request) = (host.book_of(&caller), serde_json::from_value(request));
    let method = match &request {
        Ok(Request::Propose(_)) => "Configure",
        Ok(Request::RecordIssued(_)) => "IssueCertificates",
        Ok(Request::DeclareLost { .. }) => "DeclareLost",
        _ => return carry_out(host, caller, request).await,
    };
    let mut entry = book.begin(&Call { method, ..Call::default() });
    let answer = carry_out(host.clone(), caller.clone(), request).await;
    let outcome = match answer.get("Ok") {
        Some(_) => Outcome::Ok,
        None if check_rights(&host, &caller).is_err() => Outcome::Denied,
        None if answer["Err"].get("Unavailable").is_some() => Outcome::Unknown,
        None => Outcome::Failed,
    };
    let revision = answer["Ok"]["version"].as_i64().unwrap_or(0);
    entry.end(Ending { revision, ..Ending::of(outcome) });
    answer
}

async fn carry_out(
    host: Host,
    caller: CertIdentity,
    request: serde_json::Result<Request>,
) -> Value {
    let admit = async |voucher| admit(&host, &caller, voucher).await;
    match request {
        Ok(Request::Fetch) => json!(fetch(&host, &caller).await),
        Ok(Request::Propose(proposal)) => json!(propose(&host, &caller, proposal).await),
        Ok(Request::Series(subjects)) => json!(Ok::<_, Error>(series(&host, &caller, subjects))),
        Ok(Request::RecordIssued(issued)) => json!(record_issued(&host, &caller, issued).await),
        Ok(Request::LastIssued(subjects)) => {
            let reply = execute(&host, &caller, |it| machine::last_issued(it, &subjects)).await;
            json!(reply.map(|it| machine::issued(&it)))
        }
        Ok(Request::Sightings(clients)) => json!(sightings(&host, &caller, clients)),
        Ok(Request::Status(voucher)) => json!(match admit(voucher).await {
            Ok(()) => Ok(host.identity().add_to_status(host.status())),
            Err(Error::Unconfirmed) => Ok(json!({ "shards": {}, "unconfirmed": true })),
            Err(error) => Err(error),
        }),
        Ok(Request::LastHeard(voucher)) => json!(admit(voucher).await.and_then(|()| latest(&host))),
        Ok(Request::DeclareLost { shard, acceptors, voucher }) => {
            let declare = |()| declare_lost(&host, shard, &acceptors).map_err(Error::Rejected);
            json!(admit(voucher).await.and_then(declare))
        }
        Ok(Request::WithdrawDeclaration(shard, voucher)) => json!(admit(voucher).await.map(|()| {
            if let Some(keeper) = host.shards().remove(&shard) {
                keeper.deliver(Input::WithdrawDeclaration);
            }
        })),
        Err(_) => json!(Err::<(), _>(Error::Rejected("the request is malformed".into()))),
    }
}

/// For the requests that an outage calls for.
async fn admit(host: &Host, caller: &CertIdentity, voucher: Option<Voucher>) -> Result<(), Error> {
    check_rights(host, caller)?;
    if voucher.is_some_and(|it| it.is_for(caller.key, host.identity().view().file())) {
        return Ok(());
    }
    match timeout(CONFIRM_PATIENCE, host.confirm_rights()).await {
        Ok(Ok(())) => check_rights(host, caller),
        _ => Err(Error::Unconfirmed),
    }
}

fn check_rights(host: &Host, caller: &CertIdentity) -> Result<(), Error> {
    let verdict = caller.administrator(&host.identity().view());
    verdict.map_err(|error| Error::Rejected(error.to_string()))
}

async fn fetch(host: &Host, caller: &CertIdentity) -> Result<Arc<Configuration>, Error> {
    host.confirm_configuration(CONFIGURATION_SHARD).await.map_err(unavailable)?;
    // In this order, so that the rights are no older than the version that a proposal names.
    let configuration = latest(host)?;
    check_rights(host, caller).map(|()| configuration)
}

/// Anyone is told its own, so that an old folder whose certificate was revoked can issue another.
fn series(host: &Host, caller: &CertIdentity, subjects: Vec<String>) -> BTreeMap<String, u64> {
    let (view, administers) = (host.identity().view(), check_rights(host, caller).is_ok());
    let known = subjects.into_iter().filter(|it| administers || *it == caller.bearer.subject());
    known.filter_map(|it| Some((it.clone(), view.committed()?.series_of(&it)))).collect()
}

fn sightings(
    host: &Host,
    caller: &CertIdentity,
    clients: Vec<String>,
) -> Result<Vec<(String, Sighting)>, Error> {
    check_rights(host, caller)?;
    let seen = |client: String| host.identity().sighting_of(&client).map(|it| (client, it));
    Ok(clients.into_iter().filter_map(seen).collect())
}

fn latest(host: &Host) -> Result<Arc<Configuration>, Error> {
    let configuration = host.identity().view().directory().configuration().cloned();
    configuration.ok_or_else(|| unavailable("the first configuration is not committed yet"))
}

async fn propose(
    host: &Host,
    caller: &CertIdentity,
    proposal: Proposal,
) -> Result<Configuration, Error> {
    let reply = execute(host, caller, |checked_under| {
        let memberships = host.identity().view().directory().memberships();
        machine::change(checked_under, &Change(proposal.clone(), memberships))
    });
    machine::verdict(&reply.await?).map_err(Error::Refused)
}

async fn record_issued(
    host: &Host,
    caller: &CertIdentity,
    issued: Vec<(String, Issued)>,
) -> Result<(), Error> {
    if issued.iter().any(|(subject, _)| subject.len() > SUBJECT_BYTES_MAX) {
        return Err(Error::Rejected("a name is too long".into()));
    }
    execute(host, caller, |it| machine::record_issued(it, &issued)).await.map(drop)
}

/// `command` is given the version under which the caller's rights were checked.
async fn execute(
    host: &Host,
    caller: &CertIdentity,
    command: impl Fn(u64) -> Bytes,
) -> Result<Bytes, Error> {
    loop {
        let command = command(fetch(host, caller).await?.version);
        if let Ok(reply) = host.submit(CONFIGURATION_SHARD, command).await.map_err(unavailable)? {
            return Ok(reply);
        }
    }
}

fn declare_lost(host: &Host, shard: ShardId, names: &[String]) -> Result<(), String> {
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
    let budget = host.identity().cluster().quorums().losses_tolerated();
    if lost.len() > budget {
        return Err(format!("at most {budget} acceptors can be declared lost"));
    }
    let statuses = Vec::from_iter(host.shards().into_values().map(|it| it.status()));
    let faulty = status.membership.positions().filter(|(position, member)| {
        status.faulty.contains(position)
            || status.membership.acceptors.contains(member)
                && statuses.iter().any(|it| it.knows_to_lie(member.id))
    });
    let faulty = faulty.map(|(_, member)| member);
    let others = Vec::from_iter(faulty.filter(|it| !lost.contains(&it.id)).map(|it| &*it.name));
    if lost.len() + others.len() > budget {
        return Err(format!("the budget of {budget} is already spent on {}", others.join(", ")));
    }
    keeper.deliver(Input::DeclareLost { lost, validity: DECLARATION_VALIDITY });
    Ok(())
}

fn unavailable(cause: impl ToString) -> Error {
    Error::Unavailable(cause.to_string())
}
