//! The streams that an ingest stands by for.

use panorelay_proto::call::CallName;

use super::Registry;
use super::calls::Need;
use crate::closer::Closer;
use crate::status::Incoming;

impl Registry {
    /// Keeps spare cores for the standby on a `link`, and returns its frame rate. None if it must give way.
    pub fn stand_by(
        &self,
        call: &CallName,
        link: &Closer,
        incoming: Incoming,
        is_converted: bool,
        is_warm: bool,
    ) -> Option<f64> {
        let need = Need { incoming, is_converted, max_width: self.max_width(call) };
        self.calls().stand_by(call, link, need, is_warm)
    }

    pub fn end_standby(&self, link: &Closer) {
        self.calls().end_standby(link);
    }

    /// Counts that a standby has taken its call over.
    pub fn note_takeover(&self) {
        self.calls().status.takeovers += 1;
    }

    /// Whether the standby on a link is warm. None if there is none.
    pub fn standing_of(&self, link: &Closer) -> Option<bool> {
        self.calls().standing_of(link)
    }

    /// Whether no relay answers a call that is tiled here.
    pub fn is_cut_off(&self, call: &CallName) -> bool {
        self.calls().is_cut_off(call)
    }

    /// Whether a call that is tiled here is to have a standby.
    pub fn wants_standby(&self, call: &CallName) -> bool {
        (self.config.terms)(call).standby.unwrap_or_else(|| self.calls().is_large(call))
    }
}
