//! Has ffmpeg fetch the bytes of a live URL without decoding them, so that they take the way of a pushed stream.

use std::fs::Permissions;
use std::io::{self, Cursor, ErrorKind, Read};
use std::os::fd::OwnedFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::process::Command;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use super::decode::is_live;
use super::demux::Container;
use crate::Error;
use crate::ffmpeg::Ffmpeg;

/// The options that are of a protocol. Any other may be meant for a demuxer or a decoder.
const PROTOCOL_OPTIONS: [&str; 5] =
    ["-listen", "-timeout", "-rw_timeout", "-rtsp_flags", "-rtsp_transport"];
const RAW_INPUT: &str = "-nofind_stream_info -f data -raw_packet_size 65536";
const RAW_OUTPUT: &str = "-map 0 -c copy -f data";
const LIVE_INPUT: &str = "-analyzeduration 1000000 -thread_type slice";
/// RTP has no container, so it is given one. That needs timestamps, which ffmpeg does not give the first picture.
const RTP_OUTPUT: &str = "-map 0:v:0 -map 0:a:0? -c:v copy -c:a aac -b:a 192k -max_interleave_delta 1 \
    -bsf:v setts=pts=if(eq(PTS\\,NOPTS)\\,if(eq(DTS\\,NOPTS)\\,0\\,DTS)\\,PTS):dts=DTS -f mpegts -pes_payload_size 0";

/// The ffmpeg that fetches a stream.
struct Fetcher {
    name: String,
    ffmpeg: Ffmpeg,
    socket: UnixStream,
    copy: Weak<Mutex<Vec<u8>>>,
}

impl Fetcher {
    fn start(name: &str, mut command: Command, timeout: Duration) -> Result<Self, Error> {
        let (socket, theirs) = UnixStream::pair()?;
        socket.set_read_timeout(Some(timeout))?;
        let ffmpeg = Ffmpeg::spawn(command.stdout(OwnedFd::from(theirs)))?;
        Ok(Self { name: name.into(), ffmpeg, socket, copy: Weak::new() })
    }
}

impl Read for Fetcher {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let len = self.socket.read(buffer)?;
        if let Some(copy) = self.copy.upgrade() {
            copy.lock().expect("nothing panics with it").extend(&buffer[..len]);
        }
        if len == 0
            && let Err(Error::Ffmpeg(words)) = self.ffmpeg.wait()
        {
            // A stream's address may hold a password.
            let words = words.replace(&format!("{}: ", self.name), "");
            return Err(io::Error::other(words.replace(&self.name, "the input")));
        }
        Ok(len)
    }
}

/// A fetcher that can be taken away from its reader.
#[derive(Clone)]
struct Lent(Arc<Mutex<Option<Fetcher>>>);

impl Lent {
    fn lock(&self) -> MutexGuard<'_, Option<Fetcher>> {
        self.0.lock().expect("nothing panics with it")
    }
}

impl Read for Lent {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.lock().as_mut().map_or(Ok(0), |fetcher| fetcher.read(buffer))
    }
}

/// A live URL whose first byte has come.
pub struct Pull {
    fetcher: Lent,
    options: Vec<String>,
    first_byte: u8,
    /// All that has been fetched. The fetcher adds to it only while this lives.
    copy: Arc<Mutex<Vec<u8>>>,
}

impl Pull {
    /// Starts to fetch `name`. None unless that is a live URL, and `options` leave its bytes as they are.
    pub fn start(name: &str, options: &[String], timeout: Duration) -> Result<Option<Self>, Error> {
        let is_plain = options.iter().step_by(2).all(|it| PROTOCOL_OPTIONS.contains(&it.as_str()));
        if !is_live(name) || !name.contains("://") || !is_plain {
            return Ok(None);
        }
        let (input, output) =
            if is_rtp(name) { (LIVE_INPUT, RTP_OUTPUT) } else { (RAW_INPUT, RAW_OUTPUT) };
        let mut command = Ffmpeg::command();
        command.args(input.split_whitespace()).args(options).args(["-i", name]);
        command.args(output.split_whitespace()).args(["-flush_packets", "1", "pipe:1"]);
        let (copy, mut first) = (Arc::default(), [0]);
        let mut fetcher = Fetcher::start(name, command, timeout)?;
        fetcher.copy = Arc::downgrade(&copy);
        match fetcher.read_exact(&mut first) {
            Ok(()) => {}
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                return Err(Error::Stalled(timeout));
            }
            // Its codec may be one that MPEG-TS cannot hold.
            Err(_) if is_rtp(name) => return Ok(None),
            Err(error) if error.kind() == ErrorKind::Other => {
                return Err(Error::Unreadable(error.to_string()));
            }
            Err(_) => return Err(Error::Unreadable("it has no pictures".into())),
        }
        let fetcher = Lent(Arc::new(Mutex::new(Some(fetcher))));
        Ok(Some(Self { fetcher, options: options.into(), first_byte: first[0], copy }))
    }

    /// What its bytes are wrapped in, if that is something that a camera might push.
    pub fn container(&self) -> Option<Container> {
        match self.first_byte {
            b'F' => Some(Container::Flv),
            0x47 => Some(Container::MpegTs),
            _ => None,
        }
    }

    /// Its bytes, from the first. Call it only once.
    pub fn bytes(&self) -> impl Read + Send + use<> {
        Cursor::new([self.first_byte]).chain(self.fetcher.clone())
    }

    /// Tells when its bytes have arrived. They are read as they do.
    pub fn arrivals(&self) -> impl Fn() -> Option<Duration> + use<> {
        let began = Instant::now();
        move || Some(began.elapsed())
    }

    /// Has `open` start on it instead, with a name and options. That gets the bytes that have come already,
    /// since a sender may connect only once. RTP is asked for again.
    pub fn leave_to<T>(
        self,
        open: impl FnOnce(&str, &[String]) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let fetcher = self.fetcher.lock().take().expect("it is taken only here");
        if is_rtp(&fetcher.name) {
            let name = fetcher.name.clone();
            drop(fetcher);
            return open(&name, &self.options);
        }
        // The decoder would take a timeout here for the stream's end. It has its own.
        fetcher.socket.set_read_timeout(None)?;
        let fetched = Arc::into_inner(self.copy).and_then(|copy| copy.into_inner().ok());
        let mut bytes = Cursor::new(fetched.unwrap_or_default()).chain(fetcher);
        let folder =
            tempfile::Builder::new().permissions(Permissions::from_mode(0o700)).tempdir()?;
        let path = folder.path().join("input");
        let listener = UnixListener::bind(&path)?;
        std::thread::spawn(move || io::copy(&mut bytes, &mut { listener }.accept()?.0));
        let options = Vec::from_iter(LIVE_INPUT.split_whitespace().map(String::from));
        let opened = open(&format!("unix:{}", path.display()), &options);
        // This ends the thread, if ffmpeg has never connected.
        let _ = UnixStream::connect(&path);
        opened
    }
}

fn is_rtp(name: &str) -> bool {
    name.starts_with("rtsp") || name.starts_with("rtp")
}
