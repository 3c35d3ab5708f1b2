//! A folder and ports for one cluster, and the processes that a test starts in it.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use config::{Cluster, DevCluster};
use paxos::{ClusterId, Sharing};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

/// Only so that a hang fails: nothing here should take a tenth as long.
const PATIENCE: Duration = Duration::from_secs(120);
const PORTS_EACH: u16 = 40;

pub struct Site {
    pub base_port: u16,
    folder: tempfile::TempDir,
    /// The range's last port, held to tell other tests that the range is taken.
    claim: Arc<TcpListener>,
}

/// A process that is stopped when the test ends, however it ends.
pub struct Running(Child);

impl Site {
    pub fn new() -> Self {
        let claim =
            |base| Some((base, TcpListener::bind(("127.0.0.1", base + PORTS_EACH - 1)).ok()?));
        // It may have to wait for nearly all the other tests.
        let end = Instant::now() + 5 * PATIENCE;
        let (base_port, claim) = loop {
            if let Some(found) = (22520..23000).step_by(PORTS_EACH.into()).find_map(claim) {
                break found;
            }
            assert!(Instant::now() < end, "gave up waiting for free ports");
            std::thread::sleep(Duration::from_millis(100));
        };
        Self { base_port, folder: new_folder(), claim: Arc::new(claim) }
    }

    /// Another folder, for a cluster that takes this one's place on the same ports.
    pub fn successor(&self) -> Self {
        Self { base_port: self.base_port, folder: new_folder(), claim: self.claim.clone() }
    }

    pub fn path(&self, file: &str) -> PathBuf {
        self.folder.path().join(file)
    }

    pub fn config(&self) -> String {
        fs::read_to_string(self.path("cluster.toml")).unwrap()
    }

    /// Writes the configuration that `dev` would, after `edit` has changed it.
    pub fn configure(&self, edit: impl FnOnce(String) -> String) {
        let (id, sharing) = (ClusterId(7), Sharing::Ssms);
        let dev = DevCluster { id, base_port: self.base_port, sharing, wan: false };
        _ = fs::remove_file(self.path("pki/signing.key"));
        let text = edit(dev.to_toml());
        // A file that is meant to be refused needs no keys.
        let keys = Cluster::parse(&text, self.path("cluster.toml")).map(|cluster| {
            let (public, founders) = keeper_server::signing_key::create(&cluster).unwrap();
            format!("public_key = \"{public}\"\nfounders = \"{founders}\"\n")
        });
        fs::write(self.path("cluster.toml"), keys.unwrap_or_default() + &text).unwrap();
    }

    /// Runs `blindlog` to its end, and returns what it printed, or what it complained of.
    pub fn run(&self, words: &str) -> Result<String, String> {
        finish(self.command(words))
    }

    /// Starts `blindlog dev`, and returns once it is ready.
    pub fn dev(&self, flags: &str) -> Running {
        self.dev_with_output(flags).0
    }

    /// Also returns the lines that it printed until then.
    pub fn dev_with_output(&self, flags: &str) -> (Running, Vec<String>) {
        let mut command = self.command(&format!("dev --base-port {} {flags}", self.base_port));
        let mut dev = Running(command.stdout(Stdio::piped()).spawn().unwrap());
        let lines = BufReader::new(dev.0.stdout.take().unwrap()).lines().map(Result::unwrap);
        let mut output = Vec::new();
        assert!(lines.inspect(|it| output.push(it.clone())).any(|it| it.starts_with("ready")));
        (dev, output)
    }

    pub fn serve(&self, name: &str) -> Running {
        self.spawn(&format!("serve --node {name}"))
    }

    pub fn spawn(&self, words: &str) -> Running {
        Running(self.command(words).spawn().unwrap())
    }

    /// Starts a node from a copy of its bundle, as on a machine of its own.
    pub fn serve_bundle(&self, name: &str, machine: &str) -> Running {
        let mut copy = Command::new("cp");
        copy.arg("-r").arg(self.path(&format!("bundles/{name}"))).arg(self.path(machine));
        finish(copy).unwrap();
        self.spawn(&format!("serve --node {name} --config={machine}/cluster.toml"))
    }

    pub fn signal(&self, names: &[&str], signal: Signal) {
        names.iter().for_each(|name| kill_process(self.pid(name), signal).unwrap());
    }

    pub fn etcdctl(&self, words: &str) -> Result<String, String> {
        finish(self.etcdctl_command(words))
    }

    pub fn watch(&self, key: &str) -> Running {
        let mut command = self.etcdctl_command(&format!("watch {key}"));
        Running(command.stdout(Stdio::null()).spawn().unwrap())
    }

    fn etcdctl_command(&self, words: &str) -> Command {
        let endpoints =
            [0, 1, 2].map(|keeper| format!("https://localhost:{}", self.base_port + keeper));
        let mut command = Command::new("etcdctl");
        command.current_dir(self.path("pki")).args(["--endpoints", &endpoints.join(",")]);
        command.args(["--cacert=ca.pem", "--cert=client.pem", "--key=client-key.pem"]);
        command.args(words.split(' '));
        command
    }

    /// Afterwards nothing is written to the log until some seconds after the next call.
    pub fn flush_trail(&self) {
        self.run("audit --verify").unwrap();
    }

    pub fn status(&self) -> Value {
        serde_json::from_str(&self.run("status --json").unwrap()).unwrap()
    }

    /// The first status in which just these nodes are silent, and the file could be compared. On a
    /// busy machine, any other may miss the second that `status` waits.
    pub fn status_without(&self, silent: &[&str]) -> Value {
        let mut status = Value::Null;
        eventually("the running nodes to answer", || {
            status = self.status();
            let is_expected = |node: &Value| {
                node["error"].is_string() == silent.iter().any(|&name| node["name"] == name)
            };
            status["nodes"].as_array().unwrap().iter().all(is_expected)
                && status["leaving"].as_array().unwrap().iter().all(|it| it["error"].is_null())
                && !status["file"].is_null()
        });
        status
    }

    pub fn await_state(&self, name: &str, states: &[&str]) {
        eventually(&format!("{name} to be one of {states:?}"), || {
            let is_it =
                |node: &Value| node["name"] == name && states.iter().any(|&s| node["state"] == s);
            self.status()["nodes"].as_array().unwrap().iter().any(is_it)
        });
    }

    /// The process that `dev` started for this node.
    pub fn pid(&self, name: &str) -> Pid {
        let text = fs::read_to_string(self.path(&format!("run/{name}.pid"))).unwrap();
        Pid::from_raw(text.trim().parse().unwrap()).unwrap()
    }

    fn command(&self, words: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_blindlog"));
        let place = match words.split(' ').next() {
            Some("dev") => Some("--dir=."),
            Some("inspect" | "init") => None,
            _ if words.contains("--config") => None,
            _ => Some("--config=cluster.toml"),
        };
        command.current_dir(self.folder.path()).args(words.split_whitespace()).args(place);
        command.env("RUST_LOG", "error");
        command
    }
}

/// The folder goes with the test, and so would the last words of a node that `dev` started.
impl Drop for Site {
    fn drop(&mut self) {
        let files = fs::read_dir(self.path("run")).into_iter().flatten().flatten();
        let logs = files.map(|it| it.path()).filter(|it| it.extension() == Some("log".as_ref()));
        for log in logs.filter(|_| std::thread::panicking()) {
            eprintln!("== {}\n{}", log.display(), fs::read_to_string(&log).unwrap_or_default());
        }
    }
}

impl Running {
    pub fn is_alive(&mut self) -> bool {
        self.0.try_wait().unwrap().is_none()
    }

    pub fn signal(&mut self, signal: Signal) {
        if self.is_alive() {
            kill_process(Pid::from_child(&self.0), signal).unwrap();
        }
    }

    pub fn stop(&mut self, signal: Signal) -> ExitStatus {
        self.signal(signal);
        self.0.wait().unwrap()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.stop(Signal::TERM);
    }
}

/// Runs a line as a shell in some other folder would.
pub fn paste(line: &str) -> Result<String, String> {
    let mut shell = Command::new("sh");
    shell.current_dir("/").args(["-c", line]);
    finish(shell)
}

pub fn is_gone(pid: Pid) -> bool {
    rustix::process::test_kill_process(pid).is_err()
}

pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < PATIENCE, "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

#[track_caller]
pub fn assert_refused(outcome: Result<String, String>, reason: &str) {
    let complaint = outcome.unwrap_err();
    assert!(complaint.contains(reason), "{complaint}");
}

fn new_folder() -> tempfile::TempDir {
    tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap()
}

fn finish(mut command: Command) -> Result<String, String> {
    let output = command.output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}
