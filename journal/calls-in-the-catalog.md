# Calls in the catalog, and the API on every relay

## The problem

The API and the owner's page existed only under `serve`. Its calls were in one JSON file, and it revoked a link by adding a line to the key file that its two relays read.
On a cluster a back end could not make a call, see who was in it, put anyone out, or withdraw one stream key without replacing the cluster's key.

## Where the calls are

| Option | Why not, or why |
|---|---|
| A separate API service with its own database | One more thing to run and to lose, and relays would still have to hear of revocations |
| Relays and ingests ask the catalog at each admission | Live calls must never wait for the catalog, and an SRT handshake cannot wait at all |
| **Every node keeps all calls, and follows the catalog** | Admission is a lookup in memory. It costs each node the memory for all calls, and four small reads a second |

None of the first two was built.

**Following.** The store's interface has no watch, since the embedded store and the simulator would each need one. Listing `calls/` for what has changed makes etcd read every value, so
each change is also written to a short log, which any node trims. A node reads the log only when its head has moved, and reads all calls again if it was away for longer than the log reaches.

**Losing etcd.** A rebuild recovers takes from the disks, and would have recovered no call. Worse, every revocation would have lapsed. So each node appends the records to a file, which it also needs for a restart while etcd is down.
A record has a version and is never removed, so copies merge by taking the later, and a node stores whatever the catalog lacks. The same rule takes in the old `calls.json`, as records of version 0.
The version follows the wall clock as well as counting, so that a change made just after a restore outranks the lost ones.
That let a change to a stale record undo revocations, so requests now [wait for the rebuild](check-of-the-api-and-recorder.md).

**No secret in etcd.** A link is stored without its signature, and signed with the present key when it is shown. That also removed the code that renewed links after a change of key.
A stream key's MAC covers a salt from the record. New calls get a random salt at once. With a counter from 0, an ingest that was started without the catalog would have taken the first key for ever.

## Retries

A table of requests would need its own expiry, and a transaction that spans both. Instead the digest of a request is kept in the record that it changes, so both are one write.
For a new call, the names to try depend only on the request and no name is ever freed, so a retry walks the same names and comes upon its own call.
The first plan was the old numbering, `site`, `site2`, `site3` and so on. With thousands of calls of one title every request would have fought for the same next number, so after nine the name ends in the digest.

## Closing

`serve` kept a call's end both in its file and at the relays, and mended either from the other under one lock. Several relays have no such lock, and a late "end" could undo an opening.
Now the record only follows the room. A closure names the opening that it comes after, so a stale reading changes nothing.
The price is that a `close` which fails at the relays is not finished by itself: it answers 503, with the camera cut off, and must be sent again.

## What is asked, and not stored

A camera's counters and an export's state would need a heartbeat in etcd, and wall clocks to judge it by. The catalog only names the node that has them, and that node is asked. One that does not answer has no camera and no export.
Participants are asked of every relay. That is simple and needs no new message, but costs a request for each relay of the cluster, however small the call.

## What it costs

`scripts/api_load.py` ran once with eight clients, against three relays and one etcd with 100,000 takes, on 16 cores and a disk in memory.

| Request | Median, ms | p99, ms |
|---|---|---|
| Make a call. 3,000 took 5.6 s | 13 | 52 |
| Read a call | 11 | 30 |
| List 100 calls | 16 | 40 |
| List participants, of whom there were none | 8 | 52 |
| Lock a call | 106 | 206 |
| List one call's recordings | 32 | 83 |
| List 100 recordings | 85 | 148 |

That missed the aim of 100 ms at p99 for locks and for pages of recordings, and a relay grew from 207 to about 360 MiB.
Before pages were sought under a longer prefix, the last row made etcd miss its timeout.

## Pages and memory

These runs were of a development build, on eight hyperthreads of a busy machine.

| Change | What it gave by itself |
|---|---|
| Dial recorders directly, start their windows at 96 kB, ask for no second page, and give a client no queue of 1.5 MB | One call's recordings fell from 35 to 30 ms at the median. A page stayed at 85, so round trips were a wrong guess |
| List 1,024 takes in a recorder's tick, not 512 | A page fell from 85 to 42 ms. Timers showed a constant sum of catalog and holders, which meant a queue: eight clients used up that budget |
| No transparent huge pages | 50 MiB less. It was not kept, since it hid the cause |
| One router for all HTTP connections | 270 to 300 MiB after the load, from 430. `Router::layer` had copied every route for each connection, which was 1.5 MB |

A release build then ran six times, on 8 or 20 hyperthreads. 3,000 calls took 4.9 to 6.7 s, and relays ended with 278 to 296 MiB. Every kind of request had a p99 of under 100 ms,
except a page of 100 recordings. Its median was 44 ms, but the second slowest of 200 took 102 to 265. Those stragglers were not traced.
