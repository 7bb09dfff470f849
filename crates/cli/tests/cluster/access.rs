//! Tokens, keys and certificates, against running relays.

mod tokens;

use std::fs;
use std::process::Command;
use std::time::SystemTime;

use aws_lc_rs::hmac;
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;
use panorelay_node::http::Client;
use panorelay_node::keys::Keys;
use panorelay_node::local::Plan;
use panorelay_node::tls::{Identity, Trust};
use rustix::process::Signal;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::live_call::{
    CAMERA, LiveCall, PROGRAM, Process, TIMEOUT, ask, edge, entries, eventually,
};
use crate::pki::Authority;

/// A cluster with a key, which logs all that it can.
fn keyed(relays: usize) -> LiveCall {
    LiveCall::with(relays, |plan| Plan {
        keyed: true,
        arguments: vec!["--log=trace".into()],
        ..plan
    })
}

impl LiveCall {
    fn key(&self) -> String {
        fs::read_to_string(self.cluster.plan().keys_file().unwrap()).unwrap().trim().into()
    }

    fn token(&self, arguments: &str) -> String {
        let keys = self.cluster.plan().keys_file().unwrap();
        Process::start(&format!("token --keys {} {arguments}", keys.display())).line()
    }

    fn start_with(&self, command: &str, token: &str) -> Process {
        Process::start(&format!("{command} --relay {} --token {token}", entries(&self.cluster)))
    }

    /// Why a command is refused.
    fn refusal(&self, command: &str, token: &str) -> String {
        let arguments = format!("{command} --relay {} --token={token}", entries(&self.cluster));
        let output = Command::new(PROGRAM).args(arguments.split(' ')).output().unwrap();
        assert_eq!(output.status.code(), Some(1), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    }

    fn ask(&self, relay: usize, path: &str, token: &str) -> Result<String, String> {
        let client = Client { trust: Trust::loopback(), token: token.into(), timeout: TIMEOUT };
        client.get_blocking(self.cluster.http(relay), path).map_err(|error| error.to_string())
    }
}

/// A token made by hand from docs/guide/access.md, without the library that checks it.
fn by_hand(key: &str, call: &str, right: &str) -> String {
    let exp = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 3600;
    let parts = [json!({"alg": "HS256"}), json!({"call": call, "right": right, "exp": exp})];
    let text = parts.map(|part| BASE64.encode(part.to_string())).join(".");
    let signature = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key.as_bytes()), text.as_bytes());
    format!("{text}.{}", BASE64.encode(signature))
}

#[test]
fn a_token_opens_only_what_it_names_and_no_secret_is_logged() {
    let live = keyed(2);
    let (key, watch) = (live.key(), "watch --call hall --json --duration-s 30");
    let viewer = by_hand(&key, "hall", "watch");
    live.start_with(watch, &viewer).sees_more(&Value::Null);

    for (command, token, why) in [
        (watch, "", "asks for a token"),
        (watch, &by_hand(&key, "yard", "watch"), "not for this call"),
        (watch, &by_hand(&Keys::generate(), "hall", "watch"), "not signed with a key"),
        (watch, &by_hand(&key, "hall", "publish"), "right to watch"),
        (&format!("{CAMERA} --duration-s 30"), &viewer, "right to publish"),
        ("recording list hall", &viewer, "right to read"),
    ] {
        let said = live.refusal(command, token);
        assert!(said.contains(why), "{command}: {said}");
    }
    assert!(live.start_with("recording list hall", &by_hand(&key, "hall", "read")).succeeds());

    for path in ["/status", "/status/relay", "/metrics"] {
        for token in ["", &by_hand(&key, "*", "watch"), &by_hand(&key, "hall", "administer")] {
            assert!(live.ask(0, path, token).unwrap_err().contains("token"));
        }
        live.ask(0, path, &by_hand(&key, "*", "administer")).unwrap();
        live.ask(0, path, &live.token("--call * --right monitor")).unwrap();
    }
    for log in [0, 1].map(|relay| live.cluster.log(relay)) {
        // Every token starts so, and so does the JSON in it.
        assert!(log.contains("TRACE") && !log.contains(&key) && !log.contains("eyJ"));
    }
}

#[test]
fn tokens_that_have_expired_break_no_failover() {
    let mut live = keyed(3);
    let token = live.token("--call yard --right publish,watch --valid 6s");
    let publish = "publish --call yard --synthetic walk --top-mbps 6 --record";
    let mut camera = live.start_with(publish, &token);
    let mut viewer = live.start_with("watch --call yard --json", &token);
    viewer.goes_on();
    eventually("it expires", || live.ask(0, "/status", &token).unwrap_err().contains("expired"));
    assert!(live.refusal("watch --call yard --duration-s 30", &token).contains("expired"));

    // In the end neither has a connection left that it made with a good token.
    for victim in 0..3 {
        live.cluster.kill(victim).unwrap();
        assert_ne!(edge(&viewer.goes_on()), victim);
        live.cluster.restart(victim).unwrap();
    }
    camera.signal(Signal::INT);
    assert!(camera.succeeds(), "every frame is saved");
}

#[test]
fn a_key_is_replaced_without_a_restart_and_a_broken_file_changes_nothing() {
    let mut live = keyed(2);
    let (old, new, path) = (live.key(), Keys::generate(), live.cluster.plan().keys_file().unwrap());
    let (mut viewer, _) = live.watch();
    let all_say = |key: &str, good: bool| {
        let token = by_hand(key, "*", "monitor");
        eventually("keys reload", || {
            (0..2).all(|at| live.ask(at, "/metrics", &token).is_ok() == good)
        });
    };
    fs::write(&path, "too short").unwrap();
    eventually("it complains", || (0..2).all(|at| live.cluster.log(at).contains("line 1 is")));
    all_say(&old, true);
    fs::write(&path, format!("{new}\n{old}\n")).unwrap();
    all_say(&new, true);
    fs::write(&path, format!("{new}\n")).unwrap();
    all_say(&old, false);
    viewer.goes_on();

    // The relays link up again under the new key.
    live.cluster.restart(0).unwrap();
    let _camera = live.start("publish --call yard --synthetic walk --top-mbps 6");
    live.start("watch --call yard --json").sees_more(&Value::Null);
}

#[test]
fn a_relay_with_another_key_is_not_served() {
    let live = keyed(1);
    let stranger = Keys::parse(&Keys::generate()).unwrap();
    let token = panorelay_proto::access::Authority::peer_token(&stranger);
    assert!(live.ask(0, "/status/relay", &token).is_err());
    for token in [token, by_hand(&live.key(), "*", "peer")] {
        let link =
            json!({"type": "link", "version": 6, "call": "hall", "token": token, "relay": 9});
        assert!(live.first_answer(&link).contains("not signed with a key"));
    }
}

#[test]
fn a_renewed_certificate_is_shown_without_a_restart() {
    let folder = TempDir::new().unwrap();
    let (authority, file) = (Authority::new(folder.path().join("ca")), folder.path().join("pem"));
    authority.sign("relay.test", &file);
    let roots = format!("--server-name relay.test --ca {}", authority.file.display());
    let (_relay, member) =
        Process::relay(&format!("{roots} --name relay.test --certificate {}", file.display()));
    let believed = |trust| ask(&member, "/health", trust).is_ok();
    assert!(believed(Trust::roots("relay.test", Some(&authority.file)).unwrap()));
    assert!(!believed(Trust::roots("other.test", Some(&authority.file)).unwrap()));

    let cluster = format!("--relay {} {roots}", member.endpoint(0).address);
    let _camera = Process::start(&format!("{CAMERA} {cluster}"));
    let sharp = |seen: &Value| seen["sharp_frames"].as_u64() > Some(30);
    Process::start(&format!("watch --call hall --json {cluster}")).sees("it is sharp", sharp);

    authority.sign("relay.test", &file);
    let (renewed, pinned) =
        (Identity::load(&file, &file).unwrap().fingerprint(), Trust::loopback());
    pinned.pin([renewed]);
    eventually("HTTPS shows the new certificate", || believed(pinned.clone()));
    let pinning = format!("--relay {} --pin {renewed}", member.endpoint(0).address);
    Process::start(&format!("watch --call hall --json {pinning}")).sees("QUIC does too", sharp);
}

#[test]
fn a_chain_that_is_mended_around_the_same_certificate_is_shown_without_a_restart() {
    let folder = TempDir::new().unwrap();
    let (root, file) = (Authority::new(folder.path().join("ca")), folder.path().join("pem"));
    let intermediate = root.intermediate(folder.path().join("intermediate"));
    intermediate.sign("relay.test", &file);
    let roots = format!("--server-name relay.test --ca {}", root.file.display());
    let (_relay, member) =
        Process::relay(&format!("{roots} --name relay.test --certificate {}", file.display()));
    let believed =
        || ask(&member, "/health", Trust::roots("relay.test", Some(&root.file)).unwrap()).is_ok();
    assert!(!believed());

    let chain = [&file, &intermediate.file].map(|it| std::fs::read(it).unwrap());
    std::fs::write(&file, chain.concat()).unwrap();
    eventually("HTTPS shows the whole chain", believed);
}

#[test]
fn a_relay_that_signs_its_own_certificate_has_the_same_after_a_restart() {
    let folder = TempDir::new().unwrap();
    let recordings = folder.path().join("recordings");
    let catalog = crate::live_call::founded(&folder.path().join("catalog"));
    let start = || {
        let arguments = format!("--recordings {} {catalog}", recordings.display());
        let (_relay, member) = Process::relay(&arguments);
        member.web.unwrap().certificate_hash.unwrap()
    };
    let first = start();
    assert_eq!(start(), first);
    std::fs::write(recordings.join("self-signed.pem"), "damaged").unwrap();
    let second = start();
    assert!(second != first && start() == second);
}

#[test]
fn a_relay_that_records_nothing_keeps_its_certificate_too() {
    let folder = TempDir::new().unwrap();
    let keys = folder.path().join("keys");
    std::fs::write(&keys, Keys::generate()).unwrap();
    let ports = "--listen 0.0.0.0 --advertise 127.0.0.1 --port 0 --http-port 0 --threads 1";
    let catalog = crate::live_call::founded(&folder.path().join("catalog"));
    let start = || {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_panorelay"));
        command.env("STATE_DIRECTORY", folder.path().join("state"));
        let arguments = format!("relay {ports} --keys {} {catalog}", keys.display());
        let member: Value =
            serde_json::from_str(&Process::spawn(&mut command, &arguments).line()).unwrap();
        member["web"]["certificate_hash"].as_str().unwrap().to_owned()
    };
    assert_eq!(start(), start());
}
