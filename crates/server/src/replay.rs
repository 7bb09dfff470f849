//! Which takes a relay plays as one recording: those that the API lists as one.

use std::sync::Arc;

use panorelay_node::recording::Grouping;

use crate::directory::Directory;
use crate::recordings::visits_in;

/// Finds a visit by its id, or else by the number of one of its takes. Of several cameras' takes that have
/// one number, the first is played. A link to a deleted visit finds that, and so plays nothing.
pub fn grouping(directory: Option<Arc<Directory>>) -> Grouping {
    Arc::new(move |listing, name| {
        let (mut visits, id) = (visits_in(listing, directory.as_deref()), name.id);
        visits.retain(|it| !(name.is_live && it.parts.is_empty()));
        let found = visits.iter().find(|it| it.id == id.0).or(visits.iter().find(|it| it.has(id)));
        let keys = found.iter().flat_map(|it| it.names().map(|name| name.key(it.call.clone())));
        let mut keys = Vec::from_iter(keys);
        keys.dedup_by_key(|key| key.take);
        keys
    })
}
