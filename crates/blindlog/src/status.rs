//! `blindlog status`: the cluster at a glance, for people or for scripts.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use config::Cluster;
use serde_json::{Value, json};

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
    let survey = Survey::take(&cluster).await;
    // A certificate missing here says nothing about the nodes, so they must not be called down.
    if let Err(error @ net::Error::File { .. }) = &survey.nodes[0].answer {
        anyhow::bail!("{error}");
    }
    if args.json {
        say(format!("{:#}", to_json(&survey)));
    } else {
        let rows = survey.nodes.iter().map(|seen| row(&survey, seen));
        say(table(["NODE", "ZONE", "STATE", "SLOTS BEHIND", "LOG", ""], rows));
        say(format!("\n{}", survey.verdict()));
    }
    Ok(())
}

fn to_json(survey: &Survey) -> Value {
    let nodes = survey.nodes.iter().map(|seen| {
        let (key, value) = match &seen.answer {
            Ok(details) => ("details", details.clone()),
            Err(error) => ("error", json!(error.to_string())),
        };
        json!({
            "name": seen.node.name,
            "role": seen.node.role,
            "zone": seen.node.zone,
            "state": seen.state,
            "slots_behind": slots_behind(survey, seen),
            key: value,
        })
    });
    json!({
        "cluster": survey.cluster.id.to_string(),
        "serving": survey.serving_leader().is_some() && survey.failures_to_spare().is_some(),
        "failures_to_spare": survey.failures_to_spare(),
        "verdict": survey.verdict(),
        "nodes": nodes.collect::<Value>(),
    })
}

fn row(survey: &Survey, seen: &Seen) -> [String; 6] {
    let is_up = seen.state != State::Down;
    [
        seen.node.name.clone(),
        seen.node.zone.clone(),
        seen.state.to_string(),
        slots_behind(survey, seen).map_or(String::new(), |slots| slots.to_string()),
        if is_up { ByteSize(seen.report.disk_bytes).to_string() } else { String::new() },
        remarks(survey, seen).join("; "),
    ]
}

fn slots_behind(survey: &Survey, seen: &Seen) -> Option<u64> {
    let leader = &survey.leader().filter(|_| seen.state != State::Down)?.report;
    Some(match survey.leaders_view(seen.node) {
        Some(view) => view.lag,
        None => leader.committed - seen.report.end.max(leader.trim),
    })
}

fn remarks(survey: &Survey, seen: &Seen) -> Vec<String> {
    let report = &seen.report;
    let mut remarks = Vec::new();
    match (&seen.answer, seen.state) {
        (Err(error), _) if error.is_nobody_listening() => remarks.push("not running".to_owned()),
        (Err(error), _) => remarks.push(error.to_string()),
        (_, State::Leader) => remarks
            .push(format!("ballot {}, slots {}..{}", report.ballot, report.trim, report.committed)),
        (_, State::CatchingUp) => remarks.extend(progress(survey, seen)),
        _ => {}
    }
    remarks.extend(report.waiting_for.iter().map(|what| format!("waiting for {what}")));
    if report.damaged_slots > 0 {
        remarks.push(counted(report.damaged_slots as usize, "damaged slot"));
    }
    if report.low_on_space {
        remarks.push("low on space".to_owned());
    }
    remarks
}

fn progress(survey: &Survey, seen: &Seen) -> Option<String> {
    let view = survey.leaders_view(seen.node);
    if view.is_some_and(|view| view.state == State::Down) {
        return Some("the leader cannot reach it".to_owned());
    }
    let leader = &survey.leader()?.report;
    let whole = leader.committed - leader.trim;
    let done = whole.saturating_sub(slots_behind(survey, seen)?);
    let percent = done.saturating_mul(100).checked_div(whole)?;
    Some(match view.map_or(seen.report.seconds_left, |view| view.seconds_left) {
        Some(seconds) => {
            let left = humantime::format_duration(Duration::from_secs(seconds.ceil() as u64));
            format!("{percent}% done, about {left} left")
        }
        None => format!("{percent}% done"),
    })
}
