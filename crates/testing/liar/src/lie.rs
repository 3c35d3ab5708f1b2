//! The things that a liar can do. Several may be in force at once.

use strum::VariantArray;

#[derive(Clone, Copy, Debug, PartialEq, Eq, VariantArray)]
pub enum Lie {
    // About anything.
    /// Says nothing.
    Silence,
    /// Says everything late, often just before the keeper would give up on it.
    Delay,
    /// Also repeats old replies, its accomplice's too, as if they belonged to this session.
    Replay,
    /// Puts some other number anywhere in what it sends.
    Garble,
    /// Says that it has lost the session.
    Lost,

    // About who leads.
    /// Says that it has promised a higher ballot, which it makes up.
    Outbid,
    /// The same with a real ballot, from any shard.
    StolenBallot,
    /// Tells standbys that there has been no leader for ages, and that the last has hung up.
    /// Relays no scores.
    Vacant,
    /// Tells standbys, over and over, that a new campaign has just begun. Relays old scores, from
    /// any shard, as new.
    Occupied,

    // About its votes.
    /// Promises, confirms and votes for whoever asks, even a leader that it knows to be deposed.
    Agree,
    /// The same, and stores nothing.
    AgreeWithoutStoring,
    /// Confirms rounds and acknowledges slots and memberships that it has not been asked about yet.
    Overclaim,
    /// Keeps its session alive with the first round that it confirmed in it.
    StaleRound,
    /// Acknowledges only slots that are long past, as if it were for ever catching up.
    Lag,
    /// Reports shares as damaged, so that they are dealt again.
    Damaged,
    LowOnSpace,

    // In a promise.
    Proven,
    /// Claims an empty disk, and so sends no stale keeper onward.
    Wiped,
    /// Denies its last few slots.
    ShortLog,
    /// Claims a log that never ends.
    EndlessLog,
    /// Shows a real opening that is not its own: an old one, a later one, or another shard's.
    /// Also in answer to a probe.
    StolenOpening,
    StolenWatermarks,
    /// Forges a trim point at the end of its log.
    TrimmedToEnd,
    /// Forges a trim point a little below the commit point.
    TrimmedToCommit,
    /// Forges a commit point at the end of its log, or beyond.
    ForgedCommit,
    /// Forges an opening just below the candidate's ballot, with another dealing in every slot.
    /// Also in answer to a probe, with a membership of strangers.
    ForgedOpening,

    // In answer to a fetch.
    /// Sends no shares, as if it had discarded them.
    Withhold,
    /// Sends wrong bytes under right checksums.
    ForgedShares,
    /// Sends real shares of other slots or acceptors, with the tags that were asked for.
    StolenShares,
    /// Sends a great many empty shares.
    EmptyShares,
    /// Sends an answer that covers no slot at all.
    NoProgress,
    /// Never answers, whether shares or fragments are asked for.
    IgnoreFetches,

    // About values.
    /// Sends no fragments, as if it had discarded them.
    WithholdFragments,
    /// Sends wrong or shortened fragments, others' in their place, or some twice or out of order.
    ForgedFragments,
    /// Stores and acknowledges shares without their fragments, and reports no damage.
    DiscardFragments,
    /// Reports no damage, whatever it has lost.
    HideDamage,
    /// Claims a gap that it does not have, so that it is backfilled.
    FalseGap,
    /// Answers fetches of shares, and never those of fragments.
    IgnoreFragmentFetches,

    // More in a promise. They come last, since recorded conversations name a lie by its number.
    /// Says that its last slots, and perhaps more, are displaced shares of some term's dealing.
    FalseDisplaced,
    /// Says that it was wiped, and has yet to be refilled.
    FalseRefill,

    // These cost a keeper time and memory, which only real processes can show.
    /// Sends a burst of small replies after each request.
    Spam,
    /// Sends the largest reply that a link carries after each probe and heartbeat.
    Bloat,
}

impl Lie {
    /// But for the last two, which only real processes can show.
    pub const ALL: [Self; Self::VARIANTS.len() - 2] = *Self::VARIANTS.first_chunk().unwrap();
}
