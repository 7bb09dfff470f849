//! How what a call has lost reaches its status, and fails a drain.

use std::sync::Arc;

use panorelay_media::Account;
use panorelay_proto::call::CallName;
use panorelay_publisher::Unfinished;

use super::{LOSS_NOTICE, Registry, State, now};
use crate::connection::{BROKEN_OFF, Closer, Connection};
use crate::status::Notice;

const UNPLAYED: &str = "some pictures that had arrived were neither played nor kept in the spool";
const TOO_MANY: &str =
    "the camera has connected more often than its streams could be played: one is dropped";

impl Registry {
    /// Has each picture of a stream that is never played be recorded from the spool, or else count as dropped.
    pub fn demand_all(self: &Arc<Self>, call: &CallName, account: &Account) {
        self.count_unplayed(call, account, UNPLAYED);
    }

    fn count_unplayed(self: &Arc<Self>, call: &CallName, account: &Account, why: &'static str) {
        let (registry, call) = (self.clone(), call.clone());
        account.demand_all(move |_, untold| {
            if untold > 0 {
                registry.note_dropped(&call, untold, why);
            }
        });
    }

    /// Lets go of a connection for which there is no room among those that wait.
    pub(super) fn discard(self: &Arc<Self>, state: &mut State, connection: Connection) {
        if !connection.is_empty() {
            if connection.log().is_none() {
                let call = &connection.admission.key.call;
                tracing::warn!(%call, "{TOO_MANY}");
                state.calls.note_dropped(now(), call, 0, TOO_MANY);
            }
            self.skip(connection);
        }
    }

    /// Has a thread read a closed connection that will never be played, into its account and its log.
    pub(super) fn skip(self: &Arc<Self>, connection: Connection) {
        let (registry, call) = (self.clone(), connection.admission.key.call.clone());
        let why = if connection.log().is_some() { UNPLAYED } else { TOO_MANY };
        std::thread::spawn(move || {
            // A standby that has made no take settles nothing, so its front lends all of it again.
            let Ok(stream) = connection.read() else { return };
            registry.count_unplayed(&call, stream.account(), why);
            stream.skip();
        });
    }

    /// Notes that some of what a camera sent will never be saved, which makes a drain fail.
    pub fn note_loss(&self, call: &CallName, why: &str) {
        self.calls().note_loss(call, why);
    }

    /// The same, for the error with which a publisher has ended.
    pub fn note_failure(&self, call: &CallName, error: &anyhow::Error) {
        let mut calls = self.calls();
        calls.note_loss(call, &format!("{error:#}"));
        if calls.status.draining && error.downcast_ref().is_some_and(Unfinished::is_kept) {
            calls.timed_out.push(call.clone());
        }
    }

    /// Whether the drain has already waited in vain for relays to save a call's frames.
    pub fn has_timed_out(&self, call: &CallName) -> bool {
        self.calls().timed_out.contains(call)
    }

    /// Logs, counts and tells of pictures that are lost.
    pub fn note_dropped(&self, call: &CallName, pictures: u64, why: &str) {
        tracing::warn!(%call, "{why}");
        let state = &mut *self.state.lock();
        state.calls.note_dropped(now(), call, pictures, why);
        // Its tiler may be another ingest, which its route then tells.
        state.routes.iter().filter(|it| it.call == *call).for_each(|it| it.closer.note_loss(why));
        let newest = state.routes.iter().rfind(|it| it.call == *call);
        newest.inspect(|it| it.closer.note_untold(pictures));
    }

    /// Has the call's status say what a front has found wrong with a camera, unless another has come since.
    pub(crate) fn note_fronts_fault(&self, call: &CallName, why: &str) {
        let mut calls = self.calls();
        if calls.running.get(call).is_none_or(|it| it.closer.is_closed()) {
            calls.status_of(call).problem = Some(why.into());
        }
    }

    /// Tells of a camera's connection that has ended without its goodbye. Nothing that arrived is lost, so it
    /// fails no drain.
    pub fn note_broken_off(&self, call: &CallName, camera: &Closer) {
        camera.break_off();
        self.give_notice(call, Notice::BrokenOff, BROKEN_OFF);
    }

    /// Logs what is wrong on the way to a call's tiler, and adds it to the call's problem if that is running here.
    pub(crate) fn give_notice(&self, call: &CallName, about: Notice, notice: &str) {
        let mut calls = self.calls();
        let own = calls.running.get_mut(call).map(|it| &mut it.troubles.notices);
        let last = own.and_then(|it| it.insert(about, (now().at, notice.into())));
        drop(calls);
        if last.is_none_or(|(at, last)| last != notice || at.elapsed() > LOSS_NOTICE) {
            tracing::warn!(%call, "{notice}");
        }
    }

    /// Notes that the drain has cut a camera off without reading all that had come from it.
    pub fn note_unread(&self, peer: std::net::SocketAddr) {
        self.calls().losses.push(format!("not all that {peer} had sent was read"));
    }

    /// What has been lost during the drain.
    pub fn losses(&self) -> Vec<String> {
        self.calls().losses.clone()
    }
}
