//! A camera on its network thread, joined to its spool on another.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use std::time::Duration;

use panorelay_client::camera::{Camera, Output, SpoolRequest, Unsaved};
use panorelay_media::{Ingredients, VoiceInbox};
use panorelay_node::runner::{Handle, Runner, Running, Stopped};
use panorelay_proto::call::CallName;
use panorelay_proto::recording::StreamId;
use panorelay_proto::room::Voice;
use panorelay_proto::unit::Unit;
use panorelay_proto::units::{Time, TimeDelta};
use parking_lot::Mutex;

use crate::config::Config;
use crate::report::News;
use crate::spool::{self, CallSpool, Claims, Job, Spool};

/// How long a publisher that is ending waits for its spool's disk to answer.
const DISK_TIMEOUT: Duration = Duration::from_secs(10);

/// Where all that a camera has to say goes.
#[derive(Clone)]
struct Outlets {
    voices: VoiceInbox,
    claims: Arc<Mutex<Claims>>,
    /// The streams that it has heard to be deleted.
    deleted: Arc<Mutex<BTreeSet<StreamId>>>,
    news: Sender<News>,
    /// None without a spool. The camera limits how much waits here.
    jobs: Option<Sender<Job>>,
    spool: Option<(Spool, CallName)>,
}

impl Outlets {
    fn drain(&self, now: Time, camera: &mut Camera) {
        for output in camera.outputs() {
            if let Output::Deleted { stream: Some(stream), .. } = output {
                self.deleted.lock().insert(stream);
            }
            if let (Output::GaveUp { take, .. }, Some((spool, call))) = (&output, &self.spool) {
                spool.note_given_up(call, *take);
            }
            self.claims.lock().on_output(&output);
            match output {
                Output::Voice(at, voice) => {
                    self.claims.lock().add_voice(at, &voice);
                    self.voices.push(at, voice);
                }
                output => _ = self.news.send(News::Camera(output)),
            }
        }
        self.claims.lock().release(|take| camera.first_in_memory(take));
        if let Some(jobs) = &self.jobs {
            for (key, request) in camera.spool_requests(now) {
                let is_behind = matches!(&request, SpoolRequest::Write(info, _)
                    if self.claims.lock().is_behind(key.take, info.frame));
                let job = if is_behind { Job::LastingWrite } else { Job::Request };
                _ = jobs.send(job(key, request));
            }
        }
    }
}

/// Gives a camera its frames, from any thread.
pub(crate) struct Inlet {
    pub camera: Handle<Camera>,
    pub news: Sender<News>,
    claims: Arc<Mutex<Claims>>,
    deleted: Arc<Mutex<BTreeSet<StreamId>>>,
}

impl Inlet {
    /// Whether the camera has heard that a stream is deleted, and drops its frames.
    pub fn is_deleted(&self, stream: StreamId) -> bool {
        self.deleted.lock().contains(&stream)
    }

    /// Gives it all units of one frame.
    pub fn push(&self, units: Vec<Unit>, mut ingredients: Ingredients) -> Result<(), Stopped> {
        _ = self.news.send(News::pushed(&units));
        let (claims, original) = (self.claims.clone(), ingredients.original.take());
        let news = self.news.clone();
        self.camera.act(move |now, camera, _| {
            let Some(take) = units.first().map(|it| it.header.take) else { return };
            if let Some(time_s) = ingredients.stream_time_s {
                camera.note_stream_time(take, TimeDelta::secs(time_s));
                camera.note_skipped_time(take, TimeDelta::secs(ingredients.skipped_s));
            }
            let had_enough = camera.has_enough_stalls(take);
            claims.lock().add_frame(&units, ingredients);
            camera.push(now, units.into_iter().chain(original).map(Arc::new));
            if !had_enough && camera.has_enough_stalls(take) {
                _ = news.send(News::Spent(take));
            }
        })
    }
}

/// A publisher's two threads.
pub(crate) struct Link {
    pub camera: Running<Camera>,
    outlets: Outlets,
}

impl Link {
    pub fn start(
        config: &Config,
        camera: Camera,
        spool: Option<CallSpool>,
        news: Sender<News>,
    ) -> io::Result<Self> {
        let (sender, jobs) = mpsc::channel();
        let outlets = Outlets {
            voices: VoiceInbox::default(),
            claims: Arc::default(),
            deleted: Arc::default(),
            news: news.clone(),
            jobs: spool.is_some().then_some(sender),
            spool: config.saving.spool.clone().map(|it| (it, config.call.clone())),
        };
        let (runner, observer) = (
            Runner::client(config.entries.clone(), config.trust.clone(), camera)?,
            outlets.clone(),
        );
        let camera = runner.spawn("camera", move |now, camera, _| observer.drain(now, camera))?;
        if let Some(spool) = spool {
            let camera = camera.clone();
            let serve = move || _ = spool::serve(spool, &jobs, &camera, &news);
            panorelay_node::vital::thread("spool", serve)?;
        }
        Ok(Self { camera, outlets })
    }

    /// The voices that the camera has heard.
    pub fn voices(&self) -> VoiceInbox {
        self.outlets.voices.clone()
    }

    /// Adds to those the ones that it has not heard of some others, each after the time of its arrival.
    pub fn hear(&self, voices: Vec<(Time, Voice)>) -> Result<(), Stopped> {
        if voices.is_empty() {
            return Ok(());
        }
        let outlets = self.outlets.clone();
        self.camera.ask(move |now, camera, _| {
            voices.into_iter().for_each(|(at, voice)| camera.hear(at, voice));
            outlets.drain(now, camera);
        })
    }

    /// Drops the voices that no frame carries yet, since the recording that they were said in is deleted.
    pub fn erase_voices(&self) -> Result<(), Stopped> {
        let Outlets { voices, claims, .. } = self.outlets.clone();
        self.camera.ask(move |_, _, _| {
            voices.erase();
            claims.lock().erase_voices();
        })
    }

    /// The way in for frames.
    pub fn inlet(&self) -> Inlet {
        let Outlets { news, claims, deleted, .. } = self.outlets.clone();
        Inlet { camera: self.camera.clone(), news, claims, deleted }
    }

    /// Why a crash would have lost input that had arrived, if it would have since this was last asked.
    pub fn take_log_problem(&self) -> Option<String> {
        self.outlets.claims.lock().problem.take()
    }

    /// Waits until the spool has done all that it was asked, and has handed over the takes that it found.
    pub fn flush_spool(&self) {
        self.await_spool(Job::Flush);
    }

    /// Stops the camera and closes the spool. Returns what is left unsaved.
    pub fn stop(&self) -> Result<Unsaved, Stopped> {
        self.flush_spool();
        let outlets = self.outlets.clone();
        let unsaved = self.camera.ask(move |now, camera, net| {
            camera.stop(net);
            outlets.drain(now, camera);
            camera.unsaved()
        })?;
        self.await_spool(Job::Close);
        self.outlets.claims.lock().close();
        Ok(unsaved)
    }

    fn await_spool(&self, job: fn(Sender<()>) -> Job) {
        let (done, is_done) = mpsc::channel();
        if self.outlets.jobs.as_ref().is_some_and(|jobs| jobs.send(job(done)).is_ok()) {
            _ = is_done.recv_timeout(DISK_TIMEOUT);
        }
    }
}
