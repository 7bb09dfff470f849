//! Passes voices to the camera, which records them by putting them into its frames.
//!
//! Voices are kept for exactly as long as viewers see the mark *Recording*. What the camera may have missed
//! meanwhile is sent again when it is heard, or to the next take of its stream. No other stream is given any.

use std::collections::VecDeque;

use panorelay_proto::call::Homes;
use panorelay_proto::machine::ConnId;
use panorelay_proto::recording::StreamId;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{Datagram, MissedVoice, Signal};

use crate::context::Context;
use crate::router::call::Call;

/// Once its camera has been silent for this long, a call's voices are not recorded and viewers are told so.
/// It outlasts a move between tilers.
const GONE_AFTER: TimeDelta = TimeDelta::ms(2000);
/// A camera without pictures still pings its homes. After a silence of this length, it may have missed voices.
const LAPSE: TimeDelta = TimeDelta::ms(400);
/// Whatever comes from a camera shows that it has the voices that were sent to it at least this long before.
const ARRIVED_AFTER: TimeDelta = TimeDelta::ms(250);

/// The camera that voices were last sent to.
#[derive(Clone, Copy)]
struct Listener {
    conn: ConnId,
    take: TakeId,
    stream: Option<StreamId>,
    heard_at: Time,
    last_frame_at: Time,
}

/// One home's dealings with a call's voices.
#[derive(Default)]
pub(super) struct RecordedVoices {
    /// The latest voices that frames may not have carried. Cameras and exports leave out any repeats.
    recent: VecDeque<(Time, Signal)>,
    listener: Option<Listener>,
}

impl RecordedVoices {
    /// Sends the camera what it has missed, and then the `voice`, if there is one.
    pub fn pass_on(&mut self, voice: Option<&Signal>, call: &Call, cx: &mut Context<'_>) {
        let Some(homes) = recorded(call) else {
            *self = Self::default();
            return;
        };
        let camera =
            camera_of(homes, call).filter(|&(_, heard_at)| cx.now - heard_at <= GONE_AFTER);
        if let Some((conn, heard_at)) = camera {
            let (take, stream) = (homes.take.id, homes.stream);
            self.catch_up(
                Listener { conn, take, stream, heard_at, last_frame_at: call.advanced },
                cx,
            );
        }
        let is_recorded = self.listener.is_some_and(|it| cx.now - it.heard_at <= GONE_AFTER);
        if let Some(voice) = voice.filter(|_| is_recorded) {
            self.recent.push_back((cx.now, voice.clone()));
            if let Some((conn, _)) = camera {
                cx.net.send_datagram(conn, Datagram::Signal(voice.clone()));
            }
        }
    }

    /// Sends a camera the voices that it may lack, and forgets those that no camera can lack.
    fn catch_up(&mut self, new: Listener, cx: &mut Context<'_>) {
        match self.listener.replace(new) {
            Some(old) if old.stream != new.stream => return self.recent.clear(),
            Some(old) if old.take != new.take => self.hand_over(old, new.conn, cx),
            Some(old) if old.conn != new.conn || new.heard_at - old.heard_at > LAPSE => {
                for (_, signal) in self.since(old.heard_at) {
                    cx.net.send_datagram(new.conn, Datagram::Signal(signal.clone()));
                }
            }
            _ => {}
        }
        // A camera that waits for pictures keeps older voices itself, and so does a tiler's front.
        let keep_since = new.last_frame_at.max(new.heard_at - GONE_AFTER) - ARRIVED_AFTER;
        while self.recent.pop_front_if(|(at, _)| *at < keep_since).is_some() {}
    }

    /// The voices that a camera may lack, if it was last known to take them in at this time.
    fn since(&self, time: Time) -> impl Iterator<Item = &(Time, Signal)> {
        self.recent.iter().filter(move |(at, _)| *at + ARRIVED_AFTER >= time)
    }

    /// Sends the next take of a stream what was said since the `old` one broke off, and when.
    fn hand_over(&self, old: Listener, conn: ConnId, cx: &mut Context<'_>) {
        let Some(&(first_at, _)) = self.since(old.last_frame_at).next() else { return };
        let ms_until = |at: Time| (at - first_at).as_ms() as u32;
        let gap_ms = ms_until(cx.now);
        for (at, signal) in self.since(old.last_frame_at) {
            let missed = MissedVoice { gap_ms, after_ms: ms_until(*at), signal: signal.clone() };
            cx.net.send_datagram(conn, Datagram::Missed(missed));
        }
    }

    /// The recorded take for which this home keeps no voices, if there is one.
    pub fn unreached_take(&self, call: &Call, cx: &Context<'_>) -> Option<TakeId> {
        let heard_at = self.listener.map(|it| it.heard_at).max(call.home_since)?;
        let is_gone = call.is_home(cx) && cx.now - heard_at > GONE_AFTER;
        recorded(call).filter(|_| is_gone).map(|it| it.take.id)
    }
}

/// The call's homes, if it is being recorded.
fn recorded(call: &Call) -> Option<&Homes> {
    call.homes.as_deref().filter(|it| it.record.is_on() && !it.ended)
}

/// The connection of the take's camera, and when that was last heard.
fn camera_of(homes: &Homes, call: &Call) -> Option<(ConnId, Time)> {
    // A camera that reconnects leaves a silent connection behind.
    let cameras = call.sources.iter().filter(|(_, it)| it.take == Some(homes.take.id));
    cameras.map(|(&conn, it)| (conn, it.heard)).max_by_key(|&(_, heard_at)| heard_at)
}
