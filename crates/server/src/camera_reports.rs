//! Brings what an ingest knows of its cameras into their calls' events, by way of any relay.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::http::Method;
use panorelay_control::events::event::ProblemKind;
use panorelay_control::events::reports::{LIVE_EVERY_S, Row, batches};
use panorelay_control::usage::{CameraSample, Refusals};
use panorelay_ingest::{CallState, CallStatus, Ingest};
use panorelay_node::http::Client;
use panorelay_node::keys::Keys;
use panorelay_node::tls::Trust;
use panorelay_proto::access::Right;
use panorelay_proto::call::CallName;
use panorelay_proto::member::Member;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::cluster::http_address;

/// Where a relay takes them.
pub(crate) const CAMERA_REPORTS_PATH: &str = "/api/camera-reports";
const EVERY: Duration = Duration::from_secs(LIVE_EVERY_S);
const TIMEOUT: Duration = Duration::from_secs(2);
const RELAYS_TRIED: usize = 3;
/// While no relay answers, so many reports wait: an hour's.
const MAX_WAITING: usize = 720;
/// A tiler that is this far behind in so many samples in a row is short of cores. After a stall it catches up sooner.
const BEHIND_S: f64 = 2.0;
const SAMPLES_BEHIND: u32 = 3;

/// What an ingest has seen at one moment.
#[derive(Serialize, Deserialize)]
pub(crate) struct CameraReport {
    /// How long ago that was.
    pub age_ms: u64,
    pub rows: Vec<(CallName, Row)>,
}

/// Runs for ever.
pub async fn report_cameras(
    ingest: Weak<Ingest>,
    (keys, trust): (Arc<Keys>, Trust),
    relays: impl Fn() -> Vec<Member>,
) -> Infallible {
    let (mut sampler, mut waiting) = (Sampler::default(), VecDeque::new());
    // Ingests spread over the relays, and each stays with one that answers.
    let mut chosen = fastrand::usize(..1 << 16);
    loop {
        sleep(EVERY).await;
        let rows = ingest.upgrade().map(|it| sampler.rows(&it)).unwrap_or_default();
        waiting.extend(batches(rows).into_iter().map(|rows| (Instant::now(), rows)));
        waiting.drain(..waiting.len().saturating_sub(MAX_WAITING));
        let (relays, mut failures) = (relays(), 0);
        while let Some((at, rows)) = waiting.front()
            && failures < RELAYS_TRIED.min(relays.len())
        {
            let report =
                CameraReport { age_ms: at.elapsed().as_millis() as u64, rows: rows.clone() };
            let body = serde_json::to_string(&report).expect("it is plain data");
            let client = Client::of_node(&keys, Right::Administer, trust.clone(), TIMEOUT);
            let relay = http_address(&relays[chosen % relays.len()]);
            match client.request_with(relay, Method::POST, CAMERA_REPORTS_PATH, &body).await {
                Ok(_) => _ = waiting.pop_front(),
                Err(_) => (chosen, failures) = (chosen + 1, failures + 1),
            }
        }
    }
}

#[derive(Default)]
struct Sampler(BTreeMap<CallName, Trend>);

/// What one sample of a call leaves for the next.
#[derive(Clone, Copy, Default)]
struct Trend {
    /// In how many samples in a row its tiler has been behind.
    times_behind: u32,
    /// How much of the stream a thin link has held back at the camera, where no queue of ours shows it.
    held_back_s: Option<f64>,
}

impl Sampler {
    fn rows(&mut self, ingest: &Ingest) -> Vec<(CallName, Row)> {
        let (earlier, mut rows) = (std::mem::take(&mut self.0), Vec::new());
        for (name, status) in ingest.status().calls {
            if status.state != CallState::Ended && !status.is_untiled {
                let mut trend = earlier.get(&name).copied().unwrap_or_default();
                rows.push((name.clone(), Row::Camera(trend.sample(status))));
                self.0.insert(name, trend);
            }
        }
        for (name, refusals) in ingest.take_refusals() {
            rows.push((
                name,
                Row::Refused(Refusals { nonce: Some(fastrand::u64(..)), ..refusals }),
            ));
        }
        rows
    }
}

impl Trend {
    fn sample(&mut self, status: CallStatus) -> CameraSample {
        let CallStatus { state, width, behind_s, slowed_to, mut problems, .. } = status;
        self.times_behind = if behind_s >= BEHIND_S { self.times_behind + 1 } else { 0 };
        if self.times_behind >= SAMPLES_BEHIND {
            let words = format!("tiling is {behind_s:.0} s behind the camera");
            problems.push((ProblemKind::ShortTiler, words));
        }
        // An ingest calls a stream slow only once it has been so for two such periods.
        let shortfall_s = slowed_to.map(|speed| (1.0 - speed) * EVERY.as_secs_f64());
        self.held_back_s = shortfall_s.map(|more_s| self.held_back_s.unwrap_or(more_s) + more_s);
        let lag_s = behind_s + self.held_back_s.unwrap_or(0.0);
        let lag_ms = (state == CallState::Live).then_some((lag_s * 1e3) as u64);
        CameraSample { width: width as u32, lag_ms, problems }
    }
}
