//! What a router adds to its shard's account of egress and CPU.

use panorelay_proto::units::Rate;
use panorelay_proto::wire::Want;

use super::CallRouter;
use crate::admission::params::params as admission_params;
use crate::admission::{base_reservation, voice_reservation};
use crate::context::Context;
use crate::cpu::{self, CpuUsage};
use crate::egress::{MaxLevel, Usage};
use crate::events::{EventKind, RelayEvent};
use crate::excess::{Stake, base_stake, recording_stake, uncounted};
use crate::params::cpu::params as cpu_params;

/// Sending or receiving all of a call's tiles takes about as much CPU as this many viewers.
const TRUNK_WORK: u32 = 8;
/// The room for keyframes on a trunk is at most this many times the base that is being sent, or
/// what is guessed of a base that is not. That is enough for nothing but a keyframe every six seconds.
const MAX_KEYFRAME_ROOM: f64 = 32.0;
/// The share of the egress that one call's trunks may be counted for on its camera's word alone.
const DOUBTFUL_SHARE: f64 = 0.1;

impl CallRouter {
    pub(super) fn count_usage(&mut self, usage: &mut Usage, cx: &mut Context<'_>) {
        self.count_trunks(usage, cx);
        self.count_cpu(&mut usage.cpu, cx);
        let is_curbed = cx.shard.curb(&self.call.name).is_some_and(|curb| curb.binds);
        if !std::mem::replace(&mut self.was_curbed, is_curbed) && is_curbed {
            cx.shard.events.push(RelayEvent::of_call(EventKind::OverShare, &self.call.name, None));
        }
    }

    /// Counts the call's connections, what comes in, and its recording. A take counts for the
    /// bitrates that it has declared until it has shown its own.
    fn count_cpu(&self, usage: &mut CpuUsage, cx: &Context<'_>) {
        // A camera whose take is over or not yet declared may be here to upload its backlog.
        let records = !self.call.sources.is_empty()
            && self.call.homes.as_ref().is_none_or(|homes| homes.record.is_on());
        usage.recordings += if records { cpu_params().recording } else { 0.0 };
        let links = self.call.links.open.values().filter(|link| !link.is_quiet());
        let conns = links.count() + self.call.sources.len();
        let of_peers = cpu_params().call + cpu_params().link * conns as f64;
        let (Some(homes), Some(cache)) = (&self.call.homes, &self.call.cache) else {
            usage.waiting += of_peers;
            return;
        };
        usage.peers += of_peers;
        if homes.ended {
            return;
        }
        if homes.include(cx.shard.id()) {
            let others = homes.relays().filter(|&it| it != cx.shard.id());
            let table = &self.admissions.load_table;
            usage.other_homes.extend(others.filter_map(|it| Some((it, table.spare_cpu_of(it)?))));
        }
        let is_new = self.call.home_since.is_some_and(|at| cx.now - at < cpu_params().memory);
        let declared = if is_new { cpu::USUAL_TAKE_RATE } else { Rate::ZERO };
        let rate_of =
            |want, declared| MaxLevel::Top.select(want, homes.record).bitrate(cache, declared);
        let incoming = |declared| match homes.ingest == cx.shard.id() {
            true => cpu::ingesting_cost(rate_of(Want::All, declared)),
            false => {
                cpu::sending_cost(rate_of(self.tree.need(&self.call, homes, cx).tracks, declared))
            }
        };
        usage.firm_bytes += incoming(declared);
        usage.bytes += incoming(Rate::ZERO);
        if records {
            usage.recordings += cpu::sending_cost(rate_of(Want::Recorded, declared));
        }
    }

    fn count_trunks(&self, usage: &mut Usage, cx: &Context<'_>) {
        let (Some(homes), Some(cache)) = (&self.call.homes, &self.call.cache) else { return };
        // The base's keyframes need as much room on a trunk as on their way to a viewer.
        let guessed = cache.base_rate() * admission_params().unknown_bases;
        let most = (cache.credible_rate(None) * MAX_KEYFRAME_ROOM).max(guessed);
        let keyframes = (base_reservation(cache) - cache.base_rate()).min(most);
        let with_tiles =
            self.call.links.open.values().filter(|it| !it.dialled && it.pull.want > Want::Base);
        let benefit =
            cx.shard.config.member.capacity * (DOUBTFUL_SHARE / with_tiles.count().max(1) as f64);
        usage.work += TRUNK_WORK * u32::from(homes.ingest == cx.shard.id());
        let of_call = usage.calls.entry(self.call.name.clone()).or_default();
        let members = &cx.shard.members;
        let of_tap =
            if self.forwarder.tap.is_excessive(cx.now) { Stake::Recording } else { Stake::Tiles };
        of_call.stake =
            base_stake(cache, members).max(recording_stake(homes, cache, members)).max(of_tap);
        of_call.recorded = self.forwarder.tap.rate();
        let pulled = self.call.links.open.values().filter(|link| link.pull.want > Want::Nothing);
        for link in pulled.filter(|link| link.is_alive(cx.now)) {
            usage.work += TRUNK_WORK * u32::from(link.pull.want > Want::Base);
            usage.reservations += keyframes + voice_reservation(&self.room.everyone);
            usage.base_reservations += base_reservation(cache);
            of_call.trunks.reservations += keyframes;
            of_call.trunks.count += u32::from(link.selection(homes, MaxLevel::Base).essentials);
            for (index, max_level) in MaxLevel::ALL.into_iter().enumerate() {
                let selection = link.selection(homes, max_level);
                let bitrate = selection.bitrate(cache, benefit);
                usage.trunks[index] += bitrate;
                of_call.trunks.counted[index] += bitrate;
                of_call.trunks.uncounted[index] += uncounted(selection, cache);
            }
        }
    }
}
