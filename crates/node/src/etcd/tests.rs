//! What a relay is told of etcd's records, without an etcd.

use std::sync::Mutex;

use super::*;

/// Whether relay 1 had left in each list that it was given, and whether it was to await the stamps.
#[derive(Default)]
struct Told {
    has_left: Mutex<Vec<bool>>,
    awaits: Mutex<Vec<bool>>,
}

fn member(id: u32) -> Member {
    Member::new(RelayId(id), [10, 0, 0, 1].into(), vec![1], Rate::mbps(1e3))
}

impl Listed for Told {
    fn member(&self) -> Member {
        member(0)
    }

    fn set_members(&self, members: Vec<Member>) {
        self.has_left.lock().unwrap().extend(members.iter().map(|it| it.has_left));
    }

    fn await_stamps(&self, is_awaiting: bool) {
        self.awaits.lock().unwrap().push(is_awaiting);
    }

    fn set_etcd_trouble(&self, _: Option<String>) {}
}

fn membership(url: &str) -> (Membership, Arc<Told>) {
    recalling(url, None)
}

fn recalling(url: &str, last_known: Option<PathBuf>) -> (Membership, Arc<Told>) {
    let config = Config {
        urls: vec![url.parse().unwrap()],
        tls: Tls::default(),
        cluster: "c".into(),
        lease: Duration::from_secs(10),
        last_known,
    };
    let told = Arc::new(Told::default());
    (Membership::new(config, told.clone()).unwrap(), told)
}

fn record(has_left: bool) -> Record {
    let value = serde_json::to_vec(&Member { draining: has_left, has_left, ..member(1) }).unwrap();
    Record { key: "/c/members/1".into(), value, ..Record::default() }
}

#[test]
fn a_relay_hears_that_another_may_have_been_back_though_that_has_left_again_by_the_next_tick() {
    for has_missed_changes in [false, true] {
        let (mut membership, told) = membership("http://127.0.0.1:1");
        membership.on_record(&record(true), false);
        match has_missed_changes {
            true => membership.on_listing(&[record(true)]),
            false => {
                [false, true].into_iter().for_each(|it| membership.on_record(&record(it), false))
            }
        }
        assert_eq!(*told.has_left.lock().unwrap(), [false]);
        assert!(membership.list.has_left(RelayId(1)));
    }
}

#[test]
fn a_relay_that_has_left_too_does_not_believe_that_another_has_recorded_nothing_since() {
    for draining in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("members.jsonl");
        let left = parse_member(&record(true).value).unwrap();
        write_members(&path, &[Member { draining, ..member(0) }, left]).unwrap();
        let mut membership = recalling("http://127.0.0.1:1", Some(path)).0;
        membership.on_listing(&[record(true)]);
        assert_eq!(membership.list.has_left(RelayId(1)), !draining);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_stops_awaiting_the_stamps_of_an_etcd_that_is_down_or_silent() {
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    for port in [1, silent.local_addr().unwrap().port()] {
        let (membership, told) = membership(&format!("http://127.0.0.1:{port}"));
        let awaits = || told.awaits.lock().unwrap().clone();
        assert_eq!(awaits(), [true]);
        let stop = async {
            while awaits() != [true, false] {
                sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), membership.run(stop)).await.unwrap();
    }
}
