//! [`Gauges`] say how things stand. They are made afresh from statuses at each scrape, so they cost
//! nothing in between, and a shard that has moved away leaves no stale series.

use std::collections::BTreeMap;

use keeper::AcceptorState;
use net::Identity;
use paxos::{Member, ShardId};
use prometheus::proto::MetricFamily;
use prometheus::{GaugeVec, Opts, Registry};

use crate::health::history;
use crate::health::report::Report;

/// Each name follows `blindlog_`.
const HELP: &[(&str, &str)] = &[
    ("node_info", "Always 1. The labels say which node this is."),
    ("certificate_expiry_seconds", "When this node's certificate expires, since 1970."),
    ("free_bytes", "What is free on the disk of this node's data folder."),
    // Of the whole cluster, as one keeper sees it.
    ("serving", "Whether the shard can commit a write, and has lately refused none."),
    ("failures_to_spare", "How many more machines the shard can lose. 0 if it is not serving."),
    ("history_seconds", "How far back in time the shard's revisions can be read."),
    ("history_oldest_revision", "The first revision that can be read."),
    ("history_bytes", "What overwritten and deleted records take."),
    ("audit_bytes", "What the audit trail takes. It is part of the live bytes."),
    (
        "audit_start_seconds",
        "The time at which the audit trail begins, since 1970. 0 if it is empty.",
    ),
    ("history_lasts_seconds", "How far back history will reach, at the present rate."),
    ("audit_lasts_seconds", "How far back the audit trail will reach, at the last day's rate."),
    ("audit_room_bytes", "What the audit trail may take."),
    (
        "audit_discards_in_seconds",
        "Until the trail must discard a call that is younger than audit_age. A century if never.",
    ),
    ("backup_end_seconds", "The time that the backup reaches, since 1970. 0 if there is none."),
    ("backup_stale", "Whether there is a backup, and it is older than its --stale-after."),
    // Of this node's own shards.
    ("caught_up", "Whether this node leads, stands by or votes, and is not catching up."),
    ("ballot", "The latest leader's ballot. It rises with each election."),
    ("trim_slot", "The first slot still kept. It rises as old headers are rewritten."),
    ("end_slot", "The first slot that a keeper has not seen committed, or an acceptor lacks."),
    ("disk_bytes", "The size of this node's files of the log and of values."),
    ("low_on_space", "Whether this disk is nearly full or, at a leader, too many acceptors' are."),
    ("damaged_slots", "Slots whose share or fragments have rotted here, and are not yet repaired."),
    ("cold_bytes", "The size of this node's objects in cold storage."),
    ("hot_bytes", "What values take on the disk of this node with cold storage."),
    ("hot_bytes_max", "The most that they should take."),
    ("cold_storage_failing", "Whether its cold storage is away, or the last move has failed."),
    ("membership_version", "Counts the steps by which this shard's members have changed."),
    ("moving", "Whether this keeper leads, and is in the middle of a change of members."),
    ("leading", "Whether this keeper leads."),
    (
        "refusing_writes",
        "1, with the cause, while this keeper has lately refused writes. Else absent.",
    ),
    (
        "impaired",
        "1, with the cause, while this keeper is much worse off than another. Else absent.",
    ),
    ("queued_writes", "Writes that wait at this keeper for credit."),
    ("credit_bytes", "How much this keeper may have on its way to the leader's window."),
    ("budget_bytes", "How much this leader may have proposed and not yet committed."),
    ("slowing_writes", "Whether this leader has lowered its rate so that a node can catch up."),
    ("log_bytes", "The size of this keeper's headers from the trim point on, and of its values."),
    ("live_bytes", "How much of that is alive. Garbage collection frees the rest."),
    ("dealt_from_slot", "Nothing that lives was dealt before this slot. `redeal` raises it."),
    ("missing_values", "Live values that this keeper lacks, and is fetching."),
    ("in_flight_slots", "Slots proposed here and not yet committed."),
    ("lag_slots", "How far this keeper is behind the commit point."),
    ("catch_up_seconds", "How long this keeper needs to catch up. Absent unless it is gaining."),
    (
        "acceptor_caught_lying",
        "Whether this keeper has caught this acceptor forging or withholding.",
    ),
    (
        "acceptor_cold_storage_away",
        "Whether this acceptor puts off a challenge, and says that its cold storage is away.",
    ),
    // Of a leader's acceptors.
    ("acceptor_voting", "Whether the leader counts this acceptor's votes."),
    ("acceptor_lag_slots", "How far this acceptor is behind the commit point."),
    (
        "acceptor_missing_values",
        "About how many live values of skipped slots it has yet to be sent.",
    ),
    ("acceptor_catch_up_seconds", "How long it needs to catch up. Absent unless it is gaining."),
    ("acceptor_damaged_slots", "Slots whose share or fragments this acceptor reports as damaged."),
];

#[derive(Default)]
pub struct Gauges(BTreeMap<&'static str, GaugeVec>);

impl Gauges {
    pub fn of_node(identity: &Identity) -> Self {
        let (node, mut gauges) = (identity.node(), Self::default());
        let labels = [
            ("cluster", &*identity.cluster().id.to_string()),
            ("node", &node.name),
            ("role", &node.role.to_string()),
            ("zone", &node.zone),
            ("version", env!("CARGO_PKG_VERSION")),
        ];
        gauges.set(&labels, [("node_info", 1)]);
        gauges.set(&[], [("certificate_expiry_seconds", identity.certificate().expires)]);
        gauges
    }

    pub fn add_free_bytes(&mut self, bytes: Option<u64>) {
        self.set(&[], bytes.map(|it| ("free_bytes", it)));
    }

    pub fn add_survey(&mut self, report: &Report) {
        for shard in &report.shards {
            let to_spare = shard.failures_to_spare.filter(|_| shard.serving).unwrap_or(0);
            let values =
                [("serving", shard.serving.into()), ("failures_to_spare", to_spare as u64)];
            let history = shard.history.iter().flat_map(|it| {
                [
                    ("history_seconds", history::reach(it).as_secs()),
                    ("history_oldest_revision", it.oldest_revision as u64),
                    ("history_bytes", it.bytes),
                    ("audit_bytes", it.audit_bytes),
                    ("audit_start_seconds", it.audit_since.unwrap_or(0)),
                ]
            });
            let backup = [
                ("backup_end_seconds", shard.backup.map_or(0, |it| it.through_ms.0 / 1000)),
                ("backup_stale", shard.backup.is_some_and(|it| it.stale).into()),
            ];
            let forecast = shard.forecast.iter().flat_map(|it| {
                [
                    ("history_lasts_seconds", it.history_lasts_seconds),
                    ("audit_lasts_seconds", it.audit_lasts_seconds),
                    ("audit_room_bytes", it.audit_room_bytes),
                    ("audit_discards_in_seconds", it.audit_discards_in_seconds),
                ]
            });
            let values = values.into_iter().chain(history).chain(backup).chain(forecast);
            self.set(&[("shard", &shard.id.to_string())], values);
        }
    }

    pub fn add_acceptor(&mut self, shards: &BTreeMap<ShardId, acceptor::Status>) {
        for (shard, status) in shards {
            let values = [
                ("caught_up", (status.state == acceptor::State::Voting).into()),
                ("ballot", status.promised),
                ("trim_slot", status.start.0),
                ("end_slot", status.end.0),
                ("disk_bytes", status.disk_bytes),
                ("low_on_space", status.low_on_space.into()),
                ("damaged_slots", status.damaged_slots),
            ];
            self.set(&[("shard", &shard.to_string())], values);
            self.add_cold_storage(*shard, status.cold_storage.as_ref());
        }
    }

    fn add_cold_storage(&mut self, shard: ShardId, status: Option<&buckets::Status>) {
        let failing = ("cold_storage_failing", status.is_some_and(|it| it.fault.is_some()).into());
        let sizes = status.into_iter().flat_map(|it| {
            [
                ("cold_bytes", it.cold_bytes),
                ("hot_bytes", it.hot_bytes),
                ("hot_bytes_max", it.hot_bytes_max),
            ]
        });
        self.set(&[("shard", &shard.to_string())], sizes.chain([failing]));
    }

    pub fn add_keeper(&mut self, shards: &BTreeMap<ShardId, keeper::Status>) {
        for (&id, status) in shards {
            let shard = ("shard", &*id.to_string());
            let values = [
                ("caught_up", (status.state != keeper::State::CatchingUp).into()),
                ("leading", (status.state == keeper::State::Leader).into()),
                ("ballot", status.ballot),
                ("membership_version", status.membership.version),
                ("moving", status.moving.is_some().into()),
                ("trim_slot", status.trim.0),
                ("end_slot", status.committed.0),
                ("in_flight_slots", status.in_flight),
                ("lag_slots", status.lag.slots),
                ("missing_values", status.lag.values),
                ("dealt_from_slot", status.dealt_from.0),
                ("disk_bytes", status.disk_bytes),
                ("log_bytes", status.log_bytes),
                ("queued_writes", status.flow.queued_writes.into()),
                ("credit_bytes", status.flow.credit_bytes),
                ("budget_bytes", status.flow.budget_bytes),
                ("slowing_writes", status.slowing_writes.into()),
                ("live_bytes", status.live_bytes),
                ("low_on_space", status.low_on_space.into()),
            ];
            self.set(&[shard], values);
            self.add_cold_storage(id, status.cold_storage.as_ref());
            self.set(&[shard], status.lag.seconds_left.map(|it| ("catch_up_seconds", it)));

            for (name, trouble) in
                [("refusing_writes", status.refusing), ("impaired", status.impairment)]
            {
                if let Some(trouble) = trouble {
                    self.set(&[shard, ("cause", &trouble.to_string())], [(name, 1)]);
                }
            }

            // While an acceptor is being replaced, two have its name.
            let label = |position| {
                let Member { name, .. } = status.membership.acceptor(position)?;
                let is_incoming = position == status.membership.incoming_position();
                Some(if is_incoming { format!("{name} (joining)") } else { name.clone() })
            };
            for view in &status.acceptors {
                let Some(name) = label(view.id) else { continue };
                let has_vote = view.id != status.membership.incoming_position();
                let values = [
                    ("acceptor_voting", (has_vote && view.state == AcceptorState::Voting).into()),
                    ("acceptor_lag_slots", view.lag.slots),
                    ("acceptor_missing_values", view.lag.values),
                    ("acceptor_damaged_slots", view.damaged_slots),
                ];
                let left = view.lag.seconds_left.map(|it| ("acceptor_catch_up_seconds", it));
                self.set(&[shard, ("acceptor", &name)], values.into_iter().chain(left));
            }
            for (position, _) in status.membership.positions() {
                let name = &*label(position).expect("it has that position");
                let liar = status.liars.iter().find(|liar| liar.acceptor == position);
                let is_blamed = liar.map(|it| it.offence.is_blamed());
                let values = [
                    ("acceptor_caught_lying", (is_blamed == Some(true)).into()),
                    ("acceptor_cold_storage_away", (is_blamed == Some(false)).into()),
                ];
                self.set(&[shard, ("acceptor", name)], values);
            }
        }
    }

    pub fn gather(self) -> Vec<MetricFamily> {
        let registry = Registry::new();
        for gauge in self.0.into_values() {
            registry.register(Box::new(gauge)).expect("the names differ");
        }
        registry.gather()
    }

    fn set(
        &mut self,
        labels: &[(&str, &str)],
        values: impl IntoIterator<Item = (&'static str, u64)>,
    ) {
        let (keys, labels): (Vec<_>, Vec<_>) = labels.iter().copied().unzip();
        for (name, value) in values {
            let gauge = self.0.entry(name).or_insert_with(|| {
                let (_, help) = HELP.iter().find(|(it, _)| *it == name).expect("each has its help");
                GaugeVec::new(Opts::new(name, *help).namespace("blindlog"), &keys).expect("valid")
            });
            gauge.with_label_values(&labels).set(value as f64);
        }
    }
}
