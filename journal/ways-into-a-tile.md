# Ways into a tile: chains, and nothing asked of the camera

**Problem.** When a head turns, the viewer must start decoding tiles in the middle of their tracks. A chain from the
relay's cache does that at once, but costs a keyframe *and* the steps since. A fresh keyframe costs less, but comes later,
and someone has to pay for it.

**Options.** The rivals were built in commit `68a2d7d` and removed in the next.

1. *Chains:* the keyframe and the ancestors that the viewer lacks.
2. *Requests.* A feed asks for a track that it wants and lacks. Each relay merges the requests for a track within 60 ms
   and passes them on. The camera grants 30 a second, and one to a track in 250 ms. Every viewer of the track gets the keyframe.
3. *Side tracks.* The same request opens a second encoding of the tile, from a fresh keyframe until the main track's next
   one; at most 24 are open. A feed takes whichever is cheaper for its viewer, so other viewers pay nothing.
4. *Hybrids:* chains always, and either kind of request where the chain is over 1.3 times its keyframe. With side tracks,
   tiles outside the focus wait for theirs.

**How they were measured.** In the simulator, with the usual judge, on seed 11: 20 calls of 4 viewers or 3 of 40 for
45 s, or one of 600 for 18 s. *Real* heads have the links of `swing.toml`, and *snap* heads those of `snap.toml`. A cell is the
share of all viewers' turns that were sharp within 150 ms, so it includes what others pay, and in brackets a camera's uplink in
Mbit/s, of 150. With 1,000 to 3,000 turns in a cell, half a point is noise, and more where the share is low. Compare along
rows only, as each has its own viewers. At that commit: `TRIAL=ask=30,side=24,wait=4 panorelay sim FILE`, with
`--baseline keyframe` to do without chains.

| Real heads | Viewers | Chains | Requests alone | Side tracks alone | Chains + requests | Chains + side tracks |
|---|---|---|---|---|---|---|
| still | 4 | 95.2 (88) | 90.1 (100) | 69.5 (103) | 93.1 (95) | 94.9 (98) |
| still | 40 | 95.1 (88) | 44.3 (105) | 42.6 (112) | 93.0 (106) | 95.4 (114) |
| still | 600 | 97.1 (88) | 38.1 (106) | 37.4 (111) | 95.5 (107) | 97.2 (115) |
| walk | 4 | 97.8 (106) | 94.1 (111) | 92.5 (114) | 98.1 (111) | 98.1 (114) |
| walk | 40 | 98.4 (107) | 68.2 (114) | 69.0 (120) | 97.9 (114) | 98.5 (121) |
| walk | 600 | 99.3 (107) | 67.2 (115) | 67.9 (122) | 99.1 (114) | 99.1 (120) |
| busy | 4 | 99.5 (97) | 97.4 (98) | 96.9 (99) | 99.5 (98) | 99.5 (99) |
| busy | 40 | 99.6 (97) | 94.2 (99) | 94.3 (102) | 99.7 (99) | 99.5 (102) |
| busy | 600 | 99.8 (97) | 92.6 (99) | 93.7 (103) | 99.8 (100) | 99.9 (102) |

| Snap turns | Viewers | Chains | Requests alone | Side tracks alone | Chains + requests | Chains + side tracks |
|---|---|---|---|---|---|---|
| still | 4 | 52.1 (88) | 39.1 (106) | 30.3 (108) | 52.1 (99) | 65.2 (101) |
| still | 40 | 56.8 (88) | 4.2 (112) | 4.5 (122) | 60.6 (111) | 66.6 (120) |
| still | 600 | 69.5 (88) | 2.0 (110) | 2.0 (119) | 72.4 (110) | 71.5 (119) |
| walk | 4 | 99.7 (106) | 70.3 (112) | 64.6 (116) | 98.7 (113) | 99.8 (117) |
| walk | 40 | 99.8 (107) | 14.7 (117) | 15.8 (124) | 99.7 (117) | 99.9 (125) |
| walk | 600 | 100.0 (107) | 6.4 (116) | 8.9 (122) | 99.9 (116) | 100.0 (123) |
| busy | 4 | 100.0 (97) | 83.4 (98) | 82.8 (100) | 100.0 (98) | 100.0 (100) |
| busy | 40 | 100.0 (97) | 65.1 (99) | 62.7 (104) | 100.0 (99) | 100.0 (105) |
| busy | 600 | 100.0 (97) | 49.8 (100) | 50.8 (104) | 100.0 (100) | 100.0 (104) |

- **Requests alone lose even in a call of 4,** and collapse with a crowd: 40 viewers use up the camera's whole budget.
- **On top of chains, requests add next to nothing.** On still footage they give snap turns up to 4 points and cost real heads
  2: a keyframe that one viewer asked for is a large unit on every other viewer's link.
- **Side tracks help in one case:** snap turns on still footage, where the keyframes alone fill the time allowed and
  every byte beyond them counts. On two more seeds with 40 viewers they lifted 58.0 and 58.3% to 63.5 and 68.6%, for 31 Mbit/s
  of uplink. But plain chains with a top-level keyframe every 24 frames (`--keyframe-spacing 88,52,48,24`) gave 67.4 and
  68.4%, for 20 Mbit/s and no new mechanism.

**Is it the playout delay?** A requested keyframe is of a frame that has yet to be captured, and is shown 270 ms after it
arrives. We expected requests to come into their own with a short delay. They do not. The request's way to the camera and
back, and the wait for the next frame, are still there, and the shorter delay leaves less time to send the keyframe. Calls of 4,
with a delay of 100 ms:

| | Chains | Requests alone | Side tracks alone | Chains + requests | Chains + side tracks |
|---|---|---|---|---|---|
| real, walk | 95.7 (106) | 89.6 (113) | 83.4 (118) | 95.7 (111) | 96.3 (114) |
| snap, walk | 97.5 (106) | 65.9 (114) | 66.9 (119) | 97.2 (113) | 98.8 (116) |
| snap, still | 36.0 (88) | – | – | 34.6 (99) | 44.4 (101) |

The delay itself matters more than any request. With chains alone, the share of turns in time and the 99th percentile in ms
(`TRIAL=delay=100`):

| Playout delay | swing | mobile | snap |
|---|---|---|---|
| 100 ms | 96.3, 430 | 87.0, 934 | 98.2, 171 |
| 150 ms | 97.5, 360 | 93.6, 616 | 99.7, 129 |
| 220 ms | 98.4, 272 | 96.3, 522 | 100.0, 103 |
| 270 ms | 98.6, 238 | 97.1, 460 | 99.9, 98 |

It rides out falls of the link, so it is worth most on mobile links. 270 ms is as much as the `age` guard allows.

## Keyframe interval

Chains alone, with `--keyframe-spacing N`, against the default, which follows the footage (below).

| | Viewers | 8 | 16 | 32 | 64 | 128 | Default |
|---|---|---|---|---|---|---|---|
| real, still | 40 | 0.0 (150) | 73.2 (150) | 92.3 (106) | 95.2 (77) | 92.3 (63) | 95.1 (88) |
| real, walk | 40 | 69.9 (150) | 97.3 (123) | 98.1 (99) | 97.0 (87) | 90.7 (81) | 98.4 (107) |
| real, busy | 40 | 99.6 (100) | 99.5 (96) | 99.2 (94) | 97.9 (93) | 89.3 (92) | 99.6 (97) |
| snap, still | 40 | 0.0 (150) | 61.1 (150) | 60.5 (106) | 41.2 (77) | 28.6 (63) | 56.8 (88) |
| snap, walk | 40 | 99.1 (150) | 99.8 (123) | 99.3 (99) | 76.6 (87) | 28.5 (81) | 99.8 (107) |
| snap, busy | 40 | 100.0 (100) | 100.0 (96) | 100.0 (94) | 92.8 (93) | 28.5 (92) | 100.0 (97) |
| real, walk | 4 | – | 97.0 (123) | 97.9 (99) | 96.9 (86) | – | 97.8 (106) |
| real, walk | 600 | – | 98.3 (122) | 99.1 (98) | 98.7 (87) | – | 99.3 (107) |

- No one interval suits all footage: real heads do best at about 64 on still, 32 on walk and 8 to 16 on busy footage. The
  default is within half a point of the best of those each time. Where the uplink shows 150, it was full.
- **Following the audience's size would add nothing.** 32 is the best of those tried for 4, 40 and 600 viewers alike. With chains
  no viewer's turn costs another anything, so each viewer faces the same trade whoever else is there.
- Rare keyframes with requests to make up for them, which our first model favoured, do not beat the default. At 128 in calls
  of 4, the two hybrids gave real heads on still footage 95.1 and 95.2%, the same as chains, though with 11 to 17 Mbit/s less
  uplink. On snap turns and walk footage they fell to 85.7 and 61.9%, against 99.7%.

**Chosen: chains alone,** with an interval that follows the footage. The camera's load does not depend on its viewers, there is no
request in the protocol, and a real camera needs no spare encoders.

**Still weak:** snap turns on still footage, with any of these. A top-level keyframe is then about 150 kB, so those of a new
focus alone are 200 to 300 ms of a 22 Mbit/s link, whichever way they are come by.

## How the interval came to follow the footage

This rule now serves only the synthetic source. The real encoder [ends a chain by its weight](picture-ladder.md#quantisers-and-keyframes).

**Problem.** With a keyframe every 32 frames on every track, `still` footage spent over half of a thin link on
keyframes (94.4% of turns on swing, and a 125 kB keyframe of the base froze a viewer), while fast turns on good links
were late mostly for the bytes of their chains (94.7% on snap).

**What the search showed** (see [earlier-planners.md](earlier-planners.md)), as the change in late turns for one step longer:

| Longer interval of | swing | mobile | snap | still |
|---|---|---|---|---|
| the base, 48 + 16 frames | -10% | -20% | -5% | -20% |
| the low level, 36 + 10 | -5% | -16% | -8% | -28% |
| the middle level, 32 + 8 | 0% | -9% | +2% | -21% |
| the top level, 28 + 8 | -10% | -3% | **+44%** | **-76%** |

No one number serves. The top level wants short chains on `walk` and few keyframes on `still`.

**Chosen.** Viewers of a track pay K / s a frame for keyframes of size K every s frames, and those who enter it pay in
proportion to s. The sum is least at s proportional to the square root of K times the frame rate. The camera measures
K from its own output, for the base and each level, and the rule has one scale for each. On `walk` that gives
about 84 frames for the base, 32 for the low and middle levels and 24 for the top; on `still`, 128, 64, 60 and 44.

With it, and the other tuning, snap went to 99.8% and `still` to 96.5%.

**Costs.** A new viewer's first picture waits for a longer chain of the base: about 480 ms at p99 beyond three round trips,
of the 1,000 allowed. A real encoder gains about half as much from long intervals as the synthetic source does
(`docs/guide/publishing.md`), and its keyframes are smaller, so it gets shorter ones by the same rule.
