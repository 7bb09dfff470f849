# An independent check of whole clusters, on quiet cores

[The last check](check-of-the-records.md#whole-clusters-under-load-and-faults) ran several clusters at once on an overloaded machine, so it could say nothing about freezes, and it left two reports open.
This one repeated it, one cluster at a time, on eight cores of its own. The program was a dev build of ddf9a781. The checker wrote none of its code, and judged the clients' records with code that shares none with it.

**No run lost or altered a saved frame, and no read was short. Three runs of four had one wrong or missing answer each,** and saving was late twice.

## The runs

Each run lasted 300 s, on a seed that had not been used, and none was repeated or void. It had six relays in three zones, three members of etcd, a bucket, a front, two tilers and a webhook, each in its own network namespace.
Cameras, viewers, readers, replays and clients of the API ran throughout, and everything that they sent and got was recorded.

| Faults | Seed | Count | Loss | Wrong answer | Longest wait for a picture in `bench` |
|---|---|---|---|---|---|
| One at a time | 52104 | 13 | None | A false `camera.lost` | 204 ms |
| Overlapping | 52105 | 32 | None | A missing `recording.played` | 183 ms |
| An operator's procedures | 52106 | 29 | None | None | 293 ms |
| Disasters, such as a lost catalog | 52107 | 19 | None | `status` called a frame lost | 7.1 s, while every relay was paused for 7.2 s |

In all, the check covered 562,431 pictures that were shown, 71,520 frames that `bench` was told were saved, 302,784 frames that were read back, 143 exports, 437 stays and 5,537 requests for admission.
No viewer waited over 500 ms for a picture unless the whole cluster was out.

Small clusters for the reproductions below shared those cores during the final reads of each run, during the first minute of 52105, and at idle priority for 80 s of the check of relays alone.

## What broke

| What was seen | Cause | Now |
|---|---|---|
| A zone was partitioned from the other relays and from etcd, and kept its clients. A camera began then, with its ingest in that zone. It never stopped, but was told as `camera.lost`, and its `call.ended` was dated 4 s early. With `usage.added` its bill was 9.3 s for 8.3 s of frames. By itself this hit two cameras of six, in both of two tries | The ingest had never been able to report the call, so nothing waited for it. The second home changed every 1.1 s, which is too soon for it to report frames | Mended by 7637ec03. In one run of the same reproduction on 5eed2c93, those two cameras were `camera.unheard`, and all six bills were right to 0.1 s |
| `status` had `lost_frames: 1`, which raises a critical alert, in one of 198 looks. That was 5 s after all relays and etcd had been killed and restarted. It was 0 again 1.3 s later, and every read had every frame. A minute of such restarts by themselves, with 195 looks, did not show it | A third holder could enter a frame in the catalog before its homes did. The checker had guessed that a holder's report overwrote a newer commit | 1eb7032a is meant to mend it. The checker has no reproduction to confirm that with |
| A replay of 0.8 s was in no `recording.played`. Its relay was draining and ended 1.2 s later, one member of etcd was paused, and the recording was deleted 4 s later | Not found. Three drains under eight replays each, two of them with a member paused, billed every replay. They deleted nothing | [Open](../docs/known-issues.md#operating-a-cluster) |
| After every relay and etcd had been paused for 7.2 s, one camera's saving resumed 2.8 s after their return, where 2 s is promised. Its uplink swings | Not looked into | No frame was lost |
| A relay in a partitioned zone answered `waiting` to a link that had been replaced 15 s earlier, on the other side | It could not have heard of that | No breach: it admitted nobody, and [an order acts beyond a partition only if a message crosses it](../docs/promises.md#who-is-in-and-the-date) |

## The two reports that were left open

**A camera was dropped as "too busy".** When a stream's tiler is lost, its front offers it once to each tiler that it knows of, and hangs up if none takes it (`Route::find_tiler`). That took under 40 ms.
So a camera is dropped whenever no tiler answers at that instant, and the log says that all cores are taken. A restarted tiler also has a new certificate, so it is of no use until the front has read its new entry.

| The other tiler had been started | The SRT camera | The export |
|---|---|---|
| 6 s before the kill | Went on | All 225 pictures |
| 0.3 s before | Was dropped | The first 39, with no gap |
| 1 s after | Was dropped | The first 32, with no gap |

Each case ran once. The earlier report had 6 s between the two, but on a machine whose load was 300, so the likely cause is that the restarted tiler was not yet known or listening. This is a second failure, and a camera that reconnects loses only the time between.
The front has a spool, though, and could wait some seconds for a tiler that has not answered. It is [a known issue](../docs/known-issues.md#cameras).

**A viewer's two relays, or a camera's homes, were in one zone.** It did not come again, in 1,221 looks. Those leave out the 9 s after each fault, as the earlier ones did. The earlier records are gone, so what follows is from reading the code, and is not proved.

- After a failure a camera takes the first candidate that answers, even one in its other home's zone. It then moves, but the wait between moves doubles up to five minutes, and for five minutes it passes over any relay that it has blamed for starving it (`Search::seek_better`). On overloaded cores it can blame them all, so this can last for minutes.
- A standby that shares its edge's zone asks for a replacement every 3 s, but not while it is overloaded (`ViewerSession::review_placement`). A relay with room is also preferred to one in another zone (`LoadTable::standby`).

Both rules give up the zones on purpose under overload, and that machine was overloaded throughout. The cost is a longer freeze if that zone then fails. A frame is still saved only once two zones have it.

## The check of relays alone

A second check, unchanged, runs three to five relays without ingests, and judges each picture and each confirmation. It had seven runs through 28 kinds of fault and twelve scenarios of `bench`, two at a time on four cores each, with seed 52108.
None of the 19 was void, and it caught all 53 of its spoilt records. It covered 5,034,095 pictures and 95,843 saved frames, and found no freeze, no wrong picture and no lost frame. Of its 26 promises, 25 held.

**P20 broke once.** In a full cluster of three relays with 70 Mbit/s each, one relay failed every 10 s. Saving paused for 10.6 s at the fourth failure, and the cameras were still catching up, 13 s behind, when the sixth came.
When the run ended, 17 frames of one camera had waited between 15.0 and 15.6 s, where the limit is 15 s. They had not been called saved, and the run does not show when they would have been. The cause was not traced.
It is [a known issue](../docs/known-issues.md#recordings).

## The promises

The numbers are those of [the list](../docs/dev/promise-list.md), which has what the project set out to do and what [the documents](../docs/promises.md) promise. *Checked* means that some rule looked at a part of the promise. Many have more clauses than that.

| | Promises |
|---|---|
| Checked in the whole clusters' records | P1 to P3, P7, P8, P11 to P14, P16 to P21, P23, P25 to P29, P32, P36, P41, P45, P48, P49, P56, P60, P61, P68, P71, P74, P81, P84 to P86, P89, P91, P100 to P104, P107, P108, P112, P114, P115, P117, P129, P130, P136, P138, P142, P147 to P149, P151, P155, P166, P185, P188 to P190, P192 to P195, P206 to P208, P225, P226, P235 to P238, P240, P251 to P258, P260 to P262, P264 to P277, P280 to P282, P285, P288 |
| Of those, breached | P20 (the pause of 2.8 s, and the 17 frames), P26 (the frame that was called lost), P270 and P274 (the false `camera.lost`, and its `call.ended`), P273 (the replay) |
| Procedures and faults that were survived | P22, P24, P50, P62, P124, P126 to P128, P164, P202, P210 |
| Checked only with relays alone | P4 to P6, P30, P31, P79, P80 |
| Not checked | P9, P10, P15, P33 to P35, P37 to P40, P42 to P44, P46, P47, P51 to P55, P57 to P59, P63 to P67, P69, P70, P72, P73, P75 to P78, P82, P83, P87, P88, P90, P92 to P99, P105, P106, P109 to P111, P113, P116, P118 to P123, P125, P131 to P135, P137, P139 to P141, P143 to P146, P150, P152 to P154, P156 to P163, P165, P167 to P184, P186, P187, P191, P196 to P201, P203 to P205, P209, P211 to P224, P227 to P234, P239, P241 to P250, P259, P263, P278, P279, P283, P284, P286, P287, P289 to P303 |

The runs had low bitrates, and no browser, real camera, second region, overload or `serve`. The seeds drew 50 of the 54 kinds of fault. **No zone was killed, wiped or cut off from its clients,** although zones were paused and partitioned from the other relays.
No recording was old enough at the end for its expiry to be checked (P265). The disasters left only eight stays and three calls whose bills could be judged.

## What changed in the checker

- It speaks version 5 of the protocol. It runs `catalog init` before the relays start, and `catalog restore --id` with all six relays after it has wiped etcd, as the guide says.
- A pushed recording's `seconds` had to be at least the sum of its takes' saved frames. The pictures that two takes both have are now taken off that sum. They are counted from the numbers drawn in the exported pictures.
  A new rule requires the last `seconds` of each pushed call to match its export's pictures exactly, and two new spoilt records, of one frame more and one less, must be caught.
- The checker tests itself on 71 spoilt copies of each record. It caught all of those for 52104 and 52106. Four were missed in the others, because the spoiling had made nothing wrong, so those two runs ended as failures of the checker.
  In 52107 it changed the stays of one call, none of which could be judged. It now changes every call's. In 52105 it moved a confirmation 1 s earlier, but that had waited 28 s for the catalog. It now moves it to the frame's capture at the latest.
  Both were then caught in the same records. Nobody else has reviewed these changes.

## Afterwards

A front now offers a stream that has lost its tiler to the pool again for 10 s, and a test replaces a pool's only tiler.

The drain in the missing replay's case ended 1.2 s after it. A stopping relay waited 1 s for the catalog, left its last reports on its disk, and said nothing, and one request to a paused member can take 3 s.
Such reports are billed only if the relay starts again on that disk. A drain now waits 5 s, and warns. The run's record had been deleted by mistake before this was found, so it is not known whether that relay came back, and the cause is likely but not proved.
