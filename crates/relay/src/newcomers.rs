//! A shard's side of admission: it asks the router for assignments, and tells the viewer the answer.

use panorelay_control::usage::Refused;
use panorelay_proto::call::{CallName, Homes};
use panorelay_proto::decisions::{Decisions, Entry};
use panorelay_proto::machine::ConnId;
use panorelay_proto::member::Endpoint;
use panorelay_proto::room::{CallMarks, ParticipantId, Presence, Role};
use panorelay_proto::take::Take;
use panorelay_proto::units::TimeDelta;
use panorelay_proto::wire::{Constraints, Message, Reason, Refusal};

use super::context::{Context, ShardState};
use super::credentials::{Credentials, barred, denial, for_now};
use super::session::ViewerSession;
use super::shard_message::{AssignOutcome, AssignResponse};
use super::viewers::Viewers;
use crate::admission::params::params;
use crate::params::cpu::params as cpu_params;
use crate::params::peers::params as peer_params;
use crate::params::room::params as room_params;

/// Refuses a new camera. Until it is back, viewers who find no call here are refused too.
pub(super) fn refuse_camera(conn: ConnId, call: CallName, lacks_disk: bool, cx: &mut Context<'_>) {
    let detail = match lacks_disk {
        true => "the relay cannot record another call: the disk is full",
        false => "the relay has no room for another camera",
    };
    let refusal = full(detail, cx);
    let until = cx.now + TimeDelta::ms(refusal.retry_ms.unwrap_or_default().into());
    cx.shard.refused_cameras.insert(call, until);
    cx.refuse(conn, refusal);
}

/// Refuses a newcomer, and counts that for its call's events unless it is only to try another relay at once.
fn refuse_viewer(conn: ConnId, call: &CallName, refusal: Refusal, cx: &mut Context<'_>) {
    let reason = match refusal.reason {
        Reason::Full if refusal == brief(&refusal.detail) => return cx.refuse(conn, refusal),
        Reason::Full => "full",
        Reason::Locked => "locked",
        Reason::Removed => "removed",
        Reason::Ended => "ended",
        _ => "denied",
    };
    cx.shard.refusals.add(call, Refused::Viewer, reason, &refusal.detail);
    cx.refuse(conn, refusal);
}

/// The refusal of a viewer whose call is not here. A brief one has it try another relay at once.
fn no_room_for_call(cx: &mut Context<'_>) -> Refusal {
    let detail = "the relay has no room for another call";
    let is_fresh = |at| cx.now - at < peer_params().suspect_after;
    if !cx.shard.seeks_calls() && cx.shard.room_elsewhere_at.is_some_and(is_fresh) {
        brief(detail)
    } else {
        full(detail, cx)
    }
}

fn brief(detail: &str) -> Refusal {
    let retry_ms = Some(params().assignment_timeout.as_ms() as u32);
    Refusal { retry_ms, ..Refusal::new(Reason::Full, detail) }
}

/// A refusal for lack of room. The more are refused, the longer each is told to wait.
fn full(detail: &str, cx: &mut Context<'_>) -> Refusal {
    let mut refusal = for_now(Refusal::new(Reason::Full, detail), cx);
    if cx.shard.summary.cpu.is_some() {
        let mut delay = (cx.shard.retries.free_at() - cx.now).max(TimeDelta::ZERO);
        if delay < cpu_params().max_retry_delay {
            cx.shard.retries.spend(cx.now, cpu_params().retry_spacing);
        } else {
            delay = delay * cx.shard.random.f64().sqrt();
        }
        refusal.retry_ms = refusal.retry_ms.map(|ms| ms + delay.as_ms() as u32);
    }
    refusal
}

/// Whether a viewer may stay on this shard in place of dialling an endpoint. Another shard of the same
/// relay will do if it `has_call` already, and is not much busier.
fn can_stand_for(endpoint: &Endpoint, has_call: bool, shard: &ShardState) -> bool {
    let (member, own, work) = (&shard.config.member, shard.config.shard, &shard.summary.work);
    let by_port = || member.ports.iter().position(|&port| port == endpoint.address.port());
    let assigned = endpoint.shard.map(usize::from).or_else(by_port);
    let is_as_good = |&other: &u32| {
        let busy = f64::from(work[own] + shard.kept_newcomers);
        has_call && busy * params().migrate_below_share <= f64::from(other)
    };
    endpoint.relay == member.id
        && assigned.is_some_and(|it| it == own || work.get(it).is_some_and(is_as_good))
}

impl Viewers {
    /// Takes in a viewer that has no seat or must ask for it again, and asks for its admission.
    pub fn receive(
        &mut self,
        (conn, call): (ConnId, CallName),
        credentials: Credentials,
        presence: Option<Box<Presence>>,
        cx: &mut Context<'_>,
    ) {
        // Asking would renew its seat.
        if let Err(refusal) = credentials.check_link() {
            return refuse_viewer(conn, &call, refusal, cx);
        }
        let key = (call.clone(), credentials.viewer);
        if self.last_join.contains_key(&key) {
            let refusal = brief("this viewer has only just been let in");
            return cx.refuse(conn, Refusal { is_busy: true, ..refusal });
        }
        self.last_join.insert(key, cx.now);
        let mut session = ViewerSession::new(cx.now, call, credentials, false);
        presence.into_iter().for_each(|presence| session.introduce(*presence));
        session.ask(conn, Constraints::default(), cx);
        self.sessions.insert(conn, Box::new(session));
    }

    /// Refuses a newcomer to a call that the relay has no room for.
    pub fn on_no_room(&mut self, conn: ConnId, cx: &mut Context<'_>) {
        if let Some(session) = self.sessions.get(&conn) {
            let refusal = no_room_for_call(cx);
            refuse_viewer(conn, &session.call, refusal, cx);
        }
    }

    pub fn on_answer(&mut self, conn: ConnId, answer: AssignResponse, cx: &mut Context<'_>) {
        let Some(session) = self.sessions.get_mut(&conn) else { return };
        if !matches!(answer.outcome, AssignOutcome::Assigned(..)) && !session.access.has_ticket {
            // Nothing has been reserved, and a viewer that waits or knocks soon asks again.
            self.last_join.remove(&(session.call.clone(), session.credentials.viewer));
        }
        session.placement.assign_pending = false;
        let has_call = self.by_call.contains_key(&session.call);
        if session.access.has_ticket {
            session.on_move_answered(conn, answer, cx);
        } else if let Err(refusal) = session.on_admission_answered(conn, answer, has_call, cx) {
            refuse_viewer(conn, &session.call, refusal, cx);
        }
    }
}

impl ViewerSession {
    /// Notes who a newcomer says that it is.
    pub fn introduce(&mut self, mut presence: Presence) {
        presence.tidy();
        presence.guide &= self.credentials.role() == Role::Guide;
        self.access.newcomer = Some(Box::new(presence));
    }

    fn on_move_answered(&mut self, conn: ConnId, answer: AssignResponse, cx: &mut Context<'_>) {
        let relocation = self.placement.relocation.take();
        let AssignOutcome::Assigned(endpoints, _) = answer.outcome else { return };
        if let Some(constraints) = relocation {
            if let Some(endpoint) = endpoints.into_iter().next() {
                self.relocate(conn, &constraints, endpoint, cx);
            }
            return;
        }
        self.send_assignment(conn, endpoints, (answer.homes.as_deref(), &answer.decisions), cx);
    }

    /// Tells a viewer that is admitted already of further relays.
    pub fn send_assignment(
        &mut self,
        conn: ConnId,
        endpoints: Vec<Endpoint>,
        (homes, decisions): (Option<&Homes>, &Decisions),
        cx: &mut Context<'_>,
    ) {
        // The new ticket is of the present run, so the old one must not be of an earlier.
        if let Err(refusal) = self.credentials.check_run(&self.call, decisions.run(), cx) {
            return cx.refuse(conn, refusal);
        }
        let ticket = self.credentials.ticket(&self.call, decisions);
        let take = homes.map(|homes| homes.take.clone());
        cx.net.send(conn, Message::Assignment { endpoints, ticket, take, here: None });
    }

    fn assign(
        &mut self,
        conn: ConnId,
        (endpoints, seat): (Vec<Endpoint>, ParticipantId),
        (take, has_call): (Option<Take>, bool),
        decisions: &Decisions,
        cx: &mut Context<'_>,
    ) {
        // `assign_pending` stays set, so that one connection cannot be admitted twice.
        (self.placement.assign_pending, self.access.is_assigned) = (true, true);
        cx.shard.counters.admitted += 1;
        let during = (&self.call, take.as_ref().map(|take| take.id));
        let ticket = self.credentials.first_ticket(during, seat, decisions, cx);
        let here = endpoints.iter().find(|it| can_stand_for(it, has_call, cx.shard));
        let own = cx.shard.config.member.endpoint(cx.shard.config.shard);
        cx.shard.kept_newcomers += u32::from(here.is_some_and(|it| *it != own));
        let here = here.map(|it| it.relay);
        let gauged = take.clone().filter(Take::has_slight_base);
        cx.net.send(conn, Message::Assignment { endpoints, ticket, take, here });
        gauged.inspect(|take| self.gauge_link(conn, take, cx));
    }

    fn on_admission_answered(
        &mut self,
        conn: ConnId,
        AssignResponse { outcome, homes, decisions, unreached }: AssignResponse,
        has_call: bool,
        cx: &mut Context<'_>,
    ) -> Result<(), Refusal> {
        let live = homes.as_ref().filter(|homes| !homes.ended).map(|homes| homes.take.id);
        self.credentials.check_newcomer((&self.call, live), &decisions, cx)?;
        self.reports.heard = cx.now;
        match outcome {
            AssignOutcome::Assigned(endpoints, Some(seat)) => {
                let take = homes.map(|homes| homes.take.clone());
                self.assign(conn, (endpoints, seat), (take, has_call), &decisions, cx);
            }
            AssignOutcome::Early(endpoints, seat) => {
                self.assign(conn, (endpoints, seat), (None, has_call), &decisions, cx)
            }
            AssignOutcome::Assigned(_, None) => {
                cx.shard.refused_at = Some(cx.now);
                return Err(full("the call is full", cx));
            }
            AssignOutcome::AtLimit => {
                return Err(Refusal { is_busy: true, ..full("the call is full", cx) });
            }
            AssignOutcome::Withdrawn(how) => return Err(denial(how)),
            AssignOutcome::Barred(entry)
                if self.access.newcomer.is_none()
                    || matches!(entry, Entry::Removed | Entry::Ended) =>
            {
                return Err(barred(entry, cx));
            }
            _ if cx.shard.is_draining() => cx.net.send(conn, Message::Leave),
            AssignOutcome::Barred(_) => {
                if !std::mem::replace(&mut self.access.has_knocked, true) {
                    let detail = "the call is locked, so the newcomer has had to knock";
                    cx.shard.refusals.add(&self.call, Refused::Viewer, "locked", detail);
                }
                self.credentials.renew_waiting((&self.call, conn), &decisions, cx);
                cx.net.send(conn, Message::Knocking);
                self.access.knock_at = Some(cx.now + room_params().refresh_interval);
            }
            AssignOutcome::Nobody(_) if !cx.shard.seeks_calls() => {
                return Err(no_room_for_call(cx));
            }
            AssignOutcome::Nobody(seat) => {
                seat.into_iter().for_each(|seat| self.credentials.wait_in(cx.now, seat));
                if !unreached.is_empty() {
                    self.credentials.refer(cx);
                }
                self.credentials.renew_waiting((&self.call, conn), &decisions, cx);
                if decisions.is_locked() {
                    cx.net.send(
                        conn,
                        Message::Marks(CallMarks { locked: true, ..CallMarks::default() }),
                    );
                }
                if !unreached.is_empty() {
                    cx.net.send(conn, Message::Fallbacks { endpoints: unreached, has_near: false });
                }
                cx.net.send(conn, Message::Waiting);
                self.ask(conn, Constraints::default(), cx);
            }
        }
        Ok(())
    }
}
