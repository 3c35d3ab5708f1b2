//! `blindlog status`: the cluster at a glance, for people or for scripts.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use config::Cluster;
use keeper::{AcceptorState, Lag};
use serde_json::{Value, json};

use crate::census::{Answer, Census, Overview};
use crate::output::{counted, say, table};
use crate::survey::{Seen, State, Survey};

#[derive(clap::Args)]
pub struct Args {
    /// The cluster's cluster.toml. Nodes are asked with the client certificate in pki/ beside it
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Print JSON, with all that each node reports
    #[arg(long)]
    json: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let cluster = Cluster::load(&args.config)?;
    let census = Census::take(&cluster).await;
    census.check_own_certificate()?;
    let overview = census.overview();
    if args.json {
        say(format!("{:#}", to_json(&census, &overview)));
        return Ok(());
    }
    let rows = census.answers.iter().map(|answer| row(&overview, answer));
    say(table(["NODE", "ZONE", "STATE", "SLOTS BEHIND", "LOG", ""], rows));
    if overview.shards.len() > 1 {
        let rows = overview.shards.iter().map(shard_row);
        say(format!("\n{}", table(["SHARD", "LEADER", "SLOTS", "RECORDS", "SPARE", ""], rows)));
    }
    say(format!("\n{}", overview.verdict()));
    Ok(())
}

fn to_json(census: &Census, overview: &Overview) -> Value {
    let nodes = census.answers.iter().map(|answer| {
        let (key, value) = match &answer.said {
            Ok(said) => ("details", details(said, overview)),
            Err(error) => ("error", json!(error.to_string())),
        };
        json!({
            "name": answer.node.name,
            "role": answer.node.role,
            "zone": answer.node.zone,
            "state": overview.state_of(answer),
            "slots_behind": slots_behind(overview, answer),
            key: value,
        })
    });
    let shards = overview.shards.iter().map(|survey| {
        let nodes = survey.nodes.iter().map(|it| json!({ "name": it.node.name, "state": it.state }));
        json!({
            "id": survey.shard.id,
            "serving": survey.is_serving(),
            "leader": survey.leader().map(|(node, _)| &node.name),
            "moving": survey.shard.moving.as_ref().map(|it| json!({ "from": it.from, "to": it.to })),
            "nodes": nodes.collect::<Value>(),
        })
    });
    json!({
        "cluster": census.cluster.id.to_string(),
        "serving": overview.is_serving(),
        "failures_to_spare": overview.failures_to_spare(),
        "verdict": overview.verdict(),
        "nodes": nodes.collect::<Value>(),
        "shards": shards.collect::<Value>(),
    })
}

/// With one shard, its figures are the node's.
fn details(said: &Value, overview: &Overview) -> Value {
    let mut details = said.as_object().cloned().unwrap_or_default();
    if let [_] = overview.shards[..] {
        details.remove("shards");
        details.extend(said["shards"]["0"].as_object().cloned().unwrap_or_default());
    }
    details.into()
}

fn row(overview: &Overview, answer: &Answer) -> [String; 6] {
    let seats = Vec::from_iter(overview.seats_of(answer.node));
    let log_bytes = seats.iter().filter_map(|(_, seen)| {
        let log_bytes = seen.keeper.as_ref().map(|status| status.log_bytes);
        log_bytes.or(seen.acceptor.as_ref().map(|status| status.disk_bytes))
    });
    let remarks = match (&answer.said, &seats[..]) {
        (Err(error), _) if error.is_nobody_listening() => "not running".to_owned(),
        (Err(error), _) => error.to_string(),
        (Ok(_), [(survey, seen)]) if overview.shards.len() == 1 => remarks(survey, seen).join("; "),
        (Ok(_), _) => match seats.iter().filter(|(_, seen)| seen.state == State::Leader).count() {
            0 => counted(seats.len(), "shard"),
            led => format!("{}, leads {led}", counted(seats.len(), "shard")),
        },
    };
    [
        answer.node.name.clone(),
        answer.node.zone.clone(),
        overview.state_of(answer).to_string(),
        slots_behind(overview, answer).map(|slots| slots.to_string()).unwrap_or_default(),
        log_bytes
            .reduce(u64::saturating_add)
            .map(|it| ByteSize(it).to_string())
            .unwrap_or_default(),
        remarks,
    ]
}

fn shard_row(survey: &Survey) -> [String; 6] {
    let moving =
        survey.shard.moving.iter().map(|it| format!("moving from {} to {}", it.from, it.to));
    let troubles = survey.nodes.iter().filter_map(|seen| {
        let remarks = Some(troubles(survey, seen).join(", ")).filter(|it| !it.is_empty());
        let state = (!seen.state.is_sound()).then(|| seen.state.to_string());
        Some(format!("{}: {}", seen.node.name, remarks.or(state)?))
    });
    let of_leader = |say: fn(&keeper::Status) -> String| survey.leader().map(|(_, it)| say(it));
    [
        survey.shard.id.to_string(),
        survey.leader().map(|(node, _)| node.name.clone()).unwrap_or_default(),
        of_leader(|it| format!("{}..{}", it.trim, it.committed)).unwrap_or_default(),
        of_leader(|it| ByteSize(it.live_bytes).to_string()).unwrap_or_default(),
        survey.spares().map(|(one, other)| one.min(other).to_string()).unwrap_or_default(),
        Vec::from_iter(moving.chain(troubles)).join("; "),
    ]
}

fn slots_behind(overview: &Overview, answer: &Answer) -> Option<u64> {
    let lags = overview.seats_of(answer.node).filter_map(|(survey, seen)| lag(survey, seen));
    lags.map(|lag| lag.slots).reduce(u64::saturating_add)
}

fn lag(survey: &Survey, seen: &Seen) -> Option<Lag> {
    match seen.state {
        State::Down | State::Leader => None,
        _ => survey
            .leaders_view(seen.node)
            .map(|view| view.lag)
            .or(seen.keeper.as_ref().map(|k| k.lag)),
    }
}

fn remarks(survey: &Survey, seen: &Seen) -> Vec<String> {
    let leading = seen.keeper.iter().filter(|_| seen.state == State::Leader);
    let leading =
        leading.map(|it| format!("ballot {}, slots {}..{}", it.ballot, it.trim, it.committed));
    leading.chain(troubles(survey, seen)).collect()
}

fn troubles(survey: &Survey, seen: &Seen) -> Vec<String> {
    let mut remarks = Vec::new();
    if seen.state == State::CatchingUp {
        remarks.extend(progress(survey, seen));
    }
    if let Some(what) = seen.keeper.as_ref().and_then(|status| status.waiting_for.as_ref()) {
        remarks.push(format!("waiting for {what}"));
    }
    if seen.damaged_slots() > 0 {
        remarks.push(counted(seen.damaged_slots() as usize, "damaged slot"));
    }
    if let Some(view) = survey.leaders_view(seen.node).filter(|view| view.forged_shares > 0) {
        let forgeries = counted(view.forged_shares as usize, "forged share");
        remarks.push(format!("returned {forgeries}: replace it"));
    }
    if seen.acceptor.as_ref().is_some_and(|status| status.low_on_space)
        || seen.keeper.as_ref().is_some_and(|status| status.low_on_space)
    {
        remarks.push("low on space".to_owned());
    }
    remarks
}

/// Of a node that is catching up.
pub fn progress(survey: &Survey, seen: &Seen) -> Option<String> {
    if survey.leaders_view(seen.node).is_some_and(|view| view.state == AcceptorState::Down) {
        return Some("the leader cannot reach it".to_owned());
    }
    let ((_, leader), lag) = (survey.leader()?, lag(survey, seen)?);
    let whole = leader.committed - leader.trim;
    let percent = (whole.saturating_sub(lag.slots) * 100).checked_div(whole)?;
    Some(match lag.seconds_left.map(Duration::from_secs) {
        Some(left) => format!("{percent}% done, about {} left", humantime::format_duration(left)),
        None => format!("{percent}% done"),
    })
}
