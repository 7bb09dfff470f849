//! Whom a client believes.

use panorelay_node::tls::{Identity, Trust, self_signed_pem};
use panorelay_proto::units::TimeDelta;

use super::PATH;
use crate::world::{ONE_WAY, World};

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
