//! One relay's side of the catalog: what its recorder calls, and the requests that are under way.

mod sequence;

use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::recording::{Extent, HeldTwice, Key, Manifest, Shown};
use panorelay_proto::units::Time;
use panorelay_store::{Op, Reply, Request, RequestId, Revision};

use crate::ages::Ages;
use crate::audit::{self, Auditor};
use crate::deletion::{Check, Deletion};
use crate::handover::Handover;
use crate::interface::{CatalogError, Config, Drain, Event, Inspection, Inventory, QueryId, Scope};
use crate::job::Placement;
use crate::lease::Lease;
use crate::lookup::Lookup;
use crate::newcomers::Withheld;
use crate::params::params;
use crate::placer::{Placed, Placer, Surveyed};
use crate::progress::Progress;
use crate::queries::Queries;
use crate::registration::Registration;
use crate::results::Results;
use crate::roster::{DiskState, RelayRecord, Unchecked};
use crate::scan::Scan;
use crate::schedule::Schedule;
use crate::status::Status;
use crate::tally::Retired;
use crate::unentered::Search;
use crate::update::Commit;
use crate::view::{Continuity, Memory, Position, View};
use crate::witness::Witness;
use crate::writer::Writer;

/// Whom a reply is for.
#[derive(Clone, Copy, Debug)]
enum Asker {
    /// The main sequence, which has one transaction under way at a time.
    Sequence,
    Auditor,
    Unentered,
    Query(QueryId),
    Survey(QueryId),
}

#[derive(Clone, Debug)]
struct Sent {
    asker: Asker,
    at: Time,
    position: Position,
    roster_version: Revision,
}

/// One relay's side of the catalog. After any other call, and at its [deadline](Self::deadline), its
/// driver calls [`Self::poll`] and then [`Self::events`].
#[derive(Clone, Debug)]
pub struct Catalog {
    config: Config,
    members: Option<BTreeSet<RelayId>>,
    view: View,
    ages: Ages,
    registration: Registration,
    withheld: Withheld,
    writer: Writer,
    scan: Scan,
    unentered: Search,
    handover: Option<Handover>,
    queries: Queries,
    witness: Witness,
    placer: Placer,
    lease: Lease,
    auditor: Option<Auditor>,
    schedule: Schedule,
    sent: BTreeMap<RequestId, (Sent, Vec<Op>)>,
    last_id: u64,
    events: Vec<Event>,
}

impl Catalog {
    /// A relay's catalog, once its disk is loaded. `memory` has the bytes of the last
    /// [`Event::Remember`], or none.
    pub fn new(config: Config, memory: &[u8]) -> Self {
        let is_blank = memory.is_empty() && (config.is_new_disk || config.disk.is_none());
        let memory = Memory::read(memory).unwrap_or_default();
        Self {
            members: None,
            registration: Registration::new(&config, is_blank, &memory),
            view: View::new(config.relay, memory),
            ages: Ages::default(),
            withheld: Withheld::new(),
            writer: Writer::default(),
            scan: Scan::default(),
            unentered: Search::default(),
            handover: None,
            queries: Queries::default(),
            witness: Witness::default(),
            placer: Placer::default(),
            lease: Lease::default(),
            auditor: None,
            schedule: Schedule::default(),
            sent: BTreeMap::new(),
            last_id: 0,
            events: Vec::new(),
            config,
        }
    }

    /// Sets the cluster's members, all of which a rebuild waits for. The relay does not register before
    /// the first call.
    pub fn set_members(&mut self, members: &[Member]) {
        // A disk from before the catalog cannot remember which of those that have gone had recordings.
        let is_upgrade = !self.config.is_new_disk && self.view.memory.relays.is_empty();
        self.members =
            Some(members.iter().filter(|it| is_upgrade || !it.is_gone()).map(|it| it.id).collect());
    }

    /// Says whether disks forget the takes that the archive has, so that a rebuild does not bring those back.
    pub fn rely_on_archive(&mut self, relies: bool) {
        self.placer.relies_on_archive = relies;
        self.registration.rely_on_archive(relies);
    }

    /// Enters frames that two disks hold, and what `manifest` says of their take, such as its end. The
    /// caller has checked that the receipts cover the frames. It replaces any commit of the take that still
    /// waits, and is tried until [`Event::Saved`], [`Event::TooLarge`] or a tombstone answers it.
    ///
    /// `began` is when the take began by its camera's word.
    pub fn commit(
        &mut self,
        now: Time,
        manifest: &Manifest,
        held: &[HeldTwice],
        began: Option<Time>,
    ) {
        if !self.registration.may_confirm() {
            self.withheld.insert(manifest.key(), (manifest.clone(), held.into(), began));
            return;
        }
        let job = self.writer.job(&manifest.key());
        let commit = Commit { manifest: manifest.clone(), progress: Progress::of(manifest, held) };
        (job.demands.commit, job.committed_at) = (Some(commit), now);
        if job.placement == Placement::NotBegun
            && manifest.lacks_place()
            && job.attachment.is_none()
        {
            self.last_id += 1;
            let query = self.view.is_ready().then_some(QueryId(self.last_id));
            job.placement = if query.is_some() { Placement::UnderWay } else { job.placement };
            self.placer.admit(now, query, manifest, began);
        }
        if job.is_urgent(false) {
            self.schedule.hurry(now);
        }
    }

    /// Notes that a take's synced frames or its manifest have changed. Reports are paced, so it can be
    /// called at every sync.
    pub fn changed(&mut self, now: Time, key: &Key) {
        let changed = &mut self.writer.job(key).changed;
        *changed = Some((changed.map_or(now, |(first, _)| first), now));
    }

    /// Lists up to `limit` takes, and no more than [`MAX_PAGE`](crate::MAX_PAGE), with keys above `after`.
    pub fn list(&mut self, now: Time, scope: Scope, after: Option<Key>, limit: usize) -> QueryId {
        let id = QueryId(self.next_id());
        self.queries.list(now, id, &scope, Lookup::new(&scope, after.as_ref(), limit));
        id
    }

    /// Replaces a take's record by a tombstone, or makes one. It is refused if that would erase a take that has
    /// a writer, or one of the visit that was not `shown`.
    pub fn delete(
        &mut self,
        now: Time,
        key: Key,
        extent: Extent,
        shown: Option<BTreeSet<Shown>>,
    ) -> QueryId {
        let (id, fails_at) = (QueryId(self.next_id()), now + params().patience);
        let deletion = Deletion { id, extent, shown, fails_at, check: Check::NotBegun };
        self.writer.job(&key).demands.deletions.push(deletion);
        self.schedule.hurry(now);
        id
    }

    /// Retires a take's record, or removes its tombstone, unless that says more by now than the manifest
    /// of an [`Event::Retire`].
    pub fn retire(&mut self, now: Time, manifest: Manifest) {
        let key = manifest.key();
        self.writer.job(&key).demands.retired = Some(manifest);
        self.schedule.hurry(now);
    }

    /// Notes which of a take's archived frames the archive has lost, or has again.
    pub fn inspected(&mut self, key: &Key, inspection: Inspection) {
        self.writer.job(key).demands.inspection = Some(inspection);
        if let Some(auditor) = &mut self.auditor {
            auditor.inspector.note_answer(key);
        }
    }

    /// Answers the [`Event::ListArchive`] that named `after`. A page has the archive's manifests, and a
    /// take of their last call if more calls follow. Without one, the catalog asks again later.
    pub fn adopt(
        &mut self,
        now: Time,
        after: Option<&Key>,
        page: Option<(&[Manifest], Option<Key>)>,
    ) {
        if let Some(auditor) = &mut self.auditor {
            // Their places put the cluster's id into the archive, where it outlasts the catalog.
            let upgraded = page.iter().filter(|_| auditor.adoption.is_upgrade).flat_map(|it| it.0);
            upgraded
                .filter(|it| !it.deleted && it.span_ms.is_none())
                .for_each(|it| self.placer.review(&it.call));
            auditor.adoption.absorb_page(now, after, page, &self.config.region);
        }
    }

    /// Begins a drain. The disk must take no more frames.
    pub fn close(&mut self, now: Time) {
        if self.registration.state() == DiskState::Open {
            self.registration.set_state(DiskState::Closed);
            self.schedule.hurry(now);
        }
    }

    /// How far the drain is.
    pub fn drain(&self) -> Drain {
        match (&self.handover, self.registration.state()) {
            (_, DiskState::Open) => Drain::Open,
            (Some(handover), _) if self.registration.is_stored(&self.view) => handover.state(),
            _ => Drain::Pending(0),
        }
    }

    /// Whether the store has this run of the relay, and so no longer counts any earlier disk of it.
    pub fn is_registered(&self) -> bool {
        let own = self.view.roster.get(self.config.relay);
        own.is_some_and(|own| own.boot == self.config.seed)
    }

    /// The number of the last epoch that the relay has seen. Every rebuild changes it.
    pub fn epoch(&self) -> Option<u64> {
        self.view.memory.position.epoch
    }

    /// Whether the store answered the relay's last transaction.
    pub fn is_reachable(&self) -> bool {
        self.schedule.is_reachable
    }

    /// Whether it answers, and is not being rebuilt.
    pub fn is_ready(&self) -> bool {
        self.is_reachable() && self.view.is_ready()
    }

    /// The [`Config::seed`] of a relay's present run, if the store has answered lately and has that relay
    /// as running. It may have died in the last few seconds.
    pub fn presence(&self, now: Time, relay: RelayId) -> Option<u64> {
        let is_fresh =
            self.schedule.answered_at.is_some_and(|at| now - at < params().relay_timeout);
        let record = self.view.roster.get(relay).filter(|it| !it.is_down && it.may_be_needed())?;
        is_fresh.then_some(record.boot)
    }

    /// Whether a relay was open and running when the store last answered.
    pub fn accepts_copies(&self, relay: RelayId) -> bool {
        self.view.roster.get(relay).is_some_and(RelayRecord::accepts_copies)
    }

    /// Whether any relay relied on an archive when the store last answered.
    pub fn relies_on_archive(&self) -> bool {
        self.view.roster.relies_on_archive()
    }

    /// Whether this relay's region has another that has not been given up, be it down.
    pub fn expects_neighbour(&self) -> bool {
        let mut others = self.view.roster.iter().filter(|&(relay, _)| relay != self.config.relay);
        others.any(|(_, it)| it.is_expected() && it.region == self.config.region)
    }

    /// The region and the zone with which a relay has registered a disk.
    pub fn zone_of(&self, relay: RelayId) -> Option<(&str, &str)> {
        let record = self.view.roster.get(relay).filter(|it| it.disk.is_some())?;
        Some((&record.region, &record.zone))
    }

    /// Whether a region has a registered disk in another zone than this, be that down or full.
    pub fn has_other_zone(&self, region: &str, zone: &str) -> bool {
        self.view.roster.in_other_zones(region, zone).next().is_some()
            || self.view.memory.in_other_zones(region, zone).any(|relay| self.may_overlook(relay))
    }

    /// Whether a relay may have a disk although no record of it is known, as before the store's first answer
    /// and in a rebuild.
    pub fn may_overlook(&self, relay: RelayId) -> bool {
        !self.view.is_ready() && self.view.roster.get(relay).is_none()
    }

    /// The relays that an operator has given up, and that have not registered again. A lost store does not undo that.
    pub fn given_up(&self) -> &BTreeSet<RelayId> {
        &self.view.memory.removed
    }

    /// The state of the cluster's catalog, as of the relay's last heartbeat.
    pub fn status(&self) -> Status {
        let status = || Status::new(self.view.epoch(), &self.view.roster, &self.lease.record);
        self.is_reachable().then(status).unwrap_or_default()
    }

    /// What has happened since the last call.
    pub fn events(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.events)
    }

    /// When [`Self::poll`] is next needed.
    pub fn deadline(&self) -> Time {
        let audit = self.auditor.as_ref().map_or(Time::NEVER, Auditor::deadline);
        let surveys = self.is_reachable().then(|| self.placer.deadline(self.view.is_ready()));
        let others = audit.min(self.queries.deadline()).min(surveys.unwrap_or(Time::NEVER));
        self.sequence_deadline().min(self.unentered.deadline()).min(others)
    }

    /// The requests that are due. Each needs exactly one [reply](Self::on_reply).
    pub fn poll(
        &mut self,
        now: Time,
        wall_clock_ms: u64,
        inventory: &dyn Inventory,
    ) -> Vec<Request> {
        let search = self.unentered.poll(now, inventory);
        let mut asked = Vec::from_iter(search.map(|ops| (Asker::Unentered, ops)));
        if self.registration.set_unentered(&self.unentered.found) {
            self.schedule.hurry(now);
        }
        if now >= self.sequence_deadline() {
            let ops = self.next_transaction(now, wall_clock_ms, inventory);
            asked.extend(ops.map(|ops| (Asker::Sequence, ops)));
        }
        let basis =
            (self.view.memory.position.epoch.unwrap_or_default(), self.view.roster.version());
        let audit = self
            .auditor
            .as_mut()
            .and_then(|it| it.poll((now, wall_clock_ms), self.config.relay, basis));
        asked.extend(audit.map(|ops| (Asker::Auditor, vec![self.view.guarded(ops)])));
        let queries = self.queries.poll(now);
        asked.extend(queries.into_iter().map(|(id, ops)| (Asker::Query(id), ops)));
        // Surveys wait for the store, so that an outage does not multiply requests.
        if self.is_reachable() {
            let clocks = (now, wall_clock_ms);
            let surveys = self.placer.poll(clocks, self.view.is_ready(), &mut self.last_id);
            asked.extend(surveys.into_iter().map(|(id, ops)| (Asker::Survey(id), ops)));
        }
        asked.into_iter().map(|(asker, ops)| self.request(now, asker, ops)).collect()
    }

    /// Takes in the store's answer to a request.
    pub fn on_reply(&mut self, now: Time, reply: Reply) {
        let Some((sent, ops)) = self.sent.remove(&reply.id) else { return };
        let results = reply.result.map(|it| Results::new(ops, it)).map_err(CatalogError::from);
        let results = results.as_ref().map_err(Clone::clone);
        let roster_version = self.view.roster.version();
        match sent.asker {
            Asker::Sequence => self.absorb_transaction(now, &sent, results),
            Asker::Auditor => {
                let results = results.and_then(|it| self.continuous(now, &sent, it));
                let (config, roster, ages) = (&self.config, &self.view.roster, &self.ages);
                let context = audit::Context { sent_at: sent.at, config, roster, ages };
                if let Some(auditor) = &mut self.auditor {
                    auditor.absorb(now, results, &context, &mut self.events);
                }
            }
            Asker::Unentered => self.unentered.absorb(now, results.ok()),
            Asker::Query(id) => {
                let results = results.and_then(|it| self.continuous(now, &sent, it));
                self.absorb_query(now, id, results);
            }
            Asker::Survey(id) => {
                let results = results.and_then(|it| self.continuous(now, &sent, it));
                self.absorb_survey(now, id, results.ok());
            }
        }
        if self.view.roster.version() != roster_version {
            self.auditor.iter_mut().for_each(|auditor| auditor.hurry(now));
        }
    }

    fn absorb_query(&mut self, now: Time, id: QueryId, results: Result<&Results, CatalogError>) {
        if let Some(epoch) = self.view.epoch().filter(|it| it.is_ready && results.is_ok()) {
            let should_wait = |scope: &Scope| {
                self.witness.is_worth_waiting(now, &self.view.roster)
                    || self.view.memory.tally.judge(scope, epoch) == Retired::Uncounted
            };
            if self.queries.put_off(now, id, should_wait) {
                return;
            }
        }
        let is_entering = self.registration.may_have_unlisted_takes()
            || !self.registration.has_reported_to(&self.view);
        let importing = (is_entering.then_some(self.config.relay))
            .or_else(|| self.view.roster.checking(Unchecked::Takes).pop_first());
        if let Some(listing) = self.queries.absorb(now, id, results, &self.view, importing) {
            let takes = listing.iter().flat_map(|it| &it.takes);
            self.placer.review_listed(now, takes.map(|it| &it.manifest));
            self.events.push(Event::Listed(id, listing));
        }
    }

    fn absorb_survey(&mut self, now: Time, id: QueryId, results: Option<&Results>) {
        match self.placer.absorb(now, id, results) {
            Some(Surveyed::Placed(placed)) => self.absorb_places(now, placed),
            Some(Surveyed::Checked { key, id, outcome }) => {
                let deletions = &mut self.writer.job(&key).demands.deletions;
                let Some(at) = deletions.iter().position(|it| it.id == id) else { return };
                match outcome {
                    Ok(check) => deletions[at].check = check,
                    Err(why) => self.events.push(Event::Deleted(deletions.remove(at).id, Err(why))),
                }
                self.schedule.hurry(now);
            }
            None => {}
        }
    }

    fn absorb_places(&mut self, now: Time, Placed { newcomer, changed, deletions_at }: Placed) {
        if let Some(key) = newcomer {
            let job = self.writer.job(&key);
            job.placement = Placement::Over;
            job.demands.surveyed_at = job.demands.surveyed_at.or(deletions_at);
            self.schedule.hurry(now);
        }
        for place in changed {
            let demands = &mut self.writer.job(&place.take.key()).demands;
            demands.surveyed_at = demands.surveyed_at.or(deletions_at);
            demands.placed = Some(place.into());
            self.schedule.hurry(now);
        }
    }

    /// Passes results on if the store has all that it had. Only the main sequence, whose replies come in
    /// order, may start afresh if it has not.
    fn continuous<'a>(
        &mut self,
        now: Time,
        sent: &Sent,
        results: &'a Results,
    ) -> Result<&'a Results, CatalogError> {
        match self.view.absorb(sent.position, results)? {
            Continuity::Continuous => {
                self.witness.note_answer(now, sent.at, &self.view.roster);
                Ok(results)
            }
            Continuity::Broken => {
                self.schedule.look_again(now);
                Err(CatalogError::Rebuilding(Vec::new()))
            }
        }
    }

    fn request(&mut self, now: Time, asker: Asker, ops: Vec<Op>) -> Request {
        let (id, ops) = (RequestId(self.next_id()), self.view.transaction(ops));
        let (position, roster_version) = (self.view.memory.position, self.view.roster.version());
        self.sent.insert(id, (Sent { asker, at: now, position, roster_version }, ops.clone()));
        Request { id, ops }
    }

    fn next_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }
}
