//! One connection on a real socket. Its task runs only when a test lets it.

use std::io::{Read, Write};

use super::*;
use crate::testing::registry;

/// A message in one chunk.
fn message(kind: u8, body: &[u8]) -> Vec<u8> {
    [&[4, 0, 0, 0, 0, 0, body.len() as u8, kind, 1, 0, 0, 0], body].concat()
}

fn pictures(count: usize) -> Vec<u8> {
    message(9, &[0x27; 100]).repeat(count)
}

struct Camera {
    socket: std::net::TcpStream,
    registry: Arc<Registry>,
    task: tokio::task::JoinHandle<io::Result<()>>,
}

impl Camera {
    async fn connect() -> Self {
        let (registry, key) = registry();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut socket = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (stream, peer) = listener.accept().await.unwrap();
        let permit = Room::new(1).enter(peer.ip()).unwrap();
        let client = Client { registry: registry.clone(), whip: Router::new(), peer, permit };
        let task = tokio::spawn(client.serve(stream, None));
        let publish =
            [b"\x02\0\x07publish", &[0; 9][..], &[5, 2, 0, key.len() as u8], key.as_bytes()];
        socket
            .write_all(&[vec![3; 1 + 2 * 1536], message(20, &publish.concat())].concat())
            .unwrap();
        socket.set_nonblocking(true).unwrap();
        let mut camera = Self { socket, registry, task };
        camera.hear(b"Publish.Start").await;
        camera
    }

    async fn hear(&mut self, words: &[u8]) {
        let mut heard = Vec::new();
        while !heard.windows(words.len()).any(|it| it == words) {
            tokio::task::yield_now().await;
            let _ = self.socket.read_to_end(&mut heard);
        }
    }

    /// How many pictures the call has been given, once the connection has ended.
    async fn passed_on(self, hangs_up: bool) -> usize {
        let _socket = Some(self.socket).filter(|_| !hangs_up);
        let _ = self.task.await.unwrap();
        let connection = self.registry.next_connection(&"site".parse().unwrap(), Duration::ZERO);
        let count = move || connection.unwrap().read_to_end().len();
        assert!(self.registry.losses().is_empty());
        tokio::task::spawn_blocking(count).await.unwrap() / 115
    }
}

#[tokio::test]
async fn a_drain_takes_what_a_camera_sends_until_it_knows() {
    for hangs_up in [true, false] {
        let mut camera = Camera::connect().await;
        camera.registry.hand_over();
        camera.hear(b"Publish.Denied").await;
        camera.socket.write_all(&pictures(10)).unwrap();
        assert_eq!(camera.passed_on(hangs_up).await, 10);
    }
}

#[tokio::test]
async fn a_camera_that_has_finished_ends_its_stream_and_is_left_to_hang_up() {
    let mut camera = Camera::connect().await;
    let end = message(20, &[&b"\x02\0\x0cdeleteStream"[..], &[0; 9]].concat());
    camera.socket.write_all(&[pictures(3), end].concat()).unwrap();
    let connection = camera.registry.next_connection(&"site".parse().unwrap(), Duration::ZERO);
    let began = Instant::now();
    let count = move || connection.unwrap().read_to_end().len();
    assert_eq!(tokio::task::spawn_blocking(count).await.unwrap() / 115, 3);
    assert!(!camera.task.is_finished() || began.elapsed() >= LINGER);
    assert_eq!(problem(&camera.registry), None);
}

fn problem(registry: &Registry) -> Option<String> {
    registry.status().calls.into_values().find_map(|it| it.problem)
}

#[tokio::test]
async fn a_connection_that_ends_without_a_goodbye_is_named_and_all_that_came_is_read() {
    for is_reset in [false, true] {
        let mut camera = Camera::connect().await;
        let registry = camera.registry.clone();
        camera.socket.write_all(&pictures(10)).unwrap();
        SockRef::from(&camera.socket).set_linger(is_reset.then_some(Duration::ZERO)).unwrap();
        assert_eq!(camera.passed_on(true).await, 10);
        assert_eq!(problem(&registry).as_deref(), Some(crate::connection::BROKEN_OFF));
    }
}

#[tokio::test]
async fn what_a_camera_sent_before_it_hung_up_is_read_though_it_cannot_be_acknowledged() {
    let sent = [vec![3; 1 + 2 * 1536], pictures(10)].concat();
    let (gone, _) = tokio::io::duplex(1);
    let (stream, mut session) = (tokio::io::join(&sent[..], gone), Session::default());
    session.accept();
    let mut wire = Wire { stream, session, buffer: vec![0; 100] };
    for _ in 0..10 {
        assert!(matches!(wire.next().await, Ok(Event::Flv(_))));
    }
}
