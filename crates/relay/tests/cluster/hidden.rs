//! Returns to a call that is known to be locked, while a cut hides what the guide has decided since.

use panorelay_client::viewer::Config;
use panorelay_proto::access::Ticket;
use panorelay_proto::machine::Net;
use panorelay_proto::member::RelayId;
use panorelay_proto::room::ParticipantId;
use panorelay_proto::units::TimeDelta;
use panorelay_proto::wire::{Message, Reason};

use crate::calls::ingest;
use crate::knocks::assert_let_in;
use crate::locks::{EVE, GUS, cut_off, heal, homes_and_others, lock, remove, stay};
use crate::returns::guide_at;
use crate::room::watched;
use crate::spares::{remove_strangers, strangers};
use crate::tickets::{LINK, Puppet, admitted, door, replace_link};
use crate::world::{Node, World};

/// A call with two guides on relays that are not its homes, and a viewer's ticket.
struct Story {
    world: World,
    far: [RelayId; 2],
    home: u32,
    guides: [Puppet; 2],
    token: &'static str,
    ticket: Option<Ticket>,
    viewer: Option<Puppet>,
    removals: u64,
}

impl Story {
    fn new() -> Self {
        Self::with(LINK)
    }

    fn with(token: &'static str) -> Self {
        let (mut world, far) = homes_and_others();
        let guides = [(far[0], GUS), (far[1], EVE)].map(|it| guide_at(&mut world, it.0.0, it.1));
        let (home, ticket) = (ingest(&world).0, admitted(&mut world, token));
        Self { world, far, home, guides, token, ticket, viewer: None, removals: 0 }
    }

    fn wait(&mut self, ms: i64) -> &mut Self {
        let all: Vec<_> = self.guides.into_iter().chain(self.viewer).collect();
        stay(&mut self.world, &all, ms);
        self
    }

    /// The viewer comes to a home, and watches for so long.
    #[track_caller]
    fn come(&mut self, ms: i64) -> &mut Self {
        let address = door(&self.world, self.home);
        let viewer = Puppet::join(&mut self.world, address, self.token, self.ticket.clone());
        self.viewer = Some(viewer);
        self.wait(ms);
        assert!(viewer.was_fed(&self.world) && viewer.refusal(&self.world).is_none());
        self
    }

    /// The viewer leaves, for so long.
    fn leave(&mut self, ms: i64) -> &mut Self {
        let viewer = self.viewer.take().unwrap();
        self.ticket = viewer.ticket(&self.world);
        self.world.wires.close(viewer.conn);
        self.wait(ms)
    }

    fn lock(&mut self) -> &mut Self {
        lock(&mut self.world, self.guides[0]);
        self.wait(1000)
    }

    fn lock_anew(&mut self) -> &mut Self {
        self.world
            .wires
            .send(self.guides[0].conn, Message::Lock { locked: false, turn: None, undoes: false });
        self.wait(1000).lock()
    }

    fn remove_another(&mut self) -> &mut Self {
        self.removals += 1;
        remove(&mut self.world, self.guides[0], ParticipantId(self.removals));
        self.wait(1000)
    }

    /// The guide removes every seat that it finds, but for the guides'.
    fn remove_spares(&mut self) -> &mut Self {
        remove_strangers(&mut self.world, self.guides[0]);
        self.wait(1000)
    }

    fn cut(&mut self) -> &mut Self {
        cut_off(&mut self.world, self.far);
        self.wait(5000)
    }

    /// Ends the cut, and returns what the viewer is told.
    fn heal(&mut self) -> Option<Reason> {
        heal(&mut self.world);
        self.wait(5000);
        self.viewer.unwrap().refusal(&self.world)
    }
}

#[test]
fn a_long_stay_beyond_a_cut_does_not_save_a_spare_from_a_hidden_removal_in_a_locked_call() {
    let mut story = Story::new();
    story.come(3000).lock().leave(40_000).cut().remove_spares().come(45_000);
    assert_eq!(story.heal(), Some(Reason::Removed));
}

#[test]
fn a_second_removal_beyond_a_cut_does_not_save_a_spare_from_the_first() {
    for is_replaced in [false, true] {
        let mut story = Story::new();
        if is_replaced {
            replace_link(&story.world, LINK);
        }
        story.come(3000).lock().leave(40_000).cut().remove_spares().come(3000).remove_another();
        assert_eq!(story.heal(), Some(Reason::Removed));
    }
}

#[test]
fn a_second_return_beyond_a_cut_does_not_save_a_spare_whose_link_was_replaced() {
    let mut story = Story::new();
    replace_link(&story.world, LINK);
    story.come(3000).lock().leave(40_000).cut().remove_spares().come(3000).remove_another();
    story.leave(40_000).come(3000);
    assert_eq!(story.heal(), Some(Reason::Removed));
}

#[test]
fn whoever_was_away_when_the_call_was_locked_anew_beyond_a_cut_is_out_once_that_is_heard() {
    let mut story = Story::new();
    story.come(3000).lock().leave(40_000).cut().lock_anew().come(3000);
    assert_eq!(story.heal(), Some(Reason::Locked));
}

#[test]
fn what_is_decided_beyond_a_cut_while_a_viewer_watches_does_not_put_it_out() {
    let mut story = Story::new();
    story.come(3000).lock().leave(40_000).cut().come(3000).remove_another();
    assert_eq!(story.remove_another().heal(), None);
    assert_eq!(story.cut().lock_anew().remove_another().heal(), None);
}

#[test]
fn a_viewer_who_has_long_been_in_keeps_its_seat_through_many_absences_and_removals() {
    let mut story = Story::new();
    story.come(3000).lock();
    for round in 0..10 {
        if round == 7 {
            story.cut();
        }
        story.leave(35_000).come(if round == 0 { 45_000 } else { 3000 }).remove_another();
    }
    assert_eq!(story.heal(), None);
}

#[test]
fn a_guide_whose_link_was_replaced_keeps_its_seat_through_many_absences_but_not_a_hidden_removal() {
    let mut story = Story::with("good guide");
    replace_link(&story.world, story.token);
    story.come(3000).lock();
    for _ in 0..3 {
        story.leave(35_000).come(1000).remove_another().wait(42_000);
    }
    story.leave(35_000).cut().lock_anew().come(3000);
    assert_eq!(story.heal(), None);
    let [guide] = strangers(&mut story.world, story.guides[0])[..] else {
        panic!("it is not found")
    };
    story.leave(35_000).cut();
    remove(&mut story.world, story.guides[0], guide);
    story.wait(1000).come(45_000).leave(35_000).come(3000);
    assert_eq!(story.heal(), Some(Reason::Removed));
}

#[test]
fn a_viewer_who_was_often_away_changes_relay_at_once_with_a_replaced_link() {
    let mut story = Story::new();
    let node = story.world.add_viewer_with(0, |config| Config { token: LINK.into(), ..config });
    story.world.wires.far.node = Some(node);
    story.wait(1000);
    replace_link(&story.world, LINK);
    story.wait(5000).lock();
    for _ in 0..7 {
        story.world.wires.far.is_cut = true;
        story.wait(45_000).world.wires.far.is_cut = false;
        story.wait(50_000).remove_another().wait(45_000);
    }
    let Node::Viewer(_, seen) = &mut story.world.nodes[node] else { unreachable!() };
    seen.longest_gap = TimeDelta::ZERO;
    for _ in 0..2 {
        let edge = watched(&story.world, node).edge.unwrap();
        story.world.kill(edge);
        story.wait(5000);
    }
    let seen = watched(&story.world, node);
    let gap = seen.longest_gap.max(story.world.now() - seen.last_picture.unwrap().0);
    assert!(gap.as_ms() <= 500.0, "it froze for {gap:?}");
}

#[test]
fn a_removal_that_a_cut_hides_costs_no_other_viewer_its_seat() {
    let mut story = Story::new();
    replace_link(&story.world, LINK);
    story.come(3000).lock().cut().remove_another().wait(45_000).leave(40_000).come(3000);
    assert_eq!(story.heal(), None, "the viewer is put out");
}

#[test]
fn whoever_came_back_beyond_a_cut_before_the_call_was_locked_anew_is_let_in_by_the_guide() {
    let mut story = Story::new();
    story.come(3000).lock().leave(40_000).cut().come(3000).remove_another().lock_anew();
    assert_eq!(story.remove_another().heal(), Some(Reason::Locked));
    story.leave(0);
    assert_let_in(&mut story.world, story.guides[0], story.ticket);
}
