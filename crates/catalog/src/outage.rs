//! After a break in a relay's contact with the store, that may be a backup which is newer than all that the
//! relay has seen. A relay that has written since the backup can tell, and begins a rebuild in place of a
//! heartbeat.

use std::collections::BTreeSet;

use panorelay_proto::member::RelayId;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_store::Revision;

use crate::keys;
use crate::params::params;
use crate::results::Results;
use crate::roster::{RelayRecord, Roster};

/// The longest that listings wait for other relays. One that is dead is marked as down sooner.
pub fn longest_wait() -> TimeDelta {
    params().relay_timeout * 2.0
}

/// Which relays have checked the store since this one started or last lost contact with it.
#[derive(Clone, Debug, Default)]
pub struct Outage {
    answered_at: Option<Time>,
    /// The store's revision when the contact began.
    since: Revision,
    /// Listings wait until then for the relays that are up.
    wait_until: Option<Time>,
    /// By then any relay that has not been heard is marked as down.
    settles_at: Option<Time>,
    /// The relays without a heartbeat since, once that has been read.
    unheard: Option<BTreeSet<RelayId>>,
}

impl Outage {
    /// A relay that starts during an outage cannot know how long that has been.
    pub fn note_failure(&mut self, now: Time) {
        self.answered_at.get_or_insert(now - longest_wait());
    }

    pub fn note_answer(&mut self, now: Time, revision: Revision, roster: &Roster) {
        let last = self.answered_at.replace(now);
        if last.is_none_or(|last| now - last > params().heartbeat * 1.5) {
            (self.since, self.unheard) = (revision, None);
            self.wait_until = last.map(|_| now + longest_wait());
            self.settles_at = Some(now + longest_wait() * 2.0);
        } else if self.settles_at.take_if(|at| now >= *at).is_some() {
            self.unheard.get_or_insert_with(|| roster.those(|it| it.is_down && it.may_be_needed()));
        }
    }

    /// Notes that the store has been replaced by one whose revisions may be lower.
    pub fn note_other_store(&mut self, revision: Revision) {
        self.since = self.since.min(revision);
    }

    /// Whether any relay that is up may have yet to be heard.
    fn awaits_any(&self, roster: &Roster) -> bool {
        let is_up = |&relay: &RelayId| roster.get(relay).is_some_and(|it| !it.is_down);
        self.unheard.as_ref().is_none_or(|unheard| unheard.iter().any(is_up))
    }

    /// Whether a listing must wait for more heartbeats.
    pub fn is_unchecked(&self, now: Time, roster: &Roster) -> bool {
        self.wait_until.is_some_and(|until| now < until) && self.awaits_any(roster)
    }

    /// Whether a listing must read every relay's heartbeat, to end its wait or for its warning.
    pub fn wants_heartbeats(&self, now: Time, roster: &Roster) -> bool {
        let down = roster.those(|it| it.is_down && it.may_be_needed());
        self.is_unchecked(now, roster) || down.len() > 1
    }

    /// Takes in results that have every relay's heartbeat.
    pub fn note_heartbeats(&mut self, results: &Results, roster: &Roster) {
        let unheard = self.unheard.get_or_insert_with(|| roster.those(RelayRecord::may_be_needed));
        unheard.retain(|&relay| {
            let written = results.revision_of(&keys::progress(relay));
            // The auditor also writes that key, once it has marked the relay as down.
            let is_down = roster.get(relay).is_some_and(|it| it.is_down);
            written <= self.since || is_down && written > roster.revision_of(relay)
        });
        self.note_roster(roster);
    }

    /// Counts a relay as heard once it has registered again, or has been given up.
    pub fn note_roster(&mut self, roster: &Roster) {
        let is_heard = |relay, record: &RelayRecord| {
            !record.may_be_needed() || !record.is_down && roster.revision_of(relay) > self.since
        };
        if let Some(unheard) = &mut self.unheard {
            unheard.retain(|&relay| !roster.get(relay).is_some_and(|it| is_heard(relay, it)));
        }
    }

    /// Why a listing may be short, if it may. Every saved frame was on two relays, so one cannot hide any.
    pub fn warning(&self, roster: &Roster) -> Option<String> {
        let down = self.unheard.as_ref()? & &roster.those(|it| it.is_down);
        let names = Vec::from_iter(down.iter().map(RelayId::to_string)).join(", ");
        (down.len() > 1).then(|| {
            format!(
                "relays {names} are down and may not have checked the catalog: if its files were put \
                 back from a copy, it lacks what only they know, until `panorelay catalog rebuild`"
            )
        })
    }
}
