//! Follows two statements in H.264's keyframes that ffmpeg does not.
//!
//! It turns only a picture that the display orientation message precedes (sections D.1.27 and D.2.27), while
//! encoders put that only in keyframes, and some after the slices. So the demuxers repeat it.
//! It also keeps colour tags, and in some versions the orientation, that the stream has ceased to state.

use h264_reader::nal::sps::SeqParameterSet;
use h264_reader::nal::{Nal, RefNal};

use super::starts::is_sequence_header;

const SEI: u8 = 6;
const DISPLAY_ORIENTATION: usize = 47;

/// What the last keyframe stated.
#[derive(Default)]
pub struct Statements {
    /// The unit to put before every picture, unless they are upright.
    pub orientation: Option<Vec<u8>>,
    /// None without a range. With one: whether there are primaries, a transfer function and a matrix too.
    colours: Option<bool>,
}

impl Statements {
    /// Takes the units of a keyframe. Returns whether it needs a new decoder, because it states less.
    pub fn update<'a>(&mut self, units: impl Iterator<Item = &'a [u8]>) -> bool {
        let (was_turned, old_colours) = (self.orientation.take().is_some(), self.colours);
        for unit in units {
            if is_sequence_header(false, unit)
                && let Ok(set) =
                    SeqParameterSet::from_bits(RefNal::new(unit, &[], true).rbsp_bits())
            {
                let signal = set.vui_parameters.and_then(|it| it.video_signal_type);
                self.colours = signal.map(|it| it.colour_description.is_some());
            }
            self.orientation = orientation_in(unit).or(self.orientation.take());
        }
        (was_turned && self.orientation.is_none()) || self.colours < old_colours
    }
}

/// If an SEI unit says that pictures are turned: a unit that says only that.
fn orientation_in(unit: &[u8]) -> Option<Vec<u8>> {
    let message = message_in(unit.strip_prefix(&[SEI])?)?;
    // The first bit cancels. Only an upright picture's message has two zeros that would need escaping.
    let is_turned = message.first_chunk().is_some_and(|&it| i16::from_be_bytes(it) > 0);
    let head = [SEI, DISPLAY_ORIENTATION as u8, message.len() as u8];
    is_turned.then(|| [&head, &message[..], &[0x80]].concat())
}

/// The orientation among the messages of an SEI unit (section 7.3.2.3.1).
fn message_in(escaped: &[u8]) -> Option<Vec<u8>> {
    let is_escape = |at: usize| escaped[..=at].ends_with(&[0, 0, 3]);
    let mut bytes = (0..escaped.len()).filter(|&at| !is_escape(at)).map(|at| escaped[at]);
    loop {
        let [kind, len] = [(); 2].map(|()| {
            let (full, last) = bytes.by_ref().enumerate().find(|&(_, byte)| byte != 255)?;
            Some(255 * full + usize::from(last))
        });
        let message = Vec::from_iter(bytes.by_ref().take(len?));
        if kind? == DISPLAY_ORIENTATION {
            return Some(message).filter(|it| it.len() <= 8);
        }
    }
}
