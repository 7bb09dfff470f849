//! A unit's way through a router: in from the camera or a home, out to shards and other relays.

use std::sync::Arc;

use panorelay_cc::filter::holds_of_base;
use panorelay_proto::cache::Cache;
use panorelay_proto::machine::ConnId;
use panorelay_proto::unit::{Header, Track, Unit};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{Media, Message, Refusal, Want, misbehaved};

use super::CallRouter;
use super::allowance::CACHED_UNIT_COST;
use crate::context::Context;
use crate::shard_message::ShardMessage;

/// New units are passed on in batches this far apart: waking a shard costs more than a unit does.
const BATCH: TimeDelta = TimeDelta::ms(2);
/// A unit of the base that is worth this much time at the base's bitrate is large. The homes are
/// told when one has come, since a home that is short of egress may still have its copy queued.
const LARGE_SPAN: TimeDelta = TimeDelta::ms(200);

impl CallRouter {
    pub(super) fn on_media(
        &mut self,
        conn: ConnId,
        media: &Media<'_>,
        cx: &mut Context<'_>,
    ) -> Result<(), Refusal> {
        if let Some(source) = self.sources.get_mut(&conn)
            && let Some((take, camera)) = source.backlog
            && media.fragments.iter().all(|fragment| fragment.header.take == take)
        {
            for unit in source.receiver.on_media(cx.now, media, conn, cx.net).map_err(misbehaved)? {
                let unit = (Some(camera), Arc::new(unit));
                self.tap.record(&self.call, self.homes.as_deref(), unit, cx);
            }
            return Ok(());
        }
        let take = self.homes.as_ref().map(|homes| homes.take.id);
        // Media may overtake the message that declares its take. Unacknowledged, it comes again.
        if media.fragments.iter().any(|fragment| Some(fragment.header.take) != take) {
            return Ok(());
        }
        let is_owner = |camera| self.homes.as_ref().is_none_or(|homes| homes.may_be_of(camera));
        let (receiver, from_camera) =
            match (self.sources.get_mut(&conn), self.links.open.get_mut(&conn)) {
                (Some(source), _) if !is_owner(source.camera) => return Ok(()),
                (_, Some(link)) if link.rival.is_some() && link.rival == take => return Ok(()),
                (Some(source), _) if source.take.is_some() && source.take != take => return Ok(()),
                (Some(source), _) => (&mut source.receiver, true),
                (_, Some(link)) if link.dialled => {
                    link.behind_since = None;
                    if media.fragments.iter().any(|it| !it.header.track.is_essential()) {
                        link.tiles_at = Some(cx.now);
                    }
                    (&mut link.receiver, false)
                }
                _ => return Err(misbehaved("media that was not pulled")),
            };
        let units = receiver.on_media(cx.now, media, conn, cx.net).map_err(misbehaved)?;
        let newest = self.cache.as_ref().and_then(Cache::newest);
        units.into_iter().try_for_each(|unit| self.on_unit(Arc::new(unit), from_camera, cx))?;
        if !from_camera && self.cache.as_ref().and_then(Cache::newest) > newest {
            self.note_lead(conn, cx.now);
        }
        Ok(())
    }

    /// Notes that one link has brought a frame of the base before the others.
    fn note_lead(&mut self, leader: ConnId, now: Time) {
        self.links.each_flowing(|conn, link| {
            if conn != leader && link.dialled && link.relay != link.pull.home {
                link.behind_since.get_or_insert(now);
                if link.is_behind(now) && link.pull.want > Want::Base {
                    self.reconcile_at = Some(now);
                }
            }
        });
    }

    fn on_unit(
        &mut self,
        unit: Arc<Unit>,
        from_camera: bool,
        cx: &mut Context<'_>,
    ) -> Result<(), Refusal> {
        let (Some(homes), Some(cache)) = (&self.homes, &mut self.cache) else { return Ok(()) };
        let (header, newest) = (unit.header, cache.newest());
        if header.track.index() >= cache.take().track_count() {
            return Err(misbehaved("a unit of a track that the take does not have"));
        }
        let is_new = if from_camera {
            self.allowance.insert(cx.now, &unit, cache)?
        } else {
            cache.insert(unit.clone())
        };
        if cache.newest() > newest {
            self.advanced = cx.now;
        }
        if homes.record.may_record(header.track) && homes.include(cx.shard.id()) {
            self.tap.record(&self.call, Some(homes), (homes.camera, unit.clone()), cx);
        }
        if is_new {
            cx.shard.counters.bytes_in += u64::from(header.size);
            self.fresh.push(unit);
            self.flush_at.get_or_insert(cx.now + BATCH);
        }
        Ok(())
    }

    /// Passes on the units that have come since the last time.
    pub(super) fn flush(&mut self, cx: &mut Context<'_>) {
        if self.flush_at.take().is_none() {
            return;
        }
        let units: Arc<[_]> = self.fresh.drain(..).collect();
        self.fanout.add(units.len());
        for &shard in self.shards.keys() {
            cx.shard.post(shard, ShardMessage::Units(self.call.clone(), units.clone()));
        }
        let is_large = |cache: &Cache, Header { track, size, .. }| {
            track == Track::BASE && size as usize > cache.take().base_rate.bytes_in(LARGE_SPAN)
        };
        let cache = self.cache.as_ref();
        let held = cache
            .filter(|it| units.iter().any(|unit| is_large(it, unit.header)))
            .map(holds_of_base);
        self.links.each_flowing(|conn, link| {
            if let Some(held) =
                held.as_ref().filter(|_| link.dialled && link.pull.want > Want::Nothing)
            {
                cx.net.send(conn, Message::Holds(held.clone()));
            }
            let Some(filter) = &mut link.filter else { return };
            let selection = filter.selection();
            for unit in units.iter().filter(|unit| selection.includes(unit.header.track)) {
                filter.offer(cx.now, unit);
                cx.shard.counters.steps += 1;
            }
        });
    }

    /// Gives a shard that has just gained its first viewer all that it has missed.
    pub(super) fn catch_up(&mut self, shard: usize, cx: &mut Context<'_>) {
        self.brief_shard(shard, cx);
        let (Some(homes), Some(cache)) = (&self.homes, &self.cache) else { return };
        cx.shard
            .post(shard, ShardMessage::Partitioned(self.call.clone(), self.partition.is_lost()));
        cx.shard.post(
            shard,
            ShardMessage::InterRegionDelay(self.call.clone(), self.inter_region_delay_ms),
        );
        let has_tiles = self.openings.free_at() <= cx.now;
        let units = cached(cache, |track| has_tiles || track.is_essential());
        self.openings.spend(cx.now, CACHED_UNIT_COST * units.len() as f64);
        self.lacking_tiles.extend((!has_tiles).then_some(shard));
        if self.room.everyone.is_in_use() {
            let room = self.room.everyone.clone();
            cx.shard.post(shard, ShardMessage::RoomDown(self.call.clone(), room));
        }
        cx.shard.post(shard, ShardMessage::Homes(self.call.clone(), homes.clone()));
        cx.shard.post(shard, ShardMessage::Catalog(self.call.clone(), cache.catalog().clone()));
        cx.shard.post(shard, ShardMessage::Units(self.call.clone(), units));
        cx.shard.post(shard, ShardMessage::Advanced(self.call.clone(), self.advanced));
    }

    /// Gives shards the cached tiles that they have had to wait for, as far as the call may.
    pub(super) fn give_tiles(&mut self, cx: &mut Context<'_>) {
        while let Some(cache) = self.cache.as_ref().filter(|_| self.openings.free_at() <= cx.now)
            && let Some(shard) = self.lacking_tiles.pop_first()
        {
            let units = cached(cache, |track| !track.is_essential());
            self.openings.spend(cx.now, CACHED_UNIT_COST * units.len() as f64);
            cx.shard.post(shard, ShardMessage::Units(self.call.clone(), units));
        }
    }
}

fn cached(cache: &Cache, is_wanted: impl Fn(&Track) -> bool) -> Arc<[Arc<Unit>]> {
    cache.take().tracks().filter(is_wanted).flat_map(|track| cache.units(track)).cloned().collect()
}
