# An order waits for a take's hosts

**The problem.** [The earlier rule](silence-confirms-nothing.md#orders) confirmed an order for a call without a known camera while at most one relay was silent. It was wrong in both directions.
A relay that was cut off alone in mid-call was that one relay, so a lock was confirmed and did not hold. And any two dead relays made every idle call's orders fail, which in a fleet is always.
Both came from counting silent relays without knowing whether they had anything to do with the call.

## What cannot be had

If some set of relays may begin a call without the catalog, an order cannot be confirmed while that set is silent: the set may be cut off with a camera. So the two abilities trade against each other, and the only choice is which sets those are.

| Who may begin without the catalog | Orders of idle calls fail while | Why not, or why |
|---|---|---|
| Nobody | Never | An outage of etcd would stop every new call |
| Any two relays, as before | Any two are down | That is a fleet's usual state |
| Any three | Any three are down | It only moves the limit |
| Most relays of a region | Most of a region is down | In a large region each new call would dial hundreds |
| **Most of the call's five witnesses in a region** | Three of those five are down | Chosen. Zones take turns among the five, so any two relays or one zone of three may be down |

**The cost.** While etcd is out of reach *and* most of a call's witnesses are, a new call has no viewers. Two relays used to be enough. It is still recorded, and a running call goes on.

## The rule

A home names the take's *hosts*: the homes, and the three relays that the camera would turn to. No relay shows the take to viewers until it or both homes are *cleared*: by the catalog, by most witnesses, or by a host that is cleared.
The last is what lets one relay of three carry on when the other two take etcd with them.

The catalog's key for the hosts and the room are compared in one transaction, so of an order and a take at least one finds the other. A witness that sees a host fall silent stays until the catalog has the hosts.
An order that the camera has not acknowledged waits for the hosts of an unfinished take, and for enough witnesses. The key goes when the take is finished, or when its camera has gone and no host has fallen silent.

A take costs one more write and one deletion. In the simulator a call's first picture comes in the same millisecond with the catalog as without it.

**Wrong guesses.**

- Recording only the homes is not enough. The camera can move to a third relay that is cut off, and that relay must be allowed to go on.
- Keeping only newcomers out of an uncleared take, as before, left an end unheeded by viewers who were already waiting there. The gate is now on the frames.
- A witness that stayed for the catalog kept the call's lock alive for as long as the outage. Its run now ends after ten minutes as any other does.
- Counting a witness as soon as it was heard did not show that it knew of the take. It now sends the hosts back.
- We kept the old rule that a home which has just heard the camera confirms an order. [Random trials](control-crate.md#the-trials) broke that in 8 runs of 500: in the first half second of a partition the camera has moved on without the order.
  A camera now acknowledges its ticket by a pong, and an end by hanging up.
- An ingest wrote its own take's hosts over any other's. One whose camera had died thus erased those of the next take, in one trial of 1,000. A later take now keeps its place.
- One cleared home is not enough to serve a take. A camera that finds only one other relay goes on naming the home that it has lost.

**What is left.** Witnesses that restart are the subject of [the next section](#witnesses-with-disks).
An edge that has just been cut off can still show the last pictures that it had before the order. The trials first counted those too, but no rule can recall them.
A camera that dies together with a host still leaves orders pending until that relay is back or given up, since the two may be cut off together.

## Witnesses with disks

A witness that had restarted could not tell a take that it had forgotten from none. We had found no rule for that, since each of two remedies fails alone. Together they hold.

| Option | Why not alone |
|---|---|
| A restarted witness counts only once every relay has been back | One dead relay holds up all orders after a rolling restart |
| It keeps the hosts on its disk | An empty disk brings the case back, and so do new relays that displace the witnesses |
| **It keeps them on its disk, and one with a new disk counts only once every relay that was down at its start has been back** | Chosen |

- A witness's word counts only once its disk has synced the hosts. It writes them if they are still not cleared after 100 ms, so no disk is written while the catalog answers. Its router then stays, over restarts too, until it has seen them stored.
- A new disk counts as silent only while the relay that takes the order knows of some relay that is absent. Otherwise each new cluster would have begun with pending orders.
- A camera's acknowledgement confirms nothing while a later take is known whose hosts are silent.

We first meant to write the hosts when a host falls silent, as the witness then stays for the catalog. But a witness that is no host has no link on which to notice that, and one that dies with the partition has no time to.

**The cost.** While the catalog is out of reach, a new take's first picture also waits for most witnesses' disks, about 0.2 to 0.5 s. If most of a call's witnesses have been given new disks while a dead relay has not been given up, its orders stay pending while it has no camera. Otherwise the first picture waits for the catalog, where three linked witnesses could be quicker.

**What is left.**

- Most witnesses are relays that [start for the first time](#heartbeats-as-proof), in the three seconds before the catalog notices that a host is away.
- Two cameras film one call on the two sides of a partition, and the one on the order's side has the later take, or nobody there knows of the other. That looks like a camera which has restarted after its relays died, whose orders must not wait.

## Heartbeats as proof

A new disk took the catalog's word of who was down, after three rounds if it had seen an outage. [It did not always see one](bugs/an-order-overlooked-a-take-after-its-witnesses-restarted.md#what-the-fix-broke), and the catalog misses a relay only after 3 s in any case.

| Option | Why not |
|---|---|
| The start passes on that it has waited, and three rounds follow | It leaves the 3 s open, and a catalog that returns just before the start. It also guesses how long the auditor takes |
| Every new disk waits for another heartbeat of each running relay | All disks of a new cluster are new. A relay that died in its first second would hold up the orders of every call without a camera |
| **That, but for a relay's first start beside a catalog that answers** | Chosen. The catalog says whether it has had a disk of that relay |

None of the others was built. We had thought that heartbeats were of no use since they have no dates, but their revisions show which came after the disk's first reading.
The auditor rewrites the heartbeat of a relay that it has marked as down, so the roster is read after the heartbeats.

**The cost.** Such a disk is new for about a second longer, and lists the heartbeats four times a second meanwhile. A relay that dies in that second counts as down since the disk's start.

## Clocks that stood still

We had [taken this for incurable](what-access-cannot-know.md): a relay that brings an old lock looked like one that was cut off with the guide. But that one has kept time, and since dates are [the cluster's median](one-wall-clock.md) the difference shows.

- A relay dates what it remembers or saves by the cluster's clock, and judges its age by that when the call is next used.
- A running relay's clock for the call is ten minutes or more behind both the later call's and the date. The others refuse its link, and it ends its own run. If its take stays live, it was the date that jumped, and the run goes on.

Having the others void the old decisions was rejected: one isolated relay with a fast clock would then unlock a live call.
The price is that a guide's lock is lost if most clocks are put forward by ten minutes while the call has no camera and the catalog is out of reach. A restart had that effect already.

## An old copy of the catalog

The API read a room from the catalog alone, in the second before any relay had noticed that its files had been put back. Requests now wait until the relays have checked each new term of the store, as reads of recordings do.
Each node also merges what it has read of a room in the last ten minutes into its answers, and gives that back before the rebuild counts as whole. That covers a guide's lock, which no record keeps.
Every relay reads a changed room within half a second. A guide's order from the last half second before the store stopped is shown once the call's ingest has written it again, within 20 s.
