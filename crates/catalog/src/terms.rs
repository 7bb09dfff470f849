//! What the API's record of a call says about its visits.

use panorelay_proto::call::CallName;
use panorelay_proto::decisions::Decisions;
use panorelay_proto::recording::SpooledInput;
use panorelay_store::Op;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::cluster_id::CALLS;
use crate::results::Results;

/// Where a call's owner has ended its visits. A *term* lasts from one end or reopening to the next.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(default)]
pub struct Terms {
    /// The date of each end, by the clock of whichever node was asked.
    pub ends_ms: Vec<u64>,
    /// When the call was last opened after it had been closed. It only grows.
    pub opened_ms: u64,
    /// When the API made the call, in seconds since 1970, or else 0.
    pub created_s: u64,
}

impl Terms {
    /// The number of the present term. It changes with each end and each reopening, whatever their dates.
    pub(crate) fn present(&self) -> u64 {
        self.opened_ms.wrapping_add(self.ends_ms.len() as u64)
    }

    /// When the present term is said to have begun.
    pub(crate) fn began_ms(&self) -> u64 {
        self.opened_ms.max(self.ends_ms.last().copied().unwrap_or(0))
    }

    /// Describes input in a spool that began at this date.
    pub fn spooled_at(&self, began_ms: u64) -> SpooledInput {
        let ends_ms = || self.ends_ms.iter().copied().chain([self.opened_ms]);
        let start = ends_ms().filter(|&it| it < began_ms).max().map_or(0, |it| it + 1);
        let end = ends_ms().filter(|&it| it >= began_ms).min().unwrap_or(u64::MAX);
        SpooledInput { began_ms, term_ms: start..=end }
    }

    /// The keys of a call's record and of its room. A notebook goes by its call's.
    fn keys(call: &CallName) -> [String; 2] {
        let call = call.without_notebook();
        [format!("{CALLS}{call}"), format!("rooms/state/{call}")]
    }

    pub(crate) fn ops(call: &CallName) -> [Op; 2] {
        Self::keys(call).map(Op::Get)
    }

    /// Decodes the results of [`Self::ops`].
    pub(crate) fn read(call: &CallName, results: &Results) -> Self {
        let [record, room] = Self::keys(call);
        let (terms, room): (Self, Decisions) = (json(results, &record), json(results, &room));
        Self { opened_ms: terms.opened_ms.max(room.run().opened_ms()), ..terms }
    }
}

fn json<T: DeserializeOwned + Default>(results: &Results, key: &str) -> T {
    results.entry(key).and_then(|it| serde_json::from_slice(&it.value).ok()).unwrap_or_default()
}
