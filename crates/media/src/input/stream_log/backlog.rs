//! Finds in a log what had arrived, and no take has kept.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::{fs, io};

use panorelay_proto::room::Voice;
use panorelay_proto::take::Take;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::TimeDelta;

use super::coverage::{Coverage, Gap, least_sound_s};
use super::files::{self, Label, LogSetup, MARGIN_S, SEGMENT, Stretch};
use super::held::{self, HELD};
use super::holes::Holes;
use crate::Jump;
use crate::input::demux::{Container, Kind, Piece};
use crate::input::push::{Continuation, Timed, decoded_s};

/// A backlog is divided at so many of its holes at most, since its tiler has few numbers for takes. An export names
/// any others.
const MAX_DIVISIONS: usize = 5;

/// A part of a logged stream that no take has kept.
pub struct Backlog {
    /// How its stream is to be recorded.
    pub setup: LogSetup,
    /// A number for its take, which ranks that directly after the one that it follows.
    pub take: TakeId,
    /// The voices that no kept frame carries, each after how much later than its first frame it belongs.
    pub voices: Vec<(TimeDelta, Voice)>,
    pub(in crate::input) container: Container,
    /// The take that it follows, if the stream had one yet.
    pub(in crate::input) after: Option<Stretch>,
    /// The times of its pictures.
    pub(in crate::input) pictures_s: Range<f64>,
    /// Where the kept frames end from which it goes straight on, if there are such.
    pub(in crate::input) resumes_s: Option<f64>,
    /// All those of the log, by their times.
    segments: BTreeMap<i64, PathBuf>,
}

impl Backlog {
    /// All those of the log in a folder, in order.
    pub fn find(folder: &Path) -> io::Result<Vec<Self>> {
        let Some((container, setup)) = files::read_setup(folder)? else { return Ok(Vec::new()) };
        let segments = files::list(folder, SEGMENT)?;
        let stretches = Stretch::read_all(folder)?.into_iter().map(|it| (it.take.id, it)).collect();
        let mut coverage = Coverage { stretches, settled: files::read_settled(folder)? };
        let deleted_s = deleted_s(folder, &setup, &coverage, &segments)?;
        deleted_s.iter().for_each(|it| _ = coverage.settle(it.clone()));
        for hole_s in longest_holes_s(&segments, &coverage.gaps())? {
            coverage.settle(hole_s);
        }
        let mut used = Vec::from_iter(coverage.stretches.keys().copied());
        let (mut gaps, mut found) = (coverage.gaps().into_iter().peekable(), Vec::new());
        while let Some(Gap { pictures_s, after, resumes_s }) = gaps.next() {
            let next = after.as_ref().map(|it| TakeId(it.take.id.0 + it.skipped_numbers));
            let mut take = next.unwrap_or(setup.first_take);
            while used.contains(&take) {
                take.0 += 1;
            }
            let mut backlog = Self {
                setup,
                take,
                voices: Vec::new(),
                container,
                after,
                pictures_s: pictures_s.start.max(0.0)..pictures_s.end,
                resumes_s,
                segments: segments.clone(),
            };
            if gaps.peek().is_none() {
                backlog.add_voices(files::read_voices(folder)?, deleted_s.clone())?;
            }
            if backlog.has_picture(backlog.pictures_s.clone())? || backlog.has_lasting_sound()? {
                used.push(take);
                found.push(backlog);
            }
        }
        Ok(found)
    }

    /// Whether the takes of a log have left out more than its last moment. One that cannot be read may have.
    pub(super) fn is_left_in(folder: &Path) -> bool {
        let is_long = |it: &Self| !it.may_be_empty().unwrap_or(false);
        let has_take = Stretch::read_all(folder).map_or(folder.is_dir(), |it| !it.is_empty());
        has_take && Self::find(folder).map_or(true, |all| all.iter().any(is_long))
    }

    /// Whether the log in a folder can have none, as a standby's cannot.
    pub fn is_ruled_out(folder: &Path) -> bool {
        let settled = files::read_settled(folder).ok().flatten().unwrap_or_default();
        settled.contains(&(f64::MIN..f64::MAX))
    }

    /// The take that it follows, if the stream had one yet.
    pub fn earlier_take(&self) -> Option<&Take> {
        self.after.as_ref().map(|it| &it.take)
    }

    /// Whether it goes straight on from frames that are kept.
    pub(crate) fn follows_kept_frames(&self) -> bool {
        self.resumes_s.is_some()
    }

    /// Whether it may well have no picture that can be decoded: it is only the last moment of its stream,
    /// or that had never given one.
    pub fn may_be_empty(&self) -> io::Result<bool> {
        let Range { start, end } = self.pictures_s;
        Ok(self.after.is_none() || !self.has_picture(start + MARGIN_S..end)?)
    }

    /// The frame rate of the take that it follows, raised by as much as the camera's has risen since.
    pub(in crate::input) fn fps(&self) -> io::Result<Option<f64>> {
        let Some(after) = &self.after else { return Ok(None) };
        let (times_s, mut before, mut highest) = (&self.pictures_s, None, 0.0_f64);
        for timed in self.pieces() {
            let Timed { piece, fps, .. } = timed?;
            match piece.time_of(Kind::Picture).map(decoded_s) {
                Some(time_s) if time_s < times_s.start || before.is_none() => before = Some(fps),
                Some(time_s) if time_s < times_s.end => highest = highest.max(fps),
                _ => {}
            }
        }
        let risen =
            before.filter(|&it| it < highest).map(|it| highest * (after.take.fps / it).min(1.0));
        Ok(Some(after.take.fps.max(risen.unwrap_or(0.0))))
    }

    /// Voices need a frame, so the last picture is shown once more if there is no other, unless it is `deleted_s`.
    fn add_voices(
        &mut self,
        voices: Vec<(f64, Voice)>,
        deleted_s: Option<Range<f64>>,
    ) -> io::Result<()> {
        let Some(half_frame_s) = self.after.as_ref().map(Stretch::half_frame_s) else {
            return Ok(());
        };
        if !voices.is_empty() && !self.has_picture(self.pictures_s.clone())? {
            let mut shown_s = self.shown_s().collect::<io::Result<Vec<_>>>()?;
            shown_s.retain(|&it| it < self.pictures_s.end);
            let is_kept = |it: &f64| deleted_s.as_ref().is_none_or(|times| !times.contains(it));
            if let Some(still_s) = shown_s.pop().filter(is_kept) {
                self.pictures_s.start = still_s - half_frame_s;
                self.resumes_s = self.resumes_s.and(Some(still_s));
                self.after.iter_mut().for_each(|it| it.encoded_s = f64::MIN);
            }
        }
        let first_s = self.pictures_s.start + half_frame_s;
        let relative = |(time_s, voice)| (TimeDelta::secs(time_s - first_s), voice);
        self.voices = voices.into_iter().map(relative).collect();
        Ok(())
    }

    fn has_picture(&self, times_s: Range<f64>) -> io::Result<bool> {
        let found = self.shown_s().find(|it| it.as_ref().map_or(true, |it| times_s.contains(it)));
        Ok(found.transpose()?.is_some())
    }

    /// Whether enough sound goes on after the kept frames to be worth recording.
    fn has_lasting_sound(&self) -> io::Result<bool> {
        let from_s = self.pictures_s.start + least_sound_s(&self.pictures_s, self.after.as_ref());
        let is_own = |it: &Timed| {
            it.piece
                .time_of(Kind::Sound)
                .is_some_and(|it| (from_s..self.pictures_s.end).contains(&decoded_s(it)))
        };
        let found = self.pieces().find(|it| it.as_ref().map_or(true, is_own));
        Ok(self.follows_kept_frames() && found.transpose()?.is_some())
    }

    /// When each picture among its pieces is shown.
    fn shown_s(&self) -> impl Iterator<Item = io::Result<f64>> {
        let shown_s = |Timed { piece, .. }| {
            piece.time_of(Kind::Picture).map(|time| decoded_s(time + piece.shown_after))
        };
        self.pieces().filter_map(move |timed| timed.map(shown_s).transpose())
    }

    /// Its pieces, from a keyframe before it until a little after it.
    pub(in crate::input) fn pieces(
        &self,
    ) -> impl Iterator<Item = io::Result<Timed>> + Send + use<> {
        let Range { start: from_s, end: end_s } = self.pictures_s;
        let earlier = self.segments.iter().filter(|it| decoded_s(*it.0) + MARGIN_S < from_s);
        let mut keys = earlier.rev().filter_map(|(time, path)| Some((time, first_key(path)?)));
        let first = keys.next().map(|(time, key)| {
            keys.take(self.container.keys_before(&key)).last().map_or(time, |(earlier, _)| earlier)
        });
        let later = self.segments.range(first.unwrap_or(&i64::MIN)..);
        let needed = later.take_while(|it| decoded_s(*it.0) - MARGIN_S < end_s);
        let paths = Vec::from_iter(needed.map(|(_, path)| path.clone()));
        let has_end = |last: &&PathBuf| paths.last() == Some(last);
        let mut held =
            self.segments.values().next_back().filter(has_end).map(|it| it.with_file_name(HELD));
        let mut last_number = None;
        let mut records = paths.into_iter().flat_map(|path| read_segment(&path));
        let (mut untimed, mut rest) = (BTreeMap::new(), Continuation::new(self.container));
        let mut holes = Holes::default();
        std::iter::from_fn(move || {
            for record in &mut records {
                last_number = last_number.max(record.as_ref().ok().map(|it| it.0.number));
                match record {
                    Ok((label @ Label { number, is_timed: true }, mut timed)) => {
                        let hole = holes.see(label, &timed);
                        let hole = hole
                            .filter(|it| from_s < it.pictures_s.start && it.pictures_s.end < end_s);
                        timed.jump = hole.map(|it| Jump::damage(it.pictures)).or(timed.jump);
                        untimed = untimed.split_off(&(number + 1));
                        rest.follow(&timed);
                        return Some(Ok(timed));
                    }
                    Ok((label, Timed { piece, .. })) => _ = untimed.insert(label.number, piece),
                    Err(error) => return Some(Err(error)),
                }
            }
            std::mem::take(&mut untimed).into_values().for_each(|piece| rest.push(piece));
            match held.take().map(|path| held::read_after(&path, last_number)).transpose() {
                Ok(pieces) => pieces.into_iter().flatten().for_each(|piece| rest.push(piece)),
                Err(error) => return Some(Err(error)),
            }
            rest.pop().map(Ok)
        })
    }
}

/// The times of the longest holes that a log's segments have in some `gaps`.
fn longest_holes_s(segments: &BTreeMap<i64, PathBuf>, gaps: &[Gap]) -> io::Result<Vec<Range<f64>>> {
    let (mut holes, mut found) = (Holes::default(), Vec::new());
    for record in segments.values().flat_map(|it| read_segment(it)) {
        if let (label @ Label { is_timed: true, .. }, timed) = record? {
            found.extend(holes.see(label, &timed));
        }
    }
    found.retain(|hole| {
        gaps.iter().any(|it| !it.within(hole.pictures_s.clone()).pictures_s.is_empty())
    });
    found.sort_by_key(|it| std::cmp::Reverse(it.pictures));
    Ok(found.into_iter().take(MAX_DIVISIONS).map(|it| it.pictures_s).collect())
}

/// The first picture of a segment, if that is a keyframe.
fn first_key(segment: &Path) -> Option<Piece> {
    let records = read_segment(segment).into_iter().flatten();
    let mut pieces = records.filter(|(label, _)| label.is_timed).map(|(_, timed)| timed.piece);
    pieces.find(|it| it.time_of(Kind::Picture).is_some()).filter(|it| it.is_key)
}

/// The pictures that a log of fd232922 has noted as deleted, in its own times.
fn deleted_s(
    folder: &Path,
    setup: &LogSetup,
    coverage: &Coverage,
    segments: &BTreeMap<i64, PathBuf>,
) -> io::Result<Option<Range<f64>>> {
    let shared_s = files::read_deleted(folder)?.or(setup.provenance.and_then(|it| it.deleted_s));
    let Some((from_s, until_s)) = shared_s else { return Ok(None) };
    let of_first_key = || {
        let own_s = decoded_s(segments.values().find_map(|it| first_key(it))?.time?);
        Some(setup.provenance?.first_key_s? - own_s)
    };
    let shift_s = coverage.stretches.values().next().map(|it| it.shift_s).or_else(of_first_key);
    Ok(Some(from_s - shift_s.unwrap_or(0.0)..until_s - shift_s.unwrap_or(0.0)))
}

fn read_segment(path: &Path) -> Vec<io::Result<(Label, Timed)>> {
    match fs::read(path) {
        Ok(bytes) => {
            let mut rest = &bytes[..];
            std::iter::from_fn(|| files::decode_piece(&mut rest).map(Ok)).collect()
        }
        Err(error) => vec![Err(error)],
    }
}
