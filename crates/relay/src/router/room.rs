//! A router's part in a call's room. Each relay's part of the state goes up both trees and is summed
//! on the way, and the sum comes down again as the base does. Signals spread along every link of both.

use std::collections::BTreeMap;
use std::sync::Arc;

use panorelay_proto::call::CallName;
use panorelay_proto::decisions::Decisions;
use panorelay_proto::machine::ConnId;
use panorelay_proto::member::RelayId;
use panorelay_proto::room::{MAX_LISTED, Participant, ParticipantId, Role, RoomState};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{Datagram, DuplicateFilter, Message, Signal, SignalBody, Want};

use super::link::Link;
use super::links::Links;
use super::tree::Parents;
use crate::context::Context;
use crate::limits::RateLimit;
use crate::params::room::params;
use crate::shard_message::{Interest, ShardMessage};
use crate::signals::OVERHEAD_BYTES;

/// Where an account of the room has come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Origin {
    /// A shard of this relay, about its own viewers.
    Shard(usize),
    /// A child, about itself and all below it; or a parent, about everyone.
    Link(ConnId),
}

/// The last that one [`Origin`] has said.
struct Account {
    source: Source,
    at: Time,
    state: Arc<RoomState>,
}

#[derive(Clone, Copy)]
enum Source {
    Shard,
    Child,
    /// In the tree of this home.
    Parent(RelayId),
}

/// A participant who has the floor.
struct ActiveSpeaker {
    id: ParticipantId,
    heard: Time,
    /// It is kept for each participant, so more connections gain a flood nothing.
    limit: RateLimit,
}

/// The participants who are heard, or whose pointers are seen, in the order in which they began.
#[derive(Default)]
struct ActiveSpeakers(Vec<ActiveSpeaker>);

impl ActiveSpeakers {
    /// Whether a participant has the floor or gets it now, and may send what takes `cost` at its
    /// steady rate. A guide takes the newest speaker's place.
    fn admit(&mut self, now: Time, id: ParticipantId, is_guide: bool, cost: TimeDelta) -> bool {
        self.0.retain(|speaker| now - speaker.heard < params().speaker_timeout);
        if self.0.iter().all(|speaker| speaker.id != id) {
            if is_guide {
                self.0.truncate(params().speakers.saturating_sub(1));
            }
            if self.0.len() < params().speakers {
                let limit = RateLimit::new(now, params().speaker_timeout);
                self.0.push(ActiveSpeaker { id, heard: now, limit });
            }
        }
        let Some(speaker) = self.0.iter_mut().find(|speaker| speaker.id == id) else {
            return false;
        };
        speaker.heard = now;
        speaker.limit.allows(now, cost)
    }
}

/// Where a call's signals and room states go from this relay.
pub(super) struct Destinations<'a> {
    pub call: &'a CallName,
    pub links: &'a mut Links,
    pub parents: &'a Parents,
    pub decisions: &'a Decisions,
    /// The shards of this relay that have viewers of the call.
    pub shards: &'a BTreeMap<usize, Interest>,
    /// The camera, if this relay is a home and the take is recorded.
    pub recording_camera: Option<ConnId>,
}

#[derive(Default)]
pub(super) struct RoomRouter {
    accounts: BTreeMap<Origin, Account>,
    /// What was last sent up the tree in which it has no children: its own viewers.
    own: Arc<RoomState>,
    /// What was last sent up the other: the viewers of all below it too.
    gathered: Arc<RoomState>,
    /// What was last sent to its children: everyone, as their tree knows them.
    passed_down: Arc<RoomState>,
    /// What was last sent to the shards: everyone in the call.
    pub everyone: Arc<RoomState>,
    /// Who has lately had the floor, and when last.
    heard: BTreeMap<ParticipantId, Time>,
    refresh_at: Option<Time>,
    seen: DuplicateFilter,
    voices: ActiveSpeakers,
    pointers: ActiveSpeakers,
}

impl RoomRouter {
    /// Whether to pass a signal on: it is the first copy, and its sender has the floor.
    fn admit(&mut self, now: Time, Signal { from, number, body }: &Signal) -> bool {
        if self.seen.contains(*from, *number) {
            return false;
        }
        let mut guides = self.everyone.participants.iter().take_while(|it| it.role == Role::Guide);
        let is_guide = guides.any(|guide| guide.id == *from);
        let has_floor = match body {
            SignalBody::Voice { packet, previous, .. } => {
                let bytes = packet.len() + previous.len() + OVERHEAD_BYTES;
                self.voices.admit(now, *from, is_guide, params().voice_bitrate.time_for(bytes))
            }
            SignalBody::Pointer(_) => {
                self.pointers.admit(now, *from, is_guide, params().pointer_interval)
            }
            SignalBody::LookHere { .. } => true,
        };
        if has_floor && matches!(body, SignalBody::Voice { .. }) {
            self.heard.insert(*from, now);
        }
        has_floor && self.seen.admit(*from, *number)
    }

    /// Lists whoever has lately been heard, whatever its own shard says and however full the list is.
    fn list_heard(&mut self, now: Time, room: &mut RoomState, decisions: &Decisions) {
        self.heard.retain(|&id, at| now - *at < params().listed_after && !decisions.is_removed(id));
        let is_missing = |id: &&ParticipantId| room.participants.iter().all(|it| it.id != **id);
        let entry = |&id: &ParticipantId| {
            let last = self.everyone.participants.iter().find(|it| it.id == id);
            let name = last.map(|it| it.name.clone()).unwrap_or_default();
            let is_muted = decisions.may_speak(id) == Some(false);
            let role = if is_muted { Role::Listener } else { Role::Speaker };
            Participant { id, name, role, hand: false, microphone: false, gaze: None }
        };
        let missing: Vec<_> = self.heard.keys().filter(is_missing).map(entry).collect();
        let mut excess = (room.participants.len() + missing.len()).saturating_sub(MAX_LISTED);
        while excess > 0
            && let Some(last) =
                room.participants.iter().rposition(|it| !self.heard.contains_key(&it.id))
        {
            room.participants.remove(last);
            excess -= 1;
        }
        room.list(&missing);
    }

    /// Takes an account of the room, which has come by `link` unless it is a shard's.
    pub fn on_state(
        &mut self,
        at: Time,
        origin: Origin,
        link: Option<&Link>,
        state: Arc<RoomState>,
    ) {
        let source = match link {
            None => Source::Shard,
            Some(link) if link.dialled => Source::Parent(link.pull.home),
            Some(_) => Source::Child,
        };
        self.accounts.insert(origin, Account { source, at, state });
    }

    /// Stops counting a child that has gone to another parent.
    pub fn forget_child(&mut self, conn: ConnId) {
        self.accounts.remove(&Origin::Link(conn));
    }

    /// Passes on a signal from a viewer of this relay, or from another relay on the link `from`.
    pub fn on_signal(
        &mut self,
        from: Option<ConnId>,
        signal: Signal,
        to: Destinations<'_>,
        cx: &mut Context<'_>,
    ) {
        if !self.admit(cx.now, &signal) {
            return;
        }
        let sender = from.and_then(|conn| to.links.open.get(&conn));
        let is_from_home = sender.is_some_and(|it| it.dialled && it.relay == it.pull.home);
        to.links.each_flowing(|conn, link| {
            // What comes from a home has been to both already.
            let is_onward = !link.dialled || !is_from_home;
            // A relay that is not heard may still hear, and its viewers have no reason to leave it.
            if link.pull.want > Want::Nothing && is_onward && Some(conn) != from {
                cx.net.send_datagram(conn, Datagram::Signal(signal.clone()));
            }
        });
        // The camera puts voices into its frames, which is how they are recorded.
        if let (Some(camera), SignalBody::Voice { .. }) = (to.recording_camera, &signal.body) {
            cx.net.send_datagram(camera, Datagram::Signal(signal.clone()));
        }
        for &shard in to.shards.keys() {
            cx.shard.post(shard, ShardMessage::SignalDown(to.call.clone(), signal.clone()));
        }
    }

    /// The new values of `own`, `gathered`, `passed_down` and `everyone`. What comes down one tree is
    /// never passed down the other, where it would circle for ever.
    fn merge_accounts(&self, to: &Destinations<'_>) -> [RoomState; 4] {
        let [mut own, mut gathered, mut passed_down, mut everyone] =
            [(); 4].map(|()| RoomState::default());
        for Account { state, source, .. } in self.accounts.values() {
            match *source {
                Source::Shard => own.add(state),
                Source::Child => gathered.add(state),
                Source::Parent(home) if to.parents.forwards() == Some(home) => {
                    passed_down.union(state)
                }
                Source::Parent(_) => everyone.union(state),
            }
        }
        gathered.add(&own);
        passed_down.union(&gathered);
        everyone.union(&passed_down);
        [own, gathered, passed_down, everyone]
    }

    /// Merges the accounts of the room, and sends on what has changed or is due to be repeated.
    pub fn tick(&mut self, to: Destinations<'_>, cx: &mut Context<'_>) {
        self.accounts.retain(|_, account| cx.now - account.at < params().refresh_interval * 3.0);
        if self.accounts.is_empty() && !self.everyone.is_in_use() && self.heard.is_empty() {
            return;
        }
        let [own, gathered, passed_down, mut everyone] = self.merge_accounts(&to);
        self.list_heard(cx.now, &mut everyone, to.decisions);
        let is_due = self.refresh_at.is_none_or(|at| cx.now >= at) && everyone.is_in_use();
        if is_due {
            self.refresh_at = Some(cx.now + params().refresh_interval);
        }
        let news = |sent: &mut Arc<RoomState>, state: RoomState| {
            let is_news = is_due || **sent != state;
            *sent = Arc::new(state);
            is_news.then(|| sent.clone())
        };
        let own = news(&mut self.own, own);
        let gathered = news(&mut self.gathered, gathered);
        let down = news(&mut self.passed_down, passed_down);
        let local = news(&mut self.everyone, everyone);
        to.links.each_flowing(|conn, link| {
            let state = match link.dialled {
                false => &down,
                true if !to.parents.includes(link.relay) => &None,
                true if to.parents.forwards() == Some(link.pull.home) => &gathered,
                true => &own,
            };
            if let Some(state) = state
                && carries_room(cx.now, link)
            {
                cx.net.send(conn, Message::RoomState(Box::new(RoomState::clone(state))));
            }
        });
        if let Some(state) = local {
            for &shard in to.shards.keys() {
                cx.shard.post(shard, ShardMessage::RoomDown(to.call.clone(), state.clone()));
            }
        }
    }
}

/// Whether the base flows on a link, in either direction.
fn carries_room(now: Time, link: &Link) -> bool {
    link.pull.want > Want::Nothing && link.is_alive(now)
}
