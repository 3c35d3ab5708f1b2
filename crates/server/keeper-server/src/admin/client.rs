//! The calling end. It shows `pki/client.pem`, and asks the keepers that the file lists.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::time::Duration;

use config::{Cluster, Node};
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use itertools::Itertools;
use membership::{Configuration, Proposal, Refusal};
use net::Sighting;
use paxos::ShardId;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use super::{Error, Issued, Request, Voucher};

const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// So many keepers are asked for the configuration at once, and twice as many after each interval.
const FIRST_ASKED: u32 = 6;
const ASKING_INTERVAL: Duration = Duration::from_millis(250);
/// Certificates are issued and revoked while keepers are down, so a silent one is not waited for.
const SILENCE_PATIENCE: Duration = Duration::from_secs(2);

/// The committed configuration, no older than any change that was committed before the call. It
/// keeps trying for `patience`.
pub async fn fetch(file: &Cluster, patience: Duration) -> Result<Configuration, Error> {
    let (_, configuration) = find_keeper(file, Instant::now() + patience).await?;
    Ok(configuration)
}

/// As [`net::ask_status`]. A keeper that cannot confirm the caller's rights says only that it is
/// `unconfirmed`.
pub async fn status(file: &Cluster, keeper: &Node) -> net::Result<Value> {
    let answer = net::request(file, keeper, json!(Request::Status(Voucher::make(file)))).await?;
    let answer: Result<_, Error> = serde_json::from_value(answer).map_err(|_| wire::Malformed)?;
    answer.map_err(|error| net::Error::Refused(error.to_string()))
}

/// The latest configuration that one keeper has heard of, which may be old. With the signing key
/// it needs no quorum.
pub async fn last_heard(file: &Cluster, keeper: &Node) -> Result<Configuration, Error> {
    ask(file, keeper, Request::LastHeard(Voucher::make(file))).await
}

/// The latest series of each subject that any keeper has heard of, and will tell.
pub async fn series(file: &Cluster, subjects: &[String]) -> BTreeMap<String, u64> {
    let answers = ask_all::<BTreeMap<_, _>>(file, || Request::Series(subjects.to_vec())).await;
    let mut told = Vec::from_iter(answers.into_iter().flatten());
    // Of a subject's entries, a map keeps the last.
    told.sort();
    told.into_iter().collect()
}

/// Commits that these are their subjects' latest certificates. It tries only once.
pub async fn record_issued(file: &Cluster, issued: Vec<(String, Issued)>) -> Result<(), Error> {
    let (keeper, _) = find_keeper(file, Instant::now()).await?;
    ask(file, keeper, Request::RecordIssued(issued)).await
}

/// What was last [recorded](record_issued) for each of `subjects`, in their order.
pub async fn last_issued(
    file: &Cluster,
    subjects: Vec<String>,
    patience: Duration,
) -> Result<Vec<Option<Issued>>, Error> {
    let deadline = Instant::now() + patience;
    loop {
        let (keeper, _) = find_keeper(file, deadline).await?;
        match ask(file, keeper, Request::LastIssued(subjects.clone())).await {
            Err(Error::Unavailable(_)) if Instant::now() < deadline => sleep(RETRY_PAUSE).await,
            answer => return answer,
        }
    }
}

/// The latest certificate that each of `clients` has shown to each keeper that answers.
pub async fn sightings(file: &Cluster, clients: &[String]) -> Vec<(String, Sighting)> {
    ask_all::<Vec<_>>(file, || Request::Sightings(clients.to_vec())).await.concat()
}

/// Commits `text` as the version after the one that it names, and returns that. If `text` is what
/// is in force already, it returns that version instead. `file` is what the command started from.
pub async fn propose(
    file: &Cluster,
    text: &str,
    patience: Duration,
) -> Result<Configuration, Error> {
    Configuration::check_size_of_text(text).map_err(Error::Refused)?;
    let proposal = Proposal { text: text.to_owned(), origin: origin(file), nonce: rand::random() };
    let (deadline, mut may_have_committed) = (Instant::now() + patience, false);
    let error = loop {
        let keeper = match find_keeper(file, deadline).await {
            Ok((keeper, _)) => keeper,
            Err(error) => break error,
        };
        match ask(file, keeper, Request::Propose(proposal.clone())).await {
            Err(Error::Unavailable(_)) if Instant::now() < deadline => may_have_committed = true,
            Err(Error::Unavailable(cause)) => return Err(Error::Unknown(cause)),
            Err(error) => break error,
            committed => return committed,
        }
        sleep(RETRY_PAUSE).await;
    };
    Err(match error {
        _ if !may_have_committed => error,
        // Ours may be among the versions in between.
        Error::Refused(conflict @ Refusal::Conflict { base, current }) if current > base + 1 => {
            Error::Unknown(conflict.to_string())
        }
        Error::Rejected(cause) | Error::Unavailable(cause) => Error::Unknown(cause),
        error => error,
    })
}

/// Whether `latest` was proposed from this very `file`, by a command that then failed to save it.
pub fn is_own_change(file: &Cluster, latest: &Configuration) -> bool {
    latest.version == file.version + 1 && latest.origin == origin(file)
}

/// Whether `latest` is `text`, as proposed from `file`. Another command may have started from the
/// same file, here or on a like machine.
pub fn is_own_proposal(file: &Cluster, text: &str, latest: &Configuration) -> bool {
    is_own_change(file, latest) && latest.text == config::with_version(text, latest.version)
}

/// Gives one keeper the operator's word that these acceptors' disks are gone. With the signing key
/// it needs no quorum.
pub async fn declare_lost(
    file: &Cluster,
    keeper: &Node,
    shard: ShardId,
    acceptors: Vec<String>,
) -> Result<(), Error> {
    ask(file, keeper, Request::DeclareLost { shard, acceptors, voucher: Voucher::make(file) }).await
}

pub async fn withdraw_declaration(
    file: &Cluster,
    keeper: &Node,
    shard: ShardId,
) -> Result<(), Error> {
    ask(file, keeper, Request::WithdrawDeclaration(shard, Voucher::make(file))).await
}

/// The path counts too, since two administrators may start from the same text.
fn origin(file: &Cluster) -> u64 {
    let path = file.path().canonicalize().unwrap_or_else(|_| file.path().to_owned());
    xxhash_rust::xxh3::xxh3_64(format!("{}\n{}", path.display(), file.text()).as_bytes())
}

/// The first keeper that can confirm the configuration, and that configuration.
async fn find_keeper(file: &Cluster, deadline: Instant) -> Result<(&Node, Configuration), Error> {
    // Each is asked again by itself, so that one which hangs holds up no other.
    let rejection = OnceLock::new();
    let keep_asking = async |keeper| loop {
        match ask(file, keeper, Request::Fetch).await {
            Err(Error::Unavailable(_))
                if Instant::now() < deadline && rejection.get().is_none() =>
            {
                sleep(RETRY_PAUSE).await
            }
            answer => return (keeper, answer),
        }
    };
    // The keepers of shard 0 come first. Any other has to dial those.
    let is_remote = |it: &&Node| !file.shard(crate::CONFIGURATION_SHARD).lists(&it.name);
    let in_turn =
        file.keepers().sorted_by_key(is_remote).zip(0u32..).map(async |(keeper, place)| {
            if let Some(doublings) = (place / FIRST_ASKED).checked_ilog2() {
                sleep(ASKING_INTERVAL * (doublings + 1)).await;
            }
            keep_asking(keeper).await
        });
    let mut answers = FuturesUnordered::from_iter(in_turn);
    let mut causes = Vec::new();
    while let Some((keeper, answer)) = answers.next().await {
        match answer {
            Ok(configuration) => return Ok((keeper, configuration)),
            Err(Error::Unavailable(cause)) => causes.push(format!("{}: {cause}", keeper.name)),
            // That keeper may be out of date, so the others still get one try.
            Err(error) => _ = rejection.set(error.to_string()),
        }
    }
    Err(rejection.get().cloned().map_or(Error::Unavailable(causes.join("; ")), Error::Rejected))
}

/// The answers of those keepers that give one soon.
async fn ask_all<T: DeserializeOwned>(file: &Cluster, request: impl Fn() -> Request) -> Vec<T> {
    let asked = file.keepers().map(async |keeper| {
        timeout(SILENCE_PATIENCE, ask(file, keeper, request())).await.ok()?.ok()
    });
    join_all(asked).await.into_iter().flatten().collect()
}

async fn ask<T: DeserializeOwned>(
    file: &Cluster,
    keeper: &Node,
    request: Request,
) -> Result<T, Error> {
    let asking = net::request(file, keeper, json!(request));
    let answer = timeout(file.tuning.request_timeout * 2, asking).await;
    match answer.unwrap_or(Err(net::Error::Silent)) {
        Ok(answer) => serde_json::from_value(answer)
            .unwrap_or_else(|error| Err(Error::Unavailable(error.to_string()))),
        Err(error @ (net::Error::File { .. } | net::Error::Refused(_))) => {
            Err(Error::Rejected(error.to_string()))
        }
        Err(error) => Err(Error::Unavailable(error.to_string())),
    }
}

#[cfg(test)]
mod tests {
    use config::DevCluster;
    use paxos::{ClusterId, Sharing};

    use super::*;

    #[test]
    fn another_change_to_the_same_file_is_not_taken_for_ours() {
        let dev =
            DevCluster { id: ClusterId(7), base_port: 22000, sharing: Sharing::Ssms, wan: false };
        let file = Cluster::parse(&dev.to_toml(), "cluster.toml").unwrap();
        let [ours, theirs] = ["ours", "theirs"].map(|it| format!("{}# {it}\n", file.text()));
        let proposal = Proposal { text: theirs.clone(), origin: origin(&file), nonce: 1 };
        let latest = Configuration::first(&file).change(&proposal, &Default::default()).unwrap();
        assert!(is_own_proposal(&file, &theirs, &latest));
        assert!(!is_own_proposal(&file, &ours, &latest));
    }
}
