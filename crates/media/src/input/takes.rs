//! An input as the source of one take, which hands whatever needs another take on.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use panorelay_proto::sphere::Tile;
use panorelay_proto::units::Rate;

use super::jump_ahead::JumpAhead;
use super::open::Push;
use super::stream_log::StreamLog;
use super::take::{Input, Sequel};
use crate::sound::Sample;
use crate::{Advance, Error, Fisheye, Format, Losses, Optics, Origin, Picture, Source};

/// A source that goes on through its stream's decoders, for as long as one take can hold them.
pub struct InputTakes {
    input: Input,
    jump: JumpAhead<()>,
    /// What the input was opened with.
    fps: Option<f64>,
    optics: Optics,
    timeout: Duration,
    format: Option<Format>,
    /// Takes the input of the next take. None once one has overtaken this.
    successor: Option<Sender<Input>>,
    /// Whether it has yet to say that all its frames are only for a recording.
    starts_overtaken: bool,
    /// What its inputs have lost since that was last taken.
    losses: Losses,
}

impl InputTakes {
    /// Wraps an input that was [opened](Input::open_with_optics) with these arguments. When its take has
    /// ended or been overtaken, the receiver has the input of the next, if there is one.
    pub fn new(
        input: Input,
        fps: Option<f64>,
        optics: Optics,
        timeout: Duration,
    ) -> (Self, Receiver<Input>) {
        let (successor, next) = mpsc::channel();
        (
            Self {
                input,
                jump: JumpAhead::default(),
                fps,
                optics,
                timeout,
                format: None,
                successor: Some(successor),
                starts_overtaken: false,
                losses: Losses::default(),
            },
            next,
        )
    }

    /// Wraps the input [of a backlog](Input::of_backlog), all of which goes in one take.
    pub fn of_backlog(input: Input, optics: Optics) -> Self {
        let fps = Some(input.fps());
        let (live, _) = Self::new(input, fps, optics, Duration::MAX);
        Self { successor: None, starts_overtaken: true, ..live }
    }

    /// What starts another decoder of its stream.
    fn decoder(&self) -> impl FnOnce(Sequel) -> Result<Input, Error> + use<> {
        let (&Self { fps, optics, timeout, .. }, own_fps) = (self, self.input.fps());
        move |sequel| {
            let mut push = Push::resume(sequel)?;
            push.set_optics(optics);
            push.set_timeout(timeout);
            let kept_fps = Some(own_fps).filter(|&fps| push.fits(fps));
            let fps = fps.or(kept_fps).unwrap_or(push.found().fps);
            push.decode(fps)
        }
    }
}

impl Source for InputTakes {
    fn fps(&self) -> f64 {
        self.input.fps()
    }

    fn has_sound(&self) -> bool {
        self.input.has_sound()
    }

    fn stream_time_s(&self) -> Option<f64> {
        self.input.stream_time_s()
    }

    fn bitrate(&self) -> Option<Rate> {
        self.input.bitrate()
    }

    fn original(&self) -> Option<&crate::Original> {
        self.input.original()
    }

    fn due(&self) -> Option<Instant> {
        self.input.due()
    }

    fn fisheye(&self) -> Option<Fisheye> {
        self.input.fisheye()
    }

    fn take_wait(&mut self) -> Duration {
        self.input.take_wait()
    }

    fn take_losses(&mut self) -> Losses {
        std::mem::take(&mut self.losses)
    }

    fn prepare(&mut self, format: &Format) {
        self.input.prepare(self.format.insert(*format));
    }

    fn advance(&mut self) -> Result<Advance, Error> {
        if std::mem::take(&mut self.starts_overtaken) {
            return Ok(Advance::Overtaken);
        } else if self.successor.is_none() {
            self.input.hurry(Input::BACKLOG_FPS);
        } else if let Some((mut live, ())) = self.jump.take(&self.input) {
            live.overtake(&mut self.input);
            self.successor.take().inspect(|successor| drop(successor.send(live)));
            return Ok(Advance::Overtaken);
        } else if !self.jump.is_under_way()
            && let Some(edge) = self.input.live_edge()
        {
            let decode = self.decoder();
            self.jump.start(edge, |edge| Some((decode(edge).ok()?, ())));
        }
        let advance = self.input.advance();
        self.losses += self.input.take_losses();
        let advance = advance?;
        if advance != Advance::Ended {
            return Ok(advance);
        }
        self.jump.abandon();
        let rest = self.input.rest().map(Ok);
        let next = rest.or_else(|| self.input.sequel().map(self.decoder()));
        match (next.transpose()?, &self.successor) {
            (Some(next), Some(successor)) if !next.can_follow(&self.input) => {
                drop(successor.send(next))
            }
            (Some(next), _) => {
                self.input = next;
                self.format.inspect(|format| self.input.prepare(format));
                return self.advance();
            }
            (None, _) => {}
        }
        Ok(Advance::Ended)
    }

    fn paint(&self, tile: Tile, picture: &mut Picture) {
        self.input.paint(tile, picture);
    }

    fn sound(&self) -> &[Sample] {
        self.input.sound()
    }

    fn sound_ahead(&self) -> &[Sample] {
        self.input.sound_ahead()
    }

    fn origin(&self) -> Option<&Origin> {
        self.input.origin()
    }

    fn log(&self) -> Option<&Arc<StreamLog>> {
        self.input.log()
    }

    fn end_after_backlog(&mut self) -> bool {
        self.successor.take_if(|_| self.input.end_after_backlog()).is_some()
    }
}
