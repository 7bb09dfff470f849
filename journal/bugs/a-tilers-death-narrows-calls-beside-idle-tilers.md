# A tiler's death narrowed its calls, although other tilers were idle

**Found by.** An independent test of the connectors and the pool (feed-13).

**How it showed.** Five calls moved to five tilers with room for one each. One took three of them, two of those narrowed, and two tilers stayed idle.

**Cause.** All calls of the dead tiler chose the same three peers at the same moment. When those had refused the full width, each call went back to the first.

**Fix.** A call that moves tries one more peer for each other call that its tiler had.

**Cost.** In a pool that is full, such a call waits for that many more refusals before it is narrowed.

**Test.** `the_calls_of_one_tiler_are_offered_enough_peers_for_one_each`.
