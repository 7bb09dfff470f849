//! The encrypted SRT handshakes that the cluster has seen. SRT has no challenge, so one that was overheard
//! could be repeated at another ingest, and would put its camera out.
//!
//! The catalog keeps their digests, and so do some relays in memory, for when the catalog is down or lost.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::http::Method;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use panorelay_ingest::Ingest;
use panorelay_node::http::Client;
use panorelay_node::tls::Trust;
use panorelay_proto::access::Right;
use panorelay_proto::call::CallName;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep_until};

use super::Directory;
use super::peers::RELAYS_LISTED;
use crate::stored;

/// Where an ingest tells a relay of a handshake. The call and the digest follow.
pub(crate) const HANDSHAKES_PATH: &str = "/api/call-handshakes";
/// How many are kept of each call. They take 16 kB.
const KEPT: usize = 1024;
/// How many a relay keeps of all calls together. They take about 6 MB.
const KEPT_IN_MEMORY: usize = 1 << 16;
const DIGEST_LEN: usize = 12;
/// For how long a relay is tried. The camera does not wait that long.
const TIMEOUT: Duration = Duration::from_secs(5);
/// For how long the others are waited for once one has called a handshake new. The ingest waits a little longer.
const PATIENCE: Duration = Duration::from_millis(800);

impl Directory {
    /// Has an ingest refuse the handshakes that any has seen. With `trust` in the relays, it asks those too.
    pub fn share_handshakes(self: Arc<Self>, ingest: &Ingest, trust: Option<Trust>) {
        ingest.share_handshakes(Box::new(move |call, salt| {
            Box::pin(self.clone().is_new_to_all(call, salt, trust.clone()))
        }));
    }

    /// Asks until somebody answers, since silence says nothing of a handshake.
    async fn is_new_to_all(
        self: Arc<Self>,
        call: CallName,
        salt: Vec<u8>,
        trust: Option<Trust>,
    ) -> bool {
        loop {
            let (mut answers, until) =
                (self.ask_witnesses(&call, &salt, &trust), Instant::now() + PATIENCE);
            let mut is_new = false;
            loop {
                let answer = tokio::select! {
                    answer = answers.next() => answer,
                    () = sleep_until(until), if is_new => None,
                };
                match answer {
                    Some(Ok(Ok(false))) => return false,
                    Some(answer) => is_new |= matches!(answer, Ok(Ok(true))),
                    None if is_new => return true,
                    None => break,
                }
            }
            sleep_until(until).await;
        }
    }

    /// Tells the catalog and some relays of a handshake, even if nobody waits for their answers.
    fn ask_witnesses(
        self: &Arc<Self>,
        call: &CallName,
        salt: &[u8],
        trust: &Option<Trust>,
    ) -> FuturesUnordered<JoinHandle<io::Result<bool>>> {
        let (answers, mut relays) = (FuturesUnordered::new(), self.relays());
        relays.truncate(RELAYS_LISTED);
        for relay in relays {
            let Some((trust, web)) = trust.clone().zip(relay.web) else { continue };
            let client = Client::of_node(&self.keys, Right::Administer, trust, TIMEOUT);
            let (address, path) = (
                (relay.host, web.http_port).into(),
                format!("{HANDSHAKES_PATH}/{call}/{}", digest(salt)),
            );
            answers.push(tokio::spawn(async move {
                Ok(serde_json::from_str(&client.request(address, Method::POST, &path).await?)?)
            }));
        }
        let (this, call, salt) = (self.clone(), call.clone(), salt.to_vec());
        answers.push(tokio::spawn(async move { this.claim_handshake(&call, &salt).await }));
        answers
    }

    /// Has this relay remember the digest of a handshake, and returns whether it is new here.
    pub(crate) fn remember_handshake(&self, call: CallName, digest: &str) -> bool {
        let (mut seen, entry) = (self.handshakes.lock(), (call, format!("{digest:.DIGEST_LEN$}")));
        if seen.contains(&entry) {
            return false;
        }
        // One call's camera must not push the other calls' handshakes out.
        if let Some(oldest) = (0..seen.len()).filter(|&at| seen[at].0 == entry.0).nth(KEPT - 1) {
            seen.remove(oldest);
        }
        seen.truncate(KEPT_IN_MEMORY - 1);
        seen.push_front(entry);
        true
    }

    /// Notes the salt of a handshake in the catalog, and returns whether it is new there.
    pub(super) async fn claim_handshake(&self, call: &CallName, salt: &[u8]) -> io::Result<bool> {
        let (key, digest) = (format!("handshakes/{call}"), digest(salt));
        loop {
            let entry = stored::get(&self.store, &key).await?;
            let mut seen: Vec<String> = stored::value(entry.as_ref())?.unwrap_or_default();
            if seen.contains(&digest) {
                return Ok(false);
            }
            seen.insert(0, digest.clone());
            seen.truncate(KEPT);
            let unchanged = (key.clone(), stored::revision(entry.as_ref()));
            if stored::swap(&self.store, unchanged, vec![stored::put(&key, &seen)]).await?.is_some()
            {
                return Ok(true);
            }
        }
    }
}

fn digest(salt: &[u8]) -> String {
    format!("{:.DIGEST_LEN$}", blake3::hash(salt).to_hex())
}
