//! Moves viewers that are assigned already, as after a relay has died, come or come back.
//!
//! A round has three parts: viewers leave relays that are too full of bases, tours are evened out,
//! and standbys leave relays that the next failure would make too full.

use fastrand::Rng;
use panorelay_proto::member::RelayId;
use panorelay_proto::units::{Rate, Time};
use panorelay_proto::wire::{Migration, MigrationCause};

use super::candidate::{Candidate, by_usage};
use super::{AdmissionContext, LoadTable};
use crate::admission::params::params;

/// Moves, each with the relay that should ask a viewer to make it.
type Migrations = Vec<(RelayId, Migration)>;

/// A relay, as it will be once the viewers chosen so far have moved.
struct RelayLoad {
    relay: RelayId,
    usage: f64,
    /// What one move is taken to change that by. Each tour counts all that its edges carry as its
    /// own viewers'. So it cannot overshoot, even if other tours are closing the same gap.
    step: f64,
    /// By how much it must be lighter than another.
    margin: f64,
    viewers: u32,
}

impl LoadTable {
    /// One round of moves.
    pub fn migrations(
        &mut self,
        now: Time,
        outlook: AdmissionContext<'_>,
        random: &mut Rng,
    ) -> Migrations {
        // Taken first: an assignment that is promised counts as a viewer in its region.
        let toured = self.regions().into_iter().filter(|region| self.spread(region) > 1);
        let toured: Vec<_> = toured.map(str::to_owned).collect();
        let mut migrations = Vec::new();
        for from in self.ids_where(Candidate::is_overfull) {
            migrations.extend(self.relieve(now, outlook, from));
        }
        for region in toured {
            migrations.extend(self.even_out(now, outlook, &region));
        }
        for from in self.ids_where(|relay| relay.exposure(outlook.claim) > params().overfull_share)
        {
            migrations.extend(self.spread_standbys(now, outlook, from, random));
        }
        migrations
    }

    fn ids_where(&self, test: impl Fn(&Candidate) -> bool) -> Vec<RelayId> {
        self.relays.values().filter(|relay| test(relay)).map(Candidate::id).collect()
    }

    /// The relay in a region that has the least `load`, of those that are fit.
    fn lightest(
        &mut self,
        outlook: AdmissionContext<'_>,
        region: &str,
        is_fit: impl Fn(&Candidate) -> bool,
        load: impl Fn(&Candidate) -> f64,
    ) -> Option<&mut Candidate> {
        let can_grow = self.can_feed_another(outlook);
        let fit = self.relays.values_mut().filter(|it| it.is_in(region) && is_fit(it));
        let fit = fit.filter(|it| can_grow || it.carries(outlook));
        fit.min_by(|a, b| load(a).total_cmp(&load(b)))
    }

    /// Moves a few viewers, of any call, off a relay that is too full of bases, as after a takeover.
    fn relieve(&mut self, now: Time, outlook: AdmissionContext<'_>, from: RelayId) -> Migrations {
        let (claim, full) = (outlook.claim, &self.relays[&from]);
        let (viewers, region) = (full.assigned(), full.region().to_owned());
        let mut migrations = Vec::new();
        for _ in 0..viewers.div_ceil(params().relief_rounds).min(params().max_migrations) {
            let to = self.lightest(
                outlook,
                &region,
                |it| it.can_relieve(claim),
                |it| it.fullness(claim),
            );
            let Some(to) = to else { break };
            migrations.push((
                from,
                Migration {
                    endpoint: to.promise(now, outlook.call),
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
        outlook: AdmissionContext<'_>,
        from: RelayId,
        random: &mut Rng,
    ) -> Migrations {
        let (claim, exposed) = (outlook.claim, &self.relays[&from]);
        let mut migrations = Vec::new();
        let edge = exposed.load.reserved_for.and_then(|edge| self.relays.get(&edge));
        let Some(edge) = edge else { return migrations };
        let (beside, viewers, region) = (edge.id(), edge.assigned(), exposed.region().to_owned());
        let (mut exposure, step) = (exposed.exposure(claim), claim / exposed.load.member.capacity);
        let is_third = |relay: &Candidate| ![from, beside].contains(&relay.id());
        for _ in 0..viewers.div_ceil(params().standby_rounds).min(params().max_migrations) {
            let Some(to) = self.lightest(outlook, &region, is_third, |it| it.exposure(claim))
            else {
                break;
            };
            exposure -= step;
            if to.exposure(claim) + step + params().standby_margin > exposure {
                break;
            }
            let endpoint = to.name_as_standby(now, outlook.call, viewers, random);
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

    /// Moves a tour's viewers from its busiest edges in a region to its lightest.
    fn even_out(&mut self, now: Time, outlook: AdmissionContext<'_>, region: &str) -> Migrations {
        let mut migrations = Vec::new();
        let mut pans = self.pans(outlook, region);
        for _ in 0..params().max_migrations {
            pans.sort_by(|a, b| a.usage.total_cmp(&b.usage));
            let from = pans.iter().rposition(|pan| pan.viewers > 0);
            let to = pans.iter().position(|pan| self.relays[&pan.relay].has_room(outlook));
            let Some(Ok([from, to])) = from.zip(to).map(|it| pans.get_disjoint_mut(it.into()))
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
            let endpoint = self.relays.get_mut(&to.relay).map(|it| it.promise(now, outlook.call));
            if let Some(endpoint) = endpoint {
                let cause = MigrationCause::Imbalance;
                migrations.push((from.relay, Migration { endpoint, beside: None, cause }));
            }
        }
        migrations
    }

    /// The call's edges in a region, and the lightest others if it should have more.
    fn pans(&self, outlook: AdmissionContext<'_>, region: &str) -> Vec<RelayLoad> {
        let take = &outlook.homes.take;
        let mut edges: Vec<_> = self.within(region).filter(|it| it.is_edge(outlook)).collect();
        let demand: Rate = edges.iter().map(|edge| edge.load.demand).sum();
        let viewers: u32 = edges.iter().map(|edge| edge.assigned()).sum();
        let each = demand * (1.0 / f64::from(viewers.max(1)));
        self.widen(outlook, region, &mut edges);
        let pan = |relay: &Candidate| RelayLoad {
            relay: relay.id(),
            usage: relay.usage(take),
            step: each / relay.load.member.capacity,
            margin: relay.viewer_share(take) * params().migrate_margin_viewers,
            viewers: relay.assigned(),
        };
        edges.into_iter().map(pan).collect()
    }

    /// Adds the lightest other relays to a call's `edges` in a region, until it has all it should.
    fn widen<'a>(
        &'a self,
        outlook: AdmissionContext<'_>,
        region: &str,
        edges: &mut Vec<&'a Candidate>,
    ) {
        let take = &outlook.homes.take;
        let mean = edges.iter().map(|edge| edge.usage(take)).sum::<f64>() / edges.len() as f64;
        let assigned: u32 = edges.iter().map(|edge| edge.assigned()).sum();
        let arriving = edges.iter().map(|edge| edge.viewers).sum::<u32>() - assigned;
        let is_settled = f64::from(arriving) <= f64::from(assigned) * params().arriving_share;
        let others = self.within(region).filter(|it| !it.is_edge(outlook) && it.has_room(outlook));
        let mut others: Vec<_> = others.collect();
        others.sort_by(by_usage(take));
        let spread = self.spread(region);
        for other in others {
            let is_idle = is_settled && other.usage(take) < mean * params().idle_share;
            let spares = if is_idle { spread / params().edges_per_spare } else { 0 };
            if edges.len() < spread + spares {
                edges.push(other);
            }
        }
    }
}
