//! What `panorelay status` says of the catalog and of all recordings.

use std::time::{Duration, UNIX_EPOCH};

use panorelay_catalog::{State, Status};
use panorelay_node::relay::ClusterStatus;
use panorelay_proto::member::RelayId;

/// Sentences on what keeps the recordings from being safe, and then the verdict.
pub fn describe(cluster: &ClusterStatus) -> (Vec<String>, &'static str) {
    let Some(catalog) = &cluster.catalog else {
        return (
            Vec::new(),
            "The relay that answered has no catalog, so it knows of no recordings.",
        );
    };
    let verdict = match cluster.recordings_are_safe {
        true => "Recordings are safe: every saved frame has all its copies.",
        false => "Recordings are not known to be safe: take no relay or disk away yet.",
    };
    let mut lines = troubles(catalog);
    let silent = |member| format!("The member of etcd at {member} does not answer.");
    lines.extend(cluster.silent_etcd.iter().map(silent));
    let missing = "No relay finds the archive, which may have the only copies of some frames.";
    lines.extend(cluster.is_archive_missing.then(|| missing.into()));
    lines.extend(catalog.relies_on_archive.then(|| last_inspection(catalog)));
    (lines, verdict)
}

fn last_inspection(catalog: &Status) -> String {
    let date = |ms| humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(ms));
    let when = match catalog.archive_inspected_ms {
        Some(ms) => format!("was last inspected at {}", date(ms)),
        None => "has not been inspected yet".into(),
    };
    format!("The archive {when}. `panorelay recording verify` checks it now.")
}

fn troubles(catalog: &Status) -> Vec<String> {
    let mut lines = Vec::from_iter(match catalog.state {
        State::Unreachable => {
            return vec!["The catalog is out of reach, so nothing is confirmed as saved.".into()];
        }
        State::Rebuilding if catalog.awaited.is_empty() => {
            Some("The catalog is being rebuilt, and reads wait for that.".into())
        }
        State::Rebuilding => Some(format!(
            "The catalog is being rebuilt, and reads wait for {}. Each must run with this same \
             catalog, or be given up with `panorelay catalog remove-relay`.",
            relays(&catalog.awaited)
        )),
        State::Ready if catalog.is_audited => None,
        State::Ready => Some("Copies are being counted again, since a relay came or went.".into()),
    });
    if !catalog.down.is_empty() {
        lines.push(format!("The copies on {} do not count while down.", relays(&catalog.down)));
    }
    lines.extend(catalog.lacking_second_zone.iter().map(|region| {
        let place = if region.is_empty() { "The cluster".into() } else { format!("Region {region}") };
        format!(
            "{place} has only one of its zones up, so it confirms no frame that the archive lacks. Start \
             a relay in another, or give those up with `panorelay catalog remove-relay`."
        )
    }));
    if !catalog.unnoted.is_empty() {
        lines.push(format!(
            "No frame is confirmed by {} until an older disk has run beside the new ones. If all those \
             are down, start one, or give them up with `panorelay catalog remove-relay`.",
            relays(&catalog.unnoted)
        ));
    }
    let counts = &catalog.counts;
    for (frames, what) in [
        (counts.lost_frames, "LOST"),
        (counts.unreachable_frames - counts.lost_frames, "only on relays that are down"),
        (counts.frames_lacking_copies, "short of a copy"),
        (counts.frames_in_one_zone, "in only one zone"),
    ] {
        lines.extend((frames > 0).then(|| format!("Saved frames that are {what}: {frames}.")));
    }
    if counts.short_takes > 0 && !catalog.drained.is_empty() {
        lines.push(format!(
            "The cluster expects {} back after draining. If one has left for good, run `panorelay \
             catalog remove-relay`.",
            relays(&catalog.drained)
        ));
    }
    lines.extend(catalog.doubt.clone());
    lines
}

fn relays<'a>(ids: impl IntoIterator<Item = &'a RelayId>) -> String {
    let ids = Vec::from_iter(ids.into_iter().map(RelayId::to_string));
    format!("{} {}", if ids.len() == 1 { "relay" } else { "relays" }, ids.join(", "))
}
