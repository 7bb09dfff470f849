//! Fetches the units of a snapshot from the viewer's edge, and from the next if that changes.

use panorelay_cc::Assembler;
use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::unit::Header;
use panorelay_proto::units::Time;
use panorelay_proto::wire::{Message, SnapshotRequest};

use crate::boundary::{Outbox, Output};

/// A snapshot that has not all arrived.
#[derive(Debug)]
pub(crate) struct SnapshotReceiver {
    request: SnapshotRequest,
    /// The connection on which it was last asked for.
    conn: Option<ConnId>,
    /// How many bytes are still to come, once that relay has said.
    lacking: Option<u64>,
    assembler: Assembler,
}

impl SnapshotReceiver {
    pub fn new(request: SnapshotRequest) -> Self {
        Self { request, conn: None, lacking: None, assembler: Assembler::default() }
    }

    pub fn is_done(&self) -> bool {
        self.lacking == Some(0)
    }

    /// Whether it has last been asked for on this connection.
    pub fn is_asked_of(&self, edge: ConnId) -> bool {
        self.conn == Some(edge)
    }

    /// Asks the viewer's edge, in place of any relay that it has asked.
    pub fn ask(&mut self, edge: ConnId, outbox: &mut Outbox) {
        (self.conn, self.lacking) = (Some(edge), None);
        outbox.send(edge, Message::Snapshot(self.request.clone()));
    }

    pub fn on_message(&mut self, now: Time, conn: ConnId, message: &Message, outbox: &mut Outbox) {
        match (message, &mut self.lacking) {
            _ if self.conn != Some(conn) => {}
            (&Message::SnapshotSize { bytes }, _) => {
                self.lacking = Some(bytes);
                self.assembler = Assembler::default();
                outbox.push(&Output::SnapshotSize { size: bytes }, &[]);
            }
            (Message::Piece(piece), Some(lacking)) => {
                let Ok(Some(unit)) = self.assembler.push(now, &piece.fragment()) else { return };
                let Header { track, frame, parent, size, .. } = unit.header;
                *lacking = lacking.saturating_sub(size.into());
                outbox.push(&Output::SnapshotUnit { track, frame, parent }, &unit.bytes);
            }
            _ => {}
        }
    }
}
