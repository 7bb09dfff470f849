# A prompt home

## The problem

A home is one thread. It handled every relay's handshake, seats and requests as it read them, and answered its camera only once it had read all that was waiting.
A camera leaves an ingest whose answer is 30 ms late, and the successor has the same work and more. At a zone's death [under 100,000 viewers](an-event-of-100000.md#a-home-that-is-swamped) the camera changed homes four times in a second.

**That is mended in part.** In one run of 100,000 the camera changed only the homes that had died. A second run, on slower machines, [collapsed in the rush of joins](#the-second-run-collapsed), as an earlier one had.

## On one machine

`cargo bench --bench swamp` has a real camera and real homes on sockets, among scripted relays on real connections. They link, ask for blocks as in a rush, and lose the ingest's zone. It serves no viewers.
With 270 relays that dial a new home 2 ms apart, or all at once, the earlier code collapsed on a busy machine: the camera changed homes 13 to 49 times in each part of the story.

These are single runs of release builds on eight cores of an EPYC VM, at a time when its host took little. Each cell is the delay of the base at a home's child after the zone's death: at p99, and at most.

| Milliseconds | Dials 2 ms apart, 30,000 changes of seats a second | All dial at once, 100,000 a second |
|---|---|---|
| Before (9e5042f1) | 31; 40 | 50; 54 |
| No padding | 12; 24 | 37; 41 |
| Deferral, with its first constants | 26; 34 | 24; 46 |
| Both | 9; 13 | 21; 26 |

In all other rounds the host took much of the machine, and by turns. Of nine runs each with 270 relays, the camera then made needless changes in six before, seven without padding, five with deferral, and four with both.
With 540 relays that all dial at once, every version collapsed every time. So these figures show a direction, and no more.

## Padding

The fast path hands quinn the frames that are quinn's business, and padded each such packet to the size of the real one. quinn reads every byte of padding as a frame, so a probe for jumbo frames cost it 9,000.
That size is needed only for a packet from a new address, to which quinn sends at most three times what has come. Others now have no padding, and the fast path skips the real packet's by the block.

## Deferral

| Design | Why, or why not |
|---|---|
| A thread of its own for the camera and the trees | One link carries a tree's media and the seats, and a router's state serves both. It would take two connections for each link, and a router in two halves. Not built |
| A second socket on the same port, chosen by the kernel | It would keep the camera's packets from a full buffer, but only on Linux, and they would still wait for the thread. Not built |
| Packets of other relays wait unread, in a queue of their own | Reading would cost least. But their acknowledgements would wait too, and so bring retransmissions. Not built, and the next thing to try |
| **Packets are read at once, and their messages wait in QUIC's stream** | Nothing is copied or lost, the stream's window holds the sender back, and no port changes |

Once a tick has read for 4 ms, a *crowded* shard leaves other relays' first packets, and the messages of links that pull nothing, until it has sent its media. It then takes them in turns, for 4 ms or twice as long as the rest of the tick took.
The camera, parents, children and viewers are never deferred. The camera's own rules are unchanged, so it leaves a dead or slow home as soon as before. The simulator's cores defer by the same settings.

**Only a relay with over 24 links for one call is crowded.** At first every shard deferred, and two of the simulator's trials of recovery from an overload failed, with 4 and 26 viewers still frozen.
Among many small calls a new link is nearly always a trunk, for which viewers wait. That first model also let heartbeats wait behind handshakes, which may have been part of it.

## Two new homes

Relays dialled a new home 8 ms apart, so if both homes were new the last of 270 had no picture for 1.9 s. They now dial 4 ms apart, and the two homes in opposite orders, which makes that 0.4 s by calculation.
Among 150 scripted relays, all had a path from a new home 0.7 s after both had died, of which the camera took 0.3.

## The questions for many machines

One machine can swamp a home with scripted relays, but cannot serve 100,000 viewers or carry the trees of 270 real relays.
So: when a zone dies under 100,000 real viewers, do the homes now stay prompt, and does the camera keep them? The homes' own counts of how long packets waited answer that, even if the load drivers are late.

In a rehearsal with 20,000 viewers on 90 relays the camera changed only the homes that had died, and no packet waited at a home for 30 ms after either death.
With 100,000 it did the same, though [packets waited for up to 100 ms](where-the-time-goes.md#how-long-packets-waited-at-the-homes) for a second. Both had the first constants: 2 ms, and half as long as the rest of the tick.

### The first seconds of a rush

That run left a second question. Joins were slow in its first 4 s, while both homes were fully busy: is that the price of deferring requests? It takes 270 relays and the same rate of joins, but only for 5 s, with deferral and without on the same machines.

These six runs of 25,000 viewers were made in turn on one cluster, whose relays had two cores, or four if the call ranks them best. All were void, and the host took about a core from one of the likely homes.

| Run | Deferral | Join, ms: median; p99 | No picture after 12 s | Changes of homes | Freezes |
|---|---|---|---|---|---|
| 1 | None | 988; 6,317 | 13 | 19 | 77,686 |
| 6 | | 563; 1,105 | 0 | 9 | 136 |
| 2 | 2 ms, or half of the rest | 2,805; 11,220 | 3,985 | 15 | 19,433 |
| 4 | | 1,886; 7,463 | 85 | 3 | 599 |
| 3 | **4 ms, or twice the rest** | 563; 1,192 | 0 | 6 | 56 |
| 5 | | 503; 816 | 0 | 0 | 0 |

**So the first constants were worse for joins than no deferral.** The likely reason is that a request which is answered late is asked again, and a late block is thrown away. The last row became the default.
The first two runs were the worst, so the order may have mattered too.

### The second run collapsed

The answer changed two constants, so the first question had to be asked again with those, on a new cluster of the same size.

**The call collapsed in its first seconds, before any fault, and never came back.** The camera changed homes 51 times, under 0.01% of turns were in time, and 5,433 viewers were never admitted. Viewers froze 1.6 million times. No saved frame was lost.

These machines were far slower. The median relay's host took 0.57 of its four cores, against 0.15, and 82 relays lost over a core, against 17. Two of the first homes lost 0.6 and 1.0 to 1.7.
A second into the run, half of the packets waited for over 100 ms at one of them. Homes' sockets dropped thousands of packets a second, and their successors fared the same, even those on good machines. Homes that were late for long drained by themselves, which moved the camera again.

**We cannot say whether the constants or the machines made the difference.** The only comparison on equal machines favours the new constants, so they stay. Against them, the time for what is deferred has no upper limit: a tick that has read for 300 ms may go on for 600 more.

## What is left

The second and third points have [since been worked on](a-collapse-that-cannot-last.md).

1. **Reading is not free.** A home still decrypts and acknowledges all that 270 relays send, and sends each the base until that has found its parent. A home that cannot keep up with that is swamped as before.
2. **Nothing paces the start of a call.** Relays spare the homes only once the ingest has told them that the call is large, and by then all have dialled.
3. **The camera replaces a swamped home,** although any successor gets the same work and more. It would do better to stay, if it could tell that home from a dead one.
4. **A home's thread serves viewers too,** and takes over its share of a dead zone's at the worst moment.

| Wrong guess | What was seen |
|---|---|
| The less time that requests get, the better for the call | They came back as more requests |
| A zone's death is a home's hardest moment | The first seconds of a rush were harder, in both runs of 100,000 |
| What suits a large call's home suits every relay | Small calls recovered worse from an overload |
