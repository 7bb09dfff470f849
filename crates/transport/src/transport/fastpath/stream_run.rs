//! Joins the stream data of consecutive packets, so that quinn handles one large packet instead of
//! many small ones. It is to quinn what generic receive offload (GRO) is to the kernel.

use bytes::BytesMut;

use super::frames::{STREAM_TO_END, StreamFrame, put};
use super::session::INNER_TRAILER;

/// An inner packet that is being built, with one STREAM frame.
#[derive(Default)]
pub struct StreamRun {
    /// Its memory is reused once quinn has dropped the last packet.
    pub(super) packet: BytesMut,
    /// The stream and the offset that would continue it.
    next: (u64, u64),
}

impl StreamRun {
    /// Whether `frame` follows the data so far without a gap.
    pub fn is_continued_by(&self, frame: &StreamFrame) -> bool {
        self.next == (frame.id, frame.offset)
    }

    /// Begins the frame, after the packet's header.
    pub(super) fn begin(&mut self, frame: &StreamFrame) {
        let mut head = vec![STREAM_TO_END];
        put(&mut head, frame.id);
        put(&mut head, frame.offset);
        self.packet.extend_from_slice(&head);
    }

    /// Appends the data of `frame`, which lies in `payload`.
    pub fn append(&mut self, frame: &StreamFrame, payload: &[u8]) {
        self.packet.extend_from_slice(&payload[frame.data.clone()]);
        self.next = (frame.id, frame.offset + frame.data.len() as u64);
    }

    /// The finished packet.
    pub fn take(&mut self) -> BytesMut {
        self.packet.extend_from_slice(&INNER_TRAILER);
        self.packet.split()
    }
}
