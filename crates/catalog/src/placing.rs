//! Gives each take its place: its rank among the takes of its call, and its visit.
//!
//! The catalog does that once for each take, and stores the outcome. A take that has a place is never
//! moved, so visits never merge. `docs/dev/visits.md` has the rules.

mod rank;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use panorelay_proto::recording::{Extent, Key, Manifest, StreamId, VisitTag};
use panorelay_proto::take::Take;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::TimeDelta;

use crate::terms::Terms;

/// The longest time from one frame's capture to the next within a visit.
pub const MAX_PAUSE_MS: u64 = 5 * 60_000;
/// A camera gives the rest of a take a number that is at most this much above the take's own.
const MAX_REST_STEP: u64 = 64;

/// A take that is younger than this belongs to the present call of its name, whatever the clocks say.
const JUST_BEGUN: TimeDelta = TimeDelta::secs(10.0);

/// All that goes into a take's place, besides the takes of its call.
#[derive(Clone, Debug, Default)]
pub struct Circumstances {
    /// Where the call's visits have been ended.
    pub terms: Terms,
    /// An id of the cluster.
    pub cluster: Option<u64>,
    /// The takes that another cluster may have recorded.
    pub foreign: BTreeSet<TakeId>,
    /// The date, in milliseconds since 1970.
    pub now_ms: u64,
    /// How long ago each take began whose camera has said so.
    pub ages: BTreeMap<Key, TimeDelta>,
}

/// Places those of one call's takes that lack a place, and deletes those whose visit has been deleted.
pub fn place(takes: &mut [Manifest], circumstances: &Circumstances) {
    let mut call = Call::new(takes, circumstances);
    call.spread_deletions();
    for take in call.unplaced() {
        call.place(take);
    }
}

/// What a tombstone with the extent of a visit covers, within its call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Whole {
    /// The takes of the visit with this id.
    Visit(u64),
    /// The versions of the note with this id. Notes share a visit's id if one was placed while the catalog lacked
    /// the other.
    Note(StreamId),
}

impl Whole {
    /// The one that a take is known to be part of.
    pub fn of(take: &Manifest) -> Option<Self> {
        match take.call.is_notebook() {
            true => take.stream.map(Self::Note),
            false => take.visit_id().map(Self::Visit),
        }
    }
}

/// The takes of one call. Each is known by its index.
struct Call<'a> {
    takes: &'a mut [Manifest],
    circumstances: &'a Circumstances,
    by_number: BTreeSet<(TakeId, usize)>,
    /// The takes that have a visit, apart from those that were deleted from it one by one.
    by_rank: BTreeSet<(u64, usize)>,
    visit_ids: BTreeSet<u64>,
    /// The takes of each visit that has just been made of takes of an earlier release.
    migrated: BTreeMap<u64, Vec<usize>>,
}

impl<'a> Call<'a> {
    fn new(takes: &'a mut [Manifest], circumstances: &'a Circumstances) -> Self {
        let all = || takes.iter().zip(0..);
        let counts = |it: &Manifest| it.visit.is_some() && it.extent != Some(Extent::Take);
        Self {
            by_number: all().map(|(it, at)| (it.take.id, at)).collect(),
            by_rank: all().filter(|(it, _)| counts(it)).map(|(it, at)| (it.order(), at)).collect(),
            visit_ids: takes.iter().filter_map(Manifest::visit_id).collect(),
            migrated: BTreeMap::new(),
            takes,
            circumstances,
        }
    }

    fn spread_deletions(&mut self) {
        let tombstones = self.takes.iter().filter(|it| it.extent == Some(Extent::Visit));
        let mut deleted = BTreeMap::<_, Option<u64>>::new();
        for (whole, at_ms) in tombstones.filter_map(|it| Some((Whole::of(it)?, it.deleted_ms))) {
            deleted.entry(whole).and_modify(|it| *it = at_ms.max(*it)).or_insert(at_ms);
        }
        for take in self.takes.iter_mut().filter(|it| it.visit.is_some()) {
            if let Some(&at_ms) = Whole::of(take).and_then(|it| deleted.get(&it))
                && take.extent != Some(Extent::Visit)
            {
                take.delete(Extent::Visit);
                take.deleted_ms = at_ms;
            }
        }
    }

    /// The takes that lack a place, by number, but each after the one that its camera made before it.
    fn unplaced(&self) -> Vec<usize> {
        let (mut ordered, mut seen) = (Vec::new(), BTreeSet::new());
        let mut all = Vec::from_iter(0..self.takes.len());
        all.sort_by_key(|&it| self.takes[it].order());
        for last in all {
            let chain = std::iter::successors(Some(last), |&it| self.predecessor(it));
            let new = chain.take_while(|&it| self.takes[it].lacks_place() && seen.insert(it));
            ordered.extend(Vec::from_iter(new).into_iter().rev());
        }
        ordered
    }

    /// The take of a number. A camera that outlives an expiry keeps its number, so a kept take goes first.
    fn numbered(&self, number: TakeId) -> Option<usize> {
        let all = self.by_number.range((number, 0)..=(number, usize::MAX));
        all.map(|&(_, it)| it).min_by_key(|&it| self.takes[it].deleted)
    }

    /// The take whose number is one lower, which is how earlier releases name the one that they continue.
    fn just_below(&self, take: usize) -> Option<usize> {
        self.numbered(TakeId(self.takes[take].take.id.0.checked_sub(1)?))
    }

    /// The take whose stream this one goes on with.
    fn continued(&self, take: usize) -> Option<usize> {
        let Manifest { continues, began_ms, .. } = self.takes[take];
        let implied = || self.just_below(take).filter(|_| began_ms.is_none());
        continues.map_or_else(implied, |it| self.numbered(it)).filter(|&it| it != take)
    }

    /// The take that is known to come just before this one.
    fn predecessor(&self, take: usize) -> Option<usize> {
        let Manifest { continues, follows, .. } = self.takes[take];
        let named = continues.or(follows).and_then(|it| self.numbered(it));
        named.or_else(|| self.just_below(take)).filter(|&it| it != take)
    }

    /// By how much a take's number is above its predecessor's, if it was counted on from that and is no date.
    fn rest_step(&self, take: usize) -> Option<(usize, u64)> {
        let before = self.predecessor(take)?;
        let step = self.takes[take].take.id.0.checked_sub(self.takes[before].take.id.0)?;
        (1..=MAX_REST_STEP).contains(&step).then_some((before, step))
    }

    /// Whether a take was recorded before visits were stored.
    fn is_old(&self, take: usize) -> bool {
        let take = &self.takes[take];
        take.span_ms.is_none() && !self.circumstances.ages.contains_key(&take.key())
    }

    fn place(&mut self, take: usize) {
        self.by_rank.remove(&(self.takes[take].order(), take));
        if self.takes[take].rank.is_none() {
            // Links that were shared by an earlier release name such a take by its number.
            let rank = if self.is_old(take) { self.takes[take].order() } else { self.rank(take) };
            self.takes[take].rank = Some(rank);
        }
        if self.takes[take].visit.is_none() {
            self.join(take);
        }
        self.by_rank.insert((self.takes[take].order(), take));
    }

    /// Gives a take the visit of its stream, or else that of a neighbour, or else a new one.
    fn join(&mut self, take: usize) {
        let (continued, kin) = (self.continued(take), self.kin(take));
        if let Some(before) = continued.filter(|_| self.takes[take].began_ms.is_none()) {
            self.takes[take].began_ms = Some(self.began_after_ms(take, before));
        }
        if let Some(kin) = kin.filter(|&it| self.takes[it].extent == Some(Extent::Visit)) {
            self.share_deletion(take, kin);
        }
        let own = self.new_tag(take);
        let joined = kin.or_else(|| self.companion(take)).and_then(|it| self.takes[it].visit);
        let tag = match joined {
            Some(joined) if self.is_old(take) => VisitTag { id: joined.id, ..own },
            joined => joined.unwrap_or(own),
        };
        self.takes[take].visit = Some(tag);
        self.visit_ids.insert(tag.id);
        if self.is_old(take) && (joined.is_none() || self.migrated.contains_key(&tag.id)) {
            self.name_by_lowest(take, tag.id, own.id);
        }
    }

    /// When a take began that continues the one `before`. Other parts of its backlog may lie between the two.
    fn began_after_ms(&self, take: usize, before: usize) -> u64 {
        let (own, before) = (&self.takes[take], &self.takes[before]);
        let (end_ms, frames) = (before.captured_ms().end, before.settled.max(before.saved.end()));
        let is_timed =
            own.stream.is_some() && own.stream == before.stream && before.stream_ms.is_some();
        let later_ms = own
            .stream_ms
            .filter(|_| is_timed)
            .map(|it| it as f64 - 1000.0 * before.stream_time_s(frames));
        let filmed_ms = later_ms.filter(|&it| it >= 0.0).map(|later_ms| {
            before.filmed_ms(f64::from(frames) / before.take.fps).saturating_add(later_ms as u64)
        });
        // The times of another connection are months later, and those of a file may be ahead of the clock.
        filmed_ms.filter(|&it| it <= self.circumstances.now_ms).map_or(end_ms, |it| it.max(end_ms))
    }

    /// Gives a take the tombstone of its stream. Its camera needs its date too, to find what it has filmed later.
    fn share_deletion(&mut self, take: usize, kin: usize) {
        let Manifest { deleted_ms, began_ms, take: Take { id, .. }, .. } = self.takes[kin];
        let own = &mut self.takes[take];
        own.delete(Extent::Visit);
        own.deleted_ms = deleted_ms;
        // A take from a spool has no age, but the other shows how wrong its camera's clock is.
        let corrected = || began_ms?.checked_add(own.take.id.0)?.checked_sub(id.0);
        own.began_ms = own.began_ms.or_else(corrected);
    }

    /// Earlier releases gave a recording the lowest of its takes' numbers.
    fn name_by_lowest(&mut self, take: usize, id: u64, own_id: u64) {
        let (mut members, lowest) = (self.migrated.remove(&id).unwrap_or_default(), id.min(own_id));
        members.push(take);
        for &member in members.iter().filter(|_| lowest != id) {
            self.takes[member].visit.iter_mut().for_each(|tag| tag.id = lowest);
        }
        self.visit_ids.insert(lowest);
        self.migrated.insert(lowest, members);
    }

    /// The tag of a visit that begins with this take.
    fn new_tag(&self, take: usize) -> VisitTag {
        let (manifest, Circumstances { terms, cluster, foreign, now_ms, ages }) =
            (&self.takes[take], self.circumstances);
        let id = (manifest.take.id.0..).find(|id| !self.visit_ids.contains(id));
        // A date that has yet to come is from a wrong clock, and says nothing against a live camera.
        let is_in_term = terms.began_ms() <= manifest.captured_ms().start
            || terms.began_ms() > *now_ms && ages.contains_key(&manifest.key());
        // A note's take ends when it is written, and begins at a date by some camera's clock.
        let Range { start, end } = manifest.captured_ms();
        let made_ms = if manifest.call.is_notebook() { end } else { start };
        // A take can be placed long after it began, and its call may have been made meanwhile.
        let is_of_call = made_ms / 1000 >= terms.created_s
            || ages.get(&manifest.key()).is_some_and(|&age| age < JUST_BEGUN);
        // An upload is of the call that it is sent to, and of none of its terms.
        let is_upload = manifest.source_visit.is_some();
        let is_foreign = foreign.contains(&manifest.take.id);
        VisitTag {
            id: id.unwrap_or_default(),
            // Without a term no later take joins it, and its owner's tag wins when manifests merge.
            term: (is_in_term && !is_foreign && !is_upload).then(|| terms.present()),
            cluster: if is_foreign { Some(VisitTag::OTHER_CLUSTER) } else { *cluster },
            call_made_s: if is_of_call || is_upload { terms.created_s } else { 0 },
        }
    }

    /// Whether a take has a fate that the rest of its stream shares. What outlasts an expiry begins anew.
    fn is_bond(&self, take: usize) -> bool {
        match self.takes[take].extent {
            Some(Extent::Visit) => true,
            Some(Extent::Known { .. }) => false,
            Some(Extent::Take) | None => self.takes[take].visit.is_some(),
        }
    }

    /// A take of the same stream whose fate this one shares. One that shows the stream to be deleted goes first.
    fn kin(&self, take: usize) -> Option<usize> {
        let Some(stream) = self.takes[take].stream else { return self.kin_by_links(take) };
        let of_stream = (0..self.takes.len()).filter(|&it| self.takes[it].stream == Some(stream));
        let weight =
            |&it: &usize| (self.takes[it].extent == Some(Extent::Visit), !self.takes[it].deleted);
        of_stream.filter(|&it| it != take && self.is_bond(it)).max_by_key(weight)
    }

    /// The same for a take of an earlier release, which names other takes in place of a stream.
    fn kin_by_links(&self, take: usize) -> Option<usize> {
        let is_bond = |&it: &usize| self.is_bond(it);
        let own = &self.takes[take];
        let names = |it: usize, number| self.takes[it].earlier_in_stream().any(|it| it == number);
        let has_begun_anew = || self.takes.iter().any(|it| it.deleted && it.take.id == own.take.id);
        let later = self.by_rank.range((own.order(), 0)..).map(|&(_, it)| it);
        let mut sequels = later.filter(|&it| names(it, own.take.id));
        let sequel =
            || sequels.find(is_bond).filter(|&it| !self.takes[it].deleted || !has_begun_anew());
        let continued = self.continued(take).or_else(|| self.numbered(own.first_of_stream?));
        let is_sibling = |&it: &usize| {
            !self.takes[it].deleted && own.earlier_in_stream().any(|number| names(it, number))
        };
        let sibling = || self.by_rank.iter().rev().map(|&(_, it)| it).find(is_sibling);
        continued.filter(is_bond).or_else(sequel).or_else(sibling)
    }

    /// A take of another stream whose visit this one joins.
    fn companion(&self, take: usize) -> Option<usize> {
        let Some(source) = self.takes[take].source_visit else { return self.neighbour(take) };
        let is_kept = |it: &Manifest| it.visit.is_some() && !it.deleted;
        self.takes.iter().position(|it| it.source_visit == Some(source) && is_kept(it))
    }

    /// The take just before or after this one, if no end, deletion or long pause lies between them.
    fn neighbour(&self, take: usize) -> Option<usize> {
        // Each note is a visit by itself, so that it expires by its own age.
        if self.takes[take].call.is_notebook() {
            return None;
        }
        let own = (self.takes[take].order(), take);
        let earlier = self.by_rank.range(..own).rev().map(|&(_, it)| it);
        let later = self.by_rank.range(own..).map(|&(_, it)| it);
        self.first_if_joined(take, earlier, |other| self.is_near(other, take))
            .or_else(|| self.first_if_joined(take, later, |other| self.is_near(take, other)))
    }

    fn first_if_joined(
        &self,
        take: usize,
        others: impl Iterator<Item = usize> + Clone,
        is_near: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let first = others.clone().next()?;
        let (own, other) = (&self.takes[take], &self.takes[first]);
        let is_in_same_term = if self.is_old(take) {
            let [one, two] = [own, other].map(|it| it.captured_ms().start);
            let between = one.min(two)..one.max(two);
            !self.circumstances.terms.ends_ms.iter().any(|end_ms| between.contains(end_ms))
        } else {
            let (tag, terms) = (other.visit?, &self.circumstances.terms);
            (tag.term, tag.call_made_s) == (Some(terms.present()), self.new_tag(take).call_made_s)
                && (other.order() <= own.order() || self.new_tag(take).term.is_some())
        };
        // A short take may lie within a long one.
        let mut of_visit = others.take_while(|&it| self.takes[it].visit_id() == other.visit_id());
        (!other.deleted && is_in_same_term && of_visit.any(is_near)).then_some(first)
    }

    /// Whether the pause between two takes is short. The relays' clocks and the cameras' are asked, since
    /// either may be wrong. One must call it short, and neither long.
    fn is_near(&self, earlier: usize, later: usize) -> bool {
        let is_short = |[one, two]: [Range<u64>; 2], skew_ms: u64| {
            let has_gone_back = two.start.saturating_add(skew_ms) < one.start;
            (!has_gone_back).then(|| two.start <= one.end.saturating_add(MAX_PAUSE_MS))
        };
        let both = [earlier, later];
        let by_relays = is_short(both.map(|it| self.takes[it].captured_ms()), MAX_PAUSE_MS);
        if both.iter().all(|&it| self.is_old(it)) {
            return by_relays == Some(true);
        }
        let by_relays =
            by_relays.filter(|_| both.iter().all(|&it| self.takes[it].began_ms.is_some()));
        let verdicts = [by_relays, is_short(both.map(|it| self.by_own_clock(it)), 0)];
        verdicts.contains(&Some(true)) && !verdicts.contains(&Some(false))
    }

    /// When a take's frames were captured, by its camera's clock.
    fn by_own_clock(&self, take: usize) -> Range<u64> {
        let (mut first, mut lead_ms) = (take, 0u64);
        while let Some((before, _)) = self.rest_step(first) {
            (first, lead_ms) = (before, lead_ms.saturating_add(self.takes[before].length_ms()));
        }
        let start = self.takes[first].take.id.0.saturating_add(lead_ms);
        start..start.saturating_add(self.takes[take].length_ms())
    }
}
