# Silence confirms nothing

**The problem.** Four wrong admissions had one cause: something that did not answer was taken to have said yes.

| Silent | Taken to mean | Now |
|---|---|---|
| [Two relays that etcd had lost](bugs/an-order-was-confirmed-without-the-cameras-region.md) | They have no call, so the order holds | The order is pending while two are silent |
| The folders and the catalog, after a restart | A ticket's outline of a large lock names its seats, gaps included | A ticket names only seats that the lock does: its bearer's, and the 16 longest ranges |
| The catalog, as a take begins | [The camera's clock](bugs/a-fast-clock-outlasted-a-close.md) says whether it began before an opening | No take gets a ticket until it is tied to an opening, by the catalog or after 0.5 s by the cluster's date |
| [All who remember SRT handshakes](bugs/an-srt-handshake-was-repeated-without-the-catalog.md) | The handshake is new | The stream is only spooled until one answers |

## Orders

This rule has been [replaced](hosts-and-witnesses.md), for what was left and for its cost.

An order is confirmed when the catalog has it, and also one of these holds.

1. A home that hears the camera has it, or has put that camera out.
2. The take is unfinished, and both homes have it.
3. No take is under way as far as anyone says, and at most one relay is silent.

The third rests on a relay that is alone beginning no call: it takes and records the camera, but admits nobody until it has heard the catalog or another relay.
The relay that has the order asks up to 16 others, first those that etcd has lost. Any more that are lost count as silent, and so do those that the member list has forgotten and the catalog's roster still has.

| Option | Why not |
|---|---|
| Wait only for a region that is wholly lost, as before | It misses two homes that are cut off within a region |
| A lease from the catalog on admitting | An outage of etcd would stop live calls |
| Wait for every silent relay | One dead relay would fail the orders of all idle calls |
| Have each take's start written to the catalog | It costs a write for every call, and still misses a call that begins beyond the partition |
| Have a lone relay stop admitting to a running call too | Two of three machines take etcd with them, and the survivor must go on |

**The cost.** While two relays are down, orders for calls without a camera act and are answered with 503. With etcd and every other relay down, a new call has no viewers.

**Wrong guesses.**

- We first cleared a relay of being alone once it had ever heard of the call. But a viewer who waits for the camera keeps that router alive, so a call could still begin after the partition. It now counts from the start of the call.
- We first let an end pass with one home informed and at most one relay silent, as it had. That confirmed an end while the other home went on with the camera, and answers from relays that were no homes counted as theirs.
- A relay that left etcd while it drained was taken to have finished. It now says so in its last record.

**What is left.** A home that is cut off alone in mid-call, with its camera and viewers, is waited for only while some other relay remembers the take.

## Takes

Clusters without keys had been left out of the tie, because its further ticket had shifted simulated runs into freezes. Holding the first ticket back until the tie needs no further one, and all 60 tests of `crates/lab/tests/freezes.rs` passed.
Refusing every untied take after an opening was rejected: after an outage of etcd, last week's opening would have ended today's visit.

## No relay is without a catalog

The router had a second way to store, confirm, open and tie, by folders and links. Its two wrong answers went with it. Of the relay's 401 simulated tests, most had run without a catalog, and 384 passed with one as they were.
The others cut a guide off from the homes, and the catalog carried its order across. Their partitions now include the catalog.
