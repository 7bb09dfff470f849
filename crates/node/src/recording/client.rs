//! Carries out an operator's request on a running cluster.

use std::io;

use crossbeam_channel::Receiver;
use panorelay_proto::call::CallName;
use panorelay_proto::recording::{CameraId, Key, Manifest};
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::TimeDelta;
use panorelay_recorder::{AdminClient, AdminError, Finding, Request, Task, read_archive_alone};

use super::archive::{Archive, ArchiveReader, Threads};
use crate::clock;
use crate::runner::{Runner, Running};
use crate::socket::Socket;
use crate::tls::Trust;
use crate::transport::{Config, Host};

/// Findings that wait for the caller. Beyond them the operator stops asking for frames.
const MAX_WAITING: usize = 32;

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
    operator: Running<AdminClient>,
    ended: bool,
}

/// Starts a request. Its findings may be taken as slowly as the caller likes.
pub fn operate(mut request: Request, trust: Trust) -> io::Result<Findings> {
    // All that a token for one call may list is that call, and it is refused if it asks for more.
    if request.call.is_none() && request.task == Task::List {
        request.call = crate::keys::claimed_call(&request.token);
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
    Ok(Findings(Box::new(ClusterFindings { findings, operator, ended: false })))
}

/// Carries out a task on the archive alone, as when every relay is gone.
pub fn operate_on_archive(
    archive: Archive,
    call: Option<CallName>,
    (take, camera): (Option<TakeId>, Option<CameraId>),
    task: Task,
) -> io::Result<Findings> {
    let runtime = Threads::start()?;
    let mut takes = runtime.block_on(archive.list(call.as_ref())).map_err(io::Error::other)?;
    takes.manifests.retain(|manifest| take.is_none_or(|take| take == manifest.take.id));
    takes.damaged.retain(|key| take.is_none_or(|take| take == key.take));
    let (sender, findings) = crossbeam_channel::bounded(MAX_WAITING);
    let worker = std::thread::spawn(move || -> io::Result<()> {
        let mut reader: Option<ArchiveReader> = None;
        let read = |key: &Key, apart, frame| {
            reader.take_if(|reader| (reader.key(), reader.apart()) != (key, apart));
            let new = || ArchiveReader::new(archive.at(key, apart), key.clone());
            runtime.block_on(reader.get_or_insert_with(new).read(frame))
        };
        let emit = |finding| sender.send(finding).map_err(|_| io::Error::other("abandoned"));
        read_archive_alone(takes.clone(), (task, camera), read, emit)?;
        let damaged = takes.damaged.into_iter().map(Manifest::tombstone);
        for manifest in takes.manifests.into_iter().chain(damaged).filter(|_| task == Task::Delete)
        {
            let tombstone = Manifest { deleted: true, ..manifest };
            runtime.block_on(archive.erase(&tombstone)).map_err(io::Error::other)?;
            emit(Finding::Deleted { key: tombstone.key(), pending: Vec::new() })?;
        }
        Ok(())
    });
    // A thread that has failed must not pass for one that has finished.
    let failure = std::iter::once_with(|| match worker.join() {
        Ok(outcome) => outcome.err(),
        Err(_) => Some(io::Error::other("reading the archive failed")),
    });
    Ok(Findings(Box::new(findings.into_iter().map(Ok).chain(failure.flatten().map(Err)))))
}

impl Iterator for ClusterFindings {
    type Item = io::Result<Finding>;

    fn next(&mut self) -> Option<Self::Item> {
        let finding = self.findings.recv().ok();
        match finding {
            // There is room again, which the operator learns at its next turn.
            Some(_) => drop(self.operator.act(|_, _, _| ())),
            // A thread that has died must not pass for one that has finished.
            None if !self.ended => {
                self.ended = true;
                return self.operator.ask(|_, _, _| ()).err().map(|e| Err(io::Error::other(e)));
            }
            None => {}
        }
        finding.map(|finding| finding.map_err(io::Error::other))
    }
}
