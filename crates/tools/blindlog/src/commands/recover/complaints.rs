//! [`Complaints`] tell the operator which folders were of no use, or lied.

use std::fmt;
use std::path::Path;

/// A complaint may quote a file's name, which a provider chose.
const CHARS_MAX: usize = 400;

#[derive(Default)]
pub struct Complaints(Vec<String>);

impl Complaints {
    pub fn add(&mut self, folder: &Path, complaint: impl fmt::Display) {
        let complaint = format!("{complaint:#}");
        let printable = complaint.chars().take(CHARS_MAX).map(|letter| match letter {
            ' '..='~' => letter.to_string(),
            _ => letter.escape_debug().to_string(),
        });
        let line = format!("{}: {}", folder.display(), String::from_iter(printable));
        if !self.0.contains(&line) {
            self.0.push(line);
        }
    }
}

/// Nothing if there are none, and otherwise a paragraph that begins with a blank line.
impl fmt::Display for Complaints {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.0.is_empty() {
            f.write_str("\n\nWhat is wrong with these folders:")?;
        }
        self.0.iter().try_for_each(|line| write!(f, "\n  - {line}"))
    }
}
