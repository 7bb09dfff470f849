//! A viewer as a browser runs it: far away, and probing by HTTP before it dials.

use panorelay_client::viewer::{self, Discovery, Output, Viewer};
use panorelay_proto::machine::{ConnId, Event, Machine};
use panorelay_proto::member::{Endpoint, RelayId, Web};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{Datagram, RelayHeartbeat};

use crate::calls::ingest;
use crate::refusals::lose_key;
use crate::world::{FAR_DELAY, Node, TOKEN, Watched, World, take};

/// Chromium closes a connection that has been unanswered for about this long.
const IDLE_TIMEOUT_MS: i64 = 6000;
/// When Linux before 6.5 sends a connection's SYN, and when it gives up.
const SYNS_MS: [i64; 7] = [0, 1000, 3000, 7000, 15_000, 31_000, 63_000];
const CONNECT_TIMEOUT: TimeDelta = TimeDelta::ms(127_000);
/// A browser's sockets for one host.
const MAX_SOCKETS: usize = 6;

/// A request for `/entry`.
struct Request {
    probe: usize,
    /// Whose sockets it uses: a relay's, with credentials or without.
    host: (RelayId, bool),
    /// When it gets a socket.
    sent: Time,
    answer_at: Option<Time>,
}

/// A cluster of four relays, and one browser with a round trip of 150 ms to each.
struct Browser {
    world: World,
    node: usize,
    /// The relay that the page names.
    origin: RelayId,
    requests: Vec<Request>,
}

impl Browser {
    /// If the page is `secure`, it can probe only its origin, since relays have no names.
    fn new(secure: bool) -> Self {
        Self::among(4, secure)
    }

    fn among(relays: u32, secure: bool) -> Self {
        let mut world = World::with(relays, 1000.0, |member| member.web = Some(Web::default()));
        let mut config = viewer::Config::new(Vec::new(), "hall".parse().unwrap(), TOKEN.into(), 1);
        config.discovery = Discovery::Probe { secure };
        let node = world.nodes.len();
        world.nodes.push(Node::Viewer(Box::new(Viewer::new(Time(0), config)), Watched::default()));
        world.wires.far.node = Some(node);
        Self { world, node, origin: RelayId(0), requests: Vec::new() }
    }

    fn watching(secure: bool) -> Self {
        let mut browser = Self::new(secure);
        browser.world.add_camera(0, take(1));
        browser.run(4000);
        browser.world.assert_all_well(100);
        browser
    }

    fn viewer(&mut self) -> &mut Viewer {
        let Node::Viewer(viewer, _) = &mut self.world.nodes[self.node] else { unreachable!() };
        viewer
    }

    fn relays(&mut self) -> [RelayId; 2] {
        self.viewer().relays().map(|path| path.expect("it has an edge and a standby").1)
    }

    fn is_live(&self) -> bool {
        let last = self.world.viewers().next().unwrap().last_picture;
        last.is_some_and(|(at, _)| self.world.now() - at < TimeDelta::ms(200))
    }

    /// How many handshakes have failed or been abandoned. Chromium delays later ones for each.
    fn failed_handshakes(&self) -> usize {
        self.world.wires.far.unopened.len()
    }

    /// Loses every packet for so long. The browser closes its connections meanwhile.
    fn cut(&mut self, ms: i64) {
        self.world.wires.far.is_cut = true;
        let paths = self.viewer().relays();
        self.run(IDLE_TIMEOUT_MS);
        for (conn, _) in paths.into_iter().flatten() {
            self.close(conn);
        }
        self.run(ms - IDLE_TIMEOUT_MS);
        self.world.wires.far.is_cut = false;
    }

    fn close(&mut self, conn: ConnId) {
        self.tell(conn, Event::Closed);
    }

    fn tell(&mut self, conn: ConnId, event: Event<'_>) {
        let (now, World { nodes, wires, .. }) = (self.world.now(), &mut self.world);
        let Node::Viewer(viewer, _) = &mut nodes[self.node] else { unreachable!() };
        wires.sender = self.node;
        viewer.handle(now, conn, event, wires);
    }

    /// Runs until it has a picture, and returns how many milliseconds that took.
    fn until_live(&mut self) -> i64 {
        let waited_ms = (0..60_000).find(|_| {
            self.run(1);
            self.is_live()
        });
        waited_ms.expect("it comes back")
    }

    fn run(&mut self, ms: i64) {
        for _ in 0..ms {
            self.world.run(1);
            let now = self.world.now();
            for (probe, (relay, with_credentials)) in
                std::mem::take(&mut self.world.wires.far.probes)
            {
                let host = (relay.unwrap_or(self.origin), with_credentials);
                let before = self.requests.iter().rev().filter(|it| it.host == host);
                let freed = before.map(|it| it.sent + CONNECT_TIMEOUT).nth(MAX_SOCKETS - 1);
                let sent = freed.map_or(now, |at| at.max(now));
                self.requests.push(Request { probe, host, sent, answer_at: None });
            }
            for mut request in std::mem::take(&mut self.requests) {
                match self.answer(now, &mut request) {
                    Some(endpoints) => {
                        self.viewer().on_probe_answer(now, request.probe, &endpoints)
                    }
                    None => self.requests.push(request),
                }
            }
        }
    }

    /// Moves a request on, and returns its answer if it has ended.
    fn answer(&self, now: Time, request: &mut Request) -> Option<Vec<Endpoint>> {
        let (relay, with_credentials) = request.host;
        let is_alive = |it: &Node| matches!(it, Node::Shard(id, _) if *id == relay);
        if self.world.wires.resets && !self.world.nodes.iter().any(is_alive) {
            return Some(Vec::new());
        }
        if SYNS_MS.map(TimeDelta::ms).contains(&(now - request.sent))
            && !self.world.wires.far.is_cut
            && self.world.nodes.iter().any(is_alive)
        {
            request.answer_at.get_or_insert(now + FAR_DELAY * 4.0);
        }
        if request.answer_at == Some(now) {
            let mut endpoints: Vec<_> =
                self.world.members.iter().map(|it| it.endpoint(0)).collect();
            endpoints.rotate_left(relay.0 as usize);
            // The page cannot read what it asked for with credentials, and learns only who answered.
            endpoints.truncate(if with_credentials { 1 } else { usize::MAX });
            return Some(endpoints);
        }
        (now - request.sent > CONNECT_TIMEOUT).then(Vec::new)
    }
}

#[test]
fn one_silent_death_after_another_freezes_a_browser_for_under_500_ms() {
    let mut browser = Browser::watching(false);
    for _ in 0..2 {
        let [edge, _] = browser.relays();
        browser.world.kill(edge);
        browser.run(3000);
        assert!(!browser.relays().contains(&edge));
    }
    browser.world.assert_all_well(499);
}

#[test]
fn an_edge_that_dies_soon_after_the_standby_is_not_waited_for_as_if_the_link_were_out() {
    let mut browser = Browser::watching(false);
    let [edge, standby] = browser.relays();
    browser.world.kill(standby);
    browser.run(1000);
    browser.world.kill(edge);
    browser.run(4000);
    browser.world.assert_all_well(1400);
}

#[test]
fn an_outage_of_any_length_costs_no_handshake_and_heals_soon_although_the_edge_has_died() {
    // The round trips of the probe, the handshake, the hello and the first frame take 1 s of this.
    for (cut_s, heal_ms) in [(7, 2000), (20, 2000), (45, 6000), (105, 6000), (300, 6000)] {
        let mut browser = Browser::watching(false);
        let [edge, _] = browser.relays();
        browser.world.kill(edge);
        browser.cut(cut_s * 1000);
        let waited_ms = browser.until_live();
        assert!(waited_ms <= heal_ms, "{waited_ms} ms after {cut_s} s");
        browser.run(2000);
        assert_eq!(browser.failed_handshakes(), 0, "after {cut_s} s");
    }
}

#[test]
fn where_relays_cannot_be_probed_a_long_outage_costs_few_handshakes() {
    let mut browser = Browser::watching(true);
    browser.cut(45_000);
    assert!(browser.until_live() <= 20_000);
    browser.run(2000);
    assert!(browser.failed_handshakes() <= 5, "{}", browser.failed_handshakes());
}

#[test]
fn where_relays_cannot_be_probed_one_is_found_although_the_origin_is_dead() {
    let mut browser = Browser::watching(true);
    let [edge, standby] = browser.relays();
    browser.origin = edge;
    browser.world.kill(edge);
    browser.world.kill(standby);
    browser.run(5000);
    assert!(browser.is_live());
}

#[test]
fn a_newcomer_gets_in_although_the_relay_that_answered_its_probe_has_just_died() {
    let mut browser = Browser::new(false);
    browser.world.add_camera(0, take(1));
    browser.run(100);
    browser.origin = RelayId((ingest(&browser.world).0 + 1) % 4);
    while browser.failed_handshakes() == 0 {
        browser.run(1);
    }
    let dialled = browser.world.wires.far.dialled[0];
    browser.world.kill(dialled);
    assert!(browser.until_live() <= 6000);
}

#[test]
fn a_browser_that_waits_for_a_camera_outlives_the_relay_that_it_waits_at() {
    let mut browser = Browser::new(false);
    while !browser.world.viewers().any(|it| it.notes.contains(&Output::Waiting)) {
        assert!(browser.world.now() < Time(2_000_000));
        browser.run(1);
    }
    browser.world.kill(browser.origin);
    browser.world.add_camera(1, take(1));
    assert!(browser.until_live() <= 4000);
}

#[test]
fn the_standby_follows_an_edge_whose_connection_ends_as_it_does_after_nonsense() {
    let mut browser = Browser::watching(false);
    let [_, standby] = browser.relays();
    let [Some((conn, _)), _] = browser.viewer().relays() else { unreachable!() };
    browser.close(conn);
    browser.run(2000);
    assert_eq!(browser.relays()[0], standby);
    browser.world.assert_all_well(499);
}

#[test]
fn a_handshake_outlives_a_false_recovery() {
    let mut browser = Browser::watching(false);
    let [Some((conn, _)), _] = browser.viewer().relays() else { unreachable!() };
    let dead = browser.relays();
    dead.into_iter().for_each(|relay| browser.world.kill(relay));
    while browser.failed_handshakes() == 0 {
        browser.run(1);
    }
    // The link delivers what it held from the dead edge.
    let heartbeat =
        RelayHeartbeat { answers: browser.world.now(), live: true, ..Default::default() };
    browser.tell(conn, Event::Datagram(Datagram::Heartbeat(heartbeat)));
    browser.run(4000);
    assert!(browser.is_live() && !dead.contains(&browser.relays()[0]));
    assert_eq!(browser.failed_handshakes(), 0);
}

#[test]
fn a_relay_that_is_found_in_an_outage_replaces_no_old_one_unless_it_has_the_base() {
    let mut browser = Browser::watching(false);
    let dead = browser.relays();
    let index = browser.world.nodes.iter().position(|it| matches!(it, Node::Camera(..))).unwrap();
    browser.world.nodes[index] = Node::Dead;
    browser.run(1000);
    let dialled = browser.world.wires.far.dialled.len();
    dead.into_iter().for_each(|relay| browser.world.kill(relay));
    browser.run(4000);
    assert!(browser.world.wires.far.dialled.len() > dialled, "it found no other relay");
    assert!(browser.relays().iter().all(|relay| dead.contains(relay)));

    browser.world.add_camera(0, take(2));
    browser.run(8000);
    assert!(browser.is_live() && !dead.contains(&browser.relays()[0]));
}

#[test]
fn a_dead_standby_costs_few_handshakes_and_is_the_standby_again_soon_after_it_is_back() {
    // A page that is secure cannot probe these relays, and dials ever more rarely instead.
    let cases =
        [(false, true, 30, 2), (false, false, 30, 2), (false, false, 200, 2), (true, false, 60, 6)];
    for (secure, resets, down_s, handshakes) in cases {
        let mut browser = Browser::among(2, secure);
        browser.world.wires.resets = resets;
        browser.world.add_camera(0, take(1));
        browser.run(4000);
        let [edge, standby] = browser.relays();
        browser.world.kill(standby);
        browser.run(down_s * 1000);
        assert!(browser.failed_handshakes() <= handshakes, "{}", browser.failed_handshakes());

        browser.world.start(standby, &browser.world.members.clone().into());
        browser.run(4000);
        assert_eq!(browser.relays(), [edge, standby]);
        browser.run(2000);
        browser.world.kill(edge);
        browser.run(2000);
        browser.world.assert_all_well(499);
    }
}

#[test]
fn a_browser_gets_in_although_the_relay_that_served_its_page_lacks_the_key() {
    for secure in [false, true] {
        let mut browser = Browser::new(secure);
        lose_key(&mut browser.world, RelayId(0));
        browser.world.add_camera(1, take(1));
        assert!(browser.until_live() <= 5000);
        let notes = &browser.world.viewers().next().unwrap().notes;
        assert!(!notes.iter().any(|it| matches!(it, Output::Refused(_))), "{notes:?}");
    }
}

#[test]
fn a_browser_that_one_relay_refuses_says_so_and_gets_in_when_the_other_is_back() {
    let mut browser = Browser::among(2, false);
    browser.world.wires.resets = true;
    lose_key(&mut browser.world, RelayId(0));
    browser.world.kill(RelayId(1));
    browser.run(8000);
    let notes = &browser.world.viewers().next().unwrap().notes;
    assert!(matches!(&notes[..], [Output::Refused(it)] if it.retry_ms.is_some()), "{notes:?}");
    browser.world.start(RelayId(1), &browser.world.members.clone().into());
    browser.world.add_camera(1, take(1));
    assert!(browser.until_live() <= 8000);
}
