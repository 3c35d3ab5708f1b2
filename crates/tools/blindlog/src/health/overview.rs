//! An [`Overview`] is what the surveys of all shards add up to.

use config::{Node, Role};

use crate::health::census::{Answer, Census};
use crate::health::survey::{Seen, State, Survey};
use crate::output::counted;

pub struct Overview<'a> {
    pub shards: Vec<Survey<'a>>,
}

impl<'a> Overview<'a> {
    pub fn of(census: &'a Census) -> Self {
        Self { shards: census.cluster.shards().iter().map(|it| Survey::of(census, it)).collect() }
    }

    /// The shards of which `node` is a member, and how it is in each.
    pub fn places_of(&self, node: &Node) -> impl Iterator<Item = (&Survey<'a>, &Seen<'a>)> {
        let place =
            move |survey: &'_ Survey<'a>| survey.nodes.iter().position(|it| it.node == node);
        self.shards.iter().filter_map(move |survey| Some((survey, &survey.nodes[place(survey)?])))
    }

    /// A keeper is a leader if it leads any shard. Otherwise a node is as well as in its worst shard.
    pub fn state_of(&self, Answer { node, said, is_listed }: &Answer) -> State {
        let is = |state| self.places_of(node).any(|(_, seen)| seen.shown_state() == state);
        let is_awaited = |survey: &Survey| {
            let table = survey.desired.shard(survey.shard.id);
            table.members().any(|it| it == node.name)
                && survey.nodes.iter().all(|it| it.node != node)
        };
        match node.role {
            _ if said.is_err() || is(State::Down) => State::Down,
            _ if is(State::Leader) => State::Leader,
            _ if is(State::CatchingUp) => State::CatchingUp,
            _ if *is_listed && self.shards.iter().any(is_awaited) => State::CatchingUp,
            Role::Keeper => State::Standby,
            Role::Acceptor => State::Voting,
        }
    }

    pub fn is_serving(&self) -> bool {
        self.shards.iter().all(Survey::serves_clients)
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
        if let Some((id, why)) =
            self.shards.iter().find_map(|it| Some((it.shard.id, it.refusal()?)))
        {
            return match self.shards.len() {
                1 => format!("The cluster is refusing writes: {why}."),
                _ => format!("Shard {id} is refusing writes: {why}."),
            };
        }
        if self.shards.iter().any(Survey::is_closed) {
            return "The cluster is closed to clients until its import or restore has finished."
                .into();
        }
        let (acceptors, keepers) = self.spares().expect("every shard is serving");
        let margin = match acceptors.min(keepers) {
            0 => "one more failure could stop it".to_owned(),
            spare => format!("it can take {}", counted(spare, "more failure")),
        };
        let spares = [counted(acceptors, "acceptor"), counted(keepers, "keeper")].join(" and ");
        let cut_off = self.shards.iter().flat_map(|shard| &shard.refusing).next();
        let but =
            cut_off.map(|(node, why)| format!(" But {} is refusing writes: {why}.", node.name));
        format!(
            "The cluster is serving, and {margin} ({spares} to spare).{}",
            but.unwrap_or_default()
        )
    }

    fn spares(&self) -> Option<(usize, usize)> {
        self.shards.iter().try_fold((usize::MAX, usize::MAX), |(acceptors, keepers), shard| {
            shard.spares().map(|spare| (acceptors.min(spare.0), keepers.min(spare.1)))
        })
    }
}
