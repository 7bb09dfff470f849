# The last check before release 0.5

The checker wrote none of the product's code, and judged the clients' records with code that shares none with it. It went by [the list of promises](../docs/dev/promise-list.md).
It had six cores of a machine whose load was 130 to 250 until the code was frozen. Builds took part of those six, and later `make test` did. So most runs say little about freezes. They still count for losses and wrong answers.

**No run lost, altered or repeated a picture of a recording, and no read of one was short.** The check found an export that lacked some sound, three wrong answers, and one way to block a note.

## What broke

| What was seen | Cause | Now |
|---|---|---|
| The API's messages 1, 2 and 3 were confirmed, and then 4. Every relay listed 4, 1, 2, 3. This came once under load, and in both tries of a partition that leaves the camera with relays that are new to the call | A new first home took a message before it had been sent the earlier ones | 7d14b0aa orders the list, and the reproduction passed on it. A viewer who has read 4 still gets the others after it, which is [a known issue](../docs/known-issues.md) |
| `GET /messages` succeeded with none of 81 confirmed messages, in one of 57 listings. It had them all 2 s later | The same | [A known issue](../docs/known-issues.md) |
| A note could no longer be changed or deleted: 35 tries in 150 s, on six healthy relays, got no answer | A client that hung up left its claim. Each later request waited 10 s for that to lapse, counting from its own start, and this client waited at most 10 s | Mended by a0e795bd. The reproduction passed on 7d14b0aa |
| A camera that never stopped was told as `camera.lost`, and as `camera.returned` 6 s later. Its bill was right. By itself this hit three cameras of twelve | A zone was partitioned from the other relays and from etcd, and kept its clients. Each of those cameras began with its first home outside the zone, and then swapped to one inside. [The earlier fix](check-of-whole-clusters.md#what-broke) covers only a first home that is cut off from the start | 6efd5b8d has a home name the new first home at once. One run of the reproduction on a44a8580 had none of twelve. Its author saw one of 24, so it is still [a known issue](../docs/known-issues.md#operating-a-cluster) |
| An export had 0.2 s of silence after a tiler was killed, and said that the next take followed without a gap. The camera's sound was 500 ms late. It came in four runs of five with one seed, on 38d69a0d and 7d14b0aa, and in neither of two on fd232922 | The export changed over in the middle of two takes' overlap, although the first one's sound had stopped before that. The recording had all of it | Mended by 226f2201. That seed passed three times of three on it |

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
- In 90110, one log of a deleted take still had 4,341 bytes after 98 s, where the others had 701. That relay's disk had been full during the take. The file was not kept. In 90204 two such logs were read 150 s after their deletion: they had only manifests, and no frame and no tombstone.
- In 90108, two reads of one call differed, since a restarted front had saved its backlog between them. Overloaded tilers recorded one backlog up to four times, and the export had each picture once.
- The checker was wrong about three things, and was changed. A fetched file has the notes' takes too. The archive has no take without frames. A take by WHIP has 30 frames/s, and repeats the pictures of a slower sender.
- `seconds` was one frame over the export at 4K, where the sound outlasted the last picture. It was 0.17 s under it for a call by WHIP whose front was paused.

## The final code

The program was a release build of a44a8580, without link-time optimisation. The one later change, 226f2201, touches only the export, and had run 90202. Every seed was new, and none was run twice.

| Run | Seed | Seconds | Faults | Result |
|---|---|---|---|---|
| The pushed call alone | 90201 | 110 | 7 | All 1,590 pictures once. Void for freezes: the machine stood still three times, and starved tilers jumped over backlogs. Viewers waited up to 2.6 s |
| One fault at a time | 90204 | 140 | 6 | No viewer waited over 500 ms, and none of `bench` over 124 ms. Of the pushed call's pictures, 62% were the camera's own. One stay of 2.5 s was billed 1.7, which the checker took for 4.2 by its count of pictures |
| Overlapping faults | 90205 | 140 | 13 | No viewer of `bench` waited over 199 ms. Those of the pushed call waited up to 2.3 s, at jumps of starved tilers. Saving paused for 3.8 s, when a member of etcd returned from a partition and a zone was partitioned 2 s later |
| An operator's procedures | 90206 | 140 | 13 | No viewer of `bench` waited over 337 ms. Its voices stopped for up to 695 ms, probably when both homes were killed. The pushed call stood still for 1.4 s just after its start, with no fault. `seconds` was off by 0.37 s and by one frame, in calls whose front was paused and killed. One more log of a deleted take had only manifests |
| Disasters | 90207 | 140 | 9 | No rule was broken. The long pushed call lost its front after 15 s, so it added little |
| The pushed call alone, by SRT, on 226f2201 and quiet cores | 90202 | 110 | 8 | No rule was broken. All 1,590 pictures once, and nobody waited over 500 ms, although five faults hit a live tiler that had a standby. Of the pictures shown, 58% were the camera's own |
| Stored samples of five earlier releases | | | | All opened whole |
| An upgrade from fd232922, of `serve`, a killed `serve` and a cluster | | | | All 59 checks held |

The four runs of whole clusters had 41 faults. They covered 258,907 pictures that `bench` showed, 33,120 frames that it was told were saved, 157,582 frames that were read back, 72 exports and 3,331 requests for admission.
No viewer was sent over 91% of its budget in any 10 s, in any run. No confirmed note or change was lost.

## The earlier finds

All 249 reproductions of earlier checks ran on a dev build of 38d69a0d, seven or eight at a time, with the protocol's version changed to 5. Those that failed for the machine's load or a missing tool were run again.

| Result | Count | Which |
|---|---|---|
| Passed at once | 226 | One of them, history-13, had hardly any viewers, and passed again with them |
| Passed on less busy cores, or with the missing tool | 11 | history-11 (at its third try, on 7d14b0aa), 14 and 17; live-1 (likewise), 8 and 12; known-2 and 40; reports-1; user-2; and saved-1, by its log |
| Fails, but the answer is now right | 2 | In api-6 the rest of the bill comes as `usage.added`. In live-11 a region of two zones confirms nothing while one is down, as is now promised |
| Known | 1 | known-42, which is [a condition of the promise](bugs/forgotten-tombstones.md) |
| Cannot be set up any more | 7 | api-11 and operator-2, 12 and 19 import folders or logs. known-14 starts relays on empty folders without a catalog. known-54 deletes a running recording. saved-16 does not wait for the half-hourly tally |
| Void, and not repeated | 2 | live-13 had no live call. In operator-20, 100,000 takes were not safe within 200 s |

At its first try history-17 had billed starved viewers for the time in which they had few pictures. At its second, live-1 had six of 30 cameras in the far region, as [it had before](bugs/a-cameras-outage-moved-its-call.md) under overload.
saved-1 fails its own set-up, since saving resumes before the camera prints that it is live.

The two random loads of cameras ran with seeds 90131 to 90133 on 38d69a0d. No picture was missing or repeated in the pool's three runs, or missing in the three with crashes. The first showed the silence.

## The check of relays alone

Its seed was 90120, with two runs at a time on three cores each. Void runs were not repeated.

- **Twelve scenarios, on 7d14b0aa.** Nine were valid, and broke nothing. `brief`, `talk-thin` and `voices` were void, and the last had 15 freezes. None of 1,306,447 pictures was wrong, and none of 7,452 saved frames was lost.
- **Seven runs of its driver, on 38d69a0d.** None counts. Four were void, with a driver that ran up to 16 s late, two failed since a call had only one home, and the last was stopped. The four had no wrong picture and no lost frame.
  One listed takes from another run's spool, which the runs shared by mistake. In one, a camera heard of 20 saved frames 1.7 s after a holder was wiped. One was told that a call had no recording before any frame of it was saved.

## Not checked

- The 4K camera on the final code, or with its live tiler killed.
- A valid run of the driver of relays alone.
- Browsers, messages from viewers, calls of over 2,000, and the overloads of [the recovery](../docs/promises.md#4-order-of-sacrifice) with real processes.

## Fault tests that have changed since 964c67d5

These verdicts come from reading the differences.

| Test | Change | Verdict |
|---|---|---|
| `notes.test.ts`, of messages while a relay dies | 38d69a0d repeats a message that the API refuses | It could send the message twice, since a refusal may have acted. 61e8dc18 gives the repeats one key, and is as strict as before |
| `bytes.test.ts` | 38d69a0d waited five times as long | It is the earlier test again since 0ef31d3b |
| `a_change_outranks_the_version_that_a_silent_relay_may_yet_save` | The silent relay really saves late, also across a lost catalog | Stricter, with the same versions |
| `a_pipe_that_stalls_before_it_has_been_opened_is_left_to_its_log` | Looks at the log at the crash, and not after the recovery | As strict |
| `known_issue_a_policer_whose_rate_rises_is_followed_slowly`, the trial of notes, and the crowd of `partners.rs` | Code moved into functions | As strict, with the same limits and sizes |
