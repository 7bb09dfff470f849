//! The API on three relays and a real etcd. Every answer is checked against the OpenAPI description.

mod backlogs;
mod budgets;
mod calls;
mod events;
mod exports;
mod history;
mod imperfect_imports;
mod imports;
mod moves;
mod notes;
mod participants;
mod pool;
mod readers;
mod recordings;
mod rights;
mod shares;
mod standby;
mod tilers;
mod troubles;

use std::process::Command;

use panorelay_node::keys::Keys;
use panorelay_node::local::{LocalCluster, Plan};
use panorelay_proto::access::Right;
use serde_json::{Value, json};

use crate::etcd::Etcd;
use crate::ingest::{Ingest, PATTERN, camera, complaint};
use crate::live_call::{PROGRAM, Process, TIMEOUT, entries, eventually};

const NONE: Value = Value::Null;

struct Service {
    cluster: LocalCluster,
    etcd: Etcd,
    /// What requests bear.
    token: String,
    description: Value,
}

impl Service {
    fn new() -> Self {
        Self::with("")
    }

    fn with(more: &str) -> Self {
        let etcd = Etcd::new();
        let plan = Plan {
            threads: 1,
            keyed: true,
            etcd: Some(etcd.url()),
            arguments: (etcd.arguments() + more).split(' ').map(Into::into).collect(),
            ..Plan::new(PROGRAM.into(), etcd.folder.path().join("relays"), 3)
        };
        let cluster = LocalCluster::start(plan).unwrap();
        let description = cluster.get(0, "/api/openapi.json").unwrap();
        let description = serde_json::from_str(&description).unwrap();
        let mut service = Self { cluster, etcd, token: String::new(), description };
        service.act_for("*");
        service
    }

    fn act_for(&mut self, scope: &str) {
        let keys = Keys::load(&self.cluster.plan().keys_file().unwrap()).unwrap();
        let rights = [Right::Administer, Right::Publish, Right::Guide];
        self.token =
            keys.issue_to(Default::default(), &scope.parse().unwrap(), &rights, 99 * TIMEOUT);
    }

    /// The status and body of the answer to `METHOD PATH [IDEMPOTENCY-KEY]`.
    fn request(&self, relay: usize, line: &str, body: &Value) -> (u16, Value) {
        let words: Vec<_> = line.split(' ').collect();
        let mut curl = Command::new("curl");
        curl.args(["-s", "--noproxy", "*", "-w", "%{http_code}", "-X", words[0]]);
        curl.args(["--oauth2-bearer", &self.token]);
        curl.args(words.get(2).map(|key| format!("-HIdempotency-Key: {key}")));
        if !body.is_null() {
            curl.args(["-H", "Content-Type: application/json", "-d", &body.to_string()]);
        }
        curl.arg(format!("http://{}/api/{}", self.cluster.http(relay), words[1]));
        let answer = String::from_utf8(curl.output().unwrap().stdout).unwrap();
        let (body, status) = answer.split_at(answer.len() - 3);
        let body = serde_json::from_str(body).unwrap_or_default();
        self.check_described(words[0], words[1], status, &body);
        (status.parse().unwrap(), body)
    }

    /// The same, sent again after each 503, as a back end should.
    fn retry(&self, relay: usize, line: &str, body: &Value) -> (u16, Value) {
        let mut answer = (0, NONE);
        eventually(line, || {
            answer = self.request(relay, line, body);
            println!("{line}: {} {}", answer.0, answer.1["error"]);
            answer.0 != 503
        });
        answer
    }

    fn ask(&self, relay: usize, line: &str, body: Value) -> Value {
        let (status, answer) = self.retry(relay, line, &body);
        assert!((200..300).contains(&status), "{line}: {status} {answer}");
        answer
    }

    fn check_described(&self, method: &str, path: &str, status: &str, body: &Value) {
        let path = format!("/api/{}", path.split('?').next().unwrap());
        let fits = |template: &str| {
            let mut parts = template.split('/').zip(path.split('/'));
            template.matches('/').count() == path.matches('/').count()
                && parts.all(|(wanted, part)| wanted == part || wanted.starts_with('{'))
        };
        let (_, item) =
            self.description["paths"].as_object().unwrap().iter().find(|it| fits(it.0)).unwrap();
        let status = if status.starts_with('4') { "4XX" } else { status };
        let response = &item[method.to_lowercase()]["responses"][status];
        assert!(response.is_object(), "{method} {path} is not said to answer {status}: {body}");
        let schema = response["content"]["application/json"].get("schema");
        let schema = json!({
            "allOf": [schema.unwrap_or(&json!({ "type": "null" }))],
            "components": self.description["components"],
        });
        let (mut compiler, mut schemas) = (boon::Compiler::new(), boon::Schemas::new());
        compiler.add_resource("urn:answer", schema).unwrap();
        let index = compiler.compile("urn:answer", &mut schemas).unwrap();
        schemas.validate(body, index).unwrap_or_else(|why| panic!("{method} {path}: {why:#}"));
    }

    fn start(&self, arguments: &str, token: &str) -> Process {
        Process::start(&format!("{arguments} --relay {} --token={token}", entries(&self.cluster)))
    }

    fn publish(&self, call: &str, more: &str) -> Process {
        let arguments = format!("publish --call {call} --synthetic still --top-mbps 1 {more}");
        self.start(arguments.trim(), &self.token)
    }

    fn watch(&self, token: &str) -> Process {
        self.start("watch --call site --json", token)
    }

    /// An ingest, and its URL for RTMP.
    fn ingest(&self, name: &str) -> (Process, String) {
        let ingest = self.ingest_with(name, "--cores 8");
        let url = format!("rtmp://{}/live", ingest.address("rtmp"));
        (ingest.process, url)
    }

    fn ingest_with(&self, name: &str, more: &str) -> Ingest {
        self.ingest_at("0", name, more)
    }

    fn ingest_at(&self, port: &str, name: &str, more: &str) -> Ingest {
        self.ingest_dialling(&entries(&self.cluster), port, name, more)
    }

    fn ingest_dialling(&self, relays: &str, port: &str, name: &str, more: &str) -> Ingest {
        Ingest::of(Process::start(&self.ingest_arguments(relays, port, name, more)), &self.cluster)
    }

    /// One that finds its programs on this `PATH`.
    fn ingest_on(&self, path: &str, name: &str, more: &str) -> Ingest {
        let arguments = self.ingest_arguments(&entries(&self.cluster), "0", name, more);
        Ingest::of(
            Process::spawn(Command::new(PROGRAM).env("PATH", path), &arguments),
            &self.cluster,
        )
    }

    fn ingest_arguments(&self, relays: &str, port: &str, name: &str, more: &str) -> String {
        let (keys, spool) =
            (self.cluster.plan().keys_file().unwrap(), self.etcd.folder.path().join(name));
        format!(
            "ingest --rtmp-port 0 --rtmps-port 0 --srt-port 0 --http-port {port} --keep-size --keys {} \
             --spool {} --relay {relays} --etcd {} {} {more}",
            keys.display(),
            spool.display(),
            self.etcd.url(),
            self.etcd.arguments()
        )
    }
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap()
}

/// One field of each item of a list.
fn each(list: &Value, field: &str) -> Vec<Value> {
    list.as_array().unwrap().iter().map(|it| it[field].clone()).collect()
}
