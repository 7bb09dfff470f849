//! Starts an input: one that has a name, or a stream whose bytes pass through our hands.

use std::cell::Cell;
use std::io::{self, Read};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::account::Account;
use super::catch_up::CatchUp;
use super::clock::MAX_DRIFT;
use super::decode::remux::Named;
use super::decode::{
    Decoder, FOLLOW_PIDS, Optics, Pipe, Probe, Process, Pushed, is_live, stall_or,
};
use super::demux::Container;
use super::jitter_buffer::JitterBuffer;
use super::ledger::{Handover, Ledger};
use super::local::{Local, Supply, other_options, repeats};
use super::playback::Playback;
use super::pull::Pull;
use super::push::{Pump, Remainder, Study, Thinning, decoded_s};
use super::reader::Timing;
use super::retime::Retimer;
use super::sequel::Part;
use super::stream_log::{Backlog, StreamLog};
use super::take::{Input, Sequel};
use super::timeline::Plan;
use crate::{Error, Lineage, Picture};

/// How long ffmpeg may take over the first picture, which ffprobe has already found.
const START_TIMEOUT: Duration = Duration::from_secs(15);

/// Begins a log in a spool.
pub type NewLog<'a> = &'a dyn Fn() -> io::Result<Arc<StreamLog>>;

impl Input {
    /// Starts ffmpeg on `name`, with `options` before it, and waits for the first picture.
    /// Whenever there is none for as long as `timeout`, it gives up. With `fps`, frames are
    /// dropped or repeated to make that rate.
    pub fn open(
        name: &str,
        options: &[String],
        fps: Option<f64>,
        timeout: Duration,
    ) -> Result<Self, Error> {
        Self::open_with_optics(name, options, fps, Optics::default(), timeout, None)
    }

    /// Like `open`, for pictures of which more is known than they say.
    /// With a way to begin a log, an input that could not be read again is kept in one until takes have it.
    pub fn open_with_optics(
        name: &str,
        options: &[String],
        fps: Option<f64>,
        optics: Optics,
        timeout: Duration,
        new_log: Option<NewLog>,
    ) -> Result<Self, Error> {
        let last_log = Cell::new(None);
        let begin_log = |new_log: NewLog| new_log().inspect(|log| last_log.set(Some(log.clone())));
        let new_log = new_log.map(|new_log| move || begin_log(new_log));
        let new_log = new_log.as_ref().map(|it| it as NewLog);
        Self::open_any(name, options, fps, optics, timeout, new_log).inspect_err(|error| {
            // Only what is refused is not recorded. Too little may have come for a decoder that waits for more.
            let is_kept = matches!(error, Error::Stalled(_) | Error::Io(_));
            last_log.take().iter().filter(|_| is_kept).for_each(|log| log.leave_rest());
        })
    }

    fn open_any(
        name: &str,
        options: &[String],
        fps: Option<f64>,
        optics: Optics,
        timeout: Duration,
        new_log: Option<NewLog>,
    ) -> Result<Self, Error> {
        // ffmpeg takes whatever precedes a colon for a protocol.
        let is_ambiguous =
            name.contains(':') && Path::new(name).is_relative() && Path::new(name).exists();
        let name = &if is_ambiguous { format!("./{name}") } else { name.into() };
        // With a format named, the name may be something else than a path.
        let is_path =
            name != "-" && !name.contains(':') && !options.iter().any(|option| option == "-f");
        if is_path && !Path::new(name).exists() {
            return Err(Error::NoSuchFile(name.into()));
        }
        let began = Instant::now();
        let decode = |push: Push| {
            let fps = fps.unwrap_or(push.found().fps);
            Push { optics, timeout, ..push }.decode(fps)
        };
        // A file outlasts a crash, and what ffmpeg generates can be made again.
        let is_lasting = Path::new(name).is_file() || options.iter().any(|it| it == "lavfi");
        let log = || new_log.filter(|_| !is_lasting).map(|new_log| new_log()).transpose();
        let is_live = is_live(name);
        let open = |name: &str, pipe: Option<Arc<Pipe>>, options: &[String]| {
            let pipes_log = pipe.as_ref().map(|_| log()).transpose()?.flatten();
            if let Some((log, pipe)) = pipes_log.as_ref().zip(pipe.as_ref()) {
                log.keep_opening(pipe, options.into(), false);
            }
            let input = Named { name, pipe, options, timeout };
            let opened = input.decode(optics)?;
            // A file on a web server can be published again too.
            let is_file = input.pipe.is_none() && opened.1.streams.has_length;
            if new_log.is_none() || is_lasting || is_file {
                return Self::retimed(opened, fps, is_live, began, timeout);
            }
            let bytes = input.remux(opened)?;
            let log = if pipes_log.is_some() { pipes_log } else { log()? };
            decode(Push::resume(Sequel::of_remuxed(bytes, is_live, log))?)
        };
        let pipe = Pipe::named(name);
        let names_format =
            options.windows(2).any(|it| it[0] == "-f" && !["mpegts", "flv"].contains(&&*it[1]));
        let local = if names_format { None } else { Local::open(name, pipe.clone(), timeout)? };
        let is_mpegts = local.as_ref().is_some_and(|it| it.container == Container::MpegTs);
        let others =
            local.as_ref().map(|it| other_options(options, it.container)).unwrap_or_default();
        let more = repeats(&others).filter(|_| is_mpegts && pipe.is_none());
        let following = FOLLOW_PIDS.map(String::from).into_iter().filter(|_| is_mpegts);
        let all_options = Vec::from_iter(following.chain(options.iter().cloned()));
        let direct_log = || {
            let log = log()?;
            if let Some((log, pipe)) = log.as_ref().zip(pipe.as_ref()) {
                log.keep_opening(pipe, all_options.clone(), true);
            }
            io::Result::Ok(log)
        };
        if let Some(local) = local.filter(|_| others.is_empty() || more.is_some())
            && let Ok(push) = Push::resume(Sequel::of_local(local, direct_log()?))
        {
            pipe.inspect(|pipe| _ = pipe.limit_keeping());
            // One pass is probed first, since an endless stream without pictures would be probed for ever.
            let Some(more) = more else { return decode(push) };
            drop(push);
            return decode(Push::resume(Sequel::of_local(Local::repeated(name, more)?, None))?);
        }
        let Some(pull) = Pull::start(name, options, timeout)? else {
            return open(name, pipe, &all_options);
        };
        if let Some(container) = pull.container()
            && let Ok(push) = Push::probe_timed(container, pull.bytes(), pull.arrivals(), log()?)
        {
            return decode(push);
        }
        // ffmpeg knows many more containers and codecs.
        pull.leave_to(|name, options| open(name, Pipe::named(name), options))
    }

    /// Starts to decode what has come since a `log` [began anew](StreamLog::begin_anew), with the arguments that its
    /// first input was opened with. None if the stream has ended without a picture.
    pub fn of_new_stream(
        log: &Arc<StreamLog>,
        fps: Option<f64>,
        timeout: Duration,
    ) -> Result<Option<Self>, Error> {
        let Some(loan) = log.await_live_loan() else { return Ok(None) };
        let sequel = Sequel::of_loan(&loan);
        loan.keep();
        let input = Push::resume(sequel).and_then(|push| {
            let (fps, optics) = (fps.unwrap_or(push.found().fps), log.setup().optics());
            Push { optics, timeout, ..push }.decode(fps)
        });
        match input {
            Err(Error::Unreadable(_)) if log.has_ended() => Ok(None),
            input => input.map(Some),
        }
    }

    /// Starts to decode what a crash has left in a `log`.
    pub fn of_backlog(backlog: &Backlog, log: Arc<StreamLog>) -> Result<Self, Error> {
        let (after, pictures_s) = (backlog.after.as_ref(), &backlog.pictures_s);
        let stream = match after {
            Some(it) => Lineage::resumed(it.lineage_seed, it.shift_s, backlog.setup.provenance),
            None => Lineage::of(backlog.setup.provenance),
        };
        after.inspect(|it| stream.note(it.take.id));
        let cursor = log.replay(backlog.container, backlog.pieces());
        let part = Part { pictures_s: pictures_s.clone(), resumes_s: backlog.resumes_s };
        let mut sequel = Sequel::of_part(backlog.container, cursor, log, stream, part);
        if backlog.setup.is_piped {
            sequel.supply = Supply::LoggedPipe;
            sequel.remainder.window.owed = (pictures_s.start <= 0.0).then_some(i64::MIN);
        }
        let half_frame_s = after.map_or(0.0, |it| it.half_frame_s());
        sequel.remainder.handover = (pictures_s.end < f64::MAX).then_some(Handover {
            picture_s: pictures_s.end,
            sound_s: pictures_s.end + half_frame_s,
        });
        let push = Push::resume(sequel)?;
        let fps = backlog.fps()?.unwrap_or(push.found().fps);
        let mut input = Push { optics: backlog.setup.optics(), ..push }.decode(fps)?;
        input.repeats_until_s = after.map(|it| it.encoded_s - 0.5 / fps);
        Ok(input)
    }

    /// One whose decoder has opened it itself. It `began` to at that moment.
    fn retimed(
        (process, mut decoder): (Process, Decoder),
        fixed_fps: Option<f64>,
        is_live: bool,
        began: Instant,
        timeout: Duration,
    ) -> Result<Self, Error> {
        let (streams, is_thinned) = (decoder.streams, fixed_fps.is_some());
        let retimer = Retimer::start(&mut decoder, is_live).map_err(|it| stall_or(it, timeout))?;
        let fps = check_rate(fixed_fps.unwrap_or(retimer.fps()))?;
        let plan = Plan { fps, is_thinned, is_live, looks_ahead: true, from_s: f64::MIN };
        let timing = Timing::Decoded(retimer.into(), !is_thinned);
        let mut playback =
            Playback::start((process, decoder), timing, plan, Ledger::default(), timeout)?;
        playback.live_at = is_live.then_some(began);
        playback.waited = (!is_live && !streams.has_length).then(|| began.elapsed());
        Ok(Self::new(playback, Picture::new(streams.size), streams.has_sound))
    }
}

/// A stream of untrusted bytes that has been probed, and that nothing decodes yet.
pub struct Push {
    study: Study,
    began: Instant,
    /// Where an earlier decoder has left off, what that has put in frames, and where a later one takes over.
    from: i64,
    ledger: Ledger,
    handover: Option<Handover>,
    account: Arc<Account>,
    optics: Optics,
    supply: Supply,
    is_recorded: bool,
    timeout: Duration,
}

impl Push {
    /// Reads the start of a stream, to learn its size and frame rate.
    pub fn probe(container: Container, stream: impl Read + Send + 'static) -> Result<Self, Error> {
        Self::probe_timed(container, stream, || None, None)
    }

    /// Like `probe`, for a stream of which it is known when the bytes that were last read had `arrived`,
    /// counted from any moment. That shows whether the clock of a camera without sound is slow.
    /// With a `log`, the stream is kept there until takes have it.
    pub fn probe_timed(
        container: Container,
        stream: impl Read + Send + 'static,
        arrived: impl Fn() -> Option<Duration> + Send + 'static,
        log: Option<Arc<StreamLog>>,
    ) -> Result<Self, Error> {
        Self::resume(Sequel::of_stream(container, stream, arrived, log))
    }

    /// Probes the rest of a stream.
    pub fn resume(Sequel { remainder, account, supply }: Sequel) -> Result<Self, Error> {
        let Remainder { window, from, ledger, handover, .. } = remainder;
        let (began, study) = (Instant::now(), Study::of(window)?);
        check_rate(study.probe.fps)?;
        study.window.first_key().inspect(|&key| ledger.stream.align(decoded_s(key)));
        let (optics, is_recorded, timeout) = (Optics::default(), true, Duration::MAX);
        Ok(Self {
            study,
            began,
            from,
            ledger,
            handover,
            account,
            supply,
            optics,
            is_recorded,
            timeout,
        })
    }

    /// What the stream holds.
    pub fn found(&self) -> &Probe {
        &self.study.probe
    }

    /// Says what is known of its pictures beyond the stream.
    pub fn set_optics(&mut self, optics: Optics) {
        self.optics = optics;
    }

    /// Says whether it is recorded. If not, each frame leaves a few hundredths of a second sooner.
    pub fn set_recorded(&mut self, is_recorded: bool) {
        self.is_recorded = is_recorded;
    }

    /// Has its input give up when there is no picture for so long.
    pub fn set_timeout(&mut self, timeout: Duration) {
        self.timeout = timeout;
    }

    /// Whether frames of this rate have room for every picture.
    pub fn fits(&self, fps: f64) -> bool {
        self.found().fps <= (1.0 + MAX_DRIFT) * fps
    }

    /// Starts decoding at `fps`, and waits for the first picture. The input ends when the stream does,
    /// or where that has an [`Input::rest`] or an [`Input::sequel`].
    pub fn decode(self, fps: f64) -> Result<Input, Error> {
        let (is_thinned, analysis_s) = (!self.fits(fps), self.study.analysis_s());
        let Study { window, start, probe, gathered, has_sound } = self.study;
        let (container, thinning) = (window.container, Thinning::new(probe.fps, fps));
        let from_s = decoded_s(self.from).max(self.ledger.from_s.unwrap_or(0.0));
        let has_true_times = window.kept().any(|piece| piece.codec.has_true_times());
        let has_pcm = window.kept().any(|piece| container.is_pcm(&piece.codec));
        let pump = Arc::new(Pump::new(&window, thinning, from_s, self.handover));
        let feed = |decoder| {
            let pump = pump.clone();
            std::thread::spawn(move || pump.run(start, window, decoder));
        };
        let thinning = &thinning.map(Thinning::filter).unwrap_or_default();
        let stream = Pushed { container, has_sound, has_pcm, analysis_s, thinning };
        let decoder = Decoder::pushed(&stream, &probe, self.optics, feed, START_TIMEOUT)?;
        let streams = decoder.1.streams;
        let plan = Plan {
            fps: check_rate(fps)?,
            is_thinned,
            is_live: self.supply == Supply::Live,
            looks_ahead: self.is_recorded,
            from_s,
        };
        let timing = Timing::Pumped(pump.clone());
        let mut playback = match Playback::start(decoder, timing, plan, self.ledger, START_TIMEOUT)
        {
            Ok(playback) => playback,
            // The stream may need another decoder between its keyframe and the first picture that is wanted.
            Err(error) => {
                let remainder =
                    pump.take_sequel().filter(|_| matches!(error, Error::Unreadable(_)));
                let mut remainder = remainder.ok_or(error)?;
                remainder.from = remainder.from.max(self.from);
                let Self { account, supply, optics, is_recorded, timeout, .. } = self;
                let next = Self::resume(Sequel { remainder, account, supply })?;
                return Self { optics, is_recorded, timeout, ..next }.decode(fps);
            }
        };
        (playback.timeout, playback.live_at) = (self.timeout, Some(self.began));
        playback.began = gathered;
        playback.catch_up = has_true_times.then(CatchUp::default);
        if self.supply == Supply::LoggedPipe {
            playback.jitter_buffer = Some(JitterBuffer::for_backlog(fps, Input::BACKLOG_FPS));
        }
        playback.waited = (self.supply == Supply::Pipe).then(|| self.began.elapsed());
        let mut input = Input::new(playback, Picture::new(streams.size), streams.has_sound);
        (input.account, input.supply) = (self.account, self.supply);
        Ok(input)
    }
}

fn check_rate(fps: f64) -> Result<f64, Error> {
    match fps {
        0.1..=240.0 => Ok(fps),
        _ => Err(Error::Unreadable(format!("{fps:.1} frames/s is beyond what can be sent"))),
    }
}
