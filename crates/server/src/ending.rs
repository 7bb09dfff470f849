//! Ending a call and opening it again.
//!
//! Relays keep viewers out of a call that has ended, and the ingest keeps cameras out of one that
//! the server's own file says is closed. A call that either has as ended is ended in the other too,
//! and only [`Ending::open`] undoes that. So no crash or restart lets a camera back in.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{join_all, select_ok};
use panorelay_ingest::Ingest;
use panorelay_node::http::Client;
use panorelay_proto::access::{Authority, Right};
use panorelay_proto::call::CallName;
use panorelay_proto::room::{CallState, Order};
use tokio::sync::RwLock;
use tokio::task::block_in_place;

use crate::calls::{Call, Calls, ClosedBy};
use crate::relays::Cluster;

/// A relay answers an order within two seconds, unless it hangs.
const ORDER_TIMEOUT: Duration = Duration::from_secs(5);
/// The longest that a page waits to hear whether its calls are locked.
pub const READ_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Ending {
    pub calls: Arc<Calls>,
    pub ingest: Arc<Ingest>,
    pub cluster: Cluster,
    /// The relays' HTTP servers.
    pub relays: Vec<SocketAddr>,
    /// Opening excludes all else, or an answer from just before would end the call again.
    pub opening: RwLock<()>,
}

impl Ending {
    /// Cuts the camera off and ends its recording. The next camera begins another.
    pub fn end_visit(&self, name: &CallName) -> io::Result<()> {
        let now_ms = self.cluster.keys.calendar_ms();
        self.ingest.end(name);
        self.update(name, |call| call.ends_ms.push(now_ms))
    }

    /// Puts the camera and the viewers out, until the call is opened.
    pub async fn close(&self, name: &CallName, by: ClosedBy) -> io::Result<()> {
        let _not_opening = self.opening.read().await;
        let refused = self.refuse_cameras(name, by);
        self.order(name, Order::End).await.and(refused)
    }

    /// Opens a call, unless someone above `asker` has closed it. Returns whether it is open.
    pub async fn open(&self, name: &CallName, asker: ClosedBy) -> io::Result<bool> {
        let _opening = self.opening.write().await;
        let closed_by = self.closed_by(name);
        if closed_by > Some(asker) {
            return Ok(false);
        }
        let now_ms = self.cluster.keys.calendar_ms();
        self.order(name, Order::Open).await?;
        if closed_by.is_some() {
            self.update(name, |call| {
                call.closed_by = None;
                call.ends_ms.push(now_ms);
            })?;
        }
        Ok(true)
    }

    /// Finishes an end that only one side knows of, as when the guide has ended the call at a
    /// relay. Returns whether the call is locked.
    pub async fn reconcile(&self, name: &CallName) -> io::Result<bool> {
        let _not_opening = self.opening.read().await;
        let client = self.client(READ_TIMEOUT);
        let reads = || self.relays.iter().map(|&relay| Box::pin(client.order(relay, name, None)));
        let (CallState { locked, ended, .. }, _) = select_ok(reads()).await?;
        let is_closed = self.closed_by(name).is_some();
        if is_closed && !ended {
            self.order(name, Order::End).await?;
        } else if ended && !is_closed {
            // One relay alone may not have heard yet that the call has just been opened.
            let answers = join_all(reads()).await.into_iter().flatten();
            if answers.map(|it| it.ended).min() == Some(true) {
                self.refuse_cameras(name, ClosedBy::Guide)?;
            }
        }
        Ok(locked && !ended)
    }

    fn refuse_cameras(&self, name: &CallName, by: ClosedBy) -> io::Result<()> {
        let stored = self.update(name, |call| call.closed_by = call.closed_by.max(Some(by)));
        // Also on a full disk, since the picture must stop.
        self.ingest.end(name);
        stored
    }

    async fn order(&self, name: &CallName, order: Order) -> io::Result<()> {
        let (client, mut errors) = (self.client(ORDER_TIMEOUT), Vec::new());
        for &relay in &self.relays {
            match client.order(relay, name, Some(order)).await {
                Ok(_) => return Ok(()),
                Err(error) => errors.push(error.to_string()),
            }
        }
        Err(io::Error::other(format!("no relay could {order} the call: {}", errors.join("; "))))
    }

    fn client(&self, timeout: Duration) -> Client {
        let token = self.cluster.keys.issue(None, &[Right::Administer], 10 * ORDER_TIMEOUT);
        Client { trust: self.cluster.trust.clone(), token, timeout }
    }

    fn closed_by(&self, name: &CallName) -> Option<ClosedBy> {
        self.calls.get(name)?.closed_by
    }

    fn update(&self, name: &CallName, change: impl FnOnce(&mut Call)) -> io::Result<()> {
        block_in_place(|| self.calls.update(name, change))
    }
}
