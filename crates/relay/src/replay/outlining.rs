//! Tells one viewer a recording's time line, and each change of it.
//!
//! A long one goes in parts, each of which the viewer asks for, so that nothing piles up on its connection. A change
//! then costs only the takes from the first that differs.

use std::sync::Arc;

use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::replay::{Outline, OutlinePart, ReplayMessage};
use panorelay_proto::unit::TakeId;
use panorelay_proto::wire::{MAX_MESSAGE_BYTES, Message, Reason, Refusal};

use super::recordings::{Recording, Timeline};

/// An outline names at most so many deleted takes, the latest first.
const MAX_DELETED: usize = 64;
/// One of up to so many takes is sent whole.
const SHORT_TAKES: usize = 100;
/// No take has fewer bytes in a whole outline.
const LEAST_TAKE_BYTES: usize = 150;

#[derive(Default)]
pub(super) struct Outlining {
    /// What the viewer may play. No other frame can be due, or is sent ahead.
    pub timeline: Option<Arc<Timeline>>,
    deleted: Vec<TakeId>,
    /// How many of those takes it has been sent in parts.
    sent: usize,
    /// Whether it has yet to ask for the next part.
    pub awaits_request: bool,
}

impl Outlining {
    /// The takes that the viewer knows of or has `cued`, and that a `recording` with this `timeline` lacks.
    pub fn deleted_from(
        &self,
        (recording, timeline): (&Recording, &Arc<Timeline>),
        cued: Option<TakeId>,
    ) -> Vec<TakeId> {
        let before = self.timeline.iter().filter(|it| !Arc::ptr_eq(it, timeline));
        let told = before.flat_map(|it| it.outline.takes.iter().map(|it| it.take.id));
        let known = cued.into_iter().chain(told).chain(self.deleted.iter().copied());
        let mut deleted = Vec::new();
        for take in known.filter(|&it| recording.take(it).is_none()) {
            if deleted.len() < MAX_DELETED && !deleted.contains(&take) {
                deleted.push(take);
            }
        }
        deleted
    }

    /// Tells the viewer what has changed, if anything has.
    pub fn update(
        &mut self,
        (conn, takes_parts): (ConnId, bool),
        (timeline, deleted): (Arc<Timeline>, Vec<TakeId>),
        net: &mut dyn Net,
    ) -> Result<(), Refusal> {
        let (before, outline) = (self.timeline.replace(timeline.clone()), &timeline.outline);
        let is_same = |it: &Arc<Timeline>| Arc::ptr_eq(it, &timeline) || it.outline == *outline;
        if std::mem::replace(&mut self.deleted, deleted) == self.deleted
            && before.as_ref().is_some_and(is_same)
        {
            return Ok(());
        }
        let pairs = before.iter().flat_map(|it| &it.outline.takes).zip(&outline.takes);
        self.sent = pairs.take(self.sent).take_while(|(old, new)| old == new).count();
        if self.awaits_request {
            return Ok(());
        }
        if takes_parts && outline.takes.len() > SHORT_TAKES {
            self.send_part(conn, net);
        } else {
            net.send(conn, whole(outline, &self.deleted).ok_or_else(too_long)?);
        }
        Ok(())
    }

    pub fn send_part(&mut self, conn: ConnId, net: &mut dyn Net) {
        let Some(timeline) = &self.timeline else { return };
        let part = OutlinePart::of(&timeline.outline, self.sent, self.deleted.clone());
        (self.sent, self.awaits_request) = (self.sent + part.takes.len(), part.has_more);
        net.send(conn, ReplayMessage::OutlinePart(part).into());
    }
}

/// All of an outline in one message, unless that would be too long.
fn whole(outline: &Outline, deleted: &[TakeId]) -> Option<Message> {
    if outline.takes.len() > MAX_MESSAGE_BYTES / LEAST_TAKE_BYTES {
        return None;
    }
    let outline = Outline { deleted: deleted.into(), ..outline.clone() };
    let (message, mut bytes) = (Message::from(ReplayMessage::Outline(outline)), Vec::new());
    message.encode(&mut bytes);
    // A WebSocket holds no more than that either, with the messages around it.
    (bytes.len() < MAX_MESSAGE_BYTES - 4096).then_some(message)
}

fn too_long() -> Refusal {
    Refusal::new(
        Reason::Version,
        "the recording has too many takes for a player without `outline_parts`",
    )
}
