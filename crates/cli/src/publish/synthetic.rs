//! Publishing the synthetic source: units of realistic sizes, with no pictures in them.

use panorelay_lab::source::{Footage, Motion, Payload, Source, Structure};
use panorelay_node::clock;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_publisher::{new_stream_id, new_take_id};

use super::args::{Args, DEFAULT_FPS};

/// What an 8K camera sends.
const DEFAULT_RATE: Rate = Rate::mbps(60.0);

pub fn publish(args: &Args, motion: Motion) -> anyhow::Result<()> {
    let (fps, top_rate) = (args.fps.unwrap_or(DEFAULT_FPS), args.top_mbps.unwrap_or(DEFAULT_RATE));
    let (id, footage) = (new_take_id(), Footage { layout: args.layout(), fps, top_rate, motion });
    let new_source =
        |id: TakeId| Source::new(id, footage, Structure::default(), Payload::Random, id.0);
    let mut source = new_source(id);
    let mut publisher =
        args.start_until(Time::NEVER, source.take().clone(), new_stream_id(), |_, _| ())?;
    let mut started = clock::now();
    // The end goes by the frames' times, so a busy machine sends as many as an idle one.
    let ends = args.end_after(started);
    loop {
        if let Some(id) = publisher.take_due_number() {
            source = new_source(id);
            publisher.begin(
                source.take().clone(),
                args.record.unwrap_or_default(),
                publisher.stream(),
            )?;
            started = clock::now();
        }
        let captured = started + TimeDelta::secs(f64::from(source.next_frame()) / fps);
        if !publisher.wait_until(captured.min(ends))? || captured >= ends {
            return publisher.finish();
        }
        publisher.push(source.capture(captured))?;
    }
}
