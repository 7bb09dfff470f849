//! Brings a call's viewers back together, after failures have scattered them over more relays than it needs.
//!
//! Each further edge pulls every tile, and each further standby's relay the base from both homes. So viewers
//! move to the edges that the call should have, and then a small call's standbys to its second home.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use fastrand::Rng;
use panorelay_proto::backoff::Backoff;
use panorelay_proto::member::RelayId;
use panorelay_proto::units::Time;
use panorelay_proto::wire::{Migration, MigrationCause};

use super::candidate::{AdmissionContext, Candidate, by_usage};
use super::load_table::LoadTable;
use super::migration::Migrations;
use crate::admission::params::params;
use crate::params::session::params as session_params;

/// When an ingest gathers its call.
#[derive(Debug)]
pub struct Gathering {
    /// Since when the call has been scattered, and the epoch of its homes all that time.
    scattered: Option<(Time, u32)>,
    rounds: Backoff,
}

impl Default for Gathering {
    fn default() -> Self {
        let rounds = Backoff::new(session_params().migration_rest, params().max_gather_interval);
        Self { scattered: None, rounds }
    }
}

impl Gathering {
    /// One round of migrations, if that is due. The relays that are `fed` pull the call from the ingest.
    pub fn round(
        &mut self,
        now: Time,
        table: &mut LoadTable,
        context: AdmissionContext<'_>,
        fed: &[RelayId],
        random: &mut Rng,
    ) -> Migrations {
        let regions = table.regions().into_iter().map(|region| table.split_edges(context, region));
        let excess: Vec<_> = regions.filter(|edges| !edges.spare.is_empty()).collect();
        let strays = table.stray_standbys(context, fed);
        let (epoch, is_scattered) = (context.homes.epoch, !excess.is_empty() || !strays.is_empty());
        self.scattered.take_if(|&mut (_, then)| then != epoch || !is_scattered);
        if !is_scattered {
            return Vec::new();
        }
        let &mut (since, _) = self.scattered.get_or_insert((now, epoch));
        let is_at_homes = strays.is_empty()
            && excess.iter().flat_map(|it| &it.spare).all(|&edge| context.homes.include(edge));
        let wait = match is_at_homes {
            _ if table.relays.values().any(|it| it.load.patience.is_some()) => {
                params().gather_urgently_after
            }
            true => params().gather_at_ingest_after,
            false => params().gather_after,
        };
        if now - since < wait || !self.rounds.allows(now, params().memory * 3.0) {
            return Vec::new();
        }
        let mut migrations = Vec::new();
        for edges in excess {
            migrations.extend(table.gather_viewers(now, context, &edges));
        }
        for from in strays {
            migrations.extend(table.gather_standbys(now, context, from, random));
        }
        migrations
    }
}

/// A call's edges in one region.
struct Edges {
    kept: BTreeSet<RelayId>,
    /// Those that it could do without, the smallest first.
    spare: Vec<RelayId>,
}

impl LoadTable {
    /// Keeps the ingest, and the edges that have the most viewers.
    fn split_edges(&self, context: AdmissionContext<'_>, region: &str) -> Edges {
        let mut edges: Vec<_> = self.within(region).filter(|it| it.is_edge(context)).collect();
        edges.sort_by_key(|it| Reverse((it.id() == context.homes.ingest, it.viewers)));
        // An audience that wavers about the size for one more edge must not move to and fro.
        let viewers: u32 = edges.iter().map(|edge| edge.viewers).sum();
        let count = self.spread(region) + usize::from(viewers > params().viewers_per_edge / 2);
        let mut ids = edges.into_iter().map(Candidate::id);
        Edges { kept: ids.by_ref().take(count).collect(), spare: ids.rev().collect() }
    }

    fn gather_viewers(
        &mut self,
        now: Time,
        context: AdmissionContext<'_>,
        edges: &Edges,
    ) -> Migrations {
        let (take, reservation) = (&context.homes.take, context.reservation);
        let mut migrations = Vec::new();
        let most = params().max_migrations.min(self.searches_a_step() as u32);
        for &from in &edges.spare {
            let spare = &self.relays[&from];
            let viewers = spare.assigned();
            // A few viewers cost less CPU than the trunk to their edge, which matters most when no relay has any.
            let saves_cpu = viewers < params().pull_viewers && !spare.can_relieve(reservation);
            let is_fit = |it: &&mut Candidate| {
                edges.kept.contains(&it.id())
                    && it.usage(take) + it.viewer_share(take) < params().gather_share
                    && it.fullness(reservation) < params().gather_share
                    && (saves_cpu || it.has_room(context))
            };
            for _ in 0..viewers.min(most - migrations.len() as u32) {
                let Some(to) = self.relays.values_mut().filter(is_fit).min_by(by_usage(take))
                else {
                    break;
                };
                let endpoint = to.promise(now, context.call);
                let cause = MigrationCause::Scattered;
                migrations.push((from, Migration { endpoint, beside: None, cause }));
            }
        }
        migrations
    }

    /// The relays that pull a small call only to stand by, if its second home could do that as well.
    fn stray_standbys(&self, context: AdmissionContext<'_>, fed: &[RelayId]) -> Vec<RelayId> {
        let homes = context.homes.relays().filter_map(|home| self.relays.get(&home));
        let [ingest, second] = homes.collect::<Vec<_>>()[..] else { return Vec::new() };
        let shares_zone = |it: &Candidate| it.load.member.shares_zone_with(&ingest.load.member);
        let is_stray = |it: &&Candidate| {
            fed.contains(&it.id())
                && it.id() != second.id()
                && it.viewers == 0
                && (shares_zone(it) || !shares_zone(second))
        };
        let is_small = (1..=params().viewers_per_edge / 2).contains(&self.viewers());
        let has_room = second.is_in(ingest.region())
            && second.exposure(context.reservation) < params().gather_share
            && !second.seems_unreachable();
        let strays = self.within(ingest.region()).filter(is_stray);
        strays
            .filter(|_| is_small && has_room && ingest.assigned() > 0)
            .map(Candidate::id)
            .collect()
    }

    /// Loads do not count standbys, so the relay is asked for as many as it could have.
    fn gather_standbys(
        &mut self,
        now: Time,
        context: AdmissionContext<'_>,
        from: RelayId,
        random: &mut Rng,
    ) -> Migrations {
        let viewers = self.relays[&context.homes.ingest].assigned();
        let Some(second) = context.homes.second.and_then(|it| self.relays.get_mut(&it)) else {
            return Vec::new();
        };
        let (beside, cause) = (Some(context.homes.ingest), MigrationCause::Scattered);
        let mut endpoint = || second.name_as_standby(now, context.call, viewers, random);
        (0..viewers).map(|_| (from, Migration { endpoint: endpoint(), beside, cause })).collect()
    }
}
