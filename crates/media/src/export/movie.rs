//! Has ffmpeg encode an export's pictures, and join them with its sound.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, SyncSender};
use std::thread::{self, JoinHandle};

use tempfile::TempDir;

use super::spherical;
use crate::ffmpeg::Ffmpeg;
use crate::{Error, Picture, Size, sound};

const BT709: &str = "-colorspace bt709 -color_primaries bt709 -color_trc bt709";
/// The most that the index takes for each picture or packet of sound, and how many more its headers count as.
const INDEX_ENTRY_BYTES: f64 = 48.0;
const HEADER_ENTRIES: f64 = 200.0;

/// What an export saves. Either way, its second encoding adds no visible loss.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Preset {
    /// Time.
    #[default]
    Fast,
    /// Bytes.
    Small,
}

impl Preset {
    fn x264_options(self) -> &'static str {
        match self {
            // Vectors finer than a pixel halve the size of `ultrafast`'s file, at no cost in time.
            Self::Fast => "-preset ultrafast -crf 18 -x264-params subme=1:8x8dct=1",
            Self::Small => "-preset veryfast -crf 17",
        }
    }
}

/// An MP4 in a folder of its own, beside where it is to be.
pub struct Movie {
    ffmpeg: Ffmpeg,
    /// A thread writes these to ffmpeg, while the next is stitched.
    pictures: SyncSender<Arc<Picture>>,
    writer: JoinHandle<io::Result<()>>,
    frames: u64,
    fps: f64,
    scratch: TempDir,
    path: PathBuf,
    /// When it was filmed, as in RFC 3339.
    pub date: Option<String>,
}

impl Movie {
    pub fn create(path: &Path, size: Size, fps: f64, preset: Preset) -> Result<Self, Error> {
        let beside = path.parent().unwrap_or(Path::new("."));
        let scratch = tempfile::Builder::new().prefix(".panorelay-export").tempdir_in(beside)?;
        // The input is tagged too, or ffmpeg 7.1 and later would convert it from BT.601. Without `-r`,
        // ffmpeg rounds an unusual rate, and drops frames to fit it.
        let options = format!(
            "{BT709} -f rawvideo -pix_fmt yuv420p -s {size} -framerate {fps} -i pipe:0 \
             -c:v libx264 {} {BT709} -r {fps}",
            preset.x264_options()
        );
        // A socket takes half the CPU of a pipe.
        let (mut socket, theirs) = UnixStream::pair()?;
        let mut command = Ffmpeg::command();
        command.args(options.split(' ')).arg(scratch.path().join("picture.mp4"));
        let ffmpeg = Ffmpeg::spawn(command.stdin(OwnedFd::from(theirs)))?;
        let (pictures, queue) = mpsc::sync_channel::<Arc<Picture>>(0);
        let write = move || queue.iter().try_for_each(|picture| socket.write_all(picture.bytes()));
        let writer = thread::Builder::new().name("export".into()).spawn(write)?;
        Ok(Self {
            ffmpeg,
            pictures,
            writer,
            frames: 0,
            fps,
            scratch,
            path: path.into(),
            date: None,
        })
    }

    /// Where its raw samples are to be put.
    pub fn sound_path(&self) -> PathBuf {
        self.scratch.path().join("sound.raw")
    }

    /// How long it is so far.
    pub fn length_s(&self) -> f64 {
        self.frames as f64 / self.fps
    }

    /// Adds a frame.
    pub fn push(&mut self, picture: Arc<Picture>) -> Result<(), Error> {
        self.frames += 1;
        let broken =
            |_| self.ffmpeg.wait().and(Err(io::Error::from(io::ErrorKind::BrokenPipe).into()));
        self.pictures.send(picture).or_else(broken)
    }

    /// Adds the raw samples from `sound_from_s` on, if any, and gives the file its name. It is then on disk.
    pub fn finish(mut self, sound_from_s: Option<f64>) -> Result<(), Error> {
        let (length_s, samples) = (self.length_s(), self.sound_path());
        drop(self.pictures);
        self.ffmpeg.wait()?;
        self.writer.join().expect("it does not panic")?;
        let (scratch, mut command) = (self.scratch.path(), Ffmpeg::command());
        command.arg("-i").arg(scratch.join("picture.mp4"));
        if let Some(from_s) = sound_from_s {
            command.args(["-skip_initial_bytes", &sound::raw_offset(from_s).to_string()]);
            command.args(["-f", "f32le", "-ar", "48000", "-ac", "2", "-i"]).arg(samples);
        }
        // With room for its index at the front, a file plays while it is being downloaded.
        let entries = HEADER_ENTRIES + self.frames as f64 + length_s / sound::PACKET_S;
        command.args(["-moov_size", &format!("{:.0}", entries * INDEX_ENTRY_BYTES)]);
        if let Some(date) = self.date {
            command.args(["-metadata", &format!("creation_time={date}")]);
        }
        let whole = scratch.join("whole.mp4");
        Ffmpeg::spawn(command.args(["-c:v", "copy", "-c:a", "aac"]).arg(&whole))?.wait()?;
        spherical::mark(&mut File::options().read(true).write(true).open(&whole)?)?;
        File::open(&whole)?.sync_all()?;
        std::fs::rename(whole, &self.path)?;
        Ok(File::open(scratch.join(".."))?.sync_all()?)
    }
}
