//! Has the clock time what ffmpeg has decoded of an input that it opened itself.

use std::collections::VecDeque;

use super::clock::{self, Clock, Kind, Placed, Setting};
use super::decode::{Decoder, Packet};
use super::timeline::MAX_HELD_BYTES;
use crate::sound::SAMPLE_RATE;
use crate::{Error, Jump, Picture};

/// A clock, and the packets that wait for it.
pub struct Retimer {
    clock: Clock,
    waiting: VecDeque<Packet>,
    waiting_bytes: usize,
    /// Packets that have been timed, and not yet taken.
    timed: VecDeque<(Packet, Option<Jump>)>,
    /// How the decoder has ended, once it has. That is told after the packets that came before.
    ending: Option<Result<(), Error>>,
}

impl Retimer {
    /// Reads until the frame rate is known.
    pub fn start(decoder: &mut Decoder, is_live: bool) -> Result<Self, Error> {
        let setting = Setting {
            longest_gap_s: (!is_live).then_some(f64::MAX),
            is_decoded: true,
            stated_fps: decoder.streams.fps,
        };
        let (clock, (waiting, waiting_bytes, timed, ending)) =
            (Clock::new(setting), Default::default());
        let mut retimer = Self { clock, waiting, waiting_bytes, timed, ending };
        while !matches!(retimer.timed.back(), Some((Packet::Picture(..), _)))
            && let Some(next) = retimer.read(decoder, || None)?
        {
            retimer.timed.push_back(next);
        }
        Ok(retimer)
    }

    /// The rate of the last picture.
    pub fn fps(&self) -> f64 {
        self.clock.fps()
    }

    /// The next packet, with any jump just before it. None at the end.
    pub fn next(
        &mut self,
        decoder: &mut Decoder,
        spare: impl Fn() -> Option<Picture>,
    ) -> Result<Option<(Packet, Option<Jump>)>, Error> {
        self.timed.pop_front().map_or_else(|| self.read(decoder, spare), |next| Ok(Some(next)))
    }

    fn read(
        &mut self,
        decoder: &mut Decoder,
        spare: impl Fn() -> Option<Picture>,
    ) -> Result<Option<(Packet, Option<Jump>)>, Error> {
        loop {
            let can_wait = self.ending.is_none() && self.waiting_bytes < MAX_HELD_BYTES;
            if let Some(Placed { time_s, jump }) = self.clock.pop(can_wait) {
                let mut packet = self.waiting.pop_front().expect("the clock has placed it");
                self.waiting_bytes -= bytes_of(&packet);
                let (Packet::Picture(own_s, _) | Packet::Sound(own_s, _)) = &mut packet;
                *own_s = time_s;
                return Ok(Some((packet, jump)));
            }
            if let Some(ending) = &mut self.ending {
                return std::mem::replace(ending, Ok(())).map(|()| None);
            }
            match decoder.next(&spare) {
                Ok(Some(packet)) => self.push(packet),
                ending => self.ending = Some(ending.map(drop)),
            }
        }
    }

    fn push(&mut self, packet: Packet) {
        let (kind, stamp_s, length_s) = match &packet {
            Packet::Picture(stamp_s, _) => (Kind::Picture, *stamp_s, None),
            Packet::Sound(stamp_s, samples) => {
                (Kind::Sound, *stamp_s, Some(samples.len() as f64 / f64::from(SAMPLE_RATE)))
            }
        };
        self.clock.push(clock::Packet { kind, stamp_s, length_s, arrived_s: None });
        self.waiting_bytes += bytes_of(&packet);
        self.waiting.push_back(packet);
    }
}

fn bytes_of(packet: &Packet) -> usize {
    match packet {
        Packet::Picture(_, picture) => picture.bytes().len(),
        Packet::Sound(_, samples) => size_of_val(&samples[..]),
    }
}
