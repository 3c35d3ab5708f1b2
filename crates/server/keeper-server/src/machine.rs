//! [`Configured`] keeps the configuration in a shard's log, around the embedder's state machine.
//!
//! ```text
//! command:  kind | the version that it was checked under | its client | its connection | body
//! reply:    DONE | the reply          or          OUTDATED | the shard's version
//! ```
//!
//! A command that was checked under an earlier version than the log's is not executed. So rights
//! change at one point in each log, whichever keeper took the request and whatever that had heard.

use bytes::{Buf, Bytes};
use membership::{Configuration, Memberships, Proposal, Refusal};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use store::{ClientId, Pass, Result, StateMachine, Transaction};

use crate::admin::Issued;

/// For a command that no change of rights can forbid.
pub(crate) const ANY_VERSION: u64 = u64::MAX;

const HEADER_BYTES: usize = 21;

/// For the embedder's machine.
const EXECUTE: u8 = 0;
/// Sets the first configuration, unless there is one.
const FOUND: u8 = 1;
/// Copies a committed configuration, unless there is one as late.
const COPY: u8 = 2;
/// Only for the shard that decides the configuration.
const CHANGE: u8 = 3;
/// Has every header dealt afresh.
const PASS_OVER_HEADERS: u8 = 4;
/// These two are for the shard that decides the configuration, and leave its version as it is.
const RECORD_ISSUED: u8 = 5;
const LAST_ISSUED: u8 = 6;

const DONE: u8 = 0;
const OUTDATED: u8 = 1;

pub(crate) struct Configured<M>(pub M);

/// The command had no effect, because the shard has this later version of the configuration.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outdated(pub u64);

/// A command for the embedder's machine, built in place so that a record is copied only once.
#[derive(Clone)]
pub struct Command(pub(crate) Bytes);

impl Command {
    /// `append` adds the body. The client's rights were checked under this version of the configuration.
    pub fn new(client: ClientId, checked_under: u64, append: impl FnOnce(&mut Vec<u8>)) -> Self {
        Self::on_connection(0, client, checked_under, append)
    }

    /// The connections of one client take turns, if they have different numbers.
    pub fn on_connection(
        connection: u32,
        client: ClientId,
        checked_under: u64,
        append: impl FnOnce(&mut Vec<u8>),
    ) -> Self {
        let mut command = header(EXECUTE, checked_under, client).to_vec();
        command[17..].copy_from_slice(&connection.to_be_bytes());
        append(&mut command);
        Self(command.into())
    }

    pub fn body(&self) -> Bytes {
        self.0.slice(HEADER_BYTES..)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Change(pub Proposal, pub Memberships);

pub(crate) fn execute(checked_under: u64, command: &[u8]) -> Bytes {
    encode(EXECUTE, checked_under, command)
}

pub(crate) fn found(first: &Configuration) -> Bytes {
    encode(FOUND, ANY_VERSION, &to_bytes(first))
}

pub(crate) fn copy(committed: &Configuration) -> Bytes {
    encode(COPY, ANY_VERSION, &to_bytes(committed))
}

/// Its reply goes to [`verdict`].
pub(crate) fn change(checked_under: u64, change: &Change) -> Bytes {
    encode(CHANGE, checked_under, &to_bytes(change))
}

pub(crate) fn record_issued(checked_under: u64, issued: &[(String, Issued)]) -> Bytes {
    encode(RECORD_ISSUED, checked_under, &to_bytes(&issued))
}

/// Its reply goes to [`issued`].
pub(crate) fn last_issued(checked_under: u64, subjects: &[String]) -> Bytes {
    encode(LAST_ISSUED, checked_under, &to_bytes(&subjects))
}

pub(crate) fn issued(reply: &[u8]) -> Vec<Option<Issued>> {
    from_keeper(reply)
}

pub(crate) fn pass_over_headers() -> Bytes {
    encode(PASS_OVER_HEADERS, ANY_VERSION, &[])
}

pub(crate) fn client_of(command: &[u8]) -> ClientId {
    ClientId((&command[9..]).get_u64())
}

pub(crate) fn open_reply(mut reply: Bytes) -> Result<Bytes, Outdated> {
    match reply.get_u8() {
        DONE => Ok(reply),
        _ => Err(Outdated(reply.get_u64())),
    }
}

pub(crate) fn verdict(reply: &[u8]) -> Result<Configuration, Refusal> {
    from_keeper(reply)
}

/// Reads the body of the configuration's row.
pub fn configuration(row: &[u8]) -> Configuration {
    from_keeper(row)
}

impl<M: StateMachine> StateMachine for Configured<M> {
    fn execute(&self, mut command: Bytes, transaction: &mut Transaction) -> Result<Bytes> {
        let (kind, checked_under, _client, _connection) =
            (command.get_u8(), command.get_u64(), command.get_u64(), command.get_u32());
        let version = transaction.configuration_version();
        if let Some(later) = version.filter(|&version| version > checked_under) {
            return Ok(reply(OUTDATED, &later.to_be_bytes()));
        }
        match kind {
            EXECUTE => Ok(reply(DONE, &self.0.execute(command, transaction)?)),
            CHANGE => {
                let Change(proposal, memberships) = from_keeper(&command);
                let row = transaction.configuration()?.expect("the sender has read it here");
                let verdict = configuration(&row).change(&proposal, &memberships);
                verdict.iter().for_each(|next| advance_to(next, transaction));
                Ok(reply(DONE, &to_bytes(&verdict)))
            }
            RECORD_ISSUED => {
                for (subject, issued) in from_keeper::<Vec<(String, Issued)>>(&command) {
                    transaction.set_issued(&subject, &to_bytes(&issued));
                }
                Ok(reply(DONE, &[]))
            }
            LAST_ISSUED => {
                let mut each: Vec<Option<Issued>> = Vec::new();
                for subject in from_keeper::<Vec<String>>(&command) {
                    each.push(transaction.issued(&subject)?.map(|it| from_keeper(&it)));
                }
                Ok(reply(DONE, &to_bytes(&each)))
            }
            PASS_OVER_HEADERS => {
                transaction.begin_pass(Pass::Headers);
                Ok(reply(DONE, &[]))
            }
            _ => {
                if kind == COPY || version.is_none() {
                    advance_to(&from_keeper(&command), transaction);
                }
                Ok(reply(DONE, &[]))
            }
        }
    }

    fn connection_of(&self, command: &[u8]) -> u32 {
        (&command[17..]).get_u32()
    }

    fn client_of(&self, command: &[u8]) -> ClientId {
        client_of(command)
    }

    fn visit_values(&self, command: &Bytes, visit: &mut dyn FnMut(dealing::Sealed)) {
        if command[0] == EXECUTE {
            self.0.visit_values(&command.slice(HEADER_BYTES..), visit);
        }
    }

    fn prepare(&self, commands: &[Bytes], transaction: &mut Transaction) -> Result<()> {
        let theirs = commands.iter().filter(|command| command[0] == EXECUTE);
        self.0.prepare(&Vec::from_iter(theirs.map(|it| it.slice(HEADER_BYTES..))), transaction)
    }

    fn derive(&self) -> Option<store::Derive> {
        self.0.derive()
    }

    fn housekeep(&self, transaction: &mut Transaction) -> Result<()> {
        self.0.housekeep(transaction)
    }

    fn stand_still(&self, transaction: &mut Transaction) -> Result<()> {
        self.0.stand_still(transaction)
    }

    fn follow(&self, committed: &store::Snapshot) -> Result<()> {
        self.0.follow(committed)
    }

    fn is_loading(&self) -> bool {
        self.0.is_loading()
    }

    fn history_bytes(&self, transaction: &Transaction) -> Result<u64> {
        self.0.history_bytes(transaction)
    }
}

fn advance_to(configuration: &Configuration, transaction: &mut Transaction) {
    // A shard may skip versions, so it is not enough to ask whether this one wants a pass.
    if transaction.configuration_version() < configuration.redeal_version {
        transaction.begin_pass(Pass::Values);
    }
    if transaction.configuration_version() < Some(configuration.version) {
        transaction.set_configuration(configuration.version, to_bytes(configuration).into());
    }
}

fn encode(kind: u8, checked_under: u64, body: &[u8]) -> Bytes {
    [&header(kind, checked_under, ClientId::default()), body].concat().into()
}

fn header(kind: u8, checked_under: u64, client: ClientId) -> [u8; HEADER_BYTES] {
    let mut header = [kind; HEADER_BYTES];
    header[1..9].copy_from_slice(&checked_under.to_be_bytes());
    header[9..17].copy_from_slice(&client.0.to_be_bytes());
    header
}

fn reply(kind: u8, body: &[u8]) -> Bytes {
    [&[kind], body].concat().into()
}

fn to_bytes(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a Vec has room")
}

fn from_keeper<T: DeserializeOwned>(bytes: &[u8]) -> T {
    postcard::from_bytes(bytes).expect("a keeper of this protocol version encoded it")
}
