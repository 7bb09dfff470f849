//! The flags of `panorelay publish`, and the publisher that they describe.

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};

use panorelay_lab::source::Motion;
use panorelay_node::clock;
use panorelay_proto::call::CallName;
use panorelay_proto::recording::{RecordMode, StreamId};
use panorelay_proto::sphere::{Layout, Projection};
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, USUAL_CHAIN_FRAMES};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_publisher::{Config, Publisher, Report};

use super::spool::SpoolArgs;
use crate::options::{self, Cluster};
use crate::output::{complain, say};
use crate::signals::Stop;

pub(super) const DEFAULT_FPS: f64 = 30.0;

pub(super) const PROGRESS_EVERY_S: u64 = 5;

/// Be the camera of a call
#[derive(clap::Args)]
pub struct Args {
    /// An equirectangular video that ffmpeg can open: a file, rtsp://, rtmp://, srt:// or
    /// /dev/video0. For a camera that pushes, see `ingest` [default: a built-in walk through a hall]
    pub input: Option<String>,
    /// The call's name
    #[arg(long)]
    pub call: CallName,
    // Gains a recording. Off because nobody should be recorded unasked, and for its cost: relays
    // need disks, and took 2.25 times the CPU at best. Turn it on for a call that is to be kept.
    // See journal/archive.md, and journal/recording-fit.md for the levels.
    /// Have the cluster record it: at the best level that the uplink carries (`fit`, the default),
    /// or at the `top` level however late that makes it
    #[arg(long, value_name = "LEVEL", num_args = 0..=1, require_equals = true)]
    #[arg(default_missing_value = "fit", value_parser = record_mode)]
    pub record: Option<RecordMode>,
    /// Stop after so long [default: at Ctrl-C]
    #[arg(long, value_name = "SECONDS", value_parser = options::seconds)]
    pub duration_s: Option<TimeDelta>,
    /// How the sphere is flattened: erp (equirectangular) or eac (a cube's faces, 3 by 2)
    #[arg(long, default_value = "erp", value_parser = options::word::<Projection>)]
    pub projection: Projection,
    /// The tiles: so many across and down, as in 8x4, or so many in each row, as in 3,8,3:37 where
    /// the polar rows are 37 degrees high [default: 6,12,6:45; 6x4 for a cube; 8x4 if synthetic]
    #[arg(long)]
    pub grid: Option<Layout>,
    /// The codec: h264, which every browser decodes, or av1, which takes several times the CPU and, on a
    /// processor with AVX2, looks little or no better
    #[arg(long, default_value = "h264", conflicts_with_all = ["pre_encoded", "synthetic"])]
    pub codec: panorelay_media::Codec,
    /// Frames a second [default: the input's, or 30]
    #[arg(long)]
    pub fps: Option<f64>,
    /// The whole sphere's rate at the top level [default: to suit the size; 45 for 8K]
    #[arg(long, value_name = "MBPS", value_parser = options::mbps)]
    pub top_mbps: Option<Rate>,
    /// The most pixels around the horizon [default: the input's, or 3840]
    #[arg(long, value_name = "PIXELS", value_parser = clap::value_parser!(u16).range(..=16_384))]
    pub width: Option<u16>,
    // Gains a steady size, and so no new take in mid-call; the gain was not measured. Off because a
    // slow machine then falls behind: at 8K, 32 cores sent 28 frames/s of 30. Turn it on to
    // measure, or if size matters more than delay. See journal/picture-ladder.md.
    /// Never lower the size, even if the machine cannot keep up
    #[arg(long)]
    pub keep_size: bool,
    // Gains shorter chains into a tile if it is short: 5.5 units on average at 32, and 17.5 at 128.
    // Off because the best interval depends on the footage, and 8 costs up to 51% more bytes than
    // 32. Turn it on to compare intervals. See journal/video-encoding.md.
    /// Give each track a keyframe every so many frames [default: as the footage calls for]
    #[arg(long, value_name = "FRAMES")]
    #[arg(value_parser = clap::value_parser!(Frame).range(1..=i64::from(USUAL_CHAIN_FRAMES)))]
    pub keyframe_every: Option<Frame>,
    // Gains an endless call from a short file, which has no figure. Off because a call should end
    // with its input. Turn it on for demonstrations and soak tests. No journal entry covers it.
    /// Play a file over and over
    #[arg(long = "loop", requires = "input")]
    pub repeat: bool,
    /// Options for ffmpeg to open the input with, such as "-rtsp_transport tcp"
    #[arg(long, value_name = "OPTIONS", requires = "input", allow_hyphen_values = true)]
    #[arg(default_value = "", hide_default_value = true)]
    pub ffmpeg_options: String,
    // Gains a sphere from a camera that does not stitch; its quality and cost were not measured.
    // Off because a picture does not tell its lenses' angle. Turn it on for such a camera. See
    // journal/ingest.md.
    /// Stitch pictures that look like dual fisheye: each lens sees this much [default: warn of them]
    #[arg(long, value_name = "DEGREES", requires = "input", value_parser = options::lens_fov)]
    pub fisheye_fov: Option<f32>,
    /// What pictures are that do not say, such as a Theta's of 16:9 [default: spheres if they are 2:1,
    /// and otherwise refused]
    #[arg(long, value_name = "PROJECTION", requires = "input")]
    pub input_projection: Option<options::InputProjection>,
    /// Give up when the input has given no picture for so long
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = options::seconds)]
    pub input_timeout_s: TimeDelta,
    // Lets a test read from the pixels which frame and level each tile shows; its cost was not
    // measured. Off because viewers would see the stamps. Turn it on only in tests. See
    // journal/browser-wasm.md.
    /// Burn the frame's number and the level into every tile, for tests
    #[arg(long)]
    pub stamp: bool,
    // Gains CPU: 10 s of a call take 0.4 s of it. Off because the first run takes 240 s of CPU and
    // 145 MB, and it plays only the built-in walk. Turn it on for a demonstration on a small
    // machine. See journal/built-in-scene.md.
    /// Encode the built-in walk once, into this file, and replay it: then it takes almost no CPU
    #[arg(long, value_name = "FILE", conflicts_with_all = ["input", "stamp", "keyframe_every"])]
    pub pre_encoded: Option<PathBuf>,
    // Gains a camera's load without an encoder; the CPU saved was not measured. Off because there
    // is nothing to see. Turn it on to load relays. See journal/video-encoding.md for how its sizes
    // compare with real ones.
    /// Send units without pictures, sized like footage that is: still, walk or busy
    #[arg(long, value_name = "MOTION", value_parser = options::word::<Motion>)]
    #[arg(conflicts_with_all = ["input", "stamp", "keyframe_every", "pre_encoded", "width"])]
    pub synthetic: Option<Motion>,
    /// Publish nothing, and only save what an earlier `publish` of the call has left in the spool
    #[arg(long, conflicts_with_all = ["input", "synthetic", "pre_encoded"])]
    pub spool_only: bool,
    #[command(flatten)]
    spool: SpoolArgs,
    #[command(flatten)]
    pub cluster: Cluster,
}

pub(super) fn record_mode(text: &str) -> Result<RecordMode, &'static str> {
    match text {
        "fit" => Ok(RecordMode::Fit),
        "top" => Ok(RecordMode::Top),
        _ => Err("it is `fit` or `top`"),
    }
}

/// Why nothing more of a stream is to be saved.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Erasure {
    /// Its recording has been deleted.
    Deleted,
    /// Its call had been ended before it began.
    TooLate,
}

impl Args {
    pub(super) fn layout(&self) -> Layout {
        let usual = match self.projection {
            _ if self.synthetic.is_some() => Layout::grid(self.projection, 8, 4),
            Projection::Eac => Layout::grid(self.projection, 6, 4),
            Projection::Erp => Layout::DEFAULT,
        };
        let mut layout = self.grid.unwrap_or(usual);
        layout.projection = self.projection;
        layout
    }

    /// Starts dialling, with a publisher that reports on the terminal and stops at Ctrl-C. `on_erasure` is told
    /// of each stream whose recording has been deleted, before the publisher fails for that.
    pub(super) fn start(
        &self,
        take: Take,
        stream: StreamId,
        on_erasure: impl Fn(StreamId, Erasure) + Send + 'static,
    ) -> anyhow::Result<Publisher> {
        self.start_until(self.end_after(clock::now()), take, stream, on_erasure)
    }

    /// When to stop publishing that began at `start`.
    pub(super) fn end_after(&self, start: Time) -> Time {
        self.duration_s.map_or(Time::NEVER, |length| start + length)
    }

    /// Like [`Self::start`], with a publisher that stops by itself at `ends`.
    pub(super) fn start_until(
        &self,
        ends: Time,
        take: Take,
        stream: StreamId,
        on_erasure: impl Fn(StreamId, Erasure) + Send + 'static,
    ) -> anyhow::Result<Publisher> {
        let stop = Stop::listen()?;
        let should_stop = move || stop.is_asked() || clock::now() >= ends;
        let mut config = self.config(Box::new(should_stop))?;
        config.saving.spool.take_if(|_| self.record.is_none());
        let print = config.report;
        let report = Box::new(move |report| match report {
            Report::StreamDeleted(stream) => on_erasure(stream, Erasure::Deleted),
            Report::TooLate(stream) => on_erasure(stream, Erasure::TooLate),
            other => print(other),
        });
        // Its input may have begun with the process.
        Publisher::start(Config { stream, report, ..config }, take, Some(Time(0)))
    }

    pub(super) fn config(
        &self,
        should_stop: Box<dyn Fn() -> bool + Send>,
    ) -> anyhow::Result<Config> {
        let reports = AtomicU64::new(1);
        let report = move |report| match report {
            Report::Notice(text) => say!("{text}"),
            Report::Warning(text) => complain!("WARNING: {text}"),
            Report::Carried(true)
            | Report::Renumbered(_)
            | Report::StreamDeleted(_)
            | Report::TooLate(_)
            | Report::Ended => {}
            Report::Carried(false) => complain!("WARNING: no relay answers"),
            Report::Progress(progress) => {
                if reports.fetch_add(1, Ordering::Relaxed).is_multiple_of(PROGRESS_EVERY_S) {
                    say!("{progress}");
                }
            }
        };
        Ok(Config {
            entries: self.cluster.entries()?,
            trust: self.cluster.trust()?,
            call: self.call.clone(),
            token: self.cluster.token.clone(),
            renew_token: Box::new(|| None),
            record: self.record.unwrap_or_default(),
            stream: panorelay_publisher::new_stream_id(),
            age: TimeDelta::ZERO,
            on_superseded: None,
            saving: self.spool.saving(None)?,
            has_successor: Box::new(|| false),
            should_stop,
            report: Box::new(report),
        })
    }
}
