# A camera returned to a region that could not save

**Found by.** An independent test of the core (core-19). The check of the catalog's procedures had found the second half.

**How it showed.** A camera's region was cut off, so it saved in another. The region's link to clients then returned before its link to etcd. The camera left two sound homes within 2 s, and nothing was confirmed for the remaining 67 s. Likewise nothing was confirmed while both homes lacked etcd and shared no recording with a relay that had it.

**Cause.** [The return to a camera's region](a-cameras-outage-moved-its-call.md) took any relay that answered. And a recorder said that it lacked the catalog only if one of its peers had it.

**Fix.** A recorder tells a camera whenever it `cannot_commit`. A camera that records asks a candidate's recorder before it leaves a sound home for it, and moves only if that accepts frames and reaches the catalog (`camera/search/vetting.rs`). When neither home has reached the catalog for 4 s, it asks the other relays of its region in the same way. Going back and blaming the relay afterwards was rejected, since each try would pause saving and move the viewers.

**Test.** `a_camera_returns_to_its_region_only_once_that_can_save` and `a_camera_finds_the_one_relay_of_its_region_that_reaches_the_catalog`, in `crates/lab/tests/recording.rs`.

**Cost.** A return takes one more handshake, and up to 250 ms for the heartbeat. While etcd itself is down, a camera that is away stays away, and each recording camera dials a recorder at growing intervals, from 1 s to 10 s. A camera whose whole region lacks etcd stays there and waits, as before. One that does not record returns as soon as its region answers.
