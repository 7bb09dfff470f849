//! Serving a reader's requests for frames.

use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::recording::RecorderMessage;
use panorelay_proto::wire::{Refusal, misbehaved};

use super::clients::{Clients, Read};
use crate::archive::{ArchiveMode, ArchiveRequest};
use crate::archiving::Archiver;
use crate::outbox::{Outbox, Source};
use crate::takes::Takes;

/// The most frames that a reader asks for at once. A connection may have twice as many reads waiting.
pub const READ_WINDOW: usize = 64;

/// The parts of a recorder that reads need.
pub(crate) struct Reads<'a> {
    pub clients: &'a mut Clients,
    pub takes: &'a mut Takes,
    pub archiver: &'a mut Archiver,
    pub outbox: &'a mut Outbox,
}

impl Reads<'_> {
    /// Takes in a read whose right has been checked.
    pub fn ask(&mut self, conn: ConnId, read: Read, net: &mut dyn Net) -> Result<(), Refusal> {
        if self.outbox.queued_frames(conn) + self.clients.waiting_reads(conn) >= 2 * READ_WINDOW {
            return Err(misbehaved("too many reads at once"));
        }
        match self.clients.ask(conn, read) {
            Some(read) => self.begin(conn, read, net),
            None => self.serve(conn, net),
        }
        Ok(())
    }

    /// Begins as many of a connection's waiting reads as there is room for.
    pub fn serve(&mut self, conn: ConnId, net: &mut dyn Net) {
        while let Some(read) = self.clients.next_read(conn, self.outbox, net) {
            self.begin(conn, read, net);
        }
    }

    fn begin(&mut self, conn: ConnId, read: Read, net: &mut dyn Net) {
        let Read { key, frame, source, digest } = read;
        self.outbox.note_reader(conn, self.clients.lane(conn));
        let take = self.takes.get(&key);
        let is_deleted = take.is_some_and(|take| take.manifest().deleted);
        let unconfirmed = self.takes.unread.unconfirmed.get(&key);
        let is_unconfirmed = !is_deleted && unconfirmed.is_some_and(|it| it.contains(frame));
        match (source, take) {
            (Source::Archive, _) if !is_deleted && self.archiver.mode != ArchiveMode::Off => {
                if self.outbox.order_archived(conn, (&key, frame)) {
                    self.archiver.requests.push(ArchiveRequest::Read(key, frame));
                }
            }
            (Source::Disk, Some(take)) if take.held.contains(frame) || is_unconfirmed => {
                let read = self.outbox.order(conn, (&key, frame), take.frame_bytes);
                self.takes.requests.extend(read);
                if digest {
                    self.outbox.prefer_digest(conn, (key, frame));
                }
            }
            _ => {
                let has_more = self.takes.has_more(&key) || self.takes.unread.hides_takes;
                RecorderMessage::Missing { key, frame, has_more }.send(conn, net)
            }
        }
    }
}
