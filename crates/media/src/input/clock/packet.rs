//! What the clock is told of a packet, and what it knows of one that waits for its time.

pub use crate::input::demux::Kind;

/// One picture, or some sound.
#[derive(Clone, Copy, Debug)]
pub struct Packet {
    pub kind: Kind,
    /// The camera's timestamp. For a picture that is still coded, it is that of its decoding.
    pub stamp_s: f64,
    /// How long sound lasts, if that is known.
    pub length_s: Option<f64>,
    /// When it arrived, counted from any moment, unless its sender was being held up.
    pub arrived_s: Option<f64>,
}

/// A packet, and how much of the stream came before it.
#[derive(Clone, Copy, Debug)]
pub struct Counted {
    pub packet: Packet,
    /// For sound: how long the packet before it lasts.
    pub step_s: f64,
    pub pictures: u64,
    pub heard_s: f64,
}

/// Counts a stream's pictures and sound.
#[derive(Clone, Default)]
pub struct Counter {
    pictures: u64,
    heard_s: f64,
    last_sound: Option<Counted>,
}

impl Counter {
    /// No codec's packets are shorter than the first, and no container gathers more than the second in one.
    const LENGTHS_S: std::ops::RangeInclusive<f64> = 0.002..=0.75;

    /// Counts the next packet. Sound of unknown length is taken to last until the next, if that is possible.
    pub fn count(&mut self, packet: Packet) -> Counted {
        let step_s = self.last_sound.filter(|_| packet.kind == Kind::Sound).map_or(0.0, |last| {
            let stamped_s = Some(packet.stamp_s - last.packet.stamp_s);
            let guess_s = stamped_s.filter(|it| Self::LENGTHS_S.contains(it));
            last.packet.length_s.or(guess_s).unwrap_or(last.step_s)
        });
        self.heard_s += step_s;
        let counted = Counted { packet, step_s, pictures: self.pictures, heard_s: self.heard_s };
        match packet.kind {
            Kind::Picture => self.pictures += 1,
            Kind::Sound => self.last_sound = Some(counted),
        }
        counted
    }
}
