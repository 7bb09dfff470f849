# An independent check of the records

The rules for founding, restoring, reading and importing had been replaced. This check followed the guides on real processes, and tried to get a loss or a wrong answer. The checker wrote none of that code.
The program was a dev build of efebcb4e. Each node had a network namespace of its own, the catalog was in etcd 3.4, and eight cores were shared by about ten clusters, so nothing here says anything about speed.

## What broke

| What was seen | Cause | Now |
|---|---|---|
| A fetched file was imported into the call that it came from. The import succeeded, and `fetch` then failed with "several cameras have used this number", three times of three, and not if the original had been deleted first. In one try each, `export` failed too, and the API and a second `recording.finished` gave 6.07 s for a recording of 3.03 s. Importing a fetch from mid-call and then the whole take failed the fetch too, in its one try | An import keeps a take's number, and names its camera after the source's key and saved frames. It does not look at what the call has, and its token need not have the right to read | [Mended](#afterwards). Both copies could be read with `--camera`, and deleting one left the other whole |
| Three relays with the only copies of a take were given up in a restore, and reads rightly failed. The catalog was lost again, and `restore` named only the relay that was left. `list` then said "No recordings" and succeeded. This came twice of twice, and not if all four were named | Only the catalog's epoch says that disks are missing, and relays forget those that have been given up | [Mended](four-last-wrong-answers.md#a-loss-that-nobody-has-accepted). The take came back when the three were started |
| Just after etcd had started on an old copy of its files, with no `catalog rebuild`, `GET /api/calls/NAME` gave the `locked` from before a confirmed order. The next answer was right, and so was admission throughout. It came once in a whole cluster's run, in one of two tries by itself, and not in a plain restart | Not proved. The API probably reads the room before relays have noticed the old copy and written theirs back | [Mended](hosts-and-witnesses.md#an-old-copy-of-the-catalog) |
| After `catalog init` by mistake, or a wrong `--id`, relays and reads advised "an empty folder", and did not name `restore`. A relay that joins on an empty folder also ends the chance of a simple restore | The message was written for another cluster's folder | It names `catalog restore` with the right id first |
| An import that is killed with SIGKILL leaves its copy of a take in `$TMPDIR` | Nothing removes it later | Left as it is |

## What held

Each case ran once. Fetches were compared frame by frame with those from before the fault.

- **A lost catalog, `init` by mistake, a wrong id, and then the right one,** under a recorded call. Reads failed until the last step. All 896 frames of the call were then saved, a deleted take stayed deleted, a lock held, and the webhook had exactly the listed events. `init` and a wrong `restore` were refused on the full catalog.
- **Bills.** A call began and ended while the catalog was empty, all three relays were killed, and one lost its disk. After the restore both stays were there once, and the earlier events were unchanged.
- **Two of six relays down, in different zones.** No read failed after a short restart of etcd, a rolling restart of the other four, a second restart of etcd, or a crash of all four. After an outage of 16 s reads failed and named `accept-loss`, which ended that, also through a further restart.
- **A `restore` that named one relay of four** waited for the three that it remembered. Neither `remove-relay` nor `rebuild` accepted their loss.
- **Imports** were whole after a repeat, after being killed at three points and run again, and through a relay's death. Truncated and damaged files and a viewer's token were refused, and a deleted import did not return.
- **Locks** of live and idle calls, with one and with two of five relays down, kept a stranger out at every relay after those had returned. The idle call's lock was answered with 503 while two were down.
- **One relay's clock was 400 days ahead, and then two days behind.** From its start it took no expired token, refused no good one, dated new calls rightly and expired no recording.
- **Ten reproductions of earlier bugs** no longer showed them: short reads from an old copy of the catalog, a zone that dies with etcd, frames confirmed in one zone, lost bills, a missing or uncorrected `recording.finished`, and stays that were left out or called `timed_out`.

## Whole clusters under load and faults

Four runs of 300 s each had six relays, three members of etcd, a bucket, a front and two tilers. They had single faults, overlapping ones, an operator's procedures, and disasters such as a lost catalog: 88 faults in all.
What every client sent and got was checked against the promises. The runs overlapped, and the machine's load reached 300, so **they say nothing about freezes or other times, and should be repeated on quiet cores.**
In the runs of single faults and of disasters `bench` left no history, so its pictures were not checked there, and the checker's test of itself could not end. The other clients' records were checked in all four.

No saved frame was lost or altered, no read that succeeded was short, and no admission, event or bill was wrong. The checker reported these:

| Report | Verdict |
|---|---|
| A recording's `seconds` were fewer than its takes' frames, 30 times | The checker is outdated: what two takes both have now counts once. Every pushed call's last figure matched its export's pictures |
| Four fetches were "short" and "crashed" | They gave no answer in 150 s, and were killed. Relays logged that the bucket did not answer, and it ran at a low priority, so this is probably the load. One listing by the API timed out too |
| The archive alone differed for two calls | It lacked a take of no frames |
| Five killed cameras left too few frames | They had started 1.5 to 4.5 s late. From its start, each lacked at most 1 s |
| A camera was refused, although six of its frames were recorded | It started late, just as its call was closed |
| A recording with a `keep_s` of 30 was still there five minutes after its end | A round of expiry had failed after minutes, and the pause after a round is ten times its length, up to ten minutes |
| A front ended an SRT camera's connection as "too busy" | One tiler had been killed, and the other had been restarted only 6 s earlier. What had arrived was recorded. This was not repeated |
| A viewer's two relays, or a camera's homes, were in one zone, 20 times | Not looked into |
| Freezes, gaps in voices, and pauses in saving of over 2 s | Not judged, for the load |

Two more runs of 110 s, of single faults and of disasters, then had the cores to themselves, and `bench` ran in both. They had 12 faults, no freeze and no read that timed out.
The checker reported only the outdated sum of seconds, and the earlier `locked` that is described above.

## Afterwards

`recording import` now lists the call before it uploads each take, and refuses a number that another camera has there. Two imports of different files of one take that run at the same moment could still both pass that check, so [the catalog now refuses one](four-last-wrong-answers.md#two-imports-of-one-take).
