//! Gathers a call's voices into one packet, for listeners who have no room for a packet of each.
//!
//! Two thirds of a packet of voice are headers. A bundle saves most of those, as a longer packet
//! time does in RTP (RFC 7587), and costs its interval in delay and the redundancy.

use panorelay_proto::room::{ParticipantId, Voice};
use panorelay_proto::units::{Rate, Time};
use panorelay_proto::wire::{DuplicateFilter, Signal};

use crate::params::room::params;

/// A bundle of this size leaves at once, so that one more signal still fits any path's packets.
const FULL_BYTES: usize = 800;
/// The most that a packet of voice adds to a bundle beside its own bytes.
pub(super) const ENTRY_BYTES: usize = 15;

/// A packet, the room that a listener needs for it, and since when it has been held, if it has.
type Entry = (Voice, Rate, Option<u64>);

/// The voices that have passed through a shard since its last bundle left.
#[derive(Default)]
pub(super) struct Bundle {
    voices: Vec<Entry>,
    seen: DuplicateFilter,
    due_at: Time,
}

impl Bundle {
    pub fn add(&mut self, (signal, held_ms): (&Signal, Option<u64>), need: Rate) {
        for voice in self.seen.new_voices(signal.clone()) {
            let key = |it: &Voice| (it.from, it.index);
            let place = self.voices.partition_point(|(it, ..)| key(it) < key(&voice));
            self.voices.insert(place, (voice, need, held_ms));
        }
    }

    /// Takes out what is to leave now, if anything is.
    pub fn take_due(&mut self, now: Time) -> Option<Gathered> {
        let bytes: usize = self.voices.iter().map(|(it, ..)| it.packet.len() + ENTRY_BYTES).sum();
        if bytes == 0 || (now < self.due_at && bytes < FULL_BYTES) {
            return None;
        }
        self.due_at = now + params().bundle_interval;
        Some(Gathered(std::mem::take(&mut self.voices)))
    }
}

/// A bundle that is leaving.
pub(super) struct Gathered(Vec<Entry>);

impl Gathered {
    /// What a `listener` with this much `room` is sent of it.
    pub fn fit(
        &self,
        listener: ParticipantId,
        room: Rate,
        may_hear: impl Fn(Option<u64>) -> bool,
    ) -> Vec<Voice> {
        let fitting = self.0.iter().filter(|(it, need, held_ms)| {
            it.from != listener && *need <= room && may_hear(*held_ms)
        });
        fitting.map(|(voice, ..)| voice.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::units::TimeDelta;
    use panorelay_proto::wire::{Datagram, SignalBody};

    use super::*;
    use crate::signals::Streams;

    fn voice(from: u64, index: u32, bytes: usize) -> Signal {
        let (packet, previous) = (vec![1; bytes].into(), vec![2; bytes].into());
        let body = SignalBody::Voice { index, packet, previous };
        Signal { from: ParticipantId(from), number: index, body }
    }

    #[test]
    fn a_listener_gets_each_packet_once_in_order_but_not_its_own_nor_what_does_not_fit() {
        let mut bundle = Bundle::default();
        for (from, index) in [(1, 5), (2, 9), (3, 1), (1, 6), (1, 8)] {
            bundle.add((&voice(from, index, 10), None), Rate(from as i64));
        }
        let voices = bundle.take_due(Time(0)).unwrap().fit(ParticipantId(2), Rate(2), |_| true);
        assert_eq!(voices.iter().map(|it| it.index).collect::<Vec<_>>(), [4, 5, 6, 7, 8]);
        bundle.add((&voice(1, 9, 10), None), Rate(1));
        assert!(bundle.take_due(Time(20_000)).is_none() && bundle.take_due(Time(60_000)).is_some());
    }

    #[test]
    fn a_speaker_who_skips_indexes_is_charged_for_the_repeated_packets_that_bundles_then_carry() {
        for step in [1, 2, 1 << 20] {
            let (mut streams, mut bundle) = (Streams::default(), Bundle::default());
            let (mut need, mut bytes) = (Rate::ZERO, Vec::new());
            for nth in 1..=500 {
                let (packet, previous) = (vec![1].into(), vec![2; Signal::MAX_VOICE_BYTES].into());
                let body = SignalBody::Voice { index: nth * step, packet, previous };
                let signal = Signal { from: ParticipantId(1 << 47), number: nth, body };
                let now = Time(i64::from(nth) * 20_000);
                need = streams.add(now, &signal, false).bundled;
                bundle.add((&signal, None), need);
                if let Some(gathered) = bundle.take_due(now) {
                    let voices = gathered.fit(ParticipantId(0), Rate::UNLIMITED, |_| true);
                    Datagram::Voices(voices).encode(&mut bytes);
                }
            }
            let sent = Rate::of(bytes.len(), TimeDelta::secs(10.0));
            assert!(sent <= need, "{sent:?} were sent as {need:?}");
        }
    }

    #[test]
    fn a_burst_of_the_largest_or_smallest_packets_leaves_in_bundles_that_fit_a_datagram() {
        let (mut bundle, mut sent) = (Bundle::default(), 0);
        let largest = (1..100).map(|index| (index << 25, Signal::MAX_VOICE_BYTES));
        for (index, bytes) in largest.chain((1..200).map(|index| (index * 2, 1))) {
            bundle.add((&voice(1 << 52, index, bytes), None), Rate::ZERO);
            let Some(gathered) = bundle.take_due(Time(0)) else { continue };
            let mut bytes = Vec::new();
            Datagram::Voices(gathered.fit(ParticipantId(0), Rate::ZERO, |_| true))
                .encode(&mut bytes);
            assert!(bytes.len() < 1100, "{} bytes", bytes.len());
            assert!(Datagram::decode(&bytes).is_ok());
            sent += 1;
        }
        assert!(sent > 25);
    }
}
