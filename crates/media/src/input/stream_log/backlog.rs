//! Finds in a log what had arrived, and no take has kept.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::{fs, io};

use panorelay_proto::room::Voice;
use panorelay_proto::take::Take;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::TimeDelta;

use super::files::{self, Label, LogSetup, MARGIN_S, SEGMENT, Stretch};
use crate::input::demux::{Container, Kind};
use crate::input::push::{Continuation, Timed, decoded_s};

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
    /// Where the next take begins, if there is one.
    pub(in crate::input) until_s: Option<f64>,
    /// What a deletion covers of its stream.
    pub(in crate::input) deleted_s: Option<(f64, f64)>,
    /// All those of the log, by their times.
    segments: BTreeMap<i64, PathBuf>,
}

impl Backlog {
    /// All those of the log in a folder, in order.
    pub fn find(folder: &Path) -> io::Result<Vec<Self>> {
        let Some((container, setup)) = files::read_setup(folder)? else { return Ok(Vec::new()) };
        let (stretches, segments) = (Stretch::read_all(folder)?, files::list(folder, SEGMENT)?);
        let mut used = Vec::from_iter(stretches.iter().map(|it| it.take.id));
        let deleted_s =
            files::read_deleted(folder)?.or(setup.provenance.and_then(|it| it.deleted_s));
        let (mut found, mut kept_s) = (Vec::new(), f64::MIN);
        for nth in 0..stretches.len().max(1) {
            // A take may begin with times that an earlier one has kept.
            kept_s = stretches.get(nth).map_or(kept_s, |it| it.kept_s.max(kept_s));
            let after = stretches.get(nth).map(|it| Stretch { kept_s, ..it.clone() });
            let mut take = after.as_ref().map_or(setup.first_take, |it| it.take.id);
            while used.contains(&take) {
                take.0 += 1;
            }
            let (until_s, segments) =
                (stretches.get(nth + 1).map(|it| it.from_s), segments.clone());
            let mut backlog = Self {
                setup,
                take,
                voices: Vec::new(),
                container,
                after,
                until_s,
                deleted_s,
                segments,
            };
            if until_s.is_none() {
                backlog.add_voices(files::read_voices(folder)?)?;
            }
            if backlog.has_picture(backlog.pictures_s())? || backlog.has_lasting_sound()? {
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

    /// The take that it follows, if the stream had one yet.
    pub fn earlier_take(&self) -> Option<&Take> {
        self.after.as_ref().map(|it| &it.take)
    }

    /// Whether the take that it follows has kept any frame of this stream.
    pub(crate) fn follows_kept_frames(&self) -> bool {
        self.after.as_ref().is_some_and(|it| it.kept_s > it.from_s)
    }

    /// Whether it may well have no picture that can be decoded: it is only the last moment of its stream,
    /// or that had never given one.
    pub fn may_be_empty(&self) -> io::Result<bool> {
        let Range { start, end } = self.pictures_s();
        Ok(self.after.is_none() || !self.has_picture(start + MARGIN_S..end)?)
    }

    /// The frame rate of the take that it follows, raised by as much as the camera's has risen since.
    pub(in crate::input) fn fps(&self) -> io::Result<Option<f64>> {
        let Some(after) = &self.after else { return Ok(None) };
        let (times_s, mut before, mut highest) = (self.pictures_s(), None, 0.0_f64);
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

    /// The times of its pictures.
    pub(in crate::input) fn pictures_s(&self) -> Range<f64> {
        let Some(after) = &self.after else { return 0.0..f64::MAX };
        let half_frame_s = 0.5 / after.take.fps;
        after.kept_s - half_frame_s..self.until_s.map_or(f64::MAX, |it| it - half_frame_s)
    }

    /// Voices need a frame, so the last picture is shown once more if there is no other.
    fn add_voices(&mut self, voices: Vec<(f64, Voice)>) -> io::Result<()> {
        let needs_still = !voices.is_empty() && !self.has_picture(self.pictures_s())?;
        let still_s = needs_still.then(|| self.shown_s().last()).flatten().transpose()?;
        let Some(after) = &mut self.after else { return Ok(()) };
        if let Some(still_s) = still_s {
            (after.kept_s, after.encoded_s) = (still_s, f64::MIN);
        }
        let relative = |(time_s, voice)| (TimeDelta::secs(time_s - after.kept_s), voice);
        self.voices = voices.into_iter().map(relative).collect();
        Ok(())
    }

    fn has_picture(&self, times_s: Range<f64>) -> io::Result<bool> {
        let found = self.shown_s().find(|it| it.as_ref().map_or(true, |it| times_s.contains(it)));
        Ok(found.transpose()?.is_some())
    }

    /// Whether sound goes on after the kept frames for longer than it may merely outlast its pictures.
    fn has_lasting_sound(&self) -> io::Result<bool> {
        let Range { start, end } = self.pictures_s();
        let is_own = |it: &Timed| {
            it.piece
                .time_of(Kind::Sound)
                .is_some_and(|it| (start + MARGIN_S..end).contains(&decoded_s(it)))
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
        let Range { start: from_s, end: end_s } = self.pictures_s();
        let mut earlier = self.segments.iter().filter(|it| decoded_s(*it.0) + MARGIN_S < from_s);
        let first = earlier.rfind(|(_, path)| begins_with_key(path)).map(|(time, _)| time);
        let later = self.segments.range(first.unwrap_or(&i64::MIN)..);
        let needed = later.take_while(|it| decoded_s(*it.0) - MARGIN_S < end_s);
        let paths = Vec::from_iter(needed.map(|(_, path)| path.clone()));
        let mut records = paths.into_iter().flat_map(|path| read_segment(&path));
        let (mut untimed, mut rest) = (BTreeMap::new(), Continuation::new(self.container));
        std::iter::from_fn(move || {
            for record in &mut records {
                match record {
                    Ok((Label { number, is_timed: true }, timed)) => {
                        untimed = untimed.split_off(&(number + 1));
                        rest.follow(&timed);
                        return Some(Ok(timed));
                    }
                    Ok((label, Timed { piece, .. })) => _ = untimed.insert(label.number, piece),
                    Err(error) => return Some(Err(error)),
                }
            }
            std::mem::take(&mut untimed).into_values().for_each(|piece| rest.push(piece));
            rest.pop().map(Ok)
        })
    }
}

fn begins_with_key(segment: &Path) -> bool {
    let records = read_segment(segment).into_iter().flatten();
    let mut pieces = records.filter(|(label, _)| label.is_timed).map(|(_, timed)| timed.piece);
    pieces.find(|it| it.time_of(Kind::Picture).is_some()).is_some_and(|it| it.is_key)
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
