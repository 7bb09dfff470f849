//! Confirms frames that lacked a second zone when their camera left, once they have one.
//!
//! While the camera is there, it asks again by itself. Its spool keeps the receipts too, in case this relay restarts.

use panorelay_proto::recording::{FrameSet, Key};
use panorelay_proto::units::Time;

use super::Zones;
use crate::catalog_link::CatalogLink;
use crate::peers::Peers;
use crate::takes::{Postponed, Takes};

/// Call it before each step of the take's comparison, whose answers show what the other zone has.
pub(crate) fn confirm_postponed(
    now: Time,
    key: &Key,
    (takes, peers): (&mut Takes, &Peers),
    catalog: &mut CatalogLink,
) -> Option<()> {
    let take = takes.get(key).filter(|it| it.session.is_none())?;
    let zones = Zones { peers, catalog: Some(catalog.get()?) };
    let is_deleted = take.manifest().deleted;
    if !zones.withheld(&take.postponed.as_ref()?.held, take, takes.me).is_empty() && !is_deleted {
        return None;
    }
    let postponed = takes.all.get_mut(key)?.postponed.take().filter(|_| !is_deleted)?;
    let Postponed { held, began, end } = *postponed;
    takes.edit(now, key, |manifest| {
        let was_presumed = manifest.is_end_presumed();
        manifest
            .add_all_saved(&held.iter().fold(FrameSet::default(), |all, it| all.union(&it.frames)));
        held.iter().flat_map(|it| &it.receipts).for_each(|it| manifest.add_holder(it.relay));
        if let Some(end) = end.filter(|&it| it == manifest.saved.end()) {
            manifest.close(end);
            manifest.is_end_confirmed |= was_presumed;
        }
    });
    catalog.ask()?.commit(now, takes.get(key)?.manifest(), &held, began);
    Some(())
}
