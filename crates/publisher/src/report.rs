//! What a publisher reports, and what its threads tell it.

use panorelay_client::camera::Output;
use panorelay_proto::recording::StreamId;
use panorelay_proto::unit::{TakeId, Track, Unit};

/// Something that the user should hear of.
#[derive(Clone, Debug, PartialEq)]
pub enum Report {
    /// A line of news.
    Notice(String),
    /// The recording is in danger.
    Warning(String),
    /// Whether any relay has the call: said when the first has, and whenever that changes.
    Carried(bool),
    /// The stream goes on as this take, since a wrong clock has numbered the call's last, or its own was deleted.
    Renumbered(TakeId),
    /// The recording of this stream has been deleted. It may be one that an earlier publisher left in the spool.
    StreamDeleted(StreamId),
    /// This stream was accepted after its call had been ended. Whoever keeps its log erases that.
    TooLate(StreamId),
    /// Relays say that the call has been ended.
    Ended,
    /// The totals, every second.
    Progress(Progress),
}

/// What a publisher has done since it started, over all its takes.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Progress {
    /// For how long it has run.
    pub seconds: f64,
    /// Frames given to the camera.
    pub frames: u64,
    /// Their size in all tracks.
    pub bytes: usize,
    /// How many of them are saved. None unless the call is recorded.
    pub saved: Option<u64>,
    /// How many frames wait in the spool, those of earlier publishers included, if saving is behind.
    pub spooled: usize,
    /// Whether a crash would lose input that has arrived, since the spool has not taken it.
    pub has_unlogged_input: bool,
    /// How many viewers are being sent the most watched tile.
    pub viewers: u32,
}

impl std::fmt::Display for Progress {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { seconds, frames, bytes, saved, spooled, .. } = *self;
        let mbps = bytes as f64 * 8e-6 / seconds;
        write!(out, "{seconds:.0} s: {frames} frames at {mbps:.1} Mbit/s")?;
        saved.map_or(Ok(()), |saved| write!(out, ", {saved} saved"))?;
        if spooled > 0 { write!(out, ", {spooled} in the spool") } else { Ok(()) }
    }
}

/// What a publisher's threads tell it.
pub(crate) enum News {
    Camera(Output),
    /// The camera has been given frames, of this size in all tracks.
    Pushed {
        frames: u64,
        bytes: usize,
    },
    /// The camera has been given a take that an earlier publisher left in the spool.
    Resumed(TakeId),
    /// A take has stalled so often that a new one should follow it.
    Spent(TakeId),
    Report(Report),
}

impl News {
    pub fn pushed(units: &[Unit]) -> Self {
        let frames = units.iter().filter(|unit| unit.header.track == Track::BASE).count() as u64;
        Self::Pushed { frames, bytes: units.iter().map(|unit| unit.bytes.len()).sum() }
    }
}
