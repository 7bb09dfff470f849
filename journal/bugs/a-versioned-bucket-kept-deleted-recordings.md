# A bucket with versions kept deleted recordings

**Found by.** An independent test of known limits (known-41).

**How it showed.** `delete` succeeded, and every frame could still be read by its version.

**Cause.** A plain deletion only hides an object there.

**Fix.** If a bucket gives a take's objects versions, each version is deleted by its id, and the deletion fails if that is refused.
The client has no such request, so its look at a version is caught and signed again as a deletion. For Google Cloud and Azure that has been tried only against the tests' own mock, in `a_deletion_on_google_cloud_or_azure_erases_the_version_or_fails_and_hides_nothing`.
Every object on Google Cloud has a version, so a deletion there now takes three requests for each.

**Still open.** No request erases a soft-deleted object before its time, and the answer to a deletion does not show that the bucket keeps it. Versions that an earlier release has left are not found, nor on those two services any that was overwritten.

**Test.** `a_deletion_erases_every_version_or_fails`.

**Later.** Each erasure now ends with a listing of versions and soft-deleted objects under the take's frames, and the deletion fails with the way out if that has any. Failing the erasure itself was rejected: holders would retry
each second for the week that Google Cloud keeps objects. The plain deletion that followed the versions' is gone, since on S3 it left a marker for each object. The listings for Google Cloud and Azure have met only mocks.
