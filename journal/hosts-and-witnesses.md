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

**What is left.** Three cases need a take that began without the catalog, and whose hosts have never reached it since.
All its witnesses on the other side restart before they reach the catalog either; or relays are added during the partition and displace witnesses; or the camera of another take acknowledges the order on this side.
We found no rule that fails aloud there. A witness that has restarted cannot tell a take that it has forgotten from none. If it had to hear every relay before it counted again, one dead relay would hold up all orders after a rolling restart. If it kept the hosts on a disk, an empty disk would bring the case back.
An edge that has just been cut off can still show the last pictures that it had before the order. The trials first counted those too, but no rule can recall them.
A camera that dies together with a host still leaves orders pending until that relay is back or given up, since the two may be cut off together.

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
