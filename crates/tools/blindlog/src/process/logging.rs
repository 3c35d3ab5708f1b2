//! Sends logs to stderr, as lines for people or as JSON for a collector.

use std::io::{IsTerminal, stderr};

use tracing_subscriber::prelude::*;
use tracing_subscriber::{EnvFilter, fmt};

const DEFAULT_FILTER: &str = "info,fjall=warn,lsm_tree=warn";

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Format {
    /// Lines for people
    Text,
    /// One object a line, with the node's name and, where it applies, the shard
    Json,
}

impl Format {
    pub fn start(self, node: &str) -> Self {
        let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| DEFAULT_FILTER.into());
        // Reporting that stderr is full or closed would go to stderr, and panic.
        let layer = match self {
            Self::Text => {
                let layer = fmt::layer().with_ansi(stderr().is_terminal());
                layer.log_internal_errors(false).with_writer(stderr).boxed()
            }
            Self::Json => {
                let mut layer = json_subscriber::layer()
                    .flatten_event(true)
                    .with_span_list(false)
                    .flatten_current_span_on_top_level(true);
                layer.inner_layer_mut().add_static_field("node", node.into());
                layer.log_internal_errors(false).with_writer(stderr).boxed()
            }
        };
        tracing_subscriber::registry().with(filter).with(layer).init();
        self
    }

    /// Says why the program ends.
    pub fn last_words(self, error: &anyhow::Error) {
        match self {
            Self::Text => eprintln!("error: {error:#}"),
            Self::Json => tracing::error!("{error:#}"),
        }
    }
}
