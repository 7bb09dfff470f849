//! Carries out an operator's request on a running cluster.

use std::io;

use crossbeam_channel::Receiver;
use panorelay_proto::quantity::TimeDelta;
use panorelay_recorder::{AdminClient, AdminError, Finding, Request};

use crate::clock;
use crate::runner::{Runner, Running};
use crate::socket::Socket;
use crate::tls::Trust;
use crate::transport::{Config, Host};

/// Findings that wait for the caller. Beyond them the operator stops asking for frames.
const MAX_WAITING: usize = 32;

/// The findings of one request. Dropping it abandons the request.
pub struct Findings {
    findings: Receiver<Result<Finding, AdminError>>,
    operator: Running<AdminClient>,
    ended: bool,
}

/// Starts a request. Its findings may be taken as slowly as the caller likes.
pub fn operate(request: Request, trust: Trust) -> io::Result<Findings> {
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
    Ok(Findings { findings, operator, ended: false })
}

impl Iterator for Findings {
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
