//! Which of a source's pictures had already arrived when their recording was deleted.

use panorelay_proto::unit::Frame;

use crate::lineage::Name;
use crate::source::Source;

/// Up to this much is always on its way through a decoder. Viewers would freeze if that were left out.
const USUAL_DELAY_S: f64 = 1.0;

/// Follows one take's source.
#[derive(Default)]
pub(crate) struct DeletedInput {
    erased_before: Frame,
    /// Up to which time of its stream a backlog had arrived by the last picture, and by the last deletion.
    arrived: Option<(Name, f64)>,
    deleted: Option<(Name, f64)>,
    is_all_deleted: bool,
}

impl DeletedInput {
    /// Whether a deletion covers the source's present picture. To be asked of each.
    pub fn covers(
        &mut self,
        source: &dyn Source,
        erased_before: Frame,
        is_overtaken: bool,
    ) -> bool {
        if std::mem::replace(&mut self.erased_before, erased_before) < erased_before {
            // What has arrived since the last picture may have been filmed after the deletion.
            (self.deleted, self.is_all_deleted) = (self.arrived, is_overtaken);
        }
        let Some(origin) = source.origin() else { return false };
        let (stream, behind_s) = (origin.stream.name(), source.backlog_s());
        let end_s = origin.time_s + behind_s + 0.5 / source.fps();
        self.arrived = (behind_s > USUAL_DELAY_S).then_some((stream, end_s));
        self.is_all_deleted || self.deleted.is_some_and(|it| it.0 == stream && origin.time_s < it.1)
    }
}
