# The next visit's guide got the last pictures of an unrecorded visit

**Found by.** An independent test of who is let in (doors-13).

**How it showed.** A viewer left a tab open after a visit. The next visit's guide came before the camera, was fed about 20 frames of the last visit, and got its whole last picture by a snapshot.

**Cause.** A shard keeps a take's cache for as long as it has any viewer. Feeds and snapshots allowed all of it unless a decision said otherwise. Messages likewise outlasted their run by up to eight minutes.

**Fix.** A connection's [window](../a-seat-has-one-admission.md) has no frames until a take has been live on it. That also covers a camera that was switched off without finishing. Each post carries a mark of its run, and is not sent in a later one.

**Cost.** A page that reloads while the camera is away, or after it has finished, can take no snapshot of the last picture.

**Test.** `the_next_visits_guide_gets_nothing_of_the_last_while_an_open_page_keeps_its_frames` in `relay/tests/cluster/admissions.rs`.
