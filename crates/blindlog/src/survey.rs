//! Asks every node how it is, and reconciles their answers. It needs no leader and no quorum.

use std::fmt;
use std::time::Duration;

use config::{Cluster, Node, Role};
use futures_util::future::join_all;
use keeper::{AcceptorState, AcceptorStatus};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::output::counted;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Survey<'a> {
    pub cluster: &'a Cluster,
    pub nodes: Vec<Seen<'a>>,
}

pub struct Seen<'a> {
    pub node: &'a Node,
    /// What the node says, unless the leader knows better.
    pub state: State,
    /// Set if it is a keeper, and answered.
    pub keeper: Option<keeper::Status>,
    /// Set if it is an acceptor, and answered.
    pub acceptor: Option<acceptor::Status>,
    /// All that the node said, or why it said nothing.
    pub answer: net::Result<Value>,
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
    pub async fn take(cluster: &'a Cluster) -> Self {
        let answers = join_all(cluster.nodes().iter().map(async |node| {
            let answer = tokio::time::timeout(ANSWER_TIMEOUT, net::ask_status(cluster, node));
            answer.await.unwrap_or(Err(net::Error::Silent))
        }));
        Self::of(cluster, answers.await)
    }

    pub fn of(cluster: &'a Cluster, answers: Vec<net::Result<Value>>) -> Self {
        let nodes = cluster.nodes().iter().zip(answers).map(Seen::new).collect();
        let mut survey = Self { cluster, nodes };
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

    /// The leader, if it can commit writes.
    pub fn serving_leader(&self) -> Option<(&'a Node, &keeper::Status)> {
        self.leader().filter(|(_, status)| status.waiting_for.is_none())
    }

    pub fn leaders_view(&self, acceptor: &Node) -> Option<&AcceptorStatus> {
        self.leader()?.1.acceptors.iter().find(|view| Some(view.id) == acceptor.share)
    }

    /// How many more machines, whichever they are, may fail. `None` if too many already have.
    pub fn failures_to_spare(&self) -> Option<usize> {
        self.spares().map(|(acceptors, keepers)| acceptors.min(keepers))
    }

    /// One line: how much more the cluster can take, or what it waits for.
    pub fn verdict(&self) -> String {
        let (Some(_), Some((acceptors, keepers))) = (self.serving_leader(), self.spares()) else {
            return format!("Waiting for {}.", self.awaited());
        };
        let margin = match acceptors.min(keepers) {
            0 => "one more failure could stop it".to_owned(),
            spare => format!("it can take {}", counted(spare, "more failure")),
        };
        let spares = [counted(acceptors, "acceptor"), counted(keepers, "keeper")].join(" and ");
        format!("The cluster is serving, and {margin} ({spares} to spare).")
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

    fn spares(&self) -> Option<(usize, usize)> {
        let voters = || self.nodes.iter().filter(|seen| seen.state == State::Voting);
        let damaged = voters().filter(|seen| seen.damaged_slots() > 0).count();
        // A damaged acceptor still votes, but may be no help in recovering a slot.
        let acceptors = voters().count().checked_sub(self.votes_needed())?.saturating_sub(damaged);
        Some((acceptors, self.keepers().count().checked_sub(1)?))
    }

    fn votes_needed(&self) -> usize {
        let quorums = self.cluster.quorums();
        quorums.acceptors() - quorums.crashes_tolerated()
    }

    fn awaited(&self) -> String {
        let down = |role| -> Vec<_> {
            let down = self.of_role(role).filter(|seen| seen.state == State::Down);
            down.map(|seen| seen.node.name.as_str()).collect()
        };
        let (keepers, acceptors) = (down(Role::Keeper), down(Role::Acceptor));
        let missing = acceptors.len().saturating_sub(self.cluster.quorums().crashes_tolerated());
        let mut by_authority = self.leader().into_iter().chain(self.keepers());
        if keepers.len() == self.cluster.keepers().count() {
            format!("a keeper: {} are all down", keepers.join(", "))
        } else if missing > 0 {
            format!("{missing} of {} to come back", acceptors.join(", "))
        } else if let Some(reason) = by_authority.find_map(|(_, said)| said.waiting_for.clone()) {
            reason
        } else if self.leader().is_some() {
            format!("{} acceptors to be fit to vote", self.votes_needed())
        } else {
            "the keepers to elect a leader".to_owned()
        }
    }
}

impl<'a> Seen<'a> {
    /// The generation of `node` that this one admits.
    pub fn generation_of(&self, node: &Node) -> Option<u64> {
        self.answer.as_ref().ok()?["generations"][&node.name].as_u64()
    }

    pub fn damaged_slots(&self) -> u64 {
        self.acceptor.as_ref().map_or(0, |status| status.damaged_slots)
    }

    fn new((node, mut answer): (&'a Node, net::Result<Value>)) -> Self {
        let said = |role| answer.as_ref().ok().filter(|_| node.role == role);
        let keeper = said(Role::Keeper).and_then(|said| keeper::Status::deserialize(said).ok());
        let acceptor =
            said(Role::Acceptor).and_then(|said| acceptor::Status::deserialize(said).ok());
        let state = match (keeper.as_ref().map(|k| k.state), acceptor.as_ref().map(|a| a.state)) {
            (Some(keeper::State::Leader), _) => State::Leader,
            (Some(keeper::State::Standby), _) => State::Standby,
            (_, Some(acceptor::State::Voting)) => State::Voting,
            (None, None) => {
                answer = answer.and(Err(wire::Malformed.into()));
                State::Down
            }
            _ => State::CatchingUp,
        };
        Self { node, state, keeper, acceptor, answer }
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

#[cfg(test)]
mod tests {
    use config::DevCluster;
    use paxos::{AcceptorId, ClusterId, Sharing};
    use serde_json::json;

    use super::*;

    /// Surveys a healthy cluster after `change` has edited its answers, where null means silence.
    fn survey(change: impl FnOnce(&mut [Value])) -> (Vec<State>, String) {
        let dev = DevCluster { id: ClusterId(1), base_port: 1, sharing: Sharing::Ssms, wan: false };
        let cluster = Cluster::parse(&dev.to_toml(), "cluster.toml").unwrap();
        let voter = acceptor::Status { state: acceptor::State::Voting, ..Default::default() };
        let standby = keeper::Status { state: keeper::State::Standby, ..Default::default() };
        let views = (1..=7).map(|id| AcceptorStatus {
            id: AcceptorId(id),
            state: AcceptorState::Voting,
            lag: Default::default(),
            damaged_slots: 0,
            forged_shares: 0,
        });
        let (state, acceptors) = (keeper::State::Leader, views.collect());
        let leader = keeper::Status { state, ballot: 4, acceptors, ..Default::default() };
        let mut answers = vec![json!(leader), json!(standby), json!(standby)];
        answers.resize(10, json!(voter));
        change(&mut answers);
        let heard =
            |answer: Value| if answer.is_null() { Err(net::Error::Silent) } else { Ok(answer) };
        let survey = Survey::of(&cluster, answers.into_iter().map(heard).collect());
        (survey.nodes.iter().map(|seen| seen.state).collect(), survey.verdict())
    }

    #[test]
    fn only_the_latest_leader_is_believed() {
        let (states, _) = survey(|answers| {
            answers[1] = answers[0].clone();
            answers[1]["ballot"] = json!(3);
            answers[1]["acceptors"][0]["state"] = json!("down");
            answers[0]["acceptors"][1]["state"] = json!("catching-up");
            answers[5]["state"] = json!("catching-up");
            answers[6] = answers[0].clone();
        });
        use State::*;
        assert_eq!(states[..7], [Leader, Standby, Standby, Voting, CatchingUp, CatchingUp, Down]);
    }

    #[test]
    fn the_verdict_counts_the_scarcer_role() {
        let verdict = |down: &[usize]| {
            survey(|answers| down.iter().for_each(|&at| answers[at] = Value::Null)).1
        };
        assert!(verdict(&[]).contains("can take 2 more failures"));
        assert!(verdict(&[1]).contains("can take 1 more failure (2 acceptors and 1 keeper"));
        assert!(verdict(&[8, 9]).contains("one more failure could stop it"));
        assert!(
            verdict(&[7, 8, 9]).contains("Waiting for 1 of acceptor-5, acceptor-6, acceptor-7")
        );
        assert!(verdict(&[0]).contains("Waiting for the keepers to elect"));
        assert!(verdict(&[0, 1, 2]).contains("Waiting for a keeper"));
        let (_, damaged) = survey(|answers| answers[4]["damaged_slots"] = json!(1));
        assert!(damaged.contains("can take 1 more failure"));
    }
}
