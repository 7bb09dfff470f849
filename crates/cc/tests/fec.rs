//! Parity from a sender to a receiver, through the real wire format.

use std::net::SocketAddr;

use panorelay_cc::{Assembler, FecDecoder, Receiver, Sender};
use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::unit::{TakeId, Track, Unit, UnitId};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::{Datagram, Fec, Fragment, Message};

const MAX_DATAGRAM: usize = 1200;
/// The first frames teach the sender the path's loss.
const WARM_UP_FRAMES: u32 = 100;
const FRAMES: u32 = 1600;

#[derive(Default)]
struct Wire(Vec<Vec<u8>>);

impl Net for Wire {
    fn dial(&mut self, _: SocketAddr) -> ConnId {
        unreachable!("a sender only sends datagrams")
    }

    fn close(&mut self, _: ConnId) {}

    fn send(&mut self, _: ConnId, _: Message) {}

    fn send_datagram(&mut self, _: ConnId, datagram: Datagram<'_>) {
        let mut bytes = Vec::new();
        datagram.encode(&mut bytes);
        assert!(bytes.len() <= MAX_DATAGRAM);
        self.0.push(bytes);
    }

    fn max_datagram(&self, _: ConnId) -> usize {
        MAX_DATAGRAM
    }
}

#[derive(Debug, Default)]
struct Outcome {
    packets: usize,
    /// The parity packets after the warm-up.
    parity_packets: usize,
    /// The frame with which the last parity packet went.
    last_parity_frame: Option<u32>,
    /// The frames of which any packet was lost.
    damaged: Vec<u32>,
    /// The frames after the warm-up that did not arrive whole.
    incomplete: Vec<u32>,
    /// The packets that the sender asked to retransmit.
    retransmitted: Vec<u32>,
}

fn run(is_late: bool, is_lost: impl Fn(u64) -> bool) -> Outcome {
    let (mut sender, mut wire) = (Sender::new(Time(0), Rate::mbps(20.0)), Wire::default());
    let (mut receiver, mut decoder) = (Receiver::default(), FecDecoder::default());
    let (mut assembler, mut outcome) = (Assembler::default(), Outcome::default());
    for frame in 0..FRAMES + 20 {
        let now = Time(i64::from(frame) * 20_000);
        let bytes: Vec<u8> = (0..9000 + frame * 37 % 9000).map(|it| (it * frame) as u8).collect();
        let id = UnitId { track: Track::BASE, frame };
        let unit = Unit::seal(TakeId(1), id, None, now, bytes.into());
        outcome.incomplete.push(frame);
        sender.set_slack(TimeDelta::ms(if is_late { 20 } else { 200 }));
        sender.send(now, [(frame, Fragment::of(&unit, 0, unit.header.size))], ConnId(0), &mut wire);
        for bytes in wire.0.drain(..) {
            let Ok(Datagram::Media(media)) = Datagram::decode(&bytes) else { panic!() };
            outcome.packets += 1;
            let is_parity = matches!(media.fec, Fec::Parity(_));
            outcome.parity_packets += usize::from(is_parity && frame >= WARM_UP_FRAMES);
            if is_parity {
                outcome.last_parity_frame = Some(frame);
            }
            if is_lost(media.number) {
                outcome.damaged.extend(media.fragments.iter().map(|it| it.header.frame));
                continue;
            }
            receiver.on_media(now, &media);
            let restored = decoder.on_media(&media);
            let restored = restored.as_ref().map(|it| it.media().unwrap());
            let restored = restored.as_ref().map_or(&[][..], |it| &it.fragments);
            for fragment in [&media.fragments[..], restored].into_iter().flatten() {
                if let Some(unit) = assembler.push(now, fragment).expect("a good checksum") {
                    outcome.incomplete.retain(|&frame| frame != unit.header.frame);
                }
            }
        }
        sender.on_feedback(now, &receiver.arrivals(now));
        outcome.retransmitted.extend(std::iter::from_fn(|| sender.pop_lost()).map(|run| run.unit));
    }
    for frames in [&mut outcome.incomplete, &mut outcome.retransmitted, &mut outcome.damaged] {
        frames.retain(|frame| (WARM_UP_FRAMES..FRAMES).contains(frame));
        frames.dedup();
    }
    outcome
}

#[test]
fn single_losses_are_restored_and_not_retransmitted() {
    let outcome = run(true, |number| number % 97 == 5);
    assert!(outcome.incomplete.is_empty() && outcome.retransmitted.is_empty(), "{outcome:?}");
    assert!(outcome.parity_packets < outcome.packets / 8, "{outcome:?}");
}

#[test]
fn two_or_three_losses_in_one_group_are_restored_by_later_parity() {
    for lost in [&[5, 7][..], &[5, 7, 9]] {
        let outcome = run(true, |number| lost.contains(&(number % 211)));
        assert!(outcome.incomplete.is_empty() && !outcome.retransmitted.is_empty(), "{outcome:?}");
    }
}

/// The sender waits for parity only while it is sure to help, so it also retransmits some of what a
/// later parity restores.
#[test]
fn all_that_parity_cannot_restore_is_retransmitted_and_not_all_that_was_lost() {
    let hash = |number: u64| number.wrapping_mul(number).wrapping_mul(2_654_435_761) % 1009;
    for (lost_of_1009, least_incomplete, most_percent) in [(60, 20, 55), (160, 20, 90)] {
        let Outcome { incomplete, retransmitted, damaged, .. } =
            run(true, |number| hash(number) < lost_of_1009);
        assert!(incomplete.len() >= least_incomplete);
        assert!(incomplete.iter().all(|frame| retransmitted.contains(frame)));
        assert!(retransmitted.iter().all(|frame| damaged.contains(frame)));
        assert!(retransmitted.len() * 100 <= damaged.len() * most_percent);
    }
}

#[test]
fn no_parity_goes_without_loss_or_with_time_to_retransmit_or_against_runs_of_loss() {
    // A new path is protected until some 800 packets have shown that it loses none.
    assert!(run(true, |_| false).last_parity_frame < Some(WARM_UP_FRAMES));
    assert_eq!(run(false, |number| number % 97 == 5).last_parity_frame, None);
    assert_eq!(run(true, |number| number % 297 < 3).parity_packets, 0);
}
