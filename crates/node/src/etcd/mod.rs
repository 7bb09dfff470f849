//! Membership through etcd, on which nothing waits.
//!
//! Each relay keeps its own record there under a lease, and watches everyone's. Whatever becomes
//! of etcd, the relay goes on with the last list that it had, which it also keeps in a file.

mod client;
mod member_list;
pub(crate) mod proto;
mod roll;
mod stamps;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

pub(crate) use client::{Client, MAX_ANSWER_BYTES, TIMEOUT};
pub use client::{EtcdError, Tls};
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::units::Rate;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};
pub use tonic::transport::Uri;

use self::member_list::{FORGET_LEASES, MemberList, TICKS_PER_LEASE};
use self::proto::{Put, Record};
use self::roll::Roll;
use self::stamps::Stamping;
use crate::relay::{parse_member, read_members};

/// Two renewals in a row may then be lost.
const RENEWALS_PER_LEASE: u32 = 3;
/// A key that is written under this lasts until it is deleted.
const NO_LEASE: i64 = 0;

/// How to reach etcd.
#[derive(Clone, Debug)]
pub struct Config {
    /// Its members' client URLs. Never empty.
    pub urls: Vec<Uri>,
    /// For those that are `https`.
    pub tls: Tls,
    /// Clusters that share an etcd have different names.
    pub cluster: String,
    /// How long a silent relay stays in etcd.
    pub lease: Duration,
    /// Where the last known list is kept, for a restart while etcd is down.
    pub last_known: Option<PathBuf>,
}

/// A relay, as its membership sees it.
pub trait Listed: Send + Sync {
    /// Its own record.
    fn member(&self) -> Member;
    /// Takes a new member list.
    fn set_members(&self, members: Vec<Member>);
    /// Hears whether etcd may have members that it has not been given.
    fn set_list_is_old(&self, _is_old: bool) {}
    /// Hears whether it left in order before this start, and so may be forgotten until it is in etcd again.
    fn set_rejoining(&self, _is_rejoining: bool) {}
    /// Takes no more frames. Returns whether that is so.
    fn stop_recording(&self) -> bool {
        false
    }
    /// Hears whether it is about to be shown the stamps for the first time.
    fn await_stamps(&self, _is_awaiting: bool) {}
    /// Is shown the disks' stamps that etcd has.
    fn set_stamps(&self, _stamps: BTreeMap<RelayId, u64>) {}
    /// The stamp that may take the place of its own, or 0.
    fn stamp(&self) -> u64 {
        0
    }
    /// Hears that etcd is being followed, or why not.
    fn set_etcd_trouble(&self, trouble: Option<String>);
}

/// One relay's part in etcd.
pub struct Membership {
    config: Config,
    relay: Arc<dyn Listed>,
    prefix: String,
    list: MemberList,
    /// Whether the list has changed since the relay was given it.
    changed: bool,
    client: Option<Client>,
    lease: Option<i64>,
    /// The revision up to which the list has every change.
    seen: Option<i64>,
    /// The revision at which its own record was last written.
    written: i64,
    stamping: Stamping,
    roll: Roll,
}

impl Membership {
    /// Gives the relay the last known list, if there is one. Fails only on unreadable TLS files.
    pub fn new(config: Config, relay: Arc<dyn Listed>) -> io::Result<Self> {
        relay.await_stamps(true);
        relay.set_list_is_old(true);
        config.tls.load()?;
        let mut list = MemberList::default();
        let last_known = config.last_known.iter().flat_map(|path| read_members(path)).flatten();
        last_known.for_each(|member| list.recall(member));
        let (mut members, me) = (list.members(), relay.member().id);
        let is_rejoining = members.iter().any(|it| it.id == me && it.draining);
        if is_rejoining {
            list.forget_who_had_left();
            // Those that drained along with it may be back too, and it saves nothing until they say so.
            for member in members.iter_mut().filter(|it| it.id != me && !it.is_gone()) {
                member.draining = false;
            }
        }
        relay.set_rejoining(is_rejoining);
        relay.set_members(members);
        let prefix = format!("/{}/members/", config.cluster);
        let roll = config.last_known.as_deref().map(Roll::recall).unwrap_or_default();
        let (changed, client, lease, seen, written, stamping) = Default::default();
        Ok(Self {
            config,
            relay,
            prefix,
            list,
            changed,
            client,
            lease,
            seen,
            written,
            stamping,
            roll,
        })
    }

    /// Keeps the relay listed and its list current until `stop`, and then takes it out of etcd.
    pub async fn run(mut self, stop: impl Future) {
        let first_stamps = stamps::read_first(self.config.clone(), self.relay.clone());
        tokio::select! {
            _ = async { tokio::join!(first_stamps, self.follow_with_retries()) } => {}
            _ = stop => {}
        }
        // Only this last record says that its drain has ended, so that it may be forgotten.
        let this = self.relay.member();
        if this.is_lost {
            return self.stay_listed(this).await;
        }
        // Only its last known list keeps it from recording after its next start.
        let has_left = this.draining
            && tokio::task::block_in_place(|| self.relay.stop_recording())
            && self.keep_list();
        if let Some(lease) = self.lease.filter(|_| self.client.is_some())
            && self.register(this.clone()).await.is_ok()
        {
            if has_left {
                self.say_has_left(this).await.ok();
            } else if this.draining {
                self.say_has_drained(this.id).await.ok();
            }
            self.client().revoke(lease).await.ok();
        }
    }

    /// Its record until it stops. It may be killed or lose etcd at any moment of a drain.
    fn running(&self) -> Member {
        let this = self.relay.member();
        Member { is_handing_over: this.draining, ..this }
    }

    /// The record stays for as long as the others list the relay, unless that rejoins and so replaces it.
    async fn say_has_left(&mut self, this: Member) -> Result<i64, EtcdError> {
        let life = self.config.lease * FORGET_LEASES;
        let lease = self.client().grant(life).await?;
        self.put(&Member { has_left: true, capacity: Rate::ZERO, ..this }, lease).await
    }

    /// Leaves the record of a lost relay, for one that has recordings which no other has.
    async fn stay_listed(&mut self, this: Member) {
        if self.lease.is_some() && self.client.is_some() {
            self.put(&Member { capacity: Rate::ZERO, ..this }, NO_LEASE).await.ok();
        }
    }

    async fn follow_with_retries(&mut self) -> Infallible {
        let mut urls = self.config.urls.clone();
        // Relays spread over etcd's members, and over time when they all have to come back.
        fastrand::shuffle(&mut urls);
        let mut failures = 0;
        loop {
            let Err(error) = self.follow(&urls[0], &mut failures).await;
            failures += 1;
            // The loss of one of etcd's members is not to fail reads.
            if failures == urls.len() {
                self.relay.set_list_is_old(true);
            }
            self.client = None;
            self.relay.set_etcd_trouble(Some(error.to_string()));
            urls.rotate_left(1);
            let round = self.config.lease / RENEWALS_PER_LEASE / urls.len() as u32;
            sleep(round.mul_f64(0.5 + fastrand::f64())).await;
        }
    }

    /// Follows one of etcd's members until something fails.
    async fn follow(&mut self, url: &Uri, failures: &mut usize) -> Result<Infallible, EtcdError> {
        self.client = Some(Client::connect(url, &self.config.tls).await?);
        self.renew().await?;
        self.stamping = Stamping::default();
        self.tend_stamps().await;
        let is_resumed = self.seen.is_some();
        let seen = match self.seen {
            Some(seen) => seen,
            None => self.load().await?,
        };
        if self.lease.is_none() {
            self.register(self.running()).await?;
        }
        let prefix = self.prefix.clone();
        let mut watch = self.client().watch(&prefix, seen).await?;
        self.relay.set_etcd_trouble(None);
        let mut ticks = interval(self.config.lease / TICKS_PER_LEASE);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut renewed = Instant::now();
        // A watch that resumes has not brought what was missed by the first tick, which is at once.
        let (mut ticked, current_at) = (0, 1 + u64::from(is_resumed));
        while self.seen.is_some() {
            tokio::select! {
                changes = watch.next() => self.on_changes(changes?),
                _ = ticks.tick() => {
                    self.tick(&mut renewed).await?;
                    ticked += 1;
                    if ticked == current_at {
                        *failures = 0;
                        self.relay.set_list_is_old(false);
                    }
                }
            }
        }
        Err(EtcdError("the lease has expired, or changes were missed".into()))
    }

    fn client(&mut self) -> &mut Client {
        self.client.as_mut().expect("it is connected")
    }

    /// While the lease lives, this is the etcd that was being watched, and the watch can resume.
    async fn renew(&mut self) -> Result<(), EtcdError> {
        let Some(lease) = self.lease else {
            self.seen = None;
            return Ok(());
        };
        let revision = self.client().renew(lease).await?;
        // The revision goes back if etcd has been restored from a snapshot.
        if revision.is_none() || revision < self.seen {
            (self.lease, self.seen) = (None, None);
        }
        Ok(())
    }

    async fn load(&mut self) -> Result<i64, EtcdError> {
        let prefix = self.prefix.clone();
        let listing = self.client().list(&prefix).await?;
        self.on_listing(&listing.records);
        Ok(*self.seen.insert(listing.header.revision))
    }

    fn on_listing(&mut self, records: &[Record]) {
        let had_left = self.list.members().iter().any(|it| it.has_left);
        self.list.mark_all_absent();
        self.begin_roll(records);
        if had_left {
            self.relay.set_members(self.list.members());
        }
        records.iter().for_each(|record| self.on_record(record, true));
        self.roll.end_listing();
    }

    async fn register(&mut self, this: Member) -> Result<(), EtcdError> {
        let elsewhere = |other: &&Member| {
            !other.is_gone() && other.endpoint(0).address != this.endpoint(0).address
        };
        if let Some(other) = self.list.present(this.id).filter(elsewhere) {
            let (id, address) = (this.id, other.endpoint(0).address);
            return Err(EtcdError(format!("the relay at {address} has the number {id} already")));
        }
        let life = self.config.lease;
        let lease = match self.lease {
            Some(lease) => lease,
            None => self.client().grant(life).await?,
        };
        // Once the others know that it is leaving, so must its next start.
        if this.draining {
            self.keep_list();
        }
        self.written = self.put(&this, lease).await?;
        self.lease = Some(lease);
        self.relay.set_rejoining(false);
        Ok(())
    }

    /// Writes the last known list, with this relay as it is now. Returns false if that has failed.
    fn keep_list(&self) -> bool {
        let Some(path) = &self.config.last_known else { return true };
        let (mut members, this) = (self.list.members(), self.relay.member());
        members.retain(|it| it.id != this.id);
        // One whose drain fails while this relay drains is no more gone than this one will be.
        let before = this.draining.then(|| read_members(path).ok()).flatten().unwrap_or_default();
        for was in before.iter().filter(|it| it.draining && !it.is_gone()) {
            if let Some(member) = members.iter_mut().find(|it| it.id == was.id && it.is_lost) {
                member.capacity = was.capacity;
            }
        }
        members.insert(members.partition_point(|it| it.id < this.id), this);
        let outcome = tokio::task::block_in_place(|| self.roll.write(path, &members));
        if let Err(error) = &outcome {
            tracing::warn!(%error, file = %path.display(), "cannot keep the member list");
        }
        outcome.is_ok()
    }

    async fn put(&mut self, member: &Member, lease: i64) -> Result<i64, EtcdError> {
        let key = format!("{}{}", self.prefix, member.id);
        let value = serde_json::to_vec(member).expect("a member has only string keys");
        let puts = vec![Put { key: key.into(), value, lease }, self.roll_entry(member)];
        self.client().put_all(puts, Vec::new()).await
    }

    fn on_changes(&mut self, changes: proto::Changes) {
        for event in &changes.events {
            self.on_record(&event.record, false);
            self.seen = self.seen.max(Some(event.record.revision));
        }
        self.seen.take_if(|_| changes.cancelled);
    }

    fn on_record(&mut self, record: &Record, is_listed: bool) {
        let number = str::from_utf8(&record.key).ok().and_then(|it| it.strip_prefix(&self.prefix));
        let Some(id) = number.and_then(|number| number.parse().ok()).map(RelayId) else {
            return self.on_roll(record);
        };
        let member = parse_member(&record.value);
        match &member {
            Ok(member) if member.id == id => {
                self.roll.on_record(member, record.revision, is_listed)
            }
            _ => self.roll.on_record_ended(id),
        }
        let had_left = self.list.has_left(id);
        match member {
            Ok(member) if member.id == id && member.has_left && is_listed => {
                self.list.confirm_left(id)
            }
            Ok(member) if member.id == id => self.list.insert(member),
            _ if record.value.is_empty() => return self.list.mark_absent(id),
            _ => return tracing::warn!(relay = id.0, "ignoring a bad member record in etcd"),
        }
        self.changed = true;
        // By the next tick it may have left again, and what was heard in between counts no more.
        if had_left && !self.list.has_left(id) {
            self.relay.set_members(self.list.members());
        }
    }

    /// Changes reach the relay once a tick, because each new list has every call ranked anew.
    async fn tick(&mut self, renewed: &mut Instant) -> Result<(), EtcdError> {
        if self.list.tick() | std::mem::take(&mut self.changed) {
            self.keep_list();
            self.relay.set_members(self.list.members());
        }
        let this = self.running();
        if self.seen >= Some(self.written) && self.list.present(this.id) != Some(&this) {
            self.renew().await?;
            if self.lease.is_some() {
                self.register(self.running()).await?;
            }
        }
        // One at each tick, so that no record is written long after it was seen to be missing.
        if let Some(lost) = self.list.to_keep(this.id).first() {
            self.put(lost, NO_LEASE).await?;
            tracing::warn!(
                "relay {0} is lost, so reads miss it until it returns: if it never \
                 will, `etcdctl del {1}{0}`",
                lost.id,
                self.prefix
            );
        }
        self.tend_roll().await?;
        if renewed.elapsed() >= self.config.lease / RENEWALS_PER_LEASE {
            *renewed = Instant::now();
            self.renew().await?;
        }
        self.tend_stamps().await;
        Ok(())
    }
}
