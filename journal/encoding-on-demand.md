# Encoding on demand: by link and device, not by gaze

**Problem.** A camera encoded all three levels of every tile, whoever watched. The middle and the top level are over half of its CPU. Traces said that four viewers are sent only 31% of the top tiles,
if each can be started 300 ms ahead. The limit was 0.2 points of turns, in storms too.

**The mechanism** is the same for both designs. Each feed names the tracks that it may want (`relay/src/feed/demand.rs`), their union goes up with `watched`, and the camera rests what nobody has
lately named (`client/src/camera/demand.rs`). It is the camera that does so, not its encoder, so synthetic cameras and footage rest the same tracks. They start one with its whole chain, which is dearer than
a real encoder's keyframe, and about two frames sooner.

## By gaze: lost

The top level was wanted within some degrees of the forecast gaze or the crowd's target. Demand and the track catalog were sent every 20 ms, to give it its best, though shards still counted every 100.
These are twelve calls of four viewers for a minute in `sim`. Each cell has the turns within 150 ms, in %, and then the share of top tiles that were on.

| Heads, and links in Mbit/s | All tracks | 70 degrees, for 2 s | 100 degrees, for 2 s | 75 degrees for 0.5 s, and all in a fast turn |
|---|---|---|---|---|
| Real, 3 to 25 | 97.7 | 97.5, 0.86 | 98.0, 0.99 | 97.7, 0.84 |
| The same with five storms | 94.3 | 92.2, 0.73 | 93.7, 0.93 | 92.0, 0.68 |
| Only the storms' turns | 87.6 | 81.9 | 87.2 | 78.3 |
| Snap, 19 to 25 | 96.7 | 88.1, 0.89 | 96.1, 1.00 | 84.2, 0.91 |
| Snap, 90 to 150, with storms | 99.9 | 78.1, 0.71 | 84.7, 0.89 | 81.9, 0.71 |

Without foresight, four viewers keep 70 to 90% of the tiles on, not 31%, and turns still come too soon. A storm also raised the camera's rate 1.4 to 1.8 times wherever a quarter was saved, against
the promise of 1.25. That alone bounds what gaze can save to a fifth of the bytes. Commit 63eb5558 has this design, with the reported gaze in place of the forecast.

## By link and device: kept

The top level is wanted by a viewer whose link could carry the whole low level, and whose device can use it. The middle is wanted by all, but for those who get the top level and could carry all of it.

| Turns within 150 ms, in %, on fresh seeds | All tracks | On demand |
|---|---|---|
| Four real heads on 3 to 25 Mbit/s | 98.64 | 98.64 |
| The same with storms, two seeds | 94.93, 95.79 | 94.93, 95.50 |
| Four that snap on 19 to 25 | 99.06 | 99.06 |
| On 90 to 150, with storms, two seeds | 99.93, 100 | 99.93, 100 |
| On 2 to 9, four seeds | 81.8, 81.1, 80.8, 82.5 | 81.2, 81.4, 80.8, 82.4 |
| One that snaps on 10 to 150, three seeds | 99.36, 99.35, 99.49 | 99.36, 99.48, 99.62 |

At first a level lingered for only 4 s, as in the first and fifth rows and each first seed of two. The lone viewer then lost 0.2 to 0.8 points, since the middle level had to start again at each fall.
So a level that has been wanted for 2 s now stays for a minute.

**What it does not save.** Four viewers on links of 3 to 25 Mbit/s want every track of an 8K camera. The saving comes while nobody watches, and while all links are wide or all are thin.
