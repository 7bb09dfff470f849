//! A playout whose clock is kept by a replay, which says what is due and asks for each picture.

use panorelay_proto::unit::{Frame, Track};
use panorelay_proto::units::Time;
use panorelay_proto::wire::Due;

use super::{Picture, Playout};

impl Playout {
    /// Has reports say that this is due. While anything is, [`Self::poll`] shows nothing.
    pub fn drive(&mut self, due: Option<Due>) {
        self.driven = due;
    }

    /// A frame as it can be composed now, if its base has come with its whole chain.
    pub fn picture(&self, frame: Frame) -> Option<Picture> {
        let buffer = self.buffer.as_ref().filter(|it| it.dependencies.has(Track::BASE, frame))?;
        let levels = buffer.take.layout.tiles().map(buffer.dependencies.best(frame)).collect();
        let captured = Time(0) + buffer.take.frame_interval() * f64::from(frame);
        Some(Picture { take: buffer.take.id, frame, captured, levels, is_original: false })
    }
}
