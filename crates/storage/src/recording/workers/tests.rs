use crossbeam_channel::Sender;
use panorelay_proto::recording::RecorderMessage;

use super::*;
use panorelay_transport::tls::{Identity, Trust};

const CONNECTIONS: usize = 9;
const MESSAGES: u32 = 200;

/// Sends back what it is sent, unless it has dialled. It tells of each end, with what came before it.
struct Echo {
    dialled: BTreeSet<ConnId>,
    heard: BTreeMap<ConnId, Vec<Message>>,
    ended: Sender<(ConnId, Vec<Message>)>,
}

impl Machine for Echo {
    fn handle(&mut self, _: Time, conn: ConnId, event: Event<'_>, net: &mut dyn Net) {
        let heard = self.heard.entry(conn).or_default();
        match event {
            Event::Message(message) if self.dialled.contains(&conn) => heard.push(message),
            Event::Message(message) => {
                assert!(heard.len() < MESSAGES as usize, "a closed connection has spoken");
                heard.push(message.clone());
                net.send(conn, message);
                if heard.len() == MESSAGES as usize {
                    net.close(conn);
                }
            }
            Event::Closed => self.ended.send((conn, heard.clone())).unwrap(),
            _ => {}
        }
    }

    fn wake(&mut self, _: Time, _: &mut dyn Net) {}

    fn deadline(&self) -> Time {
        Time::NEVER
    }
}

fn numbered(count: u32) -> impl Iterator<Item = Message> {
    (0..count).map(|end| RecorderMessage::Decided { start: 0, end }.into())
}

#[test]
fn connections_on_any_thread_keep_their_order_and_end_when_closed() {
    let (sender, ended) = crossbeam_channel::unbounded();
    let config = Config::server(Identity::self_signed(), Trust::loopback());
    let [(caller, _), (callee, address)] = [(); 2].map(|()| {
        let sockets = bind(([127, 0, 0, 1], 0).into(), 16).unwrap();
        let address = sockets[0].address().unwrap();
        let echo = Echo { dialled: BTreeSet::new(), heard: BTreeMap::new(), ended: sender.clone() };
        let runner = WithWorkers::start(echo, sockets, &config).unwrap();
        (runner.spawn("test", |now, all, net| all.exchange(now, net)).unwrap(), address)
    });
    let call = move |echo: &mut Echo, net: &mut dyn Net| {
        let conn = net.dial(address);
        echo.dialled.insert(conn);
        numbered(MESSAGES + 50).for_each(|message| net.send(conn, message));
    };
    (0..CONNECTIONS).for_each(|_| caller.act(move |_, all, net| all.act(net, call)).unwrap());

    let mut threads = BTreeSet::new();
    for (conn, heard) in ended.iter().take(CONNECTIONS) {
        assert_eq!(heard, Vec::from_iter(numbered(MESSAGES)));
        threads.insert(worker::thread_of(conn));
    }
    assert_eq!(threads.len(), if cfg!(target_os = "linux") { 3 } else { 1 });
    for end in [caller, callee] {
        assert!(end.ask(|_, all, _| all.open.is_empty() && all.strangers.is_empty()).unwrap());
    }
}

#[test]
fn a_worker_reads_nothing_after_a_strangers_first_message_until_it_is_told_to() {
    let config = Config::server(Identity::self_signed(), Trust::loopback());
    let (sender, events) = crossbeam_channel::unbounded();
    let [(caller, _), (callee, address)] = [1, 2].map(|thread| {
        let socket = Socket::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (address, sender) = (socket.address().unwrap(), sender.clone());
        let runner = Runner::new(socket, Host::new(&config, Worker::new(thread)), TICK).unwrap();
        let tell = move |_, worker: &mut Worker, net: &mut dyn Net| {
            let events = worker.report(net).into_iter().flat_map(|it| it.events);
            let spoken = events.filter(|(_, event)| matches!(event, Event::Message(_)));
            spoken.for_each(|(conn, _)| sender.send(conn).unwrap());
        };
        (runner.spawn("test", tell).unwrap(), address)
    });
    let actions = [Action::Dial(address)].into_iter().chain(numbered(3).map(Action::Send));
    let batch = actions.map(|action| (worker::dialled_id(1, 1), action)).collect();
    caller.act(|_, worker, net| worker.obey(batch, net)).unwrap();

    let conn = events.recv().unwrap();
    (0..3).for_each(|_| callee.ask(|_, _, _| ()).unwrap());
    assert!(events.is_empty());
    callee.act(move |_, worker, net| worker.obey(vec![(conn, Action::Resume)], net)).unwrap();
    assert_eq!(Vec::from_iter(events.iter().take(2)), [conn; 2]);
}

#[test]
fn a_second_relay_cannot_share_the_port() {
    let first = bind(([127, 0, 0, 1], 0).into(), 16).unwrap();
    let second = bind(first[0].address().unwrap(), 16);
    assert_eq!(second.err().map(|it| it.kind()), Some(io::ErrorKind::AddrInUse));
}
