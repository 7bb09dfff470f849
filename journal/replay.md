# Playing recordings

A recording could only be exported as an MP4, which takes minutes and needs the whole sphere's bitrate to watch. But it holds the units that were sent
live, with their chains, so the live machinery can send it. [docs/dev/replay.md](../docs/dev/replay.md) has the design.

| Question | Options | Chosen, and why |
|---|---|---|
| Who picks the tiles | The player, by HTTP ranges; **a relay's feed** | Ranges would need a second planner and congestion control in the player, and a round trip more for each turn |
| Who keeps the clock | The relay, as a camera would; **the viewer** | A relay's clock runs on when the link stalls, and must be handed over when it dies. A viewer's report already says which frame is due |
| How a seek drops what is under way | A new connection; an epoch in each unit; **a new take** | Every layer already forgets an old take, and the link's estimate survives |
| How a paused picture is sent | By the planner; **in a fixed order** | The planner weighs bitrates, and a still has none |
| The player's size | One build; **two** | The live player had 0.7 kB to spare. Replay costs 176 kB more, when it is used |
| How objects are read | By track, with an index; **whole, in parallel ranges** | See below |

## No index

We had planned to write objects track by track, with an index, and to fetch a range for each track. Reading whole objects was built first, since old archives need it anyway,
and it met the aim. It takes four requests for each 4 s of 4K, where a view's tracks would take twenty or more, and a turn never waits for the store.
Its price is that a relay downloads the whole sphere for one viewer. An index would pay where the store is far or slow, which we have not measured.

## Figures

Chromium without a GPU played the built-in walk from MinIO on the same machine, behind 12 Mbit/s and 40 ms. Seeks are timed at p95, until 95% of the focus has that level.

| Recording | A picture | Tiles | The top level | Turns in time | The same turns, live |
|---|---|---|---|---|---|
| An hour of 4K | 128 ms | 148 ms | 333 ms | 16 of 25 | 23 of 25 |
| Five minutes of 8K, with an earlier planner | 189 ms | 210 ms | 699 ms | 22 of 24 | 25 of 25 |

Each row is one run, of 40 and of 20 seeks. **Turns miss the aim of being in time as often as live.** A live viewer had the middle level on 77% of screens. A recording
lacks that, so the replay swung between the top and the low level, and a turn from the one to the other is late. With the top level forbidden, both had 30 of 30.
Whether the planner or the browser's own limit on decoding causes the swings is not known. Recording the middle level too should end the difference.
[Later work](replay-turns.md) found the causes.

## What went wrong

- **Turns were late on a thin link:** 5 of 25 in time at 3 Mbit/s, against 24 of 25 live. The tiles' errors are not recorded, so the planner used its weights for synthetic
  sources, gave the focus the top level, and left nothing for a turn. Told that pictures have errors, which it then estimates from bitrates, it had 30 of 30.
- **The weights for synthetic sources did not help on a wide link either:** 16 of 25 turns at 12 Mbit/s, as without them.
- **A newcomer said nothing of a deleted recording.** It does not believe a single relay's refusal, unless that says when to ask again.
- **The first figures measured the S3 server.** A debug build of `s3s-fs` took longer over a seek into 4K than MinIO over one into 8K.
