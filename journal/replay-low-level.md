# A low level for replays

A frame was recorded at one level, as a rule the top. A replay on a thin link could then afford next to no tiles.

Chromium played the built-in walk at 4K on 3 Mbit/s and 40 ms, with a turn every 1.6 s. Each row is one run.

| | Turns in time | Screens whose focus has tiles | From a seek to tiles, p95 | Cost |
|---|---|---|---|---|
| The top level alone | 9 of 30 | 47% | Over 1.2 s, every time | |
| **The low level recorded too** | 30 of 30 | 100% | 284 ms | 11.5% more storage: 261 MB for two minutes, against 234 |
| The low level made on demand | Not built | | | 1.2 to 1.3 cores for a sphere of 4K |
| A live call, with three levels | 29 of 30 | 97% | | |

The cost on demand is that of ffmpeg decoding 4 s at the top level's bitrate, scaling to a third, and encoding with x264's `veryfast`. A viewer needs perhaps half of the
sphere, so each would take hundreds of times the CPU of a live viewer, and relays would need codecs. That was enough to decide.

The middle level would add another third of the storage, and is left out. So where a live viewer has the middle level, on 41% of screens in that run, a replay has the low one.

A take says in `records_low` whether it has the low level, so old takes are read as they were. Synthetic takes do not have it, so the lab's figures for recording leave its cost out.
