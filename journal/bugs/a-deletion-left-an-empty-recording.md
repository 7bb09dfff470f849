# A deletion left an empty recording

**Found by.** An independent test of the stored visits (fixes-11).

**How it showed.** A recording was deleted after its camera had stopped, while the ingest still waited. A new one of 0 s was then listed and announced.

**Cause.** The uploader told its homes of its new key at once, and later had the empty take's end entered in the catalog.

**Fix.** After a deletion or an expiry it is dormant until it has a frame to save. If its take ends before that, it leaves nothing.

**Test.** `a_camera_that_films_nothing_after_a_deletion_leaves_no_visit`.
