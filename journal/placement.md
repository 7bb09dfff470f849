# Placement: the camera decides, and relays only pass it on

**Problem.** A call needs two homes that every client finds, within a second, from member lists that differ and that name
dead relays. A static list always does, and etcd's does for seconds. Two clients must never stay on different homes.

**Options.**

1. *Everyone takes the first two living members of the ranking.* No state, but "living" is an opinion. A relay that is
   added or comes back changes the answer for a call that is running.
2. *A record in etcd.* Agreed, but calls must start and fail over with etcd down.
3. *The camera writes the record, with an epoch, and every link passes on the newest.* There is one writer, so there is
   nothing to agree on. The ranking only says where to ask.

The first two were ruled out on paper. The third made the relay one piece of code. Every relay with any part in a call
runs the same call router, and whether it is a home, an edge, a directory or a way in follows from the record and from who is
watching there. `router/upkeep.rs` works that out afresh ten times a second, so it has no failure handlers to get wrong.

**Links are for one call.** Standing links between all relays would be a million at 1,000 relays. A small call has about
four, and `a_call_among_a_thousand_relays_touches_only_a_few` counts them. The price is two handshakes between relays
when a viewer enters by one that does not know the call.

**The way in asks for the viewer.** Sending it on to a home, and from there to an edge, costs three connections of two or
three round trips each. At 150 ms that alone breaks the join limit. So the entry relay asks the ingest, and the viewer
gets edge and standby in one answer and dials both. An assignment to a relay that has just died is then only a failover.

**Shards talk by messages, even to themselves.** Viewers never touch the router's cache: each shard has its own index of the
same units. That is a second insertion for a small call, and in return a call on 32 shards needs no other code.

**What went wrong.**

- *Both homes gave assignments,* and neither saw the other's until they were taken. With 360 viewers arriving at one moment,
  six shards got 48, 32, 52, 92, 40 and 96. Now the second defers to the ingest for 140 ms, and all are within 15 of 60.
- *The record first held addresses.* A camera could then have made a relay dial a stranger, with the relays' token.
- *A home cut off from other relays, but not from the camera,* stayed a home for ever: no tiles beyond it, and no saving.
  Relays cannot tell which of them is cut off. The camera can, so a home now tells it when it is alone.
- *A replaced home that is cut off never hears so,* and went on assigning newcomers to itself. Only a home that has the
  camera's connection admits now. For a viewer that is already there, it names a listed relay although it cannot reach
  it: that is the viewer's one way out.
- *Standbys were drawn evenly.* In a rolling restart of 16 relays with 2,000 viewers, those restarted last piled up 460
  against a mean of 125. Drawing the lighter more often leaves at most 368, now on those restarted first. A model of
  the draw gives 330 to 420 for every weighting tried, since a standby is chosen long before it is used. Getting nearer
  the mean needs viewers to move a second time: see [load-balancing.md](load-balancing.md).
