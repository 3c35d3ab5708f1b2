//! What commands print for people.

use std::fmt::Display;
use std::io::{self, ErrorKind, Write};
use std::sync::OnceLock;

use anyhow::{Result, bail};
use comfy_table::{Table, presets};

static FIRST_FAILURE: OnceLock<io::Error> = OnceLock::new();

/// Like `println!`, but a failure stops no command halfway. [`check_all_said`] reports it, unless the
/// reader has gone, as it does after `| head`.
pub fn say(line: impl Display) {
    if let Err(error) = writeln!(io::stdout(), "{line}")
        && error.kind() != ErrorKind::BrokenPipe
    {
        _ = FIRST_FAILURE.set(error);
    }
}

pub fn check_all_said() -> Result<()> {
    match FIRST_FAILURE.get() {
        Some(error) => {
            bail!("the command has run to its end, but its output is incomplete: {error}")
        }
        None => Ok(()),
    }
}

/// Lines up `rows` in columns under `header`.
pub fn table<const N: usize>(header: [&str; N], rows: impl Iterator<Item = [String; N]>) -> String {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(header).add_rows(rows);
    table.column_iter_mut().for_each(|column| _ = column.set_padding((2, 0)));
    table.trim_fmt()
}

/// "1 keeper", "2 keepers".
pub fn counted(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}
