//! Which packets a relay that fails in part loses.

use std::collections::VecDeque;

use panorelay_proto::units::{Rate, Time, TimeDelta};

use super::faults::{Ailment, Peers};
use super::mailboxes::Mailboxes;
use super::packet::Packet;

/// The burst that a throttle lets through.
const BURST: TimeDelta = TimeDelta::ms(50);
/// The period of a CPU quota, as Linux sets it.
const QUOTA_PERIOD: TimeDelta = TimeDelta::ms(100);

/// One thread's share of an ailment.
#[derive(Default)]
pub(super) struct Ailing {
    pub ailment: Option<Ailment>,
    pub is_recorder: bool,
    /// The hosts of readers on one side of a cut, and whether that is this relay's.
    pub readers: Vec<(u32, bool)>,
    /// When the throttle will have passed all that it has let through.
    free_at: Time,
    /// The packets that a shaper holds, each with the time at which it leaves.
    shaped: VecDeque<Packet>,
    /// The state of a linear congruential generator.
    random: u64,
}

impl Ailing {
    /// Whether a packet is lost, given the peers from which the relay is `cut` off in that direction.
    pub fn loses(
        &mut self,
        now: Time,
        packet: &Packet,
        is_inbound: bool,
        cut: Peers,
        post: &Mailboxes,
    ) -> bool {
        let peer = if is_inbound { packet.from.host } else { packet.to.host };
        if let Some(&(_, is_beside)) = self.readers.iter().find(|(host, _)| *host == peer) {
            return !is_beside;
        }
        let is_cut = if post.is_relay(peer) { cut.relays } else { cut.clients };
        let is_large = packet.bytes > 500;
        match self.ailment {
            _ if is_cut => true,
            Some(Ailment::CutFromOtherRegions) => post.joins_regions(packet),
            Some(Ailment::CutFromOtherZones) => post.joins_zones(packet),
            Some(Ailment::RecorderDeaf) => self.is_recorder && is_inbound,
            Some(Ailment::RecorderCut) => self.is_recorder,
            Some(Ailment::ThrottledIn(rate)) if is_inbound => self.exceeds(now, packet, rate),
            Some(Ailment::ThrottledOut(rate)) if !is_inbound => self.exceeds(now, packet, rate),
            Some(Ailment::Lossy) if !is_inbound => self.happens(0.5),
            Some(Ailment::LossyWith { relays, share }) => {
                relays.contains(&peer) && self.happens(share)
            }
            Some(Ailment::Starved) if is_inbound => self.happens(if is_large { 0.9 } else { 0.1 }),
            Some(Ailment::SmallOnly) => is_large && !is_inbound,
            Some(Ailment::Flapping { down, up }) => now.0 % (down + up).0 < down.0,
            _ => false,
        }
    }

    /// Whether the relay has used up its CPU quota.
    pub fn is_stopped(&self, now: Time) -> bool {
        matches!(self.ailment, Some(Ailment::Slow(quota)) if now.0 % QUOTA_PERIOD.0 >= quota.0)
    }

    /// The packets that reach the relay before `end`, given those that reach its shaper by then.
    pub fn shape(&mut self, mut arrivals: Vec<Packet>, end: Time) -> Vec<Packet> {
        if let Some(Ailment::ShapedIn { rate, buffer }) = self.ailment {
            for packet in arrivals.drain(..) {
                if self.free_at - packet.at <= buffer {
                    let service = rate.time_for(packet.bytes as usize);
                    self.free_at = self.free_at.max(packet.at) + service;
                    self.shaped.push_back(Packet { at: self.free_at, ..packet });
                }
            }
        }
        let due = self.shaped.partition_point(|packet| packet.at < end);
        if due > 0 {
            arrivals.extend(self.shaped.drain(..due));
            arrivals.sort_by_key(|packet| packet.at);
        }
        arrivals
    }

    fn happens(&mut self, chance: f64) -> bool {
        self.random = self.random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        self.random as f64 >= (1.0 - chance) * u64::MAX as f64
    }

    fn exceeds(&mut self, now: Time, packet: &Packet, rate: Rate) -> bool {
        let exceeds = self.free_at > now + BURST;
        if !exceeds {
            self.free_at = self.free_at.max(now) + rate.time_for(packet.bytes as usize);
        }
        exceeds
    }
}
