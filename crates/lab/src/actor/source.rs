//! What a scenario's camera sends: the synthetic source, or prepared footage in a loop.

use std::sync::Arc;

use panorelay_footage::Payloads;
use panorelay_proto::catalog::Catalog;
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, TakeId, Unit};
use panorelay_proto::units::Time;

use crate::scenario::LoadedClip;
use crate::source::{Payload, Source};

/// One take, a frame at a time.
pub enum CameraSource {
    /// Units with sizes and no pictures.
    Synthetic(Source),
    /// Real units.
    Footage {
        /// What is played.
        clip: Arc<LoadedClip>,
        /// The units' bytes. None in the simulator, where units have only a size.
        payloads: Option<Payloads>,
        /// What the camera declares.
        take: Take,
        /// The number that the next frame will have.
        next_frame: Frame,
    },
}

impl CameraSource {
    /// Begins a take of a clip, with or without the units' real bytes.
    pub fn replay(
        clip: Arc<LoadedClip>,
        id: TakeId,
        payload: Payload,
    ) -> Result<Self, panorelay_footage::Error> {
        let payloads = (payload != Payload::Hollow).then(|| clip.footage.payloads()).transpose()?;
        let take = Take { id, ..clip.footage.manifest.take.clone() };
        Ok(Self::Footage { clip, payloads, take, next_frame: 0 })
    }

    /// What the camera declares.
    pub fn take(&self) -> &Take {
        match self {
            Self::Synthetic(source) => source.take(),
            Self::Footage { take, .. } => take,
        }
    }

    /// The number that the next frame will have.
    pub fn next_frame(&self) -> Frame {
        match self {
            Self::Synthetic(source) => source.next_frame(),
            Self::Footage { next_frame, .. } => *next_frame,
        }
    }

    /// The encoder's catalog as of the next frame, if there was a real encoder.
    pub fn catalog(&self) -> Option<Catalog> {
        match self {
            Self::Synthetic(_) => None,
            Self::Footage { clip, take, next_frame, .. } => {
                Some(clip.footage.catalog(take, *next_frame))
            }
        }
    }

    /// The next frame's unit of every track, the base first.
    pub fn capture(&mut self, captured: Time) -> Vec<Unit> {
        match self {
            Self::Synthetic(source) => source.capture(captured),
            Self::Footage { clip, payloads, take, next_frame, .. } => {
                *next_frame += 1;
                clip.footage.replay(take.id, *next_frame - 1, captured, payloads.as_ref())
            }
        }
    }
}
