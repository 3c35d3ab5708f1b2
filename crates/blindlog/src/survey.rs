//! Asks every node how it is, and reconciles their answers. It needs no leader and no quorum.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use config::{Cluster, Node, Role};
use futures_util::future::join_all;
use paxos::{KeeperId, Slot};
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
    /// Empty if the node is down.
    pub report: Report,
    /// All that the node said, or why it said nothing.
    pub answer: net::Result<Value>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum State {
    Leader,
    Standby,
    Voting,
    CatchingUp,
    #[default]
    Down,
}

/// The parts of a keeper's or an acceptor's status that commands act on.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Report {
    pub state: State,
    pub generations: BTreeMap<String, u32>,
    /// The bound of the slots that the node holds.
    #[serde(alias = "applied")]
    pub end: Slot,
    #[serde(alias = "log_bytes")]
    pub disk_bytes: u64,
    pub low_on_space: bool,
    pub damaged_slots: u64,

    // From keepers only.
    pub leader: Option<KeeperId>,
    pub ballot: u64,
    pub trim: Slot,
    pub committed: Slot,
    pub waiting_for: Option<String>,
    pub seconds_left: Option<f64>,
    /// From a leader only, by share number.
    pub acceptors: Vec<AcceptorView>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct AcceptorView {
    pub state: State,
    pub lag: u64,
    pub seconds_left: Option<f64>,
}

impl<'a> Survey<'a> {
    pub async fn take(cluster: &'a Cluster) -> Self {
        let answers = join_all(cluster.nodes().iter().map(async |node| {
            let answer = tokio::time::timeout(ANSWER_TIMEOUT, net::ask_status(cluster, node));
            answer.await.unwrap_or(Err(net::Error::Silent))
        }));
        Self::of(cluster, answers.await)
    }

    fn of(cluster: &'a Cluster, answers: Vec<net::Result<Value>>) -> Self {
        let nodes = cluster.nodes().iter().zip(answers).map(Seen::new).collect();
        let mut survey = Self { cluster, nodes };
        let states: Vec<_> = survey.nodes.iter().map(|seen| survey.judge(seen)).collect();
        survey.nodes.iter_mut().zip(states).for_each(|(seen, state)| seen.state = state);
        survey
    }

    pub fn of_role(&self, role: Role) -> impl Iterator<Item = &Seen<'a>> {
        self.nodes.iter().filter(move |seen| seen.node.role == role)
    }

    /// Of the keepers that claim to lead, the one with the highest ballot.
    pub fn leader(&self) -> Option<&Seen<'a>> {
        let claimants = self.of_role(Role::Keeper).filter(|seen| seen.state == State::Leader);
        claimants.max_by_key(|seen| seen.report.ballot)
    }

    /// The leader, if it can commit writes.
    pub fn serving_leader(&self) -> Option<&Seen<'a>> {
        self.leader().filter(|leader| leader.report.waiting_for.is_none())
    }

    pub fn leaders_view(&self, acceptor: &Node) -> Option<&AcceptorView> {
        self.leader()?.report.acceptors.get(acceptor.share?.index())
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
        let is_deposed = || self.leader().is_some_and(|leader| leader.node != seen.node);
        let is_doubted = || self.leaders_view(seen.node).is_some_and(|v| v.state != State::Voting);
        match seen.state {
            State::Leader if is_deposed() => State::Standby,
            State::Voting if is_doubted() => State::CatchingUp,
            state => state,
        }
    }

    fn spares(&self) -> Option<(usize, usize)> {
        let voters = self.of_role(Role::Acceptor).filter(|seen| seen.state == State::Voting);
        let (voting, damaged) = voters.fold((0, 0), |(voting, damaged), seen| {
            (voting + 1, damaged + usize::from(seen.report.damaged_slots > 0))
        });
        let keepers = self.of_role(Role::Keeper).filter(|seen| seen.state != State::Down).count();
        // A damaged acceptor still votes, but may be no help in recovering a slot.
        let acceptors = usize::checked_sub(voting, self.votes_needed())?.saturating_sub(damaged);
        Some((acceptors, keepers.checked_sub(1)?))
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
        let mut by_authority = self.leader().into_iter().chain(self.of_role(Role::Keeper));
        if keepers.len() == self.cluster.keepers().count() {
            format!("a keeper: {} are all down", keepers.join(", "))
        } else if missing > 0 {
            format!("{missing} of {} to come back", acceptors.join(", "))
        } else if let Some(reason) = by_authority.find_map(|seen| seen.report.waiting_for.clone()) {
            reason
        } else if self.leader().is_some() {
            format!("{} acceptors to be fit to vote", self.votes_needed())
        } else {
            "the keepers to elect a leader".to_owned()
        }
    }
}

impl<'a> Seen<'a> {
    fn new((node, answer): (&'a Node, net::Result<Value>)) -> Self {
        let read = |value: Value| match Report::deserialize(&value) {
            Ok(report) if report.state.fits(node.role) => Ok((report, value)),
            _ => Err(net::Error::Malformed(wire::Malformed)),
        };
        match answer.and_then(read) {
            Ok((report, value)) => Self { node, state: report.state, report, answer: Ok(value) },
            Err(error) => {
                Self { node, state: State::Down, report: Report::default(), answer: Err(error) }
            }
        }
    }
}

impl State {
    pub fn is_sound(self) -> bool {
        !matches!(self, Self::CatchingUp | Self::Down)
    }

    fn fits(self, role: Role) -> bool {
        match self {
            Self::Leader | Self::Standby => role == Role::Keeper,
            Self::Voting => role == Role::Acceptor,
            Self::CatchingUp => true,
            Self::Down => false,
        }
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
    use paxos::{ClusterId, Sharing};
    use serde_json::json;

    use super::*;

    /// Surveys a healthy cluster after `change` has edited its answers, where null means silence.
    fn survey(change: impl FnOnce(&mut [Value])) -> (Vec<State>, String) {
        let dev = DevCluster { id: ClusterId(1), base_port: 1, sharing: Sharing::Ssms, wan: false };
        let cluster = Cluster::parse(&dev.to_toml(), "cluster.toml").unwrap();
        let mut answers = vec![json!({ "state": "voting" }); 10];
        answers[0] = json!({ "state": "leader", "ballot": 4, "acceptors": answers[3..] });
        answers[1..3].fill(json!({ "state": "standby" }));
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
            answers[6] = json!({ "state": "leader", "ballot": 9 });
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
