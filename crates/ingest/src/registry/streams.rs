//! The names and the logs of the streams that an ingest has.
//!
//! A stream is one accepted input of a camera. Its connections share a name for as long as its call would wait
//! for the next, and each has a log of its own.

use std::io;
use std::sync::{Arc, Weak};

use panorelay_media::{LogSetup, Optics, StreamLog};
use panorelay_node::clock;
use panorelay_proto::call::CallName;
use panorelay_proto::recording::StreamId;
use panorelay_publisher::{Destination, new_stream_id, new_take_id};

use super::{Named, Refusal, Registry, State};
use crate::closer::{Closer, Verdict};
use crate::connection::DELETED;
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
        let named = &mut self.state.lock().named;
        let patience = clock::duration(params().reconnect_timeout);
        named.retain(|_, it| it.camera.silence() < patience || !it.camera.has_ended());
        let last = named.remove(&admission.key.call).filter(|it| {
            it.salt == admission.key.salt
                && it.camera.silence() < patience
                && it.earlier < MAX_CONNECTIONS
        });
        let (stream, earlier) =
            last.map_or_else(|| (new_stream_id(), 0), |it| (it.stream, it.earlier + 1));
        let next = Named { stream, salt: admission.key.salt, camera: camera.clone(), earlier };
        named.insert(admission.key.call.clone(), next);
        LogSetup {
            stream: Some(stream),
            offset_s: f64::from(earlier) * CONNECTION_STRIDE_S,
            ..setup
        }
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
        let mut state = self.state.lock();
        let of_stream =
            |log: &Weak<StreamLog>| log.upgrade().filter(|it| it.setup().stream == Some(stream));
        let tiled =
            state.tiled.iter().filter_map(|it| Some((of_stream(&it.log)?, it.closer.clone())));
        let tiled = Vec::from_iter(tiled);
        for route in state.routes.iter_mut().filter(|it| it.call == *call) {
            match of_stream(&route.log) {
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
            closer.judge(Verdict::Deleted(stream));
            closer.close(DELETED);
        }
        state.named.retain(|_, it| it.stream != stream || !it.camera.has_ended());
        let pending = state.calls.running.get_mut(call).map(|it| &mut it.pending);
        pending
            .into_iter()
            .for_each(|it| it.retain(|it| it.closer.verdict() != Verdict::Deleted(stream)));
    }

    /// Whether that has happened to the stream on a camera's connection since this was last asked.
    pub fn take_erasure(&self, camera: &Closer) -> bool {
        let routes = &mut self.state.lock().routes;
        routes.iter_mut().any(|it| it.closer == *camera && std::mem::take(&mut it.is_erased))
    }
}
