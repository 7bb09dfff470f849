//! The state behind the owner's API.

use std::sync::Arc;
use std::time::Duration;

use panorelay_ingest::Ingest;
use panorelay_node::keys::Keys;
use panorelay_proto::access::Right;

use crate::calls::Calls;
use crate::data::Folder;
use crate::ending::Ending;
use crate::exports::Exports;
use crate::links::Links;
use crate::origin::origin;
use crate::recordings::Recordings;
use crate::relays::Cluster;

/// The owner's page hands out the rights to publish and to take part, so its token must have them.
pub const OWNER_RIGHTS: [Right; 3] = [Right::Administer, Right::Publish, Right::Guide];

/// What the API's handlers share.
pub struct Site {
    /// The name or address in links.
    pub host: String,
    pub https_port: u16,
    pub is_self_signed: bool,
    pub keys: Arc<Keys>,
    pub links: Links,
    pub calls: Arc<Calls>,
    pub ingest: Arc<Ingest>,
    pub ending: Ending,
    pub cluster: Cluster,
    pub keep_recordings: Option<Duration>,
    pub exports: Exports,
    pub _folder: Folder,
}

impl Site {
    /// The recordings, by a token of the present key.
    pub fn recordings(&self) -> Recordings {
        let ends_ms = self.calls.all().into_iter().map(|(name, call)| (name, call.ends_ms));
        self.cluster.recordings().split_at(ends_ms.collect())
    }

    /// The start of every link.
    pub fn origin(&self) -> String {
        origin(&self.host, self.https_port)
    }
}
