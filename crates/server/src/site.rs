//! The state behind the API.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{env, io};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use panorelay_control::events::noted::ListedNote;
use panorelay_ingest::Ingest;
use panorelay_node::keys::Keys;
use panorelay_node::recording::Archive;
use panorelay_node::relay::Control;
use panorelay_proto::access::Right;
use panorelay_proto::call::CallName;
use panorelay_proto::member::RelayId;
use panorelay_reader::{State, Visit};
use serde_json::{Value, json};
use tokio::task::block_in_place;

use crate::cameras::{self, IngestAddress};
use crate::cluster::Cluster;
use crate::directory::Directory;
use crate::duty::Duty;
use crate::events::keeper::{CallListing, Calls, Keeper};
use crate::events::liveness::{self, AskLiveness};
use crate::events::objects::NodeObjects;
use crate::events::reporter::Reporter;
use crate::events::webhook::Webhook;
use crate::events::{EventArchive, EventLog};
use crate::exports::Exports;
use crate::notes::Notes;
use crate::origin::{host, origin};
use crate::recordings::{Recordings, listed};
use crate::spools::Spooled;

/// The API hands out the rights to publish and to take part, so its token must have them.
pub const OWNER_RIGHTS: [Right; 3] = [Right::Administer, Right::Publish, Right::Guide];

/// What the API's handlers share.
pub struct Site {
    /// The start of links.
    pub(crate) origin: String,
    pub(crate) is_self_signed: bool,
    pub(crate) keys: Arc<Keys>,
    pub(crate) directory: Arc<Directory>,
    pub(crate) cluster: Cluster,
    pub(crate) liveness: AskLiveness,
    /// The relay that this process is, or else the only ingest, which this process has.
    pub(crate) relay: Option<RelayId>,
    pub(crate) ingest: Option<(Arc<Ingest>, IngestAddress)>,
    /// For the calls that set no time of their own.
    pub(crate) keep_recordings: Option<Duration>,
    pub(crate) exports: Exports,
    pub(crate) notes: Notes,
    pub(crate) duty: Duty,
    pub(crate) event_parts: EventParts,
}

/// What a node has for the cluster's events.
#[derive(Default)]
pub struct EventParts {
    /// A relay's.
    pub reporter: Option<Arc<Reporter>>,
    /// Where events are posted.
    pub webhook: Option<Webhook>,
    /// The relay's archive.
    pub archive: Option<(Archive, Arc<Control>)>,
}

impl Site {
    /// A relay's. Links lead to `links_origin`, or else to the relay.
    pub fn of_relay(
        relay: Arc<Control>,
        (directory, cluster): (Arc<Directory>, Cluster),
        links_origin: Option<String>,
        exports: Option<PathBuf>,
        event_parts: EventParts,
    ) -> io::Result<Self> {
        let member = relay.member();
        let (name, port) =
            member.web.clone().map(|web| (web.name, web.http_port)).unwrap_or_default();
        let is_self_signed = name.is_none();
        let own_origin = origin(
            &name.unwrap_or_else(|| host(member.public_host.unwrap_or(member.host))),
            member.proxy_port.unwrap_or(port),
        );
        Ok(Self {
            origin: links_origin.unwrap_or(own_origin),
            is_self_signed,
            keys: cluster.keys.clone(),
            liveness: liveness::of_catalog(directory.store.clone()),
            directory,
            exports: Exports::new(env::current_exe()?, exports, cluster.clone()),
            cluster,
            relay: Some(member.id),
            ingest: None,
            keep_recordings: None,
            notes: Notes::default(),
            duty: Duty(Arc::new(move || relay.is_steward())),
            event_parts,
        })
    }

    /// The recordings, by a token of the present key.
    pub(crate) fn recordings(&self) -> Recordings {
        self.recordings_with(Spooled::default())
    }

    /// The same, with what spools have of them.
    pub(crate) fn recordings_with(&self, spooled: Spooled) -> Recordings {
        self.cluster.recordings().knowing(self.directory.clone(), spooled)
    }

    /// What ingests' spools have of one call, or of all. Read it before the recordings, so that no frame slips
    /// from one to the other.
    pub(crate) async fn spooled(&self, call: Option<&CallName>) -> io::Result<Spooled> {
        match self.ingest.as_ref().and_then(|(ingest, _)| ingest.spool()) {
            Some(spool) => Spooled::of(spool).with_losses(&self.directory.store, call).await,
            None => Spooled::read(&self.directory.store, call).await,
        }
    }

    /// Tells the last of one call's visits if an ingest has that call's camera.
    pub(crate) async fn note_camera(&self, visits: &mut [Visit]) -> io::Result<()> {
        let Some(last) = visits.last_mut().filter(|it| it.state() != State::Final) else {
            return Ok(());
        };
        let camera = self.cameras(std::slice::from_ref(&last.call)).await?.remove(0);
        if camera.is_some_and(|it| it["state"] != "ended") {
            last.expect_camera();
        }
        Ok(())
    }

    /// The cluster's events in the archive, as this node reaches them.
    pub(crate) fn event_objects(&self) -> NodeObjects {
        let others = Some((self.cluster.clone(), self.liveness.clone()));
        let own = self.event_parts.archive.clone().map(|it| (it, self.directory.store.clone()));
        NodeObjects { own, others }
    }

    pub(crate) fn events(&self) -> EventLog {
        let archive = EventArchive::new(Arc::new(self.event_objects()));
        EventLog { store: self.directory.store.clone(), liveness: self.liveness.clone(), archive }
    }

    /// What makes the cluster's events, whenever it is this node's turn.
    pub(crate) fn keeper(self: &Arc<Self>) -> Keeper {
        Keeper::new(self.directory.store.clone(), self.clone(), self.liveness.clone())
    }

    /// The status of each call's camera.
    pub(crate) async fn cameras(&self, names: &[CallName]) -> io::Result<Vec<Option<Value>>> {
        let Some((ingest, _)) = &self.ingest else {
            return cameras::statuses(&self.directory, &self.cluster, names).await;
        };
        let calls = ingest.status().calls;
        Ok(names.iter().map(|name| calls.get(name).map(|it| json!(it))).collect())
    }

    /// Where cameras dial, if any ingest has said.
    pub(crate) async fn ingest_address(&self) -> io::Result<Option<IngestAddress>> {
        match &self.ingest {
            Some((_, address)) => Ok(Some(address.clone())),
            None => IngestAddress::read(&self.directory).await,
        }
    }

    pub(crate) fn origin(&self) -> String {
        self.origin.clone()
    }
}

impl Calls for Site {
    fn list(self: Arc<Self>, name: CallName) -> BoxFuture<'static, Option<CallListing>> {
        let find = async move {
            let spooled = self.spooled(Some(&name)).await.ok()?;
            let recordings = self.recordings_with(spooled.clone());
            let listing = block_in_place(|| recordings.listing_of(&name)).ok()?;
            let lacks_archive = listing.lacks_only_archive();
            if listing.doubt(Some(&name)).is_some() && !lacks_archive {
                return None;
            }
            let mut visits = recordings.visits(&listing);
            self.note_camera(&mut visits).await.ok()?;
            let is_spooled = spooled.has_any(&name);
            let recordings = visits.into_iter().filter_map(|it| listed(it, is_spooled)).collect();
            Some(CallListing { recordings, lacks_archive })
        };
        find.boxed()
    }

    fn list_notes(self: Arc<Self>, name: CallName) -> BoxFuture<'static, Option<Vec<ListedNote>>> {
        // That also finishes what a node has left undone that died just after saving a note.
        async move {
            let sources = (self.recordings(), &self.directory.store);
            let book = self.notes.list(sources, &name).await.ok()?;
            block_in_place(|| self.recordings().tidy_listed(&name, &book)).ok()?;
            Some(crate::notes::listed(&book))
        }
        .boxed()
    }

    fn is_closed(&self, name: &CallName) -> bool {
        self.directory.cached(name).is_some_and(|it| it.closed_by().is_some() || it.rules.deleted)
    }
}
