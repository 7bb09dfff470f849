//! The links that play notes' moments. A report is handed on with them, so they do nothing else.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;
use std::time::Duration;

use panorelay_control::Call;
use panorelay_control::note_rights::Reach;
use panorelay_node::keys::{only_plays, signed_part};
use panorelay_proto::access::Authority;
use panorelay_proto::unit::TakeId;
use panorelay_reader::Notebook;
use tokio::time::timeout;

use super::asker::Asker;
use super::shown::{Shown, place_of};
use crate::api::shares::DERIVED_LIFE_S;

/// Notes that have been read are not held up for longer by a catalog that takes no write.
const LISTING_WAIT: Duration = Duration::from_secs(5);

impl Asker {
    /// Gives a link to each of these notes whose moment its token can play.
    pub async fn add_links(&self, book: &Notebook, notes: &mut [Shown]) {
        let plays = |it: &&mut Shown| {
            !matches!(self.rights.reach, Reach::Nothing)
                && self.rights.reach.has(TakeId(it.take), &|take| place_of(book, take))
        };
        let notes = Vec::from_iter(notes.iter_mut().filter(plays));
        let mut ranks = BTreeMap::<u64, Option<RangeInclusive<u64>>>::new();
        ranks.extend(notes.iter().filter_map(|it| Some((it.recording?, None))));
        for take in book.takes.values() {
            if let Some(known) = ranks.get_mut(&take.recording) {
                let (first, last) = known.take().unwrap_or(take.rank..=take.rank).into_inner();
                *known = Some(first.min(take.rank)..=last.max(take.rank));
            }
        }
        let ranks = ranks.into_iter().filter_map(|(id, ranks)| Some((id, ranks?)));
        let tokens = self.tokens(ranks.collect()).await.unwrap_or_default();
        for note in notes {
            let Shown { recording, take, at_s, yaw_deg, pitch_deg, .. } = *note;
            note.link = recording.and_then(|id| tokens.get_key_value(&id)).map(|(id, token)| {
                format!(
                    "{}/?call={}&recording={id}#take={take}&at={at_s}&yaw={yaw_deg}&pitch={pitch_deg}\
                     &paused&token={token}",
                    self.site.origin, self.call
                )
            });
        }
    }

    /// A token for each of these recordings, which plays the takes of these ranks.
    async fn tokens(
        &self,
        ranks: BTreeMap<u64, RangeInclusive<u64>>,
    ) -> Option<BTreeMap<u64, String>> {
        if only_plays(&self.token) {
            return Some(ranks.into_keys().map(|id| (id, self.token.clone())).collect());
        }
        let recordings = *ranks.first_key_value()?.0..=*ranks.last_key_value()?.0;
        let (keys, expires_s) = (&self.site.keys, self.site.keys.now().secs() + DERIVED_LIFE_S);
        let record = self.site.directory.any_cached(&self.call).unwrap_or_default();
        let series = match record.shares.iter().any(|it| it.token == signed_part(&self.token)) {
            true => None,
            false => Some(self.list_links(&recordings, expires_s).await?),
        };
        let derive = |(id, ranks)| {
            Some((
                id,
                keys.derive(&self.token, (&self.call, TakeId(id)), ranks, expires_s, series)?,
            ))
        };
        Some(ranks.into_iter().filter_map(derive).collect())
    }

    /// Has the call's record list links to these recordings, and returns their series. None is made unlisted.
    async fn list_links(&self, recordings: &RangeInclusive<u64>, until_s: u64) -> Option<u64> {
        let directory = &self.site.directory;
        let listed = || {
            let links = &directory.any_cached(&self.call)?.rules.derived;
            links.covers(recordings, until_s).then_some(links.series)
        };
        // Others read the record, so as not to miss a revocation. A call's viewers all ask at once, and are many.
        if self.rights.seat.is_none() || listed().is_none() {
            let list = |call: &mut Call| {
                call.rules.derived.list(recordings, until_s, self.site.keys.now().secs());
                io::Result::Ok(())
            };
            // The store's client logs its outages.
            timeout(LISTING_WAIT, directory.update_or_add(&self.call, list)).await.ok();
        }
        listed()
    }
}
