# A replay waited for ever at a deleted take

Found by an independent test of the player (viewer-11).

**How it showed.** The second of three takes was deleted while a page was open. The page played up to it, and stayed at "Loading…".

**Cause.** The relay refused once. The viewer joined again and ignored the shorter outline, which looked like an older one.

**Fix.** An outline names the takes that have been `deleted`. The viewer forgets those, and goes on with the next.

**Tests.** `a_deleted_take_is_left_for_the_next`.
