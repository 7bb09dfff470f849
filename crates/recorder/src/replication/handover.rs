//! What a draining relay must give to those that stay before it exits.
//!
//! It counts neither its own replica nor that of a relay which drains too. Each says that it drains
//! before it asks the others anew, so of two that leave together, at least one knows of the other.
//!
//! It leaves the last replica to repair. It cannot tell a restart from a removal, and nothing would drop
//! the spare that each restart left.

use super::queue::Class;
use super::repair::{Lack, Planner};
use super::replicas::{Group, group_by_holders};
use crate::takes::{HandoverStage, Shortfall};

/// Sends the frames that staying relays have too seldom, and notes what is left.
pub(crate) fn plan(planner: &mut Planner<'_>, shortfall: &mut Shortfall) {
    let (take, me) = (planner.take, planner.me);
    let archived = &planner.policy.archived(take);
    let staying = planner.replicas.iter().filter(|it| !it.is_leaving);
    let holdings = staying.map(|it| (it.relay, &it.held));
    let unreadable = take.unreadable.without(archived);
    let is_awaiting = planner.awaited_holders().any(|relay| !planner.peers.is_leaving(relay));
    shortfall.handover = if is_awaiting { HandoverStage::Asking } else { HandoverStage::Over };
    shortfall.is_stranded =
        !holdings.clone().fold(unreadable, |left, (_, held)| left.without(held)).is_empty();

    let own = take.at_risk(take.held.without(archived));
    for Group { others, frames } in group_by_holders(own, holdings) {
        shortfall.is_stranded |= others.is_empty();
        if is_awaiting || others.len() + 1 >= planner.policy.redundancy.copies() {
            continue;
        }
        shortfall.is_short = true;
        let Some(to) = planner.target(&others, Lack::Copy) else { continue };
        shortfall.handover = HandoverStage::Copying;
        let class = match others.len() {
            0 => Class::Rescue,
            _ => Class::Third { other: me, is_helping: false },
        };
        let lacking = planner.replica(to).map(|it| frames.without(&it.has)).unwrap_or_default();
        let job = planner.job(class, to, lacking);
        planner.queue.shared_bytes.entry(me).or_default();
        planner.queue.jobs.extend(job);
    }
}
