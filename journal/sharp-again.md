# Sharp again within a second

**Partly superseded:** [a change of ingest](change-of-ingest.md) is now noticed sooner, and the missed frames are replayed.

## The first attempt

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
leap to the first new one ([The second](earlier-planners.md#the-second-by-when-a-tile-is-needed)), so about eight frames are skipped instead.

That left a home that is cut off from the other relays but not from the camera, whose viewers were sharp after 1.9 to 2.4 s.
[sharp-again.md](sharp-again.md) goes on from there.

## The second attempt

**Problem.** After one relay's failure, tiles should be sharp again within 1 s. We knew of three misses: a home that is cut off
from the other relays (2.4 s), a rolling restart (2 s) and a tail in `failover.toml`. The worst turned out to be a fourth.

**Method.** The report counts any blur that begins in the second after a fault. To tell what the fault causes, each scenario was
also run with faults that were noted but did nothing, and with still heads on steady links. That, and the cuts between relays
alone, which a scenario file cannot ask for, took a few temporary lines in `sim/script.rs`. Figures are from `panorelay sim` on
training traces unless said. *Before* is commit e9379c8 and *after* is 17e70cc, which has other changes to failover too.

Pairs of a viewer and a fault that took over 1 s, and the p99 in ms. Seeds 21 to 24 (to 23 for the last two), not used in tuning:

| | Before | After | With no fault |
|---|---|---|---|
| The ingest dies, and the second has no tiles (`ingests.toml`) | 47.4%, 1,704 | 1.6%, 1,100 | 0.6%, 903 |
| The same ingests cut off from the other relays, both ways | 40.1%, 2,329 | 2.0%, 1,158 | the same |
| … only what they send is lost | 40.4%, 2,996 | 2.2%, 1,405 | the same |
| … only what they receive | 40.0%, 2,364 | 1.9%, 1,230 | the same |
| Either home cut off both ways; still heads, steady links, 20 to 150 ms away | 27.1%, 1,715 | 0.3%, 852 | |
| Six of eight relays drained in turn, under a tour and 16 small calls | 3.0%, 1,157 | 1.1%, 1,012 | 0.5%, 862 |
| `failover.toml` | 0.3%, 749 | 0.2%, 698 | 0.2%, 421 |
| `audit.toml` | 3.1%, 1,225 | 3.8%, 1,345 | 2.2%, 1,136 |

With real processes on ten cores of a 32-core Xeon VM that others were using (`panorelay bench`, seed 21, once each), `ingests.toml`
went from 257 of 670 to 20, and the drains from 8 of 738 to 6 of 731. `failover.toml` had 3 of 1,430 after.

### The camera's uplink is slow to carry every chain

A second home with no viewers and no recording has only the base. Made the ingest, it needs every track's chain: 14 frames' worth
of the whole call, in the 38% of the uplink that live units leave free. That is 750 ms and more, and live units waited behind it.
Watched tracks went first, but in a crowd nearly all are watched. `failover.toml` hid this, because its calls are recorded.

Yet whoever watches a track has its chain already. So of a watched chain only the last 250 ms go at once. The rest follows the
live units, the newest first (`Priority::Ancestors`). Of 2,160 on seeds 1 to 4, over 1 s:

| Order | Sent at once: 200 ms | 300 ms |
|---|---|---|
| Whole chains first | 896 | 896 |
| The rest afterwards, track by track | 50 | 36 |
| The rest afterwards, newest first | 23 | 24 |

Having every second home pull all tiles would spare the uplink too, but adds a whole trunk to each small call, for good.

**In a drain there is time to do better.** The second pulls all tracks from an ingest that says it is draining, and the camera
keeps that ingest for 600 ms more. The share of viewers who saw any blur in the drains fell from 15.4% to 4.9%, where 2.9% do with
no fault. Of the 25 in 2,335 who still took over a second, 19 had a link that had just fallen or was under five times the base.

### A cold standby sent chains that the viewer had

A viewer names the newest unit that it holds of each track, and the relay credited that unit's chain *as far as its cache showed it*.
A standby has no tiles at that moment, so it credited one unit, and sent keyframes again on a link that was just catching up.
Now all of a tile up to that unit counts as sent, as it does between relays. With still heads, the mean blur after a death fell
from 46 to 20 ms. A bitmap in the report would be exact, but a start with 64 tracks already comes near to filling its datagram.

### Which home is cut off?

Heartbeats took 750 ms, or 1.5 s for a cut that goes one way. But the homes send each other the base, so its feedback stops within a
frame, whichever way the cut goes. That both notice, and neither can tell whose fault it is.

| Option | |
|---|---|
| Faster heartbeats | Costs every link of every call, all the time |
| The camera believes a second that misses the ingest | Makes the cut-off one the ingest, half of the time |
| The second accuses the ingest, with a third relay as witness | A round trip quicker, but the accused must still find out, to send its viewers away |
| **Each pings all its links, and is alone if none answers** | Two messages, none while all is well. Camera and viewers already act on *alone* |

It pings after 80 ms. Waiting a fixed 200 ms for the answer left 46% of viewers with some blur; the measured round trip and 100 ms, 18%.

An ingest no longer tells its viewers that it is alone. If the camera finds a better home it soon is not the ingest, and if not, it is
the only relay with tiles. Before, when the only two relays lost each other, the second's viewers stayed soft for as long as that lasted.

### Wrong guesses

- **That a drain's blur came from the new edge having no tiles yet.** With every standby always warm, 4.0% saw blur for 4.9%. So
  viewers are not made to wait for it. The cause was the camera, above.
- **That a cold edge pulls too slowly.** A first rate of ten times the call for three, and naming the watched tracks at once, changed nothing.
- **That it should pull older frames of the tiles too.** Nothing between relays, and from the camera twice the blur.
- **That a new edge should keep the viewer's level until it has measured the link.** On steady links of 20 Mbit/s the mean blur fell
  from 32 to 22 ms, but where links fall every second it rose from 355 to 385, and `audit.toml` gained nothing.
- **That a rescue costs tiles because it lasts too long.** Ending it once its frame was confirmed gained nothing. It cost because it began
  for nearly every viewer over 100 ms away. It now holds back tiles only for one that is 200 ms late, which took the mean blur from 35 to
  17 ms. On `moves.toml` with kills for drains, the longest gap in four seeds was 447 ms for 441.

### What is left

- **`audit.toml` gained nothing.** Its tour is recorded, so its second home was warm already. Most who take over a second there are
  150 ms away and make snap turns on a 12x6 grid, and 2.2% do so with no fault.
- **A link that falls, or a turn, in the same second.** The fault uses up the 270 ms in hand, and the two add up.
- **A few far viewers of a cut-off home, even at rest** (up to 1.3 s). Leaving takes them two and a half round trips, and about one in twenty
  names too low a rate for its link, so the new edge changes level twice.
