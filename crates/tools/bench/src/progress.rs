//! Progress on stderr: a bar on a terminal, and otherwise a line each time.

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

pub struct Progress {
    bar: ProgressBar,
    name: &'static str,
    total: u64,
    unit: &'static str,
}

impl Progress {
    pub fn new(name: &'static str, total: u64, unit: &'static str) -> Self {
        let style = ProgressStyle::with_template("{bar:20} {wide_msg}").expect("a valid template");
        let bar = ProgressBar::new(total).with_style(style).with_finish(ProgressFinish::AndClear);
        Self { bar, name, total, unit }
    }

    pub fn show(&self, done: u64, news: &str, wrong_answers: u64) {
        let Self { bar, name, total, unit } = self;
        let mut line = format!("{name} {done}/{total} {unit}: {news}");
        if wrong_answers > 0 {
            line += &format!(", {wrong_answers} WRONG");
        }
        if bar.is_hidden() {
            eprintln!("{line}");
        } else {
            bar.set_position(done);
            bar.set_message(line);
        }
    }
}
