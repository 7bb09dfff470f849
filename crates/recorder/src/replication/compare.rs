//! Finding out what other relays hold of a take, and telling them its manifest.

use std::collections::BTreeSet;

use panorelay_proto::machine::{ConnId, Event, Net};
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{Key, Manifest, RecorderMessage, ReplicaStatus};
use panorelay_proto::units::Time;
use panorelay_proto::wire::Message;

use super::queue::ReplicationQueue;
use super::repair::{Planner, Policy};
use super::{handover, replicas};
use crate::peers::Peers;
use crate::takes::{Comparison, HandoverStage, Question, TakeState, Takes};

/// Takes in an event on a connection that this recorder opened to a peer.
pub(crate) fn on_peer_event(
    now: Time,
    (conn, event): (ConnId, Event),
    takes: &mut Takes,
    peers: &mut Peers,
    net: &mut dyn Net,
) {
    let message = match event {
        Event::Message(Message::Recording(message)) => *message,
        Event::Closed => return peers.on_closed(conn),
        _ => return,
    };
    match message {
        RecorderMessage::Alive { refusal, from: Some(from), catalog, .. } => {
            peers.on_alive(now, conn, from, refusal.is_some(), catalog.is_some())
        }
        RecorderMessage::Manifest { manifest, .. } if manifest.is_valid() => {
            takes.edit(now, &manifest.key(), |own| own.merge(&manifest))
        }
        RecorderMessage::Missing { key, frame, .. } => {
            peers.acknowledge(now, conn, &key, |in_flight| in_flight == frame)
        }
        RecorderMessage::Status(status) => on_status(now, conn, status, takes, peers),
        _ => {
            net.close(conn);
            peers.on_closed(conn);
        }
    }
}

fn on_status(now: Time, conn: ConnId, status: ReplicaStatus, takes: &mut Takes, peers: &mut Peers) {
    if status.draining {
        peers.on_draining(conn);
    }
    let Some(take) = takes.all.get_mut(&status.key) else { return };
    // A peer may drop a frame that the archive has before it has reported it.
    let archived = &take.manifest().archived.frames;
    let done = |frame| status.erased || status.held.contains(frame) || archived.contains(frame);
    peers.acknowledge(now, conn, &status.key, done);
    let question = take.comparison.as_mut().and_then(|it| it.questions.get_mut(&status.relay));
    if let Some(question) = question.filter(|question| question.conn == conn) {
        question.answer = Some(status);
    }
}

/// Marks for another look the takes that a change among the peers bears on.
pub(crate) fn revisit_changed_peers(takes: &mut Takes, peers: &mut Peers) {
    let changes = std::mem::take(&mut peers.changes);
    if changes.has_new_room || !changes.holders.is_empty() {
        takes.stale.extend(takes.shortfalls.keys().cloned());
    }
    if !changes.holders.is_empty() {
        let is_shared = |take: &TakeState| {
            take.has_frames() && named_in(take.manifest()).any(|it| changes.holders.contains(&it))
        };
        let shared = takes.all.iter().filter(|(_, take)| is_shared(take));
        takes.stale.extend(shared.map(|(key, _)| key.clone()));
    }
}

/// Takes a take's comparison one step on, if it has one, and queues the frames to be copied.
pub(crate) fn replicate(
    now: Time,
    (key, policy): (&Key, Policy),
    (takes, peers): (&mut Takes, &mut Peers),
    queue: &mut ReplicationQueue,
    net: &mut dyn Net,
) {
    let me = takes.me;
    let Some(take) = takes.all.get_mut(key) else { return };
    let Some(mut comparison) = take.comparison.take() else { return };
    let replicas = &replicas::answered(&comparison, peers);
    let (jobs_before, comparing) = (queue.jobs.len(), &mut *comparison);
    let mut planner =
        Planner { now, me, policy, peers, take, replicas, comparison: comparing, queue };
    let wanted = planner.wanted();
    let mut shortfall = planner.plan();
    if policy.is_draining {
        handover::plan(&mut planner, &mut shortfall);
    }
    if let Some(session) = &mut take.session {
        session.wanted = wanted;
    }

    let is_answered = ask(now, (me, take), &mut comparison, peers, net);
    let has_work = queue.jobs.len() > jobs_before || shortfall.can_be_mended;
    let is_growing = take.session.is_some() || now < comparison.lasts_until;
    if has_work || shortfall.handover != HandoverStage::Over || is_growing || !is_answered {
        take.comparison = Some(comparison);
    } else {
        end(now, key, &comparison, peers, net);
    }
    takes.set_shortfall(key, shortfall);
}

/// The relays that may have frames of a take.
fn named_in(manifest: &Manifest) -> impl Iterator<Item = RelayId> {
    manifest.pair.relays.iter().chain(&manifest.holders).copied()
}

/// Sends the manifest to each of the take's relays that has not seen it. Returns whether all have
/// answered or are down.
fn ask(
    now: Time,
    (me, take): (RelayId, &TakeState),
    comparison: &mut Comparison,
    peers: &mut Peers,
    net: &mut dyn Net,
) -> bool {
    let relays = named_in(take.manifest()).chain(comparison.invited.iter().copied());
    let mut is_answered = true;
    for relay in BTreeSet::from_iter(relays.filter(|&relay| relay != me)) {
        // A camera may be waiting for a relay that is down, so its take is asked about with each dial.
        let is_down = peers.is_down(relay);
        let Some(conn) = peers.address(now, relay).filter(|_| !is_down || take.session.is_some())
        else {
            is_answered &= is_down;
            continue;
        };
        let unasked = || Question { conn, version: 0, answer: None };
        let question = comparison.questions.entry(relay).or_insert_with(unasked);
        if question.conn != conn {
            *question = unasked();
        }
        if std::mem::replace(&mut question.version, take.version) != take.version {
            let (manifest, wants_repair) =
                (take.manifest().for_followers(), comparison.wants_repair);
            RecorderMessage::Follow { manifest, wants_repair }.send(conn, net);
        }
        is_answered &= is_down || question.answer.is_some();
    }
    is_answered
}

/// Tells the peers that were asked that they need report no more.
fn end(now: Time, key: &Key, comparison: &Comparison, peers: &mut Peers, net: &mut dyn Net) {
    for (&relay, &Question { conn, .. }) in &comparison.questions {
        if peers.conn(relay) == Some(conn) {
            peers.acknowledge(now, conn, key, |_| true);
            RecorderMessage::Unfollow { key: key.clone() }.send(conn, net);
        }
    }
}
