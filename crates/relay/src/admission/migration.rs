//! Moves viewers that are assigned already, as after a relay has died, come or come back.
//!
//! A round has three parts: viewers leave relays that are too full of bases, large calls are evened out,
//! and standbys leave relays that the next failure would make too full.

use fastrand::Rng;
use panorelay_proto::member::RelayId;
use panorelay_proto::units::{Rate, Time};
use panorelay_proto::wire::{Migration, MigrationCause};

use super::candidate::{AdmissionContext, Candidate, by_usage};
use super::load_table::LoadTable;
use crate::admission::params::params;

/// Migrations, each with the relay that should ask a viewer to make it.
pub(super) type Migrations = Vec<(RelayId, Migration)>;

/// A relay, as it will be once the viewers chosen so far have moved.
struct RelayLoad {
    relay: RelayId,
    usage: f64,
    /// What one migration is taken to change its usage by. Each call counts all that its edges carry as its
    /// own viewers'. So it cannot overshoot, even if other calls are closing the same gap.
    step: f64,
    /// By how much its usage must be below another relay's for a viewer to migrate to it.
    margin: f64,
    viewers: u32,
}

impl LoadTable {
    /// One round of migrations.
    pub fn migrations(
        &mut self,
        now: Time,
        context: AdmissionContext<'_>,
        random: &mut Rng,
    ) -> Migrations {
        // Taken first: an assignment that is promised counts as a viewer in its region.
        let large = self.regions().into_iter().filter(|region| self.spread(region) > 1);
        let large: Vec<_> = large.map(str::to_owned).collect();
        let mut migrations = Vec::new();
        for from in self.quotas(Candidate::is_overfull) {
            migrations.extend(self.relieve(now, context, from));
        }
        for region in large {
            migrations.extend(self.rebalance(now, context, &region));
        }
        for from in
            self.quotas(|relay| relay.exposure(context.reservation) > params().overfull_share)
        {
            migrations.extend(self.spread_standbys(now, context, from, random));
        }
        migrations
    }

    /// The relays that pass a test, each with the most viewers that it may shed in this round.
    fn quotas(&self, test: impl Fn(&Candidate) -> bool) -> Vec<(RelayId, u32)> {
        let relays = self.relays.values().filter(|relay| test(relay)).take(self.searches_a_step());
        let relays = Vec::from_iter(relays.map(Candidate::id));
        let each = self.searches_a_step() / relays.len().max(1);
        relays.into_iter().map(|relay| (relay, params().max_migrations.min(each as u32))).collect()
    }

    /// The relay in a region that has the least `load`, of those that are fit.
    fn lightest(
        &mut self,
        context: AdmissionContext<'_>,
        region: &str,
        is_fit: impl Fn(&Candidate) -> bool,
        load: impl Fn(&Candidate) -> f64,
    ) -> Option<&mut Candidate> {
        let can_grow = self.can_feed_another(context);
        let fit = self.relays.values_mut().filter(|it| it.is_in(region) && is_fit(it));
        let fit = fit.filter(|it| can_grow || it.carries(context));
        fit.min_by(|a, b| load(a).total_cmp(&load(b)))
    }

    /// Moves a few viewers, of any call, off a relay that is too full of bases, as after a takeover.
    fn relieve(
        &mut self,
        now: Time,
        context: AdmissionContext<'_>,
        (from, most): (RelayId, u32),
    ) -> Migrations {
        let (reservation, full) = (context.reservation, &self.relays[&from]);
        let (viewers, region) = (full.assigned(), full.region().to_owned());
        let mut migrations = Vec::new();
        for _ in 0..viewers.div_ceil(params().relief_rounds).min(most) {
            let to = self.lightest(
                context,
                &region,
                |it| it.can_relieve(reservation),
                |it| it.fullness(reservation),
            );
            let Some(to) = to else { break };
            migrations.push((
                from,
                Migration {
                    endpoint: to.promise(now, context.call),
                    beside: None,
                    cause: MigrationCause::Overload,
                },
            ));
        }
        migrations
    }

    /// Moves standbys off a relay that one failure would leave too full. They gather there while a
    /// third relay is away, and nothing else would ever part them.
    fn spread_standbys(
        &mut self,
        now: Time,
        context: AdmissionContext<'_>,
        (from, most): (RelayId, u32),
        random: &mut Rng,
    ) -> Migrations {
        let (reservation, exposed) = (context.reservation, &self.relays[&from]);
        let mut migrations = Vec::new();
        let edge = exposed.load.reserved_for.and_then(|edge| self.relays.get(&edge));
        let Some(edge) = edge else { return migrations };
        let (beside, viewers, region) = (edge.id(), edge.assigned(), exposed.region().to_owned());
        let (mut exposure, step) =
            (exposed.exposure(reservation), reservation / exposed.load.member.capacity);
        let margin = params().overfull_share - params().committed_share;
        let edge = edge.load.member.clone();
        let was_apart = !edge.shares_zone_with(&exposed.load.member);
        // A standby gives up the room that it has, and may find none at a relay that is overfull already.
        let is_third = |it: &Candidate| {
            let would_join_edge = was_apart && edge.shares_zone_with(&it.load.member);
            ![from, beside].contains(&it.id()) && !it.is_overfull() && !would_join_edge
        };
        for _ in 0..viewers.div_ceil(params().standby_rounds).min(most) {
            let Some(to) = self.lightest(context, &region, is_third, |it| it.exposure(reservation))
            else {
                break;
            };
            exposure -= step;
            if to.exposure(reservation) + step + margin > exposure {
                break;
            }
            let endpoint = to.name_as_standby(now, context.call, viewers, random);
            migrations.push((
                from,
                Migration {
                    endpoint,
                    beside: Some(beside),
                    cause: MigrationCause::StandbyOverload,
                },
            ));
        }
        migrations
    }

    /// Moves a large call's viewers from its busiest edges in a region to its lightest.
    fn rebalance(&mut self, now: Time, context: AdmissionContext<'_>, region: &str) -> Migrations {
        let mut migrations = Vec::new();
        let mut loads = self.edge_loads(context, region);
        for _ in 0..params().max_migrations {
            loads.sort_by(|a, b| a.usage.total_cmp(&b.usage));
            let from = loads.iter().rposition(|load| load.viewers > 0);
            let to = loads.iter().position(|load| self.relays[&load.relay].has_room(context));
            let Some(Ok([from, to])) = from.zip(to).map(|it| loads.get_disjoint_mut(it.into()))
            else {
                break;
            };
            if to.usage + to.margin + to.step
                > params().crowded_share.min(from.usage * params().migrate_below_share)
            {
                break;
            }
            (from.usage, from.viewers) = (from.usage - from.step, from.viewers - 1);
            to.usage += to.step;
            let endpoint = self.relays.get_mut(&to.relay).map(|it| it.promise(now, context.call));
            if let Some(endpoint) = endpoint {
                let cause = MigrationCause::Imbalance;
                migrations.push((from.relay, Migration { endpoint, beside: None, cause }));
            }
        }
        migrations
    }

    /// The call's edges in a region, and the lightest others if it should have more.
    fn edge_loads(&self, context: AdmissionContext<'_>, region: &str) -> Vec<RelayLoad> {
        let take = &context.homes.take;
        let mut edges: Vec<_> = self.within(region).filter(|it| it.is_edge(context)).collect();
        let demand: Rate = edges.iter().map(|edge| edge.load.demand).sum();
        let viewers: u32 = edges.iter().map(|edge| edge.assigned()).sum();
        let each = demand * (1.0 / f64::from(viewers.max(1)));
        self.widen(context, region, &mut edges);
        let load_of = |relay: &Candidate| RelayLoad {
            relay: relay.id(),
            usage: relay.usage(take),
            step: each / relay.load.member.capacity,
            margin: relay.viewer_share(take) * f64::from(params().block_seats),
            viewers: relay.assigned(),
        };
        edges.into_iter().map(load_of).collect()
    }

    /// Adds the lightest other relays to a call's `edges` in a region, until it has all it should.
    fn widen<'a>(
        &'a self,
        context: AdmissionContext<'_>,
        region: &str,
        edges: &mut Vec<&'a Candidate>,
    ) {
        let take = &context.homes.take;
        let others = self.within(region).filter(|it| !it.is_edge(context) && it.has_room(context));
        let mut others: Vec<_> = others.collect();
        others.sort_by(by_usage(take));
        edges.extend(others.into_iter().take(self.spread(region).saturating_sub(edges.len())));
    }
}
