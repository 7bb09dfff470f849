//! The ingest's part in a viewer's [window](crate::session::Window): it names the frame, and has the camera begin new chains.

use panorelay_proto::decisions::{Decisions, Threshold};

use super::DecisionKeeper;
use crate::context::Context;
use crate::router::call::Call;

impl DecisionKeeper {
    /// Follows each decision that lets someone in with a threshold, and each threshold with keyframes.
    pub fn tend_threshold(&mut self, call: &mut Call, cx: &mut Context<'_>) {
        if !call.is_ingest(cx) || !call.has_camera() {
            return;
        }
        let (Some(after_ms), Some(cache), Some(clock)) =
            (self.decisions.last_let_in_ms(), &call.cache, self.clock)
        else {
            return;
        };
        let threshold = self.decisions.threshold_after(after_ms).unwrap_or_else(|| {
            let next = cache.newest().map_or(0, |newest| newest + 1);
            let take_ms = (cache.take().frame_interval() * f64::from(next)).as_ms() as u64;
            let is_take_later = after_ms.saturating_add(take_ms) < clock.ms(cx.now);
            Threshold {
                after_ms,
                take: cache.take().id,
                frame: if is_take_later { 0 } else { next },
            }
        });
        self.adopt(call, None, &Decisions::with_threshold(threshold), cx);
        for (&conn, source) in &mut call.sources {
            if source.take == Some(threshold.take) && source.keyframes_from < threshold.frame {
                source.keyframes_from = threshold.frame;
                cx.net.send(conn, source.watched.to_message(threshold.frame));
            }
        }
    }
}
