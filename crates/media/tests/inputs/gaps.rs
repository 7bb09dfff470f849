//! A camera that is away: the export has what was said meanwhile, and tells of any time that it leaves out.

use std::cell::Cell;
use std::io::Cursor;
use std::time::Instant;

use panorelay_media::sound::Sample;
use panorelay_media::{
    Advance, Container, Error, Event, Format, Input, Origin, Picture, Push, Source, VoiceInbox,
};
use panorelay_proto::sphere::Tile;
use panorelay_proto::take::Take;
use panorelay_proto::unit::Unit;
use panorelay_proto::units::Time;

use crate::camera::{AAC, Played, clip, flv, tags};
use crate::endings::{encoder, recorded};
use crate::late_sound::speak;

thread_local! {
    static NOW_MS: Cell<i64> = const { Cell::new(0) };
}

fn now() -> Time {
    Time(NOW_MS.get() * 1000)
}

/// Six silent seconds at 10 frames/s.
fn connection() -> Input {
    let push = Push::probe(Container::Flv, Cursor::new(flv(tags(10, "-an")))).unwrap();
    let mut input = push.decode(10.0).unwrap();
    input.hurry(240.0);
    input
}

/// A camera that is away for 40 s after each connection. Someone may speak every other second of that.
struct Camera {
    input: Input,
    format: Option<Format>,
    returns: usize,
    voices: Option<VoiceInbox>,
}

impl Source for Camera {
    fn fps(&self) -> f64 {
        10.0
    }

    fn has_sound(&self) -> bool {
        false
    }

    fn due(&self) -> Option<Instant> {
        // No real time counts.
        Some(Instant::now() + crate::TIMEOUT)
    }

    fn prepare(&mut self, format: &Format) {
        self.format = Some(*format);
    }

    fn advance(&mut self) -> Result<Advance, Error> {
        self.input.prepare(&self.format.unwrap());
        let advance = self.input.advance()?;
        if advance != Advance::Ended {
            NOW_MS.set(NOW_MS.get() + 100 * i64::from(advance == Advance::Frame));
            return Ok(advance);
        }
        for _ in 0..20 {
            NOW_MS.set(NOW_MS.get() + 1000);
            self.voices.iter().for_each(|inbox| speak(inbox, now()));
            NOW_MS.set(NOW_MS.get() + 1000);
        }
        let Some(returns) = self.returns.checked_sub(1) else { return Ok(Advance::Ended) };
        (self.input, self.returns) = (connection(), returns);
        self.advance()
    }

    fn paint(&self, tile: Tile, picture: &mut Picture) {
        self.input.paint(tile, picture);
    }

    fn sound(&self) -> &[Sample] {
        &[]
    }

    fn origin(&self) -> Option<&Origin> {
        self.input.origin()
    }
}

fn take(returns: usize, voices: Option<VoiceInbox>) -> (Take, Vec<Vec<Unit>>) {
    let camera = Camera { input: connection(), format: None, returns, voices: voices.clone() };
    let mut live = encoder(camera, NOW_MS.get() as u64, now);
    live.record_voices(voices.unwrap_or_default());
    recorded(live, |_, _, _| ())
}

#[test]
fn what_is_said_while_the_camera_is_away_is_exported_whether_or_not_it_returns() {
    let (played, written) = Played::exported(&vec![take(1, Some(VoiceInbox::default()))], 10);
    let is_loud = |frame: usize| played.powers[frame] > 0.05;
    let starts =
        Vec::from_iter((1..played.powers.len()).filter(|&it| is_loud(it) && !is_loud(it - 1)));
    let spoken =
        Vec::from_iter([69, 529].into_iter().flat_map(|first| (first..).step_by(20).take(20)));
    assert_eq!(starts, spoken);
    assert_eq!(played.pictures[..520], Vec::from_iter((0..60).chain([59; 400]).chain(0..60)));
    let said = written.remarks[0].to_string();
    assert_eq!(said, "at 6.0 s the picture stands still for 40.0 s, in which only voices came");
}

#[test]
fn an_export_tells_of_each_gap_that_it_closes_within_a_take_or_between_two() {
    let (played, written) = Played::exported(&vec![take(1, None), take(0, None)], 10);
    assert_eq!(played.pictures, Vec::from_iter(0..60).repeat(3));
    let expected = [
        "at 6.0 s the camera connected again: a gap of about 40.0 s is left out",
        "at 12.0 s take 92000 begins: the gap of about 40.0 s before it is left out, \
         with any speech that reached no publisher or ingest",
    ];
    assert_eq!(Vec::from_iter(written.remarks.iter().map(ToString::to_string)), expected);
}

#[test]
fn the_daily_wrap_of_the_timestamps_of_mpeg_ts_is_no_jump() {
    let stream = clip(30, &format!("{AAC} -bf 2 -output_ts_offset 95439 -f mpegts"));
    let played = Played::pushed(Container::MpegTs, stream, 30);
    played.shows_clip(1);
    played.hears(1..12);
    assert_eq!(played.jumps, []);
}

#[test]
fn a_gap_between_takes_in_which_people_spoke_is_not_said_to_be_left_out() {
    let takes = vec![take(0, Some(VoiceInbox::default())), take(0, None)];
    let (played, written) = Played::exported(&takes, 10);
    let (mut still_s, mut left_out_s) = (0.0, 0.0);
    for remark in &written.remarks {
        match remark.event {
            Event::Pause(length_s) => still_s += length_s,
            Event::Take(_, gap_s) => left_out_s += gap_s.unwrap(),
            _ => {}
        }
    }
    let stood_s = (played.pictures.len() - 120) as f64 / 10.0;
    assert!(stood_s > 38.0 && (still_s - stood_s).abs() < 0.3, "{:?}", written.remarks);
    assert!((still_s + left_out_s - 40.0).abs() < 0.3, "{:?}", written.remarks);
}

#[test]
fn speech_that_two_takes_have_both_recorded_is_exported_once() {
    let said = |_| {
        let inbox = VoiceInbox::default();
        speak(&inbox, now());
        let mut live = encoder(connection(), 1, now);
        live.record_voices(inbox);
        recorded(live, |live, _, frames| {
            if frames >= 10 {
                live.stop()
            }
        })
    };
    let (played, _) = Played::exported(&Vec::from_iter((0..2).map(said)), 10);
    let loud = Vec::from_iter((0..played.powers.len()).filter(|&at| played.powers[at] > 0.02));
    assert!(!loud.is_empty() && loud.iter().all(|&at| at < 8), "{loud:?}");
}
