# Storing visits

## The problem

A recording was stored nowhere. Each listing grouped a call's takes anew, by the relays' dates, by when a camera had last been heard, and by the dates of the call's ends.
Independent tests found five ways in which two visits became one, so that deleting either erased both. One needed no fault at all.
An id could change after it had been announced, and five pieces of code decided whether a recording was over.

## Options

| Option | Outcome |
|---|---|
| Mend each input of the grouping: the time of the last frame, a list of last takes in the call's record | Tried first. It left ids free to change, failed three tests, and dropped a spool's backlog whose take had merely expired |
| A record for each visit, beside those of its takes | Not built. Disks and the archive know only takes, so it would have needed its own replication and rebuild |
| A tag in each take's manifest, given once by the catalog | Chosen. It travels as the rank does, and a tombstone with that tag is a deletion of the whole visit |

For an end, the first idea was to mark the call's last take. A guide, a command and the API each end a call by another path, and a take may reach the catalog after the end that it preceded.
So a take notes a number that changes with each end and reopening. Dates can only put a take in doubt, and so split a visit. They cannot join two.

A camera that returns after an expiry was first meant to begin a new take. Its spooled frames carry their take's number, though, and would have had to be encoded again.
It now keeps the number and changes the other half of its key.

## Wrong guesses

- Migrating old takes in the scan of each disk broke the bounds of the load test with 100,000 takes. They are now placed when a listing first meets them.
- A commit that waited for its place during a rebuild was replaced by the next one. Commits now wait only while the catalog is ready.

## Costs

A record grows by about 35 bytes, and tombstones stay in the catalog. A take's first commit reads four more keys in the transaction that it made before, and a listing one.
A take from a spool now waits for that transaction too.
A visit is split if a camera's clock jumps ahead by over five minutes between two takes, or if a take that names no other reaches the catalog only after its call was ended.

`weeks_of_visits_are_listed_kept_and_erased_as_a_plain_model_says` plays 24 seeds of 80 steps on real recorders.

Sending the new fields in every manifest added about 80 bytes a second on each link. That was enough to move three seeded simulations of throttled homes across their limit of 2 s, in both directions.
Cameras now send a span only after a stall, and holders learn a visit only from the catalog. Those simulations have little margin.
