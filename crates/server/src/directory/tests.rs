use panorelay_node::store::StoreServer;
use panorelay_proto::decisions::{Decision, Decisions};
use panorelay_proto::room::ParticipantId;
use panorelay_relay::room_key;
use tempfile::TempDir;

use super::*;
use crate::rooms;

struct Catalog {
    folder: TempDir,
    _server: StoreServer,
}

impl Catalog {
    fn new() -> Self {
        let folder = TempDir::new().unwrap();
        Self { _server: StoreServer::start(folder.path()).unwrap(), folder }
    }

    fn node(&self, file: Option<PathBuf>) -> Directory {
        let keys = Arc::new(Keys::parse(&Keys::generate()).unwrap());
        Directory::open(StoreClient::local(self.folder.path(), || ()).unwrap(), keys, file).unwrap()
    }
}

fn run<T>(future: impl Future<Output = io::Result<T>>) -> T {
    tokio::runtime::Runtime::new().unwrap().block_on(future).unwrap()
}

async fn create(node: &Directory, request: &str) -> io::Result<CallName> {
    let names = panorelay_control::names("", "Site", request);
    Ok(node.create(names, |_| Call::default(), request).await?.unwrap())
}

async fn end_visit(node: &Directory, name: &CallName) -> io::Result<()> {
    node.update(name, |call| {
        call.ends_ms.push(WallTime::from_ms(1));
        Ok(())
    })
    .await
}

#[test]
fn requests_that_are_sent_to_two_nodes_at_once_make_one_call_each() {
    let catalog = Catalog::new();
    let nodes = [catalog.node(None), catalog.node(None)];
    let requests = Vec::from_iter((0..30).map(|number| format!("{number:06}")));
    let tries = requests.iter().flat_map(|it| nodes.iter().map(move |node| create(node, it)));
    let names = run(futures_util::future::try_join_all(tries));
    assert!(names.chunks(2).all(|pair| pair[0] == pair[1]), "{names:?}");
    run(nodes[0].sync());
    assert_eq!(nodes[0].within(&Scope::Every).len(), 30);
}

#[test]
fn no_change_is_lost_to_another_that_is_made_at_the_same_time() {
    let catalog = Catalog::new();
    let nodes = [catalog.node(None), catalog.node(None)];
    let name = run(create(&nodes[0], "a"));
    run(futures_util::future::try_join_all((0..10).map(|it| end_visit(&nodes[it % 2], &name))));
    assert_eq!(run(nodes[1].read(&name)).unwrap().ends_ms.len(), 10);
}

#[test]
fn a_node_that_was_away_hears_of_a_change_that_has_left_the_log() {
    let catalog = Catalog::new();
    let (writer, away) = (catalog.node(None), catalog.node(None));
    let name = run(create(&writer, "a"));
    run(away.sync());
    run(end_visit(&writer, &name));
    run(writer.trim(run(writer.sync())));
    assert_eq!(run(stored::get(&writer.store, &format!("{LOG}{name}"))), None);
    run(away.sync());
    assert_eq!(away.cached(&name).unwrap().ends_ms, [WallTime::from_ms(1)]);
}

#[test]
fn an_empty_catalog_gets_the_latest_record_that_any_disk_has() {
    let (catalog, name) = (Catalog::new(), "site".parse().unwrap());
    for (file, version) in [("old", 1), ("new", 3), ("older", 2)] {
        let path = catalog.folder.path().join(file);
        let text = format!("[\"site\", {{\"version\": {version}}}]\n[\"cut\", {{\"vers");
        std::fs::write(&path, text).unwrap();
        run(catalog.node(Some(path)).sync());
    }
    assert_eq!(run(catalog.node(None).read(&name)).unwrap().version, 3);
}

async fn change(node: &Directory, name: &CallName, change: impl Fn(&mut Call)) -> io::Result<()> {
    node.update(name, |call| {
        change(call);
        Ok(())
    })
    .await
}

#[test]
fn a_change_to_an_old_copy_of_the_catalog_undoes_no_later_one() {
    let (catalog, copy) = (Catalog::new(), Catalog::new());
    let (knowing, stale) = (catalog.node(None), copy.node(None));
    let name = run(create(&knowing, "a"));
    run(change(&knowing, &name, |call| (call.keep_s, call.salts) = (Some(20), vec![1])));
    stale.absorb(&name, knowing.cached(&name).unwrap());
    run(stale.sync());
    run(change(&knowing, &name, |call| {
        (call.keep_s, call.salts) = (None, vec![2]);
        call.rules.withdraw("token", panorelay_proto::access::Withdrawal::Revoked);
    }));
    let known = knowing.cached(&name).unwrap();
    while stale.cached(&name).unwrap().version <= known.version {
        run(change(&stale, &name, |call| call.title.push('!')));
    }

    let returned = copy.node(None);
    returned.absorb(&name, known.clone());
    run(returned.sync());
    let call = run(stale.read(&name)).unwrap();
    assert_eq!((call.keep_s, &call.salts, &call.rules), (None, &known.salts, &known.rules));
    assert!(call.title.ends_with('!'));
}

#[test]
fn a_second_try_at_the_upgrade_takes_in_what_the_earlier_release_has_changed_meanwhile() {
    let catalog = Catalog::new();
    let upgrade = |json: &str, written_s| {
        let path = catalog.folder.path().join("calls.json");
        std::fs::write(&path, json).unwrap();
        let written = std::time::UNIX_EPOCH + std::time::Duration::from_secs(written_s);
        std::fs::File::open(&path).unwrap().set_modified(written).unwrap();
        let node = catalog.node(None);
        node.import(&path).unwrap();
        run(node.sync());
        node
    };
    let [hall, site, yard] = ["hall", "site", "yard"].map(|it| it.parse().unwrap());
    let first = upgrade(r#"{"hall": {}, "site": {}, "yard": {}}"#, 1_700_000_000);
    run(change(&first, &site, |call| call.title = "Site".into()));
    run(change(&first, &yard, |call| call.salts = vec![7]));
    let changed =
        r#"{"hall": {"deleted": true}, "site": {"deleted": true}, "yard": {"title": "Yard"}}"#;
    upgrade(changed, 1_700_000_060);
    let [hall, site, yard] =
        [hall, site, yard].map(|it| run(catalog.node(None).read(&it)).unwrap());
    assert!(hall.rules.deleted && site.rules.deleted);
    assert_eq!((&*yard.title, &*yard.salts), ("Yard", &[7][..]));
}

#[test]
fn asking_relays_for_changes_adds_to_the_certificates_that_a_node_believes() {
    use panorelay_node::http::{self, Client, Room, Routers};
    use panorelay_node::tls::{Identity, Trust};
    use panorelay_proto::member::{Member, Web};

    let (catalog, stay) = (Catalog::new(), std::time::Duration::from_secs(60));
    let (node, trust) = (Arc::new(catalog.node(None)), Trust::loopback());
    let (sender, mut asked) = tokio::sync::mpsc::unbounded_channel();
    let start_relay = async || {
        let (listener, sender) =
            (tokio::net::TcpListener::bind("127.0.0.1:0").await?, sender.clone());
        let (address, identity) = (listener.local_addr()?, Identity::self_signed());
        let private = axum::Router::new().fallback(async move || _ = sender.send(()));
        let routers = Routers { private, exposed: axum::Router::new() };
        tokio::spawn(http::serve(listener, identity.clone(), routers, Room::new(64), stay));
        io::Result::Ok((address, identity.fingerprint()))
    };
    run(async {
        let ((pinned, pin), (listed, hash)) = (start_relay().await?, start_relay().await?);
        trust.pin([pin]);
        let (certificate_hash, http_port) = (Some(hash.to_string()), listed.port());
        let web = Some(Web { name: None, certificate_hash, public_key: None, http_port });
        let member = Member::new(RelayId(1), listed.ip(), vec![1], Default::default());
        node.changes.lock().relays = vec![Member { web, ..member }];
        tokio::spawn(node.follow_relays(trust.clone()));
        tokio::time::timeout(stay, asked.recv()).await?;
        Client { trust, token: String::new(), timeout: stay }.get(pinned, "/").await
    });
}

#[test]
fn a_name_with_an_ended_room_is_not_chosen_and_keeps_all_that_was_decided_if_it_is_asked_for() {
    let catalog = Catalog::new();
    let (node, name): (_, CallName) = (catalog.node(None), "site".parse().unwrap());
    let end = |call: &mut Call| {
        call.room = serde_json::from_str(r#"{"made": "E0-1-0/"}"#)?;
        call.revoked_shares.insert("link".into());
        io::Result::Ok(())
    };
    run(node.update_or_add(&name, end));
    assert_eq!(run(create(&node, "a")).as_str(), "site2");
    run(node.create(vec![name.clone()], |_| Call::default(), "b"));
    let other = catalog.node(None);
    run(other.sync());
    assert!(other.cached(&name).unwrap().revoked_shares.contains("link"));
    assert!(other.keys.kept_decisions(&name).unwrap().is_ended());
}

#[test]
fn a_node_has_a_copy_of_the_calls_once_it_has_read_the_catalog_even_if_there_are_none() {
    let (catalog, name) = (Catalog::new(), "site".parse().unwrap());
    let path = catalog.folder.path().join("calls.jsonl");
    let node = catalog.node(Some(path.clone()));
    assert_eq!(node.keys.kept_decisions(&name), None);
    run(node.sync());
    assert!(node.keys.kept_decisions(&name).is_some());
    while !path.exists() {
        std::thread::yield_now();
    }
    assert!(catalog.node(Some(path)).keys.kept_decisions(&name).is_some());
}

#[test]
fn a_handshake_is_new_to_only_one_of_the_ingests_that_see_it() {
    let (catalog, call) = (Catalog::new(), "site".parse().unwrap());
    let nodes = [catalog.node(None), catalog.node(None)];
    let claims =
        [b"a", b"b", b"c"].map(|salt| nodes.each_ref().map(|it| it.claim_handshake(&call, salt)));
    let are_new = run(futures_util::future::try_join_all(claims.into_iter().flatten()));
    assert!(are_new.chunks(2).all(|pair| pair[0] != pair[1]), "{are_new:?}");
}

#[test]
fn a_catalog_that_is_put_back_gives_no_earlier_lock_at_any_node() {
    // The owner's lock, which records keep, and a guide's, which they do not.
    for guide in [ParticipantId::OWNER, ParticipantId(7)] {
        let (catalog, copy) = (Catalog::new(), Catalog::new());
        let (mut node, stale) = (catalog.node(None), copy.node(None));
        let name = run(create(&node, "a"));
        let lock = Decisions::default().deciding(Decision::Lock, (guide, None), 1000);
        run(stored::write(&node.store, stored::put(room_key(name.as_str()), &lock)));
        assert!(run(rooms::read_one(&node, &name)).is_locked());

        node.store = stale.store.clone();
        assert!(run(rooms::read_one(&node, &name)).is_locked(), "{guide:?}");
        run(node.sync());
        assert!(run(rooms::read_one(&stale, &name)).is_locked(), "{guide:?}");
    }
}

#[test]
#[should_panic(expected = "an old handshake passes for new")]
fn known_issue_a_handshake_from_before_the_calls_last_1024_can_be_repeated() {
    let catalog = Catalog::new();
    let (node, call) = (catalog.node(None), "hall".parse::<CallName>().unwrap());
    let is_new = async |number: u32| {
        let is_new_to_relay = node.remember_handshake(call.clone(), &number.to_string());
        let is_new_to_catalog = node.claim_handshake(&call, &number.to_be_bytes()).await?;
        io::Result::Ok(is_new_to_relay && is_new_to_catalog)
    };
    run(async {
        for number in 0..=1024 {
            assert!(is_new(number).await?);
        }
        assert!(!is_new(1).await?);
        assert!(!is_new(0).await?, "an old handshake passes for new");
        Ok(())
    });
}
