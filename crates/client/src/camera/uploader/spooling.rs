//! An uploader's dealings with the spool.

use panorelay_proto::recording::{Key, Manifest};
use panorelay_proto::unit::Frame;
use panorelay_proto::units::Time;

use super::Uploader;
use super::buffer::Buffer;
use super::cluster::Cluster;
use super::receipts::Receipts;
use crate::camera::interface::Unsaved;
use crate::camera::params::params;
use crate::camera::spool::{SpoolEvent, SpoolRequest, SpooledTake, TakeState};

impl Uploader {
    /// An uploader for what an earlier process has left unsaved.
    pub fn resume(now: Time, token: String, take: SpooledTake) -> Self {
        let buffer = Buffer::resume(now, &take);
        let TakeState {
            manifest,
            secret,
            ticket,
            cluster,
            unconfirmed,
            unconfirmed_by_level,
            filming,
            ..
        } = take.state;
        let mut uploader = Self::with(now, token, secret, manifest, buffer);
        (uploader.hello.ticket, uploader.filming) = (ticket, filming);
        uploader.receipts =
            Receipts { held: unconfirmed, by_level: unconfirmed_by_level, ..Receipts::default() };
        uploader.cluster = Cluster::expected(cluster);
        uploader.checkpoint_at = Some(now);
        uploader.finish(now);
        uploader
    }

    /// What the spool is to do next.
    pub fn spool_requests(&mut self, now: Time) -> impl Iterator<Item = (Key, SpoolRequest)> + '_ {
        if self.is_done() {
            let last =
                if self.cluster.is_other() { SpoolRequest::SetAside } else { SpoolRequest::Remove };
            self.requests.extend(self.checkpoint_at.take().map(|_| last));
        } else if self.buffer.end() > 0 {
            let needed = self.buffer.needed().clone();
            if self.checkpoint_at <= Some(now) {
                self.checkpoint_at = Some(now + params().checkpoint_interval);
                self.buffer.storage.release(&needed);
                self.requests.push(SpoolRequest::Checkpoint {
                    state: Box::new(self.state()),
                    needed: needed.clone(),
                    sync: self.lag(now) > params().checkpoint_interval,
                });
            }
            self.buffer.storage.write(now, &needed, &mut self.requests);
        }
        self.requests.drain(..).map(|request| (self.manifest.key(), request))
    }

    /// Takes in an answer of the spool.
    pub fn on_spool(&mut self, now: Time, event: SpoolEvent) {
        match event {
            SpoolEvent::Checkpointed(frames) => self.receipts.checkpointed = frames,
            event => self.buffer.on_spool(now, event),
        }
    }

    /// Where the frames are that are not saved yet.
    pub fn unsaved(&self) -> Unsaved {
        let (spooled, unconfirmed) = (self.buffer.spooled().len(), self.receipts.frame_count());
        Unsaved { in_memory: self.buffer.unsaved_count() - spooled, spooled, unconfirmed }
    }

    /// The oldest frame that would be lost with the process, or else the next to come.
    pub fn first_in_memory(&self) -> Frame {
        let unspooled = self.buffer.needed().without(self.buffer.storage.spooled()).first();
        let first = unspooled.zip(self.buffer.oldest_unsaved());
        let first = first.map_or(self.buffer.end(), |(unspooled, unsaved)| unspooled.max(unsaved));
        // Two relays hold these, but the next process would end the take before them, and so never have them confirmed.
        let unnoted = self.receipts.frames().without(&self.receipts.checkpointed);
        unnoted.without(self.buffer.storage.spooled()).first().map_or(first, |it| it.min(first))
    }

    /// Whether it keeps in memory any of the frames that it was given.
    pub fn uses_memory(&self) -> bool {
        self.buffer.storage.has_recent()
    }

    /// Keeps no more than this of those from now on.
    pub fn limit_memory(&mut self, bytes: usize) {
        self.buffer.memory_bytes = bytes;
        self.buffer.fit_memory();
    }

    fn state(&self) -> TakeState {
        // If another process finds this state of a take that is still going on, this one has crashed.
        let is_end_confirmed = self.manifest.is_end_confirmed || self.stays_until.is_none();
        TakeState {
            manifest: Manifest { is_end_confirmed, ..self.manifest.clone() },
            secret: self.secret(),
            ticket: self.hello.ticket.clone(),
            cluster: self.cluster.ids.clone(),
            end: self.buffer.end(),
            unsaved: self.buffer.unsaved().union(&self.buffer.missing),
            unconfirmed: self.receipts.held.clone(),
            unconfirmed_by_level: self.receipts.by_level.clone(),
            filming: self.filming.clone(),
        }
    }
}
