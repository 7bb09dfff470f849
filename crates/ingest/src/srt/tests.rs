//! The listener on a real socket, and the receiver in virtual time.

use std::net::SocketAddr;
use std::time::Duration;

use srt_protocol::packet::SeqNumber;
use srt_protocol::settings::{DataEncryption, KeySettings, KeySize, StreamEncryptionKeys};

use super::receiver::Receiver;
use super::wire::{ACK, ACK_ACK, FLAG, HANDSHAKE, NAK, SHUTDOWN, packet, word};
use super::*;
use crate::registry::{Protocol, Registry};
use crate::testing::registry;

/// Only a test that fails waits this long.
const PATIENCE: Duration = Duration::from_secs(60);
const FIRST: u32 = 1000;

struct Listener {
    address: SocketAddr,
    registry: Arc<Registry>,
    handshakes: Arc<Handshakes>,
    key: String,
    runtime: Option<tokio::runtime::Runtime>,
}

impl Listener {
    /// With one thread, and one place for a caller that has shown no key.
    fn start() -> Self {
        Self::of(registry())
    }

    fn of((registry, key): (Arc<Registry>, String)) -> Self {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).enable_all().build().unwrap();
        // On Linux all of 127/8 is this machine's, and an answer would by default leave from 127.0.0.1.
        let socket = std::net::UdpSocket::bind("0.0.0.0:0").unwrap();
        let host = if cfg!(target_os = "linux") { 2 } else { 1 };
        let address = ([127, 0, 0, host], socket.local_addr().unwrap().port()).into();
        let socket = runtime.block_on(async { crate::udp::prepare(socket) }).unwrap();
        let handshakes = Arc::new(Handshakes::new(registry.clone()));
        runtime.spawn(listen(socket.into(), handshakes.clone(), Room::new(1), |_, _| ()));
        Self { address, registry, handshakes, key, runtime: Some(runtime) }
    }

    fn caller(&self) -> Caller {
        let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.connect(self.address).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        Caller { socket, key: self.key.clone(), latency_ms: 120 }
    }

    /// All that the newest connection passes on, until it ends.
    fn stream(&self) -> Vec<u8> {
        let connection = self.registry.next_connection(&"site".parse().unwrap(), PATIENCE);
        connection.unwrap().read_to_end()
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        // A task that spins would never let the runtime end.
        self.runtime.take().unwrap().shutdown_background();
    }
}

struct Caller {
    socket: std::net::UdpSocket,
    key: String,
    latency_ms: u32,
}

impl Caller {
    fn send(&self, packet: &[u8]) {
        self.socket.send(packet).unwrap();
    }

    fn next(&self, kind: u32) -> Vec<u8> {
        let (mut buffer, began) = ([0; 1500], Instant::now());
        while began.elapsed() < PATIENCE {
            let len = self.socket.recv(&mut buffer).expect("the listener answers");
            if word(&buffer, 0) == Some(kind) {
                return buffer[..len].into();
            }
        }
        panic!("the listener does not answer")
    }

    fn shake(id: u32, [version, flags, kind]: [u32; 3], cookie: u32) -> Vec<u8> {
        let words = [HANDSHAKE, 0, 0, 0, version, flags, FIRST, 1500, 8192, kind, id, cookie];
        packet(words.into_iter().chain([0; 4]))
    }

    fn induction(&self, id: u32) -> u32 {
        self.send(&Self::shake(id, [4, 2, 1], 0));
        word(&self.next(HANDSHAKE), 11).unwrap()
    }

    fn conclusion(&self, id: u32, cookie: u32) -> Vec<u8> {
        let mut name = self.key.clone().into_bytes();
        name.resize(name.len().next_multiple_of(4), 0);
        let name: Vec<_> = name.as_chunks().0.iter().map(|it| u32::from_le_bytes(*it)).collect();
        let latencies = self.latency_ms << 16 | self.latency_ms;
        let extensions = [1 << 16 | 3, 0x10501, 0x3F, latencies, 5 << 16 | name.len() as u32];
        [Self::shake(id, [5, 5, u32::MAX], cookie), packet(extensions), packet(name)].concat()
    }

    /// The listener's socket ID.
    fn connect(&self, id: u32) -> u32 {
        self.send(&self.conclusion(id, self.induction(id)));
        let answer = self.next(HANDSHAKE);
        assert_eq!([word(&answer, 3), word(&answer, 9)], [Some(id), Some(u32::MAX)]);
        word(&answer, 10).unwrap()
    }

    /// Sends one packet of data, and hangs up once that is acknowledged.
    fn say(&self, to: u32, text: &[u8; 4]) {
        self.send(&data(FIRST, 0, to, u32::from_be_bytes(*text)));
        while word(&self.next(ACK), 4) != Some(FIRST + 1) {}
        self.send(&packet([SHUTDOWN, 0, 0, to, 0]));
    }
}

fn data(number: u32, timestamp: u32, to: u32, payload: u32) -> Vec<u8> {
    packet([number, 0xC000_0001, timestamp, to, payload])
}

#[test]
fn packets_that_only_a_sender_should_get_cost_nothing() {
    let listener = Listener::start();
    let caller = listener.caller();
    let to = caller.connect(7);
    // As a NAK, that is 180 ranges of 2^32 packets.
    for kind in [3, 2, 4, 7, 8, 0x7FFF] {
        let ranges = [[FLAG | 1000, 999]; 180].into_iter().flatten();
        caller.send(&packet([FLAG | kind << 16, 0, 0, to].into_iter().chain(ranges)));
    }
    caller.say(to, b"here");
    assert_eq!(listener.stream(), b"here");
}

#[test]
fn a_drain_takes_what_a_camera_sends_until_it_knows() {
    let listener = Listener::start();
    let caller = listener.caller();
    let to = caller.connect(7);
    listener.registry.hand_over();
    caller.next(SHUTDOWN);
    caller.send(&data(FIRST, 0, to, u32::from_be_bytes(*b"last")));
    assert_eq!(listener.stream(), b"last");
}

#[test]
fn a_conclusion_is_answered_again_and_a_new_one_from_that_port_wins() {
    let listener = Listener::start();
    let caller = listener.caller();
    let conclusion = caller.conclusion(7, caller.induction(7));
    let answers = [(); 2].map(|()| {
        caller.send(&conclusion);
        caller.next(HANDSHAKE)
    });
    assert_eq!(answers[0], answers[1]);
    assert_eq!(listener.registry.status().connections["srt"], 1);
    caller.say(caller.connect(8), b"anew");
    assert_eq!(listener.stream(), b"anew");
}

#[test]
fn strangers_who_read_no_answer_take_no_place() {
    let listener = Listener::start();
    let caller = listener.caller();
    let strangers = [(); 8].map(|()| listener.caller());
    // They come first, or the caller would have the one place already.
    for stranger in &strangers {
        stranger.send(&[0x80, 0]);
        stranger.send(&Caller::shake(7, [4, 2, 1], 0));
    }
    let cookie = caller.induction(7);
    strangers.iter().for_each(|stranger| stranger.send(&stranger.conclusion(7, cookie)));
    caller.say(caller.connect(7), b"here");
    assert_eq!(listener.stream(), b"here");
    assert_eq!(listener.registry.status().connections["srt"], 1);
}

#[test]
fn a_clean_link_has_room_for_any_number_of_packets_within_its_latency() {
    const PACKETS: u32 = 10_000;
    let listener = Listener::start();
    let caller = Caller { latency_ms: 65_000, ..listener.caller() };
    let to = caller.connect(7);
    // Few enough at a time for any socket's buffer.
    for end in (100..=PACKETS).step_by(100) {
        (end - 100..end).for_each(|nth| caller.send(&data(FIRST + nth, 0, to, nth)));
        let mut acks = std::iter::repeat_with(|| caller.next(ACK));
        let ack = acks.find(|ack| word(ack, 4) == Some(FIRST + end)).unwrap();
        // A light ACK does not say.
        assert!(word(&ack, 7).is_none_or(|room| room >= 4096), "the sender is held back at {end}");
    }
    caller.send(&packet([SHUTDOWN, 0, 0, to, 0]));
    assert!(listener.stream() == packet(0..PACKETS));
}

/// Sends `per_ms` packets each millisecond over a link of 20 ms each way, on which the `nth` packet is
/// lost if `is_lost(nth, its age in ms)`.
/// Sequence numbers and timestamps both wrap in the first second.
/// Returns how many payloads came out, which must be in order.
fn transfer(
    packets: u32,
    per_ms: u32,
    latency: Duration,
    is_lost: impl Fn(u32, u32) -> bool,
) -> u32 {
    let (start, first) = (Instant::now(), FLAG - 500);
    let mut receiver = Receiver::new(start, 7, SeqNumber::new_truncate(first), latency);
    let (mut link, mut passed) = (std::collections::VecDeque::new(), 0);
    for ms in 0..packets / per_ms + 4500 {
        let now = start + Duration::from_millis(ms.into());
        let mut wanted: Vec<_> = (ms * per_ms..packets.min((ms + 1) * per_ms)).collect();
        receiver.tick(now);
        while let Some(answer) = receiver.packet() {
            let mut numbers = (4..).map_while(|nth| word(&answer, nth));
            match word(&answer, 0).unwrap() {
                ACK => {
                    assert!(word(&answer, 7) >= Some(8192), "the sender is held back");
                    link.push_back((
                        ms + 40,
                        packet([ACK_ACK, word(&answer, 1).unwrap(), 0, 1, 0]),
                    ));
                }
                NAK => {
                    while let Some(from) = numbers.next() {
                        let to = if from >= FLAG { numbers.next().unwrap() } else { from };
                        let [from, to] = [from, to].map(|it| it.wrapping_sub(first) % FLAG);
                        wanted.extend(from..=to);
                    }
                }
                _ => {}
            }
        }
        for nth in wanted {
            if !is_lost(nth, ms - nth / per_ms) {
                let timestamp = (nth / per_ms * 1000).wrapping_sub(300_000);
                link.push_back((ms + 40, data((first + nth) % FLAG, timestamp, 1, nth)));
            }
        }
        while let Some((_, packet)) = link.pop_front_if(|(due, _)| *due <= ms) {
            receiver.on_packet(now, packet.into());
        }
        while let Some((_, payload)) = receiver.payload(now) {
            assert_eq!(word(&payload, 0), Some(passed));
            passed += 1;
        }
    }
    passed
}

#[test]
fn a_long_latency_at_a_high_bitrate_loses_nothing() {
    // At 40 Mbit/s, the repair of one packet takes 3 s.
    let losses = |nth, age_ms| nth == 100 && age_ms < 3000;
    assert_eq!(transfer(24_000, 4, Duration::from_secs(4), losses), 24_000);
}

#[test]
fn losses_are_repaired_while_timestamps_and_sequence_numbers_wrap() {
    let losses = |nth, age_ms| nth % 50 < 3 && age_ms < 100;
    assert_eq!(transfer(2000, 1, Duration::from_millis(500), losses), 2000);
}

#[test]
fn what_waits_behind_a_gap_is_passed_on_when_the_connection_ends() {
    let now = Instant::now();
    let mut receiver = Receiver::new(now, 7, SeqNumber::new_truncate(FIRST), PATIENCE);
    receiver.on_packet(now, data(FIRST + 1, 0, 1, 9).into());
    assert_eq!(receiver.payload(now), None);
    receiver.close(now);
    assert_eq!(receiver.payload(now), Some((1, packet([9]).into())));
}

#[test]
fn packets_that_never_come_are_marked_in_the_stream_and_named_in_the_status() {
    let listener = Listener::start();
    let caller = listener.caller();
    let to = caller.connect(7);
    caller.send(&data(FIRST, 0, to, 1));
    caller.send(&data(FIRST + 21, 0, to, 2));
    caller.send(&packet([SHUTDOWN, 0, 0, to, 0]));
    assert_eq!(listener.stream(), [packet([1]), mpegts_loss_mark(80), packet([2])].concat());
    let problem = listener.registry.status().calls.into_values().find_map(|it| it.problem);
    assert!(problem.as_ref().is_some_and(|it| it.starts_with("20 of the camera's")), "{problem:?}");
}

#[test]
fn an_overheard_handshake_admits_nobody_and_plain_data_cannot_join_an_encrypted_stream() {
    let listener = Listener::start();
    let keys = StreamEncryptionKeys::new_random(KeySize::AES128);
    let (camera, to) = connect_encrypted(&listener, &keys).expect("the camera is admitted");
    assert!(connect_encrypted(&listener, &keys).is_none());

    camera.send(&data(FIRST, 0, to, u32::from_be_bytes(*b"fake")));
    let mut text = *b"real";
    keys.encrypt(DataEncryption::Even, SeqNumber::new_truncate(FIRST), &mut text).unwrap();
    camera.send(&packet([FIRST, 1 << 27, 0, to, u32::from_be_bytes(text)]));
    camera.send(&packet([SHUTDOWN, 0, 0, to, 0]));
    assert_eq!(listener.stream(), b"real");
}

#[test]
fn an_overheard_handshake_with_an_altered_salt_admits_nobody() {
    let (listener, keys) = (Listener::start(), StreamEncryptionKeys::new_random(KeySize::AES128));
    let _camera = connect_encrypted(&listener, &keys).expect("the camera is admitted");
    for at in [0, 7, 8, 15] {
        assert!(connect_salted(&listener, &keys, |salt| salt[at] ^= 1).is_none(), "byte {at}");
    }
}

/// A caller that has shown these keys, and the listener's socket ID, unless it is refused.
fn connect_encrypted(listener: &Listener, keys: &StreamEncryptionKeys) -> Option<(Caller, u32)> {
    connect_salted(listener, keys, |_| ())
}

fn connect_salted(
    listener: &Listener,
    keys: &StreamEncryptionKeys,
    alter: impl FnOnce(&mut [u8]),
) -> Option<(Caller, u32)> {
    let (id, passphrase) = crate::StreamKey::split(&listener.key);
    let (key_size, passphrase) = (KeySize::AES128, passphrase.to_owned().try_into().unwrap());
    let mut material = keys.wrap_with(&KeySettings { key_size, passphrase }).unwrap();
    alter(&mut material.salt);
    let caller = Caller { key: id.into(), ..listener.caller() };
    let mut conclusion = caller.conclusion(7, caller.induction(7));
    // The flag for key material, and then that: two keys for AES-CTR, and their salt.
    conclusion[23] |= 2;
    conclusion.extend(packet([3 << 16 | 18, 0x1220_2903, 0, 0x0200_0200, 0x0404]));
    caller.send(&[&conclusion[..], &material.salt, &material.wrapped_keys].concat());
    let answer = caller.next(HANDSHAKE);
    Some((caller, word(&answer, 10).filter(|_| word(&answer, 9) == Some(u32::MAX))?))
}

#[test]
fn an_overheard_handshake_admits_nobody_at_another_ingest() {
    let first = Listener::start();
    let second = Listener::of((first.registry.clone(), first.key.clone()));
    let seen = Arc::new(parking_lot::Mutex::new(std::collections::BTreeSet::new()));
    for listener in [&first, &second] {
        let seen = seen.clone();
        listener.handshakes.claim.get_or_init(|| {
            Box::new(move |call, salt| {
                Box::pin(std::future::ready(seen.lock().insert((call, salt))))
            })
        });
    }
    let [overheard, fresh] = [(); 2].map(|()| StreamEncryptionKeys::new_random(KeySize::AES128));
    assert!(connect_encrypted(&first, &overheard).is_some());
    assert!(connect_encrypted(&second, &fresh).is_some());
    assert!(connect_encrypted(&second, &overheard).is_none());
}

#[test]
fn a_handshake_that_nobody_vouches_for_replaces_no_camera_until_it_turns_out_to_be_new() {
    let clip = "-v error -f lavfi -i testsrc2=s=256x128:r=10:d=30 -c:v libx264 -g 2 -f mpegts -";
    let clip = std::process::Command::new("ffmpeg").args(clip.split(' ')).output().unwrap().stdout;
    for is_new in [false, true] {
        let listener = Listener::start();
        let (answer, answered) = tokio::sync::watch::channel(None);
        listener.handshakes.claim.get_or_init(|| {
            Box::new(move |_, _| {
                let mut answered = answered.clone();
                Box::pin(async move { answered.wait_for(Option::is_some).await.unwrap().unwrap() })
            })
        });
        let (call, peer) = ("site".parse().unwrap(), listener.address);
        let offer = crate::connection::Fit::Narrowed.into();
        let camera = listener.registry.admit(&listener.key, Protocol::Rtmp, peer, offer).unwrap();
        let keys = StreamEncryptionKeys::new_random(KeySize::AES128);
        let (caller, id) = connect_encrypted(&listener, &keys).expect("it is heard out");
        let mut pieces = (FIRST..).zip(clip.chunks(1316));
        let mut send_some = || {
            let (number, piece) = pieces.next().expect("the clip is long enough");
            let mut bytes = piece.to_vec();
            keys.encrypt(DataEncryption::Even, SeqNumber::new_truncate(number), &mut bytes)
                .unwrap();
            caller.send(&[packet([number, 1 << 27, 0, id]), bytes].concat());
            std::thread::sleep(Duration::from_millis(20));
        };
        (0..25).for_each(|_| send_some());
        assert!(!camera.closer.is_closed(), "it has replaced the camera on nobody's word");
        answer.send_replace(Some(is_new));
        if is_new {
            while !camera.closer.is_closed() {
                send_some();
            }
        } else {
            caller.next(SHUTDOWN);
            assert!(!camera.closer.is_closed() && listener.registry.is_running(&call));
        }
    }
}
