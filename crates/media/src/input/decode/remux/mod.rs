//! Puts any input in MPEG-TS, so that it can be logged like a pushed stream.
//!
//! It is first opened as if it were not recorded. If its pictures are H.264 or HEVC that need nothing of their
//! container, it is opened again and they are `copied`. Otherwise they are `encoded` as that decoder converts
//! them, so both ways give what an input that is not recorded would.

mod copied;
mod encoded;
mod named;
mod output;
mod raw;

use std::io::Read;
use std::time::Duration;

use self::copied::Copied;
use self::encoded::Encoded;
pub use self::named::Named;
use super::description::{ColourTags, Description, Sphere};
use super::probe::Prober;
use super::{Decoder, Process};
use crate::Error;

/// Has a decoder go by the colours that the pictures themselves state.
const UNTAGGED: &str =
    "-colorspace:v unknown -color_primaries:v unknown -color_trc:v unknown -color_range:v unknown";
/// ffmpeg's names of the containers that do not say when pictures are shown.
const UNTIMED: [&str; 3] = ["h264", "hevc", "avi"];
/// Those of the containers that have seconds of one track, and then the same seconds of the other.
const COARSELY_INTERLEAVED: [&str; 2] = ["mov", "ogg"];

/// An input as MPEG-TS.
pub struct Remuxed {
    pub bytes: Box<dyn Read + Send>,
    /// How long a packet should wait for the other track, which may be so far behind.
    pub sorting: Duration,
}

impl Named<'_> {
    /// All of it as MPEG-TS, given that it has been `opened`.
    pub fn remux(&self, opened: (Process, Decoder)) -> Result<Remuxed, Error> {
        let decoder = &opened.1;
        let is_coarse = decoder.tracks.is_container_among(&COARSELY_INTERLEAVED);
        // Sound that has stopped is awaited too, which must not be taken for a stall.
        let sorting = if is_coarse { self.timeout / 2 } else { Duration::ZERO };
        let remuxed = |bytes: Box<dyn Read + Send>| Remuxed { bytes, sorting };
        let Some(picture) = self.copyable_picture(decoder) else {
            return Ok(remuxed(Box::new(Encoded::start(opened, sorting)?)));
        };
        let (choice, optics) = (decoder.choice, decoder.converter.optics);
        let is_untimed = decoder.tracks.is_container_among(&UNTIMED);
        drop(opened);
        if !has_plain_colours(&picture) && !self.states_its_colours(&picture)? {
            return Ok(remuxed(Box::new(Encoded::start(self.decode(optics)?, sorting)?)));
        }
        Ok(remuxed(Box::new(Copied::start(self, choice, is_untimed)?)))
    }

    /// What is said of its first picture. None if it cannot be copied, whatever its colours are.
    fn copyable_picture(&self, decoder: &Decoder) -> Option<Description> {
        let line = decoder.tracks.picture_line(decoder.choice.pictures)?;
        let is_h26x = ["Video: h264", "Video: hevc"].iter().any(|codec| line.contains(codec));
        // Only a decoder knows when reordered pictures are to be shown.
        let is_in_order = || {
            let start = self.pipe.as_ref().map(|pipe| pipe.kept().clone());
            start.is_some_and(|start| Prober::reorders(&start) == Some(false))
        };
        let picture = decoder.first_picture.clone().filter(has_plain_shape)?;
        let is_timed = || !decoder.tracks.is_container_among(&UNTIMED) || is_in_order();
        (is_h26x && is_timed() && self.can_be_opened_again()).then_some(picture)
    }

    /// A sender for which ffmpeg listens may connect only once.
    fn can_be_opened_again(&self) -> bool {
        let listens = self.options.iter().any(|it| it.ends_with("listen"))
            || self.name.split_once('?').is_some_and(|(_, query)| query.contains("listen"));
        !listens && self.pipe.as_ref().is_none_or(|pipe| pipe.limit_keeping())
    }

    /// Whether its first `picture` has the same colours without what its container says.
    fn states_its_colours(&self, picture: &Description) -> Result<bool, Error> {
        let untagged = UNTAGGED.split_whitespace().map(String::from);
        let options = &Vec::from_iter(self.options.iter().cloned().chain(untagged));
        let (_process, decoder) =
            Named { options, pipe: self.pipe.clone(), ..*self }.decode(Default::default())?;
        Ok(decoder.first_picture.is_some_and(|own| {
            (own.colours, own.is_full_range) == (picture.colours.clone(), picture.is_full_range)
        }))
    }
}

/// Whether a picture's colours are those that it would be taken to have if nothing were said of them.
fn has_plain_colours(said: &Description) -> bool {
    let ColourTags { matrix, primaries, transfer } = &said.colours;
    let is_usual = |tag: &&String| tag.starts_with("bt709") || tag.starts_with("unknown");
    [matrix, primaries, transfer].iter().all(is_usual) && !said.is_full_range
}

/// The same for its shape.
fn has_plain_shape(said: &Description) -> bool {
    let shape = &said.shape;
    let upright = Sphere { projection: "equirectangular".into(), ..Sphere::default() };
    !said.is_turned
        && (shape.size.width, shape.pixel_aspect) == (2 * shape.size.height, 1.0)
        && shape.stereo.as_ref().is_none_or(|it| ["2D", "unspecified"].contains(&&*it.packing))
        && shape.sphere.as_ref().is_none_or(|sphere| *sphere == upright)
}
