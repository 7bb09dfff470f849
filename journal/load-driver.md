# The load driver: clients keep the link's time, not the wall's

**Problem.** `bench` must play thousands of cameras and viewers, each with real QUIC behind its own shaped link, on the
cores that the relays leave. Rate estimation lives on packet arrival times a few hundred microseconds apart, so a driver
that hands packets over "when it gets round to it" measures itself. It may be 5 ms late at p99 and no more.

**Options.** Only the third was built; the first two were ruled out by counting.

1. *A socket and a task for each viewer, shaped by the kernel.* 20,000 viewers pass the usual limit of open files, need
   root, and cost a wake-up for each of some two million packets a second.
2. *A few threads, with a timer for each packet.* Every packet finds its viewer cold in the cache, and every hiccup of
   the thread becomes jitter in an arrival time.
3. *Use the link's own delay as room.* The kernel stamps each packet as the relay sends it, and the link model says when it
   arrives. Nothing sent from now on can arrive within one delay, so a viewer can be run that far ahead of the wall; and
   nothing that it sends is due at the relay until one delay later, so it can be left that far behind. A viewer gets one
   turn in each round trip, less 6 ms of margin, and lives through all its packets and timers in it, each at its exact moment.

With 3, the one thing that must happen on time is sending, from a wheel with a tick of 250 microseconds. So that is what
lateness means, and it is counted for every packet: a late read or a late turn can matter only by making a send late. No
packet wakes a thread. Viewers share a socket for each thread, and are told apart by four bytes of the connection's identifier.

**What is left expensive on purpose.** Reports leave by `sendmmsg`, one packet each. Segmentation offload would be
cheaper, but on loopback the relay would receive many viewers' reports as one piece, and would look cheaper than on
any real network. Every unit's checksum is worked out twice, by the viewer and for the history.

**Against the simulator.** Share of turns sharp within 150 ms, for one seed and one commit in each row. The first three are on 12
cores of a 32-core Xeon VM at 2.3 GHz, Linux, shared with other work; the last is on 16 relay machines and 16 drivers.

| Scenario | `bench` | `sim` | Driver late at p99 |
|---|---|---|---|
| swing, 22 s | 98.76% | 98.66% | 0.9 ms |
| mobile | 94.84% | 95.07% | 0.8 ms |
| snap | 92.66% | 93.09% | 1.0 ms |
| cluster/mixed | 94.51% | 94.82% | 0.3 ms |

On the shared machine storm and failover were void (358 and 8.3 ms late, with a load average above 50), and 8 to 9 points below
`sim`. A shard that is kept off its core counts itself short of CPU and sheds tiles, as it should. On a quiet machine failover
was not void on any of six seeds.

**Where its time goes.** At 4,000 viewers of tour-light, before datagrams had their fast path past quinn, by `perf`: QUIC
33%, the viewer's own logic 23%, system calls 19%, the history 8%. No one function had over 6%, which is the look of cache misses.

**What failed.**

- *Pinning* each driver thread to a core and the relays to the rest. Under overload it was worse both times that it was tried
  (3.2 s late at p99 against 1.2, and 945 ms against 209), and it would make two benches on one machine collide. Removed.
- *Tuning on the shared machine.* One binary cost 1.0 to 1.3 ms of CPU for each viewer and second from one run to the next, more
  than any change that was tried. Slabs for packets in flight (since replaced), longer turns and a quicker checksum were kept on the profile's word alone.
- *The guess that tour-light was only a matter of a lean driver.* The
  relays ran out of CPU at the same size. [Fitting 20,000 viewers and their relays on one machine](#fitting-20000-viewers-and-their-relays-on-one-machine) goes on from here.

**Several machines.** Drivers meet over TCP, take every n-th client each, and set their clocks by the quickest of twelve
exchanges with the leader, before and after the run. Half that round trip plus the drift bounds the error, and is printed.
It touches only what spans two drivers: a frame's age, and how tight a storm is. Merging files afterwards would have
needed no protocol, but would have left the clocks to the operator and unchecked.

## Fitting 20,000 viewers and their relays on one machine

**Problem.** `tour-light` gives driver and relays 1.6 ms of CPU between them for each viewer and second. Each took over a
millisecond, so 8,000 fitted. [load-driver.md](load-driver.md) has the design that this starts from, and
[at-scale.md](at-scale.md#20000-viewers) the results. "Xeon" is 12 cores of a 32-core VM at 2.3 GHz whose other cores
were busy; one binary's cost there moved by 20% with its neighbours, so binaries were run side by side. "EPYC" is a whole 32-core VM.

### What a viewer costs the driver

In a second it sends 60 reports, takes in hundreds of small units, and has about 30 turns. It is out of the cache at every one.
Shares are of the driver's time, by `perf` on the Xeon.

| Was | Share | Change |
|---|---|---|
| Which units can be decoded, kept by track: one frame's answer lay in 96 places | 9% | Kept by frame (`playout/units.rs`): two words |
| Composing a picture at every wake, only to ask whether it was sharper | 4% | Ask the tiles of the focus, and compose what is shown |
| Fetching a viewer to shape each packet, and again for its turn | 4% | Packets wait unread in the event queue |
| A unit's bytes in memory that mimalloc had last used long ago | 8% | A stack of the blocks just freed (`cli/src/allocator.rs`) |
| Some 30 objects, each missed in its turn | spread | A turn begins by asking for them all |
| Waking 4,000 times a second, 12 µs each | 5% of a core | A busy thread without a camera rests 0.5 ms longer |
| P-384 certificates, the library's default | over 20% while joining | P-256 |
| A second round trip in every handshake | | See below |

With the relay's cheaper keys, which the driver shares, that took it from 1.1 ms or more (the old binary could not keep up beside
the new) to between 0.55 and 0.8 on the Xeon, and from 1.5 to 0.95 on the EPYC. The aim had been a half to a third. What is left is flat: a third
is the kernel on the Xeon and 45% on the EPYC, mostly one trip through the IP stack for each report, and no function has over 6%.

**The handshake.** Native clients sent an X25519 share but also listed the post-quantum group, which rustls's server ranks first
and asked for. Nobody had noticed, because it worked: Keccak in a profile gave it away. They no longer list it, and a test counts
the round trips. So native connections have no post-quantum protection, as was always meant; browsers do.

### Late without being busy

A run is void if 1% of its packets are 5 ms late, which a few stalls of one thread are enough for. But a packet is in its
outbox 6 to 50 ms before it is due, so any thread can send it. Each now looks at one other's outbox for each pass of its own, and sends what
is 1.5 ms overdue. With each of four pinned threads kept off its core for 5 to 20 ms about four times a second, as a busy host would,
p99 fell from 11.0 ms to 1.7. It does not help when the host takes a third of all the cores: those runs were seconds late.

How many threads, for 20,000 on the EPYC: with 16 or 17 they saturate while the shards leave cores idle. With 24 they get in
the shards' way: at 16,000 viewers, shards waited for 3 cores' worth while 6 were idle. So there is
one for each 1,000 viewers, and they ask for a higher priority. On the EPYC that is too few for 16,000, which were void
with 16 threads and not with 24. A late driver does not recover: its viewers doubt their edges,
then dial every relay, and the handshakes take what CPU was left.

### What broke in the relay

Found at a quarter of the size on the Xeon: 5,000 viewers, four relays of one shard.

- **After the death, reports waited 51 ms.** A saturated shard sent all that was due before it read again. Now it sends for 3 ms
  and reads, so lateness falls on bursts, which merge, and not on reports. That moves the queue past the point where gaze lag is
  measured: each burst is planned on a fresher gaze, but leaves no sooner. At first it could also send for as long as it had read, against floods; on the
  EPYC, where reading alone takes half of a shard, each turn then made the next longer, up to 80 ms.
- **Half of all viewers shook hands at once**, those that had lost an edge and those that had lost a standby, just as the
  survivors took on a third more media. A shard now finds 250 standbys a second, or 125 when short of CPU. With the first change, gaze lag went
  from 51 ms to 6, for the reason just given, and the socket stopped overflowing. The price is up to about 8 s without a standby in the largest crowds.
  Spreading the requests at the viewer would have made every small call pay it.
- **Pictures were 309 ms old** at p99 once shards sent fewer and larger bursts, since a full packet takes 37 ms on the thinnest of these
  links. The playout's allowance for that assumed a link of 12 times the base, and now assumes 6. At the usual rates it is 1 ms.

### No gain

- Fat LTO, for the driver: 812 µs against 794.
- Prefetching into the second-level cache, or one packet ahead and not a turn's worth: within 2%.
- Finding a viewer's newest units by sorting its frames. It never showed in a healthy run, and took 13% in an overloaded one, where every report carries them.

### Not tried

- Segmentation offload for reports. It needs runs of one size for one shard, which a thread's traffic does not have, and it would flatter the relay.
- A limit on the first packets of handshakes before they are opened. In a collapse, answering them with Retry took about a fifth of a shard.
