//! What a viewer has seen so far.

use std::collections::VecDeque;
use std::fmt;

use anyhow::bail;
use panorelay_client::viewer::Output;
use panorelay_proto::member::RelayId;
use panorelay_proto::sphere::{Gaze, Layout};
use panorelay_proto::unit::{Frame, Level};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::Reason;
use serde::Serialize;

/// The window over which the bitrate and the frame rate are averaged.
const WINDOW: TimeDelta = TimeDelta::secs(1.0);

/// Where a viewer stands with its call.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    #[default]
    Connecting,
    Full,
    Waiting,
    Watching,
    Ended,
}

impl fmt::Display for State {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(match self {
            Self::Connecting => "connecting",
            Self::Full => "the call is full or locked",
            Self::Waiting => "waiting for the camera",
            Self::Watching => "watching",
            Self::Ended => "the call has ended",
        })
    }
}

/// The figures, as `--json` prints them.
#[derive(Default, Serialize)]
pub struct Summary {
    pub state: State,
    pub seconds: f64,
    pub relay: Option<RelayId>,
    pub standby: Option<RelayId>,
    pub gaze: Gaze,
    /// The frame on show.
    pub frame: Option<Frame>,
    /// How many of its tiles are at each level, lowest first.
    pub tiles: [usize; 3],
    pub fps: usize,
    pub mbps: f64,
    /// How many frames have been shown.
    pub frames: u64,
    /// How many frames were shown with a tile, and not just the base, under the gaze.
    pub sharp_frames: u64,
    /// How many frames were the camera's own picture. Every tile of those counts as the top level.
    pub original_frames: u64,
    /// The longest time from one frame to the next, or to now.
    pub longest_gap_ms: f64,
    /// How often its media has moved to another relay.
    pub moves: u32,
}

/// Gathers a viewer's outputs.
pub struct Sight {
    pub summary: Summary,
    pub layout: Option<Layout>,
    /// The level of each tile in the frame on show.
    pub levels: Vec<Option<Level>>,
    started: Time,
    last_shown: Option<Time>,
    /// When each of the latest units came, and its size; and when each picture was shown.
    units: VecDeque<(Time, usize)>,
    pictures: VecDeque<Time>,
}

impl Sight {
    pub fn new(started: Time) -> Self {
        let (summary, units, pictures) = Default::default();
        Self {
            summary,
            layout: None,
            levels: Vec::new(),
            started,
            last_shown: None,
            units,
            pictures,
        }
    }

    /// Advances to a new time and gaze.
    pub fn look(&mut self, now: Time, gaze: Gaze) {
        self.units.retain(|&(at, _)| now - at < WINDOW);
        self.pictures.retain(|&at| now - at < WINDOW);
        let summary = &mut self.summary;
        (summary.seconds, summary.gaze) = ((now - self.started).as_secs(), gaze);
        summary.mbps = Rate::of(self.units.iter().map(|unit| unit.1).sum(), WINDOW).as_mbps();
        summary.fps = self.pictures.len();
        self.note_gap(now);
    }

    /// Handles one output of the viewer. A refusal that is final is an error.
    pub fn see(&mut self, at: Time, output: Output) -> anyhow::Result<()> {
        let summary = &mut self.summary;
        match output {
            Output::Admitted(relay) => {
                (summary.state, summary.relay) = (State::Waiting, Some(relay))
            }
            Output::Moved(relay) => {
                summary.moves += u32::from(summary.relay.replace(relay) != Some(relay));
                summary.standby = summary.standby.filter(|&standby| standby != relay);
            }
            Output::Standby(relay) => summary.standby = Some(relay),
            Output::Refused(refusal) | Output::Dropped(refusal) if refusal.retry_ms.is_some() => {
                match refusal.reason {
                    Reason::Full => summary.state = State::Full,
                    Reason::Locked => {
                        tracing::warn!("{refusal}");
                        summary.state = State::Full;
                    }
                    Reason::Ended => summary.state = State::Ended,
                    _ => tracing::warn!("one relay refuses, and no other answers: {refusal}"),
                }
            }
            Output::Refused(refusal) | Output::Dropped(refusal) => bail!("refused: {refusal}"),
            Output::Waiting => summary.state = State::Waiting,
            Output::Ended => summary.state = State::Ended,
            Output::Take(take) => self.layout = Some(take.layout),
            // A camera that pushes has a link of its own to its ingest, of which relays know nothing.
            Output::Uplink(uplink) => {
                tracing::info!("the link from `publish` or the ingest to its relay: {uplink}")
            }
            Output::Room(_) | Output::Replay(_) => {}
            Output::Unit(unit) => self.units.push_back((at, unit.bytes.len())),
            Output::Picture(picture) if picture.is_original => {
                summary.original_frames += 1;
                self.show(at, picture.frame, vec![Some(Level::Top); picture.levels.len()]);
            }
            Output::Picture(picture) => self.show(at, picture.frame, picture.levels),
        }
        Ok(())
    }

    fn show(&mut self, at: Time, frame: Frame, levels: Vec<Option<Level>>) {
        self.note_gap(at);
        let summary = &mut self.summary;
        let tile = self.layout.map(|layout| layout.tile_at(summary.gaze.direction()));
        let sharp = tile.and_then(|tile| *levels.get(tile.index())?).is_some();
        summary.tiles =
            Level::ALL.map(|level| levels.iter().filter(|&&l| l == Some(level)).count());
        summary.frames += 1;
        summary.sharp_frames += u64::from(sharp);
        summary.frame = Some(frame);
        if summary.state != State::Ended {
            summary.state = State::Watching;
        }
        self.pictures.push_back(at);
        (self.levels, self.last_shown) = (levels, Some(at));
    }

    fn note_gap(&mut self, now: Time) {
        let gap = self.last_shown.map_or(TimeDelta::ZERO, |last| now - last);
        self.summary.longest_gap_ms = self.summary.longest_gap_ms.max(gap.as_ms());
    }
}
