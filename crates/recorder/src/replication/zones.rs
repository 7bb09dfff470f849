//! Which frames may be confirmed, of those that two relays of one zone hold.

use panorelay_proto::member::Member;
use panorelay_proto::recording::{FrameSet, HeldTwice};

use super::replicas;
use crate::peers::Peers;
use crate::takes::{TakeState, Takes};

/// Those of a part's frames that a second zone has too, with all that their chains may need. While no other
/// zone of the region has a relay that is up and accepts frames, two relays are enough.
pub(crate) fn confirmable(
    part: &HeldTwice,
    take: &TakeState,
    takes: &Takes,
    peers: &Peers,
) -> FrameSet {
    let holders = part.receipts.each_ref().map(|it| peers.members.get(it.relay));
    let [Some(home), Some(other)] = holders else { return part.frames.clone() };
    let is_apart = |it: &Member| it.zone != home.zone || it.region != home.region;
    let accepts = |&Member { id, .. }: &Member| match id == takes.me {
        true => takes.syncs.refusal().is_none(),
        false => peers.is_willing(id) && !peers.is_leaving(id) && !peers.is_suspect(id),
    };
    let mut region = peers.members.list.iter().filter(|it| it.region == home.region);
    if is_apart(other) || !region.any(|it| is_apart(it) && accepts(it)) {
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
