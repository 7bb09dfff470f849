# A lock makes no `participants.refused`

**Found by.** an independent test of what a back end relies on (bills-8).

**How it showed.** A lock makes no `participants.refused`.

**What it takes.** A newcomer knocks and gives up.

**Cause.** Only clients that cannot knock were counted.

**Fix.** The first knock of a connection counts as a refusal with the reason `locked`, whether or not the guide then lets it in. As for other refusals, `count` is of attempts: a page that waits dials anew every few seconds.

**Test.** `a_knock_counts_as_a_refusal_once_for_each_connection`.
