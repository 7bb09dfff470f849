//! A camera on its network thread, joined to its spool on another.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use std::time::{Duration, Instant};

use panorelay_client::camera::{Camera, Output, Unsaved};
use panorelay_media::{Deletion, Ingredients, VoiceInbox};
use panorelay_node::runner::{Handle, Runner, Running, Stopped};
use panorelay_proto::unit::{Frame, TakeId, Unit};
use panorelay_proto::units::{Time, TimeDelta};
use parking_lot::Mutex;

use crate::config::Config;
use crate::deletions::Deletions;
use crate::report::News;
use crate::spool::{self, CallSpool, Claims, Job};

/// How long a publisher that is ending waits for its spool's disk to answer.
const DISK_TIMEOUT: Duration = Duration::from_secs(10);

/// Where all that a camera has to say goes.
#[derive(Clone)]
struct Outlets {
    voices: VoiceInbox,
    claims: Arc<Mutex<Claims>>,
    /// The latest [`Camera::erasures`].
    erasures: Arc<Mutex<BTreeMap<TakeId, Frame>>>,
    deletions: Arc<Mutex<Deletions>>,
    news: Sender<News>,
    /// None without a spool. The camera limits how much waits here.
    jobs: Option<Sender<Job>>,
}

impl Outlets {
    fn drain(&self, now: Time, camera: &mut Camera) {
        for output in camera.outputs() {
            self.deletions.lock().on_output(Instant::now(), &output);
            match output {
                Output::Voice(at, voice) => {
                    self.claims.lock().add_voice(at, &voice);
                    self.voices.push(at, voice);
                }
                output => _ = self.news.send(News::Camera(output)),
            }
        }
        let erasures = BTreeMap::from_iter(camera.erasures());
        let known = std::mem::replace(&mut *self.erasures.lock(), erasures.clone());
        if erasures.iter().any(|(take, frame)| known.get(take) != Some(frame)) {
            self.voices.erase();
            self.claims.lock().erase_voices();
        }
        self.claims.lock().release(|take| camera.first_in_memory(take));
        if let Some(jobs) = &self.jobs {
            for (key, request) in camera.spool_requests(now) {
                _ = jobs.send(Job::Request(key, request));
            }
        }
    }
}

/// Gives a camera its frames, from any thread.
pub(crate) struct Inlet {
    pub camera: Handle<Camera>,
    pub news: Sender<News>,
    claims: Arc<Mutex<Claims>>,
}

impl Inlet {
    /// Gives it all units of one frame.
    pub fn push(&self, units: Vec<Unit>, ingredients: Ingredients) -> Result<(), Stopped> {
        _ = self.news.send(News::pushed(&units));
        let claims = self.claims.clone();
        self.camera.act(move |now, camera, _| {
            if let Some((unit, time_s)) = units.first().zip(ingredients.stream_time_s) {
                camera.note_stream_time(unit.header.take, TimeDelta::secs(time_s));
            }
            claims.lock().add_frame(&units, ingredients);
            camera.push(now, units.into_iter().map(Arc::new));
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
            erasures: Arc::default(),
            deletions: Arc::default(),
            news: news.clone(),
            jobs: spool.is_some().then_some(sender),
        };
        let (runner, observer) =
            (Runner::client(config.entries[0], config.trust.clone(), camera)?, outlets.clone());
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

    /// What tells, without waiting for the camera's thread, before which frame a take has been erased.
    pub fn erased_before(&self, take: TakeId) -> impl Fn() -> Frame + Send + use<> {
        let erasures = self.outlets.erasures.clone();
        move || erasures.lock().get(&take).copied().unwrap_or(0)
    }

    /// What tells of the last deletion that covers the input of a new take.
    pub fn last_deletion(&self, take: TakeId) -> impl Fn() -> Option<Deletion> + Send + use<> {
        let deletions = self.outlets.deletions.clone();
        deletions.lock().begin(take);
        move || deletions.lock().last(take)
    }

    /// The way in for frames.
    pub fn inlet(&self) -> Inlet {
        let Outlets { news, claims, .. } = self.outlets.clone();
        Inlet { camera: self.camera.clone(), news, claims }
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
        *self.outlets.claims.lock() = Claims::default();
        Ok(unsaved)
    }

    fn await_spool(&self, job: fn(Sender<()>) -> Job) {
        let (done, is_done) = mpsc::channel();
        if self.outlets.jobs.as_ref().is_some_and(|jobs| jobs.send(job(done)).is_ok()) {
            _ = is_done.recv_timeout(DISK_TIMEOUT);
        }
    }
}
