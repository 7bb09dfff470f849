//! Posts the events to a back end, in order and at least once, from one node at a time.
//!
//! Requests are signed as Standard Webhooks specifies, so its libraries can check them.

use std::convert::Infallible;
use std::io;
use std::path::Path;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use aws_lc_rs::hmac;
use base64::prelude::{BASE64_STANDARD, Engine};
use panorelay_node::store::StoreClient;
use panorelay_node::{clock, typed_file};
use panorelay_proto::backoff::Backoff;
use panorelay_proto::units::TimeDelta;
use reqwest::header::CONTENT_TYPE;
use reqwest::redirect::Policy;
use reqwest::{Client, StatusCode, Url};
use tokio::time::{sleep, timeout};

use super::archive::EventArchive;
use super::copies::Copies;
use super::lease::{self, Lease, PERIOD};
use super::log::DELIVERED;
use super::reader::{Query, Reader};
use crate::duty::{Duty, Pace};
use crate::stored;
use panorelay_control::events::event::Event;

const EVENTS_A_REQUEST: usize = 100;
/// How long a request may take.
const TIMEOUT: Duration = Duration::from_secs(15);

/// The pauses between tries.
const FIRST_PAUSE: TimeDelta = TimeDelta::ms(1000);
const LONGEST_PAUSE: TimeDelta = TimeDelta::ms(60_000);
/// After so many failures in a row another node gets its turn, since the fault may be this one's.
const TRIES_A_TURN: usize = 4;

/// Where events are posted.
#[derive(Clone)]
pub struct Webhook {
    url: Url,
    key: hmac::Key,
    client: Client,
}

impl Webhook {
    /// The errors are for whoever gave the URL and wrote the secret's file.
    pub fn new(url: &str, secret_file: &Path) -> anyhow::Result<Self> {
        let url = Url::parse(url).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
        let url = url.context("--webhook takes a URL such as https://example.com/events")?;
        let path = secret_file.display();
        let text = typed_file::read(secret_file).with_context(|| format!("cannot read {path}"))?;
        let lines =
            Vec::from_iter(typed_file::lines(&text).map(|it| typed_file::without_comment(it.1)));
        ensure!(lines.len() == 1, "{path} has {} secrets, and should have one", lines.len());
        let secret = BASE64_STANDARD.decode(lines[0].trim().trim_start_matches("whsec_"));
        let secret = secret.ok().filter(|secret| secret.len() >= 24).with_context(|| {
            format!(
                "{path} should hold 24 bytes or more in base 64, as from `openssl rand -base64 32`"
            )
        })?;
        let client = Client::builder().timeout(TIMEOUT).redirect(Policy::none()).build()?;
        Ok(Self { url, key: hmac::Key::new(hmac::HMAC_SHA256, &secret), client })
    }

    /// Runs for ever.
    pub(crate) async fn run(
        self,
        store: StoreClient,
        archive: EventArchive,
        duty: Duty,
    ) -> Infallible {
        let (mut lease, mut pace) = (Lease::new("webhook/sender"), Pace::new(&store, duty));
        loop {
            let is_due = pace.is_due() || lease.is_held;
            // The store's client logs its outages.
            if !is_due || !self.send_next((&store, &archive), &mut lease).await.unwrap_or(false) {
                sleep(PERIOD).await;
            }
        }
    }

    /// Returns whether it has delivered any events.
    async fn send_next(
        &self,
        (store, archive): (&StoreClient, &EventArchive),
        lease: &mut Lease,
    ) -> io::Result<bool> {
        let is_available = lease.is_available(store).await?;
        let delivered: Option<String> =
            stored::value(stored::get(store, DELIVERED).await?.as_ref())?;
        let (Copies { published, .. }, _, span) = Copies::read(store).await?;
        let after = delivered.as_deref().unwrap_or_default();
        if *published <= *after {
            lease.rest();
            return Ok(false);
        }
        let owed =
            Vec::from_iter(delivered.is_none().then(|| stored::put(DELIVERED, &span.removed)));
        if !is_available || !(lease.is_held || lease.renew(store, owed).await?) {
            return Ok(false);
        }
        let after = delivered.unwrap_or(span.removed.clone());
        let mut reader =
            Reader::new(store, archive, Query::events(None), &after, span).up_to(published);
        let events = lease.hold_during(store, reader.page(EVENTS_A_REQUEST, || false)).await?;
        let may_be_short = reader.may_be_short();
        if !lease.is_held || events.is_empty() && may_be_short {
            // The back end is told of a loss along with the next event.
            return Ok(false);
        }
        let mut delivery = pin!(self.deliver(&events, may_be_short));
        let accepted = loop {
            match timeout(PERIOD, &mut delivery).await {
                Ok(count) => break &events[..count],
                Err(_) if lease.renew(store, Vec::new()).await? => {}
                Err(_) => return Ok(false),
            }
        };
        if accepted.len() < events.len() {
            let progress = accepted.last().map(|event| stored::put(DELIVERED, &event.id));
            lease.renew(store, Vec::from_iter(progress)).await?;
            sleep(lease::LIFE + 4 * PERIOD).await;
            return Ok(false);
        }
        lease.renew(store, vec![stored::put(DELIVERED, &reader.through)]).await
    }

    /// Returns how many the back end has accepted in this turn. If it finds a request too large, it gets
    /// half as many at a time.
    async fn deliver(&self, all: &[Event], may_be_short: bool) -> usize {
        let (mut events, mut failures, mut most) = (all, 0, all.len());
        while !events.is_empty() {
            let (some, rest) = events.split_at(most.min(events.len()));
            let error = match self.post(some, may_be_short).await {
                Ok(status) if status.is_success() => {
                    (events, failures) = (rest, 0);
                    continue;
                }
                Ok(StatusCode::PAYLOAD_TOO_LARGE) if some.len() > 1 => {
                    most = some.len() / 2;
                    continue;
                }
                Ok(status) => anyhow!("it answers {status}"),
                Err(error) => error,
            };
            tracing::warn!(
                error = format!("{error:#}"),
                "the webhook has failed, and is tried again"
            );
            if failures + 1 == TRIES_A_TURN {
                break;
            }
            let pauses = Backoff::new(FIRST_PAUSE, LONGEST_PAUSE);
            sleep(clock::duration(pauses.wait_after(failures))).await;
            failures += 1;
        }
        all.len() - events.len()
    }

    async fn post(&self, events: &[Event], may_be_short: bool) -> anyhow::Result<StatusCode> {
        let (first, last) = events.first().zip(events.last()).context("there is no event")?;
        let (id, time_s) = (format!("{}-{}", first.id, last.id), clock::wall_time().secs());
        let mut body = serde_json::json!({ "events": events });
        if may_be_short {
            body["may_be_short"] = true.into();
        }
        let body = body.to_string();
        let signature = hmac::sign(&self.key, format!("{id}.{time_s}.{body}").as_bytes());
        let request = self
            .client
            .post(self.url.clone())
            .header(CONTENT_TYPE, "application/json")
            .header("webhook-id", id)
            .header("webhook-timestamp", time_s)
            .header("webhook-signature", format!("v1,{}", BASE64_STANDARD.encode(signature)));
        // The URL may hold a secret.
        Ok(request.body(body).send().await.map_err(reqwest::Error::without_url)?.status())
    }
}
