//! What viewers that keep restarting cost a relay, beside honest ones. This is a measurement:
//! `cargo test --release -p panorelay --test cluster restarts -- --ignored --nocapture`

use std::net::SocketAddr;
use std::time::Duration;

use panorelay_client::viewer::{Config, Viewer};
use panorelay_node::clock;
use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::sphere::Gaze;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{Datagram, Message, Start};

use crate::live_call::{CALL, LiveCall, Puppet};

const VIEWERS: u32 = 30;
const DURATION: TimeDelta = TimeDelta::ms(10_000);
/// As often as a relay allows.
const RESTART_INTERVAL: TimeDelta = TimeDelta::ms(200);

/// A viewer. If it is hostile, its reports start anew with another field of view each time.
struct Client {
    viewer: Viewer,
    hostile: Option<u32>,
}

/// Rewrites reports to carry the start with this count, if any.
struct Restarting<'a>(&'a mut dyn Net, Option<u32>);

impl Net for Restarting<'_> {
    fn dial(&mut self, address: SocketAddr) -> ConnId {
        self.0.dial(address)
    }
    fn close(&mut self, conn: ConnId) {
        self.0.close(conn);
    }
    fn send(&mut self, conn: ConnId, message: Message) {
        self.0.send(conn, message);
    }
    fn send_datagram(&mut self, conn: ConnId, mut datagram: Datagram<'_>) {
        if let (Datagram::Report(report), Some(count)) = (&mut datagram, self.1) {
            report.start = Some(Start { count, ..Start::default() });
            report.view.fov_deg = [count % 32, count / 32 % 32].map(|step| 10 + 5 * step as u8);
        }
        self.0.send_datagram(conn, datagram);
    }
    fn max_datagram(&self, conn: ConnId) -> usize {
        self.0.max_datagram(conn)
    }
}

impl Machine for Client {
    fn handle(&mut self, now: Time, conn: ConnId, event: Event<'_>, net: &mut dyn Net) {
        self.viewer.handle(now, conn, event, net);
    }
    fn wake(&mut self, now: Time, net: &mut dyn Net) {
        let step = (now.0 / RESTART_INTERVAL.0) as u32;
        let count = self.hostile.map(|index| step.wrapping_mul(VIEWERS).wrapping_add(index));
        self.viewer.wake(now, &mut Restarting(net, count));
    }
    fn deadline(&self) -> Time {
        self.viewer.deadline()
    }
}

/// The share of a core that one relay spends on a small call with these viewers.
fn relay_load(are_hostile: bool) -> f64 {
    let live = LiveCall::new(1);
    let client = |index: u32| {
        let call = CALL.parse().unwrap();
        let config = Config::new(live.cluster.entries(), call, String::new(), index.into());
        let viewer = Viewer::new(clock::now(), config);
        Puppet::new(Client { viewer, hostile: are_hostile.then_some(index) })
    };
    let mut clients: Vec<_> = (0..VIEWERS).map(client).collect();
    let (start, before) = (clock::now(), cpu_s(live.cluster.pid(0)));
    while clock::now() - start < DURATION {
        let yaw_deg = 30.0 * (clock::now() - start).as_secs() as f32;
        for client in &mut clients {
            let viewer = &mut client.host.machine_mut().viewer;
            viewer.look(clock::now(), Gaze::new(yaw_deg, 0.0));
            viewer.outputs().for_each(drop);
            client.turn();
        }
        std::thread::sleep(Duration::from_millis(15));
    }
    assert_eq!(live.viewers(), VIEWERS as usize);
    (cpu_s(live.cluster.pid(0)) - before) / DURATION.as_secs()
}

/// The time that a process's threads have run, from the first field of their `schedstat`.
fn cpu_s(pid: u32) -> f64 {
    let mut total_ns = 0.0;
    for thread in std::fs::read_dir(format!("/proc/{pid}/task")).unwrap() {
        let text = std::fs::read_to_string(thread.unwrap().path().join("schedstat")).unwrap();
        total_ns += text.split(' ').next().unwrap().parse::<f64>().unwrap();
    }
    total_ns / 1e9
}

#[test]
#[ignore = "a measurement"]
fn restarts_cost_a_relay_about_what_honest_viewers_do() {
    for _ in 0..3 {
        let [honest, hostile] = [false, true].map(|are_hostile| 100.0 * relay_load(are_hostile));
        println!("honest viewers: {honest:.1}% of a core; restarting viewers: {hostile:.1}%");
    }
}
