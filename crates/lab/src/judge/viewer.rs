//! Judges one viewer into a tally: its turns, its part in each guard, and its freezes.

use std::cmp::Reverse;

use panorelay_proto::sphere::Tile;
use panorelay_proto::unit::{Level, Track};
use panorelay_proto::units::{Rate, Time, TimeDelta};

use super::merge::{Examples, Merge, Most};
use super::pictures::Picture;
use super::room::may_refuse_viewer;
use super::setting::{AFTER_FAULT, OWED_PERCENT, PreparedRun, follows};
use super::standby::wait_for_standby;
use super::stay::{Moment, Stay};
use super::tally::{CohortTally, Share, SharedTally, Tally};
use super::turns::{self, Turn};
use super::{byte_use, cause, eye, milestones};
use crate::history::{CameraLog, Note, ViewerHistory};
use crate::report::{Example, NEVER_SHARP};
use crate::scenario::Floor;

/// A longer gap breaks the promise of a whole sphere.
const LONGEST_GAP: TimeDelta = TimeDelta::ms(500);
/// A longer gap is counted as a near miss of that promise.
const LONG_GAP: TimeDelta = TimeDelta::ms(300);
/// A first picture is due this long after asking, and three round trips.
pub const JOIN_LIMIT: TimeDelta = TimeDelta::ms(1000);
/// A frame may be this old when it is displayed.
pub const AGE_LIMIT: TimeDelta = TimeDelta::ms(300);
/// A budget is a mean over this long.
pub const BUDGET_WINDOW: TimeDelta = TimeDelta::ms(10_000);
/// The largest call that counts as small.
const SMALL_CALL: usize = 40;
/// Fairness is judged among viewers with so many turns.
const FAIR_TURNS: usize = 10;
/// This much of the viewport should be above the base.
const VIEWPORT_SHARE: f32 = 0.9;
/// A fault's stall is added up over this long.
const STALL_AFTER_FAULT: TimeDelta = TimeDelta::ms(3000);
/// A shorter stay on a shared link says nothing of how it is shared.
const SHARE_OVER: TimeDelta = TimeDelta::ms(1000);
/// A fault's harm shows within this long, and recovery is awaited for this long.
const HARM_WITHIN: TimeDelta = TimeDelta::ms(1000);
const RECOVERY_WITHIN: TimeDelta = TimeDelta::ms(5000);

/// Adds a viewer to a tally. Only a `stored` one is named as an example.
pub fn judge(prepared: &PreparedRun, history: &ViewerHistory, stored: bool, tally: &mut Tally) {
    let setting = prepared.setting(history);
    let stay = &Stay::new(prepared, &setting, history);
    let check = ViewerCheck { prepared, stay, warm: prepared.run.scenario.warm() };
    let cohort = &mut tally.cohorts[history.cohort];
    check.admission(cohort);
    check.frames(cohort);
    check.moments(cohort);
    check.link(cohort);
    check.budget(cohort);
    cohort.eye.merge(&eye::tally(stay, check.warm));
    if let Some(scoring) = &setting.scoring {
        cohort.psnr.add(scoring, stay, check.warm, stored);
        cohort.bytes.merge(&byte_use::tally(scoring, stay, check.warm));
    }
    check.turns(stored, tally);
    let before = tally.violations;
    check.promises(tally);
    if tally.violations != before {
        tally.wronged.merge(&[history.viewer].into());
    }
    check.faults(tally);
    check.traffic(tally);
    tally.voices.record(&history.voices);
    milestones::log(prepared, stay);
}

struct ViewerCheck<'a> {
    prepared: &'a PreparedRun<'a>,
    stay: &'a Stay<'a>,
    warm: Time,
}

impl ViewerCheck<'_> {
    /// Whether the guards apply at a moment.
    fn is_guarded(&self, at: Time) -> bool {
        at >= self.warm && !self.prepared.excuses(&self.stay.faults, [at, at])
    }

    /// When its first picture is due.
    fn join_deadline(&self) -> Time {
        self.stay.history.join + JOIN_LIMIT + self.stay.history.rtt * 3.0
    }

    /// Judges the `join` guard. It applies from the start, because most viewers join in the
    /// warm-up.
    fn admission(&self, cohort: &mut CohortTally) {
        let (prepared, stay, history) = (self.prepared, self.stay, self.stay.history);
        let before_admission = history.notes.iter().take_while(|(_, note)| *note != Note::Admitted);
        let mut refusals = before_admission.filter(|(_, note)| *note == Note::Refused).peekable();
        cohort.admitted += u64::from(stay.admitted.is_some());
        if refusals.peek().is_some() {
            let is_just = |at| {
                may_refuse_viewer(prepared.run, at) || prepared.excuses(&stay.faults, [at, at])
            };
            cohort.refused += 1;
            cohort.wrongly_refused += u64::from(refusals.any(|&(at, _)| !is_just(at)));
            return;
        }
        let (first, deadline) = (stay.pictures.first().map(|first| first.at), self.join_deadline());
        let awaited = [history.join, first.map_or(deadline, |first| first.min(deadline))];
        if awaited[1] <= history.leave && !prepared.excuses(&stay.faults, awaited) {
            cohort.join.record(first.map_or(NEVER_SHARP, |first| first - deadline + JOIN_LIMIT));
        }
    }

    /// Judges the guards `age`, `sacrifice` and `decoders`, and counts the frames for `smooth` and
    /// `stall`.
    fn frames(&self, cohort: &mut CohortTally) {
        let stay = self.stay;
        for shown in &stay.history.shown {
            cohort.most_tracks.see(shown.units.len());
        }
        for (index, picture) in stay.pictures.iter().enumerate() {
            let gap = picture.until - picture.at;
            let frames = match stay.pictures.get(index + 1) {
                Some(next) if next.take == picture.take => i64::from(next.frame - picture.frame),
                _ => (gap / stay.setting.camera.frame_interval()) as i64,
            };
            let due = (1..frames).map(|skipped| picture.at + TimeDelta(gap.0 * skipped / frames));
            cohort.frames_shown.count(due.filter(|&at| self.is_guarded(at)).count() as u64, false);
            if !self.is_guarded(picture.at) {
                continue;
            }
            cohort.frames_shown.count(1, true);
            cohort.age.record(stay.net_age(picture).unwrap_or(NEVER_SHARP));
            if let Some(even) = eye::is_even(stay, index) {
                cohort.even_age.count(1, even);
            }
            if stay.is_still(picture.at) {
                cohort.rightly_sacrificed.count(1, self.favours_focus(picture));
            }
        }
    }

    /// Whether no tile outside the viewport has a higher level than one in the focus shows. A level
    /// that had arrived for the frame with its chain counts, shown or not.
    fn favours_focus(&self, picture: &Picture) -> bool {
        let sight = self.stay.setting.sights.at(self.stay.gaze(picture.at));
        let grades = sight.focus.tiles().map(|tile| picture.grades[tile]);
        // With footage a plain tile rightly shows a lower level than a detailed one beside it.
        let bar = if self.stay.setting.scoring.is_some() { grades.max() } else { grades.min() };
        let has_better = |tile: usize| {
            Level::ALL[usize::from(bar.unwrap_or(0))..].iter().any(|&level| {
                let track = Track::of(Tile(tile as u8), level);
                self.stay.chains.get(picture.take, track, picture.frame).ready <= picture.at
            })
        };
        let is_outside = |&tile: &usize| sight.viewport.tiles().all(|seen| seen != tile);
        !(0..picture.grades.len()).filter(is_outside).any(has_better)
    }

    /// Judges the guards `sharp` and `quality`, and counts the time for `smooth` and `stall`: all
    /// from the first picture on.
    fn moments(&self, cohort: &mut CohortTally) {
        let (stay, setting) = (self.stay, self.stay.setting);
        let [mut shown_bits, mut link_bits, mut top_bits] = [0.0; 3];
        for moment in stay.moments.iter().filter(|moment| self.is_guarded(moment.at)) {
            let Some(picture) = moment.picture.map(|index| &stay.pictures[index]) else { continue };
            let (us, viewport) = (moment.span.0 as u64, &moment.sight.viewport);
            cohort.time_frozen.count(us, picture.frozen);
            cohort.stall.whole += us;
            cohort.stall.part +=
                eye::stall(stay, picture, [moment.at, moment.at + moment.span]).0 as u64;
            let overloaded = self.prepared.is_overloaded(moment.at);
            cohort.overloaded.count(us, overloaded);
            let is_kept = !overloaded || self.prepared.run.scenario.cluster.floor == Floor::Low;
            let allowed = moment.link.min(setting.budget);
            if is_kept && !moment.fast && setting.fits(viewport.0.len(), 1, OWED_PERCENT, allowed) {
                let above = viewport.at_least(1, &picture.grades) >= VIEWPORT_SHARE;
                cohort.viewport_above_base.count(us, above && !picture.frozen);
            }
            if overloaded {
                continue;
            }
            let bits = |rate: Rate| rate.as_mbps() * us as f64;
            let rate = |tile: usize| setting.tile_rates[usize::from(picture.grades[tile])];
            shown_bits +=
                bits(viewport.tiles().map(rate).fold(setting.base, |sum, rate| sum + rate));
            link_bits += bits(allowed);
            top_bits += bits(setting.nominal(viewport.0.len(), moment.ceiling));
            if !moment.fast && setting.defines_sharp() {
                cohort.focus_sharp.count(us, stay.is_sharp(moment));
            }
        }
        if setting.scoring.is_none() {
            cohort.quality.part += shown_bits as u64;
            cohort.quality.whole += link_bits.min(top_bits) as u64;
        }
    }

    /// What its link dropped, and what it received if that link is shared.
    fn link(&self, cohort: &mut CohortTally) {
        let (stay, history) = (self.stay, self.stay.history);
        cohort.congestion.merge(&Share { part: history.overflowed, whole: history.packets });
        let (Some(link), Some(admitted)) = (history.shared_link, stay.admitted) else { return };
        let watched = history.leave - admitted.max(self.warm);
        if watched >= SHARE_OVER {
            let rate = Rate::of(self.bytes_received() as usize, watched).0 as u64;
            let found = SharedTally { viewers: 1, sum: rate, least: Most(Some(Reverse(rate))) };
            cohort.shared_links.entry(link).or_default().merge(&found);
        }
    }

    /// Judges the guard `budget`, from the start and through faults. A unit that came twice counts twice.
    fn budget(&self, cohort: &mut CohortTally) {
        if self.stay.setting.budget == Rate::UNLIMITED {
            return;
        }
        let units = &self.stay.history.received;
        let (mut first, mut bytes) = (0, 0);
        for unit in units {
            bytes += unit.size as usize;
            while units[first].at + BUDGET_WINDOW <= unit.at {
                bytes -= units[first].size as usize;
                first += 1;
            }
            cohort.most_in_window.see(bytes);
        }
    }

    /// The units that it received after the warm-up, each once.
    fn bytes_received(&self) -> u64 {
        let period = self.warm..self.stay.history.leave;
        let counted = self.stay.chains.firsts.iter().filter(|(at, _)| period.contains(at));
        counted.map(|&(_, size)| u64::from(size)).sum()
    }

    /// Judges turn-to-sharp, why late turns were late, and the `fair` guard.
    fn turns(&self, stored: bool, tally: &mut Tally) {
        let (stay, viewer) = (self.stay, self.stay.history.viewer);
        let (turns, cohort) =
            (turns::find(stay, self.warm), &mut tally.cohorts[stay.history.cohort]);
        for turn in &turns {
            cohort.turns.record(turn);
            tally.by_call_size[usize::from(stay.camera.slots > SMALL_CALL)].record(turn);
        }
        for turn in turns.iter().filter(|turn| turn.is_late()) {
            let late = tally.late.entry(cause::diagnose(self.prepared, stay, turn)).or_default();
            late.by_owed[usize::from(turn.owed) - 1] += 1;
            late.by_trend[turn.trend as usize] += 1;
            late.took.record(turn.took);
            if stored {
                late.examples.merge(&Examples(vec![Example { viewer, at_ms: turn.at.0 / 1000 }]));
            }
        }
        let counts =
            |turn: &&Turn| self.is_guarded(turn.at) && !self.prepared.is_overloaded(turn.at);
        let counted = turns.iter().filter(counts);
        let (all, late) =
            (counted.clone().count(), counted.filter(|turn| turn.is_late_for_guards()).count());
        if all >= FAIR_TURNS {
            cohort.mostly_late.count(1, 2 * late > all);
        }
        if stored {
            tally.liveliest.see(Some((turns.len(), viewer)));
        }
    }

    /// Counts the violations `freeze` and `evicted`, beside those of the pictures themselves.
    fn promises(&self, tally: &mut Tally) {
        let (stay, history) = (self.stay, self.stay.history);
        tally.violations.merge(&stay.violations);
        let Some(admitted) = stay.admitted else { return };
        let is_out = |&(at, note): &(Time, Note)| {
            admitted < at && at < history.leave && matches!(note, Note::Refused | Note::Dropped)
        };
        tally.violations.evicted += u64::from(history.notes.iter().any(is_out));
        // The wait for a first picture is judged by the `join` guard, unless none ever comes.
        let due = self.join_deadline() + (admitted - history.join);
        let blank = stay.pictures.is_empty().then_some([due, history.leave]);
        let gaps = stay.pictures.iter().map(|picture| [picture.at, picture.until]).chain(blank);
        for [from, until] in gaps {
            tally.longest_gap.see(until - from);
            if until - from > LONG_GAP && self.is_freeze(from, until, LONG_GAP) {
                let (viewer, ms) = (history.viewer, (until - from).as_ms());
                tracing::debug!("{from} viewer {viewer} had a gap of {ms:.0} ms");
                tally.long_gaps += 1;
            }
            if until - from > LONGEST_GAP && self.is_freeze(from, until, LONGEST_GAP) {
                let ViewerHistory { viewer, call, rtt, .. } = history;
                let rtt_ms = rtt.as_ms();
                tracing::debug!(
                    "{from} viewer {viewer} of call {call}, {rtt_ms:.0} ms away, froze until {until}"
                );
                tally.violations.freeze += 1;
            }
        }
    }

    /// Whether a gap has a stretch over `limit` in which there were frames, and links to carry them.
    fn is_freeze(&self, from: Time, until: Time, limit: TimeDelta) -> bool {
        let enough = self.stay.setting.base * 2.0;
        let silences = silences(self.stay.camera, enough);
        let is_thin = |&Moment { at, link, .. }: &Moment| {
            link < enough || silences.iter().any(|&[from, to]| from <= at && at < to)
        };
        let lasts =
            |moments: &[Moment]| TimeDelta(moments.iter().map(|moment| moment.span.0).sum());
        // A camera too slow for the limit has its own pace, and half a frame of slack.
        let longest = limit.max(self.stay.setting.camera.frame_interval() * 1.5);
        self.stay.between(from, until).split(is_thin).any(|stretch| lasts(stretch) > longest)
    }

    /// What each fault cost the viewer: its stall after any, and more for those that touched it.
    fn faults(&self, tally: &mut Tally) {
        let stay = self.stay;
        for (fault, cost) in self.prepared.run.faults.iter().zip(&mut tally.faults) {
            let period = [fault.at, fault.at + STALL_AFTER_FAULT];
            let stalls = stay.pictures.iter().map(|picture| eye::stall(stay, picture, period).0);
            cost.stall.see(TimeDelta(stalls.sum()));
            cost.new_standby.see(wait_for_standby(stay.history, fault).unwrap_or_default());
        }
        for &index in &stay.faults {
            let (fault, cost) = (&self.prepared.run.faults[index], &mut tally.faults[index]);
            let pictures = stay.pictures.iter().filter(|p| follows(fault, [p.at, p.until]));
            pictures.for_each(|picture| cost.longest_gap.see(picture.until - picture.at));
            let watching = stay.pictures.first().is_some_and(|first| first.at <= fault.at);
            if !watching || stay.history.leave < fault.at + AFTER_FAULT {
                continue;
            }
            let mut soon = stay.between(fault.at, fault.at + HARM_WITHIN).iter();
            let harmed = soon.find(|moment| !moment.fast && !stay.is_sharp(moment));
            let sharp = harmed.map_or(Some(fault.at), |harmed| {
                let rest = stay.between(harmed.at, Time::NEVER);
                turns::sharp_from(rest, fault.at + RECOVERY_WITHIN, |moment| stay.is_sharp(moment))
            });
            cost.sharp_again.record(sharp.map_or(NEVER_SHARP, |sharp| sharp - fault.at));
        }
    }

    /// Counts the viewer's traffic, and its part in the `storm` guard.
    fn traffic(&self, tally: &mut Tally) {
        let (stay, history) = (self.stay, self.stay.history);
        tally.bytes += self.bytes_received();
        tally.reports += history.reports;
        let watched =
            stay.admitted.map_or(TimeDelta::ZERO, |from| history.leave - from.max(self.warm));
        tally.watched_us += watched.0.max(0) as u64;
        if self.prepared.run.scenario.storms().any(|(_, storm)| storm.call == history.call) {
            let meter = tally.storm_egress.entry(history.call).or_default();
            history.received.iter().for_each(|unit| meter.add(unit.at, unit.size as usize));
        }
    }
}

/// The periods in which a camera had nothing to send, or an uplink of less than `enough`, each
/// with the time that the next frame may then take to be displayed.
fn silences(camera: &CameraLog, enough: Rate) -> Vec<[Time; 2]> {
    // A camera that begins a take must first join, and has as long for that as a viewer has.
    let joining = JOIN_LIMIT - LONGEST_GAP + camera.rtt * 3.0;
    let takes = camera.takes.iter().map(|take| &take.captured);
    let last_frames =
        [Time(0)].into_iter().chain(takes.clone().filter_map(|at| at.last().copied()));
    let first_frames = takes.filter_map(|at| Some(*at.first()? + joining)).chain([Time::NEVER]);
    let ends = camera.uplink.iter().skip(1).map(|&(at, _)| at + AGE_LIMIT).chain([Time::NEVER]);
    let thin = camera.uplink.iter().zip(ends).filter(|((_, rate), _)| *rate < enough);
    let thin = thin.map(|(&(from, _), until)| (from, until));
    last_frames.zip(first_frames).chain(thin).map(Into::into).collect()
}
