//! Asks before a change that could discard history or refuse writes.

use std::io::{IsTerminal, stdin};

use anyhow::{Result, ensure};

#[derive(Clone, Copy, clap::Args)]
pub struct Consent {
    /// Do not ask before committing edits of cluster.toml that could refuse writes, or discard
    /// history or the audit trail
    #[arg(long, short)]
    yes: bool,
}

impl Consent {
    /// Once given, it holds for the rest of the command.
    pub fn obtain(&mut self, dangers: &[String]) -> Result<()> {
        if self.yes || dangers.is_empty() {
            return Ok(());
        }
        let dangers = String::from_iter(dangers.iter().map(|danger| format!("\n  - {danger}")));
        ensure!(
            stdin().is_terminal(),
            "nothing was changed. With the edits in cluster.toml:{dangers}\nIf that is meant, add \
             --yes. Otherwise correct the file, or undo its edits with `blindlog fetch`"
        );
        ask(&format!("With the edits in cluster.toml:{dangers}\nType yes to commit them: "))?;
        self.yes = true;
        Ok(())
    }
}

/// Fails unless the operator types yes.
pub fn ask(question: &str) -> Result<()> {
    eprint!("{question}");
    let answer = stdin().lines().next().transpose()?.unwrap_or_default();
    ensure!(["yes", "y"].contains(&answer.trim().to_lowercase().as_str()), "nothing was changed");
    Ok(())
}
