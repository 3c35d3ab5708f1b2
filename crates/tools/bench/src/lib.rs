//! `blindlog bench`: an open-loop load generator for any etcd endpoint, which checks every answer.
//!
//! One thread (`pacer`) draws operations (`workload`) at Poisson times (`arrivals`) and never
//! waits for an answer, so a slow store cannot lower the load that it is offered. Tasks send them
//! (`client`). Another thread (`referee`) sees every start and end in real-time order, judges the
//! answers (`checker`) and measures them (`tally`). Loading and reading back are `sweep`s, and
//! `watchers` must hear of each put that was acknowledged.
//!
//! It trusts nothing that the store says, but assumes that nobody else writes its patients
//! (`selection`) while it runs. What earlier runs left there is fine.

mod args;
mod arrivals;
mod bookmark;
mod checker;
mod client;
mod count;
mod latency;
mod mix;
mod operation;
mod pacer;
mod progress;
mod record;
mod referee;
mod report;
mod selection;
mod sweep;
mod tally;
mod value_size;
mod watchers;
mod window;
mod workload;

use anyhow::ensure;

pub use args::Args;
pub use report::Report;

use checker::Checker;
use client::Client;
use selection::Selection;
use sweep::Sweeper;

/// Runs the benchmark and prints its report. Any wrong answer makes it an error.
pub async fn run(args: Args) -> anyhow::Result<()> {
    let json = args.json;
    let report = tokio::task::spawn_blocking(move || measure(&args)).await??;
    if json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        print!("{report}");
    }
    ensure!(report.wrong_answers == 0, "{} wrong answers", report.wrong_answers);
    for sweep in &report.sweeps {
        ensure!(
            sweep.unanswered == 0,
            "{} did not finish: the store stopped answering",
            sweep.name
        );
    }
    Ok(())
}

/// Runs the benchmark on threads of its own, blocking the caller's.
pub fn measure(args: &Args) -> anyhow::Result<Report> {
    args.validate()?;
    let selection = &Selection::new(args)?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(args.threads())
        .thread_name("bench")
        .enable_all()
        .build()?;
    let client = runtime.block_on(Client::connect(args))?;
    let mut checker = Checker::default();
    let mut sweeps = Vec::new();

    if let Some(records) = args.load {
        let sweeper = Sweeper { client: &client, checker: &mut checker, args, selection };
        sweeps.push(runtime.block_on(sweep::load(sweeper, records))?);
    }
    if let Some(records) = args.verify {
        let sweeper = Sweeper { client: &client, checker: &mut checker, args, selection };
        sweeps.push(runtime.block_on(sweep::verify(sweeper, records))?);
    }
    if let Some(records) = args.count {
        sweeps.push(runtime.block_on(count::count(&client, &mut checker, records)));
    }
    let mut run = None;
    if !args.duration.is_zero() {
        run = Some(pacer::run(args, selection, runtime.handle(), &client, &mut checker)?);
    }
    if args.read_back {
        let sweeper = Sweeper { client: &client, checker: &mut checker, args, selection };
        sweeps.push(runtime.block_on(sweep::read_back(sweeper))?);
    }

    let findings = checker.finish();
    Ok(Report {
        run,
        sweeps,
        value_bytes_mean: args.value_size.bytes_mean(),
        wrong_answers: findings.count,
        first_wrong_answers: findings.first,
    })
}
