# Where the owner's orders last

## The problem

Who may be in a call is in two places. The *room* has the lock and the end, and relays merge it without waiting for anyone. The *record* has the revocations, and every node keeps
it on disk. Independent tests showed that the room was not rebuilt with the catalog, that the record followed it only when someone asked, and that a node without the catalog heard of no revocation.

## Options

| Option | Outcome |
|---|---|
| Move the lock and the end into the record | Not tried. A guide's order must act at once and without a catalog, so the room would remain, with a second order of events to reconcile |
| Have relays write back the rooms that they remember | Not tried. They remember only calls that they had a part in |
| Keep a copy of what lasts of the room in the record | Chosen. Rooms merge in any order, so the copy needs no new rule, and the records already have a rebuild |

Every relay lists the marks of the rooms that have changed, twice a second, and merges each into its record. It lists the marks and not the rooms, since etcd walks a whole prefix and only
running calls have a mark. A node gives the copies to a new catalog before it reports to the rebuild.

A node that has not been level with the catalog for 500 ms asks three relays, four times a second, for the records that they have taken in since. Its place in each relay's changes is a count.
A record's version would not do, because that follows a wall clock. Ingests have no member list, so relays leave a short one in the catalog.

## Why two records give one answer

Each fact has one master. The room alone decides the lock, the end and the opening, and the record alone the revocations and the keys. The record's copy of the room is only ever merged from it, and an order of the API is confirmed only after that.
The closure is the one field that is written ahead of the room, so that ingests stop first. Every read of the room brings it into line: an end adds it, and a later opening lifts it.
Going through the ways in which a close and an opening can cross showed [two that broke this](bugs/a-close-and-an-opening-crossed.md). A close that was answered with 503 can still leave only the closure, until it is sent again or the call is opened.
