# More viewers for each core

## The problem

At 06bdbae a core served 350 to 377 viewers of `capacity`, at about 2,800 µs of CPU for each viewer and second. Sealing, sending and reading reports alone would take 540
([the roofline](../docs/dev/cost.md#the-roofline)). The aim was 1.5 times the viewers, and twice on a shard that is short of CPU. The load driver took three times the relays' CPU, so 20,000 light viewers did not fit on 32 cores.

The profile is flat. The kernel has 28% and the cipher 13%, and no line of our own has over 1%. The machine has no hardware counters, so samples were mapped to source lines.

*Side by side* below means that two builds ran at once and swapped their cores five times a second, with 300 viewers on two shards. Two runs of one build then agree within 1%.
The figures of 32 cores are from an idle EPYC, in alternating runs.

## Each step

| Change | CPU left, by itself | Measured |
|---|---|---|
| A burst in one pass; keep-alives by the fast path; fewer control messages for each packet received | 0.965 | Side by side |
| A loaded shard wakes every 4 ms, not 2 | 0.954 | Side by side |
| The profile-guided build | About 0.81 | By difference: all three left 0.73 to 0.79 on 32 cores |
| Delayed acknowledgements in a queue, not the heap | About 0.98 for light viewers | By the profile only |
| Prefetching viewers in stages before a burst that follows a gap | 0.994, so dropped | Side by side, light viewers, with a late driver |

**The aim was missed.** The first three steps gave 1.27, 1.36 and 1.37 times the viewers. The planner then became better at turns and no cheaper: without a profile,
f9bd4d1 took 0.94 of 06bdbae's CPU on one tour, and 0.93 on the uneven calls of `mixed`, side by side. What is left is mostly paid for each burst, about 16 µs, and fewer bursts cost turns.

**One pass.** Each packet was a fresh `Media`, moved into a `Datagram` of some hundred bytes and dropped. Now one is reused, and a fragment's header is written in one piece.
We expected 10% and got a third of that: the time of those functions was mostly cache misses, which moved to their neighbours.
Sealing straight from the cache was not built. ring seals only in place, and the copy is 3% of the profile, most of it the first read of the unit.

**An empty slice.** Native peers have an empty prefix before each datagram. Its pointer is dangling, and glibc's AVX-512 `memcmp` and `memcpy` load from it under a mask, which the processor
resolves by a slow assist. That was 3% of the driver, and about 1.5% of a relay.

**Keep-alives.** quinn sees no datagrams, so it took every busy connection for idle and pinged it every 2.5 s, which fetched its large, cold state. It fell from 2.1% of the profile to 0.4%.

**Waking.** From the gain, a wake-up costs about 80 µs, of which the profile shows a quarter in the kernel. The rest is spread over all that runs afterwards. A report now waits 1 ms longer on average,
so a shard under 15% of its core keeps 2 ms. Together with the driver's longer rest, that cost 0.11 to 0.15 points of turns, and gaze lag at p99 went from 2.6 ms to 6.0.

### The cipher

Nanoseconds to seal so many bytes, best of 40 in a loop on Zen 5:

| | 64 | 1,280 | 1,424 | 8,960 |
|---|---|---|---|---|
| **ring 0.17, 256-bit VAES** | 84 | 211 | 235 | 1,052 |
| graviola 0.4, 512-bit VAES | 152 | 178 | 299 | 740 |
| aes-gcm 0.11 | 105 | 460 | 523 | 2,852 |

graviola wins only at multiples of 256 bytes, and packets of 1,280 would be a ninth more. aws-lc was no faster than ring. A cipher of our own takes half of ring's time, and we will not ship one.

### The profile-guided build

| | For | Against |
|---|---|---|
| A committed profile | No second build | It names functions by hashed symbols, so a new compiler or dependency voids it in silence |
| `RUSTFLAGS`, as `cargo-pgo` uses | The usual way | Every dependency is built twice, the codecs too |
| **A wrapper for the workspace's crates, trained in each build** | Never stale, and dependencies are built once | 376 s from nothing, where a plain build of 06bdbae took 204 |

The wrapper gives both builds the same symbols. The script fails unless each hot crate has functions in the section that the compiler keeps for hot code.
LLVM's continuous mode would have let relays be killed, but its files lack the value profiles and could not be merged. So `bench` now has its relays exit.
Training uses other heads, rates and calls than any scenario that is measured. It has no WebSockets.

## A shard that is short

[Gaps between bursts](gaps-between-bursts.md) goes on from here, and corrects what this says of heartbeats and of admission.

**Gaps.** In `sim`, with 400 light viewers and the gaps forced:

| Gap for a steady head, and a turning one | Turns in 150 ms |
|---|---|
| None | 96.30% |
| 45 ms, none | 95.66% |
| 45 ms, 45 ms | 93.54% |

The first of those left 0.79 of a light viewer's CPU, side by side, but 0.98 on `capacity`, where 06bdbae's gap for all left 0.85 and cost 1.6 points. Twice the viewers is far off.
So turning heads now get a gap only above 92% of the core. We had believed that heartbeats fill the widest gap. By `strace`, such a viewer got 24 sends a second, of which under four were small, so that was left alone.

**Shedding was a trap.** On `five-thousand` the surviving shards ran at 85% and had 70% of turns in time. They had passed 92% for a moment and shed tiles, and took those back only below 80%.
But a light viewer with nothing but the base still cost 680 µs, where one with tiles cost 820. Now a shard sheds only while its bursts are really late.

**Admission.** A relay counts each viewer at its present cost, and in a cluster of two it is full at 45% of its cores, long before any gap. So it refused viewers that it could have carried.
The gaps now widen with that fullness too. Counting the extra bursts as work that can be shed would cost no turns, but would admit on a saving that nobody has measured on that machine.

**Where the crowds stand.** Each is one run. The first three were on 32 cores, with a profile, before shedding was mended. None was void or had a violation.

| | Admitted | Turns in 150 ms |
|---|---|---|
| `five-thousand` | 9,261 of 10,000 | 70% |
| `tour-light` | 12,433 of 20,000 | 59% |
| The same, with admission by CPU turned off | 20,000 | 0%: only the base |
| `five-thousand` with 2,100 viewers on a quarter of the shards, without a profile, after the mending | 2,097, after 303 refusals | 84% |

After its death, `tour-light` leaves each viewer 600 µs of a shard, and `five-thousand` 800. A light viewer takes about 800 with the widest gaps.

## The load driver

On `capacity` it fell from 6.8 to 7.2 cores to 2.5.

| Change | Why |
|---|---|
| 13 threads where there were 26, waking every 2 ms and not every 0.25. Cameras get their own | A wake-up costs 25 µs in the kernel alone. This is most of the gain |
| 19 viewers in 20 check each unit's checksum as its bytes come, and keep none | Assembling, allocating and checking twice were a fifth of the profile |
| A crowd's reports are padded to one size, and leave by segmentation offload | Each took a trip through the IP stack |

Hollow units, as in `sim`, would have been cheaper still, but then most viewers would check no bytes.

On loopback, a relay would get joined reports in one piece and look cheaper than it is. A veth that segments in software prevents that, but needs privileges.
So `bench` starts a crowd's relays without receive offload, and the kernel parts the reports. That errs against the relays, on their trunks. Against a running cluster, reports still leave singly.

## A second search

The profile was as flat as before. A full viewer takes 56 sends a second, 38 of them one report after the last, since a burst fills only 22 ms of its link.
Builds ran at once, taking turns on one core, and two of one build then agree within about 1%.

| Tried | Gain | Kept |
|---|---|---|
| Holding a wake-up's bursts, and sending them one after another, so that the kernel's code and ours each stay in the cache | None | No |
| The same by one `sendmmsg` | 3% for light viewers, and none for full ones, in one run of a prototype | For small bursts |
| aws-lc for full packets | None. In a loop it takes 179 ns for ring's 240, but only while the core's other thread is idle | Only for [jumbo frames](cost-of-a-recorded-call.md#a-second-search) |
| BoringSSL, with 512-bit VAES | 204 ns for ring's 257 in a loop, which would be 2.5% | No: it needs libclang, and five minutes of CPU to build |
| Feedback by runs: packets in the middle of a burst are timed together, up to 4 ms of the link (ad54af59) | At most 4%, by the profile | No: 0.11 points of turns on average, over 13 pairs of `sim` runs |
| Not draining an empty queue of repairs for each confirmed packet | 0.7%, by the profile | Yes |
| Sessions behind a pointer, so that their table is small; a packet's header in one piece; room for a burst's fragments made once | Not told apart | Yes |
| A gap for steady heads at all times | 5 to 12% | No: [0.3 points of turns](gaps-between-bursts.md#what-a-gap-costs-in-turns) |
| BOLT, after the profile-guided build | Unknown: it had not finished after 100 s | No |

So the loop that said `sendmmsg` gains nothing was wrong by a little, and our guess that the kernel evicts our code was wrong altogether.

Not built: letting a frame's second burst go on with the first one's bookings (about 3%, estimated); sharing attention among viewers with one view (at most 3.5%, and views seldom agree in
both gaze and spread); and putting off a paused viewer's reports (about 3% of a light viewer, and gaze lag would no longer mean what it says).

**The aims of 1.5 and 2 times are still missed.** The kernel, the cipher and copies are 46% of a full viewer, and what would shorten the rest costs turns.

## A third search

The profiles were of a full viewer, a light one, a shard in overload, and the 400 ms after another relay's death. A read from memory takes 190 ns on this VM, so we looked for misses that nothing overlapped.
One binary had a switch for each change, and ran beside itself. The gains are differences between the two profiles, since whole runs differ by more than they do. None changes what a relay sends.

| Tried | Gain, by itself | Kept |
|---|---|---|
| Crediting a viewer that is taken over with each tile's frames by the word, not 513 times by the bit | That loop was 7% of a shard's CPU just after a death, and in overload, where false alarms restart feeds | Yes |
| Sealing each packet as the next is written, and prefetching into the next unit too | Copies fell from 4.1% of a full viewer to 2.5% | Yes |
| Prefetching sessions in stages in the tick | 0.9% of a light viewer | Yes |
| Prefetching a viewer again before its burst, while there are gaps | 1% on a shard that is 84% busy, in two runs. We had dropped this before, at 0.6% | Yes |
| Leaving out the zeros of the gaze network's hidden layers | 0.5% of a light viewer, and none of a full one | No |
| Not prefetching the start of each run | None | No |
| jemalloc | 5% more CPU, in one void run, and a third more memory | No |
| Pinning each thread to a core | None, in two pairs of runs | No |
| Waking every 8 ms, not 4 | 4 and 5% of a full viewer on shards that are 45% busy; with 12 ms, 10% of a light one, in one pair | No |

**Waking.** After 2.5 ms of sleep, a line that had been in the core's cache takes 20 to 26 ns to read, not 4. So a shard that is half idle takes 1,100 µs a second for a light viewer, where a full one takes 540 to 770.
Longer rests would raise viewers a core on `capacity`, whose shards are a third busy. But they save only time that was spare, a full shard gains nothing, and each report waits 2 ms longer.

**Is admission too careful?** It depends on the moment. With admission by CPU off, one shard carried 1,667 light viewers after a death, with 94% of turns in time, where admission had let in 1,186 under a profiler.
Half an hour later the same machine carried 1,300 with 88%, and 1,700 with 27%. A quarter of `tour-light` on eight cores admitted about 3,100 of 5,000, and still shed tiles.
These were single runs beside other work, and all but the one of 1,300 were void. A core's speed varies by a third here, and the fall beyond it is steep, so the margin stays.

Shedding only after 200 ms of lateness, not 20, gave 91% for 88% at 1,300 viewers, but more stalls, and freezes at 1,700. That stays too.

## Where it ended

On 32 cores, each commit alternated three times with 06bdbae, in comparisons of their own and on different seeds.

| | Viewers a core | 06bdbae beside it | `recorded` on ext4, against 06bdbae |
|---|---|---|---|
| 13364c3e, before the third search | 446, 445, 423 | 358, 348, 369 | 0.73 |
| eb44c9bb, after it | 410, 418, 393 | 373, 368, 369 | 0.77 |

**So a viewer became about a tenth dearer, where the third search should have made it 2% cheaper.** The planner, the links' control and admission changed in between, and the transport became a crate of its own.
No run tells those apart, or rules out the search's own changes. The shards were also less even than 06bdbae's, at 31 to 43% busy for 37 to 47%.

`five-thousand` rose from 76.8% of turns, in one run of 34f58ce4, to 94.4 to 95.4%. With unlimited CPU, `sim` had given it 95.9%. After the death its shards were 83 to 94% busy with 94 to 97% of the viewers,
and those of `tour-light` 92 to 96% with 71%. So the CPU really is gone, and admission is about right.

## What the fixes since 979a6056 have cost

Commits 979a6056 and 6873045f were built by `make plain`, and ran `capacity` alternately with `duration_s=16 warmup_s=7 join_over_s=4`. The first served 323, 303 and 328 viewers a core, and the second 304, 358 and 324.
Both had 98.1 to 98.4% of turns in time. That spread could hide a small cost.

8d05d402 ran the same way five times, in turn with 979a6056. It served a median of 327 viewers a core (321 to 340), against 329 (323 to 349). Both had 98.2 to 98.4% of turns in time.
A relay's peak memory rose from 124 to 131 MiB.
