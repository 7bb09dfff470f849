//! How what only a front knows reaches a call's `problem`, which the API asks of its tiler.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{Path, State};
use axum::http::{HeaderMap, Method, StatusCode};
use panorelay_media::StreamLog;
use panorelay_node::http::bearer;
use panorelay_node::keys::Keys;
use panorelay_proto::access::Right;
use panorelay_proto::call::CallName;

use super::link::client_of;
use crate::connection::{BROKEN_OFF, Closer};
use crate::peers::Peer;
use crate::registry::Registry;
use crate::status::spool_problem;

/// Where a tiler is told.
pub const PATH: &str = "/notices/{call}";
/// How often a notice is given again while it holds. The tiler forgets it after a minute.
const REPEAT_EVERY: Duration = Duration::from_secs(5);

/// What a front has last told one tiler, and when.
#[derive(Default)]
pub struct Notices(Option<(Instant, String)>);

impl Notices {
    /// Tells the tiler what is wrong with the `camera`'s connection or its `log`, without waiting for an answer.
    pub fn review(
        &mut self,
        camera: &Closer,
        log: &StreamLog,
        tiler: &Peer,
        keys: &Keys,
        call: &CallName,
    ) {
        let broken = camera.is_broken_off().then(|| BROKEN_OFF.to_owned());
        let problems = Vec::from_iter(broken.into_iter().chain(spool_problem(log)));
        let notice = problems.join("; ");
        let is_told =
            |(at, last): &(Instant, String)| *last == notice && at.elapsed() < REPEAT_EVERY;
        if notice.is_empty() || self.0.as_ref().is_some_and(is_told) {
            return;
        }
        self.0 = Some((Instant::now(), notice.clone()));
        let (client, tiler, call) = (client_of(tiler, keys), tiler.address, call.clone());
        tokio::spawn(async move {
            let path = format!("/notices/{call}");
            if let Err(error) = client.request_with(tiler, Method::POST, &path, &notice).await {
                tracing::warn!(%call, %tiler, %error, "cannot tell a tiler that {notice}");
            }
        });
    }
}

/// Takes a front's notice.
pub async fn accept(
    State(registry): State<Arc<Registry>>,
    Path(call): Path<CallName>,
    headers: HeaderMap,
    notice: String,
) -> Result<(), (StatusCode, String)> {
    let allowed = registry.config.keys.verify(bearer(&headers), None, Right::Publish);
    allowed.map_err(|why| (StatusCode::UNAUTHORIZED, why))?;
    registry.give_notice(&call, &notice);
    Ok(())
}
