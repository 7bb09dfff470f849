//! Which takes a relay plays as one recording: those that the API lists as one.

use std::sync::Arc;

use panorelay_node::recording::Grouping;
use panorelay_proto::call::CallName;

use crate::directory::Directory;
use crate::recordings::recordings_in;

/// Groups takes as the API does, which goes by the times at which the `directory`'s calls were ended.
/// Of several cameras' takes that have one number, the first is played.
pub fn grouping(directory: Option<Arc<Directory>>) -> Grouping {
    let ends_ms = move |name: &CallName| {
        let call = directory.as_ref().and_then(|it| it.cached(name));
        call.map(|it| it.ends_ms.clone()).unwrap_or_default()
    };
    Arc::new(move |listing, take| {
        let found =
            recordings_in(listing, &ends_ms).into_iter().find(|it| it.takes.contains(&take));
        let keys = found.iter().flat_map(|it| it.names().map(|name| name.key(it.call.clone())));
        let mut keys = Vec::from_iter(keys);
        keys.dedup_by_key(|key| key.take);
        keys
    })
}
