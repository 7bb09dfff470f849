//! Plays the same bytes as a file, through a pipe, from a URL, and as a camera pushes them.

use std::io::{BufRead, BufReader, Cursor, Write};
use std::net::TcpListener;
use std::time::Duration;

use panorelay_media::sound::Sample;
use panorelay_media::{
    Advance, Container, Error, Fisheye, Format, Input, LogSetup, NewLog, Optics, Picture, Push,
    Size, Source, StreamLog,
};
use panorelay_proto::sphere::{Layout, Projection, Tile};

use crate::chart;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Way {
    File,
    Pipe,
    /// A pipe that is recorded, and so must be put in a container that can be logged.
    Logged,
    Url,
    Push,
    /// A live URL that can be opened only once.
    Socket,
}

/// All that an input gave.
#[derive(Default)]
pub struct Played {
    pub pictures: Vec<Picture>,
    pub widths: Vec<usize>,
    pub guesses: Vec<Option<Fisheye>>,
    pub sound: Vec<Sample>,
}

impl Way {
    /// Those by which a clip in its container can come.
    pub fn all_for(clip: &[u8]) -> impl Iterator<Item = Self> {
        let [data_at, index_at] =
            [b"mdat", b"moov"].map(|name| clip.windows(4).position(|it| it == name));
        let pipe =
            (index_at <= data_at).then_some([Self::Pipe, Self::Logged]).into_iter().flatten();
        [Self::File, Self::Url].into_iter().chain(pipe).chain(container(clip).map(|_| Self::Push))
    }

    /// Checks that there are so many frames at least, and that each is the chart.
    #[track_caller]
    pub fn shows_chart(self, case: &str, clip: &[u8], frames: usize) {
        let played = self.play(clip).unwrap_or_else(|error| panic!("{case}, {self:?}: {error}"));
        let errors = Vec::from_iter(played.pictures.iter().map(chart::error));
        let is_right = errors.len() >= frames && errors.iter().all(|&error| error < 10.0);
        assert!(is_right, "{case}, {self:?}: {errors:.0?}");
    }

    pub fn play(self, clip: &[u8]) -> Result<Played, Error> {
        self.play_with_lenses(clip, None)
    }

    pub fn play_with_lenses(self, clip: &[u8], fov_deg: Option<f32>) -> Result<Played, Error> {
        self.play_with(clip, Optics { fisheye_fov_deg: fov_deg, ..Optics::default() })
    }

    pub fn play_with(self, clip: &[u8], optics: Optics) -> Result<Played, Error> {
        self.play_at(Some(10.0), clip, optics)
    }

    pub fn play_at_own_rate(self, clip: &[u8]) -> Result<Played, Error> {
        self.play_at(None, clip, Optics::default())
    }

    fn play_at(self, fps: Option<f64>, clip: &[u8], optics: Optics) -> Result<Played, Error> {
        let decode = |push: Push| {
            let fps = fps.unwrap_or(push.found().fps);
            push.decode(fps)
        };
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, clip)?;
        let new_log: NewLog = &|| Ok(StreamLog::in_memory(LogSetup::default()));
        let open = |name: &str| {
            let (timeout, new_log) =
                (Duration::from_secs(120), (self == Self::Logged).then_some(new_log));
            Input::open_with_optics(name, &[], fps, optics, timeout, new_log)
        };
        let mut input = match self {
            Self::File => open(file.path().to_str().unwrap())?,
            Self::Pipe | Self::Logged => {
                let (path, clip) = (file.path().to_owned(), clip.to_vec());
                std::fs::remove_file(&path)?;
                assert!(std::process::Command::new("mkfifo").arg(&path).status()?.success());
                std::thread::spawn(move || std::fs::write(path, clip));
                open(file.path().to_str().unwrap())?
            }
            Self::Url => open(&serve(clip.into()))?,
            Self::Socket => {
                let (listener, clip) = (TcpListener::bind("127.0.0.1:0")?, clip.to_vec());
                let url = format!("tcp://{}", listener.local_addr()?);
                std::thread::spawn(move || listener.accept()?.0.write_all(&clip));
                open(&url)?
            }
            Self::Push => {
                let mut push = Push::probe(container(clip).unwrap(), Cursor::new(clip.to_vec()))?;
                push.set_optics(optics);
                decode(push)?
            }
        };
        let layout = Layout::grid(Projection::Erp, 1, 1);
        let format = Format { layout, width: 256, fps: 10.0, top_rate: None };
        input.prepare(&format);
        let mut played = Played::default();
        loop {
            match input.advance()? {
                Advance::Frame => played.add(&input),
                Advance::Stalled | Advance::Overtaken => {}
                Advance::Ended => {
                    input = match (input.rest(), input.sequel()) {
                        (Some(rest), _) => rest,
                        (_, Some(sequel)) => decode(Push::resume(sequel)?)?,
                        _ => return Ok(played),
                    };
                    input.prepare(&format);
                }
            }
        }
    }
}

impl Played {
    fn add(&mut self, input: &Input) {
        let mut picture = Picture::new(Size { width: 256, height: 128 });
        input.paint(Tile(0), &mut picture);
        self.pictures.push(picture);
        self.widths.push(input.present_size().width);
        self.guesses.push(input.fisheye());
        self.sound.extend(input.sound());
    }
}

/// Checks that the chart is shown by every way.
#[track_caller]
pub fn shows_chart(case: &str, clip: &[u8], frames: usize) {
    for way in Way::all_for(clip) {
        way.shows_chart(case, clip, frames);
    }
}

#[track_caller]
pub fn is_refused(clip: &[u8], words: &str) {
    for way in Way::all_for(clip) {
        let why = way.play(clip).err().map(|error| error.to_string());
        assert!(why.as_ref().is_some_and(|why| why.contains(words)), "{words}, {way:?}: {why:?}");
    }
}

fn container(clip: &[u8]) -> Option<Container> {
    match clip[0] {
        b'F' => Some(Container::Flv),
        b'G' => Some(Container::MpegTs),
        _ => None,
    }
}

/// The URL of a web server that has the clip.
fn serve(clip: Vec<u8>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/clip", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut socket in listener.incoming().flatten() {
            let request = BufReader::new(&socket).lines().map_while(Result::ok);
            let ranges = request.take_while(|line| !line.is_empty()).filter_map(|line| {
                line.strip_prefix("Range: bytes=")?.split('-').next()?.parse().ok()
            });
            let (from, len): (usize, _) = (ranges.last().unwrap_or(0), clip.len());
            let head = format!(
                "HTTP/1.1 206 Partial Content\r\nConnection: close\r\n\
                 Content-Range: bytes {from}-{}/{len}\r\n\r\n",
                len - 1
            );
            let answer = [head.as_bytes(), &clip[from..]].concat();
            std::thread::spawn(move || socket.write_all(&answer));
        }
    });
    url
}
