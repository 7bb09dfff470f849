//! The client that lists, reads and deletes recordings, through any relay.

use std::collections::{BTreeMap, VecDeque};

use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{Key, RecorderMessage};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::Message;
use panorelay_recorder::Arrival;

use crate::deletion::{Deletion, FrontWatch, Plan};
use crate::links::{Links, TICK};
use crate::listing::{ArchiveAnswer, Copies, Listing};
use crate::lookup::Lookup;
use crate::reading::{Progress, Reading};
use crate::request::{AdminError, Finding, Request, Task, Turns};

/// How long a deletion waits for a camera to end its take, or for relays to find that it has gone. A writer
/// leaves a record three seconds after its last commit.
const CAMERA_PATIENCE: TimeDelta = TimeDelta::secs(6.0);
/// How often it looks again meanwhile.
const RETRY_INTERVAL: TimeDelta = TimeDelta::ms(500);

/// When only one frame is wanted of each take, as of notes, so many takes are asked for theirs beforehand.
const READ_AHEAD: usize = 24;

enum Stage {
    /// Looking up a page, and whether for the second time.
    Listing(Box<Lookup>, bool),
    Reading(Box<Reading>),
    /// A saved frame was not where the listing said, so its take is looked up again.
    Seeking(Box<Reading>, Box<Lookup>),
    /// A take that is to be deleted has its camera, so the page is looked up again at this time.
    AwaitingCamera(Time),
    Deleting(Box<Deletion>),
    Done,
}

/// Carries out one [`Request`]. It dials when first woken.
pub struct AdminClient {
    /// Its `after` moves on with each page.
    request: Request,
    links: Links,
    stage: Stage,
    /// The present page, and those of its takes that have not been begun.
    listing: Listing,
    queue: VecDeque<Key>,
    turns: Turns,
    /// The readings of the first of those.
    ahead: VecDeque<Reading>,
    /// The frame that each connection is in the middle of.
    arrivals: BTreeMap<ConnId, (Key, Arrival)>,
    findings: VecDeque<Result<Finding, AdminError>>,
    /// An error that need not stop the deletion of other takes, and so comes last.
    last_word: Option<AdminError>,
    /// Why each take that an expiry has passed over is left.
    not_expired: Vec<AdminError>,
    plan: Plan,
    /// When a deletion first found a take that is being recorded.
    running_since: Option<Time>,
    front: FrontWatch,
    next_tick: Time,
}

impl AdminClient {
    /// An operator that has done nothing yet.
    pub fn new(now: Time, request: Request) -> Self {
        let mut links = Links::new(now, &request);
        let stage = Stage::Listing(Box::new(Lookup::new(now, request.clone(), &mut links)), false);
        let (listing, queue, arrivals, findings, last_word) = Default::default();
        Self {
            request,
            links,
            stage,
            listing,
            queue,
            turns: Turns::default(),
            ahead: VecDeque::new(),
            arrivals,
            findings,
            last_word,
            not_expired: Vec::new(),
            plan: Plan::default(),
            running_since: None,
            front: FrontWatch::default(),
            next_tick: now,
        }
    }

    /// Whether nothing more will come.
    pub fn is_done(&self) -> bool {
        matches!(self.stage, Stage::Done) && self.findings.is_empty()
    }

    /// The next finding; an error is the last. It asks for frames and pages only as fast as they are taken.
    pub fn poll(&mut self, now: Time, net: &mut dyn Net) -> Option<Result<Finding, AdminError>> {
        if self.findings.is_empty() {
            self.advance(now, net);
        }
        self.findings.pop_front()
    }

    /// Does whatever the answers so far allow.
    fn advance(&mut self, now: Time, net: &mut dyn Net) {
        while let Some(outcome) = self.step(now, net) {
            if let Err(error) = outcome {
                self.finish(Some(error), net);
            }
        }
    }

    /// None if it has to wait.
    fn step(&mut self, now: Time, net: &mut dyn Net) -> Option<Result<(), AdminError>> {
        let has_room = self.findings.is_empty();
        match &mut self.stage {
            Stage::Listing(lookup, is_second) if has_room => {
                let (outcome, is_second) = (lookup.poll(now, &mut self.links, net)?, *is_second);
                return Some(outcome.map(|listing| self.on_listing(now, listing, is_second, net)));
            }
            Stage::Reading(reading) => match reading.poll(&self.links, has_room, net)? {
                Progress::Frame(Some(finding)) => {
                    self.links.on_progress();
                    self.findings.push_back(Ok(finding));
                }
                Progress::Frame(None) => {}
                Progress::Lacking => self.seek(now),
                Progress::Done => self.end_reading(now, net),
            },
            Stage::Seeking(_, lookup) => match lookup.poll(now, &mut self.links, net)? {
                Err(refused @ AdminError::Refused(_)) => return Some(Err(refused)),
                outcome => self.resume(outcome.ok()),
            },
            Stage::Deleting(deletion) => {
                match deletion.poll(now, &self.listing, &mut self.links, net)? {
                    Ok(deleted) => self.findings.push_back(Ok(deleted)),
                    Err(error) if !self.request.expiring.is_empty() => {
                        self.not_expired.push(error);
                        // A relay that was silent for one take may be needed for the next.
                        self.links.retry(now, |_| true);
                    }
                    Err(
                        error @ (AdminError::ArchivedElsewhere(_)
                        | AdminError::ArchiveNotErased(_)
                        | AdminError::Restorable(_)),
                    ) => self.last_word = Some(error),
                    Err(error) => return Some(Err(error)),
                }
                self.begin_next(now, net);
            }
            Stage::AwaitingCamera(until) if now >= *until => {
                let lookup = Lookup::new(now, self.request.clone(), &mut self.links);
                self.stage = Stage::Listing(Box::new(lookup), false);
            }
            Stage::Listing(..) | Stage::AwaitingCamera(_) | Stage::Done => return None,
        }
        Some(Ok(()))
    }

    fn on_listing(&mut self, now: Time, mut listing: Listing, is_second: bool, net: &mut dyn Net) {
        let task = self.request.task;
        // Frames that were being copied between holders may have been missed. A read finds that out.
        let lacks_frames = |it: &Copies| !it.once_and_twice().0.covers(&it.manifest.saved);
        if task == Task::List
            && !is_second
            && listing.archive != ArchiveAnswer::Silent
            && listing.kept().any(lacks_frames)
        {
            let lookup = Lookup::second(now, self.request.clone(), &mut self.links);
            self.stage = Stage::Listing(Box::new(lookup), true);
            return;
        }
        let is_suspected =
            self.request.must_spare_fronts() && self.front.suspects(now, &listing.input);
        let fronted = listing.kept().last().filter(|_| is_suspected).map(|it| it.manifest.key());
        let sign = self.request.must_spare_cameras().then(|| listing.sign_of_camera());
        if let Some(sign) = sign
            && let is_sure = (sign.is_some() || self.front.is_sure())
            && let Some(objection) = sign.or(fronted.map(AdminError::StillRecorded))
        {
            if now - *self.running_since.get_or_insert(now) < CAMERA_PATIENCE || !is_sure {
                self.stage = Stage::AwaitingCamera(now + RETRY_INTERVAL);
            } else {
                self.finish(Some(objection), net);
            }
            return;
        }
        if task == Task::Delete {
            listing.adopt_damaged();
            if let Some(unlisted) = listing.first_unlisted(&self.request) {
                self.findings.push_back(Ok(Finding::Listed(listing)));
                return self.finish(Some(AdminError::Unlisted(unlisted)), net);
            }
            (self.queue, self.plan) = (Plan::order(&listing), Plan::default());
        } else if task.reads() && !self.request.in_turn.is_empty() {
            self.turns = Turns::new(&self.request, listing);
            return self.begin_next(now, net);
        } else if task.reads() {
            self.queue = listing.kept().map(|copies| copies.manifest.key()).collect();
        }
        self.findings.push_back(Ok(Finding::Listed(listing.clone())));
        self.listing = listing;
        self.begin_next(now, net);
    }

    /// Goes on to the next take, or else to the next page.
    fn begin_next(&mut self, now: Time, net: &mut dyn Net) {
        while self.queue.is_empty()
            && let Some(listing) = self.turns.next(&self.request)
        {
            self.queue = listing.kept().map(|copies| copies.manifest.key()).collect();
            self.findings.push_back(Ok(Finding::Listed(listing.clone())));
            self.listing = listing;
        }
        let Some(key) = self.queue.pop_front() else {
            self.request.after = self.listing.next.take();
            if self.request.after.is_none() || self.request.is_one_page {
                let left = Some(std::mem::take(&mut self.not_expired)).filter(|it| !it.is_empty());
                let error = self.last_word.take().or(left.map(AdminError::NotExpired));
                return self.finish(error, net);
            }
            let lookup = Lookup::new(now, self.request.clone(), &mut self.links);
            self.stage = Stage::Listing(Box::new(lookup), false);
            return;
        };
        let copies = &self.listing.takes[&key];
        self.stage = if self.request.task == Task::Delete {
            let what = (copies, self.plan.next(copies, &self.request, &self.listing));
            Stage::Deleting(Box::new(Deletion::new(now, what, &self.listing, &mut self.links)))
        } else {
            self.findings.push_back(Ok(Finding::Take(copies.manifest.clone())));
            Stage::Reading(Box::new(
                self.ahead.pop_front().unwrap_or_else(|| self.reading_of(&key)),
            ))
        };
        while self.request.task.reads()
            && self.request.frames.len() == 1
            && self.ahead.len() < READ_AHEAD
            && let Some(next) = self.queue.get(self.ahead.len())
        {
            let mut reading = self.reading_of(next);
            reading.ask(&self.links, net);
            self.ahead.push_back(reading);
        }
    }

    fn reading_of(&self, key: &Key) -> Reading {
        Reading::new(self.listing.takes[key].clone(), &self.request, self.listing.gateways.clone())
    }

    fn seek(&mut self, now: Time) {
        if let Stage::Reading(reading) = std::mem::replace(&mut self.stage, Stage::Done) {
            let Key { call, take, .. } = reading.key.clone();
            let request =
                Request { call: Some(call), take: Some(take), after: None, ..self.request.clone() };
            if !request.task.is_partial() {
                self.links.retry(now, |_| true);
            }
            let lookup = Lookup::second(now, request, &mut self.links);
            self.stage = Stage::Seeking(reading, Box::new(lookup));
        }
    }

    /// Goes on reading, by the new listing if there is one.
    fn resume(&mut self, listing: Option<Listing>) {
        if let Stage::Seeking(mut reading, _) = std::mem::replace(&mut self.stage, Stage::Done) {
            if let Some(mut listing) = listing
                && let Some(copies) = listing.takes.remove(&reading.key)
            {
                self.listing.answered.extend(listing.answered);
                self.listing.gateways.clone_from(&listing.gateways);
                reading.redirect(copies, listing.gateways);
            }
            self.stage = Stage::Reading(reading);
        }
    }

    fn end_reading(&mut self, now: Time, net: &mut dyn Net) {
        if let Stage::Reading(reading) = std::mem::replace(&mut self.stage, Stage::Done) {
            let Listing { answered, silent, .. } = &mut self.listing;
            silent.extend(answered.extract_if(.., |&relay| self.links.conn_of(relay).is_none()));
            self.findings.push_back(Ok(Finding::Read(reading.account(&self.listing))));
            self.begin_next(now, net);
        }
    }

    fn finish(&mut self, error: Option<AdminError>, net: &mut dyn Net) {
        self.links.close_all(net);
        self.stage = Stage::Done;
        self.findings.extend(error.map(Err));
    }

    /// Takes in what a relay says of a frame. Returns None unless that has ended an answer.
    fn on_read(
        &mut self,
        (relay, conn): (RelayId, ConnId),
        message: Message,
        net: &mut dyn Net,
    ) -> Option<()> {
        let present = if let Stage::Reading(it) = &mut self.stage { Some(&mut **it) } else { None };
        let mut readings = present.into_iter().chain(&mut self.ahead);
        let mut reading_of = |key: &Key| readings.find(|it| it.key == *key);
        match message {
            Message::Piece(piece) => {
                let (key, arrival) = self.arrivals.get_mut(&conn)?;
                let reading = reading_of(key)?;
                match arrival.add(&piece).transpose()? {
                    Ok(whole) => reading.on_answer(relay, whole.frame, Some(whole)),
                    Err(_) => self.links.give_up(conn, net),
                }
            }
            Message::Recording(note) => match *note {
                RecorderMessage::Frame { key, units } => {
                    self.arrivals.remove(&conn);
                    let arrival = Arrival::new(&reading_of(&key)?.copies.manifest.take, units);
                    self.arrivals.insert(conn, (key, arrival));
                    return None;
                }
                RecorderMessage::Missing { key, frame, has_more } => {
                    let reading = reading_of(&key)?;
                    reading.copies.has_more.extend(has_more.then_some(relay));
                    reading.on_answer(relay, frame, None);
                }
                RecorderMessage::Digest { key, frame, digest } => {
                    reading_of(&key)?.on_digest(relay, frame, digest)
                }
                _ => return None,
            },
            _ => return None,
        }
        Some(())
    }
}

impl Machine for AdminClient {
    fn handle(&mut self, now: Time, conn: ConnId, event: Event<'_>, net: &mut dyn Net) {
        let other = self.links.handle(now, conn, event, net);
        self.ahead.iter_mut().for_each(|it| it.forget_lost_requests(&self.links));
        if other.is_none_or(|(relay, message)| self.on_read((relay, conn), message, net).is_some())
        {
            self.advance(now, net);
        }
    }

    fn wake(&mut self, now: Time, net: &mut dyn Net) {
        if now < self.deadline() {
            return;
        }
        self.next_tick = now + TICK;
        let owes_frame = |relay| matches!(&self.stage, Stage::Reading(it) if it.awaits(relay));
        self.links.tick(now, owes_frame, net);
        self.ahead.iter_mut().for_each(|it| it.forget_lost_requests(&self.links));
        self.advance(now, net);
    }

    fn deadline(&self) -> Time {
        if matches!(self.stage, Stage::Done) { Time::NEVER } else { self.next_tick }
    }
}
