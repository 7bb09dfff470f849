# The next visit's guide played the closed visit

Found by an independent test (rights-15).

**How it showed.** A guide who came before the camera went back through the last visit.

**Cause.** The last known take was taken for the live one.

**Fix.** A take of an earlier run is not offered unless its pictures are coming.

**Test.** Only the reproduction that came with the report shows it.
