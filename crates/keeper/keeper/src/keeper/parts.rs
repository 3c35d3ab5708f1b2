//! What a [`Keeper`] is made of. Its methods are in the files beside this one, by topic.

use std::collections::BTreeMap;
use std::time::Duration;

use paxos::{Ballot, Election, KeeperId, MemberId, Score};
use rand::rngs::StdRng;

use crate::bottleneck::Bottleneck;
use crate::copies::Copies;
use crate::feed::{Followers, Subscription};
use crate::liars::Liars;
use crate::log::Log;
use crate::lost_acceptors::LostAcceptors;
use crate::members::Members;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::pending::{Reads, Refusals, Writes};
use crate::progress::Progress;
use crate::ranking::{Health, Lack, Limits, Probe, Relay, Scorer};
use crate::repair::{CatchUpRate, NeedFetcher, ValueFetcher, ValueServer};
use crate::settings::Settings;
use crate::spread::{Arrivals, RecentValues, Spreader};
use crate::streak::Streak;
use crate::term::Term;
use crate::witness::Witnessing;

pub struct Keeper {
    pub(super) settings: Settings,
    pub(super) rng: StdRng,
    pub(super) out: Outbox,
    pub(super) log: Log,
    pub(super) copies: Copies,
    pub(super) writes: Writes,
    pub(super) spreader: Spreader,
    pub(super) recent_values: RecentValues,
    pub(super) arrivals: Arrivals,
    pub(super) refusals: Refusals,
    pub(super) reads: Reads,
    pub(super) witness: Witnessing,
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
    pub(super) limits: Limits,
    pub(super) probe: Probe,
    pub(super) health: Health,
    pub(super) scorer: Scorer,
    /// Its own, as of the last tick.
    pub(super) score: Score,
    pub(super) relay: Relay,
    /// The scores that it believes of those relayed, and when the acceptors were given them.
    pub(super) relayed: BTreeMap<KeeperId, (Score, Duration)>,
    pub(super) candidacy: Candidacy,
    pub(super) bottleneck: Bottleneck,
    /// Since when it has known of no leader that serves. At a start that lies ahead, since its links
    /// may take seconds to open.
    pub(super) unserved_since: Option<Duration>,
    pub(super) started_at: Duration,
    /// By the probe's clock.
    pub(super) term_begun_at: Duration,
    /// Set to let another keeper try first.
    pub(super) abstain_until: Duration,
    pub(super) retired: bool,
    /// When it last had a term, or a request to answer.
    pub(super) needed_at: Duration,
    /// When the last request arrived.
    pub(super) called_at: Option<Duration>,
    /// See [`Input::LogHasBegun`](super::Input::LogHasBegun).
    pub(super) log_has_begun: bool,
    /// See [`paxos::Leader::set_unopposed`].
    pub(super) unopposed: Streak,
    pub(super) term: Option<Term>,
    pub(super) job_failure: Option<store::Error>,
}

/// What a keeper remembers about who should lead. It outlasts the store.
#[derive(Clone, Copy, Default)]
pub(super) struct Candidacy {
    /// The term that is being ranked, how long a rival has been plainly better, and why.
    pub ranked: Option<Ballot>,
    pub outranked_for: Duration,
    pub lack: Option<Lack>,
    /// How long a leader has served with no such rival.
    pub calm_for: Duration,
    /// See [`Score::vain_terms`].
    pub vain_terms: u8,
    /// The ballot with which it took over from a worse leader, until it serves or steps down.
    pub takeover: Option<Ballot>,
    /// That leader, if it is across a cut, and how often it may yet be deposed anew.
    pub deposed: Option<(MemberId, u8)>,
    /// The size of the values that its last term would have rebuilt next, until it is whole.
    pub wanted_bytes: u64,
}

/// Borrows all that a term works on, and not the term itself.
macro_rules! context {
    ($keeper:ident, $now:ident) => {
        &mut Context {
            settings: &$keeper.settings,
            log: &mut $keeper.log,
            copies: &$keeper.copies,
            recent_values: &mut $keeper.recent_values,
            peers: &$keeper.peers,
            probe: &$keeper.probe,
            liars: &mut $keeper.liars,
            catch_up_rate: &$keeper.catch_up_rate,
            rng: &mut $keeper.rng,
            out: &mut $keeper.out,
            now: $now,
        }
    };
}
pub(super) use context;
