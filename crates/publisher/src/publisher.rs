//! Gives a camera one take after another, and sees them saved.

use std::sync::mpsc::{self, Receiver};
use std::thread::{self, JoinHandle};

use anyhow::{anyhow, ensure};
use panorelay_client::camera::{self, Acceptance, Camera};
use panorelay_media::{Ingredients, LiveEncoder, Step};
use panorelay_node::clock;
use panorelay_node::keys::Keys;
use panorelay_node::runner::Stopped;
use panorelay_proto::catalog::Catalog;
use panorelay_proto::recording::{RecordMode, StreamId, TakeSecret};
use panorelay_proto::take::Take;
use panorelay_proto::unit::{TakeId, Unit};
use panorelay_proto::units::{Time, TimeDelta};

use crate::config::Config;
use crate::ending::{StreamDeleted, Unfinished};
use crate::link::{Inlet, Link};
use crate::new_take_id;
use crate::report::{News, Report};
use crate::spool::{CallSpool, Destination};
use crate::tally::{Tally, WAIT_NOTICE};

/// How long a relay has to answer at the start of a call that is not recorded.
const RELAY_TIMEOUT: TimeDelta = TimeDelta::secs(10.0);
/// How long a new take waits for the last one's frames to reach viewers.
const TAKE_WAIT: TimeDelta = TimeDelta::secs(1.0);
/// The longest that it sleeps. It is short because viewers wait between two takes.
const POLL_INTERVAL: TimeDelta = TimeDelta::ms(10);
/// How often it asks how the camera is doing.
const REVIEW_INTERVAL: TimeDelta = TimeDelta::ms(50);

/// How far a take is numbered above a misdated one. Only a little would make it that one's rest.
pub const RENUMBER_STEP: u64 = 1000;

/// Publishes one take after another, whatever makes their units.
pub struct Publisher {
    config: Config,
    link: Link,
    news: Receiver<News>,
    tally: Tally,
    /// The threads that encode the backlogs of takes that a later one has overtaken.
    backlogs: Vec<JoinHandle<anyhow::Result<()>>>,
    /// Whether one of those has the newest take.
    is_overtaken: bool,
    review_at: Time,
    /// The newest take, and whether the caller has been told that its stream is deleted.
    take: TakeId,
    has_told_deletion: bool,
    /// The number under which the take must begin again.
    due_number: Option<TakeId>,
    renumbered: Option<TakeId>,
}

impl Publisher {
    /// Starts dialling. What earlier publishers of the call have left in the spool is saved behind `take`.
    ///
    /// If the take is the first of its stream, `accepted` is when that began to arrive, or earlier.
    pub fn start(config: Config, take: Take, accepted: Option<Time>) -> anyhow::Result<Self> {
        let mut tally = Tally::new(clock::now());
        announce(&config, &take, &mut tally);
        let mut camera = Camera::new(clock::now(), camera_config(&config, take));
        camera.backdate(config.age);
        if let Some(at) = accepted {
            let before = clock::suspended();
            let suspended = Box::new(move || clock::suspended() - before);
            camera.note_accepted(Acceptance { at, suspended });
        }
        Self::with(open_spool(&config), config, camera, tally)
    }

    /// Saves what earlier publishers of the call have left in the spool, and publishes nothing. Says whether
    /// there was anything.
    pub fn save_spool(config: Config) -> anyhow::Result<bool> {
        let Some(mut spool) = open_spool(&config) else { return Ok(false) };
        let (takes, now) = (spool.adopt(), clock::now());
        let Some(first) = takes.first().map(|take| take.state.manifest.take.clone()) else {
            spool.notices.drain(..).for_each(|text| (config.report)(Report::Notice(text)));
            ensure!(spool.problems.is_empty(), spool.problems.join("; "));
            return Ok(false);
        };
        let mut camera = Camera::for_earlier_takes(now, camera_config(&config, first));
        let mut tally = Tally::new(now);
        for take in takes {
            tally.on_news(now, News::Resumed(take.state.manifest.take.id));
            camera.resume(now, take);
        }
        Self::with(Some(spool), config, camera, tally)?.see_saved().map(|()| true)
    }

    fn with(
        spool: Option<CallSpool>,
        config: Config,
        camera: Camera,
        tally: Tally,
    ) -> anyhow::Result<Self> {
        let (sender, news) = mpsc::channel();
        let take = camera.take();
        let link = Link::start(&config, camera, spool, sender)?;
        let (backlogs, review_at) = (Vec::new(), tally.started);
        Ok(Self {
            config,
            link,
            news,
            tally,
            backlogs,
            is_overtaken: false,
            review_at,
            take,
            has_told_deletion: false,
            due_number: None,
            renumbered: None,
        })
    }

    /// Publishes what `live` makes, until its source ends or is overtaken, or the publisher is to stop.
    /// It fails with [`StreamDeleted`] as soon as it hears of that.
    pub fn run(&mut self, mut live: LiveEncoder) -> anyhow::Result<()> {
        if self.config.record.is_on() {
            live.encoder().record_origins();
            live.record_voices(self.link.voices());
        }
        let (mut last_notice, mut is_stopped, mut is_cut) = (None, false, false);
        loop {
            let must_stop = !is_stopped && !self.wait_until(clock::now())?;
            // A source whose recording is deleted is not stopped, since it may go on as a new stream.
            self.check_deletion()?;
            if must_stop {
                is_stopped = true;
                live.stop();
            }
            is_cut = is_cut || self.due_number.is_some() && live.cut();
            self.link.hear(live.inherit_voices())?;
            match live.step()? {
                Step::Frame(units) => {
                    self.describe(live.encoder().catalog().clone())?;
                    self.link.inlet().push(units, live.take_ingredients())?;
                    let budget = self.link.camera.ask(|_, it, _| it.budget())?;
                    live.encoder().set_budget(budget.bitrate, |it| budget.tracks.contains(it));
                    live.encoder().renew_chains(budget.keyframes_from);
                }
                // A stall is reported at every step for as long as it lasts.
                Step::Notice(notice) => {
                    if last_notice.replace(notice) != Some(notice) {
                        self.tally.notice(notice);
                    }
                }
                Step::Overtaken => return self.record_backlog(live),
                Step::End if is_cut => {
                    let mut live =
                        live.successor(self.take_due_number().expect("it was cut for that"))?;
                    self.begin(
                        live.encoder().take().clone(),
                        self.config.record,
                        self.config.stream,
                    )?;
                    return self.run(live);
                }
                Step::End if is_stopped => return Ok(()),
                Step::End => {
                    self.tally.notice("The input has ended");
                    return Ok(());
                }
            }
        }
    }

    /// The number with which to [`Self::begin`] again, if a wrong clock has left the call with a higher one than
    /// this take's, or this take alone has been deleted or has too many gaps.
    /// [`Self::run`] sees to that itself.
    pub fn take_due_number(&mut self) -> Option<TakeId> {
        self.due_number.take()
    }

    /// The stream that the newest take is made of.
    pub fn stream(&self) -> StreamId {
        self.config.stream
    }

    /// The newest take's number, if there has been such a one. The next must be above it.
    pub fn renumbered(&self) -> Option<TakeId> {
        self.renumbered
    }

    /// Has a thread give the camera the rest of a take, if that is recorded.
    fn record_backlog(&mut self, mut live: LiveEncoder) -> anyhow::Result<()> {
        self.is_overtaken = true;
        if self.config.record.is_on() {
            let (inlet, stream) = (self.link.inlet(), self.config.stream);
            let encode = move || {
                let (take, outcome) = (live.encoder().take().id, encode_rest(live, stream, &inlet));
                inlet.camera.act(move |now, camera, _| camera.finish_earlier(now, take))?;
                outcome
            };
            self.backlogs.push(thread::Builder::new().name("backlog".into()).spawn(encode)?);
        }
        Ok(())
    }

    /// Goes on with a later take, which is made of `stream`. What is not saved of the last goes behind it.
    pub fn begin(
        &mut self,
        take: Take,
        record: RecordMode,
        stream: StreamId,
    ) -> anyhow::Result<()> {
        if !std::mem::take(&mut self.is_overtaken) {
            self.link.camera.act(|now, camera, _| camera.hand_over(now))?;
            let until = clock::now() + TAKE_WAIT;
            while clock::now() < until
                && !self.link.camera.ask(|_, camera, _| camera.is_delivered())?
            {
                thread::sleep(clock::duration(POLL_INTERVAL));
            }
        }
        self.review()?;
        self.check_refusal()?;
        if self.is_stream_deleted() {
            self.link.erase_voices()?;
        }
        self.config.record = record;
        self.config.stream = stream;
        self.check_deletion()?;
        self.has_told_deletion = false;
        self.take = take.id;
        self.renumbered = self.renumbered.map(|it| it.max(take.id));
        self.due_number.take_if(|it| *it <= take.id);
        announce(&self.config, &take, &mut self.tally);
        let config = camera_config(&self.config, take);
        Ok(self.link.camera.act(|now, camera, net| camera.begin(now, config, net))?)
    }

    /// Keeps the user informed until `time`, and says whether the take should go on. A recorded one does
    /// even if no relay has ever answered.
    pub fn wait_until(&mut self, time: Time) -> anyhow::Result<bool> {
        loop {
            self.review()?;
            let now = clock::now();
            ensure!(
                self.has_purpose() || now < self.tally.started + RELAY_TIMEOUT,
                "no relay answers"
            );
            let is_over = (self.config.should_stop)()
                || self.tally.refused.is_some()
                || self.is_stream_deleted();
            if is_over || now >= time {
                return Ok(!is_over);
            }
            thread::sleep(clock::duration((time - now).min(POLL_INTERVAL)));
        }
    }

    /// Tells relays what each track costs and how good it looks.
    pub fn describe(&mut self, catalog: Catalog) -> anyhow::Result<()> {
        Ok(self.link.camera.act(move |_, camera, _| camera.describe(&catalog))?)
    }

    /// Sends all units of one frame.
    pub fn push(&mut self, units: Vec<Unit>) -> anyhow::Result<()> {
        Ok(self.link.inlet().push(units, Ingredients::default())?)
    }

    /// Ends the call, and waits for as long as frames are being saved. It fails with [`Unfinished`] if
    /// any is not, with [`Refused`](crate::Refused) if the cluster has stopped the call, and with [`StreamDeleted`]
    /// unless it has said that before.
    pub fn finish(self) -> anyhow::Result<()> {
        self.conclude(Camera::finish)
    }

    /// Like [`Self::finish`], but viewers are left waiting for another publisher.
    pub fn hand_over(self) -> anyhow::Result<()> {
        self.conclude(Camera::hand_over)
    }

    fn conclude(mut self, end: fn(&mut Camera, Time)) -> anyhow::Result<()> {
        let ended = clock::now();
        let mut encoded = if self.is_overtaken { self.await_backlogs() } else { Ok(()) };
        self.link.camera.act(move |now, camera, _| end(camera, now))?;
        encoded = encoded.and(self.await_backlogs());
        let saved = self.see_saved();
        if self.has_purpose() && self.tally.refused.as_ref().is_none_or(|it| it.was_live) {
            (self.config.report)(Report::Notice(format!(
                "Ended after {}",
                self.tally.progress(ended)
            )));
        }
        saved.and(self.check_refusal()).and(encoded)?;
        if !self.has_told_deletion {
            self.check_deletion()?;
        }
        ensure!(self.has_purpose(), "no relay answered");
        Ok(())
    }

    fn await_backlogs(&mut self) -> anyhow::Result<()> {
        while !self.backlogs.iter().all(JoinHandle::is_finished) {
            thread::sleep(clock::duration(POLL_INTERVAL));
            self.review()?;
        }
        self.backlogs
            .drain(..)
            .try_for_each(|it| it.join().map_err(|_| anyhow!("internal error"))?)
    }

    /// Waits until the camera is done, or has saved nothing for long, and then stops it.
    fn see_saved(&mut self) -> anyhow::Result<()> {
        self.link.flush_spool();
        (self.tally.has_ended, self.tally.moved_at) = (true, clock::now());
        let mut has_told = false;
        loop {
            let (is_done, unsaved) =
                self.link.camera.ask(|_, it, _| (it.is_done(), it.unsaved()))?;
            let waited = clock::now() - self.tally.moved_at;
            let may_leave = unsaved.in_memory == 0 && (self.config.has_successor)();
            if is_done || may_leave || waited >= self.config.saving.patience {
                break;
            }
            let frames = unsaved.in_memory + unsaved.spooled + unsaved.unconfirmed;
            if waited >= WAIT_NOTICE && frames > 0 && !std::mem::replace(&mut has_told, true) {
                self.tally.notice(format!("Waiting for relays to save {frames} frames"));
            }
            self.review()?;
            thread::sleep(clock::duration(POLL_INTERVAL));
        }
        let unsaved = self.link.stop()?;
        self.take_news();
        self.tally.spooled = unsaved.spooled;
        self.tally.reports.push(Report::Progress(self.tally.progress(clock::now())));
        if self.tally.resumed_saved > 0 {
            self.tally
                .notice(format!("Saved {} frames of earlier takes", self.tally.resumed_saved));
        }
        let spool = self.config.saving.spool.as_ref();
        let mut undone = Unfinished::all(self.tally.lost, unsaved, spool).into_iter();
        let worst = undone.next();
        undone.for_each(|other| self.tally.warn(other));
        if let Some(refused) = self.tally.refused.take_if(|_| worst.is_some()) {
            self.tally.warn(refused);
        }
        self.take_news();
        worst.map_or(Ok(()), |worst| Err(worst.into()))
    }

    /// Whether its frames go anywhere: to a relay, or into a recording.
    fn has_purpose(&self) -> bool {
        self.tally.live_since.is_some() || self.config.record.is_on()
    }

    fn is_stream_deleted(&self) -> bool {
        self.tally.deleted_streams.contains(&self.config.stream)
    }

    fn check_deletion(&mut self) -> Result<(), StreamDeleted> {
        if !self.is_stream_deleted() {
            return Ok(());
        }
        self.has_told_deletion = true;
        Err(StreamDeleted { stream: self.config.stream })
    }

    fn check_refusal(&self) -> anyhow::Result<()> {
        self.tally.refused.clone().map_or(Ok(()), |refused| Err(refused.into()))
    }

    /// Keeps the camera's token good, and the user informed.
    fn review(&mut self) -> Result<(), Stopped> {
        let now = clock::now();
        if now >= self.review_at {
            self.review_at = now + REVIEW_INTERVAL;
            if let Some(token) = (self.config.renew_token)() {
                self.config.token.clone_from(&token);
                self.link.camera.act(|_, camera, _| camera.set_token(token))?;
            }
            let (is_heard, unsaved, viewers) = self
                .link
                .camera
                .ask(|now, it, _| (it.is_heard(now), it.unsaved(), it.viewers()))?;
            self.tally.viewers = viewers;
            self.take_news();
            self.link.take_log_problem().inspect(|why| self.tally.on_unlogged(now, why));
            self.tally.review(now, is_heard, unsaved);
        }
        self.take_news();
        Ok(())
    }

    fn take_news(&mut self) {
        self.news.try_iter().for_each(|news| self.tally.on_news(clock::now(), news));
        let refused = self.tally.refused.as_ref().filter(|_| !self.tally.has_ended);
        if let Some(TakeId(number)) = refused.and_then(|it| it.misdated_take(new_take_id())) {
            self.due_number = Some(TakeId(number.saturating_add(RENUMBER_STEP)));
            (self.renumbered, self.tally.refused) = (self.due_number, None);
            self.tally.reports.extend(self.due_number.map(Report::Renumbered));
            self.tally
                .warn("the call's last take is dated in the future, so a clock is or was wrong");
        }
        // The rest of its stream is still to be recorded.
        if std::mem::take(&mut self.tally.spent_takes).contains(&self.take) && !self.tally.has_ended
        {
            self.due_number = Some(TakeId(self.take.0 + 1));
            self.renumbered = self.due_number;
            self.tally.reports.extend(self.due_number.map(Report::Renumbered));
        }
        if let Some(make_way) = &self.config.on_superseded
            && self.tally.refused.take_if(|it| it.is_superseded()).is_some()
        {
            make_way();
        }
        self.tally.reports.drain(..).for_each(&self.config.report);
    }
}

/// Gives the camera all that an overtaken encoder has left, unless its stream is deleted first.
fn encode_rest(mut live: LiveEncoder, stream: StreamId, inlet: &Inlet) -> anyhow::Result<()> {
    while !inlet.is_deleted(stream) {
        match live.step()? {
            Step::Frame(units) => inlet.push(units, live.take_ingredients())?,
            Step::Notice(notice) => {
                _ = inlet.news.send(News::Report(Report::Notice(notice.to_string())))
            }
            Step::Overtaken => {}
            Step::End => break,
        }
    }
    Ok(())
}

fn open_spool(config: &Config) -> Option<CallSpool> {
    let destination = Destination::new(&config.entries, &config.token);
    Some(CallSpool::new(config.saving.spool.clone()?, &config.call, destination))
}

/// Tells the user of a new take.
fn announce(config: &Config, take: &Take, tally: &mut Tally) {
    let width = take.coded_pictures().map(|pictures| pictures.width);
    let pixels = width.map_or(String::new(), |width| format!(", {width} pixels around,"));
    let (id, layout, fps) = (take.id.0, take.layout, (take.fps * 100.0).round() / 100.0);
    tally.is_recorded = config.record.is_on();
    tally.notice(format!(
        "Publishing take {id} of {}: {layout} tiles{pixels} at {fps} frames/s",
        config.call
    ));
}

fn camera_config(config: &Config, mut take: Take) -> camera::Config {
    // Voices are recorded in the sound track, so a recorded take has one even if its source is silent.
    take.sound |= config.record.is_on() && take.coded_pictures().is_some();
    camera::Config {
        entries: config.entries.addresses(),
        call: config.call.clone(),
        token: config.token.clone(),
        take,
        secret: TakeSecret::new(Keys::generate().as_bytes()),
        record: config.record,
        stream: Some(config.stream),
    }
}
