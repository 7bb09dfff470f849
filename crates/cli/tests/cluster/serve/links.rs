//! What `serve` hands out and withdraws: keys, links and files.

use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;

use panorelay_node::keys::Keys;
use panorelay_node::recording::{FetchedWriter, Record, read_fetched};
use panorelay_proto::access::Right;
use panorelay_proto::unit::{Unit, UnitId, checksum};
use panorelay_proto::wire::Hello;

use super::*;
use crate::live_call::PROGRAM;

pub(super) fn start(folder: &Path) -> Server {
    Server::start(folder, "-k", "--address 127.0.0.1")
}

pub fn token_of<'a>(call: &'a Value, link: &str) -> &'a str {
    text(&call[link]).split_once("#token=").expect("a link bears a token").1
}

/// Whether the server's relays let a token in.
fn admits(folder: &Path, token: &str) -> bool {
    let members = panorelay_node::relay::read_members(&folder.join("data/members.jsonl")).unwrap();
    let hello = Hello::new(&panorelay_node::keys::claimed_call(token).unwrap(), token);
    members.iter().any(|member| !crate::decisions::is_denied(member, &hello))
}

fn write_keys(folder: &Path, text: &str) {
    fs::write(folder.join("keys"), text).unwrap();
    fs::rename(folder.join("keys"), folder.join("data/keys")).unwrap();
}

impl Server {
    pub fn status(&self, token: &str, method: &str, path: &str) -> u16 {
        self.request(token, method, path, &Value::Null).0
    }

    /// Records a visit, and returns its path in the API.
    fn record_a_visit(&self) -> String {
        let pushing = self.push(&self.make_call()["stream_key"]);
        self.saves_more();
        self.ask("POST", "/api/calls/site/end");
        complaint(pushing);
        eventually("the recording ends", || self.recordings()[0]["ended"] == true);
        format!("/api/recordings/site/{}", self.recordings()[0]["id"])
    }

    /// Makes its MP4, and returns the path of that.
    fn export(&self, path: &str) -> String {
        let export = || self.ask("POST", &format!("{path}/export"));
        eventually("it is exported", || export()["state"] == "ready");
        text(&export()["url"]).strip_prefix(&self.origin).unwrap().into()
    }

    fn download(&self, path: &str) -> String {
        let arguments = ["-sk", "--noproxy", "*", "-o", "/dev/null", "-w", "%{http_code}"];
        let curl = Command::new("curl").args(arguments).arg(self.origin.clone() + path).output();
        String::from_utf8(curl.unwrap().stdout).unwrap()
    }

    /// What a `recording` command needs to reach its relays.
    fn flags(&self) -> [String; 2] {
        let entry = self.ask("GET", "/entry");
        let relay = text(&entry["endpoints"][0]["address"]);
        [format!("--relay={relay}"), format!("--token={}", self.token)]
    }
}

#[test]
fn the_server_follows_its_key_file_and_shows_only_links_that_work() {
    let folder = TempDir::new().unwrap();
    let (folder, mut server) = (folder.path(), start(folder.path()));
    let (first, old_key) =
        (server.make_call(), fs::read_to_string(folder.join("data/keys")).unwrap());

    write_keys(folder, &format!("{old_key}revoked {}\n", server.token));
    let is_refused = |server: &Server| server.status(&server.token, "GET", "/api/calls") == 401;
    eventually("the owner's link is revoked", || is_refused(&server));

    let new_key = Keys::generate();
    write_keys(folder, &new_key);
    let rights = [Right::Administer, Right::Publish, Right::Guide];
    server.token =
        Keys::parse(&new_key).unwrap().issue(None, &rights, crate::live_call::TIMEOUT * 9);
    eventually("the new key is used", || !is_refused(&server));
    eventually("the links are new", || {
        let call = server.ask("GET", "/api/calls/site");
        ["viewer_link", "talk_link"].iter().all(|link| admits(folder, token_of(&call, link)))
    });
    eventually("recordings are listed", || {
        server.status(&server.token, "GET", "/api/recordings") == 200
    });

    // A link that has been replaced does not come back with an earlier key.
    let (old_link, old_guide) = (token_of(&first, "viewer_link"), token_of(&first, "talk_link"));
    let second = server.ask("POST", "/api/calls/site/replace-link");
    write_keys(folder, &format!("{new_key}\n{old_key}"));
    eventually("the old key is back", || admits(folder, old_guide));
    assert!(!admits(folder, old_link));

    write_keys(folder, &format!("{new_key}\nrevoked {old_guide}"));
    eventually("a revoked link is renewed", || {
        let call = server.ask("GET", "/api/calls/site");
        call["talk_link"] != second["talk_link"] && admits(folder, token_of(&call, "talk_link"))
    });

    // A replacement does not depend on the key file.
    write_keys(folder, &format!("{new_key}\nRevoked"));
    server.ask("POST", "/api/calls/site/replace-link");
    assert!(!admits(folder, token_of(&second, "viewer_link")));
}

#[test]
fn after_the_key_file_is_deleted_a_call_has_links_that_work_and_can_be_replaced() {
    let folder = TempDir::new().unwrap();
    let (folder, server) = (folder.path(), start(folder.path()));
    server.make_call();
    server.stop();
    fs::remove_file(folder.join("data/keys")).unwrap();
    let server = start(folder);
    let call = server.ask("GET", "/api/calls/site");
    assert!(
        admits(folder, token_of(&call, "viewer_link"))
            && admits(folder, token_of(&call, "talk_link"))
    );
    let replaced = server.ask("POST", "/api/calls/site/replace-link");
    assert!(!admits(folder, token_of(&call, "viewer_link")));
    assert!(admits(folder, token_of(&replaced, "viewer_link")));
}

#[test]
fn a_stream_key_only_publishes_and_a_deleted_call_has_no_links() {
    let folder = TempDir::new().unwrap();
    let (folder, server) = (folder.path(), start(folder.path()));
    let call = server.make_call();
    for (method, path) in [("GET", "/api/guide"), ("POST", "/api/guide/replace-link")] {
        assert_eq!(server.status(text(&call["stream_key"]), method, path), 401);
        let guide = token_of(&call, "guide_link");
        assert_eq!(server.status(&format!("{}AAAA", &guide[..guide.len() - 4]), method, path), 401);
        assert_eq!(server.status(guide, method, path), 200);
    }
    let call = server.ask("GET", "/api/calls/site");
    server.ask("DELETE", "/api/calls/site");
    for link in ["viewer_link", "guide_link", "talk_link"] {
        assert!(!admits(folder, token_of(&call, link)));
    }
}

#[test]
fn calls_from_before_keep_their_links_unless_they_were_deleted() {
    let folder = TempDir::new().unwrap();
    let (folder, key) = (folder.path(), Keys::generate());
    let link = |name: &str| {
        Keys::parse(&key).unwrap().issue_link(&name.parse().unwrap(), Right::Guide, 4_000_000_000)
    };
    let [kept, former, gone] = ["site", "site", "yard"].map(link);
    let call = |token: &str, deleted| {
        json!({ "title": "Site", "record": true, "created_s": 1, "expires_s": 4_000_000_000_u64,
            "viewer_token": token, "guide_token": token, "former_tokens": [former], "deleted": deleted })
    };
    let calls = json!({ "site": call(&kept, false), "yard": call(&gone, true) });
    fs::create_dir(folder.join("data")).unwrap();
    fs::write(folder.join("data/calls.json"), calls.to_string()).unwrap();
    write_keys(folder, &key);
    let server = start(folder);
    assert_eq!(token_of(&server.ask("GET", "/api/calls/site"), "viewer_link"), kept);
    eventually("the others are refused", || !admits(folder, &former) && !admits(folder, &gone));
    assert!(admits(folder, &kept));

    server.ask("DELETE", "/api/calls/site");
    server.stop();
    assert_eq!(start(folder).ask("GET", "/api/calls")["calls"], json!([]));
}

#[test]
fn an_mp4_goes_with_its_recording_however_that_is_deleted() {
    let folder = TempDir::new().unwrap();
    let server = start(folder.path());
    let file = server.export(&server.record_a_visit());
    assert_eq!(server.download(&file), "200");
    let take = format!("--take={}", server.recordings()[0]["takes"][0]);
    let mut delete = Command::new(PROGRAM);
    delete.args(["recording", "delete", "site", &take]).args(server.flags());
    assert!(delete.status().unwrap().success());
    assert_eq!(server.download(&file), "404");
    assert_eq!(fs::read_dir(folder.path().join("data/exports")).unwrap().count(), 0);
}

#[test]
fn an_mp4_comes_with_a_note_on_the_gap_that_it_leaves_out() {
    let folder = TempDir::new().unwrap();
    let server = start(folder.path());
    let call = server.make_call();
    let url = format!("{}/{}", text(&call["rtmp_url"]), text(&call["stream_key"]));
    let saved = || server.ask("GET", "/api/calls/site")["camera"]["saved"].as_u64();
    for frames in [30, 60] {
        crate::cameras::ffmpeg(&format!("-f lavfi -i {PATTERN} -t 3 -c:v libx264 -f flv {url}"));
        eventually("all is saved", || saved() >= Some(frames));
    }
    server.ask("POST", "/api/calls/site/end");
    eventually("the recording ends", || server.recordings()[0]["ended"] == true);
    server.export(&format!("/api/recordings/site/{}", server.recordings()[0]["id"]));
    let notes = server.recordings()[0]["export"]["notes"].to_string();
    assert!(notes.contains("is left out"), "{notes}");
}

#[test]
fn an_mp4_has_its_recordings_date_and_keeps_its_url_when_that_grows() {
    let folder = TempDir::new().unwrap();
    let server = start(folder.path());
    server.make_call();
    let keys = Keys::load(&folder.path().join("data/keys")).unwrap();
    let token = keys.issue(None, &[Right::Publish], Duration::from_secs(600));
    let [relay, _] = server.flags();
    let film = "publish --call site --record --width 256 --fps 10 --grid 2x1";
    let path = || format!("/api/recordings/site/{}", server.recordings()[0]["id"]);
    let seconds = || server.recordings().first().map_or(0.0, |it| it["seconds"].as_f64().unwrap());
    let files = [(); 2].map(|()| {
        let before = seconds();
        let mut camera = Process::start(&format!("{film} {relay} --token {token}"));
        eventually("it grows", || seconds() > before + 1.0);
        camera.signal(Signal::INT);
        assert!(camera.succeeds());
        eventually("it ends", || server.recordings()[0]["ended"] == true);
        server.export(&path())
    });
    assert!(server.recordings().len() == 1 && files[0] != files[1]);
    assert_eq!(files.each_ref().map(|it| server.download(it)), ["200", "200"]);

    let name = files[1].split('?').next().unwrap().replace("/download", "data/exports");
    let mut probe = Command::new("ffprobe");
    probe.args("-v error -show_entries format_tags=creation_time -of csv=p=0".split(' '));
    let date = probe.arg(folder.path().join(name)).output().unwrap().stdout;
    let date = humantime::parse_rfc3339(str::from_utf8(&date).unwrap().trim()).unwrap();
    let began_s = server.recordings()[0]["began_ms"].as_u64().unwrap() / 1000;
    assert_eq!(date, std::time::UNIX_EPOCH + Duration::from_secs(began_s));

    eventually("it is deleted", || server.status(&server.token, "DELETE", &path()) == 204);
    assert_eq!(files.map(|it| server.download(&it)), ["404", "404"]);
}

#[test]
fn recordings_are_private_in_a_folder_that_someone_else_made() {
    let folder = TempDir::new().unwrap();
    let data = folder.path().join("data");
    for made in ["", "recordings-0", "archive"] {
        fs::create_dir(data.join(made)).unwrap();
        fs::set_permissions(data.join(made), fs::Permissions::from_mode(0o755)).unwrap();
    }
    let server = start(folder.path());
    server.export(&server.record_a_visit());
    server.stop();
    let open = Command::new("find").arg(&data).args(["-mindepth", "1", "-perm", "/077"]).output();
    assert_eq!(String::from_utf8(open.unwrap().stdout).unwrap(), "");
}

#[test]
fn an_export_and_a_fetched_file_are_on_disk_before_the_command_says_so() {
    let folder = TempDir::new().unwrap();
    let server = start(folder.path());
    server.record_a_visit();
    let out = folder.path().canonicalize().unwrap().join("out");
    fs::create_dir(&out).unwrap();
    for command in ["export", "fetch"] {
        let mut strace = Command::new("strace");
        strace.args([
            "-y",
            "-o",
            "../trace",
            "-e",
            "trace=fsync,fdatasync,/^rename,write",
            PROGRAM,
        ]);
        strace.args(["recording", command, "site", "-o", "file"]).args(server.flags());
        assert!(strace.current_dir(&out).status().unwrap().success());
        let trace = fs::read_to_string(folder.path().join("trace")).unwrap();
        let step = |line: &str| match line {
            _ if line.starts_with("rename") => Some("rename"),
            _ if line.starts_with("write") => line.contains("\"Wrote").then_some("say"),
            _ if line.contains(&format!("<{}>", out.display())) => Some("sync the folder"),
            _ => line.contains("sync(").then_some("sync the file"),
        };
        let steps: Vec<_> = trace.lines().filter_map(step).collect();
        assert_eq!(steps, ["sync the file", "rename", "sync the folder", "say"], "{command}");
    }
}

#[test]
fn an_export_names_saved_frames_that_it_cannot_show_and_fails_unless_it_may_be_partial() {
    let folder = TempDir::new().unwrap();
    let server = start(folder.path());
    server.record_a_visit();
    let run = |words: &str, flags: &[String]| {
        let mut command = Command::new(PROGRAM);
        let output =
            command.args(words.split(' ')).args(flags).current_dir(&folder).output().unwrap();
        (output.status.success(), String::from_utf8(output.stderr).unwrap())
    };
    // On a busy machine, viewers may have jumped to a second take.
    let fetch =
        format!("recording fetch site -o fetched --take={}", server.recordings()[0]["takes"][0]);
    assert!(run(&fetch, &Vec::from_iter(server.flags())).0);
    let fetched = fs::read(folder.path().join("fetched")).unwrap();
    let mut records: Vec<_> = read_fetched(&fetched[..]).map(Result::unwrap).collect();
    let Record::Manifest(mut manifest) = records.remove(0) else { panic!("no manifest") };
    let Some(Record::Frame(last)) = records.last_mut() else { panic!("no frames") };
    let spoil = |unit: &Arc<Unit>| {
        let (header, bytes) = (unit.header, "nonsense".into());
        let id = UnitId { track: header.track, frame: header.frame };
        Arc::new(Unit::seal(header.take, id, header.parent, header.captured, bytes))
    };
    last.units = last.units.iter().map(spoil).collect();
    let (end, mut object) = (last.frame + 1, Vec::new());
    records.iter().for_each(|record| FetchedWriter::new(&mut object).write(record).unwrap());
    manifest.close(end);
    let json = serde_json::to_vec(&manifest).unwrap();
    let names =
        [format!("{end:010}-{:08x}.json", checksum(&json)), format!("{:010}-{end:010}.panorec", 0)];
    for (kind, name, bytes) in [("manifests", &names[0], json), ("frames", &names[1], object)] {
        let take = folder.path().join(format!("copy/{kind}/site/{}", manifest.take.id.0));
        fs::create_dir_all(&take).unwrap();
        fs::write(take.join(name), bytes).unwrap();
    }

    let complaint = format!("frames {} cannot be decoded", end - 1);
    for (flags, is_written) in [(&[][..], false), (&["--partial".to_owned()], true)] {
        let (succeeded, said) = run("recording export site --archive copy", flags);
        assert!(said.contains(&complaint), "{said}");
        assert_eq!([succeeded, folder.path().join("site.mp4").exists()], [is_written; 2]);
    }
}

#[test]
fn an_export_is_not_as_huge_as_a_take_of_small_pictures_declares() {
    let folder = TempDir::new().unwrap();
    let server = start(folder.path());
    server.record_a_visit();
    let run = |words: &str, flags: &[String]| {
        let mut command = Command::new(PROGRAM);
        let output =
            command.args(words.split(' ')).args(flags).current_dir(&folder).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    run("recording fetch site -o fetched", &Vec::from_iter(server.flags()));
    let fetched = fs::read(folder.path().join("fetched")).unwrap();
    let mut records = read_fetched(&fetched[..]).map(Result::unwrap);
    let Some(Record::Manifest(mut manifest)) = records.next() else { panic!("no manifest") };
    let Some(Record::Frame(first)) = records.next() else { panic!("no frames") };
    let (start, end, mut object) = (first.frame, first.frame + 1, Vec::new());
    FetchedWriter::new(&mut object).write(&Record::Frame(first)).unwrap();
    manifest.take.pictures.as_mut().unwrap().width = 16_384;
    let json = serde_json::to_vec(&manifest).unwrap();
    let names = [
        format!("{end:010}-{:08x}.json", checksum(&json)),
        format!("{start:010}-{end:010}.panorec"),
    ];
    for (kind, name, bytes) in [("manifests", &names[0], json), ("frames", &names[1], object)] {
        let take = folder.path().join(format!("copy/{kind}/site/{}", manifest.take.id.0));
        fs::create_dir_all(&take).unwrap();
        fs::write(take.join(name), bytes).unwrap();
    }

    let said = run("recording export site --archive copy --partial", &[]);
    let width = said.split("Wrote site.mp4: ").nth(1).and_then(|rest| rest.split('x').next());
    assert!(width.unwrap().parse::<u32>().unwrap() <= 4096, "{said}");
}

#[test]
fn a_guide_who_replaces_the_link_without_end_leaves_the_owner_room_to_revoke_it() {
    let folder = TempDir::new().unwrap();
    let server = start(folder.path());
    let call = server.make_call();
    let guide = token_of(&call, "guide_link");
    server.stop();
    let path = folder.path().join("data/calls.jsonl");
    let lines = fs::read_to_string(&path).unwrap();
    let mut line: Value = serde_json::from_str(lines.lines().last().unwrap()).unwrap();
    line[1]["version"] = (line[1]["version"].as_u64().unwrap() + 1).into();
    for number in 1..panorelay_proto::decisions::MAX_RULED / 2 {
        line[1]["rules"]["withdrawn"][number.to_string()] = "replaced".into();
    }
    fs::write(path, line.to_string()).unwrap();
    let server = start(folder.path());
    let replace = |()| server.status(guide, "POST", "/api/guide/replace-link");
    assert_eq!([(); 2].map(replace), [200, 409]);
    let body = serde_json::json!({ "token": guide });
    assert_eq!(server.request(&server.token, "POST", "/api/calls/site/revoke", &body).0, 204);
    assert!(!admits(folder.path(), guide));
}

#[test]
fn an_expired_call_gets_no_new_link() {
    let folder = TempDir::new().unwrap();
    let (folder, key) = (folder.path(), Keys::generate());
    let token = Keys::parse(&key).unwrap().issue_link(&"site".parse().unwrap(), Right::Guide, 2);
    let calls = json!({ "site": { "title": "Site", "record": true, "created_s": 1, "expires_s": 2,
        "viewer_token": token, "guide_token": token, "former_tokens": [], "deleted": false } });
    fs::create_dir(folder.join("data")).unwrap();
    fs::write(folder.join("data/calls.json"), calls.to_string()).unwrap();
    write_keys(folder, &key);
    let server = start(folder);
    let path = "/api/calls/site/replace-link";
    assert_eq!(server.request(&server.token, "POST", path, &Value::Null).0, 409);
}
