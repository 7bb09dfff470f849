//! Which recording a subcommand is about, and the connection through which it is reached.

use std::collections::BTreeSet;

use panorelay_node::recording::{Archive, Findings, operate, operate_on_archive};
use panorelay_proto::call::CallName;
use panorelay_proto::recording::CameraId;
use panorelay_reader::{Finding, Request, TakeName, Task};

use crate::failure::bad_input;
use crate::options::Cluster;

/// Which recording a command is about.
#[derive(clap::Args)]
pub(super) struct Target {
    /// The call
    pub call: CallName,
    /// Only this take, as `recording list` numbers it. May be repeated [default: every take of the call]
    #[arg(long)]
    pub take: Vec<TakeName>,
    /// Only this camera's take, if several have used one number
    #[arg(long, value_name = "NAME")]
    pub camera: Option<CameraId>,
    #[command(flatten)]
    pub source: Source,
}

/// Where recordings are looked for.
#[derive(clap::Args)]
#[command(mut_arg("entries", |relay| relay.required(false).required_unless_present("archive")))]
pub(super) struct Source {
    // Gains a read with no relay running; its speed was not measured. Off because only relays have
    // the newest frames. Turn it on when every relay is gone. See journal/archive.md.
    /// Ask no relay, and use this archive alone, as when every relay is gone
    #[arg(long, value_name = "URL")]
    pub archive: Option<String>,
    #[command(flatten)]
    pub cluster: Cluster,
}

impl Target {
    /// Starts a task, and yields its findings for each take in turn, or for the whole call.
    pub(super) fn start(&self, task: Task) -> impl Iterator<Item = anyhow::Result<Finding>> {
        let mut seen = BTreeSet::new();
        let names = Vec::from_iter(self.names().filter(|&name| seen.insert(name)));
        let all = self.source.request(Some(self.call.clone()), task);
        let of_one =
            |&TakeName { take, camera }| Request { take: Some(take), camera, ..all.clone() };
        let requests = match names.len() {
            0 => vec![Request { camera: self.camera, ..all }],
            2.. if self.source.archive.is_none() => {
                vec![Request { named: seen, in_turn: names, ..all }]
            }
            _ => names.iter().map(of_one).collect(),
        };
        requests.into_iter().flat_map(move |request| {
            let (findings, error) = match self.source.start(request) {
                Ok(findings) => (Some(findings), None),
                Err(error) => (None, Some(Err(error))),
            };
            findings.into_iter().flatten().map(|finding| Ok(finding?)).chain(error)
        })
    }

    /// The takes that are named, each with its camera if that is.
    pub(super) fn names(&self) -> impl Iterator<Item = TakeName> {
        self.take.iter().map(|it| TakeName { camera: it.camera.or(self.camera), ..*it })
    }

    pub(super) fn not_found(&self) -> anyhow::Error {
        let mut take: String = self.take.iter().map(|take| format!(" take {take}")).collect();
        take.extend(self.camera.map(|camera| format!(" by camera {camera}")));
        if let Some(archive) = &self.source.archive {
            return anyhow::anyhow!("{archive} has no recording of {}{take}", self.call);
        }
        anyhow::anyhow!("there is no recording of {}{take}", self.call)
    }
}

impl Source {
    /// A request about every take of a call, or of all calls. [`Self::start`] says whom to ask.
    pub fn request(&self, call: Option<CallName>, task: Task) -> Request {
        Request::new(Vec::new(), self.cluster.token.clone(), call, task)
    }

    pub fn start(&self, request: Request) -> anyhow::Result<Findings> {
        let Some(location) = &self.archive else {
            let request = Request { entries: self.cluster.addresses()?, ..request };
            return Ok(operate(request, self.cluster.trust()?)?);
        };
        let archive = Archive::open_existing(location)
            .map_err(|error| bad_input(format!("{location}: {error}")))?;
        Ok(operate_on_archive(archive, request)?)
    }
}

/// Names relays for people: `relay 2`, or `relays 0, 3`.
pub(super) fn relays<T: ToString>(ids: impl IntoIterator<Item = T>) -> String {
    let ids: Vec<_> = ids.into_iter().map(|id| id.to_string()).collect();
    format!("relay{} {}", if ids.len() == 1 { "" } else { "s" }, ids.join(", "))
}
