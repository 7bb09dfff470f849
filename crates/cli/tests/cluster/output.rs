//! Commands whose output cannot be written.

use std::fs::File;
use std::process::{Command, Stdio};

use crate::live_call::PROGRAM;

fn run(arguments: &str, output: impl Into<Stdio>) -> (Option<i32>, String) {
    let mut command = Command::new(PROGRAM);
    let ended = command.args(arguments.split(' ')).stdout(output).output().unwrap();
    (ended.status.code(), String::from_utf8(ended.stderr).unwrap())
}

#[test]
fn a_command_whose_reader_has_gone_ends_quietly() {
    for arguments in ["params", "key", "--help"] {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        assert_eq!(run(arguments, writer), (Some(0), String::new()), "{arguments}");
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_command_whose_result_is_lost_on_a_full_disk_fails() {
    let (status, said) = run("key", File::create("/dev/full").unwrap());
    assert!(status == Some(1) && said.contains("cannot write the output"), "{status:?}: {said}");
}
