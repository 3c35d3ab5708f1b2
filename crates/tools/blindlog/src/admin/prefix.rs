//! Guards the commands that destroy what is under a prefix against one that ends within a name.
//!
//! It goes by the text alone. The records that such a prefix would also take may be in the history
//! or in a backup, or be written a moment later.

use anyhow::{Result, ensure};

#[derive(Clone, Copy, clap::Args)]
pub struct PrefixGuard {
    /// Allow a prefix that does not end in a separator such as /. Then patient/7 also covers
    /// patient/70
    #[arg(long, requires = "prefix")]
    open_ended: bool,
}

impl PrefixGuard {
    pub fn check(self, prefix: &str) -> Result<()> {
        let is_separator = |it: char| it.is_ascii_punctuation();
        let trimmed = prefix.trim_end();
        let meant = if trimmed.ends_with(is_separator) { trimmed } else { &format!("{trimmed}/") };
        ensure!(
            self.open_ended || prefix == meant,
            "nothing was changed: {prefix:?} does not end in a separator, so it also covers names \
             that only begin alike. Did you mean {meant:?}? If not, add --open-ended"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_prefix_that_ends_in_a_separator_passes_unasked() {
        let check = |prefix, open_ended| PrefixGuard { open_ended }.check(prefix);
        for prefix in ["patient/7/", "patient:7:", "/"] {
            check(prefix, false).unwrap();
        }
        for (prefix, meant) in [
            ("patient/7", "patient/7/"),
            ("patient/7/\r", "patient/7/"),
            ("patient/zoe\u{308}", "patient/zoe\u{308}/"),
        ] {
            let refusal = check(prefix, false).unwrap_err().to_string();
            assert!(refusal.contains(&format!("Did you mean {meant:?}?")), "{refusal}");
            check(prefix, true).unwrap();
        }
    }
}
