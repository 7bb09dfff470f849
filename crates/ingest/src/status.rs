//! What an ingest says about itself.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use panorelay_control::events::event::ProblemKind;
use panorelay_media::{Fisheye, Size, StreamLog};
use panorelay_proto::call::CallName;
use serde::{Deserialize, Serialize, Serializer};
use utoipa::ToSchema;

use crate::feed::Holdup;

/// How long the status tells of pictures or sound that were dropped.
pub const LOSS_NOTICE: Duration = Duration::from_secs(60);

/// With fewer free cores than this, no stream is worth probing.
const MIN_FREE_CORES: f64 = 0.25;

/// The answer to `GET /status`.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Status {
    /// Whether it refuses new calls.
    pub draining: bool,
    /// The cores that it may keep busy.
    pub cores: f64,
    /// The cores that the other ingests of its pool have for new calls.
    pub peers_free_cores: f64,
    /// The running calls, and those that ended in the last hour.
    pub calls: BTreeMap<CallName, CallStatus>,
    /// The calls that it decodes, in order to take over from their tilers.
    pub standbys: Vec<StandbyStatus>,
    /// How often it has taken a call over as its standby, since the start.
    pub takeovers: u64,
    /// Connections admitted since the start, by protocol.
    pub connections: BTreeMap<&'static str, u64>,
    /// Connections refused or given up since the start, by cause: `key`, `draining`, `busy`, `stream`, or
    /// `passed_on` to a peer.
    pub refusals: BTreeMap<&'static str, u64>,
}

/// A call that an ingest stands by for.
#[derive(Clone, Debug, Serialize)]
pub struct StandbyStatus {
    /// Its name.
    pub call: CallName,
    /// The spare cores that decoding it takes.
    pub cores: f64,
    /// Whether it has caught up with the camera, and could take over at once.
    #[serde(rename = "warm")]
    pub is_warm: bool,
}

/// One call.
#[derive(Clone, Debug, Default, Serialize, ToSchema)]
#[schema(as = Camera)]
pub struct CallStatus {
    /// How it stands.
    pub state: CallState,
    /// The latest connection's protocol: `rtmp`, `rtmps` or `srt`.
    pub protocol: &'static str,
    /// The size and frame rate of the camera's stream, once they are known.
    #[schema(value_type = Option<String>)]
    pub input: Option<Incoming>,
    /// The pixels around the horizon that it is tiled at now. 0 until it is.
    pub width: usize,
    /// The cores set aside for it.
    pub cores: f64,
    /// The most viewers that have looked at one tile.
    #[serde(skip)]
    pub most_viewers: u32,
    /// Connections after the first.
    pub reconnects: u64,
    /// Frames published.
    pub frames: u64,
    /// How many of them are saved, if it is recorded.
    pub saved: Option<u64>,
    /// How many frames wait in the spool, those from before a restart included. 0 while saving keeps up.
    pub spooled: usize,
    /// Pictures that are damaged or in no frame, other than those of a frame rate that is thinned.
    pub dropped: u64,
    /// How many seconds of stream have arrived and are not yet published live.
    pub behind_s: f64,
    /// The share of real time at which the stream arrives, while that is too little. `problem` says so.
    #[serde(skip)]
    pub slowed_to: Option<f64>,
    /// What of the camera's own delays the call. `problem` says so.
    #[serde(skip)]
    pub holdup: Option<Holdup>,
    /// The latest faults of the camera's timestamps, for people, oldest first.
    pub jumps: Vec<String>,
    /// All that is wrong with it, for people, until that is put right.
    pub problem: Option<String>,
    /// The parts of that for a running call, each with its kind.
    #[serde(skip)]
    pub problems: Vec<(ProblemKind, String)>,
    /// Whether `problem` tells of pictures that were damaged on their way here.
    #[serde(skip)]
    pub is_damaged: bool,
    /// Whether the ingest only has its camera's connection, and finds no tiler for it.
    #[serde(skip)]
    pub is_untiled: bool,
}

/// What a camera sends at present. It is written as `3840x1920 at 30 frames/s`.
#[derive(Clone, Copy, Debug)]
pub struct Incoming {
    /// The size of one eye's sphere.
    pub size: Size,
    /// Pictures a second, before any are thinned out.
    pub fps: f64,
}

impl Serialize for Incoming {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&format_args!("{} at {:.0} frames/s", self.size, self.fps))
    }
}

/// How a call stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, ToSchema)]
#[schema(as = CameraState)]
#[serde(rename_all = "lowercase")]
pub enum CallState {
    /// A camera is connected, and no relay has had its picture yet.
    Starting,
    /// Pictures are being published.
    Live,
    /// They have stopped, and the call is kept open for the camera.
    Reconnecting,
    /// It is over.
    #[default]
    Ended,
}

/// What may be wrong with a running call, besides what its stream has reported.
#[derive(Default)]
pub(crate) struct Troubles {
    /// Whether a relay has the call. None until the first has.
    pub is_carried: Option<bool>,
    /// What is wrong with the recording, until frames are saved again.
    pub warning: Option<String>,
    /// The width that its owner and this ingest allow. Being narrowed to that is as it should be.
    pub max_width: usize,
    /// What was last said to be wrong on the way from its camera, and when.
    pub notices: BTreeMap<Notice, (Instant, String)>,
    /// The width that it has the cores for.
    pub granted_width: usize,
    pub fisheye: Option<Fisheye>,
}

/// What a front can know to be wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Notice {
    /// The camera's connection has broken off.
    BrokenOff,
    /// It loses packets or pictures.
    Loss,
    /// The front cannot spool the stream.
    Spool,
    /// The call lacks the standby that it asks for.
    NoStandby,
}

impl Troubles {
    /// All that is wrong with a call, worst first. What is only a risk has no kind, and makes no event.
    pub fn problems(&self, call: &CallStatus) -> Vec<(Option<ProblemKind>, String)> {
        let outage = "no relay answers: viewers have no picture, and nothing is being saved";
        let wanted = call.input.map_or(0, |input| input.size.width).min(self.max_width);
        let narrowing = (1..wanted).contains(&call.width).then(|| {
            let why = match call.width < self.granted_width {
                true => "encoding cannot keep up",
                false => "too few of the server's cores were free",
            };
            format!("the picture is lowered from {wanted} to {} wide, because {why}", call.width)
        });
        let notice = |about| {
            let recent = self.notices.get(&about).filter(|(at, _)| at.elapsed() <= LOSS_NOTICE);
            recent.map(|(_, why)| why.clone())
        };
        let loss = notice(Notice::Loss);
        // A stream of which much is lost seems slow too, and the loss names its own cause.
        let slowness = call.slowed_to.filter(|_| call.state == CallState::Live && loss.is_none()).map(|speed| {
            format!(
                "the stream arrives at {:.0}% of its speed, so the picture falls behind: lower the camera's bitrate",
                100.0 * speed
            )
        });
        let holdup = call.holdup.filter(|_| call.state == CallState::Live && slowness.is_none());
        let thin_if =
            |is_thin, otherwise| if is_thin { ProblemKind::ThinUplink } else { otherwise };
        let problems = [
            (ProblemKind::NoRelay, (self.is_carried == Some(false)).then(|| outage.into())),
            (thin_if(call.is_damaged, ProblemKind::Stream), call.problem.clone()),
            (ProblemKind::Recording, self.warning.clone()),
            (thin_if(call.slowed_to.is_some(), ProblemKind::Connection), loss),
            (ProblemKind::Connection, notice(Notice::BrokenOff)),
            (ProblemKind::ThinUplink, slowness),
            (
                thin_if(matches!(holdup, Some(Holdup::Bitrate(_))), ProblemKind::Stream),
                holdup.map(|it| it.to_string()),
            ),
            (ProblemKind::Stream, self.fisheye.map(|guess| guess.to_string())),
            (ProblemKind::ShortTiler, narrowing),
        ];
        let risks = [Notice::Spool, Notice::NoStandby].map(|about| (None, notice(about)));
        let all = problems.map(|(kind, words)| (Some(kind), words)).into_iter().chain(risks);
        all.filter_map(|(kind, words)| Some((kind, words?))).collect()
    }
}

/// What is wrong with the log that a front keeps of a stream which a peer tiles.
pub(crate) fn spool_problem(log: &StreamLog) -> Option<String> {
    let risk = "the loss of the call's tiler could lose input, since the ingest that has the camera cannot spool it";
    log.problem().map(|why| format!("{risk}: {why}"))
}

impl Status {
    /// Whether it takes new cameras.
    pub fn is_ready(&self) -> bool {
        !self.draining && self.free_cores() + self.peers_free_cores > 0.0
    }

    /// The cores that it has for new calls.
    pub fn free_cores(&self) -> f64 {
        let free = self.cores - self.busy_cores();
        if self.draining || free < MIN_FREE_CORES { 0.0 } else { free }
    }

    /// The cores set aside for all calls.
    pub fn busy_cores(&self) -> f64 {
        self.calls.values().map(|call| call.cores).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_has_happened_to_the_cameras_connection_is_blamed_on_that() {
        let kinds_of = |about| {
            let notices = BTreeMap::from([(about, (Instant::now(), "words".into()))]);
            let problems =
                Troubles { notices, ..Troubles::default() }.problems(&CallStatus::default());
            Vec::from_iter(problems.into_iter().map(|it| it.0))
        };
        let all = [Notice::BrokenOff, Notice::Loss, Notice::Spool, Notice::NoStandby];
        let connection = [Some(ProblemKind::Connection)];
        assert_eq!(all.map(kinds_of), [connection, connection, [None], [None]]);
    }
}
