//! A listing is not of one moment: a relay that answers late may call frames saved that their holders
//! had not synced when they answered. So holders are asked again before any frame is called missing.

use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::machine::Net;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{Key, Manifest, RecorderMessage};
use panorelay_proto::units::Time;

use super::AdminClient;
use crate::{Listing, Task};

/// The manifests as they stood when every relay had answered once.
#[derive(Debug)]
pub(super) struct FirstRound(BTreeMap<Key, Manifest>);

impl FirstRound {
    /// Takes back what has been saved since, of which the holders may again have said nothing.
    fn restore(&self, listing: &mut Listing) {
        listing.takes.retain(|key, _| self.0.contains_key(key));
        for (key, copies) in &mut listing.takes {
            let (now, first) = (&mut copies.manifest, &self.0[key]);
            (now.saved, now.saved_by_level) = (first.saved.clone(), first.saved_by_level);
            (now.settled, now.ended) = (first.settled, first.ended);
        }
    }
}

impl AdminClient {
    /// Call it whenever every relay has answered. Returns whether some have been asked again.
    pub(super) fn lists_holders_again(&mut self, now: Time, net: &mut dyn Net) -> bool {
        if let Some(first_round) = &self.first_round {
            first_round.restore(&mut self.listing);
            return false;
        }
        let mut holders = BTreeSet::<RelayId>::new();
        for copies in self.listing.kept().filter(|_| self.request.task != Task::Delete) {
            let manifest = &copies.manifest;
            if !manifest.saved.without(&copies.once_and_twice().0).is_empty() {
                holders.extend(manifest.holders.iter().chain(&manifest.pair.relays));
            }
        }
        // By now, the others may have found that the silent relays have stopped.
        if self.listing.relays_may_hide_takes() && self.request.task != Task::Delete {
            holders.extend(&self.listing.answered);
        }
        let mut has_asked = false;
        for connection in &mut self.connections {
            if let Some(conn) = connection.conn
                && let Some(relay) = connection.relay.take_if(|relay| holders.contains(relay))
            {
                (connection.heard, has_asked) = (now, true);
                self.listing.answered.remove(&relay);
                self.listing.silent.insert(relay);
                let call = self.request.call.clone();
                RecorderMessage::List { call, members: false }.send(conn, net);
            }
        }
        let manifests =
            self.listing.takes.iter().map(|(key, it)| (key.clone(), it.manifest.clone()));
        self.first_round = has_asked.then(|| FirstRound(manifests.collect()));
        has_asked
    }
}
