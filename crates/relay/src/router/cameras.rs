//! How a router takes in cameras, and what they say.

use panorelay_proto::call::Homes;
use panorelay_proto::machine::ConnId;
use panorelay_proto::recording::CameraId;
use panorelay_proto::take::Take;
use panorelay_proto::units::Rate;
use panorelay_proto::wire::{Message, Reason, Refusal, misbehaved};

use super::source::{self, Source};
use super::{CallRouter, MAX_SOURCES, check_take};
use crate::admission::params::params as admission_params;
use crate::admission::{base_reservation, surviving_share};
use crate::context::Context;
use crate::credentials::{Credentials, ended};
use crate::excess::afford;
use crate::params::room::params;

impl CallRouter {
    pub(crate) fn add_camera(
        &mut self,
        conn: ConnId,
        mut credentials: Credentials,
        camera: CameraId,
        cx: &mut Context<'_>,
    ) {
        if self.call.sources.len() >= MAX_SOURCES {
            let stalest =
                self.call.sources.iter().min_by_key(|(_, it)| (it.take.is_some(), it.heard));
            if let Some((&stalest, _)) = stalest {
                cx.close(stalest);
            }
        }
        self.on_decisions(false, &credentials.take_decisions(), cx);
        let mut source = Source::new(credentials, camera, cx);
        source.send_condition(conn, self.reach.is_partitioned(cx), cx);
        if source.credentials.overdue.is_none() {
            match self.keeper.recheck_end(cx.now) {
                Some(since) => (source.is_held_back, source.checked_since) = (true, since),
                None => cx.net.send(conn, Message::Welcome { relay: cx.shard.id() }),
            }
        }
        self.call.sources.insert(conn, source);
        self.admit_overdue_cameras(cx);
        self.reconcile(cx);
        self.tend_stored(cx);
    }

    /// Welcomes the cameras that have waited for the catalog. If the call is still ended, their takes are refused.
    pub(super) fn welcome_held_cameras(&mut self, cx: &mut Context<'_>) {
        for (&conn, source) in &mut self.call.sources {
            if source.is_held_back && !self.keeper.may_lack_opening(source.checked_since, cx.now) {
                source.is_held_back = false;
                cx.net.send(conn, Message::Welcome { relay: cx.shard.id() });
            }
        }
    }

    /// Welcomes each camera whose token and ticket are both past their date, if another relay says that
    /// its take is live. It refuses the others, once no relay is left to say so.
    pub(super) fn admit_overdue_cameras(&mut self, cx: &mut Context<'_>) {
        let live = self.call.homes.as_ref().filter(|homes| !homes.ended).map(|homes| homes.take.id);
        for (&conn, source) in &mut self.call.sources {
            let Some(refusal) = &source.credentials.overdue else { continue };
            if source.take == live {
                source.credentials.overdue = None;
                cx.net.send(conn, Message::Welcome { relay: cx.shard.id() });
            } else if cx.now - source.heard >= params().briefing_timeout || live.is_some() {
                cx.refuse(conn, *refusal.clone());
            }
        }
    }

    /// Refuses a new take whose base the relays could not send to the viewers who were admitted for the last.
    fn afford_audience(&self, take: &Take, cx: &Context<'_>) -> Result<(), Refusal> {
        let Some(last) = self.call.cache.as_ref().filter(|it| it.take().id < take.id) else {
            return Ok(());
        };
        let (table, members) = (&self.admissions.load_table, &cx.shard.members);
        let viewers = table.viewers();
        let reserved = cx.shard.config.floor.reservation(last) * f64::from(viewers);
        let growth = take.base_rate / last.take().base_rate.max(Rate(1));
        let needed = base_reservation(last) * (growth * f64::from(viewers));
        let lost = self.call.links.lost(cx.now);
        let living = members.iter().filter(|it| !it.draining && !lost.contains(&it.id));
        let share = admission_params().overfull_share
            * surviving_share(members, &cx.shard.config.member.region, &lost);
        let free = living.map(|it| it.capacity).sum::<Rate>() * share - table.firm();
        let room = reserved + free.max(Rate::ZERO);
        if growth <= 1.0 || needed <= room {
            return Ok(());
        }
        let percent = (room / needed * 100.0).floor();
        let detail = format!(
            "the relays cannot send this take to the call's {viewers} viewers: lower its bitrate to {percent}%"
        );
        Err(Refusal::new(Reason::Full, detail))
    }

    pub(super) fn on_camera_message(
        &mut self,
        conn: ConnId,
        message: Message,
        cx: &mut Context<'_>,
    ) -> Result<(), Refusal> {
        let Some(source) = self.call.sources.get_mut(&conn) else { return Ok(()) };
        if !source.allows_message(cx.now) {
            return Err(source::too_many_messages());
        }
        if message == Message::Pong {
            source.on_pong();
            return Ok(());
        }
        if let Some(refusal) = &source.credentials.overdue {
            return Err(*refusal.clone());
        }
        let is_over = |take| {
            self.keeper.decisions.is_ended()
                || cx.shard.config.authority.is_deleted(&self.call.name)
                || source.credentials.missed_end(take, self.keeper.decisions.run())
        };
        let homes = match message {
            Message::Homes(homes) if is_over(homes.take.id) => {
                let now_ms = cx.shard.config.authority.now().ms();
                // A camera erases what began after that date, so the call must not have been opened since.
                let since = source.checked_since;
                let is_upheld = self.keeper.is_end_upheld(&self.call, since, cx);
                let ended_ms = self.keeper.decisions.ended_ms().filter(|_| is_upheld);
                let ago_ms = ended_ms.map(|it| now_ms.saturating_sub(it));
                let ended_ago_ms = ago_ms.map(|it| it.try_into().unwrap_or(u32::MAX));
                return Err(Refusal { ended_ago_ms, ..ended() });
            }
            Message::Homes(homes) => Homes { camera: Some(source.camera), ..*homes },
            Message::Catalog(catalog) if source.take == Some(catalog.take) => {
                return self.forwarder.on_catalog(&mut self.call, *catalog, cx);
            }
            Message::Backlog { take, secret } => {
                source.backlog = Some((take, CameraId::of(Some(secret), "")));
                return Ok(());
            }
            _ => return Err(misbehaved("a camera may not send that")),
        };
        if self.call.homes.as_ref().is_some_and(|known| known.is_rival_of(&homes)) {
            return Err(Refusal::new(Reason::Denied, "another camera began a take of this number"));
        }
        if *source.take.get_or_insert(homes.take.id) != homes.take.id {
            return Err(misbehaved("a new take needs a new connection"));
        }
        check_take(&homes.take)?;
        afford(&homes, &cx.shard.members)?;
        self.afford_audience(&homes.take, cx)?;
        self.call.sources.entry(conn).and_modify(|source| source.homes = Some(homes.clone()));
        self.learn(homes, cx).inspect_err(|_| {
            self.call.sources.entry(conn).and_modify(|source| source.homes = None);
        })?;
        self.call.dismiss_old_cameras(cx);
        Ok(())
    }
}
