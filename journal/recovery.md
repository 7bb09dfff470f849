# Recovering from an overload

**The problem.** Nine relays shared a core that light recorded calls kept full. Other work took that core for 8 s. Viewers still had 1% of their bytes 24 s later, and 480 connections had become 2,765.
3,000 calls had [collapsed like that](many-calls.md#on-many-machines) on real machines.

**The cause** is the quick failover. A late relay looks dead to every timeout at once. Cameras swap and replace their homes, viewers dial any relay, each relay that they find makes a router, and each router dials
three or more others. In the simulator, 72 viewers made 1,000 dials a second, relays made 450 among themselves, and handshakes took over half of the relays' time.

## The trials

From seed 17000000000 on, the busiest thread is set to 60 to 90% busy, and a trigger lasts 2 to 8 s. Each relay has its own slow core, so a handshake takes about 10 ms. That stands for a relay with thirty times the calls.
Before any change, 17 of the first 30 trials failed, and in 13 of them viewers had under 3% of their bytes.

## What was built

1. **A relay says how late it is,** and others add that to their timeouts. While nobody is late nothing is added, so one failure is handled exactly as before.
   A viewer ignores its edge's word while its standby is prompt, and a camera swaps as quickly as ever if either home is prompt.
2. **Relays keep one record of each other for all calls.** A silent, overloaded or just returned relay has at most four unanswered dials from a shard. Each link still has its own heartbeat.
3. **A slow relay drains only if most others are prompt and under 70% busy.** Busy relays used to drain together onto a zone that had just returned.
4. **A camera goes back** from an overloaded home to the relay that it stood in for. It does not blame a home for its recording while both are overloaded.
5. **The ingest gathers its call.** A viewer whose standby is the target needs no handshake.
6. **After a restart, overloaded relays steer** viewers, and cameras steer themselves, to the two relays on which the call is placed.

| The first 24 trials | Failed | With nearly all viewers frozen |
|---|---|---|
| Before | 12 | 10 |
| All of it | 2 | 0 |
| All but the patience (`overload.max_patience=0ms`) | 7 | 7 |
| All but the limit on dials (`peers.dial_window=9999`) | 2 | 0 |
| All but the gathering (`admission.gather_share=0`) | 1 | 0 |

So the patience is what ends the collapse. The limit on dials shows no gain by itself in so few trials. Gathering does not speed the recovery, and in one trial it slowed it; it is there for the trunks.
Points 3, 4 and 6 were not switched off alone. A first version of 1 to 3 failed 7 of 30 trials, and with 4 and 5 it failed 4 of 45.
Point 6 changed little in the simulator, from 4 failures of 45 to 3. On real relays, in one run each, it cut the routers after a restart from 137 to 116.

Of the first 135 trials, 7 failed with all of it. In none was a viewer still frozen: six were short of bytes, by 20 to 69%, and in one a recording paused.

## On real relays

Nine relays shared one core of a busy machine, with 20 recorded calls of four viewers, which had 19 or 20 Mbit/s before the trigger.

| Trigger | Mbit/s in the 4 s up to 4, 8 and 12 s after it | Bytes after 24 s |
|---|---|---|
| Other work, three runs | 13 to 17, 17 to 20, 19 to 21 | 100 to 106% |
| A zone is down, three runs | 18 or 19, 19 or 20, 20 or 21 | 100 to 111% |
| All restart, three runs | 0, 3 to 5, 11 or 12 | 97 to 103% |
| All restart, fd232922 | 0, 1, 3 | 11% |

fd232922 rode out the first two triggers at that load, in one run each. With 24 calls the code before this change collapsed under other work, and the first version of the patience recovered.
**A restart on a full core takes about 15 s, not 10.** The recorders share that core, and have the outage's frames to catch up with.

Six relays with twelve small calls and a tour were all restarted. Their trunks ended at 0.9 to 1.2 times their bytes in three runs, against 2.4 on fd232922.
The longest freeze was 2.7 s against 2.5 s, of which 2 s were the outage. Two runs on half the cores had 4.5 and 6.7 s. The load driver was late in all of them.

In the simulator, a minute after such a restart, recorded calls are within 1.2 times. Unrecorded ones fall from 27 times to 1.31, and at six times the bitrate from 82 to 1.21.

## What failed, and wrong guesses

- **A fixed patience of 2.5 s, held for 3 s,** recovered as well. But a short lag in a rush would then have made a real death 2 s later cost the whole patience. It now follows the lag, and falls by half every 700 ms.
- **Trials of a rush and a failure fail more often than before:** 7 of the first 72, against 4. Seed 15000000018 passes without the patience, and 15000000045 without gathering. In 15000000025 one viewer freezes either way.
  Calling a relay overloaded only at 150 ms mended the first, but then 6 of 45 trials of recovery failed instead of 3.
- **Budgets without any word from the relays** were not built. A viewer cannot tell an overloaded cluster from its own tunnel, after which it must have a picture within 500 ms. So it still dials every 65 ms while it hears nobody.
- **Gathering soon whenever a relay was busy** moved viewers after each false swap of homes, on a core that was full already. Viewers at the second home now wait 20 s, unless a relay is overloaded.
- A home's silence can be negative, so `silence < patience` held for a patience of zero. That slowed every camera's search, and one trial of a region's loss caught it.
- The freezes after a rush are not cured.

## With cores of their own

Those relays shared a core. `scenarios/cluster/busy-zone.toml` gives each of nine a virtual machine of two cores, with three more for etcd. One zone is down for 8 s, and the other six then have next to no idle time.
Each row is one valid run of a plain release build. *Busy* counts all but idle time, of which the relay itself was about 40%. The rest went to a tunnel in software, the kernel and the host. Bytes and turns were read every 2 s.

| Recorded calls | Busy before, % | Viewers' bytes meanwhile, at least | Bytes are back, s after the zone | Turns are | Freezes; the longest | Saved within 1 s |
|---|---|---|---|---|---|---|
| 180 | 70 | 80% | 4 | 6 | 37; 1.1 s | 96% |
| 180 | 84 | 62% | 4 | 8 | 125; 2.2 s | 90% |
| 240, with 232 viewers refused | 92 | 37% | 10 | 14 | 276; 1.2 s | 67% |

**So such a cluster comes back within 10 s,** though viewers freeze while it has too few cores. No saved frame was lost. In the last run two relays had been stopped before their sync logs were fetched, so `saved_early` could not be judged.
