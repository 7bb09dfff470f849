# A standby tiler

**Problem.** A tiler's death froze viewers for up to a second at 4K and 2.4 s at 8K, and a pause for a second more. A new tiler must decode from the last keyframe at under twice the camera's speed, so [a quicker opening did not help](camera-delay.md#what-bounds-the-rest).

## Options

| Design | Verdict |
|---|---|
| Two live tilers | Not built. It doubles the cores, and two encoders' units cannot be mixed in a take |
| A warm decoder, which a new link is spliced onto | Not built. Its cursor would have to cross from one log to another |
| The standby takes over at the front's newest picture | Not built. The freeze would include its whole decoding, 300 ms at 8K |
| **The standby takes over at its own present, and says where** | Chosen. What lies between becomes a backlog, for which the front needed no new rule |

A standby is a share without a loan. Its log says that all is settled, so its crash records nothing and its spool keeps no recording open. The promotion is a record in its link, ahead of those that wait.
The front holds the backlog back until it hears where the standby began, so that it is one take and not two.

A standby gives way to any call, so a default never costs a camera its place. A call that its own front tiles has none, since the camera's connection dies with that.
A tiler with a standby speaks every 25 ms, and is given up after 150 ms if the standby is still heard. A false alarm doubles that for two minutes.

## What it gave

The longest gap at a native viewer, in ms, with the fault at three places in a group of pictures. The machine and the clips are those of [the camera's delay](camera-delay.md#sound-without-a-wait).

| | 4K | 8K |
|---|---|---|
| fd232922, killed | 792–963 | 2,417–2,593 |
| Killed, without a standby | 310–1,525 | 1,142–2,372, on six decoding threads |
| Killed, with one | 211–285 | 282–494 |
| Paused, with one | 263–310 | 295–352 |

So the aim of 500 ms holds with a standby, with little to spare at 8K. Those of 0.8 s and 1.7 s without one are missed when the fault comes late in a group, which must all be decoded first.
A partition was not tried. The front hears the same silence as in a pause.

On a busy machine at 1920, a killed tiler's standby began its take after 52 ms. The first frame then took 115 ms to encode, while the camera dialled its relays, and waited 40 ms at the viewer.

Four calls with sound each went through three kills, pauses or drains. Their exports had every picture once, and no silence.

## Wrong guesses

- A standby's first take passed for the stream's first, if the live tiler had reported nothing yet, so earlier pictures counted as undecodable and were lost. The seeded trials found that at seed 19.
- With six decoding threads at 8K and 22 cores for both tilers, freezes were 1 to 3.6 s in spite of a standby. Decoders could not catch up.

## A tiler without relays

A tiler that was cut off from its relays still spoke to its front, and so was kept. It now says that no relay answers. Its front then asks the standby every two seconds to dial the relays, and gives the tiler up a second after one has answered.

| Option | Verdict |
|---|---|
| Take over as soon as the tiler says so | When all relays are down, tilers would take turns, and each turn encodes the backlog again |
| Have every standby keep dialling | Thousands of handshakes a second at the target's 3,000 calls |
| **Ask the standby only then** | Chosen. Each such takeover doubles the next one's second, in case relays answer the question and fail every camera |

## Not solved

- A tiler whose decoder hangs is left after about ten seconds if its call has no standby, and [after three](bugs/a-call-stayed-with-a-tiler-that-did-nothing.md) if it has.
- Several standbys on one ingest count on the same spare cores.
