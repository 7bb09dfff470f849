//! Which frames of a take go to the archive next, who uploads them, and which may then be dropped.

use std::ops::Range;

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{FrameSet, Manifest};
use panorelay_proto::unit::Frame;
use panorelay_proto::units::Time;

use crate::params::params;
use crate::takes::TakeState;

/// The oldest run of `lacking` within one finished stretch. Stretches begin at the same frames on
/// every holder, so two that upload at once write the same object.
pub(crate) fn next_stretch(
    now: Time,
    take: &TakeState,
    lacking: &FrameSet,
    is_flushing: bool,
) -> Range<Frame> {
    let manifest = take.manifest();
    let stretch = stretch_frames(manifest);
    // A take that has long stood still is archived to its end, closed or not.
    let is_still = take.is_over() || now - take.changed >= params().archive_takeover * 2.0;
    let whole_stretches = |run: Range<Frame>| {
        let end = run.end - run.end % stretch;
        FrameSet::from(run.start.div_ceil(stretch).saturating_mul(stretch).min(end)..end)
    };
    let due = if is_still || is_flushing {
        lacking.clone()
    } else {
        // Live frames are saved ahead of a backlog.
        let ahead = manifest.saved.runs().filter(|run| run.start > manifest.settled);
        let finished = std::iter::once(0..manifest.settled).chain(ahead).map(whole_stretches);
        finished.map(|it| it.common(lacking)).find(|it| !it.is_empty()).unwrap_or_default()
    };
    let Some(run) = due.runs().next() else { return 0..0 };
    run.start..run.end.min((run.start / stretch + 1).saturating_mul(stretch))
}

/// How many frames of a take go into one object of the archive, unless that would be too large.
pub fn stretch_frames(manifest: &Manifest) -> Frame {
    ((params().archive_stretch / manifest.take.frame_interval()).round() as Frame).max(1)
}

/// A holder's place in the order of uploading: the second home, the ingest, and then the rest.
pub(crate) fn rank(manifest: &Manifest, me: RelayId) -> usize {
    let pair = &manifest.pair.relays;
    let others = manifest.holders.iter().filter(|relay| !pair.contains(relay));
    pair.iter().rev().chain(others).position(|&relay| relay == me).unwrap_or(0)
}

/// The frames that a holder may drop: the archive has them, and all that their chains can need.
pub(crate) fn droppable(take: &TakeState, refuted: &FrameSet, is_full: bool) -> FrameSet {
    let manifest = take.manifest();
    let archived = manifest.archived.frames.without(&refuted.common(&take.held));
    let mut frames = take.held.common(&archived);
    // Unsaved frames need their ancestors on the homes, and only a holder can say where a take ends.
    if !take.is_over() || manifest.archived.ended != manifest.ended {
        let end = manifest.settled.saturating_sub(manifest.take.chain_frames() + 1);
        let end = take.session.as_ref().map_or(end, |session| end.min(session.from));
        // Whole stretches, so that each object is read back once.
        let (ahead, round_down) =
            (take.archived_ahead(), |end: Frame| end - end % stretch_frames(manifest));
        // A full disk would refuse the backlog for ever. The camera has all that later gaps need.
        let ahead = match is_full && take.has_backlog() {
            true => frames.since(manifest.settled),
            false => frames.common(&ahead.before(round_down(ahead.end()))),
        };
        frames = frames.before(round_down(end)).union(&ahead);
    }
    let mut existing = manifest.saved.clone();
    existing.add(&take.held);
    for gap in existing.without(&archived).runs() {
        frames = frames
            .without(&(gap.start..gap.end.saturating_add(manifest.take.chain_frames())).into());
    }
    frames
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_saved_stretch_beyond_a_backlog_is_uploaded() {
        let mut manifest = Manifest::new("hall".parse().unwrap(), panorelay_proto::sample::take());
        let stretch = stretch_frames(&manifest);
        let saved = FrameSet::from(2 * stretch + 1..4 * stretch + 1);
        manifest.saved = saved.clone();
        let take = TakeState::new(Time(0), manifest);
        assert_eq!(next_stretch(Time(0), &take, &saved, false), 3 * stretch..4 * stretch);
    }
}
