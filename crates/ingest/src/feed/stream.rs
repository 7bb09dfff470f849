//! One connection of a camera, with the decoder and the cores that it has at present.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use panorelay_media::{Error, Input, JumpAhead, Push, Sequel, Size, Source};
use panorelay_proto::call::CallName;
use panorelay_proto::recording::StreamId;
use panorelay_publisher::new_stream_id;

use crate::capacity::Grant;
use crate::closer::{Trouble, Verdict};
use crate::connection::{Closer, Connection, DRAINING, Fit, NO_ROOM, WITHDRAWN};
use crate::key::Admission;
use crate::registry::{Registry, Stop};

/// How long a stream that is being opened may send nothing, and how many times that its first picture may take.
const OPENING_TIMEOUT: Duration = Duration::from_secs(15);
const OPENING_ROUNDS: u32 = 5;
/// How long a silent connection stays open after its call has ended. A camera's TCP gives up in that time.
pub const SILENCE_TIMEOUT: Duration = Duration::from_secs(15 * 60);
/// A camera that returns slower by up to this share of its rate goes on in its take.
const MAX_SLOWDOWN: f64 = 0.05;

/// Why a connection is given up: the cause that is counted, and words for people.
type Failure = (&'static str, String);

/// The cause where this machine cannot run a decoder, which says nothing of the stream. It is counted as `stream`.
const NO_DECODER: &str = "decoder";

fn unusable(error: Error) -> Failure {
    let is_own = matches!(error, Error::NoFfmpeg | Error::Io(_));
    (if is_own { NO_DECODER } else { "stream" }, error.to_string())
}

/// A connection that has given a picture.
pub struct Stream {
    pub input: Input,
    pub closer: Closer,
    pub admission: Admission,
    /// What it may be tiled at.
    pub grant: Grant,
    /// Whether that allows for converting its pictures.
    pub is_converted: bool,
    /// Whether it goes on with the connection of an earlier one.
    pub is_sequel: bool,
    /// Whether the connection before its own was never played.
    pub follows_gap: bool,
    /// Whether it has sent nothing for so long that its call has ended.
    pub is_silent: bool,
    /// Its rate before any thinning.
    pub camera_fps: f64,
    /// Shared by all takes of its call that are being encoded, which it counts.
    pub backlogs: Arc<()>,
}

impl Stream {
    /// Probes a connection, reserves cores for it and starts decoding, at `fps` if that is about its
    /// own rate. A connection that fails is closed with the reason.
    pub fn open(
        registry: &Arc<Registry>,
        call: &CallName,
        connection: Connection,
        fps: Option<f64>,
    ) -> Option<Self> {
        let (closer, admission) = (connection.closer.clone(), connection.admission.clone());
        let opening =
            Opening { registry, call, closer, admission, fit: connection.fit, is_sequel: false };
        let follows_gap = connection.follows_gap;
        let opened = std::thread::scope(|scope| {
            let ((_running, done), closer) = (mpsc::channel::<()>(), &opening.closer);
            scope.spawn(move || {
                if is_too_slow(&done, closer) {
                    closer.judge(Verdict::Unusable);
                    registry.give_up(
                        call,
                        closer,
                        "stream",
                        "the camera connected, but sent no picture",
                    );
                }
            });
            match connection.read() {
                Ok(stream) => opening.decode(Push::resume(stream), fps),
                Err((input, camera_fps)) => Ok((*input, camera_fps)),
            }
        });
        let stream = opening.finish(opened)?;
        registry.update(call, |status| status.problem = None);
        Some(Self { follows_gap, ..stream })
    }

    /// Goes on with the same connection, if its input has ended only because the stream has changed.
    pub fn sequel(&mut self, registry: &Arc<Registry>, call: &CallName) -> Option<Self> {
        let opening = self.opening(registry, call);
        if let Some(rest) = self.input.rest() {
            return opening.finish(Ok((rest, self.camera_fps)));
        }
        let sequel = self.input.sequel()?;
        if let repeated_s @ 1.0.. = sequel.repeated_s() {
            tracing::warn!(%call, "sound came late: the picture stands still for {repeated_s:.0} s");
        }
        let opened = opening.decode(Push::resume(sequel), Some(self.grant.fps));
        if opened.is_err() {
            registry.note_loss(call, "its stream changed, and could not be decoded any further");
        }
        opening.finish(opened)
    }

    /// Ends one that has stalled, and returns its connection to be [awaited](Self::await_return).
    pub fn split_off(&mut self) -> Self {
        let (closer, admission) = (self.closer.clone(), self.admission.clone());
        let (input, backlogs) = (self.input.split_off(), Arc::default());
        Self { input, closer, admission, backlogs, is_silent: true, ..*self }
    }

    /// Waits for a silent camera to send what it has held back, unless it connects anew or the call is stopped.
    pub fn await_return(mut self, registry: &Arc<Registry>, call: &CallName) -> Option<Self> {
        let began = Instant::now();
        while self.input.stays_silent() {
            if registry.is_draining() {
                // A front keeps the camera's connection, and gives what comes later to another tiler.
                self.closer.close(DRAINING);
            }
            (!self.closer.is_closed() && began.elapsed() < SILENCE_TIMEOUT).then_some(())?;
            if !self.admission.holds(&*registry.config.keys, &registry.config.terms) {
                registry.give_up(call, &self.closer, "key", WITHDRAWN);
                return None;
            }
        }
        // Its viewers have been told of an end, so this is no part of the same recording.
        self.input.log().into_iter().for_each(|log| log.rename(new_stream_id()));
        (registry.stop_of(call) != Some(Stop::End)).then(|| self.sequel(registry, call))?
    }

    /// Begins to open its stream at the camera's present, if viewers should jump there.
    pub fn start_jump(
        &mut self,
        jump: &mut JumpAhead<f64>,
        registry: &Arc<Registry>,
        call: &CallName,
    ) {
        let Some(edge) = self.input.live_edge() else { return };
        tracing::info!(%call, "{:.0} s behind its camera: viewers jump ahead", self.input.behind_s());
        let (registry, call, grant) = (registry.clone(), call.clone(), self.grant);
        let (closer, admission) = (self.closer.clone(), self.admission.clone());
        jump.start(edge, move |edge| {
            let opening = Opening::of_sequel(&registry, &call, closer, admission);
            let opened = opening.decode(Push::resume(edge), Some(grant.fps));
            opened.inspect_err(|(_, why)| tracing::warn!(%call, why, "cannot jump ahead")).ok()
        });
    }

    /// Goes on from there, once that is open. This one keeps what comes before.
    pub fn overtaker(
        &mut self,
        jump: &mut JumpAhead<f64>,
        registry: &Arc<Registry>,
        call: &CallName,
    ) -> Option<Self> {
        let Some(opened) = jump.take(&self.input) else {
            if !jump.is_under_way() {
                registry.restore(call, self.grant);
            }
            return None;
        };
        let mut live = self.opening(registry, call).finish(Ok(opened))?;
        live.input.overtake(&mut self.input);
        Some(live)
    }

    /// Has a backlog go on through a change of its stream, in its take and without cores of its own.
    /// False at its end.
    pub fn continue_backlog(&mut self, registry: &Arc<Registry>) -> Result<bool, Error> {
        let sequel =
            |it: &mut Self| it.input.sequel().map(|rest| it.decode_backlog(rest, registry));
        let next = self.input.rest().map(Ok).or_else(|| sequel(self));
        Ok(next.transpose()?.map(|next| self.input = next).is_some())
    }

    /// Has a backlog go on with another decoder, since its own has failed with this `error`. Its log is the live
    /// take's too, so nothing else would record it before the connection ends.
    pub fn resume_backlog(&mut self, registry: &Registry, error: Error) -> Result<(), Error> {
        let Some(rest) = self.input.after_failure() else { return Err(error) };
        let call = &self.admission.key.call;
        tracing::warn!(%call, %error, "the decoder of a backlog has failed: starting another");
        self.input = self.decode_backlog(rest, registry)?;
        Ok(())
    }

    fn decode_backlog(&self, rest: Sequel, registry: &Registry) -> Result<Input, Error> {
        let mut push = Push::resume(rest)?;
        push.set_optics(registry.optics(&self.admission.key.call));
        push.decode(self.grant.fps)
    }

    /// Reserves more cores, as far as they are free, if its pictures have come to need converting.
    pub fn review_cores(&mut self, registry: &Registry, call: &CallName) {
        if self.input.is_converted()
            && !std::mem::replace(&mut self.is_converted, true)
            && let Ok(grant) =
                registry.reserve(call, self.input.size(), self.camera_fps, true, true)
        {
            self.grant.cores = grant.cores.max(self.grant.cores);
            registry.restore(call, self.grant);
        }
    }

    /// Whether its stream key asks for a recording.
    pub fn is_recorded(&self) -> bool {
        self.admission.records()
    }

    /// The stream that it is part of, if it is recorded.
    pub fn id(&self) -> Option<StreamId> {
        self.input.account().setup()?.stream
    }

    /// Whether it can go on in the take of an `earlier` one.
    pub fn can_follow(&self, earlier: &Self) -> bool {
        let kind = |it: &Self| (it.input.has_sound(), it.grant.fps, it.is_recorded(), it.id());
        let has_room = match self.is_sequel {
            true => {
                self.grant.width <= earlier.grant.width || self.input.can_follow(&earlier.input)
            }
            // That peer may yet have its stream tiled elsewhere, and only a new take outranks that.
            false if earlier.closer.is_from_peer() => false,
            // What that one has left is recorded from the spool, in a take which must come between.
            false if earlier.is_recorded() && earlier.input.account().has_live_rest() => false,
            false => {
                self.input.size() == earlier.input.size() && self.grant.width >= earlier.grant.width
            }
        };
        kind(self) == kind(earlier) && has_room && !self.follows_gap
    }

    fn opening<'a>(&self, registry: &'a Arc<Registry>, call: &'a CallName) -> Opening<'a> {
        Opening::of_sequel(registry, call, self.closer.clone(), self.admission.clone())
    }
}

/// A stream that has yet to give a picture.
struct Opening<'a> {
    registry: &'a Arc<Registry>,
    call: &'a CallName,
    closer: Closer,
    admission: Admission,
    fit: Fit,
    is_sequel: bool,
}

impl<'a> Opening<'a> {
    /// That of another decoder for a connection which has had one.
    fn of_sequel(
        registry: &'a Arc<Registry>,
        call: &'a CallName,
        closer: Closer,
        admission: Admission,
    ) -> Self {
        Self { registry, call, closer, admission, fit: Fit::Any, is_sequel: true }
    }

    fn reserve(&self, size: Size, camera_fps: f64, is_converted: bool) -> Result<Grant, Failure> {
        let grant =
            self.registry.reserve(self.call, size, camera_fps, is_converted, self.fit == Fit::Any);
        let full_width = size.width.min(self.registry.max_width(self.call));
        if self.fit == Fit::Full && !grant.as_ref().is_ok_and(|it| it.width >= full_width) {
            return Err(("passed_on", NO_ROOM.into()));
        }
        grant.map_err(|why| ("busy", why))
    }

    /// Starts a decoder, at the `take_fps` if it can. Also returns the camera's own rate.
    fn decode(
        &self,
        push: Result<Push, Error>,
        take_fps: Option<f64>,
    ) -> Result<(Input, f64), Failure> {
        let mut push = push.map_err(unusable)?;
        let camera_fps = push.found().fps;
        let fps = self.reserve(push.found().size, camera_fps, false)?.fps;
        let is_near =
            |&it: &f64| (it / fps - 1.0).abs() < MAX_SLOWDOWN && push.fits(it) == push.fits(fps);
        let fps = take_fps.filter(is_near).unwrap_or(fps);
        push.set_optics(self.registry.optics(self.call));
        push.set_recorded(self.admission.records());
        Ok((push.decode(fps).map_err(unusable)?, camera_fps))
    }

    fn demand_all(&self, input: &Input) {
        if self.admission.records() {
            self.registry.demand_all(self.call, input.account());
        }
    }

    /// Reserves cores for the size that pictures have turned out to have, or closes the connection.
    fn finish(mut self, opened: Result<(Input, f64), Failure>) -> Option<Stream> {
        let granted = opened.and_then(|(input, camera_fps)| {
            // Its take would put out the camera that has the new key, so it is recorded from the spool.
            if !self.admission.holds(&*self.registry.config.keys, &self.registry.config.terms) {
                self.demand_all(&input);
                return Err(("key", WITHDRAWN.into()));
            }
            let is_converted = input.is_converted();
            let grant = self.reserve(input.size(), camera_fps, is_converted)?;
            let grant = Grant { fps: input.fps(), ..grant };
            self.demand_all(&input);
            Ok((input, camera_fps, grant, is_converted))
        });
        let Self { registry, call, closer, admission, is_sequel, .. } = self;
        if matches!(granted, Err(("stream" | NO_DECODER, _))) && !closer.is_closed() {
            closer.note_trouble(Trouble::Decoder);
        }
        closer.judge(match granted {
            Ok(_) => Verdict::Accepted,
            // One that has been cut off may have ended before its first picture for that alone.
            Err(_) if closer.is_closed() => Verdict::Pending,
            Err(("stream", _)) => Verdict::Unusable,
            Err(("busy", _)) => Verdict::Busy,
            Err(_) => Verdict::Pending,
        });
        let give_up = |(cause, why): Failure| {
            registry.give_up(
                call,
                &closer,
                if cause == NO_DECODER { "stream" } else { cause },
                &why,
            );
        };
        let (input, camera_fps, grant, is_converted) = granted.map_err(give_up).ok()?;
        Some(Stream {
            is_converted,
            input,
            closer,
            admission,
            grant,
            camera_fps,
            is_sequel,
            follows_gap: false,
            is_silent: false,
            backlogs: Arc::default(),
        })
    }
}

/// Waits until `done` is closed. True if the camera falls silent before that, or takes too long.
fn is_too_slow(done: &mpsc::Receiver<()>, closer: &Closer) -> bool {
    for _ in 0..OPENING_ROUNDS {
        let before = closer.written_bytes();
        if done.recv_timeout(OPENING_TIMEOUT) != Err(mpsc::RecvTimeoutError::Timeout) {
            return false;
        }
        if closer.written_bytes() == before {
            break;
        }
    }
    true
}
