# Failover: when to doubt a relay

**Problem.** A viewer must turn to its standby within a few hundred milliseconds of a silent death, and must not when
its own link is slow. Both paths share that link, so a false alarm doubles the load just when there is least room.

Figures are from `panorelay sim scenarios/failover.toml` and `panorelay chaos`, in virtual time.

**The budget is larger than it looks.** Frames are shown 270 ms after they could have arrived, so the picture goes on for
that long after a death. Asking after 120 ms of silence gave longest freezes of 169 to 202 ms over that scenario's six
faults. Most of the work was in not asking.

**First version:** ask after 90 ms and a frame of silence, or when no base is finished. Keep asking both, and change over
when the standby is three frames ahead. The scenario passed at once. Of 400 random trials 33 froze, and the timelines
showed why:

| Cause | Remedy |
|---|---|
| A keyframe on its way from the camera looked like a dead edge. Both relays then sent it, and overflowed the link | An idle edge answers reports. Silence now means death, at any frame rate |
| Tiles went on while a base keyframe of a second's worth waited its turn | The base's head start grows with its size |
| After the viewer's own outage, both relays resumed at full rate | A standby that does not answer is polled, not asked |
| A relay that had restarted was on the list to avoid, and there was no other | Avoiding is a preference |
| A sender whose last probe was lost stalled for good | Only data in flight counts as unanswered |
| The second home's trunk measured 10 kbit/s on a 27 Mbit/s uplink: it saw only the gaps left by the first. Made the ingest, it took 2.5 s to recover | It is told the first's rate |

With the first four, and with the judge allowing a restarted camera the time to connect, 10 of 600 froze.

**Tiles after the ingest dies.** The camera first sent the new ingest every track's chain, about 14 frames' worth of the
whole call, and each edge then pulled the same again. The second home usually has all but the last few frames already.
Now whoever is about to be sent a track says what it holds. The median time until sharp again, over the three ingest
faults, fell from 741, 866 and 708 ms to 470, 470 and 187.

**Wrong guesses.**

- That a camera should make a keyframe after an outage. Viewers then got the old chain and the new keyframe, one after
  the other. Dropping the queue and sending the newest chain is quicker.
- That the base is cheap enough to send whole to a new relay. With keyframes seconds apart it held up the live base.
- That `waiting` from a relay shows it to be in reach. It shows one direction, and a viewer stayed for seconds with a
  relay that could not hear it. Only an answer to a report counts.
- That one connection for each ticket is enough. After an outage the new one closed the old just as that recovered.

**What is left** is in `docs/promises.md`: a keyframe that takes most of the 500 ms by itself, at the moment of a fault.

## Sharp again within a second

The report counts any blur that begins in the second after a fault, whatever its cause. So each scenario was also run with
faults that were noted but did nothing. Viewers and faults for which it took over 1 s, in `sim`, seeds 11 and 12:

| | With faults | Without | p99 with, ms | p99 without |
|---|---|---|---|---|
| `failover.toml` | 6 of 2,906 | 3 of 2,695 | 712 | 449 |
| `audit.toml`, but for its far cohort | 6 of 960 | 3 of 851 | 852 | 715 |
| Its far cohort: snap turns, 150 ms away, on 12x6 | 24 of 415 | 18 of 375 | 1,406 | 1,252 |

Most of the tail is a turn or a fall of the link late in that second. Three causes were real:

- **A trunk sent children before their parents.** A standby that begins to pull tiles gets every track's chain, and only then says
  which are watched. Their new units went first, while their chains waited behind all the others, and the focus had holes for
  400 ms. Now what waits moves up with its track (`Trunk::hasten`).
- **A full ingest starved its trunks.** Its own viewers' tiles kept its queue deeper than a trunk may send into, and an edge got no
  tiles for one or two seconds. Those now come last.
- **A feed asked for a level that its relay was not being sent,** and its viewer saw the base. It now sends the highest that flows.

When the ingest dies, most viewers now see no blur at all, where the median was 440 ms. They hold the last sharp frame and then
leap to the first new one ([when-a-tile-is-needed.md](when-a-tile-is-needed.md)), so about eight frames are skipped instead.

That left a home that is cut off from the other relays but not from the camera, whose viewers were sharp after 1.9 to 2.4 s.
[sharp-again.md](sharp-again.md) goes on from there.
