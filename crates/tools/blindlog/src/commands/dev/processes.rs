//! The node processes that `dev` started.
//!
//! Only a child that has not been reaped is ever signalled, since until then its pid cannot have
//! been reused. The pid files are for other people's scripts, and are never read here.

use std::convert::Infallible;
use std::fs::{self, File};
use std::process::Stdio;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use tokio::process::{Child, Command};

use super::Folder;
use super::tour::{command, quoted};
use crate::output::say;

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
                "{name} has stopped ({how}); see {}. To bring it back:\n  {} --node {name}",
                quoted(&folder.log_path(name)),
                command(folder, "serve"),
            ));
        }))
        .await;
        std::future::pending().await
    }

    /// Kills them: all that was acknowledged is on disk, and nobody is left to hand over to.
    pub async fn stop(mut self) {
        join_all(self.0.iter_mut().map(|(_, child)| child.kill())).await;
    }
}
