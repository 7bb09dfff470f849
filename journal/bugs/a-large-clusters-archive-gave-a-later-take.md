# A large cluster's archive gave a later take

Reports: none; left open by [proofs of ownership](slow-clocks-gave-a-take-to-another-camera.md).

**How it showed.** Among over 32 relays, a take was made out of reach of its call's first eight and of the archive. Another camera used its number, and a read of the archive alone gave that one's frames in silence.

**Cause.** Only those eight were asked, and a reader of the archive alone took that for a proof.

**Fix.** It no longer does. So that true takes can still be read, holders with an archive go on to ask every other member, and [store the full proof](a-take-that-was-set-apart-was-never-proven.md) when they have it.
They wake no parked peer for that: each is asked in its turn, and a relay that is not yet a peer is dialled only while under 64 connections are open.

**Cost.** One message from each holder to each member for each take, and every relay becomes a parked peer of every other sooner. The round takes up to half a second for each member, and needs all but one.
Until it ends, a read of the archive alone needs `--camera` or `--partial`.

**Tests.** `the_archive_of_a_large_cluster_alone_gives_no_later_take_for_one_that_it_never_got`, `a_large_cluster_proves_a_take_to_its_archive_without_dialling_everyone_at_once`.
