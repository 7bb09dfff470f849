//! Asks the catalog which relays it hears from.

use std::io;
use std::sync::Arc;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use panorelay_catalog::liveness::{Liveness, LivenessReader};
use panorelay_node::store::StoreClient;
use parking_lot::Mutex;

use crate::stored;

/// Gives a fresh answer at each call.
pub type AskLiveness = Arc<dyn Fn() -> BoxFuture<'static, io::Result<Liveness>> + Send + Sync>;

pub fn of_catalog(store: StoreClient) -> AskLiveness {
    let cache = Arc::new(Mutex::new(LivenessReader::default()));
    Arc::new(move || read(store.clone(), cache.clone()).boxed())
}

async fn read(store: StoreClient, cache: Arc<Mutex<LivenessReader>>) -> io::Result<Liveness> {
    let mut reader = cache.lock().clone();
    loop {
        let applied = stored::transact(&store, reader.ops()).await?;
        if let Some(liveness) = reader.absorb(applied).map_err(io::Error::other)? {
            *cache.lock() = reader;
            return Ok(liveness);
        }
    }
}
