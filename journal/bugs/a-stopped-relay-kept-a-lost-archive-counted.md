# A stopped relay, or a mirror, kept a lost archive counted

**Found by.** An independent test of the operator's tools (tools-11 and tools-12), against the fix for operator-17.

**How it showed.** A bucket was lost, and the running relays were started without it, or with a folder that they do not rely on. Drains then dropped 360 of 478 saved frames while `status` said safe.

**Cause.** Archived frames counted as long as any record of a relay named an archive.

**Fix.** They count only while a relay that is up relies on one, which its record now says.

**Test.** `neither_a_stopped_relay_nor_a_mirror_keeps_a_lost_archive_counted`.
