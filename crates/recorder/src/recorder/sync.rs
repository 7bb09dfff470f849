//! Finding out what other relays hold of a take, and telling them its manifest.

use std::collections::BTreeSet;

use panorelay_proto::call::CallName;
use panorelay_proto::machine::{ConnId, Event, Net};
use panorelay_proto::member::RelayId;
use panorelay_proto::placement;
use panorelay_proto::recording::{Key, RecorderMessage, ReplicaStatus};
use panorelay_proto::unit::Frame;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::Message;

use super::peers::Peers;
use super::store::Store;
use super::take::{ManifestSync, TakeState};
use crate::params::params;

/// Takes in an event on a connection that this recorder opened to a peer.
pub(super) fn on_peer_event(
    now: Time,
    (conn, event): (ConnId, Event),
    store: &mut Store,
    peers: &mut Peers,
    net: &mut dyn Net,
) {
    if peers.on_visit_event(now, conn, &event, net) {
        return;
    }
    let message = match event {
        Event::Message(Message::Recording(message)) => *message,
        Event::Closed => return peers.hang_up(conn),
        _ => return,
    };
    let Some(relay) = peers.heard(now, conn, &message) else { return };
    match message {
        RecorderMessage::Alive { refusal, testimony, .. } => {
            if let Some(testimony) = testimony.filter(|it| it.relay == relay) {
                store.witness.on_testimony(testimony);
            }
            peers.set_refusing(now, relay, refusal.is_some())
        }
        RecorderMessage::Counted => {}
        RecorderMessage::Manifest { manifest } if manifest.is_valid() => {
            let take = store.learn(now, &manifest);
            if take.manifest.is_rival_of(&manifest) {
                take.rivals.insert(relay);
                take.syncs.entry(relay).and_modify(|sync| sync.answer = None);
            } else {
                take.rivals.remove(&relay);
            }
        }
        RecorderMessage::Missing { key, frame: Frame::MAX, has_more: false } => {
            on_no_rival(&key, relay, store);
            peers.acknowledge(now, conn, &key, |in_flight| in_flight == Frame::MAX)
        }
        RecorderMessage::Missing { key, frame, .. } => {
            peers.acknowledge(now, conn, &key, |in_flight| in_flight == frame)
        }
        RecorderMessage::Status(status) if status.relay == relay => {
            on_no_rival(&status.key, relay, store);
            on_status(now, conn, status, store, peers)
        }
        _ => {
            net.close(conn);
            peers.hang_up(conn);
        }
    }
}

fn on_no_rival(key: &Key, relay: RelayId, store: &mut Store) {
    if let Some(inquiry) = store.takes.get_mut(key).and_then(|it| it.inquiries.get_mut(&relay)) {
        inquiry.is_answered = true;
        store.active.insert(key.clone());
    }
}

fn on_status(now: Time, conn: ConnId, status: ReplicaStatus, store: &mut Store, peers: &mut Peers) {
    // A peer may drop a frame that the archive has before it has reported it.
    let archived = store.takes.get(&status.key).map(|take| &take.manifest.archived.frames);
    let is_archived = |frame| archived.is_some_and(|frames| frames.contains(frame));
    let done = |frame| status.erased || status.held.contains(frame) || is_archived(frame);
    peers.acknowledge(now, conn, &status.key, done);
    if let Some(take) = store.takes.get_mut(&status.key)
        && !take.rivals.contains(&status.relay)
        && let Some(sync) = take.syncs.get_mut(&status.relay)
    {
        store.active.insert(status.key.clone());
        sync.answer = (sync.conn == conn).then_some(status);
    }
}

/// Marks for another look every take shared with a peer that has come, gone or filled up.
pub(super) fn revisit_changed_peers(store: &mut Store, peers: &mut Peers) {
    let changed = std::mem::take(&mut peers.changed);
    if changed.is_empty() {
        return;
    }
    for (key, take) in store.takes.iter().filter(|(_, take)| looks_after(take, store.me, peers)) {
        let concerned = take.manifest.holders.iter().chain(&take.candidates);
        if concerned
            .chain(take.syncs.keys())
            .chain(take.inquiries.keys())
            .any(|relay| changed.contains(relay))
        {
            store.stale.insert(key.clone());
        }
    }
}

/// Sends a take's manifest to each of `relays` that has not seen it.
pub(super) fn send_manifest(
    now: Time,
    take: &mut TakeState,
    relays: &[RelayId],
    peers: &mut Peers,
    net: &mut dyn Net,
) {
    // A relay with a rival's copy may give way, or lose its disk, and then answers otherwise.
    for &relay in relays.iter().chain(&take.rivals) {
        let latest = peers.entry(now, relay).conn;
        let is_current =
            |sync: &ManifestSync| Some(sync.conn) == latest && sync.version == take.version;
        if take.syncs.get(&relay).is_some_and(is_current) {
            continue;
        }
        let earlier = take.syncs.remove(&relay);
        let Some(conn) = peers.address(now, relay) else { continue };
        RecorderMessage::Manifest { manifest: take.manifest.clone() }.send(conn, net);
        let earlier = earlier.filter(|sync| sync.conn == conn);
        let (since, answer) = earlier.map_or((now, None), |sync| (sync.since, sync.answer));
        take.syncs.insert(relay, ManifestSync { conn, since, version: take.version, answer });
    }
}

/// How far a relay has got with making a new take known.
#[derive(Debug, Default)]
pub(super) struct Announcement {
    /// Since when it has told of the take.
    since: Option<Time>,
    /// Whether two other relays have synced its manifest.
    pub is_witnessed: bool,
    /// Whether the take could not be missed in silence, were both of its homes to die now.
    pub is_over: bool,
    /// Whether it began so long ago that a take with nothing saved is held up. Only then is the
    /// camera told how things stand: most takes are saved sooner, and statuses take egress.
    pub is_overdue: bool,
}

/// Call it after [`send_manifest`].
pub(super) fn review_announcement(now: Time, take: &mut TakeState, me: RelayId, peers: &Peers) {
    let answers = take.syncs.keys().filter_map(|&relay| status_at(take, relay, peers));
    let is_witnessed = answers.filter(|status| !status.unsynced).count() >= 2;
    let is_looked_for = is_looked_for(take, me, peers);
    let is_telling = take.has_something(me);
    let announcement = &mut take.announcement;
    announcement.since = is_telling.then(|| announcement.since.unwrap_or(now));
    let age = announcement.since.map_or(TimeDelta::ZERO, |since| now - since);
    announcement.is_overdue = age > params().heartbeat_interval * 2.0;
    announcement.is_witnessed |= is_witnessed;
    if take.session.is_some() && !announcement.is_over && is_looked_for {
        let told_at = |relay| {
            let sync = take.syncs.get(&relay)?;
            (peers.get(relay)?.conn == Some(sync.conn)).then_some(sync.since)
        };
        announcement.is_over = announcement.is_witnessed
            || !peers.is_answered_for(now, &take.manifest.pair.relays, told_at);
    }
}

/// Whether a read that does without this relay would hear of a take. None asks a home that is not
/// listed, as after its removal, so another member must then know of it.
fn is_looked_for(take: &TakeState, me: RelayId, peers: &Peers) -> bool {
    let is_listed = |relay: &RelayId| peers.members.iter().any(|member| member.id == *relay);
    let knows = |relay: &RelayId| status_at(take, *relay, peers).is_some_and(|it| !it.unsynced);
    take.announcement.is_over
        || take.manifest.pair.relays.iter().all(|relay| *relay == me || is_listed(relay))
        || take.syncs.keys().any(|relay| is_listed(relay) && knows(relay))
        || peers.members.iter().all(|member| member.id == me)
}

/// The other relays that hold a take or its manifest, those first that are best given a replica:
/// the camera's pair, then earlier holders and witnesses as the camera would choose among them.
/// A relay that is only a witness itself talks to none, until it drains.
pub(super) fn relays_of(take: &mut TakeState, me: RelayId, peers: &Peers) -> Vec<RelayId> {
    if !looks_after(take, me, peers) {
        return Vec::new();
    }
    let manifest_keepers = 2 + params().witnesses;
    rank_candidates(take, peers);
    // Every relay has each tombstone, and only a few see to it that none is lost.
    let (manifest, pair) = (&take.manifest, &take.manifest.pair.relays);
    let mut keepers = take.candidates.iter().take(manifest_keepers).chain(&manifest.holders);
    if manifest.deleted && !keepers.any(|&relay| relay == me) {
        return Vec::new();
    }
    let is_other = |relay: &RelayId| *relay != me && !take.rivals.contains(relay);
    let mut witnesses = Vec::new();
    // Both homes may be leaving too, and three replicas must stay.
    let mut wanted = params().witnesses + usize::from(peers.is_draining);
    for &relay in take.candidates.iter().filter(|&relay| is_other(relay) && !pair.contains(relay)) {
        if wanted > 0 {
            witnesses.push(relay);
            let is_willing = peers.get(relay).is_none_or(|peer| peer.is_willing());
            wanted -= usize::from(is_willing && !is_leaving(take, relay, peers));
        }
    }
    let mut relays = Vec::new();
    for &relay in pair.iter().chain(&manifest.holders).chain(&witnesses) {
        if is_other(&relay) && !relays.contains(&relay) {
            relays.push(relay);
        }
    }
    let rank = |relay| take.candidates.iter().position(|&it| it == relay).unwrap_or(usize::MAX);
    relays.sort_by_key(|&relay| (!pair.contains(&relay)).then(|| rank(relay)));
    relays
}

fn looks_after(take: &TakeState, me: RelayId, peers: &Peers) -> bool {
    take.has_something(me)
        || !take.unreadable.is_empty()
        || peers.is_draining && !take.is_wholly_archived()
}

/// Whether a relay drains, by the member list or by its own word. A static list never says so.
pub(super) fn is_leaving(take: &TakeState, relay: RelayId, peers: &Peers) -> bool {
    status_at(take, relay, peers).is_some_and(|status| status.draining)
        || peers.members.iter().any(|member| member.id == relay && member.draining)
}

/// Ends a take whose camera has long been gone, unless two of the relays that it may have turned to
/// are out of reach: it may be saving to those. They are all added to `relays`, and so asked.
pub(super) fn close_if_abandoned(
    now: Time,
    take: &mut TakeState,
    me: RelayId,
    relays: &mut Vec<RelayId>,
    peers: &Peers,
) {
    if !take.is_abandoned(now, me) {
        return;
    }
    rank_candidates(take, peers);
    let homes = possible_homes(take, me, peers);
    let homes = Vec::from_iter(peers.members.iter().filter(|it| homes.contains(&it.id)));
    let undrained = homes.iter().filter(|it| !it.draining || it.is_lost).map(|it| &it.id);
    for &relay in take.manifest.pair.relays.iter().chain(&take.candidates).chain(undrained) {
        if relay != me && !relays.contains(&relay) {
            relays.push(relay);
        }
    }
    let members = peers.members.iter().filter(|member| relays.contains(&member.id));
    let out_of_reach = members.filter(|member| status_at(take, member.id, peers).is_none());
    let has_one_left = homes.iter().any(|it| it.has_left && !relays.contains(&it.id));
    if !peers.has_members || out_of_reach.count() + usize::from(has_one_left) >= 2 {
        // Those that come back must first have time to say whether their disks are new.
        take.closes_from = now + params().peer_timeout * 2.0;
    } else if now >= take.closes_from {
        take.manifest.presume_closed(take.held.end());
    }
}

pub(super) fn rank_candidates(take: &mut TakeState, peers: &Peers) {
    if take.candidates.is_empty() {
        let ranked = placement::rank(&take.manifest.call, &peers.members, candidate_count());
        take.candidates = ranked.into_iter().map(|member| member.id).collect();
    }
}

/// Half of them may be down or full.
fn candidate_count() -> usize {
    2 * (2 + params().witnesses)
}

/// The other relays that a take's camera may have turned to while it was open. It prefers
/// its own region, and beyond a cut it goes by the member list from before.
pub(super) fn possible_homes(take: &TakeState, me: RelayId, peers: &Peers) -> BTreeSet<RelayId> {
    let mut homes = candidates_of(&take.manifest.call, me, peers, !take.has_met_camera);
    homes.extend(take.manifest.pair.relays.iter().chain(&take.exposure.former_candidates));
    homes.remove(&me);
    homes
}

/// If a take `is_old`, it may be from before any member that is gone had stopped being a candidate.
pub(super) fn candidates_of(
    call: &CallName,
    me: RelayId,
    Peers { members, .. }: &Peers,
    is_old: bool,
) -> BTreeSet<RelayId> {
    let region = members.iter().find(|it| it.id == me).map_or("", |it| &it.region);
    let near = placement::rank_from(region, call, members, candidate_count());
    let gone = members.iter().filter(|it| is_old && it.draining);
    let all = placement::rank(call, members, candidate_count()).into_iter().chain(near).chain(gone);
    all.map(|member| member.id).filter(|&relay| relay != me).collect()
}

/// What a peer has said that it holds of a take, if that is still to be believed.
pub(super) fn status_at<'a>(
    take: &'a TakeState,
    relay: RelayId,
    peers: &Peers,
) -> Option<&'a ReplicaStatus> {
    let (peer, sync) = (peers.get(relay)?, take.syncs.get(&relay)?);
    if peer.down || peer.conn != Some(sync.conn) {
        return None;
    }
    sync.answer.as_ref()
}
