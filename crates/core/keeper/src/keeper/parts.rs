//! What a [`Keeper`] is made of. Its methods are in the files beside this one, by topic.

use std::time::Duration;

use paxos::{AcceptorSet, Election, Slot};
use rand::rngs::StdRng;

use super::backoff::Backoff;
use crate::copies::Copies;
use crate::feed::{Followers, Subscription};
use crate::health::Monitor;
use crate::liars::Liars;
use crate::log::Log;
use crate::lost_acceptors::LostAcceptors;
use crate::members::Members;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::pending::{Reads, Refusals, Writes};
use crate::progress::Progress;
use crate::repair::{CatchUpRate, NeedFetcher, ValueFetcher, ValueServer};
use crate::settings::Settings;
use crate::streak::Streak;
use crate::term::Term;

pub struct Keeper {
    pub(super) settings: Settings,
    pub(super) rng: StdRng,
    pub(super) out: Outbox,
    pub(super) log: Log,
    pub(super) copies: Copies,
    pub(super) writes: Writes,
    pub(super) refusals: Refusals,
    pub(super) reads: Reads,
    pub(super) members: Members,
    pub(super) peers: Peers,
    pub(super) followers: Followers,
    pub(super) catch_up_rate: CatchUpRate,
    pub(super) subscription: Subscription,
    pub(super) value_fetcher: ValueFetcher,
    pub(super) need_fetcher: NeedFetcher,
    pub(super) value_server: ValueServer,
    pub(super) progress: Progress,
    pub(super) election: Election,
    pub(super) liars: Liars,
    pub(super) lost_acceptors: LostAcceptors,
    pub(super) health: Monitor,
    pub(super) fitness: Fitness,
    /// Since when it has known of no leader that serves.
    pub(super) unserved_since: Option<Duration>,
    pub(super) started_at: Duration,
    pub(super) probe_at: Duration,
    /// Set to let another keeper try first.
    pub(super) abstain_until: Duration,
    /// See `Keeper::end_term`.
    pub(super) promise_backoff: Backoff,
    pub(super) silence_backoff: Backoff,
    pub(super) retired: bool,
    /// See [`Input::LogHasBegun`](super::Input::LogHasBegun).
    pub(super) log_has_begun: bool,
    /// See [`paxos::Leader::set_unopposed`].
    pub(super) unopposed: Streak,
    /// See [`Heartbeat::incarnation`](crate::messages::Heartbeat::incarnation).
    pub(super) incarnation: u64,
    pub(super) term: Option<Term>,
    pub(super) job_failure: Option<store::Error>,
}

/// What `fitness.rs` remembers.
#[derive(Clone, Copy, Default)]
pub(super) struct Fitness {
    /// Since when its term has lacked values, or been recovering or cramped.
    pub behind_since: Option<Duration>,
    /// Since when its term has lacked votes that the acceptors out of its reach could make up for.
    pub short_since: Option<Duration>,
    /// Since when it has led with a hung disk, and not heard every keeper.
    pub hung_since: Option<Duration>,
    /// The same for a disk that is low on space.
    pub low_since: Option<Duration>,
    /// When it first and last campaigned while it missed a keeper, since it last knew a term to serve.
    pub vain_tries: Option<(Duration, Duration)>,
    /// The size of the values that its last term would have rebuilt next, until it is whole.
    pub wanted_bytes: u64,
    /// Since when its disk has had no room for those, or for the log of a keeper that does not serve.
    pub no_room_since: Option<Duration>,
    /// That has lasted.
    pub is_cramped: bool,
    /// The commit point when it last looked.
    pub committed: Slot,
    /// The acceptors that then answered pings but took no writes, and when that was last seen.
    pub failing: (AcceptorSet, Duration),
    /// It has not been fit since it last left a gap.
    pub has_had_its_turn: bool,
}

/// Borrows all that a term works on, and not the term itself.
macro_rules! context {
    ($keeper:ident, $now:ident) => {
        &mut Context {
            settings: &$keeper.settings,
            log: &mut $keeper.log,
            copies: &$keeper.copies,
            peers: &$keeper.peers,
            liars: &mut $keeper.liars,
            catch_up_rate: &$keeper.catch_up_rate,
            rng: &mut $keeper.rng,
            out: &mut $keeper.out,
            now: $now,
        }
    };
}
pub(super) use context;
