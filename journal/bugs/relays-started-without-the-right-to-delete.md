# Relays started on a bucket from which they could not delete

**Found by.** An independent test after public reports (reports-14).

**How it showed.** Deleted recordings stayed in the bucket.

**Cause.** S3 refuses a bulk deletion within an answer of 200, which the probe took for an outage.

**Fix.** That answer, and those of 400 and 405, stop a relay at its start. A store without bulk deletions needs `AWS_DISABLE_BULK_DELETE=true`.

**Test.** `a_bucket_that_refuses_deletions_is_unusable`.
