# What a viewer costs a relay, and what was done about it

The results are in [docs/dev/cost.md](../docs/dev/cost.md). This is how they came about, on two 32-core VMs: an idle EPYC, and a Xeon
that had other work. Profiles are from `perf record -p` on the relays during `panorelay bench`.

## The large step

The first profile of `capacity` showed that only a third of a relay's time went on what the floor
also does, and as much again on quinn's tracking of packets. Taking datagrams out of quinn raised
2.4 Gbit/s a core to about 3.3 on the EPYC. [transport.md](transport.md) tells that story.

## The small ones

One run each unless two figures are given. EPYC, `capacity` cut to 14 s, Gbit/s a core. Two runs of
one binary differed by 7%, so only differences within a row mean much.

| Change | Without | With | Kept |
|---|---|---|---|
| A shard wakes at most once a millisecond | 2.53 | 3.34 and 3.56 | |
| ... once in 2 ms | | 3.63, gaze lag 2.6 ms | yes |
| ... once in 4 ms | | 3.74, gaze lag 4.3 ms | no: every hop pays the delay |
| mimalloc in place of glibc's | 2.95 | 3.22 and 3.45 | yes, for 40 MiB more of a relay |
| Thin LTO | 3.22 | 3.15 | no |
| Fat LTO with one codegen unit | 3.22 and 3.45 | 3.34 and 3.56 | no |

(Link-time optimisation was taken up later: see below.) Fat LTO gains about 3% on the EPYC and nothing that could be seen on the Xeon, and adds minutes to
every release build, `make demo`'s among them.

Sealing a packet and protecting its header, in a loop on the Xeon: aws-lc takes 210 ns for 1,452
bytes and 106 for 120; ring takes 259 and 126. That was the wrong test, as it turned out: in a loop, the keys are always in the cache.

Waking less often does not blur arrival times, because a packet is stamped with when the kernel got it.

## Falling behind

With 20,000 viewers at a twentieth of the rates, shards saturated and reports waited a quarter of a
second or more. Shedding tiles did not help, because the cost is in reports and system calls and
not in bytes. Two changes made overload gentle. A shard now reads everything that is waiting before
it sends, so that a late shard answers two reports with one burst. And it sends to at most 48
viewers before it reads the clock again, since `cc` takes a stale sending time for a queue on the
link. With 3,000 such viewers on four shards of the busy Xeon, gaze lag at p99 went from 258 ms to 16
(one run each; the feed also learnt to rest between frames in the same interval).

## Wrong guesses

- That encryption would be the largest cost. It is a fifth, and half of that is set-up for each packet.
- That acknowledgements were what made quinn dear. They had been cut to almost none before the first
  profile; the cost was in remembering each packet.
- That a viewer at a twentieth of the rate costs about a twentieth. It costs two fifths: about 50
  system calls a second against 70, and the same 60 reports.

## Second round: waiting for memory

`tour-light` needs 1,700 viewers a core, and had about 1,160. The figures in this section are of single runs on
the Xeon, with the other cores busy, where two runs of one binary differ by up to 15%. *Light* is 1,600 viewers
of `tour-light` on two shards; *full* is 400 of `capacity`. A machine without cycle counters does not say what
missed the cache, so samples were mapped to source lines (`perf script`, `llvm-symbolizer`): a plain load that
holds 4% of all samples is a miss.

A light viewer cost 17 µs for each report, and the hottest lines were all first touches: the send history (4%), the
four keys (15% with the ciphers themselves), unit headers along chains (5%), the sender's queues.

| Change, each on top of the last | Light, viewers a core | Full, Gbit/s a core |
|---|---|---|
| Before | 985 | 4.8 and 4.5 |
| Prefetch a batch of viewers in stages; chains walked in the cache's own table | 1,175 | |
| Keys as plain values; no plan without room; timers apart from connections; the visibility table four points at a time | 1,231 and 1,308 | 5.2 |
| A burst for every third report (forced on) | 1,724 | |
| Nothing on the heap for a report or a burst; units fetched while the burst is chosen | 1,822 | 5.9, without the gap |

**Prefetching in stages.** A viewer is a tree of allocations, four deep, and one viewer's misses cannot overlap
because each gives the next address. But 32 viewers' can: `Host::prefetch_for` and the shard's viewers follow one level of pointers
for a whole batch, then the next. The alternative, one flat block for each viewer, needs a fixed size for
every queue, which a 25 Mbit/s link and a 0.3 Mbit/s one do not share. `sim` gave identical reports before and after.

**Keys.** rustls's keys lie behind three pointers, the last private to aws-lc-rs, so they cannot be prefetched.

| | For | Against |
|---|---|---|
| aws-lc's C interface | Fastest on large packets | A hundred lines of `unsafe` around secrets |
| Guess the pointers inside rustls's keys | No new cipher code | Breaks silently with any release |
| **ring, with keys derived from the TLS secrets** | Safe code, and its keys are plain values | A second library; 150 lines of RFC 9001, section 5 |

Only the last was built. rustls gives the secrets through its key log. Each handshake checks the derived key against rustls's
own, and the tests check it against the RFC's example and an unaltered quinn. On large packets the two libraries
cost about the same in the relay; on small ones the misses were most of the cost.

**Counting instead of timing.** In `sim`, a light viewer had each second 60 reports, 56 plans and 44 bursts, of 405
fragments in all. For 22 of the plans the link had no room, so those are no longer made.

## Fewer bursts, when the core is short

After that a burst cost about 10 µs, two fifths of it in the kernel, and a report about 4.5. Reports are the viewer's to
choose; bursts are ours. Shedding tiles, the only answer to overload until then, saves bytes, which were not the cost.
With a gap forced between bursts, and the link's queue filled that much deeper, in `sim` (one seed; turns within 150 ms):

| Gap, ms | Bursts a second | Light | swing | mobile | snap |
|---|---|---|---|---|---|
| 0 | 44 to 53 | 97.8% | 99.1% | 97.4% | 99.8% |
| 20 | about 30 | 97.6% | 98.7% | 96.5% | 99.5% |
| 45 | 20 | 97.1% | 97.7% | 95.3% | 98.3% |

That is too dear to have always, and cheap beside falling behind. So `relay/src/throttle.rs` widens the gap above 78% of a core, before
any tile is shed. 3,200 light viewers on two shards then ran at 2,250 a core, with 97% of turns in time and 3 ms of gaze lag.
The first 200 random trials passed with the widest gap forced on; as they stand, they never use it, since `sim` has no CPU.

- Gaze lag is taken when a report is read, so it does not see the gap. That flatters it.
- On thin links either gap took `age` from 289 ms to 303 and 308, just over its guard.
- A gap of 28 ms raised `age` from 290 to 306 ms, where 20 and 45 did not. Bursts fell in step with the frames, so no
  frame ever left at once, and the viewer sets its clock by the quickest. Hence three fixed gaps, and no dial.
- At first a gap cost light viewers four points. The sender took its own deeper queue for another flow's, and halved its rate.
  Mending that made a gap *better* than none, which showed the same fault without one: at 0.3 Mbit/s a single packet takes
  40 ms, and 25 counted as a standing queue. Allowing for a packet's own time took light viewers from 94.3% to 97.8%.

## Link-time optimisation, again

Idle EPYC, `capacity` cut to 13 s, three alternating runs, Gbit/s a core. The three were built at the same time.

| | Runs | Build |
|---|---|---|
| None | 4.19, 4.65, 4.55 | 121 s |
| Fat, one codegen unit | 4.40, 4.61, 4.63 | 344 s |
| **Thin, with one codegen unit for `core` and `node`** | 4.51, 5.18, 4.79 | 167 s |

## Tried, and dropped

- Sealing each packet as the next is written, so that prefetching has time to work. Copying fell by half a point, and sealing rose by as much.
- Letting a slow head prompt a burst only every 10 ms. At 200 reports a second it saved nothing: 2.4 µs a report without, 2.8 with.
- `sendmmsg` was not built. Entering the call is 2% of a light viewer, and most of that is copying its arguments, which a batch does too.

## What is left

On `capacity` the kernel is a third, the cipher a sixth, and copying and prefetching a tenth: most of which the floor also pays.
The rest is a long tail, with no function above 5%. 60% of the floor would need fewer bursts all the time, at the price above.

Small calls gained least. Their cost is taking in 8,000 packets a second from each camera, spread evenly over the kernel, the cipher, the
assembler and the caches. Only sending less would change that, such as a camera that holds back tracks which nobody is near.

In the widest gap, one send in nine is a bare acknowledgement. A longer delay would save them, and slow every resend of a message.

## Third round: paying for the new planner

With the planner that books every request on a timeline, and with FEC, `capacity` cost 19% more than at 8a60bcb (medians of three alternating runs).
Profiles of both on one seed showed the same time in encryption. Planning and booking had grown from about 4,400 samples to 8,000, of 28,000 at first,
and the rest was spread over feedback, encoding and the kernel.

| Change | Why | Effect |
|---|---|---|
| The record of sent frames in 32 bytes a track, not 88; a timeline without a branch for each slot; an integer key for sorting; one error model for a plan (68bf922) | Each was 1 to 3% of the profile | About 2 points of the profile, which five runs could not show: still 21% more |
| Prefetch a viewer's tiles, and the cache's newest frames, just before its own burst | See below | About 1.5 points of the profile. The next six runs gave 10% more, but most of that fall is within the noise between VMs |

`sim` gave identical reports on `swing` and `snap` before and after.

**A wrong guess.** We took the misses in the record of sent frames for a matter of its size. They stayed when it shrank, although it had been prefetched for a batch
of viewers. The likely reason is that each burst pushes tens of kilobytes through the CPU's cache, and so evicts what was fetched for the later viewers of the batch.

Not tried: profile-guided optimisation, which suits so flat a profile but needs two builds and LLVM's tools; and booking less often than for every burst, which would change what viewers get.

**One crypto library.** We built the fast path on rustls's own keys (c9fa098), to be rid of ring. `capacity` then cost 17% more, so ring came back (8ccac1c).
The single runs behind that figure were not kept.
