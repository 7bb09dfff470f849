# A fetch mixed copies that differ

Reports: none; left open by the fix of recording-2.

A take's own camera can send its two homes different frames under one number. `fetch` and `export` read each frame from one holder, in turn, and so mixed the two in silence. Only `verify` compared.

Now every other holder of a frame is asked for its digest, and a difference fails the read. The digest is BLAKE3 over headers and payloads, since a camera can make two CRCs agree. It is taken of what the disk has just read,
so a holder that has lost the frame says so. A frame that the archive should have is read from there, and compared with the holders that still have it. A relay of an earlier release ignores the new field and sends the frame, which is compared too.

A third replica is a copy of one home's frame, and is compared like the others. If only it is left, it may have some frames from each home. The camera sent each of those under its number, and could as well have sent that mixture to both.

**Cost:** with three copies a fetch makes three disk reads and three hashes for each frame, where it made one read. Each frame still crosses the network once. A digest is paced as a quarter of its frame, so that
no reader can keep a recorder hashing, and a fetch that egress limits takes up to half as long again.

Tests: `a_fetch_notices_that_a_takes_own_camera_sent_its_homes_different_frames`, and those in `crates/recorder/tests/recording/copies.rs`.
