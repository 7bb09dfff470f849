//! What a guide's relay keeps of the homes' answers.

use std::collections::BTreeMap;

use panorelay_proto::decisions::LockId;
use panorelay_proto::member::RelayId;
use panorelay_proto::units::Time;
use panorelay_proto::wire::Census;

/// What the homes have told a guide's relay.
#[derive(Default)]
pub(crate) struct Censuses {
    /// The last of each relay that has answered, with the last seats that it has told of, and when it came.
    pub latest: BTreeMap<RelayId, (Census, Time)>,
    /// When the homes were last asked in the regular way, and when for their seats too.
    pub asked_at: Option<Time>,
    pub seats_asked_at: Option<Time>,
    pub naming: Option<Naming>,
}

/// A lock that names no seats yet.
pub(crate) struct Naming {
    pub lock: LockId,
    pub since: Time,
    /// Whether it was made at this relay. If not, this one names them only if that fails to.
    pub is_own: bool,
    /// When this relay locked the call, if it did. That is before `since` if the order has been given again.
    pub locked_at: Option<Time>,
}

impl Censuses {
    /// The answers that have come since then.
    pub fn since(&self, since: Time) -> impl Iterator<Item = &Census> {
        self.latest.values().filter(move |&&(_, at)| at >= since).map(|(census, _)| census)
    }
}
