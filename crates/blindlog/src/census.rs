//! A [`Census`] is what every node says about itself, and an [`Overview`] what that adds up to.

use std::time::Duration;

use config::{Cluster, Node, Role};
use futures_util::future::join_all;
use paxos::ShardId;
use serde_json::Value;

use crate::output::counted;
use crate::survey::{Seen, State, Survey};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Census<'a> {
    pub cluster: &'a Cluster,
    /// In the order of the file.
    pub answers: Vec<Answer<'a>>,
}

pub struct Answer<'a> {
    pub node: &'a Node,
    /// All that the node said, or why it said nothing.
    pub said: net::Result<Value>,
}

pub struct Overview<'a> {
    pub shards: Vec<Survey<'a>>,
}

impl<'a> Census<'a> {
    pub async fn take(cluster: &'a Cluster) -> Self {
        Self::gather(cluster, |node| net::ask_status(cluster, node)).await
    }

    pub async fn take_as(keeper: &'a net::Identity, cluster: &'a Cluster) -> Self {
        Self::gather(cluster, |node| keeper.ask_status(cluster, node)).await
    }

    async fn gather<Asking>(cluster: &'a Cluster, ask: impl Fn(&'a Node) -> Asking) -> Self
    where
        Asking: Future<Output = net::Result<Value>>,
    {
        let mut asking = Vec::new();
        for node in cluster.nodes() {
            asking.push(tokio::time::timeout(ANSWER_TIMEOUT, ask(node)));
        }
        let answers = join_all(asking).await.into_iter();
        Self::of(cluster, answers.map(|it| it.unwrap_or(Err(net::Error::Silent))).collect())
    }

    pub fn of(cluster: &'a Cluster, answers: Vec<net::Result<Value>>) -> Self {
        let check = |said: Value| match said["shards"].is_object() {
            true => Ok(said),
            false => Err(wire::Malformed.into()),
        };
        let answers = cluster.nodes().iter().zip(answers);
        let answers = answers.map(|(node, said)| Answer { node, said: said.and_then(check) });
        Self { cluster, answers: answers.collect() }
    }

    /// A certificate missing here says nothing about the nodes, so they must not be called down.
    pub fn check_own_certificate(&self) -> anyhow::Result<()> {
        match &self.answers[0].said {
            Err(error @ net::Error::File { .. }) => anyhow::bail!("{error}"),
            _ => Ok(()),
        }
    }

    pub fn answer_of(&self, name: &str) -> &Answer<'a> {
        self.answers.iter().find(|it| it.node.name == name).expect("every node is asked")
    }

    pub fn of_role(&self, role: Role) -> impl Iterator<Item = &Answer<'a>> {
        self.answers.iter().filter(move |answer| answer.node.role == role)
    }

    /// The latest edition that a keeper follows. An acceptor could claim any.
    pub fn best_informed(&self) -> Option<(u64, &'a Node)> {
        let editions = self.of_role(Role::Keeper).filter_map(|it| Some((it.edition()?, it.node)));
        editions.max_by_key(|(edition, _)| *edition)
    }

    pub fn overview(&self) -> Overview<'_> {
        Overview { shards: self.cluster.shards().iter().map(|it| Survey::of(self, it)).collect() }
    }
}

impl Answer<'_> {
    pub fn about(&self, shard: ShardId) -> Option<&Value> {
        self.said.as_ref().ok()?["shards"].get(shard.to_string())
    }

    /// The edition of `cluster.toml` that this node follows.
    pub fn edition(&self) -> Option<u64> {
        self.said.as_ref().ok()?["edition"].as_u64()
    }

    /// Whether it follows the very edition that `cluster` is.
    pub fn follows(&self, cluster: &Cluster) -> bool {
        self.edition() == Some(cluster.edition)
            && self.said.as_ref().is_ok_and(|said| said["edition_id"] == cluster.edition_id)
    }

    /// Whether it follows an edition that was made apart from `cluster`, with the same number.
    pub fn has_forked_from(&self, cluster: &Cluster) -> bool {
        self.edition() == Some(cluster.edition) && !self.follows(cluster)
    }

    /// The generation of `node` that this one admits.
    pub fn generation_of(&self, node: &Node) -> Option<u64> {
        self.said.as_ref().ok()?["generations"][&node.name].as_u64()
    }
}

impl<'a> Overview<'a> {
    /// The shards that list `node`, and how it is in each.
    pub fn seats_of(&self, node: &Node) -> impl Iterator<Item = (&Survey<'a>, &Seen<'a>)> {
        let seat = move |survey: &'_ Survey<'a>| {
            survey.nodes.iter().position(|it| it.node.name == node.name)
        };
        self.shards.iter().filter_map(move |survey| Some((survey, &survey.nodes[seat(survey)?])))
    }

    /// A keeper is a leader if it leads any shard. Otherwise a node is as well as its worst seat.
    pub fn state_of(&self, Answer { node, said }: &Answer) -> State {
        let is = |state| self.seats_of(node).any(|(_, seen)| seen.state == state);
        match node.role {
            _ if said.is_err() || is(State::Down) => State::Down,
            _ if is(State::Leader) => State::Leader,
            _ if is(State::CatchingUp) => State::CatchingUp,
            Role::Keeper => State::Standby,
            Role::Acceptor => State::Voting,
        }
    }

    pub fn is_serving(&self) -> bool {
        self.shards.iter().all(Survey::is_serving)
    }

    /// How many more machines, whichever they are, may fail. `None` if too many already have.
    pub fn failures_to_spare(&self) -> Option<usize> {
        self.spares().map(|(acceptors, keepers)| acceptors.min(keepers))
    }

    /// One line: how much more the cluster can take, or what it waits for.
    pub fn verdict(&self) -> String {
        let stopped = Vec::from_iter(self.shards.iter().filter(|shard| !shard.is_serving()));
        if let Some(first) = stopped.first() {
            let (id, awaited, all) = (first.shard.id, first.awaited(), self.shards.len());
            return match all {
                1 => format!("The cluster takes no writes. Waiting for {awaited}."),
                _ => format!(
                    "{} of {all} shards are serving. Shard {id} is waiting for {awaited}.",
                    all - stopped.len()
                ),
            };
        }
        let (acceptors, keepers) = self.spares().expect("every shard is serving");
        let margin = match acceptors.min(keepers) {
            0 => "one more failure could stop it".to_owned(),
            spare => format!("it can take {}", counted(spare, "more failure")),
        };
        let spares = [counted(acceptors, "acceptor"), counted(keepers, "keeper")].join(" and ");
        format!("The cluster is serving, and {margin} ({spares} to spare).")
    }

    fn spares(&self) -> Option<(usize, usize)> {
        self.shards.iter().try_fold((usize::MAX, usize::MAX), |(acceptors, keepers), shard| {
            shard.spares().map(|spare| (acceptors.min(spare.0), keepers.min(spare.1)))
        })
    }
}

#[cfg(test)]
mod tests {
    use config::DevCluster;
    use keeper::{AcceptorState, AcceptorStatus};
    use paxos::{AcceptorId, ClusterId, Sharing};
    use serde_json::json;

    use super::*;
    use crate::report::Report;

    /// Surveys a healthy cluster after `change` has edited its answers, where null means silence.
    fn report(shards: usize, change: impl FnOnce(&mut [Value])) -> Report {
        let dev = DevCluster { id: ClusterId(1), base_port: 1, sharing: Sharing::Ssms, wan: false };
        let text = config::with_shards(&dev.to_toml(), shards).unwrap();
        let cluster = Cluster::parse(&text, "cluster.toml").unwrap();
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
        let heard = |answer: Value| match answer {
            Value::Null => Err(net::Error::Silent),
            answer => Ok(json!({ "shards": { "0": answer, "1": answer } })),
        };
        let census = Census::of(&cluster, answers.into_iter().map(heard).collect());
        Report::of(&census)
    }

    fn survey(change: impl FnOnce(&mut [Value])) -> (Vec<State>, String) {
        let report = report(1, change);
        (report.nodes.iter().map(|node| node.state).collect(), report.verdict)
    }

    #[test]
    fn a_candidates_reason_comes_first_and_names_the_acceptors() {
        let (_, verdict) = survey(|answers| {
            answers.swap(0, 2);
            answers[0]["waiting_for"] = json!("the new leader");
            answers[2]["state"] = json!("catching-up");
            answers[2]["waiting_for"] = json!("promises");
            answers[2]["unheard"] = json!([3, 7]);
        });
        assert!(
            verdict.ends_with("for promises; no answer from acceptor-3, acceptor-7."),
            "{verdict}"
        );
    }

    /// A panic here would end the keeper whose page or metrics were asked for.
    #[test]
    fn nothing_that_an_acceptor_says_upsets_a_report_or_gets_into_it() {
        let honest = json!(acceptor::Status::default());
        for lie in [json!(u64::MAX), json!(-1), json!("<b>lie"), json!([[]]), json!({ "lie": 1 })] {
            for field in honest.as_object().unwrap().keys() {
                let report = report(2, |answers| {
                    answers[0]["acceptors"][0]["lag"] =
                        json!({ "slots": u64::MAX, "seconds_left": u64::MAX });
                    answers[0]["acceptors"][0]["state"] = json!("catching-up");
                    answers[0]["committed"] = json!(9);
                    answers[3][field] = lie.clone();
                });
                assert!(report.serving && !json!(report).to_string().contains("lie"));
            }
        }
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
