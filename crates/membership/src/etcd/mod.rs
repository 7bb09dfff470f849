//! Membership through etcd, on which nothing waits.
//!
//! Each relay keeps its own record there under a lease, and watches everyone's. Whatever becomes
//! of etcd, the relay goes on with the last list that it had, which it also keeps in a file.

mod client;
mod member_list;
mod ping;
#[allow(missing_docs, reason = "its names are those of etcd's API")]
pub mod proto;

use std::convert::Infallible;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

pub use client::{Client, MAX_ANSWER_BYTES, TIMEOUT};
pub use client::{EtcdError, Tls, Watch};
use panorelay_proto::member::{Member, RelayId};
use tokio::sync::oneshot::{self, error::TryRecvError};
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};
pub use tonic::transport::Uri;

use self::member_list::{MemberList, TICKS_PER_LEASE};
use self::proto::Record;
use crate::members::{parse_member, read_members, write_members};

/// Two renewals in a row may then be lost.
const RENEWALS_PER_LEASE: u32 = 3;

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
    /// Answers with the relays that an operator has given up, if it knows of any. It must not wait.
    fn ask_given_up(&self, _answer: oneshot::Sender<Vec<RelayId>>) {}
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
    /// Pings of the relays that etcd has lost. Each yields its relay if that has answered.
    pings: JoinSet<Option<RelayId>>,
    /// The answer to [`Listed::ask_given_up`], while that is awaited.
    given_up: Option<oneshot::Receiver<Vec<RelayId>>>,
}

impl Membership {
    /// Gives the relay the last known list, if there is one. Fails only on unreadable TLS files.
    pub fn new(config: Config, relay: Arc<dyn Listed>) -> io::Result<Self> {
        config.tls.load()?;
        let mut list = MemberList::default();
        let last_known = config.last_known.iter().flat_map(|path| read_members(path)).flatten();
        last_known.for_each(|member| list.insert(member));
        relay.set_members(list.members());
        let prefix = format!("/{}/members/", config.cluster);
        let (changed, client, lease, seen, written, pings, given_up) = Default::default();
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
            pings,
            given_up,
        })
    }

    /// Keeps the relay listed and its list current until `stop`, and then takes it out of etcd.
    pub async fn run(mut self, stop: impl Future) {
        tokio::select! {
            _ = self.follow_with_retries() => {}
            _ = stop => {}
        }
        // Having said that it has drained, it is not waited for as one that may have lost touch.
        if let Some(lease) = self.lease.filter(|_| self.client.is_some())
            && self.register(true).await.is_ok()
        {
            self.client().revoke(lease).await.ok();
        }
    }

    async fn follow_with_retries(&mut self) -> Infallible {
        let mut urls = self.config.urls.clone();
        // Relays spread over etcd's members, and over time when they all have to come back.
        fastrand::shuffle(&mut urls);
        loop {
            let Err(error) = self.follow(&urls[0]).await;
            self.client = None;
            self.relay.set_etcd_trouble(Some(error.to_string()));
            urls.rotate_left(1);
            let round = self.config.lease / RENEWALS_PER_LEASE / urls.len() as u32;
            sleep(round.mul_f64(0.5 + fastrand::f64())).await;
        }
    }

    /// Follows one of etcd's members until something fails.
    async fn follow(&mut self, url: &Uri) -> Result<Infallible, EtcdError> {
        self.client = Some(Client::connect(url, &self.config.tls).await?);
        self.renew().await?;
        // A watch cannot resume: a restored etcd may have the lease, and other changes at the revisions seen.
        let seen = self.load().await?;
        if self.lease.is_none() {
            self.register(false).await?;
        }
        let prefix = self.prefix.clone();
        let mut watch = self.client().watch(&prefix, seen).await?;
        self.relay.set_etcd_trouble(None);
        let mut ticks = interval(self.config.lease / TICKS_PER_LEASE);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut renewed = Instant::now();
        while self.seen.is_some() {
            tokio::select! {
                changes = watch.next() => self.on_changes(changes?),
                _ = ticks.tick() => self.tick(&mut renewed).await?,
            }
        }
        Err(EtcdError("the lease has expired, or changes were missed".into()))
    }

    fn client(&mut self) -> &mut Client {
        self.client.as_mut().expect("it is connected")
    }

    /// Renews the lease, or forgets it if etcd has.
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
        self.written = self.written.min(listing.header.revision);
        self.list.mark_all_absent();
        listing.records.iter().for_each(|record| self.on_record(record));
        Ok(*self.seen.insert(listing.header.revision))
    }

    async fn register(&mut self, is_leaving: bool) -> Result<(), EtcdError> {
        let this = self.relay.member();
        let this = Member { has_drained: is_leaving && this.draining, ..this };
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
        let key = format!("{}{}", self.prefix, this.id);
        let value = serde_json::to_vec(&this).expect("a member has only string keys");
        self.written = self.client().put(key, value, lease).await?;
        self.lease = Some(lease);
        Ok(())
    }

    fn on_changes(&mut self, changes: proto::Changes) {
        for event in &changes.events {
            self.on_record(&event.record);
            self.seen = self.seen.max(Some(event.record.revision));
        }
        self.seen.take_if(|_| changes.cancelled);
    }

    fn on_record(&mut self, record: &Record) {
        let number = str::from_utf8(&record.key).ok().and_then(|it| it.strip_prefix(&self.prefix));
        let Some(id) = number.and_then(|number| number.parse().ok()).map(RelayId) else { return };
        match parse_member(&record.value) {
            // An etcd that an earlier release used has records of lost relays, which no lease removes.
            Ok(member) if member.id == id && member.is_gone() => {
                self.list.insert(member);
                self.list.mark_absent(id);
            }
            Ok(member) if member.id == id => self.list.insert(member),
            _ if record.value.is_empty() => return self.list.mark_absent(id),
            _ => return tracing::warn!(relay = id.0, "ignoring a bad member record in etcd"),
        }
        self.changed = true;
    }

    /// Takes the relays that have been given up off the list, and so out of its file.
    fn forget_given_up(&mut self) {
        match self.given_up.as_mut().map(oneshot::Receiver::try_recv) {
            Some(Err(TryRecvError::Empty)) => return,
            Some(Ok(relays)) => self.changed |= self.list.forget_absent(&relays),
            Some(Err(TryRecvError::Closed)) | None => {}
        }
        let (answer, answered) = oneshot::channel();
        self.relay.ask_given_up(answer);
        self.given_up = Some(answered);
    }

    /// Changes reach the relay once a tick, because each new list has every call ranked anew.
    async fn tick(&mut self, renewed: &mut Instant) -> Result<(), EtcdError> {
        while let Some(answered) = self.pings.try_join_next() {
            answered.into_iter().flatten().for_each(|relay| self.list.mark_running(relay));
        }
        for (relay, address) in self.list.to_ping() {
            self.pings.spawn(async move { ping::answers(address).await.then_some(relay) });
        }
        self.forget_given_up();
        if self.list.tick() | std::mem::take(&mut self.changed) {
            let members = self.list.to_remember();
            if let Some(path) = &self.config.last_known
                && let Err(error) = tokio::task::block_in_place(|| write_members(path, &members))
            {
                tracing::warn!(%error, file = %path.display(), "cannot keep the member list");
            }
            self.relay.set_members(self.list.members());
        }
        let this = self.relay.member();
        if self.seen >= Some(self.written) && self.list.present(this.id) != Some(&this) {
            self.renew().await?;
            if self.lease.is_some() {
                self.register(false).await?;
            }
        }
        if renewed.elapsed() >= self.config.lease / RENEWALS_PER_LEASE {
            *renewed = Instant::now();
            self.renew().await?;
        }
        Ok(())
    }
}
