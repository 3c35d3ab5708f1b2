//! Shows that the checks can fail: removes each safeguard that `mutants/*.toml` lists in turn,
//! from a scratch copy of the code, and prints a table of what noticed.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use serde::Deserialize;

/// Where the scripted scenarios and the model check live. The quickest come first.
const TESTED_CRATES: [&str; 6] = ["paxos", "values", "sim", "store", "acceptor", "model"];

/// How `timeout` exits if it had to end its command.
const TIMED_OUT: i32 = 124;

/// Removes safeguards one at a time, and reports which check catches each.
#[derive(Parser)]
struct Args {
    /// The mutants to try. Without any: the code as it is, which must pass, and then all of them.
    names: Vec<String>,
    /// How many seeds a mutant must survive before the tests get their turn.
    #[arg(long, default_value_t = 30_000)]
    seeds: u64,
    /// One for each core, unless given.
    #[arg(long)]
    threads: Option<usize>,
    /// How long one crate's tests may take. Some mutants make a test wait for ever.
    #[arg(long, default_value_t = 900)]
    patience_seconds: u32,
    /// Only checks that each mutant still applies to the code.
    #[arg(long)]
    dry_run: bool,
}

#[derive(Deserialize)]
struct Catalogue {
    mutant: Vec<Mutant>,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct Mutant {
    name: String,
    /// The safeguard that it lacks.
    rule: String,
    edit: Vec<Edit>,
    /// Whether the rule matters only while the membership changes.
    #[serde(default)]
    moves: bool,
    /// Whether it matters only if acceptors lie.
    #[serde(default)]
    liars: bool,
    /// Whether it matters only to writes with request ids.
    #[serde(default)]
    ids: bool,
    /// For a rule that lives in a driver, which the simulator replaces: the crate that tests it.
    tested_in: Option<String>,
    /// The crate and the test that caught it last, which is tried before any search.
    caught_by: Option<(String, String)>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Edit {
    /// Within `crates`.
    file: PathBuf,
    /// Must occur exactly once.
    from: String,
    to: String,
}

struct Scratch {
    source: PathBuf,
    copy: PathBuf,
    args: Args,
}

fn main() -> Result<()> {
    let own = std::env::var("CARGO_MANIFEST_DIR").context("run this with `cargo run`")?;
    let source = Path::new(&own).join("../../..");
    let mut mutants = read_mutants(&Path::new(&own).join("mutants"))?;
    let scratch = Scratch { copy: source.join("target/mutants"), source, args: Args::parse() };
    let names = &scratch.args.names;
    for name in names {
        ensure!(mutants.iter().any(|it| it.name == *name), "there is no mutant called {name}");
    }
    mutants.retain(|mutant| names.is_empty() || names.contains(&mutant.name));
    // One that no longer applies should be reported now, not after an hour.
    mutants.iter().try_for_each(|mutant| scratch.edited(mutant).map(drop))?;
    if scratch.args.dry_run {
        println!("all {} mutants apply", mutants.len());
        return Ok(());
    }
    if names.is_empty() {
        for (moves, liars) in [(false, false), (true, false), (false, true), (true, true)] {
            let failure = scratch.try_out(&Mutant { moves, liars, ..Mutant::default() })?;
            ensure!(failure.is_none(), "the code fails as it is: {}", failure.unwrap_or_default());
        }
    }

    println!("| mutant | the safeguard that it lacks | caught by |\n|---|---|---|");
    let mut survivors = Vec::new();
    for mutant in &mutants {
        let verdict = scratch.try_out(mutant)?.unwrap_or_else(|| {
            survivors.push(&mutant.name);
            "**nothing**".into()
        });
        println!("| `{}` | {} | {verdict} |", mutant.name, mutant.rule);
    }
    ensure!(survivors.is_empty(), "no check caught {survivors:?}");
    Ok(())
}

/// `folder` has one file for each area.
fn read_mutants(folder: &Path) -> Result<Vec<Mutant>> {
    let mut paths =
        fs::read_dir(folder)?.map(|file| Ok(file?.path())).collect::<Result<Vec<_>>>()?;
    paths.sort();
    let mut mutants = Vec::new();
    for path in paths {
        let catalogue = toml::from_str::<Catalogue>(&fs::read_to_string(&path)?);
        mutants.extend(catalogue.with_context(|| path.display().to_string())?.mutant);
    }
    Ok(mutants)
}

impl Scratch {
    /// Returns the first check that fails.
    fn try_out(&self, mutant: &Mutant) -> Result<Option<String>> {
        let edited = self.edited(mutant)?;
        for path in ["Cargo.toml", "Cargo.lock", "crates", "docs", "examples"] {
            self.mirror(Path::new(path), &edited)?;
        }
        if let Some((package, test)) = &mutant.caught_by
            && let Some(failure) = self.test(package, test)?
        {
            return Ok(Some(failure));
        }
        if let Some(package) = &mutant.tested_in {
            return self.test(package, "");
        }
        let mut failure = self.simulate(mutant)?;
        for package in TESTED_CRATES {
            if failure.is_none() {
                failure = self.test(package, "")?;
            }
        }
        Ok(failure)
    }

    fn simulate(&self, mutant: &Mutant) -> Result<Option<String>> {
        let seating = if mutant.moves { "moving" } else { "fixed" };
        self.build(&["build", "--release", "--package", "sim", "--bin", "sim"])?;
        let mut sim = Command::new(self.copy.join("target/release/sim"));
        sim.arg(format!("--count={}", self.args.seeds)).args(["--seating", seating]);
        sim.args(mutant.liars.then_some("--liars")).args(mutant.ids.then_some("--ids"));
        let output = sim.args(self.args.threads.map(|it| format!("--threads={it}"))).output()?;
        if output.status.success() {
            return Ok(None);
        }
        let errors = String::from_utf8_lossy(&output.stderr);
        let failure = errors.lines().find(|line| line.starts_with("seed "));
        let failure = failure.with_context(|| format!("the simulator died: {errors}"))?;
        let with = if mutant.liars { " with liars" } else { "" };
        Ok(Some(format!("simulator{with}, {}", failure.replacen(" failed", "", 1))))
    }

    /// Runs the tests whose names contain `filter`. One that only hangs has caught nothing.
    fn test(&self, package: &str, filter: &str) -> Result<Option<String>> {
        self.build(&["test", "--release", "--package", package, "--no-run"])?;
        let mut command = self.command("timeout");
        command.arg(self.args.patience_seconds.to_string());
        command.args(["cargo", "test", "--release", "--package", package, "--", filter]);
        let output = command.output()?;
        if output.status.success() {
            return Ok(None);
        }
        let report = String::from_utf8_lossy(&output.stdout);
        let test =
            report.lines().find_map(|it| it.strip_prefix("test ")?.strip_suffix(" ... FAILED"));
        if test.is_none() && output.status.code() == Some(TIMED_OUT) {
            eprintln!("the tests of {package} did not end in time");
            return Ok(None);
        }
        let test = test.with_context(|| format!("the tests of {package} died: {report}"))?;
        Ok(Some(format!("`{package}` test `{test}`")))
    }

    fn build(&self, args: &[&str]) -> Result<()> {
        let output = self.command("cargo").args(args).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    fn command(&self, program: &str) -> Command {
        let mut command = Command::new(program);
        command.current_dir(&self.copy).env("CARGO_TARGET_DIR", "target");
        command.env("CARGO_INCREMENTAL", "1").env("CARGO_PROFILE_RELEASE_DEBUG", "false");
        command.envs(self.args.threads.map(|it| ("CARGO_BUILD_JOBS", it.to_string())));
        command
    }

    /// The new text of each file that `mutant` changes.
    fn edited(&self, mutant: &Mutant) -> Result<Vec<(PathBuf, String)>> {
        let mut files: Vec<(PathBuf, String)> = Vec::new();
        for Edit { file, from, to } in &mutant.edit {
            let path = Path::new("crates").join(file);
            let text = match files.iter().position(|(edited, _)| *edited == path) {
                Some(index) => files.remove(index).1,
                None => fs::read_to_string(self.source.join(&path))?,
            };
            let (name, found) = (&mutant.name, text.matches(from).count());
            ensure!(found == 1, "{name}: {} has {found} places that read\n{from}", path.display());
            files.push((path, text.replace(from, to)));
        }
        Ok(files)
    }

    /// Writes only what differs, so that cargo builds only that again.
    fn mirror(&self, path: &Path, edited: &[(PathBuf, String)]) -> Result<()> {
        let (from, to) = (self.source.join(path), self.copy.join(path));
        if from.is_dir() {
            fs::create_dir_all(&to)?;
            for stale in fs::read_dir(&to)? {
                let stale = stale?;
                if !from.join(stale.file_name()).exists() {
                    fs::remove_file(stale.path()).or_else(|_| fs::remove_dir_all(stale.path()))?;
                }
            }
            return fs::read_dir(from)?
                .try_for_each(|entry| self.mirror(&path.join(entry?.file_name()), edited));
        }
        let bytes = match edited.iter().find(|(edited, _)| edited == path) {
            Some((_, text)) => text.clone().into_bytes(),
            None => fs::read(from)?,
        };
        if fs::read(&to).ok().as_ref() != Some(&bytes) {
            fs::create_dir_all(&self.copy)?;
            fs::write(to, bytes)?;
        }
        Ok(())
    }
}
