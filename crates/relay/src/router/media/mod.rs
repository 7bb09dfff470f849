//! The way of units and of the track catalog through a router: in from the camera or a parent, and
//! out to shards and other relays.

mod allowance;
mod tap;

use std::collections::BTreeSet;
use std::sync::Arc;

use panorelay_cc::filter::holds_of_base;
use panorelay_proto::cache::Cache;
use panorelay_proto::catalog::CatalogUpdate;
use panorelay_proto::machine::ConnId;
use panorelay_proto::unit::{Header, Track, Unit};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{Media, Message, Refusal, Want, misbehaved};

use self::allowance::{Allowance, CACHED_UNIT_COST, Fanout, OPENING_BURST};
use self::tap::Tap;
use super::call::Call;
use crate::context::Context;
use crate::limits::RateLimit;
use crate::shard_message::ShardMessage;

/// New units are passed on in batches this far apart: waking a shard costs more than a unit does.
const BATCH: TimeDelta = TimeDelta::ms(2);
/// A unit of the base that is worth this much time at the base's bitrate is large. The parents are
/// told when one has come, since one that is short of egress may still have its copy queued.
const LARGE_SPAN: TimeDelta = TimeDelta::ms(200);

pub(crate) struct Forwarder {
    /// Units not yet passed on, and when they will be.
    fresh: Vec<Arc<Unit>>,
    pub flush_at: Option<Time>,
    allowance: Allowance,
    pub fanout: Fanout,
    pub tap: Tap,
    /// Limits the work of starting tiles on trunks and on shards. Beyond it they start later.
    pub openings: RateLimit,
    /// The shards that have yet to be given the cached tiles.
    pub lacking_tiles: BTreeSet<usize>,
}

impl Forwarder {
    pub fn new(now: Time) -> Self {
        Self {
            fresh: Vec::new(),
            flush_at: None,
            allowance: Allowance::new(now),
            fanout: Fanout::default(),
            tap: Tap::new(now),
            openings: RateLimit::new(now, OPENING_BURST),
            lacking_tiles: BTreeSet::new(),
        }
    }

    pub fn on_media(
        &mut self,
        call: &mut Call,
        conn: ConnId,
        media: &Media<'_>,
        cx: &mut Context<'_>,
    ) -> Result<(), Refusal> {
        if let Some(source) = call.sources.get_mut(&conn)
            && let Some((take, camera)) = source.backlog
            && media.fragments.iter().all(|fragment| fragment.header.take == take)
        {
            for unit in source.receiver.on_media(cx.now, media, conn, cx.net).map_err(misbehaved)? {
                let unit = (Some(camera), Arc::new(unit));
                self.tap.record(&call.name, call.homes.as_deref(), unit, cx);
            }
            return Ok(());
        }
        let take = call.homes.as_ref().map(|homes| homes.take.id);
        // Media may overtake the message that declares its take. Unacknowledged, it comes again.
        if media.fragments.iter().any(|fragment| Some(fragment.header.take) != take) {
            return Ok(());
        }
        let is_owner = |camera| call.homes.as_ref().is_none_or(|homes| homes.may_be_of(camera));
        let (receiver, from_camera) =
            match (call.sources.get_mut(&conn), call.links.open.get_mut(&conn)) {
                (Some(source), _) if !is_owner(source.camera) => return Ok(()),
                (_, Some(link)) if link.rival.is_some() && link.rival == take => return Ok(()),
                (Some(source), _) if source.take.is_some() && source.take != take => return Ok(()),
                (Some(source), _) => (&mut source.receiver, true),
                (_, Some(link)) if link.dialled => {
                    link.behind_since = None;
                    link.counts.on_packet(media.number);
                    if media.fragments.iter().any(|it| !it.header.track.is_essential()) {
                        link.tiles_at = Some(cx.now);
                    }
                    (&mut link.receiver, false)
                }
                _ => return Err(misbehaved("media that was not pulled")),
            };
        let units = receiver.on_media(cx.now, media, conn, cx.net).map_err(misbehaved)?;
        let newest = call.cache.as_ref().and_then(Cache::newest);
        units
            .into_iter()
            .try_for_each(|unit| self.on_unit(call, Arc::new(unit), from_camera, cx))?;
        if !from_camera && call.cache.as_ref().and_then(Cache::newest) > newest {
            call.links.note_lead(conn, cx.now);
        }
        Ok(())
    }

    fn on_unit(
        &mut self,
        call: &mut Call,
        unit: Arc<Unit>,
        from_camera: bool,
        cx: &mut Context<'_>,
    ) -> Result<(), Refusal> {
        let (Some(homes), Some(cache)) = (&call.homes, &mut call.cache) else { return Ok(()) };
        let (header, newest) = (unit.header, cache.newest());
        if header.track.slot(cache.take().track_count()).is_none() {
            return Err(misbehaved("a unit of a track that the take does not have"));
        }
        let is_new = if from_camera {
            self.allowance.insert(cx.now, &unit, cache)?
        } else {
            cache.insert(unit.clone())
        };
        if cache.newest() > newest {
            call.advanced = cx.now;
        }
        if homes.record.may_record(header.track) && homes.include(cx.shard.id()) {
            self.tap.record(&call.name, Some(homes), (homes.camera, unit.clone()), cx);
        }
        if is_new {
            cx.shard.counters.bytes_in += u64::from(header.size);
            self.fresh.push(unit);
            self.flush_at.get_or_insert(cx.now + BATCH);
        }
        Ok(())
    }

    /// Passes on the units that have come since the last time.
    pub fn flush(&mut self, call: &mut Call, cx: &mut Context<'_>) {
        if self.flush_at.take().is_none() {
            return;
        }
        let units: Arc<[_]> = self.fresh.drain(..).collect();
        self.fanout.add(units.len());
        if call.is_cleared {
            call.post(|name| ShardMessage::Units(name, units.clone()), cx);
        }
        let is_large = |cache: &Cache, Header { track, size, .. }| {
            track == Track::BASE && size as usize > cache.take().base_rate.bytes_in(LARGE_SPAN)
        };
        let cache = call.cache.as_ref();
        let held = cache
            .filter(|it| units.iter().any(|unit| is_large(it, unit.header)))
            .map(holds_of_base);
        call.links.each_flowing(|conn, link| {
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

    /// Gives a shard that has just gained its first viewer the take, and what is cached of it.
    pub fn catch_up(&mut self, call: &Call, shard: usize, cx: &mut Context<'_>) {
        let (Some(homes), Some(cache)) = (&call.homes, &call.cache) else { return };
        let has_tiles = self.openings.free_at() <= cx.now;
        let units = cached(cache, |track| call.is_cleared && (has_tiles || track.is_essential()));
        self.openings.spend(cx.now, CACHED_UNIT_COST * units.len() as f64);
        self.lacking_tiles.extend((!has_tiles).then_some(shard));
        cx.shard.post(shard, ShardMessage::Homes(call.name.clone(), homes.clone()));
        cx.shard.post(shard, ShardMessage::Catalog(call.name.clone(), cache.catalog().clone()));
        cx.shard.post(shard, ShardMessage::Units(call.name.clone(), units));
        cx.shard.post(shard, ShardMessage::Advanced(call.name.clone(), call.advanced));
    }

    /// Adopts a catalog that is newer than the one it has, and passes it on.
    pub fn on_catalog(
        &mut self,
        call: &mut Call,
        update: CatalogUpdate,
        cx: &mut Context<'_>,
    ) -> Result<(), Refusal> {
        // The sender may not have heard yet that a later take has begun.
        let Some(cache) = call.cache.as_mut().filter(|it| it.take().id == update.take) else {
            return Ok(());
        };
        let catalog = update.apply_to(cache.catalog());
        let Some(catalog) = catalog.filter(|it| it.is_valid_for(cache.take())) else {
            return Err(misbehaved("the catalog does not fit its take"));
        };
        let catalog = Arc::new(catalog);
        if cache.set_catalog(catalog.clone()) {
            call.links.each_flowing(|conn, link| link.send_catalog(conn, cache, cx));
            call.post(|name| ShardMessage::Catalog(name, catalog.clone()), cx);
        }
        Ok(())
    }

    /// Gives shards the cached tiles that they have had to wait for, as far as the call may.
    pub fn give_tiles(&mut self, call: &Call, cx: &mut Context<'_>) {
        while let Some(cache) = call.cache.as_ref().filter(|_| self.openings.free_at() <= cx.now)
            && let Some(shard) = self.lacking_tiles.pop_first()
        {
            let units = cached(cache, |track| call.is_cleared && !track.is_essential());
            self.openings.spend(cx.now, CACHED_UNIT_COST * units.len() as f64);
            cx.shard.post(shard, ShardMessage::Units(call.name.clone(), units));
        }
    }
}

fn cached(cache: &Cache, is_wanted: impl Fn(&Track) -> bool) -> Arc<[Arc<Unit>]> {
    cache.take().tracks().filter(is_wanted).flat_map(|track| cache.units(track)).cloned().collect()
}
