//! Telling a take from what other cameras have recorded under its number.

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{FrameSet, Manifest};

use crate::Copies;

impl Copies {
    /// Has `add` put one relay's answer with those that have the same owner. Whichever owner is
    /// then senior has the take, and the others are its rivals.
    pub(super) fn add_by_owner(&mut self, manifest: &Manifest, add: impl FnOnce(&mut Self)) {
        if self.rivals.is_empty() && !self.manifest.is_rival_of(manifest) {
            return add(self);
        }
        let mut all = std::mem::take(&mut self.rivals);
        all.push(self.clone());
        let mut same = Self::new(manifest.clone());
        // What one copy says of the owner can show that another is no rival after all.
        while let Some(at) = all.iter().position(|it| !it.manifest.is_rival_of(&same.manifest)) {
            same.absorb(all.swap_remove(at));
        }
        add(&mut same);
        all.push(same);
        all.sort_by_key(|copies| copies.manifest.owner.seniority());
        *self = all.remove(0);
        self.manifest.deleted |= all.iter().any(|rival| rival.manifest.deleted);
        self.rivals = all;
    }

    /// The rivals that only relays' clocks put second, against the camera's. A take's number is its
    /// camera's date, so a claim that relays say they saw well before that may have had slow clocks.
    pub(super) fn contenders(&self) -> impl Iterator<Item = &Self> {
        let error_ms = |Self { manifest, .. }: &Self| {
            manifest.owner.claim().filter(|claim| claim.is_cleared)?;
            Some(manifest.owner.began_ms()?.abs_diff(manifest.take.id.0))
        };
        let own = error_ms(self);
        self.rivals.iter().filter(move |rival| error_ms(rival).zip(own).is_some_and(|(a, b)| a < b))
    }

    /// The frames that contenders have saved.
    pub(super) fn contested(&self) -> FrameSet {
        let mut frames = FrameSet::default();
        self.contenders().for_each(|rival| frames.add(&rival.manifest.saved));
        frames
    }

    /// Whether a relay has a rival's frames, so that it must not be asked for the take's.
    pub(super) fn has_rival_on(&self, relay: RelayId) -> bool {
        self.rivals.iter().any(|rival| rival.held.contains_key(&relay))
    }

    /// Whether what the archive has under the take's number is a rival's.
    pub(super) fn has_rival_in_archive(&self) -> bool {
        self.rivals.iter().any(|rival| rival.is_in_archive)
    }
}
