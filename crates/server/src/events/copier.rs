//! One relay's part in keeping the events on disks. If it is among the `copies`, it copies the log and the ledger
//! to its folder. In any case it gives each new epoch of the catalog what that folder has.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::path::PathBuf;
use std::time::Duration;

use panorelay_catalog::cluster_id::{NAME, keep_name};
use panorelay_catalog::liveness::Liveness;
use panorelay_node::store::StoreClient;
use panorelay_store::{MAX_LIST, Revision};
use tokio::time::{Instant, sleep};

use super::archive::EventArchive;
use super::copies::{Copies, Holder, STALL};
use super::copy_folder::{CopyFolder, Position};
use super::host::blocking;
use super::lease::{Lease, PERIOD};
use super::liveness::AskLiveness;
use super::log::{self, DELIVERED, SPAN, Span};
use super::objects::folder_name;
use super::refill::Refill;
use super::reports::{self, KEEPER};
use super::restore::{drop_unmade, give_back, supply_snapshot};
use super::snapshot::{SNAPSHOT, Snapshot};
use crate::duty::{Duty, Pace};
use crate::stored;

/// How long a folder that has failed is left alone.
const REST: Duration = Duration::from_secs(10);
/// A step copies so many pages of events, of about a megabyte each, before it says how far it is.
const PAGES_A_STEP: usize = 4;
/// Without new events, a holder says only this often which reports it has, since each word is a write.
const TELL_EVERY: Duration = Duration::from_secs(3);

pub struct Copier {
    store: StoreClient,
    liveness: AskLiveness,
    archive: EventArchive,
    relay: u32,
    zone: String,
    path: Option<PathBuf>,
    /// None until it has been opened, and after it has failed.
    folder: Option<CopyFolder>,
    failed_at: Option<Instant>,
    lease: Lease,
    /// The revision of the snapshot in its folder, and the key of the last report there.
    copied: Option<(Revision, String)>,
    /// When it last said which reports those are.
    told_at: Instant,
    /// The holders that lack events, as they have been since some time.
    lagging: BTreeMap<u32, (Holder, Instant)>,
    /// The last event that was published, and since when a later one has waited.
    waiting: Option<(String, Instant)>,
    refill: Refill,
}

impl Copier {
    /// A relay without a folder holds no copy.
    pub fn new(
        store: StoreClient,
        liveness: AskLiveness,
        (relay, zone): (u32, String),
        path: Option<PathBuf>,
    ) -> Self {
        let (folder, failed_at, copied, lagging, waiting) = Default::default();
        let lease = Lease::urgent(KEEPER);
        Self {
            store,
            liveness,
            archive: EventArchive::default(),
            relay,
            zone,
            path,
            folder,
            failed_at,
            lease,
            copied,
            told_at: Instant::now(),
            lagging,
            waiting,
            refill: Refill::default(),
        }
    }

    /// Runs for ever.
    pub async fn run(mut self, archive: EventArchive, duty: Duty) -> Infallible {
        let mut pace = Pace::new(&self.store, duty);
        self.archive = archive;
        loop {
            // The store's client logs its outages.
            let turn = if pace.is_due() { self.turn().await } else { Ok(false) };
            if !matches!(turn, Ok(false)) {
                pace.hurry();
            }
            let is_awaited = turn.unwrap_or(false);
            sleep(if is_awaited { PERIOD / 5 } else { PERIOD }).await;
        }
    }

    /// Returns whether events may wait for this relay's next turn.
    pub(super) async fn turn(&mut self) -> io::Result<bool> {
        self.open().await;
        let liveness = (self.liveness)().await?;
        let Some(epoch) = liveness.epoch else { return Ok(false) };
        if !self.give_back(epoch).await? {
            return Ok(true);
        }
        let (copies, ..) = Copies::read(&self.store).await?;
        let is_holder = copies.holders.contains_key(&self.relay);
        let is_needless = |it: &CopyFolder| it.is_used() && copies.has_all_up_to(&it.last);
        let mut own = None;
        if !copies.is_whole(&liveness) {
            return self.refill.end(&self.store, self.relay, &liveness).await;
        } else if is_holder && self.folder.is_some() {
            own = self.copy(epoch, &copies).await?;
        } else if self.folder.as_ref().is_some_and(is_needless) {
            self.on_disk(CopyFolder::clear).await?;
            self.copied = None;
        }
        self.update(&liveness, own).await
    }

    async fn open(&mut self) {
        let is_due = self.folder.is_none() && self.failed_at.is_none_or(|at| at.elapsed() > REST);
        if let Some(path) = self.path.clone().filter(|_| is_due) {
            let opened = blocking(move || CopyFolder::open(path)).await;
            self.keep_folder(opened).ok();
        }
    }

    /// Changes the folder. After a failure it is read anew, since the change may be half made.
    async fn on_disk(
        &mut self,
        change: impl FnOnce(&mut CopyFolder) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let mut folder = self.folder.take().ok_or(io::Error::other("the folder has failed"))?;
        let changed = blocking(move || change(&mut folder).map(|()| folder)).await;
        self.keep_folder(changed)
    }

    fn keep_folder(&mut self, folder: io::Result<CopyFolder>) -> io::Result<()> {
        if let Err(error) = &folder {
            tracing::error!(%error, folder = ?self.path, "cannot keep a copy of the events");
            (self.folder, self.failed_at, self.copied) = (None, Some(Instant::now()), None);
        }
        self.folder = Some(folder?);
        Ok(())
    }

    /// Gives back the folder, if it was copied from another catalog than this. False while it waits for the lease.
    async fn give_back(&mut self, epoch: u64) -> io::Result<bool> {
        let Some(folder) = self.folder.as_ref().filter(|it| it.is_used()) else { return Ok(true) };
        let is_available = self.lease.is_available(&self.store).await?;
        if folder.position.epoch == Some(epoch) && folder.position.lease <= self.lease.revision() {
            return Ok(true);
        }
        if !is_available {
            return Ok(false);
        }
        self.on_disk(drop_unmade).await?;
        if !self.lease.renew(&self.store, Vec::new()).await? {
            return Ok(false);
        }
        let folder = self.folder.clone().expect("it has not failed");
        let given = give_back((&self.store, &self.archive), &mut self.lease, &folder).await;
        let position =
            Position { epoch: Some(epoch), lease: self.lease.revision(), ..folder.position };
        self.lease.release(&self.store).await?;
        self.copied = None;
        match given {
            Ok(true) => self.on_disk(|folder| folder.set_position(position)).await?,
            Ok(false) => self.on_disk(CopyFolder::clear).await?,
            // The others go on without this disk, and it is tried again later.
            Err(error) if error.raw_os_error().is_some() => self.keep_folder(Err(error))?,
            Err(error) => return Err(error),
        }
        Ok(true)
    }

    /// Brings the folder up to date, or nearer to that. Returns how it then stands.
    async fn copy(&mut self, epoch: u64, copies: &Copies) -> io::Result<Option<Holder>> {
        let keys = [SPAN, SNAPSHOT, KEEPER, DELIVERED, NAME].map(String::from);
        let entries = stored::get_all(&self.store, keys.into()).await?;
        let span: Span = stored::value(entries[0].as_ref())?.unwrap_or_default();
        let name = match &entries[4] {
            Some(entry) => String::from_utf8(entry.value.clone()).ok(),
            None => self.store_name().await?,
        };
        let position = Position {
            name,
            epoch: Some(epoch),
            lease: stored::revision(entries[2].as_ref()),
            published: copies.published.clone(),
            delivered: stored::value(entries[3].as_ref())?,
            removed: span.removed,
            moved: span.moved,
            thinned: span.thinned,
            lost: span.lost,
        };
        let (Some(folder), Some(own)) = (&self.folder, copies.holders.get(&self.relay)) else {
            return Ok(None);
        };
        let (before, mut last) = (folder.position.clone(), folder.last.clone());
        if position.lease < before.lease {
            return Ok(None);
        }
        let (lease, mut pages) = (position.lease, 0);
        if position != before {
            self.on_disk(move |folder| folder.set_position(position)).await?;
        }
        while last < span.last {
            if pages == PAGES_A_STEP {
                let through = own.through.clone().min(last);
                return Ok(Some(Holder { through, steps: own.steps + 1, ..own.clone() }));
            }
            let mut events = log::read(&self.store, None, &last, MAX_LIST).await?;
            events.retain(|event| event.id <= span.last);
            let Some(event) = events.last() else { break };
            (last, pages) = (event.id.clone(), pages + 1);
            self.on_disk(move |folder| folder.add_events(&events)).await?;
        }
        let snapshot: Snapshot = stored::value(entries[1].as_ref())?.unwrap_or_default();
        if snapshot.is_wanted(&self.store).await? {
            self.supply_snapshot().await?;
        }
        self.copy_ledger(snapshot, stored::revision(entries[1].as_ref()), lease).await?;
        let mut sealed = own.sealed;
        if span.last != own.through || self.told_at.elapsed() >= TELL_EVERY {
            (sealed, self.told_at) = (lease, Instant::now());
        }
        Ok(Some(Holder { through: span.last, sealed, ..own.clone() }))
    }

    /// Gives the folder of events its lasting name, now that no disk has brought one.
    async fn store_name(&self) -> io::Result<Option<String>> {
        let Some(name) = folder_name(&self.store).await? else { return Ok(None) };
        stored::write(&self.store, keep_name(&name)).await?;
        folder_name(&self.store).await
    }

    /// Gives the catalog the snapshot that someone cannot read in the archive, if that is the one in its folder.
    async fn supply_snapshot(&mut self) -> io::Result<()> {
        let Self { store, archive, lease, folder: Some(folder), .. } = self else { return Ok(()) };
        let snapshot = Snapshot::read(store).await?;
        let disk = folder.clone();
        let own = blocking(move || disk.ledger()).await?.into_iter().next();
        if own.is_some_and(|it| snapshot.has_bytes(&it))
            && lease.is_available(store).await?
            && lease.renew(store, Vec::new()).await?
        {
            let supplied = supply_snapshot((store, archive), lease, folder, None).await;
            lease.release(store).await?;
            supplied?;
        }
        Ok(())
    }

    /// Copies the snapshot of this revision if it is new, and the reports that this revision of the lease has sealed.
    async fn copy_ledger(
        &mut self,
        snapshot: Snapshot,
        revision: Revision,
        lease: Revision,
    ) -> io::Result<()> {
        let known = self.copied.clone().filter(|it| it.0 == revision);
        let (is_new, sealed) = (known.is_none(), reports::part(lease));
        let (mut after, mut values) =
            (known.map_or(snapshot.through.clone(), |it| it.1), Vec::new());
        if !is_new && after >= sealed {
            return Ok(());
        }
        if is_new {
            values.push(snapshot.bytes(&self.store, &self.archive).await?);
        }
        while after < sealed {
            let page = reports::page(&self.store, &after).await?;
            let last = page.entries.last().filter(|_| page.has_more).map(|it| it.key.clone());
            after = last.unwrap_or(sealed.clone()).min(sealed.clone());
            values.extend(page.entries.into_iter().filter(|it| it.key < sealed).map(|it| it.value));
        }
        // The keeper removes parts and reports only after it has written the next snapshot.
        if stored::revision(stored::get(&self.store, SNAPSHOT).await?.as_ref()) != revision {
            return Err(io::Error::other("the ledger has a newer snapshot"));
        }
        self.on_disk(move |folder| folder.add_to_ledger(&values, is_new)).await?;
        self.copied = Some((revision, after));
        Ok(())
    }

    /// Enters how its folder stands, becomes a holder if one is wanted, and publishes what it can.
    /// Returns whether it is a holder.
    async fn update(&mut self, liveness: &Liveness, own: Option<Holder>) -> io::Result<bool> {
        let (before, revision, span) = Copies::read(&self.store).await?;
        if !before.is_whole(liveness) {
            return Ok(true);
        }
        self.watch(&before, &span.last);
        let mut copies = before.clone();
        if let Some((holder, own)) = copies.holders.get_mut(&self.relay).zip(own) {
            *holder = own;
        }
        if self.folder.is_some() {
            let has_stalled = |it| self.lagging.get(&it).is_some_and(|it| it.1.elapsed() > STALL);
            copies.admit((self.relay, &self.zone), liveness, has_stalled);
        }
        copies.publish(liveness, &span.last);
        if copies != before {
            copies.write(&self.store, revision).await?;
        }
        Ok(copies.holders.contains_key(&self.relay))
    }

    /// Notes which holders stand still, and says so if that holds the events up.
    fn watch(&mut self, copies: &Copies, last: &str) {
        let earlier = std::mem::take(&mut self.lagging);
        for (&relay, holder) in copies.holders.iter().filter(|it| *it.1.through < *last) {
            let since = earlier.get(&relay).filter(|it| it.0 == *holder).map(|it| it.1);
            self.lagging.insert(relay, (holder.clone(), since.unwrap_or_else(Instant::now)));
        }
        let since = self.waiting.take().filter(|it| it.0 == copies.published).map(|it| it.1);
        if since.is_some_and(|at| at.elapsed() > 4 * STALL) {
            tracing::warn!(
                lagging = ?self.lagging.keys(),
                "events wait for a second disk: start a relay, mend its disk, or give it up with \
                 `panorelay catalog remove-relay`"
            );
        } else if *copies.published < *last {
            self.waiting = Some((copies.published.clone(), since.unwrap_or_else(Instant::now)));
        }
    }
}
