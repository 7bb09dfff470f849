//! A viewer's history as it is being made, packed so that 200,000 of them fit in memory.

use panorelay_proto::prefetch::prefetch;
use panorelay_proto::room::Voice;
use panorelay_proto::sphere::Tile;
use panorelay_proto::unit;
use panorelay_proto::unit::{Frame, Level, TakeId, Track, Unit};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{HeardVoices, Note, Received, Shown, Strain, ViewerHistory};
use crate::link::Dropped;
use crate::population::Population;

/// A log grows by this much at a time, so it is never copied and wastes little.
const CHUNK_BYTES: usize = 8 << 10;
/// Larger than any entry: a picture of 256 tiles takes some 530 bytes.
const MAX_ENTRY_BYTES: usize = 640;
/// About what a viewer logs in one round trip.
const PREFETCHED_BYTES: usize = 192;
/// The least queueing delay that is logged. A shorter one is a burst passing, and not worth the
/// memory.
const NOTABLE_WAIT: TimeDelta = TimeDelta::ms(30);
/// How often the bandwidth estimate is logged. It is only plotted and compared roughly.
const ESTIMATE_EVERY: TimeDelta = TimeDelta::ms(50);

/// Records one viewer. Each unit takes about 13 bytes. For each method, `now` never goes back.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ViewerLog {
    viewer: usize,
    warm: Time,
    notes: Vec<(Time, Note)>,
    voices: HeardVoices,
    reports: u64,
    packets: u64,
    overflowed: u64,
    /// Entries, each after the time since the one before. That may be negative, because a driver
    /// shapes packets ahead of the viewer.
    chunks: Vec<Vec<u8>>,
    /// The chunk being written, and how much of it is used.
    open: Vec<u8>,
    written: usize,
    last_entry: Time,
    take: TakeId,
    next_estimate: Time,
    strain: Strain,
}

#[derive(Serialize, Deserialize)]
enum Entry {
    /// The take of the entries that follow.
    Take(TakeId),
    /// Track, frame, frames back to the parent, size and checksum.
    Received(Track, Frame, Option<Frame>, u32, [u8; 4]),
    /// The frame, and each tile's track.
    Shown(Frame, SmallVec<[Track; 32]>),
    Estimate(Rate),
    Strain(Strain),
}

impl ViewerLog {
    /// An empty log for a viewer of the population.
    pub fn new(population: &Population, viewer: usize) -> Self {
        Self { viewer, warm: population.scenario.warm(), ..Self::default() }
    }

    /// The viewer's number in the population.
    pub fn viewer(&self) -> usize {
        self.viewer
    }

    /// When the viewer was first admitted, if it was.
    pub fn admitted(&self) -> Option<Time> {
        self.notes.iter().find(|(_, note)| *note == Note::Admitted).map(|&(at, _)| at)
    }

    /// The viewer's admissions, refusals and changes of relay.
    pub fn notes(&self) -> &[(Time, Note)] {
        &self.notes
    }

    /// A log with nothing but this one's notes.
    pub fn only_notes(&self) -> Self {
        Self { viewer: self.viewer, notes: self.notes.clone(), ..Self::default() }
    }

    /// Logs an admission, a refusal or a change of relay.
    pub fn note(&mut self, now: Time, note: Note) {
        self.notes.push((now, note));
    }

    /// Logs a unit that arrived whole. If it has a payload, its checksum is computed anew.
    pub fn received(&mut self, now: Time, Unit { header, bytes }: &Unit) {
        let checksum = if bytes.is_empty() { header.checksum } else { unit::checksum(bytes) };
        let unit::Header { take, track, frame, parent, size, .. } = *header;
        self.add_received(Received { at: now, take, track, frame, parent, size, checksum });
    }

    /// Logs a unit whose checksum the caller has computed from the bytes that arrived.
    pub fn add_received(&mut self, unit: Received) {
        let Received { at, take, track, frame, parent, size, checksum } = unit;
        let back = parent.map(|parent| frame.wrapping_sub(parent));
        self.enter(at, take);
        self.push(at, Entry::Received(track, frame, back, size, checksum.to_le_bytes()));
    }

    /// A frame was displayed: its base, and over that each tile at its level, if it has one.
    ///
    /// The judge looks for each of those units, with its chain, among the ones received.
    pub fn shown(&mut self, now: Time, take: TakeId, frame: Frame, levels: &[Option<Level>]) {
        let track =
            |(tile, level): (usize, &Option<Level>)| Some(Track::of(Tile(tile as u8), (*level)?));
        self.enter(now, take);
        self.push(now, Entry::Shown(frame, levels.iter().enumerate().filter_map(track).collect()));
    }

    /// A frame was displayed: the camera's own picture, over its base.
    pub fn shown_original(&mut self, now: Time, take: TakeId, frame: Frame) {
        self.enter(now, take);
        self.push(now, Entry::Shown(frame, [Track::ORIGINAL].into_iter().collect()));
    }

    /// Logs that a packet of somebody's voice arrived.
    pub fn heard(&mut self, now: Time, voice: &Voice) {
        if now >= self.warm {
            self.voices.add(now, voice);
        }
    }

    /// Logs that the viewer sent a report to its edge.
    pub fn reported(&mut self, now: Time) {
        self.reports += u64::from(now >= self.warm);
    }

    /// Logs the relay's estimate of the link's bandwidth. It may be called at any rate, or never.
    pub fn estimated(&mut self, now: Time, rate: Rate) {
        if now >= self.next_estimate {
            self.next_estimate = now + ESTIMATE_EVERY;
            self.push(now, Entry::Estimate(rate));
        }
    }

    /// Logs a packet that entered the viewer's link: how long it queued, or that it was dropped.
    pub fn shaped(&mut self, now: Time, fate: Result<TimeDelta, Dropped>) {
        if now >= self.warm {
            self.packets += 1;
            self.overflowed += u64::from(fate == Err(Dropped::Overflow));
        }
        if fate.is_ok_and(|wait| wait < NOTABLE_WAIT) {
            return;
        }
        if now >= self.strain.at + Strain::SPAN {
            let at = Time(now.0 - now.0 % Strain::SPAN.0);
            let past = std::mem::replace(&mut self.strain, Strain { at, ..Strain::default() });
            self.push(now, Entry::Strain(past));
        }
        match fate {
            Ok(wait) => self.strain.wait = self.strain.wait.max(wait),
            Err(Dropped::Overflow) => self.strain.overflowed += 1,
            Err(Dropped::Loss) => self.strain.lost += 1,
        }
    }

    /// Prefetches the place where the next entries will go.
    pub fn prefetch(&self) {
        prefetch(self.open[self.written..].get(..PREFETCHED_BYTES).unwrap_or_default());
    }

    fn enter(&mut self, now: Time, take: TakeId) {
        if std::mem::replace(&mut self.take, take) != take {
            self.push(now, Entry::Take(take));
        }
    }

    fn push(&mut self, now: Time, entry: Entry) {
        if self.open.len() - self.written < MAX_ENTRY_BYTES {
            self.open.truncate(std::mem::take(&mut self.written));
            self.chunks.push(std::mem::replace(&mut self.open, vec![0; CHUNK_BYTES]));
        }
        let since = now - std::mem::replace(&mut self.last_entry, now);
        let room = &mut self.open[self.written..];
        self.written += postcard::to_slice(&(since, entry), room).expect("entries fit").len();
    }

    fn entries(&self) -> impl Iterator<Item = (TimeDelta, Entry)> {
        let chunks = self.chunks.iter().map(Vec::as_slice).chain([&self.open[..self.written]]);
        chunks.flat_map(|mut rest| {
            std::iter::from_fn(move || {
                let entry;
                (entry, rest) = postcard::take_from_bytes(rest).ok()?;
                Some(entry)
            })
        })
    }

    /// Lays the log out beside the viewer's true gaze and link.
    pub fn unpack(&self, population: &Population) -> ViewerHistory {
        let mut history = truth(population, self.viewer);
        (history.notes, history.reports) = (self.notes.clone(), self.reports);
        (history.packets, history.overflowed) = (self.packets, self.overflowed);
        history.voices.clone_from(&self.voices);
        let (mut at, mut take) = (Time(0), TakeId::default());
        for (since, entry) in self.entries() {
            at += since;
            match entry {
                Entry::Take(next) => take = next,
                Entry::Received(track, frame, back, size, checksum) => {
                    let parent = back.map(|back| frame.wrapping_sub(back));
                    let checksum = u32::from_le_bytes(checksum);
                    history.received.push(Received {
                        at,
                        take,
                        track,
                        frame,
                        parent,
                        size,
                        checksum,
                    });
                }
                Entry::Shown(frame, tiles) => {
                    let tracks = [Track::BASE].into_iter().chain(tiles);
                    let units = tracks.map(|track| (track, frame)).collect();
                    history.shown.push(Shown { at, take, frame, units });
                }
                Entry::Estimate(rate) => history.estimates.push((at, rate)),
                Entry::Strain(strain) => history.strains.push(strain),
            }
        }
        history.strains.push(self.strain);
        history.strains.retain(|strain| *strain != Strain::default());
        history
    }
}

/// What is true of a viewer whatever the relays do.
fn truth(population: &Population, viewer: usize) -> ViewerHistory {
    let crate::population::Viewer { call, cohort, join, leave, shared_link } =
        population.viewers[viewer];
    let (head, link) = (population.head(viewer), population.link(viewer));
    let gaze = (join.0..=leave.0).step_by(ViewerHistory::GAZE_STEP.0 as usize).map(|at| {
        let gaze = head.gaze(Time(at));
        [gaze.yaw_deg, gaze.pitch_deg].map(|angle| (angle * 100.0).round() as i16)
    });
    ViewerHistory {
        viewer,
        call,
        cohort,
        join,
        leave,
        fov_deg: population.fov_deg(viewer),
        rtt: link.rtt,
        reroutes: link.reroutes.clone(),
        wander: link.wander_draws([join, leave]),
        shared_link,
        gaze: gaze.collect(),
        storms: head.storm_turns().to_vec(),
        link: link.rate.steps([join, leave]),
        ..ViewerHistory::default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Scenario;

    #[test]
    fn a_packet_shaped_ahead_of_the_viewer_does_not_move_its_pictures() {
        let scenario = Scenario::parse("name = 'x'\nduration_s = 9\n[[calls]]").unwrap();
        let population = Population::new(scenario, None).unwrap();
        let mut log = ViewerLog::new(&population, 0);
        log.shaped(Time(5_010_000), Err(Dropped::Loss));
        log.shown(Time(5_000_000), TakeId(1), 7, &[Some(Level::Top); 256]);
        let history = log.unpack(&population);
        assert_eq!((history.shown[0].at, history.shown[0].units.len()), (Time(5_000_000), 257));
        assert_eq!((history.strains[0].at, history.strains[0].lost), (Time(5_000_000), 1));
    }
}
