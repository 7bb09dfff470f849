//! A take's rank among those of its call.
//!
//! A take's number is its camera's wall clock in milliseconds, which may have been set back. The order in
//! which records are made would not do either, since takes that began in one outage come in any order.

use panorelay_proto::recording::Manifest;
use panorelay_proto::units::TimeDelta;

use super::Call;

impl Call<'_> {
    /// Its number, or more if it is known to come after a take of a higher rank.
    pub(super) fn rank(&self, take: usize) -> u64 {
        // A renewed take goes on where its deleted self was, however late its first frame is encoded.
        let is_former = |it: &&Manifest| it.deleted && it.take.id == self.takes[take].take.id;
        if let Some(rank) = self.takes.iter().filter(is_former).filter_map(|it| it.rank).max() {
            return rank.saturating_add(1);
        }
        if let Some((before, step)) = self.rest_step(take) {
            return self.takes[before].order().saturating_add(step);
        }
        let (own, predecessor) = (&self.takes[take], self.predecessor(take));
        let age = self.circumstances.ages.get(&own.key());
        let (mut least, mut most) = (own.take.id.0, u64::MAX);
        for (at, other) in self.takes.iter().enumerate().filter(|&(at, _)| at != take) {
            if other.continues.or(other.follows) == Some(own.take.id) {
                most = other.rank.map_or(most, |rank| most.min(rank.saturating_sub(1)));
                continue;
            }
            let was_gone = other.heard_ms.is_some_and(|it| Some(it) < own.began_ms);
            let lead = match age {
                // Had the other begun later, both would have had to run within the new take's age.
                Some(&age) if length(other) + length(own) > age => length(other) - age,
                _ if predecessor == Some(at) || was_gone && other.order() >= own.take.id.0 => {
                    TimeDelta::ms(super::MAX_REST_STEP as i64 + 1)
                }
                _ => continue,
            };
            least = least.max(other.order().saturating_add((lead.as_ms() as u64).max(1)));
        }
        least.min(most)
    }
}

/// How long a take has run, by its saved frames.
fn length(manifest: &Manifest) -> TimeDelta {
    TimeDelta::secs(f64::from(manifest.saved.end()) / manifest.take.fps)
}
