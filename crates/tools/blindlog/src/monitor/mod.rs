//! A node's `monitor` port: metrics, health and readiness, and on a keeper the status page.
//!
//! Anyone may call it. So it only reads, tells nothing of records, and however often it is asked,
//! troubles the other nodes at most once a second.

mod gauges;
mod http;
mod pulse;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use config::Role;
use hyper::{Response, StatusCode};
use meters::Traffic;
use net::Identity;
use paxos::ShardId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::sync::Mutex;

use self::http::{TEXT, reply};
use self::pulse::Pulse;
pub use self::pulse::ask_keeper;
use crate::health::census::Census;
use crate::health::report::Report;

/// A little less than the page's second, so that each of its polls gets a new one.
const SURVEY_LIFE: Duration = Duration::from_millis(900);

const PAGE: [(&str, &str, &str); 7] = [
    ("/", "text/html", include_str!("page/index.html")),
    ("/page.css", "text/css", include_str!("page/page.css")),
    ("/page.js", "text/javascript", include_str!("page/page.js")),
    ("/charts.js", "text/javascript", include_str!("page/charts.js")),
    ("/clients.js", "text/javascript", include_str!("page/clients.js")),
    ("/stages.js", "text/javascript", include_str!("page/stages.js")),
    ("/element.js", "text/javascript", include_str!("page/element.js")),
];

struct Monitor {
    identity: Identity,
    own_status: Box<dyn Fn() -> Value + Send + Sync>,
    latest: Arc<Mutex<Option<Latest>>>,
    pulse: Pulse,
}

/// A picture, and until when it will do.
type Latest = (Instant, Arc<Picture>);

/// All that the page shows.
#[derive(Serialize)]
struct Picture {
    #[serde(flatten)]
    report: Report,
    asked_by: String,
    at_ms: u128,
    zones: Vec<Value>,
    latency_bounds: &'static [f64],
    /// By keeper.
    traffic: BTreeMap<String, Traffic>,
}

/// Serves until the process ends, if the node has a `monitor` address. For `ask_own`, see [`Pulse`].
pub fn start<F: Future + Send>(
    identity: &Identity,
    own_status: impl Fn() -> Value + Send + Sync + 'static,
    ask_own: impl Fn() -> F + Send + 'static,
) {
    let Some(address) = identity.node().monitor.clone() else { return };
    let (identity, own_status) = (identity.clone(), Box::new(own_status));
    let monitor =
        Monitor { identity, own_status, latest: Arc::default(), pulse: Pulse::start(ask_own) };
    tokio::spawn(http::serve(address, Arc::new(monitor)));
}

impl Monitor {
    async fn answer(self: &Arc<Self>, path: &str) -> Response<String> {
        let is_keeper = self.identity.node().role == Role::Keeper;
        match path {
            "/health" | "/livez" => verdict("alive\n", self.pulse.fault(&self.identity)),
            "/ready" | "/readyz" => verdict("ready\n", self.unreadiness().await),
            "/metrics" | "/metrics/own" => {
                let with_survey = path == "/metrics";
                reply(StatusCode::OK, prometheus::TEXT_FORMAT, self.metrics(with_survey).await)
            }
            "/status.json" if is_keeper => {
                let picture = serde_json::to_string(&*self.picture().await);
                reply(StatusCode::OK, "application/json", picture.expect("all keys are strings"))
            }
            _ => match PAGE.iter().find(|(at, ..)| is_keeper && *at == path) {
                Some((_, kind, text)) => reply(StatusCode::OK, kind, *text),
                None => reply(
                    StatusCode::NOT_FOUND,
                    TEXT,
                    "Every node has /metrics, /health and /ready. Keepers have a status page at /.\n",
                ),
            },
        }
    }

    async fn unreadiness(self: &Arc<Self>) -> Option<String> {
        if let Some(fault) = self.pulse.fault(&self.identity) {
            return Some(fault);
        }
        match self.identity.node().role {
            Role::Keeper if (self.own_status)()["stopping"] == true => Some("stopping".into()),
            Role::Keeper if self.is_closed() => Some("closed for an import or a restore".into()),
            // It passes every call on.
            Role::Keeper if self.own_shards::<Value>().is_empty() => {
                let reaches_any = self.picture().await.report.shards.iter().any(|it| it.serving);
                (!reaches_any).then(|| "it is in no shard, and reaches none that serves".into())
            }
            Role::Acceptor if self.held_shards().is_empty() => Some("it is in no shard".into()),
            Role::Keeper => keepers_unreadiness(&self.own_shards()),
            Role::Acceptor => {
                let mut shards = self.held_shards().into_iter();
                let (shard, _) = shards.find(|(_, it)| it.state != acceptor::State::Voting)?;
                Some(format!("shard {shard} is catching up"))
            }
        }
    }

    fn is_closed(&self) -> bool {
        self.own_shards::<Value>().values().any(|it| it["history"]["is_loading"] == true)
    }

    async fn metrics(self: &Arc<Self>, with_survey: bool) -> String {
        let mut gauges = gauges::Gauges::of_node(&self.identity);
        gauges.add_free_bytes((self.own_status)()["free_bytes"].as_u64());
        match self.identity.node().role {
            Role::Acceptor => gauges.add_acceptor(&self.held_shards()),
            Role::Keeper => {
                if with_survey {
                    gauges.add_survey(&self.picture().await.report);
                }
                gauges.add_keeper(&self.own_shards());
            }
        }
        let families =
            [gauges.gather(), prometheus::gather(), meters::ClientTotals::gather()].concat();
        prometheus::TextEncoder::new().encode_to_string(&families).expect("they are well formed")
    }

    fn own_shards<Status: DeserializeOwned>(&self) -> BTreeMap<ShardId, Status> {
        serde_json::from_value((self.own_status)()["shards"].take()).expect("it is our own")
    }

    /// An acceptor goes on listing the shards that have moved away.
    fn held_shards(&self) -> BTreeMap<ShardId, acceptor::Status> {
        let mut shards = self.own_shards::<acceptor::Status>();
        shards.retain(|_, status| !status.retired);
        shards
    }

    /// Callers queue at the lock, and all who waited for a survey share it.
    async fn picture(self: &Arc<Self>) -> Arc<Picture> {
        let asked = Instant::now();
        let mut latest = self.latest.clone().lock_owned().await;
        if let Some((_, picture)) = latest.as_ref().filter(|(until, _)| asked < *until) {
            return picture.clone();
        }
        let (monitor, began) = (self.clone(), Instant::now());
        // It goes on if its caller hangs up, or each caller could begin another.
        let survey = tokio::spawn(async move {
            let picture = Arc::new(monitor.survey().await);
            *latest = Some((Instant::now().max(began + SURVEY_LIFE), picture.clone()));
            picture
        });
        survey.await.expect("its thread runs for as long as its callers do")
    }

    async fn survey(&self) -> Picture {
        let (view, now) = (self.identity.view(), SystemTime::now());
        let cluster = view.latest();
        let census =
            Census::take_as(&self.identity, cluster).await.against(view.committed_or_file());
        let traffic = census.of_role(Role::Keeper).filter_map(|answer| {
            let traffic = Traffic::deserialize(&answer.said.as_ref().ok()?["traffic"]).ok()?;
            Some((answer.node.name.clone(), traffic))
        });
        let zones =
            cluster.zones().iter().map(|it| json!({ "name": it.name, "trusted": it.trusted }));
        Picture {
            report: Report::of(&census),
            asked_by: self.identity.node().name.clone(),
            at_ms: now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis(),
            zones: zones.collect(),
            latency_bounds: &meters::LATENCY_BOUNDS,
            traffic: traffic.collect(),
        }
    }
}

fn verdict(if_well: &str, fault: Option<String>) -> Response<String> {
    match fault {
        None => reply(StatusCode::OK, TEXT, if_well),
        Some(reason) => reply(StatusCode::SERVICE_UNAVAILABLE, TEXT, reason + "\n"),
    }
}

/// A shard that has stopped counts only if all have. Otherwise a load balancer would take all its
/// keepers away from the shards that still serve.
fn keepers_unreadiness(shards: &BTreeMap<ShardId, keeper::Status>) -> Option<String> {
    let trouble = |it: &keeper::Status| {
        let waiting = it.waiting_for.as_ref().map(|what| format!("waiting for {what}"));
        waiting.or(it.refusing.map(|why| format!("refusing writes: {why}")))
    };
    let mut serving = shards.iter().filter(|(_, it)| trouble(it).is_none()).peekable();
    if serving.peek().is_none() {
        return trouble(shards.values().next()?);
    }
    let (shard, _) = serving.find(|(_, it)| it.state == keeper::State::CatchingUp)?;
    Some(format!("shard {shard} is catching up"))
}

#[cfg(test)]
mod tests {
    use keeper::State::{CatchingUp, Standby};

    use super::*;

    #[test]
    fn one_stopped_shard_leaves_a_keeper_ready_for_the_others() {
        let is_ready = |shards: &[(keeper::State, Option<&str>)]| {
            let statuses = shards.iter().map(|&(state, waiting_for)| keeper::Status {
                state,
                waiting_for: waiting_for.map(Into::into),
                ..Default::default()
            });
            keepers_unreadiness(&(0..9).map(ShardId).zip(statuses).collect()).is_none()
        };
        let stopped = (CatchingUp, Some("a leader"));
        assert!(is_ready(&[(Standby, None), stopped]));
        assert!(!is_ready(&[stopped, stopped]));
        assert!(!is_ready(&[(Standby, None), (CatchingUp, None)]));
    }

    #[test]
    fn a_keeper_that_refuses_writes_is_not_ready_and_says_why() {
        let refusing = Some(keeper::Trouble::SlowDisk);
        let status = keeper::Status { state: Standby, refusing, ..Default::default() };
        let reason = keepers_unreadiness(&[(ShardId(0), status)].into());
        assert_eq!(reason.as_deref(), Some("refusing writes: slow disk"));
    }
}
