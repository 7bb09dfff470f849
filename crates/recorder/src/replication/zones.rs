//! Which frames may be confirmed, of those that two relays of one zone hold.

use panorelay_proto::member::Member;
use panorelay_proto::recording::{FrameSet, HeldTwice};
use panorelay_proto::units::Time;

use super::replicas;
use crate::peers::Peers;
use crate::takes::{TakeState, Takes};

/// Those of a part's frames that a second zone has too, with all that their chains may need. While no other
/// zone of the region has a relay that is up and accepts frames, two relays are enough.
pub(crate) fn confirmable(
    now: Time,
    part: &HeldTwice,
    take: &TakeState,
    takes: &Takes,
    peers: &Peers,
) -> FrameSet {
    let holders = part.receipts.each_ref().map(|it| peers.members.get(it.relay));
    let [Some(home), Some(other)] = holders else { return part.frames.clone() };
    let is_apart = |it: &Member| it.zone != home.zone || it.region != home.region;
    if is_apart(other) {
        return part.frames.clone();
    }
    let accepts = |&Member { id, .. }: &Member| match id == takes.me {
        true => takes.syncs.refusal().is_none(),
        false => !peers.is_refusing(id) && !peers.is_leaving(id),
    };
    let mut apart = peers.members.list.iter().filter(|it| it.region == home.region && is_apart(it));
    // A relay that has only just timed out may have gone with its whole zone. The catalog takes seconds
    // more to show that, so until then only a relay that either home hears counts as up. Afterwards the
    // catalog's word is enough.
    let is_in_doubt = apart.clone().any(|it| peers.has_just_failed(now, it.id));
    let is_up = |it: &Member| {
        !is_in_doubt && !peers.is_suspect(it.id) || it.id == takes.me || peers.is_heard(now, it.id)
    };
    let is_vouched_for = [home, other].iter().any(|it| peers.vouches_for_other_zone(now, it.id));
    if !is_vouched_for && !apart.any(|it| accepts(it) && is_up(it)) {
        return part.frames.clone();
    }
    let replicas = take.comparison.as_ref().map(|it| replicas::answered(it, peers));
    let holdings = replicas.iter().flatten().map(|it| (it.relay, &it.held));
    let mut exposed = part.receipts[0].frames.common(&part.receipts[1].frames);
    for (relay, held) in holdings.chain([(takes.me, &take.held)]) {
        if peers.members.get(relay).is_some_and(is_apart) {
            exposed = exposed.without(held);
        }
    }
    let (manifest, mut frames) = (take.manifest(), part.frames.clone());
    for run in exposed.without(&manifest.archived.frames).runs() {
        let dependents = run.start..run.end.saturating_add(manifest.take.chain_frames());
        frames = frames.without(&dependents.into());
    }
    frames
}
