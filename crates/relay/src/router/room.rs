//! A router's part in a call's room. Signals and each relay's part of the state go up to both homes,
//! and from each home down to every relay that pulls the call, as the base does.

use std::collections::BTreeMap;
use std::sync::Arc;

use panorelay_proto::machine::ConnId;
use panorelay_proto::room::{ParticipantId, Role, RoomState};
use panorelay_proto::units::Time;
use panorelay_proto::wire::{Datagram, DuplicateFilter, Message, Signal, SignalBody, Want};

use super::CallRouter;
use super::link::Link;
use crate::context::Context;
use crate::params::room::params;
use crate::shard_message::ShardMessage;

/// Where an account of the room has come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Origin {
    /// A shard of this relay, about its own viewers.
    Shard(usize),
    /// A relay that has dialled this home, about its own viewers.
    Edge(ConnId),
    /// A home that this relay has dialled, about everyone.
    Home(ConnId),
}

/// The participants who have the floor, and when each was last heard.
#[derive(Default)]
struct ActiveSpeakers(Vec<(ParticipantId, Time)>);

impl ActiveSpeakers {
    /// Whether a participant has a place, or gets one now. A guide takes the newest speaker's.
    fn admit(&mut self, now: Time, id: ParticipantId, is_guide: bool) -> bool {
        self.0.retain(|&(_, heard)| now - heard < params().speaker_timeout);
        if let Some((_, heard)) = self.0.iter_mut().find(|(other, _)| *other == id) {
            *heard = now;
            return true;
        }
        if is_guide {
            self.0.truncate(params().speakers.saturating_sub(1));
        }
        let has_room = self.0.len() < params().speakers;
        if has_room {
            self.0.push((id, now));
        }
        has_room
    }
}

#[derive(Default)]
pub(super) struct RoomRouter {
    accounts: BTreeMap<Origin, (Time, Arc<RoomState>)>,
    /// What was last sent to the homes, to the relays that pull from here, and to the shards.
    sent: [Arc<RoomState>; 3],
    refresh_at: Option<Time>,
    seen: DuplicateFilter,
    voices: ActiveSpeakers,
    pointers: ActiveSpeakers,
}

impl CallRouter {
    pub(crate) fn on_room_state(&mut self, now: Time, origin: Origin, state: Arc<RoomState>) {
        self.room.accounts.insert(origin, (now, state));
    }

    /// Passes on a signal from a viewer of this relay, or from another relay on the link `from`.
    pub(crate) fn on_signal(&mut self, from: Option<ConnId>, signal: Signal, cx: &mut Context<'_>) {
        let [.., everyone] = &self.room.sent;
        let mut guides = everyone.participants.iter().take_while(|it| it.role == Role::Guide);
        let is_guide = guides.any(|guide| guide.id == signal.from);
        let has_floor = match signal.body {
            SignalBody::Voice { .. } => self.room.voices.admit(cx.now, signal.from, is_guide),
            SignalBody::Pointer(_) => self.room.pointers.admit(cx.now, signal.from, is_guide),
            SignalBody::LookHere { .. } => true,
        };
        if !has_floor || !self.room.seen.admit(signal.from, signal.number) {
            return;
        }
        self.links.each_flowing(|conn, link| {
            // What comes from a home has been to both already.
            let is_onward = !link.dialled || from.is_none();
            if carries_room(cx.now, link) && is_onward && Some(conn) != from {
                cx.net.send_datagram(conn, Datagram::Signal(signal.clone()));
            }
        });
        // The camera puts voices into its frames, which is how they are recorded.
        let is_recorded = self.homes.as_ref().is_some_and(|homes| homes.record.is_on());
        if is_recorded && matches!(signal.body, SignalBody::Voice { .. }) {
            for (&conn, _) in self.sources.iter().filter(|(_, camera)| camera.take.is_some()) {
                cx.net.send_datagram(conn, Datagram::Signal(signal.clone()));
            }
        }
        for &shard in self.by_call.keys() {
            cx.shard.post(shard, ShardMessage::SignalDown(self.call.clone(), signal.clone()));
        }
    }

    /// Merges the accounts of the room, and sends on what has changed or is due to be repeated.
    pub(super) fn tick_room(&mut self, cx: &mut Context<'_>) {
        let room = &mut self.room;
        room.accounts.retain(|_, (at, _)| cx.now - *at < params().state_timeout);
        if room.accounts.is_empty() && room.sent[2].participants.is_empty() {
            return;
        }
        // Rulings outlive the shard that made them, and reach a new home from every relay.
        let mut own = RoomState { rulings: room.sent[2].rulings.clone(), ..RoomState::default() };
        let (mut edges, mut homes) = (RoomState::default(), RoomState::default());
        for (origin, (_, state)) in &room.accounts {
            match origin {
                Origin::Shard(_) => own.add(state),
                Origin::Edge(_) => edges.add(state),
                Origin::Home(_) => homes.union(state),
            }
        }
        edges.add(&own);
        homes.union(&edges);
        let is_due = room.refresh_at.is_none_or(|at| cx.now >= at) && homes.is_in_use();
        if is_due {
            room.refresh_at = Some(cx.now + params().refresh_interval);
        }
        let states = [own, edges, homes].map(Arc::new);
        let [up, down, local] =
            [0, 1, 2].map(|way| (is_due || states[way] != room.sent[way]).then_some(&states[way]));
        self.links.each_flowing(|conn, link| {
            let state = if link.dialled { up } else { down };
            if let Some(state) = state.filter(|_| carries_room(cx.now, link)) {
                cx.net.send(conn, Message::RoomState(Box::new(RoomState::clone(state))));
            }
        });
        if let Some(state) = local {
            for &shard in self.by_call.keys() {
                cx.shard.post(shard, ShardMessage::RoomDown(self.call.clone(), state.clone()));
            }
        }
        room.sent = states;
    }
}

/// Whether the base flows on a link, in either direction.
fn carries_room(now: Time, link: &Link) -> bool {
    link.pull.want > Want::Nothing && link.is_alive(now)
}
