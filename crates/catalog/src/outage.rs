//! After a break in a relay's contact with the store, that may be a backup which is newer than all that the
//! relay has seen. A relay that has written since the backup can tell, and begins a rebuild in place of a
//! heartbeat.

use std::collections::BTreeSet;

use panorelay_proto::member::RelayId;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_store::{Op, Revision};

use crate::keys;
use crate::params::params;
use crate::results::Results;
use crate::roster::{RelayRecord, Roster};
use crate::update::MAX_BATCH;

/// A relay still counts as following the store after a break of this length. That outlasts an election,
/// and is too short for the store to be stopped, copied, used, stopped again and put back.
const LONGEST_BREAK: TimeDelta = TimeDelta::ms(10_000);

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
    /// The same, but unmoved by short breaks. This relay is a witness of every later write.
    pub followed_since: Revision,
    /// Whether the store went on without this relay before that, as it was stopped or could not reach it.
    pub was_absent: bool,
    /// Whether it has seen its own record since its start, its last long break and its last failed request.
    has_seen_own: bool,
    /// Whether the contact began with the relay's start.
    is_first_contact: bool,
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
        self.has_seen_own = false;
        self.answered_at.get_or_insert(now - longest_wait());
    }

    pub fn note_answer(&mut self, now: Time, revision: Revision, roster: &Roster) {
        let last = self.answered_at.replace(now);
        let is_first = self.followed_since == Revision::ABSENT;
        if is_first || last.is_none_or(|last| now - last > LONGEST_BREAK) {
            (self.followed_since, self.was_absent, self.has_seen_own) = (revision, false, false);
        }
        if last.is_none_or(|last| now - last > params().heartbeat * 1.5) {
            (self.since, self.unheard) = (revision, None);
            (self.wait_until, self.is_first_contact) = (Some(now + longest_wait()), last.is_none());
            self.settles_at = Some(now + longest_wait() * 2.0);
        } else if self.settles_at.take_if(|at| now >= *at).is_some() {
            self.unheard.get_or_insert_with(|| roster.those(|it| it.is_down && it.may_be_needed()));
        }
    }

    /// Notes that the store has been replaced by one whose revisions may be lower.
    pub fn note_other_store(&mut self, revision: Revision) {
        self.since = self.since.min(revision);
        self.followed_since = self.followed_since.min(revision);
    }

    /// Takes in the relay's own record, as a reply has left it.
    pub fn note_own_record(&mut self, own: &RelayRecord) {
        if !std::mem::replace(&mut self.has_seen_own, true) && own.is_down {
            (self.followed_since, self.was_absent) = (self.since, true);
        }
    }

    /// Vouches for the last heartbeats that this relay has witnessed, and the auditor has not.
    pub fn testimony(&self, roster: &Roster) -> Vec<Op> {
        let seen = roster
            .iter()
            .filter(|(_, it)| it.unwitnessed.or(it.unfollowed) > Some(self.followed_since));
        let cleared = seen.map(|(id, it)| {
            (id, RelayRecord { unwitnessed: None, unfollowed: None, ..it.clone() })
        });
        let cleared = Vec::from_iter(cleared.take(MAX_BATCH));
        if cleared.is_empty() { Vec::new() } else { roster.write(cleared) }
    }

    /// Whether any relay that is up may have yet to be heard.
    fn awaits_any(&self, roster: &Roster) -> bool {
        let is_up = |&relay: &RelayId| roster.get(relay).is_some_and(|it| !it.is_down);
        self.unheard.as_ref().is_none_or(|unheard| unheard.iter().any(is_up))
    }

    /// Whether a listing must wait for more heartbeats.
    pub fn is_unchecked(&self, now: Time, roster: &Roster) -> bool {
        let may_hide =
            !self.is_first_contact || self.unheard.as_ref().is_none_or(|it| it.len() > 1);
        self.wait_until.is_some_and(|until| now < until) && self.awaits_any(roster) && may_hide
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
