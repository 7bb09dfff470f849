//! A small take with the usual structure, for tests.

use std::net::SocketAddr;
use std::sync::Arc;

use crate::cache::Cache;
use crate::machine::{ConnId, Net};
use crate::sphere::{Layout, Projection};
use crate::take::Take;
use crate::unit::{Frame, Header, TakeId, Track, Unit, is_refresh};
use crate::units::{Rate, Time};
use crate::wire::{Datagram, Message};

/// 8 by 4 tiles at 25 frames a second, with the rates of an 8K camera.
pub fn take() -> Take {
    Take {
        id: TakeId(1),
        layout: Layout::grid(Projection::Erp, 8, 4),
        fps: 25.0,
        base_rate: Rate::mbps(1.0),
        level_rates: [9.6, 22.4, 60.0].map(Rate::mbps),
        pictures: None,
        sound: false,
    }
}

/// A unit without payload bytes, of a stream with three temporal layers and a keyframe every 32
/// frames.
pub fn unit(track: Track, frame: Frame) -> Unit {
    let (parent, size) = match frame {
        _ if frame.is_multiple_of(32) => (None, 10_000),
        _ if frame.is_multiple_of(4) => (Some(frame - 4), 2000),
        _ if frame.is_multiple_of(2) => (Some(frame - 2), 900),
        _ => (Some(frame - 1), 450),
    };
    let captured = Time(i64::from(frame) * 40_000);
    Unit::hollow(Header { take: TakeId(1), track, frame, parent, captured, size, checksum: 0 })
}

/// The same of a still tile, whose only keyframe is the first frame.
pub fn still_unit(track: Track, frame: Frame) -> Unit {
    let header = unit(track, frame).header;
    let parent = if is_refresh(frame) { Some(0) } else { header.parent.or(frame.checked_sub(4)) };
    Unit::hollow(Header { parent, ..header })
}

/// A cache that has been given every unit up to this frame.
pub fn cache(newest: Frame) -> Cache {
    let mut cache = Cache::new(take());
    for frame in 0..=newest {
        for track in take().tracks() {
            assert!(cache.insert(Arc::new(unit(track, frame))));
        }
    }
    cache
}

/// A network for tests, which only counts the packets sent to it.
pub struct Wire(pub usize);

impl Net for Wire {
    fn dial(&mut self, _: SocketAddr) -> ConnId {
        ConnId(0)
    }
    fn close(&mut self, _: ConnId) {}
    fn send(&mut self, _: ConnId, _: Message) {}
    fn send_datagram(&mut self, _: ConnId, _: Datagram<'_>) {
        self.0 += 1;
    }
    fn max_datagram(&self, _: ConnId) -> usize {
        1400
    }
}
