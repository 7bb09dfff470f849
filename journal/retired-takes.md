# The catalog keeps retired takes

**Problem.** An hour after a take was wholly archived, its record was removed. Two wrong answers followed, and each had an expected-failure test.
An archive that lost all of a take left reads of its call short without a word. A camera whose clock was set back got a rank before such a take.

**Rule.** The catalog forgets no take until it is deleted.

| Option | For | Against |
|---|---|---|
| Leave the record where it is | No new code | The audit reads 5,000 records a second at most. With a million archived takes, a dead relay's copies would wait up to 200 s for repair |
| One summary for each call | Fewest keys | A fixed camera's call has thousands of takes, so the value has no bound, and each retirement or deletion rewrites it |
| A stub of a new type, beside any later record | About 100 bytes | A returning camera or a deletion makes a second account of the take, and every reader must merge the two |
| **The same record under another prefix** | No new format. A take has one record, so a returning camera keeps its rank | About 270 bytes a take, and a lookup lists two prefixes |

Only the last was built; the figures of the others are calculated.

**A lost catalog.** Keeping records was not enough. Relays forget a wholly archived take after half an hour, so a rebuild from their disks
brought both wrong answers back. The auditor now lists the archive once in each epoch, and enters the finished takes that have no record.
The first idea was to enter unfinished ones too, as doubted. That was dropped: homes that are cut off from the catalog upload a live take before it has a record, and the doubt would have stuck to it.

**What cannot be told.** If the catalog is lost, and the archive loses a take before the auditor has listed it, nothing anywhere names that take, and only the tally misses it.
A take that begins in that same time, from a clock that was set back, is ranked without the takes that are not yet entered.

## The tally

A take that the archive lost along with the catalog was missed by nobody. Disks must remember something of retired takes, in bounded room.

| Option | Against |
|---|---|
| Every name | It grows with the archive |
| A digest of the names | A rebuilt catalog rightly has more takes than the digest had, so it would always differ |
| One count | Takes that began since make up for a lost one, and a loss fails every call |
| **For each of 256 groups of calls, a count and the highest number counted** | A loss also fails one in 256 other calls. An uncounted take with a lower number can hide it |

Only the last was built. By calculation it takes at most 4 kB. The auditor counts every half hour, a page a second, and ten times as fast after a rebuild, once the archive's takes have their records.
Each relay copies the tally to its disk, and gives it back to a store whose own is older. So it outlasts the replacement of every disk, and needs no part in a rebuild's reports.
A group that is short stays so through further losses of the catalog, until an operator asks for a rebuild. That also lists the archive again, and so finds what has been put back.

At first disks forgot a take half an hour after it was archived, up to an hour before it was counted, and reads did not wait for the count after a rebuild. Both left a loss silent.
The tally now names the revision up to which it has counted, and a holder forgets a take when its hourly scan finds the record retired before that. A longer timer would have been a guess, since the count can be late.
Relays thus keep an archived take's manifest for two to three hours. After a rebuild, reads of a group with retired takes wait for the count. An auditor without the archive would hold them up for good, so `catalog accept-loss` ends the wait, and the count still follows.

The same event lets tombstones go. That replaced a cap of 131,072 with a ranking of which to forget. The cap remains only for tombstones that name no take, which anyone who may delete can make up. Without an archive, a relay's memory grows with the takes that it has deleted.
