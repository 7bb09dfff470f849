//! A call's pictures, from one connection of its camera after another.
//!
//! While the camera is away there are no frames. When it returns with the same kind of stream, frame
//! numbers go on where they stopped, so viewers and the recording stay in the same take.
//!
//! A take that falls far behind its camera is overtaken: the next begins at the camera's present, and
//! this one finishes its backlog for the recording alone.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use panorelay_media::sound::Sample;
use panorelay_media::{
    Advance, Error, Format, Input, JumpAhead, Origin, Picture, Source, StreamLog,
};
use panorelay_node::clock;
use panorelay_proto::call::CallName;
use panorelay_proto::sphere::Tile;
use panorelay_proto::units::Rate;

use crate::closer::Trouble;
use crate::params::params;
use crate::registry::{Registry, Stop};

mod holdup;
mod status;
mod stream;

pub use self::holdup::Holdup;
use self::status::FeedStatus;
pub use self::stream::{SILENCE_TIMEOUT, Stream};

/// How long `advance` waits for a connection before it lets the publisher do its other work.
const CONNECTION_WAIT: Duration = Duration::from_secs(1);
/// How many backlogs of one call may be recorded at once. Each has a decoder and an encoder.
const MAX_BACKLOGS: usize = 4;

/// A source that outlives its connections. It ends when the camera has been away too long, or comes
/// back with another kind of stream, which is then sent to `successor`. So is one that overtakes it.
pub struct Feed {
    registry: Arc<Registry>,
    call: CallName,
    stream: Stream,
    /// The decoder that is being opened at its camera's present, with the camera's frame rate.
    jump: JumpAhead<f64>,
    is_connected: bool,
    is_overtaken: bool,
    status: FeedStatus,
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
        Self {
            registry,
            call,
            stream,
            jump: JumpAhead::default(),
            is_connected: true,
            is_overtaken: false,
            status: FeedStatus::default(),
            last_picture: Instant::now(),
            format: None,
            successor,
        }
    }

    /// Has the next take go on with a stream.
    fn pass_on(&self, stream: Stream) {
        self.registry.set_between_takes(&self.call, stream.closer != self.stream.closer);
        // If the call has failed, nothing goes on.
        let _ = self.successor.send(Stream { backlogs: self.stream.backlogs.clone(), ..stream });
    }

    /// Goes on with another stream, if one has opened. False if that needs a new take.
    fn switch(&mut self, stream: Option<Stream>) -> bool {
        match stream {
            Some(stream) if stream.can_follow(&self.stream) => {
                let (&Stream { grant, is_converted, .. }, backlogs) =
                    (&self.stream, self.stream.backlogs.clone());
                (self.stream, self.is_connected) =
                    (Stream { grant, is_converted, backlogs, ..stream }, true);
                self.format.inspect(|format| self.stream.input.prepare(format));
            }
            Some(stream) => {
                self.pass_on(stream);
                return false;
            }
            None => {}
        }
        self.registry.restore(&self.call, self.stream.grant);
        true
    }

    /// Opens the next connection, if there is one or one comes within `wait`.
    fn open_next(&self, wait: Duration) -> Option<Option<Stream>> {
        let connection = self.registry.next_connection(&self.call, wait)?;
        Some(Stream::open(&self.registry, &self.call, connection, Some(self.stream.grant.fps)))
    }

    /// The stream that viewers should jump to, if this one is far behind: a newer connection's, or its own present.
    fn overtaker(&mut self) -> Option<Stream> {
        if self.jump.is_under_way() {
            return self.stream.overtaker(&mut self.jump, &self.registry, &self.call);
        }
        if !self.stream.input.is_far_behind()
            || Arc::strong_count(&self.stream.backlogs) > MAX_BACKLOGS
        {
            return None;
        }
        let newer = self.open_next(Duration::ZERO);
        match newer {
            Some(Some(_)) => {}
            Some(None) => self.registry.restore(&self.call, self.stream.grant),
            None => self.stream.start_jump(&mut self.jump, &self.registry, &self.call),
        }
        newer.flatten()
    }

    /// Notes that nothing more of its connection is played.
    fn disconnect(&mut self) {
        self.is_connected = false;
        if self.jump.abandon() {
            self.registry.restore(&self.call, self.stream.grant);
        }
    }

    /// Lets go of the connection, with whatever of it has not been played.
    fn give_up(&mut self, cause: &'static str, why: &str) {
        self.registry.give_up(&self.call, &self.stream.closer, cause, why);
        self.disconnect();
    }

    /// The same, since its decoder has failed. A front then tries another tiler.
    fn fail(&mut self, why: &str) {
        if !self.stream.closer.is_closed() {
            self.stream.closer.note_trouble(Trouble::Decoder);
        }
        self.give_up("stream", why);
    }

    /// Closes a connection that has lost its key or is to make way, and hurries what it has brought.
    fn review_connection(&mut self) {
        if !self.stream.admission.holds(&*self.registry.config.keys, &self.registry.config.terms) {
            self.give_up("key", crate::connection::WITHDRAWN);
            // What came while the key was good is still recorded.
            self.is_connected = self.stream.is_recorded();
            return self.stream.input.hurry(Input::BACKLOG_FPS);
        }
        let farewell = self.registry.stop_of(&self.call).and_then(Stop::farewell);
        let is_leaving = farewell.inspect(|why| self.stream.closer.close(why)).is_some();
        if is_leaving || self.registry.has_connection(&self.call) {
            self.stream.input.hurry(Input::BACKLOG_FPS);
        }
    }

    /// Waits for the input, and tells of what it has lost meanwhile.
    fn advance_input(&mut self) -> Result<Advance, Error> {
        let advance = self.stream.input.advance();
        let new = self.stream.input.take_losses();
        let problem = self.status.see_losses(&self.registry, &self.call, &self.stream.input, new);
        if let Some(problem) = problem.filter(|_| new.undecoded > 0 || !self.stream.is_recorded()) {
            self.registry.note_loss(&self.call, &new.to_string());
            if self.stream.input.lacks_memory() {
                // It would go on losing them. The next connection's decoder is sized for its first pictures.
                self.fail(&problem);
            }
        }
        advance
    }

    fn advance_backlog(&mut self) -> Result<Advance, Error> {
        loop {
            self.stream.input.hurry(Input::BACKLOG_FPS);
            match self.advance_input() {
                Ok(Advance::Ended) if self.stream.continue_backlog(&self.registry)? => {}
                Ok(advance) => return Ok(advance),
                Err(error) => self.stream.resume_backlog(&self.registry, error)?,
            }
            self.format.inspect(|format| self.stream.input.prepare(format));
        }
    }

    /// Waits for the connection's next frame. None if it has stalled, or is over.
    fn advance_connection(&mut self) -> Option<Advance> {
        if let Some(live) = self.overtaker() {
            self.pass_on(live);
            self.is_overtaken = true;
            return Some(Advance::Overtaken);
        }
        match self.advance_input() {
            Ok(Advance::Frame) => {
                self.last_picture = Instant::now();
                self.stream.review_cores(&self.registry, &self.call);
                self.status.see_frame(&self.registry, &self.call, &self.stream.input);
                return Some(Advance::Frame);
            }
            Ok(Advance::Stalled | Advance::Overtaken) => {}
            Ok(Advance::Ended) => {
                self.disconnect();
                if let sequel @ Some(_) = self.stream.sequel(&self.registry, &self.call) {
                    return Some(if self.switch(sequel) {
                        Advance::Stalled
                    } else {
                        Advance::Ended
                    });
                }
                self.log().into_iter().for_each(|log| log.note_played_out());
                self.stream.closer.close("the stream has ended");
            }
            Err(error) => {
                let input = &self.stream.input;
                let why = if input.lacks_memory() { input.complaints() } else { error.to_string() };
                self.registry.note_loss(&self.call, &why);
                self.fail(&why);
            }
        }
        None
    }
}

impl Source for Feed {
    fn fps(&self) -> f64 {
        self.stream.input.fps()
    }

    fn has_sound(&self) -> bool {
        self.stream.input.has_sound()
    }

    fn stream_time_s(&self) -> Option<f64> {
        self.stream.input.stream_time_s()
    }

    fn bitrate(&self) -> Option<Rate> {
        self.stream.input.bitrate()
    }

    fn original(&self) -> Option<&panorelay_media::Original> {
        self.stream.input.original()
    }

    fn due(&self) -> Option<Instant> {
        self.stream.input.due()
    }

    fn prepare(&mut self, format: &Format) {
        self.registry.set_width(&self.call, format.width);
        self.stream.input.prepare(self.format.insert(*format));
    }

    fn advance(&mut self) -> Result<Advance, Error> {
        if self.is_overtaken {
            return self.advance_backlog().or_else(|error| {
                tracing::warn!(call = %self.call, %error, "the rest of a backlog is left to the spool");
                Ok(Advance::Ended)
            });
        }
        if !self.is_connected {
            let goes_on = match self.open_next(CONNECTION_WAIT) {
                Some(stream) => self.switch(stream),
                None => self.registry.stop_of(&self.call).is_none(),
            };
            if !goes_on {
                return Ok(Advance::Ended);
            }
        }
        if self.is_connected {
            self.review_connection();
        }
        if let Some(advance) = self.is_connected.then(|| self.advance_connection()).flatten() {
            return Ok(advance);
        }
        self.status.set_live(&self.registry, &self.call, false);
        let is_gone = self.last_picture.elapsed() > clock::duration(params().reconnect_timeout);
        if is_gone && self.is_connected {
            let silent = self.stream.split_off();
            self.pass_on(silent);
        }
        Ok(if is_gone { Advance::Ended } else { Advance::Stalled })
    }

    fn paint(&self, tile: Tile, picture: &mut Picture) {
        self.stream.input.paint(tile, picture);
    }

    fn sound(&self) -> &[Sample] {
        self.stream.input.sound()
    }

    fn sound_ahead(&self) -> &[Sample] {
        self.stream.input.sound_ahead()
    }

    fn origin(&self) -> Option<&Origin> {
        self.stream.input.origin()
    }

    fn log(&self) -> Option<&Arc<StreamLog>> {
        self.stream.input.log()
    }

    fn end_after_backlog(&mut self) -> bool {
        // A closed connection ends by itself, after whatever is still on its way to the decoder.
        let is_closed = self.stream.closer.is_closed();
        self.is_overtaken =
            self.is_connected && (is_closed || self.stream.input.end_after_backlog());
        self.is_overtaken
    }
}
