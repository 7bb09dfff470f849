# A new ingest admitted newcomers to a locked call

Reports: access-14.

**How it showed.** The camera restarted onto a relay that had not carried the call since the lock. It admitted whoever was waiting there.

**Cause.** Only a new second home waited to hear of the room, and nothing was said of it on a link that pulled nothing.

**Fix.** Decisions go on every link, and a home admits nobody until it has the call's clock: from another relay, or its own once all that it has dialled have answered or been silent for 500 ms.

**Cost.** If one of a new call's best relays is dead, its first viewers wait up to 500 ms, where they waited 100.

**Test.** `a_new_ingest_admits_nobody_before_it_has_heard_of_the_lock`, in `relay/tests/cluster/decisions.rs`.
