//! `panorelay publish`: a camera.

mod args;
mod pictures;
mod spool;
mod synthetic;

use std::process::ExitCode;

use panorelay_proto::units::Rate;
use panorelay_publisher::{Publisher, Refused, Unfinished, combine, encode_backlogs, is_lossy};

pub use self::args::Args;
pub use self::spool::SpoolArgs;
use crate::failure::{self, Outcome, bad_input};
use crate::output::say;

/// The exit status if two relays hold every frame, and the catalog has yet to confirm some.
const UNCONFIRMED: u8 = 3;
/// The exit status if frames wait in the spool, and none is lost.
const SPOOLED: u8 = 4;

pub fn run(args: Args) -> Outcome {
    let sane_fps = args.fps.is_none_or(|fps| (0.1..=480.0).contains(&fps));
    if !args.layout().is_valid() || !sane_fps || args.top_mbps > Some(Rate::mbps(2000.0)) {
        return Err(bad_input(
            "a take has 1 to 256 tiles (on a cube, all equal), 0.1 to 480 frames/s and up to 2,000 Mbit/s",
        ));
    }
    let Err(error) = publish(&args) else { return Ok(ExitCode::SUCCESS) };
    if error.downcast_ref().is_some_and(Refused::is_end_of_call) {
        say!("The call has been ended");
        return Ok(ExitCode::SUCCESS);
    }
    let status = match error.downcast_ref() {
        Some(Unfinished::Unconfirmed(_)) => UNCONFIRMED,
        Some(Unfinished::Spooled { .. }) => {
            say!(
                "The call's next `publish --record` saves the spool, and so does `publish --spool-only`"
            );
            SPOOLED
        }
        Some(Unfinished::LeftAlone(_)) => SPOOLED,
        Some(Unfinished::Lost(_) | Unfinished::Unrecorded(_)) | None => return Err(error),
    };
    failure::report(&error);
    Ok(status.into())
}

fn publish(args: &Args) -> anyhow::Result<()> {
    if !args.spool_only && args.record.is_none() {
        return publish_live(args);
    }
    let config = args.config(Box::new(|| false))?;
    let backlogs = std::thread::spawn(move || (encode_backlogs(&config), config));
    let outcome = if args.spool_only { Ok(()) } else { publish_live(args) };
    let (encoded, config) = backlogs.join().map_err(|_| anyhow::anyhow!("internal error"))?;
    // An input that has failed leaves the rest of its stream in the spool.
    panorelay_media::StreamLog::await_closing();
    let encoded = encode_backlogs(&config).and_then(|has_more| Ok(encoded? || has_more));
    if outcome.as_ref().is_err_and(|error| error.is::<Unfinished>() || error.is::<Refused>()) {
        return combine(outcome, if is_lossy(&encoded) { encoded.map(drop) } else { Ok(()) });
    }
    // A live take may have ended before the last backlog was in the spool.
    let may_have_more = args.spool_only || !matches!(encoded, Ok(false));
    let spool = config.saving.spool.clone().filter(|_| args.spool_only);
    let saved = if may_have_more { Publisher::save_spool(config) } else { Ok(false) };
    let left_alone = spool.map(|it| it.left_alone(&args.call)).unwrap_or_default();
    let is_rest_on_disks = saved
        .as_ref()
        .err()
        .is_none_or(|error| matches!(error.downcast_ref(), Some(Unfinished::Unconfirmed(_))));
    if !left_alone.is_empty() && encoded.is_ok() && is_rest_on_disks {
        return Err(Unfinished::LeftAlone(left_alone).into());
    }
    if args.spool_only && matches!((&encoded, &saved), (Ok(_), Ok(false))) {
        say!("The spool has nothing of {} that is waiting for a publisher", args.call);
    }
    combine(outcome, combine(encoded.map(drop), saved.map(drop)))
}

fn publish_live(args: &Args) -> anyhow::Result<()> {
    match (&args.input, &args.pre_encoded, args.synthetic) {
        (Some(name), ..) => pictures::input(args, name),
        (_, Some(path), _) => pictures::pre_encoded(args, path),
        (.., Some(motion)) => synthetic::publish(args, motion),
        _ => pictures::scene(args),
    }
}
