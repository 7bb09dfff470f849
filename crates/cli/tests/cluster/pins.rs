//! Pinned certificates that change while a cluster runs.

use std::fs;
use std::process::Command;

use panorelay_node::http::Entry;
use panorelay_node::keys::Keys;
use panorelay_node::ports::reserve;
use panorelay_node::relay::write_members;
use panorelay_node::tls::{Identity, Trust};
use panorelay_proto::member::Member;
use tempfile::TempDir;

use crate::live_call::{PROGRAM, Process, ask, eventually};
use crate::pki::Authority;

fn pin(relay: &Member) -> &str {
    relay.web.as_ref().unwrap().certificate_hash.as_ref().unwrap()
}

#[test]
fn a_renewed_certificates_pin_is_handed_out() {
    let folder = TempDir::new().unwrap();
    let (authority, file) = (Authority::new(folder.path().join("ca")), folder.path().join("pem"));
    authority.sign("relay.test", &file);
    let roots = format!("--server-name relay.test --ca {}", authority.file.display());
    let (_relay, member) = Process::relay(&format!("{roots} --certificate {}", file.display()));
    authority.sign("relay.test", &file);
    let renewed = Identity::load(&file, &file).unwrap();
    eventually("browsers are told the new pin", || {
        let entry = ask(&member, "/entry", Trust::loopback()).unwrap();
        let web = serde_json::from_str::<Entry>(&entry).unwrap().endpoints.remove(0).web.unwrap();
        web.certificate_hash == Some(renewed.fingerprint().to_string())
            && web.public_key == renewed.public_key()
    });
}

#[test]
fn a_client_without_a_call_keeps_up_while_every_relay_gets_a_new_certificate() {
    let folder = TempDir::new().unwrap();
    let (root, list, key) =
        (folder.path().display(), folder.path().join("members"), Keys::generate());
    fs::write(&list, "").unwrap();
    fs::write(folder.path().join("keys"), &key).unwrap();
    let ports = [(); 2].map(|()| reserve(2).unwrap());
    let catalog = crate::live_call::founded(&folder.path().join("catalog"));
    let start = |id: usize| {
        let mut relay = Process::spawn(
            Command::new(PROGRAM).env("STATE_DIRECTORY", folder.path()),
            &format!(
                "relay --id {id} --port {} --http-port 0 --threads 1 --members {root}/members --keys {root}/keys {catalog}",
                ports[id]
            ),
        );
        let member: Member = serde_json::from_str(&relay.line()).unwrap();
        (Some(relay), member)
    };
    let mut relays = [0, 1].map(start);
    let trust = Trust::loopback();
    trust.pin(pin(&relays[0].1).parse());
    let (entry, keys) = (relays[0].1.endpoint(0).address, Keys::parse(&key).unwrap());
    panorelay_node::pins::follow(entry.into(), keys.into(), trust.clone()).unwrap();
    for id in [1, 0, 1] {
        relays[id].0 = None;
        relays[id] = start(id);
        assert!(ask(&relays[id].1, "/health", trust.clone()).is_err());
        write_members(&list, &relays.each_ref().map(|it| it.1.clone())).unwrap();
        eventually("it is believed", || ask(&relays[id].1, "/health", trust.clone()).is_ok());
    }
}
