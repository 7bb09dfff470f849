//! The flags for a webhook, which `relay` and `serve` share.

use std::path::PathBuf;

use panorelay_server::Webhook;

use crate::failure::bad_input;

#[derive(clap::Args)]
#[command(next_help_heading = "Events")]
pub struct WebhookArgs {
    /// Post calls' events and usage to this URL. Give all relays the same
    #[arg(long, value_name = "URL", requires = "webhook_secret")]
    webhook: Option<String>,
    /// A file with the secret that signs those requests, as from `openssl rand -base64 32`
    #[arg(long, value_name = "FILE", requires = "webhook")]
    webhook_secret: Option<PathBuf>,
}

impl WebhookArgs {
    pub fn load(&self) -> anyhow::Result<Option<Webhook>> {
        let given = self.webhook.as_deref().zip(self.webhook_secret.as_deref());
        let webhook = given.map(|(url, secret)| Webhook::new(url, secret)).transpose();
        webhook.map_err(|error| bad_input(format!("{error:#}")))
    }
}
