//! The camera's side of recording: it keeps each frame until two relays have synced it.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;

use super::intake::Intake;
use super::{FrameSet, Greeting, Holding, Ledger, Note, Pair, RecordedFrame};
use crate::access::Ticket;
use crate::call::CallName;
use crate::camera::Output;
use crate::machine::{ConnId, Event, Machine, Net};
use crate::member::{Place, RelayId};
use crate::quantity::{Span, Time};
use crate::take::Take;
use crate::unit::{Frame, Unit};
use crate::wire::Message;

/// The longest that a camera keeps an unsaved frame.
pub const MAX_UNSAVED: Span = Span::ms(60_000);
/// The most that it keeps: a little more than that long at 60 Mbit/s.
pub const MAX_UNSAVED_BYTES: usize = 512 << 20;

/// A unit that the ingest still lacks this much more than a round trip after it was sent is not
/// on its way. It allows for the trunk's own resending and for the recorder's tick.
const RESEND_AFTER: Span = Span::ms(250);
/// How often holders hear how far saving has come.
const TELL_EVERY: Span = Span::ms(250);
/// A holder's word counts only while it keeps speaking; after this long it is dialled anew.
const SILENCE: Span = Span::ms(2000);
/// A holder that has closed the connection is dialled again after this long.
const REDIAL: Span = Span::ms(250);

/// More reasons for not saving would tell nobody anything new.
const MAX_TROUBLES: usize = 8;

/// A frame that is unsaved, or that an unsaved or future frame needs.
#[derive(Debug)]
struct Kept {
    whole: RecordedFrame,
    captured: Time,
    /// For each unit, the keyframe that starts its chain; and the oldest of those.
    roots: Vec<Frame>,
    needs_from: Frame,
    /// For each unit, when it was last given to the ingest.
    sent: Vec<Time>,
}

/// One of the camera's homes.
#[derive(Debug)]
struct Holder {
    relay: RelayId,
    address: SocketAddr,
    conn: Option<ConnId>,
    /// When it last spoke, was dialled or closed.
    heard: Time,
    holding: Option<Holding>,
    refusing: bool,
}

/// Saves one take. The camera gives it every unit, and its homes whenever they change.
#[derive(Debug)]
pub struct Saver {
    greeting: Greeting,
    ledger: Ledger,
    intake: Intake,
    kept: BTreeMap<Frame, Kept>,
    kept_bytes: usize,
    /// Every whole frame so far, and those of them that are neither saved nor given up.
    captured: FrameSet,
    unsaved: FrameSet,
    /// The ingest first.
    holders: Vec<Holder>,
    told: Time,
    finished: bool,
    abandoned: bool,
    /// The reasons for not saving that have been reported since a frame was last saved.
    troubles: Vec<String>,
    outputs: VecDeque<Output>,
}

impl Saver {
    /// A saver without holders.
    pub fn new(now: Time, call: CallName, token: String, take: Take) -> Self {
        Self {
            greeting: Greeting::new(token),
            intake: Intake::new(&take),
            ledger: Ledger::new(call, take),
            kept: BTreeMap::new(),
            kept_bytes: 0,
            captured: FrameSet::default(),
            unsaved: FrameSet::default(),
            holders: Vec::new(),
            told: now,
            finished: false,
            abandoned: false,
            troubles: Vec::new(),
            outputs: VecDeque::new(),
        }
    }

    /// The camera's latest ticket.
    pub fn set_ticket(&mut self, ticket: Ticket) {
        self.greeting.ticket = Some(ticket);
    }

    /// Saves to these homes from now on, the ingest first. What any other relay has said no
    /// longer counts: it may have died since.
    pub fn set_homes<'a>(
        &mut self,
        now: Time,
        homes: impl IntoIterator<Item = &'a Place>,
        net: &mut dyn Net,
    ) {
        let mut former = std::mem::take(&mut self.holders);
        for place in homes.into_iter().take(2) {
            let (relay, address) = (place.relay, place.recorder());
            let (conn, holding, heard, refusing) = (None, None, now - REDIAL, false);
            let stays = former.extract_if(.., |holder| holder.relay == relay).next();
            self.holders.push(stays.unwrap_or(Holder {
                relay,
                address,
                conn,
                heard,
                holding,
                refusing,
            }));
        }
        former.into_iter().filter_map(|holder| holder.conn).for_each(|conn| net.close(conn));
        let relays: Vec<_> = self.holders.iter().map(|holder| holder.relay).collect();
        if relays != self.ledger.pair.relays && !self.abandoned {
            self.ledger.pair = Pair { turn: self.ledger.pair.turn + 1, relays };
            self.tell(now, net);
        }
    }

    /// Takes in a unit that the camera is sending live. Each track's come in order.
    pub fn push(&mut self, now: Time, unit: &Arc<Unit>) {
        let wanted = !self.abandoned && unit.header.frame >= self.captured.end();
        let Some(whole) = wanted.then(|| self.intake.insert(Arc::clone(unit))).flatten() else {
            return;
        };
        let root = |(place, unit): (usize, &Arc<Unit>)| match unit.header.parent {
            None => Some(whole.frame),
            Some(parent) => self.kept.get(&parent).map(|kept| kept.roots[place]),
        };
        let roots: Vec<_> = whole.units.iter().enumerate().map(root).collect();
        // A chain that leads out of what is kept is taken to need the take from its start.
        let roots: Vec<Frame> = roots.into_iter().map(Option::unwrap_or_default).collect();
        let needs_from = roots.iter().copied().min().unwrap_or_default();
        let (frame, sent) = (whole.frame, vec![now; roots.len()]);
        self.intake.remove_below(frame);
        self.kept_bytes += whole.bytes();
        self.kept.insert(frame, Kept { whole, captured: now, roots, needs_from, sent });
        self.captured.insert(frame);
        self.unsaved.insert(frame);
        self.enforce_limit(now);
    }

    /// Units that the ingest should have had by now, oldest first, up to about `budget_bytes`.
    /// The camera sends them behind everything live.
    pub fn overdue(
        &mut self,
        now: Time,
        round_trip: Span,
        mut budget_bytes: usize,
    ) -> Vec<Arc<Unit>> {
        let ingest = self.holders.first().filter(|ingest| !ingest.refusing);
        let Some(ingest) = ingest.and_then(|ingest| ingest.holding.as_ref()) else {
            return Vec::new();
        };
        // What either holder has, it gives the other. Past the last partial frame that was
        // listed, there may be more that were not.
        let horizon = ingest.partials.get(Holding::MAX_PARTIALS - 1).map(|last| last.frame + 1);
        let mut lacking =
            FrameSet::from(self.oldest_kept()..horizon.unwrap_or(self.captured.end()));
        for holding in self.holders.iter().filter_map(|holder| holder.holding.as_ref()) {
            lacking = lacking.without(&holding.has());
        }
        let mut units = Vec::new();
        for frame in lacking.iter() {
            let Some(kept) = self.kept.get_mut(&frame) else { continue };
            let partial = ingest.partials.iter().find(|partial| partial.frame == frame);
            for (place, (unit, sent)) in kept.whole.units.iter().zip(&mut kept.sent).enumerate() {
                if budget_bytes == 0 {
                    return units;
                }
                if now - *sent >= round_trip + RESEND_AFTER
                    && !partial.is_some_and(|it| it.has(place))
                {
                    *sent = now;
                    budget_bytes = budget_bytes.saturating_sub(unit.header.size as usize);
                    units.push(Arc::clone(unit));
                }
            }
        }
        units
    }

    /// No more units will come.
    pub fn finish(&mut self) {
        self.finished = true;
    }

    /// Gives up whatever is unsaved, and hangs up.
    pub fn stop(&mut self, net: &mut dyn Net) {
        self.outputs.extend(std::mem::take(&mut self.unsaved).runs().map(Output::GaveUp));
        self.holders.drain(..).filter_map(|holder| holder.conn).for_each(|conn| net.close(conn));
    }

    /// Whether the take has ended, each frame is saved or given up, and the holders were told.
    pub fn is_done(&self) -> bool {
        self.abandoned || self.ledger.is_closed()
    }

    /// Whether a connection is the saver's.
    pub fn owns(&self, conn: ConnId) -> bool {
        self.holders.iter().any(|holder| holder.conn == Some(conn))
    }

    /// What has happened since this was last called.
    pub fn outputs(&mut self) -> impl Iterator<Item = Output> + '_ {
        self.outputs.drain(..)
    }

    fn oldest_kept(&self) -> Frame {
        self.kept.keys().next().copied().unwrap_or(self.captured.end())
    }

    /// The promise itself: a frame is saved once two relays have synced it and every frame back
    /// to the oldest keyframe of its chains.
    fn count_saved(&mut self) {
        let [Holder { holding: Some(one), .. }, Holder { holding: Some(other), .. }] =
            &self.holders[..]
        else {
            return;
        };
        if one.relay == other.relay {
            return;
        }
        let both = one.held.common(&other.held);
        let lacking = self.captured.without(&both);
        for frame in self.unsaved.common(&both).iter() {
            let needs_from = self.kept[&frame].needs_from;
            if lacking.next_from(needs_from).is_none_or(|lacks| lacks > frame) {
                self.unsaved.remove(frame);
                self.ledger.saved.insert(frame);
                self.outputs.push_back(Output::Saved { frame, holders: [one.relay, other.relay] });
                self.troubles.clear();
            }
        }
        let oldest = self.unsaved.first().or(self.kept.keys().next_back().copied());
        let waiting = self.kept.range(oldest.unwrap_or_default()..);
        self.drop_below(waiting.map(|(_, kept)| kept.needs_from).min().unwrap_or_default());
    }

    /// Over the limit, gives up the older half at once. Giving up frame by frame would spend a
    /// thin uplink on frames about to be dropped, and leave no chain whole.
    fn enforce_limit(&mut self, now: Time) {
        let Some(oldest) = self.unsaved.first() else { return };
        if now - self.kept[&oldest].captured > MAX_UNSAVED || self.kept_bytes > MAX_UNSAVED_BYTES {
            let cut = match self.finished {
                true => self.captured.end(),
                false => oldest + (self.captured.end() - oldest) / 2,
            };
            let doomed = self.unsaved.iter().filter(|frame| self.kept[frame].needs_from < cut);
            let doomed: FrameSet = doomed.collect();
            self.outputs.extend(doomed.runs().map(Output::GaveUp));
            self.unsaved = self.unsaved.without(&doomed);
            self.drop_below(cut);
        }
    }

    fn drop_below(&mut self, floor: Frame) {
        while let Some(oldest) = self.kept.first_entry().filter(|kept| *kept.key() < floor) {
            self.kept_bytes -= oldest.remove().whole.bytes();
        }
    }

    fn tell(&mut self, now: Time, net: &mut dyn Net) {
        self.told = now;
        self.ledger.settled = self.unsaved.first().unwrap_or(self.captured.end());
        if self.finished && self.unsaved.is_empty() {
            self.ledger.close(self.captured.end());
        }
        let from = self.oldest_kept();
        for holder in &mut self.holders {
            if let Some(conn) = holder.conn.take_if(|_| now - holder.heard > SILENCE) {
                holder.holding = None;
                net.close(conn);
            }
            if holder.conn.is_none() && now - holder.heard >= REDIAL {
                let conn = net.dial(holder.address);
                (holder.conn, holder.heard) = (Some(conn), now);
                Note::Hello(self.greeting.clone()).send(conn, net);
            }
            if let Some(conn) = holder.conn {
                Note::Save { ledger: self.ledger.clone(), from }.send(conn, net);
            }
        }
    }

    fn complain(&mut self, relay: RelayId, why: String) {
        if !self.troubles.contains(&why) && self.troubles.len() < MAX_TROUBLES {
            self.troubles.push(why.clone());
            self.outputs.push_back(Output::NotSaving { relay, why });
        }
    }

    /// Nothing more of this take can ever be saved.
    fn abandon(&mut self, relay: RelayId, why: &str) {
        self.abandoned = true;
        self.unsaved = FrameSet::default();
        self.drop_below(Frame::MAX);
        self.complain(relay, why.into());
    }
}

impl Machine for Saver {
    fn handle(&mut self, now: Time, conn: ConnId, event: Event<'_>, _: &mut dyn Net) {
        let Some(holder) = self.holders.iter_mut().find(|holder| holder.conn == Some(conn)) else {
            return;
        };
        holder.heard = now;
        let relay = holder.relay;
        match event {
            Event::Closed => (holder.conn, holder.holding) = (None, None),
            Event::Message(Message::Refused(refusal)) => self.complain(relay, refusal.detail),
            Event::Message(Message::Recording(note)) => match *note {
                Note::Holding(holding) if holding.held.end() > self.captured.end() => {
                    self.abandon(relay, "another take of this number has been recorded");
                }
                Note::Holding(holding) if holding.relay == relay => {
                    holder.holding = Some(holding);
                    self.count_saved();
                }
                Note::Alive { refusal } => {
                    holder.refusing = refusal.is_some();
                    refusal.into_iter().for_each(|why| self.complain(relay, why));
                }
                Note::Ledger { ledger } if ledger.deleted => {
                    self.abandon(relay, "the recording has been deleted")
                }
                _ => {}
            },
            _ => {}
        }
    }

    fn wake(&mut self, now: Time, net: &mut dyn Net) {
        if now >= self.deadline() {
            self.enforce_limit(now);
            self.tell(now, net);
        }
    }

    fn deadline(&self) -> Time {
        if self.is_done() { Time::NEVER } else { self.told + TELL_EVERY }
    }
}
