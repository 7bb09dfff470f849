//! Where pictures come from.

use std::fmt;
use std::ops::AddAssign;
use std::sync::Arc;
use std::time::{Duration, Instant};

use panorelay_proto::sphere::Tile;
use panorelay_proto::units::Rate;

use crate::{Error, Fisheye, Format, Origin, Original, Picture};

/// What came of waiting for a source's next frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Advance {
    /// It is there.
    Frame,
    /// It has not come in a few seconds, but still may.
    Stalled,
    /// Another source has taken over from a later moment. The frames that are left are only for a recording.
    Overtaken,
    /// There are no more.
    Ended,
}

/// What a source's frames lack.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Losses {
    /// Pictures that its [account](crate::Account) has as lost, as when they did not come out of the decoder.
    pub undecoded: u64,
    /// Pictures that were damaged or lost on their way to it.
    pub damaged: u64,
    /// Whether any sound came after its frame had left. Only a recording has it: see [`Origin`].
    pub has_late_sound: bool,
}

impl Losses {
    /// How many pictures are damaged or in no frame. The decoder may lose a damaged one, which counts once.
    pub fn pictures(&self) -> u64 {
        self.undecoded.max(self.damaged)
    }

    /// Whether nothing is lost.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

impl AddAssign for Losses {
    fn add_assign(&mut self, more: Self) {
        self.undecoded += more.undecoded;
        self.damaged += more.damaged;
        self.has_late_sound |= more.has_late_sound;
    }
}

/// Says what kinds of loss there are.
impl fmt::Display for Losses {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kinds = [
            (
                self.has_late_sound,
                "some sound came too long after its picture for viewers to hear it",
            ),
            (
                self.damaged > 0,
                "some pictures are damaged or missing, because part of the stream was lost on its way",
            ),
            (self.undecoded > 0, "some pictures could not be decoded"),
        ];
        let words = kinds.into_iter().filter_map(|(is_so, words)| is_so.then_some(words));
        out.write_str(&Vec::from_iter(words).join("; "))
    }
}

/// A run of frames, each a whole sphere with its sound.
///
/// A source paints one tile at a time, so that all cores share that work too.
pub trait Source: Send + Sync {
    /// Frames a second.
    fn fps(&self) -> f64;

    /// Whether its frames have sound.
    fn has_sound(&self) -> bool;

    /// The recent bitrate of the stream that its pictures are decoded from, if that is known.
    fn bitrate(&self) -> Option<Rate> {
        None
    }

    /// The present frame's picture as its camera coded it, if viewers could be sent that.
    fn original(&self) -> Option<&Original> {
        None
    }

    /// When the present frame was due, if frames come at a pace of their own and not as fast as they
    /// are asked for. [`Self::advance`] has then waited for that moment.
    fn due(&self) -> Option<Instant> {
        None
    }

    /// What has been done about its latest pictures, if they were taken for dual fisheye.
    fn fisheye(&self) -> Option<Fisheye> {
        None
    }

    /// How long the present frame was awaited, if later ones may have piled up meanwhile, and the source has
    /// no pace of its own by which to make up for that.
    fn take_wait(&mut self) -> Duration {
        Duration::ZERO
    }

    /// What has been lost since this was last asked.
    fn take_losses(&mut self) -> Losses {
        Losses::default()
    }

    /// Makes ready to paint tiles of this format.
    fn prepare(&mut self, format: &Format);

    /// Moves to the next frame, waiting for it if need be.
    fn advance(&mut self) -> Result<Advance, Error>;

    /// Paints one tile of the present frame, at the top level.
    fn paint(&self, tile: Tile, picture: &mut Picture);

    /// The sound from the present frame until the next: see [`crate::sound::Sample`].
    fn sound(&self) -> &[crate::sound::Sample];

    /// The start of the sound that follows, without which a recording could not end with the present frame.
    fn sound_ahead(&self) -> &[crate::sound::Sample] {
        &[]
    }

    /// Where the present frame is from, if that is an input.
    fn origin(&self) -> Option<&Origin> {
        None
    }

    /// The present frame's time in its stream, which is one time line across reconnections and tilers. A
    /// recording counts each such time once, however many takes have it.
    fn stream_time_s(&self) -> Option<f64> {
        None
    }

    /// The log that has the present frame's input, if there is one.
    fn log(&self) -> Option<&Arc<crate::StreamLog>> {
        None
    }

    /// If anything has arrived that is in no frame yet, has the source end after that, as if it had been
    /// [overtaken](Advance::Overtaken). Says whether that is so.
    fn end_after_backlog(&mut self) -> bool {
        false
    }
}
