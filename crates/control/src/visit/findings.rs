//! Says whose fault a bad picture was.

use serde::Serialize;
use utoipa::ToSchema;

use crate::events::event::ProblemKind;
use crate::events::minute::{MINUTE_MS, Minute, Watched};

/// A view is soft if it is sent at less than this share of the sharpness that the rest of the audience has.
const SOFT_SHARE: f64 = 0.5;
/// Less of a minute than this says little of a viewer, whose first seconds are always soft.
const TELLING_MS: u64 = 15_000;
/// A change of the camera's lag by this much can freeze any viewer. A steady lag freezes nobody.
const FREEZING_LAG_MS: u64 = 500;

/// Why a picture was bad.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// The camera had the `problem`.
    Camera,
    /// Most viewers had freezes or losses while the camera was well. The relays or a link that they share may be at fault.
    Audience,
    /// One viewer had losses or freezes that neither the camera nor the rest of the audience explains.
    ViewerLink,
    /// One viewer's picture was much softer than the others', as on a thin link, a slow device or a small screen.
    ViewerSoft,
}

/// A stretch of minutes with one cause of a bad picture.
#[derive(Clone, Debug, PartialEq, Serialize, ToSchema)]
pub struct Finding {
    /// What it was.
    pub cause: Cause,
    /// The camera's problem, if it was that.
    pub problem: Option<ProblemKind>,
    /// The `id` of the participant, if it was one viewer's.
    pub participant: Option<u64>,
    /// That participant's name, or else the viewer that its token names, if either is known.
    pub name: Option<String>,
    /// When its first minute began.
    pub from_ms: u64,
    /// When its last ended.
    pub to_ms: u64,
}

/// All that was wrong in each minute, of some that are given with their times. The camera has begun again at
/// `restarts_ms`, and has sent its last picture at `end_ms`.
pub(super) fn of_minutes(
    minutes: &[(u64, Minute)],
    restarts_ms: &[u64],
    end_ms: Option<u64>,
) -> Vec<Finding> {
    let is_well = |nth: usize| {
        let minute = &minutes[nth].1;
        let before_ms = nth.checked_sub(1).and_then(|it| minutes[it].1.least_lag_ms);
        let least_ms = before_ms.min(minute.least_lag_ms).unwrap_or(0);
        minute.problems.iter().all(|it| *it == ProblemKind::Recording)
            && minute.lag_ms < Some(least_ms.saturating_add(FREEZING_LAG_MS))
    };
    let of_nth = |(nth, (time_ms, minute)): (usize, &(u64, Minute))| {
        // Viewers feel a camera's problem before it is noticed, and are read after it is over.
        let mut around = nth.saturating_sub(1)..minutes.len().min(nth + 2);
        // The wait for a camera that begins again counts as a freeze.
        let is_awaited = restarts_ms.contains(time_ms);
        let is_camera_well = !is_awaited && around.all(is_well);
        let mut found = of_minute(*time_ms, minute, is_camera_well);
        // A pause after the last picture is no part of the visit.
        if end_ms.is_some() && minute.lost_from_ms >= end_ms {
            found.retain(|it| it.problem != Some(ProblemKind::Lost));
        }
        found
    };
    minutes.iter().enumerate().flat_map(of_nth).collect()
}

fn of_minute(from_ms: u64, minute: &Minute, is_camera_well: bool) -> Vec<Finding> {
    let to_ms = from_ms + MINUTE_MS;
    let found = |cause, problem, participant| Finding {
        cause,
        problem,
        participant,
        name: None,
        from_ms,
        to_ms,
    };
    let mut all =
        Vec::from_iter(minute.problems.iter().map(|&it| found(Cause::Camera, Some(it), None)));
    let troubled = minute.viewers.iter().filter(|it| it.1.is_troubled());
    if troubled.count() > 1 && 2 * minute.troubled_ms > minute.all.ms {
        all.extend(is_camera_well.then(|| found(Cause::Audience, None, None)));
        return all;
    }
    for (id, watched) in &minute.viewers {
        // No fault of the camera loses a viewer's packets.
        let loses = Watched { freezes: 0, ..*watched }.is_troubled();
        if loses || is_camera_well && watched.is_troubled() {
            all.push(found(Cause::ViewerLink, None, Some(*id)));
        } else if is_camera_well && is_soft(watched, &minute.all) {
            all.push(found(Cause::ViewerSoft, None, Some(*id)));
        }
    }
    all
}

fn is_soft(own: &Watched, all: &Watched) -> bool {
    let others = [0, 1].map(|nth| all.sharpness[nth].saturating_sub(own.sharpness[nth]));
    let both = share(own.sharpness).zip(share(others));
    own.ms >= TELLING_MS && both.is_some_and(|(own, others)| own < SOFT_SHARE * others)
}

/// A sum of levels as a share of the most that it could be.
pub(super) fn share([sum, most]: [u64; 2]) -> Option<f64> {
    (most > 0).then(|| sum as f64 / most as f64)
}

impl Finding {
    /// What two findings have in common if one goes on from the other.
    pub(super) fn subject(&self) -> (Cause, Option<ProblemKind>, Option<u64>) {
        (self.cause, self.problem, self.participant)
    }
}
