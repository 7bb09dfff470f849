//! The names of the catalog's keys.

use panorelay_proto::call::CallName;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::Key;
use panorelay_proto::unit::{TakeId, checksum};
use panorelay_store::{List, MAX_LIST, Op, Revision};

use crate::interface::Scope;

/// The current epoch.
pub const EPOCH: &str = "epoch";
/// An empty key that is written with every relay's record, so that its revision versions them all.
pub const ROSTER: &str = "roster";
/// The last term of the store that was witnessed. It is written with [`ROSTER`].
pub const WITNESSED: &str = "witnessed";
/// The auditor's lease, and its last counts.
pub const AUDIT: &str = "audit";
/// The prefix of relays' records.
pub const RELAYS: &str = "relays/";
/// The prefix of relays' progress.
pub const PROGRESS: &str = "progress/";
/// The prefix of the records that the audit goes through.
pub const TAKES: &str = "takes/";
/// The prefix of the records of takes that only the archive holds. No take is under both prefixes.
pub const RETIRED: &str = "retired/";
/// The last epoch in which all of the archive's takes were given records.
pub const ADOPTED: &str = "adopted";
/// How many takes have been retired.
pub const TALLY: &str = "tally";

/// Relays' keys are spread over so many prefixes, so that one transaction can list 8,000.
const RELAY_BUCKETS: u32 = 8;

/// An empty key that exists only during one epoch. Writes compare this and not [`EPOCH`], whose
/// revision in a new store may be the same as in a lost one.
pub fn guard(epoch: u64) -> String {
    format!("epochs/{epoch:016x}")
}

/// An empty key that is written whenever a take begins a visit of this call. Calls share a few thousand,
/// so that they do not pile up.
pub fn visits(call: &CallName) -> String {
    shared("visits", call)
}

/// An empty key that is written with each record of a call that is placed, or takes a commit. Calls share these too.
pub fn growth(call: &CallName) -> String {
    shared("growth", call)
}

/// An empty key that is written with the first tombstone of each visit of a call. Calls share these too.
pub fn deletions(call: &CallName) -> String {
    shared("deletions", call)
}

fn shared(prefix: &str, call: &CallName) -> String {
    format!("{prefix}/{}", checksum(call.as_str().as_bytes()) % 4096)
}

/// An empty key that is written with the first record of each upload to a take's call. Calls share these too.
pub fn uploads(key: &Key) -> String {
    shared("uploads", &key.call)
}

/// A relay's record.
pub fn relay(relay: RelayId) -> String {
    format!("{RELAYS}{}/{relay}", relay.0 % RELAY_BUCKETS)
}

/// What a relay has committed and not yet written into takes' records. It is its heartbeat too.
pub fn progress(relay: RelayId) -> String {
    format!("{PROGRESS}{}/{relay}", relay.0 % RELAY_BUCKETS)
}

/// The relay that a key of [`relay`] or [`progress`] is about.
pub fn relay_of(key: &str) -> Option<RelayId> {
    key.rsplit('/').next()?.parse().ok().map(RelayId)
}

/// Lists every relay's key under [`RELAYS`] or [`PROGRESS`] that has changed since a revision.
pub fn list_relays(prefix: &str, changed_after: Revision) -> impl Iterator<Item = Op> {
    (0..RELAY_BUCKETS).map(move |bucket| {
        Op::List(List { changed_after, ..List::under(format!("{prefix}{bucket}/"), MAX_LIST) })
    })
}

/// The prefix of the empty keys that name the takes which list a relay.
pub fn index(relay: RelayId) -> String {
    format!("on/{relay}/")
}

/// The prefix of the empty keys that name the takes whose records a relay should read.
pub fn inbox(relay: RelayId) -> String {
    format!("inbox/{relay}/")
}

/// A take's key under [`TAKES`], [`RETIRED`], an [`index`] or an [`inbox`]. A comma sorts before every character
/// of a call's name, so the store orders takes as [`Key`] does.
pub fn take(prefix: &str, key: &Key) -> String {
    let camera = key.camera.map_or_else(|| "-".to_owned(), |camera| camera.to_string());
    number(prefix, key) + &camera
}

/// What those keys begin with for every take of the same call and number.
pub fn number(prefix: &str, key: &Key) -> String {
    format!("{prefix}{},{:020},", key.call, key.take.0)
}

/// The inverse of [`take`].
pub fn take_of(key: &str) -> Option<Key> {
    let mut parts = key.rsplit('/').next()?.split(',');
    let (call, take) = (parts.next()?.parse().ok()?, TakeId(parts.next()?.parse().ok()?));
    let camera = match parts.next()? {
        "-" => None,
        camera => Some(camera.parse().ok()?),
    };
    Some(Key { call, take, camera })
}

/// The prefix of a scope's records under [`TAKES`] or [`RETIRED`].
pub fn scope(prefix: &str, scope: &Scope) -> String {
    match scope {
        Scope::All => prefix.to_owned(),
        Scope::Call(call) | Scope::Expiring(call) => format!("{prefix}{call},"),
        Scope::Take(key) => take(prefix, key),
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::recording::CameraId;

    use super::*;

    #[test]
    fn the_store_orders_takes_as_their_keys_and_no_name_is_a_prefix_of_another() {
        let mut all = Vec::new();
        for call in ["a", "a-", "a-b", "a0", "aB", "a_"] {
            for number in [9, 10, u64::MAX] {
                for camera in [None, Some(CameraId::default()), Some(CameraId::MAX)] {
                    all.push(Key { call: call.parse().unwrap(), take: TakeId(number), camera });
                }
            }
        }
        assert!(all.is_sorted());
        let names: Vec<_> = all.iter().map(|key| take(TAKES, key)).collect();
        assert!(names.is_sorted_by(|one, next| one < next && !next.starts_with(one.as_str())));
        assert_eq!(names.iter().filter_map(|name| take_of(name)).collect::<Vec<_>>(), all);
    }
}
