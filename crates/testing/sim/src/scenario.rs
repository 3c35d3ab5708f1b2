//! A [`Scenario`] is what one seed fixes for its whole run.
//!
//! Each seed leaves out many kinds of fault and exaggerates the rest ("swarm testing", Groce and
//! others, ISSTA 2012): faults that always come together hide each other's bugs.

use std::time::Duration;

use config::{ConfirmReads, Tuning};
use paxos::{AcceptorId, ClusterId, KeeperId, Membership, Quorums, ShardId, Sharing};
use rand::RngExt;

use crate::context::{Dice, Node};

pub const CLUSTER: ClusterId = ClusterId(0xb11d);
pub const SHARD: ShardId = ShardId(0);

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Seating {
    /// The founders are the members for good.
    Fixed,
    /// An administrator keeps replacing acceptors and keepers. Every fourth seed has two shards.
    Moving,
}

/// The kind of run that a seed makes.
#[derive(Clone, Copy, Debug, PartialEq, clap::Args)]
pub struct Mode {
    /// Whether the membership stays as it is, or changes.
    #[arg(long, default_value = "fixed")]
    pub seating: Seating,
    /// Have as many acceptors lie as the quorums allow, or one fewer.
    #[arg(long)]
    pub liars: bool,
    /// Let them also show what was signed before all disks were wiped and the log began again.
    #[arg(long, requires = "liars")]
    pub second_life: bool,
    /// Give half the clients' writes request ids, and send those again at other keepers.
    #[arg(long)]
    pub ids: bool,
}

impl From<Seating> for Mode {
    fn from(seating: Seating) -> Self {
        Self { seating, liars: false, second_life: false, ids: false }
    }
}

#[derive(Clone, Debug)]
pub struct Scenario {
    pub shard: ShardId,
    /// What the keepers are told. If it is false, the others need not be simulated.
    pub is_only_shard: bool,
    /// The machines that are in one zone. Each other is alone in its own.
    pub site: Vec<Node>,
    pub seating: Seating,
    pub second_life: bool,
    pub ids: bool,
    /// See [`config::is_upgraded`].
    pub is_upgraded: bool,
    pub quorums: Quorums,
    pub keepers: usize,
    pub sharing: Sharing,
    pub tuning: Tuning,
    pub store: store::Options,
    /// How long faults go on.
    pub storm: Duration,
    /// The longest that a message, or a job, takes when nothing is wrong.
    pub latency: Duration,
    pub job_time: Duration,
    pub weather: Weather,
    pub workload: Workload,
}

/// What may happen to any message during the storm, as probabilities.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    pub loss: f64,
    pub duplication: f64,
    pub overtaking: f64,
    /// Held up for several elections.
    pub straggling: f64,
    /// That a keeper is told when a connection broke.
    pub notice: f64,
}

#[derive(Clone, Copy, Debug)]
pub struct Workload {
    pub keys: usize,
    /// So many more are written only during the storm, so that their values must last.
    pub archived_keys: u8,
    pub value_bytes_max: usize,
    pub burst_max: usize,
    pub pause_max: Duration,
    pub read_share: f64,
}

impl Scenario {
    pub fn draw(mode: Mode, is_only_shard: bool, dice: &mut Dice) -> Self {
        let seating = mode.seating;
        let value_bytes_max = dice.pick(&[1, 100, 500]);
        let tuning = tuning(value_bytes_max, dice);
        let timeout = tuning.election_timeout;
        let gc_job_bytes = dice.pick(&[200, 1000, 4096]);
        let checkpoint_bytes = dice.pick(&[1, 20_000, 200_000]);
        let store = store::Options {
            gc_job_bytes,
            checkpoint_bytes,
            derive: Some(records::derive),
            recent_bytes: dice.pick(&[0, 1000, 100_000]),
            // Room for none, a few or most of the values. All keepers and shards share it.
            cache: store::Cache::new(checkpoint_bytes / 2),
            ..store::Options::new(CLUSTER, SHARD, &tuning)
        };
        let burst_max = dice.pick(&[1, 3, 12]);
        let requests_per_timeout = dice.pick(&[3, 8, 20]);
        Self {
            shard: SHARD,
            is_only_shard,
            site: site(dice),
            seating,
            second_life: mode.second_life,
            ids: mode.ids,
            is_upgraded: dice.random_bool(0.9),
            quorums: quorums(mode, dice),
            keepers: dice.pick(&[2, 3, 3, 3]),
            sharing: dice.pick(&[Sharing::Shamir, Sharing::Ssms]),
            storm: timeout * dice.random_range(5..if seating == Seating::Fixed { 20 } else { 50 }),
            latency: timeout / dice.pick(&[20, 60, 300]),
            job_time: timeout / dice.pick(&[20, 100, 1000]),
            weather: Weather {
                loss: dice.pick(&[0.0, 0.0, 0.0, 0.002, 0.03]),
                duplication: dice.pick(&[0.0, 0.0, 0.01, 0.1]),
                overtaking: dice.pick(&[0.0, 0.0, 0.02, 0.3]),
                straggling: dice.pick(&[0.0, 0.0, 0.003, 0.03]),
                notice: dice.pick(&[0.0, 0.5, 1.0]),
            },
            workload: Workload {
                keys: dice.pick(&[2, 6, 16]),
                archived_keys: dice.pick(&[0, 8, 30]),
                value_bytes_max,
                burst_max,
                pause_max: timeout * (burst_max as u32 + 1) / requests_per_timeout,
                read_share: dice.pick(&[0.1, 0.3, 0.6]),
            },
            tuning,
            store,
        }
    }

    /// The next shard on the same machines.
    pub fn neighbour(&self) -> Self {
        let shard = ShardId(self.shard.0 + 1);
        Self { shard, store: store::Options { shard, ..self.store.clone() }, ..self.clone() }
    }

    pub fn sealing(&self) -> records::Sealing {
        let sealer = dealing::Sealer::new(self.sharing, self.quorums);
        records::Sealing { sealer, value_bytes_min: self.store.separate_value_bytes }
    }

    /// Stories set `sharing` and `quorums` without touching `store`.
    pub fn store_options(&self) -> store::Options {
        store::Options { sealer: self.sealing().sealer, ..self.store.clone() }
    }

    /// How many machines can be keepers, and how many acceptors. The founders come first. Every
    /// share number has a spare, and the first two have another.
    pub fn machines(&self) -> (usize, usize) {
        let (keepers, acceptors) = (self.keepers, self.quorums.acceptors());
        match self.seating {
            Seating::Fixed => (keepers, acceptors),
            Seating::Moving => (keepers * 2, acceptors * 2 + 2),
        }
    }

    pub fn acceptors(&self) -> impl Iterator<Item = AcceptorId> + use<> {
        (0..self.machines().1).map(AcceptorId::from_index)
    }

    pub fn member(&self, node: Node) -> paxos::Member {
        let mut member = node.member();
        if self.site.contains(&node) {
            member.zone = "site".into();
        }
        member
    }

    pub fn founders(&self) -> Membership {
        let keepers = (0..self.keepers as u8).map(|id| self.member(Node::Keeper(KeeperId(id))));
        let acceptors = self.quorums.acceptor_ids().map(|id| self.member(Node::Acceptor(id)));
        Membership::founders(acceptors.collect(), keepers.collect())
    }

    /// The one share number that an acceptor's machine ever holds.
    pub fn number_of(&self, machine: AcceptorId) -> AcceptorId {
        AcceptorId::from_index(machine.index() % self.quorums.acceptors())
    }

    /// The other machines for the same share number.
    pub fn twins(&self, machine: AcceptorId) -> impl Iterator<Item = AcceptorId> {
        self.acceptors()
            .filter(move |&it| it != machine && self.number_of(it) == self.number_of(machine))
    }

    /// The unit in which faults and patience are measured.
    pub fn timeout(&self) -> Duration {
        self.tuning.election_timeout
    }
}

/// Mostly two founding keepers, a spare and one acceptor. Sometimes a second acceptor, or nobody.
fn site(dice: &mut Dice) -> Vec<Node> {
    let keepers = [0, 1, 4].map(|id| Node::Keeper(KeeperId(id)));
    let acceptors = [1, 2].map(|id| Node::Acceptor(AcceptorId(id)));
    keepers.into_iter().chain(acceptors).take(dice.pick(&[0, 0, 4, 4, 4, 4, 4, 5])).collect()
}

fn quorums(Mode { liars, .. }: Mode, dice: &mut Dice) -> Quorums {
    let mut quorums = Quorums::new(7, 3, 5, 5).ok().filter(|_| dice.random_bool(0.7));
    while quorums.is_none() {
        let n = dice.random_range(3..=8);
        let (threshold, prepare) = (dice.random_range(2..=3), dice.random_range(2..=n));
        let slack = dice.pick(&[0, 0, 0, 1]);
        quorums = Quorums::new(n, threshold, prepare, n + threshold - prepare + slack).ok();
        // A liar is a crash and a lost disk.
        let room = usize::from(liars);
        quorums.take_if(|it| it.crashes_tolerated().min(it.losses_tolerated()) < room);
    }
    quorums.expect("the loop has ended")
}

/// Small enough that windows fill, segments roll and the log is trimmed within a few writes.
fn tuning(value_bytes_max: usize, dice: &mut Dice) -> Tuning {
    let election_timeout = Duration::from_millis(dice.pick(&[140, 700]));
    Tuning {
        election_timeout,
        request_timeout: election_timeout * dice.pick(&[2, 7]),
        batch_interval: election_timeout / dice.pick(&[30, 700]),
        batch_bytes_max: dice.pick(&[200, 1 << 20]),
        batch_commands_max: dice.pick(&[1, 3, 4096]),
        window_slots: dice.pick(&[1, 4, 64]),
        window_bytes: dice.pick(&[2000, 1 << 16]),
        queue_bytes: dice.pick(&[2000, 1 << 16]),
        // A record has 17 bytes besides those that are drawn. So all, most, half or none are values.
        separate_value_bytes: dice.pick(&[
            1,
            1,
            17 + value_bytes_max / 8,
            17 + value_bytes_max / 2,
            1024,
        ]),
        redeal_bytes_per_second: Some(dice.pick(&[5000, 1 << 26])),
        segment_bytes: dice.pick(&[600, 2000, 6000]),
        log_bytes_floor: dice.pick(&[0, 0, 20_000, 1 << 30]),
        log_to_live_ratio: dice.pick(&[2.0, 4.0]),
        confirm_reads: dice.random_bool(0.2).then_some(ConfirmReads::Acceptors),
        history_bytes: Some(dice.pick(&[0, 1000])),
        history_age: Duration::from_secs(dice.pick(&[1, 3600])),
        ..Tuning::default()
    }
}
