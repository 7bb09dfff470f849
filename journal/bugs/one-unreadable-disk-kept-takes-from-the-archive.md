# One unreadable disk kept takes from the archive

Reports: none; found while attacking [proofs of ownership](slow-clocks-gave-a-take-to-another-camera.md).

**How it showed.** One relay of eight could not read all its recordings. New takes of which it was neither home nor witness were never archived, and nothing said so but the backlog.

**Cause.** Such a relay cannot deny that it has a rival, and is not down either. The take waited for it, and so got neither a proof nor a place apart.

**Fix.** An inquiry is waited for 3 s at most, whatever the reason. The relay then counts as unheard, like one that is down.

**Test.** `a_relay_that_cannot_read_its_disk_keeps_no_take_of_others_from_the_archive`.
