//! How old a take is, by the relays' wall clocks. A camera's date may be anything.

use std::ops::Range;
use std::time::Duration;

use panorelay_proto::recording::Key;

use crate::links::Links;
use crate::listing::{Copies, Listing};

/// When a take was made. Times are in milliseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Age {
    /// When it began.
    pub began_ms: u64,
    /// About when its last frame was captured.
    pub end_ms: u64,
    /// For how long its camera has surely been gone, even if one relay's clock is wrong.
    pub quiet: Duration,
    /// Whether it has ended or been sealed, or its camera has been gone since before a later take began.
    pub is_over: bool,
    /// Whether it is not over, and never will be sealed, since only the archive has it.
    pub is_stuck: bool,
}

impl Links {
    /// A date that has surely come, unless the clocks of two machines are ahead. Where all relays share
    /// one machine, two of them will do. One clock alone shows nothing, since the caller may share it.
    pub(crate) fn agreed_date_ms(&self) -> Option<u64> {
        let host = |relay| self.members.get(relay).map(|member| member.host);
        let (latest, _) = self.wall_clocks_ms.iter().max_by_key(|&(_, date_ms)| date_ms)?;
        let is_one_machine = self.members.keys().all(|other| host(other) == host(latest));
        let is_witness = |other| other != latest && (is_one_machine || host(other) != host(latest));
        let witnesses = self.wall_clocks_ms.iter().filter(|&(other, _)| is_witness(other));
        witnesses.map(|(_, &date_ms)| date_ms).max()
    }
}

impl Listing {
    /// A take's age. `own_ms` is the caller's wall clock, which can only make the take younger.
    pub fn age(&self, copies: &Copies, own_ms: u64) -> Age {
        let &Copies { ref manifest, is_in_catalog, has_camera, .. } = copies;
        let now_ms = self.date_ms.unwrap_or(0).min(own_ms);
        let Range { start: began_ms, end: end_ms } = manifest.captured_ms();
        let heard_ms = manifest.heard_ms.unwrap_or(u64::MAX);
        // A recording is as old as its end, which is not known while an import has more of it.
        let is_missing =
            |next| self.takes.range(Key::of_number(&manifest.call, next)).next().is_none();
        let is_imported = manifest.is_closed() && !manifest.next_upload.is_some_and(is_missing);
        // A take that names no camera was dated when a relay was upgraded, perhaps by that one alone.
        let gone_ms = match manifest.camera {
            None => heard_ms.max(end_ms),
            // What relays have heard of an upload is its importer, and not its camera.
            Some(_) if manifest.source_visit.is_some() && is_imported => end_ms,
            Some(_) => heard_ms,
        };
        let quiet = Duration::from_millis(now_ms.saturating_sub(gone_ms));
        let is_superseded = || {
            let mut others = self.takes.range(Key::of_call(&manifest.call)).map(|(_, it)| it);
            others.any(|it| it.rank() > copies.rank() && it.manifest.began_ms > Some(heard_ms))
        };
        // The archive's manifest of an open take is that of its first seconds, and so is its date.
        let is_over = manifest.is_closed()
            || is_in_catalog && !has_camera && (copies.is_closed_in_catalog || is_superseded());
        Age { began_ms, end_ms, quiet, is_over, is_stuck: !is_over && !is_in_catalog }
    }
}
