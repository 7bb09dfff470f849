//! Requests for assignments: a home answers them, and any other relay passes them to a home.

use panorelay_proto::access::{Right, Withdrawal};
use panorelay_proto::call::{CallName, Homes};
use panorelay_proto::catalog::Catalog;
use panorelay_proto::decisions::Entry;
use panorelay_proto::machine::ConnId;
use panorelay_proto::member::{Endpoint, RelayId};
use panorelay_proto::placement;
use panorelay_proto::room::ParticipantId;
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::{Constraints, Message, Newcomer, SeatChange, SeatUse};

use super::CallRouter;
use super::admission_queue::{Asker, Request, Seated};
use super::links::MAX_WIDTH;
use super::seats::NO_SHARD;
use crate::admission::params::params;
use crate::admission::{AdmissionContext, threshold, voice_reservation};
use crate::context::Context;
use crate::params::room::params as room_params;
use crate::shard_message::{AssignOutcome, AssignRequest, AssignResponse, ShardMessage};

/// How many members hold a call's homes for whoever asks: its two homes, usually, and one more.
pub(super) const DIRECTORY_WIDTH: usize = 3;
/// The most requests waiting for one call. Beyond it, those from other relays are dropped.
const MAX_WAITING: usize = 1 << 16;

impl CallRouter {
    /// Takes a request from a viewer at this relay.
    pub(crate) fn on_assign_request(&mut self, request: AssignRequest, cx: &mut Context<'_>) {
        let AssignRequest { shard, conn, newcomer, token, presence, constraints } = request;
        let near = (cx.shard.id(), cx.shard.config.member.region.clone());
        let request =
            Request::new(cx.now, (Asker::Shard(shard, conn), near), newcomer, constraints);
        if newcomer.is_some() {
            self.admissions.stock.on_arrival(cx.now);
        }
        self.enqueue(Request { token, presence, ..request }, cx);
    }

    /// Takes a request that another relay has passed on.
    pub(super) fn on_assign(
        &mut self,
        (conn, request_id): (ConnId, u64),
        (newcomer, token, constraints): (Option<Newcomer>, Option<String>, Constraints),
        forwarded_after_ms: Option<u16>,
        cx: &mut Context<'_>,
    ) {
        if self.admissions.waiting.len() < MAX_WAITING
            && constraints.avoid.len() <= Constraints::MAX_AVOIDED
            && let Some(link) = self.call.links.open.get(&conn)
        {
            let near = (link.relay, link.region.clone().unwrap_or_default());
            let from = (Asker::Relay(conn, request_id), near);
            let since = cx.now - TimeDelta::ms(forwarded_after_ms.unwrap_or(0).into());
            let request = Request::new(since, from, newcomer, constraints);
            self.admissions.drop_earlier(&request);
            let request = Request { token, is_forwarded: forwarded_after_ms.is_some(), ..request };
            let authority = &cx.shard.config.authority;
            let withdrawal = |token| authority.withdrawal(token, &self.call.name, Right::Watch);
            match request.token.as_deref().and_then(withdrawal) {
                // A key that this relay lacks may be one that it has yet to be given.
                None | Some(Withdrawal::KeyRemoved) => self.enqueue(request, cx),
                Some(how) => self.answer(&request, AssignOutcome::Withdrawn(how), cx),
            }
        }
    }

    /// Takes a home's word that a newcomer's token has been withdrawn, or that the call is at its limit.
    pub(super) fn on_refused(&mut self, request_id: u64, why: AssignOutcome, cx: &mut Context<'_>) {
        if let Some(request) = self.admissions.take(request_id) {
            let bar = self.bar(&request).filter(|_| matches!(why, AssignOutcome::AtLimit));
            self.answer(&request, bar.unwrap_or(why), cx);
        }
    }

    /// Takes a home's answer. If the other home has answered first, this one gets its seat back.
    pub(super) fn on_assigned(
        &mut self,
        (conn, request_id): (ConnId, u64),
        endpoints: Vec<Endpoint>,
        seat: Option<ParticipantId>,
        cx: &mut Context<'_>,
    ) {
        if let Some(request) = self.admissions.take(request_id) {
            let outcome = self.bar(&request).unwrap_or(AssignOutcome::Assigned(endpoints, seat));
            self.answer(&request, outcome, cx);
        } else if let Some(seat) = seat {
            let unused = SeatChange {
                seat,
                shard: NO_SHARD,
                usage: SeatUse::Unused,
                ..SeatChange::default()
            };
            cx.net.send(conn, Message::Seats { changes: vec![unused] });
        }
    }

    /// Looks again at every waiting request, if that is due.
    pub(super) fn review(&mut self, cx: &mut Context<'_>) {
        if self.call.homes.as_ref().is_some_and(|homes| homes.ingest != cx.shard.id()) {
            self.admissions.other_ingest_at = Some(cx.now);
        }
        if self.admissions.review_at.take_if(|at| *at <= cx.now).is_some() {
            self.reconcile(cx);
            for number in self.admissions.waiting.keys().copied().collect::<Vec<_>>() {
                let request = self.admissions.take(number);
                request.into_iter().for_each(|request| self.attend(number, request, cx));
            }
        }
    }

    /// Has the waiting requests looked at soon, because what they wait for may have come.
    pub(super) fn nudge_admissions(&mut self, now: Time) {
        let wait = self.admissions.manners.wait_to_review(self.call.links.open.len());
        self.admissions.review_at = self.admissions.review_at.map(|at| at.min(now + wait));
    }

    fn enqueue(&mut self, mut request: Request, cx: &mut Context<'_>) {
        if let Some(near) =
            request.applicant.constraints.only_near.and_then(|it| cx.shard.member(it))
        {
            request.applicant.region.clone_from(&near.region);
            self.admissions.awaited_regions.insert(near.region.clone(), cx.now);
        }
        let was_busy = self.admissions.is_busy(cx.now);
        self.admissions.asked_at = Some(cx.now);
        if !was_busy {
            self.reconcile(cx);
        }
        self.admissions.numbered += 1;
        self.attend(self.admissions.numbered, request, cx);
    }

    /// Answers a request, passes it on, or leaves it waiting.
    fn attend(&mut self, number: u64, mut request: Request, cx: &mut Context<'_>) {
        let timeout = params().answer_timeout + self.travel_time(&request, cx.now);
        let is_overdue = cx.now - request.since >= timeout;
        if let Some(outcome) = self.bar(&request) {
            // A briefing may yet lift the bar, and a new lock may yet name the seat.
            // A router without clients has had no links, so what it once heard may be out of date.
            let has_clients = self.call.has_camera() || !self.call.shards.is_empty();
            let is_briefed = (self.keeper.clock.is_some() && has_clients)
                || self.call.links.have_answered(cx.now, None);
            let is_decided = !matches!(outcome, AssignOutcome::Barred(Entry::Undecided))
                || request.newcomer.is_some_and(|it| !it.keeps_seat);
            if is_overdue || (is_briefed && is_decided) {
                let outcome = if is_decided { outcome } else { AssignOutcome::Nobody(None) };
                return self.answer(&request, outcome, cx);
            }
        } else if let Some(given) =
            request.newcomer.and_then(|it| self.admissions.seated.get(&it.seat))
        {
            // A request that has gone to both homes comes to the ingest twice, and must take only one place.
            let outcome = AssignOutcome::Assigned(given.endpoints.clone(), Some(given.seat));
            return self.answer(&request, outcome, cx);
        } else if let Some(outcome) = self.answer_from_stock(&request, cx) {
            return self.answer(&request, outcome, cx);
        } else if self.decides(&request, cx)
            && !request.newcomer.is_some_and(|it| self.keeper.doubts(&self.call, it.passes_lock))
        {
            if request.applicant.constraints.only_near.is_some() {
                let endpoints = Vec::from_iter(self.choose_better(&request, cx));
                return self.answer(&request, AssignOutcome::Assigned(endpoints, None), cx);
            }
            if self.is_over_cap(&request, cx) {
                return self.answer(&request, AssignOutcome::AtLimit, cx);
            }
            if let Some(mut endpoints) = self.choose(&request, cx) {
                let constraints = &request.applicant.constraints;
                let edge = edge_without_standby(constraints, &endpoints);
                endpoints.extend(edge.and_then(|edge| self.guess(edge, constraints, cx)));
                let admitted = request.newcomer.filter(|_| !endpoints.is_empty());
                let seat = admitted.map(|newcomer| self.give_seat(newcomer, cx));
                if let Some((Newcomer { seat: asked, .. }, seat)) = admitted.zip(seat)
                    && asked != seat
                    && self.is_capped(&request, cx)
                {
                    let (endpoints, until) =
                        (endpoints.clone(), cx.now + params().assignment_timeout);
                    self.admissions.seated.insert(asked, Seated { seat, endpoints, until });
                }
                return self.answer(&request, AssignOutcome::Assigned(endpoints, seat), cx);
            }
        } else if is_overdue {
            let outcome = self.seat_early_guide(&request, cx).unwrap_or_else(|| {
                let waiting = request.newcomer.filter(|_| request.is_local());
                AssignOutcome::Nobody(waiting.map(|newcomer| self.number_seat(newcomer, cx)))
            });
            return self.answer(&request, outcome, cx);
        } else if (request.is_local() || self.is_for_ingest(&request, cx))
            && !self.awaits_blocks(&request, cx)
        {
            self.pass_on(number, &mut request, cx);
        }
        self.admissions.keep(number, request);
        self.admissions.review_at.get_or_insert(cx.now + params().review_interval);
    }

    /// Whether another relay's request goes on to the ingest, which counts the viewers of a call with a limit.
    fn is_for_ingest(&self, request: &Request, cx: &Context<'_>) -> bool {
        self.is_capped(request, cx) && !request.is_forwarded && !self.call.is_ingest(cx)
    }

    /// How much longer a newcomer waits for homes in another region. Nobody else can admit it, whereas
    /// any relay can assign a viewer that moves.
    fn travel_time(&self, request: &Request, now: Time) -> TimeDelta {
        let homes = self.call.homes.iter().flat_map(|homes| homes.relays());
        let rtt = homes.filter_map(|home| self.call.links.far_rtt(now, home)).max();
        rtt.filter(|_| request.newcomer.is_some() && request.is_local()).unwrap_or_default()
    }

    /// The answer to a newcomer whom the decisions keep out.
    fn bar(&self, request: &Request) -> Option<AssignOutcome> {
        let Newcomer { seat, keeps_seat, passes_lock, .. } = request.newcomer?;
        match self.keeper.decisions.entry(seat, passes_lock) {
            Entry::Open => None,
            Entry::Named if keeps_seat => None,
            entry => Some(AssignOutcome::Barred(entry)),
        }
    }

    /// Lets a guide into a call that has no camera, at the relays where those who wait will knock.
    fn seat_early_guide(
        &mut self,
        request: &Request,
        cx: &mut Context<'_>,
    ) -> Option<AssignOutcome> {
        let guide =
            request.newcomer.filter(|_| request.presence.as_ref().is_some_and(|it| it.guide))?;
        let is_heard =
            |&relay: &RelayId| relay == cx.shard.id() || self.call.links.is_alive(cx.now, relay);
        let member = |id| cx.shard.member(id);
        let best = self.call.links.listed().filter(is_heard).filter_map(member).take(2);
        let endpoints: Vec<_> =
            best.map(|member| placement::router(&self.call.name, member)).collect();
        (!endpoints.is_empty()).then(|| AssignOutcome::Early(endpoints, self.give_seat(guide, cx)))
    }

    /// Whether it is for this relay to give the assignments: as a home, or for want of one that answers.
    fn decides(&self, request: &Request, cx: &Context<'_>) -> bool {
        let (age, is_mover) = (cx.now - request.since, !request.applicant.newcomer);
        let ingest = self.call.homes.as_ref().map(|homes| homes.ingest);
        // Neither home sees the other's assignments until they are taken, so the second gives few.
        let hears_ingest = || ingest.is_some_and(|it| self.call.links.is_alive(cx.now, it));
        let is_early = request.is_local() && age < params().home_timeout;
        let is_capped = self.is_capped(request, cx);
        let defers =
            ((is_early || is_capped) && hears_ingest()) || (is_capped && self.may_miss_viewers(cx));
        let is_settled = self.is_settled(cx.now);
        // A home without the camera may have been replaced while it was cut off. One that is
        // partitioned soon will be, unless the camera finds none better.
        let is_trusted = !cx.shard.summary.partitioned || age >= params().answer_timeout;
        let is_sure = self.is_sure(cx) && (self.call.is_ingest(cx) || (is_settled && is_trusted));
        (self.call.is_home(cx) && !defers && (is_sure || is_mover))
            || (request.is_local() && is_mover && age >= params().answer_timeout)
    }

    /// Whether it has been a home for long enough to hear from the edges, which may know more of the room.
    pub(super) fn is_settled(&self, now: Time) -> bool {
        self.call.home_since.is_some_and(|at| now - at > room_params().refresh_interval * 2.0)
    }

    /// Whether it has the camera, and has heard all decisions.
    pub(super) fn is_sure(&self, cx: &Context<'_>) -> bool {
        self.call.has_camera()
            && self.keeper.clock.is_some()
            && !self.reach.absence.may_be_behind(&self.call, cx)
    }

    /// Whether the call should have more edges in a region, and relays that could be those are about to answer.
    pub(super) fn awaits_choices(&self, region: &str, cx: &Context<'_>) -> bool {
        let table = &self.admissions.load_table;
        table.choices() <= table.spread(region) && self.call.links.is_settling(cx.now)
    }

    /// Whether another ingest may have given assignments that no load shows yet.
    fn may_miss_assignments(&self, homes: &Homes, cx: &Context<'_>) -> bool {
        let is_recent = |at| cx.now - at < params().answer_timeout;
        match homes.ingest == cx.shard.id() {
            true => self.admissions.other_ingest_at.is_some_and(is_recent),
            false => self.call.links.is_alive(cx.now, homes.ingest),
        }
    }

    /// Assignments from the load table, unless it is worth waiting for the load table to grow.
    fn choose(&mut self, request: &Request, cx: &mut Context<'_>) -> Option<Vec<Endpoint>> {
        let Some(homes) = self.call.homes.clone() else {
            return Some(Vec::new());
        };
        if self.awaits_other_home(request, cx) {
            return None;
        }
        let may_wait = cx.now - request.since < params().dial_wait;
        if self.admissions.load_table.is_crowded(&homes.take, &request.applicant.region) {
            self.widen(params().crowded_width, cx);
            if self.awaits_region(request, cx) {
                return None;
            }
        }
        // At the start of a call the camera names its second home a moment after its first.
        let half_named =
            homes.epoch == 1 && homes.second.is_none() && self.admissions.load_table.choices() > 1;
        if may_wait && (half_named || self.awaits_choices(&request.applicant.region, cx)) {
            return None;
        }
        let call = self.call.name.clone();
        let context = self.context(&call, &homes, &request.applicant.region, cx);
        let is_secondary = request.applicant.newcomer && self.may_miss_assignments(&homes, cx);
        let context = context.counting(if is_secondary { params().secondary_weight } else { 1.0 });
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
            if may_shrink || self.call.links.is_settling(cx.now) {
                return None;
            }
            self.admissions.refused_at = Some(cx.now);
        }
        Some(endpoints)
    }

    /// Asks more relays of a newcomer's region, if that is another. Returns whether they may yet answer.
    /// Until it has viewers, only the relay that the newcomer dialled is known there, which may be draining.
    fn awaits_region(&mut self, request: &Request, cx: &mut Context<'_>) -> bool {
        let region = &request.applicant.region;
        if !request.applicant.newcomer || *region == cx.shard.config.member.region {
            return false;
        }
        let is_sought = self.admissions.widths(cx.now).any(|(it, _)| it == region);
        self.admissions.awaited_regions.insert(region.clone(), cx.now);
        if !is_sought {
            self.reconcile(cx);
        }
        let is_unheard = |relay| {
            cx.shard.member(relay).is_some_and(|it| it.region == *region && !it.draining)
                && !self.call.links.is_alive(cx.now, relay)
        };
        !self.admissions.load_table.regions().contains(region.as_str())
            && cx.now - request.since < params().answer_timeout - params().dial_wait
            && self.call.links.open.values().map(|link| link.relay).any(is_unheard)
    }

    /// A well-placed relay for a viewer that has a badly placed one. Only a home knows enough loads.
    fn choose_better(&mut self, request: &Request, cx: &mut Context<'_>) -> Option<Endpoint> {
        let (call, homes) =
            (self.call.name.clone(), self.call.homes.clone().filter(|_| self.call.is_home(cx))?);
        let applicant = &request.applicant;
        let context = self.context(&call, &homes, &applicant.region, cx);
        let edge = applicant
            .constraints
            .edge
            .and_then(|it| cx.shard.members.iter().find(|member| member.id == it));
        let apart = edge.filter(|it| it.has_other_zones(&cx.shard.members));
        let (table, random) = (&mut self.admissions.load_table, &mut cx.shard.random);
        let better = table.assign_better(cx.now, context, (applicant, apart), random);
        if better.is_none() && applicant.constraints.edge.is_some() {
            self.widen(params().crowded_width, cx);
        }
        better
    }

    pub(super) fn context<'a>(
        &self,
        call: &'a CallName,
        homes: &'a Homes,
        region: &str,
        cx: &Context<'_>,
    ) -> AdmissionContext<'a> {
        let threshold = threshold(&cx.shard.members, region, &self.call.links.lost(cx.now));
        let reservation = self.known_reservation(cx).unwrap_or_else(|| {
            let tiles = cx.shard.config.floor.tile_reservation(&Catalog::nominal(&homes.take));
            homes.take.base_rate * params().unknown_bases + tiles
        });
        let reservation = reservation + voice_reservation(&self.room.everyone);
        AdmissionContext {
            call,
            homes,
            reservation,
            weight: 1.0,
            comes_with_call: false,
            threshold,
        }
    }

    /// What one viewer needs, once a keyframe has shown how still the picture is.
    fn known_reservation(&self, cx: &Context<'_>) -> Option<Rate> {
        let cache = self.call.cache.as_ref().filter(|cache| cache.knows_base_keyframes())?;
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
        let others =
            self.call.links.listed().filter(|&relay| relay != edge && relay != cx.shard.id());
        let relay = others.min_by_key(|relay| constraints.avoid.contains(relay))?;
        let member = cx.shard.member(relay)?;
        let unheard = !self.call.links.is_alive(cx.now, relay);
        Some(Endpoint { unheard, ..placement::router(&self.call.name, member) })
    }

    pub(super) fn widen(&mut self, width: usize, cx: &mut Context<'_>) {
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
        let mut homes: Vec<_> = self.call.homes.iter().flat_map(|homes| homes.relays()).collect();
        let has_ingest = homes.first().is_some_and(|&it| self.call.links.is_alive(cx.now, it));
        if has_ingest && self.is_capped(request, cx) {
            homes.truncate(1);
        }
        homes.sort_by_key(|&home| !self.call.links.is_alive(cx.now, home));
        let mut conns = homes.into_iter().filter_map(|home| self.call.links.to(home));
        // Where no token is needed, every newcomer may be a guide.
        let is_guide = request.presence.as_ref().is_some_and(|it| it.guide);
        if let Some(conn) = conns.nth(request.passes)
            && (is_guide
                || self.admissions.manners.allows_request(
                    cx.now,
                    conn,
                    cx.shard.members.len(),
                    cx.net,
                ))
        {
            let (newcomer, constraints) = (request.newcomer, request.applicant.constraints.clone());
            let forwarded_after_ms =
                (!request.is_local()).then(|| (cx.now - request.since).as_ms() as u16);
            let token = request.token.clone();
            cx.net.send(
                conn,
                Message::Assign { request_id, newcomer, token, constraints, forwarded_after_ms },
            );
            (request.passes, request.passed_at) = (request.passes + 1, cx.now);
        }
    }

    fn answer(&mut self, request: &Request, outcome: AssignOutcome, cx: &mut Context<'_>) {
        if let (AssignOutcome::Nobody(Some(_)), Asker::Shard(shard, conn)) =
            (&outcome, request.from)
            && self.call.homes.is_none()
            && cx.shard.refused_cameras.contains_key(&self.call.name)
        {
            return cx.shard.post(shard, ShardMessage::NoRoom(conn));
        }
        match (&outcome, request.newcomer) {
            (&AssignOutcome::Nobody(Some(seat)), _) => {
                self.note_newcomer(cx.now, seat, SeatUse::Connected, request);
            }
            (AssignOutcome::Barred(Entry::Removed | Entry::Ended), _) => {}
            (AssignOutcome::Barred(_), Some(newcomer)) if request.presence.is_some() => {
                self.note_newcomer(cx.now, newcomer.seat, SeatUse::Knocking, request);
            }
            _ => {}
        }
        match request.from {
            Asker::Shard(shard, conn) => {
                let (homes, decisions) = (self.call.homes.clone(), self.keeper.decisions.clone());
                let unreached = self.reach.regions.unreached.clone();
                let response = AssignResponse { outcome, homes, decisions, unreached };
                cx.shard.post(shard, ShardMessage::AssignResponse(conn, response));
            }
            Asker::Relay(conn, request_id) if self.call.links.open.contains_key(&conn) => {
                let (endpoints, seat) = match outcome {
                    AssignOutcome::Assigned(endpoints, seat) => (endpoints, seat),
                    // The decisions have gone ahead on this link, so the asker knows why.
                    AssignOutcome::Barred(_) => (Vec::new(), None),
                    AssignOutcome::Withdrawn(how) => {
                        return cx.net.send(conn, Message::Withdrawn { request_id, how });
                    }
                    AssignOutcome::AtLimit => {
                        return cx.net.send(conn, Message::AtLimit { request_id });
                    }
                    AssignOutcome::Early(..) | AssignOutcome::Nobody(_) => return,
                };
                cx.net.send(conn, Message::Assigned { request_id, endpoints, seat });
            }
            Asker::Relay(..) => {}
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
