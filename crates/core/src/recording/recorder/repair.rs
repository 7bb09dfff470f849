//! Getting every frame a second copy, and then a third.
//!
//! Nobody coordinates this. A frame that lacks its second copy is by definition on one live relay,
//! and that relay sends it to another. Of the two that hold a frame, a fixed rule picks the one
//! that makes the third. That copy is what lets a take of any length outlive two failures: hours
//! of it cannot be copied in the ten seconds between them.

use super::Recorder;
use super::errand::{Errand, Errands};
use crate::member::RelayId;
use crate::quantity::Time;
use crate::recording::{FrameSet, Key};

/// How many relays a recorder sees to it that each frame is on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Redundancy {
    /// A second failure is survived only if all has been copied since the first.
    Two,
    /// Any two relays may fail, at the price of half as much disk again.
    #[default]
    Three,
}

/// A relay's frames of one take, by how many live partners hold them too.
struct Census {
    /// Those that none does.
    single: FrameSet,
    /// Those that exactly one does, with that partner.
    shared: Vec<(RelayId, FrameSet)>,
}

impl Recorder {
    /// Adds all the copying that a take calls for.
    pub(super) fn plan(&mut self, now: Time, key: &Key, errands: &mut Errands) {
        errands.live.extend(self.live_errand(now, key));
        let partners = self.partners_of(key);
        let census = self.census(now, key, &partners);
        let Some(tape) = self.tapes.get_mut(key) else { return };
        tape.age(now);
        tape.copying = false;
        if tape.manifest.pair.relays.first() == Some(&self.me) {
            errands.growth += tape.growth();
        }
        let Some(Census { single, shared }) = census else { return };
        let (saved, later) = tape.on_census(now, &single);
        let has_camera = tape.has_camera(now);
        let rescue = self.errand(key, saved, &partners);
        let tail = self.errand(key, later, &partners).filter(|_| !has_camera);
        let mut spare = self.spare_errands(key, shared, &partners);

        let tape = self.tapes.get_mut(key).expect("it was just counted");
        tape.copying = rescue.is_some() || tail.is_some() || !spare.is_empty();
        errands.rescue.extend(rescue);
        errands.tails.extend(tail);
        errands.spare.append(&mut spare);
    }

    /// What the other relay of the camera's pair lacks, though the live path should have brought
    /// it: frames lost on the way, and the ancestors that a new holder needs.
    fn live_errand(&self, now: Time, key: &Key) -> Option<Errand> {
        let tape = self.tapes.get(key)?;
        let from = tape.session.as_ref()?.from;
        let pair = &tape.manifest.pair.relays;
        let &to = pair.iter().find(|&&relay| relay != self.me && pair.contains(&self.me))?;
        let frames = tape.ripe(now).since(from).without(&self.answer(key, to)?.has());
        let is_due = !frames.is_empty() && self.partners.get(to)?.is_willing();
        is_due.then(|| Errand::new(tape, to, frames))
    }

    /// The third copies that are this relay's to make, of frames `shared` with one partner each.
    fn spare_errands(
        &self,
        key: &Key,
        shared: Vec<(RelayId, FrameSet)>,
        partners: &[RelayId],
    ) -> Vec<Errand> {
        let errand = |(other, frames)| {
            let rest: Vec<_> = partners.iter().copied().filter(|&relay| relay != other).collect();
            self.errand(key, frames, &rest)
        };
        let mine = shared.into_iter().filter(|&(other, _)| self.makes_third(key, other));
        mine.filter_map(errand).collect()
    }

    /// None while a partner that may hold frames has yet to answer.
    fn census(&self, now: Time, key: &Key, partners: &[RelayId]) -> Option<Census> {
        let tape = self.tapes.get(key)?;
        let mut census = Census { single: tape.ripe(now), shared: Vec::new() };
        for &relay in partners {
            let Some(holding) = self.answer(key, relay) else {
                let is_down = self.partners.get(relay).is_some_and(|partner| partner.down);
                if tape.manifest.holders.contains(&relay) && !is_down {
                    return None;
                }
                continue;
            };
            let has = holding.has();
            census.shared.iter_mut().for_each(|(_, frames)| *frames = frames.without(&has));
            census.shared.push((relay, census.single.common(&has)));
            census.single = census.single.without(&has);
        }
        Some(census)
    }

    /// Whether this relay, and not `other`, copies what just the two of them hold. The ingest has
    /// enough to send already.
    fn makes_third(&self, key: &Key, other: RelayId) -> bool {
        let ingest = self.tapes.get(key).and_then(|tape| tape.manifest.pair.relays.first());
        let rank = |relay| (Some(&relay) == ingest, relay);
        self.redundancy == Redundancy::Three && rank(self.me) < rank(other)
    }

    /// Sends frames, if there are any, to the first of `relays` that will have them.
    fn errand(&self, key: &Key, frames: FrameSet, relays: &[RelayId]) -> Option<Errand> {
        let &to = relays.iter().filter(|_| !frames.is_empty()).find(|&&relay| {
            let staying = self.members.iter().any(|member| member.id == relay && !member.draining);
            staying && self.partners.get(relay).is_some_and(|partner| partner.is_willing())
        })?;
        self.answer(key, to)?;
        Some(Errand::new(self.tapes.get(key)?, to, frames))
    }
}
