//! What the commands leave in the operator's folder.

use std::os::unix::fs::FileTypeExt;

use super::*;

#[test]
fn a_pipe_is_not_replaced_and_an_interrupted_fetch_leaves_no_file() {
    let (recorded, ..) = RecordedCall::recorded(2);
    let folder = TempDir::new().unwrap();
    let pipe = folder.path().join("pipe");
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let output = recorded.run(&format!("fetch hall -o {}", pipe.display()));
    assert!(String::from_utf8(output.stderr).unwrap().contains("not a plain file"));
    assert!(fs::metadata(&pipe).unwrap().file_type().is_fifo());
    fs::remove_file(pipe).unwrap();

    // A relay that never answers holds the fetch up.
    let silent = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let (out, relay) = (folder.path().join("out"), silent.local_addr().unwrap());
    let mut fetch =
        Process::start(&format!("recording fetch hall -o {} --relay {relay}", out.display()));
    silent.set_read_timeout(Some(crate::live_call::TIMEOUT)).unwrap();
    silent.recv(&mut [0; 1500]).unwrap();
    fetch.signal(Signal::TERM);
    assert!(!fetch.succeeds());
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
}
