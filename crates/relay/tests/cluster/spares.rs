//! Nothing ties two seats of a shared link to one person. So the guide must find every seat that a
//! lock lets in, however its bearer hides.

use panorelay_proto::access::ViewerId;
use panorelay_proto::machine::Net;
use panorelay_proto::room::{ParticipantId, Presence, Seat, SeatState};
use panorelay_proto::wire::{Message, Reason, SeatPage, SeatQuery};

use crate::calls::{ingest, running};
use crate::decisions::restart;
use crate::locks::{
    EVE, GUS, after_long, cut_off, heal, homes_and_others, lock, remove, show, stay, visit,
};
use crate::returns::guide_at;
use crate::tickets::{LINK, Puppet, admitted, replace_link};
use crate::world::World;

pub fn find(
    world: &mut World,
    guide: Puppet,
    query: &str,
    after: Option<ParticipantId>,
) -> SeatPage {
    let told = guide.messages(world).len();
    world.wires.send(guide.conn, Message::FindSeats(SeatQuery { query: query.into(), after }));
    stay(world, &[guide], 100);
    let page = guide.messages(world)[told..].iter().find_map(|message| match message {
        Message::SeatPage(page) => Some((**page).clone()),
        _ => None,
    });
    page.expect("a search is answered")
}

/// Every seat, page by page.
pub fn all_seats(world: &mut World, guide: Puppet) -> Vec<Seat> {
    let mut all: Vec<Seat> = Vec::new();
    loop {
        let page = find(world, guide, "", all.last().map(|seat| seat.id));
        all.extend(page.seats);
        if !page.more {
            assert_eq!(all.len(), page.total as usize);
            return all;
        }
    }
}

/// The seats that may be used, but for those of [`GUS`] and [`EVE`].
pub fn strangers(world: &mut World, guide: Puppet) -> Vec<ParticipantId> {
    let guides = ["gus", "eve"].map(|name| ViewerId::named(name).into());
    let usable = all_seats(world, guide).into_iter().filter(|it| it.state != SeatState::Removed);
    usable.map(|seat| seat.id).filter(|id| !guides.contains(id)).collect()
}

pub fn remove_strangers(world: &mut World, guide: Puppet) {
    for stranger in strangers(world, guide) {
        remove(world, guide, stranger);
        world.run(100);
    }
}

pub fn give_name(world: &mut World, viewer: Puppet, name: &str) {
    world.wires.send(
        viewer.conn,
        Message::Presence(Presence { name: name.into(), ..Presence::default() }),
    );
}

#[test]
fn the_guide_finds_a_spare_however_briefly_it_was_shown_and_whenever_its_link_is_replaced() {
    for (before_ms, after_ms, is_replaced_before) in
        [(300, 0, false), (5000, 0, false), (5000, 20_000, false), (60_000, 0, true)]
    {
        let mut world = running(2, 1000.0, 0);
        let (guide, spare) = (guide_at(&mut world, 0, GUS), admitted(&mut world, LINK));
        if is_replaced_before {
            replace_link(&world, LINK);
        }
        let mut spare = visit(&mut world, guide, spare, before_ms);
        lock(&mut world, guide);
        if after_ms > 0 {
            spare = visit(&mut world, guide, spare, after_ms);
        }
        stay(&mut world, &[guide], 60_000);
        remove_strangers(&mut world, guide);
        assert_eq!(after_long(&mut world, guide, spare), Some(Reason::Removed));
    }
}

#[test]
fn the_guide_finds_a_spare_that_looks_in_now_and_then_at_any_time() {
    let mut world = running(2, 1000.0, 0);
    let (guide, spare) = (guide_at(&mut world, 0, GUS), admitted(&mut world, LINK));
    let mut spare = visit(&mut world, guide, spare, 300);
    lock(&mut world, guide);
    for _ in 0..7 {
        stay(&mut world, &[guide], 5000);
        assert_eq!(strangers(&mut world, guide).len(), 1);
        spare = visit(&mut world, guide, spare, 300);
    }
    remove_strangers(&mut world, guide);
    assert_eq!(after_long(&mut world, guide, spare), Some(Reason::Removed));
}

#[test]
fn the_guide_finds_a_spare_that_no_running_relay_has_ever_seen() {
    let mut world = running(2, 1000.0, 0);
    let (guide, spare) = (guide_at(&mut world, 0, GUS), admitted(&mut world, LINK));
    let spare = visit(&mut world, guide, spare, 3000);
    lock(&mut world, guide);
    world.run(2000);
    restart(&mut world, &[0, 1]);
    let guide = guide_at(&mut world, 0, GUS);
    stay(&mut world, &[guide], 500);
    remove_strangers(&mut world, guide);
    assert_eq!(after_long(&mut world, guide, spare), Some(Reason::Removed));
}

#[test]
fn a_spare_that_came_back_beyond_a_cut_after_its_removal_is_out_once_that_is_heard() {
    for is_lock_hidden in [false, true] {
        let (mut world, far) = homes_and_others();
        let (home, guide) = (ingest(&world).0, guide_at(&mut world, far[0].0, GUS));
        let peer = guide_at(&mut world, far[1].0, EVE);
        let spare = admitted(&mut world, LINK);
        let spare = visit(&mut world, guide, spare, 3000);
        if is_lock_hidden {
            cut_off(&mut world, far);
        }
        lock(&mut world, guide);
        stay(&mut world, &[peer, guide], 40_000);
        cut_off(&mut world, far);
        stay(&mut world, &[guide, peer], 5000);
        remove_strangers(&mut world, guide);
        stay(&mut world, &[guide, peer], 2000);
        let back = show(&mut world, home, spare);
        stay(&mut world, &[guide, peer, back], 45_000);
        assert!(back.was_fed(&world), "the homes had not heard of the removal");
        heal(&mut world);
        stay(&mut world, &[guide, peer, back], 2000);
        assert_eq!(back.refusal(&world), Some(Reason::Removed));
    }
}

#[test]
fn a_removed_viewers_second_window_is_found_by_its_name_after_it_was_closed() {
    let mut world = running(2, 1000.0, 0);
    let guide = guide_at(&mut world, 0, GUS);
    let windows @ [first, second] =
        [(); 2].map(|()| admitted(&mut world, LINK)).map(|ticket| show(&mut world, 0, ticket));
    windows.into_iter().for_each(|window| give_name(&mut world, window, "Mallory"));
    stay(&mut world, &[guide, first, second], 60_000);
    world.wires.close(second.conn);
    lock(&mut world, guide);
    stay(&mut world, &[guide, first], 60_000);
    let found = find(&mut world, guide, " mALL", None).seats;
    assert_eq!(Vec::from_iter(found.iter().map(|it| it.state)), [SeatState::Here, SeatState::Away]);
    found.iter().for_each(|seat| remove(&mut world, guide, seat.id));
    stay(&mut world, &[guide], 1000);
    assert_eq!(first.refusal(&world), Some(Reason::Removed));
    let ticket = second.ticket(&world);
    assert_eq!(after_long(&mut world, guide, ticket), Some(Reason::Removed));
}

#[test]
fn the_guide_of_a_large_call_finds_whoever_keeps_a_spare_ticket_good() {
    let mut world = running(2, 1000.0, 45);
    let (guide, ticket) = (guide_at(&mut world, 0, GUS), admitted(&mut world, LINK));
    let mut spare = show(&mut world, 0, ticket);
    lock(&mut world, guide);
    stay(&mut world, &[guide], 1500);
    replace_link(&world, LINK);
    stay(&mut world, &[guide], 20_000);
    let found = strangers(&mut world, guide);
    assert_eq!(found.len(), 46);
    remove_strangers(&mut world, guide);
    let ticket = spare.ticket(&world);
    spare = show(&mut world, 0, ticket);
    spare.watch(&mut world, 1000);
    assert!(!spare.was_fed(&world), "the spare ticket got in unseen");
}

/// To the relays it is one more viewer who was in the call at the lock, and may be away for any time.
#[test]
fn a_removed_viewers_second_window_is_listed_and_stays_out_only_once_it_is_removed_too() {
    let mut world = running(2, 1000.0, 0);
    let guide = guide_at(&mut world, 0, GUS);
    let [first, second] =
        [(); 2].map(|()| admitted(&mut world, LINK)).map(|ticket| show(&mut world, 0, ticket));
    give_name(&mut world, first, "Mallory");
    stay(&mut world, &[guide, first, second], 60_000);
    world.wires.close(second.conn);
    lock(&mut world, guide);
    let seat = find(&mut world, guide, "Mallory", None).seats[0].id;
    remove(&mut world, guide, seat);
    let ticket = second.ticket(&world);
    assert_eq!(strangers(&mut world, guide).len(), 1, "the guide does not see the second seat");
    assert_eq!(after_long(&mut world, guide, ticket.clone()), None);
    assert_eq!(first.refusal(&world), Some(Reason::Removed));
    remove_strangers(&mut world, guide);
    assert_eq!(after_long(&mut world, guide, ticket), Some(Reason::Removed));
}
