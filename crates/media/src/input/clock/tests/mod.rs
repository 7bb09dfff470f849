//! The rule on made-up streams, over many sizes and moments of each fault. `tests/inputs` has real ones.

mod ambiguous;
mod trials;

use super::*;

const PICTURES: &[Kind] = &[Kind::Picture];
const SOUND: &[Kind] = &[Kind::Sound];
const BOTH: &[Kind] = &[Kind::Picture, Kind::Sound];
const AAC_S: f64 = 1024.0 / 48_000.0;
const LENGTH_S: f64 = 20.0;
/// The promised 40 ms, and the rounding of a timestamp.
const IN_STEP_S: f64 = 0.041;
/// The longest that sound may be out of step before that is named: scatter takes this long to show.
const NOTICE_S: f64 = 6.0;

/// A packet, after the moment at which it was made.
type Made = (f64, Packet);

/// A camera without a fault, whose timestamps are whole milliseconds.
fn camera(fps: f64, packet_s: f64) -> Vec<Made> {
    let track = |kind, step_s: f64| {
        (0..(LENGTH_S / step_s) as u32).map(move |nth| {
            let (made_s, length_s) = (f64::from(nth) * step_s, Some(step_s));
            let stamp_s = 100.0 + (made_s * 1e3).round() / 1e3;
            (made_s, Packet { kind, stamp_s, length_s, arrived_s: Some(made_s) })
        })
    };
    let mut sent =
        Vec::from_iter(track(Kind::Picture, 1.0 / fps).chain(track(Kind::Sound, packet_s)));
    sent.sort_by(|a, b| a.0.total_cmp(&b.0));
    sent
}

/// Gives some `tracks` another `clock` from a moment on.
fn restamp(sent: &mut [Made], tracks: &[Kind], from_s: f64, mut clock: impl FnMut(f64) -> f64) {
    for (made_s, packet) in
        sent.iter_mut().filter(|it| it.0 >= from_s && tracks.contains(&it.1.kind))
    {
        packet.stamp_s = 100.0 + (clock(*made_s) * 1e3).round() / 1e3;
    }
}

struct Outcome {
    /// Each packet's track, when it was made, and its place.
    placed: Vec<(Kind, f64, Placed)>,
    fps: f64,
    /// The longest that a packet waited, after the start.
    wait_s: f64,
}

impl Outcome {
    fn of(sent: &[Made]) -> Self {
        let (mut clock, mut placed, mut wait_s) = (Clock::default(), Vec::new(), 0f64);
        for (nth, &(now_s, packet)) in sent.iter().enumerate() {
            clock.push(packet);
            while let Some(place) = clock.pop(nth + 1 < sent.len()) {
                let (made_s, packet) = sent[placed.len()];
                placed.push((packet.kind, made_s, place));
                wait_s = if made_s > 3.0 { wait_s.max(now_s - made_s) } else { 0.0 };
            }
        }
        assert_eq!(placed.len(), sent.len());
        Self { placed, fps: clock.fps(), wait_s }
    }

    /// By how much sound is out of step at worst, from a moment on.
    fn skew_s(&self, from_s: f64) -> f64 {
        self.skew_within_s(from_s..f64::MAX)
    }

    /// The same over [`NOTICE_S`] before anything is named.
    fn silent_skew_s(&self) -> f64 {
        let named_s = self.placed.iter().find(|it| it.2.jump.is_some()).map_or(f64::MAX, |it| it.1);
        self.skew_within_s(f64::MIN..named_s - NOTICE_S)
    }

    fn skew_within_s(&self, times_s: std::ops::Range<f64>) -> f64 {
        let mut delays = [None; 2];
        let skews = self.placed.iter().filter(|it| times_s.contains(&it.1)).filter_map(
            |(kind, made_s, it)| {
                delays[*kind as usize] = Some(it.time_s - made_s);
                Some((delays[0]? - delays[1]?).abs())
            },
        );
        skews.fold(0.0, f64::max)
    }

    fn jumps(&self) -> Vec<Jump> {
        self.placed.iter().filter_map(|it| it.2.jump).collect()
    }

    #[track_caller]
    fn is_in_step_or_named(&self) {
        let skew_s = self.silent_skew_s();
        assert!(skew_s <= IN_STEP_S, "sound is out of step in silence, by {skew_s} s");
    }
}

/// Tries a `fault` of each size, in each of the `tracks`, at several rates and moments. Sound must be
/// within 40 ms of its picture from `after_s` later. The rate must be the camera's.
#[track_caller]
fn is_mended(
    tracks: &[&[Kind]],
    sizes: &[f64],
    after_s: f64,
    fault: impl Fn(&mut Vec<Made>, &[Kind], f64, f64),
) {
    let mut failures = Vec::new();
    for (fps, at_s) in [15.0, 24.0, 25.0, 30.0, 60.0]
        .into_iter()
        .flat_map(|fps| [4.0, 4.444, 5.21].map(|at_s| (fps, at_s)))
    {
        for (tracks, &size) in tracks.iter().flat_map(|it| sizes.iter().map(move |size| (it, size)))
        {
            let mut sent = camera(fps, AAC_S);
            fault(&mut sent, tracks, at_s, size);
            let outcome = Outcome::of(&sent);
            let (skew_s, found) = (outcome.skew_s(at_s + after_s), outcome.fps);
            if skew_s > IN_STEP_S || found != fps {
                failures.push(format!(
                    "{size} in {tracks:?} at {at_s} s and {fps}: {skew_s:.3} s at {found}"
                ));
            }
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn good_timestamps_are_kept_and_never_wait() {
    for (fps, packet_s) in [(29.97, AAC_S), (60.0, 0.34), (2.0, 0.02)] {
        let outcome = Outcome::of(&camera(fps, packet_s));
        assert!(outcome.skew_s(0.0) < 0.002 && outcome.wait_s == 0.0 && outcome.jumps().is_empty());
    }
}

#[test]
fn a_jump_is_undone() {
    let sizes = [0.07, 0.15, 0.4, 0.95, 1.05, 3.0, 90.0].map(|it| [it, -it]).concat();
    is_mended(&[PICTURES, SOUND, BOTH], &sizes, 0.1, |sent, tracks, at_s, size_s| {
        restamp(sent, tracks, at_s, |it| it + size_s);
    });
}

#[test]
fn a_loss_is_left_as_a_gap_and_holds_little_up() {
    is_mended(
        &[PICTURES, SOUND, BOTH],
        &[0.03, 0.1, 0.4, 0.95, 1.05, 6.0],
        6.0,
        |sent, tracks, at_s, size_s| {
            let frame_s = sent.iter().filter(|it| it.1.kind == Kind::Picture).nth(1).unwrap().0;
            sent.retain(|it| {
                !tracks.contains(&it.1.kind) || !(at_s..at_s + size_s).contains(&it.0)
            });
            let limit_s = 0.15f64.max(3.1 * frame_s);
            assert!(Outcome::of(sent).wait_s < limit_s, "{tracks:?} {at_s} {size_s}");
        },
    );
}

#[test]
fn losses_at_random_leave_sound_in_step() {
    is_mended(&[PICTURES, SOUND, BOTH], &[0.01, 0.1, 0.5], 0.0, |sent, tracks, at_s, share| {
        let mut random = fastrand::Rng::with_seed(at_s.to_bits());
        sent.retain(|it| it.0 < at_s || !tracks.contains(&it.1.kind) || random.f64() > share);
    });
}

#[test]
fn a_clock_may_stand_still_whether_or_not_it_catches_up() {
    for share in [0.0, 1.0] {
        is_mended(
            &[PICTURES, SOUND, BOTH],
            &[0.1, 0.4, 1.5, 6.0],
            0.0,
            |sent, tracks, at_s, size_s| {
                restamp(sent, tracks, at_s, |it| {
                    if it < at_s + size_s { at_s } else { it - share * size_s }
                });
            },
        );
    }
}

#[test]
fn a_clock_may_turn_coarse_whichever_way_it_rounds() {
    let roundings = [f64::floor, f64::ceil, f64::round];
    for (round, phase_s) in roundings.into_iter().flat_map(|it| [(it, 0.0), (it, 0.003)]) {
        is_mended(
            &[PICTURES, SOUND, BOTH],
            &[0.04, 0.1, 0.25, 1.0],
            0.0,
            |sent, tracks, at_s, tick_s| {
                restamp(sent, tracks, at_s, |it| round((it + phase_s) / tick_s) * tick_s);
            },
        );
    }
}

/// Stamps packets as they leave, in bursts of up to `most_s`.
fn bursts(sent: &mut [Made], tracks: &[Kind], at_s: f64, most_s: f64) {
    let (mut random, mut end_s) = (fastrand::Rng::with_seed(at_s.to_bits()), at_s);
    restamp(sent, tracks, at_s, |made_s| {
        while end_s < made_s {
            end_s += most_s * random.f64();
        }
        end_s.min(LENGTH_S)
    });
    sent.sort_by(|a, b| a.1.stamp_s.total_cmp(&b.1.stamp_s));
}

#[test]
fn packets_may_be_stamped_as_they_leave_in_bursts() {
    is_mended(&[PICTURES, SOUND, BOTH], &[0.1, 0.4, 0.9], 0.0, |sent, tracks, at_s, most_s| {
        bursts(sent, tracks, at_s, most_s);
    });
}

fn jitter(sent: &mut [Made], tracks: &[Kind], at_s: f64, size_s: f64) {
    let mut random = fastrand::Rng::with_seed(at_s.to_bits() + sent.len() as u64);
    restamp(sent, tracks, at_s, |it| it + size_s * (2.0 * random.f64() - 1.0));
}

#[test]
fn timestamps_may_begin_to_jitter() {
    let fault =
        |sent: &mut Vec<Made>, tracks: &[Kind], at_s, size_s| jitter(sent, tracks, at_s, size_s);
    is_mended(&[PICTURES, SOUND, BOTH], &[0.01, 0.03, 0.06, 0.1], 0.0, fault);
}

/// Tries a `fault` on a camera of 15 frames/s, in each track and both, with 60 seeds in all. From `from_s` on,
/// sound must be in step in nine of ten, and never out of step in silence. Returns the other skews.
#[track_caller]
fn is_mostly_mended(from_s: f64, fault: impl Fn(&mut Vec<Made>, &[Kind], f64)) -> Vec<f64> {
    let outcomes = (0..60).map(|seed| {
        let mut sent = camera(15.0, AAC_S);
        fault(&mut sent, [PICTURES, SOUND, BOTH][seed % 3], seed as f64 / 61.0);
        Outcome::of(&sent)
    });
    let skews = outcomes.inspect(Outcome::is_in_step_or_named).map(|it| it.skew_s(from_s));
    let large = Vec::from_iter(skews.filter(|&it| it > IN_STEP_S));
    assert!(large.len() <= 6, "{large:?}");
    large
}

#[test]
fn a_very_large_jitter_at_fifteen_frames_a_second_leaves_sound_in_step() {
    let mut sent = camera(15.0, AAC_S);
    jitter(&mut sent, BOTH, 5.21, 0.1);
    assert!(Outcome::of(&sent).skew_s(0.0) <= IN_STEP_S);
    skews_of_large_jitter();
}

fn skews_of_large_jitter() -> Vec<f64> {
    let from = |start_s: f64| {
        is_mostly_mended(0.0, |sent, tracks, at_s| jitter(sent, tracks, start_s + at_s, 0.1))
    };
    [-1.0, 4.0].map(from).concat()
}

#[test]
fn timestamps_may_begin_to_be_late_at_random() {
    let large = is_mostly_mended(0.0, |sent, tracks, at_s| {
        let mut random = fastrand::Rng::with_seed(at_s.to_bits());
        restamp(sent, tracks, 4.0 + at_s, |it| it + 0.12 * random.f64());
    });
    assert!(large.is_empty(), "{large:?}");
}

#[test]
fn long_bursts_at_fifteen_frames_a_second_leave_sound_in_step() {
    skews_of_long_bursts();
}

fn skews_of_long_bursts() -> Vec<f64> {
    is_mostly_mended(0.0, |sent, tracks, at_s| bursts(sent, tracks, 4.0 + at_s, 0.5))
}

#[test]
fn a_loss_that_is_shorter_than_the_scatter_is_found() {
    skews_of_hidden_losses();
}

fn skews_of_hidden_losses() -> Vec<f64> {
    let coarse = |sent: &mut [Made], tracks: &[Kind], at_s, _| {
        restamp(sent, tracks, at_s, |it| (it / 0.4).floor() * 0.4);
    };
    let under = |scatter: fn(&mut [Made], &[Kind], f64, f64)| {
        is_mostly_mended(15.0, |sent, tracks, at_s| {
            scatter(sent, tracks, 4.0 + at_s, 0.08);
            sent.retain(|it| it.1.kind != tracks[0] || !(10.0..10.1).contains(&(it.0 - at_s)));
        })
    };
    [under(jitter), under(coarse)].concat()
}

#[test]
#[should_panic(expected = "out of step")]
fn known_issue_a_very_large_jitter_now_and_then_leaves_sound_out_of_step() {
    assert_eq!(skews_of_large_jitter(), [0.0; 0], "out of step");
}

#[test]
#[should_panic(expected = "out of step")]
fn known_issue_long_bursts_now_and_then_leave_sound_out_of_step() {
    assert_eq!(skews_of_long_bursts(), [0.0; 0], "out of step");
}

#[test]
#[should_panic(expected = "out of step")]
fn known_issue_a_loss_that_scatter_hides_now_and_then_leaves_sound_out_of_step() {
    assert_eq!(skews_of_hidden_losses(), [0.0; 0], "out of step");
}

#[test]
fn scatter_is_named_if_it_is_wide_enough_to_hide_an_error() {
    let named = |size_s| {
        let mut sent = camera(15.0, AAC_S);
        jitter(&mut sent, PICTURES, 0.0, size_s);
        Outcome::of(&sent).jumps()
    };
    assert_eq!(named(0.015), []);
    let scatters =
        Vec::from_iter(named(0.1).into_iter().filter(|it| it.reading == Reading::Scatter));
    assert!(
        matches!(scatters[..], [Jump { is_sound: false, size_s: 0.16..0.22, .. }]),
        "{scatters:?}"
    );
}

#[test]
fn the_pictures_clock_alone_may_be_slow_from_the_start_if_that_gives_no_everyday_rate() {
    for (fps, speed) in [24.0, 25.0, 30.0, 60.0]
        .into_iter()
        .flat_map(|it| [0.1, 0.5, 0.6, 0.85].map(|speed| (it, speed)))
    {
        let mut sent = camera(fps, AAC_S);
        restamp(&mut sent, PICTURES, 0.0, |it| it * speed);
        let outcome = Outcome::of(&sent);
        assert!(outcome.skew_s(0.0) <= IN_STEP_S && outcome.fps == fps, "{speed} at {fps}");
    }
}

/// A packet is lost at the step, so the sound's own timestamps tell its size only roughly.
#[test]
fn late_sound_takes_exactly_the_step_back_that_its_pictures_took() {
    let mut sent = camera(30.0, 1.0 / 30.0);
    sent.retain(|it| it.1.kind == Kind::Picture || (it.0 - 8.0).abs() > 0.01);
    restamp(&mut sent, BOTH, 7.99, |it| it - 0.6);
    for (made_s, packet) in sent.iter_mut().filter(|it| it.1.kind == Kind::Sound && it.0 > 1.0) {
        packet.arrived_s = Some(*made_s + 3.0);
    }
    sent.sort_by(|a, b| a.1.arrived_s.partial_cmp(&b.1.arrived_s).unwrap());
    assert!(Outcome::of(&sent).skew_s(0.0) < 0.002);
}

#[test]
fn a_clock_may_be_slow_or_turn_slow() {
    for (tracks, is_from_start) in [(PICTURES, false), (BOTH, false), (BOTH, true)] {
        is_mended(&[tracks], &[0.1, 0.5, 0.6, 0.85], 0.0, |sent, tracks, at_s, speed| {
            let at_s = if is_from_start { 0.0 } else { at_s };
            restamp(sent, tracks, at_s, |it| at_s + (it - at_s) * speed);
        });
    }
}

#[test]
fn a_clock_may_drift() {
    is_mended(&[BOTH], &[0.985, 0.995, 1.005, 1.015], 0.0, |sent, tracks, at_s, speed| {
        restamp(sent, tracks, at_s, |it| at_s + (it - at_s) * speed);
    });
}

#[test]
fn sound_that_seemed_to_have_its_own_clock_is_in_step_once_it_has_caught_up() {
    let mut sent = camera(30.0, AAC_S);
    let sent_s = |it: &Made| if it.1.kind == Kind::Sound { it.0.max(5.0) } else { it.0 };
    sent.sort_by(|a, b| sent_s(a).total_cmp(&sent_s(b)));
    let outcome = Outcome::of(&sent);
    assert!(outcome.skew_s(11.0) < 0.002 && outcome.jumps().len() == 2);
}
