//! Which nodes keep an eye on the catalog for the whole cluster, so that its load does not grow with their number.

use std::sync::Arc;
use std::time::Duration;

use panorelay_catalog::EPOCH_KEY;
use panorelay_node::store::{StoreClient, Watch};
use tokio::time::Instant;

/// Other nodes look about this often, in case no steward can do a job.
const SELDOM: Duration = Duration::from_secs(30);

/// Says whether this node is one of the [stewards](panorelay_catalog::liveness::Liveness::stewards) at present.
#[derive(Clone)]
pub struct Duty(pub Arc<dyn Fn() -> bool + Send + Sync>);

impl Duty {
    /// That of a node which has no others beside it.
    pub fn always() -> Self {
        Self(Arc::new(|| true))
    }

    pub(crate) fn is_steward(&self) -> bool {
        (self.0)()
    }
}

/// Says when a task has to look at the catalog although it has nothing to do.
pub struct Pace {
    duty: Duty,
    epoch: Watch,
    due: Instant,
}

impl Pace {
    pub fn new(store: &StoreClient, duty: Duty) -> Self {
        Self { duty, epoch: store.watch(&[EPOCH_KEY]), due: Instant::now() }
    }

    /// A steward always has to. So does any node when the catalog may have been lost or put back.
    pub fn is_due(&mut self) -> bool {
        let is_same_epoch = self.epoch.changes().is_some_and(|it| it.is_empty());
        let is_due = !is_same_epoch || self.duty.is_steward() || Instant::now() >= self.due;
        if is_due {
            self.due = Instant::now() + SELDOM.mul_f64(0.5 + fastrand::f64());
        }
        is_due
    }

    /// Has the task look again at its next turn.
    pub fn hurry(&mut self) {
        self.due = Instant::now();
    }
}
