# An overheard SRT handshake worked at another ingest

**Found by.** A review of the known limits (K27, L23).

**How it showed.** A copy of an encrypted handshake was admitted once at each other ingest, and after each restart, and put the camera out.

**Cause.** SRT has no challenge, and each ingest remembered only the salts that it had seen itself.

**Fix.** An ingest adds a digest of the salt to the call's last 1,024 in the catalog, by compare-and-swap, and refuses one that is there. After a second without an answer it admits the camera, since live calls must go on without the catalog. So the fault remains while that is out of reach.

Letting a connection win only with its first good picture would not do. The eavesdropper has the encrypted pictures too, and can repeat them.

**Test.** `an_overheard_handshake_admits_nobody_at_another_ingest`, in `crates/ingest/src/srt/tests.rs`. `a_handshake_is_new_to_only_one_of_the_ingests_that_see_it`, in `crates/server/src/directory/tests.rs`.

**Cost.** A read and a write of the catalog for each encrypted connection, and up to 16 kB for each call.
