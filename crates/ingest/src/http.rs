//! Health, status and metrics over HTTP, under the same paths and rights as a relay's.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Json, Router};
use panorelay_node::http::{self, Room, Routers};
use panorelay_proto::access::Right;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use tokio::net::TcpListener;

use crate::pool::standby::probe;
use crate::pool::{notices, tiler};
use crate::registry::Registry;
use crate::status::{CallState, Status};

const MAX_CLIENTS: usize = 64;
const MAX_STAY: Duration = Duration::from_secs(60);

type Shared = State<Arc<Registry>>;

pub async fn serve(listener: TcpListener, registry: Arc<Registry>) {
    let probes = Router::new().route("/health", get("ok\n")).route("/ready", get(ready));
    let private = probes
        .clone()
        .route(tiler::PATH, get(tiler::accept))
        .route(tiler::HOLD_PATH, get(tiler::accept_hold))
        .route(notices::PATH, post(notices::accept))
        .route(probe::PATH, get(probe::answer))
        .route("/status", get(async |it: Shared, headers| status(&it, &headers).map(Json)))
        .route("/metrics", get(async |it: Shared, headers| status(&it, &headers).map(metrics)));
    let identity = registry.config.identity.clone();
    let routers = Routers {
        private: private.with_state(registry.clone()),
        exposed: probes.with_state(registry),
    };
    http::serve(listener, identity, routers, Room::new(MAX_CLIENTS), MAX_STAY).await;
}

async fn ready(registry: Shared) -> (StatusCode, &'static str) {
    match registry.status().is_ready() {
        true => (StatusCode::OK, "ready\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "not ready\n"),
    }
}

fn status(registry: &Registry, headers: &HeaderMap) -> Result<Status, (StatusCode, String)> {
    match registry.config.keys.verify(http::bearer(headers), None, Right::Monitor) {
        Ok(()) => Ok(registry.status()),
        Err(why) => Err((StatusCode::UNAUTHORIZED, why + "\n")),
    }
}

fn metrics(status: Status) -> impl IntoResponse {
    ([(CONTENT_TYPE, http::OPEN_METRICS)], status.metrics())
}

impl Status {
    /// The status as Prometheus metrics. No label holds a call's name, so their number is fixed.
    pub fn metrics(&self) -> String {
        let mut metrics = prometheus_client::registry::Registry::with_prefix("panorelay_ingest");
        let count = |state| self.calls.values().filter(|call| call.state == state).count() as f64;
        let running = self.calls.values().filter(|call| call.state != CallState::Ended);
        let unsaved: u64 =
            running.filter_map(|call| Some(call.frames.saturating_sub(call.saved?))).sum();
        for (name, help, value) in [
            ("ready", "Whether it takes new calls", f64::from(self.is_ready())),
            ("cores", "Cores that it may keep busy", self.cores),
            ("busy_cores", "Cores set aside for calls", self.busy_cores()),
            ("live_calls", "Calls that are publishing pictures", count(CallState::Live)),
            (
                "reconnecting_calls",
                "Calls that wait for their camera",
                count(CallState::Reconnecting),
            ),
            ("standbys", "Calls that it stands by for", self.standbys.len() as f64),
            ("unsaved_frames", "Frames of running calls that are not yet saved", unsaved as f64),
        ] {
            metrics.register(name, help, ConstGauge::new(value));
        }
        for (name, help, label, counts) in [
            ("connections", "Cameras admitted", "protocol", &self.connections),
            ("refusals", "Cameras refused or given up", "cause", &self.refusals),
        ] {
            let family = Family::<[(&str, &str); 1], Counter>::default();
            for (&value, &count) in counts {
                family.get_or_create(&[(label, value)]).inc_by(count);
            }
            metrics.register(name, help, family);
        }
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &metrics)
            .expect("a string takes any text");
        text
    }
}
