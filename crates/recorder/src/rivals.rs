//! Telling a take from what other cameras have recorded under its number.

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{CameraId, Manifest, Proof};
use panorelay_proto::unit::Frame;
use serde::Serialize;

use crate::{Copies, Listing};

/// One of the cameras whose take a number may stand for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Claimant {
    /// The name by which a reader can ask for it.
    pub camera: String,
    /// When relays first saw it by their calendars, in milliseconds since 1970.
    pub began_ms: Option<u64>,
    /// How many of its frames are within reach.
    pub frames: usize,
}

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

    /// The rivals that have frames, and may have saved them first.
    pub(super) fn contenders(&self) -> impl Iterator<Item = &Self> {
        let own = self.manifest.owner.claim();
        self.rivals.iter().filter(move |Self { manifest, held, .. }| {
            let has_frames = !held.is_empty() || !manifest.holders.is_empty();
            let Some((own, rival)) = own.zip(manifest.owner.claim()) else { return false };
            let may_be_first = match own.proof {
                // Both have a proof only if the first's relays had lost it.
                Some(Proof::All) => rival.proof.is_some() && !own.is_archived,
                // Only a rival that was cut off from its witnesses can have been missed.
                _ if own.is_established() => rival.is_cleared,
                _ => true,
            };
            has_frames && may_be_first
        })
    }

    /// The camera under whose name to ask the archive for a frame, if any.
    pub(super) fn apart(&self, frame: Frame) -> Option<CameraId> {
        let is_under_number = self.under_number.as_ref().is_some_and(|it| it.contains(frame));
        self.manifest.owner.apart().filter(|_| !is_under_number)
    }

    fn claimant(&self) -> Option<Claimant> {
        let camera = self.manifest.owner.claim()?.camera.to_string();
        let (began_ms, frames) = (self.manifest.owner.began_ms(), self.once_and_twice().0.len());
        Some(Claimant { camera, began_ms, frames })
    }

    /// Whether a relay has a rival's frames, so that it must not be asked for the take's.
    pub(super) fn has_rival_on(&self, relay: RelayId) -> bool {
        self.rivals.iter().any(|rival| rival.held.contains_key(&relay))
    }

    /// Whether the archive has a rival's take anywhere.
    pub(super) fn has_rival_in_archive(&self) -> bool {
        self.rivals.iter().any(|rival| rival.is_in_archive)
    }
}

impl Listing {
    /// Keeps only this camera's takes, whatever their rivals are.
    pub(super) fn choose(&mut self, camera: CameraId) {
        self.takes.retain(|_, copies| {
            let is_its =
                |it: &Copies| it.manifest.owner.claim().is_some_and(|it| it.camera == camera);
            if let Some(at) =
                copies.rivals.iter().position(is_its).filter(|_| !copies.manifest.deleted)
            {
                let mut rivals = std::mem::take(&mut copies.rivals);
                std::mem::swap(copies, &mut rivals[at]);
                copies.rivals = rivals;
            }
            (copies.is_chosen, copies.manifest.rival) = (true, None);
            is_its(copies)
        });
    }

    /// The cameras that a reader must choose from, unless the number surely stands for this take.
    pub(super) fn claimants(&self, copies: &Copies) -> Vec<Claimant> {
        let Copies { manifest, is_chosen, .. } = copies;
        let is_open = manifest.owner.claim().is_some_and(|claim| !claim.is_established());
        let is_partial =
            manifest.owner.claim().is_some_and(|it| it.proof == Some(Proof::Candidates));
        // The archive alone does not know of a take that has yet to be uploaded.
        let may_hide_rival = is_open && manifest.rival.is_some()
            || (is_open || is_partial)
                && (self.answered.is_empty() || self.relays_may_hide_takes());
        if *is_chosen || !may_hide_rival && copies.contenders().next().is_none() {
            return Vec::new();
        }
        std::iter::once(copies).chain(copies.contenders()).filter_map(Copies::claimant).collect()
    }
}
