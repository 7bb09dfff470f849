use panorelay_proto::sphere::wrap_deg;

use super::*;

/// The view of a head that follows `yaw_at`, at one of its samples at 60 Hz.
fn view(sample: i64, yaw_at: impl Fn(f32) -> f32) -> View {
    let (now_s, step_s) = (sample as f32 / 60.0, 1.0 / 60.0);
    View {
        at: Time(1_000_000 + sample * 16_667),
        gaze: Gaze::new(yaw_at(now_s), 0.0),
        velocity_deg_s: [(yaw_at(now_s) - yaw_at(now_s - step_s)) / step_s, 0.0],
        ..View::default()
    }
}

/// The forecast after following `yaw_at` for so many seconds.
fn follow(seconds: f32, stop: Option<Stop>, yaw_at: impl Fn(f32) -> f32) -> Forecast {
    let mut predictor = Predictor::default();
    for sample in -6..=(seconds * 60.0) as i64 {
        predictor.observe(View { stop, ..view(sample, &yaw_at) });
    }
    predictor.forecast(TimeDelta::ms(40))
}

/// The first viewer's forecast after 200 ms, if each turns for 300 ms: from a yaw, to a yaw, from a time.
fn first_among(turns: impl Iterator<Item = [f32; 3]>) -> Forecast {
    let mut viewers: Vec<_> = turns.map(|turn| (Predictor::default(), turn)).collect();
    let mut common = CommonTarget::default();
    for sample in -6..=12 {
        for &mut (ref mut predictor, [from, to, begins]) in &mut viewers {
            let done = |t: f32| (1.0 - ((t - begins).clamp(0.0, 0.3) * 10.47).cos()) / 2.0;
            predictor.observe(view(sample, |t| from + (to - from) * done(t)));
            predictor.share_target(predictor.view.at, &mut common);
        }
    }
    viewers[0].0.forecast(TimeDelta::ms(40))
}

#[test]
fn turns_of_any_shape_give_away_their_end_as_they_brake() {
    let curves: [fn(f32) -> f32; 3] = [
        |t| (1.0 - (t * std::f32::consts::PI).cos()) / 2.0,
        |t| t * (2.0 - t),
        |t| 1.0 - (1.0 - t).powi(3) * (1.0 + 3.0 * t),
    ];
    for (curve, size_deg) in curves.into_iter().flat_map(|it| [(it, 80.0), (it, -150.0)]) {
        let turn = |t: f32| 120.0 + size_deg * curve((t / 0.3).clamp(0.0, 1.0));
        let end = follow(0.21, None, turn).estimates[2];
        let error_deg = wrap_deg(end.gaze.yaw_deg - (120.0 + size_deg));
        assert!(error_deg.abs() < 20.0, "{size_deg}: {error_deg}");
        assert!(end.spread_deg[0] < 15.0 && end.dwell > 0.9, "{end:?}");
    }
}

#[test]
fn turns_toward_one_place_show_it_to_the_others_before_any_has_arrived() {
    let starts = [30.0, 60.0, 90.0, 100.0, 240.0, 260.0, 290.0, 320.0];
    let among_quick = |own| first_among([own].into_iter().chain(starts.map(|it| [it, 170.0, 0.0])));
    let is_near = |gaze: Gaze| wrap_deg(gaze.yaw_deg - 170.0).abs() < 10.0;
    let resting = among_quick([0.0; 3]).target.unwrap();
    assert!(is_near(resting.gaze) && resting.chance > 0.5, "{resting:?}");

    let [toward, away] = [[0.0, 170.0, 0.13], [100.0, -20.0, 0.13]];
    assert!(!is_near(first_among([toward].into_iter()).estimates[2].gaze));
    assert!(is_near(among_quick(toward).estimates[2].gaze));
    assert_eq!(among_quick(away).estimates, first_among([away].into_iter()).estimates);

    let scattered = starts.map(|from| [from, from + 100.0, 0.0]);
    assert_eq!(first_among(scattered.into_iter()).target, None);
}

#[test]
fn a_pointer_is_a_target_until_it_has_been_gone_for_a_second() {
    let (mut common, spot) = (CommonTarget::default(), Gaze::new(-90.0, 10.0));
    common.on_signal(Time(0), &panorelay_proto::wire::SignalBody::Pointer(spot));
    let targets = [900_000, 1_100_000].map(|at| Some(common.note(Time(at), 0.02, None)?.gaze));
    assert_eq!(targets, [Some(spot), None]);
}

#[test]
fn a_viewer_that_reports_absurd_speeds_spoils_no_forecast() {
    let wild = (0..20).map(|it| [0.0, 1e4 * (it as f32 - 10.0), 0.0]);
    let Forecast { estimates, target, .. } = first_among(wild);
    assert!(estimates.iter().all(|it| (it.gaze.yaw_deg + it.spread_deg[0] + it.dwell).is_finite()));
    assert!(target.is_none_or(|it| (it.gaze.yaw_deg + it.spread_deg + it.chance).is_finite()));
}

#[test]
fn a_slow_head_is_expected_to_carry_on_across_the_seam_and_ease_off() {
    let estimates = follow(1.0, None, |t| 128.0 + 50.0 * t).estimates;
    let ahead = estimates.map(|it| wrap_deg(it.gaze.yaw_deg - 178.0));
    assert!(ahead.is_sorted() && ahead[0] > 1.0 && ahead[2] < 22.0, "{ahead:?}");
    assert!(estimates.map(|it| it.spread_deg[0]).is_sorted());
}

#[test]
fn a_noisy_sensor_does_not_move_a_resting_view() {
    let forecast =
        follow(1.0, None, |t| if (t * 60.0).round() % 2.0 == 0.0 { 0.05 } else { -0.05 });
    assert!(forecast.is_resting() && forecast.estimates[2].gaze.yaw_deg.abs() < 1.0);
}

#[test]
fn a_stop_that_the_viewer_names_is_believed_until_its_time_has_passed() {
    let end_deg = |stop_ms: i64| {
        let stop = Stop { gaze: Gaze::new(140.0, 0.0), at: Time(1_000_000 + stop_ms * 1000) };
        follow(0.05, Some(stop), |_| 0.0).estimates[2].gaze.yaw_deg.round()
    };
    assert_eq!([end_deg(900), end_deg(10)], [140.0, 0.0]);
}

#[test]
fn one_sure_turn_to_another_place_does_not_move_the_crowds_target() {
    let end = |yaw_deg, spread_deg| TurnEnd { gaze: Gaze::new(yaw_deg, 20.0), spread_deg };
    let rough = (0..10).map(|it| end(150.0 + 5.0 * it as f32, 18.0));
    let (mut common, mut target) = (CommonTarget::default(), None);
    for ms in (0..100).step_by(16) {
        for end in [end(60.0, 1.0)].into_iter().chain(rough.clone()) {
            target = common.note(Time(ms * 1000), 0.016, Some(end));
        }
    }
    let gaze = target.unwrap().gaze;
    assert!((gaze.yaw_deg - 172.5).abs() < 3.0 && (gaze.pitch_deg - 20.0).abs() < 1.0, "{gaze:?}");
}

#[test]
fn a_drag_is_followed_less_far_for_a_device_that_is_slower_than_its_link() {
    let mut predictor = Predictor::default();
    for step in 1..6 {
        let (at, gaze) = (Time(step * 16_000), Gaze::new(step as f32 * 4.0, 0.0));
        predictor.observe(View { at, gaze, velocity_deg_s: [250.0, 0.0], ..View::default() });
    }
    predictor.view.limits.levels = 2;
    let [bound, free] = [1000.0, 1.0].map(|mbps| {
        predictor.note_rate(Rate::mbps(mbps), &panorelay_proto::sample::take());
        predictor.forecast(TimeDelta::ZERO).estimates[2]
    });
    assert!(bound.gaze.yaw_deg < free.gaze.yaw_deg && bound.spread_deg[0] < free.spread_deg[0]);
}

/// Each forecast for a crowd of `count` whose trackers all give these yaws at 60 Hz, as a viewer reports them.
fn tracked(count: usize, yaws_deg: impl Iterator<Item = f32>) -> Vec<Forecast> {
    let mut viewers = Vec::from_iter((0..count).map(|_| Predictor::default()));
    let (mut common, mut last) = (CommonTarget::default(), View::default());
    let follow = |(sample, yaw_deg): (i64, f32)| {
        let (mut next, [smoothed, _]) = (view(sample, |_| yaw_deg), last.velocity_deg_s);
        let speed = wrap_deg(yaw_deg - last.gaze.yaw_deg) * 60.0;
        next.velocity_deg_s[0] = smoothed + (speed - smoothed) * 5.0 / 6.0;
        last = next;
        for predictor in &mut viewers {
            predictor.observe(next);
            predictor.share_target(next.at, &mut common);
        }
        viewers[0].forecast(TimeDelta::ms(40))
    };
    (0..).zip(yaws_deg).map(follow).collect()
}

/// The yaws of a view that drifts at this speed for two seconds, and has these `steps` added after one.
fn with_steps(deg_s: f32, steps: &[f32]) -> impl Iterator<Item = f32> {
    (0..120usize).map(move |sample| {
        deg_s * sample as f32 / 60.0 + steps.iter().take(sample.saturating_sub(59)).sum::<f32>()
    })
}

#[test]
fn a_trackers_jump_leaves_the_forecast_as_it_was_whether_the_view_stays_or_comes_back() {
    let jumps: [&[f32]; 7] = [
        &[12.0],
        &[-120.0],
        &[20.0, 50.0],
        &[70.0, 9.0],
        &[15.0, -15.0],
        &[-160.0, 160.0],
        &[18.0, 24.0, -42.0],
    ];
    for (steps, deg_s) in jumps.into_iter().flat_map(|it| [(it, 0.0), (it, 30.0)]) {
        let [calm, jumped] = [&[], steps].map(|steps| tracked(1, with_steps(deg_s, steps)));
        for (calm, jumped) in calm.iter().zip(&jumped).skip(60 + steps.len()) {
            let [expected, found] = [calm, jumped].map(|it| it.estimates[2].gaze.yaw_deg);
            let error_deg = wrap_deg(found - expected - steps.iter().sum::<f32>());
            assert!(error_deg.abs() < 1.0, "{steps:?} at {deg_s}: {error_deg}");
            assert!(!jumped.is_jumpy && jumped.estimates[0].dwell > 0.9, "{steps:?} at {deg_s}");
        }
    }
}

#[test]
fn a_far_jump_is_not_extrapolated_even_for_one_sample_and_its_view_counts_as_new() {
    let forecast = tracked(1, with_steps(0.0, &[90.0]))[60];
    assert!(forecast.estimates.iter().all(|it| (it.gaze.yaw_deg - 90.0).abs() < 1.0));
    assert!(forecast.calm_s < 0.05, "{}", forecast.calm_s);
}

#[test]
fn trackers_that_glitch_together_give_the_crowd_no_target() {
    let forecasts = tracked(8, with_steps(0.0, &[100.0, -100.0]));
    assert!(forecasts.iter().all(|it| it.target.is_none()));
}

#[test]
fn a_drag_is_a_turn_from_its_first_sample_and_one_too_fast_to_believe_from_its_fifth() {
    for (step_deg, first) in [(12.0, 0), (30.0, 4)] {
        let forecasts = tracked(1, with_steps(0.0, &[step_deg; 8]));
        let is_turning = |it: &Forecast| it.is_jumpy && it.speed_deg_s > 45.0 * step_deg;
        assert!(forecasts[60 + first..68].iter().all(is_turning), "{step_deg}");
        assert!(forecasts[119].is_jumpy);
    }
}
