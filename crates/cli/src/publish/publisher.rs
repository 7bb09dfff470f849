//! A camera on its network thread, and what it has to tell the user.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use anyhow::{bail, ensure};
use panorelay_client::camera;
use panorelay_client::camera::{Camera, Output};
use panorelay_node::clock;
use panorelay_node::runner::{Runner, Running};
use panorelay_proto::quantity::{Time, TimeDelta};
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Track, Unit};

use super::Args;
use crate::signals::{ASK_EVERY, Stop};

/// Over half an hour of acknowledgements, should the source stall.
const MAX_OUTPUTS: usize = 1 << 16;
/// How long a relay has to answer at the start, and the last frames to be delivered at the end.
const PATIENCE: TimeDelta = TimeDelta::secs(10.0);
/// Short, because between two takes the viewers are waiting too.
const END_POLL: Duration = Duration::from_millis(10);
/// More unsaved frames than a healthy path has under way.
const CATCHING_UP_FRAMES: u64 = 60;
const PROGRESS_EVERY: TimeDelta = TimeDelta::secs(5.0);

/// Publishes one take after another, whatever makes their units.
pub struct Publisher {
    camera: Running<Camera>,
    outputs: Receiver<Output>,
    stop: Stop,
    started: Time,
    ends: Time,
    record: bool,
    live: bool,
    frames: u64,
    saved: u64,
    lost: u64,
    bytes: usize,
    next_progress: Time,
}

impl Publisher {
    /// Starts dialling.
    pub fn start(args: &Args, take: Take) -> anyhow::Result<Self> {
        let (now, (camera, outputs)) = (clock::now(), dial(args, take)?);
        Ok(Self {
            camera,
            outputs,
            stop: Stop::listen()?,
            started: now,
            ends: args.duration_s.map_or(Time::NEVER, |duration| now + duration),
            record: args.record,
            live: false,
            frames: 0,
            saved: 0,
            lost: 0,
            bytes: 0,
            next_progress: now + PROGRESS_EVERY,
        })
    }

    /// Goes on with a later take. Relays then refuse the last, so that one is first seen saved.
    pub fn begin(&mut self, args: &Args, take: Take) -> anyhow::Result<()> {
        self.camera.act(|now, camera, _| camera.hand_over(now))?;
        self.see_out()?;
        (self.camera, self.outputs) = dial(args, take)?;
        Ok(())
    }

    /// Whether so much is waiting to be saved that [`Self::begin`] would freeze the call.
    pub fn is_catching_up(&self) -> bool {
        self.record && self.frames > self.saved + self.lost + CATCHING_UP_FRAMES
    }

    /// Keeps the user informed until `time`, and says whether the take should go on.
    pub fn wait_until(&mut self, time: Time) -> anyhow::Result<bool> {
        loop {
            self.hear()?;
            let now = clock::now();
            ensure!(self.live || now < self.started + PATIENCE, "no relay answers");
            if now >= self.next_progress {
                println!("{}", self.progress(now));
                self.next_progress = now + PROGRESS_EVERY;
            }
            let over = self.stop.is_asked() || now >= self.ends;
            if over || now >= time {
                return Ok(!over);
            }
            std::thread::sleep(clock::duration(time - now).min(ASK_EVERY));
        }
    }

    /// Sends units of one frame.
    pub fn push(&mut self, units: Vec<Unit>) -> anyhow::Result<()> {
        self.frames += units.iter().filter(|unit| unit.header.track == Track::BASE).count() as u64;
        self.bytes += units.iter().map(|unit| unit.bytes.len()).sum::<usize>();
        Ok(self.camera.act(|now, camera, _| camera.push(now, units.into_iter().map(Arc::new)))?)
    }

    /// Ends the take. It is an error if any frame that should be saved is not.
    pub fn finish(mut self) -> anyhow::Result<()> {
        let ended = clock::now();
        self.camera.act(|now, camera, _| camera.finish(now))?;
        self.see_out()?;
        ensure!(self.live, "no relay answered");
        println!("Ended after {}", self.progress(ended));
        let unsaved = self.frames.saturating_sub(self.saved);
        ensure!(!self.record || unsaved == 0, "{unsaved} frames were not saved");
        Ok(())
    }

    /// Waits for a camera that is ending its take, for as long as it goes on saving frames.
    fn see_out(&mut self) -> anyhow::Result<()> {
        let mut gives_up = clock::now() + PATIENCE;
        loop {
            let (done, saved) = (self.camera.ask(|_, camera, _| camera.is_done())?, self.saved);
            std::thread::sleep(END_POLL);
            self.hear()?;
            if self.saved > saved {
                gives_up = clock::now() + PATIENCE;
            }
            if done || clock::now() >= gives_up {
                return Ok(());
            }
        }
    }

    fn hear(&mut self) -> anyhow::Result<()> {
        for output in self.outputs.try_iter() {
            match output {
                Output::Homes { ingest, second } => {
                    self.live = true;
                    match second {
                        Some(second) => println!("Live through relays {ingest} and {second}"),
                        None => println!("Live through relay {ingest} alone"),
                    }
                }
                Output::Saved { .. } => self.saved += 1,
                Output::GaveUp(frames) => {
                    self.lost += frames.len() as u64;
                    eprintln!(
                        "WARNING: frames {} to {} are lost unsaved",
                        frames.start,
                        frames.end - 1
                    );
                }
                Output::NotSaving { relay, why } => {
                    eprintln!("WARNING: relay {relay} is not saving the recording: {why}");
                }
                Output::Refused(refusal) => bail!("refused: {refusal}"),
            }
        }
        Ok(())
    }

    fn progress(&self, now: Time) -> String {
        let seconds = (now - self.started).as_secs();
        let mbps = self.bytes as f64 * 8e-6 / seconds;
        let saved = if self.record { format!(", {} saved", self.saved) } else { String::new() };
        format!("{seconds:.0} s: {} frames at {mbps:.1} Mbit/s{saved}", self.frames)
    }
}

/// Starts a camera for one take, on a thread of its own.
fn dial(args: &Args, take: Take) -> anyhow::Result<(Running<Camera>, Receiver<Output>)> {
    let (cluster, id, layout) = (&args.cluster, take.id, take.layout);
    let trust = cluster.trust()?;
    let pixels = take
        .pictures
        .as_ref()
        .map_or(String::new(), |pictures| format!(", {} pixels around,", pictures.width));
    println!(
        "Publishing take {} of {}: {layout} tiles{pixels} at {} frames/s",
        id.0,
        args.call,
        (take.fps * 100.0).round() / 100.0
    );
    let (entries, token) = (cluster.entries.clone(), cluster.token.clone());
    let config =
        camera::Config { entries, call: args.call.clone(), token, take, record: args.record };
    let runner = Runner::client(cluster.entries[0], trust, Camera::new(clock::now(), config))?;
    let (sender, outputs) = mpsc::sync_channel(MAX_OUTPUTS);
    let camera = runner.spawn("camera", move |_, camera, _| {
        camera.outputs().for_each(|output| drop(sender.try_send(output)));
    })?;
    Ok((camera, outputs))
}
