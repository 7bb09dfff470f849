# A bucket with versions kept deleted recordings

**Found by.** An independent test of known limits (known-41).

**How it showed.** `delete` succeeded, and every frame could still be read by its version.

**Cause.** A plain deletion only hides an object there.

**Fix.** If an S3 bucket gives a take's objects versions, each version is deleted by its id, and the deletion fails if that is refused. Versions and soft deletion on Google Cloud and Azure are not handled, nor are versions that an earlier release has left.

**Test.** `a_deletion_erases_every_version_or_fails`.
