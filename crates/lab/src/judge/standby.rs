//! For how long a fault leaves a viewer with only one relay.

use panorelay_proto::units::TimeDelta;

use crate::history::{Note, Struck, ViewerHistory};

/// The time from a fault at a viewer's edge or standby until another relay has accepted its ticket, the one
/// that was struck is back, or the viewer leaves. None if the fault was elsewhere.
pub fn wait_for_standby(history: &ViewerHistory, fault: &Struck) -> Option<TimeDelta> {
    let (before, after) =
        history.notes.split_at(history.notes.partition_point(|it| it.0 <= fault.at));
    let (mut edge, mut standby) = (None, None);
    for &(_, note) in before {
        match note {
            Note::Relay(relay) => (edge, standby) = (Some(relay), None),
            Note::Standby(relay) => standby = Some(relay),
            _ => {}
        }
    }
    let is_other = |relay| ![edge, standby].contains(&Some(relay));
    if is_other(fault.relay) || history.leave < fault.at {
        return None;
    }
    let welcome = after.iter().find(|it| matches!(it.1, Note::Welcome(relay) if is_other(relay)));
    let ends = welcome.map(|it| it.0).into_iter().chain(fault.until).chain([history.leave]);
    Some(ends.min()? - fault.at)
}
