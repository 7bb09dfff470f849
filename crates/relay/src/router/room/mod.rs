//! A router's part in a call's room. Each relay's part of the state goes up both trees and is summed
//! on the way, and the sum comes down again as the base does. Signals spread along every link of both.

mod floor;
mod held_speech;
mod recorded_voices;

use std::collections::BTreeMap;
use std::sync::Arc;

use panorelay_proto::decisions::Decisions;
use panorelay_proto::machine::ConnId;
use panorelay_proto::member::RelayId;
use panorelay_proto::room::RoomState;
use panorelay_proto::units::Time;
use panorelay_proto::wire::{Datagram, Message, Signal, SignalBody, Want};

use self::floor::{Floor, Reach};
use self::recorded_voices::RecordedVoices;
use super::call::Call;
use super::links::Link;
use super::tree::Parents;
use crate::context::Context;
use crate::params::room::params;
use crate::shard_message::ShardMessage;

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
    refresh_at: Option<Time>,
    floor: Floor,
    recorded_voices: RecordedVoices,
}

impl RoomRouter {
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

    /// This relay's share of a tour's audience. In a small call it is 1.
    pub fn own_share(&self) -> f64 {
        if !self.everyone.is_large() {
            return 1.0;
        }
        f64::from(self.own.audience.max(1)) / f64::from(self.everyone.audience)
    }

    /// Stops counting a child that has gone to another parent.
    pub fn forget_child(&mut self, conn: ConnId) {
        self.accounts.remove(&Origin::Link(conn));
    }

    /// Passes on a signal from a viewer of this relay, or from another relay on the link `from`. A voice
    /// that is held is dated by the call's clock, so that nobody who is let in meanwhile hears it.
    pub fn on_signal(
        &mut self,
        from: Option<ConnId>,
        (signal, held_ms): (Signal, Option<u64>),
        now_ms: u64,
        call: &mut Call,
        cx: &mut Context<'_>,
    ) {
        let reach = self.floor.admit(cx.now, &self.everyone, &signal, held_ms.unwrap_or(now_ms));
        if reach == Reach::Nobody {
            return;
        }
        send_up(from, (&signal, held_ms), call, cx);
        if let SignalBody::Voice { .. } = signal.body {
            self.recorded_voices.pass_on(Some(&signal), call, cx);
        }
        if reach == Reach::Everyone {
            send_down(from, (&signal, held_ms), call, cx);
        } else {
            self.release_speech(call, cx);
        }
    }

    /// Sends listeners the speech that has waited long enough.
    fn release_speech(&mut self, call: &mut Call, cx: &mut Context<'_>) {
        for (signal, held_ms) in self.floor.release(cx.now) {
            send_down(None, (&signal, Some(held_ms)), call, cx);
        }
    }

    /// The new values of `own`, `gathered`, `passed_down` and `everyone`. What comes down one tree is
    /// never passed down the other, where it would circle for ever.
    fn merge_accounts(&self, parents: &Parents) -> [RoomState; 4] {
        let [mut own, mut gathered, mut passed_down, mut everyone] =
            [(); 4].map(|()| RoomState::default());
        for Account { state, source, .. } in self.accounts.values() {
            match *source {
                Source::Shard => own.add(state),
                Source::Child => gathered.add(state),
                Source::Parent(home) if parents.forwards() == Some(home) => {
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
    pub fn tick(
        &mut self,
        call: &mut Call,
        parents: &Parents,
        decisions: &Decisions,
        cx: &mut Context<'_>,
    ) {
        self.recorded_voices.pass_on(None, call, cx);
        self.floor.silence_muted(decisions);
        self.release_speech(call, cx);
        self.accounts.retain(|_, account| cx.now - account.at < params().refresh_interval * 3.0);
        if self.accounts.is_empty() && !self.everyone.is_in_use() && self.floor.is_silent() {
            return;
        }
        let [own, gathered, mut passed_down, mut everyone] = self.merge_accounts(parents);
        if let Some(take) =
            self.recorded_voices.unreached_take(call, cx).filter(|_| passed_down.is_in_use())
        {
            passed_down.add_without_camera((take, cx.shard.id()));
            everyone.add_without_camera((take, cx.shard.id()));
        }
        self.floor.list_heard(cx.now, &self.everyone, &mut everyone, decisions);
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
        call.links.each_flowing(|conn, link| {
            let state = match link.dialled {
                false => &down,
                true if !parents.includes(link.relay) => &None,
                true if parents.forwards() == Some(link.pull.home) => &gathered,
                true => &own,
            };
            if let Some(state) = state
                && carries_room(cx.now, link)
            {
                cx.net.send(conn, Message::RoomState(Box::new(RoomState::clone(state))));
            }
        });
        if let Some(state) = local {
            call.post(|name| ShardMessage::RoomDown(name, state.clone()), cx);
        }
    }
}

/// Sends a signal that has come on the link `from` to the relay's parents.
fn send_up(
    from: Option<ConnId>,
    signal: (&Signal, Option<u64>),
    call: &mut Call,
    cx: &mut Context<'_>,
) {
    let sender = from.and_then(|conn| call.links.open.get(&conn));
    // What comes from a home has been to both already.
    if !sender.is_some_and(|it| it.dialled && it.relay == it.pull.home) {
        send_on_links(|conn, link| link.dialled && Some(conn) != from, signal, call, cx);
    }
}

/// The same to its children and its own viewers.
fn send_down(
    from: Option<ConnId>,
    signal: (&Signal, Option<u64>),
    call: &mut Call,
    cx: &mut Context<'_>,
) {
    send_on_links(|conn, link| !link.dialled && Some(conn) != from, signal, call, cx);
    let (signal, held_ms) = signal;
    call.post(|name| ShardMessage::SignalDown(name, signal.clone(), held_ms), cx);
}

fn send_on_links(
    is_onward: impl Fn(ConnId, &Link) -> bool,
    (signal, held_ms): (&Signal, Option<u64>),
    call: &mut Call,
    cx: &mut Context<'_>,
) {
    call.links.each_flowing(|conn, link| {
        // A relay that is not heard may still hear, and its viewers have no reason to leave it.
        if link.pull.want > Want::Nothing && is_onward(conn, link) {
            let datagram = match held_ms {
                Some(since_ms) => Datagram::Held(since_ms, signal.clone()),
                None => Datagram::Signal(signal.clone()),
            };
            cx.net.send_datagram(conn, datagram);
        }
    });
}

/// Whether the base flows on a link, in either direction.
pub(super) fn carries_room(now: Time, link: &Link) -> bool {
    link.pull.want > Want::Nothing && link.is_alive(now)
}
