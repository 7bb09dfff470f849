//! Frames that count as written only once they are synced.
//!
//! A stream's log lets go of a frame's input as soon as the frame is written. If that input is older than the
//! stream's last moment, a power cut before the frame's sync would leave a hole in what had long been safe.

use std::collections::BTreeMap;

use panorelay_client::camera::SpoolEvent;
use panorelay_proto::recording::Key;
use panorelay_proto::unit::Frame;

/// The frames of each take that wait for one sync.
#[derive(Default)]
pub(super) struct Unsynced(BTreeMap<Key, Vec<Frame>>);

impl Unsynced {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Keeps back the answer that a frame is written, and returns any other.
    pub fn keep_back(&mut self, key: &Key, answer: SpoolEvent) -> Option<SpoolEvent> {
        let SpoolEvent::Written(frame) = answer else { return Some(answer) };
        self.0.entry(key.clone()).or_default().push(frame);
        None
    }

    /// Syncs each take once, and returns the answers for its frames. `sync` says whether it has succeeded.
    pub fn settle(&mut self, mut sync: impl FnMut(&Key) -> bool) -> Vec<(Key, SpoolEvent)> {
        let mut answers = Vec::new();
        for (key, frames) in std::mem::take(&mut self.0) {
            let answer = if sync(&key) { SpoolEvent::Written } else { SpoolEvent::NotWritten };
            answers.extend(frames.into_iter().map(|frame| (key.clone(), answer(frame))));
        }
        answers
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::sync::Arc;

    use panorelay_client::camera::{self, SpoolRequest, Uploader};
    use panorelay_proto::recording::RecordMode;
    use panorelay_proto::sample;
    use panorelay_proto::unit::{Unit, UnitId};
    use panorelay_proto::units::Time;

    use super::super::folder::list;
    use super::super::{CallSpool, Destination, Spool};
    use super::*;

    /// What a camera asks of its spool for two frames: a checkpoint, and their writes.
    fn requests() -> (Key, [SpoolRequest; 3]) {
        let (call, take) = ("hall".parse().unwrap(), sample::take());
        let (entries, token, secret, stream) = Default::default();
        let record = RecordMode::Top;
        let config = camera::Config { entries, call, token, take, secret, record, stream };
        let mut uploader = Uploader::new(Time(0), &config);
        for frame in 0..2 {
            for id in config.take.tracks().map(|track| UnitId { track, frame }) {
                let unit = Unit::seal(config.take.id, id, None, Time(0), vec![1].into());
                uploader.push(Time(0), &Arc::new(unit));
            }
        }
        uploader.decide_all();
        let requests = Vec::from_iter(uploader.spool_requests(Time(0)).map(|it| it.1));
        (uploader.key(), requests.try_into().unwrap())
    }

    /// The answers for both frames, on a disk that writes the second and cannot sync it.
    fn answers(is_backlog: bool, is_behind: bool) -> [Vec<SpoolEvent>; 2] {
        let folder = tempfile::TempDir::new().unwrap();
        let spool = Spool::open(folder.path().into(), u64::MAX).unwrap();
        let (key, [checkpoint, first, second]) = requests();
        let takes = CallSpool::new(spool, &key.call, Destination::new(&Default::default(), ""));
        let mut takes = if is_backlog { takes.for_backlog(Vec::new()) } else { takes };
        takes.serve(&key, checkpoint);
        let mut write = |request| {
            let answer = match is_behind {
                true => takes.serve_lasting(&key, request),
                false => takes.serve(&key, request),
            };
            answer.into_iter().chain(takes.sync_written().into_iter().map(|it| it.1)).collect()
        };
        let first = write(first);
        // The segment stays open for writing, but a sync opens it by its name.
        let take = list(&folder.path().join("hall")).unwrap().pop_first().unwrap();
        fs::remove_file(take.join("0.frames")).unwrap();
        [first, write(second)]
    }

    #[test]
    fn a_frame_of_input_that_was_safe_is_written_only_once_it_is_synced() {
        use SpoolEvent::{NotWritten, Written};
        assert_eq!(answers(true, false), [[Written(0)], [NotWritten(1)]]);
        assert_eq!(answers(false, true), [[Written(0)], [NotWritten(1)]]);
        assert_eq!(answers(false, false), [[Written(0)], [Written(1)]]);
    }
}
