//! A feed of the base alone, on a long and lossy path where parity is sent.

use std::net::SocketAddr;
use std::sync::Arc;

use panorelay_proto::sample;
use panorelay_proto::unit::TakeId;
use panorelay_proto::wire::{Datagram, Fec, Message, TransportFeedback, View};

use super::*;

const ONE_WAY: TimeDelta = TimeDelta::ms(60);

struct Packet {
    sent: Time,
    is_lost: bool,
    is_protected: bool,
    runs: Vec<Run<UnitId>>,
}

/// Loses one packet in 23.
#[derive(Default)]
struct Path {
    now: Time,
    packets: Vec<Packet>,
}

impl Net for Path {
    fn dial(&mut self, _: SocketAddr) -> ConnId {
        unreachable!("a feed only sends datagrams")
    }

    fn close(&mut self, _: ConnId) {}

    fn send(&mut self, _: ConnId, _: Message) {}

    fn send_datagram(&mut self, _: ConnId, datagram: Datagram<'_>) {
        let Datagram::Media(media) = datagram else { return };
        let runs = media.fragments.iter();
        self.packets.push(Packet {
            sent: self.now,
            is_lost: media.number % 23 == 22,
            is_protected: media.fec == Fec::Source,
            runs: runs
                .map(|it| Run { unit: it.header.id(), offset: it.offset, len: it.len })
                .collect(),
        });
    }

    fn max_datagram(&self, _: ConnId) -> usize {
        1400
    }
}

impl Path {
    /// The report that reaches the relay now, from a viewer that shows `frame` in 100 ms.
    fn report(&self, frame: Frame) -> Report {
        let sent = self.now - ONE_WAY;
        let arrival = |it: &Packet| Some(it.sent + ONE_WAY).filter(|&at| !it.is_lost && at <= sent);
        let count =
            self.packets.iter().rposition(|it| arrival(it).is_some()).map_or(0, |it| it + 1);
        let times = self.packets[..count].iter().map(arrival).collect();
        let due =
            Due { take: TakeId(1), frame, at: self.now + TimeDelta::ms(100), has_shown: false };
        Report {
            arrivals: TransportFeedback { sent, first: 0, times },
            active: true,
            view: View { at: sent, fov_deg: [90; 2], ..View::default() },
            due: Some(due),
            start: None,
        }
    }
}

#[test]
fn a_lost_packet_of_the_base_goes_again_at_the_first_word_though_parity_may_follow() {
    let (mut feed, mut path) = (Feed::new(Time(0), Strategy::Chain), Path::default());
    let (mut cache, mut known, mut protected) = (Cache::new(sample::take()), 0, 0);
    for step in 0..1000 {
        let newest = step / 4;
        path.now = Time(i64::from(step) * 10_000);
        cache.insert(Arc::new(sample::unit(Track::BASE, newest)));
        let report = path.report(newest);
        feed.on_report(path.now, &report);
        let lost = &path.packets[known..report.arrivals.times.len()];
        known = report.arrivals.times.len();
        for packet in lost.iter().filter(|it| it.is_lost && it.is_protected) {
            protected += packet.runs.len();
            for run in &packet.runs {
                assert!(feed.sender.lost().any(|it| it == run), "{run:?} waits for parity");
            }
        }
        feed.wake(path.now, &cache, Rate::ZERO, ConnId(0), &mut path);
    }
    assert!(protected > 10, "only {protected} lost runs had parity to wait for");
}
