# Zones by the roster, and witnesses by the store's term

**The problem.** Two rules guessed, and both gave wrong answers on real processes.

- A home did without the second zone while that *looked* dead or full. With one zone full, about 950 confirmed frames of each of six takes were out of reach once the other died.
- A relay that had not seen others go warned, and failed only reads of unended takes. With etcd's files put back, the API called 4 s of 8 whole. The same mechanism also failed reads that were sound: after a zone died
  during an outage of 12 s, four reads of six still failed 45 s later.

## Zones

The roster decides. Where a region has registered disks in two zones, frames and tombstones need both. That removed the heartbeats' word on other zones, and the timers for how long a zone may be in doubt.
The price is that a region of two zones confirms nothing while one is down or full.

The simulator's judge had only ever asked for two relays. Once it also asked that a frame would survive the loss of any one zone, it failed 3 of 64 trials, and after the first repairs 22 of 750. These were the causes.

| Cause | What was done |
|---|---|
| The store came back empty while the second zone was down, so neither the roster nor the member list had that zone | Each disk remembers the zones of all others |
| A camera moved frames onto newer receipts from two zones, while their ancestors were still in one | A commit is judged as a whole, and not part by part |
| The frames were in the archive | The judge counts that as a zone. Not counting it would mean not archiving while a zone is down, which fills the disks |
| A frame was in two zones, and its ancestors in another two | The judge was wrong. It now asks what the loss of each zone would leave |

## Witnesses

| Option | Dead bystanders | An old copy | Built |
|---|---|---|---|
| Notes of who saw whom go down, as before | Fail reads of unended takes after a long pause of the survivor | Hides takes that began after it | Yes |
| After its start or a break, a relay answers only if the unheard disks could not have confirmed a frame | Fail every read of a relay that restarts while two are down. 10 of 463 tests of the recorder lost a read | Fails aloud | As a prototype |
| The same, with a relay that has followed the store vouching for one that restarts | Fail reads once the only survivor restarts, or after all were cut off from an etcd that ran | Fails aloud | No |
| A restart under 10 s by the wall clock counts as no break | Pass | Hides takes: the script that shows it takes about that long | No |
| **One verdict for each term of the store** | Pass while etcd runs, and through its elections | Fails aloud | Yes |

The others all ask what happened to a *relay*. The question is what happened to the *store*, and etcd answers it in every reply: files go back only across a restart, and a restart raises the Raft term beyond any that those files name.
So "term 7 is witnessed", written in the store, cannot be true in a copy that is put back. It needs no memory in any relay, which is why restarts became free. Four expected failures passed, and two tests that had been eased are strict again.

**What it costs.** At each election every relay writes its record once, and listings wait for those that are up, which takes up to a heartbeat. After a long outage of etcd, two dead relays in different zones fail all reads until one command.

**Wrong guesses.**

- A relay that had followed the store was first meant to vouch at once. But it may have been cut off for just the seconds in which a copy was made and put back, so it waits for every relay that is up.
- A witness that holds frames need not have written anything, if it was cut off from the store. It now enters its new frames as in a rebuild before it counts.
- Every disk that differed from the roster's was taken for a new one. A trial restored a copy from before one replacement, along with another. A disk that has served a witnessed catalog now counts.
- A rebuild without one whole zone failed reads in 22 of 600 trials, since a lost store does not say where the missing disks were. The relay that ends the rebuild now looks that up in its memory.
- A folder that is copied gets a new id, and those of earlier releases remember no zones. So an upgrade on copied folders took every disk for a replacement, and failed all reads.
- One of 1,160 later trials had a short read. The backup was from before any relay had registered, so its empty roster needed no witness. A relay now lists nothing before it has reported to the store's epoch.
- `remove-relay` was to accept the loss, as it had. But other messages recommend that command for other reasons, so it would have ended a doubt by accident. Only `accept-loss` does.

**What is left.** Relays that joined after the copy are not in its roster. If they alone saved a take, no older relay saw them, and they are down when the files go back, nothing misses it. To close that, a new disk would have to refuse frames until
two old ones have seen it, so that replacing a dead relay of two would not bring saving back. A copy that is made, used and put back within 10 s while a relay is cut off, and whose other relays all die, is not noticed either.

## The two trials that ended unrepaired

[Their cause](bugs/a-trial-ended-unrepaired.md) was the simulated operator. `status` asked it to give up a relay that had drained for good, and it gave up only those that were down.
