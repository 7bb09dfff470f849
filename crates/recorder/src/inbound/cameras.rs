//! Serving a camera: what it says of its take, and its requests to have frames confirmed.

use panorelay_proto::access::Authority;
use panorelay_proto::machine::ConnId;
use panorelay_proto::recording::{FrameSet, HeldTwice, Key, Levels, Manifest};
use panorelay_proto::unit::Frame;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{Refusal, misbehaved};

use crate::catalog_link::CatalogLink;
use crate::disk::DiskRequest;
use crate::peers::Peers;
use crate::replication::Zones;
use crate::takes::{Postponed, Session, TakeState, Takes};

/// A camera that has no news renews its take's `heard_ms` this often.
const HEARD_EVERY_MS: u64 = 1000;

/// One camera's connection, whose right to its take has been checked.
pub(crate) struct Camera<'a> {
    pub now: Time,
    pub wall_clock_ms: u64,
    pub conn: ConnId,
    pub key: Key,
    pub takes: &'a mut Takes,
    pub peers: &'a Peers,
    pub catalog: &'a mut CatalogLink,
}

impl Camera<'_> {
    /// Takes in the camera's manifest, and serves this connection in place of any earlier one.
    pub fn on_save(&mut self, said: Manifest, from: Frame, age_ms: Option<u64>) {
        let (now, conn) = (self.now, self.conn);
        let age_ms = age_ms.map(|age_ms| age_ms.min(self.wall_clock_ms));
        let believed = self.believed(&said, age_ms);
        let take = self.takes.learn(now, &believed);
        let Some(session) = take.attach_camera(now, conn, from) else { return };
        session.confirmation.awaits_end = said.is_closed();
        session.confirmation.began = age_ms.map(|age_ms| now - TimeDelta::ms(age_ms as i64));
        session.confirmation.end = said.unconfirmed_end;
        session.claimed = said.saved.clone();
        if said.is_closed() {
            self.commit();
        }
    }

    /// What a relay accepts of a camera's manifest. Only receipts show which frames are saved, and
    /// relays say for themselves who the holders are, what the archive has, and what time it is.
    fn believed(&self, said: &Manifest, age_ms: Option<u64>) -> Manifest {
        let mut manifest = Manifest {
            camera: self.key.camera,
            renewals: said.renewals,
            is_upload: said.is_upload,
            source_visit: said.source_visit,
            next_upload: said.next_upload,
            stream: said.stream,
            stream_ms: said.stream_ms,
            stream_leap: said.stream_leap,
            stalls: said.stalls.clone(),
            continues: said.continues,
            first_of_stream: said.first_of_stream,
            follows: said.follows,
            span_ms: said.span_ms.or(age_ms.map(|_| 0)),
            saved_by_level: said.saved_by_level,
            settled: said.settled,
            pair: said.pair.clone(),
            ..Manifest::new(said.call.clone(), said.take.clone())
        };
        if !manifest.pair.relays.contains(&self.takes.me) {
            manifest.pair.relays = vec![self.takes.me];
        }
        let take = self.takes.get(&self.key);
        // A closed manifest says that no other frame was saved, which a new home cannot know at first.
        let knows_all = |take: &TakeState| {
            take.manifest().saved.covers(&said.saved)
                || take.session.as_ref().is_some_and(|it| it.confirmation.has_record)
        };
        if said.is_closed() && (said.saved.is_empty() || take.is_some_and(knows_all)) {
            manifest.ended = said.ended;
            manifest.unsaved_end = said.ended.filter(|_| said.ends_unsaved());
        }
        let known = take.map(TakeState::manifest);
        // Once receipts have proven every frame, the catalog cannot learn of the end before it learns of those.
        let is_proven = |&end: &Frame| {
            end == said.saved.end() && known.is_some_and(|it| it.saved.covers(&said.saved))
        };
        manifest.ended = manifest.ended.or(said.unconfirmed_end.filter(is_proven));
        // An upload ends where its source broke off.
        manifest.presumed_end =
            manifest.ended.filter(|&it| said.is_upload && said.presumed_end == Some(it));
        manifest.is_end_confirmed = manifest.ended.is_some()
            && manifest.presumed_end.is_none()
            && (said.is_end_confirmed || known.is_some_and(Manifest::is_end_presumed));
        if known.is_none_or(|known| known.began_ms.is_none()) {
            // An upload states its date, since it was not made when it is sent.
            let stated_ms =
                said.source_visit.and(said.began_ms).map(|it| it.min(self.wall_clock_ms));
            manifest.began_ms = stated_ms.or(age_ms.map(|age_ms| self.wall_clock_ms - age_ms));
        }
        let is_due = known.is_none_or(|known| {
            let is_stale = known.heard_ms < Some(self.wall_clock_ms.saturating_sub(HEARD_EVERY_MS));
            let has_news = manifest.settled > known.settled || manifest.ended > known.ended;
            has_news || is_stale && !manifest.is_closed()
        });
        Manifest { heard_ms: is_due.then_some(self.wall_clock_ms), ..manifest }
    }

    /// Counts the frames as held twice that the receipts prove, and has them entered in the catalog. The
    /// camera asks again for those that have yet to reach a second zone.
    pub fn on_commit(
        &mut self,
        keys: &dyn Authority,
        mut held: Vec<HeldTwice>,
    ) -> Result<(), Refusal> {
        if held.len() > HeldTwice::MAX_PER_COMMIT {
            return Err(misbehaved("that commit has too many parts"));
        }
        let mut unproven = FrameSet::default();
        for part in &mut held {
            let proven = part.proven(keys, &self.key);
            unproven.add(&part.frames.without(&proven));
            part.frames = proven;
        }
        if let Some(session) = self.session() {
            session.confirmation.unproven = unproven.first();
        }
        self.confirm(held);
        Ok(())
    }

    /// Does so for parts whose receipts have been checked.
    pub fn confirm(&mut self, mut held: Vec<HeldTwice>) {
        let Some(take) = self.takes.all.get_mut(&self.key) else { return };
        let reads = take.leave_out_undecodable(&mut held);
        self.takes.requests.extend(reads.iter().map(|it| DiskRequest::Read(self.key.clone(), it)));
        let take = &self.takes.all[&self.key];
        let zones = Zones { peers: self.peers, catalog: self.catalog.get() };
        let withheld = zones.withheld(&held, take, self.takes.me);
        let postponed = (!withheld.is_empty()).then(|| held.clone());
        let mut proven = FrameSet::default();
        held.retain_mut(|part| {
            part.frames = part.frames.without(&withheld);
            proven.add(&part.frames);
            !part.frames.is_empty()
        });
        let Some(session) = self.session() else { return };
        let holders = Vec::from_iter(held.iter().flat_map(|it| &it.receipts).map(|it| it.relay));
        session.confirmation.held = held;
        let (began, end) = (session.confirmation.began, session.confirmation.end);
        if let Some(take) = self.takes.all.get_mut(&self.key) {
            take.postponed = postponed.map(|held| Box::new(Postponed { held, began, end }));
        }
        self.takes.edit(self.now, &self.key, |manifest| {
            manifest.add_all_saved(&proven);
            holders.into_iter().for_each(|relay| manifest.add_holder(relay));
        });
        self.commit();
    }

    fn commit(&mut self) -> Option<()> {
        let take = self.takes.all.get_mut(&self.key)?;
        let is_ingest =
            matches!(take.manifest().pair.relays[..], [first, _] if first == self.takes.me);
        if take.session.as_mut()?.confirmation.is_due(self.now, is_ingest) {
            let asked = &take.session.as_ref()?.confirmation;
            self.catalog.ask()?.commit(self.now, take.manifest(), &asked.held, asked.began);
        }
        Some(())
    }

    /// Writes the frames that were waiting for the camera to decide their level.
    pub fn revise_levels(&mut self, revise: impl FnOnce(&mut Levels)) {
        for frame in self.session().map(|it| it.revise_levels(revise)).unwrap_or_default() {
            self.takes.write(self.now, &self.key, frame);
        }
    }

    /// The take's session, unless a later connection of the camera has taken it over.
    fn session(&mut self) -> Option<&mut Session> {
        let take = self.takes.all.get_mut(&self.key)?;
        take.session.as_deref_mut().filter(|session| session.conn == self.conn)
    }
}
