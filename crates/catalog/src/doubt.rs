//! Why the catalog may lack frames that were confirmed. Reads fail for each of these reasons, until the frames'
//! disks return or an operator accepts their loss.

use std::collections::BTreeSet;

use panorelay_proto::member::RelayId;

use crate::groups;
use crate::interface::Scope;
use crate::rebuild::Epoch;
use crate::roster::Roster;
use crate::tally::Retired;

/// Something that the catalog may lack, and that an operator can give up.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{cause}: {remedy}, or accept the loss with `panorelay catalog accept-loss`")]
pub struct Loss {
    /// What may be missing, and why.
    pub cause: String,
    remedy: &'static str,
}

/// The first reason that holds for a listing. `retired` is what the tally says of it.
pub fn first(scope: &Scope, epoch: &Epoch, roster: &Roster, retired: Retired) -> Option<String> {
    let loss = || losses(scope, epoch, roster, retired).first().map(Loss::to_string);
    elsewhere(roster).or_else(loss).or_else(|| unreadable(scope, roster))
}

/// The reasons that an operator can accept.
pub fn losses(scope: &Scope, epoch: &Epoch, roster: &Roster, retired: Retired) -> Vec<Loss> {
    let mut losses = Vec::new();
    if let Some(relays) = roster.missing_witnesses() {
        let cause = format!(
            "relays {} have not checked the catalog since its store restarted, so it may be an old \
             copy that lacks what only they saved",
            names(&relays)
        );
        losses.push(Loss { cause, remedy: "start them on their disks" });
    }
    if let Some(missing) = epoch.unaccepted_loss(roster) {
        let cause = format!(
            "the catalog was rebuilt without the earlier disks of relays {}, so it lacks what only \
             they saved",
            names(&missing)
        );
        // After a second rebuild, nothing shows whether a relay's disk is the one that the first lacked.
        let remedy = match epoch.missed_before.is_empty() {
            true => "start them on those disks",
            false => {
                "start them on those disks and then confirm that with the command that follows"
            }
        };
        losses.push(Loss { cause, remedy });
    }
    if epoch.forgotten.range(groups::within(scope)).next().is_some() {
        let cause = "the catalog was rebuilt, and may lack takes that had lost saved frames".into();
        let remedy =
            "start their relays on their disks and then confirm that with the command that follows";
        losses.push(Loss { cause, remedy });
    }
    if retired == Retired::Missed {
        let cause = "the catalog was rebuilt, and the archive lacks takes that only it held".into();
        losses.push(Loss { cause, remedy: "put them back" });
    }
    if retired == Retired::Uncounted {
        let cause =
            "the catalog was rebuilt, and has yet to find out whether the archive has lost takes"
                .into();
        losses.push(Loss { cause, remedy: "wait while all relays reach the archive" });
    }
    losses
}

fn elsewhere(roster: &Roster) -> Option<String> {
    let relays = roster.those(|it| it.is_elsewhere && it.is_expected());
    (relays.len() > 1).then(|| {
        format!(
            "relays {} use another catalog, so this one lacks what only they save: give all the \
             same, or give those up with `panorelay catalog remove-relay`",
            names(&relays)
        )
    })
}

fn unreadable(scope: &Scope, roster: &Roster) -> Option<String> {
    let mut disks = roster.iter().filter(|(_, record)| record.is_expected());
    let (relay, call) = disks.find_map(|(relay, it)| Some((relay, it.unentered.within(scope)?)))?;
    Some(format!(
        "relay {relay} cannot read a log of {call} that the catalog lacks: its own log names the \
         file, so check its owner and mode, or remove it"
    ))
}

fn names(relays: &BTreeSet<RelayId>) -> String {
    Vec::from_iter(relays.iter().map(RelayId::to_string)).join(", ")
}
