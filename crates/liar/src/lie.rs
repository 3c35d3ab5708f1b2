//! The things that a liar can do. Several may be in force at once.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    /// Says that it has promised a higher ballot, which it makes up.
    Outbid,
    /// Tells standbys, over and over, that a new campaign has just begun.
    Occupied,
    /// Promises with a trim point at the end of its log.
    TrimmedToEnd,
    /// Promises with a trim point just below the commit point.
    TrimmedToCommit,
    /// Promises with another dealing in every slot, accepted at the highest ballot.
    ForeignChain,
    /// Promises with a log that never ends.
    EndlessChain,
    /// Answers a fetch with a great many empty shares.
    EmptyShares,
    /// Answers a fetch at once, and with no slot at all.
    NoProgress,
}
