//! Takes that are not live, and still have frames to save: those that have ended or been superseded,
//! and those that an earlier process has left in the spool.
//!
//! They go one at a time on the live take's trunks, at the lowest priority. Relays hand their units to
//! the recorder alone, so viewers never learn of them.

use std::collections::VecDeque;

use panorelay_proto::machine::{Machine, Net};
use panorelay_proto::recording::Key;
use panorelay_proto::units::Time;
use panorelay_proto::wire::Message;

use super::home::Home;
use super::interface::Output;
use super::params::params;
use super::recording::queue_backlog;
use super::spool::SpoolRequest;
use super::uploader::Uploader;

#[derive(Default)]
pub(super) struct EarlierTakes {
    /// The first is being saved.
    pub uploaders: VecDeque<Uploader>,
    /// Since when nothing of that one has been sent.
    idle_since: Option<Time>,
    /// The last words of those that are done.
    pub outputs: Vec<Output>,
    pub requests: Vec<(Key, SpoolRequest)>,
}

impl EarlierTakes {
    /// Takes on a take that has just been live. It goes first, since its recorders are at work on it.
    pub fn add(&mut self, now: Time, mut uploader: Uploader, net: &mut dyn Net) {
        uploader.decide_all();
        if let Some(first) = self.uploaders.front_mut().filter(|_| !uploader.is_done()) {
            first.set_homes(now, [], net);
        }
        self.uploaders.push_front(uploader);
        self.idle_since = None;
        self.take_turns(now, net);
    }

    /// Goes on saving the first take to these homes, the ingest first.
    pub fn review(&mut self, now: Time, homes: &mut [Home], net: &mut dyn Net) {
        self.take_turns(now, net);
        let Some(uploader) = self.uploaders.front_mut() else { return };
        for home in homes.iter_mut() {
            if home.backlog.replace(uploader.key()) != Some(uploader.key()) {
                // The home would never acknowledge what is left of another take.
                home.filter.trunk.drop_backlog(now);
                let (take, secret) = (uploader.take(), uploader.secret());
                net.send(home.conn, Message::Backlog { take, secret });
            }
        }
        uploader.set_homes(now, homes.iter().map(|home| &home.endpoint), net);
        if let Some(ingest) = homes.first().filter(|home| home.is_answering(now)) {
            uploader.set_uplink(ingest.filter.trunk.capacity());
        }
        uploader.wake(now, net);
        let must_wait = homes.first().is_some_and(|it| it.filter.trunk.is_backlog_urgent);
        if !must_wait && queue_backlog(now, uploader, homes) {
            self.idle_since = None;
        }
    }

    /// Lets go of takes that are done. One that relays have long taken nothing of makes way for the next.
    fn take_turns(&mut self, now: Time, net: &mut dyn Net) {
        while let Some(index) = self.uploaders.iter().position(Uploader::is_done)
            && let Some(mut done) = self.uploaders.remove(index)
        {
            done.stop(net);
            self.outputs.extend(done.outputs());
            self.requests.extend(done.spool_requests(now));
            self.idle_since = None;
        }
        let idle_since = *self.idle_since.get_or_insert(now);
        if self.uploaders.len() < 2 {
            self.idle_since = None;
        } else if now - idle_since > params().attempt_memory {
            self.uploaders[0].set_homes(now, [], net);
            self.uploaders.rotate_left(1);
            self.idle_since = None;
        }
    }
}
