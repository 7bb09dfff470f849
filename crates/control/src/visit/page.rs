//! One page of a visit. Neither it nor the memory that makes it grows with the audience or the visit's length.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use utoipa::ToSchema;

use super::Visit;
use super::findings::{self, Cause, Finding, share};
use crate::events::event::{Addition, Arrival, Departure, Event, EventKind, ProblemKind};
use crate::events::minute::{MINUTE_MS, Minute, Watched};
use crate::events::reports::GRACE_MS;

/// A page has so many minutes at most.
pub const MAX_MINUTES: u64 = 360;
/// It has so many findings, events of the camera and refusals, and stays of one participant.
const MAX_FINDINGS: usize = 50;
const MAX_EVENTS: usize = 200;
const MAX_STAYS: usize = 20;

/// Which part of a visit a page shows.
#[derive(Clone, Debug, Default)]
pub struct Selection {
    /// When its first minute begins, at the earliest.
    pub from_ms: u64,
    /// The participants whose ids are above this.
    pub after: Option<u64>,
    /// How many of them.
    pub limit: usize,
    /// What their names or viewers contain, whatever its case, or what their id is.
    pub search: String,
}

/// What happened in a visit.
#[derive(Debug, Serialize, ToSchema)]
pub struct VisitPage {
    /// The visit as it is listed.
    #[serde(flatten)]
    pub visit: Visit,
    /// What made the picture bad in these minutes: up to 50 causes, with those of the camera first and then the longest.
    pub findings: Vec<Finding>,
    /// Up to 360 minutes, in order.
    pub minutes: Vec<VisitMinute>,
    /// The `from_ms` of the next minutes, if there are more.
    pub next_from_ms: Option<u64>,
    /// The first 200 events of the camera and refusals in these minutes.
    pub events: Vec<Event>,
    /// How many stays have begun in all of the visit.
    pub stays: u64,
    /// Some of those who came, by id.
    pub viewers: Vec<Viewer>,
    /// The `after` of the next of them, if there are more.
    pub next: Option<u64>,
    /// Whether any of its events or minutes may have expired or been lost, or a relay has yet to report its part.
    pub may_be_short: bool,
}

/// The camera and the whole audience in one minute.
#[derive(Debug, Serialize, ToSchema)]
pub struct VisitMinute {
    /// The fewest pixels around the horizon that the camera's picture had.
    pub width: Option<u32>,
    /// The most by which its pictures reached the relays later than at their best. Null if none came.
    pub lag_ms: Option<u64>,
    /// What was wrong with it.
    pub problems: BTreeSet<ProblemKind>,
    /// What an average viewer had, with the `seconds` and freezes of all.
    #[serde(flatten)]
    pub audience: Quality,
}

/// How one minute looked.
#[derive(Debug, PartialEq, Serialize, ToSchema)]
pub struct Quality {
    /// When it began.
    pub time_ms: u64,
    /// How much of it was watched.
    pub seconds: f64,
    /// The bitrate of the pictures and sound, in Mbit/s.
    pub mbps: Option<f64>,
    /// The level at which the view was sent: 1 is the top, 2/3 the middle, 1/3 the low one, and 0 the base alone.
    pub sharpness: Option<f64>,
    /// The share of the packets that was lost.
    pub loss: f64,
    /// Waits of over 500 ms for a picture.
    pub freezes: u64,
    /// How long they took in all.
    pub frozen_ms: u64,
}

/// Someone who came.
#[derive(Debug, Default, Serialize, ToSchema)]
pub struct Viewer {
    /// As in the list of participants.
    pub id: u64,
    /// The viewer that its token names.
    pub viewer: Option<String>,
    /// The name that it last gave.
    pub name: String,
    /// When it first came.
    pub joined_ms: u64,
    /// Whether it is still there.
    pub is_present: bool,
    /// How long its stays that are over have lasted in all, with the time that relays have reported late.
    pub seconds: f64,
    /// The first 20 of those.
    pub stays: Vec<Departure>,
    /// Its minutes. Of over 100 viewers, a minute keeps those who fared worst.
    pub minutes: Vec<Quality>,
}

impl Quality {
    fn new(time_ms: u64, watched: &Watched) -> Self {
        Self {
            time_ms,
            seconds: watched.ms as f64 / 1e3,
            mbps: (watched.ms > 0).then(|| 8.0 * watched.bytes as f64 / watched.ms as f64 / 1e3),
            sharpness: share(watched.sharpness),
            loss: watched.loss(),
            freezes: watched.freezes,
            frozen_ms: watched.frozen_ms,
        }
    }
}

/// Makes a page of a visit's events and minutes.
pub struct PageBuilder {
    visit: Visit,
    selection: Selection,
    minutes: Vec<(u64, Minute)>,
    /// When later runs have begun within those.
    restarts_ms: Vec<u64>,
    next_from_ms: Option<u64>,
    events: Vec<Event>,
    stays: u64,
    /// Whether it has ended without some relay's word, and no late usage has come since.
    is_unheard: bool,
    /// Those whose stays have ended so, and for whom none has come.
    unheard: BTreeSet<u64>,
    /// One more than the page takes, which shows that there is a next.
    viewers: BTreeMap<u64, Viewer>,
    /// The names of those who have rows in its minutes, and of the latest to come, who may get some.
    names: BTreeMap<u64, Option<String>>,
    newcomers: [BTreeMap<u64, String>; 2],
}

impl PageBuilder {
    /// So many of the latest names are kept at least. A viewer's name comes again when it leaves.
    const NEWCOMERS: usize = 5000;

    /// One that has had no event.
    pub fn new(visit: Visit, mut selection: Selection) -> Self {
        selection.from_ms = selection.from_ms.max(visit.began_ms);
        selection.search = selection.search.trim().to_lowercase();
        let (minutes, next_from_ms, events, stays, viewers, names, newcomers) = Default::default();
        Self {
            visit,
            selection,
            minutes,
            restarts_ms: Vec::new(),
            next_from_ms,
            events,
            stays,
            is_unheard: false,
            unheard: BTreeSet::new(),
            viewers,
            names,
            newcomers,
        }
    }

    /// Takes the call's next event or minute.
    pub fn add(&mut self, event: Event) {
        let (from_ms, time_ms) = (self.selection.from_ms, event.time_ms);
        let is_later = time_ms >= from_ms.saturating_add(MAX_MINUTES * MINUTE_MS);
        let is_shown = (time_ms >= from_ms || from_ms == self.visit.began_ms) && !is_later;
        let is_after = self.visit.ids.1.as_ref().is_some_and(|last| event.id > *last);
        match event.kind {
            EventKind::Added { participants, .. } if self.visit.additions.contains(&event.id) => {
                self.is_unheard = false;
                participants.into_iter().for_each(|it| self.on_addition(it))
            }
            _ if is_after => {}
            EventKind::Started { .. } if is_shown && time_ms > self.visit.began_ms => {
                self.restarts_ms.push(time_ms)
            }
            EventKind::Named { participants } => {
                participants.into_iter().for_each(|it| self.on_presence(&it))
            }
            EventKind::Ended { usage } => self.is_unheard |= usage.unheard,
            EventKind::Minute(minute) if is_shown && self.minutes.len() < MAX_MINUTES as usize => {
                for (id, _) in &minute.viewers {
                    let known = || self.newcomers.iter().find_map(|it| it.get(id)).cloned();
                    self.names.entry(*id).or_insert_with(known);
                }
                self.minutes.push((time_ms, minute));
            }
            EventKind::Minute(_) if time_ms >= from_ms => {
                _ = self.next_from_ms.get_or_insert(time_ms)
            }
            EventKind::Joined { participants } => {
                participants.into_iter().for_each(|it| self.on_arrival(it))
            }
            EventKind::Left { participants } => {
                participants.into_iter().for_each(|it| self.on_departure(it))
            }
            EventKind::CameraLost
            | EventKind::CameraUnheard
            | EventKind::CameraReturned
            | EventKind::CameraProblem { .. }
            | EventKind::CameraProblemEnded { .. }
            | EventKind::CameraRefused { .. }
            | EventKind::ViewersRefused { .. }
                if is_shown && self.events.len() < MAX_EVENTS =>
            {
                self.events.push(event)
            }
            _ => {}
        }
    }

    fn on_arrival(&mut self, arrival: Arrival) {
        self.stays += u64::from(!arrival.resumed);
        self.on_presence(&arrival);
    }

    fn on_presence(&mut self, arrival: &Arrival) {
        if let Some(viewer) = self.note(arrival) {
            viewer.is_present = true;
        }
    }

    fn on_addition(&mut self, Addition { id, viewer, seconds, joined_ms, .. }: Addition) {
        self.unheard.remove(&id);
        if let Some(joined_ms) = joined_ms {
            self.stays += 1;
            self.note(&Arrival { id, viewer, joined_ms, ..Arrival::default() });
        }
        self.viewers.entry(id).and_modify(|it| it.seconds += seconds);
    }

    fn on_departure(&mut self, stay: Departure) {
        self.unheard.extend(stay.unheard.then_some(stay.arrival.id));
        if let Some(viewer) = self.note(&stay.arrival) {
            viewer.is_present = false;
            viewer.seconds += stay.seconds;
            if viewer.stays.len() < MAX_STAYS {
                viewer.stays.push(stay);
            }
        }
    }

    /// Notes a participant's name, and returns its entry if it is on the page so far.
    fn note(
        &mut self,
        Arrival { id, viewer, name, joined_ms, .. }: &Arrival,
    ) -> Option<&mut Viewer> {
        if let Some(shown) = Some(name).filter(|it| !it.is_empty()).or(viewer.as_ref()) {
            self.names.entry(*id).and_modify(|it| *it = Some(shown.clone()));
            if self.newcomers[0].len() >= Self::NEWCOMERS {
                self.newcomers[1] = std::mem::take(&mut self.newcomers[0]);
            }
            self.newcomers[0].insert(*id, shown.clone());
        }
        let Selection { after, limit, search, .. } = &self.selection;
        let has_text = |text: &String| text.to_lowercase().contains(search);
        let matches = search.is_empty()
            || search.parse() == Ok(*id)
            || has_text(name)
            || viewer.iter().any(has_text);
        if matches && Some(*id) > *after {
            self.viewers.entry(*id).or_insert_with(|| Viewer {
                id: *id,
                joined_ms: *joined_ms,
                ..Viewer::default()
            });
            if self.viewers.len() > limit + 1 {
                self.viewers.pop_last();
            }
        }
        let entry = self.viewers.get_mut(id)?;
        entry.viewer.clone_from(viewer);
        if !name.is_empty() {
            entry.name.clone_from(name);
        }
        Some(entry)
    }

    /// The page, once it has had all events.
    pub fn finish(mut self, may_be_short: bool) -> VisitPage {
        let has_more =
            self.viewers.len() > self.selection.limit && self.viewers.pop_last().is_some();
        let next = self.viewers.keys().last().copied().filter(|_| has_more);
        self.take_back_losses();
        let (findings, mut minutes) = (self.findings(), Vec::new());
        for (time_ms, Minute { width, lag_ms, problems, all, viewers, .. }) in self.minutes {
            for (id, watched) in viewers {
                self.viewers
                    .entry(id)
                    .and_modify(|it| it.minutes.push(Quality::new(time_ms, &watched)));
            }
            let (width, audience) = ((width > 0).then_some(width), Quality::new(time_ms, &all));
            minutes.push(VisitMinute { width, lag_ms, problems, audience });
        }
        let Self { visit, next_from_ms, mut events, stays, .. } = self;
        // Some are told only a while after their time.
        events.sort_by_key(|it| it.time_ms);
        let viewers = self.viewers.into_values().collect();
        VisitPage {
            visit,
            findings,
            minutes,
            next_from_ms,
            events,
            stays,
            viewers,
            next,
            may_be_short: may_be_short || self.is_unheard || !self.unheard.is_empty(),
        }
    }

    /// Clears the minutes in which the camera passed for lost, while it was at relays that have reported only later.
    fn take_back_losses(&mut self) {
        let times_of = |kind: EventKind| {
            let events = self.events.iter().filter(|it| it.kind == kind);
            BTreeSet::from_iter(events.map(|it| it.time_ms))
        };
        let [losses, returns] = [EventKind::CameraLost, EventKind::CameraReturned].map(times_of);
        for (time_ms, minute) in &mut self.minutes {
            let Some(lost_ms) = minute.lost_from_ms else { continue };
            // No pause so short is told as a loss.
            let was_never_lost =
                |back_ms| back_ms < lost_ms + GRACE_MS && losses.contains(&lost_ms);
            let back_ms = returns.range(lost_ms..).next();
            if back_ms.is_some_and(|&it| it <= *time_ms || was_never_lost(it)) {
                minute.problems.remove(&ProblemKind::Lost);
            }
        }
    }

    /// Joins the findings of neighbouring minutes, and keeps those that matter most.
    fn findings(&self) -> Vec<Finding> {
        let mut all = findings::of_minutes(&self.minutes, &self.restarts_ms, self.visit.end_ms);
        all.sort_by_key(|it| (it.subject(), it.from_ms));
        all.dedup_by(|next, first| {
            let goes_on = next.subject() == first.subject() && next.from_ms <= first.to_ms;
            first.to_ms = if goes_on { next.to_ms } else { first.to_ms };
            goes_on
        });
        let is_of_one = |it: &Finding| it.cause > Cause::Audience;
        all.sort_by_key(|it| (is_of_one(it), std::cmp::Reverse(it.to_ms - it.from_ms), it.from_ms));
        all.truncate(MAX_FINDINGS);
        for finding in &mut all {
            finding.name = finding.participant.and_then(|id| self.names.get(&id)?.clone());
            finding.to_ms =
                finding.to_ms.min(self.visit.end_ms.unwrap_or(u64::MAX)).max(finding.from_ms);
        }
        all
    }
}
