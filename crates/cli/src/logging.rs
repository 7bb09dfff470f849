//! Logs, which go to standard error.

use clap::ValueEnum;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::filter_fn;
use tracing_subscriber::prelude::*;

const USUAL: &str = "panorelay=info";
/// Libraries that log what peers send, with its tokens and stream keys. No filter lets them through.
const INDISCREET: [&str; 4] = ["tungstenite", "tokio_tungstenite", "srt_protocol", "rtmp_rs"];

#[derive(Clone, Copy, ValueEnum)]
enum Format {
    /// A line for people, with its fields as name=value
    Text,
    /// A JSON object on each line
    Json,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Logs")]
#[group(id = "logs")]
pub struct Args {
    /// How much to log: warn, info or debug, or a level for each module, as in RUST_LOG
    #[arg(long, value_name = "FILTER", default_value = USUAL, value_parser = filter)]
    log: String,
    /// How to write each line
    #[arg(long, value_name = "FORMAT", default_value = "text")]
    log_format: Format,
}

fn filter(text: &str) -> Result<String, tracing_subscriber::filter::ParseError> {
    EnvFilter::try_new(text).map(|_| text.into())
}

impl Args {
    /// For commands that have no flags for it: `PANORELAY_LOG` alone.
    pub fn from_environment() -> Self {
        let log = std::env::var("PANORELAY_LOG").unwrap_or_else(|_| USUAL.into());
        Self { log, log_format: Format::Text }
    }

    pub fn start(&self) {
        let logs = tracing_subscriber::fmt()
            .with_env_filter(EnvFilter::new(&self.log))
            .with_target(false)
            // It would report a terminal that has closed by a panic.
            .log_internal_errors(false)
            .with_writer(std::io::stderr);
        let is_discreet = |event: &tracing::Metadata<'_>| {
            !INDISCREET.iter().any(|library| event.target().starts_with(library))
        };
        let discreet = filter_fn(is_discreet);
        match self.log_format {
            Format::Text => {
                logs.with_ansi(console::colors_enabled_stderr()).finish().with(discreet).init()
            }
            Format::Json => logs.json().flatten_event(true).finish().with(discreet).init(),
        }
    }
}
