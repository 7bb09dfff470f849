//! A visit as a listing shows it, and the one judge of whether it is over.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use panorelay_catalog::{Circumstances, MAX_PAUSE_MS, Terms, place};
use panorelay_proto::call::CallName;
use panorelay_proto::recording::{Extent, Manifest, PendingInput, SpooledInput, StreamId};
use panorelay_proto::unit::TakeId;

use crate::age::Age;
use crate::listing::stream_times::{Hole, StreamTimes};
use crate::listing::{Copies, Listing};
use crate::request::Request;
use crate::take_name::TakeName;

/// A stream may be this much older than its first live take, and have left nothing before that.
const STARTING_MS: u64 = 5000;

/// How a visit stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// A camera or a spool is adding to it, for this reason.
    Growing(&'static str),
    /// It may have takes or frames that the listing does not show.
    InDoubt,
    /// Nothing is adding to it, but a camera has gone without ending its take, or a spool has more.
    Stranded,
    /// Its cameras have ended all its takes.
    Final,
}

/// One take of a visit.
#[derive(Clone, Debug, PartialEq)]
pub struct Part {
    /// Its rank.
    pub rank: u64,
    /// Its name.
    pub name: TakeName,
    /// When it was made.
    pub age: Age,
    /// How many of its frames are settled.
    pub settled: u64,
    seconds: f64,
    /// The stream in whose time `times_s` are, or none if they are the take's own.
    stream: Option<StreamId>,
    /// The stretches of it that can be read.
    times_s: Vec<Range<f64>>,
    saved: usize,
    saved_times: Option<StreamTimes>,
    /// Whether its camera is saving to it.
    is_written: bool,
    is_readable: bool,
    /// Whether only relays that do not answer have some of its saved frames.
    pub is_out_of_reach: bool,
    is_ended_by_camera: bool,
}

/// The takes of one visit.
#[derive(Clone, Debug, PartialEq)]
pub struct Visit {
    /// The call.
    pub call: CallName,
    /// Its id within that.
    pub id: u64,
    /// The takes that have not been deleted, by rank.
    pub parts: Vec<Part>,
    /// The takes that have been, and that a disk or the archive may have yet to erase.
    pub unerased: Vec<TakeName>,
    /// Why it may have takes that are not listed.
    pub doubt: Option<String>,
    /// Whether another cluster may have recorded it, into an archive that this one shares.
    pub is_foreign: bool,
    /// An id of the cluster that began it, unless nothing says whose it is.
    pub maker: Option<u64>,
    call_made_s: u64,
    is_imported: bool,
    /// When each part of it that a spool has began. One that has a take's number has nothing before that take.
    spooled_ms: Vec<u64>,
    has_camera: bool,
}

impl Listing {
    /// Its visits, deleted ones included, by call and then in order. `terms_of` serves only for takes that the
    /// catalog is about to place. `own_ms` is the caller's wall clock.
    pub fn visits(&self, own_ms: u64, terms_of: &dyn Fn(&CallName) -> Terms) -> Vec<Visit> {
        let (mut visits, all) = (Vec::new(), Vec::from_iter(self.takes.values()));
        for of_call in all.chunk_by(|one, other| one.manifest.call == other.manifest.call) {
            let mut placed = Vec::from_iter(of_call.iter().map(|it| it.manifest.clone()));
            let (terms, foreign) = (terms_of(&placed[0].call), self.foreign.clone());
            place(
                &mut placed,
                &Circumstances { terms, foreign, now_ms: own_ms, ..Default::default() },
            );
            let mut by_id = BTreeMap::new();
            for (copies, placed) in of_call.iter().zip(&placed) {
                let id = placed.visit_id().unwrap_or(placed.take.id.0);
                let visit = by_id.entry(id).or_insert_with(|| Visit::new(self, placed, id));
                visit.add(self, copies, placed, own_ms);
            }
            let first = visits.len();
            visits.extend(by_id.into_values());
            visits[first..].sort_by_key(|it| it.parts.first().map(|part| part.rank));
        }
        visits
    }

    /// Keeps visits from expiring while the archive cannot read a take's manifests, which may say that it
    /// went on for longer than the catalog knows.
    fn doubt_unreadable(&self, visits: &mut [Visit]) {
        for copies in self.kept().filter(|it| it.is_damaged_in_archive) {
            let (call, take) = (&copies.manifest.call, copies.manifest.take.id);
            for visit in visits.iter_mut().filter(|it| it.call == *call && it.has(take)) {
                visit.doubt.get_or_insert(format!(
                    "the archive cannot read the manifests of {call} take {0}: mend them, or erase \
                     it with `recording delete {call} --take {0}`",
                    take.0
                ));
            }
        }
    }

    /// Tells the visits of a listing of one call where there may be more of them.
    pub fn expect_input(&self, visits: &mut [Visit]) {
        self.doubt_unreadable(visits);
        self.input.spooled.iter().for_each(|input| expect_spooled(visits, input));
        let since_ms = self.date_ms.unwrap_or(0).saturating_sub(PendingInput::CAMERA_LIFE_MS);
        if let Some(last) = visits.last_mut().filter(|_| self.input.camera_ms >= Some(since_ms)) {
            last.expect_camera();
        }
        // A camera lets go of frames that any two relays hold, although those cannot reach the catalog.
        // It may have moved to them behind a cut, so they need not be listed as holders.
        let unheard = &(&self.input.unheard - &self.answered) | &self.silent;
        for Visit { call, parts, doubt, .. } in visits.iter_mut().filter(|_| unheard.len() > 1) {
            if let Some(relay) =
                unheard.first().filter(|_| parts.iter().any(|it| !it.is_ended_by_camera))
            {
                doubt.get_or_insert(format!(
                    "relay {relay} is silent, and may be recording {call} with another that is: \
                     if it is gone for good, give it up with `catalog remove-relay {relay}`"
                ));
            }
        }
    }
}

/// Marks that one of a call's visits which has this take of a spool. Input of which the catalog has no take
/// yet marks each visit that it may come to join.
pub fn expect_spooled(visits: &mut [Visit], SpooledInput { began_ms, term_ms }: &SpooledInput) {
    let take = TakeId(*began_ms);
    let is_listed = visits.iter().any(|it| it.has(take));
    let may_join = |visit: &Visit| {
        let near = visit.began_ms().saturating_sub(MAX_PAUSE_MS)
            ..=visit.end_ms().saturating_add(MAX_PAUSE_MS);
        near.contains(began_ms) && term_ms.contains(&visit.began_ms())
    };
    let is_own = |it: &&mut Visit| if is_listed { it.has(take) } else { may_join(it) };
    visits.iter_mut().filter(is_own).for_each(|it| it.spooled_ms.push(*began_ms));
}

/// How much of these stretches repeats an earlier one.
fn repeated_s(mut times_s: Vec<Range<f64>>) -> f64 {
    times_s.sort_by(|one, other| one.start.total_cmp(&other.start));
    let (mut total_s, mut until_s) = (0.0, f64::MIN);
    for Range { start, end } in times_s {
        total_s += (end.min(until_s) - start).max(0.0);
        until_s = until_s.max(end);
    }
    total_s
}

impl Visit {
    fn new(listing: &Listing, first: &Manifest, id: u64) -> Self {
        let tag = first.visit.unwrap_or_default();
        Self {
            call: first.call.clone(),
            id,
            parts: Vec::new(),
            unerased: Vec::new(),
            doubt: listing.doubt(Some(&first.call)),
            is_foreign: false,
            is_imported: first.import_into(&listing.cluster).is_some(),
            maker: tag.maker(),
            call_made_s: tag.call_made_s,
            spooled_ms: Vec::new(),
            has_camera: false,
        }
    }

    fn add(&mut self, listing: &Listing, copies: &Copies, placed: &Manifest, own_ms: u64) {
        let (name, manifest) = (TakeName::of(&placed.key()), &copies.manifest);
        let is_on_disks = !copies.listed.is_empty() || !copies.held.is_empty();
        if placed.deleted {
            let is_left = is_on_disks || manifest.archived.may_have_frames();
            return self.unerased.extend(is_left.then_some(name));
        }
        self.call_made_s = self.call_made_s.min(placed.visit.unwrap_or_default().call_made_s);
        self.is_foreign |= !is_on_disks && placed.is_foreign_to(&listing.cluster);
        let (account, captured_ms) = (listing.expected(copies), placed.captured_ms());
        // A take that goes on after an expiry lacks its start.
        let lead_ms = 1000.0 * f64::from(manifest.saved.first().unwrap_or(0)) / manifest.take.fps;
        // An unsaved frame that follows a gap may be predicted from frames that never came.
        let playable = account.present.runs().filter_map(|run| {
            let first = if run.start == 0 { 0 } else { manifest.saved.since(run.start).first()? };
            (first < run.end).then_some(first..run.end)
        });
        let playable = Vec::from_iter(playable);
        let leap = manifest.stream_leap.map_or(0, |(frame, _)| frame);
        let seconds = playable.iter().map(|it| it.len()).sum::<usize>() as f64 / manifest.take.fps;
        let halves =
            playable.iter().flat_map(|it| [it.start..it.end.min(leap), it.start.max(leap)..it.end]);
        let times_s = halves.filter(|it| !it.is_empty()).map(|frames| {
            let from_s = manifest.stream_time_s(frames.start);
            from_s..from_s + frames.len() as f64 / manifest.take.fps
        });
        let part = Part {
            rank: copies.rank(),
            name,
            age: Age {
                began_ms: captured_ms.start.saturating_add(lead_ms as u64).min(captured_ms.end),
                end_ms: captured_ms.end,
                ..listing.age(copies, own_ms)
            },
            settled: manifest.settled.into(),
            seconds,
            stream: manifest.stream.filter(|_| manifest.stream_ms.is_some()),
            times_s: times_s.collect(),
            saved: manifest.saved.len(),
            saved_times: StreamTimes::of(manifest),
            is_written: copies.has_camera && !manifest.is_closed(),
            is_out_of_reach: !account.unreachable.is_empty() && !account.silent.is_empty(),
            is_readable: account.is_whole(),
            is_ended_by_camera: manifest.is_ended_by_camera(),
        };
        let at = self.parts.partition_point(|it| (it.rank, it.name) < (part.rank, name));
        self.parts.insert(at, part);
    }

    /// Takes in that an ingest has the camera of its call at present.
    pub fn expect_camera(&mut self) {
        self.has_camera = true;
    }

    /// Takes in that an ingest's spool has a part of it, which may be any.
    pub fn expect_spool(&mut self) {
        self.spooled_ms.push(0);
    }

    fn is_spooled(&self) -> bool {
        !self.spooled_ms.is_empty()
    }

    /// How it stands, for one who waits as long for a silent camera as relays do.
    pub fn state(&self) -> State {
        self.state_after(Duration::MAX)
    }

    /// How it stands, for one who gives up a camera that has been silent for `patience`.
    pub fn state_after(&self, patience: Duration) -> State {
        let is_unfinished = self.is_spooled() || self.is_broken_off();
        let is_open =
            |Age { is_over, is_stuck, quiet, .. }| !is_over && !is_stuck && quiet < patience;
        if self.has_camera && is_unfinished {
            State::Growing("end the call first")
        } else if self.ages().any(is_open) {
            State::Growing("its camera is there, or has only just gone and may come back")
        } else if self.is_spool_heard() {
            State::Growing("an ingest has more of it in its spool")
        } else if self.doubt.is_some() || self.ages().any(|it| it.is_stuck) {
            State::InDoubt
        } else if is_unfinished {
            State::Stranded
        } else {
            State::Final
        }
    }

    fn saved_times(&self) -> impl Iterator<Item = &StreamTimes> {
        self.parts.iter().filter_map(|it| it.saved_times.as_ref())
    }

    /// Whether a camera has not ended its take, unless other takes have that stream on from there without a hole.
    fn is_broken_off(&self) -> bool {
        let mut unended = self.parts.iter().filter(|it| !it.is_ended_by_camera).peekable();
        let is_continued = |it: &Part| {
            it.saved_times.as_ref().is_some_and(|it| it.is_continued(self.saved_times()))
        };
        unended.peek().is_some()
            && (!unended.all(is_continued) || !StreamTimes::holes(self.saved_times()).is_empty())
    }

    /// Whether a spool has more of it, and is not yet taken to be silent.
    fn is_spool_heard(&self) -> bool {
        self.is_spooled() && self.quiet() < Duration::from_millis(MAX_PAUSE_MS)
    }

    /// Whether such a spool is at work on a hole, as far as can be told.
    pub fn is_spool_active(&self) -> bool {
        self.is_spool_heard() && self.has_spooled_hole()
    }

    /// Whether a spool has more of it than is on its way from a live camera.
    pub(crate) fn awaits_spool(&self) -> bool {
        let Some(live) = self.parts.last().filter(|it| it.is_written) else {
            return self.is_spooled();
        };
        let is_earlier =
            |&ms: &u64| !self.has(TakeId(ms)) && ms.saturating_add(STARTING_MS) < live.name.take.0;
        self.spooled_ms.iter().any(is_earlier) || self.has_spooled_hole()
    }

    fn has_spooled_hole(&self) -> bool {
        StreamTimes::holes(self.saved_times()).iter().any(|it| self.may_fill(it))
    }

    /// Whether a spool may have the pictures of a hole.
    fn may_fill(&self, hole: &Hole) -> bool {
        self.spooled_ms.iter().any(|&ms| {
            let Some(at) = self.parts.iter().position(|it| it.name.take == TakeId(ms)) else {
                return true;
            };
            let is_past = self.parts[at].saved_times.as_ref().is_some_and(|it| it.follows(hole));
            !is_past && self.parts[at..].iter().any(|it| it.stream == Some(hole.stream))
        })
    }

    /// Whether every take is over, and nothing is about to add to it.
    pub fn has_ended(&self) -> bool {
        !matches!(self.state(), State::Growing(_)) && self.ages().all(|it| it.is_over)
    }

    /// Whether every saved frame is within reach, and nothing is known to be missing.
    pub fn is_whole(&self) -> bool {
        matches!(self.state(), State::Growing(_) | State::Final)
            && self.doubt.is_none()
            && !self.awaits_spool()
            && self.parts.iter().all(|it| it.is_readable)
    }

    /// The deletions that expire it, if it is over and has been quiet for longer than `keep`.
    pub fn expiry(&self, keep: Duration) -> Vec<(TakeName, Extent)> {
        let is_over = matches!(self.state(), State::Stranded | State::Final);
        let due = self.parts.iter().filter(|_| is_over && !self.is_foreign && self.quiet() > keep);
        due.map(|it| (it.name, Extent::Known { frames: it.saved })).collect()
    }

    /// Narrows a deletion of its call to the requests that erase it for good. The first tombstone that reaches the
    /// catalog covers all of it, and is refused if it has gained anything since.
    pub fn deletion(&self, of_call: &Request) -> Vec<Request> {
        let kept = (BTreeSet::from_iter(self.names()), Extent::Visit);
        let again = (self.unerased.iter().copied().collect(), Extent::Known { frames: 0 });
        let request = |(named, extent)| Request { named, extent: Some(extent), ..of_call.clone() };
        [kept, again].into_iter().filter(|it| !it.0.is_empty()).map(request).collect()
    }

    /// Whether it was recorded in the call that the API made at this time, and not earlier under its name.
    pub fn is_of_call_made(&self, made_s: u64) -> bool {
        self.call_made_s == made_s || self.began_ms() / 1000 > made_s
    }

    /// How long it is kept, if the call that was made at this time has its `own` time. None is for ever.
    pub fn keep(
        &self,
        made_s: u64,
        own: Duration,
        otherwise: Option<Duration>,
    ) -> Option<Duration> {
        if !self.is_of_call_made(made_s) {
            otherwise
        } else if self.call_made_s == made_s || self.is_imported {
            Some(own)
        } else {
            // The catalog had no such call when the visit began. Either it had lost that, or a clock is wrong.
            otherwise.map(|it| it.max(own))
        }
    }

    fn ages(&self) -> impl Iterator<Item = Age> {
        self.parts.iter().map(|it| it.age)
    }

    /// For how long all its cameras have surely been gone.
    pub fn quiet(&self) -> Duration {
        self.ages().map(|it| it.quiet).min().unwrap_or_default()
    }

    /// When its first frame was captured, in milliseconds since 1970.
    pub fn began_ms(&self) -> u64 {
        self.ages().map(|it| it.began_ms).min().unwrap_or_default()
    }

    /// When its last frame was captured, likewise.
    pub fn end_ms(&self) -> u64 {
        self.ages().map(|it| it.end_ms).max().unwrap_or_default()
    }

    /// How long it plays for. A time of a stream that several takes have counts once.
    pub fn seconds(&self) -> f64 {
        let total_s: f64 = self.parts.iter().map(|it| it.seconds).sum();
        let mut streams = BTreeMap::<_, Vec<Range<f64>>>::new();
        for (stream, times_s) in self.parts.iter().filter_map(|it| Some((it.stream?, &it.times_s)))
        {
            streams.entry(stream).or_default().extend_from_slice(times_s);
        }
        // Streams' times are whole milliseconds.
        let repeated_ms = (streams.into_values().map(repeated_s).sum::<f64>() * 1000.0).round();
        if repeated_ms == 0.0 {
            total_s
        } else {
            ((total_s * 1000.0).round() - repeated_ms) / 1000.0
        }
    }

    /// Its takes by their full names, in order.
    pub fn names(&self) -> impl Iterator<Item = TakeName> {
        self.parts.iter().map(|it| it.name)
    }

    /// Whether it has a take of this number.
    pub fn has(&self, take: TakeId) -> bool {
        self.names().any(|it| it.take == take)
    }

    /// From the rank of its first take to that of its last.
    pub fn ranks(&self) -> RangeInclusive<u64> {
        let rank = |part: Option<&Part>| part.map_or(0, |it| it.rank);
        rank(self.parts.first())..=rank(self.parts.last())
    }
}
