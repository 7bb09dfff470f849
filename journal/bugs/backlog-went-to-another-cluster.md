# A backlog went to another cluster

- **Found by** an independent test of cameras (camera-8).
- **How it showed.** 903 frames were saved to a cluster that merely had the same addresses.
- **Cause.** A stream's log, unlike a take, did not name its cluster.
- **Still open.** This attempt passes its unit test, but the real case fails as before, for a reason not yet traced. The log keeps the numbers that its process's takes have met, and its backlog's takes inherit them. Logs of 979a6056 have none.
- **Test.** `a_take_that_is_made_of_a_backlog_belongs_to_the_cluster_that_its_stream_was_sent_to`.
