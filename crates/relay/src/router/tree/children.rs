//! Which children a relay keeps, where it refers the others, and what it tells them of their path.

use std::cmp::Reverse;

use panorelay_proto::call::Homes;
use panorelay_proto::machine::ConnId;
use panorelay_proto::member::RelayId;
use panorelay_proto::units::Time;
use panorelay_proto::wire::{Message, Pull, Route};
use smallvec::SmallVec;

use super::parents::Parents;
use crate::context::Context;
use crate::params::egress::params as egress_params;
use crate::params::peers::params;
use crate::router::links::{Distance, Link, Links};

/// Only the relays of one zone in three forward in each tree, so with fewer children they would not suffice.
const LEAST_CHILDREN: usize = 3;
/// Every viewer beyond is told of a new inter-region delay, so smaller changes than this are not passed on.
const INTER_REGION_DELAY_STEP_MS: u16 = 5;

/// One of the children that a relay has in one region.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Child {
    conn: ConnId,
    relay: RelayId,
    pull: Pull,
    /// Its descendants, and those that have been referred to it since it counted them.
    weight: u32,
    referral: Option<RelayId>,
}

/// How many relays are below this one in a home's tree.
pub(crate) fn descendants(links: &Links, home: RelayId, now: Time) -> u32 {
    let children = links.children(now).filter(|(_, it)| it.pull.home == home);
    children.fold(0, |sum, (_, it)| sum.saturating_add(it.pull.descendants).saturating_add(1))
}

/// Decides for each child whether it stays. The other home always does, and those that this relay
/// should not forward to are sent back up.
pub(crate) fn refer(links: &mut Links, parents: &Parents, homes: &Homes, cx: &Context<'_>) {
    let way_back = |home: RelayId| {
        let parent = parents.toward(home);
        let link = parent.and_then(|parent| links.dialled(parent));
        let forwards = home == cx.shard.id() || link.is_some_and(|it| it.pull.can_forward);
        (!forwards).then(|| parent.unwrap_or(home))
    };
    let (mut referrals, mut regions) = (Vec::new(), Vec::<(&Link, Vec<Child>)>::new());
    for (conn, link) in links.children(cx.now) {
        let Link { relay, pull, weight, .. } = *link;
        let child = Child { conn, relay, pull, weight, referral: link.referral.map(|it| it.0) };
        if homes.include(relay) || way_back(pull.home).is_some() {
            referrals.push(Child { referral: way_back(pull.home), ..child });
        } else if let Some((_, near)) = regions.iter_mut().find(|it| it.0.region == link.region) {
            near.push(child);
        } else {
            regions.push((link, vec![child]));
        }
    }
    for (first, mut children) in regions {
        let most = if first.distance == Distance::Far { 1 } else { most_children(homes, cx) };
        keep_at_most(most, &mut children);
        referrals.extend(children);
    }
    for Child { conn, weight, referral, .. } in referrals {
        links.open.entry(conn).and_modify(|link| {
            let since = link.referral.map_or(cx.now, |(_, since)| since);
            (link.weight, link.referral) = (weight, referral.map(|relay| (relay, since)));
        });
    }
}

/// How many children a relay keeps in its own region: fewer than usual, if its egress is small.
fn most_children(homes: &Homes, cx: &Context<'_>) -> usize {
    let for_trunks = cx.shard.config.member.capacity * egress_params().trunk_share;
    ((for_trunks / homes.take.full_rate()) as usize).max(LEAST_CHILDREN).min(params().children)
}

/// Refers all but the `most` useful children to the least burdened of those. If none of them can
/// forward, all stay: a parent that is too busy is better than two paths through one zone.
fn keep_at_most(most: usize, children: &mut [Child]) {
    children.sort_by_key(|it| {
        let Pull { can_forward, descendants, want, .. } = it.pull;
        (Reverse((can_forward, it.referral.is_none(), descendants, want)), it.conn)
    });
    let (kept, others) = children.split_at_mut(most.min(children.len()));
    kept.iter_mut().for_each(|child| child.referral = None);
    for child in others {
        if kept.iter().any(|it| it.pull.can_forward && Some(it.relay) == child.referral) {
            continue;
        }
        let target = kept.iter_mut().filter(|it| it.pull.can_forward).min_by_key(|it| it.weight);
        child.referral = target.map(|target| {
            target.weight = target.weight.saturating_add(child.pull.descendants).saturating_add(1);
            target.relay
        });
    }
}

/// Tells each child its route, if that has changed.
pub(crate) fn tell_routes(links: &mut Links, parents: &Parents, cx: &mut Context<'_>) {
    let me = cx.shard.id();
    let home = parents.forwards().unwrap_or(me);
    let above = parents.route(home, links, cx.now);
    let delay_above_ms = above.map_or(0, |route| route.inter_region_delay_ms);
    let mut path: SmallVec<[RelayId; 8]> = above.iter().flat_map(|it| &it.path).copied().collect();
    path.push(me);
    for (&conn, link) in links.open.iter_mut().filter(|(_, link)| link.is_child()) {
        let path = if path[0] == link.pull.home { &path[..] } else { &[] };
        let referral = link.referral.map(|(relay, _)| relay);
        let inter_region_delay_ms = delay_above_ms.saturating_add(link.inter_region_delay_ms());
        let drift_ms = inter_region_delay_ms.abs_diff(link.route.inter_region_delay_ms);
        if (path, referral) != (&link.route.path, link.route.referral)
            || drift_ms >= INTER_REGION_DELAY_STEP_MS
        {
            link.route = Route { path: path.to_vec(), inter_region_delay_ms, referral };
            cx.net.send(conn, Message::Route(link.route.clone()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Children in the order of their arrival, each with whether it can forward, and its descendants.
    fn children(all: &[(bool, u32)]) -> Vec<Child> {
        let child = |(id, &(can_forward, descendants)): (u32, _)| Child {
            conn: ConnId(id.into()),
            relay: RelayId(id),
            pull: Pull { can_forward, descendants, ..Pull::default() },
            weight: descendants,
            referral: None,
        };
        (0..).zip(all).map(child).collect()
    }

    fn referrals(most: usize, children: &mut [Child]) -> Vec<Option<u32>> {
        keep_at_most(most, children);
        children.sort_by_key(|child| child.relay);
        children.iter().map(|child| child.referral.map(|relay| relay.0)).collect()
    }

    #[test]
    fn a_latecomer_that_can_forward_takes_the_place_of_the_newest_that_cannot() {
        let mut all = children(&[(false, 0), (false, 0), (true, 0)]);
        assert_eq!(referrals(2, &mut all), [None, Some(2), None]);
    }

    #[test]
    fn all_stay_if_none_can_forward() {
        assert_eq!(referrals(1, &mut children(&[(false, 0); 3])), [None; 3]);
    }

    #[test]
    fn referrals_even_out_the_branches_and_stand_while_their_target_can_forward() {
        let mut all = children(&[(true, 2), (true, 1), (false, 0), (false, 0), (false, 0)]);
        let expected = [None, None, Some(1), Some(0), Some(1)];
        assert_eq!(referrals(2, &mut all), expected);
        assert_eq!(referrals(2, &mut all), expected);
        all[1].pull.can_forward = false;
        assert_eq!(referrals(2, &mut all), [None, None, Some(0), Some(0), Some(0)]);
    }
}
