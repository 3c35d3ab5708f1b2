//! Listens to the `tracing` events of the seed that runs on this thread. It prints them as a
//! trace, and counts those from `info` up as [`Coverage`], so the product needs no counters.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt::{self, Write};
use std::sync::Once;
use std::time::Duration;

use tracing::field::Field;
use tracing::subscriber::Interest;
use tracing::{Event, Level, Metadata, Subscriber};
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};

use crate::context::Node;
use crate::oracle;
use crate::scenario::{Mode, Seating};

/// How much of a run to print.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, clap::ValueEnum)]
pub enum Detail {
    Silent,
    /// Faults, rare paths, and the nodes' own logs.
    Events,
    /// Also requests, answers, and the messages that carry the log.
    Messages,
    /// Also heartbeats.
    Everything,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Coverage {
    seeds: u64,
    /// For each event, how many seeds reached it, and how many times in all.
    reached: BTreeMap<String, (u64, u64)>,
}

struct Recorder;

thread_local! {
    static RUN: Cell<Option<(u64, Detail)>> = const { Cell::new(None) };
    static MODE: Cell<Mode> = const { Cell::new(Mode { seating: Seating::Fixed, liars: false, second_life: false, ids: false }) };
    static SCENE: Cell<(Duration, Option<Node>)> = const { Cell::new((Duration::ZERO, None)) };
    static COVERAGE: RefCell<Coverage> = RefCell::default();
}

pub fn record<T>(seed: u64, mode: Mode, detail: Detail, run: impl FnOnce() -> T) -> (T, Coverage) {
    static INSTALL: Once = Once::new();
    INSTALL.call_once(install);
    RUN.set(Some((seed, detail)));
    MODE.set(mode);
    set_scene(Duration::ZERO, None);
    let result = run();
    RUN.set(None);
    (result, Coverage { seeds: 1, ..COVERAGE.take() })
}

/// Says when and where the next events happen.
pub fn set_scene(now: Duration, node: Option<Node>) {
    SCENE.set((now, node));
}

impl Coverage {
    pub fn add(&mut self, other: Self) {
        self.seeds += other.seeds;
        for (event, (seeds, times)) in other.reached {
            let total = self.reached.entry(event).or_default();
            *total = (total.0 + seeds, total.1 + times);
        }
    }

    pub fn has_reached(&self, event: &str) -> bool {
        self.reached.contains_key(event)
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:>9} {:>11}  reached", "of seeds", "times")?;
        for (event, (seeds, times)) in &self.reached {
            let percent = 100.0 * *seeds as f64 / self.seeds as f64;
            writeln!(f, "{percent:>8.3}% {times:>11}  {event}")?;
        }
        Ok(())
    }
}

impl<S: Subscriber> Layer<S> for Recorder {
    fn register_callsite(&self, _: &'static Metadata<'static>) -> Interest {
        Interest::sometimes()
    }

    fn enabled(&self, metadata: &Metadata<'_>, _: Context<'_, S>) -> bool {
        RUN.get().is_some_and(|(_, detail)| match *metadata.level() {
            Level::TRACE => detail >= Detail::Everything,
            Level::DEBUG => detail >= Detail::Messages,
            _ => true,
        })
    }

    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let (mut message, mut fields) = (String::new(), String::new());
        event.record(&mut |field: &Field, value: &dyn fmt::Debug| {
            _ = match field.name() {
                "message" => write!(message, "{value:?}"),
                name => write!(fields, " {name}={value:?}"),
            };
        });
        let is_secret = |text: &str| oracle::shows_a_record(text.as_bytes());
        assert!(!is_secret(&message) && !is_secret(&fields), "P3: a log line shows a record");
        if RUN.get().is_some_and(|(_, detail)| detail > Detail::Silent) {
            println!("{} {message}{fields}", scene());
        }
        if *event.metadata().level() <= Level::INFO {
            let source = event.metadata().target().split(':').next().unwrap_or_default();
            // What varies from one time to the next does not make a different path.
            message.retain(|c| !c.is_ascii_digit());
            let reason = fields.split_once(" reason=").map_or("", |(_, reason)| reason);
            let name = format!("{source}: {message} {reason}").trim_end().to_owned();
            COVERAGE.with_borrow_mut(|it| it.reached.entry(name).or_insert((1, 0)).1 += 1);
        }
    }
}

fn install() {
    let subscriber = tracing_subscriber::registry().with(Recorder);
    tracing::subscriber::set_global_default(subscriber).expect("nobody else listens");
    let default_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        let Some((seed, _)) = RUN.get() else { return default_hook(panic) };
        let reason = panic.payload_as_str().unwrap_or("a panic");
        let place = panic.location().map(ToString::to_string).unwrap_or_default();
        let seating = format!("{:?}", MODE.get().seating).to_lowercase();
        let liars = if MODE.get().liars { " --liars" } else { "" };
        let life = if MODE.get().second_life { " --second-life" } else { "" };
        let ids = if MODE.get().ids { " --ids" } else { "" };
        let replay = format!(
            "cargo run --release -p sim -- --seed {seed} --seating {seating}{liars}{life}{ids} --trace"
        );
        let scene = scene();
        eprintln!(
            "seed {seed} failed: {reason}\n  at {}, {place}\n  replay: {replay}",
            scene.trim()
        );
    }));
}

fn scene() -> String {
    let (now, node) = SCENE.get();
    let node = node.map(|node| node.to_string()).unwrap_or_default();
    format!("{:>10.6}s {node:<2}", now.as_secs_f64())
}
