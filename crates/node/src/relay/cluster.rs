//! The whole cluster at one moment. Any relay works it out, when asked, by asking all the others.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::{OptionFuture, join};
use futures_util::{StreamExt, stream};
use panorelay_catalog as catalog;
use panorelay_catalog::admin::Overview;
use panorelay_proto::call::CallName;
use panorelay_proto::catalog::UplinkSummary;
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::unit::TakeId;
use serde::{Deserialize, Serialize};

use super::control::{Control, authority};
use super::status::RelayStatus;
use crate::http::Client;
use crate::store::StoreClient;

/// A handshake and a question take four round trips, perhaps across the world.
const TIMEOUT: Duration = Duration::from_secs(2);
/// How many relays are asked at once.
const AT_ONCE: usize = 128;

/// The answer to `GET /status`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// Every member, whether or not it answered, but for those that are silent and have been given up.
    pub relays: Vec<RelayLine>,
    /// Every call in which a relay has any part.
    pub calls: Vec<CallLine>,
    /// Viewers in all.
    pub viewers: usize,
    /// How much more in bases the relays would admit.
    pub room_mbps: f64,
    /// Recordings with frames that only one living relay holds.
    pub lacking_copy: Vec<LoneCopy>,
    /// What the catalog says of all recordings, if the relay that was asked has one.
    pub catalog: Option<catalog::Status>,
    /// The members of etcd that do not answer the relay that was asked.
    pub silent_etcd: Vec<String>,
    /// Whether no relay finds the archive, which may have the only copies of some frames.
    pub is_archive_missing: bool,
    /// Whether every saved frame is known to have all its copies, in as many zones as it should, and
    /// etcd all its members.
    pub recordings_are_safe: bool,
}

/// How a relay is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    /// It answers and takes new work.
    Ready,
    /// It takes calls, but has yet to read its recordings or to tell the catalog of them.
    Starting,
    /// It is sending everyone away.
    Draining,
    /// It is listed, but does not answer.
    Silent,
    /// It does not answer and has left etcd, and will soon be forgotten.
    Gone,
}

/// One relay. The figures of one that does not answer are zero.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RelayLine {
    /// Its number.
    pub id: RelayId,
    /// Its first shard.
    pub address: SocketAddr,
    /// Its zone.
    pub zone: String,
    /// Its region.
    pub region: String,
    /// How it is.
    pub health: Health,
    /// The release that it runs.
    pub version: String,
    /// The viewers that it is sending to.
    pub viewers: usize,
    /// The viewers whose standby it is.
    pub standbys: usize,
    /// The viewers that it is sending a recording.
    pub replays: usize,
    /// How much more in bases it would admit.
    pub room_mbps: f64,
    /// Its egress limit.
    pub capacity_mbps: f64,
    /// What its operator should look into.
    pub troubles: Vec<String>,
}

/// One call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CallLine {
    /// Its name.
    pub call: CallName,
    /// Its latest take.
    pub take: Option<TakeId>,
    /// That take's homes, the ingest first.
    pub homes: Vec<RelayId>,
    /// Whether its camera is connected.
    pub live: bool,
    /// Whether it is recorded.
    pub recorded: bool,
    /// What its camera's uplink carries, and what is left out.
    pub uplink: Option<UplinkSummary>,
    /// Its viewers.
    pub viewers: usize,
    /// The relays that send to them.
    pub edges: Vec<RelayId>,
    /// The relays other than its homes that pass it on to further relays.
    pub forwarders: BTreeSet<RelayId>,
}

/// Frames of a take that lack a second copy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LoneCopy {
    /// The call.
    pub call: CallName,
    /// The take.
    pub take: TakeId,
    /// The one relay that holds them.
    pub relay: RelayId,
    /// How many.
    pub frames: usize,
}

impl Control {
    fn peer_client(&self) -> Client {
        let token = authority(&self.keys).peer_token();
        Client { trust: self.trust.clone(), token, timeout: TIMEOUT }
    }

    /// Asks every member.
    pub async fn cluster_status(&self) -> ClusterStatus {
        let client = &self.peer_client();
        let this = self.member();
        let mut members = self.members().to_vec();
        members.retain(|member| member.id != this.id);
        let ask = |member: Member| async move { (ask(client, &member).await, member) };
        let answers = stream::iter(members).map(ask).buffer_unordered(AT_ONCE).collect::<Vec<_>>();
        let silent = OptionFuture::from(self.catalog.as_ref().map(|it| it.silent_members(TIMEOUT)));
        let (mut answers, silent_etcd) = join(answers, silent).await;
        answers.push((self.status().await.map_err(io::Error::other), this));
        answers.sort_by_key(|(_, member)| member.id);
        let overview = OptionFuture::from(self.catalog.as_ref().map(overview)).await;
        // The member list keeps a lost relay for minutes, in case it still serves someone.
        let removed = overview.iter().flatten().next().map(Overview::removed).unwrap_or_default();
        answers.retain(|(answer, member)| answer.is_ok() || !removed.contains(&member.id));
        let catalog = overview.map(|it| it.map(|it| it.status()).unwrap_or_default());
        ClusterStatus::of(&answers, catalog, silent_etcd.unwrap_or_default())
    }
}

/// It is read anew, since a relay's own copy could be from before a disk was replaced.
async fn overview(store: &StoreClient) -> Option<Overview> {
    let read = async || Overview::read(store.transact(Overview::ops()).await.ok()?).ok();
    // The first request may have gone to a member of etcd that has just died.
    match read().await {
        None => read().await,
        overview => overview,
    }
}

async fn ask(client: &Client, member: &Member) -> io::Result<RelayStatus> {
    let port = member.web.as_ref().ok_or(io::Error::other("no HTTP port is listed"))?.http_port;
    Ok(serde_json::from_str(&client.get((member.host, port).into(), "/status/relay").await?)?)
}

impl ClusterStatus {
    fn of(
        answers: &[(io::Result<RelayStatus>, Member)],
        catalog: Option<catalog::Status>,
        silent_etcd: Vec<String>,
    ) -> Self {
        let has_other_catalog = |status: &RelayStatus| {
            let [its, ours] = [&status.recorder.catalog, &catalog].map(|it| it.as_ref()?.epoch);
            its.zip(ours).is_some_and(|(its, ours)| its != ours)
        };
        let answered = answers.iter().flat_map(|(answer, _)| answer);
        let line = |(answer, member): &(io::Result<_>, _)| match answer {
            Ok(status) => RelayLine::answering(status, has_other_catalog(status)),
            Err(error) => RelayLine::silent(member, error),
        };
        let relays: Vec<_> = answers.iter().map(line).collect();
        let (mut calls, mut lacking_copy) = (BTreeMap::new(), Vec::new());
        for status in answered.clone() {
            let relay = status.member.id;
            for part in status.calls() {
                let call = calls.entry(&part.call).or_insert_with(|| CallLine::new(&part.call));
                if part.take > call.take || (part.take == call.take && part.camera) {
                    call.homes = part.ingest.into_iter().chain(part.second).collect();
                    (call.take, call.recorded) = (part.take, part.record);
                    call.uplink = part.uplink;
                }
                call.forwarders.extend(part.paths.iter().flat_map(|path| path.iter().skip(1)));
                call.live |= part.camera;
                call.viewers += part.viewers;
                if part.viewers > 0 && call.edges.last() != Some(&relay) {
                    call.edges.push(relay);
                }
            }
            lacking_copy.extend(status.recorder.lacking_copy.iter().map(|(key, frames)| {
                LoneCopy { call: key.call.clone(), take: key.take, relay, frames: *frames }
            }));
        }
        // The catalog takes a few seconds to learn that a relay is down, or what its disk holds.
        let stays = |relay: &RelayId| {
            let status = answered.clone().find(|status| status.member.id == *relay);
            status.is_some_and(|it| it.recorder.is_registered && !it.member.draining)
        };
        let finds_archive = answered.clone().filter_map(|it| it.recorder.finds_archive).max();
        let is_archive_missing = finds_archive == Some(false);
        let recordings_are_safe = !answered.clone().any(has_other_catalog)
            && silent_etcd.is_empty()
            && !is_archive_missing
            && catalog.as_ref().is_some_and(|it| it.is_clean() && it.up.iter().all(stays))
            && relays.iter().all(|relay| relay.health != Health::Starting);
        Self {
            catalog,
            silent_etcd,
            is_archive_missing,
            recordings_are_safe,
            viewers: relays.iter().map(|relay| relay.viewers).sum(),
            room_mbps: relays.iter().map(|relay| relay.room_mbps).sum(),
            relays,
            calls: calls.into_values().collect(),
            lacking_copy,
        }
    }
}

impl CallLine {
    fn new(call: &CallName) -> Self {
        let (take, homes, live, recorded, uplink, viewers, edges, forwarders) = Default::default();
        Self { call: call.clone(), take, homes, live, recorded, uplink, viewers, edges, forwarders }
    }
}

impl RelayLine {
    fn listed(member: &Member, health: Health) -> Self {
        Self {
            id: member.id,
            address: member.peer_endpoint(0).address,
            zone: member.zone.clone(),
            region: member.region.clone(),
            health,
            version: String::new(),
            viewers: 0,
            standbys: 0,
            replays: 0,
            room_mbps: 0.0,
            capacity_mbps: member.capacity.as_mbps(),
            troubles: Vec::new(),
        }
    }

    fn silent(member: &Member, error: &io::Error) -> Self {
        let health = if member.is_gone() { Health::Gone } else { Health::Silent };
        Self { troubles: vec![error.to_string()], ..Self::listed(member, health) }
    }

    fn answering(status: &RelayStatus, has_other_catalog: bool) -> Self {
        let recorder = &status.recorder;
        let is_starting =
            recorder.is_loading || (recorder.catalog.is_some() && !recorder.is_registered);
        let health = match (status.member.draining, is_starting) {
            (true, _) => Health::Draining,
            (false, true) => Health::Starting,
            (false, false) => Health::Ready,
        };
        let troubles = [
            status.etcd_trouble.as_ref().map(|why| format!("not following etcd: {why}")),
            status.catalog_trouble.as_ref().map(|why| format!("no answer from the catalog: {why}")),
            has_other_catalog.then(|| {
                "uses another catalog, so reads may miss what it saves: give all the same".into()
            }),
            status.recorder.refusal.as_ref().map(|why| format!("not recording: {why}")),
            status.recorder.archive_trouble.as_ref().map(|why| {
                let waiting_mb = status.recorder.archive_backlog_bytes / 1_000_000;
                format!("not archiving, {waiting_mb} MB wait: {why}")
            }),
            (status.recorder.archive_doubt.as_ref())
                .filter(|&why| Some(why) != status.recorder.archive_trouble.as_ref())
                .map(|why| format!("keeping replicas of what is archived: {why}")),
            status.is_short().then(|| "short of egress or CPU: tiles are held back".into()),
        ];
        Self {
            version: status.version.clone(),
            viewers: status.viewers(),
            standbys: status.standbys(),
            replays: status.replays(),
            room_mbps: status.room().as_mbps(),
            troubles: troubles.into_iter().flatten().collect(),
            ..Self::listed(&status.member, health)
        }
    }
}
