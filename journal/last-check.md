# The last check before release 0.5

The checker wrote none of the product's code, and judged the clients' records with code that shares none with it. It went by [the list of promises](../docs/dev/promise-list.md).
It had six cores of a machine whose load was 130 to 250 until the code was frozen, and builds took part of those six. So most of the first runs say nothing about freezes. They still count for losses and wrong answers.

**No run lost, altered or repeated a picture of a recording, and no read of one was short.** The check found three wrong answers and one way to block a note.

## What broke

| What was seen | Cause | Now |
|---|---|---|
| The API's messages 1, 2 and 3 were confirmed, and then 4. Every relay listed 4, 1, 2, 3. This came once under load, and in both tries of a partition that leaves the camera with relays that are new to the call | A new first home took a message before it had been sent the earlier ones | 7d14b0aa orders the list. A viewer who has read 4 still gets the others after it, which is [a known issue](../docs/known-issues.md) |
| `GET /messages` succeeded with none of 81 confirmed messages, in one of 57 listings. It had them all 2 s later | The same | [A known issue](../docs/known-issues.md) |
| A note could no longer be changed or deleted: 35 tries in 150 s, on six healthy relays, got no answer | A client that hung up left its claim. Each later request waited 10 s for that to lapse, counting from its own start, and this client waited at most 10 s | Mended by a0e795bd |
| A camera that never stopped was told as `camera.lost`, and as `camera.returned` 6 s later. Its bill was right. By itself this hit three cameras of twelve | A zone was partitioned from the other relays and from etcd, and kept its clients. Each of those cameras began with its first home outside the zone, and then swapped to one inside. [The earlier fix](check-of-whole-clusters.md#what-broke) covers only a first home that is cut off from the start | Open |

## The method

It is that of [the check of whole clusters](check-of-whole-clusters.md), with its changes to the checker made again: six relays in three zones, three members of etcd, a bucket, a front, two tilers and a webhook. These were added to the load.

| Added | Rule |
|---|---|
| A long pushed call with `standby`, of real footage 768 wide without B-frames, in which each picture shows its number. Three viewers at a time take its own stream | The export has each picture once. Nobody waits over 500 ms when a relay fails, or a tiler that has a warm standby |
| Six of ten short pushed calls have a standby, and three of ten come by WHIP from ffmpeg 9 | The same for the export, and `seconds` must match it |
| A viewer with `max_mbps`, behind an interface of its own | The bytes of its IP packets stay within the budget in every 10 s |
| Two writers add, change and delete notes with photographs, and a reader lists them at any relay | Each listing has what had been confirmed, once. The photographs are compared byte for byte at every relay |
| Two senders of messages by the API, and a reader | Each listing has every confirmed message once, in its sender's order, and no refused one |

`max_viewers` and locks were in the load already. Its calls have at most 16 viewers, so what the new seats do in a call of over 2,000 was not tried.
The checker tests itself on 74 spoilt copies of each record, five of them new.

The *4K camera* is ffmpeg pushing 8 Mbit/s at 30 frames/s. Its footage is from a real camera, but is 2048 wide and was scaled to 3840. No camera or footage of 4K was to be had.

## The first runs

The program was a release build of 38d69a0d.

| Run | Seed | Seconds | Faults | Result |
|---|---|---|---|---|
| The pushed call alone | 90101 | | | Void twice. The bucket's server was missing, and then the clip's sound ended after 3 s, so that ffmpeg sent it in bursts |
| The same | 90102 | 130 | 8 | Void, by that clip. It showed the blocked note |
| The same | 90103 | 130 | 9 | All 1,890 pictures once. With a standby, viewers waited up to 557 ms at a cut or a pause, and 891 at a drain. The cores were full |
| The 4K camera, by SRT | 90104 | 90 | 3 | All 2,579 pictures once, and nobody waited over 500 ms, although its tiler was drained |
| One fault at a time | 90104 | 240 | 10 | Void, and stopped before it was judged: it had that clip, and the bucket's server was starved |
| The same | 90108 | 200 | 9 | Overloaded, with freezes of seconds and no fault. It showed the order of messages. A call of 10 s whose frames took 22 s to be saved was billed 16 s |
| Disasters | 90111 | 170 | 9 | Overloaded. It showed the empty list of messages |
| An operator's procedures | 90110 | 170 | 14 | No viewer of `bench` waited over 201 ms. With a standby, viewers waited up to 660 ms at a kill. They waited 0.8 s when a starved tiler was given up, and 2.8 s at a jump over a backlog |
| Overlapping faults | 90109 | 170 | 20 | No viewer waited over 500 ms. It showed the false `camera.lost` |

Some other breaches of the checker's rules were not counted as finds.

- In 90109, relays in the partitioned zone said four times that a call had ended, after it had been opened on the other side. They admitted nobody. One read during that partition failed aloud, and one listing in 90110 got no answer in 20 s while a relay drained.
- In 90110, one log of a deleted take still had 4,341 bytes after 98 s, where the others had 701. That relay's disk had been full during the take. The file was not kept, so whether it had a frame or only manifests is not known.
- In 90108, two reads of one call differed, since a restarted front had saved its backlog between them. Overloaded tilers recorded one backlog up to four times, and the export had each picture once.
- The checker was wrong about three things, and was changed. A fetched file has the notes' takes too. The archive has no take without frames. A take by WHIP has 30 frames/s, and repeats the pictures of a slower sender.
- `seconds` was one frame over the export at 4K, where the sound outlasted the last picture. It was 0.17 s under it for a call by WHIP whose front was paused.
