//! What a viewer or a camera has shown to get in, and the tickets that it is given.
//!
//! A ticket says which seat its bearer has, and excuses its token's expiry for one run of the call. It
//! excuses no revocation. Whether the seat passes a lock is for the lock to say.

use panorelay_proto::access::{Pass, Right, Secret, Terms, Ticket, ViewerId, Withdrawal};
use panorelay_proto::call::CallName;
use panorelay_proto::decisions::{Admission, Decisions, Entry, Run};
use panorelay_proto::machine::ConnId;
use panorelay_proto::member::RelayId;
use panorelay_proto::room::{ParticipantId, Role};
use panorelay_proto::stays::Stays;
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, TakeId};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::{Message, Newcomer, Reason, Refusal};

use super::context::Context;
use crate::params::session::params;

/// How often a ticket is renewed while nothing in it changes.
const SLOW_RENEWAL: TimeDelta = TimeDelta::secs(Ticket::LIFE_S as f64 / 10.0);
/// The least interval between two tickets that new decisions cause.
const QUICK_RENEWAL: TimeDelta = TimeDelta::ms(500);
/// A viewer whose ticket is no older than this has not been away. No lock keeps out one who has left so lately.
const MAX_ABSENCE: TimeDelta = TimeDelta::ms(5000);
/// A ticket is not renewed for a step of the wall clock that is no larger than this.
const TOLERANCE_S: u64 = 60;

/// Says when to try again. The time is random, so that a crowd spreads out.
pub(super) fn for_now(refusal: Refusal, cx: &mut Context<'_>) -> Refusal {
    let retry_ms = Some(cx.shard.random.u32(params().retry_ms..2 * params().retry_ms));
    Refusal { retry_ms, ..refusal }
}

pub(super) fn denial(why: impl ToString) -> Refusal {
    Refusal::new(Reason::Denied, why)
}

/// The refusal of anyone who comes to a call that has been ended.
pub(super) fn ended() -> Refusal {
    Refusal::new(Reason::Ended, "the call has been ended")
}

/// The refusal of a seat that does not get in.
pub(super) fn barred(entry: Entry, cx: &mut Context<'_>) -> Refusal {
    match entry {
        Entry::Removed => Refusal::new(Reason::Removed, "the guide has put you out of the call"),
        Entry::Ended => for_now(ended(), cx),
        _ => for_now(Refusal::new(Reason::Locked, "the call is locked"), cx),
    }
}

/// A token and the seat that goes with it: all that is needed to issue a ticket.
pub(super) struct Credentials {
    pub viewer: ViewerId,
    /// Why its token is no good, if its ticket is past its date too. It then gets in only while the
    /// ticket's take is live, which shows that a wall clock is wrong or that the run goes on.
    pub overdue: Option<Box<Refusal>>,
    /// A viewer's own budget. Its call may have a lower one.
    pub budget: Rate,
    /// The call that it is used in. Its token may be for many.
    call: CallName,
    token: String,
    terms: Terms,
    /// The run in which it was last found good.
    run: Run,
    /// The take that its ticket was for, if that run has ended. It then waits as a newcomer does.
    void_take: Option<TakeId>,
    expiry_s: u64,
    /// As of this generation of the keys.
    withdrawal: Option<Withdrawal>,
    generation: u64,
    /// The secret that sealed tickets when the bearer was last known to have a right to be here.
    /// It seals the bearer's, so that one which is not yet out gets none under a later key.
    secret: Secret,
    /// Whether a camera is asked to show its tickets to its other home.
    pass_on: bool,
    /// When the bearer first saw a recorded frame on this connection.
    witnessed_since: Option<Time>,
    renewed_at: Time,
    renew_at: Time,
}

impl Credentials {
    /// The credentials of a bearer whose token is good, or is excused by the ticket that says `pass`.
    pub fn new(
        token: String,
        pass: Pass,
        (call, right): (&CallName, Right),
        cx: &Context<'_>,
    ) -> Self {
        Self {
            viewer: pass.viewer,
            overdue: None,
            budget: Rate::UNLIMITED,
            call: call.clone(),
            run: pass.terms.decisions.run(),
            void_take: None,
            terms: pass.terms,
            expiry_s: pass.expiry_s,
            withdrawal: cx.shard.config.authority.withdrawal(&token, call, right),
            // The keys may have changed since the token or the ticket was checked.
            generation: cx.shard.key_generation,
            secret: cx.shard.secrets[0],
            pass_on: false,
            witnessed_since: None,
            token,
            renewed_at: cx.now,
            renew_at: cx.now,
        }
    }

    pub fn seat(&self) -> ParticipantId {
        self.viewer.into()
    }

    pub fn token(&self) -> &str {
        &self.token
    }

    /// The token that must still admit newcomers, unless its bearer was in the call when that was replaced.
    pub fn entry_token(&self) -> Option<&str> {
        (!self.terms.outlasts_link).then_some(&self.token)
    }

    /// Whether its seat's number is settled.
    pub fn has_seat(&self) -> bool {
        self.terms.named || self.terms.has_arrived
    }

    pub fn role(&self) -> Role {
        self.terms.role
    }

    pub fn is_waiting(&self) -> bool {
        self.terms.waiting
    }

    pub fn passes_lock(&self) -> bool {
        self.terms.passes_lock()
    }

    /// The take during which its ticket was issued. A camera whose token alone would not have let it
    /// in may publish no other.
    pub fn take(&self) -> Option<TakeId> {
        self.terms.take
    }

    /// Whether it returns to a `take` that was under way before the call was ended and opened for this `run`.
    pub fn missed_end(&self, take: TakeId, run: Run) -> bool {
        self.tied_ms(take).is_some_and(|it| it < run.opened_ms())
    }

    /// Notes that a camera's `take` has begun before any opening that is later than `after_ms`.
    pub fn tie(&mut self, take: TakeId, after_ms: u64, now: Time) {
        (self.terms.tied, self.renew_at) = (Some((take, after_ms)), now);
    }

    /// The date after which every opening is known to follow the start of a take.
    pub fn tied_ms(&self, take: TakeId) -> Option<u64> {
        self.terms.tied.filter(|&(tied, _)| tied == take).map(|(_, ms)| ms)
    }

    /// When its bearer has been in the call while that was recorded.
    pub fn stays(&self) -> &Stays {
        &self.terms.stays
    }

    /// Notes that its bearer is in the call while this frame of a recorded take is the newest, at a time on the
    /// call's clock. A stay begins only at a frame that `is_fresh`, since much may have been said after any other.
    pub fn witness(
        &mut self,
        (now, now_ms): (Time, u64),
        take: &Take,
        newest: Frame,
        is_fresh: bool,
    ) {
        let Terms { stays, stayed_ms, .. } = &mut self.terms;
        let has_stayed = self.witnessed_since.is_some()
            || (*stayed_ms > 0 && now_ms.abs_diff(*stayed_ms) as f64 <= MAX_ABSENCE.as_ms());
        // The frames of a camera's outage count, if the bearer was here meanwhile.
        let since = self.witnessed_since.unwrap_or(now);
        let max_gap = ((MAX_ABSENCE + (now - since)) / take.frame_interval()) as Frame;
        let is_new_take = stays.in_take(take.id).next().is_none();
        match has_stayed && stays.go_on(take.id, newest, max_gap) {
            true if is_new_take => self.renew_at = now,
            true => {}
            false if is_fresh => {
                stays.begin(take.id, newest);
                self.renew_at = now;
            }
            false => return,
        }
        (self.witnessed_since, *stayed_ms) = (Some(since), now_ms);
    }

    /// Has the bearer's tickets follow its stay closely enough that a new connection continues it.
    pub fn keep_stay_current(&mut self) {
        if self.witnessed_since.is_some() {
            self.renew_at = self.renew_at.min(self.renewed_at + MAX_ABSENCE * 0.5);
        }
    }

    /// The bearer, as it asks to be admitted.
    pub fn newcomer(&self) -> Newcomer {
        let (keeps_seat, is_guide) = (self.has_seat(), self.terms.role == Role::Guide);
        Newcomer { seat: self.seat(), keeps_seat, passes_lock: self.passes_lock(), is_guide }
    }

    /// Takes out the decisions that the ticket has brought.
    pub fn take_decisions(&mut self) -> Decisions {
        std::mem::take(&mut self.terms.decisions)
    }

    /// Refuses a newcomer whose link was replaced while it was not in the call.
    pub fn check_link(&self) -> Result<(), Refusal> {
        self.withdrawal.filter(|_| !self.terms.outlasts_link).map(denial).map_or(Ok(()), Err)
    }

    /// Refuses a viewer whose link was replaced while it had yet to see a take of this run.
    fn check_link_if_early(&self) -> Result<(), Refusal> {
        let is_early = self.terms.take.is_none() && self.viewer != ViewerId::CAMERA;
        if is_early { self.check_link() } else { Ok(()) }
    }

    /// Notes the seat in which a newcomer waits for the camera.
    pub fn wait_in(&mut self, now: Time, seat: ParticipantId) {
        if !std::mem::replace(&mut self.terms.has_arrived, true) {
            (self.viewer, self.renew_at) = (self.viewer.in_seat(seat), now);
        }
    }

    /// Notes that this relay sends a newcomer on to another region, from which it should later return.
    pub fn refer(&mut self, cx: &Context<'_>) {
        if self.terms.referrer.is_none() {
            (self.terms.referrer, self.renew_at) = (Some(cx.shard.id()), cx.now);
        }
    }

    /// The first relay that sent its bearer on to another region.
    pub fn referrer(&self) -> Option<RelayId> {
        self.terms.referrer
    }

    /// Checks a newcomer's token again, since it may have waited for long. `take` is the live one.
    pub fn check_newcomer(
        &mut self,
        (call, take): (&CallName, Option<TakeId>),
        decisions: &Decisions,
        cx: &Context<'_>,
    ) -> Result<(), Refusal> {
        self.review(Right::Watch, cx)?;
        self.check_link()?;
        if let Some(refusal) = &self.overdue
            && (take.is_none() || take != self.terms.take)
        {
            return Err(*refusal.clone());
        }
        self.check_run(call, decisions.run(), cx)?;
        // The ticket of one who knocks must not outlast those of the viewers.
        if decisions.is_locked() && take.is_some() {
            (self.run, self.terms.take) = (decisions.run(), take);
        }
        Ok(())
    }

    /// Whether the bearer of a ticket is in the call. That may depend on whether its seat `is_held`,
    /// and is false until that is known.
    pub fn check_viewer(
        &mut self,
        call: &CallName,
        decisions: &Decisions,
        is_held: Option<bool>,
        cx: &mut Context<'_>,
    ) -> Result<bool, Refusal> {
        self.check_run(call, decisions.run(), cx)?;
        self.check_link_if_early()?;
        let entry = decisions.entry(self.seat(), self.passes_lock());
        let withdrawal = self.withdrawal.filter(|_| !self.terms.outlasts_link);
        let is_sure = match entry {
            Entry::Open => true,
            Entry::Named => self.terms.has_arrived,
            Entry::Undecided => false,
            Entry::Locked | Entry::Removed | Entry::Ended => return Err(barred(entry, cx)),
        };
        match (is_held, withdrawal) {
            (Some(true), _) => Ok(true),
            (_, None) if is_sure => Ok(true),
            (Some(false), Some(withdrawal)) => Err(denial(withdrawal)),
            (Some(false), None) if entry == Entry::Named => Err(barred(entry, cx)),
            _ => Ok(false),
        }
    }

    /// Its admission, unless it has yet to be in the call during this run.
    pub fn admission(&self) -> Option<Admission> {
        self.terms.admission
    }

    /// Records the admission of a bearer that is in the call, and that `has_stayed` since this was last done.
    pub fn admit(&mut self, decisions: &Decisions, has_stayed: bool) -> Admission {
        let seat = (self.seat(), self.passes_lock());
        let admission = match self.terms.admission {
            Some(earlier) if has_stayed => decisions.lasting_admission(seat, earlier),
            earlier => decisions.admission(seat, earlier),
        };
        let before = self.terms.admission.replace(admission);
        if before != Some(admission) {
            self.renew_soon();
        }
        // However briefly it was kept out, its last stay must not be drawn out over that time.
        if before.is_some_and(|it| it.since_ms != admission.since_ms) {
            (self.witnessed_since, self.terms.stayed_ms) = (None, 0);
        }
        admission
    }

    /// A ticket of an earlier run excuses nothing, so its bearer's token must be good by itself.
    pub fn check_run(
        &mut self,
        call: &CallName,
        run: Run,
        cx: &Context<'_>,
    ) -> Result<(), Refusal> {
        let has_waited_through = self.terms.take.is_none()
            && run.has_passed(self.run, self.expiry_s.saturating_sub(Ticket::LIFE_S));
        if has_waited_through || run.voids(self.run, self.terms.take) {
            cx.shard.config.authority.check(&self.token, call, Right::Watch).map_err(denial)?;
            (self.run, self.void_take, self.renew_at) = (run, self.terms.take.take(), cx.now);
            (self.terms.stays, self.terms.admission) = Default::default();
        }
        Ok(())
    }

    /// The ticket of a newcomer that has just been given a `seat`.
    pub fn first_ticket(
        &mut self,
        (call, take): (&CallName, Option<TakeId>),
        seat: ParticipantId,
        decisions: &Decisions,
        cx: &Context<'_>,
    ) -> Ticket {
        (self.viewer, self.terms.waiting, self.terms.take) =
            (self.viewer.in_seat(seat), false, take.or(self.terms.take));
        self.terms.note_shown();
        self.extend(cx);
        self.ticket(call, decisions)
    }

    /// Sends a newcomer that waits or knocks a ticket that stands for its token, if that is due.
    pub fn renew_waiting(
        &mut self,
        to: (&CallName, ConnId),
        decisions: &Decisions,
        cx: &mut Context<'_>,
    ) {
        if self.is_due(cx) {
            self.terms.waiting = true;
            self.send(to, decisions, cx);
        }
    }

    /// Sends a viewer whose place has been given away a ticket with which it must be admitted again.
    pub fn unseat(&mut self, to: (&CallName, ConnId), decisions: &Decisions, cx: &mut Context<'_>) {
        self.renew_at = cx.now;
        self.renew_waiting(to, decisions, cx);
    }

    /// Sends a viewer that is in the call a fresh ticket, if that is due. `take` is the call's, if known.
    pub fn renew_viewer(
        &mut self,
        to: (&CallName, ConnId),
        take: Option<TakeId>,
        decisions: &Decisions,
        cx: &mut Context<'_>,
    ) {
        let take = take.filter(|_| take != self.void_take).or(self.terms.take);
        let outlasts_link = self.withdrawal.is_some();
        if self.is_due(cx)
            || take != self.terms.take
            || (outlasts_link && !self.terms.outlasts_link)
        {
            (self.terms.has_arrived, self.terms.take) = (true, take);
            self.terms.note_shown();
            self.terms.outlasts_link |= outlasts_link;
            self.send(to, decisions, cx);
        }
    }

    /// Looks at a camera's token again, and sends a fresh ticket for its take if that is due. A take has
    /// none until it is [tied](Self::tie).
    /// Returns whether it has sent a ticket.
    pub fn renew_camera(
        &mut self,
        to: (&CallName, ConnId),
        take: Option<TakeId>,
        decisions: &Decisions,
        cx: &mut Context<'_>,
    ) -> Result<bool, Refusal> {
        self.review(Right::Publish, cx)?;
        match (take, self.withdrawal) {
            (None, Some(withdrawal)) => return Err(denial(withdrawal)),
            (Some(take), _)
                if self.is_due(cx) && self.overdue.is_none() && self.tied_ms(take).is_some() =>
            {
                self.terms.take = Some(take);
                self.send(to, decisions, cx);
                return Ok(true);
            }
            _ => {}
        }
        Ok(false)
    }

    /// Whether its ticket keeps the rulings through a restart of all relays. Nobody is admitted before
    /// the camera is back, and a guide brings them if the camera has restarted too.
    fn keeps_rulings(&self) -> bool {
        self.terms.role == Role::Guide || self.viewer == ViewerId::CAMERA
    }

    /// Has the bearer sent a ticket soon, if that holds any of the `news`.
    pub fn on_new_decisions(&mut self, news: &Decisions) {
        if !news.is_empty() && (self.keeps_rulings() || !news.has_only_rulings()) {
            self.renew_soon();
        }
    }

    /// Has a camera carry the decisions to its other home, or no longer.
    pub fn set_pass_on(&mut self, pass_on: bool) {
        if !std::mem::replace(&mut self.pass_on, pass_on) && pass_on {
            self.renew_soon();
        }
    }

    /// Looks at the token again, if the keys have changed. A key that is removed while it still signs
    /// has leaked, so whoever has nothing but that key to show is out.
    pub fn review(&mut self, right: Right, cx: &Context<'_>) -> Result<(), Refusal> {
        let (authority, generation) = (&cx.shard.config.authority, cx.shard.key_generation);
        if std::mem::replace(&mut self.generation, generation) == generation {
            return Ok(());
        }
        let secrets = authority.secrets();
        self.withdrawal = authority.withdrawal(&self.token, &self.call, right);
        let puts_out =
            |&it: &Withdrawal| it == Withdrawal::Revoked || !secrets.contains(&self.secret);
        if let Some(withdrawal) = self.withdrawal.filter(puts_out) {
            return Err(denial(withdrawal));
        }
        if std::mem::replace(&mut self.secret, secrets[0]) != secrets[0] {
            self.renew_at = cx.now;
        }
        self.check_link_if_early()
    }

    fn renew_soon(&mut self) {
        self.renew_at = self.renew_at.min(self.renewed_at + QUICK_RENEWAL);
    }

    /// Whether it is time for another ticket, as it also is if a wall clock that was behind dated the last.
    fn is_due(&self, cx: &Context<'_>) -> bool {
        cx.now >= self.renew_at
            || self.expiry_s + Ticket::LIFE_S / 4 + TOLERANCE_S < cx.shard.ticket_expiry_s
    }

    fn send(
        &mut self,
        (call, conn): (&CallName, ConnId),
        decisions: &Decisions,
        cx: &mut Context<'_>,
    ) {
        (self.renewed_at, self.renew_at) = (cx.now, cx.now + SLOW_RENEWAL);
        self.extend(cx);
        let ticket = self.ticket(call, decisions);
        cx.net.send(conn, Message::Ticket { ticket, pass_on: self.pass_on });
    }

    /// The bearer keeps only its latest ticket, so that expires no sooner than the one before.
    fn extend(&mut self, cx: &Context<'_>) {
        self.expiry_s = self.expiry_s.max(cx.shard.ticket_expiry_s);
    }

    /// A ticket that lasts no longer than the one before.
    pub fn ticket(&self, call: &CallName, decisions: &Decisions) -> Ticket {
        let decisions = decisions.for_ticket(self.seat(), self.keeps_rulings());
        let terms = Terms { decisions, ..self.terms.clone() };
        let pass = Pass { viewer: self.viewer, expiry_s: self.expiry_s, terms };
        Ticket::under(&self.secret, call, &self.token, &pass)
    }
}
