//! Requests for assignments: a home answers them, and any other relay passes them to a home.

use panorelay_proto::call::{CallName, Homes};
use panorelay_proto::catalog::Catalog;
use panorelay_proto::machine::ConnId;
use panorelay_proto::member::{Endpoint, RelayId};
use panorelay_proto::placement;
use panorelay_proto::room::ParticipantId;
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::{Constraints, Message};

use super::CallRouter;
use super::admission_queue::{Asker, Request};
use super::links::MAX_WIDTH;
use crate::admission::params::params;
use crate::admission::{AdmissionContext, Applicant, threshold, voice_reservation};
use crate::context::Context;
use crate::params::room::params as room_params;
use crate::shard_message::{AssignRequest, AssignResponse, ShardMessage};

/// How many members hold a call's homes for whoever asks: its two homes, usually, and one more.
pub(super) const DIRECTORY_WIDTH: usize = 3;
/// The most requests waiting for one call. Beyond it, those from other relays are dropped.
const MAX_WAITING: usize = 1 << 16;

impl CallRouter {
    /// Takes a request from a viewer at this relay.
    pub(crate) fn on_assign_request(&mut self, request: AssignRequest, cx: &mut Context<'_>) {
        let AssignRequest { shard, conn, newcomer, constraints } = request;
        let region = cx.shard.config.member.region.clone();
        self.enqueue(Asker::Shard(shard, conn), Applicant { constraints, newcomer, region }, cx);
    }

    /// Takes a request that another relay has passed on.
    pub(super) fn on_assign(
        &mut self,
        (conn, request_id): (ConnId, u64),
        newcomer: bool,
        constraints: Constraints,
        cx: &mut Context<'_>,
    ) {
        if self.admissions.waiting.len() < MAX_WAITING
            && constraints.avoid.len() <= Constraints::MAX_AVOIDED
        {
            let region = self.links.open.get(&conn).and_then(|link| link.region.clone());
            let applicant = Applicant { constraints, newcomer, region: region.unwrap_or_default() };
            self.enqueue(Asker::Relay(conn, request_id), applicant, cx);
        }
    }

    /// Takes a home's answer.
    pub(super) fn on_assigned(
        &mut self,
        request_id: u64,
        endpoints: Vec<Endpoint>,
        locked: bool,
        removed: Vec<ParticipantId>,
        cx: &mut Context<'_>,
    ) {
        if let Some(request) = self.admissions.waiting.remove(&request_id) {
            self.answer(&request, Some(endpoints), locked, removed, cx);
        }
    }

    /// Looks again at every waiting request, if that is due.
    pub(super) fn review(&mut self, cx: &mut Context<'_>) {
        if self.admissions.review_at.take_if(|at| *at <= cx.now).is_some() {
            self.reconcile(cx);
            for (number, request) in std::mem::take(&mut self.admissions.waiting) {
                self.attend(number, request, cx);
            }
        }
    }

    /// Has the waiting requests looked at soon, because what they wait for may have come.
    pub(super) fn nudge_admissions(&mut self, now: Time) {
        self.admissions.review_at =
            self.admissions.review_at.map(|at| at.min(now + TimeDelta::ms(1)));
    }

    fn enqueue(&mut self, from: Asker, applicant: Applicant, cx: &mut Context<'_>) {
        let was_busy = self.admissions.is_busy(cx.now);
        self.admissions.asked_at = Some(cx.now);
        if !was_busy {
            self.reconcile(cx);
        }
        self.admissions.numbered += 1;
        let request = Request { from, applicant, since: cx.now, passes: 0, passed_at: cx.now };
        self.attend(self.admissions.numbered, request, cx);
    }

    /// Answers a request, passes it on, or leaves it waiting.
    fn attend(&mut self, number: u64, mut request: Request, cx: &mut Context<'_>) {
        if self.decides(&request, cx) {
            if let Some(mut endpoints) = self.choose(&request, cx) {
                let constraints = &request.applicant.constraints;
                let edge = edge_without_standby(constraints, &endpoints);
                endpoints.extend(edge.and_then(|edge| self.guess(edge, constraints, cx)));
                return self.answer(
                    &request,
                    Some(endpoints),
                    self.decisions.is_locked(),
                    self.room.decided.removed(),
                    cx,
                );
            }
        } else if cx.now - request.since >= params().answer_timeout {
            return self.answer(&request, None, false, Vec::new(), cx);
        } else if request.is_local() {
            self.pass_on(number, &mut request, cx);
        }
        self.admissions.waiting.insert(number, request);
        self.admissions.review_at.get_or_insert(cx.now + params().review_interval);
    }

    /// Whether it is for this relay to give the assignments: as a home, or for want of one that answers.
    fn decides(&self, request: &Request, cx: &Context<'_>) -> bool {
        let (age, is_mover) = (cx.now - request.since, !request.applicant.newcomer);
        let ingest = self.homes.as_ref().map(|homes| homes.ingest);
        // Neither home sees the other's assignments until they are taken, so the second gives few.
        let hears_ingest = || ingest.is_some_and(|it| self.links.is_alive(cx.now, it));
        let defers = request.is_local() && age < params().home_timeout && hears_ingest();
        // A new second home has yet to hear from the edges, which may know more of the room.
        let is_settled =
            self.home_since.is_some_and(|at| cx.now - at > room_params().refresh_interval * 2.0);
        // A home without the camera may have been replaced while it was cut off. One that is
        // partitioned soon will be, unless the camera finds none better.
        let is_trusted = !cx.shard.summary.partitioned || age >= params().answer_timeout;
        let is_sure = self.has_camera()
            && self.clock.is_some()
            && !self.may_be_behind(cx)
            && (ingest == Some(cx.shard.id()) || (is_settled && is_trusted));
        (self.is_home(cx) && !defers && (is_sure || is_mover))
            || (request.is_local() && is_mover && age >= params().answer_timeout)
    }

    /// Assignments from the load table, unless it is worth waiting for the load table to grow.
    fn choose(&mut self, request: &Request, cx: &mut Context<'_>) -> Option<Vec<Endpoint>> {
        let Some(homes) = self.homes.clone() else { return Some(Vec::new()) };
        let may_wait = cx.now - request.since < params().dial_wait;
        if self.admissions.load_table.is_crowded(&homes.take, &request.applicant.region) {
            self.widen(params().crowded_width, cx);
        }
        let too_few = self.admissions.load_table.choices()
            <= self.admissions.load_table.spread(&request.applicant.region);
        // At the start of a call the camera names its second home a moment after its first.
        let half_named =
            homes.epoch == 1 && homes.second.is_none() && self.admissions.load_table.choices() > 1;
        if may_wait && (half_named || (too_few && self.links.is_settling(cx.now))) {
            return None;
        }
        let call = self.call.clone();
        let mut context = self.context(&call, &homes, cx);
        let is_secondary = request.applicant.newcomer && self.links.is_alive(cx.now, homes.ingest);
        context.reservation =
            context.reservation * if is_secondary { params().secondary_weight } else { 1.0 };
        let endpoints = self.admissions.load_table.assign(
            cx.now,
            context,
            &request.applicant,
            &mut cx.shard.random,
        );
        if endpoints.is_empty() && request.applicant.newcomer {
            // Nobody is refused before every member in reach has had its say, nor on a guess.
            self.widen(MAX_WIDTH, cx);
            let is_guess = is_secondary || self.known_reservation(cx).is_none();
            let may_shrink = is_guess && cx.now - request.since < params().answer_timeout;
            return (!may_shrink && !self.links.is_settling(cx.now)).then_some(endpoints);
        }
        Some(endpoints)
    }

    pub(super) fn context<'a>(
        &self,
        call: &'a CallName,
        homes: &'a Homes,
        cx: &Context<'_>,
    ) -> AdmissionContext<'a> {
        let threshold = threshold(&cx.shard.members, self.links.lost_capacity(cx.now));
        let reservation = self.known_reservation(cx).unwrap_or_else(|| {
            let tiles = cx.shard.config.floor.tile_reservation(&Catalog::nominal(&homes.take));
            homes.take.base_rate * params().unknown_bases + tiles
        });
        let reservation = reservation + voice_reservation(&self.room.everyone);
        AdmissionContext { call, homes, reservation, threshold }
    }

    /// What one viewer needs, once a keyframe has shown how still the picture is.
    fn known_reservation(&self, cx: &Context<'_>) -> Option<Rate> {
        let cache = self.cache.as_ref().filter(|cache| cache.knows_base_keyframes())?;
        Some(cx.shard.config.floor.reservation(cache))
    }

    /// A standby among the relays that this one cannot reach. The fault may be its own, and then
    /// this is its viewers' only way out.
    fn guess(
        &self,
        edge: RelayId,
        constraints: &Constraints,
        cx: &Context<'_>,
    ) -> Option<Endpoint> {
        let others = self.links.listed().filter(|&relay| relay != edge && relay != cx.shard.id());
        let relay = others.min_by_key(|relay| constraints.avoid.contains(relay))?;
        let member = cx.shard.members.iter().find(|it| it.id == relay && !it.ports.is_empty())?;
        let unheard = !self.links.is_alive(cx.now, relay);
        Some(Endpoint { unheard, ..placement::router(&self.call, member) })
    }

    fn widen(&mut self, width: usize, cx: &mut Context<'_>) {
        let before = self.admissions.widened(cx.now);
        if width >= before {
            self.admissions.widened = Some((width, cx.now));
        }
        if width > before {
            self.reconcile(cx);
        }
    }

    /// Sends a request to the ingest, and if that is slow or dead, to the other home.
    fn pass_on(&mut self, request_id: u64, request: &mut Request, cx: &mut Context<'_>) {
        if request.passes > 0 && cx.now - request.passed_at < params().home_timeout {
            return;
        }
        let mut homes: Vec<_> = self.homes.iter().flat_map(|homes| homes.relays()).collect();
        homes.sort_by_key(|&home| !self.links.is_alive(cx.now, home));
        let mut conns = homes.into_iter().filter_map(|home| self.links.to(home));
        if let Some(conn) = conns.nth(request.passes) {
            let (newcomer, constraints) =
                (request.applicant.newcomer, request.applicant.constraints.clone());
            cx.net.send(conn, Message::Assign { request_id, newcomer, constraints });
            (request.passes, request.passed_at) = (request.passes + 1, cx.now);
        }
    }

    fn answer(
        &self,
        request: &Request,
        endpoints: Option<Vec<Endpoint>>,
        locked: bool,
        removed: Vec<ParticipantId>,
        cx: &mut Context<'_>,
    ) {
        match (request.from, endpoints) {
            (Asker::Shard(shard, conn), endpoints) => {
                let take = self.homes.as_ref().map(|homes| Box::new(homes.take.clone()));
                let answer = endpoints.map_or(AssignResponse::Nobody, |endpoints| {
                    let (decisions, clock) = (self.decisions.clone(), self.clock);
                    AssignResponse::Assigned { endpoints, take, locked, removed, decisions, clock }
                });
                cx.shard.post(shard, ShardMessage::AssignResponse(conn, answer));
            }
            (Asker::Relay(conn, request_id), Some(endpoints))
                if self.links.open.contains_key(&conn) =>
            {
                cx.net.send(conn, Message::Assigned { request_id, endpoints, locked, removed });
            }
            (Asker::Relay(..), _) => {}
        }
    }
}

/// A viewer's edge, if the `endpoints` that answer its constraints leave it with no standby.
fn edge_without_standby(constraints: &Constraints, endpoints: &[Endpoint]) -> Option<RelayId> {
    match (constraints.edge, endpoints) {
        (Some(edge), []) => Some(edge),
        (None, [edge]) => Some(edge.relay),
        _ => None,
    }
}
