//! Locks, knocks, ends and revocations, against running relays and their catalog.

use std::io::Write;
use std::time::Duration;

use panorelay_node::http::Client;
use panorelay_node::tls::Trust;
use panorelay_proto::access::Right;
use panorelay_proto::room::{CallState, Order, Ruling, SeatState};
use panorelay_proto::wire::SeatQuery;
use serde_json::Value;

use super::*;
use crate::live_call::TIMEOUT;

struct Site {
    cluster: LocalCluster,
    keys: std::path::PathBuf,
    _folder: TempDir,
}

impl Site {
    fn new() -> Self {
        Self::with(&[])
    }

    fn with(arguments: &[&str]) -> Self {
        let folder = TempDir::new().unwrap();
        let plan = Plan::new(PROGRAM.into(), folder.path().into(), 2);
        let arguments = arguments.iter().map(Into::into).collect();
        let cluster =
            LocalCluster::start(Plan { threads: 2, keyed: true, arguments, ..plan }).unwrap();
        Self { keys: cluster.plan().keys_file().unwrap(), cluster, _folder: folder }
    }

    fn camera(&self) -> Process {
        camera(&self.keys, &entries(&self.cluster))
    }

    fn watch(&self, token: &str) -> Process {
        let entries = entries(&self.cluster);
        Process::start(&format!("watch --call {CALL} --json --relay {entries} --token={token}"))
    }

    fn knock(&self, token: &str) -> Result<Ticket, Reason> {
        knock(&self.cluster.members()[1], &Hello::new(&CALL.parse().unwrap(), token))
    }

    fn order_as(&self, right: &str, order: Option<Order>) -> std::io::Result<CallState> {
        let client =
            Client { trust: Trust::loopback(), token: token(&self.keys, right), timeout: TIMEOUT };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(client.order(self.cluster.http(0), &CALL.parse().unwrap(), order))
    }

    /// Gives an order, and waits until it is confirmed.
    fn order(&self, order: Order) {
        let is_confirmed = || self.order_as("administer", Some(order)).is_ok_and(|it| !it.pending);
        eventually("the order is confirmed", is_confirmed);
    }

    /// Restarts every relay with an empty folder.
    fn replace_relays(&mut self) {
        (0..2).for_each(|relay| self.cluster.wipe(relay).unwrap());
        (0..2).for_each(|relay| self.cluster.restart(relay).unwrap());
    }

    fn add_to_keys(&self, line: &str) {
        let mut file = fs::OpenOptions::new().append(true).open(&self.keys).unwrap();
        file.write_all(format!("\n{line}\n").as_bytes()).unwrap();
    }
}

#[test]
fn the_catalog_keeps_a_lock_with_its_seats_and_the_guide_lets_in_who_knocks() {
    let mut site = Site::new();
    let (first, link) = (site.camera(), token(&site.keys, "watch"));
    let mut inside = site.watch(&link);
    inside.sees_more(&Value::Null);
    site.order(Order::Lock);
    inside.signal(rustix::process::Signal::STOP);
    drop(first);
    site.replace_relays();
    let _second = site.camera();
    let is_locked = || site.order_as("administer", None).is_ok_and(|it| it.locked);
    eventually("the lock is back", is_locked);
    assert_eq!(site.knock(&link), Err(Reason::Locked));
    inside.signal(rustix::process::Signal::CONT);
    inside.goes_on();

    let mut outside = site.watch(&link);
    let (mut guide, mut knocker) =
        (lock(&site.cluster.members()[0], hello(&site.keys, "guide")), None);
    eventually("the guide finds who knocks", || {
        std::thread::sleep(Duration::from_millis(250));
        guide.send(0, &serde_json::to_vec(&Message::FindSeats(SeatQuery::default())).unwrap());
        let seats = guide.join(&Message::Gauge, |message| match message {
            Message::SeatPage(page) => Some(page.seats),
            Message::Estimate { .. } => Some(Vec::new()),
            _ => None,
        });
        knocker = seats.into_iter().find(|seat| seat.state == SeatState::Knocking);
        knocker.is_some()
    });
    assert_eq!(outside.sees_now()["frames"], 0);
    let (participant, ruling) = (knocker.unwrap().id, Ruling::Admitted);
    guide.send(0, &serde_json::to_vec(&Message::Rule { participant, ruling, turn: None }).unwrap());
    outside.goes_on();
}

#[test]
fn a_call_starts_admits_and_is_locked_while_the_catalog_is_down() {
    let mut site = Site::new();
    site.cluster.stop_catalog();
    let (_camera, link) = (site.camera(), token(&site.keys, "watch"));
    let mut viewer = site.watch(&link);
    viewer.sees_more(&Value::Null);
    let state = site.order_as("administer", Some(Order::Lock)).unwrap();
    assert_eq!(state, CallState { locked: true, pending: true, ..CallState::default() });
    assert_eq!(site.knock(&link), Err(Reason::Locked));
    site.cluster.start_catalog().unwrap();
    site.order(Order::Lock);
    viewer.goes_on();
}

#[test]
fn an_ended_call_takes_no_camera_and_no_viewer_until_its_owner_opens_it() {
    let mut site = Site::new();
    let (mut first, link) = (site.camera(), token(&site.keys, "watch"));
    let mut viewer = site.watch(&link);
    viewer.sees_more(&Value::Null);
    site.order(Order::End);
    assert!(viewer.succeeds() && first.succeeds());
    site.replace_relays();
    let mut retrying = site.camera();
    eventually("the camera is refused", || retrying.child.try_wait().unwrap().is_some());
    assert_eq!(site.knock(&link), Err(Reason::Ended));
    let refusal = site.order_as("guide", Some(Order::Open)).unwrap_err();
    assert!(refusal.to_string().contains("administer"), "{refusal}");
    site.order(Order::Open);
    let _next = site.camera();
    site.watch(&link).sees_more(&Value::Null);
}

#[test]
fn a_replaced_link_keeps_its_viewer_and_a_revoked_one_does_not() {
    let site = Site::new();
    let (_camera, link) = (site.camera(), token(&site.keys, "watch"));
    let mut viewer = site.watch(&link);
    viewer.sees_more(&Value::Null);
    site.add_to_keys(&format!("replaced {link}"));
    eventually("the link admits nobody", || site.knock(&link) == Err(Reason::Denied));
    viewer.goes_on();
    site.add_to_keys(&format!("revoked {link}"));
    assert!(!viewer.succeeds());
}

#[test]
fn a_ticket_does_not_carry_an_expired_token_into_the_next_visit_though_all_relays_are_replaced() {
    const GAP: Duration = Duration::from_secs(5);
    let mut site = Site::with(&["--set", "room.next_take_time=3000ms"]);
    let (mut first, call) = (site.camera(), CALL.parse().unwrap());
    let (keys, mut admitted) = (Keys::load(&site.keys).unwrap(), None);
    eventually("a short token is admitted", || {
        let token = keys.issue(Some(&call), &[Right::Watch], GAP / 2);
        admitted = site.knock(&token).ok().map(|ticket| (Hello::new(&call, &token), Some(ticket)));
        admitted.is_some()
    });
    let (hello, ticket) = admitted.unwrap();
    let join = Message::Join { hello, ticket };
    let refusal = |site: &Site| {
        Fallback::open(&site.cluster.members()[0].endpoint(0)).join(
            &join,
            |message| match message {
                Message::Welcome { .. } => Some(None),
                Message::Refused(refusal) => Some(Some(refusal.reason)),
                _ => None,
            },
        )
    };
    std::thread::sleep(GAP);
    assert_eq!(refusal(&site), None, "the ticket outlives its token during the visit");

    first.signal(rustix::process::Signal::TERM);
    assert!(first.succeeds());
    // The order changes nothing, and is confirmed once the catalog has all that the relays know.
    site.order(Order::Unlock);
    site.replace_relays();
    std::thread::sleep(GAP);
    let _second = site.camera();
    site.watch(&token(&site.keys, "watch")).sees_more(&Value::Null);
    eventually("the ticket is void", || refusal(&site) == Some(Reason::Denied));
}

#[test]
fn a_relay_carries_out_no_order_that_its_client_has_stopped_waiting_for() {
    let site = Site::new();
    let token = token(&site.keys, "administer");
    let client = Client { trust: Trust::loopback(), token, timeout: TIMEOUT };
    let (runtime, relay) = (tokio::runtime::Runtime::new().unwrap(), site.cluster.http(0));
    // The request of a client whose time ran out while the relay was paused.
    let date = client.get_blocking(relay, "/clock").unwrap();
    let late = format!("/calls/{CALL}/unlock?before={}", date.trim());
    site.order(Order::Lock);
    let answer = runtime.block_on(client.request(relay, axum::http::Method::POST, &late));
    assert!(site.order_as("administer", None).unwrap().locked, "the lock is undone");
    assert!(answer.unwrap_err().to_string().contains("too late"));
    Process::start(&format!("call {CALL} unlock --http {relay} --token={}", client.token)).line();
    assert!(!site.order_as("administer", None).unwrap().locked);
}
