//! Searches one size to the end, or to the first run that breaks a promise.

use std::ops::Range;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use clap::Parser;
use model::{Check, Rule, Size, Walker, properties};
use stateright::{Checker, Expectation, HasDiscoveries, Model};

/// Checks the real leader and acceptors in every state that they can reach at a small size.
#[derive(Parser)]
struct Args {
    #[command(flatten)]
    size: Size,
    /// Defeat a safeguard, to see the run that then goes wrong.
    #[arg(long)]
    without: Option<Rule>,
    /// Take so many random walks, in place of a search to the end.
    #[arg(long)]
    walks: Option<u64>,
    /// The seed of the first walk.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    // Gains a larger search in the same time; no search was timed both ways. Off because a stall
    // then goes unseen. Turn it on for sizes that do not finish otherwise. See
    // journal/model-check.md.
    /// Try no successor from each state, and so check no progress. That is far faster.
    #[arg(long)]
    no_outlook: bool,
    // May reach a deep failure sooner; that was not measured. Off because the shortest run is the
    // easiest to read. Turn it on if the search for that does not finish. See
    // journal/model-check.md.
    /// With `--without`, look for any run, and not for the shortest.
    #[arg(long)]
    depth_first: bool,
    /// Check only the properties whose names contain this.
    #[arg(long, default_value = "")]
    only: String,
    #[arg(long, default_value_t = std::thread::available_parallelism().map_or(1, usize::from))]
    threads: usize,
}

fn main() -> ExitCode {
    let Args { size, without, walks, seed, no_outlook, only, depth_first, threads } = Args::parse();
    let check = match Check::new(size, without) {
        Ok(check) => check.only(|name| {
            name.contains(&only) && !(no_outlook && properties::OF_OUTLOOK.contains(&name))
        }),
        Err(error) => {
            eprintln!("{error}");
            return ExitCode::FAILURE;
        }
    };
    if let Some(walks) = walks {
        return walk(&Walker::new(check), seed..seed + walks, threads);
    }
    let search = check.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
    // Breadth first finds a short run, and depth first needs far less memory.
    if without.is_some() && !depth_first {
        report(search.spawn_bfs())
    } else {
        report(search.spawn_dfs())
    }
}

fn walk(walker: &Walker, seeds: Range<u64>, threads: usize) -> ExitCode {
    let (started, next_seed) = (Instant::now(), AtomicU64::new(seeds.start));
    let find = || {
        let ours = std::iter::repeat_with(|| next_seed.fetch_add(1, Ordering::Relaxed));
        let mut ours = ours.take_while(|&seed| seed < seeds.end);
        let found = ours.find_map(|seed| Some((seed, walker.walk(seed)?)));
        next_seed.fetch_max(seeds.end, Ordering::Relaxed);
        found
    };
    let found = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..threads).map(|_| scope.spawn(find)).collect();
        threads.into_iter().find_map(|thread| thread.join().expect("no walk panics"))
    });
    if let Some((seed, (property, steps))) = found {
        println!("BROKEN on walk {seed}: {property}\n{steps:?}");
        return ExitCode::FAILURE;
    }
    println!("nothing broken on {} walks in {:.0?}", seeds.count(), started.elapsed());
    ExitCode::SUCCESS
}

fn report(search: impl Checker<Check>) -> ExitCode {
    let started = Instant::now();
    let search = search.join();
    let (states, steps) = (search.unique_state_count(), search.state_count());
    println!("{states} states and {steps} steps in {:.0?}", started.elapsed());

    let mut discoveries = search.discoveries();
    let mut broken = false;
    for property in search.model().properties() {
        match (property.expectation, discoveries.remove(property.name)) {
            (Expectation::Always, Some(run)) => {
                broken = true;
                println!("BROKEN       {}\n{:?}", property.name, run.into_actions());
            }
            (Expectation::Always, None) => println!("not broken   {}", property.name),
            (_, Some(_)) => println!("reached      {}", property.name),
            (_, None) => println!("not reached  {}", property.name),
        }
    }
    if broken { ExitCode::FAILURE } else { ExitCode::SUCCESS }
}
