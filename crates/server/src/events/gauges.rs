//! What a call's ingest home can tell of its camera: the picture's width, its lag, and whether the uplink is thin.

use std::collections::BTreeMap;

use panorelay_control::events::event::ProblemKind;
use panorelay_control::events::reports::LIVE_EVERY_S;
use panorelay_control::usage::CameraSample;
use panorelay_proto::call::CallName;
use panorelay_proto::member::RelayId;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_relay::CameraReading;

/// An uplink is thin once it has left levels out for this long. A new one takes some seconds to show what it carries.
const THIN_AFTER: TimeDelta = TimeDelta::secs(15.0);
/// Two clocks drift apart by less than this share, which is therefore not taken for lag.
const DRIFT: f64 = 1e-4;

#[derive(Default)]
pub struct Gauges(BTreeMap<CallName, Gauge>);

struct Gauge {
    take: TakeId,
    /// When it was last read, and when the newest picture had been captured by the camera's clock.
    read: (Time, Time),
    /// The least by which this relay's clock has been ahead of a picture. Any more is lag.
    least_ahead: TimeDelta,
    thin_since: Option<Time>,
    due: Time,
}

impl Gauges {
    /// Takes each second's readings, and returns the samples that are due.
    pub fn sample(
        &mut self,
        now: Time,
        own: RelayId,
        readings: &[CameraReading],
    ) -> Vec<(CallName, CameraSample)> {
        let (mut earlier, mut samples) = (std::mem::take(&mut self.0), Vec::new());
        for reading in readings.iter().filter(|it| it.homes.ingest == own && !it.ended) {
            let (take, Some(captured)) = (reading.homes.take.id, reading.captured) else {
                continue;
            };
            let before = earlier.remove(&reading.call).filter(|it| it.take == take);
            let (read, least_ahead) = ((now, captured), now - captured);
            let mut gauge =
                before.unwrap_or(Gauge { take, read, least_ahead, thin_since: None, due: now });
            samples
                .extend(gauge.sample(now, captured, reading).map(|it| (reading.call.clone(), it)));
            self.0.insert(reading.call.clone(), gauge);
        }
        samples
    }
}

impl Gauge {
    fn sample(
        &mut self,
        now: Time,
        captured: Time,
        reading: &CameraReading,
    ) -> Option<CameraSample> {
        let (read_at, before) = std::mem::replace(&mut self.read, (now, captured));
        self.least_ahead = (self.least_ahead + (now - read_at) * DRIFT).min(now - captured);
        let thin = reading.uplink.filter(|it| !it.is_complete());
        self.thin_since = thin.map(|_| self.thin_since.unwrap_or(now));
        if captured == before || now < self.due {
            return None;
        }
        self.due = now + TimeDelta::secs(LIVE_EVERY_S as f64 - 0.5);
        let thin = thin.filter(|_| self.thin_since.is_some_and(|at| now - at >= THIN_AFTER));
        let problem =
            |uplink| (ProblemKind::ThinUplink, format!("the uplink carries only {uplink}"));
        Some(CameraSample {
            width: reading.homes.take.pictures.as_ref().map_or(0, |it| it.width.into()),
            lag_ms: Some((now - captured - self.least_ahead).as_ms() as u64),
            problems: thin.map(problem).into_iter().collect(),
        })
    }
}
