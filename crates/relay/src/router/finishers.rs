//! Cameras whose take a later one has superseded, and that still have the rest of it to be recorded.
//!
//! An ingest that drains may be minutes behind its camera, which goes on elsewhere in a new take. What
//! the ingest still sends goes to the recorder alone: it has no part in the call any longer.

use std::sync::Arc;

use panorelay_proto::machine::{ConnId, Event};
use panorelay_proto::wire::{Datagram, Media, Message, Reason, Refusal, misbehaved};

use super::source::{Finisher, Source, too_many_messages};
use super::{CallRouter, MAX_SOURCES};
use crate::context::Context;

impl CallRouter {
    /// Refuses the cameras of earlier takes, but for those that are draining into a recording.
    pub(super) fn dismiss_old_cameras(&mut self, cx: &mut Context<'_>) {
        let newest = self.homes.as_ref().map(|homes| homes.take.id);
        // One that only its ticket binds to a take has yet to say whether it is draining.
        let is_old = |source: &Source| source.homes.is_some() && source.take < newest;
        let is_finishing = |source: &Source| {
            source.homes.as_ref().is_some_and(|homes| homes.draining && homes.record.is_on())
        };
        for (conn, mut source) in
            self.sources.extract_if(.., |_, it| is_old(it) && is_finishing(it))
        {
            if self.finishers.len() >= MAX_SOURCES {
                let stalest = self.finishers.iter().min_by_key(|(_, it)| it.source.heard);
                if let Some(stalest) = stalest.map(|(&conn, _)| conn) {
                    self.finishers.remove(&stalest);
                    cx.close(stalest);
                }
            }
            self.finishers
                .extend(source.homes.take().map(|homes| (conn, Finisher { source, homes })));
        }
        for (&conn, _) in self.sources.iter().filter(|(_, it)| is_old(it)) {
            cx.refuse(conn, Refusal::new(Reason::Superseded, "a later camera has the call"));
        }
    }

    /// Takes an event on a finisher's connection.
    pub(super) fn on_finisher_event(
        &mut self,
        conn: ConnId,
        event: Event<'_>,
        cx: &mut Context<'_>,
    ) {
        let Some(finisher) = self.finishers.get_mut(&conn) else { return };
        finisher.source.heard = cx.now;
        let outcome = match event {
            Event::Opened => Ok(()),
            Event::Closed => return cx.shard.closed.push(conn),
            Event::Datagram(Datagram::Media(media)) => self.on_finisher_media(conn, &media, cx),
            Event::Message(_) if !finisher.source.allows_message(cx.now) => {
                Err(too_many_messages())
            }
            Event::Message(Message::Homes(_) | Message::Catalog(_)) => Ok(()),
            Event::Message(_) | Event::Datagram(_) => Err(misbehaved("a camera may not send that")),
        };
        if let Err(refusal) = outcome {
            cx.refuse(conn, refusal);
        }
    }

    fn on_finisher_media(
        &mut self,
        conn: ConnId,
        media: &Media<'_>,
        cx: &mut Context<'_>,
    ) -> Result<(), Refusal> {
        let Some(Finisher { source, homes }) = self.finishers.get_mut(&conn) else { return Ok(()) };
        if media.fragments.iter().any(|fragment| fragment.header.take != homes.take.id) {
            return Err(misbehaved("a new take needs a new connection"));
        }
        for unit in source.receiver.on_media(cx.now, media, conn, cx.net).map_err(misbehaved)? {
            let track = unit.header.track;
            if track.index() >= homes.take.track_count() {
                return Err(misbehaved("a unit of a track that the take does not have"));
            }
            if homes.record.may_record(track) {
                self.tap.record(&self.call, Some(homes), (homes.camera, Arc::new(unit)), cx);
            }
        }
        Ok(())
    }

    /// Every camera's connection, superseded or not.
    pub(super) fn cameras_mut(&mut self) -> impl Iterator<Item = (ConnId, &mut Source)> {
        let finishers = self.finishers.iter_mut().map(|(conn, it)| (conn, &mut it.source));
        self.sources.iter_mut().chain(finishers).map(|(&conn, source)| (conn, source))
    }
}
