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
use crate::status::{Notice, spool_problem};

/// Where a tiler is told.
pub const PATH: &str = "/notices/{call}";
/// How often a notice is given again while it holds. The tiler forgets it after a minute.
const REPEAT_EVERY: Duration = Duration::from_secs(5);

/// How long a call may be without the standby that it asks for, before that is a problem.
const STANDBY_WAIT: Duration = Duration::from_secs(20);
const NO_STANDBY: &str =
    "it has no standby, since no other ingest of the pool has the cores to spare";

/// What a front tells one tiler.
#[derive(Default)]
pub struct Notices {
    /// What it has last told it, and when.
    told: Option<(Instant, Vec<(Notice, String)>)>,
    lacking_since: Option<Instant>,
}

impl Notices {
    /// Tells the tiler what is wrong with the `camera`'s connection or its `log`, and if the call
    /// `lacks_standby` that its owner has asked for. It does not wait for an answer.
    pub fn review(
        &mut self,
        camera: &Closer,
        log: &StreamLog,
        lacks_standby: bool,
        tiler: &Peer,
        keys: &Keys,
        call: &CallName,
    ) {
        let broken = camera.is_broken_off().then(|| BROKEN_OFF.to_owned());
        self.lacking_since = lacks_standby.then(|| self.lacking_since.unwrap_or_else(Instant::now));
        let lack =
            self.lacking_since.filter(|it| it.elapsed() > STANDBY_WAIT).map(|_| NO_STANDBY.into());
        let all = [
            (Notice::BrokenOff, broken),
            (Notice::Loss, camera.loss_within(REPEAT_EVERY)),
            (Notice::Spool, spool_problem(log)),
            (Notice::NoStandby, lack),
        ];
        let notices =
            Vec::from_iter(all.into_iter().filter_map(|(about, words)| Some((about, words?))));
        let is_told = |(at, last): &(Instant, _)| *last == notices && at.elapsed() < REPEAT_EVERY;
        if notices.is_empty() || self.told.as_ref().is_some_and(is_told) {
            return;
        }
        let notice = serde_json::json!(notices).to_string();
        self.told = Some((Instant::now(), notices));
        let (client, tiler, call) = (client_of(tiler, keys), tiler.address, call.clone());
        tokio::spawn(async move {
            let path = format!("/notices/{call}");
            if let Err(error) = client.request_with(tiler, Method::POST, &path, &notice).await {
                tracing::warn!(%call, %tiler, %error, notice, "cannot tell a tiler what is wrong");
            }
        });
    }
}

/// Takes a front's notices.
pub async fn accept(
    State(registry): State<Arc<Registry>>,
    Path(call): Path<CallName>,
    headers: HeaderMap,
    notices: String,
) -> Result<(), (StatusCode, String)> {
    let allowed = registry.config.keys.verify(bearer(&headers), None, Right::Publish);
    allowed.map_err(|why| (StatusCode::UNAUTHORIZED, why))?;
    let notices: Vec<(Notice, String)> =
        serde_json::from_str(&notices).map_err(|why| (StatusCode::BAD_REQUEST, why.to_string()))?;
    notices.iter().for_each(|(about, words)| registry.give_notice(&call, *about, words));
    Ok(())
}
