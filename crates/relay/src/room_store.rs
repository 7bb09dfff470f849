//! The rooms in the catalog: their keys, and a shard's requests.
//!
//! | Key | Value |
//! |---|---|
//! | `rooms/state/CALL` | The call's run, its lock and its rulings |
//! | `seats/CALL` | The seats that the lock names |
//! | `rooms/hosts/CALL` | The relays that may be serving a take, until that is over |
//! | `rooms/active/CALL` | Nothing. It is written again and again while the run goes on |
//! | `rooms/idle/CALL` | Nothing. It marks a call whose run has ended, for deletion |
//!
//! A call in which nothing is decided has no keys a day after its last take was finished.

use std::collections::BTreeMap;

use panorelay_proto::call::CallName;
use panorelay_proto::decisions::Decisions;
use panorelay_proto::hosts::Hosts;
use panorelay_store::{Op, Outcome, Request, RequestId, Revision};

/// What the key begins with that is written with each change of a room.
pub const ACTIVE: &str = "rooms/active/";
pub(super) const IDLE: &str = "rooms/idle/";

/// The key of a call's run, lock and rulings, which are [`Decisions`] as JSON.
pub fn state_key(call: &str) -> String {
    format!("rooms/state/{call}")
}

/// The key of the seats that a call's lock names, which are [`Decisions`] as JSON too.
pub fn seats_key(call: &str) -> String {
    format!("seats/{call}")
}

pub(super) fn hosts_key(call: &str) -> String {
    format!("rooms/hosts/{call}")
}

/// The hosts that a read of their key has found, and its revision. What cannot be read counts as not stored.
pub(super) fn read_hosts(outcome: &Outcome) -> (Option<Hosts>, Revision) {
    match outcome {
        Outcome::Got(Some(entry)) => (serde_json::from_slice(&entry.value).ok(), entry.revision),
        _ => (None, Revision::ABSENT),
    }
}

/// What replaces the stored hosts, or deletes them.
pub(super) fn put_hosts(call: &str, hosts: Option<&Hosts>) -> Op {
    match hosts.map(|it| serde_json::to_vec(it).expect("it is plain data")) {
        Some(value) => Op::Put(hosts_key(call), value),
        None => Op::Delete(hosts_key(call)),
    }
}

/// What reads a room, for [`read`].
pub(super) fn gets(call: &str) -> Vec<Op> {
    vec![Op::Get(state_key(call)), Op::Get(seats_key(call))]
}

/// A room's decisions, and the revision of its state. What cannot be read counts as not stored.
pub(super) fn read(outcomes: &[Outcome]) -> (Decisions, Revision) {
    let mut decisions = Decisions::default();
    for outcome in outcomes {
        if let Outcome::Got(Some(entry)) = outcome {
            decisions.adopt(&serde_json::from_slice(&entry.value).unwrap_or_default());
        }
    }
    match outcomes.first() {
        Some(Outcome::Got(Some(state))) => (decisions, state.revision),
        _ => (decisions, Revision::ABSENT),
    }
}

/// What replaces the `stored` decisions of a room. A lock's seats are written only if they differ.
pub(super) fn puts(call: &str, decisions: &Decisions, stored: &Decisions) -> Vec<Op> {
    let put = |key, it| Op::Put(key, serde_json::to_vec(it).expect("it is plain data"));
    let ([state, seats], [_, stored_seats]) = (decisions.essence(), stored.essence());
    let seats = (seats != stored_seats).then(|| put(seats_key(call), &seats));
    [put(state_key(call), &state)].into_iter().chain(seats).collect()
}

/// What says that a call's run goes on.
pub(super) fn marks(call: &str) -> [Op; 2] {
    [Op::Put(format!("{ACTIVE}{call}"), Vec::new()), Op::Delete(format!("{IDLE}{call}"))]
}

/// The disk on which a shard keeps the hosts that the catalog lacks.
#[derive(Default)]
pub(super) struct HostsDisk {
    /// Whether its driver has one.
    pub exists: bool,
    /// Whether that, or else the relay's memory, is newer than the absence of some other relay.
    pub is_new: bool,
    /// What the driver has yet to be given for it. None erases a call's hosts.
    pub unsent: Vec<(CallName, Option<Hosts>)>,
}

/// Whom a reply is for.
pub(super) enum Asker {
    Router(CallName),
    /// The sweeper of the keys with this prefix.
    Sweeper(&'static str),
}

/// A shard's requests to the catalog.
#[derive(Default)]
pub(super) struct Requests {
    pub unsent: Vec<Request>,
    askers: BTreeMap<RequestId, Asker>,
    count: u64,
}

impl Requests {
    pub fn ask(&mut self, asker: Asker, op: Op) -> RequestId {
        self.count += 1;
        self.askers.insert(RequestId(self.count), asker);
        self.unsent.push(Request { id: RequestId(self.count), ops: vec![op] });
        RequestId(self.count)
    }

    pub fn take_asker(&mut self, id: RequestId) -> Option<Asker> {
        self.askers.remove(&id)
    }
}
