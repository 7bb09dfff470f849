//! Fits a call's voices and pointers into what the base leaves of a link or of the egress.
//!
//! Signals are sent at once, outside congestion control, so they must be left out where they do
//! not fit. The redundant packets go first, then pointers. Then voices are [bundled](crate::bundle),
//! and then those that began last go. What is left is heard whole, which is of more use than a part of each.

use panorelay_proto::room::ParticipantId;
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::{Signal, SignalBody};

use crate::bundle;
use crate::params::room::params;

/// About what IP, UDP, QUIC and a signal's own header add to what it carries.
pub(super) const OVERHEAD_BYTES: usize = 75;
/// What IP, UDP and QUIC add to a bundle.
const BUNDLE_OVERHEAD_BYTES: usize = 59;
/// About what a packet of voice adds to a bundle, beside its own bytes.
const BUNDLED_OVERHEAD_BYTES: usize = 4;
/// The time that one packet of voice holds.
const VOICE_INTERVAL: TimeDelta = TimeDelta::ms(20);
/// Any link has this much room, which is enough for a guide's "look here".
const LEAST_ROOM: Rate = Rate::mbps(0.008);

/// About what one entry adds to the list of participants.
const ENTRY_BYTES: usize = 110;
/// The share of a link's spare bitrate that the list of participants may take.
const LIST_SHARE: f64 = 0.5;

/// The least time between two lists of so many `participants`, on a link with this much `room`.
pub(super) fn list_interval(participants: usize, room: Rate) -> TimeDelta {
    (room * LIST_SHARE).max(LEAST_ROOM).time_for(participants * ENTRY_BYTES)
}

/// The first is the last to be left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    LookHere,
    GuidesVoice,
    Voice,
    Pointer,
}

/// One participant's signals of one kind.
struct Stream {
    from: ParticipantId,
    rank: Rank,
    heard: Time,
    /// Its recent bitrate without redundancy, and what that adds.
    bare: Rate,
    redundancy: Rate,
    /// What bundles save of `bare`.
    headers: Rate,
    /// What it adds to bundles where its indexes jump: a header, and the packet that it repeats.
    jumps: Rate,
    next_index: Option<u32>,
}

/// The streams that are passing through a shard, by rank, and then in the order in which they began.
#[derive(Default)]
pub(super) struct Streams(Vec<Stream>);

/// The room that a listener needs to be sent one signal.
#[derive(Clone, Copy, Debug)]
pub(super) struct Need {
    /// Without its redundancy.
    bare: Rate,
    whole: Rate,
    /// In a bundle.
    pub bundled: Rate,
    /// For every voice, without bundles.
    pub voices: Rate,
}

impl Need {
    /// What a listener with this much `room` is sent of the signal.
    pub fn fit(self, signal: &Signal, room: Rate) -> Option<Signal> {
        let room = room.max(LEAST_ROOM);
        let mut signal = (room >= self.bare).then(|| signal.clone())?;
        if let SignalBody::Voice { previous, .. } = &mut signal.body
            && room < self.whole
        {
            previous.clear();
        }
        Some(signal)
    }
}

impl Streams {
    /// Counts a signal, and returns the room that it needs beside all that ranks above it.
    pub fn add(&mut self, now: Time, signal: &Signal, is_from_guide: bool) -> Need {
        let (rank, bytes, repeated) = match &signal.body {
            SignalBody::Voice { packet, previous, .. } => {
                let rank = if is_from_guide { Rank::GuidesVoice } else { Rank::Voice };
                (rank, packet.len() + OVERHEAD_BYTES, previous.len())
            }
            SignalBody::Pointer(_) => (Rank::Pointer, OVERHEAD_BYTES, 0),
            SignalBody::LookHere { .. } => (Rank::LookHere, OVERHEAD_BYTES, 0),
        };
        let is_voice = matches!(signal.body, SignalBody::Voice { .. });
        let saved = if is_voice { OVERHEAD_BYTES - BUNDLED_OVERHEAD_BYTES } else { 0 };
        let memory = params().speaker_timeout;
        // A voice that turns out to be the guide's must not count twice.
        let is_reranked = |it: &Stream| {
            is_voice && it.from == signal.from && it.rank != rank && it.headers > Rate::ZERO
        };
        self.0.retain(|stream| now - stream.heard < memory && !is_reranked(stream));
        let known = self.0.iter().position(|it| (it.from, it.rank) == (signal.from, rank));
        let index = known.unwrap_or_else(|| {
            // A voice's bitrate is known from its first packet.
            let rate = |bytes| if is_voice { Rate::of(bytes, VOICE_INTERVAL) } else { Rate::ZERO };
            let (bare, redundancy) = (rate(bytes), rate(bytes - OVERHEAD_BYTES));
            let index = self.0.partition_point(|stream| stream.rank <= rank);
            let (from, headers) = (signal.from, rate(saved));
            let (heard, jumps, next_index) = (now, Rate::ZERO, None);
            let stream = Stream { from, rank, heard, bare, redundancy, headers, jumps, next_index };
            self.0.insert(index, stream);
            index
        });
        let stream = &mut self.0[index];
        let kept = (-((now - std::mem::replace(&mut stream.heard, now)) / memory)).exp();
        stream.bare = stream.bare * kept + Rate::of(bytes, memory);
        stream.redundancy = stream.redundancy * kept + Rate::of(repeated, memory);
        stream.headers = stream.headers * kept + Rate::of(saved, memory);
        if let SignalBody::Voice { index, .. } = signal.body {
            let next = stream.next_index.replace(index.wrapping_add(1));
            let added =
                if next.is_some_and(|it| it != index) { repeated + bundle::ENTRY_BYTES } else { 0 };
            stream.jumps = stream.jumps * kept + Rate::of(added, memory);
        }
        let saving: Rate = self.0[..=index].iter().map(|it| it.headers - it.jumps).sum();
        let redundancy: Rate = self.0[..=index].iter().map(|stream| stream.redundancy).sum();
        let bare = |streams: &[Stream]| streams.iter().map(|stream| stream.bare).sum::<Rate>();
        let (own, voices) =
            (&self.0[..=index], self.0.partition_point(|it| it.rank <= Rank::Voice));
        Need {
            bare: bare(own),
            whole: bare(&self.0) + redundancy,
            bundled: bare(own) - saving + Rate::of(BUNDLE_OVERHEAD_BYTES, params().bundle_interval),
            voices: bare(&self.0[..voices]),
        }
    }

    /// What a listener with room for everything is being sent.
    pub fn bitrate(&self, now: Time) -> Rate {
        let live = self.0.iter().filter(|it| now - it.heard < params().speaker_timeout);
        live.map(|stream| stream.bare + stream.redundancy).sum()
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::sphere::Gaze;

    use super::*;

    /// What a listener with so many kbit/s gets in the second second: the bytes of voice in each
    /// packet of three speakers, of whom the last is the guide, and then how many pointers.
    fn heard(kbps: f64) -> [usize; 4] {
        let (mut streams, mut heard) = (Streams::default(), [0; 4]);
        for (index, from) in (0..100).flat_map(|index| (0..4).map(move |from| (index, from))) {
            let (packet, previous) = (vec![0; 40].into(), vec![0; 40].into());
            let body = match from {
                3 if index % 2 == 0 => continue,
                3 => SignalBody::Pointer(Gaze::default()),
                _ => SignalBody::Voice { index, packet, previous },
            };
            let signal = Signal { from: ParticipantId(from as u64), number: index, body };
            let need = streams.add(Time(i64::from(index) * VOICE_INTERVAL.0), &signal, from == 2);
            let sent = need.fit(&signal, Rate::mbps(kbps / 1000.0)).filter(|_| index >= 50);
            heard[from] += sent.map_or(0, |signal| match signal.body {
                SignalBody::Voice { packet, previous, .. } => packet.len() + previous.len(),
                _ => 50,
            });
        }
        heard.map(|sum| sum / 50)
    }

    #[test]
    fn a_voice_that_turns_out_to_be_the_guides_counts_once() {
        let mut streams = Streams::default();
        let needs = [false, true].map(|is_guide| {
            let (index, packet) = (u32::from(is_guide), vec![0; 40].into());
            let body = SignalBody::Voice { index, packet, previous: Default::default() };
            let signal = Signal { from: ParticipantId(1), number: index, body };
            streams.add(Time(i64::from(index) * VOICE_INTERVAL.0), &signal, is_guide).voices
        });
        assert_eq!(needs[0], needs[1]);
    }

    #[test]
    fn redundancy_goes_first_then_pointers_then_the_newest_voice_and_the_guides_last() {
        assert_eq!(heard(210.0), [80, 80, 80, 25]);
        assert_eq!(heard(163.0), [40, 40, 40, 25]);
        assert_eq!(heard(147.0), [40, 40, 40, 0]);
        assert_eq!(heard(100.0), [40, 0, 40, 0]);
        assert_eq!(heard(50.0), [0, 0, 40, 0]);
        assert_eq!(heard(0.0), [0; 4]);
    }
}
