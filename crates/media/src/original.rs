//! The camera's own coded pictures, as units of [`Track::ORIGINAL`].

use bytes::Bytes;
use panorelay_proto::sphere::Projection;
use panorelay_proto::unit::{Frame, MAX_UNIT_BYTES, TakeId, Track, Unit, UnitId};
use panorelay_proto::units::Time;

use crate::{Format, Original};

/// The unit of a frame that shows the last picture again: an access unit delimiter, with no picture.
const REPEAT: &[u8] = &[0, 0, 0, 1, 9, 0xf0];

impl Original {
    /// Whether it can stand in for a take's tiles: it is drawn as the base is, and is no wider than the take may be.
    pub fn suits(&self, format: &Format) -> bool {
        format.layout.projection == Projection::Erp && self.width <= format.width
    }
}

/// Makes one unit for each frame, from a keyframe on and for as long as the frames have every picture in turn.
#[derive(Default)]
pub struct OriginalChain {
    /// The number of the last frame's picture, if that frame has a unit.
    last: Option<u64>,
}

impl OriginalChain {
    /// The unit of a take's next frame, which has this picture.
    pub fn next(
        &mut self,
        picture: Option<Original>,
        take: TakeId,
        frame: Frame,
        captured: Time,
    ) -> Option<Unit> {
        let last = self.last.take();
        let picture = picture.filter(|it| it.bytes.len() <= MAX_UNIT_BYTES as usize)?;
        let (parent, bytes) = if last == Some(picture.number) {
            (Some(frame - 1), Bytes::from_static(REPEAT))
        } else if picture.is_key {
            (None, picture.bytes)
        } else if last? + 1 == picture.number {
            (Some(frame - 1), picture.bytes)
        } else {
            return None;
        };
        self.last = Some(picture.number);
        Some(Unit::seal(take, UnitId { track: Track::ORIGINAL, frame }, parent, captured, bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_repeated_picture_goes_on_with_the_chain_and_a_skipped_one_ends_it_until_a_keyframe() {
        let mut chain = OriginalChain::default();
        let unit = |(frame, number): (u32, u64)| {
            let bytes = Bytes::from_static(b"a picture");
            let picture = Original { number, is_key: number % 10 == 0, width: 640, bytes };
            let unit = chain.next(Some(picture), TakeId(1), frame, Time(0))?;
            Some((frame, unit.header.parent, unit.bytes == REPEAT))
        };
        let units = Vec::from_iter((0..).zip([9, 10, 11, 11, 12, 14, 15, 20]).filter_map(unit));
        let expected = [
            (1, None, false),
            (2, Some(1), false),
            (3, Some(2), true),
            (4, Some(3), false),
            (7, None, false),
        ];
        assert_eq!(units, expected);
    }
}
