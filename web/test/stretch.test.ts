import { expect, test } from "vitest";
import { stretch } from "../src/stretch";

/** A tone whose period is 200 samples, with an overtone. */
const tone = (length: number) =>
  Float32Array.from(
    { length },
    (_, at) => Math.sin((at * Math.PI) / 100) + Math.sin((at * Math.PI) / 50) / 2,
  );

test.each([
  ["longer", 1],
  ["shorter", -1],
] as const)("a tone that is made %s is the same tone", (way, sign) => {
  const [samples = new Float32Array()] = stretch([tone(960)], way);
  expect(Math.sign(samples.length - 960)).toBe(sign);
  const expected = tone(samples.length);
  expect(
    Math.max(...samples.map((sample, at) => Math.abs(sample - Number(expected[at])))),
  ).toBeLessThan(1e-4);
});

test.each(["longer", "shorter"] as const)(
  "noise that is made %s joins its neighbours as before",
  (way) => {
    const noise = Float32Array.from({ length: 960 }, (_, at) => Math.sin(at * at));
    const [samples = new Float32Array()] = stretch([noise], way);
    expect(samples[0]).toBe(noise[0]);
    expect(samples.at(-1)).toBeCloseTo(Number(noise.at(-1)), 1);
  },
);
