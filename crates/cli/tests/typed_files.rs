//! A relay's members, keys and settings, as people type them and as Windows saves them.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use panorelay_node::keys::Keys;

/// The line that a relay prints when it has started with these files, or else its complaint.
fn start(files: [&str; 3], encode: fn(&str) -> Vec<u8>) -> Result<String, String> {
    let folder = tempfile::tempdir().unwrap();
    for (name, text) in ["settings", "keys", "members"].into_iter().zip(files) {
        std::fs::write(folder.path().join(name), encode(text)).unwrap();
    }
    let arguments = "relay --config settings --keys keys --members members --port 0 --http-port 0";
    let mut command = Command::new(env!("CARGO_BIN_EXE_panorelay"));
    command.args(arguments.split(' ')).args(["--threads", "1"]).current_dir(&folder);
    command.args(["--catalog", "catalog"]).env("STATE_DIRECTORY", folder.path());
    let mut relay = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let line = BufReader::new(relay.stdout.take().unwrap()).lines().next();
    relay.kill().unwrap();
    let said = String::from_utf8(relay.wait_with_output().unwrap().stderr).unwrap();
    line.map(Result::unwrap).ok_or(said)
}

fn plain(text: &str) -> Vec<u8> {
    text.into()
}

fn as_on_windows(text: &str) -> String {
    format!("\u{feff}{}", text.replace('\n', "\r\n"))
}

#[test]
fn comments_and_the_encodings_of_windows_change_nothing() {
    let key = Keys::generate();
    let member = start(["id = 1", &key, ""], plain).unwrap();
    let files = ["id = 7", &key, &member].map(|it| format!("{it}  # Zoë's\n\n  # and no more\n"));
    let encodings: [fn(&str) -> Vec<u8>; 4] = [
        plain,
        |text| as_on_windows(text).into(),
        |text| as_on_windows(text).encode_utf16().flat_map(u16::to_le_bytes).collect(),
        |text| text.chars().map(|it| it as u8).collect(),
    ];
    for encode in encodings {
        let line = start(files.each_ref().map(String::as_str), encode).unwrap();
        assert!(line.contains("\"id\":7"), "{line}");
    }
}

#[test]
fn a_mistake_is_told_with_its_file_its_line_and_its_cause() {
    let key = Keys::generate();
    let member = start(["id = 1", &key, ""], plain).unwrap();
    for (file, mistake, cause) in [
        (0, "zoen = \"a\"", "is not a setting"),
        (0, "egress-mbps = \"fast\"", "invalid value 'fast'"),
        (0, "zone = east", "quoted"),
        (1, "secret", "shorter than 32"),
        (2, &member, "listed twice"),
        (2, &member.replace("\"id\":1", "\"id\":\"2\""), "invalid type"),
        (2, &member[..20], "whole on one line"),
        (2, &(member.replace("\"id\":1", "\"id\":2") + ","), "only a # comment may follow"),
        (2, "relay2:4433", "expected the JSON"),
    ] {
        let mut files = ["id = 7", &key, &member].map(|it| format!("{it}\n# next\n"));
        files[file] += mistake;
        let said = start(files.each_ref().map(String::as_str), plain).unwrap_err();
        let place = format!("{}: line 3", ["settings", "keys", "members"][file]);
        assert!(said.contains(&place) && said.contains(cause), "{mistake}: {said}");
    }
}
