//! Gathers a call's messages from all relays, and asks those before it calls a call not live.
//!
//! A message is confirmed once any two relays have it. After a partition or a move of the call, those need not include
//! its first home. One of the two is a home or a forwarder, which other relays have met. So a list is whole if at most one
//! relay is silent, or if none that is has had a part in the call.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use futures_util::{StreamExt, stream};
use panorelay_proto::call::CallName;
use panorelay_proto::decisions::Run;
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::placement::rank_from;
use panorelay_proto::post::{Content, KeptMessages, Post, PostRefusal};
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

/// What all relays say of a call.
struct Survey {
    /// Those that answer, by the digests of their messages.
    kinds: BTreeMap<u64, Vec<Member>>,
    /// Those of them that have had a part in it, by their own word and another's.
    involved: Vec<Member>,
    /// Whether silent relays could hide a message, or both homes.
    may_hide: bool,
}

async fn survey(cluster: &Cluster, call: &CallName) -> Survey {
    let path = &format!("/calls/{call}/messages/digest");
    let mut members = (cluster.members)();
    members.retain(|it| !it.has_drained);
    let directory = directory(call, &members);
    let ask = |member: Member| async move {
        (cluster.get::<(u64, BTreeSet<RelayId>)>(&member, path).await.ok(), member)
    };
    let answers: Vec<_> = stream::iter(members).map(ask).buffered(AT_ONCE).collect().await;
    let (mut kinds, mut met) = (BTreeMap::<_, Vec<Member>>::new(), BTreeSet::new());
    let (mut involved, mut silent) = (Vec::new(), Vec::new());
    for (answer, member) in answers {
        let Some((digest, others)) = answer else {
            silent.push(member.id);
            continue;
        };
        involved.extend((!others.is_empty()).then(|| member.clone()));
        met.extend(others);
        kinds.entry(digest).or_default().push(member);
    }
    involved.retain(|it| met.contains(&it.id));
    let had_part = |relay| met.contains(relay) || directory.contains(relay);
    let may_hide =
        !(cluster.knows_members)() || silent.len() >= HOLDERS && silent.iter().any(had_part);
    Survey { kinds, involved, may_hide }
}

/// As [`Cluster::post`]. A relay that cannot find a call's homes takes it for not live, so others must agree with that.
pub async fn post(
    cluster: &Cluster,
    call: &CallName,
    written: Option<(&str, Content)>,
) -> io::Result<Result<Vec<Post>, PostRefusal>> {
    let is_not_live = |answer: &Result<_, _>| matches!(answer, Err(PostRefusal::NotLive));
    let answer = cluster.post(call, written.clone()).await?;
    if !is_not_live(&answer) {
        return Ok(answer);
    }
    let Survey { involved, may_hide, .. } = survey(cluster, call).await;
    for relay in involved.chunks(1).take(DIRECTORY_WIDTH) {
        let answer = cluster.post_through(relay, call, written.clone()).await?;
        if !is_not_live(&answer) {
            return Ok(answer);
        }
    }
    if may_hide {
        return Err(io::Error::other("relays that do not answer may have the call"));
    }
    Ok(answer)
}

/// Sends news of a note. Returns whether the call has heard, or is not live with that take.
pub async fn tell(cluster: &Cluster, call: &CallName, request: &str, news: Content) -> bool {
    let outcome = post(cluster, call, Some((request, news))).await;
    !matches!(outcome, Err(_) | Ok(Err(PostRefusal::Busy)))
}

/// Most relays have the same messages or none, so only one of each kind is asked for them.
/// Those that have no part in the call any longer have not heard of its latest `run`.
pub async fn gather(cluster: &Cluster, call: &CallName, run: Run) -> Gathered {
    let path = &format!("/calls/{call}/messages");
    let Survey { kinds, may_hide, .. } = survey(cluster, call).await;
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
    let may_be_short = may_hide || answers.iter().any(Result::is_err);
    let run = KeptMessages { run, ..KeptMessages::default() };
    let messages = merge(answers.into_iter().flatten().chain([run]).collect());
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
    let (runs, mut seen) = (Vec::from_iter(all.iter().map(|it| it.run)), BTreeSet::new());
    // The longest list gives the order of messages with one date.
    all.sort_by_key(|it| std::cmp::Reverse(it.messages.len()));
    let of_run = all.into_iter().flat_map(|it| it.messages).filter(|(post, mark)| {
        runs.iter().all(|run| post.at_ms >= run.since_ms() && !run.has_left_behind(*mark))
    });
    let mut messages = Vec::from_iter(of_run.map(|it| it.0));
    messages.retain(|it| seen.insert((it.from, it.turn)));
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
    use panorelay_proto::post::{Draft, OwnerAnswer, Readers};
    use panorelay_proto::room::{ParticipantId, Turn};
    use panorelay_proto::unit::TakeId;

    use super::*;

    fn run_since(since_ms: u64) -> Run {
        serde_json::from_value(serde_json::json!({ "since_ms": since_ms })).unwrap()
    }

    /// The messages of one sender, by their numbers and dates.
    fn kept(since_ms: u64, messages: &[(u32, u64)]) -> KeptMessages {
        let post = |&(number, at_ms): &(u32, u64)| {
            let draft = Draft { text: String::new(), to: Readers::Guide, asker: None };
            let content = Content::Message { name: String::new(), leads: false, draft };
            let post = Post { from: ParticipantId(1), turn: Turn(1, number), at_ms, content };
            (post, Run::default().mark(Some(TakeId(1))))
        };
        KeptMessages {
            run: run_since(since_ms),
            messages: messages.iter().map(post).collect(),
            met: BTreeSet::new(),
        }
    }

    /// A relay that has these, or one whose answers are errors.
    async fn relay(id: u32, kept: Option<KeptMessages>) -> Member {
        relay_that_answers(id, kept, OwnerAnswer::Refused(PostRefusal::NotLive)).await
    }

    async fn relay_that_answers(
        id: u32,
        kept: Option<KeptMessages>,
        to_posts: OwnerAnswer,
    ) -> Member {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, mut private) = (listener.local_addr().unwrap(), Router::new());
        if let Some(kept) = kept {
            private = private
                .route(
                    "/calls/hall/messages/digest",
                    get(Json((kept.messages.len(), kept.met.clone()))),
                )
                .route("/calls/hall/messages", get(Json(kept)))
                .route("/calls/hall/posts", axum::routing::post(Json(to_posts)));
        }
        let (routers, patience) =
            (Routers { private, exposed: Router::new() }, Duration::from_secs(60));
        tokio::spawn(serve(listener, Identity::self_signed(), routers, Room::new(8), patience));
        let web = Some(Web { http_port: address.port(), ..Web::default() });
        Member { web, ..Member::new(RelayId(id), address.ip(), vec![1], Rate::mbps(1.0)) }
    }

    fn cluster_of(members: Vec<Member>) -> Cluster {
        Cluster {
            members: Arc::new(move || members.clone()),
            knows_members: Arc::new(|| true),
            trust: Trust::loopback(),
            trust_flags: Vec::new(),
            keys: Keys::parse(&Keys::generate()).unwrap().into(),
        }
    }

    async fn gather_from(members: Vec<Member>) -> Gathered {
        gather(&cluster_of(members), &"hall".parse().unwrap(), Run::default()).await
    }

    #[tokio::test]
    async fn a_relay_that_has_missed_an_opening_lists_nothing_of_the_run_before() {
        let cluster = cluster_of(vec![relay(0, Some(kept(0, &[(1, 10), (2, 30)]))).await]);
        let found = gather(&cluster, &"hall".parse().unwrap(), run_since(20)).await.messages;
        assert_eq!(Vec::from_iter(found.iter().map(|it| it.at_ms)), [30]);
    }

    #[tokio::test]
    async fn a_list_has_nothing_of_a_run_that_the_catalog_or_any_relay_knows_to_have_finished() {
        let void = serde_json::json!({ "void": { "rank": 1, "take": 1 } });
        let (first, second) = (Run::default(), serde_json::from_value::<Run>(void).unwrap());
        for (of_catalog, of_relay) in [(second, first), (first, second)] {
            let mut later = KeptMessages { run: of_relay, ..kept(0, &[(3, 30)]) };
            later.messages[0].1 = of_relay.mark(Some(TakeId(2)));
            let shelved = kept(0, &[(1, 10), (2, 20)]);
            let cluster =
                cluster_of(vec![relay(0, Some(shelved)).await, relay(1, Some(later)).await]);
            let found = gather(&cluster, &"hall".parse().unwrap(), of_catalog).await.messages;
            assert_eq!(Vec::from_iter(found.iter().map(|it| it.at_ms)), [30]);
        }
    }

    #[tokio::test]
    async fn one_relay_that_cannot_find_a_call_does_not_decide_that_it_is_not_live() {
        let empty = || Some(kept(0, &[]));
        let of_home = Some(KeptMessages { met: [RelayId(3)].into(), ..kept(0, &[]) });
        let home = relay_that_answers(3, of_home, OwnerAnswer::Posts(Vec::new())).await;
        let cases = [
            ([relay(2, None).await, home], Some(Ok(Vec::new()))),
            ([relay(2, None).await, relay(3, empty()).await], Some(Err(PostRefusal::NotLive))),
            ([relay(2, None).await, relay(3, None).await], None),
        ];
        for (others, answer) in cases {
            let members = [[relay(0, empty()).await, relay(1, empty()).await], others].concat();
            let found = post(&cluster_of(members), &"hall".parse().unwrap(), None).await;
            assert_eq!(found.ok(), answer);
        }
    }

    #[tokio::test]
    async fn news_of_a_note_is_not_given_up_on_the_word_of_one_relay_that_cannot_find_the_call() {
        let of_home = || Some(KeptMessages { met: [RelayId(1)].into(), ..kept(0, &[]) });
        let busy = OwnerAnswer::Refused(PostRefusal::Busy);
        for (answer, is_done) in [(busy, false), (OwnerAnswer::Posts(Vec::new()), true)] {
            let home = relay_that_answers(1, of_home(), answer).await;
            let cluster = cluster_of(vec![relay(0, Some(kept(0, &[]))).await, home]);
            let (id, take, note) = (String::new(), TakeId(1), "words".into());
            let news = Content::Note { id, version: 1, take, made_ms: 0, note };
            assert_eq!(tell(&cluster, &"hall".parse().unwrap(), "", news).await, is_done);
        }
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
