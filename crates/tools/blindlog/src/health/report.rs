//! A [`Report`] is a census as operators are told it: by `status`, the status page and metrics.
//!
//! It is also made inside keepers, from what untrusted acceptors say. So sums saturate, and no
//! text of a node's gets in but a keeper's, or an error that has been escaped and cut short.

use std::collections::BTreeSet;
use std::time::Duration;

use config::Role;
use keeper::{AcceptorState, Lag, Trouble};
use keeper_server::admin;
use net::pki;
use paxos::ShardId;
use serde::{Deserialize, Serialize};

use crate::health::backups::BackupReport;
use crate::health::census::{Answer, Census};
use crate::health::forecast::Forecast;
use crate::health::moves::MoveUnderWay;
use crate::health::overview::Overview;
use crate::health::survey::{Seen, State, Survey};
use crate::output::counted;

/// Enough for a request's address, and the start of a service's answer.
const FAULT_CHARS_MAX: usize = 400;

#[derive(Serialize)]
pub struct Report {
    pub cluster: String,
    pub serving: bool,
    pub failures_to_spare: Option<usize>,
    pub verdict: String,
    pub nodes: Vec<NodeReport>,
    /// Nodes that have been replaced or removed, and that some shard still has.
    pub leaving: Vec<NodeReport>,
    pub shards: Vec<ShardReport>,
}

/// Figures are summed over the node's shards.
#[derive(Serialize)]
pub struct NodeReport {
    pub name: String,
    pub generation: u32,
    pub role: Role,
    pub zone: String,
    pub share: Option<u8>,
    pub state: State,
    pub release: Option<String>,
    pub slots_behind: Option<u64>,
    /// About how many live values it has yet to be sent.
    pub values_missing: Option<u64>,
    /// Of its headers and values, or shares and fragments.
    pub log_bytes: Option<u64>,
    /// On the disk of its data folder.
    pub free_bytes: Option<u64>,
    /// Of its objects, if it has cold storage. They are no part of `log_bytes`.
    pub cold_bytes: Option<u64>,
    /// Of a keeper's files from before the upgrade that are not encrypted yet.
    pub clear_bytes: Option<u64>,
    /// Of the shards in which it is catching up.
    pub percent_done: Option<u64>,
    /// What keepers have caught this acceptor doing.
    pub offences: Vec<keeper::Offence>,
    /// Empty if all is well with it.
    pub warnings: Vec<String>,
}

#[derive(Serialize)]
pub struct ShardReport {
    pub id: ShardId,
    pub serving: bool,
    pub waiting_for: Option<String>,
    /// The acceptors for which `blindlog declare-lost` would end that wait, if any.
    pub declare_lost: Vec<String>,
    /// Why writes have lately been refused, though the shard waits for nothing.
    pub refusing: Option<String>,
    pub failures_to_spare: Option<usize>,
    pub leader: Option<String>,
    /// The move that the leader is working on.
    pub moving: Option<MoveUnderWay>,
    /// All its moves, and what they wait for.
    pub moves: Option<String>,
    /// How far it has come with dealing its records afresh.
    pub pass: Option<String>,
    pub site_key_change: Option<String>,
    pub history: Option<records::History>,
    pub backup: Option<BackupReport>,
    pub forecast: Option<Forecast>,
    /// Its members. During a replacement, two have the same name.
    pub nodes: Vec<MemberReport>,
}

#[derive(Serialize)]
pub struct MemberReport {
    pub name: String,
    pub generation: u32,
    pub state: State,
}

/// One node in one shard.
type Place<'a> = (&'a Survey<'a>, &'a Seen<'a>);

impl Report {
    pub fn of(census: &Census) -> Self {
        let overview = Overview::of(census);
        let mut nodes =
            Vec::from_iter(census.answers.iter().map(|it| NodeReport::of(&overview, it)));
        let leaving = nodes.split_off(census.cluster.nodes().len());
        let liars = nodes.iter().filter(|node| !node.offences.is_empty());
        let liars = liars.map(|node| format!(" {} cannot be relied on: replace it.", node.name));
        Self {
            cluster: census.cluster.id.to_string(),
            serving: overview.is_serving(),
            failures_to_spare: overview.failures_to_spare(),
            verdict: overview.verdict() + &String::from_iter(liars),
            nodes,
            leaving,
            shards: overview.shards.iter().map(ShardReport::of).collect(),
        }
    }
}

impl NodeReport {
    pub fn is_healthy(&self) -> bool {
        is_sound(self.state) && self.warnings.is_empty()
    }

    fn of(overview: &Overview, answer: &Answer) -> Self {
        let places = Vec::from_iter(overview.places_of(&answer.node));
        let behind = places
            .iter()
            .filter(|(_, seen)| matches!(seen.state, State::CatchingUp | State::Leader));
        let progress = Progress::of(behind.copied());
        let log_bytes = places.iter().filter_map(|(_, seen)| {
            let log_bytes = seen.keeper.as_ref().map(|status| status.disk_bytes);
            log_bytes.or(seen.acceptor.as_ref().map(|status| status.disk_bytes))
        });
        let offences = places.iter().flat_map(|(survey, seen)| survey.offences(seen.node));
        let mut offences = Vec::from_iter(BTreeSet::from_iter(offences));
        let cold = Vec::from_iter(places.iter().filter_map(|(_, seen)| {
            let of_keeper = seen.keeper.as_ref().map(|status| &status.cold_storage);
            of_keeper.or(seen.acceptor.as_ref().map(|status| &status.cold_storage))?.as_ref()
        }));
        let mut warnings = match &answer.said {
            Ok(said) if said["unconfirmed"] == true => vec![admin::Error::Unconfirmed.to_string()],
            Ok(_) => {
                progress.iter().map(Progress::describe).chain(troubles(answer, &places)).collect()
            }
            Err(error) => vec![silence(error, &places)],
        };
        // Also if it gives us no answer: a liar must not be able to hide that way.
        // A bucket that is away is an excuse only if the configuration names one.
        let has_cold_storage = answer.node.cold_storage.is_some();
        let is_blamed = |it: &keeper::Offence| it.is_blamed() || !has_cold_storage;
        let is_news = |it: &&keeper::Offence| is_blamed(it) || !cold.iter().any(|it| it.is_away);
        warnings.extend(offences.iter().filter(is_news).map(|offence| format!("it {offence}")));
        offences.retain(is_blamed);
        warnings.extend(cold_storage_trouble(&cold));
        if !answer.is_listed {
            warnings.push("it is a member until its successor has caught up".to_owned());
        }
        Self {
            name: answer.node.name.clone(),
            generation: answer.node.generation,
            role: answer.node.role,
            zone: answer.node.zone.clone(),
            share: answer.node.share.map(|share| share.0),
            state: overview.state_of(answer),
            release: answer.release().map(|it| it.to_string()),
            slots_behind: sum(places.iter().filter_map(|&place| Some(lag(place)?.slots))),
            values_missing: sum(places.iter().filter_map(|&place| Some(lag(place)?.values))),
            log_bytes: sum(log_bytes),
            free_bytes: answer.said.as_ref().ok().and_then(|it| it["free_bytes"].as_u64()),
            cold_bytes: sum(cold.iter().map(|it| it.cold_bytes)),
            clear_bytes: sum(places
                .iter()
                .filter_map(|(_, it)| Some(it.keeper.as_ref()?.clear_bytes))),
            percent_done: progress.map(|it| it.percent),
            offences,
            warnings,
        }
    }
}

impl ShardReport {
    /// Whether there is nothing to say about it.
    pub fn is_healthy(&self) -> bool {
        self.serving
            && self.refusing.is_none()
            && self.under_way().next().is_none()
            && self.nodes.iter().all(|it| is_sound(it.state))
    }

    /// All that its leader is working on besides clients' requests.
    pub fn under_way(&self) -> impl Iterator<Item = String> {
        [&self.moves, &self.site_key_change, &self.pass].into_iter().flatten().cloned()
    }

    fn of(survey: &Survey) -> Self {
        let member = |seen: &Seen| MemberReport {
            name: seen.node.name.clone(),
            generation: seen.node.generation,
            state: seen.shown_state(),
        };
        let moving = survey.moves().into_iter().next();
        let refusing = survey.refusal().filter(|_| survey.is_serving());
        let opening = survey.is_closed().then(|| "its import or restore to finish".to_owned());
        Self {
            id: survey.shard.id,
            serving: survey.serves_clients(),
            waiting_for: (!survey.is_serving()).then(|| survey.awaited()).or(opening),
            declare_lost: survey.to_declare_lost(),
            refusing,
            failures_to_spare: survey.spares().map(|(acceptors, keepers)| acceptors.min(keepers)),
            leader: survey.leader().map(|(node, _)| node.name.clone()),
            moves: moving.is_some().then(|| survey.describe_move()),
            moving,
            pass: survey.describe_pass(),
            history: survey.history(),
            backup: survey.backup(),
            forecast: survey.forecast(),
            site_key_change: survey.describe_key_change(),
            nodes: survey.nodes.iter().map(member).collect(),
        }
    }
}

/// How far a node has come with catching up: first with the log, and then with older values.
pub struct Progress {
    percent: u64,
    values: u64,
    is_uncounted: bool,
    left: Option<Duration>,
}

impl Progress {
    /// `None` if no leader is sending it anything.
    pub fn of<'a>(places: impl IntoIterator<Item = Place<'a>>) -> Option<Self> {
        let lags = places.into_iter().filter(|&place| !is_cut_off(place));
        let lags = Vec::from_iter(lags.filter_map(|place @ (survey, seen)| {
            // A keeper fetches values even while none leads.
            let own = seen.keeper.as_ref().filter(|status| status.lag.values > 0);
            let leader = survey.leader().map(|(_, leader)| leader).or(own)?;
            Some((lag(place)?, leader.committed - leader.trim))
        }));
        let values = sum(lags.iter().map(|(lag, _)| lag.values))?;
        let is_uncounted = lags.iter().any(|(lag, _)| lag.is_uncounted);
        let (mut done, mut whole) = (0, 0);
        for &(lag, slots) in &lags {
            let (left, all) =
                if values > 0 { (lag.values, lag.values_at_worst) } else { (lag.slots, slots) };
            done += u128::from(all.saturating_sub(left));
            whole += u128::from(all);
        }
        let percent = (done * 100).checked_div(whole)? as u64;
        let left = lags.iter().filter_map(|(lag, _)| lag.seconds_left).max();
        Some(Self { percent, values, is_uncounted, left: left.map(Duration::from_secs) })
    }

    pub fn describe(&self) -> String {
        let mut text = format!("{}% done", self.percent);
        if self.is_uncounted {
            // The log is a small part of the whole, so its time would mislead.
            return match self.values {
                0 => format!("{text} with the log, and its values come next"),
                values => format!("at least {} to go", counted(values as usize, "value")),
            };
        }
        if self.values > 0 {
            text += &format!(", {} to go", counted(self.values as usize, "value"));
        }
        if let Some(left) = self.left.map(humantime::format_duration) {
            text += &format!(", about {left} left");
        }
        text
    }
}

fn is_sound(state: State) -> bool {
    !matches!(state, State::Down | State::CatchingUp)
}

fn silence(error: &net::Error, places: &[Place]) -> String {
    let is_voting = |(survey, seen): &Place| {
        survey.leaders_view(seen.node).is_some_and(|view| view.state == AcceptorState::Voting)
    };
    match error {
        _ if places.iter().any(is_voting) => {
            format!("the leader reaches it, but from here: {error}")
        }
        _ if error.is_nobody_listening() => "not running".to_owned(),
        net::Error::Silent => "no answer within a second".to_owned(),
        _ => error.to_string(),
    }
}

fn troubles(answer: &Answer, places: &[Place]) -> Vec<String> {
    let keepers = || places.iter().filter_map(|(_, seen)| seen.keeper.as_ref());
    let count = |count: Option<u64>, noun| {
        count.filter(|&count| count > 0).map(|count| counted(count as usize, noun))
    };
    let is_low = keepers().any(|status| status.low_on_space)
        || places.iter().any(|(_, seen)| seen.acceptor.as_ref().is_some_and(|it| it.low_on_space));
    let is_slowing =
        places.iter().any(|(_, seen)| seen.keeper.as_ref().is_some_and(|it| it.slowing_writes));
    // A shard that has stopped says why in its own line.
    let left_out = places.iter().filter(|(survey, _)| survey.is_serving());
    let left_out = left_out.filter_map(|(survey, seen)| survey.awaited_by(seen.keeper.as_ref()?));
    // Keepers take acceptors that have closed the shard for a slow link.
    let refusing = (places.iter().filter(|(survey, _)| survey.held_up_by_disks().is_none()))
        .find_map(|(_, seen)| seen.keeper.as_ref()?.refusing);
    let certificate = (answer.said.as_ref().ok())
        .and_then(|said| pki::Summary::deserialize(&said["certificate"]).ok())
        .filter(pki::Summary::expires_soon);
    let needed_keys = places.iter().flat_map(|(survey, _)| survey.membership.site_keys.all());
    let missing_key = (needed_keys.flatten())
        .find(|&key| answer.node.role == Role::Keeper && !answer.has_key_file(key));
    let troubles = [
        missing_key.map(|key| match keepers().any(|it| it.missing_site_key.is_some()) {
            true => format!("it cannot lead until the site key {key} is in its pki/"),
            false => {
                format!("the site key {key} is gone from its pki/; put it back before a restart")
            }
        }),
        places.iter().copied().any(is_cut_off).then(|| "the leader cannot reach it".to_owned()),
        left_out.map(|what| format!("waiting for {what}")).next(),
        count(sum(places.iter().map(|(survey, seen)| survey.damaged_slots(seen))), "damaged slot"),
        (answer.said.as_ref().is_ok_and(|it| it["lacks_open_files"] == true))
            .then(|| "its limit on open files is too low; raise it with `prlimit`".to_owned()),
        is_low.then(|| "low on space".to_owned()),
        (sum(keepers().map(|it| it.clear_bytes)).filter(|&bytes| bytes > 0)).map(|bytes| {
            format!("{} of its files are not encrypted yet", bytesize::ByteSize(bytes))
        }),
        (places.iter().any(|(_, seen)| seen.awaits_room()))
            .then(|| "it has no room to catch up".to_owned()),
        (keepers().any(|it| it.unfit && it.state == keeper::State::Standby))
            .then(|| "it could not lead now, so it is no spare".to_owned()),
        (keepers().find_map(|it| it.impairment).filter(|&it| it != Trouble::LowOnSpace))
            .map(|trouble| format!("{trouble}, so it is the last to lead")),
        refusing.map(|trouble| format!("refusing writes: {trouble}")),
        keepers().find_map(|it| match it.flow.brake? {
            keeper::Brake::Space => Some("slowing writes, as the disks are nearly full".to_owned()),
            keeper::Brake::Cleaning => Some("slowing writes for garbage collection".to_owned()),
            keeper::Brake::Commits | keeper::Brake::Laggard => None,
        }),
        is_slowing.then(|| "slowing writes for a node that catches up".to_owned()),
        (answer.said.as_ref().is_ok_and(|it| it["runs_on_old_settings"] == true))
            .then(|| "a setting waits for its restart, with the new cluster.toml".to_owned()),
        certificate.map(|it| format!("its certificate expires on {}", it.expiry_date())),
    ];
    troubles.into_iter().flatten().collect()
}

fn cold_storage_trouble(shards: &[&buckets::Status]) -> Option<String> {
    let state = if shards.iter().any(|it| it.is_away) { "is away" } else { "fails" };
    let fault = shards.iter().find_map(|it| it.fault.as_deref());
    let fault = fault.map(|it| String::from_iter(it.escape_debug().take(FAULT_CHARS_MAX)));
    let left = sum(shards.iter().filter(|it| it.is_leaving).map(|it| it.cold_bytes));
    let left = left.map(bytesize::ByteSize);
    (fault.map(|fault| format!("its cold storage {state}: {fault}")))
        .or(left
            .map(|left| format!("bringing {left} back from cold storage, as its disk has room")))
}

fn is_cut_off((survey, seen): Place) -> bool {
    survey.leaders_view(seen.node).is_some_and(|view| view.state == AcceptorState::Down)
}

fn lag((survey, seen): Place) -> Option<Lag> {
    match seen.state {
        State::Down => None,
        // It serves while it is refilled.
        State::Leader => (seen.keeper.as_ref().map(|status| Lag { slots: 0, ..status.lag }))
            .filter(|lag| lag.values > 0 || lag.is_uncounted),
        _ => (survey.leaders_view(seen.node).map(|view| view.lag))
            .or(seen.keeper.as_ref().map(|status| status.lag)),
    }
}

fn sum(figures: impl Iterator<Item = u64>) -> Option<u64> {
    figures.reduce(u64::saturating_add)
}
