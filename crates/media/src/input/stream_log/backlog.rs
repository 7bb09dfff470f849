//! Finds in a log what had arrived, and is in no take.

use std::path::{Path, PathBuf};
use std::{fs, io};

use panorelay_proto::take::Take;

use super::files::{self, SEGMENT, Stretch};
use crate::input::demux::Kind;
use crate::input::push::{Timed, decoded_s};

/// How far pictures and sound of one moment may lie apart in a stream. Less than this was only on its way
/// through the decoder, and is no backlog.
pub const MARGIN_S: f64 = 1.5;

/// A part of a logged stream that no take has.
pub struct Backlog {
    /// The take that it follows.
    pub(in crate::input) after: Stretch,
    /// Where the next take begins, if there is one.
    pub(in crate::input) until_s: Option<f64>,
    segments: Vec<PathBuf>,
}

impl Backlog {
    /// All those of the log in a folder, in order.
    pub fn find(folder: &Path) -> io::Result<Vec<Self>> {
        let (stretches, all) = (Stretch::read_all(folder)?, files::list(folder, SEGMENT)?);
        let mut found = Vec::new();
        for (nth, after) in stretches.iter().cloned().enumerate() {
            let until_s = stretches.get(nth + 1).map(|next| next.from_s);
            let (from_s, end_s) = (after.until_s, until_s.unwrap_or(f64::MAX));
            let first = all.keys().rfind(|&&time| decoded_s(time) + MARGIN_S < from_s);
            let later = all.range(first.unwrap_or(&i64::MIN)..);
            let needed = later.take_while(|it| decoded_s(*it.0) - MARGIN_S < end_s);
            let segments = needed.map(|(_, path)| path.clone()).collect();
            let backlog = Self { after, until_s, segments };
            let is_owed = |timed: &Timed| {
                let time_s = timed.piece.time_of(Kind::Picture).map(decoded_s);
                time_s.is_some_and(|it| (from_s + MARGIN_S..end_s).contains(&it))
            };
            if backlog.pieces().find(|it| it.as_ref().map_or(true, is_owed)).transpose()?.is_some()
            {
                found.push(backlog);
            }
        }
        Ok(found)
    }

    /// The take that it follows.
    pub fn earlier_take(&self) -> &Take {
        &self.after.take
    }

    /// The field of view with which its pictures are stitched, if they are dual fisheye.
    pub fn fisheye_fov_deg(&self) -> Option<f32> {
        self.after.fisheye_fov_deg
    }

    /// Its pieces, from a keyframe before it until a little after it.
    pub(in crate::input) fn pieces(
        &self,
    ) -> impl Iterator<Item = io::Result<Timed>> + Send + use<> {
        self.segments.clone().into_iter().flat_map(|path| match fs::read(path) {
            Ok(bytes) => {
                let mut rest = &bytes[..];
                std::iter::from_fn(|| files::decode(&mut rest).map(Ok)).collect()
            }
            Err(error) => vec![Err(error)],
        })
    }
}
