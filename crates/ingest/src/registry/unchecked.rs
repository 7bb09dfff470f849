//! Connections that come while an ingest has no copy of the cluster's calls. Their keys may have been
//! replaced, and their takes would then put out the rightful camera, or join its recording.

use std::sync::Arc;
use std::{mem, thread};

use panorelay_proto::call::CallName;

use super::Registry;
use crate::connection::{CANNOT_CHECK, WITHDRAWN};
use crate::key::Admission;
use crate::stall::LOOK_EVERY;

impl Registry {
    /// Waits until the ingest has the calls or the call is stopped. It then lets go of the unchecked
    /// connections whose keys it has not found good. What they have brought stays in the spool.
    pub fn await_check(self: &Arc<Self>, call: &CallName) {
        while !self.config.keys.calls().is_whole() && self.stop_of(call).is_none() {
            if self.is_draining() && self.has_lost_camera(call) {
                break;
            }
            thread::sleep(LOOK_EVERY);
        }
        let calls = &mut *self.calls();
        let Some(running) = calls.running.get_mut(call) else { return };
        for mut connection in mem::take(&mut running.pending) {
            if !mem::take(&mut connection.is_unchecked) || self.upholds(connection.admission.text())
            {
                running.pending.push_back(connection);
                continue;
            }
            let why = if self.config.keys.calls().is_whole() { WITHDRAWN } else { CANNOT_CHECK };
            tracing::warn!(%call, why, "stream given up");
            connection.closer.close(why);
            calls.status.calls.entry(call.clone()).or_default().problem = Some(why.into());
            *calls.status.refusals.entry("key").or_default() += 1;
            if connection.admission.records() {
                self.skip(connection);
            }
        }
    }

    fn has_lost_camera(&self, call: &CallName) -> bool {
        self.calls().running.get(call).is_none_or(|it| it.closer.has_ended())
    }

    /// Whether the key of an unchecked connection has turned out to be good, and its call is open.
    pub fn upholds(&self, key: &str) -> bool {
        self.upheld_at(key, u64::MAX)
    }

    /// The same for a stream that is only to be recorded, whose call may have been ended after its last input.
    pub fn upheld_at(&self, key: &str, last_input_ms: u64) -> bool {
        self.config.keys.calls().is_whole()
            && Admission::stands(key, &*self.config.keys, &self.config.terms, last_input_ms)
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::sync::atomic::{AtomicU64, Ordering};
    use std::time::{Duration, Instant};

    use panorelay_proto::recording::RecordMode;
    use panorelay_publisher::{Spool, encode_backlogs};

    use super::*;
    use crate::connection::Writer;
    use crate::pool::route;
    use crate::registry::Protocol;
    use crate::{CallTerms, testing};

    /// An ingest without the calls, to which a recorded camera has connected.
    struct Case {
        registry: Arc<Registry>,
        call: CallName,
        salt: Arc<AtomicU64>,
        /// When the call was ended, or 0.
        ended_ms: Arc<AtomicU64>,
        spool: Spool,
        _folder: tempfile::TempDir,
    }

    impl Case {
        fn new() -> (Self, Writer) {
            let (mut registry, key) = testing::registry();
            let (folder, salt) = (tempfile::TempDir::new().unwrap(), Arc::new(AtomicU64::new(0)));
            let (spool, known) =
                (Spool::open(folder.path().into(), u64::MAX).unwrap(), salt.clone());
            let mut key = registry.check_key(&key).unwrap().key;
            key.record = true;
            let config = &mut Arc::get_mut(&mut registry).unwrap().config;
            config.saving.spool = Some(spool.clone());
            let ended_ms = Arc::new(AtomicU64::new(0));
            let closure = ended_ms.clone();
            config.terms = Box::new(move |_| CallTerms {
                is_open: closure.load(Ordering::SeqCst) == 0,
                ended_ms: Some(closure.load(Ordering::SeqCst)),
                salts: vec![known.load(Ordering::SeqCst)],
                ..CallTerms::default()
            });
            config.keys.calls().set_whole(false);
            let (text, peer) = (key.sign(&*config.keys), ([127, 0, 0, 1], 1).into());
            let camera = route::admit(&registry, &text, Protocol::Rtmp, peer).unwrap();
            (Self { registry, call: key.call, salt, ended_ms, spool, _folder: folder }, camera)
        }

        fn learn(&self, is_replaced: bool) {
            self.salt.store(is_replaced.into(), Ordering::SeqCst);
            self.registry.config.keys.calls().set_whole(true);
        }

        fn goes_live(&self) -> bool {
            self.registry.await_check(&self.call);
            self.registry.next_connection(&self.call, Duration::ZERO).is_some()
        }

        fn records_backlog(&self) -> bool {
            self.spool.check_keys(&self.call, |key, at_ms| self.registry.upheld_at(key, at_ms));
            encode_backlogs(&crate::call::config(&self.registry, &self.call, RecordMode::Off))
                .unwrap()
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn only_a_key_that_turns_out_to_be_good_goes_live() {
        for is_replaced in [false, true] {
            let (case, camera) = Case::new();
            case.learn(is_replaced);
            assert_eq!(case.goes_live(), !is_replaced);
            if is_replaced {
                camera.closed().await;
            }
            assert_eq!(camera.closer.reason().as_deref(), is_replaced.then_some(WITHDRAWN));
        }
    }

    async fn drained_with_a_stream() -> Case {
        let (case, camera) = Case::new();
        let clip = "-v error -f lavfi -i testsrc2=s=768x384:r=10:d=1 -c:v libx264 -f flv -";
        camera
            .write(Command::new("ffmpeg").args(clip.split(' ')).output().unwrap().stdout.into())
            .await;
        drop(camera);
        case.registry.drain();
        assert!(!case.goes_live());
        let is_left = || {
            let log = std::fs::read_dir(case.spool.folder().join("site")).ok()?.next()?.ok()?;
            std::fs::File::open(log.path().join("stream.json")).ok()?.try_lock().ok()
        };
        let began = Instant::now();
        while is_left().is_none() {
            assert!(began.elapsed().as_secs() < 60, "the stream is not left in the spool");
            thread::sleep(LOOK_EVERY);
        }
        case
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn an_unchecked_stream_is_recorded_if_its_call_was_closed_only_after_its_last_input() {
        let now_ms = || panorelay_node::clock::wall_time().ms();
        let (before_ms, case) = (now_ms() - 1000, drained_with_a_stream().await);
        case.ended_ms.store(before_ms, Ordering::SeqCst);
        case.learn(false);
        assert!(!case.records_backlog(), "its camera has dialled a closed call");
        case.ended_ms.store(now_ms() + 1, Ordering::SeqCst);
        assert!(case.records_backlog(), "it stays in the spool");
    }

    /// A stream whose last input is dated a minute after its call's end, and which began before that.
    async fn with_an_end_in_its_middle() -> Case {
        let (case, now) = (drained_with_a_stream().await, std::time::SystemTime::now());
        let list = |folder| std::fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
        let files = list(case.spool.folder().join("site")).flat_map(list);
        for segment in files.filter(|it| it.extension().is_some_and(|it| it == "pieces")) {
            let file = std::fs::File::open(segment).unwrap();
            file.set_modified(now + Duration::from_secs(60)).unwrap();
        }
        case.ended_ms.store(panorelay_node::clock::wall_time().ms() + 1, Ordering::SeqCst);
        case.learn(false);
        case
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn an_unchecked_stream_that_went_on_after_its_calls_end_waits_for_the_operator() {
        let case = with_an_end_in_its_middle().await;
        assert!(!case.records_backlog() && case.spool.describe_unchecked(&case.call).is_some());
    }

    #[tokio::test(flavor = "multi_thread")]
    #[should_panic(expected = "its part from before the end stays in the spool")]
    async fn known_issue_an_end_in_its_middle_keeps_an_unchecked_stream_in_the_spool() {
        let case = with_an_end_in_its_middle().await;
        assert!(case.records_backlog(), "its part from before the end stays in the spool");
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_drain_leaves_the_stream_in_the_spool_and_it_is_recorded_only_with_a_good_key() {
        let case = drained_with_a_stream().await;
        assert!(!case.records_backlog());
        case.learn(true);
        assert!(!case.records_backlog() && case.spool.describe_unchecked(&case.call).is_some());
        case.learn(false);
        assert!(case.records_backlog() && case.spool.describe_unchecked(&case.call).is_none());
    }
}
