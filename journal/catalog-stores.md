# The stores under the catalog

## The problem

[The catalog](catalog.md) needs a linearizable store. A cluster has etcd. `serve`, `demo` and `up` must need no new step, and relays
that are started by hand on one machine only one more flag. The simulator needs a store that it can delay and lose.

## The interface

| Option | Verdict |
|---|---|
| Get, list and compare-and-swap as separate calls | A relay commits many takes at once, and one conflict would fail all of them |
| etcd's whole API, with leases and watches | Both would have to be written twice more, for the embedded store and the simulator. Heartbeats and polling do the same work |
| **One request: a nested transaction, with etcd's limits and order of evaluation** | Chosen. One evaluator of 110 lines serves the simulator and the embedded store |

Every store enforces etcd's limits, so a transaction that is too large fails in the simulator and not first on a cluster. A test sends 300 random
transactions to etcd 3.4.23, to the embedded store and to the model, and requires the same answers and revisions. It passed at its first run.
Two details had to be copied for that: all comparisons are made before any write, and a nested list gets only what its parents leave of the 128 operations.

## One machine

The database is redb, with one sync for all transactions that came during the last.

| Who opens the file | Verdict |
|---|---|
| Every relay, under a file lock | A paused relay would hold the lock against the others. Not built |
| Whichever relay gets there first, and serves the rest | A pause of that one relay would stop all confirmations. Not built |
| A daemon that the operator starts | That is a new step, and not one flag. Not built |
| **The supervisor, or else a process that the first relay starts** | Chosen. It is in its own process group, any relay starts it again, and it ends a second after its last user |

The socket is reached through `/proc/self/fd`, because its path may have only 107 bytes, and temporary folders are often longer.

A relay with recordings and no catalog refuses to start. A private catalog for a lone relay was considered, and rejected: a relay that was taken
out of a cluster would then pass its own part of a take for the whole.

## Timeouts with etcd

A write that a follower has passed to a dead leader is not answered for several seconds, and saving may pause for only two. A fixed short timeout would
never get an answer from an etcd that is merely slow. So the timeout follows the latency, from 0.5 to 3 s, and after any failure the relay asks all members
for a linearizable read and keeps the first that answers. The client repeats nothing itself, since only the catalog knows which writes are safe to repeat.

Relays compact etcd every 30 s, electing one of them for each round by a compare-and-swap. Leaving that to etcd's own setting would let a default installation fill up and stop.

## What it removed

The member list no longer bears on reads. So its roll, the disks' stamps, and the marks for lost and departed relays went, and a member
that etcd lacks is simply forgotten after ten minutes. One rule had to stay: the last known list names every member as working, or relays that
drained together would not work with each other after a start without etcd.

## Ports for child processes

A test failed once because a restarted relay found its UDP port taken. The kernel had chosen that port, and so gave it to another socket while the relay was down.
Holding the port open does not work for UDP, since the holder would get packets. A network namespace for each test would leave the race with the test's own sockets, and
in `serve` and `up`. Supervisors and tests now choose ports below the kernel's range, and lock each by binding a second one.
