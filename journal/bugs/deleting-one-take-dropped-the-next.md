# Deleting one take dropped the next one's footage

**Found by.** An independent test of [an earlier fix](deleted-pictures-came-back-from-other-copies.md) (fixes-50).

**How it showed.** One take worked off a backlog while the next was live. `recording delete --take` of the first also dropped 295 pictures of the second, unnamed.

**Cause.** The range that was marked in their stream began with the deleted take, but reached as far as the stream had arrived.

**Fix.** A take that is deleted alone marks the stream only as far as it has itself come.

**Test.** `the_deletion_of_one_take_leaves_the_rest_of_its_stream_to_the_next`.
