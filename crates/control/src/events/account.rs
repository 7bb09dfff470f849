//! The account of one call's name: it opens and closes runs and stays, each once.
//!
//! What has been closed is remembered, so a late report can only add the usage that no event has counted.

use std::collections::BTreeMap;

use crate::usage::{CameraSample, Counts, MAX_CAMERA_WAIT_MS, Reading, ReplayReading};
use panorelay_catalog::MAX_PAUSE_MS;
use panorelay_proto::unit::TakeId;
use serde::{Deserialize, Serialize};

use super::event::{Arrival, CallUsage, EventKind};
use super::format::{Format, Source};
use super::hearing::{Hearing, MAX_RELAY_WAIT_MS};
use super::minute::Watched;
use super::news::News;
use super::noted::NoteState;
use super::open_minute::OpenMinute;
use super::past::Past;
use super::reports::{GRACE_MS, PATIENCE_MS, Row};
use super::run::Run;
use super::spans::Spans;
use super::stay::{Prospect, Stay, span_of};
use super::troubles::Troubles;

/// For how long closed runs and stays are remembered.
pub const MEMORY_MS: u64 = 2 * 3_600_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Account {
    /// None before the camera's first frame, and after the call's end.
    pub run: Option<Run>,
    pub stays: BTreeMap<u64, Stay>,
    /// The number, the length in milliseconds and the counts of the stays that are over, and in no run's usage yet.
    pub totals: (u64, u64, Counts),
    /// When any of its runs was live.
    pub live: Spans,
    pub past: Past,
    /// Until when reports are awaited from relays that were cut off along with the homes.
    #[serde(default)]
    pub unseen_until_ms: u64,
    /// What has been said of the next run, while the last words on the stays of this one are awaited.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub held: Vec<(Row, Source)>,
    /// The present minute of its run.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub minute: Option<OpenMinute>,
    #[serde(default, skip_serializing_if = "Troubles::is_empty")]
    pub troubles: Troubles,
}

impl Account {
    /// Whether the passing of time can make an event.
    pub fn is_open(&self) -> bool {
        let has_usage = !self.stays.is_empty() || self.totals.0 > 0 || self.past.has_news();
        self.run.is_some() || has_usage || !self.troubles.is_empty()
    }

    /// Whether a run with this take may have yet to end.
    pub fn has_open(&self, take: TakeId) -> bool {
        !self.held.is_empty() || self.run.as_ref().is_some_and(|it| it.takes.contains(&take))
    }

    /// Whether only the wait for a relay that cannot report holds up the end of its run.
    pub fn awaits_relay(&self) -> bool {
        self.run.as_ref().is_some_and(|it| it.finished_ms.is_some() && !it.is_closed)
            && self.stays.values().any(|it| it.is_unheard)
    }

    /// Forgets what was closed long ago. Returns whether anything is left.
    pub fn forget(&mut self, now_ms: u64) -> bool {
        self.live.forget_before(now_ms.saturating_sub(MAX_CAMERA_WAIT_MS + MEMORY_MS));
        self.past.runs.retain(|it| now_ms <= it.ends_ms() + MEMORY_MS);
        self.past.stays.retain(|_, it| now_ms <= it.end_ms() + MAX_CAMERA_WAIT_MS + MEMORY_MS);
        self.is_open() || !self.past.runs.is_empty() || !self.past.stays.is_empty()
    }

    /// Notes that it is from a backup, so that anything open may have been closed and told since.
    pub fn doubt(&mut self, now_ms: u64) {
        for stay in self.stays.values_mut() {
            let interval_ms = stay.sessions.iter().map(|it| it.due_ms - it.read_ms).max();
            stay.doubted_until_ms = Some(now_ms + interval_ms.unwrap_or(0) + PATIENCE_MS);
        }
        match &mut self.run {
            Some(run) => run.doubted_until_ms = Some(now_ms + PATIENCE_MS),
            None => self.totals = Default::default(),
        }
        self.past.drop_additions();
        self.held.clear();
        (self.minute, self.troubles) = Default::default();
    }

    pub fn on_row(&mut self, row: Row, source: Source, news: &mut News) {
        if self.must_hold(&row, source) {
            return self.held.push((row, source));
        }
        self.add_late(source, news, |account, news| account.apply(row, source, news));
    }

    /// Makes a change, and dates what that adds to the usage which has been told.
    pub fn add_late(
        &mut self,
        source: Source,
        news: &mut News,
        change: impl FnOnce(&mut Self, &mut News),
    ) {
        if source.format < Format::Sixth {
            return change(self, news);
        }
        if source.is_late {
            self.past.tell_of_other_visit(source.at_ms, news);
        }
        let before = self.past.changes();
        change(self, news);
        if self.past.changes() != before {
            self.past.date(source.at_ms, source.date_ms);
        }
    }

    fn apply(&mut self, row: Row, source: Source, news: &mut News) {
        match row {
            Row::Closed => {
                self.run.iter_mut().for_each(|it| it.is_closed = it.finished_ms.is_some())
            }
            Row::Live { take, record } => self.on_live(take, record, source, news),
            Row::Ingest(ingest) => {
                self.run.iter_mut().for_each(|run| run.on_ingest(ingest, source.at_ms));
            }
            // A home says so after a second without frames.
            Row::Silent => {
                for run in &mut self.past.runs {
                    run.has_stopped |= run.homes.contains_key(&source.relay);
                }
                self.on_stop(source.relay, source.at_ms.saturating_sub(1000))
            }
            Row::Ended(take) => self.on_ended(take, source),
            Row::Camera(sample) => self.on_camera(sample, source, news),
            Row::Refused(refusals) => {
                self.troubles.on_refusals(refusals, (source.at_ms, source.date_ms));
            }
            Row::Viewer(reading) => {
                let (id, mut watched) = (reading.id.0, Watched::of(&reading));
                let billed_ms = self.on_reading(reading, source, news);
                if source.format >= Format::Sixth {
                    watched.ms = billed_ms;
                }
                let stayed = self.stays.get(&id).map(|it| it.span.clone()).unwrap_or_default();
                if let Some(minute) = self.minute_of(source) {
                    minute.on_watched(id, watched, stayed);
                }
            }
            Row::Replay(ReplayReading { recording: TakeId(recording_id), viewer, bytes }) => {
                news.tell(None, EventKind::Played { recording_id, viewer, bytes });
            }
            Row::Noted(notes) => {
                for NoteState { note, is_deleted } in notes {
                    let kind = if is_deleted {
                        EventKind::NoteDeleted { note }
                    } else {
                        EventKind::NoteSaved { note }
                    };
                    news.tell(None, kind);
                }
            }
            Row::Recorded { recordings, .. } => {
                for recording in recordings {
                    news.tell(None, EventKind::Recorded { recording });
                }
            }
        }
    }

    /// The minute in which something was measured, if that is still open.
    fn minute_of(&mut self, source: Source) -> Option<&mut OpenMinute> {
        let run = self.run.as_ref().filter(|_| source.format >= Format::Fifth)?;
        if self.minute.is_none() && !source.is_late {
            self.minute = Some(OpenMinute::new(run, source.at_ms));
        }
        self.minute.as_mut().filter(|it| it.covers(source.at_ms))
    }

    fn on_camera(&mut self, sample: CameraSample, source: Source, news: &mut News) {
        self.minute_of(source).into_iter().for_each(|it| it.on_camera(&sample));
        let is_of_past_run = self.past.runs.last().is_some_and(|it| source.at_ms <= it.ends_ms());
        for problem in sample.problems.into_iter().filter(|_| !is_of_past_run) {
            self.troubles.on_problem(problem, (source.at_ms, source.date_ms), news);
        }
    }

    /// A camera can begin again before the edges have said that their viewers saw the end.
    fn must_hold(&self, row: &Row, source: Source) -> bool {
        let Source { relay, at_ms, is_late, format, .. } = source;
        let is_holding = !self.held.is_empty();
        match row {
            Row::Live { take, .. } if !is_holding => {
                let is_too_soon = |run: &Run| {
                    run.finished_ms.is_some_and(|end_ms| at_ms <= end_ms + GRACE_MS)
                        && run.is_followed_by(*take, relay, at_ms)
                };
                format >= Format::Third
                    && !is_late
                    && self.run.as_ref().is_some_and(is_too_soon)
                    && self.stays.values().any(|it| !it.has_left)
            }
            Row::Live { .. } | Row::Ingest(_) | Row::Silent | Row::Ended(_) | Row::Camera(_) => {
                is_holding
            }
            Row::Viewer(reading) => {
                let is_known = |it: &Stay| it.has_session((relay, reading.session));
                is_holding && !self.stays.get(&reading.id.0).is_some_and(is_known)
            }
            Row::Replay(_)
            | Row::Recorded { .. }
            | Row::Refused(_)
            | Row::Noted(_)
            | Row::Closed => false,
        }
    }

    /// Takes the rows that were held, once the run before them has had its time.
    fn release(&mut self, now_ms: u64, news: &mut News) {
        while !self.held.is_empty() && self.run.as_ref().is_none_or(|it| now_ms > it.ends_ms()) {
            let mut held = std::mem::take(&mut self.held).into_iter();
            if let Some((Row::Live { take, record }, source)) = held.next() {
                self.on_live(take, record, source, news);
            }
            held.for_each(|(row, source)| self.on_row(row, source, news));
        }
    }

    fn on_live(&mut self, take: TakeId, record: bool, source: Source, news: &mut News) {
        let Source { relay, at_ms, date_ms, is_late, .. } = source;
        self.end_doubt(take, at_ms);
        // A take that was given up for lost may have gone on, and then the next run has the rest of it.
        let is_cut = |run: &&mut Run| run.finished_ms.is_none() && run.takes.contains(&take);
        for run in self.past.runs.iter_mut().filter(is_cut) {
            if run.is_followed_by(take, relay, at_ms) {
                self.past.added_live_ms += run.on_stop(&mut self.live, relay, at_ms);
            }
        }
        let is_in_open = |run: &Run| run.takes.contains(&take) && at_ms >= run.began_ms;
        let is_of = |run: &&mut Run| {
            let is_known = is_late || (run.finished_ms.is_some() && run.takes.contains(&take));
            is_known && !run.is_followed_by(take, relay, at_ms)
        };
        if !self.run.as_ref().is_some_and(is_in_open)
            && let Some(run) = self.past.runs.iter_mut().find(is_of)
        {
            self.past.added_live_ms += run.on_live(&mut self.live, take, relay, at_ms);
            run.on_record(record, source.format, news);
            return;
        }
        if let Some(run) = self.run.as_ref().filter(|it| it.is_followed_by(take, relay, at_ms)) {
            let end_ms = run.finished_ms.unwrap_or(run.ends_ms());
            self.close_stays(|it| it.is_from_before(end_ms), news);
            self.close_run(news);
        }
        self.note_stall(source);
        let is_start = self.run.is_none();
        let run = self.run.get_or_insert_with(|| {
            let goes_on =
                |last: &&Run| source.format >= Format::Sixth && last.is_resumed_by(take, at_ms);
            let before = self.past.runs.last().filter(goes_on).map(|last| last.takes.clone());
            let (resumed, takes) = (before.is_some(), before.unwrap_or_default());
            // A row that was held is told seconds after its date.
            let time_ms = (source.format >= Format::Sixth).then_some(date_ms);
            news.tell(time_ms, EventKind::Started { record, resumed });
            let mut run = Run {
                started_ms: date_ms,
                began_ms: at_ms,
                record,
                is_resumed: resumed,
                takes,
                ..Run::default()
            };
            if let Some(last) = self.past.runs.last_mut() {
                last.followed_ms = Some(at_ms);
                self.past.added_live_ms += last.on_stop(&mut self.live, relay, at_ms);
                last.pass_visit_to(&mut run);
            }
            run
        });
        if at_ms > run.heard_ms && run.finished_ms.is_none() && std::mem::take(&mut run.is_lost) {
            news.tell(None, EventKind::CameraReturned);
        }
        if !run.takes.contains(&take) {
            let is_earlier = at_ms + GRACE_MS < run.heard_ms;
            run.takes.insert(if is_earlier { 0 } else { run.takes.len() }, take);
            run.has_unrecorded |= !(run.record && record);
            let takes = Some(run.visit_takes()).filter(|it| it.len() > 1 && run.has_unrecorded);
            news.continued = takes.or(news.continued.take());
        }
        run.on_record(record, source.format, news);
        run.on_live(&mut self.live, take, relay, at_ms);
        if is_start {
            self.tell_arrivals(u64::MAX, news);
        }
    }

    /// Tells of those who have come by this time, and have waited for the start of their run to be told.
    fn tell_arrivals(&mut self, until_ms: u64, news: &mut News) {
        for stay in self.stays.values_mut() {
            if stay.untold_since_ms.take_if(|at_ms| *at_ms <= until_ms).is_some() {
                news.joined.push(stay.arrival.clone());
            }
        }
    }

    /// Notes in the minute if the frames that come now follow a pause, however short.
    fn note_stall(&mut self, source: Source) {
        let has_stalled =
            |run: &&Run| source.at_ms > run.heard_ms + 1000 && run.is_known_silent(source.at_ms);
        let run = self.run.as_ref().filter(|_| source.format >= Format::Sixth).filter(has_stalled);
        if let Some(since_ms) = run.map(Run::heard_date_ms) {
            self.minute_of(source).into_iter().for_each(|it| it.note_lost(since_ms));
        }
    }

    fn on_ended(&mut self, take: TakeId, Source { relay, at_ms, .. }: Source) {
        self.end_doubt(take, at_ms);
        self.on_stop(relay, at_ms);
        let mut runs = self.run.iter_mut().chain(self.past.runs.iter_mut().rev());
        if let Some(run) = runs.find(|it| it.takes.last() == Some(&take)) {
            run.is_end_presumed =
                relay == Source::KEEPER && (run.is_end_presumed || run.finished_ms.is_none());
            run.finished_ms.get_or_insert(at_ms);
        }
    }

    fn on_stop(&mut self, relay: u32, at_ms: u64) {
        self.run.iter_mut().for_each(|run| _ = run.on_stop(&mut self.live, relay, at_ms));
        let added = self.past.runs.iter_mut().map(|run| run.on_stop(&mut self.live, relay, at_ms));
        self.past.added_live_ms += added.sum::<u64>();
    }

    /// Keeps a run from a backup if its take is still going on, and drops it otherwise.
    fn end_doubt(&mut self, take: TakeId, at_ms: u64) {
        let Some(run) = self.run.as_mut().filter(|it| it.doubted_until_ms.is_some()) else {
            return;
        };
        if run.finished_ms.is_some() || !run.takes.contains(&take) {
            return self.drop_run();
        }
        run.doubted_until_ms = None;
        run.heard_ms = run.heard_ms.max(at_ms);
    }

    fn drop_run(&mut self) {
        self.past.runs.extend(self.run.take());
        (self.totals, self.minute) = Default::default();
    }

    /// Returns the time that the reading adds to the bill.
    fn on_reading(&mut self, reading: Reading, source: Source, news: &mut News) -> u64 {
        let Source { relay, at_ms, date_ms, is_late, format } = source;
        let (id, span, is_watching) = (reading.id.0, span_of(&reading, at_ms), reading.next_s > 0);
        self.close_earlier_stay(&reading, source, news);
        let told_ms = self.past.stays.get(&id).map(Spans::end_ms);
        let is_in_past_run = self.past.runs.last().is_some_and(|it| at_ms <= it.ends_ms());
        // A session that begins and ends between two readings has only one, which vouches for no time.
        let is_apart = format >= Format::Third
            && reading.watched_ms == 0
            && told_ms.is_some_and(|end_ms| span.start > end_ms + GRACE_MS);
        let is_addition = match self.stays.get(&id) {
            Some(stay) => (is_late && span.end < stay.span.start) || Some(span.end) < told_ms,
            None if !is_watching => {
                (told_ms.is_some() && !is_apart) || self.run.is_none() || is_in_past_run
            }
            None => {
                // A session that begins as a told stay ends is the rest of that.
                let slack_ms = if format >= Format::Sixth { GRACE_MS } else { 0 };
                let is_told = told_ms.is_some_and(|end_ms| at_ms < end_ms + slack_ms);
                is_late && (reading.watched_ms > 0 || is_in_past_run || is_told)
            }
        };
        if is_addition {
            let open_ms = self.stays.get(&id).map_or(u64::MAX, |it| it.span.start);
            let told = self.past.stays.entry(id).or_default();
            let visit = span.start.saturating_sub(MAX_PAUSE_MS)..span.end + MAX_PAUSE_MS;
            let is_known = open_ms < visit.end || told.overlaps(visit);
            let ms = told.add(span.start..span.end.min(open_ms));
            if format >= Format::Sixth && !is_known && (is_watching || ms > 0) {
                self.past.add_arrival(&reading, date_ms.saturating_sub(at_ms - span.start));
            }
            self.past.add(reading, ms);
            return ms;
        }
        let start_ms = span.start.max(told_ms.unwrap_or(0));
        let resumed = format >= Format::Third
            && reading.watched_ms > 0
            && self.goes_on(id, span.start, format);
        let stay = self.stays.entry(id).or_insert_with(|| {
            let (viewer, name) = (reading.viewer.clone(), reading.name.clone());
            let joined_ms = date_ms.saturating_sub(at_ms.saturating_sub(start_ms));
            let arrival = Arrival { id, viewer, name, joined_ms, resumed };
            // An edge can report a viewer before a home has reported the camera.
            let is_early = format >= Format::Sixth && self.run.is_none();
            news.joined.extend((!is_early).then(|| arrival.clone()));
            let untold_since_ms = is_early.then_some(at_ms);
            Stay { arrival, span: start_ms..start_ms, untold_since_ms, ..Stay::default() }
        });
        let earlier_ms = stay.span.start.saturating_sub(start_ms);
        stay.span.start -= earlier_ms;
        let is_renamed = !reading.name.is_empty() && reading.name != stay.arrival.name;
        let added_ms = stay.on_reading(reading, relay, at_ms, format);
        if is_renamed && is_watching && stay.untold_since_ms.is_none() && format >= Format::Sixth {
            news.named.push(stay.arrival.clone());
        }
        earlier_ms + added_ms
    }

    /// Whether what has been told of a participant in this run, or in one that this resumes, reaches up to this time.
    fn goes_on(&self, id: u64, at_ms: u64, format: Format) -> bool {
        let is_of_call = |told: &Spans| match &self.run {
            Some(run) => run.is_resumed || told.last_start_ms() + GRACE_MS >= run.began_ms,
            None => {
                format >= Format::Sixth && self.past.runs.last().is_some_and(Run::may_go_on_unheard)
            }
        };
        self.past
            .stays
            .get(&id)
            .is_some_and(|told| at_ms <= told.end_ms() + GRACE_MS && is_of_call(told))
    }

    /// Ends the participant's stay if this reading is of a later one.
    fn close_earlier_stay(&mut self, reading: &Reading, source: Source, news: &mut News) {
        let id = reading.id.0;
        let Some(stay) = self.stays.get_mut(&id) else { return };
        // A relay that restarts numbers its sessions anew, so only one that has been read before is the same.
        if reading.watched_ms > 0 && stay.has_session((source.relay, reading.session)) {
            stay.doubted_until_ms = None;
            return;
        }
        let start_ms = span_of(reading, source.at_ms).start;
        let has_seen_end = self.run.as_ref().and_then(|it| it.finished_ms).is_some_and(|end_ms| {
            stay.is_from_before(end_ms) && (stay.has_left || start_ms > end_ms + GRACE_MS)
        });
        let is_later = start_ms > stay.ends_ms();
        let may_go_on = source.format >= Format::Third && stay.may_have_gone_on(source.relay);
        let is_over = stay.doubted_until_ms.is_some()
            || (is_later && !may_go_on)
            || (has_seen_end && (is_later || reading.next_s > 0));
        if !is_over && is_later {
            stay.gaps.push(stay.span.end..start_ms);
            stay.span.end = start_ms;
        } else if is_over && let Some(stay) = self.stays.remove(&id) {
            self.close_stay(stay, news);
        }
    }

    fn close_stays(&mut self, is_over: impl Fn(&mut Stay) -> bool, news: &mut News) {
        for (_, stay) in Vec::from_iter(self.stays.extract_if(.., |_, stay| is_over(stay))) {
            self.close_stay(stay, news);
        }
    }

    fn close_stay(&mut self, stay: Stay, news: &mut News) {
        let told = self.past.stays.entry(stay.arrival.id).or_default();
        stay.spans().for_each(|span| _ = told.add(span));
        self.past.left_ms = self.past.left_ms.max(stay.span.end);
        if stay.doubted_until_ms.is_none() {
            if stay.untold_since_ms.is_some() {
                news.tell(None, EventKind::Joined { participants: vec![stay.arrival.clone()] });
            }
            let (stays, watched_ms, counts) = &mut self.totals;
            *stays += u64::from(!stay.arrival.resumed);
            *watched_ms += stay.length_ms();
            *counts += stay.used.counts;
            news.left.push(stay.into_departure());
        }
    }

    fn close_run(&mut self, news: &mut News) {
        let Some(run) = self.run.take() else { return };
        self.minute.take().map(|minute| minute.close(run.heard_ms, news));
        self.troubles.forget_problems();
        let (participants, watched_ms, counts) = std::mem::take(&mut self.totals);
        let usage = CallUsage {
            started_ms: run.started_ms,
            live_seconds: run.live_ms as f64 / 1e3,
            participants,
            participant_seconds: watched_ms as f64 / 1e3,
            traffic: counts.into(),
            record: run.record,
            may_be_short: run.may_be_short,
            unheard: run.may_go_on_unheard(),
        };
        news.tell(Some(run.heard_date_ms()), EventKind::Ended { usage });
        news.recorded.extend(run.takes.iter().filter(|_| run.record));
        let is_visit_over = run.visit_takes().len() > 1 && !run.may_go_on_unheard();
        news.continued = is_visit_over.then(Vec::new).or(news.continued.take());
        self.past.runs.push(Run { is_out_of_reach: false, ..run });
    }

    fn advance_minute(&mut self, now_ms: u64, news: &mut News) {
        let Some(mut minute) = self.minute.take() else { return };
        if let Some(run) = self.run.as_ref().filter(|run| run.is_lost && !run.is_unheard) {
            minute.note_lost(run.heard_date_ms());
        }
        self.minute =
            Some(if minute.is_over(now_ms) { minute.close(now_ms, news) } else { minute });
    }

    /// Closes what is over by this time.
    pub fn advance(&mut self, now_ms: u64, hearing: &Hearing, format: Format, news: &mut News) {
        self.release(now_ms, news);
        if self.run.is_none() {
            // Any relay that cannot report may be a home.
            let wait_ms = if hearing.is_any_down() { MAX_RELAY_WAIT_MS } else { PATIENCE_MS };
            self.tell_arrivals(now_ms.saturating_sub(wait_ms), news);
        }
        self.advance_minute(now_ms, news);
        self.troubles.advance(now_ms, news);
        if self.run.as_ref().is_some_and(|run| run.is_out_of_sight(now_ms, hearing)) {
            self.unseen_until_ms = now_ms + PATIENCE_MS;
        }
        let is_unseen = now_ms <= self.unseen_until_ms;
        let mut prospect = Prospect::Over;
        if let Some(run) = self.run.as_mut().filter(|_| format >= Format::Fourth) {
            run.is_out_of_reach = run.finished_ms.is_none() && run.has_silent_home(hearing);
            if run.is_closed {
                prospect = Prospect::Closed;
            } else if format.awaits_down()
                && run.finished_ms.is_none()
                && !run.is_over(now_ms, format)
            {
                prospect = Prospect::MayGoOn;
            }
        }
        let is_over = |stay: &mut Stay| match stay.doubted_until_ms {
            Some(until_ms) => now_ms > until_ms,
            None => {
                let may_have_moved = is_unseen || hearing.may_hide_move(stay.span.end);
                stay.review(now_ms, hearing, may_have_moved, prospect)
            }
        };
        self.close_stays(is_over, news);
        match &mut self.run {
            Some(Run { doubted_until_ms: Some(until_ms), .. }) if now_ms <= *until_ms => {}
            Some(Run { doubted_until_ms: Some(_), .. }) => self.drop_run(),
            Some(run) => {
                let is_unheard = format >= Format::Third && run.awaits_home(hearing);
                let is_news = !run.is_lost || (run.is_unheard && !is_unheard);
                if run.finished_ms.is_none() && now_ms > run.lost_ms() && is_news {
                    (run.is_lost, run.is_unheard) = (true, is_unheard);
                    let kind =
                        if is_unheard { EventKind::CameraUnheard } else { EventKind::CameraLost };
                    news.tell(Some(run.heard_date_ms()), kind);
                }
                if run.is_over(now_ms, format) && self.stays.is_empty() {
                    self.close_run(news);
                }
            }
            // No home has reported the run of these stays, so no end will count them.
            None if self.totals.0 > 0 && now_ms > self.past.left_ms + MAX_CAMERA_WAIT_MS => {
                let (_, watched_ms, Counts { bytes, .. }) = std::mem::take(&mut self.totals);
                let (participant_seconds, participants) = (watched_ms as f64 / 1e3, Vec::new());
                let (live_seconds, used_ms, end_ms) = (0.0, None, None);
                news.tell(
                    None,
                    EventKind::Added {
                        live_seconds,
                        participant_seconds,
                        bytes,
                        participants,
                        used_ms,
                        end_ms,
                    },
                );
            }
            None => {}
        }
        self.past.advance(now_ms, news);
    }
}
