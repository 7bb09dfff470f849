//! Finding out, without a clock, that no other camera has saved a take of the same number.
//!
//! It takes two relays to save a frame. So if all but one know of no rival, none has saved any, and one
//! that comes later will find this take. Only a take with that proof gets its number's place in the archive.

use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{Manifest, Owner, Proof, RecorderMessage};
use panorelay_proto::units::Time;

use super::peers::Peers;
use super::sync::status_at;
use super::take::TakeState;
use crate::params::params;

/// The question to a relay that keeps no manifest of a take, whether it knows of a rival.
#[derive(Debug, Default)]
pub(super) struct Inquiry {
    conn: Option<ConnId>,
    pub is_answered: bool,
    /// Until when the take waits for the answer. A relay that cannot read its disk runs, and gives none.
    awaited_until: Option<Time>,
}

impl Inquiry {
    pub fn is_awaited(&self) -> bool {
        self.awaited_until.is_some() && !self.is_answered
    }

    fn send(&mut self, conn: ConnId, manifest: &Manifest, net: &mut dyn Net) {
        if self.conn.replace(conn) != Some(conn) {
            let manifest = Manifest { is_inquiry: true, ..manifest.clone() };
            RecorderMessage::Manifest { manifest }.send(conn, net);
        }
    }
}

/// Takes a claim as far as the answers of the take's other `relays`, and of the rest, allow.
pub(super) fn review(
    now: Time,
    (take, relays): (&mut TakeState, &[RelayId]),
    (me, has_archive): (RelayId, bool),
    peers: &mut Peers,
    net: &mut dyn Net,
) {
    if !take.manifest.archived.frames.is_empty() {
        take.manifest.owner = take.manifest.owner.clone().archived();
    }
    for inquiry in take.inquiries.values_mut() {
        inquiry.awaited_until.take_if(|until| now >= *until);
    }
    let claim = take.manifest.owner.claim();
    let mut is_waiting = false;
    match claim.filter(|_| !take.manifest.deleted && take.has_something(me)).map(|it| it.proof) {
        Some(None) => is_waiting = seek_proof(now, (take, relays), me, peers, net),
        Some(Some(Proof::Candidates)) if has_archive => {
            ask_the_rest(now, (take, relays), me, peers, net)
        }
        _ => take.inquiries.clear(),
    }
    let is_outranked = take.manifest.is_outranked();
    let Manifest { owner, holders, .. } = &mut take.manifest;
    if let Owner::Camera(claim) = owner {
        claim.is_provisional |= has_archive && claim.proof == Some(Proof::Candidates);
    }
    if let Owner::Camera(claim) = owner
        && has_archive
        && holders.contains(&me)
        && !claim.is_archived
    {
        // A claim that was outranked at its first asking stays on its relays.
        claim.is_set_apart |=
            if is_outranked { claim.is_cleared } else { claim.proof.is_none() && !is_waiting };
    }
}

/// Returns whether a relay has yet to answer, or to time out.
fn seek_proof(
    now: Time,
    (take, relays): (&mut TakeState, &[RelayId]),
    me: RelayId,
    peers: &mut Peers,
    net: &mut dyn Net,
) -> bool {
    let has_answered = |relay: &RelayId| status_at(take, *relay, peers).is_some();
    let is_down = |relay: &RelayId| peers.get(*relay).is_some_and(|peer| peer.down);
    if !relays.iter().all(|it| has_answered(it) || is_down(it)) {
        return true;
    }
    if take.manifest.is_outranked() || !relays.iter().any(has_answered) {
        return false;
    }
    let (proof, mut unheard) = match peers.members.len() <= params().max_asked {
        true => (Proof::All, peers.members.iter().map(|member| member.id).collect()),
        false => (Proof::Candidates, take.candidates.clone()),
    };
    let has_denied = |relay: &RelayId| take.inquiries.get(relay).is_some_and(|it| it.is_answered);
    unheard.retain(|it| *it != me && !has_answered(it) && !has_denied(it));
    // One relay is not worth asking, and one that has been asked is worth waiting for.
    let is_needless = unheard.len() <= 1 && take.inquiries.is_empty();
    let may_answer = |relay: &RelayId| take.inquiries.get(relay).is_none_or(Inquiry::is_awaited);
    let is_waiting = !is_needless
        && unheard.iter().any(|it| !is_down(it) && !take.rivals.contains(it) && may_answer(it));
    let is_unopposed = take.rivals.is_empty() && take.manifest.rival.is_none();
    if let Owner::Camera(claim) = &mut take.manifest.owner {
        claim.is_cleared = true;
        if peers.has_members && is_unopposed && !is_waiting && unheard.len() <= 1 {
            claim.proof = Some(proof);
            take.inquiries.values_mut().for_each(|inquiry| inquiry.awaited_until = None);
            return false;
        }
    }
    for relay in unheard.into_iter().filter(|relay| !relays.contains(relay)) {
        let awaited_until = Some(now + params().peer_timeout * 2.0);
        let new = Inquiry { awaited_until, ..Inquiry::default() };
        let inquiry = take.inquiries.entry(relay).or_insert(new);
        if let Some(conn) = peers.address(now, relay) {
            inquiry.send(conn, &take.manifest, net);
        }
    }
    is_waiting
}

/// Asks every member of a large cluster, each when it next has a connection. A reader of the archive
/// alone has nothing else to show that no relay has an earlier take.
fn ask_the_rest(
    now: Time,
    (take, relays): (&mut TakeState, &[RelayId]),
    me: RelayId,
    peers: &mut Peers,
    net: &mut dyn Net,
) {
    if !take.rivals.is_empty() || take.manifest.rival.is_some() || !peers.has_members {
        return;
    }
    let mut unheard = 0;
    for relay in peers.members.clone().iter().map(|member| member.id) {
        if relay == me || status_at(take, relay, peers).is_some() {
            continue;
        }
        let inquiry = take.inquiries.entry(relay).or_default();
        unheard += usize::from(!inquiry.is_answered);
        if !inquiry.is_answered
            && !relays.contains(&relay)
            && let Some(conn) = peers.in_its_turn(now, relay)
        {
            inquiry.send(conn, &take.manifest, net);
        }
    }
    if let Owner::Camera(claim) = &mut take.manifest.owner
        && unheard <= 1
    {
        claim.proof = Some(Proof::All);
    }
}
