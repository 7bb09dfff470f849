# A seat has one admission

## The problem

Five finds sent a viewer what came before it was let in: frames and snapshots after a second lock, the last visit's pictures, its notes, and held speech. A sixth took messages away from a viewer who had never left.
Feeds, snapshots, posts and the API each inferred a seat's first moment from the decision that stood, and each allowed everything if none did. Voices had no test at all.

## The options

| Option | Outcome |
|---|---|
| Go by the last unlocking, even if it no longer stands | Mends the second lock alone. Everyone who stayed through a lock would lose their messages at a reload for the rest of the run. Only four decisions on the lock are kept, so two more locks, each read by two relays, would forget the unlocking again |
| Go by the newest threshold | It follows the admission of any seat, so letting one person in would hide the past from all others |
| Infer it from the seats that each lock named | Needs every lock of the run, with up to a megabyte of seats each |
| Keep it in the homes' ledger | That is soft state, and the API cannot ask it |
| **Record it in the ticket** | Chosen. It is two numbers, and every relay and the API already read the ticket |

None of the others was built.

## How it works

An `Admission` has the seat's first moment, and the last decision on entry that the seat was in the call for. The second is needed since a viewer may show any ticket that it has ever had.
Whoever comes with a ticket from before an unlocking, or from before a ruling that let it in, begins anew there. A seat that stays connected keeps its first moment, unless its relay hears of a lock that did not name it together with the unlocking.
The last unlocking is kept beside the lock that replaced it: in the decisions, in the catalog and in tickets.

Each connection that is in the call has a `Window`, made of that admission. Having one is what being in the call means, so no outlet can reach a viewer without it.
It has no frames and no notes until a take has been live on that connection.

## Wrong guesses

- An unlocking that a later lock of the same guide has replaced counts as *void*, like one that a paused relay read late. So "the last valid unlocking" would have missed exactly the case that was found.
- Closing the window only for guides who came before the camera is not enough. Such a guide's ticket names an unfinished take, and on its next connection it is no longer early.
- Announcing each deleted recording to the relays looked necessary, and is not: only the live take's notes are sent.

## What it costs

A ticket grows by about 45 bytes, and by about 40 more in a call that has been unlocked and locked again. A viewer who is away at the moment of an unlocking loses earlier messages, although the lock had named it.
Someone who came in by an unlocking waits for chains from after the newest threshold on each new connection, now also after a second lock.

## How it is checked

`relay/tests/cluster/admission_trials.rs` locks, unlocks, removes, admits, replaces links and cuts a relay off at random, while viewers return by any ticket that they have had.
It checks every unit, snapshot, voice, message and note that they are sent against the times when an order kept them out.
