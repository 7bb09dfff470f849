//! Which times of a stream are taken care of, and which still have to be recorded.
//!
//! A picture is known by the time at which it is shown. A range of pictures begins and ends half a frame
//! before one, so that rounding moves none across.

use std::collections::BTreeMap;
use std::ops::Range;

use panorelay_proto::unit::TakeId;

use super::files::{MARGIN_S, Stretch};

/// Times that differ by less are the same.
const EPSILON_S: f64 = 1e-6;

/// Pictures that nothing covers. There may be none in it.
#[derive(Clone)]
pub struct Gap {
    pub pictures_s: Range<f64>,
    /// The take that it follows, if the stream had one by then.
    pub after: Option<Stretch>,
    /// Where the kept frames end from which it goes straight on, if there are such.
    pub resumes_s: Option<f64>,
}

/// How much sound is worth recording where these pictures have none, `after` a take. Within a stream that is most of
/// a frame. At its end, sound may merely outlast the pictures.
pub fn least_sound_s(pictures_s: &Range<f64>, after: Option<&Stretch>) -> f64 {
    let of_frame_s = after.filter(|_| pictures_s.end < f64::MAX).map(|it| 1.5 * it.half_frame_s());
    of_frame_s.map_or(MARGIN_S, |it| it.min(MARGIN_S))
}

impl Gap {
    /// The part of it that lies within some pictures.
    pub fn within(&self, pictures_s: Range<f64>) -> Self {
        let Range { start, end } = self.pictures_s;
        Self {
            resumes_s: self.resumes_s.filter(|_| pictures_s.start < start + EPSILON_S),
            pictures_s: start.max(pictures_s.start)..end.min(pictures_s.end),
            after: self.after.clone(),
        }
    }
}

/// What takes have kept of a stream, and what else needs no recording from its log.
#[derive(Clone, Default)]
pub struct Coverage {
    pub stretches: BTreeMap<TakeId, Stretch>,
    /// The pictures that are saved by other takes, are another log's, or are deleted. None while the stream's
    /// first take has been given its start, so that nothing before that take can be decoded.
    pub settled: Option<Vec<Range<f64>>>,
}

impl Coverage {
    /// Takes in how far a take has come, and returns its stretch.
    pub fn extend(&mut self, news: Stretch) -> &Stretch {
        let Stretch { kept_s, encoded_s, skipped_numbers, .. } = news;
        let stretch = self.stretches.entry(news.take.id).or_insert(news);
        stretch.skipped_numbers = stretch.skipped_numbers.max(skipped_numbers);
        stretch.kept_s = stretch.kept_s.max(kept_s);
        stretch.encoded_s = stretch.encoded_s.max(encoded_s);
        stretch
    }

    /// Notes that some pictures need no recording, and returns all such. From then on, any others do, even if
    /// they come before the first take.
    pub fn settle(&mut self, pictures_s: Range<f64>) -> &[Range<f64>] {
        let undecodable = self.before_first_take();
        let all = self.settled.get_or_insert_with(|| Vec::from_iter(undecodable));
        all.extend((!pictures_s.is_empty()).then_some(pictures_s));
        all.sort_by(|a, b| a.start.total_cmp(&b.start));
        all.dedup_by(|next, last| {
            let is_joined = next.start <= last.end;
            if is_joined {
                last.end = last.end.max(next.end);
            }
            is_joined
        });
        all
    }

    fn before_first_take(&self) -> Option<Range<f64>> {
        let starts_s = self.stretches.values().map(|it| it.pictures_s().start);
        Some(f64::MIN..starts_s.reduce(f64::min)?)
    }

    /// What is not covered, in order. Each take is followed by a gap, if only by an empty one.
    pub fn gaps(&self) -> Vec<Gap> {
        let settled = self.settled.clone().unwrap_or(Vec::from_iter(self.before_first_take()));
        let stretches = self.stretches.values().map(|it| (it.pictures_s(), Some(it)));
        let mut parts = Vec::from_iter(settled.into_iter().map(|it| (it, None)).chain(stretches));
        parts.sort_by(|a, b| a.0.start.total_cmp(&b.0.start));
        parts.push((f64::MAX..f64::MAX, None));
        let mut gaps = Vec::new();
        let (mut covered_s, mut after, mut follows_take) = (f64::MIN, None::<&Stretch>, false);
        // A take may begin with times that an earlier one has kept.
        let mut kept = None::<&Stretch>;
        for (pictures_s, stretch) in parts {
            // The take that comes before a gap also says how wide the frames in it are.
            let end_s = match after.zip(stretch) {
                Some((after, next)) => next.from_s - after.half_frame_s(),
                None => pictures_s.start,
            };
            if follows_take || covered_s < end_s {
                let ends_there = |it: &&Stretch| it.pictures_s().end > covered_s - EPSILON_S;
                let resumes_s = kept.filter(ends_there).map(|it| it.kept_s);
                gaps.push(Gap { pictures_s: covered_s..end_s, after: after.cloned(), resumes_s });
            }
            covered_s = covered_s.max(pictures_s.end);
            follows_take = stretch.is_some();
            after = stretch.or(after);
            let has_more = |it: &&Stretch| it.kept_s > kept.map_or(it.from_s, |it| it.kept_s);
            kept = stretch.filter(|it| it.kept_s > it.from_s).filter(has_more).or(kept);
        }
        gaps
    }
}
