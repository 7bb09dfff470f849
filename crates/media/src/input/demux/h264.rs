//! Follows two statements in H.264's keyframes that ffmpeg does not.
//!
//! It turns only a picture that the display orientation message precedes (sections D.1.27 and D.2.27), while
//! encoders put that only in keyframes, and some after the slices. So the demuxers repeat it.
//! It also keeps colour tags, and in some versions the orientation, that the stream has ceased to state.

use h264_reader::nal::sps::FrameMbsFlags;

use super::fields::{Fields, sequence_parameters};
use super::starts::is_first_slice;

const SEI: u8 = 6;
const DISPLAY_ORIENTATION: usize = 47;

/// How much a stream states of its colours.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum ColourStatement {
    #[default]
    Nothing,
    Range,
    /// Also primaries, a transfer function and a matrix.
    RangeAndTags,
}

/// How a picture is to be flipped, and then rotated, before it is shown.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Orientation {
    /// Left to right, and top to bottom.
    pub flips: [bool; 2],
    /// Anticlockwise, in 65,536ths of a full turn.
    rotation: u16,
}

impl Orientation {
    /// What a unit from `orientation_in` says.
    fn of(unit: &[u8]) -> Option<Self> {
        let &[_, _, _, first, second, third, ..] = unit else { return None };
        let rotation = (u32::from_be_bytes([0, first, second, third]) >> 5) as u16;
        Some(Self { flips: [first & 0x40 != 0, first & 0x20 != 0], rotation })
    }

    /// The rotation in right angles. None if it is over a degree from any.
    pub fn quarter_turns(self) -> Option<u8> {
        let quarters = f32::from(self.rotation) / 16_384.0;
        ((quarters - quarters.round()).abs() * 90.0 < 1.0).then_some(quarters.round() as u8 % 4)
    }
}

/// What holds for the picture of one packet.
#[derive(Clone, Copy)]
pub struct CodedPicture {
    /// When it is shown.
    pub time_s: f64,
    pub is_key: bool,
    pub colours: ColourStatement,
    pub orientation: Option<Orientation>,
    /// What the last orientation message said that preceded a picture's slices. A decoder sees no other.
    pub last_seen_orientation: Option<Orientation>,
}

/// What the last keyframe stated.
#[derive(Default)]
pub struct Statements {
    /// The unit to put before every picture, unless they are upright.
    pub orientation: Option<Vec<u8>>,
    /// None until a sequence parameter set has come.
    colours: Option<ColourStatement>,
    last_seen_orientation: Option<Orientation>,
    is_progressive: bool,
    pub fields: Fields,
}

impl Statements {
    /// Takes the units of a keyframe. Returns whether it needs a new decoder, because it states less.
    pub fn update<'a>(&mut self, units: impl Iterator<Item = &'a [u8]>) -> bool {
        let (was_turned, old_colours) = (self.orientation.take().is_some(), self.colours);
        for unit in units {
            self.fields.see_setup(unit);
            if let Some(set) = sequence_parameters(unit) {
                self.is_progressive = set.frame_mbs_flags == FrameMbsFlags::Frames;
                let signal = set.vui_parameters.and_then(|it| it.video_signal_type);
                self.colours = Some(match signal.map(|it| it.colour_description) {
                    None => ColourStatement::Nothing,
                    Some(None) => ColourStatement::Range,
                    Some(Some(_)) => ColourStatement::RangeAndTags,
                });
            }
            self.orientation = orientation_in(unit).or(self.orientation.take());
        }
        (was_turned && self.orientation.is_none()) || self.colours < old_colours
    }

    /// Whether the two fields of a picture may be coded apart, each with a first slice.
    pub fn has_fields(&self) -> bool {
        !self.is_progressive
    }

    /// Whether a sequence parameter set has come.
    pub fn has_parameters(&self) -> bool {
        self.colours.is_some()
    }

    /// Takes the units of any packet, of a stream that goes to the decoder as it is.
    pub fn follow(&mut self, time_s: f64, is_key: bool, units: &[&[u8]]) -> CodedPicture {
        if is_key {
            self.update(units.iter().copied());
        }
        let mut has_begun = false;
        for unit in units {
            has_begun |= is_first_slice(false, unit);
            let Some(message) = orientation_in(unit) else { continue };
            if !has_begun {
                self.last_seen_orientation = Orientation::of(&message);
            }
            self.orientation = Some(message);
        }
        CodedPicture {
            time_s,
            is_key,
            colours: self.colours.unwrap_or_default(),
            orientation: self.orientation.as_deref().and_then(Orientation::of),
            last_seen_orientation: self.last_seen_orientation,
        }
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
