//! Telling cameras and other recorders what this relay holds of the takes that they follow.

use panorelay_proto::access::Authority;
use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{DiskId, FrameSet, Receipt, RecorderMessage, ReplicaStatus};
use panorelay_proto::units::{Rate, Time, TimeDelta};

use crate::params::params;
use crate::takes::TakeState;

/// What a status depends on, besides its take.
pub(crate) struct Reporter<'a> {
    pub me: RelayId,
    pub disk: Option<DiskId>,
    pub authority: &'a dyn Authority,
    /// The egress that one connection's statuses may take.
    pub rate: Rate,
    /// How long a status may wait for the next sync, if its only news is of frames that are not synced.
    pub sync_pause: TimeDelta,
    /// Whether a rescue is late. Cameras are told, and then give it their uplinks.
    pub is_late: bool,
    pub is_draining: bool,
    /// Whether the disk hangs, so that frames which wait for it should be copied elsewhere.
    pub is_hung: bool,
}

impl Reporter<'_> {
    /// Tells a take's followers whatever has changed since they were last told.
    pub fn report(&self, now: Time, take: &mut TakeState, net: &mut dyn Net) {
        let mut followers = std::mem::take(&mut take.followers);
        for (&conn, follower) in &mut followers {
            if std::mem::replace(&mut follower.version, take.version) != take.version {
                RecorderMessage::Manifest { manifest: take.manifest().for_followers() }
                    .send(conn, net);
            }
            let status = self.status(take, conn, follower.confirmed);
            follower.has_news = follower.status.as_deref() != Some(&status);
            let may_wait = now - follower.told_at < self.sync_pause * 1.25
                && follower
                    .status
                    .as_ref()
                    .is_some_and(|told| differs_only_in_unsynced(told, &status));
            if follower.has_news && now >= follower.next_at && !may_wait {
                follower.told_at = now;
                let turn = self.rate.time_for(status.likely_bytes()).min(params().retry_interval);
                (follower.has_news, follower.next_at) = (false, now + turn);
                follower.status = Some(Box::new(status.clone()));
                RecorderMessage::Status(status).send(conn, net);
            }
        }
        take.followers = followers;
    }

    fn status(&self, take: &TakeState, conn: ConnId, confirmed: u32) -> ReplicaStatus {
        let key = take.manifest().key();
        let camera = take.session.as_ref().filter(|session| session.conn == conn);
        let held = take.held.since(camera.map_or(0, |session| session.from));
        let receipt = camera.zip(self.disk).filter(|_| !held.is_empty()).map(|(session, disk)| {
            Receipt::issue(self.authority, &key, (self.me, disk), &take.held, session.from)
                .with_broken(self.authority, &key, &take.broken_from(session.from))
        });
        let chains_from = take.chains_from().filter(|_| camera.is_none() && !take.is_over());
        let chains = chains_from.map(|from| take.claimed().since(from)).unwrap_or_default();
        let coming = if self.is_hung { FrameSet::default() } else { take.coming.clone() };
        ReplicaStatus {
            relay: self.me,
            key,
            held: held.within_limit(),
            coming: coming.within_limit(),
            receipt,
            unfinished: camera.map(|session| session.unfinished()).unwrap_or_default(),
            wanted: camera.map(|session| session.wanted.clone()).unwrap_or_default(),
            lacks_chains_from: chains.without(&take.held).without(&take.coming).first(),
            late: self.is_late && camera.is_some(),
            confirmed,
            erased: take.erased,
            draining: self.is_draining,
        }
    }
}

fn differs_only_in_unsynced(old: &ReplicaStatus, new: &ReplicaStatus) -> bool {
    let flags =
        |it: &ReplicaStatus| (it.lacks_chains_from, it.late, it.confirmed, it.erased, it.draining);
    flags(old) == flags(new)
        && old.wanted == new.wanted
        && old.held == new.held
        && new.coming.covers(&old.coming)
}
