//! One call's thread, which tiles its camera's pictures on threads of its own and publishes them.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{io, thread};

use panorelay_media::{Format, LiveEncoder, Settings};
use panorelay_node::clock;
use panorelay_proto::access::{Authority, Right};
use panorelay_proto::call::CallName;
use panorelay_proto::recording::RecordMode;
use panorelay_proto::sphere::Layout;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_publisher::{
    Config, Publisher, RENUMBER_STEP, Refused, Report, StreamDeleted, Unfinished, combine,
    new_stream_id, new_take_id,
};

use crate::feed::{Feed, Stream};
use crate::registry::{Registry, Stop};

/// Longer than any call. The token never leaves the ingest, except to relays.
const TOKEN_LIFE: Duration = Duration::from_secs(365 * 86_400);

/// How long a call whose stream has been deleted waits for the next.
const RETURN_WAIT: Duration = Duration::from_secs(3);

/// Starts the thread. It ends with the call, and a panic ends only this call.
pub fn spawn(registry: Arc<Registry>, call: CallName) -> io::Result<()> {
    let run = move || {
        loop {
            let outcome = catch_unwind(AssertUnwindSafe(|| publish(&registry, &call)));
            if let Err(error) = outcome.unwrap_or_else(|_| Err(anyhow::anyhow!("internal error"))) {
                registry.note_failure(&call, &error);
                let error = format!("{error:#}");
                tracing::warn!(%call, why = %error, "call failed");
                registry.update(&call, |status| status.problem = Some(error.clone()));
            }
            if registry.retire(&call) {
                return;
            }
        }
    };
    thread::Builder::new().name("call".into()).spawn(run).map(drop)
}

fn publish(registry: &Arc<Registry>, call: &CallName) -> anyhow::Result<()> {
    registry.await_check(call);
    let connection = registry.next_connection(call, Duration::ZERO);
    let mut next = connection.and_then(|it| Stream::open(registry, call, it, None));
    let mut outcome = Ok(());
    while let Some(stream) = next.take() {
        let mut silent = None;
        outcome = publish_run(registry, call, stream, &mut silent);
        if let Some(silent) = silent {
            let problem = outcome.as_ref().err().map(|error| format!("{error:#}"));
            problem.iter().for_each(|why| tracing::warn!(%call, "{why}"));
            registry.pause(call, problem);
            next = silent.await_return(registry, call);
            next.iter().for_each(|_| registry.restart(call));
        }
    }
    outcome
}

/// Publishes until the call ends for its viewers. If the camera is still connected then, it is left in `silent`.
fn publish_run(
    registry: &Arc<Registry>,
    call: &CallName,
    stream: Stream,
    silent: &mut Option<Stream>,
) -> anyhow::Result<()> {
    let mut publisher = None;
    let outcome = publish_streams(registry, call, stream, &mut publisher).map(|it| *silent = it);
    registry.set_take(call, None);
    // Whatever happened, what was sent must still be saved.
    let ending = match publisher {
        Some(publisher) if registry.is_leaving(call) => publisher.hand_over(),
        Some(publisher) => publisher.finish(),
        None => Ok(()),
    };
    let [outcome, ending] = [outcome, ending].map(unless_ended);
    match ending {
        // The camera is back, and its next publisher goes on with the spool.
        Err(error)
            if error.downcast_ref().is_some_and(Unfinished::is_kept)
                && registry.has_connection(call) =>
        {
            outcome
        }
        ending => combine(outcome, ending),
    }
}

/// It is no failure if relays hear of a call's end before the ingest does, or if its recording has been
/// deleted. Unsaved frames give another error.
fn unless_ended(outcome: anyhow::Result<()>) -> anyhow::Result<()> {
    match outcome {
        Err(error) if error.downcast_ref().is_some_and(Refused::is_end_of_call) => Ok(()),
        Err(error) if error.is::<StreamDeleted>() => Ok(()),
        outcome => outcome,
    }
}

/// Publishes a take for each kind of stream that the camera sends. Returns the last, if it has fallen silent.
fn publish_streams(
    registry: &Arc<Registry>,
    call: &CallName,
    first: Stream,
    publisher: &mut Option<Publisher>,
) -> anyhow::Result<Option<Stream>> {
    let (successor, streams) = mpsc::channel();
    let mut last_id = None;
    let mut next = Some(first);
    while let Some(stream) = next.take().or_else(|| streams.try_recv().ok()) {
        if stream.is_silent {
            return Ok(Some(stream));
        }
        let (grant, stream_id) = (stream.grant, stream.id().unwrap_or_else(new_stream_id));
        let record = if stream.is_recorded() { RecordMode::Fit } else { RecordMode::Off };
        let format =
            Format { layout: Layout::DEFAULT, width: grant.width, fps: grant.fps, top_rate: None };
        let id = take_id(registry, call, &stream, last_id);
        last_id = Some(id);
        registry.set_take(call, last_id);
        let (accepted, filmed_ms) = (accepted_at(&stream), id.0 + stream.closer.waited_ms());
        let feed = Feed::new(registry.clone(), call.clone(), stream, successor.clone());
        // However hard its pictures are to encode, a call cannot take the cores of the others.
        let pool =
            rayon::ThreadPoolBuilder::new().num_threads(grant.cores.ceil() as usize).build()?;
        let outcome = pool.install(|| {
            let settings =
                Settings { keep_size: registry.config.tiling.keep_size, ..Settings::default() };
            let mut live = LiveEncoder::new(Box::new(feed), format, id, settings, clock::now)?;
            let take = live.encoder().take().clone();
            let publisher = match publisher {
                Some(publisher) => publisher.begin(take, record, stream_id).map(|()| publisher)?,
                None => {
                    let age = TimeDelta::ms(new_take_id().0.saturating_sub(filmed_ms) as i64);
                    publisher.insert(Publisher::start(
                        Config { age, stream: stream_id, ..config(registry, call, record) },
                        take,
                        accepted,
                    )?)
                }
            };
            registry.set_between_takes(call, false);
            publisher.run(live)
        });
        match outcome.as_ref().err().and_then(anyhow::Error::downcast_ref) {
            Some(&StreamDeleted { stream }) => {
                registry.erase_stream(call, stream);
                // A camera that is still sending comes back at once, with a new stream.
                next = streams.try_recv().ok().or_else(|| {
                    Stream::open(registry, call, registry.next_connection(call, RETURN_WAIT)?, None)
                });
            }
            None => outcome?,
        }
        last_id = last_id.max(publisher.as_ref().and_then(Publisher::renumbered));
    }
    Ok(None)
}

/// When a stream was accepted, if it has had no other connection or tiler. Its front and this tiler have both noted
/// that, and the earlier counts, since what came before an end must be saved.
fn accepted_at(stream: &Stream) -> Option<Time> {
    let setup = stream.input.account().setup()?;
    let by_front = Duration::from_millis(new_take_id().0.saturating_sub(setup.first_take.0));
    let age = TimeDelta::secs(by_front.max(stream.closer.age()).as_secs_f64());
    let is_first = setup.offset_s == 0.0 && stream.closer.sent_until_ms().is_none();
    is_first.then(|| clock::now() - age)
}

/// The number of a stream's take, which ranks it against the takes of other ingests.
fn take_id(registry: &Registry, call: &CallName, stream: &Stream, last: Option<TakeId>) -> TakeId {
    let may_have_left = registry.is_draining() || stream.closer.is_abandoned();
    let is_rest = registry.is_leaving(call) || (stream.is_sequel && may_have_left);
    let next = last.map(|TakeId(id)| TakeId(id + 1));
    // The camera may be live elsewhere by now, and a later take would put it out.
    next.filter(|_| is_rest).unwrap_or_else(|| {
        let heard_ms =
            || new_take_id().0.saturating_sub(stream.closer.silence().as_millis() as u64);
        let sent_ms = stream.closer.sent_until_ms().unwrap_or_else(heard_ms);
        let dated = TakeId(sent_ms.saturating_sub(stream.closer.lapsed_ms()));
        // Above a number that is in the future, a new connection still outranks a stream that has moved.
        let is_new = !stream.is_sequel && stream.closer.sent_until_ms().is_none();
        let ahead = last.filter(|it| is_new && it.0 > new_take_id().0 + RENUMBER_STEP);
        let moved = stream.closer.misdated_take().map(|it| (it, RENUMBER_STEP / 2));
        let above = moved.or(ahead.map(|it| (it, RENUMBER_STEP)));
        let above = above.map(|(TakeId(id), step)| TakeId(id.saturating_add(step)));
        dated.max(next.max(above).unwrap_or_default())
    })
}

/// How a call is published.
pub fn config(registry: &Arc<Registry>, call: &CallName, record: RecordMode) -> Config {
    let (keys, name) = (registry.config.keys.clone(), call.clone());
    // A token is good only while its key is in the file, and a key stops signing before it goes.
    let mut signer = None;
    let mut renew_token = move || {
        let newest = keys.secrets().first().copied();
        let is_new = std::mem::replace(&mut signer, newest) != newest;
        is_new.then(|| keys.issue(Some(&name), &[Right::Publish], TOKEN_LIFE))
    };
    let [stopping, reporting, returning, moving] =
        [(); 4].map(|()| (registry.clone(), call.clone()));
    Config {
        entries: registry.config.entries.clone(),
        trust: registry.config.trust.clone(),
        call: call.clone(),
        token: renew_token().unwrap_or_default(),
        renew_token: Box::new(renew_token),
        record,
        stream: new_stream_id(),
        saving: registry.config.saving.clone(),
        has_successor: Box::new(move || returning.0.has_connection(&returning.1)),
        should_stop: Box::new(move || stopping.0.stop_of(&stopping.1) == Some(Stop::End)),
        age: TimeDelta::ZERO,
        on_superseded: Some(Box::new(move || moving.0.make_way(&moving.1))),
        report: Box::new(move |news| report(&reporting.0, &reporting.1, news)),
    }
}

fn report(registry: &Registry, call: &CallName, report: Report) {
    match &report {
        Report::Notice(text) => tracing::info!(%call, "{text}"),
        Report::Warning(text) => tracing::warn!(%call, "{text}"),
        Report::Carried(false) => tracing::warn!(%call, "no relay answers"),
        Report::Carried(true)
        | Report::Renumbered(_)
        | Report::StreamDeleted(_)
        | Report::TooLate(_)
        | Report::Ended
        | Report::Progress(_) => {}
    }
    registry.report(call, report);
}
