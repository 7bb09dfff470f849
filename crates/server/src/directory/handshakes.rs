//! The encrypted SRT handshakes that the cluster has seen. SRT has no challenge, so one that was overheard
//! could be repeated at another ingest, and would put its camera out.

use std::io;
use std::sync::Arc;

use panorelay_ingest::Ingest;
use panorelay_proto::call::CallName;

use super::Directory;
use crate::stored;

/// How many are kept of each call. They take 16 kB.
const KEPT: usize = 1024;

impl Directory {
    /// Has an ingest refuse the handshakes that any has seen.
    pub fn share_handshakes(self: Arc<Self>, ingest: &Ingest) {
        ingest.share_handshakes(Box::new(move |call, salt| {
            let directory = self.clone();
            // The store's client logs its outages, for which no camera is refused.
            Box::pin(async move { directory.claim_handshake(&call, &salt).await.unwrap_or(true) })
        }));
    }

    /// Notes the salt of a handshake, and returns whether it is new.
    pub(super) async fn claim_handshake(&self, call: &CallName, salt: &[u8]) -> io::Result<bool> {
        let key = format!("handshakes/{call}");
        let digest = format!("{:.12}", blake3::hash(salt).to_hex());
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
