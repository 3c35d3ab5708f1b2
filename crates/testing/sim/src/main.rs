//! Runs a range of seeds, or tells the story of one.

use std::time::Instant;

use clap::Parser;
use sim::{Detail, Mode};

/// Simulates a blindlog cluster under faults. Stops at the first seed that breaks a promise.
#[derive(Parser)]
struct Args {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 10_000)]
    count: u64,
    #[command(flatten)]
    mode: Mode,
    /// One for each core, unless given.
    #[arg(long)]
    threads: Option<usize>,
    /// Run the first seed alone, and print what happens.
    #[arg(long, num_args = 0..=1, default_missing_value = "messages")]
    trace: Option<Detail>,
}

fn main() {
    let Args { seed, count, mode, threads, trace } = Args::parse();
    if let Some(detail) = trace {
        sim::run(seed, mode, detail);
        return println!("seed {seed} passed");
    }
    let cores = || std::thread::available_parallelism().map_or(1, usize::from);
    let (threads, end, started) = (threads.unwrap_or_else(cores), seed + count, Instant::now());
    let coverage = sim::run_many(seed..end, mode, threads, |passed| {
        if (passed - seed + 1).is_multiple_of(10_000) {
            eprintln!("reached seed {passed} after {:.0?}", started.elapsed());
        }
    });
    println!("{coverage}");
    println!("seeds {seed}..{end} passed in {:.1?} on {threads} threads", started.elapsed());
}
