//! Keeping each take to the camera that began it, and stamping it by this relay's calendar.

use panorelay_proto::recording::{CameraId, Manifest, Owner};
use panorelay_proto::units::Time;
use panorelay_proto::wire::{Reason, Refusal};

use super::store::Store;
use super::take::TakeState;

/// A camera that has no news renews its take's stamp this often.
const STAMP_EVERY_MS: u64 = 1000;

impl Store {
    /// Milliseconds since 1970, by this relay's calendar.
    pub fn calendar_ms(&self, now: Time) -> u64 {
        self.calendar_offset_ms.saturating_add(now.0 / 1000).max(0) as u64
    }

    /// Merges a valid manifest from anywhere, learning of the take if it is new. A rival's takes
    /// the place of this relay's only if it is senior and no frame would go with that.
    pub fn learn(&mut self, now: Time, manifest: &Manifest) -> &mut TakeState {
        let (key, me, calendar_ms) = (manifest.key(), self.me, self.calendar_ms(now));
        if !self.was_behind && self.shows_lost_take(manifest) {
            self.fall_behind();
        }
        self.active.insert(key.clone());
        let first = || {
            let mut first = stamped(manifest.clone(), calendar_ms);
            first.owner.add_sighting(calendar_ms, me);
            first
        };
        let take = self.takes.entry(key).or_insert_with(|| TakeState::learned(now, first()));
        if manifest.owner == Owner::Unsaid {
            take.is_on_old_relay = true;
            if has_news(manifest, &take.manifest) {
                take.manifest.heard_ms = take.manifest.heard_ms.max(Some(calendar_ms));
            }
        }
        let seniority = manifest.owner.seniority();
        if !take.manifest.is_rival_of(manifest) {
            let is_new_claim = take.manifest.owner.claim().is_none();
            take.doubt_tail(manifest);
            take.merge(now, manifest);
            if is_new_claim {
                take.manifest.owner.add_sighting(calendar_ms, me);
            }
        } else if seniority >= take.manifest.owner.seniority() {
            // The rival's relays give way, unless they have frames. Those may be the true ones.
            let is_open = take.manifest.owner.claim().is_some_and(|it| !it.is_established());
            if is_open && !manifest.holders.is_empty() {
                take.manifest.note_rival(seniority);
            }
        } else if take.held.is_empty()
            && take.coming.is_empty()
            && !take.manifest.holders.contains(&me)
        {
            take.give_way(now, first());
        } else {
            take.manifest.note_rival(seniority);
        }
        take
    }

    /// Learns of those takes in the archive that are rivals of its own, or that have no stamp and so
    /// would never grow old.
    pub fn learn_from_archive(&mut self, now: Time, manifests: &[Manifest]) {
        for manifest in manifests.iter().filter(|manifest| !manifest.deleted) {
            let is_news = match self.takes.get(&manifest.key()) {
                Some(take) => take.manifest.is_rival_of(manifest),
                None => manifest.heard_ms.is_none() && self.takes.len() < self.max_takes / 2,
            };
            if is_news {
                self.learn(now, manifest);
            }
        }
    }

    /// Makes a camera's manifest fit to be merged, unless its take is another camera's. Relays say
    /// for themselves who the owner and the holders are, what the archive has, and what time it is.
    pub fn vouch(&self, now: Time, camera: CameraId, said: Manifest) -> Result<Manifest, Refusal> {
        let Manifest { call, take, saved, saved_by_level, settled, ended, mut pair, .. } = said;
        // Relays that the camera has never spoken to could never say where the take ends.
        if !pair.relays.contains(&self.me) {
            pair.relays = vec![self.me];
        }
        let blank = Manifest { owner: Owner::camera(camera), ..Manifest::new(call, take) };
        let mut manifest = Manifest { saved, saved_by_level, settled, ended, pair, ..blank };
        manifest.unsaved_end = ended.filter(|_| manifest.ends_unsaved());
        let calendar_ms = self.calendar_ms(now);
        let Some(take) = self.takes.get(&manifest.key()) else {
            return match self.unread.takes.contains(&manifest.key()) {
                true => Err(Refusal::new(Reason::Full, "the relay cannot read whose take that is")),
                false => Ok(manifest),
            };
        };
        let known = &take.manifest;
        // While relays are upgraded one by one, a take that runs may have come without its owner.
        if known.owner == Owner::Nobody && take.is_on_old_relay && !known.is_closed() {
            manifest.owner.merge(&Owner::Unsaid);
        }
        if known.is_rival_of(&manifest) || known.is_outranked() {
            return Err(Refusal::new(Reason::Denied, "another camera began a take of this number"));
        }
        let is_stale = known.heard_ms < Some(calendar_ms.saturating_sub(STAMP_EVERY_MS));
        let is_due = has_news(&manifest, known) || is_stale && !manifest.is_closed();
        manifest.heard_ms = is_due.then_some(calendar_ms);
        Ok(manifest)
    }
}

fn has_news(manifest: &Manifest, known: &Manifest) -> bool {
    manifest.settled > known.settled || manifest.ended > known.ended
}

/// A manifest as a relay keeps it. A take from before there were stamps counts its age from now,
/// since only its camera's calendar says that it is any older.
pub(super) fn stamped(manifest: Manifest, calendar_ms: u64) -> Manifest {
    let heard_ms = manifest.heard_ms.or((!manifest.deleted).then_some(calendar_ms));
    Manifest { heard_ms, owner: manifest.owner.clone().or_nobody(), is_inquiry: false, ..manifest }
}
