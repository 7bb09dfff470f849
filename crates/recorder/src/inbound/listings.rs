//! Answering listings, a few takes at each tick, so that no reader can hold up saving.

use std::collections::VecDeque;
use std::ops::Bound;

use panorelay_proto::access::{Authority, Right};
use panorelay_proto::call::CallName;
use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::member::Member;
use panorelay_proto::recording::{
    ArchiveAnswer, ArchiveReport, FrameSet, Key, Manifest, RecorderHello, RecorderMessage, Standing,
};
use panorelay_proto::units::Time;
use panorelay_proto::wire::{Refusal, misbehaved};

use super::access;
use super::archiver::Archiver;
use super::peers::Peers;
use super::store::Store;
use crate::params::params;
use crate::{ArchiveMode, ArchiveRequest, ArchivedTakes};

/// How many relays a listing names as known to the disk, beyond the members. Clients can make up more
/// than a message holds.
const MAX_REMEMBERED: usize = 1024;

/// The most listings that a relay has the archive make at once.
const MAX_ARCHIVE_LISTINGS: usize = 4;

/// The listings that are under way, in the order of their next turns.
#[derive(Debug, Default)]
pub(crate) struct Listings {
    queue: VecDeque<PendingListing>,
    archive_listings: usize,
}

#[derive(Debug)]
struct PendingListing {
    conn: ConnId,
    /// The client's credentials.
    hello: RecorderHello,
    call: Option<CallName>,
    /// Whether the client entered by this relay, which then names the members and lists the archive.
    is_entry: bool,
    /// The digest of the member list that the client goes by.
    known: Option<u64>,
    archive: ArchiveListing,
    archive_report: Option<ArchiveReport>,
    /// How far the relay had caught up when it began. What it learns later may not be listed.
    standing: Option<(Standing, bool)>,
    /// The last of the relay's own takes that has been gone through.
    after: Option<Key>,
    /// The last call whose right was checked, and whether it may be read.
    checked: Option<(CallName, bool)>,
}

#[derive(Debug)]
enum ArchiveListing {
    Due,
    Asked,
    /// How it went, and the manifests that are still to be sent.
    Done(ArchiveAnswer, Vec<Manifest>),
}

impl Listings {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn has(&self, conn: ConnId) -> bool {
        self.queue.iter().any(|listing| listing.conn == conn)
    }

    pub fn forget(&mut self, conn: ConnId) {
        self.queue.retain(|listing| listing.conn != conn);
    }

    /// Queues a listing whose right has been checked.
    pub fn begin(
        &mut self,
        (conn, hello): (ConnId, RecorderHello),
        call: Option<CallName>,
        (is_entry, known): (bool, Option<u64>),
        archive: ArchiveMode,
    ) -> Result<(), Refusal> {
        if self.has(conn) {
            return Err(misbehaved("one listing at a time"));
        }
        let archive = if is_entry && archive != ArchiveMode::Off {
            ArchiveListing::Due
        } else {
            ArchiveListing::Done(ArchiveAnswer::NotAsked, Vec::new())
        };
        let listing = PendingListing {
            conn,
            hello,
            call,
            is_entry,
            known,
            archive,
            archive_report: None,
            standing: None,
            after: None,
            checked: None,
        };
        self.queue.push_back(listing);
        Ok(())
    }

    /// Takes in the archive's part of a listing.
    pub fn on_listed(
        &mut self,
        conn: ConnId,
        listed: Result<ArchivedTakes, String>,
        report: ArchiveReport,
    ) {
        self.archive_listings -= 1;
        if let Some(listing) = self.queue.iter_mut().find(|listing| listing.conn == conn) {
            listing.archive = match listed {
                Ok(ArchivedTakes { manifests, damaged }) => {
                    listing.archive_report = Some(ArchiveReport { damaged, ..report });
                    ArchiveListing::Done(ArchiveAnswer::Listed, manifests)
                }
                Err(_) => ArchiveListing::Done(ArchiveAnswer::Silent, Vec::new()),
            };
        }
    }

    /// Gives listings their turns, until all have had one or the tick's budget is spent.
    pub fn tick(&mut self, source: &Source<'_>, archiver: &mut Archiver, net: &mut dyn Net) {
        let mut budget = params().takes_per_tick;
        for _ in 0..self.queue.len() {
            let Some(mut listing) = self.queue.pop_front_if(|_| budget > 0) else {
                break;
            };
            if matches!(listing.archive, ArchiveListing::Due)
                && self.archive_listings < MAX_ARCHIVE_LISTINGS
            {
                self.archive_listings += 1;
                archiver.requests.push(ArchiveRequest::List(listing.conn, listing.call.clone()));
                listing.archive = ArchiveListing::Asked;
            }
            if !source.advance(&mut listing, &mut budget, net) {
                self.queue.push_back(listing);
            }
        }
    }
}

/// What a listing is answered from.
pub(crate) struct Source<'a> {
    pub now: Time,
    pub store: &'a Store,
    pub peers: &'a Peers,
    pub authority: &'a dyn Authority,
}

impl Source<'_> {
    fn standing(&self) -> Standing {
        let witness = &self.store.witness;
        let ids = self.peers.members.iter().map(|member| member.id);
        let remembered = &self.store.remembers;
        let listed = ids.clone().filter(|relay| remembered.contains(relay));
        Standing {
            stamps: witness.stamps(self.store.calendar_ms(self.now)),
            witnessed: self.peers.members.iter().flat_map(|it| witness.witnessed(it.id)).collect(),
            disks: ids.filter_map(|relay| Some((relay, witness.disk_of(relay)?))).collect(),
            is_replaced: witness.is_replaced(self.store.me),
            unheard_disks: witness.unheard_disks(),
            caught_up_with: self.peers.contacts.caught_up_with.clone(),
            stopped: self.peers.contacts.stopped(self.now),
            remembers: listed.chain(remembered.iter().copied().take(MAX_REMEMBERED)).collect(),
            hides_takes: self.store.unread.hides_takes,
            is_restored: self.peers.restored.is_some(),
            has_archive: witness.has_archive,
            with_archive: (self.peers.members.iter().map(|member| member.id))
                .filter(|&it| witness.had_archive(it))
                .collect(),
            has_old_list: self.peers.has_old_list,
        }
    }

    /// What a client may be told of the archive.
    fn visible(&self, report: ArchiveReport, hello: &RecorderHello) -> ArchiveReport {
        let may_read =
            |key: &Key| access::check(self.authority, hello, Right::Read, &key.call).is_ok();
        let damaged = report.damaged.into_iter().filter(may_read).take(ArchiveReport::MAX_DAMAGED);
        ArchiveReport { damaged: damaged.collect(), ..report }
    }

    /// Sends the archive's takes and then the relay's own. Returns whether the listing is done.
    fn advance(&self, listing: &mut PendingListing, budget: &mut usize, net: &mut dyn Net) -> bool {
        let PendingListing {
            conn,
            ref hello,
            ref call,
            is_entry,
            ref mut after,
            ref mut checked,
            ..
        } = *listing;
        let ArchiveListing::Done(archive, archived) = &mut listing.archive else { return false };
        listing.standing.get_or_insert_with(|| (self.standing(), self.peers.in_touch));
        let (first, last) = match call.as_ref().map(|call| Key::of_call(call).into_inner()) {
            Some((first, last)) => (Bound::Included(first), Bound::Included(last)),
            None => (Bound::Unbounded, Bound::Unbounded),
        };
        let mut own = self.store.takes.range((after.clone().map_or(first, Bound::Excluded), last));
        while *budget > 0 {
            *budget -= 1;
            let in_archive = !archived.is_empty();
            let (manifest, held, has_tail) = if let Some(manifest) = archived.pop() {
                (manifest, FrameSet::default(), false)
            } else if let Some((key, take)) = own.next() {
                *after = Some(key.clone());
                (take.own_manifest(), take.held.clone(), take.has_tail)
            } else {
                let differs =
                    listing.known.is_some_and(|it| it != Member::digest(&self.peers.members));
                let members =
                    if is_entry || differs { self.peers.members.to_vec() } else { Vec::new() };
                let (relay, archive) = (self.store.me, *archive);
                let archive_report =
                    listing.archive_report.take().map(|it| self.visible(it, hello));
                let calendar_ms = Some(self.store.calendar_ms(self.now));
                let (standing, in_touch) = listing.standing.take().unzip();
                let in_touch = in_touch == Some(true);
                RecorderMessage::Listed {
                    relay,
                    members,
                    in_touch,
                    standing,
                    archive,
                    calendar_ms,
                    archive_report,
                }
                .send(conn, net);
                return true;
            };
            checked.take_if(|(call, _)| *call != manifest.call);
            let &mut (_, may_read) = checked.get_or_insert_with(|| {
                let may_read = call.is_some()
                    || access::check(self.authority, hello, Right::Read, &manifest.call).is_ok();
                (manifest.call.clone(), may_read)
            });
            if may_read {
                let has_more =
                    held.run_count() > FrameSet::MAX_RUNS || self.store.has_more(&manifest.key());
                let take = self.store.takes.get(&manifest.key());
                let has_camera = take.is_some_and(|take| take.chains_from().is_some());
                let is_doubtful = self.store.unread.doubtful.contains(&manifest.key());
                let unconfirmed = self.store.unread.unconfirmed.get(&manifest.key());
                let unconfirmed = unconfirmed
                    .filter(|_| !in_archive && !manifest.deleted)
                    .map(|it| it.without(&held).within_limit())
                    .unwrap_or_default();
                let held = held.within_limit();
                RecorderMessage::Found {
                    manifest,
                    held,
                    has_tail,
                    has_more,
                    is_doubtful,
                    unconfirmed,
                    has_camera,
                    in_archive,
                }
                .send(conn, net);
            }
        }
        false
    }
}
