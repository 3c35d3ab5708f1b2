//! A [`Rule`] is a safeguard that can be defeated from outside, to show that the check notices.
//! The protocol's own code has no switches.

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Rule {
    /// Without it, every acceptor claims to be proven.
    Admission,
    /// Without it, admission takes one answer fewer: one acceptor's are made up.
    FullAdmission,
    /// Without it, a promise is taken for an answer to the second round too.
    SecondRound,
    /// Without it, a leader answers a read at once.
    ConfirmedReads,
    /// Without it, a read takes one confirmation fewer.
    FullConfirmation,
    /// Without it, one disk more is lost at a time than the quorums tolerate.
    Budget,
    /// Without it, a forged opening verifies.
    SignedOpenings,
    /// Without it, forged watermarks verify.
    SignedWatermarks,
    /// Without it, a forged ballot verifies.
    SignedBallots,
    /// Without it, each keeper has a key of its own.
    OneKey,
    /// Without it, an old opening that a liar replays outranks later ones.
    LatestOpening,
    /// Without it, what was signed in an earlier life names the present one.
    Lives,
    /// Without it, a later term's watermarks pass for an earlier one's.
    LaterTerms,
    /// Without it, the silent are declared lost whoever is lying, so denials are believed.
    DoubtedDenials,
    /// Without it, a forged share passes the seal.
    Seal,
    /// Without it, no keeper has a copy of any batch.
    Copies,
    /// Without it, keepers drop their copies as soon as a term opens.
    Establishment,
    /// Without it, a learner takes over in one step: nobody is sent the joint opening.
    JointStep,
    /// Without it, a new leader takes its first step before anyone has its opening.
    EstablishedTerm,
    /// Without it, votes cast under one step count under the next.
    CurrentOpening,
    /// Without it, a candidate takes a later opening's log, and stays with its own membership.
    LaterMembership,
    /// Without it, a retired acceptor erases its opening with its shares.
    RetiredMemory,
    /// Without it, an acceptor votes past a gap, and is never backfilled.
    Gaps,
    /// Without it, an acceptor that skips to a trim point keeps the fragments that it cannot verify.
    DroppedFragments,
    /// Without it, a share is a vote before the acceptor has stored that its slot is secured.
    StoredWatermarks,
    /// Without it, a leader calls every slot secured, though no standby has it.
    Securing,
    /// Without it, an acceptor takes itself for the fifth holder, whether it has its share or not.
    OwnShare,
    /// Without it, a copy in the leader's own zone secures a slot firmly.
    Zones,
    /// Without it, a slot that is only locally secured commits on the usual number of votes.
    ExtraVote,
    /// Without it, a wiped disk looks merely old once it has been given a share.
    RememberedRefills,
    /// Without it, an acceptor votes before the others have stored that it holds anything.
    NamedVoters,
    /// Without it, witnesses confirm reads as soon as their opening is signed.
    EstablishedWitnesses,
}
