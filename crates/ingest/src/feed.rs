//! A call's pictures, from one connection of its camera after another.
//!
//! While the camera is away there are no frames. When it returns with the same kind of stream, frame
//! numbers go on where they stopped, so viewers and the recording stay in the same take.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use panorelay_media::sound::Sample;
use panorelay_media::{Advance, Error, Format, Input, Picture, Push, Source};
use panorelay_node::clock;
use panorelay_proto::call::CallName;
use panorelay_proto::sphere::Tile;

use crate::capacity::Grant;
use crate::connection::{Closer, Connection};
use crate::params::params;
use crate::registry::Registry;
use crate::status::CallState;

/// How long `advance` waits for a connection before it lets the publisher do its other work.
const CONNECTION_WAIT: Duration = Duration::from_secs(1);
/// How long a new connection may take over its first picture.
const FIRST_PICTURE_TIMEOUT: Duration = Duration::from_secs(30);
/// Frame rates are estimated, so two that are this close are taken to be the same.
const FPS_TOLERANCE: f64 = 0.05;

/// A connection that has given a picture.
pub struct Stream {
    input: Input,
    closer: Closer,
    /// What it may be tiled at.
    pub grant: Grant,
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
        let Connection { container, reader, closer } = connection;
        let open = || {
            let unusable = |error: Error| ("stream", error.to_string());
            let push = Push::probe(container, reader).map_err(unusable)?;
            let mut grant = registry.reserve(call, push.found()).map_err(|why| ("busy", why))?;
            if let Some(fps) = fps.filter(|fps| (fps / grant.fps - 1.0).abs() < FPS_TOLERANCE) {
                grant.fps = fps;
            }
            let mut input = push.decode(grant.fps).map_err(unusable)?;
            input.check_lenses(registry.config.tiling.fisheye_fov_deg).map_err(unusable)?;
            Ok((input, grant))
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
                Some(Self { input, closer, grant })
            }
            Err((cause, why)) => {
                registry.give_up(call, &closer, cause, &why);
                None
            }
        }
    }

    fn can_continue(&self, earlier: &Self) -> bool {
        let kind = |it: &Self| (it.input.size(), it.input.has_sound(), it.grant.fps);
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
            is_live,
            last_picture,
            format: None,
            successor,
        }
    }

    /// Moves to the camera's newest connection, if it has another. False if that needs a new take.
    fn follow_camera(&mut self) -> bool {
        let wait = if self.is_connected { Duration::ZERO } else { CONNECTION_WAIT };
        let Some(connection) = self.registry.next_connection(&self.call, wait) else { return true };
        self.is_connected = false;
        match Stream::open(&self.registry, &self.call, connection, Some(self.stream.grant.fps)) {
            Some(mut stream) if stream.can_continue(&self.stream) => {
                if let Some(format) = &self.format {
                    stream.input.prepare(format);
                }
                (self.stream, self.is_connected) = (stream, true);
                true
            }
            Some(stream) => self.successor.send(stream).is_err(),
            None => true,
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

    fn prepare(&mut self, format: &Format) {
        self.format = Some(*format);
        self.stream.input.prepare(format);
    }

    fn advance(&mut self) -> Result<Advance, Error> {
        if !self.follow_camera() {
            return Ok(Advance::Ended);
        }
        if self.is_connected {
            match self.stream.input.advance() {
                Ok(Advance::Frame) => {
                    self.last_picture = Instant::now();
                    self.set_live(true);
                    return Ok(Advance::Frame);
                }
                Ok(Advance::Stalled) => {}
                Ok(Advance::Ended) => {
                    self.stream.closer.close("the stream has ended");
                    self.is_connected = false;
                }
                Err(error) => {
                    self.registry.give_up(
                        &self.call,
                        &self.stream.closer,
                        "stream",
                        &error.to_string(),
                    );
                    self.is_connected = false;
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
}
