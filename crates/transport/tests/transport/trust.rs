//! Whom a client believes.

use panorelay_transport::tls::{Identity, Trust, self_signed_pem};
use panorelay_proto::member::{Endpoint, RelayId, Web};
use panorelay_proto::units::TimeDelta;
use panorelay_proto::wire::Message;

use super::PATH;
use crate::world::{ONE_WAY, SERVER, World};

/// An address that is set aside for documentation. No packet of these tests reaches a socket.
const FAR: &str = "192.0.2.1:1";
const NEAR: &str = "127.0.0.1:1";

fn believes(trust: Trust, identity: &Identity, address: &str) -> bool {
    let mut world = World::new(PATH, identity.clone(), address);
    let (client, conn) = world.dial(trust);
    world.run(TimeDelta::ms(500));
    assert_ne!(
        world.probe(client).opened.contains(&conn),
        world.probe(client).closed.contains(&conn)
    );
    world.probe(client).opened.contains(&conn)
}

fn pinning(identity: &Identity) -> Trust {
    let trust = Trust::loopback();
    trust.pin([identity.fingerprint().to_string().parse().unwrap()]);
    trust
}

#[test]
fn an_unknown_certificate_is_believed_only_on_loopback() {
    assert!(believes(Trust::loopback(), &Identity::self_signed(), NEAR));
    assert!(!believes(Trust::loopback(), &Identity::self_signed(), FAR));
}

#[test]
fn a_pin_admits_its_certificate_and_no_other() {
    let (identity, other) = (Identity::self_signed(), Identity::self_signed());
    let trust = pinning(&identity);
    assert!(believes(trust.clone(), &identity, FAR));
    assert!(!believes(trust.clone(), &other, NEAR));
    identity.replace(&other);
    assert!(!believes(trust, &identity, FAR));
    assert!(believes(pinning(&other), &identity, FAR));
}

/// Candidates that name one relay, with this certificate.
fn naming(identity: &Identity) -> Message {
    let certificate_hash = Some(identity.fingerprint().to_string());
    let web = Some(Web { certificate_hash, ..Web::default() });
    let address = FAR.parse().unwrap();
    let endpoint = Endpoint { relay: RelayId(1), address, shard: None, recorder_port: 0, web, unheard: false, same_zone: false };
    Message::Candidates { endpoints: vec![endpoint], zones: Vec::new() }
}

/// Has the client dial a relay that is `speaker`, and that names `named` if it gets the chance.
fn hear(trust: &Trust, speaker: &Identity, named: &Identity) {
    let mut world = World::new(PATH, speaker.clone(), NEAR);
    let (client, conn) = world.dial(trust.clone());
    world.act(client, |net| net.send(conn, Message::Gauge));
    world.run(TimeDelta::ms(500));
    for conn in world.probe(SERVER).opened.clone() {
        world.act(SERVER, |net| net.send(conn, naming(named)));
    }
    world.run(TimeDelta::ms(500));
}

#[test]
fn a_pinned_relay_vouches_for_one_that_was_wiped_and_a_stranger_for_nobody() {
    let [pinned, wiped, stranger] = [(); 3].map(|()| Identity::self_signed());
    let trust = pinning(&pinned);
    hear(&trust, &stranger, &wiped);
    assert!(!believes(trust.clone(), &wiped, FAR));
    hear(&trust, &pinned, &wiped);
    assert!(believes(trust.clone(), &wiped, FAR));
    assert!(believes(trust.clone(), &pinned, FAR));
    assert!(!believes(trust, &stranger, FAR));

    let unpinned = Trust::loopback();
    hear(&unpinned, &stranger, &stranger);
    assert!(!believes(unpinned, &stranger, FAR));
}

#[test]
fn a_relay_believes_no_certificate_that_a_client_names() {
    let [own, stranger] = [(); 2].map(|()| Identity::self_signed());
    let trust = pinning(&own);
    let mut world = World::trusting(PATH, own, NEAR, trust.clone());
    let (client, conn) = world.dial(Trust::loopback());
    world.act(client, |net| net.send(conn, naming(&stranger)));
    world.run(TimeDelta::ms(500));
    assert_eq!(world.probe(SERVER).messages.len(), 1);
    assert!(!believes(trust, &stranger, FAR));
}

#[test]
fn a_root_vouches_only_for_the_name_that_it_signed() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, self_signed_pem()).unwrap();
    let identity = Identity::load(file.path(), file.path()).unwrap();
    let roots = |name| Trust::roots(name, Some(file.path())).unwrap();
    assert!(believes(roots("localhost"), &identity, FAR));
    assert!(!believes(roots("relay.example"), &identity, FAR));
    assert!(!believes(roots("localhost"), &Identity::self_signed(), NEAR));
}

#[test]
fn a_native_handshake_takes_one_round_trip() {
    let mut world = World::new(PATH, Identity::self_signed(), NEAR);
    let (client, conn) = world.dial(Trust::loopback());
    world.run(ONE_WAY * 3.0);
    assert_eq!(world.probe(client).opened, [conn]);
}
