//! After an outage, the store may be a backup that is newer than all that this relay has seen. Only a relay
//! that has written since the backup can tell, and it then begins a rebuild in place of a heartbeat.

use panorelay_proto::units::{Time, TimeDelta};
use panorelay_store::Revision;

use crate::keys;
use crate::params::params;
use crate::results::Results;
use crate::roster::Roster;

/// The longest that listings wait after an outage. A relay that is dead is marked as down sooner.
pub fn longest_wait() -> TimeDelta {
    params().relay_timeout * 2.0
}

/// Whether listings must wait for other relays to check the store.
#[derive(Clone, Debug, Default)]
pub struct Outage {
    answered_at: Option<Time>,
    /// When the store came back and its revision then, until every relay has checked it.
    unchecked: Option<(Time, Revision)>,
}

impl Outage {
    /// A relay that starts during an outage cannot know how long that has been.
    pub fn note_failure(&mut self, now: Time) {
        self.answered_at.get_or_insert(now - longest_wait());
    }

    pub fn note_answer(&mut self, now: Time, revision: Revision) {
        if self.answered_at.replace(now).is_some_and(|last| now - last > params().heartbeat * 1.5) {
            self.unchecked = Some((now, revision));
        }
    }

    pub fn is_unchecked(&self, now: Time) -> bool {
        self.unchecked.is_some_and(|(since, _)| now - since < longest_wait())
    }

    /// Ends the wait if the results show a heartbeat since the outage of every relay that is up.
    pub fn note_heartbeats(&mut self, results: &Results, roster: &Roster) {
        let mut up = roster.iter().filter(|(_, record)| record.may_be_needed() && !record.is_down);
        self.unchecked.take_if(|(_, revision)| {
            up.all(|(relay, _)| results.revision_of(&keys::progress(relay)) > *revision)
        });
    }
}
