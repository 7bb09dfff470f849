use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::call::Homes;
use panorelay_proto::load::{CpuRoom, Load};
use panorelay_proto::member::{Endpoint, Member, RelayId};
use panorelay_proto::units::Time;
use panorelay_proto::wire::Constraints;

use super::*;

/// A home, with relays 0 and 1 as the call's homes.
struct Home {
    loads: Vec<Load>,
    load_table: LoadTable,
    random: fastrand::Rng,
    /// Where the viewers dial.
    region: String,
    entry: Option<RelayId>,
}

impl Home {
    fn new(relays: u32, mbps: f64) -> Self {
        let load = |id| Load {
            member: Member::new(RelayId(id), [10, 0, 0, 1].into(), vec![1, 2, 3], Rate::mbps(mbps)),
            committed: Rate::ZERO,
            firm: Rate::ZERO,
            reserved: Rate::ZERO,
            reserved_for: None,
            demand: Rate::ZERO,
            cpu: None,
            patience: None,
            arrivals: 0,
            work: vec![0; 3],
            viewers: vec![0; 3],
        };
        let loads = (0..relays).map(load).collect();
        Self {
            loads,
            load_table: LoadTable::default(),
            random: fastrand::Rng::with_seed(1),
            region: String::new(),
            entry: None,
        }
    }

    /// Asks something of the load table, once that has the loads.
    fn ask<T>(&mut self, ask: impl FnOnce(&mut Self, AdmissionContext<'_>) -> T) -> T {
        let take = panorelay_proto::sample::take();
        let (ingest, second) = (RelayId(0), Some(RelayId(1)));
        let homes = &Homes {
            take,
            epoch: 1,
            ingest,
            second,
            record: Default::default(),
            ended: false,
            replaces: None,
            stream: None,
            camera: None,
        };
        let members: Vec<_> = self.loads.iter().map(|load| load.member.clone()).collect();
        let (call, threshold) = (&"hall".parse().unwrap(), threshold(&members, "", &[]));
        let context = AdmissionContext {
            call,
            homes,
            reservation: homes.take.base_rate,
            weight: 1.0,
            comes_with_call: false,
            threshold,
        };
        self.loads.iter().for_each(|load| self.load_table.update(Time(0), load.clone()));
        ask(self, context)
    }

    /// The answers to so many viewers who ask at one moment.
    fn assign(
        &mut self,
        count: usize,
        constraints: &Constraints,
        newcomer: bool,
    ) -> Vec<Vec<Endpoint>> {
        let applicant = Applicant {
            constraints: constraints.clone(),
            newcomer,
            region: self.region.clone(),
            entry: self.entry,
        };
        self.ask(|home, context| {
            (0..count)
                .map(|_| home.load_table.assign(Time(0), context, &applicant, &mut home.random))
                .collect()
        })
    }

    /// Gives a relay so many viewers of the call on each shard, and so many of all calls.
    fn fill(&mut self, relay: usize, viewers: u32, work: u32) {
        let load = &mut self.loads[relay];
        (load.viewers, load.work) = (vec![viewers; 3], vec![work; 3]);
        load.demand = Rate::mbps(12.0 * 3.0 * f64::from(work));
    }

    /// How many viewers one round moves.
    fn migrations(&mut self) -> usize {
        self.ask(|home, context| {
            home.load_table.migrations(Time(0), context, &mut home.random).len()
        })
    }

    fn admit(&mut self, count: usize) -> Vec<Vec<Endpoint>> {
        self.assign(count, &Constraints::default(), true)
    }
}

fn tally<K: Ord>(keys: impl Iterator<Item = K>) -> BTreeMap<K, usize> {
    keys.fold(BTreeMap::new(), |mut counts, key| {
        *counts.entry(key).or_default() += 1;
        counts
    })
}

const OUT_OF_CPU: CpuRoom = CpuRoom {
    spare: -0.2,
    unused: 0.0,
    seeks_calls: false,
    is_prompt: true,
    is_busy: false,
    is_rushed: false,
};

#[test]
fn a_small_call_stays_on_one_shard_of_each_home() {
    let assignments = Home::new(5, 6000.0).admit(40);
    assert!(assignments.iter().all(|endpoints| *endpoints == assignments[0]));
    assert_eq!([assignments[0][0].relay, assignments[0][1].relay], [RelayId(0), RelayId(1)]);
}

#[test]
fn a_standby_counts_as_an_edge_only_once_a_viewer_has_stayed_there() {
    let mut home = Home::new(3, 6000.0);
    home.fill(0, 2, 2);
    home.admit(1);
    (home.loads[1].viewers[0], home.loads[1].arrivals) = (1, 1);
    assert_eq!(home.admit(1)[0][0].relay, RelayId(0), "it may be a false alarm");
    home.load_table.update(Time(1_000_000), home.loads[1].clone());
    assert_eq!(home.admit(1)[0][0].relay, RelayId(1));
}

#[test]
fn a_tour_spreads_evenly_over_relays_and_shards_and_would_scatter() {
    let assignments = Home::new(4, 100_000.0).admit(12_000);
    let shards =
        tally(assignments.iter().map(|endpoints| (endpoints[0].relay, endpoints[0].address)));
    assert!(shards.len() == 12 && shards.values().all(|count| count.abs_diff(1000) < 10));
    let pairs = tally(assignments.iter().map(|endpoints| (endpoints[0].relay, endpoints[1].relay)));
    assert!(pairs.len() == 12 && pairs.values().all(|count| count.abs_diff(1000) < 150));
}

#[test]
fn a_relay_that_has_just_restarted_gets_most_new_standbys_of_a_tour() {
    let mut home = Home::new(4, 10_000.0);
    for load in &mut home.loads[..3] {
        (load.demand, load.viewers) = (Rate::mbps(3600.0), vec![100; 3]);
    }
    let assignments =
        home.assign(300, &Constraints { edge: Some(RelayId(0)), ..Constraints::default() }, false);
    assert!(tally(assignments.iter().map(|endpoints| endpoints[0].relay))[&RelayId(3)] > 240);
}

#[test]
fn newcomers_are_refused_while_the_others_could_still_carry_every_base() {
    let mut home = Home::new(3, 450.0);
    let admitted = home.admit(1200).iter().filter(|endpoints| !endpoints.is_empty()).count();
    assert!((540..600).contains(&admitted), "{admitted} bases of 1 Mbit/s, in two relays' 900");
    assert_eq!(
        home.assign(1, &Constraints::default(), false)[0].len(),
        2,
        "a mover is still assigned"
    );
}

#[test]
fn a_seat_that_has_been_taken_is_not_counted_twice() {
    let mut home = Home::new(1, 100.0);
    assert!(home.admit(40).iter().all(|endpoints| endpoints.len() == 1));
    let shard =
        panorelay_proto::placement::router_shard(&"hall".parse().unwrap(), &home.loads[0].member);
    (home.loads[0].viewers[shard], home.loads[0].arrivals) = (40, 40);
    home.loads[0].committed = Rate::mbps(40.0);
    assert_eq!(home.admit(40).iter().filter(|endpoints| !endpoints.is_empty()).count(), 23);
}

#[test]
fn assignments_count_against_the_cpu_before_any_load_shows_them() {
    let mut home = Home::new(1, 10_000.0);
    let spare = crate::cpu::viewer_cost(Rate::mbps(1.0)) * 49.5;
    home.loads[0].cpu = Some(CpuRoom { spare, ..OUT_OF_CPU });
    assert_eq!(home.admit(200).iter().filter(|endpoints| !endpoints.is_empty()).count(), 50);
}

#[test]
fn assignments_that_a_rush_holds_up_go_on_counting() {
    let admitted_later = |is_rushed| {
        let mut home = Home::new(1, 10_000.0);
        let spare = crate::cpu::viewer_cost(Rate::mbps(1.0)) * 49.5;
        home.loads[0].cpu = Some(CpuRoom { spare, is_rushed, ..OUT_OF_CPU });
        home.admit(50);
        home.load_table.update(Time(3_000_000), home.loads[0].clone());
        home.admit(50).iter().filter(|endpoints| !endpoints.is_empty()).count()
    };
    assert_eq!([true, false].map(admitted_later), [0, 50]);
}

#[test]
fn viewers_who_come_as_fast_as_others_leave_are_not_counted_twice() {
    let mut home = Home::new(1, 100.0);
    (home.loads[0].viewers[0], home.loads[0].committed) = (30, Rate::mbps(30.0));
    for round in 1..=5 {
        assert!(home.admit(30).iter().all(|endpoints| endpoints.len() == 1), "round {round}");
        home.loads[0].arrivals += 30;
    }
}

#[test]
fn newcomers_who_all_enter_at_one_relay_do_not_gather_there() {
    let assignments = Home { entry: Some(RelayId(3)), ..Home::new(6, 100_000.0) }.admit(6000);
    for role in [0, 1] {
        let there = tally(assignments.iter().map(|endpoints| endpoints[role].relay))[&RelayId(3)];
        assert!((850..1250).contains(&there), "{there} of 6,000 in role {role}");
    }
}

#[test]
fn blocks_that_nobody_takes_up_leave_half_of_the_room() {
    let mut home = Home::new(3, 450.0);
    let newcomer = Applicant { newcomer: true, ..Applicant::default() };
    let reserved: u32 = home.ask(|home, context| {
        let next = || home.load_table.reserve(Time(0), context, (&newcomer, 99), &mut home.random);
        std::iter::from_fn(next).map(|block| block.count).sum()
    });
    let admitted = home.admit(1200).iter().filter(|endpoints| !endpoints.is_empty()).count();
    assert!((250..300).contains(&reserved) && admitted > 270, "{reserved}, {admitted}");
}

#[test]
fn a_tours_edges_are_spread_over_the_zones() {
    let mut home = Home::new(12, 100_000.0);
    home.loads.iter_mut().for_each(|load| load.member.zone = (load.member.id.0 / 4).to_string());
    let zones = home.admit(180).into_iter().map(|endpoints| endpoints[0].relay.0 / 4);
    assert_eq!(zones.collect::<std::collections::BTreeSet<_>>().len(), 3);
}

#[test]
fn relays_that_are_draining_out_of_cpu_or_spoken_for_get_no_newcomers() {
    let mut home = Home::new(4, 1000.0);
    home.loads[0].member.draining = true;
    home.loads[1].cpu = Some(OUT_OF_CPU);
    home.loads[2].reserved = Rate::mbps(950.0);
    let edges: BTreeSet<_> = home.admit(200).iter().map(|endpoints| endpoints[0].relay).collect();
    assert_eq!(edges, BTreeSet::from([RelayId(3)]));
}

#[test]
fn a_new_standby_is_neither_the_edge_nor_a_relay_to_avoid() {
    let constraints =
        Constraints { edge: Some(RelayId(1)), avoid: vec![RelayId(0)], only_near: None };
    let assignments = Home::new(3, 1000.0).assign(20, &constraints, false);
    assert!(
        assignments
            .iter()
            .all(|endpoints| endpoints.len() == 1 && endpoints[0].relay == RelayId(2))
    );
    let last_resort = Home::new(2, 1000.0).assign(1, &constraints, false);
    assert_eq!(last_resort[0][0].relay, RelayId(0), "it may have been restarted");
}

#[test]
fn a_standby_is_in_another_zone_than_the_edge() {
    let mut home = Home::new(4, 1000.0);
    home.loads.iter_mut().for_each(|load| load.member.zone = (load.member.id.0 % 2).to_string());
    let constraints = Constraints { edge: Some(RelayId(2)), ..Constraints::default() };
    assert!(home.assign(20, &constraints, false).iter().all(|it| it[0].relay.0 % 2 == 1));
}

#[test]
fn a_new_standby_is_outside_the_zone_of_one_that_has_failed() {
    let mut home = Home::new(6, 1000.0);
    home.loads.iter_mut().for_each(|load| load.member.zone = (load.member.id.0 % 3).to_string());
    let constraints =
        Constraints { edge: Some(RelayId(2)), avoid: vec![RelayId(3)], only_near: None };
    assert!(home.assign(20, &constraints, false).iter().all(|it| it[0].relay.0 % 3 == 1));
}

#[test]
fn a_crowded_relay_passes_a_call_on_only_if_that_is_worth_another_pull() {
    let stays = |viewers, work| {
        let mut home = Home::new(4, 6000.0);
        home.fill(0, viewers, work);
        home.admit(1)[0][0].relay == RelayId(0)
    };
    assert_eq!([stays(1, 100), stays(4, 100), stays(1, 160)], [true, false, false]);
}

/// Three relays of which one has just come back, while the others carry all and stand by for each other.
fn after_a_return() -> Home {
    let mut home = Home::new(3, 1000.0);
    for (relay, other) in [(0, 1), (1, 0)] {
        home.fill(relay, 200, 200);
        let load = &mut home.loads[relay];
        [load.committed, load.firm, load.reserved] = [Rate::mbps(630.0); 3];
        load.reserved_for = Some(RelayId(other));
    }
    home.loads[2].demand = Rate::mbps(1000.0);
    home
}

#[test]
fn a_relay_that_returns_to_a_full_cluster_takes_standbys_and_no_newcomers() {
    let mut home = after_a_return();
    assert_eq!(home.admit(1), [[]]);
    let migrations =
        home.ask(|home, context| home.load_table.migrations(Time(0), context, &mut home.random));
    let moves = tally(migrations.iter().map(|(from, it)| (from.0, it.beside, it.endpoint.relay.0)));
    let [first, second] = [0, 1].map(|relay| Some(RelayId(relay)));
    assert_eq!(moves, [((0, second, 2), 256), ((1, first, 2), 256)].into());
}

#[test]
fn no_standby_is_moved_into_the_zone_of_its_edge() {
    let mut home = after_a_return();
    home.loads[1].member.zone = "other".into();
    let migrations =
        home.ask(|home, context| home.load_table.migrations(Time(0), context, &mut home.random));
    assert_eq!(tally(migrations.iter().map(|(_, it)| it.beside)), [(Some(RelayId(1)), 256)].into());
}

#[test]
fn no_standby_gives_up_its_room_for_a_relay_that_is_overfull() {
    let mut home = after_a_return();
    home.loads.iter_mut().for_each(|load| load.firm = Rate::mbps(880.0));
    assert_eq!(home.migrations(), 0);
}

#[test]
fn a_relay_that_has_taken_over_too_many_sheds_them_to_one_that_takes_no_newcomers() {
    let mut home = after_a_return();
    home.loads.pop();
    (home.loads[0].firm, home.loads[1].firm) = (Rate::mbps(800.0), Rate::mbps(460.0));
    assert_eq!((home.admit(1), home.migrations()), (vec![vec![]], 150));
}

#[test]
fn tours_that_see_the_same_loads_do_not_take_the_same_edges() {
    let tour = |seed| {
        let mut home = Home { random: fastrand::Rng::with_seed(seed), ..Home::new(100, 80_000.0) };
        (0..100).for_each(|relay| home.fill(relay, 0, 20 + relay as u32));
        home.admit(2500).into_iter().map(|endpoints| endpoints[0].relay)
    };
    assert!((0..6).flat_map(tour).collect::<BTreeSet<_>>().len() > 50);
}

#[test]
fn a_viewer_is_sent_far_only_when_no_near_relay_has_room() {
    let mut home = Home { region: "west".into(), ..Home::new(4, 1000.0) };
    home.loads[2..].iter_mut().for_each(|load| load.member.region = "west".into());
    assert!(home.admit(100).iter().flatten().all(|endpoint| endpoint.relay >= RelayId(2)));
    home.loads[2..].iter_mut().for_each(|load| load.cpu = Some(OUT_OF_CPU));
    assert_eq!(home.admit(1)[0][0].relay, RelayId(0));
}

#[test]
fn a_tour_closes_its_own_share_of_a_wide_gap_and_leaves_a_narrow_one() {
    let moved = |viewers, work, light_work, mbps| {
        let mut home = Home::new(2, mbps);
        home.fill(0, viewers, work);
        home.fill(1, 0, light_work);
        home.migrations()
    };
    let alone = moved(100, 100, 0, 80_000.0);
    assert!((120..150).contains(&alone), "{alone} of 300");
    assert!(moved(25, 100, 0, 80_000.0).abs_diff(alone / 4) < 3, "one of four tours");
    assert_eq!(moved(100, 100, 85, 80_000.0), 0);
    assert_eq!(moved(13, 100, 0, 80_000.0), 0, "a small call stays whole");
    assert_eq!(moved(100, 100, 50, 3600.0), 0, "nobody moves to a crowded relay");
}

#[test]
fn a_tour_takes_on_relays_until_it_has_all_its_edges() {
    let targets = |edges| {
        let mut home = Home::new(120, 80_000.0);
        (0..edges).for_each(|relay| home.fill(relay, 6000 / edges as u32, 6000 / edges as u32));
        let migrations = home
            .ask(|home, context| home.load_table.migrations(Time(0), context, &mut home.random));
        tally(migrations.into_iter().map(|(_, migration)| migration.endpoint.relay)).len()
    };
    assert_eq!([60, 100].map(targets), [34, 0], "18,000 viewers should have 94 edges");
}

#[test]
fn the_first_viewers_of_a_heavy_call_are_admitted_although_cameras_have_taken_the_spare_cpu() {
    let admitted = [0.1, -0.1].map(|unused| {
        let mut home = Home::new(3, 10_000.0);
        home.loads.iter_mut().for_each(|load| load.cpu = Some(CpuRoom { unused, ..OUT_OF_CPU }));
        home.admit(50).iter().filter(|endpoints| !endpoints.is_empty()).count()
    });
    assert!((6..12).contains(&admitted[0]) && admitted[1] == 0, "{admitted:?}");
}

#[test]
fn a_small_relay_is_not_given_a_viewer_that_takes_it_over_its_share() {
    let admitted = Home::new(2, 8.0).admit(12).iter().filter(|it| !it.is_empty()).count();
    assert_eq!(admitted, 4, "one relay alone may commit 5.04 Mbit/s");
}

#[test]
fn small_homes_keep_room_for_trunks_that_their_loads_do_not_show_yet_and_for_a_chain() {
    let assignments = Home::new(4, 14.0).admit(30);
    let edges = tally(assignments.iter().filter_map(|it| Some(it.first()?.relay.0)));
    // Each may commit 6.6 Mbit/s, of which a chain takes 0.9, and a home's three trunks 3.
    assert!(edges[&2] == 5 && edges[&3] == 5 && edges[&0] + edges[&1] <= 6, "{edges:?}");
}

#[test]
fn relays_that_have_no_room_for_a_failure_admit_only_the_first_viewer() {
    assert_eq!(Home::new(4, 4.0).admit(9).iter().filter(|it| !it.is_empty()).count(), 1);
}

#[test]
fn two_relays_admit_only_as_many_as_the_last_of_them_carries() {
    let admitted = |mbps| Home::new(2, mbps).admit(9).iter().filter(|it| !it.is_empty()).count();
    assert_eq!([4.0, 6.0].map(admitted), [1, 2]);
}
