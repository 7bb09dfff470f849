//! What a viewer or a camera has shown to get in, and the tickets that it is given.
//!
//! A ticket excuses its token's expiry. It passes a lock, a revocation or a removed key only while
//! its bearer has a [place](super::place) in the call.

use panorelay_proto::access::{Pass, Right, Secret, Terms, Ticket, ViewerId, Withdrawal};
use panorelay_proto::call::CallName;
use panorelay_proto::decisions::Decisions;
use panorelay_proto::machine::ConnId;
use panorelay_proto::room::Role;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{Message, Reason, Refusal};

use super::calendars::TOLERANCE_S;
use super::clock::CallClock;
use super::context::Context;
use super::place::{self, Stay};
use crate::params::room::params as room_params;
use crate::params::session::params;

/// How often a ticket is renewed that only has to outlast its token.
const SLOW_RENEWAL: TimeDelta = TimeDelta::secs(Ticket::LIFE_S as f64 / 4.0);
/// The least interval between two tickets to a viewer. A new connection's come sooner than an old
/// one's, so that a viewer who often changes relay gets some.
const QUICK_RENEWAL: TimeDelta = TimeDelta::ms(2000);
/// A newcomer that has waited this long is given a ticket to wait with.
const LONG_WAIT: TimeDelta = TimeDelta::ms(600);
/// Relays of an earlier release renew a ticket within this many seconds, and it has no terms. Its
/// bearer counts as being in the call for so long.
const OLD_INSIDE_S: u64 = 180;
/// How often the token of a camera or a relay is looked at again.
pub(super) const REVIEW_INTERVAL: TimeDelta = TimeDelta::ms(500);

/// The refusal of a viewer that a guide has put out.
pub(super) fn removal() -> Refusal {
    Refusal::new(Reason::Removed, "the guide has put you out of the call")
}

/// Says when to try again. The time is random, so that a crowd spreads out.
pub(super) fn for_now(refusal: Refusal, cx: &mut Context<'_>) -> Refusal {
    let retry_ms = Some(cx.shard.random.u32(params().retry_ms..2 * params().retry_ms));
    Refusal { retry_ms, ..refusal }
}

pub(super) fn denial(why: impl ToString) -> Refusal {
    Refusal::new(Reason::Denied, why)
}

/// A token and the admission that goes with it: all that is needed to issue a ticket.
pub(super) struct Credentials {
    pub viewer: ViewerId,
    token: String,
    terms: Terms,
    expiry_s: u64,
    /// As of the last look at the token.
    withdrawal: Option<Withdrawal>,
    /// The secret that sealed tickets when the bearer was last known to have a right to be here.
    /// It seals the bearer's, so that one which is not yet out gets none under a later key.
    secret: Secret,
    /// Whether the last renewal was for relays of an earlier release to read.
    is_for_old_relays: bool,
    /// Whether the ticket had lapsed, and a relay that may have missed a lock has put off renewing it.
    is_in_doubt: bool,
    /// Whether the ticket has been renewed here as that of someone who is in the call.
    has_arrived: bool,
    stay: Stay,
    /// Whether a camera is asked to show its tickets to its other home.
    pass_on: bool,
    since: Time,
    renewed_at: Time,
    renew_at: Time,
}

impl Credentials {
    /// The credentials of a bearer whose token is good, or is excused by the ticket that says `pass`.
    pub fn new(token: String, pass: Pass, right: Right, cx: &Context<'_>) -> Self {
        let authority = &cx.shard.config.authority;
        let of_token = || Terms {
            role: authority.role(&token),
            named: authority.viewer(&token).is_some(),
            inside_ms: pass.expiry_s.saturating_sub(Ticket::LIFE_S - OLD_INSIDE_S) * 1000,
            ..Terms::default()
        };
        Self {
            viewer: pass.viewer,
            terms: pass.terms.unwrap_or_else(of_token),
            expiry_s: pass.expiry_s,
            withdrawal: authority.withdrawal(&token, right),
            // The keys may have changed since the token or the ticket was checked.
            secret: cx.shard.secrets[0],
            is_for_old_relays: false,
            is_in_doubt: false,
            has_arrived: false,
            stay: Stay::new(cx.now),
            pass_on: false,
            token,
            since: cx.now,
            renewed_at: cx.now,
            renew_at: cx.now,
        }
    }

    pub fn role(&self) -> Role {
        self.terms.role
    }

    pub fn is_waiting(&self) -> bool {
        self.terms.waiting
    }

    /// Takes out the decisions that the ticket has brought.
    pub fn take_decisions(&mut self) -> Decisions {
        let decisions = Decisions::unpack(&self.terms);
        (self.terms.ruled, self.terms.turns) = Default::default();
        decisions
    }

    /// Whether a newcomer with this token would be kept out.
    pub fn is_barred(&self, is_locked: bool) -> bool {
        self.withdrawal.is_some() || (is_locked && !place::passes_lock(&self.terms))
    }

    /// Looks at a newcomer's token again, since it may have waited for long.
    pub fn check_newcomer(&mut self, is_locked: bool, cx: &mut Context<'_>) -> Result<(), Refusal> {
        self.review(Right::Watch, cx)?;
        self.check_bars(is_locked, cx)
    }

    /// Checks a ticket against the call's decisions, once those are known. It is not its bearer's fault
    /// if that took long, so the ticket counts as it was when it was shown.
    pub fn check_viewer(
        &self,
        decisions: &Decisions,
        clock: CallClock,
        cx: &mut Context<'_>,
    ) -> Result<(), Refusal> {
        self.check_entry(decisions, clock, cx)?;
        if clock.ms(self.since) < self.terms.inside_ms
            || place::is_kept(&self.terms, self.withdrawal.is_some(), decisions, clock.ms(cx.now))
        {
            Ok(())
        } else {
            self.check_bars(decisions.is_locked(), cx)
        }
    }

    /// Checks that a viewer who has got in has not been removed, nor was let in for want of a decision.
    pub fn check_entry(
        &self,
        decisions: &Decisions,
        clock: CallClock,
        cx: &mut Context<'_>,
    ) -> Result<(), Refusal> {
        if decisions.is_removed(self.viewer.into()) {
            Err(removal())
        } else if place::is_mistaken(&self.terms, decisions, clock.ms(cx.now)) {
            self.check_bars(decisions.is_locked(), cx)
        } else {
            Ok(())
        }
    }

    /// Notes how long the bearer has been there for the guide to see.
    pub fn attend(&mut self, now: Time, is_present: bool, decisions: &Decisions) {
        self.stay.note(now, is_present, decisions);
    }

    pub fn is_in_doubt(&self) -> bool {
        self.is_in_doubt
    }

    /// The clock to renew the ticket by, if it may be. A relay that is cut off does not count the bearer
    /// of a lapsed one as being in the call again, unless it has kept the camera for long enough to be
    /// the last relay alive.
    pub fn renewal_clock(
        &mut self,
        clock: Option<CallClock>,
        is_cut_off: bool,
        is_live: bool,
        now: Time,
    ) -> Option<CallClock> {
        let has_lapsed = clock.is_some_and(|it| it.ms(self.since) >= self.terms.inside_ms);
        let is_last = is_live && now - self.since >= room_params().catch_up;
        let is_new = self.is_in_doubt || self.renewed_at == self.since;
        self.is_in_doubt = is_new && has_lapsed && is_cut_off && !is_last;
        clock.filter(|_| !self.is_in_doubt)
    }

    fn check_bars(&self, is_locked: bool, cx: &mut Context<'_>) -> Result<(), Refusal> {
        match self.withdrawal {
            Some(withdrawal) => Err(denial(withdrawal)),
            None if self.is_barred(is_locked) => {
                Err(for_now(Refusal::new(Reason::Locked, "the call is locked"), cx))
            }
            None => Ok(()),
        }
    }

    /// The ticket of a newcomer that has just been admitted.
    pub fn first_ticket(
        &mut self,
        call: &CallName,
        decisions: &Decisions,
        clock: Option<CallClock>,
        cx: &Context<'_>,
    ) -> Ticket {
        self.terms.waiting = false;
        self.terms.inside_ms = clock.map_or(0, |it| it.ms(cx.now + params().first_inside_time));
        place::enter(&mut self.terms, clock.map_or(0, |it| it.ms(cx.now)));
        self.extend(cx);
        self.ticket(call, decisions, cx)
    }

    /// Sends a newcomer that is kept waiting a ticket that stands for its token, if that is due.
    pub fn renew_waiting(&mut self, call: &CallName, conn: ConnId, cx: &mut Context<'_>) {
        let is_due = cx.now >= self.renew_at || self.was_dated_early(cx);
        if is_due && cx.now - self.since >= LONG_WAIT {
            (self.terms.waiting, self.renew_at) = (true, cx.now + SLOW_RENEWAL);
            self.send(call, conn, &Decisions::default(), cx);
        }
    }

    /// Sends a viewer a fresh ticket, if that is due. Without the call's `clock` the decisions are
    /// not known, and a ticket is only kept from running out.
    pub fn renew_viewer(
        &mut self,
        (call, conn): (&CallName, ConnId),
        decisions: &Decisions,
        clock: Option<CallClock>,
        cx: &mut Context<'_>,
    ) -> Result<(), Refusal> {
        let due_at = if clock.is_some() { self.renew_at } else { self.renewed_at + SLOW_RENEWAL };
        let is_outdated = clock.is_some() && self.has_wrong_form(cx);
        if cx.now < due_at && cx.shard.secrets[0] == self.secret && !is_outdated {
            return Ok(());
        }
        self.review(Right::Watch, cx)?;
        if let Some(clock) = clock {
            let is_withdrawn = self.withdrawal.is_some();
            place::forget_lost_clock(&mut self.terms, clock.ms(cx.now));
            if !std::mem::replace(&mut self.has_arrived, true) {
                place::note_arrival(&mut self.terms, is_withdrawn, decisions, clock.ms(self.since));
            }
            self.stay.credit(cx.now, &mut self.terms, is_withdrawn, clock.ms(cx.now));
            let most = clock.ms(cx.now + params().inside_time);
            // Whoever could not get in anew earns its time away by staying, and is listed meanwhile.
            // So looking in for a moment keeps no spare ticket good.
            let earned = self.terms.inside_ms.max(clock.ms(self.renewed_at))
                + (cx.now - self.renewed_at).as_ms() as u64 * 2;
            let is_barred = self.is_barred(decisions.is_locked())
                && !place::is_kept(&self.terms, is_withdrawn, decisions, clock.ms(cx.now));
            self.terms.inside_ms = if is_barred { earned.min(most) } else { most };
            self.renew_at =
                cx.now + (cx.now - self.since).max(QUICK_RENEWAL).min(params().ticket_interval);
        }
        self.renewed_at = cx.now;
        self.send(call, conn, decisions, cx);
        Ok(())
    }

    /// Whether its ticket keeps the rulings through a restart of all relays. Nobody is admitted before
    /// the camera is back, and a guide brings them if the camera has restarted too.
    fn keeps_rulings(&self) -> bool {
        self.terms.role == Role::Guide || self.viewer == ViewerId::CAMERA
    }

    /// Has the bearer sent a ticket soon, if that keeps the rulings.
    pub fn on_new_decisions(&mut self) {
        if self.keeps_rulings() {
            self.renew_at = self.renew_at.min(self.renewed_at + QUICK_RENEWAL * 0.5);
        }
    }

    /// Has a camera carry the decisions to its other home, or no longer.
    pub fn set_pass_on(&mut self, pass_on: bool) {
        if !std::mem::replace(&mut self.pass_on, pass_on) && pass_on {
            self.on_new_decisions();
        }
    }

    /// The one take that a camera may publish, if its token alone would not have let it in.
    pub fn take(&self) -> Option<TakeId> {
        self.terms.take
    }

    /// Looks at a camera's token again, and sends a fresh ticket for its take if that is due.
    pub fn renew_camera(
        &mut self,
        (call, conn): (&CallName, ConnId),
        take: Option<TakeId>,
        decisions: &Decisions,
        cx: &mut Context<'_>,
    ) -> Result<(), Refusal> {
        let is_new_key = cx.shard.secrets[0] != self.secret;
        if is_new_key || cx.now - self.renewed_at >= REVIEW_INTERVAL {
            self.renewed_at = cx.now;
            self.review(Right::Publish, cx)?;
        }
        let is_due = cx.now >= self.renew_at || self.has_wrong_form(cx) || self.was_dated_early(cx);
        match self.withdrawal {
            // No guide can remove a camera, so revoking its token does.
            Some(why) if why == Withdrawal::Revoked || take.is_none() => return Err(denial(why)),
            _ if take.is_some() && (is_new_key || is_due) => {
                (self.terms.take, self.renew_at) = (take, cx.now + SLOW_RENEWAL);
                self.send(call, conn, decisions, cx);
            }
            _ => {}
        }
        Ok(())
    }

    /// Looks at the token again. A key that is removed while it still signs has leaked, so whoever
    /// has nothing but that key to show is out.
    fn review(&mut self, right: Right, cx: &Context<'_>) -> Result<(), Refusal> {
        let authority = &cx.shard.config.authority;
        let secrets = authority.secrets();
        self.withdrawal = authority.withdrawal(&self.token, right);
        match self.withdrawal {
            Some(withdrawal) if !secrets.contains(&self.secret) => Err(denial(withdrawal)),
            _ => {
                self.secret = secrets[0];
                Ok(())
            }
        }
    }

    /// Whether an upgrade has begun or ended since the last renewal.
    fn has_wrong_form(&self, cx: &Context<'_>) -> bool {
        self.is_for_old_relays != cx.shard.has_old_relay(cx.now)
    }

    fn send(&mut self, call: &CallName, conn: ConnId, decisions: &Decisions, cx: &mut Context<'_>) {
        self.is_for_old_relays = cx.shard.has_old_relay(cx.now);
        self.extend(cx);
        let ticket = self.ticket(call, decisions, cx);
        cx.net.send(conn, Message::Ticket { ticket, pass_on: self.pass_on });
    }

    /// Whether the last ticket has less time left than it should, since the calendar that dated it was behind.
    fn was_dated_early(&self, cx: &Context<'_>) -> bool {
        self.expiry_s + Ticket::LIFE_S / 4 + TOLERANCE_S < cx.shard.ticket_expiry_s(cx.now)
    }

    /// The bearer keeps only its latest ticket, so that expires no sooner than the one before.
    fn extend(&mut self, cx: &Context<'_>) {
        self.expiry_s = self.expiry_s.max(cx.shard.ticket_expiry_s(cx.now));
    }

    /// A ticket that lasts no longer than the one before.
    pub fn ticket(&self, call: &CallName, decisions: &Decisions, cx: &Context<'_>) -> Ticket {
        let (lock, lock_by) = (decisions.lock_changes(), decisions.lock_author());
        let packed = self.keeps_rulings().then(|| (decisions.pack(), decisions.pack_turns()));
        let (ruled, turns) = packed.unwrap_or_default();
        let terms = Terms { lock, lock_by, ruled, turns, ..self.terms.clone() };
        // Without terms a ticket admits, which one to wait with must not.
        let terms = (terms.waiting || !cx.shard.has_old_relay(cx.now)).then_some(terms);
        let pass = Pass { viewer: self.viewer, expiry_s: self.expiry_s, terms };
        Ticket::under(&self.secret, call, &self.token, &pass)
    }
}
