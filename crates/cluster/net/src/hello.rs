//! The first exchange on a connection. It is JSON, so that any two versions can say why they differ.

use std::ops::RangeInclusive;

use bytes::Bytes;
use config::{PROTOCOLS, Role};
use membership::{Replacement, View};
use paxos::{ClusterId, ShardId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::io::{AsyncRead, AsyncWrite};

use crate::frame::{self, Frame};
use crate::{Error, Result};

/// It may propose the largest configuration.
const HELLO_BYTES_MAX: usize = membership::CONFIGURATION_BYTES_MAX + (64 << 10);
/// Any certificate can send a hello. This is room for a list of every client, and for some 3 MiB
/// once decoded. See [`weight`].
const HELLO_WEIGHT_MAX: usize = 64 << 10;
/// JSON can take a hundred times its size once decoded, so an acceptor's answer must be short.
const ACCEPTOR_ANSWER_BYTES_MAX: usize = 8 << 10;
/// Twice what its status says of one shard at most.
const SHARD_STATUS_BYTES_MAX: usize = 512;
/// What its status says of one keeper, besides the name.
const GENERATION_BYTES_MAX: usize = 16;
/// It may hold a configuration, or a status of some kilobytes for each of a thousand shards.
const KEEPER_ANSWER_BYTES_MAX: usize = 32 << 20;
/// A true one is a file's name, and so has no more. A false one ends up in the log.
const CHARTER_CHARS_MAX: usize = 255;

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Purpose {
    /// Answered with the node's status, and nothing more.
    Status,
    /// Answered with the listener's life, or null. Unless the two differ, messages follow both ways.
    Link(Part),
    /// One more connection for the caller's open link. See [`crate::growth`].
    Stream { link: u64, number: u32 },
    /// From an administrator to a keeper. Answered once it has been carried out.
    Request(Value),
    /// From a keeper to an acceptor. Answered, for each, with whether a commit has abandoned it.
    Cancellations(Vec<Replacement>),
}

/// What a link is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Topic {
    Shard(ShardId),
    /// Keepers' calls to each other, about shards that they do not share.
    Calls,
    /// Carries a [`membership::Directory`] whenever the caller's has news.
    Directory,
}

/// One of the connections that make up a link.
#[derive(Clone, Serialize, Deserialize)]
pub struct Part {
    /// Random, and the same on all of them.
    pub link: u64,
    pub index: u8,
    pub count: u8,
    pub topic: Topic,
    /// The caller's. See [`crate::lives`].
    pub life: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct Hello {
    /// The protocol of this connection.
    version: u32,
    /// Whether the caller speaks the one after that too.
    #[serde(default)]
    speaks_next: bool,
    cluster: ClusterId,
    /// See [`config::Cluster::charter`]. Another version may leave it out, and should hear of that first.
    #[serde(default)]
    charter: String,
    /// Its shape may depend on the version.
    purpose: Value,
}

type Answer = std::result::Result<Value, String>;

/// The caller's half.
pub async fn greet(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    view: &View,
    listener: Role,
    purpose: Purpose,
) -> Result<Value> {
    // A command's file may be of any age.
    let version = view.protocol().min(*PROTOCOLS.end());
    let (cluster, speaks_next) = (view.file(), version < *PROTOCOLS.end());
    let status_bytes = match purpose {
        Purpose::Status => {
            let generations = cluster.keepers().map(|it| it.name.len() + GENERATION_BYTES_MAX);
            cluster.shards().len() * SHARD_STATUS_BYTES_MAX + generations.sum::<usize>()
        }
        _ => 0,
    };
    let purpose = serde_json::json!(purpose);
    write(
        stream,
        &Hello { version, speaks_next, cluster: cluster.id, charter: cluster.charter(), purpose },
    )
    .await?;
    let bytes_max = match listener {
        Role::Keeper => KEEPER_ANSWER_BYTES_MAX,
        Role::Acceptor => ACCEPTOR_ANSWER_BYTES_MAX + status_bytes,
    };
    read::<Answer>(stream, bytes_max).await?.map_err(Error::Refused)
}

/// The listener's first half. Also returns the protocol that is in force at the caller.
pub async fn hear(stream: &mut (impl AsyncRead + Unpin), view: &View) -> Result<(Purpose, u32)> {
    let json = frame::read(stream, HELLO_BYTES_MAX).await?;
    if weight(&json) > HELLO_WEIGHT_MAX {
        return Err(Error::TooLarge(json.len()));
    }
    let hello: Hello = serde_json::from_slice(&json).map_err(|_| wire::Malformed)?;
    let cluster = view.file();
    check_protocol(hello.version, hello.speaks_next, view.protocol(), PROTOCOLS)?;
    agree("cluster id", hello.cluster, cluster.id)?;
    let charter = hello.charter.escape_debug().take(CHARTER_CHARS_MAX).collect();
    agree("charter", charter, cluster.charter())?;
    Ok((serde_json::from_value(hello.purpose).map_err(|_| wire::Malformed)?, hello.version))
}

/// The listener's second half.
pub async fn answer(stream: &mut (impl AsyncWrite + Unpin), answer: Answer) -> Result<()> {
    write(stream, &answer).await
}

/// About what `json` takes once decoded, apart from its strings, in items of a list.
fn weight(json: &[u8]) -> usize {
    let (mut is_in_string, mut is_escaped, mut weight) = (false, false, 0);
    for byte in json {
        match byte {
            _ if std::mem::take(&mut is_escaped) => {}
            b'"' => is_in_string = !is_in_string,
            _ if is_in_string => is_escaped = *byte == b'\\',
            b',' => weight += 1,
            b':' => weight += 4,
            b'[' | b'{' => weight += 32,
            _ => {}
        }
    }
    weight
}

/// Either side may be the first to have heard of an upgrade, and the other learns of it by this link.
fn check_protocol(
    offered: u32,
    speaks_next: bool,
    in_force: u32,
    spoken: RangeInclusive<u32>,
) -> Result<()> {
    if spoken.contains(&offered) && offered + u32::from(speaks_next) >= in_force {
        return Ok(());
    }
    let (caller, listener) = (offered.to_string(), in_force.min(*spoken.end()).to_string());
    Err(Error::Mismatch { what: "protocol version", caller, listener })
}

fn agree<T: PartialEq + ToString>(what: &'static str, caller: T, listener: T) -> Result<()> {
    if caller == listener {
        return Ok(());
    }
    Err(Error::Mismatch { what, caller: caller.to_string(), listener: listener.to_string() })
}

async fn write(stream: &mut (impl AsyncWrite + Unpin), value: &impl Serialize) -> Result<()> {
    let json = Bytes::from(serde_json::to_vec(value).expect("all keys are strings"));
    frame::write(stream, &Frame::new(vec![json])?).await
}

async fn read<T: DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin),
    bytes_max: usize,
) -> Result<T> {
    let json = frame::read(stream, bytes_max).await?;
    Ok(serde_json::from_slice(&json).map_err(|_| wire::Malformed)?)
}

#[cfg(test)]
mod tests {
    use config::{Cluster, DevCluster};
    use paxos::Sharing;
    use tokio::io::{join, sink};

    use super::*;

    fn cluster() -> View {
        let dev =
            DevCluster { id: ClusterId(7), base_port: 22000, sharing: Sharing::Ssms, wan: false };
        View::new(Cluster::parse(&dev.to_toml(), "cluster.toml").unwrap())
    }

    #[test]
    fn a_caller_is_heard_if_it_can_speak_what_is_in_force() {
        let hears =
            |offered, next, in_force| check_protocol(offered, next, in_force, 1..=2).is_ok();
        assert!(hears(1, false, 1), "an earlier release, before the upgrade");
        assert!(hears(2, false, 1), "the caller has heard of the upgrade first");
        assert!(hears(1, true, 2), "the listener has");
        assert!(!hears(1, false, 2), "an earlier release, after it");
        assert!(!hears(0, true, 1) && !hears(3, false, 2) && !hears(u32::MAX, true, 2));
    }

    #[tokio::test]
    async fn a_hello_may_be_long_but_may_not_grow_much() {
        let hear_request = async |request: Value| {
            let (mut said, purpose) = (Vec::new(), Purpose::Request(request));
            _ = greet(&mut join(&[][..], &mut said), &cluster(), Role::Keeper, purpose).await;
            hear(&mut &said[..], &cluster()).await
        };
        assert!(hear_request("\"[{,:\\".repeat(100_000).into()).await.is_ok());
        assert!(hear_request(vec!["clinic"; 40_000].into()).await.is_ok());
        let maps = vec![serde_json::json!({ "": "\\" }); 100_000];
        assert!(matches!(hear_request(maps.into()).await, Err(Error::TooLarge(_))));
    }

    #[tokio::test]
    async fn only_a_keepers_answer_may_be_long() {
        let cluster = cluster();
        let mut said = Vec::new();
        answer(&mut said, Ok(vec![0; 10_000].into())).await.unwrap();
        let ask =
            async |role| greet(&mut join(&said[..], sink()), &cluster, role, Purpose::Status).await;
        assert!(ask(Role::Keeper).await.is_ok());
        assert!(matches!(ask(Role::Acceptor).await, Err(Error::TooLarge(_))));
    }
}
