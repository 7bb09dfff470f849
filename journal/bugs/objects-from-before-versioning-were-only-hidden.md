# Objects from before a bucket kept versions were only hidden

**Found by.** An independent test of the operator's tools (tools-33).

**How it showed.** Versioning was turned on for a bucket with recordings. `recording delete` exited with 0, and their frames could still be read by version.

**Cause.** Some servers name no version for such an object, which was taken to mean that the bucket keeps none.

**Fix.** A deletion also looks at the tombstone that it has just written. If that has a version, an object on S3 without one is erased by the version `null`. A bucket that is too full for the tombstone still only hides them. AWS itself was not tried.

**Test.** `a_deletion_erases_every_version_or_fails`.

**Cost.** A few more requests for each deletion from a bucket without versions.
