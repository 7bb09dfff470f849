//! An ffmpeg that reads an input, and what its log and its end say of that.

use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use panorelay_proto::units::Rate;

use super::convert::Fisheye;
use super::length::{Length, is_being_written};
use super::omission;
use super::pipe::Pipe;
use crate::Error;
use crate::ffmpeg::Ffmpeg;

/// It ends when this is dropped.
pub struct Process {
    pub(super) ffmpeg: Ffmpeg,
    input_name: String,
    /// Why it has left out part of its input, if it has.
    omission: Arc<OnceLock<String>>,
    pub(super) length: Arc<Mutex<Length>>,
    /// A pipe that it reads.
    pipe: Option<Arc<Pipe>>,
    /// Set once a picture has had to be recoloured or reprojected.
    pub converted: Arc<OnceLock<()>>,
    /// The highest bitrate that its input's container states of a track of pictures.
    stated_bitrate: Arc<Mutex<Option<Rate>>>,
    pub(super) fisheye: Arc<Mutex<Option<Fisheye>>>,
}

impl Process {
    /// Starts a command that opens `name` with `options` before it. If that is a `pipe`, it is fed. Another thread
    /// gives `read` each line of its log.
    pub(super) fn of_named(
        mut command: Command,
        name: &str,
        pipe: Option<&Arc<Pipe>>,
        options: &[String],
        read: impl FnMut(&str) + Send + 'static,
    ) -> Result<Self, Error> {
        command.stdin(if pipe.is_some() { Stdio::piped() } else { Stdio::inherit() });
        let mut process = Self::spawn(command, Length::new(name, options), read)?;
        if let Some(pipe) = pipe {
            pipe.clone().feed(process.ffmpeg.take_stdin().expect("it is piped"));
            process.pipe = Some(pipe.clone());
        }
        Ok(process)
    }

    /// Starts a command whose input has this `length`. Its ends of any pipes are closed here, so that they close
    /// when it ends.
    pub(super) fn spawn(
        mut command: Command,
        length: Length,
        mut read: impl FnMut(&str) + Send + 'static,
    ) -> Result<Self, Error> {
        let (input_name, length) = (length.name.clone(), Arc::new(Mutex::new(length)));
        let omission = Arc::<OnceLock<String>>::default();
        let (name, logged_length, omitted) = (input_name.clone(), length.clone(), omission.clone());
        let stated_bitrate = Arc::<Mutex<Option<Rate>>>::default();
        let bitrate = stated_bitrate.clone();
        let (mut hides_end, mut lists_input) = (false, true);
        let ffmpeg = Ffmpeg::spawn_logged(&mut command, move |line| {
            hides_end |= omission::hides_end(line);
            if let Some(why) = omission::told_by(line, &name).filter(|_| !hides_end) {
                omitted.get_or_init(|| why);
            }
            lists_input &= !line.contains("Stream mapping:") && !line.contains("Output #");
            if lists_input {
                let highest = &mut *lock(&bitrate);
                *highest = picture_bitrate(line).max(*highest);
            }
            lock(&logged_length).read(line);
            read(line);
        })?;
        let (pipe, converted, fisheye) = Default::default();
        Ok(Self { ffmpeg, input_name, omission, length, pipe, converted, stated_bitrate, fisheye })
    }

    /// The bitrate of its input's pictures, if the container states one.
    pub fn stated_bitrate(&self) -> Option<Rate> {
        *lock(&self.stated_bitrate)
    }

    /// Whether it has had no room for a picture.
    pub fn lacks_memory(&self) -> bool {
        self.ffmpeg.lacks_memory()
    }

    /// Why it may have lost pictures, going by what it has complained of.
    pub fn complaints(&self) -> String {
        match self.lacks_memory() {
            true => "the decoder has too little memory: send smaller pictures or fewer references"
                .into(),
            false => self.conceal(&self.ffmpeg.complaints()),
        }
    }

    /// What has been done about its latest picture, if that was taken for dual fisheye.
    pub fn fisheye(&self) -> Option<Fisheye> {
        *lock(&self.fisheye)
    }

    /// Waits for it to end. The error holds its own words.
    pub fn wait(&mut self) -> Result<(), Error> {
        lock(&self.length).is_provisional =
            self.pipe.as_ref().is_some_and(|pipe| is_being_written(&pipe.kept()));
        match self.ffmpeg.wait() {
            Err(Error::Ffmpeg(words)) => {
                // A copy fails at a packet that is cut short, with words that do not name the cause.
                let is_invalid = words.contains("Invalid data");
                let place = is_invalid.then(|| lock(&self.length).shortfall()).flatten();
                Err(place.map_or_else(|| Error::Ffmpeg(self.conceal(&words)), Error::BreaksOff))
            }
            Ok(()) => match (lock(&self.length).shortfall(), self.omission.get()) {
                (Some(place), _) => Err(Error::BreaksOff(place)),
                (None, Some(why)) => Err(Error::Ffmpeg(self.conceal(why))),
                (None, None) => Ok(()),
            },
            ending => ending,
        }
    }

    /// Why it ended without a picture.
    pub fn refusal(&mut self) -> Error {
        Error::Unreadable(match self.wait() {
            Err(Error::Ffmpeg(words)) if !words.contains("matches no streams") => words,
            _ => "it has no pictures".into(),
        })
    }

    /// Its words without the input's name, since a stream's address may hold a password.
    fn conceal(&self, words: &str) -> String {
        words.replace(&format!("{}: ", self.input_name), "").replace(&self.input_name, "the input")
    }
}

/// The bitrate in a line such as `Stream #0:0: Video: h264 (High), yuv420p, 3840x1920, 8012 kb/s, 30 fps`.
fn picture_bitrate(line: &str) -> Option<Rate> {
    let mut fields = line.split_once(": Video: ")?.1.split(", ");
    let kbps: u32 = fields.find_map(|field| field.strip_suffix(" kb/s"))?.parse().ok()?;
    Some(Rate(i64::from(kbps) * 1000))
}

pub(super) fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().expect("nothing panics with it")
}
