//! A call's pictures, from one connection of its camera after another.
//!
//! While the camera is away there are no frames. When it returns with the same kind of stream, frame
//! numbers go on where they stopped, so viewers and the recording stay in the same take.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use panorelay_media::sound::Sample;
use panorelay_media::{Advance, Error, Format, Input, Losses, Origin, Picture, Push, Source};
use panorelay_node::clock;
use panorelay_proto::call::CallName;
use panorelay_proto::sphere::Tile;

use crate::capacity::Grant;
use crate::catch_up::CatchUp;
use crate::connection::{Closer, Connection, Gauge};
use crate::key::Admission;
use crate::params::params;
use crate::registry::{LOSS_NOTICE, Refusal, Registry, Stop};
use crate::status::CallState;

/// How long `advance` waits for a connection before it lets the publisher do its other work.
const CONNECTION_WAIT: Duration = Duration::from_secs(1);
/// How long a new connection may take over its first picture.
const FIRST_PICTURE_TIMEOUT: Duration = Duration::from_secs(30);
/// How long what has arrived on a connection may go on playing, once a newer one is waiting.
const PLAY_OUT: Duration = Duration::from_secs(10);
/// How long is then spent on counting the pictures that are left.
const COUNT_WITHIN: Duration = Duration::from_secs(1);
/// The least rate at which a drain plays the rest of a camera that it has cut off: that of any stream.
const LEAVING_FPS: f64 = 30.0;
/// Frame rates are estimated, so two that are this close are taken to be the same.
const FPS_TOLERANCE: f64 = 0.05;

/// Why a connection is given up: the cause that is counted, and words for people.
type Failure = (&'static str, String);

fn unusable(error: Error) -> Failure {
    ("stream", error.to_string())
}

/// A connection that has given a picture.
pub struct Stream {
    input: Input,
    closer: Closer,
    gauge: Gauge,
    admission: Admission,
    /// What it may be tiled at.
    pub grant: Grant,
    /// Whether it goes on with the connection of an earlier one.
    pub is_sequel: bool,
}

impl Stream {
    /// Probes a connection, reserves cores for it and starts decoding, at `fps` if that is about its
    /// own rate. A connection that fails is closed with the reason.
    pub fn open(
        registry: &Registry,
        call: &CallName,
        connection: Connection,
        fps: Option<f64>,
    ) -> Option<Self> {
        let Connection { container, admission, reader, closer, gauge } = connection;
        Self::start(registry, call, closer, gauge, admission, || {
            let arrivals = reader.arrivals();
            let mut push = Push::probe_timed(container, reader, arrivals).map_err(unusable)?;
            let mut grant = registry
                .reserve(call, push.found().size, push.found().fps, false)
                .map_err(|why| ("busy", why))?;
            if let Some(fps) = fps.filter(|fps| (fps / grant.fps - 1.0).abs() < FPS_TOLERANCE) {
                grant.fps = fps;
            }
            // Skipping would gain nothing for a connection that is only being played out.
            if registry.stop_of(call) == Some(Stop::HandOver) || registry.has_connection(call) {
                push.skip_nothing();
            }
            Ok((push, grant))
        })
    }

    /// Goes on with the same connection, if its input has ended only because the stream has changed.
    fn sequel(&mut self, registry: &Registry, call: &CallName) -> Option<Self> {
        let sequel = self.input.sequel()?;
        if let repeated_s @ 1.0.. = sequel.repeated_s() {
            tracing::warn!(%call, "sound came late: {repeated_s:.0} s are shown again");
        }
        let (closer, gauge) = (self.closer.clone(), self.gauge.clone());
        let stream = Self::start(registry, call, closer, gauge, self.admission.clone(), || {
            let push = Push::resume(sequel).map_err(unusable)?;
            let grant = registry
                .reserve(call, push.found().size, push.found().fps, true)
                .map_err(|why| ("busy", why))?;
            Ok((push, grant))
        });
        if stream.is_none() {
            registry.note_loss(call, "its stream changed, and could not be decoded any further");
        }
        stream.map(|stream| Self { is_sequel: true, ..stream })
    }

    fn start(
        registry: &Registry,
        call: &CallName,
        closer: Closer,
        gauge: Gauge,
        admission: Admission,
        probe: impl FnOnce() -> Result<(Push, Grant), Failure>,
    ) -> Option<Self> {
        let open = || {
            let (mut push, grant) = probe()?;
            push.set_lenses(registry.config.tiling.fisheye_fov_deg);
            let input = push.decode(grant.fps).map_err(unusable)?;
            Ok::<_, Failure>((input, grant))
        };
        let opened = std::thread::scope(|scope| {
            let ((_opening, done), closer) = (mpsc::channel::<()>(), &closer);
            scope.spawn(move || {
                if done.recv_timeout(FIRST_PICTURE_TIMEOUT) == Err(mpsc::RecvTimeoutError::Timeout)
                {
                    registry.give_up(
                        call,
                        closer,
                        "stream",
                        "the camera connected, but sent no picture",
                    );
                }
            });
            open()
        });
        match opened {
            Ok((input, grant)) => {
                registry.update(call, |status| status.problem = None);
                Some(Self { input, closer, gauge, admission, grant, is_sequel: false })
            }
            Err((cause, why)) => {
                registry.give_up(call, &closer, cause, &why);
                None
            }
        }
    }

    /// Whether its stream key asks for a recording.
    pub fn is_recorded(&self) -> bool {
        self.admission.record
    }

    fn can_continue(&self, earlier: &Self) -> bool {
        let kind =
            |it: &Self| (it.input.size(), it.input.has_sound(), it.grant.fps, it.is_recorded());
        kind(self) == kind(earlier) && self.grant.width >= earlier.grant.width
    }
}

/// A source that outlives its connections. It ends when the camera has been away too long, or comes
/// back with another kind of stream, which is then sent to `successor`.
pub struct Feed {
    registry: Arc<Registry>,
    call: CallName,
    stream: Stream,
    is_connected: bool,
    /// Since when the connection has been played faster, to be done with it.
    hurried_at: Option<Instant>,
    catch_up: CatchUp,
    /// While the status tells of losses: when the last was, and all of them.
    losses: Option<(Instant, Losses)>,
    is_live: bool,
    last_picture: Instant,
    format: Option<Format>,
    successor: mpsc::Sender<Stream>,
}

impl Feed {
    pub fn new(
        registry: Arc<Registry>,
        call: CallName,
        stream: Stream,
        successor: mpsc::Sender<Stream>,
    ) -> Self {
        let (is_connected, is_live, last_picture) = (true, false, Instant::now());
        Self {
            registry,
            call,
            stream,
            is_connected,
            hurried_at: None,
            catch_up: CatchUp::default(),
            losses: None,
            is_live,
            last_picture,
            format: None,
            successor,
        }
    }

    /// Goes on with another stream, if one has opened. False if that needs a new take.
    fn switch(&mut self, stream: Option<Stream>) -> bool {
        match stream {
            Some(mut stream) if stream.can_continue(&self.stream) => {
                if let Some(format) = &self.format {
                    stream.input.prepare(format);
                }
                stream.grant.cores = stream.grant.cores.min(self.stream.grant.cores);
                stream.grant.width = self.stream.grant.width;
                (self.stream, self.is_connected) = (stream, true);
            }
            Some(mut stream) => {
                // The time that this take needs to end is not to be cut from the next.
                stream.input.skip_no_further();
                return self.successor.send(stream).is_err();
            }
            None => {}
        }
        self.registry.restore(&self.call, self.stream.grant);
        true
    }

    /// Lets go of the connection, with whatever of it has not been played.
    fn give_up(&mut self, cause: &'static str, why: &str) {
        self.registry.give_up(&self.call, &self.stream.closer, cause, why);
        self.is_connected = false;
    }

    /// Lets go of a connection that has lost its key, and hurries one that is to make way.
    fn review_connection(&mut self) {
        if !self.stream.admission.holds(&*self.registry.config.keys) {
            return self.give_up("key", "the stream key has been withdrawn");
        }
        let is_leaving = self.registry.stop_of(&self.call) == Some(Stop::HandOver);
        if !is_leaving && !self.registry.has_connection(&self.call) {
            return;
        }
        let min_fps = if is_leaving && self.stream.closer.is_closed() { LEAVING_FPS } else { 0.0 };
        let has_caught_up = self.stream.input.hurry(min_fps);
        let hurried = self.hurried_at.get_or_insert_with(Instant::now).elapsed();
        let is_overdue = match is_leaving {
            true => self.catch_up.is_hopeless(hurried, self.stream.gauge.is_full()),
            false => hurried > PLAY_OUT,
        };
        if is_leaving && (has_caught_up || is_overdue) {
            // Not sooner: once the camera has begun a take elsewhere, the rest of this is only recorded.
            self.stream.closer.close(&Refusal::Draining.to_string());
        } else if is_overdue {
            let (pictures, has_more) = self.stream.input.skip_rest(COUNT_WITHIN);
            if pictures > 0 || has_more {
                let why = format!(
                    "a newer connection has taken over before all of the last had been played: \
                     {}{pictures} pictures are dropped",
                    if has_more { "at least " } else { "" }
                );
                self.registry.note_dropped(&self.call, pictures, &why);
            }
            self.is_connected = false;
        }
    }

    /// Tells of pictures and sound that are dropped, until none have been for a while.
    fn review_losses(&mut self) {
        let new = self.stream.input.take_losses();
        let dropped = new.misfits + new.undecoded;
        if new.is_empty() {
            if let Some((_, old)) = self.losses.take_if(|(at, _)| at.elapsed() > LOSS_NOTICE) {
                self.registry.update(&self.call, |status| {
                    status.problem.take_if(|problem| problem.starts_with(&old.to_string()));
                });
            }
            return;
        }
        let mut all = self.losses.map(|(_, all)| all).unwrap_or_default();
        let told = all.to_string();
        all += new;
        self.losses = Some((Instant::now(), all));
        let problem = match self.stream.input.complaints() {
            words if all.undecoded > 0 && !words.is_empty() => format!("{all} ({words})"),
            _ => all.to_string(),
        };
        if all.to_string() != told {
            tracing::warn!(call = %self.call, "{problem}");
        }
        self.registry.update(&self.call, |status| {
            (status.dropped, status.problem) = (status.dropped + dropped, Some(problem.clone()));
        });
        if new.undecoded > 0 && self.stream.input.lacks_memory() {
            // It would go on losing them. The next connection's decoder is sized for its first pictures.
            self.give_up("stream", &problem);
        }
        if dropped > 0 || !self.stream.is_recorded() {
            self.registry.note_loss(&self.call, &new.to_string());
        }
    }

    fn set_live(&mut self, is_live: bool) {
        if std::mem::replace(&mut self.is_live, is_live) != is_live {
            let state = if is_live { CallState::Live } else { CallState::Reconnecting };
            self.registry.update(&self.call, |status| status.state = state);
        }
    }
}

impl Source for Feed {
    fn fps(&self) -> f64 {
        self.stream.input.fps()
    }

    fn has_sound(&self) -> bool {
        self.stream.input.has_sound()
    }

    fn due(&self) -> Option<Instant> {
        self.stream.input.due()
    }

    fn is_urgent(&self) -> bool {
        self.catch_up.is_urgent()
    }

    fn is_cut_off(&self) -> bool {
        !self.is_connected
    }

    fn prepare(&mut self, format: &Format) {
        self.format = Some(*format);
        self.registry.set_width(&self.call, format.width);
        self.stream.input.prepare(format);
    }

    fn advance(&mut self) -> Result<Advance, Error> {
        if !self.is_connected {
            match self.registry.next_connection(&self.call, CONNECTION_WAIT) {
                Some(connection) => {
                    (self.hurried_at, self.catch_up) = (None, CatchUp::default());
                    let fps = Some(self.stream.grant.fps);
                    if !self.switch(Stream::open(&self.registry, &self.call, connection, fps)) {
                        return Ok(Advance::Ended);
                    }
                }
                None if self.registry.stop_of(&self.call).is_some() => return Ok(Advance::Ended),
                None => {}
            }
        }
        if self.is_connected {
            self.review_connection();
        }
        if self.is_connected {
            let advance = self.stream.input.advance();
            self.review_losses();
            match advance {
                Ok(Advance::Frame) => {
                    self.last_picture = Instant::now();
                    self.set_live(true);
                    let input = &self.stream.input;
                    self.registry.set_picture(&self.call, input.present_size(), input.fisheye());
                    if self.hurried_at.is_some() {
                        self.catch_up.play(self.stream.input.fps());
                    }
                    return Ok(Advance::Frame);
                }
                Ok(Advance::Stalled) => {}
                Ok(Advance::Ended) => {
                    self.is_connected = false;
                    match self.stream.sequel(&self.registry, &self.call) {
                        None => self.stream.closer.close("the stream has ended"),
                        sequel => {
                            let goes_on = self.switch(sequel);
                            return Ok(if goes_on { Advance::Stalled } else { Advance::Ended });
                        }
                    }
                }
                Err(error) => {
                    let input = &self.stream.input;
                    let why =
                        if input.lacks_memory() { input.complaints() } else { error.to_string() };
                    self.registry.note_loss(&self.call, &why);
                    self.give_up("stream", &why);
                }
            }
        }
        self.set_live(false);
        let is_gone = self.last_picture.elapsed() > clock::duration(params().reconnect_timeout);
        Ok(if is_gone { Advance::Ended } else { Advance::Stalled })
    }

    fn paint(&self, tile: Tile, picture: &mut Picture) {
        self.stream.input.paint(tile, picture);
    }

    fn sound(&self) -> &[Sample] {
        self.stream.input.sound()
    }

    fn origin(&self) -> Option<&Origin> {
        self.stream.input.origin()
    }
}
