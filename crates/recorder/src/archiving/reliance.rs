//! Whether the archive can stand in for a relay's replicas.
//!
//! No relay can tell that alone: a folder may be private to it, or lie on another relay's disk. So
//! each signs in at the archive, and says whether it would take the archive with it. Nor can
//! they all tell together: a server at any address may be the host of a relay's container or virtual
//! machine, or a guest of the same host. Only the operator knows that.

use std::collections::BTreeSet;
use std::fmt;

use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::units::Time;

use crate::archive::{ArchiveMode, Survey};
use crate::params::params;

/// What a relay has found out about its archive.
#[derive(Debug, Default)]
pub(crate) struct Reliance {
    survey: Option<Survey>,
    /// Why the latest survey failed.
    error: Option<String>,
    doubt: Option<Doubt>,
    /// When the recorder first looked at its archive.
    started: Option<Time>,
}

impl Reliance {
    pub fn on_surveyed(&mut self, survey: Result<Survey, String>) {
        self.error = survey.as_ref().err().cloned();
        self.survey = survey.ok().or(self.survey.take());
    }

    /// How far to rely on the archive, if it has ever been surveyed.
    pub fn reconsider(&mut self, me: RelayId, members: &[Member]) -> Option<ArchiveMode> {
        self.doubt = Doubt::of(self.survey.as_ref()?, me, members);
        Some(if self.doubt.is_some() { ArchiveMode::Mirror } else { ArchiveMode::Durable })
    }

    /// Which archive it is; empty until it has been surveyed.
    pub fn identity(&self) -> &str {
        self.survey.as_ref().map_or("", |survey| &survey.identity)
    }

    /// Whether the latest survey has found the archive, unless that is known to stand in for no replica.
    pub fn is_found(&self, mode: ArchiveMode) -> Option<bool> {
        match (mode, &self.survey) {
            (ArchiveMode::Off, _) | (ArchiveMode::Mirror, Some(_)) => None,
            (_, survey) => Some(survey.is_some() && self.error.is_none()),
        }
    }

    /// Whether it is a bucket, and the latest survey has found it as it was.
    pub fn is_sound_bucket(&self) -> bool {
        self.error.is_none() && self.survey.as_ref().is_some_and(|survey| survey.is_bucket)
    }

    /// Whether the relay has only just started, so that the others may be about to sign in.
    pub fn is_settling(&mut self, now: Time) -> bool {
        self.started.get_or_insert(now);
        self.is_new(now) && !matches!(self.doubt, Some(Doubt::OnDiskOf(_)))
    }

    /// Why the relay keeps its replicas of archived frames, if it does.
    pub fn doubt(&self, now: Time) -> Option<String> {
        match self.doubt.as_ref()? {
            Doubt::Unsigned(relays) if relays.is_empty() || self.is_new(now) => None,
            doubt => Some(doubt.to_string()),
        }
    }

    /// Whether the archive has been surveyed, and no other relay had signed in.
    pub fn is_unshared(&self, me: RelayId) -> bool {
        let is_only = |it: &Survey| it.apart_from.union(&it.on_disk_of).all(|&relay| relay == me);
        self.survey.as_ref().is_some_and(is_only)
    }

    /// What an operator has to mend. A folder on a relay's disk may be what was wanted.
    pub fn trouble(&self, now: Time) -> Option<String> {
        let is_mistake = matches!(self.doubt, Some(Doubt::Unsigned(_)));
        self.error.clone().or_else(|| self.doubt(now).filter(|_| is_mistake))
    }

    fn is_new(&self, now: Time) -> bool {
        self.started.is_none_or(|started| now - started < params().archive_takeover)
    }
}

/// Why a relay keeps its replicas of what the archive has.
#[derive(Clone, Debug, PartialEq, Eq)]
enum Doubt {
    /// The archive would be lost with these relays.
    OnDiskOf(BTreeSet<RelayId>),
    /// These members have not signed in, so the archive may be this relay's alone, or on their disks.
    Unsigned(BTreeSet<RelayId>),
    /// Nobody has said that its server shares no machine with a relay.
    MayShareHost,
}

impl Doubt {
    /// None if the archive outlives any one relay.
    fn of(survey: &Survey, me: RelayId, members: &[Member]) -> Option<Self> {
        // A relay that has left the member list may still be where the folder is.
        let mut on_disk_of = survey.on_disk_of.clone();
        // One in a container cannot tell that its own machine serves the share.
        let is_server = |it: &&Member| Some(it.host) == survey.server;
        on_disk_of.extend(members.iter().filter(is_server).map(|member| member.id));
        if !on_disk_of.is_empty() {
            return Some(Self::OnDiskOf(on_disk_of));
        }
        let others = || members.iter().map(|member| member.id).filter(|&relay| relay != me);
        let unsigned: BTreeSet<_> = others().filter(|it| !survey.apart_from.contains(it)).collect();
        let is_shared = match survey.is_vouched_for {
            true => survey.apart_from.iter().any(|&relay| relay != me),
            false => unsigned.is_empty() && others().next().is_some(),
        };
        if !is_shared {
            return Some(Self::Unsigned(unsigned));
        }
        (!survey.is_said_apart).then_some(Self::MayShareHost)
    }
}

impl fmt::Display for Doubt {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names = |relays: &BTreeSet<RelayId>| {
            relays.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ")
        };
        match self {
            Self::OnDiskOf(relays) => write!(
                out,
                "the archive is on the own disk of relay {}, or is not known to be elsewhere",
                names(relays)
            ),
            Self::Unsigned(relays) => write!(
                out,
                "relay {} has not signed in at this relay's archive: is it the same for all, and \
                 mounted?",
                names(relays)
            ),
            Self::MayShareHost => out.write_str(
                "the archive's server may share a machine with a relay: give --archive-is-apart if \
                 it does not",
            ),
        }
    }
}
