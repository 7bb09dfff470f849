//! The ingest evens out a call's seats, and the relays that have them ask the viewers to move.

use super::Anchor;
use crate::quantity::Span;
use crate::relay::context::Context;
use crate::relay::mail::{Interest, Letter};
use crate::wire::{Message, Shift};

/// Rounds are one to two times this apart: long enough for the loads to show the last one, and at
/// random so that tours do not act in step.
const SHIFT_EVERY: Span = Span::ms(1500);
/// The same after a round in which nobody had to move.
const LOOK_EVERY: Span = Span::ms(500);

impl Anchor {
    /// Starts a round of moves, if this is the ingest and one is due.
    pub(super) fn even_out(&mut self, cx: &mut Context<'_>) {
        let leads = self.has_camera() && cx.now >= self.desk.shift_at;
        let Some(homes) = self.homes.clone().filter(|it| leads && it.ingest == cx.shard.id())
        else {
            return;
        };

        let call = self.call.clone();
        let outlook = self.outlook(&call, &homes, cx);
        let shifts = self.desk.roster.shifts(cx.now, outlook, &mut cx.shard.random);
        let pause = if shifts.is_empty() { LOOK_EVERY } else { SHIFT_EVERY };
        self.desk.shift_at = cx.now + pause * (1.0 + cx.shard.random.f64());
        for (from, shift) in shifts {
            if from == cx.shard.id() {
                self.on_shift(shift, cx);
            } else if let Some(conn) = self.links.living(cx.now, from) {
                cx.net.send(conn, Message::Shift(shift));
            }
        }
    }

    /// Passes a move to a shard, drawn by how many of the call's viewers it has, or evenly for a standby.
    pub(super) fn on_shift(&mut self, shift: Shift, cx: &mut Context<'_>) {
        let weight =
            |audience: &Interest| if shift.beside.is_some() { 1 } else { audience.viewers };
        let mut left =
            cx.shard.random.u32(..self.audiences.values().map(weight).sum::<u32>().max(1));
        for (&shard, audience) in &self.audiences {
            match left.checked_sub(weight(audience)) {
                Some(rest) => left = rest,
                None => return cx.shard.post(shard, Letter::Shift(self.call.clone(), shift)),
            }
        }
    }
}
