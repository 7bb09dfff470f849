//! The ledger of 979a6056, whose times were dates and counts of the keeper's ticks.
//!
//! Its snapshot and the reports after that are stored data, and only its own rules say what it had made of them.
//! So these must not change.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::usage::{Counts, Reading, ReplayReading};
use panorelay_proto::call::CallName;
use panorelay_proto::unit::TakeId;
use serde::Deserialize;

use crate::events::event::{Arrival, CallUsage, Departure, Event, EventKind};
use crate::events::reports::{Report, Row};

/// The most rows of a report, and participants of an event.
const BATCH: usize = 500;
/// How often a home repeats that a call is live.
const LIVE_EVERY_S: u64 = 5;
/// How long another relay's word on the same matter is waited for.
const GRACE_S: u64 = 2;
/// How overdue a report may be before its relay or viewer counts as gone.
const PATIENCE_S: u64 = 15;
/// A call ends when its camera has been lost for this long, which is longer than any ingest waits by default.
const MAX_LOST_S: u64 = 120;

/// The calls that are under way.
#[derive(Clone, Default, Deserialize)]
pub struct Ledger {
    pub now_s: u64,
    pub last_id: u64,
    pub calls: BTreeMap<CallName, Call>,
    /// For each call whose recordings have yet to end, when it was live, in milliseconds since 1970.
    pub awaited: BTreeMap<CallName, Range<u64>>,
}

#[derive(Clone, Default, Deserialize)]
pub struct Call {
    /// None before the camera's first frame, and after the call's end.
    pub run: Option<Run>,
    /// The take that ended the last run, and until when a slow relay may still speak of it.
    pub finished: Option<(TakeId, u64)>,
    pub stays: BTreeMap<u64, Stay>,
    /// The number, the length in milliseconds and the counts of the stays that are over.
    pub totals: (u64, u64, Counts),
}

#[derive(Clone, Deserialize)]
pub struct Run {
    pub started_ms: u64,
    pub take: TakeId,
    pub record: bool,
    /// Until when each home's word holds that frames are coming.
    pub homes: BTreeMap<u32, u64>,
    /// When it counts as lost if no home has said so by then.
    awaited_s: u64,
    /// When they last came, and for how long they had stopped before that.
    pub heard_ms: u64,
    pub lost_ms: u64,
    pub is_lost: bool,
    /// When it ends. None while it is live.
    pub ends_s: Option<u64>,
}

#[derive(Clone, Default, Deserialize)]
pub struct Stay {
    pub arrival: Arrival,
    pub heard_ms: u64,
    /// For how long it had left, if it has come back.
    pub away_ms: u64,
    /// When it is over, unless more is heard.
    pub ends_s: u64,
    pub has_left: bool,
    /// Its sessions that are watching, by relay and number, and when the next word of each is due.
    pub sessions: Vec<((u32, u64), u64)>,
    pub tcp: bool,
    pub relays: Vec<u32>,
    pub counts: Counts,
}

/// Who says something, and when: by the ledger's count of seconds, and by the wall clock.
#[derive(Clone, Copy)]
struct Source {
    relay: u32,
    now_s: u64,
    time_ms: u64,
}

impl Ledger {
    pub fn apply(&mut self, report: Report) -> Vec<Event> {
        self.now_s += u64::from(report.relay.is_none());
        let (now_s, time_ms) = (self.now_s, report.time_ms);
        let source = Source { relay: report.relay.unwrap_or_default(), now_s, time_ms };
        let mut happened = Vec::new();
        for (name, rows) in report.calls {
            let kinds = self.apply_rows(&name, rows, source);
            happened.extend(kinds.into_iter().map(|kind| (name.clone(), time_ms, kind)));
        }
        if report.relay.is_none() {
            for (name, call) in &mut self.calls {
                let ended =
                    call.tick(source, |time_ms, kind| happened.push((name.clone(), time_ms, kind)));
                if let Some(run) = ended.filter(|run| run.record) {
                    self.awaited.entry(name.clone()).or_insert(run.started_ms..0).end =
                        run.heard_ms;
                }
            }
            self.calls
                .retain(|_, it| it.run.is_some() || it.finished.is_some() || !it.stays.is_empty());
        }
        let number = |(call, happened_ms, kind)| {
            // Ids follow the wall clock, so that those after the loss of the catalog are new too.
            self.last_id = (self.last_id + 1).max(time_ms * 1000);
            Event { id: Event::id_of(self.last_id), time_ms: happened_ms, call, kind }
        };
        happened.into_iter().map(number).collect()
    }

    fn apply_rows(&mut self, name: &CallName, rows: Vec<Row>, source: Source) -> Vec<EventKind> {
        let call = self.calls.entry(name.clone()).or_default();
        let (mut kinds, mut participants) = (Vec::new(), Vec::new());
        for row in rows {
            match row {
                Row::Live { take, record } => kinds.extend(call.on_live(take, record, source)),
                Row::Ingest(_) | Row::Camera(_) | Row::Refused(_) | Row::Closed => {}
                Row::Silent => call.on_silent(source),
                Row::Ended(take) => call.on_ended(take, source),
                Row::Viewer(reading) => participants.extend(call.on_reading(reading, source)),
                Row::Replay(ReplayReading { recording: TakeId(recording_id), viewer, bytes }) => {
                    kinds.push(EventKind::Played { recording_id, viewer, bytes });
                }
                Row::Noted(_) => {}
                Row::Recorded { until_ms, recordings } => {
                    if self.awaited.get(name).is_some_and(|live_ms| live_ms.end == until_ms) {
                        self.awaited.remove(name);
                        kinds.extend(
                            recordings
                                .into_iter()
                                .map(|recording| EventKind::Recorded { recording }),
                        );
                    }
                }
            }
        }
        kinds.extend((!participants.is_empty()).then_some(EventKind::Joined { participants }));
        kinds
    }
}

impl Call {
    fn on_live(&mut self, take: TakeId, record: bool, source: Source) -> Option<EventKind> {
        let Source { relay, now_s, time_ms } = source;
        if self.finished.is_some_and(|(finished, _)| finished == take) {
            return None;
        }
        let mut kind = self.run.is_none().then_some(EventKind::Started { record, resumed: false });
        let run = self.run.get_or_insert(Run {
            started_ms: time_ms,
            take,
            record,
            homes: BTreeMap::new(),
            awaited_s: 0,
            heard_ms: time_ms,
            lost_ms: 0,
            is_lost: false,
            ends_s: None,
        });
        // While the catalog is down no seconds are counted, so only the reports' times show a pause.
        let pause_ms = time_ms.saturating_sub(run.heard_ms);
        if run.homes.is_empty() || run.ends_s.is_some() || pause_ms > PATIENCE_S * 1000 {
            run.lost_ms += pause_ms;
        }
        if std::mem::take(&mut run.is_lost) {
            kind = Some(EventKind::CameraReturned);
        }
        (run.take, run.record, run.ends_s) = (take, run.record || record, None);
        run.heard_ms += pause_ms;
        run.homes.insert(relay, now_s + 2 * LIVE_EVERY_S);
        kind
    }

    fn on_silent(&mut self, Source { relay, now_s, time_ms }: Source) {
        if let Some(run) = self.run.as_mut().filter(|run| run.ends_s.is_none()) {
            run.homes.remove(&relay);
            run.awaited_s = now_s + GRACE_S;
            // A home says so after a second without any.
            run.heard_ms = run.heard_ms.max(time_ms.saturating_sub(1000));
        }
    }

    fn on_ended(&mut self, take: TakeId, Source { now_s, time_ms, .. }: Source) {
        if let Some(run) = self.run.as_mut().filter(|run| run.take == take) {
            if run.ends_s.is_none() && !run.homes.is_empty() {
                run.heard_ms = run.heard_ms.max(time_ms);
            }
            (run.ends_s, self.finished) = (Some(now_s + GRACE_S), Some((take, now_s + PATIENCE_S)));
        }
    }

    /// Returns the viewer, if it is new.
    fn on_reading(
        &mut self,
        reading: Reading,
        Source { relay, now_s, time_ms }: Source,
    ) -> Option<Arrival> {
        let Reading { id, session, viewer, name, tcp, next_s, left, counts, .. } = reading;
        let is_new = !self.stays.contains_key(&id.0);
        // A relay that wakes from a pause still speaks of those who were in a call that is over.
        if is_new && next_s == 0 && self.run.is_none() {
            return None;
        }
        let arrival = Arrival { id: id.0, viewer, joined_ms: time_ms, ..Arrival::default() };
        let stay = self.stays.entry(id.0).or_insert(Stay { arrival, ..Stay::default() });
        if !name.is_empty() {
            stay.arrival.name = name;
        }
        if (next_s > 0 || counts.bytes > 0) && !stay.relays.contains(&relay) {
            stay.relays.push(relay);
        }
        stay.counts += counts;
        stay.tcp |= tcp;
        stay.sessions.retain(|(_, due_s)| now_s <= due_s + GRACE_S);
        let was_watching = stay.sessions.extract_if(.., |it| it.0 == (relay, session)).count() > 0;
        stay.sessions.extend((next_s > 0).then_some(((relay, session), now_s + next_s)));
        if stay.has_left && next_s > 0 && !was_watching {
            stay.away_ms += time_ms.saturating_sub(stay.heard_ms);
        }
        // The last word of a relay that it had moved away from may come after its farewell.
        if !stay.has_left || next_s > 0 || (left && was_watching) {
            (stay.has_left, stay.heard_ms) = (left, stay.heard_ms.max(time_ms));
            // It may have closed only one of its tabs.
            let last_due_s = stay.sessions.iter().map(|it| it.1).fold(now_s, u64::max);
            stay.ends_s = match left {
                true => last_due_s + GRACE_S,
                false => stay.ends_s.max(now_s + next_s + PATIENCE_S),
            };
        }
        is_new.then(|| stay.arrival.clone())
    }

    /// Lets a second pass. Returns the run, if that ends.
    fn tick(&mut self, source: Source, mut emit: impl FnMut(u64, EventKind)) -> Option<Run> {
        let Source { now_s, time_ms, .. } = source;
        self.finished.take_if(|(_, until_s)| now_s > *until_s);
        let mut departures = Vec::new();
        for (_, stay) in self.stays.extract_if(.., |_, stay| now_s > stay.ends_s) {
            let (stays, watched_ms, counts) = &mut self.totals;
            (*stays, *watched_ms) = (*stays + 1, *watched_ms + stay.length_ms());
            *counts += stay.counts;
            departures.push(stay.into_departure());
        }
        for participants in departures.chunks(BATCH).map(Vec::from) {
            emit(time_ms, EventKind::Left { participants });
        }
        let run = self.run.as_mut()?;
        run.homes.retain(|_, until_s| now_s <= *until_s);
        if run.homes.is_empty() && now_s > run.awaited_s && run.ends_s.is_none() {
            (run.is_lost, run.ends_s) = (true, Some(now_s + MAX_LOST_S));
            emit(run.heard_ms, EventKind::CameraLost);
        }
        let is_over = run.ends_s.is_some_and(|ends_s| now_s > ends_s) && self.stays.is_empty();
        let run = self.run.take_if(|_| is_over)?;
        let (participants, watched_ms, counts) = std::mem::take(&mut self.totals);
        let usage = CallUsage {
            record: false,
            started_ms: run.started_ms,
            live_seconds: run.heard_ms.saturating_sub(run.started_ms + run.lost_ms) as f64 / 1e3,
            participants,
            participant_seconds: watched_ms as f64 / 1e3,
            traffic: counts.into(),
            may_be_short: false,
            unheard: false,
        };
        emit(run.heard_ms, EventKind::Ended { usage });
        Some(run)
    }
}

impl Stay {
    fn length_ms(&self) -> u64 {
        self.heard_ms.saturating_sub(self.arrival.joined_ms + self.away_ms)
    }

    fn into_departure(self) -> Departure {
        Departure {
            seconds: self.length_ms() as f64 / 1e3,
            arrival: self.arrival,
            timed_out: !self.has_left,
            unheard: false,
            transport: if self.tcp { "websocket" } else { "quic" }.into(),
            relays: self.relays,
            traffic: self.counts.into(),
        }
    }
}
