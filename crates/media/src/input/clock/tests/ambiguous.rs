//! Streams whose sound no clock can put in step, since a second camera sends the very same packets and needs
//! another answer. Each must be named, and soon.

use super::*;

/// Checks that no answer suits both a `faulty` camera and a twin whose packets were `made` at other times, that
/// the clock's suits the twin, and that it is named within `notice_s` of `at_s`.
#[track_caller]
fn is_named(faulty: &[Made], made_s: impl Fn(&Made) -> f64, at_s: f64, notice_s: f64) {
    let twin = Vec::from_iter(faulty.iter().map(|it| (made_s(it), it.1)));
    let outcome = Outcome::of(faulty);
    assert!(Outcome::of(&twin).skew_s(0.0) <= IN_STEP_S);
    assert!(outcome.skew_s(0.0) > 3.0 * IN_STEP_S, "one answer may suit both");
    let named_s = outcome.placed.iter().find(|it| it.2.jump.is_some()).expect("it is named").1;
    assert!(named_s - at_s <= notice_s, "it is named only at {named_s} s");
}

/// For a twin whose timestamps are right.
fn as_stamped((_, packet): &Made) -> f64 {
    packet.stamp_s - 100.0
}

/// The twin is a faster camera whose pictures wait for a thin uplink.
#[test]
fn a_slow_clock_of_the_pictures_that_gives_an_everyday_rate_is_named() {
    for (fps, seeming_fps, notice_s) in
        [(15.0, 30.0, 2.5), (25.0, 30.0, NOTICE_S), (24.0, 25.0, NOTICE_S)]
    {
        let mut sent = camera(fps, AAC_S);
        restamp(&mut sent, PICTURES, 0.0, |it| it * fps / seeming_fps);
        is_named(&sent, as_stamped, 0.0, notice_s);
    }
}

#[test]
fn pictures_that_have_once_become_later_are_not_named() {
    for (late_s, at_s) in
        [0.1, 0.4, 0.9].into_iter().flat_map(|it| [3.0, 4.0, 5.0].map(|at| (it, at)))
    {
        let mut sent = camera(30.0, AAC_S);
        let is_late = |it: &Made| it.1.kind == Kind::Picture && it.0 > at_s;
        let sent_s = |it: &Made| it.0 + if is_late(it) { late_s } else { 0.0 };
        sent.sort_by(|a, b| sent_s(a).total_cmp(&sent_s(b)));
        assert_eq!(Outcome::of(&sent).jumps(), []);
    }
}

/// The twin has lost that much sound.
#[test]
fn a_jump_in_one_track_of_a_sorted_stream_is_named() {
    let mut sent = camera(30.0, AAC_S);
    restamp(&mut sent, SOUND, 4.0, |it| it + 0.15);
    sent.sort_by(|a, b| a.1.stamp_s.total_cmp(&b.1.stamp_s));
    is_named(&sent, as_stamped, 4.0, AAC_S);
}

/// The twin's microphone starts 5 s after its pictures, with a clock of its own.
#[test]
fn sound_that_is_five_seconds_late_from_its_start_is_named() {
    let mut sent = camera(30.0, AAC_S);
    let sent_s = |it: &Made| it.0 + if it.1.kind == Kind::Sound { 5.0 } else { 0.0 };
    sent.sort_by(|a, b| sent_s(a).total_cmp(&sent_s(b)));
    is_named(&sent, sent_s, 0.0, 0.0);
}

/// One camera stamps its sound early by up to 0.4 s. The twin's timestamps jitter by 0.2 s either way.
#[test]
fn a_scatter_that_may_be_right_at_either_end_or_in_its_middle_is_named() {
    let mut sent = camera(15.0, AAC_S);
    jitter(&mut sent, SOUND, -1.0, 0.2);
    let later = |it: &Made| (it.0 + if it.1.kind == Kind::Sound { 0.2 } else { 0.0 }, it.1);
    let faulty = Vec::from_iter(sent.iter().map(later));
    is_named(&faulty, |it| it.0 - if it.1.kind == Kind::Sound { 0.2 } else { 0.0 }, 0.0, NOTICE_S);
}
