//! A [`Survey`] reconciles what the nodes of one shard say. It needs no leader and no quorum.

use std::collections::BTreeSet;
use std::fmt;

use config::{Cluster, Node, Role, Shard};
use keeper::{AcceptorState, AcceptorStatus, Trouble};
use paxos::{AcceptorId, Member, Membership};
use serde::{Deserialize, Serialize};

use crate::health::backups::BackupReport;
use crate::health::census::{Answer, Census, is_blank};
use crate::health::forecast::Forecast;

pub struct Survey<'a> {
    pub cluster: &'a Cluster,
    pub desired: &'a Cluster,
    pub shard: &'a Shard,
    pub membership: &'a Membership,
    /// Its members: the keepers, then the acceptors by position.
    pub nodes: Vec<Seen<'a>>,
    /// The keepers, members or not, whose clients' writes have lately been refused.
    pub refusing: Vec<(&'a Node, Trouble)>,
    census: &'a Census<'a>,
}

pub struct Seen<'a> {
    pub node: &'a Node,
    /// What the node says, unless the leader knows better.
    pub state: State,
    /// Set if it is a keeper, and reported on this shard.
    pub keeper: Option<keeper::Status>,
    /// Set if it is an acceptor, and reported on this shard.
    pub acceptor: Option<acceptor::Status>,
    /// Whether it is an acceptor that is about to take over a share number.
    pub is_incoming: bool,
    pub answer: &'a Answer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum State {
    Leader,
    Standby,
    Voting,
    CatchingUp,
    Down,
}

impl<'a> Survey<'a> {
    pub fn of(census: &'a Census, shard: &'a Shard) -> Self {
        let membership = census.membership(shard.id);
        let keepers = membership.places().map(|(_, member)| (Role::Keeper, member));
        let acceptors = membership.positions().map(|(_, member)| (Role::Acceptor, member));
        let nodes = keepers.chain(acceptors).map(|(role, member)| {
            let answer = census.answer_of(role, member).expect("every member is included");
            let is_incoming = membership.incoming.as_ref().is_some_and(|it| it.member == *member);
            Seen::new(answer, shard, is_incoming)
        });
        let refusing = census.of_role(Role::Keeper).filter_map(|answer| {
            let said = &answer.said.as_ref().ok()?["refusing"][shard.id.to_string()];
            Some((&answer.node, Trouble::deserialize(said).ok()?))
        });
        let mut survey = Self {
            census,
            cluster: census.cluster,
            desired: census.desired,
            shard,
            membership,
            nodes: nodes.collect(),
            refusing: refusing.collect(),
        };
        let states: Vec<_> = survey.nodes.iter().map(|seen| survey.judge(seen)).collect();
        survey.nodes.iter_mut().zip(states).for_each(|(seen, state)| seen.state = state);
        survey
    }

    pub fn of_role(&self, role: Role) -> impl Iterator<Item = &Seen<'a>> {
        self.nodes.iter().filter(move |seen| seen.node.role == role)
    }

    /// What the keepers that answered said.
    pub fn keepers(&self) -> impl Iterator<Item = (&'a Node, &keeper::Status)> {
        self.nodes.iter().filter_map(|seen| Some((seen.node, seen.keeper.as_ref()?)))
    }

    /// Of the keepers that claim to lead, the one with the highest ballot.
    pub fn leader(&self) -> Option<(&'a Node, &keeper::Status)> {
        let claimants = self.keepers().filter(|(_, status)| status.state == keeper::State::Leader);
        claimants.max_by_key(|(_, status)| status.ballot)
    }

    /// As the leader says. Without one, the most that any keeper holds.
    pub fn live_bytes(&self) -> u64 {
        match self.leader() {
            Some((_, leader)) => leader.live_bytes,
            None => self.keepers().map(|(_, it)| it.live_bytes).max().unwrap_or(0),
        }
    }

    /// As the leader says.
    pub fn history(&self) -> Option<records::History> {
        serde_json::from_value(self.leaders_history()?).ok()
    }

    pub fn backup(&self) -> Option<BackupReport> {
        serde_json::from_value(self.leaders_history()?.get("backup")?.clone()).ok()
    }

    pub fn forecast(&self) -> Option<Forecast> {
        serde_json::from_value(self.leaders_history()?.get("forecast")?.clone()).ok()
    }

    fn leaders_history(&self) -> Option<serde_json::Value> {
        let (leader, _) = self.leader()?;
        let answer = self.census.answers.iter().find(|it| it.node == *leader)?;
        Some(answer.about(self.shard.id)?["history"].clone())
    }

    /// The leader, if it can commit writes.
    pub fn serving_leader(&self) -> Option<(&'a Node, &keeper::Status)> {
        self.leader().filter(|(_, status)| status.waiting_for.is_none())
    }

    pub fn leaders_view(&self, acceptor: &Node) -> Option<&AcceptorStatus> {
        let (_, leader) = self.leader()?;
        let position = position_at(leader, acceptor)?;
        leader.acceptors.iter().find(|view| view.id == position)
    }

    /// Whether the shard may depend on `node`, be it in our reach or not. Only a leader that is
    /// serving without a member can say that it does not.
    pub fn may_use(&self, node: &Node) -> bool {
        let is_heard_by = |said: &keeper::Status| match node.role {
            Role::Keeper => (said.membership.places())
                .any(|(place, it)| it.name == node.name && said.heard_keepers.contains(&place)),
            Role::Acceptor => position_at(said, node).is_some_and(|position| {
                said.acceptors.iter().any(|it| it.id == position && it.state != AcceptorState::Down)
            }),
        };
        self.nodes.iter().any(|seen| seen.node == node)
            && (self.serving_leader().is_none() || self.keepers().any(|(_, it)| is_heard_by(it)))
    }

    /// What any keeper has caught `acceptor` doing. Each knows only what it saw itself.
    pub fn offences(&self, acceptor: &Node) -> impl Iterator<Item = keeper::Offence> {
        self.keepers().flat_map(move |(_, status)| {
            let position = position_at(status, acceptor);
            let liars = status.liars.iter().filter(move |liar| Some(liar.acceptor) == position);
            liars.map(|liar| liar.offence)
        })
    }

    /// The more of what an acceptor tells us and what it has told the leader.
    pub fn damaged_slots(&self, seen: &Seen) -> u64 {
        let own = seen.acceptor.as_ref().map_or(0, |status| status.damaged_slots);
        own.max(self.leaders_view(seen.node).map_or(0, |view| view.damaged_slots))
    }

    /// An acceptor that is damaged or lies still votes, but may be no help in recovering a slot.
    pub fn is_unreliable(&self, seen: &Seen) -> bool {
        self.damaged_slots(seen) > 0 || self.offences(seen.node).next().is_some()
    }

    pub fn is_serving(&self) -> bool {
        self.serving_leader().is_some() && self.spares().is_some() && self.is_configured()
    }

    /// Whether an import or a restore keeps clients out.
    pub fn is_closed(&self) -> bool {
        self.history().is_some_and(|it| it.is_loading)
    }

    /// Whether it has all it needs, is open, and has lately refused no write.
    pub fn serves_clients(&self) -> bool {
        self.is_serving() && !self.is_closed() && self.refusal().is_none()
    }

    /// Until then requests wait, and the next leader would commit its own file instead.
    fn is_configured(&self) -> bool {
        self.census.version_in(self.shard.id).is_some()
    }

    /// Why writes are refused though the shard has all it needs, and where. A keeper that is cut off
    /// from the rest says so in its own line.
    pub fn refusal(&self) -> Option<String> {
        let is_cut_off =
            |node| self.keepers().any(|(it, said)| it == node && said.waiting_for.is_some());
        let mut refusing =
            Vec::from_iter(self.refusing.iter().filter(|(node, _)| !is_cut_off(*node)));
        let leader = self.leader().map(|(node, _)| node);
        refusing.sort_by_key(|(node, _)| Some(*node) != leader);
        let names = Vec::from_iter(refusing.iter().map(|(node, _)| node.name.as_str()));
        Some(format!("{} (at {})", refusing.first()?.1, names.join(", ")))
    }

    fn judge(&self, seen: &Seen) -> State {
        let is_deposed = || self.leader().is_some_and(|(leader, _)| leader != seen.node);
        let is_doubted =
            || self.leaders_view(seen.node).is_some_and(|v| v.state != AcceptorState::Voting);
        match seen.state {
            State::Leader if is_deposed() => State::Standby,
            State::Voting if is_doubted() => State::CatchingUp,
            state => state,
        }
    }

    /// How many acceptors may fail, and how many keepers. Only a node that could stand in is a spare.
    pub fn spares(&self) -> Option<(usize, usize)> {
        let votes = |counts: &dyn Fn(&Seen) -> bool| {
            let acceptors = self.membership.positions().zip(self.of_role(Role::Acceptor));
            let voters = acceptors.filter(|(_, seen)| seen.state == State::Voting && counts(seen));
            self.membership.votes(voters.map(|((position, _), _)| position))
        };
        votes(&|_| true).checked_sub(self.votes_needed())?;
        let is_spare = |seen: &Seen| {
            !self.is_unreliable(seen) && !seen.acceptor.as_ref().is_some_and(|it| it.low_on_space)
        };
        let acceptors = votes(&is_spare).saturating_sub(self.votes_needed());

        let fit = self.keepers().map(|(_, said)| said).filter(|it| !is_blank(it));
        let fit = fit.filter(|it| it.state != keeper::State::CatchingUp && !it.awaits_room);
        let fit = fit.filter(|it| !it.unfit && !it.low_on_space && it.missing_site_key.is_none());
        let spare_from = |said: &keeper::Status| {
            let is_lost =
                |it: &Node| position_at(said, it).is_some_and(|it| said.out_of_reach.contains(&it));
            let sound = votes(&|seen| is_spare(seen) && !is_lost(seen.node));
            sound.checked_sub(self.votes_needed()).or((sound == votes(&is_spare)).then_some(0))
        };
        // A keeper that is needed only once n others have failed may have n fewer acceptors to spare.
        let mut margins = Vec::from_iter(fit.filter_map(spare_from));
        margins.sort_unstable_by(|a, b| b.cmp(a));
        let keepers = margins.iter().enumerate().take_while(|&(n, margin)| margin + n >= acceptors);
        self.keepers().next()?;
        Some((acceptors, keepers.count().saturating_sub(1)))
    }

    fn votes_needed(&self) -> usize {
        let quorums = self.cluster.quorums();
        quorums.acceptors() - quorums.crashes_tolerated()
    }

    /// Why it is not serving.
    pub fn awaited(&self) -> String {
        let down = |role| -> Vec<_> {
            let voters = self.of_role(role).filter(|seen| !seen.is_incoming);
            let down = voters.filter(|seen| seen.state == State::Down);
            down.map(|seen| seen.node.name.as_str()).collect()
        };
        let (keepers, acceptors) = (down(Role::Keeper), down(Role::Acceptor));
        let missing = acceptors.len().saturating_sub(self.cluster.quorums().crashes_tolerated());
        // The others only know that they are waiting for the candidate.
        let candidates = self.keepers().filter(|(_, said)| !said.acceptors.is_empty());
        let mut by_authority = self.leader().into_iter().chain(candidates).chain(self.keepers());
        if keepers.len() == self.membership.places().count() {
            format!("a keeper: {} are all down", keepers.join(", "))
        } else if missing > 0 {
            format!("{missing} of {} to come back", acceptors.join(", "))
        } else if let Some(names) = self.held_up_by_disks() {
            format!(
                "the shard to be open at {}: a disk may be slow, or have no free bytes or inodes",
                names.join(", ")
            )
        } else if let Some(reason) = by_authority.find_map(|(_, said)| self.awaited_by(said)) {
            let objection = self.objection_to_declaring(&self.stalled_on());
            reason + &objection.map(|it| format!("; {it}")).unwrap_or_default()
        } else if self.serving_leader().is_some() && !self.is_configured() {
            "the leader to commit its cluster.toml, as the first version".to_owned()
        } else if self.leader().is_some() {
            format!("{} acceptors to be fit to vote", self.votes_needed())
        } else {
            "the keepers to elect a leader".to_owned()
        }
    }

    /// The nodes that answer but do not have the shard open, if it cannot serve without them.
    pub fn held_up_by_disks(&self) -> Option<Vec<&str>> {
        let is_open = |seen: &Seen| {
            seen.acceptor.is_some() || seen.keeper.as_ref().is_some_and(|it| !is_blank(it))
        };
        let closed_among = |role, needed| {
            let voters = self.of_role(role).filter(|seen| !seen.is_incoming);
            let (open, closed): (Vec<_>, Vec<_>) =
                voters.filter(|seen| seen.state != State::Down).partition(|seen| is_open(seen));
            (open.len() < needed && !closed.is_empty())
                .then(|| closed.iter().map(|seen| seen.node.name.as_str()).collect())
        };
        closed_among(Role::Keeper, 1).or_else(|| closed_among(Role::Acceptor, self.votes_needed()))
    }

    /// What any keeper says of any shard, if it knows of a liar there.
    fn witnesses_of_lies(&self) -> Vec<keeper::Status> {
        let said = self.census.of_role(Role::Keeper).flat_map(|answer| {
            self.cluster.shards().iter().filter_map(|shard| answer.about(shard.id))
        });
        let said = said.filter(|it| it["known_liars"].get(0).is_some());
        said.filter_map(|it| keeper::Status::deserialize(it).ok()).collect()
    }

    /// The acceptors that recovery waits for, if declaring them lost would let it end, and nothing
    /// is known against that.
    pub fn to_declare_lost(&self) -> Vec<String> {
        let stalled_on = self.stalled_on();
        if self.objection_to_declaring(&stalled_on).is_none() { stalled_on } else { Vec::new() }
    }

    /// To declare acceptors lost is to vouch that the others are sound, as far as the budget is spent.
    pub fn objection_to_declaring(&self, lost: &[String]) -> Option<String> {
        let witnesses = if lost.is_empty() { Vec::new() } else { self.witnesses_of_lies() };
        let is_liar = |node: &Node| witnesses.iter().any(|it| it.knows_to_lie(node.member().id));
        let unreliable = self
            .of_role(Role::Acceptor)
            .filter(|seen| !seen.is_incoming && (self.is_unreliable(seen) || is_liar(seen.node)));
        let mut others = BTreeSet::from_iter(unreliable.map(|seen| seen.node.name.clone()));
        others.extend(self.keepers().flat_map(|(_, said)| names(said, &said.faulty)));
        others.retain(|name| !lost.contains(name));
        let budget = self.cluster.quorums().losses_tolerated();
        (!lost.is_empty() && lost.len() + others.len() > budget).then(|| {
            format!(
                "{} cannot be declared lost, because lies or lost data at {} already count against \
                 the budget of {budget}. Bring one back, or salvage with `blindlog recover`",
                lost.join(" and "),
                Vec::from_iter(others).join(", ")
            )
        })
    }

    /// The acceptors that recovery waits for, if declaring them lost would let it end.
    pub fn stalled_on(&self) -> Vec<String> {
        let stalled = self.keepers().filter(|(_, said)| !said.declare_lost.is_empty());
        // A keeper remembers its last campaign, so prefer one that is campaigning now.
        let latest = stalled.max_by_key(|(_, said)| !said.acceptors.is_empty());
        let latest = latest.filter(|_| self.serving_leader().is_none());
        latest.map(|(_, said)| names(said, &said.declare_lost)).unwrap_or_default()
    }

    /// What one keeper waits for, with the names that it does not know.
    pub fn awaited_by(&self, keeper: &keeper::Status) -> Option<String> {
        let mut reason = keeper.waiting_for.clone()?;
        let behind = keeper.acceptors.iter().filter(|view| view.state == AcceptorState::CatchingUp);
        let behind = Vec::from_iter(
            behind.map(|view| view.id).filter(|_| keeper.state == keeper::State::Leader),
        );
        for (what, ids) in [("no answer from", &keeper.unheard), ("still catching up:", &behind)] {
            if !ids.is_empty() {
                reason += &format!("; {what} {}", names(keeper, ids).join(", "));
            }
        }
        Some(reason)
    }
}

/// Each keeper numbers acceptors by the membership that it knows.
fn position_at(keeper: &keeper::Status, acceptor: &Node) -> Option<AcceptorId> {
    let Member { id, .. } = acceptor.member();
    keeper.membership.position_of(id)
}

fn names(keeper: &keeper::Status, positions: &[AcceptorId]) -> Vec<String> {
    let members = positions.iter().filter_map(|&position| keeper.membership.acceptor(position));
    members.map(|member| member.name.clone()).collect()
}

impl<'a> Seen<'a> {
    fn new(answer: &'a Answer, shard: &Shard, is_incoming: bool) -> Self {
        let node = &answer.node;
        let said = |role| answer.about(shard.id).filter(|_| node.role == role);
        let keeper = said(Role::Keeper).and_then(|said| keeper::Status::deserialize(said).ok());
        let acceptor =
            said(Role::Acceptor).and_then(|said| acceptor::Status::deserialize(said).ok());
        let is_retired = acceptor.as_ref().is_some_and(|it| it.retired);
        let state = match (keeper.as_ref().map(|k| k.state), acceptor.as_ref().map(|a| a.state)) {
            (Some(keeper::State::Leader), _) => State::Leader,
            (Some(keeper::State::Standby), _) => State::Standby,
            (_, Some(acceptor::State::Voting)) if !is_retired => State::Voting,
            (None, None) if answer.said.is_err() || answer.about(shard.id).is_some() => State::Down,
            _ => State::CatchingUp,
        };
        Self { node, state, keeper, acceptor, is_incoming, answer }
    }

    /// Whether it is behind, and takes nothing more until its disk has room.
    pub fn awaits_room(&self) -> bool {
        self.state == State::CatchingUp
            && (self.keeper.as_ref().is_some_and(|it| it.awaits_room)
                || self.acceptor.as_ref().is_some_and(|it| it.awaits_room))
    }

    /// An acceptor is shown as catching up until it has taken over.
    pub fn shown_state(&self) -> State {
        if self.is_incoming && self.state == State::Voting { State::CatchingUp } else { self.state }
    }
}

impl State {
    pub fn is_sound(self) -> bool {
        !matches!(self, Self::CatchingUp | Self::Down)
    }
}

impl fmt::Display for State {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}
