//! Turns the takes of a fetched recording into those of a camera, and leaves each in a spool.
//!
//! From there they are saved as any other, so nothing but frames passes from one cluster to another.

use anyhow::{Context, ensure};
use panorelay_client::camera::{FrameInfo, SpoolRequest, TakeState};
use panorelay_proto::recording::{
    CameraId, FrameSet, LevelRun, Manifest, RecordedFrame, Roots, StreamId, TakeSecret,
};
use panorelay_proto::unit::TakeId;

use crate::config::Config;
use crate::spool::{CallSpool, Destination};

/// A take's number is its date, unless relays have dated it so much later.
const MAX_CLOCK_LAG_MS: u64 = 60_000;

/// A fetched take that waits in a spool.
pub struct SpooledTake {
    /// The camera as which it will be saved; none if it has no frames.
    pub camera: Option<CameraId>,
    /// The frames that its manifest calls saved, and that the file lacks or that follow too closely on a gap.
    pub lacking: FrameSet,
}

/// The date that a fetched take is given, in milliseconds since 1970. `before` is the take that came before it in the
/// file, with its date.
///
/// A recording is dated by the number of its first take, unless that camera's clock was behind, which would have it
/// expire early. A later take's number may have been counted on from that.
pub fn date_fetched(source: &Manifest, before: Option<&(Manifest, u64)>) -> u64 {
    let dated = before
        .filter(|(it, _)| is_same_recording(it, source))
        .and_then(|(it, date_ms)| date_ms.checked_add(source.began_ms?)?.checked_sub(it.began_ms?));
    let number = source.take.id.0;
    let by_relays = source.began_ms.filter(|&it| it.saturating_sub(number) > MAX_CLOCK_LAG_MS);
    dated.or(by_relays).unwrap_or(number)
}

fn is_same_recording(one: &Manifest, other: &Manifest) -> bool {
    one.call == other.call && one.visit_id().is_some() && one.visit_id() == other.visit_id()
}

/// What a fetched take is imported beside.
pub struct Surroundings<'a> {
    /// As for [`date_fetched`].
    pub before: Option<&'a (Manifest, u64)>,
    /// Gives the take that follows it in the file, once all of its frames have been read.
    pub next: &'a dyn Fn() -> Option<Manifest>,
    /// The takes that the call has already.
    pub present: &'a [Manifest],
}

/// Whether the call has some of a source's recording from a release that dated an import by its day. The rest must then be
/// imported likewise, or that would suddenly be old.
fn is_undated(source: &Manifest, before: Option<&Manifest>, present: &[Manifest]) -> bool {
    let before = before.filter(|it| is_same_recording(it, source)).map(|it| it.take.id);
    let is_own = |it: &&Manifest| it.take.id == source.take.id || Some(it.take.id) == before;
    present.iter().filter(is_own).any(|it| it.source_visit.is_none())
}

/// Puts one fetched take into the spool of a call.
///
/// Each frame comes with whether it can be decoded. One that cannot is saved only if the chains of others need it.
///
/// The take's new name follows from what it holds, so that a second import finishes the first and adds nothing.
pub fn spool_fetched(
    config: &Config,
    source: &Manifest,
    around: &Surroundings,
    frames: impl Iterator<Item = anyhow::Result<(RecordedFrame, bool)>>,
) -> anyhow::Result<SpooledTake> {
    let next = || (around.next)().filter(|it| is_same_recording(it, source)).map(|it| it.take.id);
    spool(config, source, (|first: &_| begin(config, source, around, first), next), frames)
}

/// Writes a whole take. `begin` gives its state, from its first frame, and `next` then the next take of its recording.
pub(crate) fn spool(
    config: &Config,
    source: &Manifest,
    (begin, next): (impl Fn(&RecordedFrame) -> Box<TakeState>, impl Fn() -> Option<TakeId>),
    frames: impl Iterator<Item = anyhow::Result<(RecordedFrame, bool)>>,
) -> anyhow::Result<SpooledTake> {
    let folder = config.saving.spool.clone().context("an import needs a spool")?;
    let destination = Destination::new(&config.entries, &config.token);
    let mut spool = CallSpool::new(folder, &config.call, destination).for_backlog(Vec::new());
    let mut state: Option<Box<TakeState>> = None;
    let (mut roots, mut present) = (Roots::default(), FrameSet::default());
    let mut decodable = FrameSet::default();
    let mut run: Option<LevelRun> = None;
    for whole in frames {
        let (whole, is_decodable) = whole?;
        let frame = whole.frame;
        ensure!(
            frame >= present.end() && whole.is_whole(&source.take),
            "frame {frame} of {} is out of order, or is not whole",
            source.key()
        );
        let is_first = state.is_none();
        let state = state.get_or_insert_with(|| begin(&whole));
        if is_first {
            checkpoint(&mut spool, state, &present);
        }
        // After a gap the run may have begun in that. Recorders would wait in vain for chains from before its start.
        let carried_end = whole.split().0.iter().map(|it| it.header.frame + 1).max();
        let start = present.end().max(carried_end.unwrap_or(0));
        let next = LevelRun { start, level: whole.level() };
        let run = run.insert(run.filter(|it| it.level == next.level).unwrap_or(next));
        let info = FrameInfo::of(&whole, *run, roots.add(&whole, *run));
        // Relays save a frame only with all others since its chains began, even those that these step over.
        let is_savable = is_decodable && present.covers(&(info.needs_from..frame).into());
        spool.serve(&state.manifest.key(), SpoolRequest::Write(info, whole));
        ensure!(spool.problems.is_empty(), spool.problems.join("; "));
        present.insert(frame);
        if is_savable {
            decodable.insert(frame);
        }
    }
    if let Some(state) = state.take_if(|_| decodable.is_empty()) {
        spool.serve(&state.manifest.key(), SpoolRequest::Remove);
    }
    if let Some(state) = &mut state {
        (state.end, state.unsaved) = (present.end(), decodable.clone());
        state.manifest.next_upload = next();
        if state.manifest.is_upload && !source.is_ended_by_camera() {
            state.manifest.presumed_end = Some(state.end);
        }
        checkpoint(&mut spool, state, &present);
        ensure!(spool.problems.is_empty(), spool.problems.join("; "));
    }
    let camera = state.and_then(|state| state.manifest.camera);
    Ok(SpooledTake { camera, lacking: source.saved.without(&decodable) })
}

fn checkpoint(spool: &mut CallSpool, state: &TakeState, needed: &FrameSet) {
    let (key, state) = (state.manifest.key(), Box::new(state.clone()));
    spool.serve(&key, SpoolRequest::Checkpoint { state, needed: needed.clone(), sync: false });
}

/// The state of a take that keeps the source's number, and states its date and the source's visit.
fn begin(
    config: &Config,
    source: &Manifest,
    &Surroundings { before, present, .. }: &Surroundings,
    first: &RecordedFrame,
) -> Box<TakeState> {
    // Only those who have the file know a frame's digest, so no other camera can add to the take.
    let name = format!("{} {} {:?}", source.key(), source.saved, first.digest());
    let secret = TakeSecret::new(name.as_bytes());
    let stream = source.stream.map_or_else(|| source.key().to_string(), |it| it.to_string());
    let visit = source.visit.map(|it| format!(" of {} {} {:?}", source.call, it.id, it.cluster));
    let is_dated = !is_undated(source, before.map(|it| &it.0), present);
    let visit = visit.filter(|_| is_dated);
    let (began_ms, before) = (date_fetched(source, before), before.map(|it| &it.0));
    let name_of = |what: String| StreamId::new(format!("import of {what}").as_bytes());
    let manifest = Manifest {
        is_upload: true,
        is_end_confirmed: source.is_end_confirmed && source.is_closed(),
        // The source's stream may have been deleted in this very cluster.
        stream: Some(name_of(format!("{stream}{}", visit.as_deref().unwrap_or_default()))),
        source_visit: visit.map(name_of),
        began_ms: is_dated.then_some(began_ms),
        stream_ms: source.stream_ms,
        stream_leap: source.stream_leap,
        stalls: source.stalls.clone(),
        continues: before.filter(|it| is_same_recording(it, source)).map(|it| it.take.id),
        follows: before.map(|it| it.take.id),
        span_ms: Some(source.length_ms()),
        ..Manifest::new(config.call.clone(), source.take.clone())
    };
    new_state(manifest, secret)
}

pub(crate) fn new_state(manifest: Manifest, secret: TakeSecret) -> Box<TakeState> {
    Box::new(TakeState {
        manifest: Manifest { camera: Some(CameraId::of(Some(secret), "")), ..manifest },
        secret,
        ticket: None,
        cluster: Vec::new(),
        end: 0,
        unsaved: FrameSet::default(),
        unconfirmed: Vec::new(),
        filming: Default::default(),
        unconfirmed_by_level: Default::default(),
    })
}

#[cfg(test)]
mod tests {
    use panorelay_proto::take::Take;

    use super::*;

    #[test]
    fn a_take_whose_cameras_clock_was_behind_is_dated_as_its_relays_had_it() {
        let take = Take { id: TakeId(1_000_000), ..panorelay_proto::sample::take() };
        let source = Manifest::new("hall".parse().unwrap(), take);
        let date_ms = |began_ms| date_fetched(&Manifest { began_ms, ..source.clone() }, None);
        assert_eq!([None, Some(7), Some(1_000_300)].map(date_ms), [1_000_000; 3]);
        assert_eq!(date_ms(Some(9_000_000)), 9_000_000);
    }
}
