//! The catalog's way through a router: in from the camera or a home, out to shards and other relays.

use std::sync::Arc;

use panorelay_proto::catalog::CatalogUpdate;
use panorelay_proto::wire::{Refusal, misbehaved};

use super::CallRouter;
use crate::context::Context;
use crate::shard_message::ShardMessage;

impl CallRouter {
    /// Adopts a catalog that is newer than the one it has, and passes it on.
    pub(super) fn on_catalog(
        &mut self,
        update: CatalogUpdate,
        cx: &mut Context<'_>,
    ) -> Result<(), Refusal> {
        // The sender may not have heard yet that a later take has begun.
        let Some(cache) = self.cache.as_mut().filter(|it| it.take().id == update.take) else {
            return Ok(());
        };
        let catalog = update.apply_to(cache.catalog());
        let Some(catalog) = catalog.filter(|it| it.is_valid_for(cache.take())) else {
            return Err(misbehaved("the catalog does not fit its take"));
        };
        let catalog = Arc::new(catalog);
        if cache.set_catalog(catalog.clone()) {
            for &shard in self.shards.keys() {
                cx.shard.post(shard, ShardMessage::Catalog(self.call.clone(), catalog.clone()));
            }
            self.links.each_flowing(|conn, link| link.send_catalog(conn, cache, cx));
        }
        Ok(())
    }
}
