//! A recording as one equirectangular MP4: H.264 and AAC, marked as spherical.
//!
//! No ordinary player joins tiles, so they are decoded, stitched and encoded again by ffmpeg.

mod places;
mod remarks;
mod spherical;
mod stitcher;
mod width;

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use panorelay_proto::sphere::Projection;
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, Level, Track, Unit};
use tempfile::TempDir;

use self::places::Places;
use self::remarks::Remarks;
pub use self::remarks::{Event, Remark};
use self::stitcher::{Stitcher, source_width};
pub use self::width::WidthCheck;
use crate::ffmpeg::Ffmpeg;
use crate::note::Note;
use crate::voices::SoundDecoder;
use crate::{Codec, Decoder, Error, Picture, Size, sound};

/// x264's settings: a second encoding that adds no visible loss, at about real time for 4K.
const QUALITY: [&str; 6] = ["-c:v", "libx264", "-preset", "veryfast", "-crf", "17"];
const BT709: [&str; 6] =
    ["-colorspace", "bt709", "-color_primaries", "bt709", "-color_trc", "bt709"];
/// The picture stands still through gaps for up to this long in all. A camera chooses its frames'
/// numbers, so without a limit two frames could make an export that never ends.
const MAX_STILL_S: f64 = 3600.0;
/// A gap that does not fit into that is cut to this.
const CUT_GAP_S: f64 = 10.0;
/// Opus delays sound, so a take's outlasts its pictures by this. The next take's begins as much later.
const DELAY_S: f64 = sound::DELAY_SAMPLES as f64 / sound::SAMPLE_RATE as f64;

/// A gap in a take that is shorter in the file than it was.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Cut {
    /// Where in the file the picture goes on, in seconds.
    pub at_s: f64,
    /// How much earlier all that follows comes for it.
    pub removed_s: f64,
}

/// What an export wrote.
#[derive(Clone, Debug, PartialEq)]
pub struct Exported {
    /// The picture's size.
    pub size: Size,
    /// Frames a second.
    pub fps: f64,
    /// How many frames.
    pub frames: u64,
    /// How many frames the recording lacks between those that it has. The one before stands in.
    pub missing: u64,
    /// The gaps that were cut short.
    pub cuts: Vec<Cut>,
    /// Whether it has sound: the camera's, or anyone's voice.
    pub sound: bool,
    /// How many frames were left out because they repeat earlier ones, which have got their sound.
    pub repeats: u64,
    /// How much sound was left out because it came late for frames that the file does not have.
    pub unplaced_s: f64,
    /// Where time is left out or added, and where the camera's timestamps jumped.
    pub remarks: Vec<Remark>,
}

/// The take being written.
struct Part {
    fps: f64,
    stitcher: Stitcher,
    sound: SoundDecoder,
    /// The last frame shown, and what its place was counted from.
    shown: Option<(Frame, Anchor)>,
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
    path: PathBuf,
    ffmpeg: Ffmpeg,
    sound: File,
    scratch: TempDir,
    picture: Picture,
    part: Option<Part>,
    places: Places,
    remarks: Remarks,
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
        let mut width = 0;
        for take in takes {
            width = width.max(source_width(take)?.next_multiple_of(8));
        }
        let fps = takes.iter().map(|take| take.fps).reduce(f64::max).ok_or(Error::NothingSaved)?;
        let size = Size { width, height: width / 2 };
        let beside = path.parent().unwrap_or(Path::new("."));
        let scratch = tempfile::Builder::new().prefix(".panorelay-export").tempdir_in(beside)?;
        let mut command = Ffmpeg::command();
        // The input is tagged too, or ffmpeg 7.1 and later would convert it from BT.601.
        command.args(BT709);
        command.args(["-f", "rawvideo", "-pix_fmt", "yuv420p", "-s", &size.to_string()]);
        command.args(["-framerate", &fps.to_string(), "-i", "pipe:0"]).args(QUALITY).args(BT709);
        // Left to itself, ffmpeg rounds an unusual rate, and drops frames to fit it.
        command.args(["-r", &fps.to_string()]);
        Ok(Self {
            path: path.into(),
            ffmpeg: Ffmpeg::spawn(
                command.arg(scratch.path().join("picture.mp4")).stdin(Stdio::piped()),
            )?,
            sound: File::create_new(scratch.path().join("sound.raw"))?,
            scratch,
            picture: Picture::new(size),
            part: None,
            places: Places::default(),
            remarks: Remarks::default(),
            still_s: 0.0,
            written: Exported {
                size,
                fps,
                frames: 0,
                missing: 0,
                cuts: Vec::new(),
                sound: false,
                repeats: 0,
                unplaced_s: 0.0,
                remarks: Vec::new(),
            },
        })
    }

    /// Begins the next take, straight after the last. A remark says how much time lay between them.
    pub fn begin(&mut self, take: &Take) -> Result<(), Error> {
        let stitcher = Stitcher::new(take, self.written.size)?;
        // No take's sound is heard over another's.
        self.await_sound()?;
        let (fps, bytes) = (self.written.fps, self.sound.metadata()?.len());
        let start_s = self.written.frames as f64 / fps;
        self.sound.set_len(bytes.min(sound::raw_offset(start_s + DELAY_S)))?;
        self.remarks.is_new_take = true;
        self.places.begin(take.id, start_s);
        let sound = SoundDecoder::new(start_s);
        self.part = Some(Part { fps: take.fps, stitcher, sound, shown: None });
        Ok(())
    }

    /// Adds whatever units the recording has of one frame of that take, after any ancestors that
    /// the frame carries. Frames must come in order. Returns whether its picture and its sound
    /// could be decoded.
    pub fn push<'a>(&mut self, units: impl IntoIterator<Item = &'a Unit>) -> Result<bool, Error> {
        let units: Vec<_> = units.into_iter().collect();
        let (Some(part), Some(last)) = (&mut self.part, units.last()) else { return Ok(false) };
        let (frame, fps) = (last.header.frame, part.fps);
        let mut picture = Picture::new(self.written.size);
        if !part.stitcher.stitch(&units, &mut picture)? {
            return Ok(false);
        }
        let unit = units.iter().rfind(|it| it.header.track == Track::SOUND).map(|it| &it.bytes[..]);
        let notes = Vec::from_iter(Note::all(unit.unwrap_or_default()));
        let mut part = self.part.take().expect("it has stitched the picture");
        let (anchor, pause_s) = self.anchor(&part, frame, &notes);
        let (written, file_fps) = (self.written.frames, self.written.fps);
        let since = f64::from(frame.saturating_sub(anchor.frame));
        let place = |frames: f64| anchor.place + (frames * (file_fps / fps)).round() as u64;
        let (mark, into_take_s) =
            (unit.and_then(|it| self.places.follow(it)), f64::from(frame) / fps);
        // What was said while a picture was shown again goes with its first copy.
        let first_copy_s = mark.and_then(|it| self.places.first_copy(it));
        let at_s = first_copy_s.unwrap_or(anchor.place as f64 / file_fps + since / fps);
        if first_copy_s.is_some() {
            let next_s = place(since).max(written) as f64 / file_fps + DELAY_S;
            part.sound.from_s = next_s.max(part.sound.heard_s);
        }
        let mut is_whole = true;
        if let Some(unit) = unit {
            let is_foreign = |at_s| self.places.is_foreign(at_s);
            is_whole = part.sound.write(
                unit,
                at_s - into_take_s,
                into_take_s,
                &self.sound,
                &is_foreign,
            )?;
        }
        if let Some((unit, mark)) = unit.zip(mark) {
            if first_copy_s.is_none() {
                self.places.add(mark, at_s, 1.0 / fps);
            }
            is_whole &= self.places.write(unit, &self.sound)?;
        }
        if first_copy_s.is_some() {
            // The next frame takes this one's place.
            let next = Anchor { frame: frame.saturating_add(1), place: place(since).max(written) };
            part.shown = Some((frame, next));
            self.written.repeats += 1;
        } else {
            part.shown = Some((frame, anchor));
            self.remarks.see(at_s, last.header, mark, 1.0 / fps, pause_s > 0.0);
            self.show(picture, place(since), place(since + 1.0))?;
        }
        self.remarks.add_notes(at_s, &notes, pause_s);
        self.part = Some(part);
        Ok(is_whole)
    }

    /// What a frame's place is counted from, after any gap before it and any pause that its `notes` ask for.
    /// Also returns the length of that pause.
    fn anchor(&mut self, part: &Part, frame: Frame, notes: &[Note]) -> (Anchor, f64) {
        let file_fps = self.written.fps;
        let mut anchor = Anchor { frame, place: self.written.frames };
        if let Some((last, earlier)) = part.shown.filter(|&(last, _)| frame > last) {
            let missing = frame - last - 1;
            self.written.missing += u64::from(missing);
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

    /// Has a take's last picture stand still for any sound that outlasts it.
    fn await_sound(&mut self) -> Result<(), Error> {
        let (frames, fps) = (self.written.frames, self.written.fps);
        let Some(Part { sound, .. }) = &mut self.part else { return Ok(()) };
        let shown_s = frames as f64 / fps;
        for part_s in sound.finish(shown_s, &self.sound, &|at_s| self.places.is_foreign(at_s))? {
            self.remarks.add(part_s.start, Event::Unheard(part_s.end - part_s.start));
        }
        let end_s = sound.end_s();
        let still_s = self.allow_still((end_s - shown_s).max(0.0));
        self.show_until(frames + (still_s * fps).ceil() as u64)
    }

    /// Shows a picture `from` one frame of the file `until` another, and in at least one.
    fn show(&mut self, picture: Picture, from: u64, until: u64) -> Result<(), Error> {
        if self.written.frames > 0 {
            self.show_until(from)?;
        }
        self.picture = picture;
        self.show_until(until.max(self.written.frames + 1))
    }

    /// Repeats the present picture until the file has so many frames.
    fn show_until(&mut self, frames: u64) -> Result<(), Error> {
        while self.written.frames < frames {
            if let Err(error) = self.ffmpeg.stdin().expect("piped").write_all(self.picture.bytes())
            {
                return self.ffmpeg.wait().and(Err(error.into()));
            }
            self.written.frames += 1;
        }
        Ok(())
    }

    /// Joins picture and sound, and gives the file its name. It is then on disk.
    pub fn finish(mut self) -> Result<Exported, Error> {
        if self.written.frames == 0 {
            return Err(Error::NothingSaved);
        }
        self.await_sound()?;
        self.ffmpeg.wait()?;
        self.written.remarks = std::mem::take(&mut self.remarks).finish();
        self.written.unplaced_s = self.places.unplaced_s;
        let scratch = self.scratch.path();
        let mut whole = scratch.join("picture.mp4");
        self.written.sound = self.sound.metadata()?.len() > 0;
        if self.written.sound {
            let end_s = self.written.frames as f64 / self.written.fps + DELAY_S;
            self.sound.set_len(sound::raw_offset(end_s))?;
            let mut command = Ffmpeg::command();
            command.arg("-i").arg(&whole).args(["-f", "f32le", "-ar", "48000", "-ac", "2", "-i"]);
            command.arg(scratch.join("sound.raw")).args(["-c:v", "copy", "-c:a", "aac"]);
            whole = scratch.join("whole.mp4");
            Ffmpeg::spawn(command.arg(&whole))?.wait()?;
        }
        spherical::mark(&mut File::options().read(true).write(true).open(&whole)?)?;
        File::open(&whole)?.sync_all()?;
        std::fs::rename(whole, &self.path)?;
        File::open(scratch.join(".."))?.sync_all()?;
        Ok(self.written)
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::sphere::{Layout, Tile};
    use panorelay_proto::unit::{TakeId, UnitId};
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
