//! How the API reaches the relays.

use std::collections::{BTreeMap, VecDeque};
use std::ffi::OsString;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use hyper::body::Incoming;
use hyper::http::request::Parts;
use hyper::{Method, Response};
use panorelay_node::http::Client;
use panorelay_node::keys::Keys;
use panorelay_node::tls::Trust;
use panorelay_proto::access::Right;
use panorelay_proto::call::CallName;
use panorelay_proto::member::Member;
use panorelay_proto::post::{Content, OwnerAnswer, Post, PostRefusal};
use panorelay_proto::room::{CallState, Occupant, Order, ParticipantId, Turn};

use crate::recordings::Recordings;
use crate::stored::AT_ONCE;

/// Longer than any export takes.
const EXPORT_TOKEN_LIFE: Duration = Duration::from_secs(30 * 86_400);
/// Longer than saving a note takes.
const NOTE_TOKEN_LIFE: Duration = Duration::from_secs(600);
/// A relay answers an order within two seconds, unless it hangs.
const ORDER_TIMEOUT: Duration = Duration::from_secs(5);
/// How long another node has to say what it knows. A new connection and its request take four round trips.
const READ_TIMEOUT: Duration = Duration::from_secs(2);
/// How long it has to begin sending a file. It first asks the cluster whether that has been deleted.
const FILE_TIMEOUT: Duration = Duration::from_secs(45);
/// How soon a post is tried again.
const POST_PAUSE: Duration = Duration::from_millis(200);
/// How many relays are tried for what any one can do.
const ENTRIES: usize = 3;
/// So many silent relays can hide anyone.
const RELAYS_OF_A_VIEWER: usize = 2;

/// The relays of a cluster, as one node knows them.
#[derive(Clone)]
pub struct Cluster {
    /// The present members, with the best to ask first.
    pub members: Arc<dyn Fn() -> Vec<Member> + Send + Sync>,
    /// Whether the node has been told who those are. One that has just started knows only itself.
    pub knows_members: Arc<dyn Fn() -> bool + Send + Sync>,
    /// Which relays to believe.
    pub trust: Trust,
    /// The flags that have a command believe the same authorities.
    pub trust_flags: Vec<OsString>,
    /// The cluster's keys.
    pub keys: Arc<Keys>,
}

impl Cluster {
    /// The recordings, by a token of the present key.
    pub(crate) fn recordings(&self) -> Recordings {
        let token = self.keys.issue(None, &[Right::Administer], EXPORT_TOKEN_LIFE);
        let entries = self.entries().iter().map(Member::recorder).collect();
        Recordings::new(entries, self.trust.clone(), token)
    }

    /// The same for saving notes, which goes a camera's way.
    pub(crate) fn as_camera(&self) -> Recordings {
        let token = self.keys.issue(None, &[Right::Publish], NOTE_TOKEN_LIFE);
        let entries = self.entries().iter().map(|it| it.peer_endpoint(0).address).collect();
        Recordings::new(entries, self.trust.clone(), token)
    }

    /// The flags by which a command reaches the cluster.
    pub(crate) fn flags(&self) -> Vec<OsString> {
        let mut flags = self.trust_flags.clone();
        for member in self.entries() {
            flags.push(format!("--relay={}", member.peer_endpoint(0).address).into());
            let pin = member.web.and_then(|web| web.certificate_hash);
            flags.extend(pin.map(|pin| format!("--pin={pin}").into()));
        }
        flags
    }

    /// Has the first relay that answers carry out an order.
    pub(crate) async fn order(&self, name: &CallName, order: Order) -> io::Result<CallState> {
        let (client, mut errors) = (self.client(ORDER_TIMEOUT), Vec::new());
        for member in self.entries() {
            match client.order(http_address(&member), name, Some(order)).await {
                Ok(state) => return Ok(state),
                Err(error) => errors.push(error.to_string()),
            }
        }
        Err(io::Error::other(format!("no relay could carry that out: {}", errors.join("; "))))
    }

    /// Has a call's ingest send a post, and returns that. Without one, it returns all of the call's posts.
    /// Posts that name the same request are sent once. It waits for a camera that is changing its homes.
    pub(crate) async fn post(
        &self,
        name: &CallName,
        written: Option<(&str, Content)>,
    ) -> io::Result<Result<Vec<Post>, PostRefusal>> {
        self.post_through(&self.entries(), name, written).await
    }

    /// The same, for which it first asks these relays.
    pub(crate) async fn post_through(
        &self,
        entries: &[Member],
        name: &CallName,
        written: Option<(&str, Content)>,
    ) -> io::Result<Result<Vec<Post>, PostRefusal>> {
        let mut written = written.map(|(request, content)| (turn_of(request), content));
        let deadline = Instant::now() + ORDER_TIMEOUT;
        loop {
            match self.try_post(entries, name, &mut written).await {
                Err(_) if Instant::now() < deadline => tokio::time::sleep(POST_PAUSE).await,
                answer => return answer,
            }
        }
    }

    async fn try_post(
        &self,
        entries: &[Member],
        name: &CallName,
        written: &mut Option<(Turn, Content)>,
    ) -> io::Result<Result<Vec<Post>, PostRefusal>> {
        let (client, path) = (self.client(ORDER_TIMEOUT), format!("/calls/{name}/posts"));
        let (mut errors, mut relays) = (Vec::new(), VecDeque::from(entries.to_vec()));
        for _ in 0..2 * ENTRIES {
            let Some(member) = relays.pop_front() else { break };
            let body = serde_json::to_string(&written)?;
            let answer = client.request_with(http_address(&member), Method::POST, &path, &body);
            match answer.await.and_then(|it| Ok(serde_json::from_str(&it)?)) {
                Ok(OwnerAnswer::Posts(posts)) => return Ok(Ok(posts)),
                Ok(OwnerAnswer::Refused(refusal)) => return Ok(Err(refusal)),
                Ok(OwnerAnswer::Taken) => {
                    written.iter_mut().for_each(|(turn, _)| turn.0 = turn.0.wrapping_add(1));
                    relays.push_front(member);
                }
                Ok(OwnerAnswer::Elsewhere(ingest)) => {
                    let found = (self.members)().into_iter().find(|it| it.id == ingest);
                    found.into_iter().for_each(|it| relays.push_front(it));
                }
                Ok(OwnerAnswer::Pending) => errors.push("no second relay has confirmed it".into()),
                Err(error) => errors.push(error.to_string()),
            }
        }
        Err(io::Error::other(format!("the call's ingest is out of reach: {}", errors.join("; "))))
    }

    /// The `limit` lowest seats above `after`, and how many relays did not answer.
    pub(crate) async fn occupants(
        &self,
        name: &CallName,
        (after, limit): (ParticipantId, usize),
    ) -> (Vec<Occupant>, usize) {
        let path = &format!("/calls/{name}/seats?after={}&limit={limit}", after.0);
        let ask = |member| async move { self.get::<Vec<Occupant>>(&member, path).await };
        let unknown = if (self.knows_members)() { 0 } else { RELAYS_OF_A_VIEWER };
        let answers: Vec<_> =
            stream::iter((self.members)()).map(ask).buffer_unordered(AT_ONCE).collect().await;
        let silent = unknown + answers.iter().filter(|it| it.is_err()).count();
        let mut all: Vec<_> = answers.into_iter().flatten().flatten().collect();
        // A viewer is at two relays, and the later entry stands.
        all.sort_by_key(|it| (it.is_fed, !it.seat.name.is_empty()));
        let seats: BTreeMap<_, _> = all.into_iter().map(|it| (it.seat.id, it)).collect();
        (seats.into_values().take(limit).collect(), silent)
    }

    /// A relay's answer to a request.
    pub(crate) async fn get<T: serde::de::DeserializeOwned>(
        &self,
        member: &Member,
        path: &str,
    ) -> io::Result<T> {
        self.get_within(READ_TIMEOUT, member, path).await
    }

    /// The same for a request that has the relay read the archive.
    pub(crate) async fn get_large<T: serde::de::DeserializeOwned>(
        &self,
        member: &Member,
        path: &str,
    ) -> io::Result<T> {
        self.get_within(2 * ORDER_TIMEOUT, member, path).await
    }

    async fn get_within<T: serde::de::DeserializeOwned>(
        &self,
        timeout: Duration,
        member: &Member,
        path: &str,
    ) -> io::Result<T> {
        let answer = self.client(timeout).get(http_address(member), path).await?;
        Ok(serde_json::from_str(&answer)?)
    }

    /// A relay's answer to a stranger's request, which is lent no token.
    pub(crate) async fn pass_on(
        &self,
        member: &Member,
        path: &str,
        request: &Parts,
    ) -> io::Result<Response<Incoming>> {
        let client =
            Client { trust: self.trust.clone(), token: String::new(), timeout: FILE_TIMEOUT };
        client.pass_on(http_address(member), path, request).await
    }

    /// A client that may only monitor, for a node that is not a member.
    pub(crate) fn monitor(&self, trust: Trust) -> Client {
        Client::of_node(&self.keys, Right::Monitor, trust, READ_TIMEOUT)
    }

    pub(crate) fn entries(&self) -> Vec<Member> {
        (self.members)().into_iter().take(ENTRIES).collect()
    }

    fn client(&self, timeout: Duration) -> Client {
        Client::of_node(&self.keys, Right::Administer, self.trust.clone(), timeout)
    }
}

pub(crate) fn http_address(member: &Member) -> SocketAddr {
    SocketAddr::new(member.host, member.web.as_ref().map_or(0, |web| web.http_port))
}

/// The turn of the post that a request sends. A page alone has too few bits to tell all requests apart.
fn turn_of(request: &str) -> Turn {
    let hash = blake3::hash(request.as_bytes());
    let [page, number] = [0, 1].map(|it| u32::from_be_bytes(hash.as_bytes().as_chunks().0[it]));
    Turn(page, number / 2 + 1)
}

#[cfg(test)]
pub(crate) mod tests {
    use std::sync::atomic::{AtomicBool, Ordering};

    use axum::{Json, Router};
    use panorelay_node::http::{Room, Routers, serve};
    use panorelay_node::tls::Identity;
    use panorelay_proto::member::{RelayId, Web};
    use panorelay_proto::units::Rate;

    use super::*;

    fn cluster(members: Vec<Member>, knows_members: bool) -> Cluster {
        Cluster {
            members: Arc::new(move || members.clone()),
            knows_members: Arc::new(move || knows_members),
            trust: Trust::loopback(),
            trust_flags: Vec::new(),
            keys: Keys::parse(&Keys::generate()).unwrap().into(),
        }
    }

    /// A cluster of one relay that answers so.
    pub async fn served_by(private: Router) -> Cluster {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let routers = Routers { private, exposed: Router::new() };
        tokio::spawn(serve(
            listener,
            Identity::self_signed(),
            routers,
            Room::new(8),
            ORDER_TIMEOUT,
        ));
        let web =
            Web { name: None, certificate_hash: None, public_key: None, http_port: address.port() };
        let member = Member::new(RelayId(1), address.ip(), vec![1], Rate::mbps(1.0));
        cluster(vec![Member { web: Some(web), ..member }], true)
    }

    #[tokio::test]
    async fn a_post_waits_for_relays_that_still_name_a_dead_ingest() {
        let asked = Arc::new(AtomicBool::new(false));
        let answer = async move || {
            let has_moved = asked.swap(true, Ordering::Relaxed);
            Json(if has_moved {
                OwnerAnswer::Posts(Vec::new())
            } else {
                OwnerAnswer::Elsewhere(RelayId(2))
            })
        };
        let cluster = served_by(Router::new().fallback(answer)).await;
        assert!(matches!(cluster.post(&"hall".parse().unwrap(), None).await, Ok(Ok(_))));
    }

    #[tokio::test]
    async fn a_relay_that_takes_four_round_trips_of_260_ms_is_not_called_silent() {
        let answer = async || {
            tokio::time::sleep(Duration::from_millis(4 * 260)).await;
            "[]"
        };
        let cluster = served_by(Router::new().fallback(answer)).await;
        assert_eq!(cluster.occupants(&"hall".parse().unwrap(), (ParticipantId(0), 9)).await.1, 0);
    }

    #[tokio::test]
    async fn a_node_without_a_member_list_does_not_call_its_participants_complete() {
        for (knows_members, silent) in [(false, 2), (true, 0)] {
            let cluster = cluster(Vec::new(), knows_members);
            let found = cluster.occupants(&"hall".parse().unwrap(), (ParticipantId(0), 9)).await;
            assert_eq!(found.1, silent);
        }
    }
}
