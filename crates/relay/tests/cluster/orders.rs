//! An order that has been confirmed holds, whatever its relay had heard and however long the call lies idle.

use std::sync::atomic::Ordering;

use panorelay_proto::access::ViewerId;
use panorelay_proto::member::RelayId;
use panorelay_proto::placement::router_shard;
use panorelay_proto::recording::RecordMode;
use panorelay_proto::replay::Subject;
use panorelay_proto::room::{Order, ParticipantId, Presence, Ruling, SeatState};
use panorelay_proto::units::TimeDelta;
use panorelay_proto::wire::{Hello, Message, Reason};

use crate::calls::{ingest, running};
use crate::decisions::{assert_guarded, guard, leave, restart, stop_camera};
use crate::knocks::{close_page, is_watching, last_refusal, open_page};
use crate::locks::{GUS, cut_links, not_homes, show, stay};
use crate::room::{join, room, talk, voices};
use crate::runs::order;
use crate::tickets::{LINK, Puppet, admitted, door, hello, knock, publish, replace_link};
use crate::world::{TOKEN, World, take};

#[test]
fn the_owners_lock_keeps_the_seats_of_a_guides_and_outlasts_it() {
    let mut world = running(2, 1000.0, 0);
    let ann = open_page(&mut world, "ann", None);
    let (mut world, guide) = guard(world);
    let ticket = close_page(&mut world, ann);
    leave(&mut world, guide);
    world.run(60_000);
    assert!(!order(&mut world, 0, Some(Order::Lock)).pending);
    let ann = open_page(&mut world, "ann", ticket);
    world.run(2000);
    assert!(is_watching(&world, ann));
    close_page(&mut world, ann);
    stop_camera(&mut world);
    world.run(720_000);
    world.add_camera(0, take(2));
    world.run(2000);
    assert_eq!(knock(&mut world, 0, LINK).refusal(&world), Some(Reason::Locked));
}

#[test]
fn an_order_is_carried_out_by_a_relay_that_has_missed_its_undoing() {
    for (given, undoing) in [(Order::Lock, Order::Unlock), (Order::Open, Order::End)] {
        let mut world = running(4, 1000.0, 0);
        let ([apart, _], home) = (not_homes(&world), ingest(&world).0);
        order(&mut world, apart.0, Some(given));
        cut_links(&mut world, [apart; 2]);
        assert!(!order(&mut world, home, Some(undoing)).pending);
        order(&mut world, apart.0, Some(given));
        world.is_cut = Box::new(|_, _| false);
        world.run(25_000);
        let state = order(&mut world, home, None);
        assert_eq!((state.locked, state.ended), (given == Order::Lock, false));
    }
}

#[test]
fn one_who_waits_for_an_unfinished_take_keeps_the_lock_at_any_relay() {
    for relay in 0..2 {
        let (mut world, guide) = guard(running(2, 1000.0, 0));
        leave(&mut world, guide);
        stop_camera(&mut world);
        world.run(3000);
        let address = door(&world, relay);
        world.add_viewer_with(0, |mut config| {
            (config.entries, config.token) = (vec![address], "good for ann".into());
            config
        });
        world.run(720_000);
        world.add_camera(0, take(2));
        world.run(5000);
        assert_guarded(&mut world);
    }
}

#[test]
fn a_pause_of_all_relays_is_no_idle_time() {
    let (mut world, guide) = guard(running(2, 1000.0, 0));
    leave(&mut world, guide);
    stop_camera(&mut world);
    world.run(90_000);
    world.skip(TimeDelta::secs(900.0));
    world.run(30_000);
    world.add_camera(0, take(2));
    world.run(2000);
    assert_guarded(&mut world);
}

#[test]
fn a_camera_that_was_away_while_its_call_was_ended_and_opened_does_not_go_on() {
    let mut world = World::new(2, 1000.0);
    let camera = publish(&mut world, TOKEN, None, 1);
    let ticket = camera.ticket(&world);
    world.keys.date_s.store(60, Ordering::Relaxed);
    world.run(60_000);
    [Order::End, Order::Open].into_iter().for_each(|it| _ = order(&mut world, 0, Some(it)));
    assert_eq!(publish(&mut world, TOKEN, ticket, 1).refusal(&world), Some(Reason::Ended));
    assert_eq!(publish(&mut world, TOKEN, None, 2).refusal(&world), None);
}

#[test]
fn a_deleted_call_loses_its_camera_and_takes_no_other_even_if_it_is_opened() {
    let mut world = World::new(2, 1000.0);
    let camera = publish(&mut world, TOKEN, None, 1);
    world.keys.deleted.store(true, Ordering::Relaxed);
    world.run(1000);
    assert_eq!(camera.refusal(&world), Some(Reason::Ended));
    order(&mut world, 0, Some(Order::Open));
    assert_eq!(publish(&mut world, TOKEN, None, 2).refusal(&world), Some(Reason::Ended));
}

#[test]
fn an_old_ticket_excuses_no_replaced_link_in_a_later_take() {
    let mut world = running(2, 1000.0, 0);
    let bob = open_page(&mut world, "bob", None);
    world.run(2000);
    replace_link(&world, LINK);
    world.run(2000);
    let ticket = close_page(&mut world, bob);
    stop_camera(&mut world);
    world.keys.date_s.store(700, Ordering::Relaxed);
    world.run(60_000);
    world.add_camera(0, take(2));
    let bob = open_page(&mut world, "bob", ticket);
    world.run(5000);
    assert_eq!(
        (is_watching(&world, bob), last_refusal(&world, bob)),
        (false, Some(Reason::Denied))
    );
}

#[test]
fn a_guide_with_a_ticket_from_before_the_take_is_told_of_its_recording_and_bound_to_it() {
    let mut world = World::new(2, 1000.0);
    let newcomer = Some(Box::new(Presence { guide: true, ..Presence::default() }));
    let (address, hello) = (door(&world, 0), Hello { newcomer, ..hello(GUS) });
    let early = Puppet::dial(&mut world, address, Message::Join { hello, ticket: None });
    world.run(3000);
    world.add_camera_of("hall", 0, take(1), RecordMode::Fit);
    world.run(3000);
    stop_camera(&mut world);
    world.run(2000);
    let ticket = early.ticket(&world);
    let guide = Puppet::join(&mut world, address, GUS, ticket);
    stay(&mut world, &[guide], 1000);
    assert!(
        guide.messages(&world).iter().any(|it| matches!(it, Message::Marks(it) if it.recorded))
    );
    let pass = guide.ticket(&world).unwrap().open(&*world.keys, &"hall".parse().unwrap(), GUS);
    assert_eq!(pass.unwrap().terms.take, Some(take(1).id));
}

#[test]
fn one_who_knocks_is_among_the_occupants() {
    let (mut world, _) = guard(running(2, 1000.0, 0));
    open_page(&mut world, "kim", None);
    world.run(2000);
    let (call, mut all) = ("hall".parse().unwrap(), Vec::new());
    for relay in [0, 1].map(RelayId) {
        world.each_shard(relay, |now, shard, _| {
            all.extend(shard.occupants(now, &call, (ParticipantId(0), 9)))
        });
    }
    assert!(all.iter().any(|it| it.seat.state == SeatState::Knocking && it.seat.name == "kim"));
}

#[test]
fn those_who_take_no_video_count_towards_the_limit() {
    let mut world = running(2, 1000.0, 0);
    *world.keys.max_viewers.lock().unwrap() = Some(1);
    let ticket = admitted(&mut world, LINK);
    let listener = show(&mut world, 0, ticket);
    for _ in 0..400 {
        listener.report_as(&mut world, false);
        world.run(100);
    }
    assert_eq!(knock(&mut world, 0, LINK).refusal(&world), Some(Reason::Full));
}

#[test]
fn a_close_that_comes_late_does_not_end_the_next_visit() {
    let mut world = World::new(2, 1000.0);
    world.keys.date_s.store(60, Ordering::Relaxed);
    let close = Order::Close { by_guide: false, opened_ms: 0 };
    assert!(order(&mut world, 0, Some(close)).ended);
    order(&mut world, 0, Some(Order::Open));
    assert!(!order(&mut world, 1, Some(close)).ended);
}

#[test]
fn the_owners_mute_silences_a_guide() {
    let mut world = running(2, 1000.0, 0);
    let (guide, lea) = (join(&mut world, "guide", "gus"), join(&mut world, "listener", "lea"));
    world.run(2500);
    let seat = room(&world, guide).you;
    for ruling in [Ruling::Muted, Ruling::Allowed] {
        order(&mut world, 0, Some(Order::Rule(seat, ruling)));
        world.run(200);
        talk(&mut world, &[guide], 500);
        assert_eq!(voices(&world, lea).is_empty(), ruling == Ruling::Muted);
    }
}

#[test]
fn one_who_returns_does_not_exceed_the_limit() {
    let mut world = running(2, 1000.0, 0);
    *world.keys.max_viewers.lock().unwrap() = Some(1);
    let ann = open_page(&mut world, "ann", None);
    world.run(2000);
    let ticket = close_page(&mut world, ann);
    world.run(45_000);
    let bob = open_page(&mut world, "bob", None);
    world.run(2000);
    let ann = open_page(&mut world, "ann", ticket);
    world.run(5000);
    for _ in 0..300 {
        world.run(100);
        assert_eq!([ann, bob].map(|it| is_watching(&world, it)), [false, true]);
    }
    assert_eq!(last_refusal(&world, ann), Some(Reason::Full));
    leave(&mut world, bob);
    world.run(30_000);
    assert!(is_watching(&world, ann));
}

#[test]
fn neither_a_guide_nor_a_lower_limit_nor_a_new_ingest_costs_a_viewer_its_place() {
    let mut world = running(4, 1000.0, 0);
    *world.keys.max_viewers.lock().unwrap() = Some(2);
    let [ann, bob] = ["ann", "bob"].map(|name| open_page(&mut world, name, None));
    world.run(2000);
    let guide = join(&mut world, "guide", "gus");
    let ticket = close_page(&mut world, ann);
    world.run(45_000);
    let ann = open_page(&mut world, "ann", ticket);
    world.run(2000);
    *world.keys.max_viewers.lock().unwrap() = Some(1);
    for _ in 0..2 {
        world.kill(ingest(&world));
        world.run(40_000);
        assert_eq!(last_refusal(&world, guide), None);
        for viewer in [ann, bob] {
            assert_eq!((is_watching(&world, viewer), last_refusal(&world, viewer)), (true, None));
        }
    }
}

#[test]
fn one_who_is_fed_by_two_relays_counts_towards_the_limit() {
    let mut world = running(2, 1000.0, 0);
    *world.keys.max_viewers.lock().unwrap() = Some(1);
    let ticket = admitted(&mut world, LINK);
    let feeds = [0, 1].map(|relay| show(&mut world, relay, ticket.clone()));
    stay(&mut world, &feeds, 15_000);
    assert!(feeds.iter().all(|it| it.was_fed(&world)));
    assert_eq!(knock(&mut world, 0, LINK).refusal(&world), Some(Reason::Full));
}

#[test]
fn those_who_ask_at_once_at_every_relay_do_not_exceed_the_limit() {
    let mut world = running(6, 1000.0, 0);
    *world.keys.max_viewers.lock().unwrap() = Some(2);
    world.run(5000);
    // The second home's links then open before the ingest's.
    world.pause(ingest(&world));
    let doors = Vec::from_iter((0..6).map(|relay| door(&world, relay)));
    let all = Vec::from_iter(doors.iter().map(|&it| Puppet::join(&mut world, it, LINK, None)));
    world.run(60);
    world.resume(true);
    world.run(2000);
    assert_eq!(all.iter().filter(|it| it.is_assigned(&world)).count(), 2);
}

#[test]
fn a_relay_that_saw_a_call_ended_admits_once_another_has_opened_it() {
    let mut world = running(4, 1000.0, 0);
    let ([first, second], home) = (not_homes(&world), ingest(&world).0);
    assert!(order(&mut world, first.0, Some(Order::End)).ended);
    stop_camera(&mut world);
    world.run(8000);
    assert!(!order(&mut world, second.0, Some(Order::Open)).ended);
    world.add_camera(home as usize, take(1 << 40));
    world.run(5000);
    let viewer = knock(&mut world, first.0, LINK);
    world.run(1000);
    assert_eq!((viewer.is_assigned(&world), viewer.refusal(&world)), (true, None));
}

#[test]
fn the_owners_word_outlasts_idle_days() {
    for given in [Order::Lock, Order::End] {
        let mut world = running(2, 1000.0, 0);
        order(&mut world, 0, Some(given));
        stop_camera(&mut world);
        world.run(60_000);
        world.skip(TimeDelta::secs(3.0 * 86_400.0));
        world.run(2000);
        let state = order(&mut world, 1, None);
        assert_eq!((state.locked, state.ended), (given == Order::Lock, given == Order::End));
    }
}

#[test]
fn a_cameras_ticket_keeps_more_removals_than_it_can_list() {
    let mut world = running(2, 1000.0, 0);
    let seat = |number: u32| ViewerId::named(&format!("v{number}")).into();
    for number in 0..250 {
        order(&mut world, 0, Some(Order::Rule(seat(number), Ruling::Removed)));
    }
    for _ in 0..2 {
        world.run(2000);
        world = world.without_catalog();
        restart(&mut world, &[0, 1]);
        for number in (0..300).step_by(10) {
            let viewer = knock(&mut world, 0, &format!("good for v{number}"));
            assert_eq!(viewer.refusal(&world), (number < 250).then_some(Reason::Removed));
        }
    }
    order(&mut world, 0, Some(Order::Rule(seat(1), Ruling::Admitted)));
    assert!(knock(&mut world, 0, "good for v1").is_assigned(&world));
}

#[test]
fn locks_that_are_given_at_once_keep_the_seat_of_one_who_is_away() {
    for locks in [2, 9] {
        let mut world = running(2, 1000.0, 0);
        let ann = open_page(&mut world, "ann", None);
        world.run(2000);
        order(&mut world, 0, Some(Order::Lock));
        let ticket = close_page(&mut world, ann);
        world.run(70_000);
        let call = "hall".parse().unwrap();
        for relay in (0..locks).map(|it| it % 3 / 2) {
            let (router, mut shards) = (router_shard(&call, &world.members[relay]), 0..);
            world.each_shard(RelayId(relay as u32), |now, shard, net| {
                if shards.next() == Some(router) {
                    assert!(shard.order(now, (&call, Some(Order::Lock)), net).is_some());
                }
            });
        }
        world.run(5000);
        let ann = open_page(&mut world, "ann", ticket);
        world.run(2000);
        assert!(is_watching(&world, ann));
    }
}

#[test]
fn a_guide_can_go_back_in_the_last_take_only_until_the_call_is_ended_and_opened() {
    for is_reopened in [false, true] {
        let mut world = World::new(2, 1000.0);
        world.add_camera_of("hall", 0, take(1), RecordMode::Fit);
        open_page(&mut world, "ann", None);
        world.run(3000);
        stop_camera(&mut world);
        if is_reopened {
            [Order::End, Order::Open].into_iter().for_each(|it| _ = order(&mut world, 0, Some(it)));
        }
        let newcomer = Some(Box::new(Presence { guide: true, ..Presence::default() }));
        let (address, first) = (door(&world, 0), Hello { newcomer, ..hello(GUS) });
        let early = Puppet::dial(&mut world, address, Message::Join { hello: first, ticket: None });
        world.run(8000);
        let hello = Hello { replay: Some(Subject::Live), ..hello(GUS) };
        let ticket = early.ticket(&world);
        let guide = Puppet::dial(&mut world, address, Message::Join { hello, ticket });
        stay(&mut world, &[guide], 1000);
        let mut lookups = 0;
        world.each_shard(RelayId(0), |_, shard, _| lookups += shard.replay_requests().count());
        assert_eq!((guide.refusal(&world), lookups == 0), (None, is_reopened));
    }
}
