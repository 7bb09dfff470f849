# What no survivor can know

**The problem.** Five known issues of recording remained in which frames were lost, or a read was short and succeeded. For each, this entry gives two histories that leave
the running relays with the same bytes, and in which the promises ask for different answers. No rule can then be right in both.

| Known issue | The history that looks the same | What that one is owed | What was done at first |
|---|---|---|---|
| The catalog's files are put back from the moment when the survivor stopped, while all who wrote later are down | All relays lose power at that moment, and one returns | A read, since the catalog and one copy answer (P84) | Reads warn and name the relays that could tell. They fail if the catalog shows that it went on without the survivor |
| A lone relay has an empty disk and an empty etcd | A new cluster | A normal listing | It warns, and `status` is not safe |
| The archive loses a retired take along with the catalog | That take was never recorded | A read of the rest | While any manifest, object, record or disk names the take, its read fails |
| An early release ended a take for an idle camera, and archived it | The camera ended it there | A whole read, since stored data opens in every later release (P222) | The read has a note |
| The catalog is put back with every disk after a deletion | The deletion was never asked for | The recording | An archive elsewhere keeps the tombstone |

**What was weighed.** The first could fail the reads of takes that have no end, while two of their holders are down and unheard. That passes both of its expected failures.
It would also fail a read after every power cut from which one relay returns, which needs no mistake at all, and it would miss every take that began after the copy. So it
trades a rare silent fault for a common loud one without closing the first, and was not built at first. The guide's procedure, `catalog rebuild` after putting files back, closes it.

For the third, relays could keep the name of every take for good. Their memory would then grow with the archive, which [retiring](retired-takes.md) exists to prevent, and the names would
still go when disks are replaced.

**A third failure before repair has ended** is no question of knowledge. What a relay held must cross the network before its last copy fails, and
[the bound](limits-of-the-promises.md#3-saved-is-saved) follows from the spare egress. The catalog still names the lost frames, so reads of them fail aloud.

**What a second reader found.** These pairs show only that nothing which is stored today tells the histories apart. It named three fixes. A lone empty relay could fail its listing, since a new cluster
with one disk has saved nothing. A count or digest of retired takes on the disks would make their loss loud in bounded memory. And the partial fix above costs only availability, which is no reason to leave a wrong answer.

**What came of them.** All three were built, and each makes its fault smaller: [unended takes](bugs/unended-takes-were-read-short.md), [the lone relay](bugs/a-lone-empty-relay-listed-nothing.md) and [the tally](retired-takes.md#the-tally).
Two pairs are left. A take that began after the catalog's copy leaves no trace, so to miss it, every read of every call would have to fail after a power cut from which two relays do not return. That is possible, but gives up the promise that
dead bystanders fail no read. And a majority of empty disks on an empty catalog looks like a new cluster with a listed relay that was never started. Only a step that founds a cluster would tell them apart.

**Later still.** [Witnesses by term](witnesses-by-term.md) closed the first pair at the price of failed reads after a long outage, and [the tally](retired-takes.md#the-tally) the third. The early release's end stays as it is:
its manifests have no date and no mark, so a read that failed for one would fail for every take that this release archived, and stored data must open. The complete restore, the third failure and the archive's unnoticed losses are now stated as conditions of the promise.
