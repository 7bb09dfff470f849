# Talking back: soft state through both homes

**Problem.** A site walk-through is a conversation, and the call was a broadcast. Voice, pointers and a list of participants had to
survive any relay's death, cost nothing in a call that does not use them, and not grow with a tour's audience.

**Choice.** They take the path that the base takes, in reverse and then forward: up to both homes, and from each down to every relay
that pulls the call. Nothing is agreed and nothing is handed over, so there is no failover of their own to get wrong.

| Question | Chosen | Not built, and why |
|---|---|---|
| Mix or forward voices? | Forward up to four | Mixing needs a codec in the relay, a mix for each speaker who must not hear themselves, and a mixer that can die |
| Loss | Each packet carries the one before (RFC 2198), and the speaker sends to both its relays | Opus's own in-band redundancy cannot be asked of a WebCodecs decoder. A retransmission takes longer than the 60 ms buffer. At 5% random loss, 0.25% of packets stay lost, by arithmetic |
| Who has the floor? | Each relay, first come first served | One arbiter would be exact, and a single point of failure. With more than four talking at once, two relays can pick differently |
| The list | Each shard describes its viewers twice a second; homes add the parts; others take the union of two homes | Join and leave events need a resynchronisation after every failure. Here a viewer is listed by its standby too, so a death loses nobody even for a moment |
| Mute and removal | A last-writer-wins register for each participant, which every relay repeats upward | Storing them in etcd would make a call wait for it |
| Look here | The player animates the turn, and sets the hint that a fling sets | A relay-side prefetch would be a second mechanism beside the planner's, and would send tiles to those who look away |
| The guide's failover | It polls its edge every 80 ms and swaps on silence | Taking the base only for its heartbeat costs 0.2 to 1 Mbit/s of the site's link |

None of the losing options was built, so this entry has no measured comparison.

**What was checked.** `crates/relay/tests/cluster/room.rs` kills each of three relays under two speakers: nobody's voice is gone for
400 ms, and no list ever lacks or repeats a name. `web/test/browser/room.test.ts` hears a tone from one Chromium window in another
across two deaths. `make measure-voice`, on a busy 32-core AMD EPYC, gave 190 ms from mouth to ear (most 205), and 195 with 5% loss on every hop, which
left no silence in 20 s. A relay's death cost the speaker 30 ms and the listener nothing. The guide's page took 155 kbit/s up and 174 down while it talked and
heard three, and 222 down when it heard four. Of those 190 ms, 20 are the packet and 60 the buffer; 50 was no quicker and concealed less.

In `sim`, 97.9, 98.3 and 99.2% of `look-here`'s storm turns were sharp in time on seeds 81 to 83, where the aim is 99%. Most late turns in that
scenario are on links that have just fallen. `tour-voices`, cut to 2,500 viewers, broke no promise, and no voice was gone for over 320 ms.

**A trap, seen before it was built.** That a home could skip forwarding what came from the other home. It then drops the edge's own copy as a duplicate,
and sends nothing down: one home's death would cut voices until the other noticed.

**Recording voices.** Homes pass them to the camera, which appends them to its next unit of sound. They are then saved, replicated and archived
with that frame, and the recorder needs no second kind of track. The price is that nothing is recorded while the camera is cut off.

**A snapshot** takes its chains from the edge's cache at once. An edge that has just taken over has only the base, and such pictures were saved as if they were
sharp. One without tiles is now asked for again.

**Keeping someone out.** A shared link names nobody, so a removal cannot follow its bearer into another window. Hence the lock, and a link that can be replaced.

**Left.** Voices' egress is not reserved at admission: four are 240 kbit/s for each viewer.
