# Distributing a tour by two trees

## The problem

Every edge pulled a call from its homes. One shard of the ingest therefore sent all copies, and at 8K it was full at about 86 edges. With 36 relays in three regions, about 24 copies of a tour left the camera's region.

## The options

Only the last was built. The others were dropped on paper.

| Design | Why not |
|---|---|
| Each relay computes its parents from the member list | A call on five edges among 1,000 relays would pass through relays that have no viewers of it, unless all agree on the call's size |
| A computed heap, in which a relay descends until a parent has room | The first few relays that overflow a parent each bring in a forwarder of their own: up to 30% more copies |
| The ingest plans the tree | Every repair waits for one relay, which may be in the zone that has died |
| **A full parent refers a child to another child** | |

With referrals a parent knows its own load exactly, only relays that need the call take part, and a small call is the case in which nobody is referred. [The protocol](../docs/dev/protocol.md#between-relays) has the rules.

**One rule keeps the paths apart: a relay forwards only in its parent's zone, and in one tree.** The homes are in different zones, so their trees are too. In another region the first relay of each tree sets its zone, and the second home's gives way if both are the same.
Colouring all zones in advance would let every relay forward. But the colours must survive each swap of the homes, which needs more state from the camera.
So only a third of the relays can forward in each tree, which is enough for three children or more. If a parent has no child in its own zone, it keeps them all.

**Many zones.** With a zone for each rack, that made a tour a star again. So in a region of more than four zones, each zone draws one of the two homes by rendezvous hashing, and its relays forward in that home's tree.
A swap of the homes changes no draw, so the camera needs no more state. A new home takes about a third of the other tree's zones, whose children are served until they have other parents.
We first let one relay of each zone choose a tree for itself, which moves nothing when a home is replaced (the commit "Let one relay of each zone forward a call where zones are many"). With 90 relays in racks of three, the forwarders ran out, and one was left with 24 children.
With the draw none has more than eight, among 20 to 120 relays in 6 to 100 zones. Fewer zones keep the old rule, since the third zone is where the next home will be.

**A tree is dropped whole when its home is replaced.** The new home is nearly always in the third zone, so none of the old forwarders could stay. The other tree carries the call meanwhile.

**A relay without viewers pulls only in the tree in which it forwards.** Otherwise two relays that are each other's children would keep each other in the call for ever.

## Control traffic

Admission needs one ledger that sees both of a viewer's relays, so each relay stays linked with both homes. With the trees alone, 200 real relays and a light call, the ingest's shard was 17% busy and the busiest forwarders 5.5%.
We had guessed that heartbeats would cost 4%, mostly for JSON. The profile was flat: wake-ups, system calls and QUIC's streams.

Carrying those links through the tree in batches would have made a home lose sight of a whole branch whenever a forwarder died. Instead the links fall quiet, and the tree shows who lives.
In a simulation of that tour the ingest still handled 540 messages a second afterwards, nearly all on the 64 links that it had dialled itself to find edges. It no longer dials relays that report to it anyway. A test holds every shard among 200 relays under 200 messages a second, if no viewer comes or goes.

What still grows at a home: one idle connection for each relay, and its handshake when the home is new; a message for each relay with each decision; and the ledger of seats, whose work follows the joins and whose memory the audience.
While a call has no camera there are no trees, and every relay with waiting viewers exchanges heartbeats with the call's best four.

## Real relays

Release builds of d9e95959 and of the trees alternated on an idle 32-core EPYC VM. There were 200 relays of one shard in three zones on 16 of the cores, 240 viewers, and a call of 32 tiles at 8 Mbit/s. Admission was set to take an edge for each viewer.

| | Before | With the trees |
|---|---|---|
| Relays with viewers | 152, 150, 151 | 176, 174, 176 |
| The ingest's shard, % of a core | 63.7, 59.4, 62.4 | 12.1, 12.6, 12.8 |
| The next busiest | 30.5, 27.4, 30.4 | 10.5, 10.8, 11.0 |
| The median | 3.9, 3.6, 4.0 | 4.0, 3.9, 3.9 |
| Turns sharp in 150 ms, % | 99.0, 99.0, 99.2 | 99.6, 99.4, 99.8 |
| Longest freeze, ms | 76, 82, 88 | 87, 98, 71 |
| 36 relays in three regions: what leaves the camera's, over what one far edge is sent | 18.6, 24.2, 25.3 | 2.09, 2.02, 2.55 |

At the full 60 Mbit/s, with 39 edges and a dev build, the ingest's shard was 24% busy, before links were quiet. That run was void.

With 36 real relays in three regions, 16 of them forwarders, one forwarder was killed, another paused for 2 s, and then a third lost with its zone. The longest freeze among 432 viewers was 127 ms, in the one run.

## Random trials

Seeds from 16000000000 strike forwarders. A first version gave each relay a few greedy viewers, to be cheap. All 100 trials passed, but they had only 4 to 10 edges and hardly any depth.
With about 50 viewers for each relay, 48 trials struck 162 relays and none froze a viewer. Nine had gaps of over 300 ms, which were not traced.

## The room

Each relay's part of the room is summed on its way up, and signals spread along every link of both trees. Sending them only up and then down would be cheaper, but a copy that came down one tree first would stop the one going up the other, as a duplicate.

`tree_rooms.rs` tries this on 150 relays in three regions, with 100,000 scripted viewers, 10 ms for each hop, and the guide as deep in the trees as anyone. Its work takes no time.

| At 100,000 | Within, ms |
|---|---|
| Everyone has each packet of voice and each "look here", while the guide's parent dies | 80 |
| Everyone knows of a lock | 100 |
| The guide sees it confirmed | 600 |
| 50,000 raised hands fill the guide's list | 1,000 |
| The heat map counts everyone, after the last has joined | 1,800 |

Those figures are from when its viewers acknowledged nothing. Their links then seemed thin, and the test had been eased for that: voices of 4 bytes, a guide without video, and the lock before the hands.
They now acknowledge, and all three are undone. With 1,000 viewers it passes, and with 2,000 who share three relays.
**With 100,000 it fails:** some listeners miss the first packet of the voice, and only that. With the viewers of just three of those relays, 15 of 2,000 did, all at one relay.
They take no bundles, so a voice may use only 12% of what their links are thought to carry, and a first packet counts as a whole voice. That is the likely cause, and was not traced.

A guide's relay used to ask both homes for all seats each second. At 100,000 scattered seats that took each home 6 ms or more, so the interval now grows by a second for each 20,000 viewers. A lock still asks at once.
The list of participants shows at most 64, and does not say how many more hands are up.

## What remains

- A forwarder that loses many packets, but not all, is not left. Its branch has the base from the other tree, and late tiles.
- A parent is chosen by the size of its branch, not by its load.
- A branch does not move up when relays above it leave.
