//! Which relays a recording is played from.

use panorelay_proto::access::Ticket;
use panorelay_proto::member::Member;
use panorelay_proto::wire::{Constraints, Message, Reason, Refusal};

use super::recordings::Recording;
use crate::context::ShardState;
use crate::params::replay::params;

/// Assigns an edge, unless the viewer has one, and a standby. Any relay can read any recording, but its
/// holders do so the fastest. Of equals, this relay goes first if it `has_room`, since it is known to be up.
pub(super) fn assignment(
    recording: &Recording,
    constraints: &Constraints,
    has_room: bool,
    shard: &mut ShardState,
) -> Result<Message, Refusal> {
    let (members, own) = (shard.members.clone(), &shard.config.member);
    let is_fit = |it: &&Member| {
        !it.draining
            && !it.ports.is_empty()
            && Some(it.id) != constraints.edge
            && (has_room || it.id != own.id)
    };
    let mut fit = Vec::from_iter(members.iter().filter(is_fit));
    shard.random.shuffle(&mut fit);
    let on_disks =
        Vec::from_iter(recording.takes.iter().filter(|it| !it.manifest.is_wholly_archived()));
    let lacks =
        |member: &Member| on_disks.iter().filter(|it| !it.holders.contains(&member.id)).count();
    let mut chosen = Vec::from_iter(members.iter().filter(|it| Some(it.id) == constraints.edge));
    let mut endpoints = Vec::new();
    for _ in usize::from(constraints.edge.is_some())..2 {
        let rank = |it: &&Member| {
            let is_beside_edge = chosen.iter().any(|edge| edge.shares_zone_with(it));
            let is_avoided = constraints.avoid.contains(&it.id);
            (is_avoided, !it.shares_region_with(own), is_beside_edge, lacks(it), it.id != own.id)
        };
        let Some(best) = fit.iter().copied().min_by_key(rank) else { break };
        fit.retain(|it| it.id != best.id);
        chosen.push(best);
        endpoints.push(best.endpoint(shard.random.usize(..)));
    }
    if endpoints.is_empty() && constraints.edge.is_none() {
        let full = Refusal::new(Reason::Full, "live calls leave no room to play a recording");
        return Err(not_now(full));
    }
    // Each relay checks the token itself, so the ticket only says that the viewer has been assigned.
    Ok(Message::Assignment { endpoints, ticket: Ticket(String::new()), take: None, here: None })
}

/// Has a viewer try again.
pub(super) fn not_now(refusal: Refusal) -> Refusal {
    let retry_ms = Some(params().refresh_interval.as_ms() as u32);
    Refusal { retry_ms, ..refusal }
}
