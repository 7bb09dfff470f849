# Keyframe spacing follows the footage

**Problem.** With a keyframe every 32 frames on every track, `still` footage spent over half of a thin link on
keyframes (94.4% of turns on swing, and a 125 kB keyframe of the base froze a viewer), while fast turns on good links
were late mostly for the bytes of their chains (94.7% on snap).

**What the search showed** (see `scheduling.md`), as the change in late turns for one step longer:

| Longer spacing of | swing | mobile | snap | still |
|---|---|---|---|---|
| the base, 48 + 16 frames | -10% | -20% | -5% | -20% |
| the low level, 36 + 10 | -5% | -16% | -8% | -28% |
| the middle level, 32 + 8 | 0% | -9% | +2% | -21% |
| the top level, 28 + 8 | -10% | -3% | **+44%** | **-76%** |

No one number serves. The top level wants short chains on `walk` and few keyframes on `still`.

**Chosen.** Viewers of a track pay K / s a frame for keyframes of size K every s frames, and those who enter it pay in
proportion to s. The sum is least at s proportional to the square root of K times the frame rate. The camera measures
K from its own output, for the base and each level, and `core::spacing` has one scale for each. On `walk` that gives
about 84 frames for the base, 32 for the low and middle levels and 24 for the top; on `still`, 128, 64, 60 and 44.

With it, and the other tuning, snap went to 99.8% and `still` to 96.5%.

**Costs.** A new viewer's first picture waits for a longer chain of the base: about 480 ms at p99 beyond three round trips,
of the 1,000 allowed. A real encoder gains about half as much from long spacings as the synthetic source does
(`docs/guide/publishing.md`), and its keyframes are smaller, so it gets shorter ones by the same rule.
