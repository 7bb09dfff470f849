//! The names and the logs of the streams that an ingest has.
//!
//! A stream is one accepted input of a camera. Its connections share a name for as long as its call would wait
//! for the next and is not ended, and each has a log of its own.

use std::io;
use std::sync::{Arc, Weak};

use panorelay_media::{LogSetup, Optics, StreamLog};
use panorelay_node::clock;
use panorelay_proto::call::CallName;
use panorelay_proto::recording::StreamId;
use panorelay_publisher::{Destination, new_stream_id, new_take_id};

use super::{Named, Refusal, Registry, State};
use crate::closer::{Closer, Verdict};
use crate::connection::{DELETED, ENDED};
use crate::key::Admission;
use crate::params::params;

/// How far apart the times of a stream's connections are put, which is longer than any of them lasts.
const CONNECTION_STRIDE_S: f64 = 1e7;
/// A camera that reconnects more often than this begins a new stream, so that its times stay exact.
const MAX_CONNECTIONS: u32 = 10_000;

impl State {
    /// Has the next connection of a call begin a new stream.
    pub(super) fn end_stream(&mut self, call: &CallName) {
        self.named.remove(call);
    }
}

impl Registry {
    /// How the stream on a camera's new connection is recorded. It goes on with the call's last, if that has only
    /// just fallen silent.
    pub fn name_stream(&self, admission: &Admission, camera: &Closer) -> LogSetup {
        let setup = LogSetup {
            first_take: new_take_id(),
            max_width: self.max_width(&admission.key.call),
            ..LogSetup::default().with(self.optics(&admission.key.call))
        };
        if !admission.records() {
            return setup;
        }
        let admitted_as = (admission.key.salt, (self.config.terms)(&admission.key.call).term);
        let named = &mut self.state.lock().named;
        let patience = clock::duration(params().reconnect_timeout);
        named.retain(|_, it| it.camera.silence() < patience || !it.camera.has_ended());
        let mut last = named.remove(&admission.key.call);
        last.iter_mut().for_each(|it| it.recent.retain(|it| it.silence() < patience));
        let last = last.filter(|it| {
            it.admitted_as == admitted_as
                && !it.recent.is_empty()
                && it.camera.reason().as_deref() != Some(ENDED)
                && it.earlier < MAX_CONNECTIONS
        });
        let (stream, earlier, mut recent) = last.map_or_else(
            || (new_stream_id(), 0, Vec::new()),
            |it| (it.stream, it.earlier + 1, it.recent),
        );
        recent.push(camera.clone());
        let next = Named { stream, admitted_as, recent, camera: camera.clone(), earlier };
        named.insert(admission.key.call.clone(), next);
        LogSetup {
            stream: Some(stream),
            offset_s: f64::from(earlier) * CONNECTION_STRIDE_S,
            ..setup
        }
    }

    /// Notes that a camera's connection has been refused, so that it keeps no stream going.
    pub fn forget_connection(&self, camera: &Closer) {
        let named = &mut self.state.lock().named;
        named.values_mut().for_each(|it| it.recent.retain(|it| it != camera));
    }

    /// What this ingest and a call's owner say of its camera's pictures.
    pub fn optics(&self, call: &CallName) -> Optics {
        let mut optics = self.config.tiling.optics;
        optics.is_equirectangular |= (self.config.terms)(call).is_equirectangular;
        optics
    }

    /// Notes the name that the stream on a camera's connection has by now.
    pub fn note_stream(&self, camera: &Closer, log: &StreamLog) {
        let stream = log.setup().stream;
        if let Some(named) = self.state.lock().named.values_mut().find(|it| it.camera == *camera) {
            named.stream = stream.unwrap_or(named.stream);
        }
    }

    /// Whether a key that is shown now may have been withdrawn without this ingest's knowing.
    pub fn is_unchecked(&self) -> bool {
        !self.config.keys.calls().is_whole()
    }

    /// Begins the log of a connection, in the spool if that is recorded.
    pub fn open_log(
        &self,
        admission: &Admission,
        setup: LogSetup,
        is_unchecked: bool,
    ) -> Result<Arc<StreamLog>, Refusal> {
        let key = is_unchecked.then(|| admission.text().into());
        let folder = admission.records().then(|| self.open_folder(&admission.key.call, setup, key));
        folder
            .flatten()
            .unwrap_or_else(|| Ok(StreamLog::in_memory(setup)))
            .map_err(|_| Refusal::Busy)
    }

    /// Begins a log in the spool, if there is one.
    pub fn open_folder(
        &self,
        call: &CallName,
        setup: LogSetup,
        unchecked_key: Option<String>,
    ) -> Option<io::Result<Arc<StreamLog>>> {
        let destination = Destination::new(&self.config.entries, "");
        Some(self.config.saving.spool.as_ref()?.log_stream(call, destination, setup, unchecked_key))
    }

    /// Erases all logs of a stream whose recording has been deleted. A camera that is still sending it begins a
    /// new one.
    pub fn erase_stream(&self, call: &CallName, stream: StreamId) {
        self.erase(call, stream, Verdict::Deleted(stream));
    }

    /// Erases all logs of a stream that was accepted after its call had been ended, and cuts its camera off.
    pub fn refuse_stream(&self, call: &CallName, stream: StreamId) {
        self.erase(call, stream, Verdict::TooLate(stream));
    }

    fn erase(&self, call: &CallName, stream: StreamId, verdict: Verdict) {
        let is_ended = verdict == Verdict::TooLate(stream);
        let mut state = self.state.lock();
        let of_stream =
            |log: &Weak<StreamLog>| log.upgrade().filter(|it| it.setup().stream == Some(stream));
        let tiled =
            state.tiled.iter().filter_map(|it| Some((of_stream(&it.log)?, it.closer.clone())));
        let tiled = Vec::from_iter(tiled);
        for route in state.routes.iter_mut().filter(|it| it.call == *call) {
            match of_stream(&route.log) {
                Some(log) if is_ended => {
                    route.is_ended = true;
                    route.closer.close(ENDED);
                    log.discard();
                }
                Some(log) if route.closer.is_closed() || log.has_ended() => log.discard(),
                Some(log) => {
                    log.begin_anew(new_stream_id(), new_take_id());
                    route.is_erased = true;
                }
                None => {}
            }
        }
        for (log, closer) in &tiled {
            if log.setup().stream == Some(stream) {
                log.discard();
            }
            closer.judge(verdict);
            closer.close(if is_ended { ENDED } else { DELETED });
        }
        state.named.retain(|_, it| it.stream != stream || !it.camera.has_ended());
        let pending = state.calls.running.get_mut(call).map(|it| &mut it.pending);
        pending.into_iter().for_each(|it| it.retain(|it| it.closer.verdict() != verdict));
    }

    /// Whether that has happened to the stream on a camera's connection since this was last asked.
    pub fn take_erasure(&self, camera: &Closer) -> bool {
        let routes = &mut self.state.lock().routes;
        routes.iter_mut().any(|it| it.closer == *camera && std::mem::take(&mut it.is_erased))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering};

    use panorelay_publisher::Report;

    use super::*;
    use crate::{CallTerms, testing};

    #[tokio::test]
    async fn a_stream_goes_on_only_within_its_term_and_not_through_refused_connections() {
        let term = Arc::new(AtomicU64::new(0));
        let present = term.clone();
        let (mut registry, key) = testing::registry();
        Arc::get_mut(&mut registry).unwrap().config.terms = Box::new(move |_| CallTerms {
            term: present.load(Ordering::Relaxed),
            ..CallTerms::default()
        });
        let mut admission = registry.check_key(&key).unwrap();
        admission.key.record = true;
        let dial = || {
            let camera = Closer::new(Weak::new());
            (registry.name_stream(&admission, &camera).stream.unwrap(), camera)
        };
        let ends: [&dyn Fn(&Closer); 4] = [
            &|_| term.store(1, Ordering::Relaxed),
            &|_| registry.report(&admission.key.call, Report::Ended),
            &|camera| camera.close(ENDED),
            &|camera| registry.forget_connection(camera),
        ];
        for end in ends {
            registry.end(&admission.key.call);
            let (stream, first) = dial();
            let (same, second) = dial();
            registry.forget_connection(&first);
            end(&second);
            assert!(same == stream && dial().0 != stream);
        }
    }
}
