//! Random cameras with random faults: sound is in step, or the clock has said that it may not be.

use fastrand::Rng;

use super::*;

const SEEDS: u64 = 3000;

/// Gives a stream one fault of a random kind and size. Returns what that is.
fn add_fault(sent: &mut Vec<Made>, random: &mut Rng) -> String {
    let tracks = [PICTURES, SOUND, BOTH][random.usize(..3)];
    let at_s = if random.u8(..5) == 0 { -1.0 } else { 3.0 + 6.0 * random.f64() };
    // From 30 ms to 6 s, and as often short as long.
    let size_s = 0.03 * 200f64.powf(random.f64());
    let share = random.f64();
    let shift = |sent: &mut Vec<Made>, change: &dyn Fn(f64) -> f64| {
        for (made_s, packet) in
            sent.iter_mut().filter(|it| it.0 >= at_s && tracks.contains(&it.1.kind))
        {
            packet.stamp_s = ((packet.stamp_s + change(*made_s)) * 1e3).round() / 1e3;
        }
    };
    let kinds = ["ahead", "back", "loss", "stop", "ticks", "bursts", "jitter", "slow", "late"];
    // An offset that is there from the first packet leaves no trace, and a tick as long as a packet gives one.
    let first_kind = if at_s < 0.0 { 5 } else { 0 };
    let kind = kinds[random.usize(first_kind..kinds.len())];
    match kind {
        "ahead" => shift(sent, &|_| size_s),
        "back" => shift(sent, &|_| -size_s),
        "loss" => {
            sent.retain(|it| !tracks.contains(&it.1.kind) || !(at_s..at_s + size_s).contains(&it.0))
        }
        "stop" => shift(sent, &|it| -(it - at_s).min(size_s)),
        "ticks" => shift(sent, &|it| -(it % size_s.min(1.0))),
        "bursts" => bursts(sent, tracks, at_s.max(share * 0.01), size_s.min(0.9)),
        "jitter" => jitter(sent, tracks, at_s + share * 0.01, size_s / 30.0),
        "slow" => shift(sent, &|it| -(0.05 + 0.85 * share) * (it - at_s.max(0.0))),
        _ => {
            for (made_s, packet) in
                sent.iter_mut().filter(|it| it.0 >= at_s && it.1.kind == tracks[0])
            {
                packet.arrived_s = Some(*made_s + size_s);
            }
            sent.sort_by(|a, b| a.1.arrived_s.partial_cmp(&b.1.arrived_s).unwrap());
        }
    }
    // Some senders put their packets in the order of their timestamps, and so hide what their order would show.
    let is_sorted = matches!(kind, "ahead" | "loss") && random.bool();
    if is_sorted {
        sent.sort_by(|a, b| a.1.stamp_s.total_cmp(&b.1.stamp_s));
    }
    format!(
        "{kind} of {size_s:.3} s and {share:.2} in {tracks:?} at {at_s:.2} s, sorted: {is_sorted}"
    )
}

#[test]
fn sound_that_is_out_of_step_is_always_named() {
    let (mut silent, mut out_of_step) = (Vec::new(), 0);
    for seed in 0..SEEDS {
        let mut random = Rng::with_seed(seed);
        let fps = [10.0, 15.0, 24.0, 25.0, 29.97, 30.0, 50.0, 60.0][random.usize(..8)];
        let packet_s = [AAC_S, 1024.0 / 44_100.0, 0.02, 0.064, 0.17][random.usize(..5)];
        let mut sent = camera(fps, packet_s);
        let fault = add_fault(&mut sent, &mut random);
        let outcome = Outcome::of(&sent);
        out_of_step += usize::from(outcome.skew_s(0.0) > IN_STEP_S);
        let skew_s = outcome.silent_skew_s();
        if skew_s > IN_STEP_S {
            silent.push(format!(
                "{fault}, at {fps} and {packet_s:.3} s: {skew_s:.3} s (seed {seed})"
            ));
        }
    }
    assert!(out_of_step > 0, "no trial has a fault that cannot be mended");
    assert!(silent.is_empty(), "{} of {out_of_step}: {silent:#?}", silent.len());
}
