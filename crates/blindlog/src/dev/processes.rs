//! The node processes that `dev` started.
//!
//! Only a child that has not been reaped is ever signalled, since until then its pid cannot have
//! been reused. The pid files are for other people's scripts, and are never read here.

use std::convert::Infallible;
use std::fs::{self, File};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};

use super::Folder;
use crate::output::say;

/// How long a node may take over SIGTERM before it is killed.
const STOP_GRACE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Processes(Vec<(String, Child)>);

impl Processes {
    pub fn start(&mut self, folder: &Folder, name: &str) -> Result<()> {
        let log = File::options().create(true).append(true).open(folder.log_path(name))?;
        let child = Command::new(std::env::current_exe()?)
            .args(["serve", "--config"])
            .arg(folder.cluster.path())
            .args(["--node", name])
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()
            .with_context(|| format!("cannot start {name}"))?;
        let pid = child.id().expect("it has not been waited for");
        self.0.push((name.to_owned(), child));
        Ok(fs::write(folder.pid_path(name), format!("{pid}\n"))?)
    }

    /// Reaps each node that ends, and says how to bring it back.
    pub async fn report_deaths(&mut self, folder: &Folder) -> Infallible {
        join_all(self.0.iter_mut().map(async |(name, child)| {
            let how = child.wait().await.map_or_else(|e| e.to_string(), |end| end.to_string());
            say(format!(
                "{name} has stopped ({how}); see {:?}. To bring it back:\n  blindlog serve \
                 --config {:?} --node {name}",
                folder.log_path(name),
                folder.cluster.path(),
            ));
        }))
        .await;
        std::future::pending().await
    }

    pub async fn stop(mut self) {
        join_all(self.0.iter_mut().map(async |(_, child)| {
            let Some(pid) = child.id().and_then(|pid| Pid::from_raw(pid as i32)) else { return };
            // A frozen process must be woken to take its SIGTERM.
            for signal in [Signal::TERM, Signal::CONT] {
                let _ = kill_process(pid, signal);
            }
            if tokio::time::timeout(STOP_GRACE, child.wait()).await.is_err() {
                let _ = child.kill().await;
            }
        }))
        .await;
    }
}
