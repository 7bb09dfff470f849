# Relays added under used numbers passed for lost disks

Reports: none; found by a tester of [the fix for homes that joined beyond a cut](homes-that-joined-beyond-a-cut-lost-their-disks-unseen.md), on real processes. **Still open**, and caused by that fix.

**How it showed.** With etcd, relays 4 and 5 drained and were forgotten, and the other three got new disks in turn. A camera was killed, relays ended its take, and `fetch` worked.
Then 4 and 5 were added together with empty disks, and `fetch` needed `--partial` from then on, though no frame was lost. The guide asks for a new `id`, but a StatefulSet reuses them.

**Cause.** Etcd keeps the stamps of removed relays, so both say `is_replaced`. Homes that never met them count two such strangers against every take that they have ended since they started.

**Not tried.** A relay that had drained before its new disk need not count as lost, or only takes that were ended by an old member list need be doubted. Either needs a record that is not kept now, and a mistake in it would end takes early in silence.
The fix that caused this stays, since what it mended was silent, and this is aloud and loses nothing.

**Test.** `known_issue_an_ended_take_fails_reads_once_two_relays_are_added_under_used_numbers`.
