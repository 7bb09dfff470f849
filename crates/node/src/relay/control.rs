//! The handle by which other threads reach a running relay, and give it its member list.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use panorelay_proto::access::{Authority, Open, Right, Secret};
use panorelay_proto::call::CallName;
use panorelay_proto::member::{Member, RelayId, Web};
use panorelay_proto::room::Role;
use panorelay_proto::units::Time;
use panorelay_proto::wall_clock::WallTime;
use panorelay_relay::Shard;
use prometheus_client::metrics::histogram::Histogram;
use tokio::sync::{oneshot, watch};

use super::event_log::EventCounts;
use crate::clock;
use crate::clock_poll::ClockPoll;
use crate::etcd::Listed;
use crate::keys::Keys;
use crate::members::read_members;
use crate::recording::{RecorderThreads, Tap};
use crate::runner::Handle;
use crate::store::StoreClient;
use crate::tls::{Identity, Trust};

/// How often a member list's file is read for changes.
const READ_EVERY: Duration = Duration::from_millis(200);

/// What any thread may ask of a running relay.
pub struct Control {
    pub(super) member: watch::Sender<Member>,
    /// As last given, whether or not it has this relay.
    pub(super) members: watch::Sender<Arc<[Member]>>,
    /// Why it is not following etcd, if it should be.
    pub(super) etcd_trouble: watch::Sender<Option<String>>,
    pub(super) shards: Vec<Handle<Shard>>,
    pub(super) recorder: Handle<RecorderThreads>,
    pub(super) tap: Tap,
    pub(super) is_too_slow: Arc<AtomicBool>,
    /// Whether it has asked the other members for the time, or has found that there are none.
    pub(super) has_polled_clocks: AtomicBool,
    pub(super) is_steward: AtomicBool,
    pub(super) catalog: Option<StoreClient>,
    pub(super) identity: Identity,
    pub(super) trust: Trust,
    pub(super) keys: Option<Arc<Keys>>,
    pub(super) turns: Histogram,
    pub(super) event_counts: EventCounts,
}

impl Control {
    /// This relay, as it should be listed.
    pub fn member(&self) -> Member {
        self.member.borrow().clone()
    }

    /// Whether it is one of the few relays that do the cluster's chores in the catalog.
    pub fn is_steward(&self) -> bool {
        self.is_steward.load(Ordering::Relaxed)
    }

    /// The member list, as last given.
    pub fn members(&self) -> Arc<[Member]> {
        self.members.borrow().clone()
    }

    /// Replaces the member list. The relay counts itself in, as it really is, whatever that says.
    ///
    /// Relays of another cluster are left out. A list that has this very relay in another is that cluster's, and
    /// is not used at all.
    pub fn set_members(&self, mut listed: Vec<Member>) {
        let this = self.member();
        let strangers =
            Vec::from_iter(listed.extract_if(.., |it| !it.may_share_cluster_with(&this)));
        for Member { id, .. } in &strangers {
            tracing::error!(relay = %id, "a listed relay is of another cluster, so it is not used");
        }
        if strangers.iter().any(|it| it.id == this.id) {
            return;
        }
        self.members.send_modify(|members| {
            *members = listed.into();
            self.apply_members(members);
        });
    }

    /// Hands the `listed` members to the shards and the recorder, which wait for them. So nothing is admitted or
    /// dated before the other members have been asked for the time.
    fn apply_members(&self, listed: &[Member]) {
        let this = self.member();
        let others = listed.iter().filter(|other| other.id != this.id && !other.ports.is_empty());
        let mut all: Vec<_> = others.chain([&this]).cloned().collect();
        all.sort_by_key(|member| member.id);
        let hashes = all.iter().filter_map(|member| member.web.as_ref()?.certificate_hash.as_ref());
        self.trust.pin(hashes.filter_map(|hash| hash.parse().ok()));
        // An empty list says that the members are unknown, not that this relay is the whole cluster.
        if listed.is_empty() {
            return;
        }
        self.has_polled_clocks.fetch_or(all.len() == 1, Ordering::Relaxed);
        if !self.has_polled_clocks.load(Ordering::Relaxed) {
            return;
        }
        let all: Arc<[Member]> = all.into();
        let mut relays = Vec::new();
        for member in all.iter() {
            relays.extend(member.ports.iter().map(|&port| SocketAddr::new(member.host, port)));
        }
        for shard in &self.shards {
            let (all, relays) = (all.clone(), relays.clone());
            shard.command(move |_, host, _| host.set_relays(relays)).ok();
            shard.act(|now, shard, _| shard.set_members(now, all)).ok();
        }
        self.recorder.act(|_, recorder, _| recorder.set_members(all)).ok();
    }

    /// Polls the other members' clocks for as long as the relay runs.
    pub(super) fn keep_time(self: &Arc<Self>) -> impl Future<Output = Option<()>> + use<> {
        let (control, mut members) = (Arc::downgrade(self), self.members.subscribe());
        let (this, mut clocks) =
            (self.member().id, ClockPoll::new(self.member().host, self.trust.clone()));
        async move {
            loop {
                let mut others = members.wait_for(|it| !it.is_empty()).await.ok()?.to_vec();
                others.retain(|it| it.id != this);
                clocks.poll(&others).await;
                control.upgrade()?.note_polled_clocks();
                clocks.pause().await;
            }
        }
    }

    fn note_polled_clocks(&self) {
        self.members.send_if_modified(|members| {
            if !self.has_polled_clocks.swap(true, Ordering::Relaxed) {
                self.apply_members(members);
            }
            false
        });
    }

    /// Whether the wall clock has been compared with the other members'. Until then it is this machine's.
    pub fn has_polled_clocks(&self) -> bool {
        self.has_polled_clocks.load(Ordering::Relaxed)
    }

    /// Has clients told the pin of the certificate that it now shows, if that has been renewed.
    pub fn follow_certificate(&self) {
        let has_changed = self.member.send_if_modified(|member| {
            let now =
                member.web.as_ref().map(|it| web(it.name.clone(), &self.identity, it.http_port));
            std::mem::replace(&mut member.web, now) != member.web
        });
        if has_changed {
            self.set_members(self.members().to_vec());
        }
    }

    /// Starts sending its cameras and viewers to other relays.
    pub fn drain(&self) {
        self.member.send_modify(|member| member.draining = true);
        for shard in &self.shards {
            shard.act(|now, shard, net| shard.drain(now, net)).ok();
        }
    }

    /// Whether newcomers should be sent here: it has heard who the members are and has asked them for the time,
    /// is staying, is not too slow, and has all its threads.
    pub fn is_ready(&self) -> bool {
        !self.members.borrow().is_empty()
            && self.has_polled_clocks()
            && !self.member.borrow().draining
            && !self.is_too_slow.load(Ordering::Relaxed)
            && !self.has_stopped_thread(clock::now())
    }

    fn has_stopped_thread(&self, now: Time) -> bool {
        self.shards.iter().any(|shard| shard.has_stopped(now))
            || self.recorder.has_stopped(now)
            || self.tap.has_lost_disk()
    }

    pub(crate) fn keys(&self) -> Option<&Keys> {
        self.keys.as_deref()
    }

    pub(crate) fn identity(&self) -> Identity {
        self.identity.clone()
    }

    /// The shard that has a UDP port, or the one with this `index` among those that share it.
    pub(crate) fn shard_at(&self, port: u16, index: Option<usize>) -> Option<Handle<Shard>> {
        let first = self.member.borrow().ports.iter().position(|&own| own == port)?;
        self.shards.get(index.unwrap_or(first)).cloned()
    }

    /// Follows a member list for ever. While the file is broken, the last good list stands.
    pub async fn follow_members(&self, path: &Path) {
        let mut last = None;
        loop {
            let read = tokio::task::block_in_place(|| read_members(path));
            match &read {
                _ if last.as_ref() == Some(&read) => {}
                Ok(members) => self.set_members(members.clone()),
                Err(error) => tracing::warn!("{error}"),
            }
            last = Some(read);
            tokio::time::sleep(READ_EVERY).await;
        }
    }
}

impl Listed for Control {
    fn member(&self) -> Member {
        self.member()
    }

    fn set_members(&self, members: Vec<Member>) {
        let working = members.iter().filter(|member| !member.draining).count();
        tracing::info!(listed = members.len(), working, "member list");
        self.set_members(members);
    }

    fn ask_given_up(&self, answer: oneshot::Sender<Vec<RelayId>>) {
        self.recorder.act(|_, recorder, _| _ = answer.send(recorder.given_up())).ok();
    }

    fn set_etcd_trouble(&self, trouble: Option<String>) {
        match (self.etcd_trouble.send_replace(trouble.clone()), trouble) {
            (before, Some(why)) if before.as_ref() != Some(&why) => {
                tracing::warn!(why, "not following etcd; the last known member list stands");
            }
            (_, None) => tracing::info!("following etcd"),
            (_, Some(_)) => {}
        }
    }
}

/// How browsers reach a relay. Without a `name` they pin its certificate.
pub(super) fn web(name: Option<String>, identity: &Identity, http_port: u16) -> Web {
    let certificate_hash = name.is_none().then(|| identity.fingerprint().to_string());
    let public_key = identity.public_key().filter(|_| name.is_none());
    Web { name, certificate_hash, public_key, http_port }
}

/// What checks tokens. Without keys, anyone may do anything.
pub(super) fn authority(keys: &Option<Arc<Keys>>) -> Arc<dyn Authority> {
    match keys {
        Some(keys) => keys.clone(),
        None => Arc::new(Keyless),
    }
}

/// Like [`Open`], with the cluster's wall clock.
struct Keyless;

impl Authority for Keyless {
    fn check(&self, token: &str, call: &CallName, right: Right) -> Result<(), String> {
        Open.check(token, call, right)
    }

    fn role(&self, token: &str) -> Role {
        Open.role(token)
    }

    fn peer_token(&self) -> String {
        Open.peer_token()
    }

    fn secrets(&self) -> Vec<Secret> {
        Open.secrets()
    }

    fn now(&self) -> WallTime {
        clock::wall_time()
    }
}
