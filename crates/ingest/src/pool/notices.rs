//! How what only a front knows reaches a call's `problem` and `dropped`, which the API asks of its tiler.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{Path, State};
use axum::http::{HeaderMap, Method, StatusCode};
use panorelay_media::StreamLog;
use panorelay_node::http::bearer;
use panorelay_node::keys::Keys;
use panorelay_proto::access::Right;
use panorelay_proto::call::CallName;
use serde::{Deserialize, Serialize};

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

/// One request of a front.
#[derive(Default, Serialize, Deserialize)]
struct Letter {
    notices: Vec<(Notice, String)>,
    /// How many more pictures have been lost before they reached the log.
    dropped: u64,
    /// Why the camera's stream has ended, if that is its fault.
    fault: Option<String>,
}

impl Letter {
    /// Does not wait for an answer.
    fn send(self, tiler: &Peer, keys: &Keys, call: &CallName) {
        let notice = serde_json::json!(self).to_string();
        let (client, tiler, call) = (client_of(tiler, keys), tiler.address, call.clone());
        tokio::spawn(async move {
            let path = format!("/notices/{call}");
            if let Err(error) = client.request_with(tiler, Method::POST, &path, &notice).await {
                tracing::warn!(%call, %tiler, %error, notice, "cannot tell a tiler what is wrong");
            }
        });
    }
}

/// Tells a tiler that has let go of a stream why that has ended, if the `camera` is at fault. It would otherwise
/// name only what its decoder has seen.
pub fn tell_fault(camera: &Closer, tiler: &Peer, keys: &Keys, call: &CallName) {
    if let fault @ Some(_) = camera.fault() {
        Letter { fault, ..Letter::default() }.send(tiler, keys, call);
    }
}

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
        let dropped = camera.take_untold();
        if dropped == 0 && (notices.is_empty() || self.told.as_ref().is_some_and(is_told)) {
            return;
        }
        self.told = Some((Instant::now(), notices.clone()));
        Letter { notices, dropped, fault: None }.send(tiler, keys, call);
    }
}

/// Takes a front's notices.
pub async fn accept(
    State(registry): State<Arc<Registry>>,
    Path(call): Path<CallName>,
    headers: HeaderMap,
    letter: String,
) -> Result<(), (StatusCode, String)> {
    let allowed = registry.config.keys.verify(bearer(&headers), None, Right::Publish);
    allowed.map_err(|why| (StatusCode::UNAUTHORIZED, why))?;
    let Letter { notices, dropped, fault } =
        serde_json::from_str(&letter).map_err(|why| (StatusCode::BAD_REQUEST, why.to_string()))?;
    notices.iter().for_each(|(about, words)| registry.give_notice(&call, *about, words));
    if dropped > 0 {
        registry.update(&call, |status| status.dropped += dropped);
    }
    fault.inspect(|why| registry.note_fronts_fault(&call, why));
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::Weak;

    use tokio::net::TcpListener;

    use super::*;
    use crate::testing;

    #[tokio::test(flavor = "multi_thread")]
    async fn pictures_that_are_lost_at_a_front_are_counted_once_at_its_tiler() {
        let ((front, _), (tiler, _)) = (testing::registry(), testing::registry());
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let peer = Peer {
            address: listener.local_addr().unwrap(),
            pin: tiler.config.identity.fingerprint().to_string(),
            free_cores: 1.0,
            calls: Vec::new(),
        };
        tokio::spawn(crate::http::serve(listener, tiler.clone()));
        let (call, log) = ("site".parse().unwrap(), StreamLog::in_memory(Default::default()));
        let (camera, mut notices) = (Closer::new(Weak::new()), Notices::default());
        front.add_route(CallName::clone(&call), camera.clone(), &log);
        let dropped = || tiler.status().calls.get(&call).map_or(0, |it| it.dropped);
        for (lost, total) in [(2, 2), (5, 7)] {
            front.note_dropped(&call, lost, "the last pictures are missing");
            let began = Instant::now();
            while dropped() < total {
                assert!(began.elapsed().as_secs() < 30, "the tiler does not count them");
                notices.review(&camera, &log, false, &peer, &tiler.config.keys, &call);
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            assert_eq!(dropped(), total);
        }
    }
}
