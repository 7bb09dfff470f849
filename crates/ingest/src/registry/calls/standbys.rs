//! Which streams an ingest stands by for, and which of its own calls are to have a standby.
//!
//! A standby uses only cores that no call has, and gives way to any. It needs room to decode beside the older
//! ones, and to be tiled at its full width if it alone is promoted.

use panorelay_proto::call::CallName;

use super::Calls;
use crate::capacity;
use crate::connection::Closer;
use crate::params::params;
use crate::status::{Incoming, StandbyStatus};

/// What a standby would need of this ingest.
#[derive(Clone, Copy)]
pub struct Need {
    pub incoming: Incoming,
    pub is_converted: bool,
    pub max_width: usize,
}

impl<T> Calls<T> {
    /// Begins or goes on standing by for the stream on a `link`. Returns the frame rate that it would be tiled at.
    /// None if there is no room for it, or no longer.
    pub fn stand_by(
        &mut self,
        call: &CallName,
        link: &Closer,
        Need { incoming: Incoming { size, fps }, is_converted, max_width }: Need,
        is_warm: bool,
    ) -> Option<f64> {
        let place = self.standbys.iter().position(|it| it.0 == *link);
        let older = &self.standbys[..place.unwrap_or(self.standbys.len())];
        let spare = self.status.free_cores() - older.iter().map(|it| it.1.cores).sum::<f64>();
        let grant = capacity::grant(size, fps, is_converted, max_width, spare, false);
        let Some(grant) = grant.ok().filter(|it| it.width >= size.width.min(max_width)) else {
            self.end_standby(link);
            return None;
        };
        let cores = capacity::decoding_cores(size, fps, is_converted);
        let status = StandbyStatus { call: call.clone(), cores, is_warm };
        match place {
            Some(place) => self.standbys[place].1 = status,
            None => self.standbys.push((link.clone(), status)),
        }
        Some(grant.fps)
    }

    pub fn end_standby(&mut self, link: &Closer) {
        self.standbys.retain(|it| it.0 != *link);
    }

    /// Whether the standby on a link is warm. None if there is none.
    pub fn standing_of(&self, link: &Closer) -> Option<bool> {
        Some(self.standbys.iter().find(|it| it.0 == *link)?.1.is_warm)
    }

    pub fn is_cut_off(&self, call: &CallName) -> bool {
        self.running.get(call).is_some_and(|it| it.troubles.is_carried == Some(false))
    }

    /// Whether a call that is tiled here is large, and so has a standby unless its owner decides otherwise.
    pub fn is_large(&self, call: &CallName) -> bool {
        self.status.calls.get(call).is_some_and(|it| {
            let is_wide =
                it.input.is_some_and(|it| it.size.width > params().standby_width as usize);
            is_wide || it.most_viewers >= params().standby_viewers
        })
    }
}
