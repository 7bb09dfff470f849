//! Reports what one relay sees of cameras and viewers. Nothing live waits for it.

use std::collections::BTreeMap;
use std::sync::Arc;

use panorelay_node::clock;
use panorelay_node::relay::Control;
use panorelay_node::store::StoreClient;
use panorelay_proto::call::CallName;
use panorelay_proto::unit::{Frame, TakeId};
use panorelay_relay::CameraReading;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::sleep;

use super::lease::PERIOD;
use super::ledger::{BATCH, LIVE_EVERY_S};
use super::reports::{self, Report, Row};

/// How many rows wait in memory while the catalog is down: over an hour's of a full relay.
const MAX_WAITING_ROWS: usize = 500_000;

/// Runs for as long as the relay does.
pub async fn run(relay: Arc<Control>, store: StoreClient) {
    let (queue, mut waiting) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        while let Some((report, _room)) = waiting.recv().await {
            let id = fastrand::u64(..);
            // The store's client logs its outages.
            while reports::append(&store, id, &report).await.is_err() {
                sleep(PERIOD).await;
            }
        }
    });
    let (own, room) = (relay.member().id, Arc::new(Semaphore::new(MAX_WAITING_ROWS)));
    let mut cameras = Cameras::default();
    while let Ok(usage) = relay.take_usage().await {
        let mut rows = cameras.review(usage.cameras);
        rows.extend(usage.viewers.into_iter().map(|(call, it)| (call, Row::Viewer(it))));
        rows.extend(usage.replays.into_iter().map(|(call, it)| (call, Row::Replay(it))));
        for rows in rows.chunks(BATCH) {
            let (time_ms, relay) = (clock::calendar_ms(), Some(own.0));
            let mut report = Report { time_ms, relay, calls: BTreeMap::new() };
            rows.iter()
                .cloned()
                .for_each(|(call, row)| report.calls.entry(call).or_default().push(row));
            match room.clone().try_acquire_many_owned(rows.len() as u32) {
                Ok(room) => _ = queue.send((report, room)),
                Err(_) => tracing::error!(
                    rows = rows.len(),
                    "usage is lost: the catalog has been down for too long"
                ),
            }
        }
        sleep(PERIOD).await;
    }
}

/// The calls of which a relay is a home, as they were a second ago.
#[derive(Default)]
struct Cameras(BTreeMap<CallName, Camera>);

#[derive(Default)]
struct Camera {
    newest: Option<(TakeId, Frame)>,
    /// For how long frames have been coming.
    live_s: u64,
    has_ended: bool,
}

impl Cameras {
    fn review(&mut self, readings: Vec<CameraReading>) -> Vec<(CallName, Row)> {
        let (mut earlier, mut rows) = (std::mem::take(&mut self.0), Vec::new());
        for CameraReading { call: name, homes, frame, ended } in readings {
            let (take, record, Some(frame)) = (homes.take.id, homes.record.is_on(), frame) else {
                continue;
            };
            let before = earlier.remove(&name).unwrap_or_default();
            let has_advanced = before.newest != Some((take, frame));
            if has_advanced && before.live_s % LIVE_EVERY_S == 0
                || before.newest.unzip().0 != Some(take)
            {
                rows.push((name.clone(), Row::Live { take, record }));
            }
            if ended && (has_advanced || !before.has_ended) {
                rows.push((name.clone(), Row::Ended(take)));
            } else if !has_advanced && before.live_s > 0 {
                rows.push((name.clone(), Row::Silent));
            }
            let live_s = if has_advanced && !ended { before.live_s + 1 } else { 0 };
            self.0.insert(name, Camera { newest: Some((take, frame)), live_s, has_ended: ended });
        }
        rows.extend(earlier.into_iter().filter(|it| it.1.live_s > 0).map(|it| (it.0, Row::Silent)));
        rows
    }
}
