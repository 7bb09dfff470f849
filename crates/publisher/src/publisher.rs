//! A camera on its network thread, and what it has to tell the user.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use anyhow::{bail, ensure};
use panorelay_client::camera;
use panorelay_client::camera::{Camera, Output};
use panorelay_media::{LiveEncoder, Step, VoiceQueue};
use panorelay_node::clock;
use panorelay_node::keys::Keys;
use panorelay_node::runner::{Runner, Running};
use panorelay_proto::catalog::Catalog;
use panorelay_proto::recording::RecordMode;
use panorelay_proto::recording::TakeSecret;
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, Level, TakeId, Track, Unit};
use panorelay_proto::units::{Time, TimeDelta};

use crate::config::{Config, Progress, Report};

/// The camera's outputs that may queue while the source stalls: over half an hour of acknowledgements.
const MAX_OUTPUTS: usize = 1 << 16;
/// How long a relay has to answer at the start, and to take the last frames once it is back.
const RELAY_TIMEOUT: TimeDelta = TimeDelta::secs(10.0);
/// How long a new take waits for the last to end. After that, the last is saved beside it.
const TAKE_WAIT: TimeDelta = TimeDelta::secs(1.0);
/// How long the end may take before the user is told what it waits for.
const WAIT_NOTICE: TimeDelta = TimeDelta::secs(3.0);
/// How often an ending take is polled. It is short because viewers wait between two takes.
const END_POLL: Duration = Duration::from_millis(10);
const PROGRESS_EVERY: TimeDelta = TimeDelta::secs(1.0);
/// How often it asks whether to stop, while it waits.
const STOP_POLL: Duration = Duration::from_millis(50);
/// How long a recorded call may have only one relay before the user is warned.
const ALONE_WARNING: TimeDelta = TimeDelta::secs(1.0);
/// How often it asks whether a relay answers, and how long none may before the user is told.
const REVIEW_EVERY: TimeDelta = TimeDelta::ms(200);
const OUTAGE_WARNING: TimeDelta = TimeDelta::ms(500);

/// The camera of a take that a later one has followed, and that still has frames to save.
struct Earlier {
    id: TakeId,
    camera: Running<Camera>,
    outputs: Receiver<Output>,
    gives_up: Time,
}

/// Publishes one take after another, whatever makes their units.
pub struct Publisher {
    id: TakeId,
    camera: Running<Camera>,
    outputs: Receiver<Output>,
    earlier: Vec<Earlier>,
    /// None unless the take is recorded and has pictures.
    voices: Option<VoiceQueue>,
    config: Config,
    started: Time,
    /// When to warn that one relay cannot save, unless a second is found first.
    warn_one_home_at: Time,
    live: bool,
    /// What the user was last told of whether a relay has the call, and since when none has answered.
    is_carried: bool,
    unheard_since: Option<Time>,
    next_review: Time,
    frames: u64,
    /// How many of the frames are of takes that are recorded.
    recorded: u64,
    saved: u64,
    /// The newest saved frame, and its level.
    newest_saved: Option<(Frame, Option<Level>)>,
    lost: u64,
    /// When a relay said why it cannot save, and how many frames had been recorded, until saving has got past those.
    refused_at: Option<(Time, u64)>,
    bytes: usize,
    next_progress: Time,
}

impl Publisher {
    /// Starts dialling.
    pub fn start(config: Config, mut take: Take) -> anyhow::Result<Self> {
        let voices = prepare_for_voices(&config, &mut take);
        let (now, id, (camera, outputs)) = (clock::now(), take.id, dial(&config, take)?);
        Ok(Self {
            id,
            camera,
            outputs,
            earlier: Vec::new(),
            voices,
            config,
            started: now,
            warn_one_home_at: Time::NEVER,
            live: false,
            is_carried: false,
            unheard_since: None,
            next_review: now,
            frames: 0,
            recorded: 0,
            saved: 0,
            newest_saved: None,
            lost: 0,
            refused_at: None,
            bytes: 0,
            next_progress: now + PROGRESS_EVERY,
        })
    }

    /// Publishes what `live` makes, until its source ends or the publisher is to stop.
    pub fn run(&mut self, live: &mut LiveEncoder) -> anyhow::Result<()> {
        let mut last_notice = None;
        if self.voices.is_some() {
            live.encoder().record_origins();
        }
        let mut is_stopped = false;
        loop {
            if !is_stopped && !self.wait_until(clock::now())? {
                is_stopped = true;
                live.stop();
            }
            match live.step()? {
                Step::Frame(units) => {
                    self.describe(live.encoder().catalog().clone())?;
                    self.push(units)?;
                    let budget = self.camera.ask(|_, camera, _| camera.budget())?;
                    live.encoder().set_budget(budget.bitrate, |it| budget.tracks.contains(it));
                }
                Step::Notice(notice) => {
                    // A stall is reported at every step for as long as it lasts.
                    if last_notice.replace(notice) != Some(notice) {
                        self.config.notice(notice);
                    }
                }
                Step::End if is_stopped => return Ok(()),
                Step::End => {
                    self.config.notice("The input has ended");
                    return Ok(());
                }
                #[allow(unreachable_patterns)]
                _ => {}
            }
        }
    }

    /// Goes on with a later take. What is not soon saved of the last is kept for as long as any frame,
    /// and relays record it beside the new one.
    pub fn begin(&mut self, mut take: Take, record: RecordMode) -> anyhow::Result<()> {
        self.camera.act(|now, camera, _| camera.hand_over(now))?;
        let until = clock::now() + TAKE_WAIT;
        while !self.poll()? && clock::now() < until {}
        self.camera.act(|_, camera, _| camera.drain())?;
        (self.config.record, self.warn_one_home_at) = (record, Time::NEVER);
        self.voices = prepare_for_voices(&self.config, &mut take);
        let (id, (camera, outputs)) = (take.id, dial(&self.config, take)?);
        self.earlier.push(Earlier {
            id: std::mem::replace(&mut self.id, id),
            camera: std::mem::replace(&mut self.camera, camera),
            outputs: std::mem::replace(&mut self.outputs, outputs),
            gives_up: clock::now() + patience(),
        });
        Ok(())
    }

    /// Keeps the user informed until `time`, and says whether the take should go on.
    pub fn wait_until(&mut self, time: Time) -> anyhow::Result<bool> {
        loop {
            self.handle_outputs()?;
            self.review()?;
            let now = clock::now();
            ensure!(self.live || now < self.started + RELAY_TIMEOUT, "no relay answers");
            if now >= self.next_progress {
                (self.config.report)(Report::Progress(self.progress(now)));
                self.next_progress = now + PROGRESS_EVERY;
            }
            if now >= self.warn_one_home_at {
                self.warn_one_home_at = Time::NEVER;
                self.config
                    .warn("nothing is being saved: that takes two relays, and only one answers");
            }
            let over = (self.config.should_stop)();
            if over || now >= time {
                return Ok(!over);
            }
            std::thread::sleep(clock::duration(time - now).min(STOP_POLL));
        }
    }

    /// Tells relays what each track costs and how good it looks.
    pub fn describe(&mut self, catalog: Catalog) -> anyhow::Result<()> {
        Ok(self.camera.act(move |_, camera, _| camera.describe(&catalog))?)
    }

    /// Sends units of one frame.
    pub fn push(&mut self, mut units: Vec<Unit>) -> anyhow::Result<()> {
        // Voices have come while the frame was awaited. It is counted even if the camera has been refused.
        let heard = self.handle_outputs();
        if let Some(voices) = &mut self.voices {
            voices.add_to(&mut units);
        }
        let frames = units.iter().filter(|unit| unit.header.track == Track::BASE).count() as u64;
        self.frames += frames;
        self.recorded += if self.config.record.is_on() { frames } else { 0 };
        self.bytes += units.iter().map(|unit| unit.bytes.len()).sum::<usize>();
        heard?;
        Ok(self.camera.act(|now, camera, _| camera.push(now, units.into_iter().map(Arc::new)))?)
    }

    /// Ends the call. Relays that are away are awaited for as long as the camera keeps unsaved frames.
    /// It is an error if any frame that should be saved is not.
    pub fn finish(self) -> anyhow::Result<()> {
        self.camera.act(|now, camera, _| camera.finish(now))?;
        self.conclude()
    }

    /// Like [`Self::finish`], but viewers are left waiting for another publisher.
    pub fn hand_over(self) -> anyhow::Result<()> {
        self.camera.act(|now, camera, _| camera.hand_over(now))?;
        self.conclude()
    }

    fn conclude(mut self) -> anyhow::Result<()> {
        let ended = clock::now();
        let waited = self.wait_until_done();
        // Whatever has become of this take, the earlier ones may still be saved.
        while !self.earlier.is_empty() {
            std::thread::sleep(END_POLL);
            self.review_earlier()?;
        }
        self.give_up()?;
        waited?;
        ensure!(self.live, "no relay answered");
        self.config.notice(format!("Ended after {}", self.progress(ended)));
        let unsaved = self.recorded.saturating_sub(self.saved);
        ensure!(unsaved == 0, "{unsaved} frames were not saved");
        Ok(())
    }

    /// Waits for a camera that is ending its take, until it has saved nothing for long.
    fn wait_until_done(&mut self) -> anyhow::Result<()> {
        let (mut saved, mut since, mut has_told) = (self.saved, clock::now(), false);
        while !self.poll()? {
            let now = clock::now();
            if std::mem::replace(&mut saved, self.saved) < self.saved {
                since = now;
            }
            // A user who has been told why nothing is saved, and stops it, is not kept waiting.
            let refused_at = self.refused_at.filter(|_| (self.config.should_stop)());
            if now >= gives_up_at(since, self.live, refused_at.map(|(at, _)| at)) {
                break;
            }
            let unsaved = self.recorded.saturating_sub(self.saved + self.lost);
            if now - since >= WAIT_NOTICE && unsaved > 0 && !std::mem::replace(&mut has_told, true)
            {
                self.config.notice(format!("Waiting for relays to save {unsaved} frames"));
            }
        }
        Ok(())
    }

    /// Waits a moment for a camera that is ending its take, and says whether it is done.
    fn poll(&mut self) -> anyhow::Result<bool> {
        let done = self.camera.ask(|_, camera, _| camera.is_done())?;
        std::thread::sleep(END_POLL);
        self.handle_outputs()?;
        self.review()?;
        Ok(done)
    }

    /// Stops the camera, and names the frames that it still had.
    fn give_up(&mut self) -> anyhow::Result<()> {
        for output in last_outputs(&self.camera, &self.outputs)? {
            self.account(None, output);
        }
        Ok(())
    }

    /// Takes in what the cameras of earlier takes say, and lets go of those that are done or overdue.
    fn review_earlier(&mut self) -> anyhow::Result<()> {
        for mut earlier in std::mem::take(&mut self.earlier) {
            let (now, saved) = (clock::now(), self.saved);
            let is_over =
                now >= earlier.gives_up || earlier.camera.ask(|_, camera, _| camera.is_done())?;
            let outputs = match is_over {
                true => last_outputs(&earlier.camera, &earlier.outputs)?,
                false => earlier.outputs.try_iter().collect(),
            };
            outputs.into_iter().for_each(|output| self.account(Some(earlier.id), output));
            if self.saved > saved {
                earlier.gives_up = now + patience();
            }
            self.earlier.extend((!is_over).then_some(earlier));
        }
        Ok(())
    }

    /// Takes in what a camera says of its recording. Its take is named if it is an `earlier` one.
    fn account(&mut self, earlier: Option<TakeId>, output: Output) {
        let of_take = || earlier.map_or(String::new(), |id| format!(" of take {}", id.0));
        match output {
            Output::Saved { .. } => self.saved += 1,
            Output::GaveUp(frames) => {
                self.lost += frames.len() as u64;
                let (first, last) = (frames.start, frames.end - 1);
                self.config.warn(format!("frames {first} to {last}{} are lost unsaved", of_take()));
            }
            Output::NotSaving { relay, why } => {
                let take = of_take();
                if earlier.is_none() {
                    self.refused_at = Some((clock::now(), self.recorded));
                }
                self.config.warn(format!("relay {relay} is not saving the recording{take}: {why}"));
            }
            _ => {}
        }
    }

    /// Keeps the camera's token good, and says when relays begin or cease to answer.
    fn review(&mut self) -> anyhow::Result<()> {
        let now = clock::now();
        if now < self.next_review {
            return Ok(());
        }
        if let Some(token) = (self.config.renew_token)() {
            self.config.token.clone_from(&token);
            for earlier in &self.earlier {
                let token = token.clone();
                earlier.camera.act(|_, camera, _| camera.set_token(token))?;
            }
            self.camera.act(|_, camera, _| camera.set_token(token))?;
        }
        if (self.config.is_draining)() {
            self.camera.act(|_, camera, _| camera.drain())?;
        }
        self.review_earlier()?;
        let is_heard = self.camera.ask(|now, camera, _| camera.is_heard(now))?;
        self.unheard_since = (!is_heard).then(|| self.unheard_since.unwrap_or(now));
        let is_sure = self.unheard_since.is_none_or(|since| now - since >= OUTAGE_WARNING);
        if is_sure && std::mem::replace(&mut self.is_carried, is_heard) != is_heard {
            (self.config.report)(Report::Carried(is_heard));
        }
        self.next_review = if self.live { now + REVIEW_EVERY } else { now };
        Ok(())
    }

    fn handle_outputs(&mut self) -> anyhow::Result<()> {
        while let Ok(output) = self.outputs.try_recv() {
            match output {
                Output::Homes { ingest, second } => {
                    self.live = true;
                    let is_unsaved = self.config.record.is_on() && second.is_none();
                    self.warn_one_home_at =
                        if is_unsaved { clock::now() + ALONE_WARNING } else { Time::NEVER };
                    self.config.notice(match second {
                        Some(second) => format!("Live through relays {ingest} and {second}"),
                        None => format!("Live through relay {ingest} alone"),
                    });
                }
                Output::Uplink(uplink) => self.config.notice(format!("Uplink: {uplink}")),
                Output::Saved { frame, level, .. } => {
                    self.saved += 1;
                    // Frames from before a refusal are still saved after it.
                    self.refused_at.take_if(|(_, recorded)| self.saved + self.lost >= *recorded);
                    let is_newest = self.newest_saved.is_none_or(|(newest, _)| frame > newest);
                    let before = is_newest.then(|| self.newest_saved.replace((frame, level)));
                    if before.is_some_and(|it| it.is_none_or(|(_, before)| before != level)) {
                        self.config.notice(match level {
                            Some(level) => format!("Recording at the {} level", level.name()),
                            None => "Recording the base alone".to_owned(),
                        });
                    }
                }
                Output::GaveUp(_) | Output::NotSaving { .. } => self.account(None, output),
                Output::Voice(at, voice) => {
                    if let Some(voices) = &mut self.voices {
                        voices.push(at, voice);
                    }
                }
                Output::Denied(refusal) => {
                    self.config.warn(format!("refused, and trying again: {refusal}"));
                }
                Output::Refused(refusal) => bail!("refused: {refusal}"),
            }
        }
        Ok(())
    }

    fn progress(&self, now: Time) -> Progress {
        let (seconds, saved) =
            ((now - self.started).as_secs(), self.config.record.is_on().then_some(self.saved));
        Progress { seconds, frames: self.frames, bytes: self.bytes, saved }
    }
}

impl Config {
    fn notice(&self, text: impl ToString) {
        (self.report)(Report::Notice(text.to_string()));
    }

    fn warn(&self, text: impl ToString) {
        (self.report)(Report::Warning(text.to_string()));
    }
}

/// When to stop waiting for a take that has saved nothing `since`. A refusal has time to pass: a relay
/// that was paused during a sync says at first that its disk does not answer.
fn gives_up_at(since: Time, is_live: bool, refused_at: Option<Time>) -> Time {
    let latest = since + if is_live { patience() } else { RELAY_TIMEOUT };
    refused_at.map_or(latest, |at| latest.min(at.max(since) + RELAY_TIMEOUT))
}

/// Voices are recorded in the sound track, so a recorded take has one even if its source is silent.
fn prepare_for_voices(config: &Config, take: &mut Take) -> Option<VoiceQueue> {
    let records_voices = config.record.is_on() && take.pictures.is_some();
    take.sound |= records_voices;
    records_voices.then(|| VoiceQueue::new(take.frame_interval()))
}

/// How long a take that has ended may go without saving a frame. Its camera gives them up before that.
fn patience() -> TimeDelta {
    camera::params::params().max_unsaved + RELAY_TIMEOUT
}

/// Stops a camera, and returns all that it has still had to say.
fn last_outputs(camera: &Running<Camera>, sent: &Receiver<Output>) -> anyhow::Result<Vec<Output>> {
    let last = camera.ask(|_, camera, net| {
        camera.stop(net);
        Vec::from_iter(camera.outputs())
    })?;
    Ok(sent.try_iter().chain(last).collect())
}

/// Starts a camera for one take, on a thread of its own.
fn dial(args: &Config, take: Take) -> anyhow::Result<(Running<Camera>, Receiver<Output>)> {
    let (id, layout, trust) = (take.id, take.layout, args.trust.clone());
    let pixels = take
        .pictures
        .as_ref()
        .map_or(String::new(), |pictures| format!(", {} pixels around,", pictures.width));
    args.notice(format!(
        "Publishing take {} of {}: {layout} tiles{pixels} at {} frames/s",
        id.0,
        args.call,
        (take.fps * 100.0).round() / 100.0
    ));
    let (entries, token) = (args.entries.clone(), args.token.clone());
    let secret = TakeSecret::new(Keys::generate().as_bytes());
    let config = camera::Config {
        entries,
        call: args.call.clone(),
        token,
        take,
        secret,
        record: args.record,
    };
    let mut camera = Camera::new(clock::now(), config);
    if (args.is_draining)() {
        camera.drain();
    }
    let runner = Runner::client(args.entries[0], trust, camera)?;
    let (sender, outputs) = mpsc::sync_channel(MAX_OUTPUTS);
    let camera = runner.spawn("camera", move |_, camera, _| {
        camera.outputs().for_each(|output| drop(sender.try_send(output)));
    })?;
    Ok((camera, outputs))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_at_the_end_of_an_outage_has_time_to_pass() {
        let at = |seconds| Time(0) + TimeDelta::secs(seconds);
        assert_eq!(gives_up_at(at(5.0), true, Some(at(17.0))), at(27.0));
        assert_eq!(gives_up_at(at(5.0), true, Some(at(1.0))), at(15.0));
        assert_eq!(gives_up_at(at(5.0), true, Some(at(500.0))), at(5.0) + patience());
    }
}
