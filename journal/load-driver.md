# The load driver: parties keep the link's time, not the wall's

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

**Where its time goes.** At 4,000 viewers of tour-light, before datagrams had their own lane past quinn, by `perf`: QUIC
33%, the viewer's own logic 23%, system calls 19%, the history 8%. No one function had over 6%, which is the look of cache misses.

**What failed.**

- *Pinning* each driver thread to a core and the relays to the rest. Under overload it was worse both times that it was tried
  (3.2 s late at p99 against 1.2, and 945 ms against 209), and it would make two benches on one machine collide. Removed.
- *Tuning on the shared machine.* One binary cost 1.0 to 1.3 ms of CPU for each viewer and second from one run to the next, more
  than any change that was tried. Slabs for packets in flight (since replaced), longer turns and a quicker checksum were kept on the profile's word alone.
- *The guess that tour-light was only a matter of a lean driver.* The
  relays ran out of CPU at the same size. [lean-driver.md](lean-driver.md) goes on from here.

**Several machines.** Drivers meet over TCP, take every n-th party each, and set their clocks by the quickest of twelve
exchanges with the leader, before and after the run. Half that round trip plus the drift bounds the error, and is printed.
It touches only what spans two drivers: a frame's age, and how tight a storm is. Merging files afterwards would have
needed no protocol, but would have left the clocks to the operator and unchecked.
