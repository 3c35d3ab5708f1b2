//! [`Contacts`] has the links to other keepers. Those to its [neighbours](crate::neighbours) are
//! always up. Those to another shard's keepers are made at its first call, and closed when it has
//! had none for a while.

use std::collections::{BTreeSet, HashMap};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use config::Role;
use membership::View;
use net::{Identity, Peer};
use parking_lot::RwLock;
use paxos::{Member, ShardId};

use super::Standing;
use super::line::{DIALING_PATIENCE, Line};
use crate::neighbours::{Neighbours, keepers_of};

/// Links to a shard that has had no call for this long are closed.
const IDLE_AFTER: Duration = Duration::from_secs(20);
/// With none of a shard's keepers in reach for this long, its calls no longer wait for one.
const OUTAGE_AFTER: Duration = Duration::from_secs(1);

pub struct Contacts {
    dialer: Dialer,
    state: RwLock<State>,
    /// By shard: whether it has been called since the last review.
    is_called: Box<[AtomicBool]>,
}

#[derive(Clone)]
struct Dialer {
    identity: Identity,
    runtime: tokio::runtime::Handle,
}

#[derive(Default)]
struct State {
    /// Every other keeper.
    members: HashMap<String, Member>,
    neighbours: BTreeSet<String>,
    remotes: HashMap<String, Arc<Remote>>,
    /// The shards to all of whose keepers there are links.
    routes: HashMap<ShardId, Route>,
    /// Whether some link is kept only for the calls that wait on it.
    has_leftovers: bool,
}

struct Route {
    /// `None` if all its keepers are neighbours.
    called_at: Option<Instant>,
    /// `None` once one of its keepers has been in reach.
    dialed_at: Option<Instant>,
    out_of_reach_since: Option<Instant>,
}

/// Two links, so that no flood of answers can break the one that has writes under way.
pub struct Remote {
    peer: Peer,
    dialer: Dialer,
    writes: OnceLock<Line>,
    pub questions: Line,
}

impl Contacts {
    /// Links are kept up by the caller's runtime.
    pub fn new(identity: &Identity) -> Self {
        let is_called = identity.cluster().shards().iter().map(|_| false.into()).collect();
        let (identity, runtime) = (identity.clone(), tokio::runtime::Handle::current());
        Self { dialer: Dialer { identity, runtime }, state: RwLock::default(), is_called }
    }

    /// Dials the keepers of `shard` unless there are links to them, and keeps those open.
    pub fn want(&self, shard: ShardId) {
        let is_called = &self.is_called[usize::from(shard.0)];
        if !is_called.load(Relaxed) {
            is_called.store(true, Relaxed);
        }
        if !self.has_route(shard) {
            let (view, mut state) = (self.dialer.identity.view(), self.state.write());
            let now = Some(Instant::now());
            let route = Route { called_at: now, dialed_at: now, out_of_reach_since: None };
            state.routes.entry(shard).or_insert(route);
            keepers_of(&view, shard).for_each(|name| _ = state.link(&self.dialer, name));
        }
    }

    pub fn has_route(&self, shard: ShardId) -> bool {
        self.state.read().routes.contains_key(&shard)
    }

    /// Whether `shard` is known to have keepers that are dialed only when it is called.
    pub fn is_distant(&self, shard: ShardId) -> bool {
        let state = self.state.read();
        !state.neighbours.is_empty()
            && state.routes.get(&shard).is_none_or(|it| it.called_at.is_some())
    }

    /// Whether the links to `shard` are new, and have not yet had time to open.
    pub fn is_dialing(&self, shard: ShardId) -> bool {
        let dialed_at = self.state.read().routes.get(&shard).and_then(|it| it.dialed_at);
        dialed_at.is_some_and(|at| at.elapsed() < DIALING_PATIENCE)
    }

    pub fn is_outage(&self, shard: ShardId) -> bool {
        let since = self.state.read().routes.get(&shard).and_then(|it| it.out_of_reach_since);
        since.is_some_and(|at| at.elapsed() > OUTAGE_AFTER)
    }

    /// With no leader in sight, a standby holds a request until there is one.
    pub fn best(&self, shard: ShardId) -> Option<(Standing, Arc<Remote>)> {
        self.state.read().best(&self.dialer.identity.view(), shard)
    }

    pub fn get(&self, name: &str) -> Option<Arc<Remote>> {
        self.state.read().remotes.get(name).cloned()
    }

    pub fn neighbours(&self) -> Vec<(String, Arc<Remote>)> {
        let state = self.state.read();
        let remote = |name: &String| Some((name.clone(), state.remotes.get(name)?.clone()));
        state.neighbours.iter().filter_map(remote).collect()
    }

    /// A link that lasts as long as the result does.
    pub fn dial(&self, name: &str) -> Option<Arc<Remote>> {
        self.state.read().members.get(name).map(|it| self.dialer.dial(it))
    }

    /// Takes a new view, or a change of the shards that are `held` here.
    pub fn follow(&self, view: &View, held: &[ShardId]) {
        let all = Neighbours::of(&self.dialer.identity.node().name, view);
        let members = all.ring().iter().map(|it| (it.name.clone(), it.clone())).collect();
        let neighbours = all.keepers_to_follow(held).into_iter().map(String::from).collect();
        let state = &mut *self.state.write();
        (state.members, state.neighbours) = (members, neighbours);
        state.remotes.retain(|name, remote| {
            state.members.get(name).inspect(|it| remote.peer.update(it)).is_some()
        });
        for shard in view.file().shards().iter().map(|it| it.id) {
            let is_near = keepers_of(view, shard)
                .all(|name| state.neighbours.contains(name) || !state.members.contains_key(name));
            let new = Route { called_at: None, dialed_at: None, out_of_reach_since: None };
            if is_near {
                state.routes.entry(shard).or_insert(new).called_at = None;
            } else if let Some(route) = state.routes.get_mut(&shard) {
                route.called_at.get_or_insert_with(Instant::now);
            }
        }
        for name in state.neighbours.clone() {
            state.link(&self.dialer, &name).inspect(|it| _ = it.writes());
        }
        state.relink(&self.dialer, view);
    }

    /// Notes outages, closes idle links, and shows `visit` the others.
    pub fn review(&self, view: &View, visit: impl Fn(&Remote)) {
        let (state, now) = (&mut *self.state.write(), Instant::now());
        let mut routes = std::mem::take(&mut state.routes);
        let count = routes.len();
        routes.retain(|&shard, route| {
            if state.best(view, shard).is_some() {
                (route.dialed_at, route.out_of_reach_since) = (None, None);
            } else {
                route.out_of_reach_since.get_or_insert(now);
            }
            if self.is_called[usize::from(shard.0)].swap(false, Relaxed) {
                route.called_at = route.called_at.and(Some(now));
            }
            route.called_at.is_none_or(|at| now - at < IDLE_AFTER)
        });
        state.routes = routes;
        if state.routes.len() < count || state.has_leftovers {
            state.relink(&self.dialer, view);
        }
        state.remotes.values().for_each(|it| visit(it));
    }
}

impl State {
    fn best(&self, view: &View, shard: ShardId) -> Option<(Standing, Arc<Remote>)> {
        let keepers = keepers_of(view, shard).filter_map(|name| self.remotes.get(name));
        let present = keepers.filter_map(|it| Some((it.standing_in(shard)?, it)));
        present.max_by_key(|(standing, _)| *standing).map(|(standing, it)| (standing, it.clone()))
    }

    fn link(&mut self, dialer: &Dialer, name: &str) -> Option<&Arc<Remote>> {
        let member = self.members.get(name)?;
        Some(self.remotes.entry(name.to_owned()).or_insert_with(|| dialer.dial(member)))
    }

    /// Leaves links to the neighbours, to the keepers of each route, and where a call waits.
    fn relink(&mut self, dialer: &Dialer, view: &View) {
        let routed = BTreeSet::from_iter(self.routes.keys().flat_map(|&it| keepers_of(view, it)));
        routed.iter().for_each(|name| _ = self.link(dialer, name));
        let is_needed = |name: &String| self.neighbours.contains(name) || routed.contains(&**name);
        self.remotes.retain(|name, remote| is_needed(name) || Arc::strong_count(remote) > 1);
        self.has_leftovers = !self.remotes.keys().all(is_needed);
    }
}

impl Dialer {
    fn dial(&self, member: &Member) -> Arc<Remote> {
        let peer = Peer::new(Role::Keeper, member.clone());
        let questions = self.line(&peer);
        Arc::new(Remote { peer, dialer: self.clone(), writes: OnceLock::new(), questions })
    }

    fn line(&self, peer: &Peer) -> Line {
        let _context = self.runtime.enter();
        Line::dial(&self.identity, peer)
    }
}

impl Remote {
    /// It is dialed at the first call, since most standbys are never sent a write.
    pub fn writes(&self) -> &Line {
        self.writes.get_or_init(|| self.dialer.line(&self.peer))
    }

    pub fn standing_in(&self, shard: ShardId) -> Option<Standing> {
        self.questions.state.lock().standings.get(&shard).copied()
    }

    pub fn has_writes_under_way(&self) -> bool {
        self.writes.get().is_some_and(|it| !it.state.lock().is_idle())
    }
}
