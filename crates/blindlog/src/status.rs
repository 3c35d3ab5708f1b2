//! `blindlog status`: the cluster at a glance, for people or for scripts.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use config::Cluster;
use keeper::{AcceptorState, Lag};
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
            "slots_behind": lag(survey, seen).map(|lag| lag.slots),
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
    let log_bytes = seen.keeper.as_ref().map(|status| status.log_bytes);
    let log_bytes = log_bytes.or(seen.acceptor.as_ref().map(|status| status.disk_bytes));
    [
        seen.node.name.clone(),
        seen.node.zone.clone(),
        seen.state.to_string(),
        lag(survey, seen).map(|lag| lag.slots.to_string()).unwrap_or_default(),
        log_bytes.map(|bytes| ByteSize(bytes).to_string()).unwrap_or_default(),
        remarks(survey, seen).join("; "),
    ]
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
    let mut remarks = Vec::new();
    match &seen.answer {
        Err(error) if error.is_nobody_listening() => remarks.push("not running".to_owned()),
        Err(error) => remarks.push(error.to_string()),
        Ok(_) if seen.state == State::CatchingUp => remarks.extend(progress(survey, seen)),
        Ok(_) => {}
    }
    if let Some(keeper::Status { ballot, trim, committed, waiting_for, .. }) = &seen.keeper {
        if seen.state == State::Leader {
            remarks.push(format!("ballot {ballot}, slots {trim}..{committed}"));
        }
        remarks.extend(waiting_for.iter().map(|what| format!("waiting for {what}")));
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

fn progress(survey: &Survey, seen: &Seen) -> Option<String> {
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
