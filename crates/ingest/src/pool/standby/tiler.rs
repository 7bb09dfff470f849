//! The thread that decodes a stream as its standby, and hands the decoder to a call when it is promoted.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use panorelay_media::{Advance, Input, Push, Sequel, Source};

use super::super::wire::Live;
use crate::connection::{Closer, Connection, Content, NO_ROOM};
use crate::key::Admission;
use crate::registry::Registry;
use crate::status::Incoming;

/// A standby is warm while it is no further behind its camera than a live tiler may be.
const WARM_S: f64 = 2.0;
/// One that is further behind than this is quicker to begin again.
const MAX_BEHIND_S: f64 = 30.0;
/// One that was not warm at its promotion declines if it has more than this to decode.
const MAX_COLD_S: f64 = 10.0;

/// A stream that this ingest stands by for.
pub struct Standing {
    pub registry: Arc<Registry>,
    pub admission: Admission,
    /// The front's address, and its link.
    pub front: SocketAddr,
    pub closer: Closer,
}

impl Standing {
    /// Starts the thread. Unless it takes over, it closes the link, and the front seeks another standby.
    pub fn spawn(self, stream: Sequel) -> io::Result<()> {
        let run = move || {
            let outcome = self.stand_by(stream);
            self.registry.end_standby(&self.closer);
            if let Err(why) = outcome {
                tracing::info!(call = %self.admission.key.call, "no longer standing by: {why:#}");
                self.closer.close(NO_ROOM);
            }
        };
        std::thread::Builder::new().name("standby".into()).spawn(run).map(drop)
    }

    fn stand_by(&self, stream: Sequel) -> anyhow::Result<()> {
        let log = stream.account().log().context("it has no log")?.clone();
        let mut push = Push::resume(stream)?;
        let incoming = Incoming { size: push.found().size, fps: push.found().fps };
        let fps = self.reserve(incoming, None)?;
        push.set_optics(self.registry.optics(&self.admission.key.call));
        push.set_recorded(self.admission.records());
        let mut input = push.decode(fps)?;
        tracing::info!(call = %self.admission.key.call, "standing by");
        loop {
            if let Some(note) = log.take_over() {
                // Whatever it has lost so far was not its to publish.
                input.take_losses();
                return self.take_over(serde_json::from_slice(&note)?, input, incoming.fps);
            }
            match input.advance()? {
                Advance::Ended => bail!("the stream has ended or changed"),
                Advance::Stalled if log.is_promoted() => bail!("the stream has stalled"),
                _ if input.behind_s() > MAX_BEHIND_S => bail!("it has fallen behind"),
                _ if log.is_promoted() => {
                    let is_warm = self.registry.standing_of(&self.closer) == Some(true);
                    ensure!(is_warm || input.behind_s() <= MAX_COLD_S, "it has not caught up");
                }
                _ => _ = self.reserve(Incoming { size: input.size(), ..incoming }, Some(&input))?,
            }
        }
    }

    /// Keeps its spare cores, or fails if they are needed. Returns the frame rate that it is to be tiled at.
    fn reserve(&self, incoming: Incoming, input: Option<&Input>) -> anyhow::Result<f64> {
        let is_warm = input.is_some_and(|it| it.behind_s() < WARM_S);
        let is_converted = input.is_some_and(Input::is_converted);
        let call = &self.admission.key.call;
        let fps = self.registry.stand_by(call, &self.closer, incoming, is_converted, is_warm);
        fps.context("it has no cores to spare")
    }

    fn take_over(&self, terms: Live, input: Input, camera_fps: f64) -> anyhow::Result<()> {
        let Live { key, protocol, mut offer } = terms;
        let admission = self.registry.check_key(&key)?;
        offer.is_unchecked |= self.registry.is_unchecked();
        let content = Content::Decoded(input.into(), camera_fps);
        let connection = Connection::new(admission, offer, content, self.closer.clone());
        self.registry.take_in(connection, &key, protocol, self.front)?;
        self.registry.note_takeover();
        Ok(())
    }
}
