//! Gathers a call's messages from all relays.
//!
//! A message is confirmed once any two relays have it. After a partition or a move of the call, those need not include
//! its first home. One of the two is a home or a forwarder, which other relays have met. So a list is whole if at most one
//! relay is silent, or if none that is has had a part in the call.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, stream};
use panorelay_proto::call::CallName;
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::placement::rank_from;
use panorelay_proto::post::{KeptMessages, Post};
use panorelay_proto::units::Rate;

use crate::cluster::Cluster;
use crate::stored::AT_ONCE;

/// So many silent relays can hide a confirmed message.
const HOLDERS: usize = 2;
/// A call is looked for at so many relays of a region.
const DIRECTORY_WIDTH: usize = 3;

pub struct Gathered {
    /// By date, but each sender's in its order.
    pub messages: Vec<Post>,
    pub may_be_short: bool,
}

/// Most relays have the same messages or none, so only one of each kind is asked for them.
pub async fn gather(cluster: &Cluster, call: &CallName) -> Gathered {
    let path = &format!("/calls/{call}/messages");
    let mut members = (cluster.members)();
    members.retain(|it| !it.has_drained);
    let mut involved = directory(call, &members);
    let ask = |member: Member| async move {
        let path = format!("{path}/digest");
        (cluster.get::<(u64, BTreeSet<RelayId>)>(&member, &path).await.ok().unzip(), member)
    };
    let digests: Vec<_> = stream::iter(members).map(ask).buffered(AT_ONCE).collect().await;
    let mut kinds = BTreeMap::<_, Vec<Member>>::new();
    for ((digest, met), member) in digests {
        involved.extend(met.into_iter().flatten());
        kinds.entry(digest).or_default().push(member);
    }
    let silent = kinds.remove(&None).unwrap_or_default();
    let read = |relays: Vec<Member>| async move {
        for relay in relays.iter().take(HOLDERS) {
            if let Ok(kept) = cluster.get::<KeptMessages>(relay, path).await {
                return Ok(kept);
            }
        }
        Err(())
    };
    let answers: Vec<_> =
        stream::iter(kinds.into_values()).map(read).buffered(AT_ONCE).collect().await;
    let may_be_short = !(cluster.knows_members)()
        || answers.iter().any(Result::is_err)
        || silent.len() >= HOLDERS && silent.iter().any(|it| involved.contains(&it.id));
    let messages = merge(answers.into_iter().flatten().collect());
    Gathered { messages, may_be_short }
}

/// The relays by which the call is found in each region, as if none were down. They would know of homes that no other
/// relay has met.
pub fn directory(call: &CallName, members: &[Member]) -> BTreeSet<RelayId> {
    let usual = members.iter().map(|it| it.capacity).fold(Rate::ZERO, Rate::max);
    let working = |it: &Member| {
        let capacity = if it.is_gone() { usual } else { it.capacity };
        Member { draining: false, capacity, ..it.clone() }
    };
    let members = Vec::from_iter(members.iter().map(working));
    let regions = BTreeSet::from_iter(members.iter().map(|it| &it.region));
    let best = regions.into_iter().flat_map(|it| rank_from(it, call, &members, DIRECTORY_WIDTH));
    best.map(|it| it.id).collect()
}

fn merge(mut all: Vec<KeptMessages>) -> Vec<Post> {
    let (since_ms, mut seen) = (all.iter().map(|it| it.since_ms).max(), BTreeSet::new());
    // The longest list gives the order of messages with one date.
    all.sort_by_key(|it| std::cmp::Reverse(it.messages.len()));
    let mut messages = Vec::from_iter(all.into_iter().flat_map(|it| it.messages));
    messages.retain(|it| Some(it.at_ms) >= since_ms && seen.insert((it.from, it.turn)));
    messages.sort_by_key(|it| it.at_ms);
    // Relays' clocks differ a little, and a sender may change relay between two messages.
    let page = |it: &Post| (it.from, it.turn.0);
    let mut pages = BTreeMap::<_, BTreeMap<u32, Post>>::new();
    let places = Vec::from_iter(messages.iter().map(page));
    messages
        .into_iter()
        .for_each(|it| _ = pages.entry(page(&it)).or_default().insert(it.turn.1, it));
    places.into_iter().filter_map(|it| Some(pages.get_mut(&it)?.pop_first()?.1)).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use axum::routing::get;
    use axum::{Json, Router};
    use panorelay_node::http::{Room, Routers, serve};
    use panorelay_node::keys::Keys;
    use panorelay_node::tls::{Identity, Trust};
    use panorelay_proto::member::Web;
    use panorelay_proto::post::{Content, Draft, Readers};
    use panorelay_proto::room::{ParticipantId, Turn};

    use super::*;

    /// The messages of one sender, by their numbers and dates.
    fn kept(since_ms: u64, messages: &[(u32, u64)]) -> KeptMessages {
        let post = |&(number, at_ms): &(u32, u64)| {
            let draft = Draft { text: String::new(), to: Readers::Guide, asker: None };
            let content = Content::Message { name: String::new(), leads: false, draft };
            Post { from: ParticipantId(1), turn: Turn(1, number), at_ms, content }
        };
        KeptMessages {
            since_ms,
            messages: messages.iter().map(post).collect(),
            met: BTreeSet::new(),
        }
    }

    /// A relay that has these, or one whose answers are errors.
    async fn relay(id: u32, kept: Option<KeptMessages>) -> Member {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, mut private) = (listener.local_addr().unwrap(), Router::new());
        if let Some(kept) = kept {
            private = private
                .route(
                    "/calls/hall/messages/digest",
                    get(Json((kept.messages.len(), kept.met.clone()))),
                )
                .route("/calls/hall/messages", get(Json(kept)));
        }
        let (routers, patience) =
            (Routers { private, exposed: Router::new() }, Duration::from_secs(60));
        tokio::spawn(serve(listener, Identity::self_signed(), routers, Room::new(8), patience));
        let web = Some(Web { http_port: address.port(), ..Web::default() });
        Member { web, ..Member::new(RelayId(id), address.ip(), vec![1], Rate::mbps(1.0)) }
    }

    async fn gather_from(members: Vec<Member>) -> Gathered {
        let cluster = Cluster {
            members: Arc::new(move || members.clone()),
            knows_members: Arc::new(|| true),
            trust: Trust::loopback(),
            trust_flags: Vec::new(),
            keys: Keys::parse(&Keys::generate()).unwrap().into(),
        };
        gather(&cluster, &"hall".parse().unwrap()).await
    }

    #[tokio::test]
    async fn a_list_has_what_any_relay_has_and_is_whole_only_if_at_most_one_is_silent() {
        for (has_drained, may_be_short) in [(true, false), (false, true)] {
            let members = vec![
                relay(0, Some(kept(5, &[(4, 20)]))).await,
                relay(1, Some(kept(0, &[(1, 4), (2, 10), (3, 21)]))).await,
                relay(2, None).await,
                Member { has_drained, ..relay(3, None).await },
            ];
            let found = gather_from(members).await;
            let numbers = Vec::from_iter(found.messages.iter().map(|it| it.turn.1));
            assert_eq!((numbers, found.may_be_short), (vec![2, 3, 4], may_be_short));
        }
    }

    #[tokio::test]
    async fn silent_relays_that_have_had_no_part_in_the_call_fail_no_list() {
        let mut members = Vec::new();
        for id in 0..8 {
            members.push(relay(id, Some(kept(0, &[]))).await);
        }
        let directory = directory(&"hall".parse().unwrap(), &members);
        let others = Vec::from_iter((0..8).filter(|&it| !directory.contains(&RelayId(it))));
        let listed = directory.first().unwrap().0;
        let cases = [
            (others[1], others[3], false),
            (others[1], others[1], true),
            (listed, others[3], true),
        ];
        for (silent, met, may_be_short) in cases {
            let mut members = members.clone();
            let witness = KeptMessages { met: [RelayId(met)].into(), ..kept(0, &[(1, 1)]) };
            for (id, kept) in [(others[0], None), (silent, None), (others[2], Some(witness))] {
                members[id as usize] = relay(id, kept).await;
            }
            assert_eq!(gather_from(members).await.may_be_short, may_be_short, "{silent} {met}");
        }
    }
}
