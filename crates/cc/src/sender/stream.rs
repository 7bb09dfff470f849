//! What a sender does differently on a connection over TCP.
//!
//! TCP loses nothing. When the link loses a packet, all later ones wait at the receiver until that has been
//! sent again, and are then handed over at once. Neither that silence nor those times say anything of the
//! link. The socket still hears of each packet that crosses it, and so tells meanwhile how many have, and
//! of any queue.

use panorelay_proto::machine::StreamState;
use panorelay_proto::units::Time;
use panorelay_proto::wire::TransportFeedback;

use super::Sender;
use super::stream_arrivals::StreamArrivals;
use crate::MIN_FULL_PACKET_BYTES;
use crate::history::{Fate, SentPacket};
use crate::params::params;

/// TCP cannot repair a loss in less than a round trip, of which jitter may hide some.
const LEAST_REPAIR_RTTS: f64 = 0.8;

impl<T: Clone> Sender<T> {
    /// Takes in what the connection's socket says, if it goes over TCP. What waits there can no longer be
    /// reordered or dropped, so nothing should be added to it.
    pub fn follow_stream(&mut self, now: Time, socket: Option<StreamState>) {
        let Some(StreamState { backlog, held }) = socket else { return };
        self.stream.get_or_insert_default();
        if held > 0
            && let Some(until) = self.busy_through_repair(now, held)
        {
            self.busy_until = until;
        }
        // A link that is kept busy always has the queue of one burst.
        if backlog > self.burst_length() + params().jitter {
            self.busy_until = self.busy_until.max(now + backlog);
        }
    }

    /// When the link will have passed on all that was sent, if so many packets are `held` behind a lost one.
    /// Feedback alone would take them for queued, and leave the link idle until the repair is over.
    fn busy_through_repair(&self, now: Time, held: usize) -> Option<Time> {
        let rate = self.link_rate();
        let serve = |until: Time, packet: &SentPacket, slowness: f64| {
            until.max(packet.sent) + rate.time_for(packet.bytes.into()) * slowness
        };
        let began = self.link.confirmed_until()?.max(self.oldest_in_flight()?);
        let mut packets = self.history.in_flight.iter();
        // Besides those held there are the lost one, and the first of which the socket has not heard.
        let crossed =
            packets.by_ref().take(held + 2).fold(began, |until, it| serve(until, it, 1.0));
        // The socket would have heard of that one too, had it left the link before this.
        let not_before = now - self.rtt()? - params().jitter - self.link.jitter();
        // If it is overdue the link has fallen, which the times of held packets will not show.
        let slowness = ((not_before - began) / (crossed - began)).max(1.0);
        let until = packets.fold(crossed.max(not_before), |until, it| serve(until, it, slowness));
        Some(until.min(now + params().stall_timeout))
    }

    /// The fate of a packet that `feedback` has just decided, without its time if TCP has held it up.
    pub(super) fn untime_if_held(
        &mut self,
        packet: &SentPacket,
        fate: Fate,
        feedback: &TransportFeedback,
    ) -> Fate {
        let (Some(before), Fate::Arrived(arrived)) = (self.stream, fate) else { return fate };
        let Some((delay, rtt)) = self.link.delays.base().zip(self.rtt()) else { return fate };
        let service =
            self.capacity().time_for(usize::from(packet.bytes).max(MIN_FULL_PACKET_BYTES));
        let earliest = packet.sent + delay;
        let due = before.last_arrival.map_or(earliest, |last| last.max(earliest));
        let is_repair = arrived - due - service > rtt * LEAST_REPAIR_RTTS;
        let repaired = if is_repair { Some(arrived) } else { before.repaired };
        // Among the packets that were under way during one repair, further ones may follow closely.
        let is_suspect = Some(earliest) < repaired || before.was_held;
        let next = self.history.next_number() - self.history.in_flight.len() as u64;
        let next_arrival = feedback.times.get((next - feedback.first) as usize).copied().flatten();
        let is_held = is_suspect && next_arrival.is_some_and(|next| next - arrived < service * 0.5);
        self.stream =
            Some(StreamArrivals { last_arrival: Some(arrived), repaired, was_held: is_held });
        let is_early = before.last_arrival.is_some_and(|last| arrived - last < service * 0.5);
        // Two long gaps in a row are no repairs, but a slower link.
        if is_held
            || (is_suspect && is_early)
            || (is_repair && before.repaired != before.last_arrival)
        {
            self.link.trains.on_lost();
        }
        if is_held { Fate::Reordered } else { fate }
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::machine::ConnId;
    use panorelay_proto::sample::Wire;
    use panorelay_proto::units::{Rate, TimeDelta};

    use super::*;

    const LINK: Rate = Rate::mbps(4.0);
    const DELAY: TimeDelta = TimeDelta::ms(20);

    /// The lowest and the highest estimate of a busy link, on which TCP holds each packet up to a later one.
    fn estimates(socket: Option<StreamState>, released_with: fn(u64) -> u64) -> [f64; 2] {
        let (mut sender, service) = (Sender::<()>::new(Time(0), LINK), LINK.time_for(1250));
        let crossed = |number: u64| Time(0) + DELAY + service * (number + 1) as f64;
        let (mut reported, mut range) = (0, [1.0_f64; 2]);
        for sent in (0..1200).step_by(8) {
            let now = Time(0) + service * sent as f64;
            let times = (reported..sent).map(|number| crossed(released_with(number)));
            let times = times.take_while(|&at| at <= now - DELAY).map(Some).collect();
            let feedback = TransportFeedback { sent: now - DELAY, first: reported, times };
            reported += feedback.times.len() as u64;
            sender.on_feedback(now, &feedback);
            sender.follow_stream(now, socket);
            sender.pad(now, crate::Padding { packets: 8, bytes: 1250 }, ConnId(0), &mut Wire(0));
            let share = sender.capacity() / LINK;
            range = [range[0].min(share), range[1].max(share)];
        }
        range
    }

    #[test]
    fn repairs_that_follow_each_other_closely_do_not_move_the_estimate() {
        let released_with = |number| match number {
            803..=878 => 880 + (number - 803) / 7,
            879..=891 => 891,
            _ => number,
        };
        let is_steady = |[low, high]: [f64; 2]| low > 0.9 && high < 1.1;
        let range = estimates(Some(StreamState::UNKNOWN), released_with);
        assert!(is_steady(range), "{range:?}");
        assert!(!is_steady(estimates(None, released_with)));
    }

    #[test]
    fn nothing_is_added_to_a_sockets_backlog() {
        let mut sender = Sender::<()>::new(Time(0), LINK);
        assert!(sender.room(Time(0)) > 0);
        sender.follow_stream(Time(0), Some(StreamState { backlog: TimeDelta::ms(100), held: 0 }));
        assert_eq!((sender.room(Time(0)), sender.essential_room(Time(0))), (0, 0));
    }
}
