//! Why a certificate could not be used, or a connection was refused or ended.

use std::io;
use std::path::{Path, PathBuf};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{}: {problem}", path.display())]
    File { path: PathBuf, problem: String },
    #[error("cannot make a certificate: {0}")]
    Issue(#[from] rcgen::Error),
    #[error(
        "nodes would refuse what this CA's key signs for {holder} ({cause}). \
         If the CA's name repeats an attribute, such as DC or OU, give --ca without --ca-key, and \
         have the CA sign requests. If it has name constraints, use another"
    )]
    UnfitAuthority { holder: String, cause: rustls::Error },
    #[error("the configuration has no node named {0}")]
    UnknownNode(String),
    #[error("the configuration has no [[client]] named {0}")]
    UnknownClient(String),
    #[error("cannot listen on {address}: {problem}{}", nat_advice(problem))]
    Bind { address: String, problem: io::Error },
    #[error("the certificate was not issued by blindlog")]
    NoIdentity,
    #[error("expected the certificate of {expected}, found that of {found}")]
    Impostor { expected: String, found: String },
    #[error(
        "the certificate of {name} is of generation {found}, but generation {current} was expected"
    )]
    Generation { name: String, found: u32, current: u32 },
    #[error("the key {key} of {who} has been revoked; `blindlog cert issue` makes another")]
    RevokedKey { who: String, key: config::KeyId },
    #[error("{who} has a certificate of the series {series}, which is not in force; issue another")]
    UnknownSeries { who: String, series: u64 },
    #[error("the certificate of {who} is for another cluster, {cluster}")]
    OtherCluster { who: String, cluster: paxos::ClusterId },
    #[error("{who} may not {what}")]
    Forbidden { who: String, what: &'static str },
    #[error("the caller's {what} is {caller}, but the listener's is {listener}")]
    Mismatch { what: &'static str, caller: String, listener: String },
    /// The text is the peer's, so it is shown escaped, and too short to fill a disk with.
    #[error("refused: {:.300}", .0.escape_debug().to_string().replace("\\'", "'"))]
    Refused(String),
    #[error("one of the two has a data folder from before the cluster was wiped and set up again")]
    OtherLife,
    #[error(
        "{} is from another life of this cluster than most acceptors' folders: the cluster was \
         wiped, and set up again from the same bundles. Nothing has been erased. If theirs is the \
         life to keep, move this folder away and start again",
        .0.display()
    )]
    Disowned(PathBuf),
    #[error("the peer has moved to another address")]
    Moved,
    #[error("the cluster has gone on to another protocol")]
    Upgraded,
    #[error(transparent)]
    Dismissed(#[from] membership::Dismissal),
    #[error("{name} is not serving shard {shard}")]
    NotServing { name: String, shard: paxos::ShardId },
    #[error("too many connections of callers that are not keepers")]
    Crowded,
    #[error("too few descriptors are free for another stream; raise the limit on open files")]
    FewDescriptors,
    #[error("the link that the stream was for has ended")]
    UnknownLink,
    #[error("the peer does not answer")]
    Silent,
    #[error("the peer reads too slowly, and its queue is full")]
    Overflow,
    #[error("a message of {0} bytes is too large")]
    TooLarge(usize),
    #[error(transparent)]
    Malformed(#[from] wire::Malformed),
    #[error(transparent)]
    Tls(#[from] rustls::Error),
    #[error("the peer closed the connection")]
    Closed,
    #[error(transparent)]
    Io(io::Error),
}

fn nat_advice(problem: &io::Error) -> &'static str {
    match problem.kind() {
        io::ErrorKind::AddrNotAvailable => "; behind NAT, give its [[node]] a `listen` address",
        _ => "",
    }
}

impl Error {
    pub(crate) fn file(path: &Path, problem: impl ToString) -> Self {
        Self::File { path: path.to_owned(), problem: problem.to_string() }
    }

    /// Whether the machine answered that no process listens at the address.
    pub fn is_nobody_listening(&self) -> bool {
        matches!(self, Self::Io(error) if error.kind() == io::ErrorKind::ConnectionRefused)
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        if error.kind() == io::ErrorKind::UnexpectedEof { Self::Closed } else { Self::Io(error) }
    }
}
