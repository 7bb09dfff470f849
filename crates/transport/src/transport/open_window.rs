//! A congestion controller that never holds a packet back, for when datagrams go through quinn.
//!
//! Media has congestion control of its own (`panorelay_cc`), which decides what is still worth
//! sending. A second controller below it would queue stale media.

use std::any::Any;
use std::sync::Arc;
use std::time::Instant;

use quinn_proto::congestion::{Controller, ControllerFactory};

/// A window beyond 32 bits, which also turns quinn's pacer off.
const OPEN_BYTES: u64 = 1 << 40;
/// quinn remembers each packet until it is acknowledged, so sending stops at this much in flight.
/// It allows 200 Mbit/s through an outage of five seconds, and takes about 16 MiB to remember.
const MAX_IN_FLIGHT_BYTES: u64 = 128 << 20;

#[derive(Clone, Default)]
pub(super) struct OpenWindow {
    in_flight_bytes: u64,
}

impl Controller for OpenWindow {
    fn on_sent(&mut self, _: Instant, bytes: u64, _: u64) {
        self.in_flight_bytes += bytes;
    }

    fn on_end_acks(&mut self, _: Instant, in_flight_bytes: u64, _: bool, _: Option<u64>) {
        self.in_flight_bytes = in_flight_bytes;
    }

    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, lost_bytes: u64) {
        self.in_flight_bytes = self.in_flight_bytes.saturating_sub(lost_bytes);
    }

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        if self.in_flight_bytes < MAX_IN_FLIGHT_BYTES { OPEN_BYTES } else { MAX_IN_FLIGHT_BYTES }
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        OPEN_BYTES
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for OpenWindow {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        self.clone_box()
    }
}
