//! Sends logs to stderr, as lines for people or as JSON for a collector.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{IsTerminal, Write, stderr};

use tracing_subscriber::fmt::MakeWriter;
use tracing_subscriber::prelude::*;
use tracing_subscriber::{EnvFilter, fmt};

use super::log_queue::LogQueue;

const DEFAULT_FILTER: &str = "info,fjall=warn,lsm_tree=warn";

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Format {
    /// Lines for people
    Text,
    /// One object a line, with the node's name and, where it applies, the shard
    Json,
}

/// Dropping it gives the last lines a moment to be read.
pub struct Log {
    format: Format,
    queue: Option<LogQueue>,
}

impl Log {
    /// Its lines stay in order with what the command prints.
    pub fn of_command() -> Self {
        Format::Text.start("", stderr);
        Self { format: Format::Text, queue: None }
    }

    /// Nothing waits for the reader of this log, not even a panic.
    pub fn of_node(node: &str, format: Format) -> Self {
        let queue = LogQueue::start(stderr());
        let (of_lines, of_panics) = (queue.clone(), queue.clone());
        format.start(node, move || of_lines.clone());
        std::panic::set_hook(Box::new(move |panic| {
            let (thread, trace) = (std::thread::current(), Backtrace::capture());
            let mut words = format!("thread '{}' {panic}\n", thread.name().unwrap_or_default());
            if trace.status() == BacktraceStatus::Captured {
                words += &trace.to_string();
            }
            _ = of_panics.clone().write_all(words.as_bytes());
            of_panics.await_written();
        }));
        Self { format, queue: Some(queue) }
    }

    /// Says why the program ends.
    pub fn last_words(&self, error: &anyhow::Error) {
        let line = format!("error: {error:#}\n");
        match (self.format, self.queue.clone()) {
            (Format::Json, _) => tracing::error!("{error:#}"),
            (Format::Text, Some(mut queue)) => _ = queue.write_all(line.as_bytes()),
            (Format::Text, None) => _ = stderr().write_all(line.as_bytes()),
        }
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        self.queue.iter().for_each(LogQueue::await_written);
    }
}

impl Format {
    fn start(self, node: &str, writer: impl for<'a> MakeWriter<'a> + Send + Sync + 'static) {
        let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| DEFAULT_FILTER.into());
        // Reporting that stderr is full or closed would go to stderr, and panic.
        let layer = match self {
            Self::Text => {
                let layer = fmt::layer().with_ansi(stderr().is_terminal());
                layer.log_internal_errors(false).with_writer(writer).boxed()
            }
            Self::Json => {
                let mut layer = json_subscriber::layer()
                    .flatten_event(true)
                    .with_span_list(false)
                    .flatten_current_span_on_top_level(true);
                layer.inner_layer_mut().add_static_field("node", node.into());
                layer.log_internal_errors(false).with_writer(writer).boxed()
            }
        };
        tracing_subscriber::registry().with(filter).with(layer).init();
    }
}
