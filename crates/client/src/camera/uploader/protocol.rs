//! What an uploader tells its homes' recorders, and what it concludes from their answers.

use panorelay_proto::machine::Net;
use panorelay_proto::recording::{FrameSet, LevelRun, Manifest, RecorderMessage};
use panorelay_proto::unit::Frame;
use panorelay_proto::units::{Time, TimeDelta};

use super::Uploader;
use crate::camera::interface::Output;
use crate::camera::params::params;

/// Recorders are told of stalls once they add up to more than this.
const LEAST_STALL_MS: u64 = 500;

impl Uploader {
    /// Finds the frames that both homes have held at one moment, with all that they need.
    pub(super) fn count_held(&mut self, now: Time, net: &mut dyn Net) {
        let [one, other] = &self.replicas[..] else { return };
        let holders = [one.relay, other.relay];
        let Some(held_by_both) = self.confirmations.update(now, [one, other], net) else { return };
        let receipts = [one, other].map(|it| it.status.as_ref()?.receipt.clone());
        let [Some(one), Some(other)] = receipts else { return };
        if one.relay == other.relay || one.disk == other.disk {
            return;
        }
        let frames = self.buffer.settle(&held_by_both.common(&one.frames).common(&other.frames));
        if frames.is_empty() {
            return;
        }
        let levels = || frames.iter().map(|frame| (frame, self.buffer.level_of(frame)));
        levels().for_each(|(frame, level)| self.manifest.add_saved(frame, level));
        self.receipts.add(levels(), [one, other]);
        self.has_new_receipts = true;
        self.holdup.on_saved(now, holders, self.buffer.lag(now));
        self.outputs.push(Output::Held { take: self.take(), frames, holders });
        if self.replicas.iter().all(|replica| !replica.refusing) {
            self.reported_refusals.clear();
        }
        self.send_new_receipts(now, net);
    }

    /// Takes in what a home has entered in the catalog.
    pub(super) fn on_saved(&mut self, frames: &FrameSet, ended: Option<Frame>) {
        for (frame, level, holders) in self.receipts.confirm(frames) {
            self.outputs.push(Output::Saved { take: self.take(), frame, level, holders });
        }
        self.is_end_saved |= self.manifest.is_closed() && ended >= self.manifest.ended;
    }

    /// Between two manifests, only the second home is sent receipts. The ingest has no use for them
    /// unless that one fails to enter them, and on a thin uplink they would crowd the base.
    pub(super) fn send_new_receipts(&mut self, now: Time, net: &mut dyn Net) {
        let interval = self.message_interval().max(self.confirmations.interval * 4.0);
        if self.has_new_receipts && now - self.commit_sent_at >= interval && !self.gives_way {
            self.send_receipts(now, 1, net);
        }
    }

    /// Asks the homes from this one on to enter the frames that are held twice in the catalog.
    fn send_receipts(&mut self, now: Time, first_home: usize, net: &mut dyn Net) {
        let held = self.receipts.to_commit();
        let conns = self.replicas.iter().skip(first_home).filter_map(|replica| replica.conn);
        for conn in conns.filter(|_| !held.is_empty()) {
            (self.commit_sent_at, self.has_new_receipts) = (now, false);
            RecorderMessage::Commit { held: held.clone() }.send(conn, net);
        }
    }

    /// The least time between two messages of one kind.
    fn message_interval(&self) -> TimeDelta {
        params().message_interval.max(self.confirmations.interval)
    }

    pub(super) fn send_manifest(&mut self, now: Time, net: &mut dyn Net) {
        (self.manifest_sent_at, self.is_news_untold) = (now, false);
        if self.is_dormant {
            return;
        }
        self.manifest.settled = self.buffer.oldest_unsaved().unwrap_or(self.buffer.end());
        let may_go = self.stays_until.is_some_and(|until| now >= until || self.rescue_bytes() == 0);
        // A take that ended in the catalog before all its frames were there would pass for whole.
        if may_go && self.buffer.unsaved_count() == 0 && self.receipts.held.is_empty() {
            self.manifest.close(self.buffer.end());
        }
        let has_waited = self.stays_until.is_some()
            && self.buffer.unsaved_count() == 0
            && now - *self.held_all_since.get_or_insert(now) >= params().manifest_interval * 2.0;
        let unconfirmed_end =
            (has_waited && may_go && !self.manifest.is_closed()).then(|| self.buffer.end());
        let (from, levels) =
            (self.buffer.oldest_needed(), self.buffer.levels_to_tell(self.oldest_wanted()));
        (self.levels_sent, self.told) = ((now, levels.end()), levels.frames());
        let age_ms = self.began.map(|began| (now - began).as_ms() as u64);
        // Each byte counts on a thin uplink, and a live take that has not stalled is as long as it plays.
        let played_ms = (f64::from(self.buffer.end()) / self.manifest.take.fps * 1000.0) as u64;
        let is_news = |&span_ms: &u64| age_ms.is_none() || span_ms > played_ms + LEAST_STALL_MS;
        let span_ms = self.manifest.span_ms.filter(is_news);
        for replica in &mut self.replicas {
            if let Some(conn) = replica.connect(now, &self.hello, net)
                && self.cluster.is_own()
            {
                let (manifest, levels) = (
                    Manifest { span_ms, unconfirmed_end, ..self.manifest.clone() },
                    levels.clone(),
                );
                RecorderMessage::Save { manifest, from, levels, age_ms }.send(conn, net);
            }
        }
        if self.cluster.is_own() {
            self.send_receipts(now, 0, net);
        }
    }

    /// The holders can write no frame before they know its level.
    pub(super) fn send_levels(&mut self, now: Time, net: &mut dyn Net) {
        let (levels, (sent_at, sent_end)) = (self.buffer.levels(), self.levels_sent);
        let Some(&LevelRun { start, .. }) = levels.runs().last() else { return };
        let end = levels.end();
        if levels.is_fixed() || end == sent_end || now - sent_at < self.message_interval() {
            return;
        }
        if start >= sent_end {
            return self.send_manifest(now, net);
        }
        self.levels_sent = (now, end);
        for conn in self.replicas.iter().filter_map(|replica| replica.conn) {
            RecorderMessage::Decided { start, end }.send(conn, net);
        }
    }
}
