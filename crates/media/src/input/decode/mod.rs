//! ffmpeg in a child process, and the conversion of what it decodes.
//!
//! Whatever the stream and however it came in, its pictures leave here as whole, upright spheres for
//! one eye in BT.709, and its sound as stereo at 48 kHz. ffmpeg only decodes, and logs a `description`
//! of each picture, by which that picture is converted (`convert`).

mod coded_copy;
mod colour;
mod command;
mod convert;
mod correct;
mod description;
mod fisheye;
mod geometry;
mod length;
mod nut;
mod omission;
mod optics;
mod pipe;
mod probe;
mod process;
pub mod remux;
mod tracks;
mod warp;

use std::collections::VecDeque;
use std::io::{ErrorKind, PipeReader, Read};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::{ChildStdin, Command};
use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use self::coded_copy::CodedCopy;
pub use self::command::{FOLLOW_PIDS, Pushed, TIME_OFFSET_S, is_live};
use self::convert::Converter;
pub use self::convert::Fisheye;
use self::description::{Description, LogReader};
use self::length::Length;
pub use self::length::{Ending, PacketReach, Reach};
pub use self::optics::Optics;
pub use self::pipe::Pipe;
pub use self::probe::{Probe, Prober};
pub use self::process::Process;
use self::process::lock;
use self::tracks::{Choice, Tracks};
use crate::sound::{SAMPLE_RATE, Sample};
use crate::{Error, Picture, Size};

/// The memory that ffmpeg may take for a pushed stream: enough for one that grows to 8K, and for each
/// pixel enough for 16 reference pictures of 10 bits and for each thread's picture.
const MEMORY_BYTES: usize = 1792 << 20;
const BYTES_A_PIXEL: usize = 128;
const BYTES_A_PIXEL_AND_THREAD: usize = 8;
/// What one thread decodes in a second, with room to spare. Each further thread adds a frame of delay.
const PIXELS_A_THREAD: f64 = 120e6;
/// A keyframe of so many pixels takes one thread about as long as a frame lasts.
const SLOW_KEYFRAME_PIXELS: usize = 1_000_000;

/// With so much room, ffmpeg seldom waits for its reader within a picture.
const SOCKET_BYTES: usize = 4 << 20;

/// Is given each line of ffmpeg's log.
type ReadLog = Box<dyn FnMut(&str) + Send>;

/// What a stream begins with.
#[derive(Clone, Copy)]
pub struct Streams {
    /// That of its first picture, once converted. It need not be 2:1.
    pub size: Size,
    pub fps: Option<f64>,
    pub has_sound: bool,
    /// Whether it says how long it lasts, which a live one cannot.
    pub has_length: bool,
}

/// A picture or some sound, after its timestamp in seconds. A picture's size may differ from the last's.
pub enum Packet {
    Picture(f64, Picture),
    Sound(f64, Vec<Sample>),
}

/// Reads what a [`Process`] decodes, and converts it.
pub struct Decoder {
    pub streams: Streams,
    socket: UnixStream,
    frames: nut::Reader<UnixStream>,
    descriptions: Receiver<Description>,
    coded: Option<CodedCopy>,
    converter: Converter,
    converted: Arc<OnceLock<()>>,
    fisheye: Arc<Mutex<Option<Fisheye>>>,
    length: Arc<Mutex<Length>>,
    /// What ffmpeg has said of the input's tracks and of its first picture, and which tracks are decoded.
    tracks: Arc<Tracks>,
    first_picture: Option<Description>,
    choice: Choice,
    /// What was read up to the first picture.
    opening: VecDeque<Packet>,
}

impl Decoder {
    /// Starts ffmpeg on `name`, with `options` before it, and waits for the first picture. If the name is that of
    /// a `pipe`, it is read through that.
    pub fn open(
        name: &str,
        pipe: Option<Arc<Pipe>>,
        options: &[String],
        optics: Optics,
        timeout: Duration,
    ) -> Result<(Process, Self), Error> {
        let tracks = Arc::<Tracks>::default();
        if pipe.as_ref().is_some_and(|pipe| !pipe.limit_keeping()) {
            return Err(Error::Unreadable("its first picture comes too late".into()));
        }
        let start = |choice, options: &[String]| {
            let name = if pipe.is_some() { "pipe:0" } else { name };
            let mut command = command::named(name, options, choice);
            let copy = Some(command::add_coded_copy(&mut command, choice)?);
            let spawn =
                |command, log| Process::of_named(command, name, pipe.as_ref(), options, log);
            let (process, decoder) =
                Self::start(command, spawn, copy, tracks.clone(), optics, timeout)?;
            Ok((process, Self { choice, ..decoder }))
        };
        // ffmpeg copies no stream whose first keyframe comes after the part that it studies. It is then
        // started again, to study more.
        let open = |choice| match start(choice, options) {
            Err(Error::Unreadable(words))
                if words.contains("Could not write header")
                    && pipe.as_ref().is_none_or(|it| it.can_rewind()) =>
            {
                start(choice, &[options, &command::LONG_STUDY.map(String::from)].concat())
            }
            started => started,
        };
        // ffmpeg takes ambisonic sound for loudspeakers if only the container says what it is, and
        // fails if the codec does. Either way the input is opened again, with a mix of our own.
        // So it is if its default tracks are not its first.
        let opened = open(Choice::default());
        let can_be_read_twice = name.starts_with("http") || Path::new(name).is_file();
        let is_plain = |line: &&String| line.contains(", mono") || line.contains(", stereo");
        let can_choose = can_be_read_twice || pipe.as_ref().is_some_and(|it| it.can_rewind());
        let choice = if can_choose { tracks.defaults() } else { Choice::default() };
        let order =
            tracks.sound_line(choice.sound).as_ref().filter(|line| !is_plain(line)).and_then(
                |line| {
                    let of_container = || match &pipe {
                        Some(pipe) => Prober::ambisonic_order_of("pipe:0", &pipe.kept()),
                        None => can_be_read_twice.then(|| Prober::ambisonic_order_of(name, &[]))?,
                    };
                    probe::order_in(line).or_else(of_container)
                },
            );
        let choice = Choice { ambisonic_order: order, ..choice };
        if choice == Choice::default() {
            return opened;
        }
        drop(opened);
        let reopened = match pipe.as_ref().is_none_or(|it| it.can_rewind()) {
            true => open(choice).map_err(|error| error.to_string()),
            false => Err("too much of the pipe has been read".into()),
        };
        let why = if order.is_some() {
            "its sound is ambisonic"
        } else {
            "its first tracks are not its default ones"
        };
        reopened.map_err(|error| {
            Error::Unreadable(format!("{why}, so it must be opened twice: {error}"))
        })
    }

    /// Starts ffmpeg on a pushed stream, which `feed` has a thread write, and waits for the first picture.
    pub fn pushed(
        stream: &Pushed,
        probe: &Probe,
        optics: Optics,
        feed: impl FnOnce(ChildStdin),
        timeout: Duration,
    ) -> Result<(Process, Self), Error> {
        let threads = (probe.size.area() as f64 * probe.fps / PIXELS_A_THREAD).ceil() as usize;
        // A frame waits for sound that comes after the next picture. On one thread it would wait for that
        // picture's decoding too.
        let is_in_sounds_way = stream.has_sound && probe.size.area() >= SLOW_KEYFRAME_PIXELS;
        let threads = if is_in_sounds_way { threads.max(2) } else { threads };
        let command = command::pushed(stream, threads, probe.ambisonic_order);
        let spawn = |command, log| {
            let mut process = Process::spawn(command, Length::new("pipe:0", &[]), log)?;
            let bytes_a_pixel = BYTES_A_PIXEL + BYTES_A_PIXEL_AND_THREAD * threads;
            process.ffmpeg.limit_memory(MEMORY_BYTES + probe.size.area() * bytes_a_pixel);
            feed(process.ffmpeg.take_stdin().expect("it is piped"));
            Ok(process)
        };
        Self::start(command, spawn, None, Arc::default(), optics, timeout)
    }

    /// Has `spawn` start a command with a reader of its log. `tracks` is given what that says of the input's.
    fn start(
        mut command: Command,
        spawn: impl FnOnce(Command, ReadLog) -> Result<Process, Error>,
        coded_copy: Option<PipeReader>,
        tracks: Arc<Tracks>,
        optics: Optics,
        timeout: Duration,
    ) -> Result<(Process, Self), Error> {
        // A socket has a larger buffer than a pipe, and can time out.
        let (socket, theirs) = UnixStream::pair()?;
        socket.set_read_timeout(Some(timeout))?;
        // The system may grant less.
        _ = rustix::net::sockopt::set_socket_send_buffer_size(&theirs, SOCKET_BYTES);
        let (mut log, (describe, descriptions)) = (LogReader::default(), mpsc::channel());
        let (coded, copy_watcher) = coded_copy.map(CodedCopy::start).unzip();
        let logged_tracks = tracks.clone();
        let read_log = move |line: &str| {
            copy_watcher.iter().for_each(|watcher| watcher.read(line));
            logged_tracks.read(line);
            if let Some(description) = log.read(line) {
                // The decoder may have been dropped.
                let _ = describe.send(description);
            }
        };
        command.stdout(OwnedFd::from(theirs));
        let mut process = spawn(command, Box::new(read_log))?;

        let stalled = |error| stall_or(error, timeout);
        let frames = nut::Reader::new(socket.try_clone()?).map_err(stalled)?;
        let frames = frames.ok_or_else(|| process.refusal())?;
        let streams = Streams {
            size: [0, 0].into(),
            fps: frames.fps,
            has_sound: frames.has_sound(),
            has_length: true,
        };
        let (converter, opening) = (Converter::new(optics), VecDeque::new());
        let (converted, fisheye) = (process.converted.clone(), process.fisheye.clone());
        let mut decoder = Self {
            streams,
            socket,
            frames,
            descriptions,
            coded,
            converter,
            converted,
            fisheye,
            length: process.length.clone(),
            tracks,
            first_picture: None,
            choice: Choice::default(),
            opening,
        };
        while decoder.streams.size.area() == 0 {
            let packet =
                decoder.read(|| None).map_err(stalled)?.ok_or_else(|| process.refusal())?;
            if let Packet::Picture(_, picture) = &packet {
                decoder.streams.size = picture.size();
            }
            decoder.opening.push_back(packet);
        }
        // The log has been read up to the first picture's description.
        decoder.streams.has_length = lock(&decoder.length).is_stated();
        Ok((process, decoder))
    }

    /// Has `next` wait for as long as it takes. Until then it gives up as opening does: see [`stall_or`].
    pub fn lift_timeout(&self) -> Result<(), Error> {
        Ok(self.socket.set_read_timeout(None)?)
    }

    /// Whether its last picture is just as that was coded, and so as any other decoder would show it.
    pub fn is_verbatim(&self) -> bool {
        self.converter.is_verbatim
    }

    /// The next packet. A picture is put in one from `spare`, if that has its size. None at the end.
    pub fn next(
        &mut self,
        spare: impl FnOnce() -> Option<Picture>,
    ) -> Result<Option<Packet>, Error> {
        self.opening.pop_front().map_or_else(|| self.read(spare), |packet| Ok(Some(packet)))
    }

    fn read(&mut self, spare: impl FnOnce() -> Option<Picture>) -> Result<Option<Packet>, Error> {
        let (time_s, len, mut bytes) = match self.frames.next()? {
            None => return Ok(None),
            Some((time_s, nut::Frame::Sound(sound))) => {
                lock(&self.length).see(time_s, Some(sound.len() as f64 / f64::from(SAMPLE_RATE)));
                return Ok(Some(Packet::Sound(time_s, sound)));
            }
            Some((time_s, nut::Frame::Picture(len, bytes))) => (time_s, len, bytes),
        };
        lock(&self.length).see(time_s, None);
        // It was logged before the picture was written.
        let said = self.descriptions.recv_timeout(Duration::from_secs(30));
        let mut said = said.map_err(|_| Error::Ffmpeg("it has not described a picture".into()))?;
        self.first_picture.get_or_insert_with(|| said.clone());
        let corrected = match &mut self.coded {
            Some(coded) => {
                correct::picture(coded, time_s, &mut said, (&mut bytes).take(len as u64))?
            }
            None => Vec::new(),
        };
        let mut bytes = corrected.chain(bytes);
        let picture = self.converter.convert(&said, len, |to| bytes.read_exact(to), spare())?;
        *lock(&self.fisheye) = self.converter.fisheye();
        if self.converter.is_converting() {
            _ = self.converted.set(());
        }
        Ok(Some(Packet::Picture(time_s, picture)))
    }
}

/// Why ffmpeg's first output could not be read. Only a timeout means that the input has stalled.
pub fn stall_or(error: Error, timeout: Duration) -> Error {
    match error {
        Error::Io(error) => match error.kind() {
            ErrorKind::WouldBlock | ErrorKind::TimedOut => Error::Stalled(timeout),
            _ => error.downcast().unwrap_or_else(|error| {
                Error::Ffmpeg(format!("its output cannot be read: {error}"))
            }),
        },
        other => other,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How a decoder fails if a shell script stands in for ffmpeg.
    fn failure(script: &str, timeout: Duration) -> Option<Error> {
        let mut command = Command::new("sh");
        command.args(["-c", script]).stderr(std::process::Stdio::piped());
        let spawn = |command, log| Process::spawn(command, Length::new("input", &[]), log);
        Decoder::start(command, spawn, None, Arc::default(), Optics::default(), timeout).err()
    }

    #[test]
    fn a_header_that_cannot_be_read_is_not_taken_for_a_stall() {
        let garbled = failure("printf 'not an AVI header'", Duration::from_secs(120));
        assert!(matches!(garbled, Some(Error::Ffmpeg(_))), "{garbled:?}");
        let silent = failure("exec sleep 120", Duration::from_millis(10));
        assert!(matches!(silent, Some(Error::Stalled(_))), "{silent:?}");
    }
}
