//! Carries out an operator's request on a running cluster.

use std::io;
use std::net::SocketAddr;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use panorelay_proto::call::CallName;
use panorelay_proto::member::Member;
use panorelay_proto::recording::{Archived, Key, ListRequest, ListSource, Manifest};
use panorelay_proto::units::TimeDelta;
use panorelay_reader::{
    AdminClient, AdminError, Finding, MemberQuery, Request, Task, read_archive_alone,
};

use super::archive::{Archive, ArchiveReader, Threads};
use panorelay_transport::clock;
use panorelay_transport::runner::{Runner, Running};
use panorelay_transport::socket::Socket;
use panorelay_transport::tls::Trust;
use panorelay_transport::transport::{Config, Host};

/// Findings that wait for the caller. Beyond them the operator stops asking for frames.
const MAX_WAITING: usize = 32;

/// A finished operator runs on for this long. Its goodbyes can wait for the congestion window, as behind a large probe of
/// the MTU, and a recorder that gets none keeps the connection for half a minute.
const GOODBYE_TIME: Duration = Duration::from_millis(250);
/// So many do at most.
const MAX_LEAVING: usize = 256;

/// Takes those operators, each with the time at which it is stopped.
static LEAVING: LazyLock<Sender<(Instant, Running<AdminClient>)>> = LazyLock::new(|| {
    let (sender, leaving) = crossbeam_channel::bounded::<(Instant, _)>(MAX_LEAVING);
    let stop_each = move || {
        for (at, _operator) in leaving {
            std::thread::sleep(at.saturating_duration_since(Instant::now()));
        }
    };
    // Without this thread, each is stopped at once.
    std::thread::Builder::new().name("goodbyes".into()).spawn(stop_each).ok();
    sender
});

/// The findings of one request. Dropping it abandons the request.
pub struct Findings(Box<dyn Iterator<Item = io::Result<Finding>> + Send>);

impl Iterator for Findings {
    type Item = io::Result<Finding>;

    fn next(&mut self) -> Option<Self::Item> {
        self.0.next()
    }
}

/// What an [`AdminClient`] finds, on its own thread.
struct ClusterFindings {
    findings: Receiver<Result<Finding, AdminError>>,
    /// None only while this is dropped.
    operator: Option<Running<AdminClient>>,
    ended: bool,
}

/// Starts a request. Its findings may be taken as slowly as the caller likes.
pub fn operate(mut request: Request, trust: Trust) -> io::Result<Findings> {
    // All that a token for one call may list is that call, and it is refused if it asks for more.
    if request.call.is_none() && request.task == Task::List {
        request.call = panorelay_membership::keys::claimed_call(&request.token);
    }
    let &entry = request.entries.first().ok_or(io::Error::other("no relay to ask"))?;
    let host = Host::new(&Config::client(trust).bulk(), AdminClient::new(clock::now(), request));
    let (sender, findings) = crossbeam_channel::bounded(MAX_WAITING);
    let mut sender = Some(sender);
    let runner = Runner::new(Socket::towards(entry)?, host, TimeDelta::ZERO)?;
    let operator = runner.spawn("operator", move |now, operator, net| {
        while let Some(waiting) = sender.as_ref().filter(|sender| !sender.is_full())
            && let Some(finding) = operator.poll(now, net)
        {
            waiting.send(finding).ok();
        }
        sender.take_if(|_| operator.is_done());
    })?;
    Ok(Findings(Box::new(ClusterFindings { findings, operator: Some(operator), ended: false })))
}

/// The members that the first of these relays to answer names, to a reader of any call. `trust` learns their certificates.
pub fn find_members(
    entries: Vec<SocketAddr>,
    (call, token): (CallName, String),
    trust: Trust,
) -> io::Result<Vec<Member>> {
    let socket = Socket::towards(*entries.first().ok_or(io::Error::other("no relay to ask"))?)?;
    let query =
        MemberQuery::new(clock::now(), &Request::new(entries, token, Some(call), Task::List));
    let (sender, answer) = crossbeam_channel::bounded(1);
    let runner =
        Runner::new(socket, Host::new(&Config::client(trust).bulk(), query), TimeDelta::ZERO)?;
    let _running = runner.spawn("members", move |_, query, _| {
        query.members().map(|members| sender.try_send(members));
    })?;
    answer.recv().map_err(io::Error::other)
}

/// Carries out a request on the archive alone, as when every relay is gone. It needs no entries.
pub fn operate_on_archive(archive: Archive, request: Request) -> io::Result<Findings> {
    let runtime = Threads::start()?;
    let (sender, findings) = crossbeam_channel::bounded(MAX_WAITING);
    let emit = move |finding| sender.send(finding).map_err(|_| io::Error::other("abandoned"));
    let worker = std::thread::spawn(move || work_on_archive(&archive, request, &runtime, &emit));
    // A thread that has failed must not pass for one that has finished.
    let failure = std::iter::once_with(|| match worker.join() {
        Ok(outcome) => outcome.err(),
        Err(_) => Some(io::Error::other("reading the archive failed")),
    });
    Ok(Findings(Box::new(findings.into_iter().map(Ok).chain(failure.flatten().map(Err)))))
}

fn work_on_archive(
    archive: &Archive,
    mut request: Request,
    runtime: &Threads,
    emit: &impl Fn(Finding) -> io::Result<()>,
) -> io::Result<()> {
    let mut reader: Option<ArchiveReader> = None;
    let mut is_restorable = false;
    let mut read = |key: &Key, frame| {
        reader.take_if(|reader| reader.key() != key);
        let new = || ArchiveReader::new(archive.clone(), key.clone());
        runtime.block_on(reader.get_or_insert_with(new).read(frame))
    };
    loop {
        let all = ListRequest::new(ListSource::Archive, request.call.clone());
        let page = ListRequest { after: request.cursor(), limit: Some(request.page_takes), ..all };
        let takes = runtime.block_on(archive.list(&page)).map_err(io::Error::other)?;
        let listing = read_archive_alone(takes, &request, &mut read, emit)?;
        for (key, copies) in listing.takes.into_iter().filter(|_| request.task == Task::Delete) {
            let mut tombstone: Manifest = copies.manifest;
            tombstone.delete(request.extent());
            let erased = runtime.block_on(archive.erase(&tombstone)).map_err(io::Error::other)?;
            is_restorable |= erased.is_restorable;
            emit(Finding::Deleted { key, pending: Vec::new() })?;
        }
        request.after = listing.next;
        if request.after.is_none() {
            break;
        }
    }
    if is_restorable { Err(io::Error::other(Archived::RESTORABLE)) } else { Ok(()) }
}

impl Drop for ClusterFindings {
    fn drop(&mut self) {
        let Some(operator) = self.operator.take() else { return };
        if operator.ask(|_, operator, _| operator.is_done()).is_ok_and(|it| it) {
            LEAVING.try_send((Instant::now() + GOODBYE_TIME, operator)).ok();
        }
    }
}

impl Iterator for ClusterFindings {
    type Item = io::Result<Finding>;

    fn next(&mut self) -> Option<Self::Item> {
        let (finding, operator) = (self.findings.recv().ok(), self.operator.as_ref()?);
        match finding {
            // There is room again, which the operator learns at its next turn.
            Some(_) => drop(operator.act(|_, _, _| ())),
            // A thread that has died must not pass for one that has finished.
            None if !self.ended => {
                self.ended = true;
                return operator.ask(|_, _, _| ()).err().map(|e| Err(io::Error::other(e)));
            }
            None => {}
        }
        finding.map(|finding| finding.map_err(io::Error::other))
    }
}
