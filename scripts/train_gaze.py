#!/usr/bin/env python3
"""Trains the network that forecasts where a viewer will look, and scores it. It needs numpy.

    git clone --depth 1 https://github.com/acmmmsys/2019-360dataset
    scripts/train_gaze.py 2019-360dataset crates/relay/src/feed/plan/gaze/weights.f32

The heads are those of Nasrabadi et al., MMSys 2019 (MIT). It learns from half of their people, on
videos that no scenario's figures use, and from made-up turns, drags and flings. It is scored on
the other people and videos. gaze/motion.rs computes the same inputs, and gaze/network.rs reads the
same outputs.
"""

import argparse
import itertools
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np  # type: ignore[import-not-found, unused-ignore]

Array = Any

PATH_HZ = 120
PATH_SAMPLES = 58 * PATH_HZ
FIRST_TRAINING_VIDEO = 12
# How often viewers sample their gaze, and the share of paths at each rate.
REPORT_HZ = {60: 0.7, 120: 0.04, 40: 0.06, 30: 0.1, 15: 0.05, 10: 0.05}
AHEAD_S = [0.075, 0.15, 0.275, 0.5, 0.9]
VELOCITY_SPANS_S = [0.015, 0.05, 0.2, 0.8, 6.0]
SPEED_SPANS_S = [0.5, 6.0]
MOVING_DEG_S = 40
BLUR_DEG_S = 150
HIDDEN = 48
BATCH = 512


class Examples(NamedTuple):
    inputs: Array
    # For each of AHEAD_S: the yaw and pitch moved by then, and whether detail can be seen then.
    moved: Array
    dwell: Array
    speed: Array


def recorded(file: Path) -> Array:
    """Yaw and pitch at PATH_HZ. Each line is seconds, a quaternion, and the gaze as a vector."""
    seconds, *_, right, up, forward = np.loadtxt(file, delimiter=",").T
    angles = [np.unwrap(np.arctan2(right, forward)), np.arcsin(np.clip(up, -1, 1))]
    times = np.arange(PATH_SAMPLES) / PATH_HZ
    return np.degrees(np.stack([np.interp(times, seconds, it) for it in angles], axis=1))


def minimum_jerk(t: Array) -> Array:
    return t**3 * (10 - 15 * t + 6 * t**2)


HEAD_CURVES: list[Callable[[Array], Array]] = [
    minimum_jerk,
    minimum_jerk,
    lambda t: minimum_jerk(t**0.85),
    lambda t: (1 - np.cos(np.pi * t)) / 2,
]
# A drag, and flings that slow down evenly or by friction.
HAND_CURVES: list[Callable[[Array], Array]] = [
    lambda t: t,
    lambda t: t * (2 - t),
    lambda t: 1 - (1 - t) ** 3,
]


def made_up(rng: Any, curves: list[Callable[[Array], Array]], rest_s: float) -> Array:
    """Aimed turns between rests. One person's have the same curve and roughly the same duration."""
    path, times = np.zeros((PATH_SAMPLES, 2)), np.arange(PATH_SAMPLES) / PATH_HZ
    curve, at = curves[rng.integers(len(curves))], 0.0
    usual_s, variety = 0.18 * 3.5 ** rng.random(), rng.uniform(0.03, 0.3)
    while at < times[-1]:
        at += rest_s * rng.uniform(0.2, 1.8)
        takes = usual_s * rng.lognormal(0, variety)
        turn = [rng.uniform(15, 180) * rng.choice([-1, 1]), rng.normal(0, 17) - path[-1, 1]]
        path += np.outer(curve(np.clip((times - at) / takes, 0, 1)), turn)
        at += takes
    return path


def compress(deg_s: Array) -> Array:
    """Linear near zero, and like a square root beyond."""
    return deg_s / np.sqrt(40 * (np.abs(deg_s) + 20))


def follow(paths: Array, step_s: float) -> tuple[Array, Array, Array]:
    """The inputs after each sample of each path, the side that they mirror, and the speed."""
    count = len(paths)
    velocity, means = np.zeros((2, count)), np.zeros((len(VELOCITY_SPANS_S), 2, count))
    speeds, movement, last_turn = np.zeros((2, count)), np.zeros((4, count)), np.zeros((2, count))
    rows = []
    for before, gaze in itertools.pairwise([paths[:, 0].T, *paths.transpose(1, 2, 0)]):
        # The viewer smooths its velocity over 20 ms.
        velocity = velocity + min(1, step_s / 0.02) * ((gaze - before) / step_s - velocity)
        speed = np.hypot(*velocity)
        means += (velocity - means) * step_s / (step_s + np.reshape(VELOCITY_SPANS_S, (-1, 1, 1)))
        speeds += (speed - speeds) * step_s / (step_s + np.reshape(SPEED_SPANS_S, (-1, 1)))
        travelled, peak, at_peak, lasted = movement
        has_turned = (speed < MOVING_DEG_S) & (peak > BLUR_DEG_S)
        shape = [np.minimum(lasted, 1), np.minimum(travelled / np.maximum(peak, 1), 1)]
        last_turn = np.where(has_turned, shape, last_turn)
        travelled = travelled + np.hypot(*(gaze - before))
        at_peak = np.where(speed > peak, travelled, at_peak)
        movement = np.array([travelled, np.maximum(peak, speed), at_peak, lasted + step_s])
        movement *= speed >= MOVING_DEG_S
        side = np.where(means[1, 0] < 0, -1.0, 1.0)
        signed = [velocity, *(4 * (velocity - it) for it in means[:2]), *means[2:4], 6 * means[4]]
        inputs = [
            *(axis for it in signed for axis in [compress(it[0]) * side, compress(it[1])]),
            *compress(speeds),
            *compress(movement[:3]),
            4 * np.minimum(movement[3], 1),
            *(4 * last_turn),
            speed / 400,
            gaze[1] / 30,
            np.full(count, 10 * step_s),
        ]
        rows.append(np.array([*inputs, side, speed], "f4").T)
    table = np.stack(rows, axis=1)
    return table[..., :-2], table[..., -2], table[..., -1]


def examples_at(paths: Array, hz: int) -> Examples:
    now = np.arange(0, PATH_SAMPLES - PATH_HZ, PATH_HZ // hz)
    inputs, side, speed = follow(paths[:, now], 1 / hz)
    then = now[:, None] + [round(it * PATH_HZ) for it in AHEAD_S]
    moved = paths[:, then] - paths[:, now, None]
    moved[..., 0] *= side[..., None]
    speed_then = np.linalg.norm(paths[:, then + 2] - paths[:, then - 2], axis=-1) * PATH_HZ / 4
    dwell = 1 / (1 + (speed_then / BLUR_DEG_S) ** 4)
    return Examples(*(it.reshape(-1, *it.shape[2:]) for it in [inputs, moved, dwell, speed]))


def training_examples(heads: list[Array], rng: Any) -> Examples:
    paths = heads + [head[::-1] for head in heads]
    paths += [head + made_up(rng, HEAD_CURVES, 7) for head in heads]
    for _ in heads:
        noise = rng.normal(0, rng.choice([0, 0.05, 0.15]), (PATH_SAMPLES, 2))
        paths.append(made_up(rng, HEAD_CURVES + HAND_CURVES, rng.uniform(1, 4)) + noise)
    rates = rng.choice(list(REPORT_HZ), len(paths), p=list(REPORT_HZ.values()))
    parts = [examples_at(np.array(paths, "f4")[rates == hz], hz) for hz in REPORT_HZ]
    return Examples(*map(np.concatenate, zip(*parts, strict=True)))


def forward(layers: list[Array], inputs: Array) -> list[Array]:
    """Each layer's input, and then the outputs. A layer's last row is its bias."""
    values = [inputs]
    for layer in layers:
        summed = values[-1] @ layer[:-1] + layer[-1]
        values.append(summed if layer is layers[-1] else np.maximum(summed, 0))
    return values


def read(outputs: Array) -> tuple[Array, Array, Array, Array]:
    """The movement, its spread and the dwell at each of AHEAD_S, and their raw outputs."""
    raw = outputs.reshape(len(outputs), len(AHEAD_S), -1)
    shift, scale = raw[..., :2], raw[..., 2:4]
    return 5 * shift * (1 + np.abs(shift)), 0.5 + scale**2, np.clip(raw[..., 4], 0, 1), raw


def slope(outputs: Array, moved: Array, dwell: Array) -> Array:
    """The gradient of the loss: Student's t of two degrees of freedom, and the dwell's square."""
    expected, spread, _, raw = read(outputs)
    error = expected - moved
    total = error**2 + spread**2
    of_shift = 3 * error / total * 5 * (1 + 2 * np.abs(raw[..., :2]))
    of_scale = (3 * spread / total - 2 / spread) * 2 * raw[..., 2:4]
    of_dwell = 8 * (np.clip(raw[..., 4], -0.01, 1.01) - dwell)
    return np.concatenate([of_shift, of_scale, of_dwell[..., None]], 2).reshape(outputs.shape)


def train(examples: Examples, steps: int, rng: Any) -> list[Array]:
    """Adam, on batches that favour the moments in which the view moves."""
    sizes = [examples.inputs.shape[1], HIDDEN, HIDDEN, 5 * len(AHEAD_S)]
    layers = [rng.normal(0, a**-0.5, (a + 1, b)).astype("f4") for a, b in itertools.pairwise(sizes)]
    layers[-1] *= 0.05
    layers[-1][-1] = [0, 0, 3, 3, 0.8] * len(AHEAD_S)
    means, squares = ([np.zeros_like(it) for it in layers] for _ in range(2))
    repeats = 1 + np.minimum(examples.speed // 50, 5).astype(int)
    pool = np.repeat(np.arange(len(repeats)), repeats)
    for step in range(steps):
        batch = pool[rng.integers(len(pool), size=BATCH)]
        *inputs, outputs = forward(layers, examples.inputs[batch])
        back = slope(outputs, examples.moved[batch], examples.dwell[batch])
        rate = 0.002 * min(1, step / 500) * (1 - step / steps)
        for layer, given, mean, square in [*zip(layers, inputs, means, squares, strict=True)][::-1]:
            gradient = np.vstack([given.T @ back, back.sum(0)])
            back = back @ layer[:-1].T * (given > 0)
            mean += 0.1 * (gradient - mean)
            square += 0.01 * (gradient**2 - square)
            layer -= rate * mean / (np.sqrt(square) + 1e-3)
    return layers


def score(layers: list[Array], name: str, paths: list[Array]) -> None:
    """Prints the error of yaw while the view moves, beside that of a velocity which dies away."""
    inputs, moved, _, speed = examples_at(np.array(paths, "f4"), 60)
    inputs, moved, speed = (it[speed > MOVING_DEG_S] for it in [inputs, moved, speed])
    learned = read(forward(layers, inputs)[-1])[0]
    compressed = inputs[:, 0]
    velocity = 20 * compressed * (np.abs(compressed) + np.sqrt(compressed**2 + 2))
    coast_s = 1 / (1 / 0.75 + speed / 70)
    for index, ahead_s in enumerate(AHEAD_S):
        guesses = [learned[:, index, 0], velocity * coast_s * (1 - np.exp(-ahead_s / coast_s))]
        errors = [np.percentile(np.abs(it - moved[:, index, 0]), [50, 90, 99]) for it in guesses]
        print(f"{name}, {ahead_s} s: learned {errors[0].round(1)}, coasting {errors[1].round(1)}")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("dataset", type=Path)
    parser.add_argument("weights", type=Path)
    parser.add_argument("--steps", type=int, default=150_000)
    args = parser.parse_args()
    people = sorted(it for it in args.dataset.glob("Traces/*") if it.is_dir())
    if not people:
        parser.error(f"{args.dataset} has no traces")

    def heads(folders: list[Path], is_training: bool) -> list[Array]:
        files = sorted(file for folder in folders for file in folder.glob("*_[0-9]*.csv"))
        is_late = {it: int(it.stem.split("_")[-1]) >= FIRST_TRAINING_VIDEO for it in files}
        return [recorded(it) for it in files if is_late[it] == is_training]

    rng = np.random.default_rng(1)
    layers = train(training_examples(heads(people[::2], True), rng), args.steps, rng)
    np.concatenate([layer.ravel() for layer in layers]).astype("<f4").tofile(args.weights)
    print("Degrees of error at the 50th, 90th and 99th percentiles")
    score(layers, "other people", heads(people[1::2], False))
    for name, curve in zip(
        ["turns", "drags", "flings"], [minimum_jerk, *HAND_CURVES], strict=False
    ):
        score(layers, name, [made_up(rng, [curve], 2) for _ in range(40)])


if __name__ == "__main__":
    main()
