//! A listing is not of one moment: a relay that answers late may call frames saved that their holders
//! had not synced when they answered. So holders are asked again before any frame is called missing.

use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::machine::Net;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{Key, Manifest, RecorderMessage, Standing};
use panorelay_proto::units::Time;

use super::AdminClient;
use crate::{Listing, Task};

/// The listing as it stood when every relay had answered.
#[derive(Debug)]
pub(super) struct FirstRound {
    manifests: BTreeMap<Key, Manifest>,
    standings: BTreeMap<RelayId, Standing>,
    is_in_touch: bool,
}

impl FirstRound {
    /// Takes back what has been saved since, of which the holders may again have said nothing. A
    /// relay that has caught up since is not believed either, for what it has learnt is left out.
    fn restore(&self, listing: &mut Listing) {
        listing.takes.retain(|key, _| self.manifests.contains_key(key));
        for (key, copies) in &mut listing.takes {
            let (now, first) = (&mut copies.manifest, &self.manifests[key]);
            if now.is_rival_of(first) {
                continue;
            }
            (now.saved, now.saved_by_level) = (first.saved.clone(), first.saved_by_level);
            now.unproven = now.unproven.common(&now.saved);
            (now.settled, now.ended) = (first.settled, first.ended);
        }
        (listing.standings, listing.is_in_touch) = (self.standings.clone(), self.is_in_touch);
    }
}

impl AdminClient {
    /// Call it whenever every relay has answered. Returns whether some have been asked again.
    pub(super) fn lists_holders_again(&mut self, now: Time, net: &mut dyn Net) -> bool {
        if let Some(first_round) = &self.first_round {
            first_round.restore(&mut self.listing);
            return false;
        }
        if self.request.task == Task::Delete {
            return false;
        }
        // By now, the others may have caught up with the silent relays, or found that they have stopped.
        if self.listing.relays_may_hide_takes() && !std::mem::replace(&mut self.has_relisted, true)
        {
            return self.lists_again(now, &self.listing.answered.clone(), net)
                || self.lists_holders_again(now, net);
        }
        let mut holders = BTreeSet::<RelayId>::new();
        for copies in self.listing.kept() {
            let manifest = &copies.manifest;
            if !manifest.saved.without(&copies.once_and_twice().0).is_empty() {
                holders.extend(manifest.holders.iter().chain(&manifest.pair.relays));
            }
        }
        let has_asked = self.lists_again(now, &holders, net);
        let Listing { takes, standings, is_in_touch, .. } = &self.listing;
        self.first_round = has_asked.then(|| FirstRound {
            manifests: takes.iter().map(|(key, it)| (key.clone(), it.manifest.clone())).collect(),
            standings: standings.clone(),
            is_in_touch: *is_in_touch,
        });
        has_asked
    }

    /// Returns whether any of them could be asked.
    fn lists_again(&mut self, now: Time, relays: &BTreeSet<RelayId>, net: &mut dyn Net) -> bool {
        let mut has_asked = false;
        for connection in &mut self.connections {
            if let Some(conn) = connection.conn
                && let Some(relay) = connection.relay.take_if(|relay| relays.contains(relay))
            {
                (connection.heard, has_asked) = (now, true);
                self.listing.answered.remove(&relay);
                self.listing.silent.insert(relay);
                let call = self.request.call.clone();
                RecorderMessage::List { call, members: false, known: self.known }.send(conn, net);
            }
        }
        has_asked
    }
}
