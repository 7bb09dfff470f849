//! A real etcd for the tests' relays.

use std::process::{Command, Output, Stdio};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use panorelay_node::etcd::{Config, Listed, Membership, Tls};
use panorelay_node::local::{self, Plan};
use panorelay_node::relay::RelayStatus;
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::units::Rate;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

use crate::live_call::{LiveCall, PROGRAM, eventually};
use crate::pki::Authority;

/// One etcd, which lets in only clients whose certificates its authority has signed.
pub struct Etcd {
    pub process: Option<local::Process>,
    /// For clients, then for its peers.
    ports: [u16; 2],
    pub folder: TempDir,
    /// The id of the cluster that was founded in it.
    pub id: String,
}

impl Etcd {
    /// One in which a cluster has been founded.
    pub fn new() -> Self {
        let mut etcd = Self::empty();
        eventually("the cluster has an id", || {
            etcd.administer("init");
            etcd.id = String::from_utf8(etcd.administer("id").stdout).unwrap().trim().into();
            !etcd.id.is_empty()
        });
        etcd
    }

    pub fn empty() -> Self {
        let folder = TempDir::new().unwrap();
        let authority = Authority::new(folder.path().join("ca.pem"));
        authority.sign("127.0.0.1", &folder.path().join("etcd.pem"));
        authority.sign("relay", &folder.path().join("relay.pem"));
        let ports = [(); 2].map(|()| panorelay_node::ports::reserve(1).unwrap());
        let mut etcd = Self { process: None, ports, folder, id: String::new() };
        etcd.start("data");
        etcd
    }

    pub fn url(&self) -> String {
        format!("https://127.0.0.1:{}", self.ports[0])
    }

    pub fn start(&mut self, data: &str) {
        // A killed etcd holds its ports until it has been reaped.
        self.process = None;
        let (url, peers) = (self.url(), self.ports[1]);
        let arguments = format!(
            "--data-dir {data} --listen-client-urls {url} --advertise-client-urls {url} \
             --listen-peer-urls http://127.0.0.1:{peers} --cert-file etcd.pem --key-file etcd.pem \
             --client-cert-auth --trusted-ca-file ca.pem"
        );
        let mut command = Command::new("etcd");
        command.args(arguments.split(' ')).current_dir(&self.folder).stderr(Stdio::null());
        let child = command.stdout(Stdio::null()).spawn().expect("`make test` installs etcd");
        self.process = Some(local::Process(child));
    }

    /// Runs a `panorelay catalog` command.
    pub fn administer(&self, task: &str) -> Output {
        let arguments = format!("catalog {task} --etcd {} {}", self.url(), self.arguments());
        Command::new(PROGRAM).args(arguments.split(' ')).output().unwrap()
    }

    /// Starts it without its data, and has the disks of so many relays refill the catalog.
    pub fn lose_and_restore(&mut self, relays: usize) {
        self.start("empty");
        self.restore(relays);
    }

    pub fn restore(&self, relays: usize) {
        let relays = Vec::from_iter((0..relays).map(|it| it.to_string())).join(" ");
        let task = format!("restore --id {} {relays}", self.id);
        eventually("the restore begins", || self.administer(&task).status.success());
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.process.as_ref().unwrap().0), signal).unwrap();
    }

    /// Asks for something about one key, which is in Base64.
    pub fn ask(&self, what: &str, key: &str) -> Value {
        self.request(&format!("kv/{what}"), &serde_json::json!({ "key": key }))
    }

    pub fn request(&self, path: &str, body: &Value) -> Value {
        let tls = "--noproxy * --cacert ca.pem --cert relay.pem";
        let arguments = format!("{tls} -d {body} {}/v3/{path}", self.url());
        let output =
            Command::new("curl").args(arguments.split(' ')).current_dir(&self.folder).output();
        serde_json::from_slice(&output.unwrap().stdout).unwrap_or_default()
    }

    pub fn etcdctl(&self, task: &str) {
        let tls = "--cacert ca.pem --cert relay.pem --key relay.pem";
        let arguments = format!("--endpoints {} {tls} {task}", self.url());
        let output =
            Command::new("etcdctl").args(arguments.split(' ')).current_dir(&self.folder).output();
        assert!(output.as_ref().is_ok_and(|it| it.status.success()), "{output:?}");
    }

    pub fn arguments(&self) -> String {
        let folder = self.folder.path().display();
        format!("--etcd-lease-s 2 --etcd-ca {folder}/ca.pem --etcd-certificate {folder}/relay.pem")
    }

    /// What a relay makes of [`Self::arguments`].
    pub fn config(&self) -> Config {
        let file = |name| self.folder.path().join(name);
        let identity = Some((file("relay.pem"), file("relay.pem")));
        Config {
            urls: vec![self.url().parse().unwrap()],
            tls: Tls { authorities: Some(file("ca.pem")), identity },
            cluster: "panorelay".into(),
            lease: Duration::from_secs(2),
            last_known: None,
        }
    }

    pub fn live(&self, relays: usize) -> LiveCall {
        let arguments = self.arguments().split(' ').map(Into::into).collect();
        let live =
            LiveCall::with(relays, |plan| Plan { etcd: Some(self.url()), arguments, ..plan });
        agree(&live, 0..relays, relays);
        live
    }
}

pub fn all_say(
    live: &LiveCall,
    relays: impl IntoIterator<Item = usize> + Clone,
    what: &str,
    holds: impl Fn(RelayStatus) -> bool,
) {
    let says = |relay| live.cluster.status(relay).is_ok_and(&holds);
    eventually(what, || relays.clone().into_iter().all(says));
}

/// Waits until some relays follow etcd, and would give work to so many members.
pub fn agree(live: &LiveCall, relays: impl IntoIterator<Item = usize> + Clone, working: usize) {
    let what = format!("the relays count {working} members");
    all_say(live, relays, &what, |it| it.etcd_trouble.is_none() && it.working_members == working);
}

fn member(id: u16) -> Member {
    Member::new(RelayId(id.into()), [127, 0, 0, 1].into(), vec![id], Rate::mbps(100.0))
}

/// Relay 1, which only keeps the member list that it is given.
#[derive(Default)]
struct Watcher(Mutex<Vec<Member>>);

impl Listed for Watcher {
    fn member(&self) -> Member {
        member(1)
    }

    fn set_members(&self, members: Vec<Member>) {
        *self.0.lock().unwrap() = members;
    }

    fn set_etcd_trouble(&self, _: Option<String>) {}
}

#[test]
fn a_member_that_joins_a_restored_etcd_at_a_revision_already_seen_is_not_missed() {
    let (mut etcd, watcher) = (Etcd::new(), Arc::new(Watcher::default()));
    let config = Config { lease: Duration::from_secs(9), ..etcd.config() };
    let membership = Membership::new(config, watcher.clone()).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    // The watcher runs only while it is awaited.
    let mut running = Box::pin(membership.run(std::future::pending::<()>()));
    let mut comes_to_list = |id| {
        eventually(&format!("relay {id} is listed"), || {
            let turn =
                async { tokio::time::timeout(Duration::from_millis(200), &mut running).await };
            assert!(runtime.block_on(turn).is_err());
            watcher.0.lock().unwrap().iter().any(|it| it.id == RelayId(id))
        })
    };
    let put = |id| format!("put /panorelay/members/{id} {}", serde_json::json!(member(id)));
    comes_to_list(1);
    etcd.etcdctl("snapshot save snapshot.db");
    etcd.etcdctl("snapshot restore snapshot.db --data-dir restored");
    etcd.etcdctl(&put(2));
    comes_to_list(2);
    etcd.start("restored");
    eventually("etcd answers", || etcd.ask("range", "eA==")["header"].is_object());
    etcd.etcdctl(&put(3));
    comes_to_list(3);
}
