//! A viewer's messages and those of others. It sends one at a time, and repeats it until a relay has answered.

use panorelay_proto::machine::Net;
use panorelay_proto::post::UNCONFIRMED;
use panorelay_proto::room::{ParticipantId, Turn};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::Message;

use super::pool::Pool;
use super::room::RoomEvent;

/// How often a message is repeated, to whichever relay is the edge by then.
const REPEAT_INTERVAL: TimeDelta = TimeDelta::ms(1000);
/// After this long without an answer, its sender is told that it has failed.
const TIMEOUT: TimeDelta = TimeDelta::ms(10_000);
/// For this long after a message was confirmed, the next must not enter at a relay that lacks it. Relays keep it for longer.
const ORDER_TIME: TimeDelta = TimeDelta::ms(60_000);
/// How many senders are remembered: more than have posts on a relay's board.
const MAX_SENDERS: usize = 4096;

struct Sending {
    draft: String,
    since: Time,
    repeat_at: Time,
}

#[derive(Default)]
pub(super) struct Posts {
    /// That of its last message.
    turn: Turn,
    sending: Option<Sending>,
    /// The number of the last that was confirmed, and when that was.
    confirmed: (u32, Time),
    /// The last post that it has had of each sender's page, the oldest first.
    heard: Vec<(ParticipantId, Turn)>,
}

impl Posts {
    /// One page may make several viewers from one seed, so the time goes into its number too.
    pub fn new(now: Time, seed: u64) -> Self {
        Self { turn: Turn((seed ^ now.0 as u64) as u32, 0), ..Self::default() }
    }

    /// Begins to send a message. One that is still under way is given up.
    pub fn say(&mut self, now: Time, draft: String) -> Option<RoomEvent> {
        self.turn.1 += 1;
        self.sending.replace(Sending { draft, since: now, repeat_at: now }).map(|_| failed())
    }

    /// Stops repeating the message that is under way, if one is.
    pub fn give_up(&mut self) -> Option<RoomEvent> {
        self.sending.take().map(|_| failed())
    }

    pub fn update(&mut self, now: Time, pool: &mut Pool, net: &mut dyn Net) -> Option<RoomEvent> {
        if self.sending.take_if(|it| now - it.since >= TIMEOUT).is_some() {
            return Some(failed());
        }
        let sending = self.sending.as_mut().filter(|it| now >= it.repeat_at)?;
        let edge = pool.edge().filter(|it| it.presence.is_some())?.conn;
        if pool.may_send(now, edge) {
            sending.repeat_at = now + REPEAT_INTERVAL;
            let (last, confirmed_at) = self.confirmed;
            let after = if now - confirmed_at < ORDER_TIME { last } else { 0 };
            net.send(edge, Message::Say { turn: self.turn, after, draft: sending.draft.clone() });
        }
        None
    }

    pub fn on_answer(
        &mut self,
        now: Time,
        turn: Turn,
        refusal: Option<String>,
    ) -> Option<RoomEvent> {
        self.sending.take_if(|_| turn == self.turn)?;
        if refusal.is_none() {
            self.confirmed = (turn.1, now);
        }
        Some(RoomEvent::Said(refusal))
    }

    /// A post, unless it has had that or a later one of the same page.
    pub fn on_post(&mut self, from: ParticipantId, turn: Turn, post: String) -> Option<RoomEvent> {
        match self.heard.iter().position(|&(seat, last)| (seat, last.0) == (from, turn.0)) {
            Some(at) if self.heard[at].1 >= turn => return None,
            Some(at) => drop(self.heard.remove(at)),
            None if self.heard.len() == MAX_SENDERS => drop(self.heard.remove(0)),
            None => {}
        }
        self.heard.push((from, turn));
        Some(RoomEvent::Post(post))
    }
}

fn failed() -> RoomEvent {
    RoomEvent::Said(Some(UNCONFIRMED.into()))
}
