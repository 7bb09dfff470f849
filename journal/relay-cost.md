# What a viewer costs a relay, and what was done about it

The results are in [docs/cost.md](../docs/cost.md), which also names the two machines. This is how
they came about. Profiles are from `perf record -p` on the relays during `panorelay bench`.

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

Fat LTO gains about 3% on the EPYC and nothing that could be seen on the Xeon, and adds minutes to
every release build, `make demo`'s among them. Whoever builds for a fleet can have it:
`CARGO_PROFILE_RELEASE_LTO=fat CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1 make build`.

Sealing a packet and protecting its header, in a loop on the Xeon: aws-lc takes 210 ns for 1,452
bytes and 106 for 120; ring takes 259 and 126. aws-lc stays.

Waking less often does not blur arrival times, because a packet is stamped with when the kernel got it.

## Falling behind

With 20,000 viewers at a twentieth of the rates, shards saturated and reports waited a quarter of a
second or more. Shedding tiles did not help, because the cost is in reports and system calls and
not in bytes. Two changes made overload gentle. A shard now reads everything that is waiting before
it sends, so that a late shard answers two reports with one burst. And it sends to at most 48
viewers before it reads the clock again, since `hop` takes a stale sending time for a queue on the
link. With 3,000 such viewers on four shards of the busy Xeon, gaze lag at p99 went from 258 ms to 16
(one run each; the feed also learnt to rest between frames in the same interval).

## Wrong guesses

- That encryption would be the largest cost. It is a fifth, and half of that is set-up for each packet.
- That acknowledgements were what made quinn dear. They had been cut to almost none before the first
  profile; the cost was in remembering each packet.
- That a viewer at a twentieth of the rate costs about a twentieth. It costs two fifths: about 50
  system calls a second against 70, and the same 60 reports.

## What is left

No function stands out. The hottest lines are first touches of a viewer's state: its ledger, its
AES keys (three pointers deep), its packets in flight. Then comes the copy of a unit into a packet,
which misses the cache too. Not tried: laying a viewer's state out in one block and prefetching it
for a batch of reports; encrypting straight from the unit, which rustls's keys do not offer; and
`sendmmsg` or io_uring, which save only the system call's entry, a small part of a send on loopback.
60% of the floor would probably need the first two, and a cheaper scheduler.
