//! What a camera is told, and tells, of the gaps in its input.

use panorelay_proto::unit::TakeId;
use panorelay_proto::units::TimeDelta;

use crate::camera::Camera;

impl Camera {
    /// Notes a gap in the input's timestamps, which the [time](Self::note_stream_time) of a take's next frame leaves out.
    pub fn note_skipped_time(&mut self, take: TakeId, gap: TimeDelta) {
        self.uploaders_mut()
            .filter(|it| it.take() == take)
            .for_each(|it| it.stream_clock.skip(gap));
    }

    /// Whether a take should be followed by a new one, since its manifest has little room for more stalls.
    pub fn has_enough_stalls(&self, take: TakeId) -> bool {
        self.uploaders().any(|it| it.take() == take && it.has_enough_stalls())
    }
}
