//! Ending a call and opening it again, and how long tokens and tickets are good.

use std::sync::atomic::Ordering;

use panorelay_client::viewer::Output;
use panorelay_proto::member::RelayId;
use panorelay_proto::placement::router_shard;
use panorelay_proto::room::{CallState, Order, Presence};
use panorelay_proto::wire::{Hello, Message, Reason};

use crate::calls::{ingest, running};
use crate::decisions::{guard, leave, restart, stop_camera};
use crate::knocks::{close_page, is_watching, last_refusal, open_page};
use crate::locks::{GUS, cut_links, not_homes, show, stay};
use crate::room::{act, join, talk, voices, watched};
use crate::tickets::{
    LINK, Puppet, admitted, door, hello, knock, publish_at, replace_link, revoke,
};
use crate::world::{Node, TOKEN, World, take};

/// Gives a relay an order of the owner's as its HTTP server does, and waits for up to two seconds.
pub fn order(world: &mut World, relay: u32, mut order: Option<Order>) -> CallState {
    let call = "hall".parse().unwrap();
    let (router, mut state) = (router_shard(&call, &world.members[relay as usize]), None);
    for _ in 0..100 {
        let mut shards = 0..;
        world.each_shard(RelayId(relay), |now, shard, net| {
            if shards.next() == Some(router) {
                state = shard.order(now, (&call, order), net).or(state);
            }
        });
        order = order.filter(|_| state.is_none());
        if state.is_some_and(|it: CallState| !it.pending) {
            break;
        }
        world.run(20);
    }
    state.expect("the relay finds the call")
}

fn state(locked: bool, ended: bool) -> CallState {
    CallState { locked, ended, pending: false, saturated: false, overtaken: false }
}

pub fn begin_finishing(world: &mut World) {
    let now = world.now();
    for node in &mut world.nodes {
        if let Node::Camera(camera, ..) = node {
            camera.finish(now);
        }
    }
}

/// Has the camera finish, and waits until a viewer has been told.
pub fn finish_take(world: &mut World, page: usize) {
    let now = world.now();
    begin_finishing(world);
    while !watched(world, page).notes.contains(&Output::Ended) {
        assert!((world.now() - now).as_ms() < 120_000.0, "the take does not end");
        world.run(100);
    }
    stop_camera(world);
}

fn expire_link(world: &World) {
    world.keys.expired_tokens.lock().unwrap().push(LINK.into());
}

#[test]
fn revoking_a_token_puts_its_bearers_out_within_a_second_and_replacing_or_expiry_does_not() {
    let mut world = running(3, 1000.0, 0);
    let (lea, ann) = (join(&mut world, "listener", "lea"), open_page(&mut world, "ann", None));
    world.run(2000);
    replace_link(&world, LINK);
    expire_link(&world);
    talk(&mut world, &[ann], 2000);
    assert!(is_watching(&world, ann) && watched(&world, ann).longest_gap.as_ms() < 100.0);
    revoke(&world, LINK);
    talk(&mut world, &[ann], 500);
    let heard = voices(&world, lea).len();
    talk(&mut world, &[ann], 500);
    assert!(!is_watching(&world, ann) && is_watching(&world, lea));
    assert_eq!(
        (last_refusal(&world, ann), voices(&world, lea).len()),
        (Some(Reason::Denied), heard)
    );
    let ticket = close_page(&mut world, ann);
    let again = show(&mut world, 0, ticket);
    stay(&mut world, &[again], 500);
    assert!(!again.was_fed(&world) && again.refusal(&world) == Some(Reason::Denied));
}

#[test]
fn a_call_that_its_guide_has_ended_carries_nothing_until_the_owner_opens_it_for_a_new_run() {
    let mut world = running(3, 1000.0, 0);
    let ann = open_page(&mut world, "ann", None);
    let (mut world, guide) = guard(world);
    let lea = join(&mut world, "speaker", "lea");
    act(&mut world, lea, |viewer, _, net| viewer.end_call(net));
    world.run(2000);
    assert!(is_watching(&world, ann), "only a guide ends a call");
    act(&mut world, guide, |viewer, _, net| viewer.end_call(net));
    talk(&mut world, &[ann], 100);
    let heard = voices(&world, guide).len();
    talk(&mut world, &[ann], 900);
    assert_eq!([guide, ann, lea].map(|it| last_refusal(&world, it)), [Some(Reason::Ended); 3]);
    for (relay, id) in (0..3).zip(2..) {
        assert_eq!(
            publish_at(&mut world, relay, TOKEN, None, id).refusal(&world),
            Some(Reason::Ended)
        );
        talk(&mut world, &[ann], 5000);
        assert_eq!(order(&mut world, relay, None), state(true, true));
    }
    assert!(voices(&world, guide).len() == heard && !is_watching(&world, lea));
    expire_link(&world);
    assert_eq!(order(&mut world, 2, Some(Order::Open)), state(false, false));
    stop_camera(&mut world);
    world.add_camera(0, take(9));
    let eve = join(&mut world, "speaker", "eve");
    world.run(15_000);
    assert_eq!([lea, eve, ann].map(|it| is_watching(&world, it)), [true, true, false]);
    assert_eq!(last_refusal(&world, ann), Some(Reason::Denied));
}

#[test]
fn a_ticket_outlives_its_token_into_a_take_that_follows_soon_and_not_into_a_later_visit() {
    for (gap_ms, is_good) in [(20_000, true), (150_000, false)] {
        for stays_open in [true, false] {
            let mut world = running(3, 1000.0, 0);
            let mut page = open_page(&mut world, "ann", None);
            world.run(2000);
            finish_take(&mut world, page);
            let ticket = (!stays_open).then(|| close_page(&mut world, page));
            expire_link(&world);
            world.run(gap_ms);
            world.add_camera(0, take(2));
            world.run(2000);
            page = ticket.map_or(page, |ticket| open_page(&mut world, "ann", ticket));
            world.run(3000);
            let shown = watched(&world, page).last_picture.is_some_and(|(_, take)| take.0 == 2);
            assert_eq!(shown, is_good, "after {gap_ms} ms, open {stays_open}");
            assert_eq!(last_refusal(&world, page), (!is_good).then_some(Reason::Denied));
        }
    }
}

#[test]
fn the_owner_locks_a_call_around_its_viewers_by_a_relay_that_had_no_part_in_it() {
    let mut world = running(6, 1000.0, 0);
    let ann = open_page(&mut world, "ann", None);
    world.run(5000);
    for relay in 0..6 {
        assert_eq!(order(&mut world, relay, Some(Order::Lock)), state(true, false));
        assert_eq!(knock(&mut world, 0, LINK).refusal(&world), Some(Reason::Locked));
        world.run(4000);
        assert_eq!(order(&mut world, 5 - relay, Some(Order::Unlock)), state(false, false));
        assert!(knock(&mut world, 0, LINK).is_assigned(&world));
    }
    assert!(is_watching(&world, ann) && last_refusal(&world, ann).is_none());
}

#[test]
fn an_end_and_the_owners_lock_outlast_idle_time_and_restarts() {
    for (given, reason) in [(Order::End, Reason::Ended), (Order::Lock, Reason::Locked)] {
        for has_catalog in [true, false] {
            let mut world = World::new(2, 1000.0);
            world.disks = (!has_catalog).then(Default::default);
            assert!(!order(&mut world, 0, Some(given)).pending);
            world.run(1_500_000);
            world = if has_catalog { world } else { world.without_catalog() };
            restart(&mut world, &[0, 1]);
            world.add_camera(0, take(1));
            let stranger = knock(&mut world, 1, LINK);
            world.run(1000);
            assert_eq!(stranger.refusal(&world), Some(reason), "with a catalog: {has_catalog}");
        }
    }
}

#[test]
fn after_a_finished_take_nobody_is_heard_and_a_guide_who_comes_waits_for_the_next() {
    let mut world = running(3, 1000.0, 0);
    let [ann, bob] = ["ann", "bob"].map(|name| open_page(&mut world, name, None));
    talk(&mut world, &[ann], 2000);
    finish_take(&mut world, ann);
    let (heard, guide) = (voices(&world, bob).len(), join(&mut world, "guide", "gus"));
    talk(&mut world, &[ann], 5000);
    assert!(heard > 0 && voices(&world, bob).len() == heard);
    let seen = watched(&world, guide);
    assert!(
        seen.takes.is_empty()
            && seen.notes.contains(&Output::Waiting)
            && !seen.notes.contains(&Output::Ended)
    );
    world.add_camera(0, take(2));
    world.run(2000);
    assert_eq!(watched(&world, guide).takes[0].0, take(2).id);
}

#[test]
fn a_guide_does_not_carry_an_expired_token_into_the_next_visit_by_coming_early_for_it() {
    let mut world = running(2, 1000.0, 0);
    let (ann, ticket) = (open_page(&mut world, "ann", None), admitted(&mut world, GUS));
    finish_take(&mut world, ann);
    world.run(40_000);
    world.keys.expired_tokens.lock().unwrap().push(GUS.into());
    let newcomer = Some(Box::new(Presence { guide: true, ..Presence::default() }));
    let (address, hello) = (door(&world, 0), Hello { newcomer, ..hello(GUS) });
    let early = Puppet::dial(&mut world, address, Message::Join { hello, ticket });
    world.run(110_000);
    assert!(early.is_assigned(&world));
    world.add_camera(0, take(2));
    let ticket = early.ticket(&world);
    let guide = Puppet::join(&mut world, address, GUS, ticket);
    stay(&mut world, &[guide], 2000);
    assert!(!guide.was_fed(&world) && guide.refusal(&world) == Some(Reason::Denied));
}

/// Begins a take, and expects a page to be refused for its token without seeing any of it.
#[track_caller]
fn assert_denied_at_take(world: &mut World, page: usize, id: u64) {
    world.add_camera(0, take(id));
    world.run(15_000);
    let shown = watched(world, page).last_picture.is_some_and(|(_, take)| take.0 == id);
    assert_eq!((shown, last_refusal(world, page)), (false, Some(Reason::Denied)));
}

#[test]
fn a_link_that_is_replaced_between_two_visits_does_not_show_the_second_to_an_open_page() {
    let mut world = running(3, 1000.0, 0);
    let (ann, lea) = (open_page(&mut world, "ann", None), join(&mut world, "listener", "lea"));
    world.run(2000);
    finish_take(&mut world, ann);
    world.run(150_000);
    replace_link(&world, LINK);
    world.run(1000);
    assert_denied_at_take(&mut world, ann, 2);
    assert!(is_watching(&world, lea));
}

#[test]
fn a_page_that_stayed_open_for_the_next_visit_outlasts_a_replacement_during_it() {
    let mut world = running(3, 1000.0, 0);
    let ann = open_page(&mut world, "ann", None);
    world.run(2000);
    finish_take(&mut world, ann);
    world.run(150_000);
    world.add_camera(0, take(2));
    world.run(2000);
    replace_link(&world, LINK);
    world.run(1000);
    restart(&mut world, &[0, 1, 2]);
    world.run(10_000);
    assert!(is_watching(&world, ann) && last_refusal(&world, ann).is_none());
}

#[test]
fn knocking_does_not_carry_an_expired_token_into_the_next_run() {
    let mut world = running(2, 1000.0, 0);
    let ann = open_page(&mut world, "ann", None);
    let (mut world, guide) = guard(world);
    let knocker = open_page(&mut world, "kim", None);
    world.run(2000);
    expire_link(&world);
    leave(&mut world, guide);
    finish_take(&mut world, ann);
    world.run(700_000);
    assert_denied_at_take(&mut world, knocker, 2);
}

#[test]
fn a_restart_of_all_relays_just_after_a_take_changes_nothing_about_its_tickets() {
    for is_later_visit in [true, false] {
        let mut world = running(2, 1000.0, 0);
        let ann = open_page(&mut world, "ann", None);
        world.run(2000);
        expire_link(&world);
        finish_take(&mut world, ann);
        world.run(2000);
        restart(&mut world, &[0, 1]);
        if is_later_visit {
            world.run(150_000);
            assert_denied_at_take(&mut world, ann, 2);
            continue;
        }
        world.run(20_000);
        world.add_camera(0, take(2));
        world.run(150_000);
        assert!(is_watching(&world, ann) && last_refusal(&world, ann).is_none());
    }
}

#[test]
fn a_closed_pages_ticket_is_void_though_all_relays_restart_between_visits() {
    let mut world = running(2, 1000.0, 0);
    let ann = open_page(&mut world, "ann", None);
    world.run(2000);
    expire_link(&world);
    finish_take(&mut world, ann);
    let ticket = close_page(&mut world, ann);
    world.run(150_000);
    restart(&mut world, &[0, 1]);
    world.add_camera(0, take(2));
    world.run(2000);
    let ann = open_page(&mut world, "ann", ticket);
    world.run(3000);
    assert!(!is_watching(&world, ann), "the ticket is still good");
}

/// Lets time pass on the wall clocks too.
fn pass_time(world: &mut World, ms: i64) {
    world.run(ms);
    world.keys.date_s.store(world.now().0 as u64 / 1_000_000, Ordering::Relaxed);
}

/// Finishes a take, and stops all relays after one span, for a second, and until a third before the next
/// take. Returns whether a page sees that, which either `stays` open or is closed long before the finish.
fn sees_next_take(mut world: World, [before_ms, down_ms, after_ms]: [i64; 3], stays: bool) -> bool {
    let page = open_page(&mut world, "ann", None);
    pass_time(&mut world, 2000);
    expire_link(&world);
    let ticket = (!stays).then(|| close_page(&mut world, page));
    pass_time(&mut world, 40_000);
    begin_finishing(&mut world);
    while world.hall().iter().any(|(_, call)| call.camera) {
        pass_time(&mut world, 1000);
    }
    stop_camera(&mut world);
    pass_time(&mut world, before_ms);
    (0..2).for_each(|relay| world.kill(RelayId(relay)));
    pass_time(&mut world, down_ms);
    restart(&mut world, &[0, 1]);
    pass_time(&mut world, after_ms);
    world.add_camera(0, take(2));
    world.run(2000);
    let page = ticket.map_or(page, |ticket| open_page(&mut world, "ann", ticket));
    world.run(15_000);
    watched(&world, page).last_picture.is_some_and(|(_, take)| take.0 == 2)
}

#[test]
fn the_gap_between_two_takes_counts_whole_wherever_in_it_all_relays_restart() {
    let gaps = [[5000; 3], [100_000, 0, 30_000], [0, 150_000, 0], [50_000; 3], [130_000, 0, 0]];
    for (gap, has_catalog) in gaps.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        for stays in [true, false] {
            let mut world = running(2, 1000.0, 0);
            world = if has_catalog { world } else { world.without_catalog() };
            world.disks = (!has_catalog).then(Default::default);
            let case = format!("{gap:?} ms, catalog {has_catalog}, page stays open {stays}");
            assert_eq!(sees_next_take(world, gap, stays), gap == [5000; 3], "{case}");
        }
    }
}

#[test]
fn a_run_ends_though_an_earlier_cameras_clock_gave_its_take_a_higher_number() {
    let mut world = World::new(2, 1000.0);
    let mut page = 0;
    for id in [9, 2] {
        restart(&mut world, &[0, 1]);
        world.keys.expired_tokens.lock().unwrap().clear();
        world.add_camera(0, take(id));
        page = open_page(&mut world, "ann", None);
        world.run(3000);
        expire_link(&world);
        finish_take(&mut world, page);
        world.run(150_000);
    }
    assert_denied_at_take(&mut world, page, 3);
}

#[test]
fn opening_a_call_after_a_restart_voids_the_tickets_of_a_camera_whose_clock_was_ahead() {
    let mut world = World::new(2, 1000.0);
    world.add_camera(0, take(3_600_000));
    let ann = open_page(&mut world, "ann", None);
    world.run(3000);
    expire_link(&world);
    order(&mut world, 0, Some(Order::End));
    world.run(1000);
    stop_camera(&mut world);
    restart(&mut world, &[0, 1]);
    assert_eq!(order(&mut world, 0, Some(Order::Open)), state(false, false));
    assert_denied_at_take(&mut world, ann, 3_700_000);
}

#[test]
fn the_owners_order_at_a_relay_that_hears_only_the_catalog_is_pending_and_a_lock_keeps_who_is_in() {
    for (given, refusal) in [(Order::Lock, None), (Order::End, Some(Reason::Ended))] {
        let mut world = running(4, 1000.0, 0);
        let ([apart, _], home) = (not_homes(&world), ingest(&world).0);
        let ticket = admitted(&mut world, LINK);
        let viewer = show(&mut world, home, ticket);
        cut_links(&mut world, [apart; 2]);
        restart(&mut world, &[apart.0]);
        let is_pending = order(&mut world, apart.0, Some(given)).pending;
        stay(&mut world, &[viewer], 30_000);
        assert_eq!((is_pending, viewer.refusal(&world)), (true, refusal));
        assert!(!knock(&mut world, home, LINK).is_assigned(&world));
    }
}

#[test]
fn the_ticket_with_which_one_waited_for_the_camera_ends_with_the_run() {
    let mut world = World::new(2, 1000.0);
    let early = knock(&mut world, 0, LINK);
    world.run(3000);
    let ticket = early.ticket(&world);
    assert!(ticket.is_some() && !early.is_assigned(&world));
    world.keys.date_s.store(10, Ordering::Relaxed);
    world.add_camera(0, take(10_000));
    let page = world.add_viewer(0);
    world.run(3000);
    finish_take(&mut world, page);
    world.keys.expired_tokens.lock().unwrap().push(LINK.into());
    world.run(130_000);
    world.keys.date_s.store(150, Ordering::Relaxed);
    world.add_camera(0, take(150_000));
    world.run(2000);
    let address = door(&world, 0);
    let late = Puppet::join(&mut world, address, LINK, ticket);
    world.run(1000);
    assert_eq!(late.refusal(&world), Some(Reason::Denied));
}
