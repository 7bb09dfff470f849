//! The stand-in for QUIC must cost what QUIC costs, and be as silent as it is.

use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::Message;

use super::host::Host;
use super::packet::{Address, Packet};

const ONE_WAY: TimeDelta = TimeDelta::ms(20);

/// Notes each event with the millisecond at which it came.
#[derive(Default)]
struct Diary(Vec<(i64, String)>);

impl Machine for Diary {
    fn handle(&mut self, now: Time, _: ConnId, event: Event<'_>, _: &mut dyn Net) {
        self.0.push((now.0 / 1000, format!("{event:?}")));
    }

    fn wake(&mut self, _: Time, _: &mut dyn Net) {}

    fn deadline(&self) -> Time {
        Time::NEVER
    }
}

struct Pair {
    hosts: [Host<Diary>; 2],
    conn: ConnId,
    flying: Vec<Packet>,
    now: Time,
}

impl Pair {
    fn dial() -> Self {
        let address = |host| Address { host, port: 0 };
        let mut hosts = [0, 1].map(|host| Host::new(address(host), Diary::default()));
        let conn = hosts[0].endpoint.dial(address(1).into());
        Self { hosts, conn, flying: Vec::new(), now: Time(0) }
    }

    fn send(&mut self, message: Message) {
        self.hosts[0].act(self.now, |_, _, net| net.send(self.conn, message));
    }

    fn run(&mut self, ms: i64, mut lost: impl FnMut() -> bool) {
        for _ in 0..ms {
            self.now += TimeDelta::ms(1);
            for packet in self.flying.extract_if(.., |packet| packet.at < self.now) {
                self.hosts[packet.to.host as usize].receive(packet);
            }
            for host in &mut self.hosts {
                host.run_until(self.now);
                let sent = host.endpoint.sent.drain(..).filter(|_| !lost());
                self.flying.extend(sent.map(|packet| Packet { at: packet.at + ONE_WAY, ..packet }));
            }
        }
    }

    fn times(&self, host: usize) -> Vec<i64> {
        self.hosts[host].machine.0.iter().map(|&(ms, _)| ms).collect()
    }
}

fn numbered(number: u16) -> Message {
    Message::Turns { sharp_ms: vec![number; 400] }
}

#[test]
fn a_first_message_arrives_after_one_and_a_half_round_trips() {
    let mut pair = Pair::dial();
    pair.send(numbered(1));
    pair.run(30_000, || false);
    assert_eq!([pair.times(0), pair.times(1)], [vec![40], vec![60, 60]]);
}

#[test]
fn messages_outlast_heavy_loss_in_order_and_a_close_follows_them() {
    let (mut pair, mut rng) = (Pair::dial(), fastrand::Rng::with_seed(3));
    (0..200).for_each(|number| pair.send(numbered(number)));
    pair.run(9000, || rng.f64() < 0.3);
    pair.send(numbered(200));
    pair.hosts[0].endpoint.close(pair.conn);
    pair.run(100, || false);
    let messages = (0..=200).map(|number| Event::Message(numbered(number)));
    let expected = [Event::Opened].into_iter().chain(messages).chain([Event::Closed]);
    let heard = pair.hosts[1].machine.0.iter().map(|(_, event)| event.clone());
    assert!(heard.eq(expected.map(|event| format!("{event:?}"))));
    assert!(pair.times(1)[200] > 200, "loss must cost time");
}

#[test]
fn a_restarted_peer_is_silent_until_the_connection_times_out() {
    let mut pair = Pair::dial();
    pair.run(100, || false);
    pair.hosts[1].replace(pair.now, Diary::default());
    pair.send(numbered(1));
    pair.run(32_000, || false);
    assert!(pair.times(1).is_empty());
    assert!(matches!(pair.times(0)[..], [40, 30_080..30_340]), "{:?}", pair.times(0));
}
