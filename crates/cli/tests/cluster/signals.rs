//! Commands whose terminal closes.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use panorelay_node::local;
use panorelay_node::tls::Trust;
use panorelay_proto::access::Right;
use rustix::process::{Pid, Signal, kill_process};

use crate::ingest::Cluster;
use crate::live_call::{PROGRAM, Process, ask, eventually};

#[test]
fn a_relay_under_nohup_outlasts_its_terminal() {
    let (relay, member) = Process::relay_by(Command::new("nohup").arg(PROGRAM), "--id 0");
    // A relay that heeded them would end at once at the second.
    for _ in 0..10 {
        relay.signal(Signal::HUP);
        ask(&member, "/ready", Trust::loopback()).unwrap();
    }
}

#[test]
fn a_publish_that_is_stopped_without_a_terminal_saves_all_and_succeeds() {
    let cluster = Cluster::start(2);
    let token = cluster.relays.token(&[Right::Publish]).unwrap();
    let arguments = "publish --call hall --record --synthetic still --top-mbps 1 --token";
    let (terminal, output) = std::io::pipe().unwrap();
    let mut command = cluster.command();
    command.args(arguments.split(' ')).arg(token).env("PANORELAY_LOG", "debug");
    command.stdin(Stdio::null()).stdout(output.try_clone().unwrap()).stderr(output);
    let mut camera = local::Process(command.spawn().unwrap());
    drop(command);
    assert!(BufReader::new(terminal).lines().any(|line| line.unwrap().contains("Recording")));
    kill_process(Pid::from_child(&camera.0), Signal::TERM).unwrap();
    eventually("the camera ends", || !camera.is_running());
    assert_eq!(camera.0.wait().unwrap().code(), Some(0));
}
