//! A recording as one equirectangular MP4: H.264 and AAC, marked as spherical.
//!
//! No ordinary player joins tiles, so they are decoded, stitched and encoded again by ffmpeg.

mod movie;
mod outcome;
mod overlaps;
mod places;
mod remarks;
mod spherical;
mod stitcher;
mod tail;
mod width;

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;

use panorelay_proto::sphere::Projection;
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, Header, Level, TakeId, Track, Unit};

use self::movie::Movie;
pub use self::movie::Preset;
pub use self::outcome::{Cut, Exported};
use self::overlaps::{Overlaps, Share};
use self::places::Places;
use self::remarks::Remarks;
pub use self::remarks::{Event, Remark};
use self::stitcher::{Stitcher, source_width};
use self::tail::Tail;
pub use self::width::WidthCheck;
use crate::ffmpeg::Ffmpeg;
use crate::note::Note;
use crate::origin::Mark;
use crate::voices::SoundDecoder;
use crate::{Codec, Decoder, Error, Picture, Size, sound};

/// The picture stands still through gaps for up to this long in all. A camera chooses its frames'
/// numbers, so without a limit two frames could make an export that never ends.
const MAX_STILL_S: f64 = 3600.0;
/// A gap that does not fit into that is cut to this.
const CUT_GAP_S: f64 = 10.0;
/// A take's voices go on beside the next take's pictures if they outlast its own by no more than this, and the
/// stream has no gap there. They always do if its tilers have [said so](Note::VoicesGoOn), or the takes overlap.
const MAX_CARRIED_VOICES_S: f64 = 2.5;
/// Opus delays sound, so a take's outlasts its pictures by this. The next take's begins as much later.
const DELAY_S: f64 = sound::DELAY_SAMPLES as f64 / sound::SAMPLE_RATE as f64;

/// The take being written.
struct Part {
    fps: f64,
    stitcher: Stitcher,
    sound: SoundDecoder,
    /// The last frame shown, and what its place was counted from.
    shown: Option<(Frame, Anchor)>,
    /// The share of that frame's run.
    share: Share,
}

/// A frame of a take that starts exactly with a frame of the file. Counting from one keeps a take
/// at the file's own rate clear of ties in rounding.
#[derive(Clone, Copy)]
struct Anchor {
    frame: Frame,
    place: u64,
}

/// An MP4 being written. Nothing appears under its name until it is whole.
pub struct Export {
    movie: Movie,
    /// The frames that the movie gets. Places and times are those of the whole recording until it is finished.
    range: Range<u64>,
    sound: File,
    /// The present picture, and the one before it, whose memory the next is painted in.
    pictures: [Arc<Picture>; 2],
    /// Whether the present picture was outside the range, and has not been painted.
    is_unpainted: bool,
    part: Option<Part>,
    /// Its take, if more of that follows another, and the decoders of such takes.
    interrupting: Option<TakeId>,
    interrupted: BTreeMap<TakeId, Stitcher>,
    /// The frame rate of each take.
    rates: BTreeMap<TakeId, f64>,
    overlaps: Overlaps,
    places: Places,
    remarks: Remarks,
    tail: Tail,
    /// For how long the picture has stood still through gaps.
    still_s: f64,
    written: Exported,
}

impl Export {
    /// Whether ffmpeg is there. Worth knowing before a long recording is fetched.
    pub fn check() -> Result<(), Error> {
        Ffmpeg::spawn(Ffmpeg::command().arg("-version").stdout(Stdio::null()))?.wait()
    }

    /// Fills in the width of a take that was recorded before takes declared one, if `unit` is a
    /// keyframe of its top level. Such a take's top level always had the source's resolution.
    pub fn infer_width(take: &mut Take, unit: &Unit) -> Result<(), Error> {
        let Some((tile, Level::Top)) = unit.header.track.tile() else { return Ok(()) };
        if unit.header.take != take.id || unit.header.parent.is_some() || !Self::lacks_width(take) {
            return Ok(());
        }
        let tile_width = Decoder::new(Codec::of(take)?)?.decode(&unit.bytes)?.size().width;
        let [left, _, right, _] = take.layout.rect(tile);
        // A cube's picture is three faces wide, and its horizon four.
        let around = if take.layout.projection == Projection::Eac { 4.0 / 3.0 } else { 1.0 };
        if let Some(pictures) = &mut take.pictures {
            pictures.width = (tile_width as f64 / (right - left) * around).round() as u16;
        }
        Ok(())
    }

    /// Whether a take needs [`Self::infer_width`].
    pub fn lacks_width(take: &Take) -> bool {
        take.coded_pictures().is_some_and(|pictures| pictures.width == 0)
    }

    /// Starts a file with the largest size and the highest frame rate among `takes`.
    pub fn create(path: &Path, takes: &[Take]) -> Result<Self, Error> {
        Self::create_part(path, takes, 0.0..f64::INFINITY, Preset::default())
    }

    /// The same for these seconds of what the whole file would be. It must still be given every frame, since
    /// sound may be saved long after its picture. But it decodes only the pictures that it needs.
    pub fn create_part(
        path: &Path,
        takes: &[Take],
        range_s: Range<f64>,
        preset: Preset,
    ) -> Result<Self, Error> {
        let mut width = 0;
        for take in takes {
            width = width.max(source_width(take)?.next_multiple_of(8));
        }
        let fps = takes.iter().map(|take| take.fps).reduce(f64::max).ok_or(Error::NothingSaved)?;
        let size = Size { width, height: width / 2 };
        let movie = Movie::create(path, size, fps, preset)?;
        let [start, end] = [range_s.start, range_s.end].map(|at_s| (at_s * fps).round() as u64);
        Ok(Self {
            range: start..end.max(start.saturating_add(1)),
            sound: File::create_new(movie.sound_path())?,
            movie,
            pictures: [(); 2].map(|()| Arc::new(Picture::new(size))),
            is_unpainted: false,
            part: None,
            rates: takes.iter().map(|take| (take.id, take.fps)).collect(),
            interrupting: None,
            interrupted: BTreeMap::new(),
            overlaps: Overlaps::default(),
            places: Places::default(),
            remarks: Remarks::default(),
            tail: Tail::default(),
            still_s: 0.0,
            written: Exported::new(size, fps),
        })
    }

    /// Gives the file a creation date, as in RFC 3339.
    pub fn set_date(&mut self, date: String) {
        self.movie.date = Some(date);
    }

    /// How long the file is so far.
    pub fn length_s(&self) -> f64 {
        self.movie.length_s()
    }

    /// Is shown every unit of the recording, in order, before the first take begins. Otherwise the file has
    /// twice whatever two tilers have both recorded.
    pub fn survey(&mut self, Unit { header, bytes }: &Unit) {
        if let (Track::SOUND, Some(fps)) = (header.track, self.rates.get(&header.take)) {
            self.overlaps.survey(*header, bytes, 1.0 / fps);
        }
    }

    /// Begins the next take, straight after the last. A remark says how much time lay between them.
    pub fn begin(&mut self, take: &Take) -> Result<(), Error> {
        let earlier = self.interrupted.remove(&take.id);
        let stitcher = earlier.map_or_else(|| Stitcher::new(take, self.written.size), Ok)?;
        // No take's sound is heard over another's, unless that has the same moments.
        let overlaps = self.overlaps.has_yielded();
        let shown_s = self.written.frames as f64 / self.written.fps;
        let goes_on = self.part.as_ref().is_some_and(|it| {
            let is_short = it.sound.voices_reach_s() < shown_s + MAX_CARRIED_VOICES_S;
            let has_room = is_short || overlaps || it.share.voices_go_on;
            it.share.is_followed && has_room && self.overlaps.goes_on_in(take.id)
        });
        if !goes_on {
            let end_s = self.finish_sound()?;
            self.stand_still_until(if overlaps { 0.0 } else { end_s })?;
        }
        self.paint_present()?;
        let (fps, bytes) = (self.written.fps, self.sound.metadata()?.len());
        let start_s = self.written.frames as f64 / fps;
        if !overlaps && !goes_on {
            self.sound.set_len(bytes.min(sound::raw_offset(start_s + DELAY_S)))?;
            self.part.iter_mut().for_each(|it| it.sound.forget_end());
        }
        self.remarks.is_new_take = true;
        self.remarks.is_broken_off = false;
        self.places.begin(take.id, start_s);
        let (last, sound) = self.part.take().map(|it| (it.stitcher, it.sound)).unzip();
        self.interrupted.extend(self.interrupting.take().zip(last));
        let sound = sound.map_or_else(|| SoundDecoder::new(start_s), |it| it.next(start_s));
        let share = Share::default();
        self.part = Some(Part { fps: take.fps, stitcher, sound, shown: None, share });
        Ok(())
    }

    /// Notes that this, the present take, is begun once more after others, with frames whose chains may start here.
    pub fn interrupt(&mut self, take: TakeId) {
        self.interrupting = Some(take);
    }

    /// Notes that the publisher or ingest of that take had crashed or was cut off when it ended.
    pub fn note_broken_off(&mut self) {
        self.remarks.is_broken_off = true;
    }

    /// Adds whatever units the recording has of one frame of that take, after any ancestors that
    /// the frame carries. Frames must come in order. Returns whether its picture and its sound
    /// could be decoded.
    pub fn push<'a>(&mut self, units: impl IntoIterator<Item = &'a Unit>) -> Result<bool, Error> {
        let units: Vec<_> = units.into_iter().collect();
        let (Some(_), Some(last)) = (&self.part, units.last()) else { return Ok(false) };
        if self.range.contains(&self.written.frames) && !self.is_unpainted {
            self.stitcher().add(&units);
            if !self.paint()? {
                return Ok(false);
            }
            let (frames, is_whole) = self.place(&units, last.header)?;
            if let Some(frames) = frames {
                self.show_until(frames.start)?;
                self.pictures.reverse();
                self.show_until(frames.end)?;
            }
            return Ok(is_whole);
        }
        let frames = self.place(&units, last.header)?.0.unwrap_or_default();
        let is_whole = self.show_until(frames.start)?;
        self.stitcher().add(&units);
        self.is_unpainted = true;
        Ok(self.show_until(frames.end)? && is_whole)
    }

    fn stitcher(&mut self) -> &mut Stitcher {
        &mut self.part.as_mut().expect("a take has begun").stitcher
    }

    /// Paints the take's latest frame as the picture after the present one, if it can be decoded.
    fn paint(&mut self) -> Result<bool, Error> {
        let Some(part) = &mut self.part else { return Ok(false) };
        part.stitcher.paint(Arc::make_mut(&mut self.pictures[1]))
    }

    /// Paints the present picture if that has been put off. Returns false if it cannot be decoded.
    fn paint_present(&mut self) -> Result<bool, Error> {
        if !std::mem::take(&mut self.is_unpainted) {
            return Ok(true);
        }
        self.paint().inspect(|_| self.pictures.reverse())
    }

    /// Writes a frame's sound. Returns the frames of the file that show it, of which a repeat has none, and
    /// whether its sound could be decoded.
    fn place(
        &mut self,
        units: &[&Unit],
        header: Header,
    ) -> Result<(Option<Range<u64>>, bool), Error> {
        let unit = units.iter().rfind(|it| it.header.track == Track::SOUND).map(|it| &it.bytes[..]);
        let notes = Vec::from_iter(Note::all(unit.unwrap_or_default()));
        self.tail.is_still = unit.and_then(Mark::of).is_some_and(|it| it.is_still);
        let mut part = self.part.take().expect("a take has begun");
        let (frame, fps) = (header.frame, part.fps);
        let (anchor, pause_s) = self.anchor(&part, frame, &notes);
        let (written, file_fps) = (self.written.frames, self.written.fps);
        let since = f64::from(frame.saturating_sub(anchor.frame));
        let place = |frames: f64| anchor.place + (frames * (file_fps / fps)).round() as u64;
        let (mark, share) =
            (unit.and_then(|it| self.places.follow(it)), self.overlaps.share(header));
        part.share = share.clone();
        let own_s = anchor.place as f64 / file_fps + since / fps;
        let yielded = mark.filter(|it| it.picture_s >= share.shown_until_s);
        // What was said while a picture was shown again goes with the copy that the file has.
        let copy_s = match yielded {
            Some(mark) => self.overlaps.place_of(mark, 1.0 / fps).or(Some(own_s)),
            None if frame > share.last_frame => {
                mark.and_then(|it| self.overlaps.place_of(it, 1.0 / fps))
            }
            None if notes.contains(&Note::Recovered) => {
                mark.and_then(|it| self.places.copy_before_crash(it, 1.0 / fps))
            }
            None => mark.filter(|it| it.is_repeat).and_then(|it| self.places.first_copy(it)),
        };
        let at_s = copy_s.unwrap_or(own_s);
        self.overlaps.see(mark, header.captured, at_s..at_s + 1.0 / fps, yielded.is_none());
        if copy_s.is_none() {
            mark.inspect(|&mark| self.places.add(mark, at_s, 1.0 / fps));
        } else if yielded.is_none() {
            let next_s = place(since).max(written) as f64 / file_fps + DELAY_S;
            part.sound.from_s = next_s.max(part.sound.heard_s);
        }
        let length = mark
            .zip(share.cut_at_s)
            .map_or(1.0, |(it, end_s)| ((end_s - it.time_s) * fps).clamp(0.0, 1.0));
        let write = |unit| self.write_sound(&mut part, unit, frame, at_s, share);
        let is_whole = unit.map_or(Ok(true), write)?;
        if copy_s.is_some() {
            // The next frame takes this one's place.
            let next = Anchor { frame: frame.saturating_add(1), place: place(since).max(written) };
            part.shown = Some((frame, next));
            self.written.repeats += 1;
        } else {
            part.shown = Some((frame, anchor));
            self.remarks.see(at_s, header, mark, 1.0 / fps, pause_s);
            self.remarks.see_width(at_s..at_s + 1.0 / fps, &notes);
        }
        self.remarks.add_notes(at_s, &notes, pause_s);
        self.part = Some(part);
        // The first picture also fills any pause before it.
        let start = if written > 0 { place(since).max(written) } else { 0 };
        let frames = start..place(since + length).max(start + 1);
        Ok((copy_s.is_none().then_some(frames), is_whole))
    }

    /// Writes the unit of sound of a frame that belongs at `at_s`. Returns whether it was well formed.
    fn write_sound(
        &mut self,
        Part { sound, fps, .. }: &mut Part,
        unit: &[u8],
        frame: Frame,
        at_s: f64,
        Share { shown_until_s, heard_s, is_overlapped, voices_go_on, .. }: Share,
    ) -> Result<bool, Error> {
        let stream_origin_s = at_s + DELAY_S - Mark::of(unit).map_or(0.0, |it| it.time_s);
        sound.keep(stream_origin_s + heard_s.start..stream_origin_s + heard_s.end, is_overlapped);
        sound.voice_delay_s = if voices_go_on { 0.0 } else { self.overlaps.voice_delay_s };
        let (into_take_s, is_foreign) = (f64::from(frame) / *fps, |it| self.places.is_foreign(it));
        let is_whole =
            sound.write(unit, at_s - into_take_s, into_take_s, &self.sound, &is_foreign)?;
        Ok(is_whole
            & (Mark::of(unit).is_none() || self.places.write(unit, shown_until_s, &self.sound)?))
    }

    /// What a frame's place is counted from, after any gap before it and any pause that its `notes` ask for.
    /// Also returns the length of that pause.
    fn anchor(&mut self, part: &Part, frame: Frame, notes: &[Note]) -> (Anchor, f64) {
        let file_fps = self.written.fps;
        let mut anchor = Anchor { frame, place: self.written.frames };
        if let Some((last, earlier)) = part.shown.filter(|&(last, _)| frame > last) {
            let missing = frame - last - 1;
            let gap_end = self.written.frames + (f64::from(missing) / part.fps * file_fps) as u64;
            if self.written.frames < self.range.end && gap_end >= self.range.start {
                self.written.missing += u64::from(missing);
            }
            let gap_s = f64::from(missing) / part.fps;
            if self.allow_still(gap_s) == gap_s {
                anchor = earlier;
            } else {
                anchor.place += (CUT_GAP_S * file_fps) as u64;
            }
        }
        let pause = notes
            .iter()
            .find_map(|it| if let Note::Pause(it @ 0.0..) = *it { Some(it) } else { None });
        let pause_s = self.allow_still(pause.unwrap_or(0.0));
        anchor.place += (pause_s * file_fps).round() as u64;
        (anchor, pause_s)
    }

    /// For how much of `wanted_s` the present picture may stand still. The rest is listed as cut.
    fn allow_still(&mut self, wanted_s: f64) -> f64 {
        if wanted_s <= CUT_GAP_S || self.still_s + wanted_s <= MAX_STILL_S {
            self.still_s += wanted_s;
            return wanted_s;
        }
        let (frames, fps) = (self.written.frames, self.written.fps);
        let at_s = (frames + (CUT_GAP_S * fps) as u64) as f64 / fps;
        self.written.cuts.push(Cut { at_s, removed_s: wanted_s - CUT_GAP_S });
        CUT_GAP_S
    }

    /// Writes the rest of a take's sound, and returns where that ends.
    fn finish_sound(&mut self) -> Result<f64, Error> {
        let Some(Part { sound, .. }) = &mut self.part else { return Ok(0.0) };
        let shown_s = self.written.frames as f64 / self.written.fps;
        for part_s in sound.finish(shown_s, &self.sound, &|at_s| self.places.is_foreign(at_s))? {
            self.remarks.add(part_s.start, Event::Unheard(part_s.end - part_s.start));
        }
        Ok(sound.end_s())
    }

    /// Has a take's last picture stand still for any sound that outlasts it.
    fn stand_still_until(&mut self, end_s: f64) -> Result<(), Error> {
        let (frames, fps) = (self.written.frames, self.written.fps);
        let still_s = self.allow_still((end_s - frames as f64 / fps).max(0.0));
        self.remarks.add_still(frames as f64 / fps, still_s);
        self.tail.is_still = false;
        self.show_until(frames + (still_s * fps).ceil() as u64).map(drop)
    }

    /// Repeats the present picture until the file has so many frames. Returns false if that had yet to be
    /// painted, and cannot be decoded.
    fn show_until(&mut self, frames: u64) -> Result<bool, Error> {
        let shown = self.written.frames.max(self.range.start)..frames.min(self.range.end);
        let added = frames.saturating_sub(self.written.frames);
        self.written.frames += added;
        let is_whole = shown.is_empty() || self.paint_present()?;
        let pictures = shown.map(|_| self.pictures[0].clone());
        let may_end = self.movie.length_s() > 0.0 && self.written.frames <= self.range.end;
        if self.tail.extend(added, self.written.fps) && may_end {
            self.tail.held.extend(pictures);
        } else {
            self.tail.held.drain(..).chain(pictures).try_for_each(|it| self.movie.push(it))?;
        }
        Ok(is_whole)
    }

    /// Joins picture and sound, and gives the file its name. It is then on disk.
    pub fn finish(mut self) -> Result<Exported, Error> {
        if self.written.frames == 0 {
            return Err(Error::NothingSaved);
        }
        let end_s = self.finish_sound()?;
        self.stand_still_until(end_s)?;
        let Self { mut written, range, .. } = self;
        let [from_s, whole_s] = [range.start, written.frames].map(|it| it as f64 / written.fps);
        if written.frames <= range.start {
            return Err(Error::AfterEnd(whole_s));
        }
        written.remarks = self.remarks.finish((written.frames - 1) as f64 / written.fps);
        written.unplaced_s = self.places.unplaced_s;
        written.sound = self.sound.metadata()?.len() > 0;
        written.narrow(&range);
        let heard_s = written.frames as f64 / written.fps;
        written.frames -= self.tail.held.len() as u64;
        self.sound.set_len(sound::raw_offset(from_s + heard_s + DELAY_S))?;
        self.movie.finish(written.sound.then_some(from_s))?;
        Ok(written)
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::sphere::{Layout, Tile};
    use panorelay_proto::unit::UnitId;
    use panorelay_proto::units::Time;

    use super::*;
    use crate::Format;
    use crate::codec::Layers;

    #[test]
    fn a_take_without_a_width_gets_it_from_a_keyframe_of_its_top_level() {
        for layout in [Layout::grid(Projection::Erp, 8, 4), Layout::grid(Projection::Eac, 6, 4)] {
            let format = Format { layout, width: 768, fps: 30.0, top_rate: None };
            let mut take = format.take(TakeId(1), Codec::H264, false);
            take.pictures.as_mut().unwrap().width = 0;
            let size = format.tile(Tile(3));
            let mut encoder = Codec::H264.encoder(size, 30.0, Layers(3)).unwrap();
            let bytes = encoder.encode(&Picture::new(size), 0, 30.0).unwrap().bytes;
            for (level, width) in [(Level::Low, 0), (Level::Top, 768)] {
                let id = UnitId { track: Track::of(Tile(3), level), frame: 0 };
                let unit = Unit::seal(take.id, id, None, Time(0), bytes.clone().into());
                Export::infer_width(&mut take, &unit).unwrap();
                assert_eq!(take.pictures.as_ref().unwrap().width, width);
            }
        }
    }
}
