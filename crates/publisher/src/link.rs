//! A camera on its network thread, joined to its spool on another.

use std::sync::mpsc::{self, Sender};
use std::time::Duration;
use std::{io, thread};

use panorelay_client::camera::{Camera, Output, Unsaved};
use panorelay_media::VoiceInbox;
use panorelay_node::runner::{Runner, Running, Stopped};
use panorelay_proto::units::Time;

use crate::config::Config;
use crate::report::News;
use crate::spool::{self, CallSpool, Job};

/// How long a publisher that is ending waits for its spool's disk to answer.
const DISK_TIMEOUT: Duration = Duration::from_secs(10);

/// Where all that a camera has to say goes.
#[derive(Clone)]
struct Outlets {
    voices: VoiceInbox,
    news: Sender<News>,
    /// None without a spool. The camera limits how much waits here.
    jobs: Option<Sender<Job>>,
}

impl Outlets {
    fn drain(&self, now: Time, camera: &mut Camera) {
        for output in camera.outputs() {
            match output {
                Output::Voice(at, voice) => self.voices.push(at, voice),
                output => _ = self.news.send(News::Camera(output)),
            }
        }
        if let Some(jobs) = &self.jobs {
            for (key, request) in camera.spool_requests(now) {
                _ = jobs.send(Job::Request(key, request));
            }
        }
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
            news: news.clone(),
            jobs: spool.is_some().then_some(sender),
        };
        let (runner, observer) =
            (Runner::client(config.entries[0], config.trust.clone(), camera)?, outlets.clone());
        let camera = runner.spawn("camera", move |now, camera, _| observer.drain(now, camera))?;
        if let Some(spool) = spool {
            let camera = camera.clone();
            let serve = move || spool::serve(spool, &jobs, &camera, &news);
            thread::Builder::new().name("spool".into()).spawn(serve)?;
        }
        Ok(Self { camera, outlets })
    }

    /// The voices that the camera has heard.
    pub fn voices(&self) -> VoiceInbox {
        self.outlets.voices.clone()
    }

    /// Where other threads send their news.
    pub fn news(&self) -> Sender<News> {
        self.outlets.news.clone()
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
        Ok(unsaved)
    }

    fn await_spool(&self, job: fn(Sender<()>) -> Job) {
        let (done, is_done) = mpsc::channel();
        if self.outlets.jobs.as_ref().is_some_and(|jobs| jobs.send(job(done)).is_ok()) {
            _ = is_done.recv_timeout(DISK_TIMEOUT);
        }
    }
}
