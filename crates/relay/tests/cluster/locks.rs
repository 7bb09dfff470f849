//! Who keeps a seat in a locked call through an absence, and what a cut's end takes back.

use std::sync::atomic::Ordering;

use panorelay_proto::access::{Ticket, ViewerId};
use panorelay_proto::machine::Net;
use panorelay_proto::member::RelayId;
use panorelay_proto::room::{Order, ParticipantId, Ruling};
use panorelay_proto::wire::{Message, Reason};

use crate::calls::{ingest, running};
use crate::decisions::{assert_guarded, guard, guarded, leave, restart, stop_camera};
use crate::knocks::assert_let_in;
use crate::returns::guide_at;
use crate::room::{join, room};
use crate::runs::order;
use crate::tickets::{LINK, Puppet, admitted, door, knock, replace_link};
use crate::world::{World, take};

pub const GUS: &str = "good guide for gus";
pub const EVE: &str = "good guide for eve";

/// Runs the world while these report.
pub fn stay(world: &mut World, puppets: &[Puppet], ms: i64) {
    for _ in 0..ms / 100 {
        puppets.iter().for_each(|it| it.report(world));
        world.run(100);
    }
}

pub fn show(world: &mut World, relay: u32, ticket: Option<Ticket>) -> Puppet {
    Puppet::join(world, door(world, relay), LINK, ticket)
}

/// Shows a ticket beside a guide, stays for so long, and leaves with the newest.
pub fn visit(world: &mut World, guide: Puppet, ticket: Option<Ticket>, ms: i64) -> Option<Ticket> {
    let visitor = show(world, 0, ticket);
    stay(world, &[guide, visitor], ms);
    assert!(visitor.was_fed(world));
    world.wires.close(visitor.conn);
    visitor.ticket(world)
}

pub fn remove(world: &mut World, guide: Puppet, participant: ParticipantId) {
    world
        .wires
        .send(guide.conn, Message::Rule { participant, ruling: Ruling::Removed, turn: None });
}

pub fn lock(world: &mut World, guide: Puppet) {
    world.wires.send(guide.conn, Message::Lock { locked: true, turn: None, undoes: false });
}

/// What the bearer of a ticket is told after five minutes away.
pub fn after_long(world: &mut World, guide: Puppet, ticket: Option<Ticket>) -> Option<Reason> {
    stay(world, &[guide], 300_000);
    let back = show(world, 0, ticket);
    stay(world, &[guide, back], 1000);
    assert_eq!(back.was_fed(world), back.refusal(world).is_none());
    back.refusal(world)
}

/// Cuts these relays off from the others, and from the catalog.
pub fn cut_off(world: &mut World, far: [RelayId; 2]) {
    cut_links(world, far);
    world.catalog.cut_off = far.into();
}

pub fn cut_links(world: &mut World, far: [RelayId; 2]) {
    world.is_cut = Box::new(move |from, to| far.contains(&from) != far.contains(&to));
}

pub fn heal(world: &mut World) {
    world.is_cut = Box::new(|_, _| false);
    world.catalog.cut_off.clear();
}

/// Four relays, and the two that are not the call's homes.
pub fn homes_and_others() -> (World, [RelayId; 2]) {
    let world = running(4, 1000.0, 0);
    let others = not_homes(&world);
    (world, others)
}

pub fn not_homes(world: &World) -> [RelayId; 2] {
    let is_home = |it: &RelayId| world.hall().iter().any(|(id, call)| id == it && call.camera);
    let others: Vec<_> = (0..4).map(RelayId).filter(|it| !is_home(it)).collect();
    others.try_into().unwrap()
}

#[test]
fn minutes_away_cost_no_seat_unless_the_link_was_replaced_meanwhile() {
    for (is_replaced_before, is_replaced_after) in [(false, false), (true, false), (false, true)] {
        let mut world = running(2, 1000.0, 0);
        let (guide, ticket) = (guide_at(&mut world, 0, GUS), admitted(&mut world, LINK));
        if is_replaced_before {
            replace_link(&world, LINK);
        }
        let ticket = visit(&mut world, guide, ticket, 2500);
        lock(&mut world, guide);
        if is_replaced_after {
            replace_link(&world, LINK);
        }
        let refusal = after_long(&mut world, guide, ticket);
        assert_eq!(refusal, is_replaced_after.then_some(Reason::Denied));
    }
}

#[test]
fn whoever_homes_admitted_beyond_a_cut_after_the_lock_is_out_once_they_hear_of_it() {
    let (mut world, far) = homes_and_others();
    let (home, guide) = (ingest(&world).0, guide_at(&mut world, far[0].0, GUS));
    let peer = guide_at(&mut world, far[1].0, EVE);
    let old = admitted(&mut world, LINK);
    let old = show(&mut world, home, old);
    stay(&mut world, &[guide, peer], 2000);
    cut_off(&mut world, far);
    stay(&mut world, &[guide, peer], 5000);
    let enter = |world: &mut World| {
        let ticket = knock(world, home, LINK);
        world.run(500);
        let ticket = ticket.ticket(world);
        show(world, home, ticket)
    };
    let early = enter(&mut world);
    lock(&mut world, guide);
    stay(&mut world, &[guide, peer, early], 2000);
    let late = enter(&mut world);
    stay(&mut world, &[guide, peer, early, late], 5000);
    assert!(early.was_fed(&world) && late.was_fed(&world), "the homes had not heard of the lock");
    heal(&mut world);
    stay(&mut world, &[guide, peer, early, late], 2000);
    assert_eq!([old, late].map(|it| it.refusal(&world)), [None, Some(Reason::Locked)]);
    let ticket = early.ticket(&world);
    assert_let_in(&mut world, guide, ticket);
    for relay in 0..4 {
        let again = [early, late].map(|it| it.ticket(&world)).map(|it| show(&mut world, relay, it));
        stay(&mut world, &again, 500);
        assert_eq!(again.map(|it| it.was_fed(&world)), [true, false]);
    }
}

#[test]
fn of_two_guides_who_remove_each_other_across_a_cut_the_first_stays_wherever_it_is() {
    for alone in 0..4 {
        for is_first_alone in [true, false] {
            let mut world = running(4, 1000.0, 0);
            let mut places = [alone, (alone + 1) % 4];
            places.rotate_left(usize::from(!is_first_alone));
            let guides =
                [(places[0], GUS), (places[1], EVE)].map(|it| guide_at(&mut world, it.0, it.1));
            stay(&mut world, &guides, 2000);
            cut_off(&mut world, [RelayId(alone); 2]);
            stay(&mut world, &guides, 3000);
            for (guide, other) in guides.into_iter().zip(["eve", "gus"]) {
                remove(&mut world, guide, ViewerId::named(other).into());
                stay(&mut world, &guides, 1000);
            }
            heal(&mut world);
            stay(&mut world, &guides, 6000);
            let removed = [None, Some(Reason::Removed)];
            assert_eq!(guides.map(|it| it.refusal(&world)), removed, "at {places:?}");
            for relay in 0..4 {
                let knocks = [GUS, EVE].map(|token| knock(&mut world, relay, token));
                assert_eq!(knocks.map(|it| it.refusal(&world)), removed, "at {places:?}");
            }
        }
    }
}

#[test]
fn with_the_catalog_down_saved_decisions_outlast_a_restart_of_everything_but_not_the_call() {
    for (down_ms, is_kept) in [(300_000, true), (700_000, false)] {
        let (mut world, guide) = guard(running(2, 1000.0, 0).without_catalog());
        world.disks = Some(Default::default());
        leave(&mut world, guide);
        world.run(600_000);
        stop_camera(&mut world);
        (0..2).for_each(|relay| world.kill(RelayId(relay)));
        world.run(down_ms);
        restart(&mut world, &[0, 1]);
        world.add_camera(0, take(2));
        world.run(2000);
        if is_kept {
            assert_guarded(&mut world);
        } else {
            assert!(knock(&mut world, 0, LINK).is_assigned(&world));
        }
    }
}

/// No process or client is left that knew of the lock, but the catalog is.
#[test]
fn relays_with_no_folder_keep_the_lock_when_they_restart_with_the_camera() {
    let (mut world, guide) = guarded(2);
    leave(&mut world, guide);
    stop_camera(&mut world);
    restart(&mut world, &[0, 1]);
    world.add_camera(0, take(2));
    world.run(2000);
    let guide = join(&mut world, "guide", "gus");
    world.run(2000);
    let is_open = knock(&mut world, 0, LINK).is_assigned(&world);
    assert_ne!(is_open, room(&world, guide).locked, "the guide is misled");
    assert!(!is_open, "the call is open again");
}

#[test]
fn a_removal_puts_out_nobody_else_who_is_away_from_a_locked_call() {
    let mut world = running(2, 1000.0, 0);
    let (guide, ticket) = (guide_at(&mut world, 0, GUS), admitted(&mut world, LINK));
    let ticket = visit(&mut world, guide, ticket, 60_000);
    lock(&mut world, guide);
    remove(&mut world, guide, ParticipantId(1));
    assert_eq!(after_long(&mut world, guide, ticket), None, "the viewer is locked out");
}

#[test]
fn a_lock_keeps_out_whoever_had_left_the_call_though_it_has_kept_its_ticket() {
    for (left_ms, refusal) in [(15_000, None), (35_000, Some(Reason::Locked))] {
        let mut world = running(2, 1000.0, 0);
        let (guide, ticket) = (guide_at(&mut world, 0, GUS), admitted(&mut world, LINK));
        let ticket = visit(&mut world, guide, ticket, 60_000);
        stay(&mut world, &[guide], left_ms);
        lock(&mut world, guide);
        assert_eq!(after_long(&mut world, guide, ticket), refusal, "{left_ms} ms after it left");
    }
}

#[test]
fn whoever_had_left_and_came_back_beyond_a_cut_after_the_lock_is_out_once_that_is_heard() {
    let (mut world, far) = homes_and_others();
    let (home, guide) = (ingest(&world).0, guide_at(&mut world, far[0].0, GUS));
    let (peer, ticket) = (guide_at(&mut world, far[1].0, EVE), admitted(&mut world, LINK));
    let ticket = visit(&mut world, guide, ticket, 3000);
    stay(&mut world, &[peer, guide], 40_000);
    cut_off(&mut world, far);
    stay(&mut world, &[guide, peer], 5000);
    lock(&mut world, guide);
    stay(&mut world, &[guide, peer], 2000);
    let back = show(&mut world, home, ticket);
    stay(&mut world, &[guide, peer, back], 5000);
    assert!(back.was_fed(&world), "the homes had not heard of the lock");
    heal(&mut world);
    stay(&mut world, &[guide, peer, back], 2000);
    assert_eq!(back.refusal(&world), Some(Reason::Locked));
}

/// What a viewer who had been in for `stay_ms` is told when a cut ends that hid the lock, and perhaps a removal.
/// It was away before the lock and after it so many times, for 40 s each, and watches for long after each return.
fn after_returns_beyond_a_cut(
    stay_ms: i64,
    [before, after]: [usize; 2],
    has_removal: bool,
) -> Option<Reason> {
    let (mut world, far) = homes_and_others();
    let (home, guide) = (ingest(&world).0, guide_at(&mut world, far[0].0, GUS));
    let (peer, ticket) = (guide_at(&mut world, far[1].0, EVE), admitted(&mut world, LINK));
    let come_back = |world: &mut World, viewer: Puppet, ms| {
        let ticket = viewer.ticket(world);
        world.wires.close(viewer.conn);
        stay(world, &[guide, peer], 40_000);
        let back = show(world, home, ticket);
        stay(world, &[guide, peer, back], ms);
        assert!(back.was_fed(world) && back.refusal(world).is_none());
        back
    };
    let mut viewer = show(&mut world, home, ticket);
    stay(&mut world, &[guide, peer, viewer], stay_ms);
    for _ in 0..before {
        viewer = come_back(&mut world, viewer, stay_ms);
    }
    cut_off(&mut world, far);
    stay(&mut world, &[guide, peer, viewer], 5000);
    lock(&mut world, guide);
    if has_removal {
        remove(&mut world, guide, ParticipantId(1));
    }
    stay(&mut world, &[guide, peer, viewer], 2000);
    for _ in 0..after {
        viewer = come_back(&mut world, viewer, 45_000);
    }
    let newcomer = knock(&mut world, home, LINK);
    stay(&mut world, &[guide, peer, viewer], 1000);
    assert!(newcomer.is_assigned(&world), "the homes had not heard of the lock");
    heal(&mut world);
    stay(&mut world, &[guide, peer, viewer], 5000);
    assert_eq!(knock(&mut world, home, LINK).refusal(&world), Some(Reason::Locked));
    viewer.refusal(&world)
}

#[test]
fn whoever_was_in_at_the_lock_and_came_back_beyond_a_cut_stays_once_that_is_heard() {
    for (stay_ms, absences, has_removal) in
        [(3000, [0, 1], false), (3000, [5, 3], false), (45_000, [0, 1], true), (3000, [0, 1], true)]
    {
        let refusal = after_returns_beyond_a_cut(stay_ms, absences, has_removal);
        assert_eq!(refusal, None, "in for {stay_ms} ms, and away {absences:?} times");
    }
}

#[test]
fn five_long_absences_after_a_lock_within_one_cut_put_no_viewer_out() {
    assert_eq!(after_returns_beyond_a_cut(3000, [0, 4], false), None);
    let refusal = after_returns_beyond_a_cut(3000, [0, 5], false);
    assert_eq!(refusal, None, "a viewer who was in at the lock is put out");
    assert_eq!(after_returns_beyond_a_cut(3000, [0, 9], false), None);
}

#[test]
fn one_long_absence_before_a_lock_and_five_after_it_within_one_cut_put_no_viewer_out() {
    assert_eq!(after_returns_beyond_a_cut(3000, [3, 4], false), None);
    let refusal = after_returns_beyond_a_cut(3000, [1, 5], false);
    assert_eq!(refusal, None, "a viewer who was in at the lock is put out");
}

#[test]
fn no_number_of_returns_beyond_a_cut_hides_that_a_viewer_had_left_before_the_lock() {
    let (mut world, far) = homes_and_others();
    let (home, guide) = (ingest(&world).0, guide_at(&mut world, far[0].0, GUS));
    let (peer, ticket) = (guide_at(&mut world, far[1].0, EVE), admitted(&mut world, LINK));
    let mut ticket = visit(&mut world, guide, ticket, 3000);
    stay(&mut world, &[peer, guide], 35_000);
    cut_off(&mut world, far);
    stay(&mut world, &[peer, guide], 5000);
    lock(&mut world, guide);
    let mut tickets = Vec::new();
    for _ in 0..10 {
        stay(&mut world, &[guide, peer], 35_000);
        let back = show(&mut world, home, ticket);
        stay(&mut world, &[guide, peer, back], 3000);
        assert!(back.was_fed(&world), "the homes had not heard of the lock");
        world.wires.close(back.conn);
        ticket = back.ticket(&world);
        tickets.push(ticket.clone());
    }
    heal(&mut world);
    stay(&mut world, &[guide, peer], 5000);
    for ticket in tickets {
        let back = show(&mut world, home, ticket);
        stay(&mut world, &[guide, peer, back], 500);
        assert_eq!(back.refusal(&world), Some(Reason::Locked));
    }
}

#[test]
fn a_removal_does_not_put_out_whoever_has_only_just_come_and_is_then_away_for_long() {
    let mut world = running(2, 1000.0, 0);
    let (guide, ticket) = (guide_at(&mut world, 0, GUS), admitted(&mut world, LINK));
    let ticket = visit(&mut world, guide, ticket, 20_000);
    lock(&mut world, guide);
    remove(&mut world, guide, ParticipantId(1));
    assert_eq!(after_long(&mut world, guide, ticket), None, "the viewer is locked out");
}

#[test]
fn a_lock_names_whoever_has_been_silent_for_half_a_minute_when_it_is_made() {
    let mut world = running(2, 1000.0, 0);
    let (guide, ticket) = (guide_at(&mut world, 0, GUS), admitted(&mut world, LINK));
    let viewer = show(&mut world, 0, ticket);
    stay(&mut world, &[guide, viewer], 60_000);
    // It does not hang up: its link just goes silent.
    let ticket = viewer.ticket(&world);
    stay(&mut world, &[guide], 35_000);
    lock(&mut world, guide);
    stay(&mut world, &[guide], 2000);
    let back = show(&mut world, 0, ticket);
    stay(&mut world, &[guide, back], 1000);
    assert_eq!(back.refusal(&world), None, "the viewer is locked out");
}

#[test]
fn a_second_lock_does_not_let_in_whom_the_first_has_put_out() {
    let (mut world, far) = homes_and_others();
    let (home, guide) = (ingest(&world).0, guide_at(&mut world, far[0].0, GUS));
    let (peer, ticket) = (guide_at(&mut world, far[1].0, EVE), admitted(&mut world, LINK));
    let old = show(&mut world, home, ticket);
    stay(&mut world, &[guide, peer, old], 2000);
    cut_off(&mut world, far);
    stay(&mut world, &[guide, peer, old], 5000);
    lock(&mut world, guide);
    stay(&mut world, &[guide, peer, old], 2000);
    let ticket = knock(&mut world, home, LINK).ticket(&world);
    let late = show(&mut world, home, ticket);
    stay(&mut world, &[guide, peer, old, late], 2000);
    heal(&mut world);
    stay(&mut world, &[guide, peer, old, late], 3000);
    assert!(late.was_fed(&world) && late.refusal(&world) == Some(Reason::Locked));
    order(&mut world, home, Some(Order::Lock));
    stay(&mut world, &[guide, peer, old], 1000);
    let ticket = late.ticket(&world);
    let again = show(&mut world, home, ticket);
    stay(&mut world, &[guide, peer, old, again], 1000);
    assert_eq!([old, again].map(|it| it.refusal(&world)), [None, Some(Reason::Locked)]);
}

#[test]
fn whoever_comes_while_the_owners_lock_is_beyond_a_cut_is_out_once_that_is_heard() {
    let (mut world, [far, _]) = homes_and_others();
    let (home, ticket) = (ingest(&world).0, admitted(&mut world, LINK));
    let old = show(&mut world, home, ticket);
    let ticket = admitted(&mut world, LINK);
    let beyond = show(&mut world, far.0, ticket);
    stay(&mut world, &[old, beyond], 3000);
    cut_off(&mut world, [far; 2]);
    stay(&mut world, &[old, beyond], 3000);
    assert!(order(&mut world, far.0, Some(Order::Lock)).pending);
    stay(&mut world, &[old], 2000);
    let ticket = knock(&mut world, home, LINK).ticket(&world);
    let late = show(&mut world, home, ticket);
    stay(&mut world, &[old, late], 3000);
    assert!(late.was_fed(&world), "the homes had not heard of the lock");
    heal(&mut world);
    stay(&mut world, &[old, beyond, late], 10_000);
    let refusals = [old, beyond, late].map(|it| it.refusal(&world));
    assert_eq!(refusals, [None, None, Some(Reason::Locked)]);
}

#[test]
fn a_relay_that_has_yet_to_hear_of_a_replaced_link_gets_no_seat_for_it_from_the_homes() {
    let (mut world, [behind, _]) = homes_and_others();
    *world.keys.behind.lock().unwrap() = vec![behind];
    replace_link(&world, LINK);
    let [old, new] = [LINK, "good listener"].map(|token| knock(&mut world, behind.0, token));
    world.run(1000);
    assert_eq!((old.refusal(&world), old.ticket(&world)), (Some(Reason::Denied), None));
    assert!(new.is_assigned(&world));
}

/// Has the owner lock a call at a relay that has no part in it, beyond a partition that ends 5 s later. Returns what
/// one is then told who was in before the lock, and one who has come 2 s after it.
fn after_a_lock_from_afar(
    nth: usize,
    homes_have_catalog: bool,
    behind_s: u64,
) -> [Option<Reason>; 2] {
    let mut world = running(8, 1000.0, 0);
    let home = ingest(&world).0;
    let enter = |world: &mut World| {
        let ticket = knock(world, home, LINK).ticket(world);
        show(world, home, ticket)
    };
    let old = enter(&mut world);
    stay(&mut world, &[old], 30_000);
    let has_part = |relay: &RelayId| world.hall().iter().any(|(id, _)| id == relay);
    let (near, far): (Vec<_>, Vec<_>) = (0..8).map(RelayId).partition(has_part);
    let owners = far[nth];
    world.keys.date_s.store(world.now().0 as u64 / 1_000_000, Ordering::Relaxed);
    world.keys.behind_s.lock().unwrap().insert(owners, behind_s);
    world.catalog.cut_off = if homes_have_catalog { Vec::new() } else { near };
    world.is_cut = Box::new(move |from, to| far.contains(&from) != far.contains(&to));
    stay(&mut world, &[old], 3000);
    assert!(order(&mut world, owners.0, Some(Order::Lock)).pending);
    let late = enter(&mut world);
    stay(&mut world, &[old, late], 5000);
    assert!(late.was_fed(&world), "the homes had not heard of the lock");
    heal(&mut world);
    stay(&mut world, &[old, late], 10_000);
    [old, late].map(|it| it.refusal(&world))
}

#[test]
fn the_owners_lock_at_a_relay_with_no_part_in_the_call_names_those_who_were_in() {
    for (nth, homes_have_catalog, behind_s) in [(0, false, 0), (1, true, 0), (2, false, 20)] {
        let refusals = after_a_lock_from_afar(nth, homes_have_catalog, behind_s);
        assert_eq!(refusals, [None, Some(Reason::Locked)], "{nth}");
    }
}

#[test]
#[should_panic(expected = "the replaced link is in")]
fn known_issue_a_replaced_link_does_not_return_by_an_old_ticket_at_a_relay_that_has_yet_to_hear_of_that()
 {
    let (mut world, [behind, _]) = homes_and_others();
    let [stayer, leaver, other] = [LINK, LINK, "good listener"].map(|token| {
        let ticket = admitted(&mut world, token);
        let address = door(&world, 0);
        Puppet::join(&mut world, address, token, ticket)
    });
    stay(&mut world, &[stayer, leaver, other], 3000);
    [leaver, other].iter().for_each(|it| world.wires.close(it.conn));
    stay(&mut world, &[stayer], 60_000);
    *world.keys.behind.lock().unwrap() = vec![behind];
    replace_link(&world, LINK);
    stay(&mut world, &[stayer], 1000);
    let [moved, back] =
        [stayer, leaver].map(|it| it.ticket(&world)).map(|it| show(&mut world, behind.0, it));
    stay(&mut world, &[moved, back], 2000);
    assert!(moved.was_fed(&world) && moved.refusal(&world).is_none());
    assert!(!back.was_fed(&world), "the replaced link is in");
}
